# A restart or an outage before its first row ended a plain import

- ID: q-tools-2
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `plain_import_survives_the_stop_of_its_seed_node_before_its_first_row` and `plain_import_resumes_after_an_outage_of_its_source` in `crates/tierkv/tests/process/bulk/resuming.rs`

## Symptom

If the node in `--address` restarted during the download of the input, the import failed and removed its state file. The same command then replaced the writes since the first start, and exited with status 0.

## Cause

The importer asked that node for the cluster's identity and time again, without a retry. It took every error before the first row for a mistake in the command.

## Fix

The identity is read once, and the time through failovers. If the cluster or the source's store stays unavailable, the state file and the tracking remain, so the same command resumes.
An error that ends a plain or bulk import says that a new one replaces the earlier writes.

## Cost

A wrong `--source-endpoint` that does not answer looks like an outage. The corrected command then needs the removal of the state file, and the owners record writes until the first import expires.
