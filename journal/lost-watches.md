# Lost watches

## Problem

A watch belongs to a connection. Several libraries reconnect without telling the program, and send `MULTI` and `EXEC` on the new connection.
That transaction is identical to one that never had a watch, so it commits, and can restore a deleted key.
With seven client configurations, across a stop and a kill, 120 of 140 such transactions committed, on one Valkey and on tierkv alike.

## Options

| Option | Result |
|---|---|
| Refuse a library's first transaction for two minutes after a crash (0.2.0) | Misses resets, graceful stops and slow detection, and fails transactions that never had a watch |
| Judge by the connection's age | Unsound: pools hold old connections (argued) |
| The client declares that it always watches | 0 of 140 in a prototype. It needs no timer and no library name |
| Allow `WATCH` only if declared | Some libraries ignore that error, and then lose updates without any fault |
| Remember the keys of lost watches at their owner | The record is lost in the move that a stop causes, and a stop is the usual reason for the loss (argued) |
| Remember them on every node | Covers resets, stops, and the crash of an entry node that is not the owner |
| Remember slots instead of keys | Has a fixed size, but one loss refuses every key of a hash tag (argued) |

## Decision

The declaration is the guarantee (W10). GLIDE and ioredis lose every watch in every reconnect, so they must declare. Other clients keep working
undeclared, and every node remembers recent losses for them (W11).

- A declared connection cannot add keys with a second `WATCH`: a reconnect between the two would lose only the first, which no node could see.
  The prototype dropped the first watch with that refusal. Then a retry of the second `WATCH` lets a transaction commit without the first, so the watch now stays.
  The first version accepted a second `WATCH` that repeated all earlier keys. An independent model tester restored a deleted key through it.
- That tester also showed that ioredis resends a committed `EXEC` after a lost reply, so `NOWATCH` cannot mean that the transaction never ran. With a request ID, the record now answers first.
- The `EXEC` behind a refused `WATCH` is refused too. Otherwise the refusal itself would make a program that ignores it lose updates.
- W11 refuses each connection once. Refusing only the first transaction in the cluster could hit the wrong client, and refusing all would block a hot key for a minute.
- Losses travel as datagrams. Peer links would have needed a TLS connection between each pair of nodes.

## Cost

While no loss is recent, an `EXEC` pays one atomic load, and no task wakes. A loss costs one datagram and its reply for each node.
For 60 s, each connection's first unwatched transaction on that key fails, so a program that opens a connection for each transaction fails for that long.
