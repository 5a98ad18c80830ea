# `repair --drop-damaged` dropped intact logs while only long downloads were damaged

- ID: erasure-2
- State: fixed
- Found by: a model developer's review
- Test: `repair_gives_nothing_up_while_only_large_downloads_are_damaged` in `crates/tierkv-admin/tests/admin/large_downloads.rs`

## Symptom

With the same bit flipped after the first kibibyte of every download, the repair dropped the keys of intact objects.

## Cause

The object that tells damaged downloads from damaged objects had only 1 KiB.

## Fix

It is as long as the object that the repair gives up.

## Cost

One more request, and a longer upload and download, for each such object.
