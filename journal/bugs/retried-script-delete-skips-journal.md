# The retry of a deleting script was acknowledged although the backup lacked the delete

- ID: 0.3/outside-2, 0.3/core-check-1
- State: fixed
- Found by: an independent model tester
- Test: `crates/tierkv-server/tests/server/journaled_scripts.rs`; `retry_of_a_deleting_script_waits_for_the_journal` and `retry_of_a_deleting_script_after_a_restart_waits_for_the_next_pass` in `crates/tierkv/tests/process/journaled_deletes.rs`

## Symptom

With the backup's bucket down, `if GET == x then DEL` got `INDETERMINATE`. Its retry found no key and succeeded, and the key returned after a promotion. So did the keys that a script had deleted by an index, if the owner restarted between the attempts.

## Cause

Only commands that delete waited for the journal, and the retry called none.

## Fix

Rule Z4. A script that may write waits for the journal if it declared or read a row of an entry that is not stored yet.

A former owner's entries may be lost until the next pass. Until then, the owner looks up the ledger entries of each key that such a script declares or reads. If one is in that gap, the script journals that row. If it also changes no row, it gets `INDETERMINATE` and has no effect: its own ledger entries would otherwise hide the gap from the next retry.

Two designs were rejected. Journaling every row that a script reads would fail all scripts while the backup is down, and would still miss the keys of an index. Refusing every script with an entry in the gap would stop each queue and lock script after a failover, until the next pass.

The first fix checked only the keys that were read. A second tester showed that the retry of `if SET marker NX then DEL card` reads none with a ledger entry.

A retry need not read the undeclared keys that its first attempt deleted. So such a call, without `ONCE`, adds a ledger entry for the digest of its text, keys and arguments. While that entry is in the gap, the same call gets `INDETERMINATE`, whatever it would write. See `tests/known_bugs/test_script_retries.py`. A call with other arguments is another request, and one that fails adds no entry (0.3/promotion-check-4).

## Cost

With a backup, a script takes one more lock. From a takeover until the next pass, it looks up three ledger entries for each of these keys, and gets `INDETERMINATE` if it changes nothing and one of those keys had a delete since the last pass. A script that deletes undeclared keys, and is always called with the same arguments, stops from each takeover or planned move until the next pass; declaring the keys, or `ONCE`, avoids that. `backup --follow` starts a pass every 20 s.
