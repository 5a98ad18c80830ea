# One client's long read-only scripts delayed a planned move, and failed other clients' writes

- ID: 0.3/clients3-6
- State: partly fixed
- Found by: an independent model tester of the clients
- Test: `waiting_long_scripts_move_with_their_namespace`, `forwarded_long_scripts_delay_no_write_during_a_move`, `long_script_that_enters_at_its_owner_delays_a_move_only_until_it_has_run` and the expected failures `known_bug_long_scripts_*_delay_no_write_during_a_move` in `crates/tierkv-server/tests/server/read_only_scripts.rs`

## Symptom

An owner stopped beside 100 pipelined scripts of 90 ms. Other clients' writes waited 2.3 to 3.1 s instead of 0.2 s, and some got `UNAVAILABLE`.

## Cause

Each waiting script holds its namespace, so the move waited out its timeout.

## Fix

A forwarded script that gets its thread during a move is refused, and its entry node sends it to the new owner. With 100 ms of store latency, writes then waited 1.4 s in one run, against 3.1 s.

At first, a script that had entered at its owner was refused too. Its connection then kept the namespace until that script's reply, which waited for the move, so every move took 2 s (0.3/second-check-1).

**Still open**, as a trigger of [slow moves](planned-moves-fail-writes.md): a script that enters at its owner, or has a watch, still holds the move until it has run.

## Cost

Such a script gets `UNAVAILABLE` if the move takes over 2 s. That happened to 84 of 200 in one run on saturated cores.
