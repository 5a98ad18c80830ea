# An import without `--bulk` replaced writes that were acknowledged while it ran

- ID: tools-2
- State: fixed
- Found by: a model developer's review
- Test: `write_while_a_plain_import_copies_its_input_wins` and `resumed_plain_import_keeps_the_writes_since_its_first_start` in `crates/tierkv/tests/process/bulk/resuming.rs`, `writes_during_an_import_stay_known_through_takeovers` in `crates/tierkv-engine/tests/engine/ledger.rs`, and the model `tests/model/src/tracked_imports.rs`

## Symptom

A client set a field after the command had started. The import then wrote its older value, and exited with status 0. Deletes were not affected.

## Cause

Each row was an ordinary write, which is linearizable but can come at any time during the command. Rows store no write time.

## Fix

Before it reads any input, the import has every owner list it in the manifest. From then on, each write adds a ledger entry for its key in its own batch, and the owner adds those of the writes since the start of the process ([L9](../../docs/design/protocol.md#the-deletion-ledger)).
A row whose key has such an entry may only add fields. Otherwise it is withheld whole, reported by file and line, and makes the status 1. `--replace-concurrent-writes` gives the former behavior.

An earlier design kept the written keys in each node's memory, and lost 103 of 300 writes when a node was killed. An ingest's barrier was not used, because a namespace has only one, and the import's own rows would lie above it.

An import of 20,000 hashes on three nodes ran once in each case, while a client set the imported field of random keys.

| | Acknowledged writes | Replaced | Rows withheld |
|---|---|---|---|
| Before the fix, no fault | 290 | 133 | 0 |
| No fault | 300 | 0 | 157 |
| One node killed | 430 | 0 | 178 |
| One node stopped | 440 | 0 | 204 |

Every row of a key that the client had not written was imported.

## Cost

Entries name keys, not fields. So a row that would change a field is also withheld if a client wrote only another field of its hash; a job that refreshes such hashes needs the option.
Two imports do not protect their rows from each other, unless one has the option.

During an import, each write of a client has a second record of 48 bytes, which the next merge after the import drops. After an abandoned import, that lasts for `request_id_retention` plus a day.
Each imported row needs one more lookup, and each namespace three more manifest swaps. With 480 namespaces on a busy machine, an import of one row took 3.3 s instead of 1.0 s, and one of 300,000 rows 8.9 s instead of 6.5 s (medians of three).

Without the option, the import needs upgraded nodes and format 2. It fails with nothing imported if a namespace moves just as it starts, and stops after an owner of an earlier release, or if a repair or a migration raises the floor.
