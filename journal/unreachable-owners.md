# An owner that its peers cannot forward to

## Problem

Heartbeats are UDP and peer links are TCP. With TCP to one of three nodes dropped, 8 of 11 fetches of 0.2.0 still failed 12 to 25 s later, and `status` said "converged".

## Options

| Option | Result |
|---|---|
| An entry node declares the owner failed | Rejected: one node with a bad outbound rule would remove every owner in turn |
| Count entry nodes' failure reports | Rejected: only nodes with clients report, so one entry node is never a majority. The reports also end with the ejection, so the node would return and fail again |
| Every node probes its neighbors all the time | Rejected: idle nodes would keep links and timers |
| A report starts a vote | Chosen |

## Design

An entry node reports a failed link to its destination, at most once a second. That node asks up to five peers to probe it. A probe opens a new link and exchanges 32 KiB within 1.5 s,
so it fails for a refused or dropped connection, a TLS error, a silent event loop, and a path that loses only full packets.

A voter probes a random third node at the same time, and votes against the suspect only if that control succeeds. Without the control, links that fail everywhere ejected a node for no gain (planted bug `no_control_probe`).

After two rounds in which at least two voters, and most of those that answer, fail, the node counts as an outlier of [slow-node detection](slow-nodes.md). It thereby shares that limit on ejected nodes and that backoff,
which bounds the harm if overload makes probes fail. It repeats the vote until one succeeds, so the ejection lasts as long as its cause.

## A node without TCP

That vote takes 4 s, and its limit of a tenth left a second such node in place. Neither can be relaxed, because a busy node fails the probes too. But the kernel completes a TCP connection however busy the process is.
So a link that is silent for 500 ms starts a second vote, in which up to eight peers only connect, three times within 350 ms. A voter counts only if it gets a reply to its ping and connects to a third node at the first attempt. Both connections start together: with the control second, the end of a cluster-wide fault ejected healthy nodes.
If none connects and most count, the node is ejected at once, as long as a majority remains.

## One broken path

An entry node that cannot connect to an owner opens its link through a third node, which only copies the encrypted bytes.

## Limits

A cluster of two nodes has too few voters and no relay. There, `status` names both ends, and the entry node's commands for that owner fail.
