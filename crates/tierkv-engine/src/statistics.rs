//! Counters and gauges for `status` and the metrics.

use tierkv_format::{FeatureSet, NamespaceId};
use tierkv_runtime::define_statistics;

use crate::engine::Engine;
use crate::namespace::Namespace;

define_statistics! {
    /// The state of a node's engine.
    pub struct EngineStatistics {
        /// The memory of the writes that are not committed yet.
        queue_bytes: u64 => Gauge,
        /// The value of `queue_bytes` at which writes are refused.
        queue_limit_bytes: u64 => Gauge,
        /// The memory of the committed rows that are not flushed yet.
        memtable_bytes: u64 => Gauge,
        /// The memory of the large hashes and collections that are being changed.
        large_value_bytes: u64 => Gauge,
        /// The limit of `large_value_bytes`, beyond which changes of further ones get `OOM`.
        large_value_limit_bytes: u64 => Gauge,
        /// The memory of the keys that are blocked after `ERASE`.
        block_filter_bytes: u64 => Gauge,
        /// The namespaces of other nodes of which this node has a replica.
        replica_count: u64 => Gauge.with_name("replicas"),
        /// The memory of the feeds, and of the unflushed rows of replicas.
        replica_bytes: u64 => Gauge,
        /// The time between commits, which exceeds `commit_interval` while the store throttles uploads.
        commit_interval_ms: u64 => Gauge.with_name_in_seconds("commit_interval_seconds"),
        /// Whether throttling by the store has lengthened the time between commits.
        is_commit_throttled: bool => Gauge,
        /// The age of the oldest write that the backup may lack, or 0 without a backup.
        backup_lag_ms: u64 => Gauge.with_name_in_seconds("backup_lag_seconds"),
        /// Whether the backup's last pass was one of `tierkv backup --follow`.
        is_backup_continuous: bool => Gauge,
        /// Whether deletes get `INDETERMINATE`, because the backup's bucket does not take them.
        is_backup_failing: bool => Gauge,
        /// Whether the backup belongs to another bucket, of which this one is a copy.
        is_backup_foreign: bool => Gauge,
        /// The memory of the committed deletes that wait for their upload to the backup, and of the transactions that they may need.
        backup_queue_bytes: u64 => Gauge,
        /// The buckets from before a promotion, and the detached backups. Erasure waits until they are forgotten.
        former_store_count: u64 => Gauge.with_name("former_stores"),
        /// The length of the interval on which the clocks disagree, or 0.
        clock_dispute_ms: u64 => Gauge.with_name_in_seconds("clock_dispute_seconds"),
    }

    pub(crate) struct Counters {
        /// Manifests published.
        swaps_total,
        /// The part of `swaps_total` that changed the manifest of a commit stream.
        stream_swaps_total,
        /// Batches of writes committed.
        batches_total,
        /// Bytes of committed log segments.
        log_bytes_total,
        /// Log segments of a former owner that no manifest named, and that a takeover published.
        adopted_logs_total,
        /// Log segments that were missing or corrupt when a takeover read them.
        unreadable_logs_total,
        /// Flushes published.
        flushes_total,
        /// Merged logs that were published instead of flushes, because large values changed little.
        log_merges_total,
        /// Rows that bulk ingests have published.
        ingested_rows_total,
        /// Requests that got `ERASED`.
        refused_erased_writes_total,
        /// Writes to blocked keys that `drop_erased_writes` discarded.
        dropped_erased_writes_total,
        /// Compaction steps published.
        compaction_steps_total,
        /// Table objects that a published manifest stopped naming.
        replaced_table_objects_total,
        /// Objects that garbage collection deleted.
        deleted_objects_total,
        /// Objects found that no manifest names.
        orphans_total,
        /// Keys of `PREFETCH` that were not in RAM.
        prefetched_keys_total,
        /// Loads that outlasted a connection's read timeout.
        timed_out_reads_total,
        /// The time by which commits were delayed so that compaction could catch up.
        write_delay_ms_total.with_name_in_seconds("write_delay_seconds_total"),
        /// Failed steps of flushes, compaction, erasure and garbage collection.
        maintenance_errors_total,
        /// Subscriptions that this owner ended because the standby was too far behind.
        feed_overflows_total,
        /// Replicas that this node discarded for lack of memory, or because it could not apply their feed.
        replica_resets_total,
        /// Answers of owners that were compared with those of this node's replicas.
        replica_samples_total,
        /// The part of `replica_samples_total` that differed. Any value above 0 is a bug.
        replica_mismatches_total,
        /// Takeovers that continued with the rows of a replica.
        replica_promotions_total,
        /// Sampled reads of other nodes' clients that this node's replicas looked up.
        standby_sampled_reads_total,
        /// The part of `standby_sampled_reads_total` that needed the object store here, but not on the owner.
        standby_sampled_misses_total,
        /// Reads that this node's replicas answered.
        replica_reads_total,
    }
}

impl EngineStatistics {
    pub(crate) fn new(engine: &Engine) -> Self {
        let commit_interval =
            engine.config.commit_interval.get().max(engine.store.get_min_commit_interval());
        let backup = engine.backup.get_link();
        Self {
            backup_lag_ms: backup.as_ref().map_or(0, |link| link.get_lag_ms()),
            is_backup_continuous: backup.as_ref().is_some_and(|link| link.is_continuous()),
            is_backup_failing: backup.as_ref().is_some_and(|link| link.is_failing()),
            is_backup_foreign: backup.as_ref().is_some_and(|link| link.is_foreign()),
            backup_queue_bytes: backup.map_or(0, |link| link.get_queued_bytes() as u64),
            former_store_count: engine.backup.get_former_store_count() as u64,
            queue_bytes: engine.queue_memory.get_used_bytes() as u64,
            queue_limit_bytes: engine.queue_memory.get_limit_bytes() as u64,
            memtable_bytes: (engine.memtable_memory.get_used_bytes()
                + engine.row_cache.get_lent_bytes()
                + engine.queue_lender.get_lent_bytes()) as u64,
            large_value_bytes: engine.large_value_limit.get_used_bytes() as u64,
            large_value_limit_bytes: engine.get_large_value_limit_bytes() as u64,
            block_filter_bytes: engine.block_filter_memory.get_used_bytes() as u64,
            replica_count: engine.replicas.count_started_replicas() as u64,
            replica_bytes: engine.replicas.memory.get_used_bytes() as u64,
            commit_interval_ms: commit_interval.as_millis() as u64,
            is_commit_throttled: commit_interval > engine.config.commit_interval.get(),
            clock_dispute_ms: engine.time_source.get_disputed_ms(),
            ..engine.counters.get_statistics()
        }
    }
}

define_statistics! {
    /// The state of one namespace.
    pub struct NamespaceStatistics {
        namespace: NamespaceId,
        /// The number of the current period of ownership.
        epoch: u64 => Gauge,
        /// The number of the latest published manifest.
        manifest_sequence: u64 => Gauge,
        /// The format version of that manifest.
        format_version: u32 => Gauge,
        /// Whether the namespace lacks a feature that `tierkv upgrade` enables.
        is_upgrade_pending: bool => Gauge,
        /// Whether writes need lookups in the deletion ledger, because RAM lacks some blocked keys.
        is_block_filter_incomplete: bool => Gauge,
        /// How far the namespace clock is ahead of every time source, or 0 if that is tolerated.
        clock_lead_ms: u64 => Gauge.with_name_in_seconds("clock_lead_seconds"),
        /// The memory of the writes whose upload has not begun.
        unsent_bytes: u64 => Gauge,
        /// The age of the oldest write that is not yet committed, or 0.
        queue_age_ms: u64 => Gauge.with_name_in_seconds("queue_age_seconds"),
        /// The log segments that a takeover would replay.
        log_segment_count: u64 => Gauge.with_name("log_segments"),
        /// The sorted runs of the tree.
        run_count: u64 => Gauge.with_name("runs"),
        /// The snapshots that the namespace keeps.
        snapshot_count: u64 => Gauge.with_name("snapshots"),
        /// The table segments of all runs.
        table_segment_count: u64 => Gauge.with_name("table_segments"),
        /// The stored size of all runs.
        table_bytes: u64 => Gauge,
        /// The keys, each counted once for each memtable and run that holds it.
        estimated_key_count: u64 => Gauge.with_name("estimated_keys"),
        /// From 0 (compaction keeps up) to 1 (writes stop).
        compaction_debt: f64 => Gauge,
        /// Key ranges whose reads fail with `CORRUPT`.
        damaged_range_count: u64 => Gauge.with_name("damaged_ranges"),
        /// Table objects that answer 404 or invalid bytes, and that the manifest does not record as damaged.
        suspected_object_count: u64 => Gauge.with_name("suspected_objects"),
        /// Runs that compaction and erasure cannot merge, because of an unreadable object.
        blocked_run_count: u64 => Gauge.with_name("blocked_runs"),
        /// Objects that no manifest names any more, and that are not yet deleted.
        retired_object_count: u64 => Gauge.with_name("retired_objects"),
        /// An upper bound on the age of the oldest delete, overwrite or expiry that is not yet erased.
        erasure_lag_ms: u64 => Gauge.with_name_in_seconds("erasure_lag_seconds"),
    }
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
            is_block_filter_incomplete: self.is_block_filter_incomplete(),
            is_upgrade_pending: !self.get_features().is_superset(FeatureSet::STABLE),
            clock_lead_ms: self.clock.get_lead_ms(),
            unsent_bytes,
            queue_age_ms: oldest_queued_ms
                .map_or(0, |time_ms| self.get_time_ms().saturating_sub(time_ms)),
            log_segment_count: manifest.logs.len() as u64
                + self.progress.get_visible_batch().saturating_sub(manifest.last_batch),
            run_count: manifest.tree.runs.len() as u64,
            snapshot_count: manifest.tree.barriers.len() as u64,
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
