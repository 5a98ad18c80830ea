# Erasures after `ledger-key` lost their blocks

- ID: 0.3/operator-3, 0.3/leads-2, 0.3/tools-2
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `ledger_key_is_not_replaced_beside_a_running_node` and `node_stops_once_the_record_has_another_ledger_key` in `crates/tierkv/tests/process/ledger_key.rs`; `crates/tierkv/tests/process/backup/settings.rs`

## Symptom

During the rolling restart after `ledger-key`, nodes recorded erasures under the former key, and those keys later took writes. After a promotion before the next pass, the entries under the new key could not be found. A changed `erase_block` or `erase_prefixes` was lost in the same way.

## Cause

A node checked its key only at its start. Only a pass copied the cluster record to the backup.

## Fix

Once a ledger exists, `ledger-key` runs the stop check before and after its change, and a node stops if it reads another key or a retired record. A node journals only to a backup whose record has its key, and adds stricter erase settings to that record before its next upload (Z12). `configure` and `ledger-key` also copy the record themselves, and fail if they cannot. Raising the floor at a promotion was rejected, because that restores no block.

## Cost

A new key needs a full stop. Both commands need access to the backup. The first delete after a change of the record waits for two more reads, or a few uploads.
