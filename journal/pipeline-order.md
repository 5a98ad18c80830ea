# The order of forwarded batches

## Problem

Rule F4 lets one group of commands be in flight for each connection and slot, so a connection's next write of a key waits for the previous commit.
With 500 updates a second on each hot key, the endpoint's write p99 was 519 ms. The goal is to send a batch as soon as the owner has accepted the previous one.
The rules below are a model (`tests/model/src/pipeline.rs`); the server still follows F4.

## Rules

They hold for one connection and slot.

- **O1.** A batch is sent only when every earlier command is accepted or final.
- **O2.** *Accepted* means that a write is in the namespace's write queue, and that a read has its position in that queue. Only the end of the epoch can then drop the write.
  An owner that refuses a command refuses the rest of its batch.
- **O3.** While a batch is in flight, later batches use its link and epoch.
- **O4.** A command that was not applied is retried or refused only once no later command is in flight. It is not retried if a later write may have applied.
  A retry also repeats the later reads, even those that have completed.
- **O5.** A write on a broken link gets `INDETERMINATE` only after the owner has fenced that link, or a later epoch is known.
- **O6.** Once a write is refused with an error that makes clients resend it, the later writes are refused too.

## Results

With three commands, two epochs, one broken link and one write of another client, the search finds no violation in 5.2 million states. Four commands did not finish in 80 s.

| Weakened rule | Violation | Steps |
|---|---|---|
| O1: send at once | A write ran too late | 8 |
| O2: accept a write that can still fail alone, such as one that waits for its row | A write ran after a refused one | 10 |
| O2: continue after a refusal | The same | 9 |
| O3: follow a new epoch at once | The same | 14 |
| O4: retry while later commands are in flight | A read saw a later write | 15 |
| O4: retry behind a later write | The same | 14 |
| O4: keep the replies of later reads | A reply went back in time | 15 |
| O5: a broken link suffices | A write started after `INDETERMINATE` | 6 |
| O6 | A write ran after a refused one | 9 |

The first design retried "reads with no later accepted write". That is too weak twice: a later write that is only sent also counts, and a later read that has completed must be repeated.
O2 has a cost: a write of an uncached row is accepted only after its load, so the connection's next batch of that slot waits for the load.

Not modelled: deadlines, memory credit, several keys in the slot, and when O6 ends. A server cannot see where a client's pipeline ends, so that needs its own rule.
