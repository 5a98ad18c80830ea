# One empty JSON Lines file made `import` reject its directory

- ID: x-operator-empty-part
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `empty_json_lines_file_has_no_rows_if_its_directory_has_data` in `crates/tierkv/tests/process/bulk/directories.rs`

## Symptom

The import of a directory failed with "the file is empty". Spark writes such a file for a partition without rows.

## Cause

The guard against an empty input applied to each file.

## Fix

An empty JSON Lines file has no rows if another file of its directory argument has content. An empty file that is named by itself, and a directory of empty files, are still refused.

## Cost

A part file that was truncated to 0 bytes is no longer noticed, like one that was truncated at the end of a line.
