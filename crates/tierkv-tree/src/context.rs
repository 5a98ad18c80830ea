//! The settings and resources that all trees of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_format::{Compression, SegmentId};
use tierkv_runtime::{Env, MemoryPool, Reservation};
use tierkv_store::Store;

use crate::compaction::MergePolicy;
use crate::stalled_lookup::CONCURRENT_STORE_READ_COUNT;
use crate::statistics::{Counters, TreeStatistics};
use crate::warm_up::WarmUpRegistry;

/// The largest GET of a sequential read.
pub(crate) const MAX_CHUNK_BYTES: usize = 4 << 20;

/// The Bloom filters that are built at once on behalf of lookups.
const FILTER_LOAD_CONCURRENCY: usize = 2;

/// Names new objects. The implementation protects them from garbage collection until the edit that
/// adds them is published or abandoned (G1).
pub trait SegmentAllocator: Send + Sync {
    fn allocate(&self) -> SegmentId;
}

#[derive(Clone, Debug)]
pub struct TreeConfig {
    /// The target size of a table segment. A compaction holds two in memory.
    pub segment_bytes: usize,
    /// The target size of a block before compression: the size of the GET for one cold row.
    pub block_bytes: usize,
    /// The codec of runs of at least four segments. LZ4 halves the stored bytes of feature rows.
    /// Zstandard saves another quarter at about twice the CPU time; choose it where storage costs
    /// more than CPU. See `journal/block-size-and-compression.md`.
    pub compression: Compression,
    /// The number of keys that share a filter and an index.
    pub partition_key_count: usize,
    /// The most segments that one run index lists.
    pub index_segment_count: usize,
    /// The input of one compaction step, in segments.
    pub step_segment_count: usize,
    pub merge_policy: MergePolicy,
}

impl Default for TreeConfig {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            block_bytes: 32 << 10,
            compression: Compression::Lz4,
            partition_key_count: 64 << 10,
            index_segment_count: 1024,
            step_segment_count: 8,
            merge_policy: MergePolicy::default(),
        }
    }
}

impl TreeConfig {
    /// Returns the size of one GET of a sequential read.
    pub(crate) fn get_chunk_bytes(&self) -> u64 {
        (self.segment_bytes / 16).clamp(self.block_bytes.min(MAX_CHUNK_BYTES), MAX_CHUNK_BYTES)
            as u64
    }
}

pub struct TreeContext {
    pub env: Env,
    pub store: Store,
    pub metadata_cache: Arc<MetadataCache>,
    pub disk_cache: Arc<DiskCache>,
    /// The buffers of flush, compaction, scrubbing and warm-up.
    pub compaction_memory: MemoryPool,
    pub config: TreeConfig,
    pub(crate) counters: Counters,
    /// Serves reservations in order, so that small ones cannot starve a large one.
    memory_queue: tokio::sync::Mutex<()>,
    has_disk_cache: bool,
    has_paged_filters: AtomicBool,
    pub(crate) filter_load_permits: Arc<tokio::sync::Semaphore>,
    pub(crate) stalled_read_permits: tokio::sync::Semaphore,
    /// The downloaded rows of warm-ups, until the SSD has them.
    warm_up_memory: MemoryPool,
    warm_up_memory_queue: tokio::sync::Mutex<()>,
    pub(crate) deferred_heat_memory: MemoryPool,
    pub(crate) reported_heat_memory: MemoryPool,
    pub(crate) warm_ups: WarmUpRegistry,
}

impl TreeContext {
    pub fn new(
        env: Env,
        store: Store,
        metadata_cache: Arc<MetadataCache>,
        disk_cache: Arc<DiskCache>,
        compaction_memory: MemoryPool,
        config: TreeConfig,
    ) -> Arc<Self> {
        Arc::new(Self {
            has_disk_cache: disk_cache.get_statistics().capacity_bytes > 0,
            warm_up_memory: MemoryPool::new(0),
            reported_heat_memory: MemoryPool::new(compaction_memory.get_limit_bytes() / 8),
            deferred_heat_memory: MemoryPool::new(compaction_memory.get_limit_bytes() / 8),
            env,
            store,
            metadata_cache,
            disk_cache,
            compaction_memory,
            config,
            counters: Counters::default(),
            has_paged_filters: AtomicBool::new(false),
            filter_load_permits: Arc::new(tokio::sync::Semaphore::new(FILTER_LOAD_CONCURRENCY)),
            stalled_read_permits: tokio::sync::Semaphore::new(CONCURRENT_STORE_READ_COUNT),
            warm_up_memory_queue: Default::default(),
            memory_queue: Default::default(),
            warm_ups: WarmUpRegistry::default(),
        })
    }

    /// Makes new segments version 2. The cluster must have enabled `Feature::PagedFilters`.
    pub fn enable_paged_filters(&self) {
        self.has_paged_filters.store(true, Ordering::Release);
    }

    pub fn has_paged_filters(&self) -> bool {
        self.has_paged_filters.load(Ordering::Acquire)
    }

    pub(crate) fn has_disk_cache(&self) -> bool {
        self.has_disk_cache
    }

    /// Waits for memory. Every holder finishes within the deadlines of its store requests.
    pub(crate) async fn reserve_memory(&self, byte_count: usize) -> Reservation {
        let _turn = self.memory_queue.lock().await;
        self.compaction_memory.reserve(byte_count).await
    }

    /// Limits the warm-ups that hold or wait for [`Self::reserve_memory`] to half of it.
    pub(crate) async fn reserve_warm_up_memory(&self, byte_count: usize) -> Reservation {
        let _turn = self.warm_up_memory_queue.lock().await;
        self.warm_up_memory.set_limit_bytes(self.compaction_memory.get_limit_bytes() / 2);
        self.warm_up_memory.reserve(byte_count).await
    }

    pub fn get_statistics(&self) -> TreeStatistics {
        self.counters.get_statistics()
    }
}
