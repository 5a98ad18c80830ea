# In an outage, cached reads end if an owner and its witnesses are all paused for 3 s

- ID: K7b
- State: open
- Found by: the project's own review
- Test: the expected failure `known_bug_pause_of_all_nodes_in_an_outage_does_not_end_cached_reads` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

The owner's reads get `UNAVAILABLE` until the store returns.

## Cause

An operator [may have forgotten them](forgotten-node-serves-stale-reads.md) during the pause, with `--exited`.

## Fix

None. A plain `node forget` no longer needs this rule, but a frozen machine is easily taken for one that is off. Without the rule, that mistake serves deleted values.

An attempt let paused witnesses vote for a paused owner. The expected failure then passed, and `paused_nodes_that_were_forgotten_do_not_confirm_each_other_in_an_outage` failed.
No rule passes both: in each, the nodes wake up, reach only each other, and cannot learn whether the store answered others during their pause.

## Cost

None.
