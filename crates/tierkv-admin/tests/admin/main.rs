//! The operator tools on buckets that a real engine wrote, read back through a real engine.

mod accepted_loss;
mod before_upgrade;
mod bucket;
mod clock;
mod erase_blocks;
mod failed_reads;
mod inspect;
mod large_downloads;
mod later_values;
mod ledger_times;
mod logs;
mod lost_edits;
mod lost_manifest;
mod lost_segment;
mod lost_stream_logs;
mod repeated_repairs;
mod restored_copies;
mod running_owner;
mod source_logs;
mod streams;
mod unlocated_batches;
mod void_manifest;
