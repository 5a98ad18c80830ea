//! `PREFETCH` and `TIERKV WARM`.

use std::time::Duration;

use smallvec::SmallVec;
use tierkv_commands::ReplyWriter;
use tierkv_engine::EngineError;
use tierkv_format::Position;
use tierkv_format::key::get_position_slot;
use tokio::time::timeout;

use super::{
    Flow, HandlerResult, Refusal, Session, Wait, get_common_slot, route_read, route_request,
};
use crate::connection::{Cost, ReleaseCondition, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::security::UserRole;

const WARM_TIMEOUT: Duration = Duration::from_secs(120);

impl Session {
    /// `PREFETCH key [key ...]`. The reply says nothing about the data, so it needs no confirmation.
    pub(super) fn start_prefetch(&mut self, request: &Request<'_>) -> HandlerResult {
        let slot = get_common_slot(request)?;
        let namespace = match route_read(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.get_namespace(),
            Err(flow) => return Ok(flow),
        };
        let (server, label) = (&self.worker.server, CommandLabel::new(request, Some(slot)));
        let (cache_guard, now_ms) =
            (server.engine.get_row_cache().pin(), namespace.get_observed_time_ms());
        let mut keys: SmallVec<[_; 4]> = request.hash_keys(server.key_hasher).collect();
        keys.retain(|key| namespace.read_cached(&cache_guard, *key, now_ms).is_none());
        if keys.is_empty() || namespace.try_prefetch(&keys) {
            self.replies.get_writer(self.protocol).write_ok();
            self.replies.push_rendered(label, ReleaseCondition::Immediate);
        } else {
            self.replies
                .push_failure(label, Failure::unavailable("too many keys wait to be prefetched"));
        }
        Ok(Flow::Started)
    }

    /// `TIERKV WARM cursor prefix`. Replies with the next cursor, or 0, and the rows and bytes loaded.
    pub(super) fn start_prefix_warming(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Write, "tierkv|warm")?;
        let cursor: Position = (str::from_utf8(request.arguments.get(2)).ok())
            .and_then(|text| text.parse().ok())
            .ok_or(Refusal::Fixed("ERR invalid cursor"))?;
        if self.worker.server.engine.get_tree_context().disk_cache.get_usage().capacity_bytes == 0 {
            return Err(Refusal::Fixed("ERR this node has no SSD cache"));
        } else if !self.replies.is_empty() {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        let slot = get_position_slot(cursor);
        let namespace = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.get_namespace().clone(),
            Err(flow) => return Ok(flow),
        };
        let (worker, protocol, prefix) =
            (self.worker.clone(), self.protocol, request.arguments.get(3).to_vec());
        let cost = Cost { request_bytes: prefix.len(), read_count: 0 };
        let operation = async move {
            let id = namespace.get_id();
            let range = match timeout(WARM_TIMEOUT, namespace.warm_prefix(&prefix, cursor)).await {
                Ok(Ok(range)) => range,
                Ok(Err(EngineError::Fenced)) => {
                    return Err(Failure::Redirect(worker.find_redirect(id).await));
                }
                Ok(Err(error)) => return Err(Failure::unavailable(&error.to_string())),
                Err(_) => {
                    return Err(Failure::unavailable("the store is too slow; repeat this cursor"));
                }
            };
            let next_namespace_cursor =
                worker.server.slot_map.get_positions(id).end().wrapping_add(1);
            let mut reply = Vec::new();
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            writer.write_array_header(3);
            writer.write_bulk(range.next.unwrap_or(next_namespace_cursor).to_string().as_bytes());
            writer.write_integer(range.row_count as i64);
            writer.write_integer(range.row_bytes as i64);
            Ok(reply)
        };
        // The metrics count it as no read.
        let (label, condition) =
            (CommandLabel::new(request, Some(slot)), ReleaseCondition::Immediate);
        self.replies.push_operation_with_condition(label, condition, cost, operation);
        Ok(Flow::Started)
    }
}
