//! `SCAN`.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::{ScanScope, SlotMapVersion};
use tierkv_commands::{OwnedArguments, Protocol, ReplyWriter, ScanOptions, write_scan_header};
use tierkv_format::Record;
use tierkv_format::key::get_position_slot;
use tokio::time::Instant;

use super::cursor::Cursor;
use super::page::{PageRequest, read_owned_page};
use super::remote_page::read_remote_page;
use super::{MAX_PAGE_BYTES, create_silent_node_error, find_local_namespace};
use crate::connection::OperationResult;
use crate::failure::Failure;
use crate::server::Server;
use crate::worker::Worker;

/// A page costs store requests, so it is much larger than the 10 keys of Redis.
const DEFAULT_PAGE_BYTES: usize = 1 << 20;
const MIN_PAGE_BYTES: usize = 64 << 10;
/// Converts `COUNT` to bytes.
const ASSUMED_RECORD_BYTES: usize = 256;
/// After this time, `SCAN` returns instead of continuing in the next namespace.
const CONTINUATION_TIME: Duration = Duration::from_millis(100);
const FOREIGN_CURSOR_ERROR: &str =
    "invalid cursor: it is from another node or from before a restart; start again on all nodes";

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
    options: &ScanOptions,
    protocol: Protocol,
) -> RenderedKeys {
    let mut keys = RenderedKeys::default();
    for record in records {
        keys.record_bytes += record.get_length();
        if options.matches_record(record.view()) {
            ReplyWriter::new(&mut keys.elements, protocol).write_bulk(record.get_key().bytes);
            keys.key_count += 1;
        }
    }
    keys
}

/// Returns the scope of the scan to which `cursor` belongs, and its [`Cursor::is_client_stale`].
async fn find_scope(
    server: &Server,
    cursor: Option<Cursor>,
    mut connection_version: SlotMapVersion,
) -> Result<(ScanScope, bool), Failure> {
    let support = server.cluster.get_client_support();
    let running_version =
        support.announce_scan(cursor.is_none()).await.map_err(create_silent_node_error)?;
    if cursor.is_none() && !support.confirm_client_maps().await.map_err(create_silent_node_error)? {
        connection_version = support.get_first_slot_map_version();
    }
    let (start_version, is_client_stale) = match cursor {
        // The client may have scanned other nodes at any time since the connection opened.
        None => {
            (running_version.min(connection_version), support.may_lack_an_owner(connection_version))
        }
        Some(cursor) => {
            let version = support.find_slot_map_version(cursor.version_tag, cursor.is_client_stale);
            (
                version.ok_or_else(|| Failure::Invalid(FOREIGN_CURSOR_ERROR.into()))?,
                cursor.is_client_stale,
            )
        }
    };
    let client_version = if is_client_stale { start_version } else { connection_version };
    Ok((ScanScope { client_version, start_version }, is_client_stale))
}

pub(super) async fn scan_keys(
    worker: Arc<Worker>,
    protocol: Protocol,
    arguments: OwnedArguments,
    options: Arc<ScanOptions>,
    cursor: Option<Cursor>,
    connection_version: SlotMapVersion,
) -> OperationResult {
    let (server, start_time) = (&worker.server, Instant::now());
    let (slot_map, hold_deadline) =
        (server.slot_map, start_time + server.config.hold_timeout.get());
    let (scope, is_client_stale) = find_scope(server, cursor, connection_version).await?;
    let mut byte_limit = get_page_bytes(&options);
    let render = move |records: &[Record]| render_keys(records, &options, protocol);
    let first_position = cursor.map_or(0, |cursor| cursor.position);
    let first_namespace = slot_map.get_namespace(get_position_slot(first_position));
    let (mut pages, mut next_position) = (Vec::new(), None);
    for namespace in first_namespace..slot_map.get_namespace_count() {
        let guard = find_local_namespace(&worker, namespace, hold_deadline).await?;
        if guard.is_none()
            && !server.cluster.get_client_support().is_in_scan_scope(scope, namespace)
        {
            continue;
        }
        let start = first_position.max(*slot_map.get_positions(namespace).start());
        if !pages.is_empty() && (byte_limit == 0 || start_time.elapsed() > CONTINUATION_TIME) {
            next_position = Some(start);
            break;
        }
        let request = PageRequest { start, byte_limit };
        let owned_page = match guard {
            Some(guard) => Some(read_owned_page(&worker, &guard, request, render.clone()).await),
            None => None,
        };
        let (keys, next) = match owned_page {
            None | Some(Err(Failure::Redirect(_))) => {
                read_remote_page(&worker, start, &arguments, hold_deadline).await?
            }
            Some(result) => result?,
        };
        (byte_limit, next_position) = (byte_limit.saturating_sub(keys.record_bytes), next);
        pages.push(keys);
        if next.is_some() {
            break;
        }
    }
    let version_tag = scope.start_version.get_tag();
    let next_cursor = next_position
        .map_or(0, |position| Cursor { position, version_tag, is_client_stale }.to_number());
    let (mut reply, key_count) = (Vec::new(), pages.iter().map(|keys| keys.key_count).sum());
    write_scan_header(&mut ReplyWriter::new(&mut reply, protocol), next_cursor, key_count);
    pages.iter().for_each(|keys| reply.extend_from_slice(&keys.elements));
    Ok(reply)
}
