//! The published state that reads see: two memtables over a tree, and the row cache in front.
//!
//! Invariant: a row cache entry of the current generation is the key's newest visible record. Only
//! holders of this state's lock insert entries, and a commit holds it exclusively.
//!
//! Only the commit task changes the state, apart from `fence`. So it prepares a slow change under the
//! shared lock, installs it under the exclusive one, and frees the replaced part after that.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tierkv_format::key::get_position_slot;
use tierkv_format::{Key, Record};
use tierkv_tree::Tree;

use crate::error::ReadError;
use crate::memtable::Memtable;
use crate::namespace::Namespace;
use crate::sorted_batch::{RecordLocation, SortedBatch};

/// A commit releases the lock at the first slot boundary after this many records or bytes.
const RECORDS_PER_LOCK: usize = 32;
const BYTES_PER_LOCK: usize = 32 << 10;

pub(crate) struct Visible {
    pub active: Memtable,
    /// The memtable that is being flushed.
    pub frozen: Option<Arc<Memtable>>,
    pub tree: Arc<Tree>,
    /// Increases whenever records leave the memtables.
    pub removal_count: u64,
}

impl Visible {
    #[inline]
    pub fn get_from_memtables(&self, key: Key<'_>) -> Option<Record> {
        self.active.get(key).or_else(|| self.frozen.as_ref()?.get(key))
    }

    /// Returns the memtables, oldest first.
    pub fn get_memtables(&self) -> impl Iterator<Item = &Memtable> {
        self.frozen.as_deref().into_iter().chain([&self.active])
    }
}

/// A key's newest visible record, if RAM is enough to tell. An absent key has a tombstone.
pub(crate) enum Lookup {
    Cached(Record),
    Uncached(Record),
    NeedsIo,
}

impl Namespace {
    pub(crate) fn look_up_in_ram(
        &self,
        visible: &Visible,
        key: Key<'_>,
    ) -> Result<Lookup, ReadError> {
        let row_cache = &self.engine.row_cache;
        if let Some(record) = row_cache.get(&row_cache.pin(), self.get_generation(), key) {
            return Ok(Lookup::Cached(record.to_record()));
        }
        Ok(match visible.get_from_memtables(key) {
            Some(record) => Lookup::Uncached(record),
            None if visible.tree.is_absent(key) => Lookup::Uncached(Record::new_tombstone(key)),
            None => Lookup::NeedsIo,
        })
    }

    /// Makes a published batch visible. The changes to one slot appear atomically.
    pub(crate) fn apply_batch(&self, batch: &SortedBatch) {
        let row_cache = &self.engine.row_cache;
        let locations = batch.get_locations();
        self.grow_memtable_index(locations.len());
        let mut removed_locations: Vec<&RecordLocation> = Vec::new();
        let mut start = 0;
        while start < locations.len() {
            let end = start + count_records_for_lock(&locations[start..]);
            let generation = self.get_generation();
            let positions = locations[start..end].iter().map(|location| location.position);
            positions.for_each(|position| row_cache.prefetch(position));

            let mut guard = self.visible.write();
            let Some(visible) = guard.as_mut() else { return };
            visible.active.add_records(batch, start..end);
            for slot_locations in locations[start..end].chunk_by(is_same_slot) {
                // A lock-free reader must not see one row change and then the old version of another, so
                // all rows of a slot but the first leave the cache, and their readers wait for the lock.
                let (first, others) = (&slot_locations[0], &slot_locations[1..]);
                removed_locations.extend(others.iter().filter(|location| {
                    row_cache.remove(generation, batch.get_view(location).get_key())
                }));
                row_cache.replace(generation, batch.get_view(first));
                removed_locations
                    .drain(..)
                    .for_each(|location| row_cache.insert(generation, batch.get_view(location)));
            }
            start = end;
        }
    }

    /// Makes room for `key_count` keys, because a rehash under the exclusive lock takes milliseconds.
    fn grow_memtable_index(&self, key_count: usize) {
        let create_index = |visible: &Visible| visible.active.create_larger_index(key_count);
        let Some(index) = self.visible.read().as_ref().and_then(create_index) else { return };
        let _former_index =
            self.visible.write().as_mut().map(|visible| visible.active.replace_index(index));
    }

    /// Makes a published tree visible. If `is_flushed`, it holds the frozen memtable's records.
    /// Returns the replaced tree, if it is another one.
    pub(crate) fn apply_tree(&self, tree: Arc<Tree>, is_flushed: bool) -> Option<Arc<Tree>> {
        let mut guard = self.visible.write();
        let visible = guard.as_mut().filter(|visible| !Arc::ptr_eq(&visible.tree, &tree))?;
        let _flushed_memtable = visible.frozen.take_if(|_| is_flushed);
        if is_flushed {
            visible.removal_count += 1;
        }
        let old_tree = std::mem::replace(&mut visible.tree, tree);
        drop(guard);
        Some(old_tree)
    }

    /// Makes a published FLUSHALL visible. `tree` is the cleared tree. Returns the replaced tree.
    pub(crate) fn apply_clear(&self, tree: Arc<Tree>) -> Option<Arc<Tree>> {
        let pool = &self.engine.memtable_memory;
        let (mut active, mut frozen) = self.visible.read().as_ref().map(|visible| {
            let frozen = visible.frozen.as_ref().map(|frozen| frozen.copy_request_records(pool));
            (visible.active.copy_request_records(pool), frozen.map(Arc::new))
        })?;
        let mut guard = self.visible.write();
        let visible = guard.as_mut()?;
        std::mem::swap(&mut visible.active, &mut active);
        std::mem::swap(&mut visible.frozen, &mut frozen);
        visible.removal_count += 1;
        let old_tree = std::mem::replace(&mut visible.tree, tree);
        let old_generation =
            self.generation.swap(self.engine.row_cache.create_generation(), Ordering::SeqCst);
        drop(guard);
        self.engine.row_cache.purge_generation(old_generation);
        Some(old_tree)
    }
}

fn is_same_slot(left: &RecordLocation, right: &RecordLocation) -> bool {
    get_position_slot(left.position) == get_position_slot(right.position)
}

/// Returns how many of the first `locations` a commit applies before it releases the lock.
fn count_records_for_lock(locations: &[RecordLocation]) -> usize {
    let (mut record_count, mut byte_count) = (0, 0);
    for slot_locations in locations.chunk_by(is_same_slot) {
        record_count += slot_locations.len();
        byte_count += slot_locations.iter().map(|location| location.length).sum::<usize>();
        if record_count >= RECORDS_PER_LOCK || byte_count >= BYTES_PER_LOCK {
            break;
        }
    }
    record_count
}
