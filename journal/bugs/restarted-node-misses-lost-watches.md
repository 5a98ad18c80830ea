# A restarted node committed transactions before it knew of their lost watches

- ID: 0.3/watch-start
- State: fixed
- Found by: the project's CI
- Test: `starting_node_knows_all_recent_losses_before_its_first_transaction` in `crates/tierkv-server/tests/server/lost_watches.rs`, with the planted bug `start_fetches_no_lost_watches`

## Symptom

After a graceful restart of an entry node, an undeclared redis-py 7 client resent a transaction without its watch, and restored a deleted key. `test_each_lost_watch_of_one_key_refuses_its_transaction` failed once in CI, in a way that fits this.
A client that connected as soon as the port opened committed in 7 of 12 restarts of real processes, and in none of 12 after the fix.

## Cause

Peers sent their recent losses to a new node in their next round, up to 100 ms after they learned of it. The node accepted clients before that, and the clients of its former process are the first to arrive.

## Fix

A starting node copies the losses of up to three peers before it accepts clients (W11).

## Cost

Two peer messages. A start takes 100 ms longer beside a silent peer, and up to 1 s longer if no peer answers. Nodes of 0.3.0 do not answer, so the first nodes of a rolling upgrade depend on the peers' rounds as before.
