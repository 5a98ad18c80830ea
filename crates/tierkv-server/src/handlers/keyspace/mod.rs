//! Commands that a client sends to every node of its slot map: `SCAN`, `DBSIZE`, `FLUSHALL` and
//! `FLUSHDB`. Their combined result is complete, or one of them fails, also if namespaces move or
//! the map is stale. See `journal/keyspace-commands.md`.
//!
//! They run alone on their connection, after the earlier commands and before the later ones.

mod count;
mod cursor;
mod detached_clients;
mod flush;
mod page;
mod scan;
mod single_namespace;

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::{ClientSlotMap, NamespaceGuard, Route};
use tierkv_commands::{Protocol, ScanOptions};
use tierkv_format::NamespaceId;
use tokio::time::{Instant, sleep};

use self::cursor::Cursor;
pub(crate) use self::detached_clients::DetachedClients;
pub(super) use self::single_namespace::parse_scan_start;
use super::library::Library;
use super::{Flow, HandlerResult, Refusal, Session};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

const MAX_PAGE_BYTES: usize = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MOVE_PENDING_ERROR: &str = "namespaces are moving between nodes; start again on all nodes";
const STALE_MAP_ERROR: &str = "a node has joined since this connection opened, so the client's slot \
    map may lack it; connect a new client";
const RELOAD_REQUEST: &str = "CLUSTERDOWN a node has joined since this connection opened; reload the slot map and start again";

impl Session {
    /// Starts `create_operation` once the earlier commands are answered.
    pub(super) fn start_behind_barrier<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        request: &Request<'_>,
        create_operation: impl FnOnce(Arc<Worker>, Protocol) -> F,
    ) -> Flow {
        if !self.replies.is_empty() {
            return Flow::Blocked;
        }
        // The operation may wait for a planned move, which waits for the guards.
        self.router.release_guards();
        self.is_behind_barrier = true;
        let operation = create_operation(self.worker.clone(), self.protocol);
        let label = CommandLabel::new(request, None);
        self.replies.push_operation(label, Cost::default(), operation);
        Flow::Started
    }

    /// Advances `client_map` for a client that has reloaded its map, or that does so on the
    /// returned error.
    fn update_client_map(&mut self) -> HandlerResult<()> {
        let support = self.worker.server.cluster.get_client_support();
        if self.library.reloads_after_cluster_down() {
            // It reconnects after each reload, so distrusting new connections would exhaust its retries.
            self.client_map.version = self.client_map.version.max(self.initial_client_map.version);
        }
        if !support.may_lack_an_owner(self.client_map.version) {
            return Ok(());
        }
        if self.library.reloads_after_cluster_down() {
            self.client_map = support.get_current_client_map();
            return Err(Refusal::Fixed(RELOAD_REQUEST));
        }
        let mut namespaces = 0..self.worker.server.slot_map.get_namespace_count();
        if self.library.reloads_periodically()
            && !namespaces.any(|namespace| support.has_owner_changed_recently(namespace))
        {
            self.client_map = support.get_current_client_map();
        }
        Ok(())
    }

    /// Returns `None` for a connection that shows no sign of a slot map, such as that of `valkey-cli`.
    fn get_client_map(&self) -> Option<ClientSlotMap> {
        let mut map = self.client_map;
        if self.library.reloads_after_cluster_down() {
            map.load_time = map.load_time.max(self.initial_client_map.load_time);
        }
        (self.library != Library::Unnamed || self.has_sent_cluster_command).then_some(map)
    }

    fn get_scan_client_map(&self, is_first_page: bool) -> ClientSlotMap {
        let server = &self.worker.server;
        if self.library.tracks_scanned_slots() {
            server.cluster.get_client_support().get_current_client_map()
        } else if is_first_page && self.library.detaches_after_start() {
            let topology = server.cluster.get_topology();
            let version =
                server.detached_clients.lock().find_stale_version(&self.peer_address, &topology);
            ClientSlotMap { version: version.unwrap_or(self.client_map.version), ..self.client_map }
        } else {
            self.client_map
        }
    }

    /// Called when the connection closes.
    pub(super) fn record_detached_client(&self) {
        let server = &self.worker.server;
        let has_just_started = self
            .introspection_sequence
            .is_some_and(|sequence| sequence + 1 == self.replies.get_next_sequence());
        if self.library.detaches_after_start() && has_just_started {
            let topology = server.cluster.get_topology();
            server.detached_clients.lock().record_client(
                &self.peer_address,
                &topology,
                self.client_map.version,
            );
        }
    }

    pub(super) fn start_scan(&mut self, request: &Request<'_>) -> HandlerResult {
        let options = ScanOptions::parse(request.arguments)?;
        let cursor = if options.cursor == 0 {
            self.update_client_map()?;
            None
        } else {
            Some(Cursor::from_number(options.cursor).ok_or(Refusal::Fixed("ERR invalid cursor"))?)
        };
        let client_map = self.get_scan_client_map(cursor.is_none());
        Ok(self.start_behind_barrier(request, |worker, protocol| {
            scan::scan_keys(worker, protocol, Arc::new(options), cursor, client_map)
        }))
    }

    pub(super) fn start_key_count(&mut self, request: &Request<'_>) -> HandlerResult {
        self.update_client_map()?;
        let client_map = self.get_client_map();
        Ok(self.start_behind_barrier(request, |worker, _| count::count_keys(worker, client_map)))
    }
}

fn create_silent_node_error(node_id: String) -> Failure {
    Failure::unavailable(&format!("node {node_id} does not answer, so a scan could miss keys"))
}

/// Returns the guard of `namespace`, or `None` if another node owns it. A namespace without an owner
/// is an error, because skipping it would make a cluster-wide result silently incomplete.
async fn find_local_namespace(
    worker: &Worker,
    namespace: NamespaceId,
    deadline: Instant,
) -> Result<Option<NamespaceGuard>, Failure> {
    loop {
        // `wait_for_route` would name a successor that does not own the namespace yet.
        match worker.routes.get_route(namespace) {
            Route::Local(guard) => return Ok(Some(guard)),
            Route::Moved(_) => return Ok(None),
            _ if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            _ => return Err(Failure::unavailable(&format!("namespace {namespace} has no owner"))),
        }
    }
}

/// Returns this node's namespaces, if the client's other nodes have exactly the remaining ones.
async fn find_stable_namespaces(
    worker: &Worker,
    client_map: Option<ClientSlotMap>,
) -> Result<Vec<NamespaceGuard>, Failure> {
    let support = worker.server.cluster.get_client_support();
    let deadline = Instant::now() + worker.server.config.hold_timeout.get();
    // Waiting for the move would be wrong: the client may have asked the other node before it.
    if support.is_move_pending() {
        return Err(Failure::unavailable(MOVE_PENDING_ERROR));
    }
    let mut guards = Vec::new();
    for namespace in 0..worker.server.slot_map.get_namespace_count() {
        guards.extend(find_local_namespace(worker, namespace, deadline).await?);
    }
    if let Some(map) = client_map
        && (!support.confirm_client_map(map).await.map_err(create_silent_node_error)?
            || support.may_lack_an_owner(map.version))
    {
        return Err(Failure::unavailable(STALE_MAP_ERROR));
    }
    Ok(guards)
}
