//! Commands on all namespaces of this node: `SCAN`, `DBSIZE`, `FLUSHALL` and `FLUSHDB`.
//!
//! They run alone on their connection, after the earlier commands and before the later ones.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tierkv_cluster::{NamespaceGuard, Route};
use tierkv_commands::{CommandError, Protocol, ReplyWriter, ScanOptions, write_scan_header};
use tierkv_engine::ScanResult;
use tierkv_format::key::get_position_slot;
use tierkv_format::{NamespaceId, Position};
use tierkv_runtime::Placement;
use tokio::time::{Instant, timeout, timeout_at};

use super::write::{finish_write, wait_for_ticket};
use super::{Flow, HandlerResult, Refusal, Session, get_keyword};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// A page costs store requests, so it is much larger than the 10 keys of Redis.
const DEFAULT_PAGE_BYTES: usize = 1 << 20;
const MIN_PAGE_BYTES: usize = 64 << 10;
const MAX_PAGE_BYTES: usize = 8 << 20;
/// Converts `COUNT` to bytes.
const ASSUMED_RECORD_BYTES: usize = 256;
/// After this time, `SCAN` returns instead of continuing in the next namespace.
const SCAN_CONTINUATION_TIME: Duration = Duration::from_millis(100);
/// `DBSIZE` reads every record, and returns an error beyond this many bytes on the node.
const MAX_COUNTED_BYTES: u64 = 256 << 20;
const KEY_COUNT_ERROR: &str =
    "this node holds too much data for an exact count; INFO keyspace has an estimate";
const NAMESPACE_MOVED_ERROR: &str = "a namespace moved to another node; start again on all nodes";

impl Session {
    /// Starts `create_operation` once the earlier commands are answered.
    pub(super) fn start_behind_barrier<F: Future<Output = OperationResult> + Send + 'static>(
        &mut self,
        request: Request<'_>,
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

    pub(super) fn start_scan(&mut self, request: Request<'_>) -> HandlerResult {
        let options = ScanOptions::parse(request.arguments)?;
        Ok(self
            .start_behind_barrier(request, |worker, protocol| scan_keys(worker, options, protocol)))
    }

    pub(super) fn start_key_count(&mut self, request: Request<'_>) -> HandlerResult {
        Ok(self.start_behind_barrier(request, |worker, _| count_keys(worker)))
    }

    pub(super) fn start_flush(&mut self, request: Request<'_>) -> HandlerResult {
        let mode = get_keyword(request.arguments, 1);
        if !matches!((request.arguments.len(), &*mode), (1, _) | (2, "sync" | "async")) {
            return Err(CommandError::Syntax.into());
        } else if !self.worker.server.config.allow_flush {
            return Err(Refusal::Fixed(
                "ERR FLUSHALL and FLUSHDB need a node started with --allow-flush",
            ));
        }
        Ok(self.start_behind_barrier(request, |worker, _| delete_all_keys(worker)))
    }
}

/// Returns the guard of `namespace`, or `None` if another node owns it. A namespace without an owner
/// is an error, because skipping it would make a cluster-wide result silently incomplete.
async fn find_local_namespace(
    worker: &Worker,
    namespace: NamespaceId,
    deadline: Instant,
) -> Result<Option<NamespaceGuard>, Failure> {
    const POLL_INTERVAL: Duration = Duration::from_millis(20);
    loop {
        // `wait_for_route` would name a successor that does not own the namespace yet.
        match worker.routes.get_route(namespace) {
            Route::Local(guard) => return Ok(Some(guard)),
            Route::Moved(_) => return Ok(None),
            _ if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            _ => return Err(Failure::unavailable(&format!("namespace {namespace} has no owner"))),
        }
    }
}

async fn find_local_namespaces(worker: &Worker) -> Result<Vec<NamespaceGuard>, Failure> {
    let deadline = Instant::now() + worker.server.config.hold_timeout;
    let mut guards = Vec::new();
    for namespace in 0..worker.server.slot_map.get_namespace_count() {
        guards.extend(find_local_namespace(worker, namespace, deadline).await?);
    }
    Ok(guards)
}

/// A redirect cannot name a slot here, and a retry on this node would skip the lost namespace.
fn convert_redirect(failure: Failure) -> Failure {
    match failure {
        Failure::Redirect(_) => Failure::unavailable(NAMESPACE_MOVED_ERROR),
        failure => failure,
    }
}

/// Reads and confirms one page. Decoding runs on a background thread, away from point reads.
async fn read_page<T: Send + 'static>(
    worker: &Worker,
    guard: &NamespaceGuard,
    (cursor, byte_limit): (Position, usize),
    summarize: impl FnOnce(&ScanResult) -> T + Send + 'static,
) -> Result<(T, Option<Position>), Failure> {
    const MEMORY_PER_PAGE_BYTE: usize = 4;
    let server = &worker.server;
    let reserve = server.client_memory.reserve(MEMORY_PER_PAGE_BYTE * byte_limit);
    let _reservation = timeout(server.config.read_timeout, reserve)
        .await
        .map_err(|_| Failure::ClientBuffersFull)?;
    let namespace = guard.get_namespace().clone();
    let scan = server.env.spawn(Placement::Background, async move {
        let page = namespace.scan(cursor, byte_limit).await?;
        Ok((summarize(&page), page.next, page.required_clock_ms))
    });
    let (summary, next, required_clock_ms) = match scan.await {
        Ok(page) => page,
        Err(error) => return Err(convert_redirect(worker.convert_read_error(guard, error).await)),
    };
    worker.confirm_ownership(guard, required_clock_ms).await.map_err(convert_redirect)?;
    Ok((summary, next))
}

async fn scan_keys(
    worker: Arc<Worker>,
    options: ScanOptions,
    protocol: Protocol,
) -> OperationResult {
    let (slot_map, start_time) = (worker.server.slot_map, Instant::now());
    let hold_deadline = start_time + worker.server.config.hold_timeout;
    let mut remaining_bytes = options.count.map_or(DEFAULT_PAGE_BYTES, |count| {
        count.saturating_mul(ASSUMED_RECORD_BYTES).clamp(MIN_PAGE_BYTES, MAX_PAGE_BYTES)
    });
    let (options, mut elements, mut key_count) = (Arc::new(options), Vec::new(), 0);
    let first_namespace = slot_map.get_namespace(get_position_slot(options.cursor));
    let (mut next_cursor, mut has_read) = (0, false);
    for namespace in first_namespace..slot_map.get_namespace_count() {
        let cursor = options.cursor.max(*slot_map.get_positions(namespace).start());
        let Some(guard) = find_local_namespace(&worker, namespace, hold_deadline).await? else {
            // A cursor always points into a namespace that this node owned.
            if options.cursor != 0 && namespace == first_namespace {
                return Err(Failure::unavailable(NAMESPACE_MOVED_ERROR));
            }
            continue;
        };
        if has_read && (remaining_bytes == 0 || start_time.elapsed() > SCAN_CONTINUATION_TIME) {
            next_cursor = cursor;
            break;
        }
        let options = options.clone();
        let render_keys = move |page: &ScanResult| {
            let (mut rendered, mut match_count, mut byte_count) = (Vec::new(), 0, 0);
            for record in &page.records {
                byte_count += record.as_bytes().len();
                if options.matches_record(record.view()) {
                    ReplyWriter::new(&mut rendered, protocol).write_bulk(record.get_key().bytes);
                    match_count += 1;
                }
            }
            (rendered, match_count, byte_count)
        };
        let ((rendered, match_count, byte_count), next) =
            read_page(&worker, &guard, (cursor, remaining_bytes), render_keys).await?;
        elements.extend_from_slice(&rendered);
        key_count += match_count;
        (remaining_bytes, has_read) = (remaining_bytes.saturating_sub(byte_count), true);
        if let Some(next) = next {
            next_cursor = next;
            break;
        }
    }
    let mut reply = Vec::with_capacity(elements.len() + 64);
    write_scan_header(&mut ReplyWriter::new(&mut reply, protocol), next_cursor, key_count);
    reply.extend_from_slice(&elements);
    Ok(reply)
}

async fn count_keys(worker: Arc<Worker>) -> OperationResult {
    let too_much_data = || Failure::Invalid(KEY_COUNT_ERROR.into());
    let guards = find_local_namespaces(&worker).await?;
    let table_bytes = guards.iter().map(|guard| guard.get_namespace().get_statistics().table_bytes);
    if table_bytes.sum::<u64>() > MAX_COUNTED_BYTES {
        return Err(too_much_data());
    }
    let worker = &worker;
    let counts = guards.iter().map(|guard| async move {
        let positions = worker.server.slot_map.get_positions(guard.get_namespace().get_id());
        let (mut key_count, mut next) = (0, Some(*positions.start()));
        while let Some(cursor) = next {
            let count_records = |page: &ScanResult| page.records.len();
            let page =
                read_page(worker, guard, (cursor, MAX_PAGE_BYTES / 2), count_records).await?;
            (key_count, next) = (key_count + page.0, page.1);
        }
        Ok(key_count)
    });
    let deadline = Instant::now() + worker.server.config.read_timeout;
    let counts = timeout_at(deadline, try_join_all(counts)).await.map_err(|_| {
        Failure::unavailable(
            "counting took longer than read_timeout; INFO keyspace has an estimate",
        )
    })??;
    let mut reply = Vec::new();
    ReplyWriter::new(&mut reply, Protocol::Resp2)
        .write_integer(counts.iter().sum::<usize>() as i64);
    Ok(reply)
}

async fn delete_all_keys(worker: Arc<Worker>) -> OperationResult {
    let guards = find_local_namespaces(&worker).await?;
    let (worker, deadline) = (&worker, Instant::now() + worker.server.config.write_timeout);
    let results = join_all(guards.iter().map(|guard| async move {
        let result = wait_for_ticket(guard.get_namespace().clear(), deadline, true).await?;
        finish_write(worker, guard, result, deadline).await
    }));
    if results.await.iter().all(Result::is_ok) {
        Ok(b"+OK\r\n".to_vec())
    } else {
        Err(Failure::Indeterminate(
            "some namespaces were not cleared in time, and each is cleared separately",
        ))
    }
}
