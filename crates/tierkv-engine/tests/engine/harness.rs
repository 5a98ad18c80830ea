//! A bucket, and engines that own its namespaces.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use tierkv_cache::{DiskCache, MetadataCache, RowCache};
use tierkv_engine::{
    Activation, Engine, EngineConfig, EngineError, Namespace, PeerPurger, ReadError, Ticket,
    Transaction, WriteError, WriteRequest, initialize_cluster, read_head,
};
use tierkv_format::{ClusterRecord, Expiry, Key, NamedProcess, NamespaceId, RecordKind, RequestId};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::{Latency, MemoryBackend, Store, StoreConfig};
use tierkv_tree::{TreeConfig, TreeContext};

pub struct Peers {
    pub is_reachable: AtomicBool,
    pub purge_count: AtomicUsize,
}

#[async_trait]
impl PeerPurger for Peers {
    async fn purge_peers(&self, _namespace: NamespaceId) -> bool {
        self.purge_count.fetch_add(1, Ordering::Relaxed);
        self.is_reachable.load(Ordering::Relaxed)
    }
}

pub struct Cluster {
    pub env: Env,
    pub backend: MemoryBackend,
    pub record: ClusterRecord,
    pub config: EngineConfig,
    pub store_config: StoreConfig,
    pub tree_config: TreeConfig,
    pub peers: Arc<Peers>,
    /// Shared by all engines.
    pub disk_cache: Arc<DiskCache>,
}

impl Cluster {
    pub async fn create(seed: u64) -> Self {
        Self::create_with_namespaces(seed, 1).await
    }

    pub async fn create_with_namespaces(seed: u64, namespace_count: u16) -> Self {
        let (env, backend) = (Env::for_test(seed), MemoryBackend::new(seed));
        backend.set_latency(Latency::S3);
        let record = initialize_cluster(
            &env,
            &backend.create_store(&env),
            namespace_count,
            tierkv_format::FeatureSet::STABLE,
        )
        .await
        .unwrap();
        let config = EngineConfig {
            gc_grace: Duration::ZERO.into(),
            max_merge_delay: Duration::ZERO,
            late_upload_window: Duration::ZERO,
            ..EngineConfig::default()
        };
        let peers = Arc::new(Peers { is_reachable: true.into(), purge_count: 0.into() });
        Self {
            env,
            backend,
            record,
            config,
            store_config: StoreConfig::default(),
            tree_config: TreeConfig::default(),
            peers,
            disk_cache: DiskCache::disabled(),
        }
    }

    /// Starts a node with empty caches, which takes the namespace over without telling its owner.
    pub async fn try_take_over(&self) -> Result<Node, EngineError> {
        let (engine, client) = self.create_engine();
        self.activate_namespace(&engine, &client, 0).await
    }

    /// Returns an engine with empty caches, and its connection to the bucket.
    pub fn create_engine(&self) -> (Arc<Engine>, MemoryBackend) {
        let (env, client) = (&self.env, self.backend.create_client());
        let store = Store::new(env.clone(), Arc::new(client.clone()), self.store_config.clone());
        let context = TreeContext::new(
            env.clone(),
            store.clone(),
            MetadataCache::new(env, 1 << 20),
            self.disk_cache.clone(),
            MemoryPool::new(1 << 30),
            self.tree_config.clone(),
        );
        let engine = Engine::new(
            context,
            RowCache::new(env, 1 << 20),
            self.record.clone(),
            self.config.clone(),
        );
        (engine, client)
    }

    pub async fn activate_namespace(
        &self,
        engine: &Arc<Engine>,
        client: &MemoryBackend,
        id: NamespaceId,
    ) -> Result<Node, EngineError> {
        let (engine, client) = (engine.clone(), client.clone());
        let claim = engine.claim(read_head(engine.get_store(), id).await?).await?;
        let activation = Activation {
            owner: NamedProcess::default(),
            witnesses: Vec::new(),
            clock_ms: 0,
            purger: self.peers.clone(),
        };
        Ok(Node { namespace: claim.activate(activation).await?, engine, client })
    }

    pub async fn take_over(&self) -> Node {
        for _ in 0..50 {
            if let Ok(node) = self.try_take_over().await {
                return node;
            }
        }
        panic!("50 takeovers failed");
    }

    pub fn list_objects(&self, infix: &str) -> Vec<String> {
        self.backend.list_keys(infix)
    }

    /// Returns whether any object of the bucket contains `marker`.
    pub fn contains_bytes(&self, marker: &str) -> bool {
        let objects =
            self.list_objects("").into_iter().filter_map(|key| self.backend.read_object(&key));
        objects.into_iter().any(|object| {
            object.bytes.windows(marker.len()).any(|window| window == marker.as_bytes())
        })
    }
}

pub struct Node {
    pub engine: Arc<Engine>,
    pub namespace: Arc<Namespace>,
    /// This node's connection to the bucket.
    pub client: MemoryBackend,
}

impl Drop for Node {
    fn drop(&mut self) {
        self.namespace.fence();
    }
}

/// Writes a string, or deletes the key if `value` is `None`.
pub fn write_value(
    transaction: &mut Transaction,
    key: Key<'_>,
    value: Option<&str>,
    key_ms: Option<u64>,
) {
    match value {
        Some(value) => transaction.put(
            key,
            RecordKind::String,
            Expiry { key_ms, ..Expiry::NEVER },
            value.as_bytes(),
        ),
        None => transaction.delete(key),
    }
}

pub fn read_value(transaction: &Transaction, key: Key<'_>) -> Option<String> {
    transaction.get(key).map(|record| String::from_utf8(record.get_value().to_vec()).unwrap())
}

pub async fn get_reply(mut ticket: Ticket) -> Result<String, WriteError> {
    Ok(String::from_utf8(ticket.wait().await?.reply).unwrap())
}

impl Node {
    /// Removes the flushed rows from RAM.
    pub fn evict_rows(&self) {
        let cache = self.engine.get_row_cache();
        let capacity_bytes = cache.get_statistics().capacity_bytes;
        cache.set_capacity(0);
        cache.set_capacity(capacity_bytes);
    }

    pub fn hash_key<'a>(&self, key: &'a str) -> Key<'a> {
        self.engine.get_cluster_record().get_hasher().hash_key(key.as_bytes())
    }

    /// Returns a request that reads `key` and passes it to `evaluate`.
    pub fn create_request(
        &self,
        key: &str,
        mut evaluate: impl FnMut(&mut Transaction, Key<'_>) -> String + Send + 'static,
    ) -> WriteRequest {
        let key = self.hash_key(key).to_owned_key();
        WriteRequest {
            slot: key.view().get_slot(),
            read_keys: vec![key.clone()],
            size_bytes: 0,
            request_id: None,
            watches: Vec::new(),
            replaces_records: false,
            changes_records: true,
            imported_fields: Vec::new(),
            evaluate: Box::new(move |transaction| evaluate(transaction, key.view()).into_bytes()),
        }
    }

    /// Submits a blind write.
    pub fn submit_write(&self, key: &str, value: Option<&str>, key_ms: Option<u64>) -> Ticket {
        let value = value.map(str::to_owned);
        let request = self.create_request(key, move |transaction, key| {
            write_value(transaction, key, value.as_deref(), key_ms);
            String::new()
        });
        self.namespace.submit(WriteRequest { read_keys: Vec::new(), ..request })
    }

    pub async fn set(&self, key: &str, value: &str) {
        get_reply(self.submit_write(key, Some(value), None)).await.unwrap();
    }

    pub async fn delete(&self, key: &str) {
        get_reply(self.submit_write(key, None, None)).await.unwrap();
    }

    /// Submits an APPEND, whose reply is the new value.
    pub fn submit_append(&self, key: &str, suffix: &str, request_id: Option<&str>) -> Ticket {
        let secret = self.engine.get_cluster_record().secret;
        let slot = self.hash_key(key).get_slot();
        let request_id =
            request_id.map(|id| RequestId::new(&secret, slot, id.as_bytes(), [suffix.as_bytes()]));
        let suffix = suffix.to_owned();
        let request = self.create_request(key, move |transaction, key| {
            let value = read_value(transaction, key).unwrap_or_default() + &suffix;
            write_value(transaction, key, Some(&value), None);
            value
        });
        self.namespace.submit(WriteRequest { request_id, ..request })
    }

    pub fn start_get(
        &self,
        key: &str,
    ) -> impl Future<Output = Result<Option<String>, ReadError>> + use<> {
        let read = self.namespace.read(&[self.hash_key(key)]);
        async {
            Ok(read.wait().await?.records[0]
                .as_ref()
                .map(|record| String::from_utf8(record.get_value().to_vec()).unwrap()))
        }
    }

    pub async fn get(&self, key: &str) -> Option<String> {
        self.start_get(key).await.unwrap()
    }
}

pub async fn sleep_seconds(second_count: u64) {
    tokio::time::sleep(Duration::from_secs(second_count)).await;
}
