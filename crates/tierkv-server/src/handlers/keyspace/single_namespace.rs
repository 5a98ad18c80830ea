//! `SCAN`, `KEYS` and `DBSIZE` of one namespace, which the non-cluster endpoint sends to its owner.
//!
//! The cursor is only a position, so any node can continue a scan, and no key is listed twice.

use std::sync::Arc;

use tierkv_cluster::{NamespaceGuard, Route};
use tierkv_commands::scan_cursor::encode_cursor;
use tierkv_commands::{CommandId, Protocol, ReplyWriter, write_scan_header};
use tierkv_format::{Position, Record};
use tierkv_runtime::instrument::is_bug_planted;

use super::filter::KeyFilter;
use super::full_scan::{MAX_SCANNED_BYTES, scan_namespaces};
use super::page::{PageRequest, read_owned_page};
use super::scan::{get_page_bytes, render_keys};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::Failure;
use crate::handlers::{Flow, Refusal, Session, route_request};
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

impl Session {
    pub(in crate::handlers) fn start_namespace_command(
        &mut self,
        request: &Request<'_>,
        slot: u16,
    ) -> Flow {
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return flow,
        };
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let (filter, label) = (self.create_key_filter(request), CommandLabel::new(request, None));
        self.replies.push_operation(label, Cost::default(), async move {
            let convert_refusal = |refusal: Refusal| Failure::Invalid(refusal.to_string());
            let filter = filter.map_err(convert_refusal)?;
            if filter.command_id == CommandId::Scan {
                let start = filter.get_start_position().map_err(convert_refusal)?;
                return scan_page(&worker, &guard, protocol, filter, start).await;
            }
            // Each namespace gets a share of the node's limit, with room for skew.
            let owned_count = worker.server.cluster.list_owned_namespaces().len() as u64;
            let byte_limit = MAX_SCANNED_BYTES / (owned_count / 4).max(1);
            scan_namespaces(&worker, &[guard], byte_limit, filter).await
        });
        Flow::Started
    }
}

async fn scan_page(
    worker: &Worker,
    guard: &NamespaceGuard,
    protocol: Protocol,
    filter: Arc<KeyFilter>,
    start: Position,
) -> OperationResult {
    let request = PageRequest { start, byte_limit: get_page_bytes(&filter.options) };
    let render = move |records: &[Record]| render_keys(records, &filter, protocol);
    let (keys, next) = match read_owned_page(worker, guard, request, render).await {
        Err(_) if is_bug_planted("scan_skips_failed_page") => Default::default(),
        Ok((keys, _)) if is_bug_planted("scan_reads_one_page_per_namespace") => (keys, None),
        result => result?,
    };
    let positions = worker.server.slot_map.get_positions(guard.get_namespace().get_id());
    let next = next.or(positions.end().checked_add(1));
    let is_next_namespace_local =
        || matches!(worker.routes.get_route(guard.get_namespace().get_id() + 1), Route::Local(_));
    let next = next.filter(|next| {
        !is_bug_planted("scan_ends_at_other_owner")
            || positions.contains(next)
            || is_next_namespace_local()
    });
    let (cursor, mut reply) = (next.map_or(0, encode_cursor), Vec::new());
    write_scan_header(&mut ReplyWriter::new(&mut reply, protocol), cursor, keys.key_count);
    reply.extend_from_slice(&keys.elements);
    Ok(reply)
}
