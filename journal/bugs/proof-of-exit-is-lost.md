# A restart with wiped disks on the same machines needed an operator

- ID: test-cluster-4
- State: partly fixed
- Found by: an independent model tester of the fixes to the cluster layer
- Test: `proof_of_an_exit_outlasts_a_start_whose_uploads_are_torn` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`, `known_bug_successor_with_a_new_disk_proves_the_exit_of_an_earlier_release` in `crates/tierkv-cluster/src/membership/start_tests.rs`

## Symptom

Namespaces were blocked after torn uploads during the start, or if the crashed processes ran an earlier release.

## Cause

Torn uploads destroyed the registration that held the predecessor's socket ID. Earlier releases store no such ID.

## Fix

A starting process saves the exits that it can prove before it uploads.

After an earlier release no proof exists, because its registration does not identify its machine. That restart needs `node forget --former-processes`.

## Cost

None
