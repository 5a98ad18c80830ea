//! Starting and stopping one node's part in the cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tierkv_cache::CacheDirectory;
use tierkv_engine::{Engine, EngineError, Namespace, ReplicaReader, ReplicaRefusal};
use tierkv_format::id::CLUSTER_RECORD_KEY;
use tierkv_format::{Feature, NamespaceId};
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::{Method, StoreError};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::clients::ClientSupport;
use crate::config::ClusterConfig;
use crate::confirmation::{Worker, open_replica_readers, refresh_witnesses};
use crate::controller::Controller;
use crate::error::ClusterError;
use crate::feed::{follow_owners, serve_feeds};
use crate::health::{
    challenge_peers_while_isolated, check_clock, probe_closed_feeds, watch_clock,
    watch_connections, watch_links, watch_store_access,
};
use crate::local_node::LocalNode;
use crate::lost_watches::LostWatches;
use crate::membership::{
    GOSSIP_QUEUE_CAPACITY, Incarnation, LinkSupport, NodeState, SavedSettings, StopHandler,
    load_known_nodes, ping_unproven_peers, poll_registration, refresh_cluster_record,
    register_process, relay_records, renew_registration, replace_lost_registrations,
    rewrite_registration_on_request, run_gossip, save_exited_processes, save_known_nodes,
    save_known_nodes_periodically, set_upload_gate, store_requested_settings, watch_cluster_record,
    watch_members,
};
use crate::ownership::{
    check_commits_periodically, drain_namespaces, load_sequences, manage_namespaces,
    purge_at_start, purge_periodically, release_all_namespaces, restore_sequences, save_sequences,
    save_sequences_periodically, warm_standbys,
};
use crate::parts::Parts;
use crate::service::PeerService;
use crate::statistics::ClusterStatistics;
use crate::status;
use crate::status::{ClusterStatus, Topology};
use crate::transport::{Network, PeerStream};

const FEED_BACKLOG_COUNT: usize = 256;
const DEREGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);

/// What the cluster layer uses. The engine supplies the environment, the store and the cluster record.
pub struct ClusterContext {
    pub engine: Arc<Engine>,
    pub network: Arc<dyn Network>,
    pub directory: Arc<CacheDirectory>,
}

struct RunningCluster {
    parts: Arc<Parts>,
    directory: Arc<CacheDirectory>,
    fatal_error: watch::Sender<Option<ClusterError>>,
    feed_streams: mpsc::Sender<(u8, PeerStream)>,
    tasks: Vec<Task<()>>,
}

impl RunningCluster {
    fn create_stop_handler(&self) -> StopHandler {
        let (ownership, fatal_error) = (self.parts.ownership.clone(), self.fatal_error.clone());
        Arc::new(move |error| {
            ownership.stop_serving();
            fatal_error.send_replace(Some(error));
        })
    }

    fn spawn_task(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(self.parts.node.env.spawn(TaskClass::Control, task));
    }
}

impl Drop for RunningCluster {
    fn drop(&mut self) {
        // A later process that gets the directory's lock takes that as proof that this one stopped.
        self.parts.ownership.close_namespaces();
        self.parts.node.engine.retain_replicas(|_| false);
    }
}

/// One node's membership and namespaces. Dropping the last clone stops them at once, as a crash does.
#[derive(Clone)]
pub struct Cluster(Arc<RunningCluster>);

impl Cluster {
    /// Registers the node, finds the others, and purges the caches. It then takes over namespaces
    /// in the background; until then their requests are held or redirected.
    pub async fn start(
        context: ClusterContext,
        config: ClusterConfig,
    ) -> Result<Self, ClusterError> {
        config.validate()?;
        let ClusterContext { engine, network, directory } = context;
        let (record, mut requested_settings) =
            (engine.get_cluster_record(), config.requested_settings.clone());
        // Only releases that know `entry_only` support this feature.
        if config.entry_only && !engine.get_features().contains(Feature::EraseBlocks) {
            let problem = "entry_only needs the current format; run `tierkv upgrade` first";
            return Err(ClusterError::InvalidConfig(problem.into()));
        }
        // Until this succeeds, the engine may use a requested value that is laxer than the cluster's.
        let mut saved_settings = SavedSettings::load(&engine, directory.clone()).await;
        let store_settings = async {
            saved_settings.synchronize_with_record(&engine, record).await?;
            store_requested_settings(&engine, record, &mut requested_settings).await
        };
        let create_record_error = |error: EngineError| StoreError::Unavailable {
            key: CLUSTER_RECORD_KEY.into(),
            cause: error.to_string(),
        };
        store_settings.await.map_err(create_record_error)?;
        let sequences = load_sequences(&engine, &directory, &config.node_id).await?;
        let history = sequences.get_directory_history();
        let registration =
            register_process(&engine, &*network, &directory, history, &config).await?;
        if history.is_new && !registration.is_restart {
            engine.mark_first_process();
        }
        let member = &registration.member;
        let node = LocalNode::new(engine, config, member.process_id, member.disk_id);
        let parts = Arc::new(Parts::new(node, network.clone(), &registration));
        let Parts { node, membership, placement, ownership, health, .. } = &*parts;
        if membership.has_unreachable_cache() {
            tracing::error!(
                "this node used another cache directory or disk before, or a restore has lost registrations, so \
                 erasure stays pending; once the files of every cache directory that no registered node uses are \
                 destroyed, run `tierkv node forget {} --former-caches`",
                node.config.node_id
            );
        }
        node.engine.set_rollback_guard(Arc::downgrade(ownership) as _);
        node.engine.set_commit_witnesses(Arc::downgrade(ownership) as _);
        restore_sequences(ownership, sequences);

        let (gossip_sender, gossip_receiver) = mpsc::channel(GOSSIP_QUEUE_CAPACITY);
        let service = PeerService::run(parts.clone(), gossip_sender).boxed();
        let (feed_streams, feed_receiver) = mpsc::channel(FEED_BACKLOG_COUNT);
        let mut running = RunningCluster {
            feed_streams,
            parts: parts.clone(),
            directory: directory.clone(),
            fatal_error: watch::Sender::new(None),
            tasks: vec![network.spawn_peer_service(&node.env, service)],
        };
        let placement = placement.clone();
        let get_live_count = move || placement.get_layout().live_count;
        running.spawn_task(run_gossip(membership.clone(), gossip_receiver, get_live_count.clone()));
        running.spawn_task(relay_records(membership.clone()));
        running.spawn_task(poll_registration(membership.clone(), running.create_stop_handler()));
        set_upload_gate(membership);
        running.spawn_task(rewrite_registration_on_request(
            membership.clone(),
            running.create_stop_handler(),
        ));
        // `configure` does not wait for a node that was not registered yet (B5).
        (refresh_cluster_record(membership, &mut requested_settings, &mut saved_settings).await)
            .map_err(create_record_error)?;
        membership.add_listed_members().await?;
        let known_nodes = load_known_nodes(&node.engine, &directory).await;
        replace_lost_registrations(membership, &known_nodes).await?;
        let saves =
            save_known_nodes_periodically(membership.clone(), directory.clone(), known_nodes);
        running.spawn_task(saves);
        let is_start_relayed = membership.announce_start();
        running.spawn_task(ping_unproven_peers(membership.clone(), is_start_relayed));
        let loss_fetch = parts.lost_watches.fetch_losses();
        let (is_clock_checked, unpurged, ()) =
            tokio::join!(biased; check_clock(health), purge_at_start(ownership), loss_fetch);

        let mut controller = Controller::new(parts.clone());
        controller.apply_view();
        running.spawn_task(controller.run());
        running.spawn_task(parts.lost_watches.clone().share_losses());
        running.spawn_task(check_commits_periodically(ownership.clone()));
        running.spawn_task(manage_namespaces(ownership.clone()));
        let fatal_error = running.fatal_error.clone();
        let report_error = move |error| drop(fatal_error.send_replace(Some(error)));
        running.spawn_task(refresh_witnesses(ownership.clone()).map(report_error));
        running.spawn_task(watch_cluster_record(
            membership.clone(),
            requested_settings,
            saved_settings,
            running.create_stop_handler(),
            get_live_count.clone(),
        ));
        running.spawn_task(watch_members(membership.clone(), get_live_count));
        running.spawn_task(watch_clock(health.clone(), is_clock_checked));
        running.spawn_task(watch_links(health.clone()));
        running.spawn_task(watch_connections(health.clone()));
        running.spawn_task(challenge_peers_while_isolated(health.clone()));
        for method in [Method::Get, Method::Put] {
            running.spawn_task(watch_store_access(health.clone(), method));
        }
        running.spawn_task(save_sequences_periodically(ownership.clone(), directory));
        running.spawn_task(purge_periodically(ownership.clone(), unpurged));
        running.spawn_task(serve_feeds(ownership.clone(), feed_receiver));
        if let Some(interval) = node.config.standby_interval.clone() {
            let (closed_feeds, owners) = mpsc::channel(FEED_BACKLOG_COUNT);
            running.spawn_task(follow_owners(ownership.clone(), closed_feeds));
            running.spawn_task(probe_closed_feeds(health.clone(), owners));
            running.spawn_task(warm_standbys(ownership.clone(), interval));
        }
        Ok(Self(Arc::new(running)))
    }

    /// Creates the handle of the calling thread, with its own socket and tasks on this runtime.
    pub fn create_worker(&self) -> Result<Worker, ClusterError> {
        Worker::start(&self.0.parts.ownership)
    }

    /// Returns the current incarnation, which ends when this node recovers from a declared failure.
    pub fn get_incarnation(&self) -> Arc<Incarnation> {
        self.0.parts.membership.get_incarnation()
    }

    pub fn get_node_id(&self) -> &str {
        &self.0.parts.node.config.node_id
    }

    /// Returns whether this node is active, and has either seen an owner for every namespace or run
    /// for 10 s. So one unavailable namespace does not take every node out of service.
    pub fn is_ready(&self) -> bool {
        self.0.parts.is_ready()
    }

    /// Returns the namespaces that this node serves, for statistics. Requests use a [`Worker`].
    pub fn list_owned_namespaces(&self) -> Vec<Arc<Namespace>> {
        self.0.parts.ownership.list_owned().iter().map(|owned| owned.namespace.clone()).collect()
    }

    pub fn get_client_support(&self) -> ClientSupport<'_> {
        ClientSupport(&self.0.parts.clients)
    }

    pub fn get_link_support(&self) -> LinkSupport<'_> {
        LinkSupport(&self.0.parts.membership)
    }

    /// Runs one round with the witnesses of this node's replicas of `namespaces`, and returns a reader for each.
    /// They may answer the reads that arrived before the call, which needs neither the owners nor the store.
    pub async fn open_replica_readers(
        &self,
        namespaces: &[NamespaceId],
    ) -> Vec<Result<ReplicaReader, ReplicaRefusal>> {
        open_replica_readers(&self.0.parts.ownership, namespaces).await
    }

    /// Serves an accepted `stream` whose `first_byte` satisfies `is_feed_stream`.
    pub fn accept_feed(&self, first_byte: u8, stream: PeerStream) {
        // After a refusal, the standby connects again.
        let _ = self.0.feed_streams.try_send((first_byte, stream));
    }

    pub fn get_lost_watches(&self) -> &LostWatches {
        &self.0.parts.lost_watches
    }

    pub fn get_topology(&self) -> Topology {
        status::get_topology(&self.0.parts)
    }

    pub fn get_status(&self) -> ClusterStatus {
        status::get_status(&self.0.parts)
    }

    /// Is [`Self::get_status`], but reports convergence only if every owner confirms that it serves.
    pub async fn fetch_status(&self) -> ClusterStatus {
        let mut status = self.get_status();
        status.is_converged =
            status.is_converged && status::confirm_remote_owners(&self.0.parts).await;
        status
    }

    pub fn get_statistics(&self) -> ClusterStatistics {
        status::get_statistics(&self.0.parts)
    }

    /// Hands all namespaces to other nodes, and takes none until the process restarts.
    /// After [`ClusterError::NoSuccessor`] it is active again.
    pub async fn drain(&self) -> Result<(), ClusterError> {
        let parts = &self.0.parts;
        let result = drain_namespaces(&parts.ownership).await;
        if matches!(result, Err(ClusterError::NoSuccessor)) {
            parts.membership.update_health(|health| health.is_draining = false);
        }
        result
    }

    /// Drains, releases what no node takes, and records a clean shutdown. Each step has a timeout.
    pub async fn shut_down(&self) {
        let parts = &self.0.parts;
        if parts.membership.is_stopped() {
            return;
        }
        if let Err(error) = drain_namespaces(&parts.ownership).await {
            tracing::info!(%error, "releasing the remaining namespaces");
            release_all_namespaces(&parts.ownership).await;
        }
        // Successors take the registration as proof that this process no longer serves or confirms.
        parts.ownership.stop_serving();
        save_exited_processes(&self.0.directory, vec![parts.node.process_id]).await;
        let deregister = renew_registration(&parts.membership, NodeState::Stopped, 0);
        if !matches!(timeout(DEREGISTRATION_TIMEOUT, deregister).await, Ok(Ok(()))) {
            tracing::warn!("cannot record a clean shutdown in the object store");
        }
        save_sequences(&parts.ownership, &self.0.directory, &mut Vec::new()).await;
        let mut known_nodes = load_known_nodes(&parts.node.engine, &self.0.directory).await;
        save_known_nodes(&parts.membership, &self.0.directory, &mut known_nodes).await;
    }

    /// Returns when the node has stopped serving and the process must exit.
    pub async fn wait_for_fatal_error(&self) -> ClusterError {
        let mut errors = self.0.fatal_error.subscribe();
        let error = errors.wait_for(Option::is_some).await.expect("the node holds the sender");
        error.clone().expect("the value was checked")
    }
}
