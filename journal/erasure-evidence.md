# Erasure as evidence

## Receipts

A receipt of 0.1.0 was a bare time, so ERASURE said `complete` for a mistyped key, and for a key that a backup had restored.

| Check | What still passes with only this and the ones above |
|---|---|
| A keyed tag of cluster, time and key | A restored backup: it has the same secret |
| The ledger has an ERASE no older than the receipt | A restore and a second ERASE: the first receipt completes while the restored bytes exist |
| The erased time has passed the *latest* ERASE | A client or an old importer that writes the value again |
| The key has no record | A value that was written again and deleted, between its compaction and the next cycle |

The last check also refuses a key that has legitimate new data, because ERASE is blind and cannot compare values. It is an error and not
`pending`, so that a polling loop ends. Counting later DELs would close the remaining case, but a periodic DEL of an absent key would then
keep a receipt pending forever. Such a value is a new version with its own deadline.

Receipts of 0.1.0 cannot be bound afterwards. Accepting them for absent keys would still confirm a mistyped key, so they are refused after the upgrade.

The first run of the model failed: a value written after the erasure stayed in a cache when a restore removed it from the bucket. The model
lacked the purge that each node does at its start, so the claim depends on stopping all nodes for a restore.

## Cycles

One loop ran all steps, and retried them together. A failing listing repeated the merge, an undeletable object stopped all later cycles,
and a takeover forgot a merge that waited for a peer. Now one task merges and publishes that, and another confirms.

That alone did not help when a store fails a whole DELETE request for one key. Failed keys are now retried in eight separate
requests. The test still failed, because cache eviction, which must precede a deletion, was outside the retry loop.

Three nodes of an unoptimized build on the S3 stand-in, a 40 s deadline, 1,200 deletes, one run each:

| Fault | Values past the deadline | Uploads, as a multiple of the data |
|---|---|---|
| None | 0 | 5.0 |
| One undeletable object | 0 (0.1.0: 197) | 5.0 |
| Listings fail | 0 | 4.7 (0.1.0: 1.4 times its healthy run) |
| A read-only cache disk | 0 | 4.8 (0.1.0: 1.8 times) |

## Late uploads

A replaced process retried its upload as soon as it resumed. Uploads now wait for the registration read that already guards its reads.

That read counted even if it failed, so a replaced process that had been cut off for days could still upload its queue. Uploads now also need a
successful read within 30 minutes. With the 30 minutes for which a signature can be valid, the default wait of an hour covers them.

Shorter deadlines wait less, and a process knows which of its PUTs got no reply.

| Option | Result |
|---|---|
| More orphan scans after completion | The PUT's arrival is unrelated to that time |
| Stay `pending` while such a PUT may apply | One timeout would miss a short deadline by 30 minutes |
| **An empty object under its key** | Chosen. The late create gets 412. It equals a torn upload, which every reader handles, and collection skips it for 30 minutes |

## Streams without listings

A namespace deletes its own logs by name, but a stream's were found by a listing. While every LIST failed, 64 and 123 of 1,200 deleted values outlasted
a 40 s deadline. Remembering the names would miss unpublished logs, and would not survive a move. Logs are numbered, so after a thirty-second of the
deadline without a listing, the collector deletes every number. Receipts stay `pending` meanwhile, because only a listing excludes orphans.

That was not the whole cause: on a loaded machine, one of two runs still had 94 late values. The task that merges also scanned for orphans, and waited a
minute for a failing listing, so cycles started late. The first test missed it with a deadline of 320 s. That scan now has a timeout.

Confirming a cycle took at least 20 serial rounds of listings, and each misspelled name added five. It now lists all 17 prefixes at once, and repeats
only those with a new orphan, which makes four rounds.

Deleting by number at first removed fences too, whenever a later listing was slow. Now only the collection that marks a stream as collected does it.
Its test also found that no receipt ever completed while removing a cycle's copies took longer than the time to the next merge, which restarted the confirmation.

## Rare causes of a late receipt

| Cause | Remedy |
|---|---|
| A restore has lost registrations | Destroy the files of every cache directory that no registered node uses, also of nodes that have not returned. Then run `node forget --former-caches` for each node that `tierkv status` names |
| The bucket was restored, and the copy may hold erased objects | Wait for the cycle that starts at once. Until it ends, the erasure lag counts from 1970 |
| The deadline was shortened after the start of a bulk import that did not commit | Wait until a sixteenth of the former deadline after that start |
| A damaged log was restored during a merge, and has an expiring row of a key that may have been erased | Repeat `ERASE`, or wait until that row has expired |
| The owner's log names an object that `has a later epoch` | A failed repair of an earlier release left it. Delete it |
