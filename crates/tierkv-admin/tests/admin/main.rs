//! The operator tools on buckets that a real engine wrote, read back through a real engine.

mod bucket;
mod clock;
mod failed_reads;
mod inspect;
mod logs;
mod lost_manifest;
mod lost_segment;
mod running_owner;
mod streams;
mod unlocated_batches;
