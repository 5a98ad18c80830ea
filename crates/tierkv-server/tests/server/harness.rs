//! Starts nodes on the test's runtime.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{
    CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, MetadataCache, RowCache,
};
use tierkv_cluster::{Cluster, ClusterConfig, ClusterContext, MemoryNetwork};
use tierkv_engine::{Engine, EngineConfig, initialize_cluster};
use tierkv_format::{FeatureSet, NamespaceId, SlotMap, get_slot};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_server::{Port, Server, ServerConfig, Worker};
use tierkv_store::{Fault, FaultRule, Latency, MemoryBackend};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::task::JoinHandle;

use crate::client::{Client, Stream};

pub const NAMESPACE_COUNT: u16 = 4;
pub const STORE_LATENCY: Duration = Duration::from_millis(20);

pub struct Node {
    pub server: Arc<Server>,
    pub engine: Arc<Engine>,
    pub cluster: Cluster,
    pub disk: Arc<MemoryDisk>,
    pub backend: MemoryBackend,
    pub address: String,
    pub peer_address: SocketAddr,
    worker: Arc<Worker>,
}

pub struct Deployment {
    pub backend: MemoryBackend,
    pub network: MemoryNetwork,
    pub server_config: ServerConfig,
    pub engine_config: EngineConfig,
    pub tree_config: TreeConfig,
    pub namespace_count: u16,
    pub features: FeatureSet,
    pub has_standbys: bool,
    /// All nodes advertise the direct address of node 0.
    pub has_equal_addresses: bool,
    pub row_cache_bytes: usize,
    pub disk_cache_bytes: u64,
    /// Replaces that of `server_config`. It is on, because most tests write to an owner.
    pub direct_writes: bool,
    /// Shared by all nodes. Otherwise each uses its element of `node_envs`.
    pub env: Option<Env>,
    /// Created with the store, so that their clocks agree with it.
    pub node_envs: Vec<Env>,
}

impl Default for Deployment {
    fn default() -> Self {
        let backend = MemoryBackend::new(1);
        backend.set_latency(Latency::Fixed(STORE_LATENCY));
        Self {
            backend,
            network: MemoryNetwork::new(1),
            server_config: ServerConfig::default(),
            engine_config: EngineConfig::default(),
            tree_config: TreeConfig::default(),
            namespace_count: NAMESPACE_COUNT,
            features: FeatureSet::SUPPORTED,
            has_standbys: true,
            has_equal_addresses: false,
            row_cache_bytes: 64 << 20,
            disk_cache_bytes: 0,
            direct_writes: true,
            env: None,
            node_envs: (0..16).map(Env::for_test).collect(),
        }
    }
}

impl Deployment {
    pub async fn start_node(&self, index: u16) -> Node {
        let env = self.env.clone().unwrap_or_else(|| self.node_envs[usize::from(index)].clone());
        let backend = self.backend.create_client();
        let store = backend.create_store(&env);
        let record =
            initialize_cluster(&env, &store, self.namespace_count, self.features).await.unwrap();
        let disk = MemoryDisk::new(index.into());
        let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
        let disk_cache = match self.disk_cache_bytes {
            0 => DiskCache::disabled(),
            size => DiskCache::open(&env, directory.clone(), DiskCacheConfig::new(size, 1)),
        };
        let tree_context = TreeContext::new(
            env.clone(),
            store,
            MetadataCache::new(&env, 16 << 20),
            disk_cache,
            MemoryPool::new(256 << 20),
            self.tree_config.clone(),
        );
        let row_cache = RowCache::new(&env, self.row_cache_bytes);
        let engine = Engine::new(tree_context, row_cache, record, self.engine_config.clone());
        let address =
            format!("127.0.0.1:{}", 7000 + if self.has_equal_addresses { 0 } else { index });
        let peer_address = SocketAddr::from(([127, 0, 0, 1], 8000 + index));
        let mut config = ClusterConfig::new(format!("node-{index}"), &address, peer_address);
        config.standby_interval.take_if(|_| !self.has_standbys);
        let network = self.network.create_endpoint(peer_address);
        let context = ClusterContext { engine: engine.clone(), network, directory };
        let cluster = Cluster::start(context, config).await.unwrap();
        let config =
            ServerConfig { direct_writes: self.direct_writes, ..self.server_config.clone() };
        let server = Server::new(env, engine.clone(), cluster.clone(), config);
        let worker = server.create_worker().await.unwrap();
        Node { server, engine, cluster, disk, backend, address, peer_address, worker }
    }

    /// Returns once every namespace is at its final owner.
    pub async fn start_nodes<const COUNT: usize>(&self) -> [Node; COUNT] {
        let mut nodes = Vec::new();
        for index in 0..COUNT as u16 {
            nodes.push(self.start_node(index).await);
        }
        let is_converged = |node: &Node| {
            let status = node.cluster.get_status();
            status.is_converged
                && status.statistics.live_nodes == COUNT as u64
                && status.statistics.owned_namespaces > 0
        };
        wait_until(|| nodes.iter().all(is_converged)).await;
        nodes.try_into().ok().unwrap()
    }
}

pub async fn start_single_node(server_config: ServerConfig) -> Node {
    let [node] = Deployment { server_config, ..Deployment::default() }.start_nodes().await;
    node
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("the condition stayed false");
}

pub fn get_namespace(key: &str) -> NamespaceId {
    SlotMap::new(NAMESPACE_COUNT).get_namespace(get_slot(key.as_bytes()))
}

impl Node {
    pub fn connect(&self) -> Client {
        self.connect_to_port(Port::Cluster)
    }

    pub fn connect_to_port(&self, port: Port) -> Client {
        const SOCKET_BUFFER_BYTES: usize = 64 * 1024;
        let (client_stream, server_stream) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
        self.serve_stream(port, server_stream);
        Client::new(client_stream)
    }

    pub fn connect_from(&self, peer_address: &str) -> Client {
        let (client_stream, server_stream) = tokio::io::duplex(4096);
        tokio::spawn(self.worker.clone().serve_connection(server_stream, peer_address.into()));
        Client::new(client_stream)
    }

    pub fn serve_stream(&self, port: Port, stream: impl Stream + 'static) -> JoinHandle<()> {
        tokio::spawn(self.worker.clone().serve_on_port(port, stream, "client:1".into()))
    }

    /// Returns a key in a namespace that this node owns. It is a hash tag, so it can take a suffix.
    pub fn find_owned_key(&self) -> String {
        let namespace = self.cluster.list_owned_namespaces()[0].get_id();
        (0..)
            .map(|index| format!("{{{index}}}"))
            .find(|key| get_namespace(key) == namespace)
            .unwrap()
    }

    /// Fills a write queue of 64 KiB while the store is cut off. Returns the connection of those writes.
    pub async fn fill_write_queue(&self) -> Client {
        let (mut client, key) = (self.connect(), self.find_owned_key());
        // The first write that fits leaves no room, so flow control delays none of them.
        let writes =
            (1..=64).rev().map(|size_kib| format!("SETRANGE {key}{size_kib} {} x", size_kib << 10));
        client.send(&Vec::from_iter(writes)).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        client
    }

    pub fn cut_off_store(&self) {
        self.backend.set_client_faults([FaultRule::new(Fault::Unavailable)]);
    }
}
