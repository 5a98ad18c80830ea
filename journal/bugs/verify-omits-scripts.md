# `verify` succeeded beside a corrupt script

- ID: 0.3/operator-12
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `verify_reads_the_scripts_of_a_cluster` and `verify_reads_the_registrations` in `crates/tierkv/tests/process/backup/content.rs`

## Symptom

`verify` exited 0, and `EVALSHA` of the corrupt script failed. It also omitted a corrupt registration.

## Cause

It read only the objects that manifests name.

## Fix

It also downloads each script and registration, and fails with the name of an unreadable one.

## Cost

One download for each of them.
