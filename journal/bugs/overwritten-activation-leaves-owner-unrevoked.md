# After an overwritten activation, the new owner kept returning a deleted key

- ID: 0.3/core-2
- State: fixed
- Found by: an independent model tester
- Test: `successor_serves_only_once_both_objects_name_it` in `crates/tierkv-cluster/tests/cluster/lost_heads.rs`; `tests/known_bugs/test_overwritten_heads.py`; `ActivationInOneManifest` in the model `lost heads`

## Symptom

With `standby_interval = 0`, a successor activated a namespace. Before its next swap, it lost the store, and a write from outside damaged that manifest. A node that was cut off from its peers took over and deleted a key, which the successor still returned.

## Cause

A successor served once one of the two manifest objects named it. The other held the claim, which names only the exited owner. A lost activation is found only through a later log, and this successor had only read.

## Fix

The successor copies its activation to the other object before it serves (T3). That swap runs beside the replay of the logs.

## Cost

One more swap in each takeover and planned move. On a loaded machine with S3's latency, the median write gap after a kill rose from 0.8 s to 1.0 s, in three runs each. On a store that allows one write a second to an object, it waits for the claim's second to end.

The changed timing showed two older flaws that lose no data. `orphans_total` counted an object whose regular deletion ended during a scan, which is fixed.
And [a planned move can miss hot rows](planned-move-misses-early-rows.md), also without this swap.
