# During an upgrade from 0.1.0, one crash with a lost disk blocks the next failover, although `status` reports convergence

- ID: test-upgrade-3
- State: open
- Found by: an independent model tester of upgrades
- Test: `owner_of_an_earlier_release_fails_over_after_the_replacement_of_one_witness` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

Node n1 of three 0.1.0 nodes is killed, and returns upgraded with an empty disk. `status` reports convergence. When n2 is killed,
some of its namespaces are unavailable until `tierkv node forget n1 --former-processes`.

## Cause

Release 0.1.0 names witnesses without process IDs, so n1 does not count as a witness while its predecessor has no proof of an exit.
That rule [prevents stale reads](replaced-old-release-serves-stale-reads.md). `status` does not take it into account.

## Fix

None was tried. Once the former process has ended, run the command above for each node that returns with an empty disk.

## Cost

None
