//! The deletion ledger of a namespace, which keeps older copies from restoring deleted data.
//!
//! Entries are ordinary records, written blindly in the batch of their deletion. The manifest holds
//! only the floor and the time of the last FLUSHALL.

mod block_filter;
mod block_loader;
mod dropped_prefixes;
mod evidence;
mod expiry_entries;
mod migrations;
mod position_filter;
mod timeline;
mod tracked_imports;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

pub(crate) use block_filter::BlockFilter;
pub(crate) use block_loader::BlockFilterLoad;
pub use evidence::ErasureState;
pub use expiry_entries::add_log_expiry_entries;
use parking_lot::Mutex;
use tierkv_format::erase_index::EraseIndexRange;
use tierkv_format::ledger::{LedgerEntry, LedgerInfo, LedgerKey, PositionHash, PositionHasher};
use tierkv_format::lost_erasures::LostErasures;
use tierkv_format::{ClusterRecord, Feature, Manifest, NamespaceId, Position, Record};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::LogContent;
use timeline::Timeline;
pub use timeline::{Source, SourceError};
use tokio::sync::Notify;

use crate::config::EngineConfig;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::namespace::Namespace;

pub(crate) struct Ledger {
    engine: Arc<Engine>,
    key: LedgerKey,
    position_hasher: PositionHasher,
    block_filter: Arc<BlockFilter>,
    index_range: EraseIndexRange,
    lost_erasures: LostErasures,
    /// False until both manifest objects require [`Feature::DeletionLedger`].
    is_recording: AtomicBool,
    /// Whether each write adds an entry (L9). It changes only under the lock of `timeline`.
    is_tracking_writes: AtomicBool,
    /// The number of ingests that are open or about to be.
    barrier_count: AtomicUsize,
    /// Locked before `timeline`.
    dropped_prefixes: Mutex<Vec<tierkv_format::DroppedPrefix>>,
    timeline: Mutex<Timeline>,
    /// Notified when batches become visible while no time is known.
    time_missed: Notify,
}

impl EngineConfig {
    /// Fails unless `ledger_key` is the one that `record` requires.
    pub fn check_ledger_key(&self, record: &ClusterRecord) -> Result<(), EngineError> {
        let fingerprint = self.ledger_key.as_ref().map(LedgerKey::get_fingerprint);
        Err(EngineError::LedgerKey(match (fingerprint, record.ledger_key_fingerprint) {
            (actual, expected) if actual == expected => return Ok(()),
            (None, _) => "is required, because the cluster keeps its ledger key outside the bucket",
            (_, None) => "is set, but the cluster does not use it; run `tierkv ledger-key` first",
            _ => "does not hold the key that `tierkv ledger-key` has set",
        }))
    }
}

impl Engine {
    pub fn get_ledger_key(&self) -> LedgerKey {
        let derive_key = || LedgerKey::from_secret(&self.get_cluster_record().secret);
        self.config.ledger_key.unwrap_or_else(derive_key)
    }

    /// Returns the ledger state for the activation that follows `claim`. `recovered` is `claim` with
    /// the batches and commit times of its stream.
    pub(crate) fn get_activation_ledger(
        &self,
        claim: &Manifest,
        recovered: &Manifest,
        clock_ms: u64,
    ) -> Option<LedgerInfo> {
        // Only a manifest from `init` has no clock, and its namespace has lost no deletion.
        if claim.clock_ms > 0 || !claim.get_features().contains(Feature::DeletionLedger) {
            return recovered.ledger.clone();
        }
        let key_fingerprint = self.get_ledger_key().get_fingerprint();
        Some(LedgerInfo {
            floor_ms: Some(0),
            start_ms: clock_ms,
            indexed_position: (claim.get_features().contains(Feature::EraseBlocks))
                .then_some(Position::MAX),
            key_fingerprint,
            ..LedgerInfo::default()
        })
    }
}

impl Ledger {
    /// `now_ms` is at or after the last instant at which a former owner served a read.
    pub fn new(
        engine: Arc<Engine>,
        manifest: &Manifest,
        now_ms: Option<u64>,
        block_filter: Arc<BlockFilter>,
    ) -> Arc<Self> {
        let slot_map = engine.get_cluster_record().get_slot_map();
        let index_range = EraseIndexRange::new(slot_map, manifest.namespace as NamespaceId);
        let key = engine.get_ledger_key();
        let timeline = Timeline::new(manifest, key.get_fingerprint(), now_ms).into();
        let barrier_count = usize::from(manifest.tree.ingest.is_some()).into();
        Arc::new(Self {
            engine,
            key,
            position_hasher: PositionHasher::new(&key),
            barrier_count,
            block_filter,
            index_range,
            lost_erasures: LostErasures::new(&manifest.lost_erasures, index_range),
            is_tracking_writes: tracked_imports::has_tracked_import(manifest).into(),
            is_recording: manifest.ledger.is_some().into(),
            timeline,
            dropped_prefixes: manifest.tree.dropped_prefixes.clone().into(),
            time_missed: Notify::new(),
        })
    }

    /// Returns `None` while the namespace's format has no ledger.
    pub fn get_recording_key(&self) -> Option<&LedgerKey> {
        self.is_recording.load(Ordering::SeqCst).then_some(&self.key)
    }

    pub fn get_key(&self) -> &LedgerKey {
        &self.key
    }

    #[inline]
    pub fn get_block_filter(&self) -> &BlockFilter {
        &self.block_filter
    }

    #[inline]
    pub fn hash_position(&self, position: Position) -> PositionHash {
        self.position_hasher.hash_position(position)
    }

    /// See [`BlockFilter::may_contain_position`]. It is not inlined, so that a profile shows its cost.
    #[inline(never)]
    pub fn may_block_position(&self, position: Position, start_ms: u64) -> bool {
        self.block_filter.may_contain_position(self.hash_position(position), start_ms)
    }

    /// Starts loading the word that [`Self::may_block_position`] reads.
    #[inline(never)]
    pub fn prefetch_block_word(&self, position: Position) {
        self.block_filter.prefetch_position(self.hash_position(position));
    }

    pub fn get_index_range(&self) -> EraseIndexRange {
        self.index_range
    }

    #[inline]
    pub fn get_lost_erasures(&self) -> &LostErasures {
        &self.lost_erasures
    }

    #[inline]
    pub fn has_backup(&self) -> bool {
        self.engine.backup.has_backup()
    }

    pub fn has_erase_blocks(&self) -> bool {
        self.engine.get_features().contains(Feature::EraseBlocks)
    }

    /// See [`Engine::get_block_start_ms`].
    #[inline]
    pub fn get_block_start_ms(&self, now_ms: u64) -> Option<u64> {
        self.engine.get_block_start_ms(now_ms)
    }

    #[inline]
    pub fn has_erase_prefix(&self, key: &[u8]) -> bool {
        self.engine.has_erase_prefix(key)
    }

    /// Returns a batch, no older than any entry that a run holds without a time, and a time at which it was visible.
    pub fn get_oldest_commit(&self) -> Option<(u64, u64)> {
        self.timeline.lock().get_oldest_commit()
    }

    fn get_max_skew_ms(&self) -> u64 {
        self.engine.get_settings().max_clock_skew.as_millis() as u64
    }

    /// Returns the time from which deletions apply to the rows of `source`. Call it after loading
    /// the entries, because compaction drops those below the floor.
    pub fn get_cutoff_ms(&self, source: Source, now_ms: u64) -> Result<u64, SourceError> {
        let has_lost_block = (self.get_block_start_ms(now_ms))
            .is_some_and(|start_ms| self.lost_erasures.has_repair_since(start_ms));
        let timeline = self.timeline.lock();
        let cutoff_ms = timeline.get_cutoff_ms(source, now_ms, self.get_max_skew_ms())?;
        // This namespace's own rows from above the floor follow the repair, so none is erased (B7).
        if has_lost_block
            && !is_bug_planted("import_ignores_lost_erasures")
            && !source.accepts_lost_deletes
            && timeline.find_included_batch(source) == 0
        {
            return Err(SourceError::LostErasures);
        }
        Ok(cutoff_ms)
    }

    /// Fails unless every deletion that became visible from `cutoff_ms` on has an entry.
    pub fn check_complete_since(&self, cutoff_ms: u64) -> Result<(), SourceError> {
        let source = Source { time_ms: cutoff_ms + self.get_max_skew_ms(), ..Source::default() };
        self.timeline.lock().get_cutoff_ms(source, u64::MAX, source.time_ms - cutoff_ms).map(drop)
    }

    /// Call it before publishing an edit that discards an entry of `batch`.
    pub fn raise_floor_batch(&self, batch: u64) {
        self.timeline.lock().raise_floor_batch(batch);
    }

    /// Returns whether each deletion must write its key's record, so that it wins over an ingest.
    pub fn has_barrier(&self) -> bool {
        self.barrier_count.load(Ordering::SeqCst) > 0
    }

    pub fn remember_unchanged_write(&self, position: Position, expiry_ms: Option<u64>) {
        self.engine.recent_batches.add_unchanged_write(position, expiry_ms);
    }

    /// Call it before the flush that precedes the barrier.
    pub fn add_barrier(&self) {
        self.barrier_count.fetch_add(1, Ordering::SeqCst);
    }

    pub fn remove_barrier(&self) {
        assert!(self.barrier_count.fetch_sub(1, Ordering::SeqCst) > 0, "no barrier is open");
    }

    pub fn find_last_batch_before(&self, cutoff_ms: u64) -> u64 {
        self.timeline.lock().find_last_batch_before(cutoff_ms)
    }

    pub fn is_cleared_since(&self, source: Source, cutoff_ms: u64) -> bool {
        self.timeline.lock().is_cleared_since(source, cutoff_ms)
    }

    /// Returns whether `record` is an entry that `source` does not include, and that became visible at or
    /// after `cutoff_ms` or is of an ERASE (L10). A malformed entry counts as one.
    pub fn is_deleted_since(
        &self,
        record: tierkv_format::RecordRef<'_>,
        source: Source,
        cutoff_ms: u64,
    ) -> bool {
        let first_erase_ms = source
            .restore_before_ms
            .map_or(0, |time_ms| time_ms.saturating_sub(self.get_max_skew_ms()));
        LedgerEntry::from_record(record).map_or(true, |entry| {
            entry
                .filter(|entry| entry.receipt_ms.is_none_or(|time_ms| time_ms >= first_erase_ms))
                .is_some_and(|entry| {
                    let timeline = self.timeline.lock();
                    source.lacks_batch(entry.batch)
                        || (timeline.is_deleted_since(entry, cutoff_ms)
                            && !(1..=timeline.find_included_batch(source)).contains(&entry.batch))
                })
        })
    }

    /// Call it under the write lock.
    pub fn record_queued_clear(&self, batch: u64) {
        self.timeline.lock().record_queued_clear(batch);
    }

    /// `now_ms` must be read after the batches through `last_batch` became visible.
    pub fn record_visible_batches(&self, last_batch: u64, now_ms: u64) {
        self.timeline.lock().record_visible_batches(last_batch, now_ms);
    }

    pub fn record_missed_time(&self) {
        self.time_missed.notify_one();
    }

    /// Returns a time at which `batch` was visible, if one is known.
    pub fn get_visible_ms(&self, batch: u64) -> Option<u64> {
        self.timeline.lock().get_visible_ms(batch)
    }

    /// Writes the floor and the time of the last FLUSHALL into `proposal`.
    pub fn update_proposal(&self, proposal: &mut Manifest) {
        if is_bug_planted("ledger_stamps_before_commit") {
            self.record_visible_batches(proposal.last_batch, proposal.clock_ms);
        }
        if let Some(start_ms) = self.get_block_start_ms(proposal.clock_ms) {
            proposal.lost_erasures.retain(|range| range.repair_ms >= start_ms);
        }
        let retention_ms = self.engine.get_settings().ledger_retention.as_millis() as u64;
        let mut timeline = self.timeline.lock();
        timeline.record_flushed_batch(proposal.get_flushed_batch());
        self.remove_expired_imports(&mut timeline, proposal);
        let first_batch = proposal.get_flushed_batch() + 1;
        // A provisional run is rebuilt from its logs, whose entries have no time.
        let provisional_runs =
            proposal.tree.runs.iter().rev().filter(|run| !run.source_logs.is_empty());
        let commit_times = provisional_runs
            .flat_map(|run| timeline.list_inherited_times(run.first_batch..=run.last_batch))
            .chain(timeline.list_commit_times(first_batch))
            .collect();
        let max_floor_ms = proposal.tree.ingest.map_or(u64::MAX, |ingest| ingest.cutoff_ms);
        let info =
            timeline.prepare_info(proposal.clock_ms.saturating_sub(retention_ms).min(max_floor_ms));
        proposal.ledger = info.map(|info| LedgerInfo { commit_times, ..info });
    }

    /// Writes the times at which they became visible into the entries among a flush's `records`.
    pub fn set_entry_times(&self, records: &mut [Record]) {
        write_entry_times(records, |batch| self.timeline.lock().assign_entry_time(batch));
    }
}

fn write_entry_times(records: &mut [Record], get_visible_ms: impl Fn(u64) -> Option<u64>) {
    for record in records {
        // An entry that TIERKV UNBLOCK rewrote keeps the time of its ERASE.
        if let Ok(Some(entry @ LedgerEntry { visible_ms: None, .. })) =
            LedgerEntry::from_record(record.view())
        {
            *record = LedgerEntry { visible_ms: get_visible_ms(entry.batch), ..entry }
                .to_record(record.get_key());
        }
    }
}

/// Writes the commit times of `manifest` into the entries of `logs`, for a flush without an owner.
pub fn set_published_entry_times(manifest: &Manifest, logs: &mut [LogContent]) {
    let timeline = Timeline::new(manifest, 0, None);
    for log in logs {
        write_entry_times(&mut log.records, |batch| timeline.get_visible_ms(batch));
    }
}

impl Namespace {
    /// Returns two numbers that change when rows are removed without a request for their keys: the
    /// first with FLUSHALL, the second when a rollback or dropped damage sets a new floor.
    pub fn get_generation(&self) -> [u64; 2] {
        let cleared_batch = self.get_published().tree.cleared_through_batch;
        [cleared_batch.map_or(0, |batch| batch + 1), self.ledger.timeline.lock().get_start_ms()]
    }

    /// Returns two numbers that increase when rows with `key_prefix` may be removed: the first when a
    /// restore begins, the second with a drop. The second decreases when its drop is no longer listed.
    pub fn get_prefix_generation(&self, key_prefix: &[u8]) -> [u64; 2] {
        let manifest = self.get_published();
        let last_drop = manifest.tree.dropped_prefixes.iter().rfind(|each| {
            each.prefix.starts_with(key_prefix) || key_prefix.starts_with(&each.prefix)
        });
        [manifest.restore_count, last_drop.map_or(0, |dropped| dropped.number)]
    }

    /// See [`Manifest::find_branch_id`].
    pub fn find_branch_id(&self, batch: u64) -> u64 {
        self.get_published().find_branch_id(batch)
    }

    /// Starts recording deletions once the format allows it, and sets the floor if there is none.
    pub(crate) async fn start_ledger(self: Arc<Self>) -> Result<(), EngineError> {
        self.wait_until_published(|_| self.has_feature(Feature::DeletionLedger)).await?;
        self.ledger.is_recording.store(true, Ordering::SeqCst);
        if self.ledger.timeline.lock().has_floor() {
            return Ok(());
        }
        record_probe("engine.ledger_floor_reset");
        // A queued deletion may lack its entry, so the floor must follow its commit.
        let floor_batch = self.wait_for_queued_writes().await?;
        let now_ms = self.wait_for_deletion_time().await;
        let nonce = self.get_published().nonce;
        self.ledger.timeline.lock().set_floor(now_ms + 1, floor_batch, nonce);
        self.publish_barrier().await
    }

    pub(crate) async fn wait_for_deletion_time(&self) -> u64 {
        loop {
            match self.clock.get_deletion_time_ms() {
                Some(now_ms) => return now_ms,
                None => tokio::time::sleep(std::time::Duration::from_secs(1)).await,
            }
        }
    }

    /// Publishes a time for the batches of a clock dispute once it ends, even if no commit follows.
    pub(crate) async fn publish_missed_times(self: Arc<Self>) -> Result<(), EngineError> {
        loop {
            if self.ledger.get_visible_ms(self.progress.get_visible_batch()).is_some() {
                self.ledger.time_missed.notified().await;
                continue;
            }
            self.wait_for_deletion_time().await;
            // A swap records the time when it ends, so the next one publishes it.
            self.publish_barrier().await?;
            self.publish_barrier().await?;
        }
    }
}
