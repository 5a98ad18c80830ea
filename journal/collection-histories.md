# Checking histories of collections

Paged values and logged edits share state between versions and batches. The register checker cannot see a lost or repeated member, because it takes a whole value as one number.

| Option | Result |
|---|---|
| Encode a collection as a register | Not tried: each write would replace the value, so no edit would be logged |
| The server's `MemoryKeyspace` as the model | Not tried: it shares the editor and the pages with the code under test |
| A separate model of two keys, in the search of the expiring rows | Chosen. A history has at most 128 requests, and collections of 4 to about 800 members |

A lost reply of `SPOP` multiplies the search by the size of the set, so a history has only one. These clients run only with `--collections`, so that the other seeds keep their workloads. The model has no `FLUSHALL`.

| Planted bug | First seed that showed it, before `COPY`, `RENAME` and bitmaps were added |
|---|---|
| `patch_changes_committed_pages` | 2 |
| `edit_omits_earlier_commands`, `edit_includes_other_key` | 8 |
| `replay_skips_paged_edit` | 18 |
| `edit_omits_earlier_changes` | 49 |
| `replay_keeps_base_expiry` | 75 |
| `edit_ignores_overwrite` | 169 |

Only 12 of 100 seeds replay an edit of a paged value. Two of the first 4,000 seeds failed:

- A transaction that got `ERASED` discarded its keys with its changes. So it did not connect an `ERASE` with a later write of its pipeline, and a read showed that write's key as expired before the `ERASE` was visible.
  Such a request now counts as having several keys (R4). Strings had the same bug.
- One seed had the symptoms of [many damaged runs](bugs/many-damaged-runs-stop-writes.md): 15 runs, 28 unflushed logs, and then `OOM`.
