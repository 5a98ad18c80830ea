//! One run of a node's program: its executor, wall clock and store client.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_cache::MemoryDisk;
use tierkv_cluster::MemoryNetwork;
use tierkv_node::node::Node;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Clock, Env, Executor, TaskClass};
use tierkv_server::{Port, Worker};
use tierkv_store::{
    Backend, BackendError, Condition, ListPage, ListStart, MemoryBackend, Method, Object,
    ObjectMetadata, RangeReply, Upload,
};
use tokio::io::DuplexStream;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::monitor::BucketMonitor;
use crate::random::Random;
use crate::scheduler::{GroupId, RunState, Scheduler};

const SOCKET_BUFFER_BYTES: usize = 1 << 20;

/// The wall clock of a machine, which outlives its processes.
pub struct WallClock {
    pub true_time: Env,
    pub offset_ms: Mutex<i64>,
    pub frozen_ms: Mutex<Option<u64>>,
}

impl Clock for WallClock {
    fn get_unix_ms(&self) -> u64 {
        let offset_ms = *self.offset_ms.lock();
        (self.frozen_ms.lock())
            .unwrap_or_else(|| self.true_time.get_unix_ms().saturating_add_signed(offset_ms))
    }
}

/// Faults of one machine's store requests that the bucket's rules cannot express.
#[derive(Clone, Copy, Default)]
pub struct LinkFaults {
    /// Holds the reply to a manifest's GET or PUT, which has already applied.
    pub manifest_reply_delay: Duration,
    /// Tears a manifest's PUT to no bytes, so that void objects share an ETag.
    pub empty_manifest_probability: f64,
}

/// One machine's connection to the store, which its processes share.
pub struct StoreLink {
    pub client: MemoryBackend,
    pub faults: Mutex<LinkFaults>,
    pub random: Mutex<Random>,
}

impl StoreLink {
    fn get_faults(&self, key: &str) -> LinkFaults {
        if key.contains("/manifest/") { *self.faults.lock() } else { LinkFaults::default() }
    }

    async fn delay_reply(&self, key: &str) {
        let delay = self.get_faults(key).manifest_reply_delay;
        if !delay.is_zero() {
            record_probe("fault.store_delayed_reply");
            sleep(delay).await;
        }
    }
}

/// Pauses a process shortly after it sends a matching store request.
struct Breakpoint {
    method: Method,
    key_contains: &'static str,
    poll_count: u32,
    listener: oneshot::Sender<()>,
}

#[derive(Clone)]
pub struct Service {
    pub node: Arc<Node>,
    pub workers: Vec<Arc<Worker>>,
}

pub struct Process {
    /// Unique within a run.
    pub id: usize,
    pub node_index: usize,
    pub disk: Arc<MemoryDisk>,
    /// Whether a successor runs under the same node ID.
    pub is_replaced: AtomicBool,
    /// Present from the end of the start until the process dies.
    pub service: Mutex<Option<Service>>,
    /// The network and the ID of the peer socket, once that is bound.
    pub socket: Mutex<Option<(MemoryNetwork, u64)>>,
    link: Arc<StoreLink>,
    scheduler: Arc<Scheduler>,
    group: GroupId,
    monitor: Arc<BucketMonitor>,
    breakpoint: Mutex<Option<Breakpoint>>,
}

impl Process {
    pub fn new(
        (id, node_index): (usize, usize),
        disk: Arc<MemoryDisk>,
        link: Arc<StoreLink>,
        scheduler: Arc<Scheduler>,
        monitor: Arc<BucketMonitor>,
    ) -> Arc<Self> {
        let span = tracing::error_span!("process", id, node_index);
        Arc::new(Self {
            id,
            node_index,
            disk,
            link,
            is_replaced: AtomicBool::new(false),
            service: Mutex::default(),
            socket: Mutex::default(),
            group: scheduler.create_group(span),
            scheduler,
            monitor,
            breakpoint: Mutex::default(),
        })
    }

    pub fn get_run_state(&self) -> RunState {
        self.scheduler.get_run_state(self.group)
    }

    pub fn get_task_count(&self) -> usize {
        self.scheduler.get_task_count(self.group)
    }

    pub fn get_node(&self) -> Option<Arc<Node>> {
        self.service.lock().as_ref().map(|service| service.node.clone())
    }

    pub fn pause(&self) {
        self.change_run_state(RunState::Paused);
    }

    pub fn resume(&self) {
        self.change_run_state(RunState::Running);
    }

    /// Stops the process as SIGKILL does. Store requests that it has sent still apply.
    pub fn kill(&self) {
        if self.get_run_state() != RunState::Killed {
            self.change_run_state(RunState::Killed);
            let service = self.service.lock().take();
            drop(service);
            self.disk.release_lock();
            if let Some((network, socket_id)) = self.socket.lock().take() {
                network.release_socket(socket_id);
            }
        }
    }

    fn change_run_state(&self, state: RunState) {
        tracing::info!(process = self.id, node_index = self.node_index, ?state);
        *self.breakpoint.lock() = None;
        self.scheduler.set_run_state(self.group, state);
    }

    /// Pauses the process at the await point that it reaches `poll_count` polls after it sends a
    /// request with `method` for a key that has `key_contains`. The receiver then gets a message.
    pub fn set_breakpoint(
        &self,
        method: Method,
        key_contains: &'static str,
        poll_count: u32,
    ) -> oneshot::Receiver<()> {
        let (listener, receiver) = oneshot::channel();
        *self.breakpoint.lock() = Some(Breakpoint { method, key_contains, poll_count, listener });
        receiver
    }

    /// Returns a connection, or `None` if the process does not listen. A paused one accepts.
    pub fn connect(&self, worker_choice: usize) -> Option<DuplexStream> {
        self.connect_to_port(Port::Cluster, worker_choice)
    }

    pub fn connect_to_port(&self, port: Port, worker_choice: usize) -> Option<DuplexStream> {
        self.connect_with_buffer(port, worker_choice, SOCKET_BUFFER_BYTES)
    }

    /// Each direction of the connection buffers `buffer_bytes`.
    pub fn connect_with_buffer(
        &self,
        port: Port,
        worker_choice: usize,
        buffer_bytes: usize,
    ) -> Option<DuplexStream> {
        let service = self.service.lock().clone()?;
        let worker = service.workers[worker_choice % service.workers.len()].clone();
        let (client_stream, server_stream) = tokio::io::duplex(buffer_bytes);
        let serve = worker.serve_on_port(port, server_stream, "client:1".into());
        self.spawn(TaskClass::Current, serve.boxed());
        Some(client_stream)
    }

    fn observe_request(&self, method: Method, key: &str) {
        tracing::trace!(?method, key, "store request");
        let is_match = |breakpoint: &mut Breakpoint| {
            breakpoint.method == method && key.contains(breakpoint.key_contains)
        };
        if let Some(breakpoint) = self.breakpoint.lock().take_if(is_match) {
            self.scheduler.pause_after(self.group, breakpoint.poll_count, breakpoint.listener);
        }
    }
}

impl Executor for Process {
    fn spawn(&self, _class: TaskClass, future: BoxFuture<'static, ()>) {
        self.scheduler.spawn(self.group, future);
    }
}

#[async_trait]
impl Backend for Process {
    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        self.observe_request(Method::Get, key);
        let result = self.link.client.get(key).await;
        self.link.delay_reply(key).await;
        result
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        self.observe_request(Method::Get, key);
        self.link.client.get_range(key, range).await
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        self.observe_request(Method::Head, key);
        self.link.client.head(key).await
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        self.observe_request(Method::Put, key);
        self.monitor.record_upload(key, &upload.bytes, self.is_replaced.load(Ordering::Relaxed));
        let probability = self.link.get_faults(key).empty_manifest_probability;
        let empty_upload = self.link.random.lock().draw_flag(probability).then(|| {
            record_probe("fault.store_empty_write");
            Upload::new(Bytes::new())
        });
        let result =
            self.link.client.put(key, empty_upload.as_ref().unwrap_or(upload), condition).await;
        self.link.delay_reply(key).await;
        result
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        self.observe_request(Method::List, prefix);
        self.link.client.list(prefix, start).await
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        keys.iter().for_each(|key| self.observe_request(Method::Delete, key));
        self.link.client.delete(keys).await
    }

    fn get_clock_sample(&self) -> Option<tierkv_store::ClockSample> {
        self.link.client.get_clock_sample()
    }
}
