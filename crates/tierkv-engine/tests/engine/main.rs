//! Tests of namespaces on an in-memory store, in simulated time.

mod clears;
mod commit;
mod compaction;
mod edits;
mod erase_blocks;
mod erasure;
mod erasure_progress;
mod following_logs;
mod harness;
mod large_requests;
mod ledger;
mod ledger_times;
mod memory;
mod model;
mod reads;
mod replicas;
mod requests;
mod retained_logs;
mod store_assumptions;
mod stored_snapshots;
mod streams;
mod takeover;
mod threads;
mod unreadable_logs;
mod unreadable_tables;
mod warm_standby;
