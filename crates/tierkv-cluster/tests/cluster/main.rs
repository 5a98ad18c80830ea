//! Whole clusters on the in-memory network, store and disks, with paused time.

mod cells;
mod client;
mod clock;
mod erasure;
mod expiry;
mod failover;
mod forgetting;
mod former_processes;
mod harness;
mod identity;
mod imports;
mod lost_registrations;
mod membership;
mod moves;
mod overwritten_claims;
mod planted_bugs;
mod process;
mod random_faults;
mod reads;
mod recovery;
mod rollback;
mod scale;
mod slow_nodes;
mod store_access;
mod throttling;
mod upgrade;
