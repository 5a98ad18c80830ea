# Forgetting a node that may still run

## Problem

`node forget` took three seconds of silence for an exit. An owner and one witness that were cut off from the store, the tool and the other nodes then
[served deleted keys](bugs/forgotten-node-serves-stale-reads.md) without end. They receive exactly what they would in a store outage, in which cached reads must continue.
So only time can separate the two cases.

## Options

Only the last was built. The others were rejected by reasoning or in the model.

| Option | Result |
|---|---|
| Refuse unless the exit is proven or stated | An operator who cannot reach the machine can only make a statement that may be false |
| Record a future time, and return at once | Compares wall clocks of different machines, and exits 0 before the job is done. 0.2.0 nodes would ignore the time, and during a repair no node runs to complete it |
| Any successful read of the registration renews the lease | Unsafe: a node that can read but not upload renews it until the wait ends, and cannot answer the challenge (`OpenChallengeRenews` in the model) |
| Measure the lease on the monotonic clock | Unsafe: it stops during a suspension (`ClockOmitsSuspension`) |
| Also measure it on the wall clock | Covers some frozen guests, once their clock is stepped. But a wrong step would end cached reads in an outage |
| A lease on the boot clock, and a command that waits for it | Chosen: rules V5 and V6 |

A review proposed a fixed limit of one hour. Ending every cached read is the greater harm, so the default is two hours, six times the outage that must be survived.
Each process records its own limit, and the command waits for the recorded ones. So any value is safe, also if nodes differ, and a process without a record is refused.

The first design checked only the processes in the registration. A node that starts on a damaged registration has no record of its predecessor, so the command also reads the heads.

## Cost

The limit caps a deadline that reads already compare, so they gain no check. That comparison now reads `CLOCK_BOOTTIME` through the injected clock.
In three alternating runs of 10 million calls on a shared Xeon, that took 37.7 to 41.7 ns, and `CLOCK_MONOTONIC` 36.0 to 40.8 ns. Whole fetches were not timed.

An interrupted command starts its wait again. A hypervisor that hides a pause of over a tenth of the limit from the guest's boot clock defeats the wait.
