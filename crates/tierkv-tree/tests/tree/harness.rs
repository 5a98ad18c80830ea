//! A tree whose edits are published and garbage-collected at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, MetadataCache};
use tierkv_format::{
    Compression, DamageInfo, Expiry, Key, KeyHasher, Record, RecordKind, Retention, SegmentId,
    SegmentKind, TreeManifest,
};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{MemoryBackend, Method};
use tierkv_tree::{
    Compaction, DamagedObject, FlushInput, MergePolicy, ReadError, ScrubCursor, SegmentAllocator,
    Tree, TreeConfig, TreeContext, TreeEdit,
};
use tokio::time::Instant;

pub const NAMESPACE: u16 = 7;

const METADATA_CACHE_BYTES: usize = 16 << 20;

struct Allocator(Env);

impl SegmentAllocator for Allocator {
    fn allocate(&self) -> SegmentId {
        SegmentId { epoch: 1, random: self.0.next_u64() }
    }
}

/// Sizes at which a few hundred records need several steps, indexes, segments and partitions.
pub fn create_small_config() -> TreeConfig {
    TreeConfig {
        segment_bytes: 1500,
        block_bytes: 50,
        // Tests search the stored bytes for text.
        compression: Compression::None,
        partition_key_count: 12,
        index_segment_count: 3,
        step_segment_count: 2,
        merge_policy: MergePolicy { min_run_bytes: 1, ..MergePolicy::default() },
    }
}

pub fn hash_key(name: &str) -> Key<'_> {
    KeyHasher::new(5).hash_key(name.as_bytes())
}

pub fn create_string(name: &str, value: &str) -> Record {
    Record::new(hash_key(name), RecordKind::String, Expiry::NEVER, value.as_bytes())
}

/// Returns the keys `key{index}` with the values `{version}{index}`.
pub fn create_strings(indexes: impl IntoIterator<Item = usize>, version: &str) -> Vec<Record> {
    let create = |index| create_string(&format!("key{index}"), &format!("{version}{index}"));
    indexes.into_iter().map(create).collect()
}

pub fn create_tombstones(indexes: impl IntoIterator<Item = usize>) -> Vec<Record> {
    let create = |index| Record::new_tombstone(hash_key(&format!("key{index}")));
    indexes.into_iter().map(create).collect()
}

pub fn create_deadline() -> Instant {
    Instant::now() + Duration::from_secs(30)
}

pub fn get_table_key(id: SegmentId) -> String {
    id.get_object_key(NAMESPACE, SegmentKind::Table)
}

pub struct Harness {
    pub backend: MemoryBackend,
    pub context: Arc<TreeContext>,
    pub allocator: Arc<dyn SegmentAllocator>,
    pub tree: Arc<Tree>,
    pub last_batch: u64,
    pub retention: Retention,
    /// Applies from the next reopening.
    pub metadata_cache_bytes: usize,
}

impl Harness {
    pub fn new(seed: u64, config: TreeConfig) -> Self {
        let harness = Self::for_version_1(seed, config);
        harness.context.enable_paged_filters();
        harness
    }

    /// Returns a harness that writes segments of version 1.
    pub fn for_version_1(seed: u64, config: TreeConfig) -> Self {
        let (env, backend) = (Env::for_test(seed), MemoryBackend::new(seed));
        let context =
            create_context(&env, &backend, DiskCache::disabled(), METADATA_CACHE_BYTES, config);
        Self {
            tree: Tree::open(context.clone(), NAMESPACE, TreeManifest::default()),
            allocator: Arc::new(Allocator(env)),
            backend,
            context,
            last_batch: 0,
            retention: Retention::default(),
            metadata_cache_bytes: METADATA_CACHE_BYTES,
        }
    }

    /// Opens the encoded manifest with empty RAM and `disk_cache`.
    pub fn reopen_with(&mut self, disk_cache: Arc<DiskCache>) {
        let manifest = TreeManifest::decode(&self.tree.get_manifest().encode_to_vec()[..]).unwrap();
        let config = self.context.config.clone();
        let (env, cache_bytes) = (&self.context.env, self.metadata_cache_bytes);
        let context = create_context(env, &self.backend, disk_cache, cache_bytes, config);
        if self.context.has_paged_filters() {
            context.enable_paged_filters();
        }
        self.context = context;
        self.tree = Tree::open(self.context.clone(), NAMESPACE, manifest);
    }

    /// Opens the encoded manifest as its owner, with empty RAM and an SSD cache on `disk`.
    pub async fn reopen_on_disk(&mut self, disk: &Arc<MemoryDisk>, capacity_bytes: u64) {
        self.context.disk_cache.flush().await;
        self.reopen();
        disk.release_lock();
        let env = &self.context.env;
        // After a disk error a node exits, and is started again.
        let mut directory = None;
        for _ in 0..10 {
            directory = CacheDirectory::open(env, disk.clone()).await.ok();
            if directory.is_some() {
                break;
            }
        }
        let directory = directory.expect("10 attempts cannot open the cache directory");
        let disk_cache = DiskCache::open(env, directory, DiskCacheConfig::new(capacity_bytes, 1));
        disk_cache.set_owned_epoch(NAMESPACE, Some(1));
        self.reopen_with(disk_cache);
    }

    pub async fn warm_up(&self) {
        while self.tree.warm_up_step().await.unwrap() {}
    }

    /// Returns whether a summary was published.
    pub async fn save_heat(&mut self) -> bool {
        let edit = self.tree.save_heat(self.allocator.clone(), || None).await.unwrap();
        edit.inspect(|edit| self.publish(edit)).is_some()
    }

    /// Checks the keys of `expected`, and returns the number of GETs that this took.
    pub async fn count_gets(&self, expected: &[Record]) -> u64 {
        let initial_count = self.get_request_count(Method::Get);
        self.assert_records(expected).await;
        self.get_request_count(Method::Get) - initial_count
    }

    /// Opens the encoded manifest with no cached data.
    pub fn reopen(&mut self) {
        self.reopen_with(DiskCache::disabled());
    }

    pub fn publish(&mut self, edit: &TreeEdit) {
        let next = self.tree.apply(edit).unwrap();
        for id in self.tree.list_removed_objects(edit, &next) {
            self.backend.remove_object(&get_table_key(id));
        }
        self.tree = next;
    }

    pub async fn create_flush(
        &mut self,
        mut records: Vec<Record>,
        damage: Vec<DamageInfo>,
    ) -> TreeEdit {
        records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        self.last_batch += 1;
        let input = FlushInput {
            records,
            damage,
            first_batch: self.last_batch,
            last_batch: self.last_batch,
        };
        self.tree.flush(self.allocator.clone(), input).await.unwrap()
    }

    pub async fn flush(&mut self, records: Vec<Record>) {
        let edit = self.create_flush(records, Vec::new()).await;
        self.publish(&edit);
    }

    pub async fn run_step(&self, compaction: &Compaction) -> Result<Option<TreeEdit>, ReadError> {
        compaction.run_step(&self.tree, self.allocator.clone(), self.retention).await
    }

    pub async fn run_compaction(&mut self, compaction: &Compaction) {
        while let Some(edit) = self.run_step(compaction).await.unwrap() {
            self.publish(&edit);
            // Injected disk errors leave files behind, which only take space.
            let _ = self.context.disk_cache.remove_segments(NAMESPACE, &edit.removed).await;
        }
    }

    /// Runs compactions until the policy asks for no more.
    pub async fn run_planned_compactions(&mut self) {
        while let Some(compaction) = self.tree.plan_compaction(&[]) {
            self.run_compaction(&compaction).await;
        }
    }

    pub async fn compact_fully(&mut self) {
        if let Some(compaction) = self.tree.plan_full_compaction() {
            self.run_compaction(&compaction).await;
        }
    }

    /// Checks the suspected objects for hours, until each is intact or its damage is confirmed.
    pub async fn confirm_damage(&self) {
        while self.tree.has_unconfirmed_damage() {
            tokio::time::sleep(Duration::from_secs(1800)).await;
            self.tree.recheck_object().await;
        }
    }

    pub async fn compact_past_damage(&mut self) {
        self.scrub_all().await;
        self.confirm_damage().await;
        self.compact_fully().await;
    }

    /// Records the damage of `object`, as `tierkv repair` does.
    pub async fn isolate_damage(&mut self, object: SegmentId) {
        let edit = self.tree.isolate_damage(self.allocator.clone(), object).await.unwrap();
        edit.inspect(|edit| self.publish(edit));
    }

    /// Returns the record of `key`, with a tombstone as `None`.
    pub async fn get(&self, key: Key<'_>) -> Result<Option<Record>, ReadError> {
        let record = self.tree.get(key, create_deadline()).await?;
        Ok(record.filter(|record| record.get_kind() != RecordKind::Tombstone))
    }

    /// Reads the keys of `expected`, and returns those that fail with a damage error.
    ///
    /// # Panics
    /// If a read gives any other record or error.
    pub async fn list_failing_records(&self, expected: &[Record]) -> Vec<Record> {
        let mut failing_records = Vec::new();
        for record in expected {
            let live_record = (record.get_kind() != RecordKind::Tombstone).then(|| record.clone());
            match self.get(record.get_key()).await {
                Err(error) if error.is_damage() => failing_records.push(record.clone()),
                result => assert_eq!(result, Ok(live_record)),
            }
        }
        failing_records
    }

    pub async fn assert_records(&self, expected: &[Record]) {
        assert_eq!(self.list_failing_records(expected).await, []);
    }

    pub async fn scan_all(&self, byte_limit: usize) -> Result<Vec<Record>, ReadError> {
        let (mut records, mut cursor) = (Vec::new(), Some(0));
        while let Some(from) = cursor {
            let page = self.tree.scan(from, byte_limit, create_deadline()).await?;
            assert!(page.next.is_none_or(|next| next > from));
            records.extend(page.records);
            cursor = page.next;
        }
        Ok(records)
    }

    pub async fn scrub_all(&self) -> Vec<DamagedObject> {
        let (mut damage, mut cursor) = (Vec::new(), Some(ScrubCursor::default()));
        while let Some(from) = cursor {
            let step = self.tree.scrub_step(from).await.unwrap();
            damage.extend(step.damage);
            cursor = step.next;
        }
        damage
    }

    /// Does what `tierkv repair --drop-damaged` does.
    pub async fn drop_all_damage(&mut self) {
        for object in self.scrub_all().await {
            self.isolate_damage(object.id).await;
        }
        self.publish(&self.tree.drop_damage(|_| true));
    }

    pub fn list_stored_objects(&self) -> BTreeSet<SegmentId> {
        let keys = self.backend.list_keys("/table/");
        keys.iter().map(|key| SegmentId::parse_object_key(key).unwrap()).collect()
    }

    /// Deletes the objects that the tree does not name.
    pub async fn delete_orphans(&self) {
        for id in self.list_stored_objects().difference(&self.tree.list_objects().await.unwrap()) {
            self.backend.remove_object(&get_table_key(*id));
        }
    }

    pub fn get_request_count(&self, method: Method) -> u64 {
        self.backend.get_statistics().get_request_count(method)
    }

    pub fn is_text_stored(&self, text: &str) -> bool {
        self.backend.list_keys("").iter().any(|key| {
            let bytes = self.backend.read_object(key).unwrap().bytes;
            bytes.windows(text.len()).any(|window| window == text.as_bytes())
        })
    }
}

fn create_context(
    env: &Env,
    backend: &MemoryBackend,
    disk_cache: Arc<DiskCache>,
    metadata_cache_bytes: usize,
    config: TreeConfig,
) -> Arc<TreeContext> {
    let (store, metadata_cache) =
        (backend.create_store(env), MetadataCache::new(env, metadata_cache_bytes));
    TreeContext::new(
        env.clone(),
        store,
        metadata_cache,
        disk_cache,
        MemoryPool::new(64 << 20),
        config,
    )
}
