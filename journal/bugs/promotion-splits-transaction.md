# A promotion can keep one row of a transaction, and lose the others

- ID: 0.3/tools2-3, 0.3/journal-check-1, 0.3/journal-check-3, 0.3/journal-check-4, 0.3/journal-check-5
- State: partly fixed
- Found by: an independent model tester of the operator's tools
- Test: `tests/simulation/tests/simulation/backups/transactions.rs`, with the expected failures `known_bug_promotion_keeps_*_whole`; `test_promotion_applies_no_transaction_in_part` and the expected failure `test_known_bug_promotion_applies_no_transaction_of_a_former_owner_in_part` in `tests/known_bugs/test_backups.py`

## Symptom

After the last pass, a transaction moved 30 between two balances, and an `HDEL` then removed another field of one row. After `promote --accept-lost-writes`, the balances were 70 and 100.

## Cause

The journal has the whole row of a delete, with the effects of the earlier transactions whose other rows are lost (Z4).

## Fix

The owner keeps the results of each transaction with several rows in RAM, until a pass has copied them. A delete that leaves a value in one of those rows journals all of them in its slot (Z13).

The bug remains if the namespace changes its owner between the transaction and the delete, without a pass between them, for a transaction with a row above 8 KiB, and beyond the memory limit. In those cases, a row that is journaled for a later transaction can split it too (0.3/journal-check-4). Logs do not show which rows belong to one transaction. The other designs break other promises:

- Applying only the removal to the copy's row splits the deleting transaction itself, if that also writes or moves data. Taking its whole rows brings the earlier effects back.
- Journaling every transaction with several rows, and waiting for that, fails them all while the backup is down. Without the wait, a failover or a full queue loses the entries, and the next delete splits them again.
- Holding a delete until a pass has copied the earlier transactions of its slot takes 20 s, far beyond `write_timeout`.

`promote --cutover` is not affected.

A second model tester found three flaws of the first version, which are fixed. It kept rows of any size, so small deletes uploaded 1,280 times their former bytes, and some failed (0.3/journal-check-1). It could also journal two versions of a row under one batch (0.3/journal-check-3). And the kept rows counted as the backlog of an outage, which added a round trip to larger commits (0.3/journal-check-5).

## Cost

With a backup, such a transaction copies its rows once more. They take up to 32 MiB of a node's write queue, or a sixteenth of it. A delete can have to upload them, and a restore after a promotion leaves their keys, as it does those of deletes.
