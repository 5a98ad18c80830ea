//! The Bloom filters of a node. Trees hold them by reference, so a probe needs no hash lookup, and a
//! filter is freed with the last tree version that lists its segment.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::{AtomicPtr, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::segment::{Family, FilterInfo};
use tierkv_format::{NamespaceId, Position, SegmentId};
use tierkv_runtime::LiveSetting;
use tokio::time::Instant;

use super::bloom::{BloomFilter, BloomProbe, BloomShape, Line};
use super::filter_budget::{
    Level, PositionCounts, choose_level, get_filter_bytes, get_limit_bytes,
};
use super::metadata_cache::MetadataPointer;
use super::reclaim::Guard;
use super::table::Table;

/// A new segment that no tree lists after this time was abandoned.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(600);

type SegmentKey = (NamespaceId, SegmentId);

/// A filter under construction, or one that a slot holds.
pub struct PlannedFilter {
    pub filter: BloomFilter,
    family: Family,
    level: Level,
}

#[derive(Default)]
struct FamilyState {
    position_counts: PositionCounts,
    level: Level,
    used_bytes: usize,
    installed: BTreeSet<(Level, SegmentKey)>,
}

/// No slot may be dropped while this is locked.
#[derive(Default)]
struct State {
    slots: BTreeMap<SegmentKey, Weak<FilterSlot>>,
    unlisted: BTreeMap<SegmentKey, (Instant, Arc<FilterSlot>)>,
    families: [FamilyState; 2],
    /// The bytes by which the table's capacity is lowered.
    deducted_bytes: usize,
}

pub struct FilterPool {
    /// Shares the capacity and the guards.
    table: Arc<Table<MetadataPointer>>,
    capacity_bytes: LiveSetting<usize>,
    state: Mutex<State>,
    /// Incremented after a live slot has lost its filter, and before that filter is retired.
    removal_count: AtomicU64,
}

/// The address of a pool, and its `removal_count`.
type PoolVersion = (usize, u64);

/// Keeps the filters of one pool from being freed.
#[derive(Clone, Copy)]
pub struct PinnedFilters<'a> {
    guard: &'a Guard<'a>,
    version: PoolVersion,
}

impl<'a> PinnedFilters<'a> {
    #[inline]
    pub fn get_guard(self) -> &'a Guard<'a> {
        self.guard
    }
}

impl FilterPool {
    pub(super) fn new(table: Arc<Table<MetadataPointer>>, capacity_bytes: usize) -> Arc<Self> {
        let (state, removal_count) = Default::default();
        let pool =
            Arc::new(Self { table, capacity_bytes: capacity_bytes.into(), state, removal_count });
        pool.replace_counts(&Default::default(), &Default::default());
        pool
    }

    #[inline]
    pub fn pin_filters<'a>(&'a self, guard: &'a Guard<'a>) -> PinnedFilters<'a> {
        guard.assert_owner(self.table.get_reclaimer());
        let version = (ptr::from_ref(self).addr(), self.removal_count.load(SeqCst));
        PinnedFilters { guard, version }
    }

    pub(super) fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes.get()
    }

    /// Existing filters keep their size until others need their memory.
    pub(super) fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.set(capacity_bytes);
        self.replace_counts(&Default::default(), &Default::default());
        let deducted_bytes = self.state.lock().deducted_bytes;
        self.table.set_capacity(capacity_bytes.saturating_sub(deducted_bytes));
    }

    /// Returns the number of filters and their total size.
    pub(super) fn get_usage(&self) -> (usize, usize) {
        let [keys, requests] = &self.state.lock().families;
        (keys.installed.len() + requests.installed.len(), keys.used_bytes + requests.used_bytes)
    }

    fn replace_counts(&self, old_counts: &[PositionCounts; 2], new_counts: &[PositionCounts; 2]) {
        for (family, state) in Family::ALL.into_iter().zip(&mut self.state.lock().families) {
            for (rank, count) in state.position_counts.iter_mut().enumerate() {
                *count =
                    *count + new_counts[family as usize][rank] - old_counts[family as usize][rank];
            }
            state.level = choose_level(family, self.capacity_bytes.get(), &state.position_counts);
        }
    }

    /// Returns the slot of a segment that the caller lists.
    pub fn get_slot(self: &Arc<Self>, namespace: NamespaceId, id: SegmentId) -> Arc<FilterSlot> {
        let (key, mut state) = ((namespace, id), self.state.lock());
        let unlisted = state.unlisted.remove(&key).map(|(_, slot)| slot);
        unlisted.or_else(|| state.slots.get(&key)?.upgrade()).unwrap_or_else(|| {
            let slot = Arc::new(FilterSlot {
                filters: Default::default(),
                pool: self.clone(),
                key,
                backoffs: Default::default(),
            });
            state.slots.insert(key, Arc::downgrade(&slot));
            slot
        })
    }

    /// Returns the slot of a new segment, and keeps it until [`Self::get_slot`] is called for it.
    pub fn create_slot(self: &Arc<Self>, namespace: NamespaceId, id: SegmentId) -> Arc<FilterSlot> {
        let slot = self.get_slot(namespace, id);
        let mut state = self.state.lock();
        let now = Instant::now();
        state.unlisted.insert(slot.key, (now + UNLISTED_TIMEOUT, slot.clone()));
        let abandoned = state.unlisted.extract_if(.., |_, (deadline, _)| *deadline < now);
        let _abandoned: Vec<_> = abandoned.collect();
        drop(state);
        slot
    }
}

/// The positions of one tree that the pool provides for, until this is dropped.
pub struct FilterDemand {
    pool: Arc<FilterPool>,
    counts: [PositionCounts; 2],
}

impl FilterDemand {
    pub fn new(pool: Arc<FilterPool>) -> Self {
        Self { pool, counts: Default::default() }
    }

    /// `counts` is indexed by [`Family`].
    pub fn set_counts(&mut self, counts: [PositionCounts; 2]) {
        self.pool.replace_counts(&self.counts, &counts);
        self.counts = counts;
    }
}

impl Drop for FilterDemand {
    fn drop(&mut self) {
        self.set_counts(Default::default());
    }
}

/// Spaces the GETs of one filter, in case the caches cannot keep it.
#[derive(Default)]
pub struct FetchBackoff {
    fetch_count: u32,
    next_time: Option<Instant>,
}

impl FetchBackoff {
    pub fn is_fetch_due(&self) -> bool {
        self.next_time.is_none_or(|time| time <= Instant::now())
    }

    /// Returns false if a concurrent lookup has already recorded its fetch.
    pub fn record_fetch(&mut self) -> bool {
        let is_first = self.is_fetch_due();
        if is_first {
            self.next_time =
                Some(Instant::now() + Duration::from_secs(1 << self.fetch_count.min(10)));
            self.fetch_count += 1;
        }
        is_first
    }
}

/// The filters of one segment.
pub struct FilterSlot {
    /// Each is null or from a `Box`, and changes only while the pool is locked.
    filters: [AtomicPtr<PlannedFilter>; 2],
    pool: Arc<FilterPool>,
    key: SegmentKey,
    backoffs: [Mutex<FetchBackoff>; 2],
}

impl FilterSlot {
    #[inline]
    fn get_filter<'a>(&'a self, guard: &'a Guard<'_>, family: Family) -> Option<&'a BloomFilter> {
        guard.assert_owner(self.pool.table.get_reclaimer());
        // SAFETY: A replaced filter is freed only after `guard` is dropped.
        unsafe { self.filters[family as usize].load(Acquire).as_ref() }
            .map(|planned| &planned.filter)
    }

    pub fn has_filter(&self, family: Family) -> bool {
        !self.filters[family as usize].load(Acquire).is_null()
    }

    pub fn get_backoff(&self, family: Family) -> &Mutex<FetchBackoff> {
        &self.backoffs[family as usize]
    }

    /// Returns the level and size of a filter for `info`, or `None` if the slot needs or gets none.
    /// It evicts filters that were built when memory allowed wider ones.
    fn reserve_capacity(&self, family: Family, info: &FilterInfo) -> Option<(Level, usize)> {
        let limit_bytes = get_limit_bytes(family, self.pool.capacity_bytes.get());
        while !self.has_filter(family) {
            let state = self.pool.state.lock();
            let FamilyState { level, used_bytes, installed, .. } = &state.families[family as usize];
            let byte_count =
                get_filter_bytes(*level, info.size_rank as usize, info.position_count.into());
            if byte_count == 0 || used_bytes + byte_count <= limit_bytes {
                return (byte_count > 0).then_some((*level, byte_count));
            }
            let (_, key) = installed.last().filter(|(widest_level, _)| widest_level > level)?;
            let evicted = state.slots.get(key)?.upgrade()?;
            drop(state);
            if !evicted.replace_filter(family, None) {
                break;
            }
        }
        None
    }

    /// Returns whether the slot lacks a filter for `info`, and memory allows one.
    pub fn needs_filter(&self, family: Family, info: &FilterInfo) -> bool {
        self.reserve_capacity(family, info).is_some()
    }

    /// Returns an empty filter for the codes in `pages`, if the slot needs one.
    pub fn plan_filter(
        &self,
        family: Family,
        info: &FilterInfo,
        pages: &[u8],
    ) -> Option<PlannedFilter> {
        let (level, byte_count) = self.reserve_capacity(family, info)?;
        let code_space = info.get_code_space(pages);
        let filter = BloomFilter::new(code_space, info.position_count as usize, byte_count);
        Some(PlannedFilter { filter, family, level })
    }

    /// `planned` must have the code of every entry of every page.
    pub fn install_filter(&self, mut planned: PlannedFilter) {
        planned.filter.finish();
        self.replace_filter(planned.family, Some(Box::new(planned)));
    }

    /// Returns whether the slot had a filter.
    fn replace_filter(&self, family: Family, new: Option<Box<PlannedFilter>>) -> bool {
        let Some(old) = self.swap_filter(family, new) else { return false };
        self.pool.removal_count.fetch_add(1, SeqCst);
        let reclaimer = self.pool.table.get_reclaimer();
        reclaimer.defer_drop(old, reclaimer.create_ticket(0));
        true
    }

    fn swap_filter(
        &self,
        family: Family,
        new: Option<Box<PlannedFilter>>,
    ) -> Option<RetiredFilter> {
        let (pool, state) = (&self.pool, &mut *self.pool.state.lock());
        let FamilyState { used_bytes, installed, .. } = &mut state.families[family as usize];
        let added = new.as_ref().map(|new| (new.level, new.filter.get_memory_bytes()));
        let pointer =
            self.filters[family as usize].swap(new.map_or(ptr::null_mut(), Box::into_raw), SeqCst);
        // SAFETY: Only the returned value frees the filter.
        if let Some(old) = unsafe { pointer.as_ref() } {
            *used_bytes -= old.filter.get_memory_bytes();
            installed.remove(&(old.level, self.key));
        }
        if let Some((level, byte_count)) = added {
            *used_bytes += byte_count;
            installed.insert((level, self.key));
        }
        let total_bytes = state.families[0].used_bytes + state.families[1].used_bytes;
        if total_bytes.abs_diff(state.deducted_bytes) > pool.capacity_bytes.get() / 64 {
            state.deducted_bytes = total_bytes;
            pool.table.set_capacity(pool.capacity_bytes.get().saturating_sub(total_bytes));
        }
        (!pointer.is_null()).then(|| RetiredFilter(pointer.into()))
    }
}

/// The location of a slot's key filter, which is valid while its pool has `pool_version`.
struct FilterLocation {
    pool_version: PoolVersion,
    lines: *const [Line],
    shape: BloomShape,
}

// SAFETY: `lines` is only read, and an installed filter is immutable.
unsafe impl Send for FilterLocation {}
// SAFETY: As for `Send`.
unsafe impl Sync for FilterLocation {}

/// A slot with a copy of its key filter's location, which saves a probe two dependent cache misses.
pub struct FilterHandle {
    slot: Arc<FilterSlot>,
    location: OnceLock<FilterLocation>,
}

impl FilterHandle {
    pub fn new(slot: Arc<FilterSlot>) -> Self {
        Self { slot, location: OnceLock::new() }
    }

    pub fn get_slot(&self) -> &Arc<FilterSlot> {
        &self.slot
    }

    /// Returns `None` if the slot has no filter for the family of `position`.
    #[inline]
    pub fn start_probe<'a>(
        &'a self,
        filters: PinnedFilters<'a>,
        position: Position,
    ) -> Option<BloomProbe<'a>> {
        let family = Family::from_position(position);
        if let Some(location) = self.location.get()
            && family == Family::Key
            && location.pool_version == filters.version
        {
            // SAFETY: `slot` is alive, and no filter of a live slot was retired between the creation
            // of `location` and that of `filters`. A later one is freed only after `filters.guard`.
            return Some(location.shape.start_probe(unsafe { &*location.lines }, position));
        }
        let BloomFilter { lines, shape, .. } = self.slot.get_filter(filters.guard, family)?;
        if family == Family::Key {
            let (pool_version, lines) = (filters.version, ptr::from_ref(&lines[..]));
            self.location.get_or_init(|| FilterLocation { pool_version, lines, shape: *shape });
        }
        Some(shape.start_probe(lines, position))
    }
}

/// A filter that no slot holds. Readers may borrow it until this is dropped.
struct RetiredFilter(AtomicPtr<PlannedFilter>);

impl Drop for RetiredFilter {
    fn drop(&mut self) {
        // SAFETY: The pointer came from a `Box`. This is dropped after all guards that could reach
        // it, or together with its slot.
        drop(unsafe { Box::from_raw(*self.0.get_mut()) });
    }
}

impl Drop for FilterSlot {
    fn drop(&mut self) {
        drop(Family::ALL.map(|family| self.swap_filter(family, None)));
        let slots = &mut self.pool.state.lock().slots;
        if slots.get(&self.key).is_some_and(|slot| slot.strong_count() == 0) {
            slots.remove(&self.key);
        }
    }
}
