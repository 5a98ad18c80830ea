# `ERASE` just after `upgrade` gave an invalid receipt and no ledger entry

- ID: leads-25
- State: fixed
- Found by: an independent model tester who followed other testers' leads
- Test: `no_namespace_is_served_without_its_ledger_after_an_upgrade_has_returned` in `crates/tierkv-cluster/tests/cluster/upgrade.rs`

## Symptom

For about 2 s after `upgrade` returned, receipts had the old format.

## Cause

The command changed only the cluster record, which nodes poll. A namespace that was activated later also served before it had published the new format.

## Fix

If any node may run, `upgrade` waits until every namespace has the format and a ledger, and fails after 60 s. An activated namespace is served only once it records deletions.

## Cost

`upgrade` takes a few seconds. It fails while a namespace clock is in the future, and names `repair --reset-clock`.
