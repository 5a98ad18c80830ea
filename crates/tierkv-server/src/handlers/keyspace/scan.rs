//! `SCAN`.

use std::sync::Arc;
use std::time::Duration;

use tierkv_commands::scan_cursor::encode_cursor;
use tierkv_commands::{Protocol, ReplyWriter, ScanOptions, write_scan_header};
use tierkv_format::key::get_position_slot;
use tierkv_format::{Position, Record};
use tokio::time::Instant;

use super::filter::KeyFilter;
use super::page::{PageRequest, read_owned_page};
use super::{MAX_PAGE_BYTES, MOVE_PENDING_ERROR, find_local_namespace};
use crate::connection::OperationResult;
use crate::failure::Failure;
use crate::worker::Worker;

/// A page costs store requests, so it is much larger than the 10 keys of Redis.
const DEFAULT_PAGE_BYTES: usize = 1 << 20;
const MIN_PAGE_BYTES: usize = 64 << 10;
/// Converts `COUNT` to bytes.
const ASSUMED_RECORD_BYTES: usize = 256;
/// After this time, `SCAN` returns instead of continuing in the next namespace.
const CONTINUATION_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct RenderedKeys {
    pub elements: Vec<u8>,
    pub key_count: usize,
    /// The size of all records, also of those that did not match.
    pub record_bytes: usize,
}

pub(super) fn get_page_bytes(options: &ScanOptions) -> usize {
    options.count.map_or(DEFAULT_PAGE_BYTES, |count| {
        count.saturating_mul(ASSUMED_RECORD_BYTES).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES)
    })
}

pub(super) fn render_keys(
    records: &[Record],
    filter: &KeyFilter,
    protocol: Protocol,
) -> RenderedKeys {
    let mut keys = RenderedKeys::default();
    for record in records {
        keys.record_bytes += record.get_length();
        if filter.matches_record(record) {
            ReplyWriter::new(&mut keys.elements, protocol).write_bulk(record.get_key().bytes);
            keys.key_count += 1;
        }
    }
    keys
}

/// Reads a page in a cluster that has one node.
pub(super) async fn scan_keys(
    worker: Arc<Worker>,
    protocol: Protocol,
    filter: Arc<KeyFilter>,
    first_position: Position,
) -> OperationResult {
    let (server, start_time) = (&worker.server, Instant::now());
    let (slot_map, hold_deadline) =
        (server.slot_map, start_time + server.config.hold_timeout.get());
    let mut byte_limit = get_page_bytes(&filter.options);
    let render = move |records: &[Record]| render_keys(records, &filter, protocol);
    let first_namespace = slot_map.get_namespace(get_position_slot(first_position));
    let (mut pages, mut next_position) = (Vec::new(), None);
    for namespace in first_namespace..slot_map.get_namespace_count() {
        let guard = find_local_namespace(&worker, namespace, hold_deadline).await?;
        let start = first_position.max(*slot_map.get_positions(namespace).start());
        if !pages.is_empty() && (byte_limit == 0 || start_time.elapsed() > CONTINUATION_TIME) {
            next_position = Some(start);
            break;
        }
        let request = PageRequest { start, byte_limit };
        let (keys, next) = match read_owned_page(&worker, &guard, request, render.clone()).await {
            // A redirect cannot name a slot here.
            Err(Failure::Redirect(_)) => return Err(Failure::unavailable(MOVE_PENDING_ERROR)),
            result => result?,
        };
        (byte_limit, next_position) = (byte_limit.saturating_sub(keys.record_bytes), next);
        pages.push(keys);
        if next.is_some() {
            break;
        }
    }
    let next_cursor = next_position.map_or(0, encode_cursor);
    let (mut reply, key_count) = (Vec::new(), pages.iter().map(|keys| keys.key_count).sum());
    write_scan_header(&mut ReplyWriter::new(&mut reply, protocol), next_cursor, key_count);
    pages.iter().for_each(|keys| reply.extend_from_slice(&keys.elements));
    Ok(reply)
}
