//! Tests of the `tierkv` binary as separate processes. `TIERKV_TEST_STORE=minio` selects MinIO.

mod backup;
mod bench;
mod bucket_rules;
mod bulk;
mod configuration;
mod copied_bucket;
mod damage;
mod dev;
mod differential;
mod durability;
mod erase_blocks;
mod erasure;
mod erasure_case;
mod generate;
mod harness;
mod journaled_deletes;
mod ledger_key;
mod lifecycle;
mod logging;
mod memory;
mod model;
mod reload;
mod repair;
mod rollback_guard;
mod snapshots;
mod status;
