# After a short client partition, an abandoned `DEL` deleted a later acknowledged `SET`

- ID: K1
- State: fixed
- Found by: the project's fault runs
- Test: `delete_that_arrives_with_its_close_does_not_undo_a_write_since_the_last_reply` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

The retransmitted `DEL` arrived with its FIN and without a sign of loss, and removed 24 of 24 new values.

## Cause

A closed connection's delete was dropped only if a write certainly followed it.

## Fix

Deletes and expiry commands have the rule of other writes: they are dropped if a store or increment may have followed the close. An acknowledged write outranks a delete that nobody waited for.
The simulation now abandons deletes on both ports.

## Cost

A delete whose client closes without reading is dropped more often: whenever its key may have been written since the last reply on that connection.
