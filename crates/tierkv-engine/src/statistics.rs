//! Counters and gauges for `status` and the metrics.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;
use tierkv_format::{FeatureSet, NamespaceId};

use crate::engine::Engine;
use crate::namespace::Namespace;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub swaps: Counter,
    pub stream_swaps: Counter,
    pub batches: Counter,
    pub log_bytes: Counter,
    pub adopted_logs: Counter,
    pub unreadable_logs: Counter,
    pub flushes: Counter,
    pub compaction_steps: Counter,
    pub replaced_table_objects: Counter,
    pub deleted_objects: Counter,
    pub orphans: Counter,
    pub prefetched_keys: Counter,
    pub timed_out_reads: Counter,
    pub write_delay_ms: Counter,
    pub maintenance_errors: Counter,
}

/// The state of a node's engine. Fields that end in `_total` only increase.
#[derive(Clone, Debug, Serialize)]
pub struct EngineStatistics {
    pub queue_bytes: u64,
    pub queue_limit_bytes: u64,
    pub memtable_bytes: u64,
    pub swaps_total: u64,
    /// The part of `swaps_total` that changed the manifest of a commit stream.
    pub stream_swaps_total: u64,
    pub batches_total: u64,
    pub log_bytes_total: u64,
    /// Log segments of a former owner that no manifest named, and that a takeover published.
    pub adopted_logs_total: u64,
    /// Log segments that were missing or corrupt when a takeover read them.
    pub unreadable_logs_total: u64,
    pub flushes_total: u64,
    pub compaction_steps_total: u64,
    pub replaced_table_objects_total: u64,
    pub deleted_objects_total: u64,
    pub orphans_total: u64,
    /// Keys of `PREFETCH` that were not in RAM.
    pub prefetched_keys_total: u64,
    /// Loads that outlasted a connection's read timeout.
    pub timed_out_reads_total: u64,
    /// The time by which commits were delayed so that compaction could catch up.
    pub write_delay_ms_total: u64,
    pub maintenance_errors_total: u64,
    /// The length of the interval on which the clocks disagree, or 0.
    pub clock_dispute_ms: u64,
}

impl EngineStatistics {
    pub(crate) fn new(engine: &Engine) -> Self {
        let counters = &engine.counters;
        Self {
            queue_bytes: engine.queue_memory.get_used_bytes() as u64,
            queue_limit_bytes: engine.queue_memory.get_limit_bytes() as u64,
            memtable_bytes: engine.memtable_memory.get_used_bytes() as u64,
            swaps_total: counters.swaps.get(),
            stream_swaps_total: counters.stream_swaps.get(),
            batches_total: counters.batches.get(),
            log_bytes_total: counters.log_bytes.get(),
            adopted_logs_total: counters.adopted_logs.get(),
            unreadable_logs_total: counters.unreadable_logs.get(),
            flushes_total: counters.flushes.get(),
            compaction_steps_total: counters.compaction_steps.get(),
            replaced_table_objects_total: counters.replaced_table_objects.get(),
            deleted_objects_total: counters.deleted_objects.get(),
            prefetched_keys_total: counters.prefetched_keys.get(),
            timed_out_reads_total: counters.timed_out_reads.get(),
            orphans_total: counters.orphans.get(),
            write_delay_ms_total: counters.write_delay_ms.get(),
            maintenance_errors_total: counters.maintenance_errors.get(),
            clock_dispute_ms: engine.time_source.get_disputed_ms(),
        }
    }
}

/// The state of one namespace.
#[derive(Clone, Debug, Serialize)]
pub struct NamespaceStatistics {
    pub namespace: NamespaceId,
    pub epoch: u64,
    pub manifest_sequence: u64,
    pub format_version: u32,
    /// Whether the namespace lacks a feature that `tierkv upgrade` enables.
    pub is_upgrade_pending: bool,
    /// How far the namespace clock is ahead of every time source, or 0 if that is tolerated.
    pub clock_lead_ms: u64,
    /// The memory of the writes whose upload has not begun.
    pub unsent_bytes: u64,
    /// The age of the oldest write that is not yet committed, or 0.
    pub queue_age_ms: u64,
    pub log_segment_count: u64,
    pub run_count: u64,
    pub table_segment_count: u64,
    pub table_bytes: u64,
    /// Counts a key once for each memtable and run that holds it.
    pub estimated_key_count: u64,
    /// From 0 (compaction keeps up) to 1 (writes stop).
    pub compaction_debt: f64,
    pub damaged_range_count: u64,
    /// Table objects that answer 404 or invalid bytes, and that the manifest does not record as damaged.
    pub suspected_object_count: u64,
    /// Runs that compaction and erasure cannot merge, because of an unreadable object.
    pub blocked_run_count: u64,
    /// Objects that no manifest names any more, and that are not yet deleted.
    pub retired_object_count: u64,
    /// An upper bound on the age of the oldest delete, overwrite or expiry that is not yet erased.
    pub erasure_lag_ms: u64,
}

impl Namespace {
    pub fn get_statistics(&self) -> NamespaceStatistics {
        let manifest = self.get_published();
        let parts = || manifest.tree.runs.iter().flat_map(|run| &run.parts);
        let (estimated_key_count, compaction_debt) = self.get_tree().map_or((0, 0.0), |tree| {
            let unflushed_key_count = self.rows.measure_unflushed().data_key_count as u64;
            (unflushed_key_count + tree.estimate_key_count(), tree.get_debt())
        });
        let run_damage = manifest
            .tree
            .runs
            .iter()
            .flat_map(|run| &run.damage)
            .filter(|damage| !damage.is_dropped);
        let (suspected_object_count, blocked_run_count) = self.get_tree().map_or((0, 0), |tree| {
            (tree.list_damaged_objects().len() as u64, tree.list_blocked_runs().len() as u64)
        });
        let unsent_bytes = self.writer.get_unsent_bytes() as u64;
        let oldest_queued_ms = self.writer.get_oldest_evaluation_ms();
        NamespaceStatistics {
            namespace: self.id,
            epoch: self.epoch,
            manifest_sequence: manifest.sequence,
            format_version: self.get_features().get_format_version(),
            is_upgrade_pending: !self.get_features().is_superset(FeatureSet::STABLE),
            clock_lead_ms: self.clock.get_lead_ms(),
            unsent_bytes,
            queue_age_ms: oldest_queued_ms
                .map_or(0, |time_ms| self.get_time_ms().saturating_sub(time_ms)),
            log_segment_count: manifest.logs.len() as u64
                + self.progress.get_visible_batch().saturating_sub(manifest.last_batch),
            run_count: manifest.tree.runs.len() as u64,
            table_segment_count: parts().map(|part| u64::from(part.segment_count)).sum(),
            table_bytes: parts().map(|part| part.byte_count).sum(),
            estimated_key_count,
            compaction_debt,
            damaged_range_count: run_damage.count() as u64,
            suspected_object_count,
            blocked_run_count,
            retired_object_count: self.collector.get_retired_object_count() as u64,
            erasure_lag_ms: self.get_time_ms().saturating_sub(manifest.erased_before_ms),
        }
    }
}
