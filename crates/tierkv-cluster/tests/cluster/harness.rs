//! Starting, stopping and observing simulated nodes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_cache::{
    CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, MetadataCache, RowCache,
};
use tierkv_cluster::{
    Cluster, ClusterConfig, ClusterContext, ClusterError, ClusterStatistics, ExitPolicy,
    MemoryNetwork, NamespaceStatus, NodeState, Worker, ensure_no_node_runs, forget_all_processes,
    forget_former_caches, forget_former_processes, forget_node,
};
use tierkv_engine::{Engine, EngineConfig, initialize_cluster};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{ClusterRecord, FeatureSet, Manifest, NamespaceId};
use tierkv_runtime::{Env, MemoryPool, TaskClass};
use tierkv_store::{Fault, FaultRule, Latency, MemoryBackend};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::time::{Instant, sleep};

use crate::process::{Process, RunState};

pub const SECOND: Duration = Duration::from_secs(1);

/// The peer address from which operator commands are sent.
pub const OPERATOR_INDEX: usize = 9999;

pub struct TestNode {
    pub env: Env,
    pub process: Arc<Process>,
    pub engine: Arc<Engine>,
    pub cluster: Cluster,
    pub worker: Worker,
    /// This node's connection to the bucket.
    pub store_client: MemoryBackend,
    socket_id: u64,
    _listener: tierkv_runtime::Task<()>,
}

pub struct TestCluster {
    pub env: Env,
    pub backend: MemoryBackend,
    pub network: MemoryNetwork,
    pub record: ClusterRecord,
    pub engine_config: EngineConfig,
    pub configure_node: fn(usize, &mut ClusterConfig),
    nodes: Mutex<BTreeMap<usize, Arc<TestNode>>>,
    disks: Mutex<BTreeMap<usize, Arc<MemoryDisk>>>,
}

pub fn get_peer_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 8000 + index as u16).into()
}

pub fn list_peer_addresses(indexes: impl IntoIterator<Item = usize>) -> Vec<SocketAddr> {
    indexes.into_iter().map(get_peer_address).collect()
}

/// Returns the index in a node ID or in a client address.
pub fn parse_node_index(name: &str) -> usize {
    name.trim_start_matches("node").split(':').next().unwrap().parse().unwrap()
}

/// Polls `condition`, and returns how long it took to hold.
pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Duration {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < 60 * SECOND, "timeout: {description}");
        sleep(Duration::from_millis(20)).await;
    }
    start_time.elapsed()
}

/// Does the server's part of accepting streams.
async fn accept_feeds(cluster: Cluster, network: Arc<dyn tierkv_cluster::Network>) {
    let accept = async |mut stream: tierkv_cluster::PeerStream| {
        if let Ok(first_byte) = tokio::io::AsyncReadExt::read_u8(&mut stream).await {
            cluster.accept_feed(first_byte, stream);
        }
    };
    while let Ok(stream) = network.accept_stream().await {
        let _ = tokio::time::timeout(SECOND, accept(stream)).await;
    }
}

/// Prints each node's status if the test fails while this exists.
struct StatusReport<'a>(&'a TestCluster);

impl Drop for StatusReport<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0
                .list_running_nodes()
                .iter()
                .for_each(|node| println!("{:?}", node.cluster.get_status()));
        }
    }
}

impl TestCluster {
    pub async fn create(seed: u64, namespace_count: u16) -> Self {
        Self::create_with_features(seed, namespace_count, FeatureSet::STABLE).await
    }

    pub async fn create_with_features(
        seed: u64,
        namespace_count: u16,
        features: FeatureSet,
    ) -> Self {
        let (env, backend, network) =
            (Env::for_test(seed), MemoryBackend::new(seed), MemoryNetwork::new(seed));
        let record =
            initialize_cluster(&env, &backend.create_store(&env), namespace_count, features)
                .await
                .unwrap();
        backend.set_latency(Latency::S3);
        Self {
            env,
            backend,
            network,
            record,
            engine_config: EngineConfig {
                late_upload_window: Duration::ZERO,
                ..Default::default()
            },
            configure_node: |_, _| {},
            nodes: Mutex::default(),
            disks: Mutex::default(),
        }
    }

    /// Returns a converged cluster with three namespaces for each node.
    pub async fn start(seed: u64, node_count: usize) -> Self {
        let cluster = Self::create(seed, node_count as u16 * 3).await;
        cluster.start_nodes(0..node_count).await;
        cluster
    }

    pub async fn start_nodes(&self, indexes: impl IntoIterator<Item = usize>) {
        join_all(indexes.into_iter().map(|index| self.start_node(index))).await;
        self.wait_until_converged().await;
    }

    pub fn create_config(&self, index: usize) -> ClusterConfig {
        let mut config = ClusterConfig::new(
            format!("node{index}"),
            format!("node{index}:7000"),
            get_peer_address(index),
        );
        (self.configure_node)(index, &mut config);
        config
    }

    pub async fn start_node(&self, index: usize) {
        self.try_start_node(index, self.create_config(index), 0).await.unwrap();
    }

    /// Starts a process on the disk `index`, and makes it node `index` of this harness.
    pub async fn try_start_node(
        &self,
        index: usize,
        config: ClusterConfig,
        clock_offset_ms: i64,
    ) -> Result<(), ClusterError> {
        let (process, env) = Process::create(&self.env, clock_offset_ms);
        let directory = CacheDirectory::open(&env, self.get_disk(index)).await.unwrap();
        let disk_config = DiskCacheConfig::new(64 << 20, self.record.cluster_id);
        let store_client = self.backend.create_client();
        let tree_context = TreeContext::new(
            env.clone(),
            store_client.create_store(&env),
            MetadataCache::new(&env, 1 << 20),
            DiskCache::open(&env, directory.clone(), disk_config),
            MemoryPool::new(1 << 30),
            TreeConfig::default(),
        );
        let engine = Engine::new(
            tree_context,
            RowCache::new(&env, 1 << 20),
            self.read_current_record(),
            self.engine_config.clone(),
        );
        let network = self.network.create_endpoint(config.peer_address);
        let socket_id = network.get_socket_id().unwrap();
        let result = Cluster::start(
            ClusterContext { engine: engine.clone(), network: network.clone(), directory },
            config,
        )
        .await;
        let cluster = result.inspect_err(|_| {
            process.set_state(RunState::Killed);
            self.network.release_socket(socket_id);
        })?;
        let worker = cluster.create_worker()?;
        let _listener = env.spawn(TaskClass::Control, accept_feeds(cluster.clone(), network));
        self.nodes.lock().insert(
            index,
            Arc::new(TestNode {
                env,
                process,
                engine,
                cluster,
                worker,
                store_client,
                socket_id,
                _listener,
            }),
        );
        Ok(())
    }

    pub fn read_current_record(&self) -> ClusterRecord {
        let object = self.backend.read_object(tierkv_format::id::CLUSTER_RECORD_KEY).unwrap();
        ClusterRecord::from_bytes(&object.bytes).unwrap()
    }

    pub fn get_disk(&self, index: usize) -> Arc<MemoryDisk> {
        self.disks
            .lock()
            .entry(index)
            .or_insert_with(|| MemoryDisk::new(self.env.next_u64()))
            .clone()
    }

    pub fn remove_disk(&self, index: usize) {
        self.disks.lock().remove(&index);
    }

    pub fn find_node(&self, index: usize) -> Option<Arc<TestNode>> {
        self.nodes.lock().get(&index).cloned()
    }

    pub fn get_node(&self, index: usize) -> Arc<TestNode> {
        self.find_node(index).unwrap()
    }

    pub fn list_running_nodes(&self) -> Vec<Arc<TestNode>> {
        self.nodes
            .lock()
            .values()
            .filter(|node| node.process.get_state() == RunState::Running)
            .cloned()
            .collect()
    }

    pub fn kill_node(&self, index: usize) {
        self.network.release_socket(self.get_node(index).socket_id);
        self.destroy_process(index);
    }

    /// Kills node `index`, and leaves its successor no proof of that.
    pub fn destroy_machine(&self, index: usize) {
        self.destroy_process(index);
        self.remove_disk(index);
    }

    fn destroy_process(&self, index: usize) {
        self.nodes.lock().remove(&index).unwrap().process.set_state(RunState::Killed);
        self.get_disk(index).release_lock();
    }

    pub fn pause_node(&self, index: usize) {
        self.get_node(index).process.set_state(RunState::Paused);
    }

    pub fn resume_node(&self, index: usize) {
        self.get_node(index).process.set_state(RunState::Running);
    }

    pub async fn shut_down_node(&self, index: usize) {
        let node = self.get_node(index);
        let cluster = node.cluster.clone();
        node.env.spawn(TaskClass::Control, async move { cluster.shut_down().await }).await;
        self.kill_node(index);
    }

    /// Runs `node forget --exited`.
    pub async fn forget_node(&self, index: usize) -> Result<(), ClusterError> {
        self.forget_with_policy(index, ExitPolicy::Presume).await.map(drop)
    }

    /// Runs both commands that a node with a lost registration needs.
    pub async fn forget_lost_node(&self, index: usize) {
        let state = self.forget_with_policy(index, ExitPolicy::Presume).await.unwrap();
        assert_eq!(state, NodeState::Stopped);
        let store = self.backend.create_store(&self.env);
        forget_former_caches(&self.env, &store, &format!("node{index}")).await.unwrap();
    }

    pub async fn forget_with_policy(
        &self,
        index: usize,
        policy: ExitPolicy<'_>,
    ) -> Result<NodeState, ClusterError> {
        let (store, network) = (
            self.backend.create_store(&self.env),
            self.network.create_endpoint(get_peer_address(OPERATOR_INDEX)),
        );
        forget_node(&self.env, &store, &self.record, &*network, &format!("node{index}"), policy)
            .await
    }

    pub async fn forget_former_processes(&self, node_count: usize) {
        let store = self.backend.create_store(&self.env);
        for index in 0..node_count {
            forget_former_processes(&self.env, &store, &format!("node{index}")).await.unwrap();
        }
    }

    pub async fn forget_all_processes(&self, index: usize) {
        let network = self.network.create_endpoint(get_peer_address(OPERATOR_INDEX));
        let (store, node_id) = (self.backend.create_store(&self.env), format!("node{index}"));
        forget_all_processes(
            &self.env,
            &store,
            &self.record,
            &*network,
            &node_id,
            ExitPolicy::Presume,
        )
        .await
        .unwrap();
    }

    /// Runs the check that precedes `repair --apply`, on a machine without a node.
    pub async fn ensure_no_node_runs(&self) -> Result<(), ClusterError> {
        let network = self.network.create_endpoint(get_peer_address(OPERATOR_INDEX));
        let store = self.backend.create_store(&self.env);
        ensure_no_node_runs(&self.env, &store, &self.record, &*network).await
    }

    pub fn copy_bucket(&self) -> Vec<(String, Bytes)> {
        let read_object =
            |key: String| (key.clone(), self.backend.read_object(&key).unwrap().bytes);
        self.backend.list_keys("").into_iter().map(read_object).collect()
    }

    pub fn restore_bucket(&self, objects: Vec<(String, Bytes)>) {
        for key in self.backend.list_keys("") {
            self.backend.remove_object(&key);
        }
        objects.into_iter().for_each(|(key, bytes)| self.backend.write_object(&key, bytes));
    }

    /// Applies `change` to both manifest objects of `namespace`.
    pub fn rewrite_manifests(&self, namespace: NamespaceId, change: fn(&mut Manifest)) {
        for key in [0, 1].map(|sequence| get_manifest_key(namespace, sequence)) {
            let mut manifest =
                Manifest::from_bytes(&self.backend.read_object(&key).unwrap().bytes).unwrap();
            change(&mut manifest);
            self.backend.write_object(&key, manifest.to_bytes());
        }
    }

    pub fn cut_off_store(&self, index: usize) {
        self.get_node(index).store_client.set_client_faults([FaultRule::new(Fault::Unavailable)]);
    }

    pub fn start_store_outage(&self) {
        self.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    }

    /// Waits until the running nodes agree on the live nodes, and every namespace is at its target.
    pub async fn wait_until_converged(&self) -> Duration {
        let _report = StatusReport(self);
        wait_until("convergence", || {
            let nodes = self.list_running_nodes();
            nodes.iter().all(|node| node.cluster.get_statistics().live_nodes == nodes.len() as u64)
                && self.sum_statistic(|statistics| statistics.owned_namespaces)
                    == u64::from(self.record.namespace_count)
                && nodes.iter().all(|node| node.cluster.get_status().is_converged)
        })
        .await
    }

    pub fn sum_statistic(&self, select: fn(&ClusterStatistics) -> u64) -> u64 {
        self.list_running_nodes().iter().map(|node| select(&node.cluster.get_statistics())).sum()
    }

    pub fn count_takeovers(&self) -> u64 {
        self.sum_statistic(|statistics| statistics.takeovers_total)
    }

    pub fn list_owned_namespaces(&self, index: usize) -> Vec<NamespaceId> {
        self.get_node(index)
            .cluster
            .list_owned_namespaces()
            .iter()
            .map(|namespace| namespace.get_id())
            .collect()
    }

    pub fn get_namespace_status(&self, index: usize, namespace: NamespaceId) -> NamespaceStatus {
        self.get_node(index).cluster.get_status().namespaces.swap_remove(namespace.into())
    }

    pub fn list_witnesses(&self, index: usize) -> Vec<usize> {
        let status = self.get_namespace_status(index, self.list_owned_namespaces(index)[0]);
        status.witnesses.iter().map(|node_id| parse_node_index(node_id)).collect()
    }
}
