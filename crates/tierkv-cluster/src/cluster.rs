//! Starting and stopping one node's part in the cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tierkv_cache::CacheDirectory;
use tierkv_engine::{Engine, Namespace};
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::Method;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::clients::ClientSupport;
use crate::config::ClusterConfig;
use crate::controller::{self, Planner};
use crate::error::ClusterError;
use crate::member::NodeState;
use crate::network::Network;
use crate::node::Node;
use crate::routing::LocalState;
use crate::service::PeerService;
use crate::status::{self, ClusterStatistics, ClusterStatus, Topology};
use crate::worker::Worker;
use crate::{
    gossip, handover, health, legacy, purge, registration_watch, registry, rollback, store_access,
    upgrade,
};

const DEREGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);
const START_PURGE_ATTEMPT_COUNT: usize = 3;

/// What the cluster layer uses. The engine supplies the environment, the store and the cluster record.
pub struct ClusterContext {
    pub engine: Arc<Engine>,
    pub network: Arc<dyn Network>,
    pub directory: Arc<CacheDirectory>,
}

struct Running {
    node: Arc<Node>,
    directory: Arc<CacheDirectory>,
    tasks: Vec<Task<()>>,
}

impl Running {
    fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(self.node.env.spawn(TaskClass::Control, task));
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        // A later process that gets the directory's lock takes that as proof that this one stopped (T2).
        self.node.stop();
        for namespace in self.node.list_namespaces() {
            self.node.routes.set_local(namespace, LocalState::Idle);
        }
    }
}

/// One node's membership and namespaces. Dropping the last clone stops them at once, as a crash does.
#[derive(Clone)]
pub struct Cluster(Arc<Running>);

impl Cluster {
    /// Registers the node, finds the others, and purges the caches. It then takes over namespaces
    /// in the background; until then their requests are held or redirected.
    pub async fn start(
        context: ClusterContext,
        config: ClusterConfig,
    ) -> Result<Self, ClusterError> {
        config.validate()?;
        let (engine, mut requested_settings) = (&context.engine, config.requested_settings);
        let record = engine.get_cluster_record();
        if let Err(error) =
            upgrade::store_requested_settings(engine, record, &mut requested_settings).await
        {
            tracing::warn!(%error, "cannot store the cluster-wide settings yet");
        }
        let registration = registry::register(&context, &config).await?;
        let node = Arc::new(Node::new(&context, config, &registration));
        if registration.is_restart {
            node.health.lock().record_restart();
            node.clients.record_restart();
        }
        if node.has_unreachable_cache() {
            tracing::error!(
                "this node used another cache directory or disk before, so erasure stays pending; once that \
                 one's files are destroyed, run `tierkv node forget {} --former-caches`",
                node.config.node_id
            );
        }
        let directory = context.directory;
        rollback::load_sequences(&node, &directory).await;

        let (gossip_sender, gossip_receiver) = mpsc::channel(gossip::QUEUE_CAPACITY);
        let service = PeerService::run(node.clone(), gossip_sender).boxed();
        let tasks = vec![node.network.spawn_peer_service(&node.env, service)];
        let mut running = Running { node: node.clone(), directory: directory.clone(), tasks };
        running.spawn_task(gossip::run_gossip(node.clone(), gossip_receiver));
        running.spawn_task(registration_watch::poll_registration(node.clone()));
        purge::set_upload_gate(&node);
        running.spawn_task(registration_watch::rewrite_on_request(node.clone()));
        registry::add_listed_members(&node).await?;
        running.spawn_task(legacy::wait_for_recognition(node.clone()));
        gossip::announce_member(&node, &node.get_local_member());
        for peer in node.sample(node.list_peers(|peer| peer.is_live()), 3) {
            gossip::send_sync(&node, &peer);
        }
        let ((), unpurged) =
            tokio::join!(biased; crate::clock_check::check_clock(&node), purge_at_start(&node));

        let mut planner = Planner::new(&node);
        planner.apply_view(&node);
        running.spawn_task(planner.run(node.clone()));
        running.spawn_task(controller::manage_namespaces(node.clone()));
        running.spawn_task(controller::refresh_witnesses(node.clone()));
        running.spawn_task(upgrade::watch_cluster_record(node.clone(), requested_settings));
        running.spawn_task(health::watch_members(node.clone()));
        running.spawn_task(crate::clock_check::watch_clock(node.clone()));
        for method in [Method::Get, Method::Put] {
            running.spawn_task(store_access::watch_store_access(node.clone(), method));
        }
        running.spawn_task(rollback::save_periodically(node.clone(), directory));
        running.spawn_task(purge::purge_periodically(node.clone(), unpurged));
        if let Some(interval) = node.config.standby_interval {
            running.spawn_task(crate::standby::warm_standbys(node.clone(), interval));
        }
        Ok(Self(Arc::new(running)))
    }

    /// Creates the handle of the calling thread, with its own socket and tasks on this runtime.
    pub fn create_worker(&self) -> Result<Worker, ClusterError> {
        Worker::start(&self.0.node)
    }

    /// Returns the current incarnation, which ends when this node recovers from a declared failure.
    pub fn get_incarnation(&self) -> Arc<crate::Incarnation> {
        self.0.node.incarnation.get_incarnation()
    }

    pub fn get_node_id(&self) -> &str {
        &self.0.node.config.node_id
    }

    /// Returns whether this node is active, and has either seen an owner for every namespace or run
    /// for 10 s. So one unavailable namespace does not take every node out of service.
    pub fn is_ready(&self) -> bool {
        self.0.node.is_ready()
    }

    /// Returns the namespaces that this node serves, for statistics. Requests use a [`Worker`].
    pub fn list_owned_namespaces(&self) -> Vec<Arc<Namespace>> {
        self.0.node.list_owned().iter().map(|owned| owned.namespace.clone()).collect()
    }

    pub fn get_client_support(&self) -> ClientSupport<'_> {
        ClientSupport(&self.0.node)
    }

    pub fn get_link_support(&self) -> crate::LinkSupport<'_> {
        crate::LinkSupport(&self.0.node)
    }

    pub fn get_topology(&self) -> Topology {
        status::get_topology(&self.0.node)
    }

    pub fn get_status(&self) -> ClusterStatus {
        status::get_status(&self.0.node)
    }

    pub fn get_statistics(&self) -> ClusterStatistics {
        status::get_statistics(&self.0.node)
    }

    /// Hands all namespaces to other nodes, and takes none until the process restarts.
    /// After [`ClusterError::NoSuccessor`] it is active again.
    pub async fn drain(&self) -> Result<(), ClusterError> {
        let node = &self.0.node;
        let result = handover::drain(node).await;
        if matches!(result, Err(ClusterError::NoSuccessor)) {
            health::update_health(node, |health| health.is_draining = false);
        }
        result
    }

    /// Drains, releases what no node takes, and records a clean shutdown. Each step has a timeout.
    pub async fn shut_down(&self) {
        let node = &self.0.node;
        if node.is_stopped() {
            return;
        }
        if let Err(error) = handover::drain(node).await {
            tracing::info!(%error, "releasing the remaining namespaces");
            handover::release_all(node).await;
        }
        // Successors take the registration as proof that this process no longer serves or confirms.
        node.stop();
        let deregister = registration_watch::renew_registration(node, NodeState::Stopped, 0);
        if !matches!(timeout(DEREGISTRATION_TIMEOUT, deregister).await, Ok(Ok(()))) {
            tracing::warn!("cannot record a clean shutdown in the object store");
        }
        rollback::save_sequences(node, &self.0.directory, &mut Vec::new()).await;
    }

    /// Returns when the node has stopped serving and the process must exit.
    pub async fn wait_for_fatal_error(&self) -> ClusterError {
        let mut errors = self.0.node.fatal_error.subscribe();
        let error = errors.wait_for(Option::is_some).await.expect("the node holds the sender");
        error.clone().expect("the value was checked")
    }
}

/// Returns the namespaces that could not be purged. One unreadable manifest must not keep every
/// node from starting, and erasure in such a namespace stays pending.
async fn purge_at_start(node: &Node) -> Vec<tierkv_format::NamespaceId> {
    let mut namespaces = node.list_namespaces().collect();
    for _ in 0..START_PURGE_ATTEMPT_COUNT {
        namespaces = purge::purge_local_caches(node, namespaces).await;
    }
    namespaces
}
