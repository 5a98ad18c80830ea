# The import of another file adopted the job of an import that was killed before its first row

- ID: z-tools-4
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `plain_import_that_is_killed_before_its_first_row_resumes_only_with_the_same_sources` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

After such a kill, the import of another file withheld the rows whose keys were written since the start of the killed one, and exited with status 1. It also ended that job, so the first command then replaced those writes.

## Cause

[An earlier fix](plain-import-killed-before-first-row.md) saves the state before the inputs are read. Only their checksums identified them, so that state matched any input.

## Fix

The state holds a digest of the sources' locations: each canonical path, or endpoint, bucket and key. Until it has the checksums, a command with other locations is refused and changes nothing.
It does not start a new job, because that would discard the killed import's start.

## Cost

The other import needs its own `--state-file`, or the removal of the old one, as after any later kill.
Other contents at the same location, as on standard input, still resume the job, because the killed import had not read them. The importer says so, and reports each withheld row.
