# Access rules

## Problem

In a model-written trial of 0.2.0, the user `marketing` read and erased `fraud:1`, the metrics did not name it, and nothing recorded the erasure.
Only the chosen designs were built, unless a section says otherwise; the other options were rejected by argument.

## Rights

The entry node checks each command once, before routing, so all ports and owners of any release share the check.
It is derived from the command table: an unlisted write needs both rights for all its keys, and an unlisted server command or subcommand is refused.
The main test does not trust the table's key ranges. It puts another team's key at every argument index of every command, directly and in `ONCE`, `MULTI` and a script, and requires the same replies whether that key exists or not.

Scripts and scans find their keys on the owner:

| Option | Result |
|---|---|
| Forward the user's name | During a reload the two nodes disagree, and an owner that lacks the user must guess |
| Add the rights to each command's descriptor on the link | Every read pays for the field, and a 0.2.0 owner ignores it and lists all keys |
| Filter a scan's reply on the entry node | `DBSIZE` has no keys to filter |
| Allow only declared keys | Breaks scripts that derive keys from a prefix |
| **Put the rights in the RESP request (U5)** | No change to the link, and 0.2.0 refuses the scan. `ONCE` digests them with the arguments, so a user with other rights cannot replay a script's recorded reply |

**Wrong guess: `tierkv import` writes only its rows.** It first sends an expired row to each namespace, under a key such as `0`, and the test with real tools showed that a team could not import. It now takes that key's prefix from `ACL WRITEPREFIXES`.

`write_prefixes` defaults to `read_prefixes`, because otherwise one forgotten line lets a team delete what it cannot read.
Request IDs stay scoped to the slot: scoping them to the user would apply a retry twice after a change of user or rights.
A `DEL` under `erase_prefixes` is judged by the entry node's copy of that setting. While `tierkv configure` adds a prefix, a delete can therefore erase without `allow_erase`, and without a line in the log.

## Rate limit

One atomic time for each user is the token bucket. A connection takes 10 ms of tokens, and returns the rest after its batch; if it kept them, a thousand idle connections would exhaust the burst.

**Wrong guess: every command can wait for its token.** That version was built first. A write that has not started within `write_timeout` is refused (A3), so any pipeline of over 3 s of writes failed, and a wait could separate an `HSET` from its `EXPIRE`.
So in 0.3.0 a connection that writes borrowed up to 10 s of tokens, and its output waited. [That made clients resend](bugs/rate-limit-delays-replies.md), and was replaced. Holding the replies in their queue instead would hold namespace guards, and so delay planned moves for all users.
Sending all output after each delay let a pipeline finish early, and extending the delay would starve a multiplexed client. So each delay ends by sending all but one byte.

## Audit log

| Decision | Alternative, and why it lost |
|---|---|
| A line is written with the reply, by a thread behind a bounded queue | Writing it first would make every erasure wait for a local disk, and fail with it. The cost is that a crash loses the lines of running commands |
| The file is opened for each group of lines | A signal for rotation can be forgotten, and lines then go to a deleted file |
| A budget of refusals for each user and outcome | With one budget, a flood hides another user's attempts |
| Action names come from a fixed list, and a user name only if it exists | Escaping prevents forged lines, but a misplaced argument can be a key or a password |
| Digests use the ledger key | With the cluster's secret, a reader of the bucket and the log could test guessed keys even after `tierkv ledger-key` |

## Cost

`python3 -m benchmarks.cluster.access_checks --baseline BINARY --rounds 50`, three times at 9d3c9680 on an idle AMD EPYC virtual machine: one node with one thread and an audit log, and fetches of 100 rows from RAM, which took 102 to 140 µs of CPU time.
The figures are each run's median difference from a user without restrictions.

| Case | Endpoint | Direct port |
|---|---|---|
| The build before the checks | -0.4%, -2.7%, -1.6% | -0.9%, -0.2%, +0.1% |
| 3 prefixes | +0.8%, -0.8%, -0.7% | +1.0%, -0.2%, +1.3% |
| 3 prefixes and a rate limit | +0.5%, -0.5%, +0.1% | +0.3%, 0.0%, +3.4% |
| 64 prefixes, of which the last matches | -0.5%, -0.3%, +0.5% | 0.0%, +0.6%, -2.1% |

On average a user with prefixes and a rate limit costs 1.6% more than before, against a target of 2%. That is within the noise: single rounds differ by about 7%, and a median by over 1%.
