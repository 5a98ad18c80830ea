# Documented limits, compared with the requirements

Version 0.3.0 documented several limits that promise less than its requirements: an acknowledged write survives the loss of any node or local disk, no stale value is served, and a deleted key never returns, also from a cold copy.
Each part below was compared with those requirements by reading the code and the manual. The question was whether the system has the information to do better.

| ID | Limit | Result |
|---|---|---|
| N7 | A promotion loses the writes, trims and shorter TTLs since the last pass, and their request IDs | It follows the loss of the bucket, which is the only durable home. Avoiding it needs a second commit for every write, so the backup's outage would stop all writes. `promote` refuses without `--accept-lost-writes`, and `--cutover` loses nothing |
| N7 | A promotion stops only the old cluster's deletes | No rule can stop a cluster that reaches neither the tool nor the backup, unless it stops in every outage of the backup. The first step of a promotion is to stop it |
| N8 | An import of the cluster's own export restores trimmed or expired data | A bug: the export is a cold copy, and the cluster knows what it still holds. The [bug index](bugs/README.md) has its state |
| N8 | Other files restore expired keys | A refresh with `--ttl` must create them again, and it sends the same rows as a stale file |
| N8 | A wrong `--source-time`, or `--accept-lost-deletes`, restores deleted keys | Only the operator knows when the files were read. Without the option, every key that was ever deleted is dropped |
| N8 | A plain write creates an erased key again after `erase_block` | It is a new write. `erase_block` can be raised |
| N10 | `--accept-lost-writes`, `--accept-rollback` and `--drop-damaged` undo commits | The store has lost the only copy. Without these options the keys give an error, as required |
| N11 | An old copy of the bucket is served if no node remembers a later state | With the same bucket and no other state, a node cannot tell it from a restart |
| N14 | `complete` ignores a PUT that is over 30 minutes late | A store can apply a request at any time, and no reply proves that it never will. The next erasure cycle deletes such an object, which no manifest names and no read uses |
| N14 | `complete` ignores exports and replaced disks | They are outside the cluster. A changed cache directory keeps receipts `pending` until the operator states that it is destroyed |
| N14 | `complete` ignores script text | A script is no key or value, and a digest in the ledger cannot be searched for in text. `SCRIPT FLUSH` deletes the texts |
| N15 | MinIO 2025-01-20 can ignore a PUT's condition | A conditional write is the required commit point. [One ignored condition is survived](bugs/minio-ignores-conditional-put.md); `init` cannot provoke the disk error that causes it |

The README names each of these ways to lose data. The guarantees now say that a receipt covers the cluster's own objects.
