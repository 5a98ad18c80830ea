# `migrate` fails if it is suspended while it waits for its source

- ID: 0.3/migrate-interrupt
- State: open
- Found by: a test run on a busy machine
- Test: the expected failure `test_known_bug_migration_survives_a_pause_while_it_waits_for_its_source` in `tests/known_bugs/test_imports.py`

## Symptom

After SIGSTOP and SIGCONT, `migrate` exited 1 with "Interrupted system call", and asked for `--resume`. Nothing was lost. The tests that pause a migration can fail in the same way, above all on a busy machine.

## Cause

Linux ends a read with `EINTR` after a stop if its socket has a receive timeout, and the `redis` crate does not repeat it.

## Fix

None yet. Repeating the read is unsafe: the crate then skips the next message as a late reply, which here is the notice of a change.
