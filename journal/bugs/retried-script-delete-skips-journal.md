# The retry of a deleting script was acknowledged although the backup lacked the delete

- ID: 0.3/outside-2
- State: fixed
- Found by: an independent model tester
- Test: `retry_of_a_deleting_script_waits_for_the_journal` and `retry_of_a_deleting_script_after_a_restart_waits_for_the_next_pass` in `crates/tierkv/tests/process/journaled_deletes.rs`

## Symptom

With the backup's bucket down, `if GET == x then DEL` got `INDETERMINATE`. Its retry found no key and succeeded, and the key returned after a promotion. So did the keys that a script had deleted by an index, if the owner restarted between the attempts.

## Cause

Only commands that delete waited for the journal, and the retry called none.

## Fix

Rule Z4. A script that may write waits for the journal if it read a row of an entry that is not stored yet.

A former owner's entries may be lost until the next pass. Until then, the owner looks up the ledger entries of each key that such a script reads. If one is in that gap, the script journals that row. If it also changes no row, it gets `INDETERMINATE` and has no effect: its own ledger entries would otherwise hide the gap from the next retry.

Two designs were rejected. Journaling every row that a script reads would fail all scripts while the backup is down, and would still miss the keys of an index. Refusing every script with an entry in the gap would stop each queue and lock script after a failover, until the next pass.

So one case remains without `ONCE`: the owner changes, and the retry writes a row, but no longer reads the other keys that the first attempt deleted. With `ONCE`, that repeat gets `INDETERMINATE` until the next pass.

## Cost

With a backup, a script takes one more lock. From a takeover until the next pass, it looks up three ledger entries for each key that it reads, and gets `INDETERMINATE` if it changes nothing and one of those keys had a delete since the last pass. `backup --follow` starts a pass every 20 s.
