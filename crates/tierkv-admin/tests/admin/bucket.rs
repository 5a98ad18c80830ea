//! An in-memory bucket with one namespace.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_admin::{Admin, RepairOptions};
use tierkv_cache::{DiskCache, MetadataCache, RowCache};
use tierkv_engine::{
    Activation, ClusterSettings, Engine, EngineConfig, ErasureState, Namespace, PeerPurger,
    ReadError, RowFilter, Source, Ticket, Transaction, WriteError, WriteRequest,
    initialize_cluster, read_cluster_record, read_head,
};
use tierkv_format::{Expiry, Key, KeyHasher, NamespaceId, RecordKind};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{Latency, MemoryBackend, Objects};
use tierkv_tree::{TreeConfig, TreeContext};

pub const KEY_COUNT: usize = 200;

/// The value of each key, by key index.
pub type Values = Vec<Option<String>>;
pub type Snapshot = BTreeMap<String, Bytes>;

pub fn take_snapshot(objects: &Objects) -> Snapshot {
    let keys = objects.list_keys("").into_iter();
    keys.map(|key| (key.clone(), objects.read_object(&key).unwrap().bytes)).collect()
}

struct NoPeers;

#[async_trait::async_trait]
impl PeerPurger for NoPeers {
    async fn purge_peers(&self, _namespace: NamespaceId) -> bool {
        true
    }
}

pub struct Bucket {
    env: Env,
    pub backend: MemoryBackend,
    pub min_stream_namespace_count: usize,
    pub batch_bytes: usize,
    pub gc_grace: std::time::Duration,
    pub erasure_deadline: std::time::Duration,
    pub erase_block: std::time::Duration,
    pub ledger_key: Option<tierkv_format::ledger::LedgerKey>,
}

impl Bucket {
    pub async fn create() -> Self {
        let bucket = Self::restore(&Snapshot::new(), 0);
        let store = bucket.backend.create_store(&bucket.env);
        let record = initialize_cluster(&bucket.env, &store, 1, tierkv_format::FeatureSet::STABLE)
            .await
            .unwrap();
        tierkv_admin::store_record_copies(&store, &record).await.unwrap();
        bucket
    }

    /// `seed` must differ from that of the snapshot's bucket, or object IDs repeat.
    pub fn restore(snapshot: &Snapshot, seed: u64) -> Self {
        let backend = MemoryBackend::new(seed);
        backend.set_latency(Latency::S3);
        snapshot.iter().for_each(|(key, bytes)| backend.write_object(key, bytes.clone()));
        let batch_bytes = EngineConfig::default().batch_bytes;
        Self {
            env: Env::for_test(seed),
            backend,
            min_stream_namespace_count: 2,
            batch_bytes,
            gc_grace: Default::default(),
            erasure_deadline: ClusterSettings::default().erasure_deadline,
            erase_block: std::time::Duration::ZERO,
            ledger_key: None,
        }
    }

    /// Returns a bucket without an owner, whose keys have versions in runs and in logs.
    pub async fn create_with_data() -> (Self, Values) {
        let (bucket, mut values) = (Self::create().await, vec![None; KEY_COUNT]);
        let owner = bucket.start_owner(8 << 10).await;
        for round in 0..12 {
            owner.write_round(round, &mut values).await;
        }
        drop(owner);
        let owner = bucket.start_owner(1 << 20).await;
        for round in 12..15 {
            owner.write_round(round, &mut values).await;
        }
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
        (bucket, values)
    }

    pub fn take_snapshot(&self) -> Snapshot {
        let keys = self.backend.list_keys("").into_iter();
        keys.map(|key| (key.clone(), self.backend.read_object(&key).unwrap().bytes)).collect()
    }

    /// Returns the keys of the table segments, in the order of their runs and positions.
    pub async fn list_table_segments(&self) -> Vec<String> {
        let context = self.create_context();
        let manifest = read_head(&context.store, 0).await.unwrap().manifest;
        let mut keys = Vec::new();
        for part in manifest.tree.runs.iter().flat_map(|run| &run.parts) {
            let get_key = |id: tierkv_format::SegmentId| {
                id.get_object_key(0, tierkv_format::SegmentKind::Table)
            };
            let segments = match part.index_copies.first() {
                Some(index) => {
                    let bytes = self.backend.read_object(&get_key(index.id)).unwrap().bytes;
                    tierkv_format::RunIndex::from_bytes(&bytes).unwrap().segments
                }
                None => part.inline_segments.clone(),
            };
            keys.extend(segments.iter().map(|segment| get_key(segment.id)));
        }
        keys
    }

    /// Returns the sorted keys of stream objects that contain `infix`.
    pub fn list_stream_keys(&self, infix: &str) -> Vec<String> {
        let keys = self.backend.list_keys(infix).into_iter();
        keys.filter(|key| key.starts_with(['s', 'w'])).collect()
    }

    /// Starts an owner, and writes `round_count` rounds. All but the first two are in a stream.
    pub async fn write_to_stream(
        &mut self,
        round_count: usize,
        values: &mut Values,
    ) -> NamedProcess {
        self.min_stream_namespace_count = 1;
        let owner = self.start_owner(1 << 20).await;
        for round in 0..round_count {
            tokio::time::sleep(std::time::Duration::from_millis(700)).await;
            owner.write_round(round, values).await;
        }
        owner
    }

    pub async fn open_admin(&self) -> Admin {
        Admin::open(self.env.clone(), self.backend.create_store(&self.env)).await.unwrap()
    }

    /// Plans and applies a repair, and returns the plan's text.
    pub async fn repair(&self, drops_damaged: bool) -> String {
        self.repair_with_options(create_options(drops_damaged)).await
    }

    pub async fn repair_with_options(&self, options: RepairOptions) -> String {
        let admin = self.open_admin().await;
        let plan = admin.plan_repair(options).await.unwrap();
        admin.apply_repair(&plan).await.unwrap();
        plan.to_string()
    }

    pub fn create_context(&self) -> Arc<TreeContext> {
        let (env, store) = (&self.env, self.backend.create_store(&self.env));
        let tree_config =
            TreeConfig { segment_bytes: 2048, block_bytes: 256, ..Default::default() };
        let (metadata, memory) = (MetadataCache::new(env, 1 << 20), MemoryPool::new(1 << 30));
        TreeContext::new(env.clone(), store, metadata, DiskCache::disabled(), memory, tree_config)
    }

    pub async fn start_owner(&self, memtable_bytes: usize) -> NamedProcess {
        let (env, context) = (&self.env, self.create_context());
        let record = read_cluster_record(&context.store).await.unwrap();
        let head = read_head(&context.store, 0).await.unwrap();
        let config = EngineConfig {
            memtable_bytes,
            batch_bytes: self.batch_bytes,
            min_stream_namespace_count: self.min_stream_namespace_count,
            gc_grace: self.gc_grace.into(),
            max_merge_delay: std::time::Duration::ZERO,
            default_settings: ClusterSettings {
                erase_block: self.erase_block,
                erasure_deadline: self.erasure_deadline,
                ..Default::default()
            },
            ledger_key: self.ledger_key,
            late_upload_window: std::time::Duration::ZERO,
            scrub_bytes_per_second: 0.into(),
            ..Default::default()
        };
        let hasher = record.get_hasher();
        let claim = Engine::new(context, RowCache::new(env, 0), record, config).claim(head).await;
        let purger = Arc::new(NoPeers);
        let activation =
            Activation { owner: Default::default(), witnesses: vec![], clock_ms: 0, purger };
        NamedProcess { namespace: claim.unwrap().activate(activation).await.unwrap(), hasher }
    }

    /// Returns each key's value through a new owner, or `None` if the key is corrupt.
    pub async fn read_values(&self) -> Vec<Option<Option<String>>> {
        let owner = self.start_owner(1 << 20).await;
        let mut values = Vec::new();
        for index in 0..KEY_COUNT {
            let key = format_key(index);
            values.push(
                match owner.namespace.read(&[owner.hasher.hash_key(key.as_bytes())]).wait().await {
                    Ok(snapshot) => {
                        let record = snapshot.records[0].as_ref();
                        Some(
                            record.map(|record| String::from_utf8_lossy(record.get_value()).into()),
                        )
                    }
                    Err(ReadError::Tree(error)) if error.is_damage() => None,
                    Err(error) => panic!("{key}: {error}"),
                },
            );
        }
        values
    }
}

pub fn create_options(drops_damaged: bool) -> RepairOptions {
    RepairOptions { namespaces: vec![0], drops_damaged, trusts_logs: true, ..Default::default() }
}

pub fn format_key(index: usize) -> String {
    format!("key:{index}")
}

pub struct NamedProcess {
    pub namespace: Arc<Namespace>,
    hasher: KeyHasher,
}

impl NamedProcess {
    /// Flushes runs of an unrelated key until compaction has merged all runs into one.
    pub async fn merge_all_runs(&self) {
        loop {
            self.submit_write("unrelated", None).wait().await.unwrap();
            self.namespace.flush_memtable().await.unwrap();
            tokio::time::sleep(std::time::Duration::from_secs(5)).await;
            if self.namespace.get_statistics().run_count == 1 {
                return;
            }
            // A merge passes a damaged segment only after hours.
            tokio::time::advance(std::time::Duration::from_secs(1800)).await;
        }
    }

    pub fn submit_write(&self, key: &str, value: Option<String>) -> Ticket {
        self.submit_expiring_write(key, value, None)
    }

    pub fn submit_expiring_write(
        &self,
        key: &str,
        value: Option<String>,
        key_ms: Option<u64>,
    ) -> Ticket {
        self.submit_request(key, move |transaction, key| {
            match &value {
                Some(value) => {
                    let expiry = Expiry { key_ms, ..Expiry::NEVER };
                    transaction.put(key, RecordKind::String, expiry, value.as_bytes())
                }
                None => transaction.delete(key),
            }
            Vec::new()
        })
    }

    /// Returns the receipt.
    pub async fn erase_key(&self, key: &str) -> Vec<u8> {
        let mut ticket =
            self.submit_request(key, |transaction, key| transaction.erase_keys(&[key]).into());
        ticket.wait().await.unwrap().reply
    }

    pub async fn check_erasure(&self, key: &str, receipt: &[u8]) -> ErasureState {
        self.namespace.check_erasure(self.hasher.hash_key(key.as_bytes()), receipt).await.unwrap()
    }

    /// Returns whether an import drops `key` from a source of `time_ms`.
    pub async fn is_deleted_since(&self, key: &str, time_ms: u64) -> bool {
        let source = Source { time_ms, accepts_lost_deletes: true, ..Source::default() };
        self.is_dropped_from(key, source).await.unwrap()
    }

    pub async fn is_dropped_from(&self, key: &str, source: Source) -> Result<bool, WriteError> {
        let mut request = self.create_request(key, move |transaction, key| {
            let filter = transaction.filter_row(key, source, std::iter::empty());
            vec![u8::from(filter == RowFilter::Deleted)]
        });
        let key = self.hasher.hash_key(key.as_bytes());
        self.namespace.declare_imported_row(&mut request, key, source, std::iter::empty());
        Ok(self.namespace.submit(request).wait().await?.reply == [1])
    }

    /// Stores a row as `IMPORT` does.
    pub async fn import_row(
        &self,
        key: &str,
        source: Source,
        is_admin: bool,
    ) -> Result<(), WriteError> {
        let mut request = self.create_request(key, move |transaction, key| {
            transaction.set_block_policy(tierkv_engine::BlockPolicy::Admit);
            transaction.set_admits_lost_erasures(is_admin);
            if let RowFilter::Keep { .. } = transaction.filter_row(key, source, std::iter::empty())
            {
                transaction.put(key, RecordKind::String, Expiry::NEVER, b"value");
            }
            Vec::new()
        });
        let key = self.hasher.hash_key(key.as_bytes());
        self.namespace.declare_imported_row(&mut request, key, source, std::iter::empty());
        self.namespace.submit(request).wait().await.map(drop)
    }

    pub fn submit_request(
        &self,
        key: &str,
        evaluate: impl Fn(&mut Transaction, Key<'_>) -> Vec<u8> + Send + 'static,
    ) -> Ticket {
        self.namespace.submit(self.create_request(key, evaluate))
    }

    fn create_request(
        &self,
        key: &str,
        evaluate: impl Fn(&mut Transaction, Key<'_>) -> Vec<u8> + Send + 'static,
    ) -> WriteRequest {
        let key = self.hasher.hash_key(key.as_bytes()).to_owned_key();
        WriteRequest {
            slot: key.view().get_slot(),
            read_keys: Vec::new(),
            size_bytes: 100,
            request_id: None,
            watches: Vec::new(),
            replaces_records: false,
            changes_records: false,
            imported_fields: Vec::new(),
            evaluate: Box::new(move |transaction| evaluate(transaction, key.view())),
        }
    }

    /// Changes a third of the keys, deleting every fourth of those, and waits for the replies.
    pub async fn write_round(&self, round: usize, values: &mut Values) {
        let mut tickets = Vec::new();
        for index in (round % 3..KEY_COUNT).step_by(3) {
            let value = (!(index + round).is_multiple_of(4))
                .then(|| format!("value-{round:03}-{index:040}"));
            values[index].clone_from(&value);
            tickets.push(self.submit_write(&format_key(index), value));
        }
        for mut ticket in tickets {
            ticket.wait().await.unwrap();
        }
    }
}

impl Drop for NamedProcess {
    fn drop(&mut self) {
        self.namespace.fence();
    }
}
