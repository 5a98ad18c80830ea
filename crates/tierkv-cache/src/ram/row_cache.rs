//! What the row indexes of a node share: one capacity, one eviction order and one reclaimer.

use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_format::key::get_position_slot;
use tierkv_format::{NamespaceId, Position, RecordRef, SlotMap};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, Task, TaskClass, yield_if_due};
use tokio::sync::Notify;

use super::loan::CacheLoan;
use super::reclaim::{Guard, Reclaimer};
use super::row_index::{FillVersion, RowIndex};
use super::table::RamStatistics;
use super::usage::CacheUsage;
use super::version::OwnedRow;

const RECLAIM_DELAY: Duration = Duration::from_secs(1);
/// The same for large rows. It limits the passes while replaced rows are still needed.
const LARGE_RECLAIM_DELAY: Duration = Duration::from_millis(50);
/// The rows of a closed index of this size count as large.
const LARGE_CLOSED_BYTES: usize = 2 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The eviction steps that one fill runs at most. A background task runs the rest.
const MAX_INLINE_STEP_COUNT: usize = 16;
/// Fills leave this much excess to the background task, so that a fetch's reply precedes its evictions.
const MAX_DEFERRED_EVICTION_BYTES: usize = 8 << 20;
/// Fills stop while this much, or an eighth of the capacity, is removed but not freed.
const MIN_RECLAIM_BACKLOG_BYTES: usize = 32 << 20;

/// Finds the open index of a position without a lock.
struct IndexDirectory {
    slot_map: SlotMap,
    /// One for each namespace. [`Indexes::all`], and then the reclaimer, keep the index alive.
    pointers: Box<[AtomicPtr<RowIndex>]>,
}

#[derive(Default)]
struct Indexes {
    /// Includes the closed ones that still have rows.
    all: Vec<Arc<RowIndex>>,
    /// The elements of `all` with the CLOCK hands of the promoted rows and of those on probation.
    hands: [usize; 2],
    /// The counts of the indexes that are gone.
    former_totals: RamStatistics,
}

#[derive(Default)]
struct CacheState {
    reclaimer: Arc<Reclaimer>,
    usage: Arc<CacheUsage>,
    directory: OnceLock<IndexDirectory>,
    indexes: Mutex<Indexes>,
    eviction_needed: Notify,
}

impl CacheState {
    fn list_indexes(&self) -> Vec<Arc<RowIndex>> {
        self.indexes.lock().all.clone()
    }

    /// Runs a few eviction steps unless another thread does. Returns whether the rows now fit.
    fn evict_rows(&self) -> bool {
        if self.usage.get_excess_bytes() == 0 {
            return true;
        }
        let Some(mut indexes) = self.indexes.try_lock() else { return false };
        // With this margin, a step is rarely cut short, and most fills need none.
        let margin_bytes = (self.usage.capacity_bytes.load(Relaxed) / 256).min(64 << 10);
        for _ in 0..MAX_INLINE_STEP_COUNT {
            let excess_bytes = self.usage.get_excess_bytes();
            if excess_bytes == 0 || indexes.all.is_empty() {
                return true;
            }
            let (Indexes { all, hands, .. }, group) =
                (&mut *indexes, self.usage.select_eviction_group());
            let hand = &mut hands[usize::from(group.is_on_probation())];
            *hand %= all.len();
            let has_more_rows =
                all[*hand].update(|index| index.evict_rows(group, excess_bytes + margin_bytes));
            *hand += usize::from(!has_more_rows);
        }
        false
    }

    async fn evict_excess_rows(&self) {
        while !self.evict_rows() {
            yield_if_due(RowIndex::STEP_COST_BYTES).await;
        }
    }

    async fn run_evictions(self: Arc<Self>) {
        loop {
            self.eviction_needed.notified().await;
            self.evict_excess_rows().await;
        }
    }

    /// Frees the rows of indexes that are no longer written.
    async fn run_reclamation(self: Arc<Self>) {
        loop {
            self.usage.rows_retired.notified().await;
            let large_rows_retired = self.usage.large_rows_retired.notified();
            if tokio::time::timeout(RECLAIM_DELAY, large_rows_retired).await.is_ok() {
                tokio::time::sleep(LARGE_RECLAIM_DELAY).await;
            }
            self.free_removed_rows().await;
        }
    }

    /// Hands the removed rows of `index` to the reclaimer, and all its rows if it is closed.
    async fn retire_rows(&self, index: &Arc<RowIndex>) {
        let is_closed = index.update(|index| index.is_closed());
        if is_closed {
            for () in index.remove_rows(|_| true) {
                yield_if_due(RowIndex::STEP_COST_BYTES).await;
            }
            index.update(|index| index.discard_replaced_rows());
        }
        while index.retire_rows() {
            yield_if_due(RowIndex::STEP_COST_BYTES).await;
        }
        if is_closed {
            let statistics = index.update(|index| index.get_statistics());
            let mut indexes = self.indexes.lock();
            if let Some(position) = indexes.all.iter().position(|other| Arc::ptr_eq(other, index)) {
                indexes.former_totals.inserts_total += statistics.insert_count;
                indexes.former_totals.evictions_total += statistics.eviction_count;
                let index = indexes.all.remove(position);
                drop(indexes);
                self.reclaimer.defer_drop(index, self.reclaimer.create_ticket(0));
                self.usage.rows_retired.notify_one();
            }
        }
    }

    async fn free_removed_rows(&self) {
        for index in self.list_indexes() {
            self.retire_rows(&index).await;
        }
        let end_id = self.reclaimer.get_next_batch_id();
        while !self.reclaimer.collect_batches(end_id) {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl Drop for CacheState {
    /// A deferred index refers to the reclaimer, which would otherwise never be dropped.
    fn drop(&mut self) {
        self.reclaimer.collect_batches(self.reclaimer.get_next_batch_id());
    }
}

/// The rows in RAM, in one [`RowIndex`] for each namespace or replica. Removed rows are freed within about
/// a second.
pub struct RowCache {
    state: Arc<CacheState>,
    env: Env,
    _tasks: [Task<()>; 2],
}

impl RowCache {
    /// `capacity_bytes` limits the clean rows and the hash tables.
    pub fn new(env: &Env, capacity_bytes: usize) -> Arc<Self> {
        let state = Arc::new(CacheState::default());
        state.usage.capacity_bytes.store(capacity_bytes, Relaxed);
        let _tasks = [
            env.spawn(TaskClass::Background, state.clone().run_reclamation()),
            env.spawn(TaskClass::Background, state.clone().run_evictions()),
        ];
        Arc::new(Self { state, env: env.clone(), _tasks })
    }

    /// Returns an empty index over the sorted runs through `flushed_batch`, which hold no data if
    /// `is_complete`. Every call passes the same `slot_map`.
    pub fn create_index(
        &self,
        slot_map: SlotMap,
        namespace: NamespaceId,
        flushed_batch: u64,
        is_complete: bool,
    ) -> Arc<RowIndex> {
        let index = self.create_replica_index(flushed_batch, is_complete);
        self.promote_index(slot_map, namespace, &index);
        index
    }

    /// Like [`Self::create_index`] for another node's namespace. Its rows never count as hot, and a flush
    /// may end at any of its published batches.
    pub fn create_replica_index(&self, flushed_batch: u64, is_complete: bool) -> Arc<RowIndex> {
        let CacheState { reclaimer, usage, indexes, .. } = &*self.state;
        let index =
            Arc::new(RowIndex::new(reclaimer.clone(), usage.clone(), flushed_batch, is_complete));
        indexes.lock().all.push(index.clone());
        index
    }

    /// Makes a replica's `index` that of the owned `namespace`, unless it is closed.
    pub fn promote_index(&self, slot_map: SlotMap, namespace: NamespaceId, index: &Arc<RowIndex>) {
        assert!(index.belongs_to(&self.state.usage), "the index belongs to another cache");
        let directory = self.state.directory.get_or_init(|| {
            let pointers = (0..slot_map.get_namespace_count()).map(|_| AtomicPtr::default());
            IndexDirectory { slot_map, pointers: pointers.collect() }
        });
        assert_eq!(slot_map, directory.slot_map, "the slot map of a cache cannot change");
        index.update(|locked| {
            if !locked.is_closed() {
                locked.require_flush_cuts();
                directory.pointers[usize::from(namespace)]
                    .swap(Arc::as_ptr(index).cast_mut(), AcqRel);
            }
        });
    }

    pub fn get_lent_bytes(&self) -> usize {
        self.state.usage.lent_bytes.load(Relaxed)
    }

    /// Returns the limit of all loans.
    pub fn get_lendable_bytes(&self) -> usize {
        self.state.usage.get_lendable_bytes()
    }

    pub fn create_loan(&self) -> CacheLoan {
        CacheLoan { usage: self.state.usage.clone(), byte_count: 0 }
    }

    /// Frees all rows of `index` in the background. The caller must not write to it again, nor use a
    /// later read.
    pub fn close_index(&self, index: &Arc<RowIndex>) {
        assert!(index.belongs_to(&self.state.usage), "the index belongs to another cache");
        let address = Arc::as_ptr(index).cast_mut();
        // The lock excludes a promotion in between.
        let used_bytes = index.update(|index| {
            let pointers =
                self.state.directory.get().into_iter().flat_map(|directory| &directory.pointers);
            for pointer in pointers.filter(|pointer| pointer.load(Relaxed) == address) {
                let _ = pointer.compare_exchange(address, std::ptr::null_mut(), AcqRel, Relaxed);
            }
            index.close();
            index.get_clean_bytes() + index.sum_dirty_rows().byte_count
        });
        self.state.usage.rows_retired.notify_one();
        // A discarded replica starts again at once, and its pool no longer counts these rows.
        if used_bytes >= LARGE_CLOSED_BYTES {
            self.state.usage.large_rows_retired.notify_one();
        }
    }

    #[inline]
    pub fn pin(&self) -> Guard<'_> {
        self.state.reclaimer.pin()
    }

    #[inline]
    fn find_index<'a>(&'a self, guard: &'a Guard<'_>, position: Position) -> Option<&'a RowIndex> {
        guard.assert_owner(&self.state.reclaimer);
        let IndexDirectory { slot_map, pointers } = self.state.directory.get()?;
        let namespace = slot_map.get_namespace(get_position_slot(position));
        // SAFETY: An index is closed only after it has left the directory, and its reference in
        // `Indexes::all` is then dropped only after `guard`.
        unsafe { pointers[usize::from(namespace)].load(Acquire).as_ref() }
    }

    /// Starts loading the bucket of `position`. Call it for all keys of a pipeline, in one loop.
    #[inline]
    pub fn prefetch(&self, guard: &Guard<'_>, position: Position) {
        if let Some(index) = self.find_index(guard, position) {
            index.prefetch_bucket(guard, position);
        }
    }

    /// Starts loading the row at `position`. Call it for all keys of a pipeline, after
    /// [`Self::prefetch`] and before the first lookup.
    #[inline]
    pub fn prefetch_row(&self, guard: &Guard<'_>, position: Position) {
        if let Some(index) = self.find_index(guard, position) {
            index.prefetch_row(guard, position);
        }
    }

    /// Like [`Self::prefetch_row`] for each of `positions`, and then for the versions behind unpublished ones.
    #[inline]
    pub fn prefetch_published_rows(&self, guard: &Guard<'_>, positions: &[Position]) {
        let mut rows = SmallVec::<[_; 64]>::new();
        for &position in positions {
            if let Some(index) = self.find_index(guard, position)
                && let Some(row) = index.prefetch_newest(guard, position)
            {
                rows.push(row);
            }
        }
        rows.iter().for_each(|row| row.prefetch_previous());
    }

    /// Starts loading the rows at a few dozen `positions`, so that their cache misses overlap.
    pub fn prefetch_rows(&self, positions: impl Iterator<Item = Position> + Clone) {
        let guard = self.pin();
        positions.clone().for_each(|position| self.prefetch(&guard, position));
        positions.for_each(|position| self.prefetch_row(&guard, position));
    }

    fn has_reused_row(
        &self,
        guard: &Guard<'_>,
        position: Position,
        is_match: impl Fn(RecordRef<'_>) -> bool,
    ) -> bool {
        let mut is_found = false;
        if let Some(index) = self.find_index(guard, position) {
            index.read(guard).visit_rows(position, |row, frequency| {
                is_found |= frequency > 0 && is_match(row.get_record());
            });
        }
        is_found
    }

    /// Returns whether a row at `position` is being read from RAM.
    pub fn is_hot(&self, guard: &Guard<'_>, position: Position) -> bool {
        self.has_reused_row(guard, position, |_| true)
    }

    /// Like [`Self::is_hot`], but false if the published version is not `record`.
    pub fn is_hot_version(&self, guard: &Guard<'_>, record: RecordRef<'_>) -> bool {
        self.has_reused_row(guard, record.get_position(), |cached| cached == record)
    }

    /// Caches a copy of `record`, which was loaded from the sorted runs of `version`, if there is room.
    /// Returns false if a later write may have replaced it.
    pub fn fill(&self, index: &RowIndex, version: FillVersion, record: RecordRef<'_>) -> bool {
        let capacity_bytes = self.state.usage.capacity_bytes.load(Relaxed);
        // A stalled reader delays all frees, which must not exhaust memory.
        if self.state.reclaimer.get_pending_bytes()
            > MIN_RECLAIM_BACKLOG_BYTES.max(capacity_bytes / 8)
        {
            record_probe("cache.reclaim_backlog");
            return true;
        }
        let has_room = record.as_bytes().len() <= capacity_bytes / 4
            && self.state.usage.get_excess_bytes() <= capacity_bytes / 8;
        let row = has_room.then(|| OwnedRow::from_record(record));
        let is_current = row.is_none_or(|row| index.update(|index| index.fill(row, version)));
        let excess_bytes = self.state.usage.get_excess_bytes();
        if excess_bytes > MAX_DEFERRED_EVICTION_BYTES.min(capacity_bytes / 8) {
            self.start_eviction();
        } else if excess_bytes > 0 {
            self.state.eviction_needed.notify_one();
        }
        is_current
    }

    /// Evicts a few rows if the capacity is exceeded, and the rest in the background.
    pub fn start_eviction(&self) {
        if !self.state.evict_rows() {
            self.state.eviction_needed.notify_one();
        }
    }

    /// Returns once the clean rows fit the capacity.
    pub async fn evict_excess_rows(&self) {
        self.state.evict_excess_rows().await;
    }

    /// Returns once the rows that were removed before the call are freed, and those of closed indexes
    /// too. It visits no other row.
    pub async fn free_removed_rows(&self) {
        let state = self.state.clone();
        self.env.spawn(TaskClass::Background, async move { state.free_removed_rows().await }).await;
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.state.usage.capacity_bytes.store(capacity_bytes, Relaxed);
        self.start_eviction();
    }

    pub fn get_statistics(&self) -> RamStatistics {
        let [misses_total, hits_total] = self.state.reclaimer.get_lookup_counts();
        let indexes = self.state.indexes.lock();
        let mut totals = RamStatistics {
            capacity_bytes: self.state.usage.capacity_bytes.load(Relaxed),
            retired_bytes: self.state.reclaimer.get_pending_bytes(),
            hits_total,
            misses_total,
            ..indexes.former_totals.clone()
        };
        for index in &indexes.all {
            let statistics = index.update(|index| index.get_statistics());
            totals.used_bytes += statistics.used_bytes;
            totals.retired_bytes += statistics.retired_bytes;
            totals.entries += statistics.entry_count;
            totals.inserts_total += statistics.insert_count;
            totals.evictions_total += statistics.eviction_count;
        }
        totals
    }
}
