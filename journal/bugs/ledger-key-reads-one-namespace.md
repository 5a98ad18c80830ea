# `ledger-key` voided the ledger without its flags if namespace 0 had been recreated

- ID: 0.3/tools2-9
- State: fixed
- Found by: an independent model tester
- Test: `ledger_key_needs_its_flags_although_the_first_namespace_was_recreated` in `crates/tierkv/tests/process/ledger_key.rs`

## Symptom

After `repair --drop-damaged` had recreated namespace 0, the command exited 0, and the erased keys of the other namespaces took writes.

## Cause

It looked for a ledger only in the head of namespace 0.

## Fix

It reads heads until one has a ledger, and fails on an unreadable one.

## Cost

Before a cluster's first start, it reads every head.
