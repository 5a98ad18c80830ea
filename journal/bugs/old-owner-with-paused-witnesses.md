# During an upgrade, a pause of only the witnesses ends an old owner's cached reads for the rest of an outage

- ID: test-cluster-5
- State: fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: none. Since 0.3.0, nodes do not run beside a release before 0.2.0, so this situation and its code are gone

## Symptom

After upgraded witnesses were paused for 4 s in a store outage, the reads of an owner that runs an earlier release get `UNAVAILABLE`.

## Cause

That owner does not say whether it was paused too, so the witnesses must assume that [all were forgotten](forgotten-node-serves-stale-reads.md).

## Fix

None. The opposite assumption was tried, for every owner: a forgotten one then serves a stale read in `paused_nodes_that_were_forgotten_do_not_confirm_each_other_in_an_outage`. The confirmation requests of an earlier release are the same in both cases.

## Cost

None
