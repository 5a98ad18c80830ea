//! Commands on all keys: `SCAN`, `KEYS`, `DBSIZE`, `FLUSHALL` and `FLUSHDB`. Each is complete or fails, also if
//! namespaces move. See `journal/keyspace-commands.md`.
//!
//! They run alone on their connection, after the earlier commands and before the later ones.

mod filter;
mod flush;
mod full_scan;
mod page;
mod scan;
mod single_namespace;

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::{NamespaceGuard, Route};
use tierkv_commands::Protocol;
use tierkv_format::NamespaceId;
use tierkv_format::key::get_position_slot;
use tokio::time::{Instant, sleep};

use super::{Flow, HandlerResult, Session, Wait};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

const MAX_PAGE_BYTES: usize = 8 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const MOVE_PENDING_ERROR: &str = "namespaces are moving between nodes";

impl Session {
    /// Starts `create_operation` once the earlier commands are answered.
    pub(super) fn start_behind_barrier<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        request: &Request<'_>,
        create_operation: impl FnOnce(Arc<Worker>, Protocol) -> F,
    ) -> Flow {
        if !self.replies.is_empty() {
            return Flow::Blocked(Wait::Replies);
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
        if self.has_direct_routing {
            return self.start_routed_scan(request);
        }
        self.require_single_node()?;
        let filter = self.create_key_filter(request)?;
        let start = filter.get_start_position()?;
        Ok(self.start_behind_barrier(request, |worker, protocol| {
            scan::scan_keys(worker, protocol, filter, start)
        }))
    }

    /// Answers like the endpoint if this node owns the cursor's slot, and else with `MOVED`.
    fn start_routed_scan(&mut self, request: &Request<'_>) -> HandlerResult {
        if !self.replies.is_empty() {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        let start = self.create_key_filter(request)?.get_start_position()?;
        let flow = self.start_namespace_command(request, get_position_slot(start));
        self.is_behind_barrier = matches!(flow, Flow::Started);
        Ok(flow)
    }

    pub(super) fn start_full_scan(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_single_node()?;
        let filter = self.create_key_filter(request)?;
        Ok(self
            .start_behind_barrier(request, |worker, _| full_scan::scan_single_node(worker, filter)))
    }
}

/// Returns the guard of `namespace`. It is an error if this node does not serve it by `deadline`.
async fn find_local_namespace(
    worker: &Worker,
    namespace: NamespaceId,
    deadline: Instant,
) -> Result<NamespaceGuard, Failure> {
    loop {
        // `wait_for_route` would name a successor that does not own the namespace yet.
        match worker.routes.get_route(namespace) {
            Route::Local(guard) => return Ok(guard),
            Route::Moved(_) => return Err(Failure::unavailable(MOVE_PENDING_ERROR)),
            _ if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            _ => return Err(Failure::unavailable(&format!("namespace {namespace} has no owner"))),
        }
    }
}
