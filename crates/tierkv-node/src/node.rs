//! One node: store, caches, tree, engine, cluster and server, on injected I/O.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{
    CacheDirectory, DirectoryError, Disk, DiskCache, DiskCacheConfig, MetadataCache, RowCache,
};
use tierkv_cluster::{Cluster, ClusterConfig, ClusterContext, ClusterError, Network};
use tierkv_engine::{Engine, EngineConfig, EngineError, read_required_cluster_record};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_server::{Server, ServerConfig};
use tierkv_store::{Backend, Store, StoreConfig, StoreError};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::time::{Instant, sleep};

use crate::memory::MemoryBudget;

const START_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Without an earlier start, an unavailable store probably means a wrong setting.
const FIRST_START_TIMEOUT: Duration = Duration::from_secs(30);

/// The settings of every layer.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub store: StoreConfig,
    pub tree: TreeConfig,
    pub engine: EngineConfig,
    pub cluster: ClusterConfig,
    pub server: ServerConfig,
    pub row_cache_bytes: usize,
    pub metadata_cache_bytes: usize,
    pub compaction_memory_bytes: usize,
    pub disk_cache_bytes: u64,
    pub disk_write_buffer_bytes: usize,
    /// The bucket and prefix. Cache files that were written for another location are discarded.
    pub store_location: String,
    /// How long [`Node::start`] retries while the store is unavailable. With `None`, a node that has
    /// run before retries until the store returns.
    pub start_timeout: Option<Duration>,
}

impl NodeConfig {
    /// Returns the default settings, with sizes that fit `budget` and no SSD cache.
    pub fn new(cluster: ClusterConfig, budget: &MemoryBudget) -> Self {
        let (tree, engine) = (TreeConfig::default(), EngineConfig::default());
        Self {
            store: StoreConfig {
                max_in_flight_bytes: budget.fetch_bytes as u64,
                ..Default::default()
            },
            // Room for two compactions, each with two output segments and its inputs.
            tree: TreeConfig {
                segment_bytes: tree.segment_bytes.min(budget.compaction_bytes / 6),
                ..tree
            },
            engine: EngineConfig {
                write_queue_bytes: budget.write_queue_bytes,
                read_memory_bytes: budget.read_bytes,
                memtable_memory_bytes: budget.memtable_bytes,
                // It is mostly unused, so it has no share: the row cache shrinks as it grows.
                block_filter_bytes: budget.limit_bytes / 25,
                // The same holds here. Owners aim for a third of `memtable_bytes`.
                replica_memory_bytes: budget.memtable_bytes / 3 * 2,
                memtable_bytes: engine.memtable_bytes.min(budget.memtable_bytes / 4),
                ..engine
            },
            cluster,
            server: ServerConfig {
                client_buffer_bytes: budget.client_buffer_bytes,
                ..Default::default()
            },
            row_cache_bytes: budget.row_cache_bytes,
            metadata_cache_bytes: budget.max_metadata_cache_bytes,
            compaction_memory_bytes: budget.compaction_bytes,
            disk_cache_bytes: 0,
            disk_write_buffer_bytes: budget.disk_write_buffer_bytes,
            store_location: String::new(),
            start_timeout: None,
        }
    }

    /// Gives the live settings the values of `other`. A node that was started from a clone of `self` uses them.
    pub fn copy_live_settings(&self, other: &Self) {
        macro_rules! copy_settings {
            ($($layer:ident: $($name:ident),*;)*) => {
                $($(self.$layer.$name.set(other.$layer.$name.get());)*)*
            };
        }
        copy_settings! {
            store: read_timeout;
            engine: read_timeout, commit_interval, gc_grace, orphan_scan_interval;
            engine: scrub_bytes_per_second, scrub_interval;
            cluster: heartbeat_interval, confirmation_timeout, shutdown_timeout;
            server: read_timeout, write_timeout, hold_timeout, slowlog_threshold;
            server: shutdown_delay, max_connections, backfill_percent;
        }
        if let (Some(setting), Some(other)) =
            (&self.cluster.standby_interval, &other.cluster.standby_interval)
        {
            setting.set(other.get());
        }
    }

    /// Sets the read timeout of every layer, and keeps the waits within a read below it.
    pub fn set_read_timeout(&mut self, timeout: Duration) {
        self.store.read_timeout = timeout.into();
        self.engine.read_timeout = timeout.into();
        self.server.read_timeout = timeout.into();
        self.server.hold_timeout = self.server.hold_timeout.get().min(timeout).into();
        self.cluster.confirmation_timeout =
            self.cluster.confirmation_timeout.get().min(timeout).into();
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

/// A running node. It has no client sockets: the caller connects [`Node::server`] to its clients.
pub struct Node {
    pub engine: Arc<Engine>,
    pub cluster: Cluster,
    pub server: Arc<Server>,
}

impl Node {
    /// Returns once the node is registered. It takes over namespaces in the background.
    pub async fn start(
        env: Env,
        config: NodeConfig,
        backend: Arc<dyn Backend>,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Self, StartError> {
        let directory = CacheDirectory::open(&env, disk).await?;
        let is_first_start =
            directory.list_states().await.map_err(DirectoryError::Unusable)?.is_empty();
        let timeout = config.start_timeout.or(is_first_start.then_some(FIRST_START_TIMEOUT));
        let deadline = timeout.map(|timeout| Instant::now() + timeout);
        let store = Store::new(env.clone(), backend, config.store);
        let record = retry_until(&env, deadline, EngineError::may_be_transient, || {
            read_required_cluster_record(&store)
        })
        .await?;
        config.engine.check_ledger_key(&record)?;

        let row_cache = RowCache::new(&env, config.row_cache_bytes);
        let disk_cache_config = DiskCacheConfig {
            store_location: config.store_location,
            row_cache: Some(row_cache.clone()),
            write_buffer_bytes: config.disk_write_buffer_bytes,
            ..DiskCacheConfig::new(config.disk_cache_bytes, record.cluster_id)
        };
        let tree_context = TreeContext::new(
            env.clone(),
            store,
            MetadataCache::new(&env, config.metadata_cache_bytes),
            DiskCache::open(&env, directory.clone(), disk_cache_config),
            MemoryPool::new(config.compaction_memory_bytes),
            config.tree,
        );
        let engine_config = EngineConfig {
            write_timeout: Some(config.server.write_timeout.clone()),
            ..config.engine
        };
        let engine = Engine::new(tree_context, row_cache, record, engine_config);

        let start_cluster = || {
            let (engine, network, directory) = (engine.clone(), network.clone(), directory.clone());
            Cluster::start(ClusterContext { engine, network, directory }, config.cluster.clone())
        };
        let is_outage =
            |error: &_| matches!(error, ClusterError::Store(StoreError::Unavailable { .. }));
        let cluster = retry_until(&env, deadline, is_outage, start_cluster).await?;
        let server = Server::new(env, engine.clone(), cluster.clone(), config.server);
        Ok(Self { engine, cluster, server })
    }

    /// Hands the namespaces over, records a clean shutdown, and finishes the started commands.
    pub async fn shut_down(&self) {
        self.cluster.shut_down().await;
        self.server.drain().await;
        self.engine.get_tree_context().disk_cache.shut_down().await;
    }
}

async fn retry_until<T, E: Display, F: Future<Output = Result<T, E>>>(
    env: &Env,
    deadline: Option<Instant>,
    is_transient: impl Fn(&E) -> bool,
    attempt: impl Fn() -> F,
) -> Result<T, E> {
    loop {
        match attempt().await {
            Err(error)
                if is_transient(&error) && deadline.is_none_or(|time| Instant::now() < time) =>
            {
                tracing::warn!(%error, "cannot start yet");
            }
            result => return result,
        }
        sleep(env.apply_jitter(START_RETRY_DELAY)).await;
    }
}
