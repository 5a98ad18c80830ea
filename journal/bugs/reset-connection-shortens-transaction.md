# The exact repeat of an applied `ONCE` transaction was refused as a reused ID

- ID: history-5, server-3, clients-7
- State: fixed
- Found by: three independent model testers
- Test: `transaction_of_a_reset_connection_keeps_its_reads` in `crates/tierkv-server/tests/server/abandoned_writes.rs`

## Symptom

A client pipelined `MULTI`, `ONCE`, `HINCRBY`, `HLEN`, `EXEC` and closed. Its repeat got `ERR`, although the increment had applied.

## Cause

A reset connection skips its reads, because nobody gets their replies. It also skipped those inside `MULTI`, so a shorter transaction with another digest committed.

## Fix

Reads are skipped only outside a transaction. A read that makes the transaction fail now does so after a reset too.

## Cost

None
