//! The counters that the SSD tier reports.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::level::{COLD_HEAT, DEAD_HEAT, LevelSet, UNUSED_HEAT};
use super::storage::Storage;

#[derive(Default)]
pub(super) struct Count(AtomicU64);

impl Count {
    #[inline]
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(super) struct Counts {
    pub hits: Count,
    pub absences: Count,
    pub misses: Count,
    pub overloads: Count,
    pub metadata_hits: Count,
    pub metadata_misses: Count,
    pub reads: Count,
    pub timely_reads: Count,
    pub slow_reads: Count,
    pub bypasses: Count,
    pub read_bytes: Count,
    pub written_bytes: Count,
    pub maintenance_operations: Count,
    pub rewrites: Count,
    pub examined_files: Count,
    pub evicted_bytes: Count,
    pub evicted_read_bytes: Count,
    pub forced_agings: Count,
    pub dropped_inserts: Count,
    pub skipped_bytes: Count,
    pub checksum_failures: Count,
    pub errors: Count,
}

#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct DiskStatistics {
    /// Below the configured size while the file system is full.
    pub capacity_bytes: usize,
    pub used_bytes: usize,
    /// The part of `used_bytes` that belongs to namespaces that this node does not own.
    pub standby_bytes: usize,
    /// The rows of the owned namespaces, by level.
    pub dead_row_bytes: usize,
    pub unused_row_bytes: usize,
    pub unread_row_bytes: usize,
    pub cold_row_bytes: usize,
    pub hot_row_bytes: usize,
    /// The RAM of the indexes and levels that are loaded.
    pub index_bytes: usize,
    /// The RAM of inserts and files that are not written yet.
    pub pending_bytes: usize,
    pub files: usize,
    /// 1 while reads bypass the disk, or nothing waits for its writes.
    pub is_slow: u8,
    /// The average of about the last 64 lookups.
    pub read_latency_seconds: f64,
    pub hits_total: u64,
    /// Lookups that proved that a segment lacks the key.
    pub absences_total: u64,
    pub misses_total: u64,
    /// Lookups that were refused because too many reads were queued.
    pub overloads_total: u64,
    pub metadata_hits_total: u64,
    pub metadata_misses_total: u64,
    /// Disk reads, for lookups and maintenance.
    pub reads_total: u64,
    pub slow_reads_total: u64,
    pub bypasses_total: u64,
    pub read_bytes_total: u64,
    pub written_bytes_total: u64,
    pub rewrites_total: u64,
    /// Files that eviction considered.
    pub examined_files_total: u64,
    pub evicted_bytes_total: u64,
    /// The part of `evicted_bytes_total` that had been read.
    pub evicted_read_bytes_total: u64,
    /// Agings because nothing else could be evicted.
    pub forced_agings_total: u64,
    pub dropped_inserts_total: u64,
    /// Rows of new segments that were not cached because the disk was behind.
    pub skipped_bytes_total: u64,
    pub checksum_failures_total: u64,
    /// Disk operations that failed, and maintenance that timed out.
    pub errors_total: u64,
}

impl DiskStatistics {
    pub(super) fn collect(storage: &Storage, pending_bytes: usize) -> Self {
        let (device, usage) = (&storage.device, storage.get_usage());
        let (counts, get_level_bytes) =
            (&device.counts, |level: u8| usage.owned.level_bytes[usize::from(level)]);
        Self {
            capacity_bytes: usage.capacity_bytes,
            used_bytes: usage.get_used_bytes() - usage.reserved_bytes,
            standby_bytes: usage.standby.file_bytes,
            dead_row_bytes: get_level_bytes(DEAD_HEAT),
            unused_row_bytes: get_level_bytes(UNUSED_HEAT),
            unread_row_bytes: usage.owned.count_bytes(LevelSet::UNREAD),
            cold_row_bytes: get_level_bytes(COLD_HEAT),
            hot_row_bytes: usage.owned.count_bytes(LevelSet::READ),
            index_bytes: usage.index_bytes,
            pending_bytes,
            files: usage.file_count,
            is_slow: device.is_slow().into(),
            read_latency_seconds: device.read_queue.get_average_latency().as_secs_f64(),
            hits_total: counts.hits.get(),
            absences_total: counts.absences.get(),
            misses_total: counts.misses.get(),
            overloads_total: counts.overloads.get(),
            metadata_hits_total: counts.metadata_hits.get(),
            metadata_misses_total: counts.metadata_misses.get(),
            reads_total: counts.reads.get(),
            slow_reads_total: counts.slow_reads.get(),
            bypasses_total: counts.bypasses.get(),
            read_bytes_total: counts.read_bytes.get(),
            written_bytes_total: counts.written_bytes.get(),
            rewrites_total: counts.rewrites.get(),
            examined_files_total: counts.examined_files.get(),
            evicted_bytes_total: counts.evicted_bytes.get(),
            evicted_read_bytes_total: counts.evicted_read_bytes.get(),
            forced_agings_total: counts.forced_agings.get(),
            dropped_inserts_total: counts.dropped_inserts.get(),
            skipped_bytes_total: counts.skipped_bytes.get(),
            checksum_failures_total: counts.checksum_failures.get(),
            errors_total: counts.errors.get(),
        }
    }
}
