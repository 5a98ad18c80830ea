//! The machines, the bucket and the network of one run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_cache::MemoryDisk;
use tierkv_cluster::{
    ExitPolicy, MemoryNetwork, NetworkFaults, forget_former_processes, forget_node,
};
use tierkv_engine::initialize_cluster;
use tierkv_format::{ClusterRecord, NamespaceId};
use tierkv_history::{Event, WatchOracle};
use tierkv_node::node::{Node, NodeConfig};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, Executor, SeededRandom, Task, TaskClass};
use tierkv_store::MemoryBackend;
use tokio::time::{Instant, sleep};

use crate::backups::Connector;
use crate::damage_oracle::DamageOracle;
use crate::failure::{Check, FailureLog};
use crate::monitor::BucketMonitor;
use crate::parameters::{ClockMode, Parameters, get_node_id, get_peer_address, parse_node_index};
use crate::process::{Process, Service, StoreLink, WallClock};
use crate::random::Random;
use crate::scheduler::{HARNESS_GROUP, RunState, Scheduler};

/// How long a cluster without faults may take to reach any expected state.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A node that has failed repeatedly receives no namespace for up to this long.
const MAX_PROBATION: Duration = Duration::from_secs(60);
const RESTART_DELAY: Duration = Duration::from_millis(500);
const OPERATOR_INTERVAL: Duration = Duration::from_secs(2);
/// The peer address from which operator commands are sent.
pub const OPERATOR_INDEX: usize = 99;

pub struct Machine {
    pub clock: Arc<WallClock>,
    pub disk: Mutex<Arc<MemoryDisk>>,
    pub link: Arc<StoreLink>,
    /// Its connection to the bucket of a backup.
    pub backup_client: MemoryBackend,
    /// Held while a replaced process runs, and while an operator states that none does.
    pub replacement_lock: tokio::sync::Mutex<()>,
    /// The latest process, which may be dead.
    process: Mutex<Option<Arc<Process>>>,
}

struct HarnessExecutor(Arc<Scheduler>);

impl Executor for HarnessExecutor {
    fn spawn(&self, _class: TaskClass, future: BoxFuture<'static, ()>) {
        self.0.spawn(HARNESS_GROUP, future);
    }
}

pub struct World {
    pub parameters: Parameters,
    pub scheduler: Arc<Scheduler>,
    /// True time, and tasks that no fault affects.
    pub env: Env,
    pub backend: MemoryBackend,
    /// The bucket of a backup.
    pub backup_backend: MemoryBackend,
    pub network: MemoryNetwork,
    pub monitor: Arc<BucketMonitor>,
    pub damage_oracle: DamageOracle,
    pub failures: Arc<FailureLog>,
    pub record: ClusterRecord,
    pub machines: Vec<Machine>,
    pub history: Mutex<Vec<Event>>,
    pub watch_oracle: Mutex<WatchOracle>,
    pub has_replaced_machine: AtomicBool,
    processes: Mutex<Vec<Arc<Process>>>,
    extra_processes: Mutex<Vec<Arc<Process>>>,
    last_timestamp_us: Mutex<u64>,
}

impl World {
    /// Initializes the bucket. No node runs yet.
    pub async fn create(seed: u64, parameters: Parameters) -> Arc<Self> {
        let mut random = Random::new(!seed);
        let scheduler = Scheduler::new(random.draw_seed(), parameters.reorder_probability);
        let true_time = Env::for_test(random.draw_seed());
        let create_clock = |offset_ms: i64| {
            let (true_time, offset_ms) = (true_time.clone(), offset_ms.into());
            Arc::new(WallClock { true_time, offset_ms, frozen_ms: Mutex::default() })
        };
        let env = Env::new(
            create_clock(0),
            Arc::new(SeededRandom::new(random.draw_seed())),
            Arc::new(HarnessExecutor(scheduler.clone())),
        );

        let failures = Arc::new(FailureLog::default());
        let monitor = BucketMonitor::new(failures.clone());
        let backend = MemoryBackend::new(random.draw_seed());
        backend.set_digests(parameters.has_crc64, true);
        backend.set_page_size(parameters.list_page_size);
        let observer = monitor.clone();
        backend.set_observer(move |mutation, objects| observer.observe_mutation(mutation, objects));
        let store = backend.create_store(&true_time);
        let record = initialize_cluster(
            &true_time,
            &store,
            parameters.namespace_count,
            parameters.get_features(),
        )
        .await;
        backend.set_latency(parameters.store_latency);

        let max_offset_ms = match parameters.clock_mode {
            ClockMode::Exact => 0,
            _ => parameters.node.engine.default_settings.max_clock_skew.as_millis() as i64 / 2 - 1,
        };
        let backup_backend = MemoryBackend::new(seed);
        backup_backend.set_latency(parameters.store_latency);
        let create_machine = |_| Machine {
            clock: create_clock(random.draw(-max_offset_ms..=max_offset_ms)),
            disk: MemoryDisk::new(random.draw_seed()).into(),
            link: Arc::new(StoreLink {
                client: backend.create_client(),
                faults: Mutex::default(),
                random: Random::new(random.draw_seed()).into(),
            }),
            backup_client: backup_backend.create_client(),
            replacement_lock: Default::default(),
            process: Mutex::default(),
        };
        let machines = (0..parameters.node_count).map(create_machine).collect();
        let world = Self {
            backup_backend,
            parameters,
            scheduler,
            env,
            backend,
            network: MemoryNetwork::new(random.draw_seed()),
            monitor,
            damage_oracle: DamageOracle::default(),
            failures,
            record: record.expect("init succeeds without faults"),
            machines,
            history: Mutex::default(),
            watch_oracle: Mutex::default(),
            has_replaced_machine: AtomicBool::new(false),
            processes: Mutex::default(),
            extra_processes: Mutex::default(),
            last_timestamp_us: Mutex::default(),
        };
        world.network.set_faults(world.get_healthy_network());
        Arc::new(world)
    }

    pub fn get_healthy_network(&self) -> NetworkFaults {
        let latency = self.parameters.network_latency;
        NetworkFaults { latency, jitter: latency, ..NetworkFaults::default() }
    }

    pub fn create_random(&self) -> Random {
        Random::new(self.env.next_u64())
    }

    /// Returns the simulated time, made strictly increasing so that it also orders events.
    pub fn take_timestamp_us(&self) -> u64 {
        let mut last_us = self.last_timestamp_us.lock();
        *last_us = (*last_us + 1).max(self.scheduler.get_elapsed_time().as_micros() as u64);
        *last_us
    }

    /// Starts a task that no fault affects. Dropping the handle cancels it.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.env.spawn(TaskClass::Current, future)
    }

    /// Returns the process that holds the addresses of node `index`, unless it is dead.
    pub fn find_process(&self, index: usize) -> Option<Arc<Process>> {
        let process = self.machines[index].process.lock().clone();
        process.filter(|process| process.get_run_state() != RunState::Killed)
    }

    /// # Panics
    /// If node `index` has no process.
    pub fn get_process(&self, index: usize) -> Arc<Process> {
        self.find_process(index).expect("the node has a process")
    }

    /// Returns the processes that are not dead, including replaced ones.
    pub fn list_processes(&self) -> Vec<Arc<Process>> {
        let mut processes = self.processes.lock().clone();
        processes.retain(|process| process.get_run_state() != RunState::Killed);
        processes
    }

    /// Returns the index of the node that the head of `namespace` names as its owner.
    pub fn find_owner(&self, namespace: NamespaceId) -> Option<usize> {
        let head = self.monitor.list_heads().swap_remove(namespace.into());
        parse_node_index(&head.owner.as_ref()?.node_id)
    }

    /// Starts a process for node `index`. A supervisor restarts it if it exits with an error.
    pub fn start_node(self: &Arc<Self>, index: usize) -> Arc<Process> {
        let machine = &self.machines[index];
        let process = Process::new(
            (self.processes.lock().len(), index),
            machine.disk.lock().clone(),
            machine.link.clone(),
            self.scheduler.clone(),
            self.monitor.clone(),
        );
        tracing::info!(process = process.id, node_index = index, "starting");
        self.processes.lock().push(process.clone());
        if let Some(predecessor) = machine.process.lock().replace(process.clone()) {
            predecessor.is_replaced.store(true, Ordering::Relaxed);
        }

        let random = Arc::new(SeededRandom::new(self.env.next_u64()));
        let env = Env::new(machine.clock.clone(), random, process.clone());
        let (world, main_process) = (self.clone(), process.clone());
        let run_main = async move {
            let error = world
                .run_node(env, world.parameters.create_node_config(index), &main_process)
                .await;
            tracing::warn!(error, "exiting");
            record_probe("simulation.node_exited");
            main_process.kill();
            world.env.spawn_detached(TaskClass::Current, world.clone().restart_node(main_process));
        };
        process.spawn(TaskClass::Control, run_main.boxed());
        process
    }

    /// Starts an unsupervised process with the ID of node `index` on a new machine, which has the peer
    /// address `address_index` and uses the bucket of `client`.
    pub fn start_extra_process(
        self: &Arc<Self>,
        index: usize,
        address_index: usize,
        client: MemoryBackend,
        monitor: Arc<BucketMonitor>,
    ) -> Arc<Process> {
        let link =
            StoreLink { client, faults: Mutex::default(), random: self.create_random().into() };
        let id = usize::MAX - self.extra_processes.lock().len();
        let disk = MemoryDisk::new(self.env.next_u64());
        let process =
            Process::new((id, index), disk, Arc::new(link), self.scheduler.clone(), monitor);
        self.extra_processes.lock().push(process.clone());
        let mut config = self.parameters.create_node_config(index);
        config.cluster.peer_address = get_peer_address(address_index);
        let random = Arc::new(SeededRandom::new(self.env.next_u64()));
        let env = Env::new(self.machines[0].clock.clone(), random, process.clone());
        let (world, main_process) = (self.clone(), process.clone());
        let run_main = async move {
            world.run_node(env, config, &main_process).await;
            main_process.kill();
        };
        process.spawn(TaskClass::Control, run_main.boxed());
        process
    }

    /// Returns the error with which the process exits.
    async fn run_node(&self, env: Env, mut config: NodeConfig, process: &Arc<Process>) -> String {
        let machine = self.machines.get(process.node_index);
        let backup_client =
            machine.map_or(&self.backup_backend, |each| &each.backup_client).clone();
        config.engine.backup_connector = Some(Arc::new(Connector(backup_client)));
        let network = self.network.create_endpoint(config.cluster.peer_address);
        *process.socket.lock() = network.get_socket_id().map(|id| (self.network.clone(), id));
        let node =
            match Node::start(env, config, process.clone(), process.disk.clone(), network).await {
                Ok(node) => Arc::new(node),
                Err(error) => return error.to_string(),
            };
        let mut workers = Vec::new();
        for _ in 0..self.parameters.worker_count {
            workers.push(node.server.create_worker().await.expect("a memory socket always opens"));
        }
        *process.service.lock() = Some(Service { node: node.clone(), workers });
        node.cluster.wait_for_fatal_error().await.to_string()
    }

    fn restart_node(self: Arc<Self>, exited: Arc<Process>) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            sleep(RESTART_DELAY).await;
            let latest = self.machines[exited.node_index].process.lock().clone();
            if latest.is_some_and(|latest| latest.id == exited.id) {
                self.start_node(exited.node_index);
            }
        })
    }

    /// Starts every node that has no process.
    pub fn start_nodes(self: &Arc<Self>) {
        for index in (0..self.machines.len()).filter(|index| self.find_process(*index).is_none()) {
            self.start_node(index);
        }
    }

    /// Kills node `index`, which stays down until [`Self::start_node`].
    pub fn kill_node(&self, index: usize) {
        let process = self.machines[index].process.lock().take();
        process.inspect(|process| process.kill());
    }

    /// Stops node `index` as SIGTERM does.
    pub async fn shut_down_node(&self, index: usize) {
        if let Some(process) = self.find_process(index)
            && let Some(node) = process.get_node()
        {
            let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
            let shut_down = async move {
                let _sender = sender;
                node.shut_down().await;
            };
            process.spawn(TaskClass::Control, shut_down.boxed());
            let _ = receiver.await;
        }
        self.kill_node(index);
    }

    /// Gives the next process of node `index` an empty disk. An older process keeps its own.
    pub fn replace_disk(&self, index: usize) {
        *self.machines[index].disk.lock() = MemoryDisk::new(self.env.next_u64());
    }

    /// Runs `node forget`, and returns whether it succeeded.
    pub async fn forget_node(&self, index: usize, policy: ExitPolicy<'_>) -> bool {
        let store = self.backend.create_store(&self.env);
        let network = self.network.create_endpoint(get_peer_address(OPERATOR_INDEX));
        forget_node(&self.env, &store, &self.record, &*network, &get_node_id(index), policy)
            .await
            .is_ok()
    }

    /// Acts as an operator whom the status asks to confirm that former processes have ended. It acts
    /// only after a fault that can destroy the proof of an exit, so any other request blocks the run.
    pub async fn forget_dead_processes_on_request(self: Arc<Self>) {
        let store = self.backend.create_store(&self.env);
        let is_requested = |node: Arc<Node>| {
            let mut errors =
                node.cluster.get_status().namespaces.into_iter().flat_map(|status| status.error);
            errors.any(|error| error.contains("--former-processes"))
        };
        loop {
            sleep(OPERATOR_INTERVAL).await;
            let fault_counts = self.backend.get_statistics().fault_counts;
            let may_lack_proof = self.has_replaced_machine.load(Ordering::Relaxed)
                || ["torn_write", "flip_upload", "repeated_flip_download"]
                    .iter()
                    .any(|name| fault_counts.contains_key(*name));
            if !may_lack_proof
                || !self
                    .list_processes()
                    .iter()
                    .filter_map(|process| process.get_node())
                    .any(is_requested)
            {
                continue;
            }
            for index in 0..self.machines.len() {
                let Ok(_guard) = self.machines[index].replacement_lock.try_lock() else { continue };
                if forget_former_processes(&self.env, &store, &get_node_id(index)).await.is_ok() {
                    record_probe("simulation.former_processes_forgotten");
                }
            }
        }
    }

    /// Polls `condition`, and fails the run if it stays false for [`PROGRESS_TIMEOUT`].
    pub async fn wait_until(&self, description: &str, condition: impl FnMut() -> bool) {
        self.wait_with_timeout(PROGRESS_TIMEOUT, description, condition).await;
    }

    async fn wait_with_timeout(
        &self,
        timeout: Duration,
        description: &str,
        mut condition: impl FnMut() -> bool,
    ) {
        let deadline = Instant::now() + timeout;
        while !condition() {
            self.check_deadline(deadline, || description.into()).await;
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Fails the run, and never returns, if `deadline` has passed.
    pub async fn check_deadline(&self, deadline: Instant, describe: impl FnOnce() -> String) {
        if Instant::now() > deadline {
            self.failures.report(Check::Progress, format!("timeout: {}", describe()));
            std::future::pending().await
        }
    }

    /// Waits until the running nodes agree on the live nodes, and each namespace is at its target.
    pub async fn wait_until_converged(&self) {
        self.wait_with_timeout(MAX_PROBATION + PROGRESS_TIMEOUT, "convergence", || {
            let processes = self.list_processes();
            let is_converged = |process: &Arc<Process>| {
                let status = process.get_node()?.cluster.get_status();
                (status.is_converged && status.statistics.live_nodes == processes.len() as u64)
                    .then_some(status.statistics.owned_namespaces)
            };
            processes.iter().map(is_converged).sum::<Option<u64>>()
                == Some(self.parameters.namespace_count.into())
        })
        .await;
    }

    /// Drops every task and process.
    pub fn destroy(&self) {
        (0..self.machines.len()).for_each(|index| self.kill_node(index));
        let processes = std::mem::take(&mut *self.processes.lock());
        processes.iter().for_each(|process| process.kill());
        self.scheduler.set_run_state(HARNESS_GROUP, RunState::Killed);
    }
}
