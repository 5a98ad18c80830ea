# A forgotten process registered again, and returned deleted keys

- ID: 0.3/cluster-6
- State: fixed
- Found by: an independent model tester of the cluster
- Test: `forgotten_process_exits_although_its_registration_is_lost` in `crates/tierkv-cluster/tests/cluster/forgetting.rs`; `RestoreAfterDeadline` and `AcceptLateRestoration` in the model `forgetting`

## Symptom

A node was cut off, forgotten with the full wait, and replaced. A torn upload then damaged the registration. When the forgotten process reached the store again, it returned 2,460 deleted values, and took all namespaces back.

## Cause

A process replaced a damaged or missing registration by its own last one at any time, and that upload renewed its lease.

## Fix

Rule V7. `node forget` waits for longer than `outage_read_limit`, so a process may restore its registration only if it sees that finished within the limit. Otherwise it exits.
It first confirms the loss for 5 s, so that wrong replies at the end of a long outage stop no node. A corrupt object with the ETag of its own upload is not lost.

A restored record no longer says that all processes which it omits have exited, because one of them may be a successor.

## Cost

A healthy process exits if its registration is lost during an outage of over `outage_read_limit`, or if uploads fail for that long after the loss.
