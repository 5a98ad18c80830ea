# Import: the right rows, or the cause

## Problem

0.1.0 imported ordinary files wrongly with exit status 0. A null left the old field. A stray quote in a TSV file put two other
keys' rows into one value. INT96 timestamps turned the year 9999 into 1816. A pandas ID became the key `42.0`, and a UUID 16 raw bytes.
`["x, y"]` and `["x","y"]` became one value. 18 of 20 bit flips in an export were imported, and so was an export with a missing file.
Its tests used files from the same Rust library that read them; the new Parquet fixtures come from PyArrow.

Reading the code for the same kinds of fault found more: colliding composite keys, repeated JSON members, text after a closing quote,
shifted cells behind an empty last column, durations without their unit, intervals without their months, a `WRONGTYPE` row that still set the
existing key's TTL, `--ttl` by the operator's clock, and a state file that resumed on another cluster, or on a changed file with the same length and
modification time.

## Decisions

| Subject | Chosen | Rejected, and why |
|---|---|---|
| Null | It removes its field; `--replace` is an option | Replacing by default would erase the fields of other tables for everyone who merges several into one hash |
| Removing that field | Part of one `IMPORT` command | `HDEL` is recorded as a delete, which would drop the field from the next row and from later imports |
| Quotes in TSV | Stop at a cell that starts with one, and name `--quoting` | pandas and spreadsheets quote, and database dumps do not. Either default silently changes the other's values |
| Malformed quotes | Compare each record that has a quote with its input text | The `csv` crate has no strict mode |
| Floating-point keys | An integer if the type is known and the value exact | In CSV, `1.0` may be a version, so there it is a bad row |
| Composite keys | One column may contain the separator | Refusing all would refuse timestamps; escaping would change the keys that applications read |
| INT96 | Read the column twice, as seconds and as wrapped nanoseconds | Microseconds cover the range, but drop digits that 0.1.0 kept |
| Nested values | Our own JSON encoder over Arrow's scalar formatter | `arrow-json` was the first choice. Its source writes NaN as null, puts formatting errors into the value, and refuses maps with integer keys |
| Resume state | A digest of the files' contents, the options and the cluster ID | File times survive `cp -p`, and change on a new download. The cost is one more read of the input |
| Export checksums | BLAKE3 of each file, computed while writing, and of the manifest itself | Page checksums cover neither the footer nor a missing file. A damaged digit in the source time would restore deleted keys |
| Exports of 0.1.0 | `--accept-unverified-export` | Accepting them by default would also accept a new export that lost its manifest |
| `--output s3://...` | Refused, like a URL in any path option | A namespace can exceed one PUT's 5 GB, and the S3 client has no multipart upload |

The first check for ambiguous CSV quotes also matched an unclosed quote in the last lines, and stopped an import that should have reported one bad row.
An existing test found that.

## Checks

Each of the 20 new process tests fails against the 0.1.0 binary. Of 174 variants of three small files (encodings, line endings, separators, title rows, number
and date spellings), each was stored as written or refused with a message. A spreadsheet's `Total` row becomes a key, since nothing distinguishes it from data.

The import rate was not measured after these changes. `benchmarks/import/compare.py` measures it.

## Limits

- Decimal numbers in names sort by value, and UUIDs and hexadecimal numbers of one width by byte. Where that is ambiguous, as for `09` and `0a`, the import asks for `--name-order`.
- To decide whether a concurrent write's TTL can have elapsed, a key's or field's TTL is rounded down to 0, 30 minutes, 12 hours or 6 days, and counts from the start of the import.
- Each write of a client adds a 48-byte ledger entry, or two with a TTL below 7 days, until the import finishes; after an abandoned one, for `request_id_retention` plus a day.
- An import does not resume with another release of tierkv, after a `FLUSHALL`, a rollback or dropped damage, or if it was killed before all owners recorded its concurrent writes. Delete the state file to start again.
- In its own cluster, only the deletes after a file's snapshot drop its rows. If a file has several snapshots or is of an earlier release, or `--bulk` reads other sources beside it, earlier deletes can drop rows too; any dropped row or field then makes the exit status 1.
- A row that has expired writes nothing. So without `--bulk`, an export with expiring rows must be the first source of its import.
- If a namespace takes longer than `gc_grace` and compaction deletes its objects, an export without `--snapshot` continues in a newer state. It switches between two slots, so no transaction is split.
