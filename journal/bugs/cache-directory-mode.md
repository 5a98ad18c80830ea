# An existing cache directory kept mode 0755

- ID: server-12
- State: fixed
- Found by: an independent model tester of the server
- Test: `existing_directory_becomes_private_unless_it_is_shared` in `crates/tierkv-cache/src/disk/tests.rs`

## Symptom

Other users could list the cache files, which have mode 0600.

## Cause

The mode was set only at creation.

## Fix

Each start sets it. A node only warns if another user owns the directory, as with a mounted volume, or if it has the sticky bit, like `/tmp`.

## Cost

None
