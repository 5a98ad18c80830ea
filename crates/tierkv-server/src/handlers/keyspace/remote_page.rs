//! Gets a page of another node's namespace from its owner, which alone knows what is visible and expired.

use std::sync::Arc;

use bytes::Bytes;
use tierkv_commands::{OwnedArguments, Protocol, ReplyWriter, parse_integer};
use tierkv_format::Position;
use tierkv_format::key::get_position_slot;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;
use super::cursor::Cursor;
use super::page::Page;
use super::scan::RenderedKeys;
use super::single_namespace::create_cursor;
use crate::connection::{split_header, take_reply};
use crate::failure::Failure;
use crate::link::{ForwardedCommand, Message, Outcome};
use crate::worker::Worker;

/// Reads from `start` with the options of the `SCAN` in `arguments`. It waits for an owner until `deadline`.
pub(super) async fn read_remote_page(
    worker: &Arc<Worker>,
    start: Position,
    arguments: &OwnedArguments,
    deadline: Instant,
) -> Result<Page<RenderedKeys>, Failure> {
    record_probe("server.remote_page_scanned");
    let (server, slot) = (&worker.server, get_position_slot(start));
    let (namespace, request) =
        (server.slot_map.get_namespace(slot), encode_request(start, arguments));
    loop {
        let epoch = server.links.get_epoch(namespace);
        let command = ForwardedCommand {
            slot: slot.into(),
            epoch,
            request: request.clone(),
            ..Default::default()
        };
        let message = Message { commands: vec![command], ..Message::default() };
        let link = worker.links.lock().find_link(worker, namespace);
        if let Some(link) = link
            && let Ok(response) = link.send_message(message).await
        {
            let result = &response.results[0];
            if result.outcome() == Outcome::Answered {
                let (keys, next) =
                    parse_page(&result.reply).ok_or_else(|| convert_error(&result.reply))?;
                let positions = server.slot_map.get_positions(namespace);
                return Ok((keys, next.filter(|next| positions.contains(next))));
            }
            server.links.record_epoch(namespace, result.epoch);
        }
        if server.links.get_epoch(namespace) == epoch {
            if Instant::now() >= deadline {
                return Err(Failure::unavailable(&format!(
                    "namespace {namespace} has no reachable owner"
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn encode_request(start: Position, arguments: &OwnedArguments) -> Bytes {
    let (mut request, arguments) = (Vec::new(), arguments.view());
    let cursor = if start == 0 { 0 } else { create_cursor(start).to_number() };
    let mut writer = ReplyWriter::new(&mut request, Protocol::Resp2);
    writer.write_array_header(arguments.len());
    writer.write_bulk(arguments.get(0));
    writer.write_bulk(cursor.to_string().as_bytes());
    arguments.skip(2).iter().for_each(|argument| writer.write_bulk(argument));
    request.into()
}

/// Returns `None` if `reply` is an error.
fn parse_page(reply: &[u8]) -> Option<Page<RenderedKeys>> {
    let mut body = reply.strip_prefix(b"*2\r\n")?;
    let cursor = parse_integer(split_header(take_reply(&mut body)).1.trim_ascii_end())?;
    let (key_count, elements) = split_header(body);
    let keys = RenderedKeys {
        elements: elements.into(),
        key_count: key_count? as usize,
        record_bytes: elements.len(),
    };
    Some((keys, Cursor::from_number(cursor as u64).map(|cursor| cursor.position)))
}

fn convert_error(reply: &[u8]) -> Failure {
    match String::from_utf8_lossy(reply.trim_ascii_end()).split_once(' ').unwrap_or_default() {
        ("-CORRUPT", reason) => Failure::Corrupt(reason.into()),
        ("-OOM", _) => Failure::ClientBuffersFull,
        (_, reason) => Failure::unavailable(reason),
    }
}
