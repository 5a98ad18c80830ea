# A user with the role `read` blocked an event loop for up to 0.5 s with each script

- ID: N17
- State: partly fixed
- Found by: a review of the manual
- Test: `test_long_read_only_script_does_not_block_its_event_loop` in `tests/known_bugs/test_work_limits.py`, and `only_long_scripts_leave_the_event_loop`, `long_script_in_a_watched_transaction_leaves_the_event_loop`, `long_script_reads_its_rows_only_once_it_has_a_thread` and the expected failures `known_bug_long_script_with_changing_keys_leaves_the_event_loop` and `known_bug_long_script_leaves_the_event_loop_while_the_time_is_disputed` in `crates/tierkv-server/tests/server/read_only_scripts.rs`

## Symptom

A runaway `EVAL_RO` stopped every connection of its thread, and every write of its namespace, until it reached its limit.

## Cause

It ran on the event loop, under the namespace's write lock.

## Fix

It [needs no lock](scripts-delay-reads-in-outage.md) now. After 200,000 steps it starts again on another thread. A connection has one such script at a time, and a node two. With one for each core, their replies took a node of 512 MiB to 1,800 MiB, which `test_replies_of_long_scripts_are_bounded` shows.

At first, waiting scripts kept the rows that they had read, and took a node of 256 MiB to 534 MiB (0.3/cache-check-4). They now read at their turn, and only once they have a thread (0.3/clients3-5).
A long script whose undeclared keys changed with each commit then never finished (0.3/cache-check-3). After two discarded long runs it now returns to the write queue, and so to the event loop.

A script in a watched transaction runs in the same way. An empty transaction in the write queue then checks its watches, which have also held during the run if they still do.

**Still open.** A script returns to the event loop if another client's writes keep changing which undeclared keys it needs, or while the time is disputed. Only the write queue holds those writes between two runs, and it evaluates under the namespace's lock.
Staying on the other thread was the first version, which never finished. The manual promises no isolation of CPU time between users.

## Cost

A long script repeats its first 200,000 steps. If it gets no thread within `write_timeout`, it gets `UNAVAILABLE`.
A write during a watched script's run now aborts its transaction.
