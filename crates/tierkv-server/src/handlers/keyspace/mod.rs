//! Commands that a client sends to every node of its slot map: `SCAN`, `DBSIZE`, `FLUSHALL` and
//! `FLUSHDB`. Their combined result is complete, or one of them fails, also if namespaces move or
//! the map is stale. See `journal/keyspace-commands.md`.
//!
//! They run alone on their connection, after the earlier commands and before the later ones.

mod count;
mod cursor;
mod flush;
mod page;
mod remote_page;
mod scan;
mod single_namespace;

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::{NamespaceGuard, Route, SlotMapVersion};
use tierkv_commands::{Protocol, ScanOptions};
use tierkv_format::NamespaceId;
use tokio::time::{Instant, sleep};

use self::cursor::Cursor;
pub(super) use self::single_namespace::parse_scan_start;
use super::{Flow, HandlerResult, Refusal, Session};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

const MAX_PAGE_BYTES: usize = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MOVE_PENDING_ERROR: &str = "namespaces are moving between nodes; start again on all nodes";
const STALE_MAP_ERROR: &str = "slots may have moved since the client loaded its slot map, so a sum over \
    its nodes could be wrong; send DBSIZE to the non-cluster endpoint";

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

    pub(super) fn start_scan(&mut self, request: &Request<'_>) -> HandlerResult {
        let options = ScanOptions::parse(request.arguments)?;
        let cursor = match options.cursor {
            0 => None,
            number => {
                Some(Cursor::from_number(number).ok_or(Refusal::Fixed("ERR invalid cursor"))?)
            }
        };
        let (version, arguments) = (self.slot_map_version, request.arguments.to_owned_arguments());
        Ok(self.start_behind_barrier(request, |worker, protocol| {
            scan::scan_keys(worker, protocol, arguments, Arc::new(options), cursor, version)
        }))
    }

    pub(super) fn start_key_count(&mut self, request: &Request<'_>) -> HandlerResult {
        let version = self.slot_map_version;
        Ok(self.start_behind_barrier(request, |worker, _| count::count_keys(worker, version)))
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
    connection_version: SlotMapVersion,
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
    let has_all_namespaces =
        guards.len() == usize::from(worker.server.slot_map.get_namespace_count());
    if has_all_namespaces && support.is_map_settled() {
        return Ok(guards);
    } else if !support.confirm_client_maps().await.map_err(create_silent_node_error)?
        || support.get_slot_map_version() != connection_version
    {
        return Err(Failure::unavailable(STALE_MAP_ERROR));
    }
    Ok(guards)
}
