# A node that was upgraded from 0.1.0 onto another disk let `ERASURE` say `complete`

- ID: u-operator-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `successor_of_a_process_without_a_cache_id_has_a_former_cache_only_with_another_disk` in `crates/tierkv-cluster/src/membership/start_tests.rs`

## Symptom

A node of release 0.1.0 returned on the new release with another disk at the same path. `ERASURE` said `complete` while its former disk had the bytes.

## Cause

A registration of 0.1.0 has no directory ID, and its successor took that for a process without a directory.

## Fix

After such a registration, a directory counts as another one unless it has the same lock, or the file of this cluster's rollback guard, which 0.1.0 writes too. Erasure then waits for `node forget --former-caches`.
Nothing shows a disk that was replaced under 0.1.0, or in an upgrade from it to an earlier build.

## Cost

None
