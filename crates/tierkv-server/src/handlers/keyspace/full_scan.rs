//! `DBSIZE` and `KEYS`, which read every record.

use std::sync::Arc;

use futures::future::try_join_all;
use tierkv_cluster::NamespaceGuard;
use tierkv_commands::{CommandId, MAX_REPLY_BYTES, Protocol, ReplyWriter};
use tierkv_format::Record;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::{Instant, timeout};

use super::filter::KeyFilter;
use super::page::{PageRequest, read_owned_page};
use super::scan::{RenderedKeys, render_keys};
use super::{MAX_PAGE_BYTES, MOVE_PENDING_ERROR, find_local_namespace};
use crate::connection::OperationResult;
use crate::failure::Failure;
use crate::handlers::read::get_max_reply_bytes;
use crate::worker::Worker;

/// A full scan returns an error beyond this many bytes on the node.
pub(super) const MAX_SCANNED_BYTES: u64 = 256 << 20;
const SIZE_ERROR: &str =
    "this node holds too much data for DBSIZE and KEYS; use SCAN or INFO keyspace";
const TIMEOUT_ERROR: &str =
    "reading all keys took longer than read_timeout; use SCAN or INFO keyspace";

fn summarize_page(records: &[Record], filter: &KeyFilter) -> RenderedKeys {
    if filter.command_id == CommandId::Keys {
        return render_keys(records, filter, Protocol::Resp2);
    }
    let key_count = records.iter().filter(|record| filter.matches_record(record)).count();
    RenderedKeys { key_count, ..RenderedKeys::default() }
}

/// Reads all keys of a cluster that has one node.
pub(super) async fn scan_single_node(
    worker: Arc<Worker>,
    filter: Arc<KeyFilter>,
) -> OperationResult {
    let (deadline, mut guards) =
        (Instant::now() + worker.server.config.hold_timeout.get(), Vec::new());
    for namespace in 0..worker.server.slot_map.get_namespace_count() {
        match find_local_namespace(&worker, namespace, deadline).await {
            Err(_) if is_bug_planted("direct_count_skips_namespace") => {}
            result => guards.push(result?),
        }
    }
    scan_namespaces(&worker, &guards, MAX_SCANNED_BYTES, filter).await
}

pub(super) async fn scan_namespaces(
    worker: &Worker,
    guards: &[NamespaceGuard],
    byte_limit: u64,
    filter: Arc<KeyFilter>,
) -> OperationResult {
    let table_bytes = guards.iter().map(|guard| guard.get_namespace().get_statistics().table_bytes);
    if table_bytes.sum::<u64>() > byte_limit {
        return Err(Failure::Invalid(SIZE_ERROR.into()));
    }
    // An entry node joins the replies of all namespaces, so each gets an equal share of the limit.
    let (filter, memory) = (&filter, &worker.server.client_memory);
    let max_reply_bytes = get_max_reply_bytes(memory).min(MAX_REPLY_BYTES)
        / worker.server.slot_map.get_namespace_count() as usize;
    let scans = guards.iter().map(|guard| async move {
        let positions = worker.server.slot_map.get_positions(guard.get_namespace().get_id());
        let mut reservation = memory.force_reserve(0);
        let (mut keys, mut next) = (RenderedKeys::default(), Some(*positions.start()));
        while let Some(start) = next {
            let request = PageRequest { start, byte_limit: MAX_PAGE_BYTES / 2 };
            let filter = filter.clone();
            let summarize = move |records: &[Record]| summarize_page(records, &filter);
            let (page, next_start) = read_owned_page(worker, guard, request, summarize).await?;
            if keys.elements.len() + page.elements.len() > max_reply_bytes {
                return Err(Failure::Invalid(format!(
                    "the matching keys of one namespace exceed {max_reply_bytes} bytes; use SCAN"
                )));
            }
            reservation.force_grow(page.elements.len());
            keys.elements.extend(page.elements);
            (keys.key_count, next) = (keys.key_count + page.key_count, next_start);
        }
        Ok((keys, reservation))
    });
    let results = match timeout(worker.server.config.read_timeout.get(), try_join_all(scans)).await
    {
        Err(_) => return Err(Failure::unavailable(TIMEOUT_ERROR)),
        // A redirect cannot name a slot here.
        Ok(Err(Failure::Redirect(_))) => return Err(Failure::unavailable(MOVE_PENDING_ERROR)),
        Ok(result) => result?,
    };
    let mut reply = Vec::new();
    // These types have the same encoding in both protocols.
    let mut writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
    let key_count: usize = results.iter().map(|(keys, _)| keys.key_count).sum();
    match filter.command_id {
        CommandId::Keys => writer.write_array_header(key_count),
        _ => writer.write_integer(key_count as i64),
    }
    results.into_iter().for_each(|(keys, _)| reply.extend(keys.elements));
    Ok(reply)
}
