# After a restore without `nodes/`, a node with another cache directory made `ERASURE` say `complete`

- ID: w-tools-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: the four tests in `crates/tierkv-cluster/tests/cluster/lost_registrations.rs`

## Symptom

A bucket was restored without `nodes/`, and a node with an empty cache directory started first. Receipts became `complete` while its former directory, or that of a stopped node, held the value.

## Cause

The [earlier fix](erasure-complete-after-restore.md) relied on the starting node's directory to remember the peers, and took a missing registration for a node without a former directory.

## Fix

A node that finds no intact registration in a cluster that has been in use registers with an abandoned cache, whatever its directory remembers: an earlier directory of the node looks like the current one.
It first writes a damaged registration for each owner and witness in the manifests. Erasure waits for those nodes, and for the operator's confirmation.

The copy's own `nodes/` had the same gap for a node that joined or moved after the copy. A node whose registration is older than its directory now compares each saved peer with its registration, and registers with an abandoned cache if that peer has used a directory which is not on record.
If no starting node has a directory from after the copy, nothing shows that the copy's `nodes/` is outdated.

## Cost

After a restore without `nodes/`, the first node always needs `node forget --former-caches`, and so can each node that starts at the same time.
A node's first start takes two more requests, and one that finds `nodes/` empty takes three.
