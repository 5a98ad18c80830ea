//! The rows of one namespace and epoch: an index of row versions in RAM, over a tree of sorted runs.
//!
//! Invariant: a reader sees a tree before the index lets any of its rows be evicted, and sees the
//! tree of a FLUSHALL as soon as the index reports that FLUSHALL.

mod dirty;
mod flush_input;
mod large_values;
mod loader;
mod merged_positions;
mod page_memory;
mod replica;
mod view;

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tierkv_cache::{LockedIndex, OwnedRow, RowCache, RowIndex};
use tierkv_format::edit::{replay_edit, resolve_marked_edits};
use tierkv_format::key::is_request;
use tierkv_format::{Manifest, NamespaceId, Position, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::yield_if_due;
use tierkv_tree::{LogContent, Tree};

use self::dirty::DirtyBatches;
pub(crate) use self::dirty::UnflushedSize;
pub(crate) use self::flush_input::LogMerge;
pub(crate) use self::large_values::LargeWrite;
use self::loader::Loader;
use self::page_memory::PageLoan;
pub(crate) use self::page_memory::QueueLender;
pub(crate) use self::view::{DirtyPage, Runs, Source, View};
use crate::engine::Engine;
use crate::error::ReadError;

/// A pass over many rows prefetches this many, and then locks the index for them.
const ROWS_PER_LOCK: usize = 32;
/// A lookup takes about as long as copying this much.
const ROW_COST_BYTES: usize = 256;

#[derive(Clone)]
struct Base {
    tree: Arc<Tree>,
    /// The last batch that `tree` holds.
    flushed_batch: u64,
}

pub(crate) struct RowState {
    cache: Arc<RowCache>,
    index: Arc<RowIndex>,
    /// `None` once the state is closed.
    base: RwLock<Option<Base>>,
    /// Locked before `base`, which is locked before the index.
    dirty: Mutex<DirtyBatches>,
    loader: Loader,
}

impl RowState {
    /// Returns an empty replica over `tree`, which holds the batches through `flushed_batch`.
    pub fn for_replica(engine: &Engine, tree: Arc<Tree>, flushed_batch: u64) -> Arc<Self> {
        let loan = PageLoan::new(engine.row_cache.create_loan(), engine.queue_lender.clone());
        Arc::new(Self {
            cache: engine.row_cache.clone(),
            index: engine
                .row_cache
                .create_replica_index(flushed_batch, tree.get_shape().run_count == 0),
            base: RwLock::new(Some(Base { tree, flushed_batch })),
            dirty: Mutex::new(DirtyBatches::new(&engine.replicas.memory, loan)),
            loader: Loader::new(engine.read_memory.clone()),
        })
    }

    /// Returns the state of `manifest`, given its `tree`, and its intact `logs` that `replica_rows` lacks.
    pub async fn replay(
        engine: &Engine,
        manifest: &Manifest,
        tree: Arc<Tree>,
        replica_rows: Option<Arc<Self>>,
        logs: Vec<LogContent>,
    ) -> Arc<Self> {
        let state = match replica_rows {
            Some(state) => {
                state.apply_tree(tree, false);
                state
            }
            None => {
                let flushed_batch =
                    logs.first().map_or(manifest.last_batch, |log| log.entry.get_first_batch() - 1);
                Self::for_replica(engine, tree, flushed_batch)
            }
        };
        state.dirty.lock().move_to_owner(&engine.memtable_memory);
        let slot_map = engine.get_cluster_record().get_slot_map();
        engine.row_cache.promote_index(slot_map, manifest.namespace as NamespaceId, &state.index);
        for log in logs {
            let is_cleared = Some(log.entry.batch) <= manifest.tree.cleared_through_batch;
            state.replay_log_after(log, is_cleared, manifest.get_merged_batch()).await;
        }
        state.index.update(|index| index.publish(manifest.last_batch));
        state
    }

    /// Makes `log` visible. If `is_cleared`, a FLUSHALL has followed it.
    pub async fn replay_log(&self, log: LogContent, is_cleared: bool) {
        self.replay_log_after(log, is_cleared, 0).await;
    }

    /// Like [`Self::replay_log`]. The rows through `merged_batch` have the last batch of their merged log.
    async fn replay_log_after(&self, log: LogContent, is_cleared: bool, merged_batch: u64) {
        let LogContent { entry, mut records, damaged } = log;
        assert!(damaged.is_empty(), "the log of batch {} is unreadable", entry.batch);
        records.retain(|record| !is_cleared || is_request(record.get_position()));
        for records in records.chunks(ROWS_PER_LOCK) {
            self.prefetch_rows(records.iter().map(|record| record.get_position()));
            self.index.update(|index| {
                for record in records {
                    index.write(replay_record(index, record.view(), merged_batch), entry.batch);
                }
            });
            yield_if_due(
                records.iter().map(|record| ROW_COST_BYTES + record.as_bytes().len()).sum(),
            )
            .await;
        }
        let log_bytes = records.iter().map(|record| record.as_bytes().len()).sum();
        let positions = records.iter().map(|record| record.get_position()).collect();
        self.publish_batch(entry.batch, positions, log_bytes, std::iter::empty());
    }

    fn prefetch_rows(&self, positions: impl Iterator<Item = Position> + Clone) {
        let guard = self.cache.pin();
        positions.clone().for_each(|position| self.index.prefetch_bucket(&guard, position));
        positions.for_each(|position| self.index.prefetch_row(&guard, position));
    }

    #[inline]
    pub fn get_index(&self) -> &Arc<RowIndex> {
        &self.index
    }

    #[inline]
    pub fn prefetch_base(&self) {
        tierkv_cache::prefetch_value(&self.base);
    }

    #[inline]
    fn get_base(&self) -> Result<Base, ReadError> {
        self.base.read().clone().ok_or(ReadError::NotOwner)
    }

    pub fn get_tree(&self) -> Result<Arc<Tree>, ReadError> {
        Ok(self.get_base()?.tree)
    }

    /// Makes the versions of `batch` visible. `positions` are those of its records, in order.
    pub fn publish_batch<'a>(
        &self,
        batch: u64,
        positions: Arc<[Position]>,
        log_bytes: usize,
        large_writes: impl Iterator<Item = LargeWrite<'a>>,
    ) {
        let mut dirty = self.dirty.lock();
        dirty.add_batch(batch, positions, log_bytes, large_writes);
        self.index.update(|index| {
            index.publish(batch);
            dirty.update_reservation(index);
        });
        if dirty.loan.get_byte_count() > 0 {
            drop(dirty);
            self.cache.start_eviction();
        }
    }

    /// Makes a published tree visible. If `is_flushed`, it holds the rows of the running flush.
    /// Returns the replaced tree, if it is another one.
    pub fn apply_tree(&self, tree: Arc<Tree>, is_flushed: bool) -> Option<Arc<Tree>> {
        let mut dirty = self.dirty.lock();
        self.base.read().as_ref().filter(|base| is_flushed || !Arc::ptr_eq(&base.tree, &tree))?;
        let mut guard = self.base.write();
        let base = guard.as_mut()?;
        let old_tree = std::mem::replace(&mut base.tree, tree);
        self.index.record_run_change();
        if is_flushed {
            base.flushed_batch = dirty.finish_flush();
            self.index.update(|index| {
                index.set_flushed_batch(base.flushed_batch);
                dirty.update_reservation(index);
            });
            drop((guard, dirty));
            self.cache.start_eviction();
        }
        Some(old_tree)
    }

    /// Makes the FLUSHALL that starts the next batch visible. `tree` is the cleared tree. Returns the
    /// replaced one.
    pub fn apply_clear(&self, tree: Arc<Tree>) -> Option<Arc<Tree>> {
        let mut dirty = self.dirty.lock();
        dirty.remove_data_positions();
        let mut guard = self.base.write();
        let old_tree = std::mem::replace(&mut guard.as_mut()?.tree, tree);
        self.index.update(|index| index.publish_clear(index.get_published_batch() + 1));
        Some(old_tree)
    }

    /// Frees the rows that a FLUSHALL deleted.
    pub async fn remove_cleared_rows(&self) {
        self.remove_rows(|_| false).await;
    }

    /// Frees every clean row that holds a deleted key, a reply, or data that is expired at `now_ms`.
    pub async fn remove_dead_rows(&self, now_ms: u64) {
        self.remove_rows(|row| {
            let record = row.get_record();
            !record.get_kind().is_value()
                || record.has_expired_data(now_ms)
                || row.get_original().is_some()
        })
        .await;
        self.cache.free_removed_rows().await;
    }

    /// Frees the clean rows that satisfy `is_removed`.
    pub async fn remove_rows(&self, is_removed: impl Fn(tierkv_cache::Row<'_>) -> bool) {
        for () in self.index.remove_rows(is_removed) {
            yield_if_due(RowIndex::STEP_COST_BYTES).await;
        }
        let mut dirty = self.dirty.lock();
        self.index.update(|index| dirty.update_reservation(index));
    }

    pub fn measure_unflushed(&self) -> UnflushedSize {
        self.dirty.lock().get_size()
    }

    /// Discards all rows, and makes later reads fail.
    pub fn close(&self) {
        let mut dirty = self.dirty.lock();
        let Some(_base) = self.base.write().take() else { return };
        dirty.discard_batches();
        drop(dirty);
        self.cache.close_index(&self.index);
    }
}

/// Returns the version that a logged `record` stands for, given the earlier logs in `index`.
fn replay_record(
    index: &LockedIndex<'_, '_>,
    record: RecordRef<'_>,
    merged_batch: u64,
) -> OwnedRow {
    if record.get_kind() != RecordKind::Edit {
        let resolved = resolve_marked_edits(record);
        return OwnedRow::from_record(resolved.as_ref().map_or(record, Record::view));
    }
    record_probe("engine.edit_replayed");
    let base = index.get_newest(record.get_key()).0.into_row();
    let find_version = |batch: u64| {
        let row = base.filter(|row| (batch..=batch.max(merged_batch)).contains(&row.get_batch()));
        row.map(|row| row.get_record())
            .filter(|base| !is_bug_planted("lost_edit_of_tombstone") || base.get_kind().is_value())
    };
    let resolved = replay_edit(record, find_version).unwrap_or_else(|error| {
        tracing::error!(%error, "cannot replay an edit; its key returns CORRUPT until it is replaced");
        record.mark_as_damaged().expect("an edit is not marked")
    });
    let is_paged = resolved.view().get_paged_value().is_some();
    if is_paged {
        record_probe("engine.paged_edit_replayed");
    }
    let resolved = match base.map(|row| row.get_record()) {
        Some(base) if is_bug_planted("replay_skips_paged_edit") && is_paged => base.to_record(),
        Some(base) if is_bug_planted("replay_keeps_base_expiry") => {
            resolved.view().copy_value(record.get_key(), base.get_expiry())
        }
        _ => resolved,
    };
    OwnedRow::from_record(resolved.view())
}

impl Drop for RowState {
    fn drop(&mut self) {
        self.close();
    }
}
