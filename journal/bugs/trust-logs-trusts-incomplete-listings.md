# `--trust-logs` lost writes if listings omitted entries

- ID: leads-16
- State: fixed
- Found by: an independent model tester that followed the other testers' leads
- Test: `agreeing_incomplete_listings_do_not_make_repair_undo_a_commit` in `crates/tierkv-admin/tests/admin/logs.rs`

## Symptom

With a quarter of the listings incomplete, acknowledged keys read as absent instead of `CORRUPT`.

## Cause

Two listings that omitted the same log counted as confirmed.

## Fix

After the loss of a manifest, the repair uses the union of 12 listings. A name that only one of them shows is checked with a HEAD request.

## Cost

Ten more listings for each lost manifest.
