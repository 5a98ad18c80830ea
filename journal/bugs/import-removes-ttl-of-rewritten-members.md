# The import of an own export removed the TTL of members that were written again

- ID: 0.3/tools4-1
- State: fixed
- Found by: an independent model tester of the operator's tools
- Test: `test_import_keeps_the_ttl_of_a_key_whose_exported_members_were_all_written_again` in `tests/known_bugs/test_imports.py`

## Symptom

After an export, all fields of a hash were deleted and written again, and the key got a TTL. The import of that export exited 0, and the new values never expired. Sets and sorted sets did the same. 0.3.0 deleted such a key.

## Cause

The check for ended data (L11) passed a row whose elements the ledger had all dropped, before it compared the TTLs. The row then kept the current elements, with the export's expiry time.

## Fix

The TTLs are compared for such a row too, as the rule and its model already did.

## Cost

The import leaves those keys and exits 1, with `--bulk` too.
