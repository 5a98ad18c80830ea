# A bulk import replaced writes that were acknowledged after it started

- ID: bulk-3, f-tools-7
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `write_while_a_bulk_import_copies_its_input_wins`, `write_before_the_ingests_are_open_wins`, `bulk_import_fails_if_a_former_owner_took_writes_since_its_start` and `bulk_import_does_not_resume_after_its_ingests_have_ended` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Writes during the download, the verification or the opening were replaced, with status 0. So were writes before a resumed import whose ingests had ended.
After the first fix, with 480 namespaces under load, 164 of 300 writes at 0.01 s were still lost.

## Cause

BEGIN followed the verification, ran in 16 namespaces at a time, and a resumed import accepted any ingest. And a barrier can only follow the start of the process.

## Fix

A bulk import opens all its ingests at once before it reads any input, and resumes only with those ingests.
The source time comes from the option or from the export's manifest alone.

Each node remembers the positions of its latest batches, also after a flush. The importer omits the rows of those since its start ([I7](../../docs/design/ingest.md)).
A barrier in the past was not built, because any flush prevents it, and one of 480 namespaces flushes in almost every second.

The start is the end of the kernel's 10 ms tick in which the process was forked, or the start of `main` if that is earlier.
It is also the start of `main` if the process has waited for children, has written to a file, has read over 64 KiB or is over 10 s old, because then another program ran before its `exec`.
With only the first and last of these signs, a Python launcher's earlier writes won over the import (`write_of_a_launcher_without_children_before_its_exec_is_replaced`).

## Cost

The ingests' lifetime includes the download. Up to 512 connections are open at the start. `--bulk` needs an export's own directory, not its parent, and upgraded nodes.

A node uses up to 16 MiB more. The import fails, with nothing imported, if a namespace moves before its ingest is open, or if a node writes more than that holds, at 8 bytes for each record.
A position has 63 bits, so an unrelated row is omitted with a probability of the rows times the early writes, divided by 2^63.
