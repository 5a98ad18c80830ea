//! Tests of the tree against the in-memory object store.

mod caching;
mod compaction;
mod damage;
mod disk_stall;
mod failed_warm_up;
mod filters;
mod harness;
mod ingest;
mod inherited_heat;
mod model;
mod outputs;
mod reads;
mod recorded_logs;
mod recovery;
mod run_builder;
mod warm_up;
