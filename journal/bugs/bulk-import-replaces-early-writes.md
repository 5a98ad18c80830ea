# A bulk import replaced writes that were acknowledged after it started

- ID: bulk-3
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `write_while_a_bulk_import_copies_its_input_wins` in `crates/tierkv/tests/process/bulk/resuming.rs`; `bulk_import_does_not_resume_after_its_ingests_have_ended` in `crates/tierkv/tests/process/bulk/resuming.rs`; `write_before_the_ingests_are_open_wins` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

Writes during the download, the verification or the opening were replaced, with status 0. So were writes before a resumed import whose ingests had ended.

## Cause

BEGIN followed the verification, ran in 16 namespaces at a time, and a resumed import accepted any ingest.

## Fix

A bulk import opens all its ingests at once before it reads any input, and resumes only with those ingests.
The source time comes from the option or from the export's manifest alone.

Still open: a write between the start of the process and its namespace's barrier is replaced; the last test is its expected failure. In one run with 480 namespaces under load, 164 of the 300 writes sent at 0.01 s were lost, and none of the 3,300 sent from 0.8 s on.
Closing that needs a barrier in the past. Runs store no write time for a row, so a flush in between makes that impossible without a format change; it was not attempted.

## Cost

The ingests' lifetime includes the download. Up to 512 connections are open at the start. `--bulk` needs an export's own directory, not its parent.
