//! `DBSIZE`.

use std::sync::Arc;

use futures::future::try_join_all;
use tierkv_cluster::NamespaceGuard;
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_format::Record;
use tokio::time::{Instant, timeout};

use super::page::{PageRequest, read_owned_page};
use super::{MAX_PAGE_BYTES, MOVE_PENDING_ERROR, find_local_namespace};
use crate::connection::OperationResult;
use crate::failure::Failure;
use crate::worker::Worker;

/// `DBSIZE` reads every record, and returns an error beyond this many bytes on the node.
pub(super) const MAX_COUNTED_BYTES: u64 = 256 << 20;
const SIZE_ERROR: &str =
    "this node holds too much data for an exact count; INFO keyspace has an estimate";
const TIMEOUT_ERROR: &str = "counting took longer than read_timeout; INFO keyspace has an estimate";

/// Counts all keys of a cluster that has one node.
pub(super) async fn count_keys(worker: Arc<Worker>) -> OperationResult {
    let (deadline, mut guards) =
        (Instant::now() + worker.server.config.hold_timeout.get(), Vec::new());
    for namespace in 0..worker.server.slot_map.get_namespace_count() {
        guards.push(find_local_namespace(&worker, namespace, deadline).await?);
    }
    count_namespace_keys(&worker, &guards, MAX_COUNTED_BYTES).await
}

pub(super) async fn count_namespace_keys(
    worker: &Worker,
    guards: &[NamespaceGuard],
    byte_limit: u64,
) -> OperationResult {
    let table_bytes = guards.iter().map(|guard| guard.get_namespace().get_statistics().table_bytes);
    if table_bytes.sum::<u64>() > byte_limit {
        return Err(Failure::Invalid(SIZE_ERROR.into()));
    }
    let counts = guards.iter().map(|guard| async move {
        let positions = worker.server.slot_map.get_positions(guard.get_namespace().get_id());
        let (mut key_count, mut next) = (0, Some(*positions.start()));
        while let Some(start) = next {
            let request = PageRequest { start, byte_limit: MAX_PAGE_BYTES / 2 };
            let page = read_owned_page(worker, guard, request, <[Record]>::len).await?;
            (key_count, next) = (key_count + page.0, page.1);
        }
        Ok(key_count)
    });
    let counts = match timeout(worker.server.config.read_timeout.get(), try_join_all(counts)).await
    {
        Err(_) => return Err(Failure::unavailable(TIMEOUT_ERROR)),
        // A redirect cannot name a slot here.
        Ok(Err(Failure::Redirect(_))) => return Err(Failure::unavailable(MOVE_PENDING_ERROR)),
        Ok(result) => result?,
    };
    let mut reply = Vec::new();
    ReplyWriter::new(&mut reply, Protocol::Resp2)
        .write_integer(counts.iter().sum::<usize>() as i64);
    Ok(reply)
}
