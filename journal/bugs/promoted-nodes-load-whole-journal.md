# A promoted cluster's nodes exceeded `memory_limit` in proportion to the journal

- ID: 0.3/tools-6
- State: fixed
- Found by: an independent model tester of 0.3.0
- Test: `large_journal_becomes_a_run_with_every_delete_and_its_time` in `tests/simulation/tests/simulation/backups.rs`

## Symptom

After the promotion of a journal of 1.1 GiB, a node with a limit of 512 MiB used 815 MiB.

## Cause

A promotion published the journal as logs, and a takeover loads all logs of a manifest.

## Fix

Above 64 MiB, a promotion flushes those logs to a run, as a repair does.

## Cost

Such a promotion uploads its rows twice, and waits a few seconds at its end. With an external ledger key, it needs `--ledger-key-file`; otherwise it still publishes logs.
