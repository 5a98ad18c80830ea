//! The node-wide RAM cache of records, keyed by generation and user key.

use std::alloc::{self, Layout};
use std::collections::BTreeSet;
use std::ptr::{self, NonNull};
use std::sync::Arc;

use parking_lot::RwLock;
use tierkv_format::key::get_table_hash;
use tierkv_format::{Key, Position, RecordRef};
use tierkv_runtime::{Env, Placement, Task};

use super::reclaim::Guard;
use super::shard::Entry;
use super::table::{RamStatistics, Table};

#[repr(C, align(8))]
struct RowHeader {
    generation: u32,
    record_length: u32,
}

/// One allocation that holds a [`RowHeader`] and then the encoded record.
#[derive(Clone, Copy)]
struct Row(NonNull<RowHeader>);

// SAFETY: The allocation is immutable, and any thread may free it.
unsafe impl Send for Row {}

/// Rounds the size up to the allocator's size class: four classes per power of two.
fn get_row_layout(record_length: usize) -> Layout {
    let length = size_of::<RowHeader>() + record_length;
    let class_step = (length.next_power_of_two() / 8).clamp(16, 64 << 10);
    Layout::from_size_align(length.next_multiple_of(class_step), align_of::<RowHeader>())
        .expect("a record is far shorter than isize::MAX")
}

impl Row {
    fn allocate(generation: u32, record: RecordRef<'_>) -> Self {
        let bytes = record.as_bytes();
        let layout = get_row_layout(bytes.len());
        let record_length = bytes.len().try_into().expect("a record is shorter than 4 GiB");
        // SAFETY: `layout` is not empty, and has room for the header and the record.
        unsafe {
            let header = NonNull::new(alloc::alloc(layout).cast::<RowHeader>())
                .unwrap_or_else(|| alloc::handle_alloc_error(layout));
            header.write(RowHeader { generation, record_length });
            ptr::copy_nonoverlapping(bytes.as_ptr(), header.add(1).cast().as_ptr(), bytes.len());
            Self(header)
        }
    }

    #[inline]
    fn get_header(&self) -> &RowHeader {
        // SAFETY: A `Row` is not used after it is freed.
        unsafe { self.0.as_ref() }
    }

    /// # Safety
    /// The row is not freed during `'a`.
    #[inline]
    unsafe fn get_record<'a>(self) -> RecordRef<'a> {
        let length = self.get_header().record_length as usize;
        // SAFETY: `allocate` wrote `length` bytes after the header.
        RecordRef::from_encoded(unsafe {
            std::slice::from_raw_parts(self.0.add(1).cast().as_ptr(), length)
        })
    }

    #[inline]
    fn has_key(self, generation: u32, key: Key<'_>) -> bool {
        // SAFETY: The record is used only within this call.
        self.get_header().generation == generation && unsafe { self.get_record() }.get_key() == key
    }
}

impl Entry for Row {
    #[inline]
    unsafe fn from_address(address: usize) -> Self {
        // SAFETY: The address came from a `Row`, so it is not null.
        Self(unsafe { NonNull::new_unchecked(ptr::with_exposed_provenance_mut(address)) })
    }

    fn get_address(self) -> usize {
        self.0.as_ptr().expose_provenance()
    }

    fn get_hash(self) -> u64 {
        // SAFETY: The record is used only within this call.
        get_table_hash(unsafe { self.get_record() }.get_position())
    }

    fn get_group(self) -> u8 {
        self.get_header().generation as u8
    }

    fn get_prefetch_bytes(self) -> usize {
        size_of::<RowHeader>() + self.get_header().record_length as usize
    }

    fn get_charged_bytes(self) -> usize {
        get_row_layout(self.get_header().record_length as usize).size()
    }

    unsafe fn free(self) {
        let layout = get_row_layout(self.get_header().record_length as usize);
        // SAFETY: `allocate` used the same layout, and the caller holds the last pointer.
        unsafe { alloc::dealloc(self.0.as_ptr().cast(), layout) }
    }
}

#[derive(Default)]
struct Generations {
    last: u32,
    live: BTreeSet<u32>,
}

/// A scan-resistant cache of encoded records. A tombstone means that the key is absent.
///
/// A generation is one ownership epoch of one namespace. The caller keeps the cache coherent: it
/// orders the inserts and removals of each key. Removed rows are freed within about a second.
pub struct RowCache {
    table: Arc<Table<Row>>,
    generations: RwLock<Generations>,
    env: Env,
    _reclaim_task: Task<()>,
}

impl RowCache {
    pub fn new(env: &Env, capacity_bytes: usize) -> Arc<Self> {
        let (table, _reclaim_task) = Table::start(env, capacity_bytes);
        Arc::new(Self { table, generations: RwLock::default(), env: env.clone(), _reclaim_task })
    }

    /// Returns an empty generation, which accepts inserts until it is purged.
    pub fn create_generation(&self) -> u32 {
        let mut generations = self.generations.write();
        let generation = generations.last.checked_add(1).expect("fewer than 2^32 generations");
        generations.last = generation;
        generations.live.insert(generation);
        generation
    }

    /// Starts loading the bucket of `position`. Call it for each key of a pipeline as it is parsed.
    #[inline]
    pub fn prefetch(&self, position: Position) {
        self.table.prefetch_bucket(get_table_hash(position));
    }

    /// Starts loading the row at `position`. Call it for all keys of a pipeline, after
    /// [`Self::prefetch`] and before the first [`Self::get`].
    #[inline]
    pub fn prefetch_row(&self, guard: &Guard<'_>, position: Position) {
        self.table.prefetch_entry(guard, get_table_hash(position));
    }

    #[inline]
    pub fn pin(&self) -> Guard<'_> {
        self.table.pin()
    }

    /// Looks up `key` without a lock. A hit on a frequently read row writes no shared memory.
    #[inline]
    pub fn get<'g>(
        &self,
        guard: &'g Guard<'_>,
        generation: u32,
        key: Key<'_>,
    ) -> Option<RecordRef<'g>> {
        let hash = get_table_hash(key.position);
        let row = self.table.get(guard, hash, |row| row.has_key(generation, key))?;
        // SAFETY: `guard` keeps the row alive.
        Some(unsafe { row.get_record() })
    }

    /// Returns whether a row at `position`, of any generation, is being read from this cache.
    pub fn is_hot(&self, guard: &Guard<'_>, position: Position) -> bool {
        let hash = get_table_hash(position);
        self.table.is_reused(guard, hash, |row| row.get_hash() == hash)
    }

    /// Like [`Self::is_hot`], but false if the cache holds another version of `record`.
    pub fn is_hot_version(&self, guard: &Guard<'_>, record: RecordRef<'_>) -> bool {
        // SAFETY: `guard` keeps the row alive.
        let is_match = |row: Row| unsafe { row.get_record() }.as_bytes() == record.as_bytes();
        self.table.is_reused(guard, get_table_hash(record.get_position()), is_match)
    }

    fn allocate_row(&self, generation: u32, record: RecordRef<'_>) -> Option<Row> {
        let charged_bytes = get_row_layout(record.as_bytes().len()).size();
        self.table.can_admit(charged_bytes).then(|| Row::allocate(generation, record))
    }

    /// Caches a copy of `record`. If the cache declines it, no older version remains.
    pub fn insert(&self, generation: u32, record: RecordRef<'_>) {
        let key = record.get_key();
        // Holding the lock keeps a purge from passing this insert.
        let generations = self.generations.read();
        let is_live = generations.live.contains(&generation);
        match is_live.then(|| self.allocate_row(generation, record)).flatten() {
            Some(row) => self.table.insert(row, |old_row| old_row.has_key(generation, key)),
            None => drop(self.remove(generation, key)),
        }
    }

    /// Like [`Self::insert`], but only if the key is cached. Returns whether it was.
    pub fn replace(&self, generation: u32, record: RecordRef<'_>) -> bool {
        let key = record.get_key();
        self.table.replace(
            get_table_hash(key.position),
            |row| row.has_key(generation, key),
            || self.allocate_row(generation, record),
        )
    }

    /// Removes `key`, and returns whether it was cached.
    pub fn remove(&self, generation: u32, key: Key<'_>) -> bool {
        let hash = get_table_hash(key.position);
        self.table.replace(hash, |row| row.has_key(generation, key), || None)
    }

    /// Removes the rows of `generation` for which `is_kept` is false. It scans the whole cache, so
    /// call it on a background thread. `is_kept` runs under a shard's lock.
    pub fn retain(&self, generation: u32, is_kept: impl Fn(RecordRef<'_>) -> bool) {
        self.table.purge(
            |group| group == generation as u8,
            |row| {
                // SAFETY: The shard's lock keeps the row alive during the call.
                row.get_header().generation == generation && !is_kept(unsafe { row.get_record() })
            },
        );
    }

    /// Refuses later inserts into `generation`, and removes its rows in the background.
    /// The caller must not read the generation again.
    pub fn purge_generation(&self, generation: u32) {
        self.generations.write().live.remove(&generation);
        let table = self.table.clone();
        self.env.spawn_detached(Placement::Background, async move {
            table.purge(
                |group| group == generation as u8,
                |row| row.get_header().generation == generation,
            );
        });
    }

    /// Returns once all rows that were removed, replaced or purged before the call are freed.
    /// It scans the whole cache on a background thread.
    pub async fn free_removed_rows(&self) {
        let (last, live) = {
            let generations = self.generations.read();
            (generations.last, generations.live.clone())
        };
        let table = self.table.clone();
        let task = self.env.spawn(Placement::Background, async move {
            let is_purged = |generation| generation <= last && !live.contains(&generation);
            let is_purged_group: [bool; 256] = std::array::from_fn(|group| {
                (group as u32..=last).step_by(256).any(|id| id > 0 && is_purged(id))
            });
            table.purge(
                |group| is_purged_group[usize::from(group)],
                |row| is_purged(row.get_header().generation),
            );
            table.free_garbage().await;
        });
        task.await;
    }

    /// Changes the capacity, and evicts rows at once if it shrinks.
    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.table.set_capacity(capacity_bytes);
    }

    pub fn get_statistics(&self) -> RamStatistics {
        self.table.get_statistics()
    }
}
