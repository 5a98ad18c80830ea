# A replaced owner that still ran without the store served deleted values

- ID: K6
- State: fixed
- Found by: the project's own review, and reproduced by an independent model tester
- Test: `replacements_do_not_take_over_from_processes_that_may_still_run` in `crates/tierkv-cluster/tests/cluster/former_processes.rs`

## Symptom

Replacements on new machines took over after 3.5 s and deleted keys. The former processes, cut off from the store, confirmed each other and served those keys.

## Cause

A superseded process was presumed to have exited. To that process a replacement looks like an outage, in which it must serve cached reads.

## Fix

The presumption needs the setting `presume_exit`. Otherwise an exit needs proof or `node forget --former-processes`, and `status` names the nodes.
A new proof keeps restarts with wiped disks unattended: the successor holds the same peer address in the same boot and network namespace. A machine ID was rejected, because it can be cloned.

The simulation now replaces any number of processes, and no longer kills a replaced owner without witnesses.

## Cost

After an owner and its witnesses crash and reboot or move, an operator must act, unless `presume_exit` is set. That includes a power loss of a single node. So must one after 256 restarts with new disks and without a takeover; with a limit of 16, 2 of 8,000 simulation seeds blocked. Registrations have two new optional fields.
