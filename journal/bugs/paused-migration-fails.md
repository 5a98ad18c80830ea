# `migrate` fails if it is suspended while it waits for its source

- ID: 0.3/migrate-interrupt
- State: fixed
- Found by: a test run on a busy machine
- Test: `test_migration_survives_a_pause_while_it_waits_for_its_source` in `tests/known_bugs/test_imports.py`; the tests of `crates/tierkv-bulk/src/connection.rs`

## Symptom

After SIGSTOP and SIGCONT, `migrate` exited 1 with "Interrupted system call", and asked for `--resume`. Nothing was lost. The tests that pause a migration can fail in the same way, above all on a busy machine.

## Cause

Linux ends a read with `EINTR` after a stop if its socket has a receive timeout, and the `redis` crate does not repeat it.

## Fix

All operator commands now use a connection of their own, which repeats the read below the parser. After any other I/O error it stays closed. The blocking reads of the test tools already repeated theirs.
Repeating the crate's call would be unsafe: it then skips the next message as a late reply, which here is the notice of a change.

## Cost

The project now has its own code for the TLS handshake, `AUTH` and `SELECT` of these connections.
