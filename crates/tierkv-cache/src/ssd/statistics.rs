//! The counters that the SSD tier reports.

use tierkv_runtime::define_statistics;

use super::level::{COLD_HEAT, DEAD_HEAT, LevelSet, UNUSED_HEAT};
use super::storage::Storage;

define_statistics! {
    pub struct DiskStatistics {
        /// The size of the cache. It is below the configured size while the file system is full.
        capacity_bytes: usize => Gauge,
        /// The size of all cache files.
        used_bytes: usize => Gauge,
        /// The part of `used_bytes` that belongs to namespaces that this node does not own.
        standby_bytes: usize => Gauge,
        /// 1 while the hot rows of owned namespaces are known to leave half of the cache to standbys.
        has_standby_share: u8 => Gauge,
        /// Rows of owned namespaces that have a newer version.
        dead_row_bytes: usize => Gauge,
        /// Rows of owned namespaces that only fill spare space.
        unused_row_bytes: usize => Gauge,
        /// Rows of owned namespaces that were cached recently and not read since.
        unread_row_bytes: usize => Gauge,
        /// Rows of owned namespaces whose reads are all old.
        cold_row_bytes: usize => Gauge,
        /// Rows of owned namespaces that were read recently.
        hot_row_bytes: usize => Gauge,
        /// The RAM of the indexes and levels that are loaded.
        index_bytes: usize => Gauge,
        /// The RAM of inserts and files that are not written yet.
        pending_bytes: usize => Gauge,
        /// The number of cache files.
        files: usize => Gauge,
        /// 1 while reads bypass the disk, or nothing waits for its writes.
        is_slow: u8 => Gauge,
        /// The average latency of about the last 64 lookups.
        read_latency_seconds: f64 => Gauge,
    }

    pub(super) struct Counts {
        /// Lookups that found their row.
        hits_total,
        /// The part of `hits_total` that writes and prefetches caused.
        load_hits_total,
        /// Lookups that proved that a segment lacks the key.
        absences_total,
        /// Lookups that the cache could not answer.
        misses_total,
        /// Lookups that were refused because too many reads were queued.
        overloads_total,
        /// Lookups that found a filter or an index.
        metadata_hits_total,
        /// Lookups of a filter or an index that was not cached.
        metadata_misses_total,
        /// Disk reads, for lookups and maintenance.
        reads_total,
        /// Disk reads of lookups that finished within the latency threshold.
        timely_reads_total,
        /// Disk reads of lookups that exceeded the latency threshold.
        slow_reads_total,
        /// Periods in which reads bypassed a slow disk.
        bypasses_total,
        /// Bytes read from the disk.
        read_bytes_total,
        /// Bytes written to the disk.
        written_bytes_total,
        /// Disk operations other than the reads of lookups.
        maintenance_operations_total,
        /// Cache files that were rewritten.
        rewrites_total,
        /// Files that eviction considered.
        examined_files_total,
        /// Bytes of evicted rows.
        evicted_bytes_total,
        /// The part of `evicted_bytes_total` that had been read.
        evicted_read_bytes_total,
        /// Agings because nothing else could be evicted.
        forced_agings_total,
        /// Rows that were offered to the cache and not stored.
        dropped_inserts_total,
        /// Rows of new segments and of warm-ups that were not cached because the disk was behind.
        skipped_bytes_total,
        /// The part of `skipped_bytes_total` that had been read.
        skipped_read_bytes_total,
        /// Reads whose bytes failed their checksum.
        checksum_failures_total,
        /// Disk operations that failed, and maintenance that timed out.
        errors_total,
    }
}

impl DiskStatistics {
    pub(super) fn collect(storage: &Storage, pending_bytes: usize) -> Self {
        let (device, usage) = (&storage.device, storage.get_usage());
        let get_level_bytes = |level: u8| usage.owned.level_bytes[usize::from(level)];
        let read_counts = device.get_read_counts();
        Self {
            capacity_bytes: device.get_limit_bytes(),
            used_bytes: usage.get_used_bytes() - usage.reserved_bytes,
            standby_bytes: usage.standby.file_bytes,
            has_standby_share: usage.has_standby_share.into(),
            dead_row_bytes: get_level_bytes(DEAD_HEAT),
            unused_row_bytes: get_level_bytes(UNUSED_HEAT),
            unread_row_bytes: usage.owned.count_bytes(LevelSet::UNREAD),
            cold_row_bytes: get_level_bytes(COLD_HEAT),
            hot_row_bytes: usage.owned.count_bytes(LevelSet::READ),
            index_bytes: usage.index_bytes,
            pending_bytes,
            files: usage.file_count,
            is_slow: device.is_slow().into(),
            read_latency_seconds: device.get_read_latency().as_secs_f64(),
            timely_reads_total: read_counts.timely_count,
            slow_reads_total: read_counts.slow_count,
            ..device.counts.get_statistics()
        }
    }
}
