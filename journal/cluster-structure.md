# The parts of the cluster crate

## Problem

All tasks of a node shared one `Node` with 36 public fields. It imported the types of most modules, and most modules imported it, so
any file could change a witness's epoch or a route, and no file could be read without the others.

## Decision

Each part owns its state, and holds handles of the parts below it: transport, membership, placement, ownership, confirmation, health
and clients. `LocalNode` has only the identity, the settings and the dependencies. A test refuses an import against that order.

| Upward dependency | Replacement |
|---|---|
| The transport needed `Member` for a peer's address | The trait `Peer`, which `Member` implements |
| Gossip raised the witness's highest commit sequence | The known sequences belong to membership, and ownership reads them |
| A superseded registration fenced the namespaces | The poll gets a stop handler. A channel would let reads continue until its receiver ran |
| Gossip and polling read the node count from the layout | They get a function |
| The planner wrote the routes and the slot map history | `controller.rs`, above all parts, passes the layout on |

## Rejected

- Failure detection inside membership. It needs the layout's neighbors and pauses the commits of owned namespaces, so it would take a
  second watch channel and a callback. It became the part `health`, above ownership.
- A crate for each part. The compiler would check the order, but the wire types would have to be public.

## Evidence that behavior is unchanged

`tierkv-simulation --count 100 --probes` gives the same result before and after: 25,573 requests, 1,767,541 task polls, and the same
count for each of 183 probes. The read path has the same locks and atomics, and at most one more pointer load for each batch of reads.
Its speed was not measured separately.
