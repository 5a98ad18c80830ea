# An abandoned write of over 4 MiB skipped the check for a close

- ID: v-core-4
- State: fixed
- Found by: an independent model tester of the core
- Test: `write_larger_than_a_send_buffer_waits_for_its_fin` in `crates/tierkv-server/tests/server/hidden_closes.rs`

## Symptom

A partition of 1.2 s delayed the end of a 5 MiB `SET`. Its client closed and deleted the key, and the `SET` then restored it, also with TLS.

## Cause

A closed socket holds at most 4 MiB, so that much buffered input counted as proof of an open one. It included the write itself, and other input from before the close.

## Fix

After 200 ms without input, only 4 MiB that are read during the check count.

## Cost

Such a check buffers up to 4 MiB more, and waits for a partial request behind the write, as for a smaller write.
