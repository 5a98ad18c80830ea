//! Commands that read keys.

use smallvec::SmallVec;
use tierkv_cache::Guard;
use tierkv_commands::{Arguments, Command, ReplyWriter, execute_read};
use tierkv_engine::{Read, Snapshot};
use tierkv_format::{Key, Record, RecordRef};
use tokio::time::{Instant, timeout_at};

use super::{Flow, HandlerResult, Session, get_common_slot, route_request};
use crate::connection::{Cost, KeyUse, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;

/// While the client buffers are exhausted, a read that has loaded more than this is refused.
const LARGE_READ_BYTES: usize = 64 * 1024;

impl Session {
    #[inline]
    pub(super) fn start_read(
        &mut self,
        request: Request<'_>,
        cache_guard: &Guard,
    ) -> HandlerResult {
        let slot = get_common_slot(request)?;
        let held = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return Ok(flow),
        };
        if let (Some(key), 1) = (request.first_key, request.key_count)
            && self.replies.writes.get_key_use(key.position) == KeyUse::None
        {
            let now_ms = held.join_confirmation().1;
            if let Some(record) = held.guard.get_namespace().read_cached(cache_guard, key, now_ms) {
                let mut writer = self.replies.get_writer(self.protocol);
                execute_read(request.command, request.arguments, &[record], now_ms, &mut writer);
                self.replies.push_rendered(
                    CommandLabel::new(request, Some(slot)),
                    held.require_confirmation(),
                );
                return Ok(Flow::Started);
            }
        }
        self.start_snapshot_read(request, slot)
    }

    #[inline(never)]
    fn start_snapshot_read(&mut self, request: Request<'_>, slot: u16) -> HandlerResult {
        let Request { command, arguments, .. } = request;
        let keys: SmallVec<[Key<'_>; 4]> =
            request.hash_keys(self.worker.server.key_hasher).collect();
        match keys.iter().map(|key| self.replies.writes.get_key_use(key.position)).max() {
            // The write queue orders it after this connection's earlier write.
            Some(KeyUse::Written) => return self.start_write(request),
            // Queueing it too would keep the reads of a hot key in the write queue for good.
            Some(KeyUse::Read) => return Ok(Flow::Blocked),
            _ => {}
        }
        let held = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return Ok(flow),
        };
        let confirmation = held.join_confirmation().0.clone();
        let read = held.guard.get_namespace().read(&keys);
        held.refresh_time();
        let read = match read {
            Read::Ready(snapshot) if snapshot.required_clock_ms == 0 => {
                let mut writer = self.replies.get_writer(self.protocol);
                render_snapshot(command, arguments, &snapshot, &mut writer);
                self.replies.push_rendered(
                    CommandLabel::new(request, Some(slot)),
                    held.require_confirmation(),
                );
                return Ok(Flow::Started);
            }
            read => read,
        };
        let (worker, guard, protocol) = (self.worker.clone(), held.guard.clone(), self.protocol);
        let arguments = arguments.to_owned_arguments();
        let cost = Cost { request_bytes: arguments.get_size_bytes(), read_count: keys.len() };
        let label = CommandLabel::new(request, Some(slot));
        let read_timeout = worker.server.config.read_timeout;
        let deadline =
            request.batch.backlog.get_load_deadline(read_timeout, self.replies.last_load_failure);
        self.replies.push_operation(label, cost, async move {
            let result = match (read, deadline) {
                (Read::Pending(load), Some(deadline)) => {
                    // An overdue read is not started, so that it sends no request to the store.
                    if Instant::now() >= deadline {
                        return Err(Failure::Overdue);
                    }
                    Box::pin(timeout_at(deadline, load)).await.map_err(|_| Failure::Overdue)?
                }
                (read, _) => read.wait().await,
            };
            let snapshot = match result {
                Ok(snapshot) => snapshot,
                Err(error) => return Err(Box::pin(worker.convert_read_error(&guard, error)).await),
            };
            let namespace = guard.get_namespace().get_id();
            let required_clock_ms = snapshot.required_clock_ms;
            if confirmation.try_finish(required_clock_ms) != Some(Ok(())) {
                Box::pin(worker.wait_for_confirmation(namespace, confirmation, required_clock_ms))
                    .await?;
            }
            let record_bytes: usize =
                snapshot.records.iter().flatten().map(|record| record.get_value().len()).sum();
            if record_bytes > LARGE_READ_BYTES && worker.server.is_client_memory_exhausted() {
                return Err(Failure::ClientBuffersFull);
            }
            let mut reply = Vec::with_capacity(record_bytes.min(2048) + 64);
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            render_snapshot(command, arguments.view(), &snapshot, &mut writer);
            Ok(reply)
        });
        Ok(Flow::Started)
    }
}

fn render_snapshot(
    command: &'static Command,
    arguments: Arguments<'_>,
    snapshot: &Snapshot,
    writer: &mut ReplyWriter<'_>,
) {
    let records: SmallVec<[Option<RecordRef<'_>>; 4]> =
        snapshot.records.iter().map(|record| record.as_ref().map(Record::view)).collect();
    execute_read(command, arguments, &records, snapshot.now_ms, writer);
}
