//! A fixed set of seeds, the planted bugs, and directed scenarios.
// Probes and planted bugs exist only with debug assertions.
#![cfg(debug_assertions)]
// Proving that a tool's future is `Send` follows its calls down to the store's requests.
#![recursion_limit = "256"]

mod abandoned_writes;
mod all_features;
mod backups;
mod clocks;
mod collections;
mod delete_holds;
mod direct_reads;
mod disk_stalls;
mod erase_blocks;
mod erasure;
mod following_logs;
mod forwarding_order;
mod heap;
mod hedges;
mod identity;
mod ingest;
mod keyspace;
mod ledger;
mod overload;
mod partial_restores;
mod planted_bugs;
mod ports;
mod prefix_drops;
mod proxy;
mod public_bugs;
mod replica_expiry;
mod replica_recovery;
mod replicas;
mod request_path;
mod restores;
mod row_index;
mod scripts;
mod seeds;
mod snapshots;
mod stage;
mod streams;
mod swaps;
mod takeovers;
mod terms;
mod unreadable_tables;
