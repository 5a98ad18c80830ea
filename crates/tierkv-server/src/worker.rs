//! The state that the connections of one thread share, and the asynchronous steps of their commands.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cluster::{ConfirmError, Confirmation, NamespaceGuard, Route};
use tierkv_engine::{ReadError, TreeError, WriteError};
use tierkv_format::NamespaceId;
use tierkv_runtime::Task;
use tierkv_runtime::instrument::record_probe;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use crate::buffer_pool::BufferPool;
use crate::connection::{
    CachedLink, Commit, Connection, HedgePolicy, Part, PlainTransport, PollMonitor, ReadScheduler,
    SpareStream, ThroughputWindow, Transport, WriteScheduler,
};
use crate::failure::{Failure, Redirect};
use crate::handlers::ReplicaRounds;
use crate::link::LinkTable;
use crate::monitoring::WorkerMetrics;
use crate::pipeline::SpareStorage;
use crate::server::{CONNECTION_LIMIT_REPLY, Server};

/// A thread warns of abandoned writes at most once in this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The listener that accepted a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Port {
    /// The direct port, which serves this node's slots and redirects for the others.
    Cluster,
    /// The non-cluster endpoint, which forwards each command to its owner.
    Proxy,
    /// Forwards like `Proxy`, and shows cluster clients one shard at `shard_address`.
    Shard,
}

/// Only one thread writes to a worker's locks and reference counts, apart from a metrics scrape.
#[repr(align(128))]
pub struct Worker {
    pub(crate) server: Arc<Server>,
    pub(crate) routes: tierkv_cluster::Worker,
    pub(crate) metrics: Arc<Mutex<WorkerMetrics>>,
    pub(crate) read_scheduler: ReadScheduler,
    pub(crate) write_scheduler: WriteScheduler,
    /// The requests that wait for a commit, in bytes.
    pub(crate) commit_window: Mutex<ThroughputWindow>,
    pub(crate) buffer_pool: Arc<BufferPool>,
    pub(crate) poll_monitor: PollMonitor,
    /// By namespace.
    pub(crate) cached_links: Mutex<Vec<Option<CachedLink>>>,
    pub(crate) links: Mutex<LinkTable>,
    pub(crate) hedge_policy: Mutex<HedgePolicy>,
    pub(crate) replica_rounds: ReplicaRounds,
    /// The executors own it, because it refers to this worker.
    pub(crate) spare_stream: Mutex<Weak<SpareStream>>,
    pub(crate) spare_storage: SpareStorage<Part>,
    pub(crate) _link_listener: Task<()>,
}

impl Worker {
    /// Serves `stream`, which counts as connected from this call, until it closes. The future is
    /// `Send` if the stream is.
    pub fn serve_connection(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        peer_address: String,
    ) -> impl Future<Output = ()> {
        self.serve_on_port(Port::Cluster, stream, peer_address)
    }

    /// Like [`Self::serve_connection`], for any port.
    pub fn serve_on_port(
        self: Arc<Self>,
        port: Port,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        peer_address: String,
    ) -> impl Future<Output = ()> {
        let connect_time = Instant::now();
        async move {
            match self.server.admit_connection() {
                Some(_permit) => {
                    self.run_connection(port, PlainTransport(stream), peer_address, connect_time)
                        .await
                }
                None => {
                    let timeout = self.server.config.authentication_timeout;
                    let refuse = stream.write_all(CONNECTION_LIMIT_REPLY);
                    let _ = tokio::time::timeout(timeout, refuse).await;
                }
            }
        }
    }

    /// Serves a connection that is already admitted.
    pub(crate) async fn run_connection(
        self: &Arc<Self>,
        port: Port,
        transport: impl Transport,
        peer_address: String,
        connect_time: Instant,
    ) {
        let _token = self.server.connections.token();
        Connection::new(self.clone(), port, transport, peer_address, connect_time).run().await;
    }

    /// Counts a connection that its client closed while a write was unanswered.
    #[cold]
    pub(crate) fn record_abandoned_connection(&self, peer_address: &str) {
        let (mut metrics, now) = (self.metrics.lock(), Instant::now());
        metrics.counters.abandoned_write_connections_total += 1;
        if metrics.abandoned_write_warning_time.is_none_or(|time| now >= time + WARNING_INTERVAL) {
            metrics.abandoned_write_warning_time = Some(now);
            drop(metrics);
            tracing::warn!(
                peer_address,
                write_timeout = ?self.server.config.write_timeout.get(),
                "a client closed its connection with an unanswered write; a retry without ONCE can \
                 apply twice, so set the client's timeout above write_timeout"
            );
        }
    }

    /// Holds a request until `deadline`, or until it can run here or go to a node that answers.
    pub(crate) async fn wait_for_route(&self, namespace: NamespaceId, deadline: Instant) -> Route {
        self.server
            .cluster
            .get_client_support()
            .wait_for_live_route(&self.routes, namespace, deadline)
            .await
    }

    /// Holds a request that this node could not finish until it knows where to send the client.
    pub(crate) async fn find_redirect(&self, namespace: NamespaceId) -> Redirect {
        self.find_redirect_since(namespace, Instant::now()).await
    }

    /// Is [`Self::find_redirect`] for a request whose wait since `start_time` counts against `hold_timeout`.
    pub(crate) async fn find_redirect_since(
        &self,
        namespace: NamespaceId,
        start_time: Instant,
    ) -> Redirect {
        record_probe("server.ownership_lost_during_request");
        let deadline = start_time + self.server.config.hold_timeout.get();
        // Boxed, so that this rare path does not enlarge the future of every request.
        match Box::pin(self.wait_for_route(namespace, deadline)).await {
            Route::Moved(peer) => Redirect::Moved(peer.address),
            Route::Local(_) | Route::Pending | Route::Unavailable(_) => Redirect::TryAgain,
        }
    }

    /// Waits for `confirmation` (R1) and for the namespace clock to be safe (R4). The request has
    /// waited since `start_time`, and `deadline` shortens `confirmation_timeout`.
    pub(crate) async fn wait_for_confirmation(
        &self,
        namespace: NamespaceId,
        confirmation: Confirmation,
        required_clock_ms: u64,
        start_time: Instant,
        deadline: Option<Instant>,
    ) -> Result<(), Failure> {
        let wait = confirmation.wait(required_clock_ms);
        let result = match deadline {
            Some(deadline) => {
                Box::pin(timeout_at(deadline, wait)).await.unwrap_or(Err(ConfirmError::Unavailable))
            }
            None => wait.await,
        };
        match result {
            Ok(()) => Ok(()),
            Err(error) => Err(self.convert_confirm_error(namespace, error, start_time).await),
        }
    }

    pub(crate) async fn convert_confirm_error(
        &self,
        namespace: NamespaceId,
        error: ConfirmError,
        start_time: Instant,
    ) -> Failure {
        match error {
            ConfirmError::NotOwner => {
                Failure::Redirect(self.find_redirect_since(namespace, start_time).await)
            }
            ConfirmError::Unavailable => Failure::unavailable(&error.to_string()),
        }
    }

    /// Confirms ownership with a round that starts now.
    pub(crate) async fn confirm_ownership(
        &self,
        guard: &NamespaceGuard,
        required_clock_ms: u64,
    ) -> Result<(), Failure> {
        let namespace = guard.get_namespace().get_id();
        self.wait_for_confirmation(
            namespace,
            guard.start_confirmation(),
            required_clock_ms,
            Instant::now(),
            None,
        )
        .await
    }

    pub(crate) async fn wait_for_commit(
        &self,
        guard: &NamespaceGuard,
        commit: Commit,
    ) -> Result<(), Failure> {
        let wait = guard.get_namespace().get_progress().wait_for_batch(commit.batch);
        let error = match timeout_at(commit.deadline, wait).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) if commit.has_own_write => error,
            Ok(Err(_)) => WriteError::NotOwner,
            Err(_) => return Err(Failure::for_commit_timeout(commit.has_own_write)),
        };
        Err(self.convert_write_error(guard, error, commit.deadline).await)
    }

    /// The time that the request has waited for its `commit_deadline` counts against `hold_timeout`.
    pub(crate) async fn convert_write_error(
        &self,
        guard: &NamespaceGuard,
        error: WriteError,
        commit_deadline: Instant,
    ) -> Failure {
        match error {
            WriteError::NotOwner => {
                let start_time = commit_deadline - self.server.config.write_timeout.get();
                Failure::Redirect(
                    self.find_redirect_since(guard.get_namespace().get_id(), start_time).await,
                )
            }
            WriteError::QueueFull => Failure::WriteQueueFull,
            WriteError::TooManyLargeValues => Failure::TooManyLargeValues,
            WriteError::ClientBuffersFull => Failure::ClientBuffersFull,
            WriteError::NoInterpreterMemory => Failure::NoInterpreterMemory,
            WriteError::Erased => Failure::Erased,
            WriteError::PossiblyErased => Failure::Corrupt(error.to_string()),
            WriteError::Read(error) => self.convert_read_error(guard, error).await,
            WriteError::Indeterminate => {
                Failure::Indeterminate("ownership was lost during the commit")
            }
            WriteError::NotJournaled => {
                Failure::Indeterminate("the delete applied, but the backup has not stored it")
            }
            WriteError::MissingWatch => {
                Failure::NoWatch("this connection is declared to watch, but has no WATCH")
            }
            WriteError::UsedId => Failure::UsedId,
            WriteError::ExpiredId => Failure::ExpiredId,
            WriteError::Source(error) if error != tierkv_engine::SourceError::FutureTime => {
                Failure::LostDeletes(error.to_string())
            }
            error => Failure::Invalid(error.to_string()),
        }
    }

    pub(crate) async fn convert_read_error(
        &self,
        guard: &NamespaceGuard,
        error: ReadError,
    ) -> Failure {
        match error {
            ReadError::NotOwner => {
                Failure::Redirect(self.find_redirect(guard.get_namespace().get_id()).await)
            }
            ReadError::Tree(TreeError::Unavailable(reason)) => Failure::Unavailable(reason.into()),
            // R3: the new owner may have collected the segment, or overwritten the damaged key.
            ReadError::Tree(TreeError::Missing { .. } | TreeError::Corrupt { .. }) => {
                record_probe("server.confirmation_after_unreadable_segment");
                let confirmation = self.confirm_ownership(guard, 0).await;
                confirmation.err().unwrap_or_else(|| Failure::Corrupt(error.to_string()))
            }
        }
    }
}
