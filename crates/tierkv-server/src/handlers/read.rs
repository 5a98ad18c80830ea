//! Commands that read keys.

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_cache::Guard;
use tierkv_cluster::{Confirmation, NamespaceGuard};
use tierkv_commands::{Arguments, Command, OwnedArguments, Protocol, ReplyWriter, execute_read};
use tierkv_engine::{DirectRead, Read, ReadError, Snapshot};
use tierkv_format::{Key, Record, RecordRef};
use tierkv_runtime::MemoryPool;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, timeout_at};

use super::{Flow, HandlerResult, Session, Wait, get_common_slot, route_read};
use crate::connection::{
    Cost, KeyUse, LARGE_REPLY_BYTES, LoadDecision, LoadingRead, OperationResult, ReleaseCondition,
    Request, RequestBatch,
};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// The largest row fits into a reply under any `client_buffer_limit`.
const MIN_REPLY_LIMIT_BYTES: usize = 32 << 20;

/// Returns the size limit of one reply. The buffer of a growing reply takes twice as much.
pub(crate) fn get_max_reply_bytes(client_memory: &MemoryPool) -> usize {
    (client_memory.get_limit_bytes() / 2).max(MIN_REPLY_LIMIT_BYTES)
}

/// A read of published state, and the confirmation that started beside it.
pub(crate) struct StartedRead {
    pub read: Read,
    pub confirmation: Confirmation,
    pub guard: NamespaceGuard,
}

/// The times at which a read fails that still lacks its rows, if they precede `read_timeout`.
#[derive(Clone, Copy)]
pub(crate) struct ReadDeadlines {
    /// The wait for a next owner, if this node loses the namespace, is counted from this time.
    pub start_time: Instant,
    /// From the read timeout of the connection or its user.
    pub client: Option<Instant>,
    /// From the time that the request has waited to start.
    pub backlog: Option<Instant>,
    /// From a preceding hold. It limits the confirmation instead of the load.
    pub confirmation: Option<Instant>,
}

impl Session {
    #[inline]
    pub(super) fn get_read_deadlines(&self, batch: &RequestBatch) -> ReadDeadlines {
        let read_timeout = self.worker.server.config.read_timeout.get();
        ReadDeadlines {
            start_time: batch.start_time,
            confirmation: self.router.get_confirmation_deadline(batch.start_time),
            client: self.router.get_read_deadline(batch),
            backlog: batch.backlog.get_load_deadline(read_timeout, self.replies.last_load_failure),
        }
    }

    #[inline]
    pub(super) fn start_read(
        &mut self,
        request: &Request<'_>,
        cache_guard: &Guard,
    ) -> HandlerResult {
        if self.reply_gate.is_waiting() {
            return Ok(Flow::Blocked(Wait::Memory));
        }
        let slot = get_common_slot(request)?;
        if self.read_scripts.is_running(slot) {
            return Ok(self.start_following_read(request, slot));
        }
        let held = match route_read(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return Ok(flow),
        };
        if let (Some(key), 1) = (request.first_key, request.key_count)
            && self.replies.writes.get_key_use(key.position) == KeyUse::None
            && self.read_sequence.get_included_batch(&[key]) == 0
        {
            let namespace = held.guard.get_namespace();
            let now_ms = namespace.advance_time(request.batch.get_time(&self.worker.server.engine));
            if let Some(record) = namespace.read_cached(cache_guard, key, now_ms) {
                let mut writer = self.replies.get_writer(self.protocol);
                execute_read(request.command, request.arguments, &[record], now_ms, &mut writer);
                if let Some(reply_bytes) =
                    self.replies.discard_large_reply(self.reply_gate.get_max_reply_bytes())
                {
                    return Ok(self.delay_large_read(request, reply_bytes));
                }
                self.replies.push_read(CommandLabel::new(request, Some(slot)), &held.guard);
                return Ok(Flow::Started);
            }
        }
        self.start_snapshot_read(request, slot, cache_guard)
    }

    #[inline(never)]
    fn start_snapshot_read(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        cache_guard: &Guard,
    ) -> HandlerResult {
        let Request { command, arguments, .. } = *request;
        let keys: SmallVec<[Key<'_>; 4]> =
            request.hash_keys(self.worker.server.key_hasher).collect();
        match keys.iter().map(|key| self.replies.writes.get_key_use(key.position)).max() {
            // The write queue orders it after this connection's earlier write.
            Some(KeyUse::Written) => return self.start_write(request),
            // Queueing it too would keep the reads of a hot key in the write queue for good.
            Some(KeyUse::Read) => return Ok(Flow::Blocked(Wait::Replies)),
            _ => {}
        }
        let deadlines = self.get_read_deadlines(request.batch);
        // Such a client could not wait for the SSD. The engine bounds its loads.
        let has_own_timeout = deadlines.client.is_some();
        let held = match route_read(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return Ok(flow),
        };
        let namespace = held.guard.get_namespace();
        let (server, batch) = (&self.worker.server, request.batch);
        let now_ms = namespace.advance_time(batch.get_time(&server.engine));
        if self.read_sequence.get_included_batch(&keys) > 0 {
            record_probe("server.read_follows_waiting_read");
        } else if let [key] = keys[..] {
            let label = CommandLabel::new(request, Some(slot));
            let may_load = || has_own_timeout || self.load_gate.try_admit_load(server);
            match namespace.start_direct_read(cache_guard, key, may_load) {
                Some(DirectRead::Absent) => {
                    let mut writer = self.replies.get_writer(self.protocol);
                    execute_read(command, arguments, &[None], now_ms, &mut writer);
                    match is_bug_planted("unconfirmed_filter_miss") {
                        true => self.replies.push_rendered(label, ReleaseCondition::Immediate),
                        false => self.replies.push_read(label, &held.guard),
                    }
                    return Ok(Flow::Started);
                }
                Some(DirectRead::Loading(load)) => {
                    let read = LoadingRead {
                        load,
                        namespace: namespace.get_id(),
                        position: key.position,
                        command,
                        arguments: arguments.to_owned_arguments(),
                        protocol: self.protocol,
                        ticket: batch.ticket,
                        start_time: batch.start_time,
                        deadlines,
                    };
                    self.replies.push_load(label, &held.guard, read);
                    return Ok(Flow::Started);
                }
                None => {}
            }
        } else {
            let mut writer = self.replies.get_writer(self.protocol);
            let is_rendered = (namespace.read_batch(cache_guard, keys.iter().copied(), now_ms))
                .map(|records| execute_read(command, arguments, &records, now_ms, &mut writer))
                .is_some();
            if is_rendered {
                if let Some(reply_bytes) =
                    self.replies.discard_large_reply(self.reply_gate.get_max_reply_bytes())
                {
                    return Ok(self.delay_large_read(request, reply_bytes));
                }
                self.replies.push_read(CommandLabel::new(request, Some(slot)), &held.guard);
                return Ok(Flow::Started);
            }
        }
        let read = namespace.read_in_sequence(&keys, &mut self.read_sequence);
        let read = match read {
            Read::Ready(snapshot) => {
                let mut writer = self.replies.get_writer(self.protocol);
                render_records(command, arguments, &snapshot.records, snapshot.now_ms, &mut writer);
                if let Some(reply_bytes) =
                    self.replies.discard_large_reply(self.reply_gate.get_max_reply_bytes())
                {
                    return Ok(self.delay_large_read(request, reply_bytes));
                }
                self.replies.push_read(CommandLabel::new(request, Some(slot)), &held.guard);
                return Ok(Flow::Started);
            }
            Read::Pending(_) if !has_own_timeout => {
                match self.load_gate.decide_load(&self.worker.server) {
                    None => return Ok(Flow::Blocked(Wait::Disk)),
                    Some(LoadDecision::Admitted) => read,
                    Some(LoadDecision::Refused) => {
                        self.replies.push_failure(
                            CommandLabel::new(request, Some(slot)),
                            Failure::DiskOverloaded,
                        );
                        return Ok(Flow::Started);
                    }
                }
            }
            read => read,
        };
        let confirmation = held.guard.join_confirmation(request.batch.ticket);
        let read = StartedRead { read, confirmation, guard: held.guard.clone() };
        let arguments = arguments.to_owned_arguments();
        let cost = Cost { request_bytes: arguments.get_size_bytes(), read_count: keys.len() };
        self.queue_read_reply(request, slot, read, cost, create_renderer(command, arguments));
        Ok(Flow::Started)
    }

    #[cold]
    pub(super) fn delay_large_read(&mut self, request: &Request<'_>, reply_bytes: usize) -> Flow {
        match self.reply_gate.credit_bytes {
            Some(credit_bytes) if reply_bytes > credit_bytes => {
                Flow::Blocked(Wait::Credit { reply_bytes: reply_bytes as u32 })
            }
            // On a link, a wait would delay the later commands.
            Some(_) => Flow::Blocked(Wait::Memory),
            None => self.wait_for_memory(request, 0),
        }
    }

    /// Blocks a command until `needed_bytes` of the client buffers are free, and refuses it after the read timeout.
    #[cold]
    pub(super) fn wait_for_memory(&mut self, request: &Request<'_>, needed_bytes: usize) -> Flow {
        let server = &self.worker.server;
        let max_timeout = server.config.read_timeout.get();
        let timeout = self.router.read_timeout.map_or(max_timeout, |own| own.min(max_timeout));
        if self.reply_gate.try_start_wait(&server.client_memory, needed_bytes, timeout) {
            return Flow::Blocked(Wait::Memory);
        }
        self.replies.push_failure(CommandLabel::new(request, None), Failure::ClientBuffersFull);
        Flow::Started
    }

    /// Queues the rendered reply of a command without an effect, unless the client buffers have no room for it.
    pub(super) fn finish_gated_reply(&mut self, request: &Request<'_>) -> Flow {
        if !self.reply_gate.is_refused(self.replies.get_rendered_length()) {
            return self.finish_immediate(request);
        }
        self.replies.take_rendered();
        self.replies.push_failure(CommandLabel::new(request, None), Failure::ClientBuffersFull);
        Flow::Started
    }

    /// `render` writes the reply. It also runs to find out whether the reply depends on an uncertain expiry.
    pub(super) fn queue_read_reply(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        read: StartedRead,
        cost: Cost,
        render: impl Fn(&Snapshot, &mut ReplyWriter<'_>) + Send + Sync + 'static,
    ) {
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let label = CommandLabel::new(request, Some(slot));
        let deadlines = self.get_read_deadlines(request.batch);
        let operation = finish_read(worker, protocol, read, cost, deadlines, render);
        self.replies.push_operation(label, cost, operation);
    }
}

/// Waits for the rows and for the confirmation, and returns the output of `render`.
pub(crate) async fn finish_read(
    worker: Arc<Worker>,
    protocol: Protocol,
    read: StartedRead,
    cost: Cost,
    deadlines: ReadDeadlines,
    render: impl Fn(&Snapshot, &mut ReplyWriter<'_>),
) -> OperationResult {
    let render_reply = |snapshot: &Snapshot| render_snapshot(&worker, protocol, snapshot, &render);
    let snapshot = wait_for_snapshot(&worker, read, cost, deadlines, render_reply).await?;
    render_loaded_rows(&worker, protocol, &snapshot, &render)
}

/// Returns the output of `render`, unless it is large and the client buffers are exhausted.
pub(super) fn render_loaded_rows(
    worker: &Worker,
    protocol: Protocol,
    snapshot: &Snapshot,
    render: impl Fn(&Snapshot, &mut ReplyWriter<'_>),
) -> OperationResult {
    check_reply_size(worker, count_value_bytes(snapshot))?;
    // A reply can be much larger than its rows.
    let reply = render_snapshot(worker, protocol, snapshot, render);
    check_reply_size(worker, reply.len()).map(|()| reply)
}

pub(super) fn check_reply_size(worker: &Worker, byte_count: usize) -> Result<(), Failure> {
    let is_refused = byte_count > LARGE_REPLY_BYTES && worker.server.is_client_memory_exhausted();
    if is_refused { Err(Failure::ClientBuffersFull) } else { Ok(()) }
}

/// Waits for the rows and for the confirmation. `render_reply` tells whether the reply depends on an
/// uncertain expiry.
pub(super) async fn wait_for_snapshot(
    worker: &Worker,
    StartedRead { read, confirmation, guard }: StartedRead,
    cost: Cost,
    deadlines: ReadDeadlines,
    render_reply: impl Fn(&Snapshot) -> Vec<u8>,
) -> Result<Snapshot, Failure> {
    let is_same_reply =
        |left: &Snapshot, right: &Snapshot| render_reply(left) == render_reply(right);
    let snapshot = wait_for_rows(worker, &guard, read, cost, deadlines, is_same_reply).await?;
    finish_confirmation(worker, &guard, confirmation, snapshot.required_clock_ms, deadlines)
        .await?;
    Ok(snapshot)
}

pub(super) async fn wait_for_rows(
    worker: &Worker,
    guard: &NamespaceGuard,
    mut read: Read,
    cost: Cost,
    deadlines: ReadDeadlines,
    is_same_reply: impl Fn(&Snapshot, &Snapshot) -> bool,
) -> Result<Snapshot, Failure> {
    if let Some(deadline) = deadlines.client {
        read =
            guard.get_namespace().limit_read(read, cost.read_count, cost.request_bytes, deadline);
    }
    let result = match (read, deadlines.backlog) {
        (read, Some(deadline)) => {
            // An overdue load is not started, so that it sends no request to the store.
            // A read of rows in RAM fails only if it waits for a commit.
            if matches!(read, Read::Pending(_)) && Instant::now() >= deadline {
                return Err(Failure::Overdue);
            }
            Box::pin(timeout_at(deadline, read.wait_for_reply(is_same_reply)))
                .await
                .map_err(|_| Failure::Overdue)?
        }
        (read, None) => read.wait_for_reply(is_same_reply).await,
    };
    let (namespace, start_time) = (guard.get_namespace().get_id(), deadlines.start_time);
    match result {
        Ok(snapshot) => Ok(snapshot),
        Err(ReadError::NotOwner) => {
            Err(Failure::Redirect(worker.find_redirect_since(namespace, start_time).await))
        }
        Err(error) => Err(Box::pin(worker.convert_read_error(guard, error)).await),
    }
}

pub(super) async fn finish_confirmation(
    worker: &Worker,
    guard: &NamespaceGuard,
    confirmation: Confirmation,
    required_clock_ms: u64,
    deadlines: ReadDeadlines,
) -> Result<(), Failure> {
    if confirmation.try_finish(required_clock_ms) != Some(Ok(())) {
        Box::pin(worker.wait_for_confirmation(
            guard.get_namespace().get_id(),
            confirmation,
            required_clock_ms,
            deadlines.start_time,
            deadlines.confirmation,
        ))
        .await?;
    }
    Ok(())
}

/// Returns the output of `render`.
pub(super) fn render_snapshot(
    worker: &Worker,
    protocol: Protocol,
    snapshot: &Snapshot,
    render: impl Fn(&Snapshot, &mut ReplyWriter<'_>),
) -> Vec<u8> {
    let mut reply = create_reply_buffer(count_value_bytes(snapshot));
    let max_bytes = get_max_reply_bytes(&worker.server.client_memory);
    render(snapshot, &mut ReplyWriter::new(&mut reply, protocol).with_max_reply_bytes(max_bytes));
    reply
}

#[inline]
pub(crate) fn create_reply_buffer(value_bytes: usize) -> Vec<u8> {
    Vec::with_capacity(value_bytes.min(2048) + 64)
}

pub(crate) fn create_renderer(
    command: &'static Command,
    arguments: OwnedArguments,
) -> impl Fn(&Snapshot, &mut ReplyWriter<'_>) {
    move |snapshot, writer| {
        render_records(command, arguments.view(), &snapshot.records, snapshot.now_ms, writer);
    }
}

pub(super) fn count_value_bytes(snapshot: &Snapshot) -> usize {
    snapshot.records.iter().flatten().map(|record| record.view().get_value_length()).sum()
}

pub(super) fn render_records(
    command: &'static Command,
    arguments: Arguments<'_>,
    records: &[Option<Record>],
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) {
    let records: SmallVec<[Option<RecordRef<'_>>; 4]> =
        records.iter().map(|record| record.as_ref().map(Record::view)).collect();
    execute_read(command, arguments, &records, now_ms, writer);
}
