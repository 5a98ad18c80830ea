//! The RAM cache of decoded filters and indexes.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::{self, NonNull};
use std::sync::Arc;

use parking_lot::Mutex;
use tierkv_format::key::get_table_hash;
use tierkv_format::{NamespaceId, SegmentId};
use tierkv_runtime::{Env, Task};

use super::filter_pool::FilterPool;
use super::reclaim::Guard;
use super::shard::Entry;
use super::table::{RamStatistics, Table};

/// The location of a metadata block in the object store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MetadataKey {
    pub namespace: NamespaceId,
    pub segment: SegmentId,
    pub offset: u64,
}

impl MetadataKey {
    #[inline]
    fn get_hash(self) -> u64 {
        let segment = self.segment.random ^ self.segment.epoch << 16 ^ u64::from(self.namespace);
        get_table_hash(get_table_hash(segment) ^ self.offset)
    }
}

/// The entries that are not freed yet, so that a segment's entries are found without a scan.
#[derive(Default)]
struct EntryIndex {
    /// A replaced entry and its successor have the same key.
    counts: BTreeMap<MetadataKey, usize>,
    charged_bytes: usize,
}

struct Metadata {
    key: MetadataKey,
    charged_bytes: usize,
    value: Arc<dyn Any + Send + Sync>,
    index: Arc<Mutex<EntryIndex>>,
}

impl Drop for Metadata {
    fn drop(&mut self) {
        let mut index = self.index.lock();
        index.charged_bytes -= self.charged_bytes;
        if let Some(count @ 2..) = index.counts.remove(&self.key) {
            index.counts.insert(self.key, count - 1);
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct MetadataPointer(NonNull<Metadata>);

// SAFETY: `Metadata` is `Send` and `Sync`.
unsafe impl Send for MetadataPointer {}

impl MetadataPointer {
    #[inline]
    fn get(&self) -> &Metadata {
        // SAFETY: A `MetadataPointer` is not used after it is freed.
        unsafe { self.0.as_ref() }
    }
}

impl Entry for MetadataPointer {
    #[inline]
    unsafe fn from_address(address: usize) -> Self {
        // SAFETY: The address came from a `MetadataPointer`, so it is not null.
        Self(unsafe { NonNull::new_unchecked(ptr::with_exposed_provenance_mut(address)) })
    }

    fn get_address(self) -> usize {
        self.0.as_ptr().expose_provenance()
    }

    fn get_hash(self) -> u64 {
        self.get().key.get_hash()
    }

    fn get_charged_bytes(self) -> usize {
        self.get().charged_bytes
    }

    unsafe fn free(self) {
        // SAFETY: The pointer came from a `Box`, and the caller holds its last copy.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

/// A scan-resistant cache of immutable values of any type. It shares its capacity with the Bloom
/// filters, which take precedence.
pub struct MetadataCache {
    index: Arc<Mutex<EntryIndex>>,
    filter_pool: Arc<FilterPool>,
    table: Arc<Table<MetadataPointer>>,
    _reclaim_task: Task<()>,
}

impl MetadataCache {
    pub fn new(env: &Env, capacity_bytes: usize) -> Arc<Self> {
        let (table, _reclaim_task) = Table::start(env, capacity_bytes);
        let filter_pool = FilterPool::new(table.clone(), capacity_bytes);
        Arc::new(Self { index: Arc::default(), filter_pool, table, _reclaim_task })
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.filter_pool.set_capacity(capacity_bytes);
    }

    pub fn get_filter_pool(&self) -> &Arc<FilterPool> {
        &self.filter_pool
    }

    /// Returns whether an insert is unlikely to evict another entry.
    pub fn has_free_space(&self) -> bool {
        self.index.lock().charged_bytes < self.table.get_capacity_bytes() / 4 * 3
    }

    #[inline]
    pub fn pin(&self) -> Guard<'_> {
        self.table.pin()
    }

    #[inline]
    fn find<'g>(&self, guard: &'g Guard<'_>, key: MetadataKey) -> Option<&'g Metadata> {
        let pointer = self.table.get(guard, key.get_hash(), |entry| entry.get().key == key)?;
        // SAFETY: `guard` keeps the entry alive.
        Some(unsafe { pointer.0.as_ref() })
    }

    /// Borrows the value without a lock or a reference count. A value of another type is a miss.
    #[inline]
    pub fn get<'g, T: Any>(&self, guard: &'g Guard<'_>, key: MetadataKey) -> Option<&'g T> {
        self.find(guard, key)?.value.downcast_ref()
    }

    /// Returns a reference that may be held across an await point.
    pub fn get_shared<T: Any + Send + Sync>(&self, key: MetadataKey) -> Option<Arc<T>> {
        self.find(&self.pin(), key)?.value.clone().downcast().ok()
    }

    /// Caches `value`, which retains `heap_bytes`, unless it is too large.
    pub fn insert<T: Any + Send + Sync>(&self, key: MetadataKey, value: Arc<T>, heap_bytes: usize) {
        let charged_bytes = heap_bytes + size_of::<Metadata>() + size_of::<(T, [usize; 2])>();
        if self.table.can_admit(charged_bytes) {
            {
                let mut index = self.index.lock();
                index.charged_bytes += charged_bytes;
                *index.counts.entry(key).or_default() += 1;
            }
            let index = self.index.clone();
            let metadata = Box::leak(Box::new(Metadata { key, charged_bytes, value, index }));
            self.table.insert(MetadataPointer(metadata.into()), |entry| entry.get().key == key);
        }
    }

    /// Removes the entries of the segments from `first` to `last` that `is_removed` accepts.
    fn remove_entries(
        &self,
        namespace: NamespaceId,
        (first, last): (SegmentId, SegmentId),
        is_removed: impl Fn(&SegmentId) -> bool,
    ) {
        let range = MetadataKey { namespace, segment: first, offset: 0 }..=MetadataKey {
            namespace,
            segment: last,
            offset: u64::MAX,
        };
        let keys: Vec<_> = self.index.lock().counts.range(range).map(|(key, _)| *key).collect();
        for key in keys.into_iter().filter(|key| is_removed(&key.segment)) {
            self.table.remove(key.get_hash(), |entry| entry.get().key == key);
        }
    }

    pub fn remove_segments(&self, namespace: NamespaceId, segments: &[SegmentId]) {
        segments.iter().for_each(|id| self.remove_entries(namespace, (*id, *id), |_| true));
    }

    /// Removes the entries of all segments of `namespace` that are not in `live`.
    pub fn retain_segments(&self, namespace: NamespaceId, live: &BTreeSet<SegmentId>) {
        let all_ids = (SegmentId::default(), SegmentId { epoch: u64::MAX, random: u64::MAX });
        self.remove_entries(namespace, all_ids, |id| !live.contains(id));
    }

    /// The entries and their size include the Bloom filters.
    pub fn get_statistics(&self) -> RamStatistics {
        let (filter_count, filter_bytes) = self.filter_pool.get_usage();
        let mut statistics = self.table.get_statistics();
        statistics.capacity_bytes = self.filter_pool.get_capacity_bytes();
        statistics.entries += filter_count;
        statistics.used_bytes += filter_bytes;
        statistics
    }
}
