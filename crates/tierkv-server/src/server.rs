//! The state that all connections of a node share.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::Poll;

use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use tierkv_cluster::{Cluster, NodeState};
use tierkv_engine::Engine;
use tierkv_format::{KeyHasher, SlotMap};
use tierkv_runtime::{Env, MemoryPool, TaskClass};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::buffer_pool::BufferPool;
use crate::config::ServerConfig;
use crate::connection::{
    LoadLimit, PollMonitor, ReadScheduler, RecentWrites, SlotReservations, WriteScheduler,
    create_commit_window,
};
use crate::handlers::ClientInfo;
use crate::link::{LinkDriver, LinkState, LinkTable, PlainBackend, accept_links, probe_peer};
use crate::monitoring::{
    KeySampler, ReadHistory, RecentInterval, SlowLog, WorkerMetrics, sample_statistics,
};
use crate::scripts::Scripts;
use crate::security::{AuditLog, GuessLimiter, Users};
use crate::settings::SettingsState;
use crate::worker::Worker;

/// Counts one connection against `max_connections`.
pub(crate) struct ConnectionPermit(Arc<AtomicUsize>);

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) const CONNECTION_LIMIT_REPLY: &[u8] = b"-ERR max number of clients reached\r\n";

pub struct Server {
    pub(crate) env: Env,
    pub(crate) engine: Arc<Engine>,
    pub(crate) cluster: Cluster,
    /// Without `users` and `settings`, which the next fields hold.
    pub(crate) config: ServerConfig,
    pub(crate) users: Mutex<Users>,
    pub(crate) guess_limiter: Mutex<GuessLimiter>,
    pub(crate) audit_log: Option<Arc<AuditLog>>,
    pub(crate) settings: SettingsState,
    pub(crate) scripts: Arc<Scripts>,
    pub(crate) key_hasher: KeyHasher,
    pub(crate) slot_map: SlotMap,
    pub(crate) start_time: Instant,
    pub(crate) client_memory: MemoryPool,
    pub(crate) recent_writes: RecentWrites,
    pub(crate) links: LinkState,
    /// Orders the fetches that wait for room in the queue of the SSD.
    pub(crate) load_queue: tokio::sync::Mutex<()>,
    pub(crate) load_limit: Arc<LoadLimit>,
    pub(crate) draining: CancellationToken,
    /// Mirrors `draining`, whose state is behind a lock that all threads would share.
    is_draining: AtomicBool,
    pub(crate) drain_request: CancellationToken,
    pub(crate) connections: TaskTracker,
    /// Each connection that its client closed with an unanswered write holds a clone.
    pub(crate) abandonment_token: Arc<()>,
    /// Each forwarded batch with extra credit holds a clone.
    pub(crate) extra_credit_token: Arc<()>,
    /// Each restricted connection that runs a whole step holds a clone.
    pub(crate) whole_step_token: Arc<()>,
    /// Each idle transaction that exceeds the client buffers holds a clone.
    pub(crate) idle_transaction_token: Arc<()>,
    connection_count: Arc<AtomicUsize>,
    pub(crate) slot_reservations: SlotReservations,
    pub(crate) refused_connection_count: AtomicU64,
    pub(crate) last_client_id: AtomicU64,
    pub(crate) clients: Mutex<BTreeMap<u64, ClientInfo>>,
    pub(crate) read_history: Mutex<ReadHistory>,
    pub(crate) recent_interval: Mutex<RecentInterval>,
    pub(crate) key_sampler: KeySampler,
    pub(crate) slow_log: Mutex<SlowLog>,
    pub(crate) worker_metrics: Mutex<Vec<Arc<Mutex<WorkerMetrics>>>>,
}

impl Server {
    pub fn new(
        env: Env,
        engine: Arc<Engine>,
        cluster: Cluster,
        mut config: ServerConfig,
    ) -> Arc<Self> {
        if config.allow_flush {
            cluster.get_client_support().allow_flush();
        }
        let audit_log = config.audit_file.take().map(|file| AuditLog::new(file, &engine));
        let client_memory = MemoryPool::new(config.client_buffer_bytes);
        let server = Arc::new(Self {
            env,
            scripts: Scripts::new(engine.clone(), audit_log.clone(), client_memory.clone()),
            audit_log,
            key_hasher: engine.get_cluster_record().get_hasher(),
            guess_limiter: Mutex::new(GuessLimiter::new(engine.get_cluster_record().get_hasher())),
            slot_map: engine.get_cluster_record().get_slot_map(),
            recent_writes: RecentWrites::new(engine.get_config().write_queue_bytes),
            links: LinkState::new(engine.get_cluster_record().get_slot_map().get_namespace_count()),
            connections: cluster.get_client_support().get_connection_tracker(),
            engine,
            cluster,
            start_time: Instant::now(),
            client_memory,
            load_queue: Default::default(),
            load_limit: Arc::default(),
            draining: CancellationToken::new(),
            is_draining: AtomicBool::new(false),
            drain_request: CancellationToken::new(),
            abandonment_token: Arc::default(),
            extra_credit_token: Arc::default(),
            whole_step_token: Arc::default(),
            idle_transaction_token: Arc::default(),
            connection_count: Arc::default(),
            slot_reservations: SlotReservations::default(),
            refused_connection_count: AtomicU64::new(0),
            last_client_id: AtomicU64::new(0),
            clients: Mutex::default(),
            read_history: Mutex::default(),
            recent_interval: Mutex::default(),
            key_sampler: KeySampler::default(),
            slow_log: Mutex::default(),
            worker_metrics: Mutex::default(),
            users: Mutex::new(std::mem::take(&mut config.users)),
            settings: SettingsState::new(std::mem::take(&mut config.settings)),
            config,
        });
        server.env.spawn_detached(TaskClass::Control, sample_statistics(Arc::downgrade(&server)));
        server
    }

    /// Creates a worker without a socket driver, whose links run in a task of the caller's runtime.
    pub async fn create_worker(self: &Arc<Self>) -> io::Result<Arc<Worker>> {
        self.build_worker(|links, buffer_pool| {
            let mut driver = LinkDriver::new(PlainBackend, links, buffer_pool.clone());
            poll_fn(move |context| {
                driver.poll_timer(context);
                driver.poll_links(context);
                Poll::Pending
            })
        })
    }

    /// Creates the state of the calling thread. The result of `drive_links` runs for as long.
    pub(crate) fn build_worker<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        drive_links: impl FnOnce(&LinkTable, &Arc<BufferPool>) -> F,
    ) -> io::Result<Arc<Worker>> {
        let mut routes = self.cluster.create_worker().map_err(io::Error::other)?;
        routes.start_responder();
        self.load_limit.add_worker();
        let metrics = Arc::new(Mutex::new(WorkerMetrics::default()));
        self.worker_metrics.lock().push(metrics.clone());
        let network = self.cluster.get_link_support().get_network();
        let (links, buffer_pool) = Default::default();
        let driver = drive_links(&links, &buffer_pool);
        let worker = Arc::new_cyclic(|worker| Worker {
            links: Mutex::new(links),
            spare_stream: Mutex::default(),
            spare_storage: Default::default(),
            _link_listener: self.env.spawn(
                TaskClass::Current,
                join(accept_links(worker.clone(), network), driver).map(drop),
            ),
            cached_links: vec![None; self.slot_map.get_namespace_count().into()].into(),
            hedge_policy: Mutex::default(),
            replica_rounds: Default::default(),
            server: self.clone(),
            routes,
            metrics,
            read_scheduler: ReadScheduler::start(&self.env),
            write_scheduler: WriteScheduler::start(&self.env, self.config.backfill_percent.clone()),
            commit_window: create_commit_window(self.config.write_timeout.get()),
            buffer_pool,
            poll_monitor: PollMonitor::start(&self.env),
        });
        let weak_worker = Arc::downgrade(&worker);
        let prober = move |peer| probe_peer(weak_worker.clone(), peer).boxed();
        self.cluster.get_link_support().set_prober(Box::new(prober));
        Ok(worker)
    }

    /// Returns once `TIERKV DRAIN` has handed over this node's namespaces.
    pub async fn wait_for_drain_request(&self) {
        self.drain_request.cancelled().await;
    }

    /// Redirects clients until they have reloaded the topology, if another node serves them. Then
    /// stops accepting connections, and closes each one when it has answered every command that it started.
    /// Call it after the cluster has handed over the namespaces.
    pub async fn drain(&self) {
        let topology = self.cluster.get_topology();
        let mut owners = topology.ranges.iter().map(|range| &topology.nodes[range.node_index]);
        if owners.any(|owner| !owner.is_local && owner.state == NodeState::Active) {
            tokio::time::sleep(self.config.shutdown_delay.get()).await;
        }
        self.is_draining.store(true, Ordering::SeqCst);
        self.draining.cancel();
        self.connections.close();
        // Only a client that does not read its replies can outlast this.
        let config = &self.config;
        let timeout =
            config.drain_timeout + 2 * (config.write_timeout.get() + config.hold_timeout.get());
        let (result, _) = tokio::join!(
            biased;
            tokio::time::timeout(timeout, self.connections.wait()),
            // A watch can hold a replaced link for longer.
            tokio::time::timeout(2 * config.write_timeout.get(), self.links.wait_for_relays()),
        );
        if result.is_err() {
            let connection_count = self.connections.len();
            tracing::warn!(connection_count, "closing connections that have unread replies");
        }
        self.cluster.get_lost_watches().send_losses().await;
    }

    #[inline]
    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::SeqCst)
    }

    pub(crate) fn admit_connection(&self) -> Option<ConnectionPermit> {
        let increment = |count| (count < self.config.get_connection_limit()).then_some(count + 1);
        let result =
            self.connection_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment);
        let permit = result.ok().map(|_| ConnectionPermit(self.connection_count.clone()));
        if permit.is_none() {
            self.refused_connection_count.fetch_add(1, Ordering::Relaxed);
        }
        permit
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }

    #[inline]
    pub(crate) fn is_client_memory_exhausted(&self) -> bool {
        self.client_memory.get_used_bytes() >= self.client_memory.get_limit_bytes()
    }

    #[inline]
    pub(crate) fn is_client_memory_scarce(&self) -> bool {
        self.client_memory.get_used_bytes() > self.client_memory.get_limit_bytes() / 2
    }

    pub(crate) fn check_readiness(&self) -> Result<(), &'static str> {
        if self.is_draining() {
            Err("draining")
        } else if !self.cluster.is_ready() {
            Err(match self.cluster.get_statistics().is_slow {
                true => "slower than its neighbors, or unable to flush",
                false => "joining or leaving the cluster",
            })
        } else if self.is_partitioned() {
            Err("reaches no other node, and owns no slot")
        } else {
            Ok(())
        }
    }

    /// Returns whether this node can neither serve nor forward any command.
    pub(crate) fn is_partitioned(&self) -> bool {
        let health = self.cluster.get_client_support().get_slot_health();
        health.is_isolated && health.served_count == 0
    }
}
