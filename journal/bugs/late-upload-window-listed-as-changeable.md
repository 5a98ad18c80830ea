# The manual listed `late_upload_window` as changeable on a running node

- ID: x-operator-late-upload-window
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `manual_names_the_settings_that_change_without_a_restart` in `crates/tierkv/src/cli/serve/reload.rs`

## Symptom

`CONFIG SET late_upload_window` was refused, although `docs/reference/configuration.md` said that it covers all retention settings.

## Cause

The setting was added to that table, but not to the exceptions.

## Fix

The page names the exception.

## Cost

None.
