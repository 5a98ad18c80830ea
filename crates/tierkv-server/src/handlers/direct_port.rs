//! What the direct port refuses. See `journal/write-routing.md`.
//!
//! The code of each refusal is `ERR`, because no library resends a command after it.

use tierkv_commands::{CommandId, Role};
use tierkv_runtime::instrument::is_bug_planted;

use super::{HandlerResult, Refusal, Session};
use crate::connection::Request;

impl Session {
    /// Refuses a write before it is routed, so that no client gets a redirect for it.
    #[inline]
    pub(super) fn check_direct_write(&self, request: &Request<'_>) -> HandlerResult<()> {
        let (command, config) = (request.command, &self.worker.server.config);
        let is_write = command.role == Role::Write
            || matches!(command.id, CommandId::FlushAll | CommandId::FlushDb);
        let user_setting = self.user.as_ref().and_then(|user| user.direct_writes);
        if !is_write
            || self.proxy.is_some()
            || self.has_direct_routing
            || user_setting.unwrap_or(config.direct_writes)
            || is_bug_planted("direct_port_routes_writes")
        {
            return Ok(());
        }
        Err(Refusal::Formatted(format!(
            "ERR the direct port refuses writes without direct_writes; use the endpoint at {}, or the \
             shard port",
            config.endpoint_address
        )))
    }

    /// Refuses `SCAN`, `KEYS` or `DBSIZE` if another node runs. A cluster client combines the replies of the
    /// nodes in its slot map, which can be stale.
    pub(super) fn require_single_node(&self) -> HandlerResult<()> {
        let server = &self.worker.server;
        if server.cluster.get_topology().nodes.iter().all(|node| node.is_local || !node.is_live)
            || is_bug_planted("direct_port_scans_beside_peers")
        {
            return Ok(());
        }
        Err(Refusal::Formatted(format!(
            "ERR the direct port refuses SCAN, KEYS and DBSIZE in a cluster of several nodes; use \
             the endpoint at {}, or the shard port",
            server.config.endpoint_address
        )))
    }
}
