//! A tree on the in-memory store, and the thread's CPU clock.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tierkv_cache::{
    CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, MetadataCache, RowCache,
};
use tierkv_format::{Record, Retention, SegmentId, SegmentKind, TreeManifest};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{MemoryBackend, Method, Store, StoreConfig};
use tierkv_tree::{
    Compaction, FlushInput, SegmentAllocator, Tree, TreeConfig, TreeContext, TreeEdit,
};
use tokio::time::Instant;

pub fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub fn create_deadline() -> Instant {
    Instant::now() + Duration::from_millis(1800)
}

pub fn get_table_key(id: SegmentId) -> String {
    id.get_object_key(0, SegmentKind::Table)
}

struct Allocator(Env);

impl SegmentAllocator for Allocator {
    fn allocate(&self) -> SegmentId {
        SegmentId { epoch: 1, random: self.0.next_u64() }
    }
}

pub struct Fixture {
    pub backend: MemoryBackend,
    /// Empty, unless the caller raises its capacity and fills it.
    pub row_cache: Arc<RowCache>,
    pub context: Arc<TreeContext>,
    pub allocator: Arc<dyn SegmentAllocator>,
    pub tree: Arc<Tree>,
    /// Applies from the next restart.
    pub metadata_cache_bytes: usize,
    disk: Arc<MemoryDisk>,
}

impl Fixture {
    pub async fn new(config: TreeConfig) -> Self {
        Self::for_version(2, config).await
    }

    pub async fn for_version(segment_version: u32, config: TreeConfig) -> Self {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        // MD5 would be the work of the store, not of the node.
        backend.set_digests(true, false);
        let row_cache = RowCache::new(&env, 1 << 20);
        let (metadata_cache_bytes, disk) = (1 << 30, MemoryDisk::new(1));
        let context = create_context(
            &env,
            &backend,
            &row_cache,
            disk.clone(),
            0,
            metadata_cache_bytes,
            config,
        )
        .await;
        if segment_version == 2 {
            context.enable_paged_filters();
        }
        let tree = Tree::open(context.clone(), 0, TreeManifest::default());
        Self {
            backend,
            row_cache,
            context,
            allocator: Arc::new(Allocator(env)),
            tree,
            disk,
            metadata_cache_bytes,
        }
    }

    /// Opens the tree with empty RAM and an empty SSD of `disk_bytes`.
    pub async fn restart(&mut self, disk_bytes: u64) {
        self.disk = MemoryDisk::new(1);
        self.reopen(disk_bytes).await;
    }

    pub async fn restart_with_same_disk(&mut self) {
        self.context.disk_cache.shut_down().await;
        self.disk.release_lock();
        self.reopen(self.context.disk_cache.get_usage().capacity_bytes as u64).await;
        while self.tree.warm_up_step().await.unwrap() {}
    }

    async fn reopen(&mut self, disk_bytes: u64) {
        let config = self.context.config.clone();
        let context = create_context(
            &self.context.env,
            &self.backend,
            &self.row_cache,
            self.disk.clone(),
            disk_bytes,
            self.metadata_cache_bytes,
            config,
        )
        .await;
        if self.context.has_paged_filters() {
            context.enable_paged_filters();
        }
        self.context = context;
        self.tree = Tree::open(self.context.clone(), 0, self.tree.get_manifest());
    }

    pub async fn publish(&mut self, edit: TreeEdit) {
        self.tree = self.tree.apply(&edit).unwrap();
        self.context.metadata_cache.remove_segments(0, &edit.removed);
        self.context.disk_cache.remove_segments(0, &edit.removed).await.unwrap();
        for id in &edit.removed {
            self.backend.remove_object(&get_table_key(*id));
        }
    }

    pub async fn flush(&mut self, records: Vec<Record>) {
        let input = FlushInput { records, first_batch: 1, last_batch: 1, damage: Vec::new() };
        let edit = self.tree.flush(self.allocator.clone(), input).await.unwrap();
        self.publish(edit).await;
    }

    /// Returns false if `compaction` had finished.
    pub async fn run_step(&mut self, compaction: &Compaction) -> bool {
        let step = compaction.run_step(&self.tree, self.allocator.clone(), Retention::default());
        let Some(edit) = step.await.unwrap() else { return false };
        self.publish(edit).await;
        true
    }

    pub fn get_request_count(&self) -> u64 {
        self.backend.get_statistics().get_request_count(Method::Get)
    }
}

async fn create_context(
    env: &Env,
    backend: &MemoryBackend,
    row_cache: &Arc<RowCache>,
    disk: Arc<MemoryDisk>,
    disk_bytes: u64,
    metadata_cache_bytes: usize,
    config: TreeConfig,
) -> Arc<TreeContext> {
    let directory = CacheDirectory::open(env, disk).await.unwrap();
    let row_cache = Some(row_cache.clone());
    let disk_config = DiskCacheConfig { row_cache, ..DiskCacheConfig::new(disk_bytes, 1) };
    let disk_cache = DiskCache::open(env, directory, disk_config);
    disk_cache.set_owned_epoch(0, Some(1));
    let store = Store::new(env.clone(), Arc::new(backend.clone()), StoreConfig::default());
    let (metadata_cache, memory) =
        (MetadataCache::new(env, metadata_cache_bytes), MemoryPool::new(512 << 20));
    TreeContext::new(env.clone(), store, metadata_cache, disk_cache, memory, config)
}
