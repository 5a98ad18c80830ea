//! Commands that go through a namespace's write queue: writes, transactions and `ONCE`.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_cluster::NamespaceGuard;
use tierkv_commands::{
    Command, CommandError, CommandId, CommandKind, Keyspace, MAX_REPLY_BYTES, OwnedArguments,
    Protocol, ReplyWriter, Role, execute,
};
use tierkv_engine::{
    Admission, Evaluated, Outcome, Ticket, Transaction, Watch, WriteError, WriteRequest,
};
use tierkv_format::hash::HashEditor;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, KeyHasher, OwnedKey, Position, Record, RecordKind, RequestId};
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::time::{Instant, timeout_at};

use super::client::run_stateless_command;
use super::erasure::run_erase;
use super::import::{declare_import, run_import};
use super::{Flow, HandlerResult, Refusal, Session, get_common_slot, route_request};
use crate::connection::{
    Commit, Cost, OperationResult, Rejection, ReleaseCondition, RemainingOperation, ReplyQueue,
    Request, RequestBatch, Write, WriteGate, WriteKind, WritePermit,
};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

const MAX_REQUEST_ID_BYTES: usize = 256;
/// A reply above this size counts against the client buffers while it waits for its commit.
const LARGE_REPLY_BYTES: usize = 4 * 1024;
pub(super) const REPLY_TOO_LARGE: &str = "ERR the command ran, but the reply to EXEC is too large";

struct Step {
    command: &'static Command,
    arguments: OwnedArguments,
}

/// Commands that apply atomically.
#[derive(Default)]
pub(super) struct Script {
    steps: SmallVec<[Step; 1]>,
    pub read_keys: Vec<OwnedKey>,
    /// The position of each key, and whether it may be written.
    positions: SmallVec<[(Position, bool); 1]>,
    /// Some command may leave the record that it reads unchanged.
    may_keep_record: bool,
    /// `None` if no command writes.
    write_kind: Option<WriteKind>,
    pub size_bytes: usize,
    /// Some reply may hold a stored value, so it can be large and must not be recorded.
    returns_values: bool,
    pub is_transaction: bool,
    pub watches: Vec<Watch>,
    /// The routing key and the ID of `ONCE`.
    pub once: Option<(OwnedKey, Box<[u8]>)>,
}

impl Script {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.once.is_none()
    }

    pub fn is_read_only(&self) -> bool {
        self.watches.is_empty() && self.positions.iter().all(|(_, is_written)| !is_written)
    }

    pub fn list_commands(
        &self,
    ) -> impl ExactSizeIterator<Item = (&'static Command, tierkv_commands::Arguments<'_>)> {
        self.steps.iter().map(|step| (step.command, step.arguments.view()))
    }

    pub fn add_command(&mut self, request: Request<'_>, hasher: KeyHasher) -> HandlerResult<()> {
        let Request { command, arguments, .. } = request;
        let (is_write, is_storable) = (command.is_write(), command.is_reply_storable(arguments));
        if self.once.is_some() && !is_storable {
            return Err(Refusal::Formatted(format!(
                "ERR ONCE cannot run '{}', because the stored reply could hold a value",
                command.name
            )));
        }
        let needs_old_value = !is_write || command.needs_old_value(arguments);
        self.may_keep_record |= needs_old_value && !command.always_replaces_record(arguments);
        for key in request.hash_keys(hasher) {
            self.positions.push((key.position, is_write));
            if needs_old_value {
                self.size_bytes += size_of::<OwnedKey>() + key.bytes.len();
                self.read_keys.push(key.to_owned_key());
            }
        }
        if is_write {
            let kind = WriteKind::from_command(command.id);
            self.write_kind = Some(self.write_kind.map_or(kind, |other| other.merge_with(kind)));
        }
        let arguments = arguments.to_owned_arguments();
        self.size_bytes += size_of::<Step>() + arguments.get_size_bytes();
        self.returns_values |= !is_storable;
        self.steps.push(Step { command, arguments });
        Ok(())
    }

    /// Takes the key and the ID from `ONCE key request-id`, before any command is added.
    pub fn set_request_id(&mut self, request: Request<'_>) -> HandlerResult<()> {
        let (key, id) = (request.first_key.ok_or(CommandError::Syntax)?, request.arguments.get(2));
        if id.is_empty() || id.len() > MAX_REQUEST_ID_BYTES {
            return Err(Refusal::Formatted(format!(
                "ERR a request ID has 1 to {MAX_REQUEST_ID_BYTES} bytes"
            )));
        }
        // The request record counts as a write to the routing key.
        self.positions.push((key.position, true));
        self.once = Some((key.to_owned_key(), id.into()));
        Ok(())
    }

    fn create_request_id(&self, secret: &[u8; 32], slot: u16) -> Option<RequestId> {
        let (key, id) = self.once.as_ref()?;
        let counts: Vec<_> = self
            .steps
            .iter()
            .map(|step| (step.arguments.view().len() as u64).to_le_bytes())
            .collect();
        let steps = self.steps.iter().zip(&counts).flat_map(|(step, count)| {
            let arguments = step.arguments.view().skip(1).iter();
            [&count[..], step.command.name.as_bytes()].into_iter().chain(arguments)
        });
        let form: &[u8] = if self.is_transaction { b"transaction" } else { b"command" };
        Some(RequestId::new(secret, slot, id, [form, &key.bytes].into_iter().chain(steps)))
    }

    /// Renders the reply of a transaction that names no key.
    pub fn run_without_keys(&self, now_ms: u64, writer: &mut ReplyWriter<'_>) {
        writer.write_array_header(self.steps.len());
        self.steps.iter().for_each(|step| step.run_stateless(now_ms, writer));
    }
}

impl Step {
    fn run_stateless(&self, now_ms: u64, writer: &mut ReplyWriter<'_>) {
        if let Err(refusal) =
            run_stateless_command(self.command.id, self.arguments.view(), now_ms, writer)
        {
            writer.write_error(refusal);
        }
    }

    fn run(&self, keyspace: &mut TransactionKeyspace<'_, '_>, writer: &mut ReplyWriter<'_>) {
        let (arguments, now_ms) = (self.arguments.view(), keyspace.get_time_ms());
        if self.command.id == CommandId::Erase {
            run_erase(arguments, keyspace.hasher, keyspace.transaction, writer);
        } else if self.command.id == CommandId::Import {
            run_import(arguments, keyspace, writer);
        } else if self.command.kind == CommandKind::Server {
            self.run_stateless(now_ms, writer);
        } else {
            execute(self.command, arguments, keyspace, writer);
        }
    }
}

pub(super) struct TransactionKeyspace<'a, 't> {
    pub transaction: &'a mut Transaction<'t>,
    pub hasher: KeyHasher,
    /// A key whose position is already computed.
    known_key: Option<Key<'a>>,
}

impl TransactionKeyspace<'_, '_> {
    fn hash_key<'k>(&self, bytes: &'k [u8]) -> Key<'k> {
        match self.known_key {
            Some(key) if std::ptr::eq(key.bytes, bytes) => Key { position: key.position, bytes },
            _ => self.hasher.hash_key(bytes),
        }
    }
}

impl Keyspace for TransactionKeyspace<'_, '_> {
    fn get_time_ms(&self) -> u64 {
        self.transaction.get_time_ms()
    }

    fn resolve_expiry_ms(&mut self, expiry_ms: u64, is_relative: bool) -> u64 {
        self.transaction.time.resolve_expiry_ms(expiry_ms, is_relative)
    }

    fn record_write_command(&mut self) {
        self.transaction.time.record_write_command();
    }

    fn get(&mut self, key: &[u8]) -> Option<Record> {
        self.transaction.share_record(self.hash_key(key))
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        self.transaction.put(self.hash_key(key), kind, expiry, value);
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        self.transaction.patch_record(self.hash_key(key), patch);
    }

    fn record_edit(&mut self, key: &[u8], editor: Option<&HashEditor<'_>>) {
        self.transaction.record_edit(self.hash_key(key), editor);
    }

    fn delete(&mut self, key: &[u8]) {
        self.transaction.delete(self.hash_key(key));
    }

    fn record_key_deletion(&mut self, key: &[u8]) {
        self.transaction.record_key_deletion(self.hash_key(key));
    }

    fn record_field_deletion(&mut self, key: &[u8], field: &[u8]) {
        self.transaction.record_field_deletion(self.hash_key(key), field);
    }
}

/// Accounts for a reply while the engine holds it, so that a pipeline of small requests for a large
/// value cannot exhaust the node's memory.
struct ReplyMemory {
    pool: MemoryPool,
    reservation: Mutex<Option<Reservation>>,
}

/// The part of a script that runs under the namespace's write lock.
struct Evaluator {
    steps: SmallVec<[Step; 1]>,
    is_transaction: bool,
    protocol: Protocol,
    hasher: KeyHasher,
    reply_memory: Option<Arc<ReplyMemory>>,
}

impl Evaluator {
    fn evaluate(self, transaction: &mut Transaction) -> Vec<u8> {
        let mut reply = Vec::new();
        let mut writer = ReplyWriter::new(&mut reply, self.protocol);
        let pool = self.reply_memory.as_ref().map(|memory| &memory.pool);
        if transaction.has_watch_failed() {
            writer.write_null_array();
        } else if pool.is_some_and(|pool| pool.get_used_bytes() >= pool.get_limit_bytes()) {
            writer.write_error(Failure::ClientBuffersFull.describe(0));
        } else {
            self.run_steps(transaction, &mut writer);
        }
        if let Some(memory) = self.reply_memory.filter(|_| reply.len() > LARGE_REPLY_BYTES) {
            *memory.reservation.lock() = Some(memory.pool.force_reserve(reply.capacity()));
        }
        reply
    }

    fn run_steps(&self, transaction: &mut Transaction, writer: &mut ReplyWriter<'_>) {
        if self.is_transaction {
            writer.write_array_header(self.steps.len());
        }
        let mut keyspace =
            TransactionKeyspace { transaction, hasher: self.hasher, known_key: None };
        for step in &self.steps {
            let start = writer.get_length();
            let is_full = start > MAX_REPLY_BYTES;
            if !is_full || step.command.kind != CommandKind::Read {
                step.run(&mut keyspace, writer);
            }
            if is_full {
                writer.truncate(start);
                writer.write_error(REPLY_TOO_LARGE);
            }
        }
    }
}

/// What the reply queue needs to know about a submitted request.
struct Submission<'a> {
    /// See [`Script::positions`].
    positions: &'a [(Position, bool)],
    size_bytes: usize,
    is_transaction: bool,
    /// The request has an ID, so its reply is in the stored form.
    is_recorded: bool,
    reply_memory: Option<Arc<ReplyMemory>>,
}

impl Session {
    /// Starts a write, or a read that follows a write to its key. If its rows are in memory, it is
    /// evaluated from the input buffer into the reply buffer.
    pub(super) fn start_write(&mut self, request: &Request<'_>) -> HandlerResult {
        let slot = get_common_slot(*request)?;
        let guard = match route_request(&mut self.router, &mut self.replies, *request, slot) {
            Ok(held) => &held.guard,
            Err(flow) => return Ok(flow),
        };
        let (server, replies) = (&*self.worker.server, &mut self.replies);
        let Request { command, arguments, first_key: known_key, batch, .. } = *request;
        let (hasher, is_write) = (server.key_hasher, command.role == Role::Write);
        let label = CommandLabel::new(*request, Some(slot));
        let mut positions = SmallVec::<[_; 4]>::new();
        request.hash_keys(hasher).for_each(|key| positions.push((key.position, is_write)));
        let mut permit = None;
        if is_write {
            let write =
                Write { batch, kind: WriteKind::from_command(command.id), positions: &positions };
            match self.write_gate.admit_write(server, guard, replies, write) {
                Ok(granted) => permit = Some(granted),
                Err(rejection) => return Ok(reject_write(&self.worker, replies, label, rejection)),
            }
        }
        let admission = permit.as_ref().map_or(Admission::Continued, |permit| permit.admission);
        let evaluate = || {
            let needs_old_value = !is_write || command.needs_old_value(arguments);
            let read_count = if needs_old_value { request.key_count } else { 0 };
            let read_keys = request.hash_keys(hasher).take(read_count);
            guard.get_namespace().advance_time(batch.get_time(&server.engine));
            guard.get_namespace().try_write(slot, admission, read_keys, |transaction| {
                let mut keyspace = TransactionKeyspace { transaction, hasher, known_key };
                execute(command, arguments, &mut keyspace, &mut replies.get_writer(self.protocol));
            })
        };
        let result = (command.kind != CommandKind::Server).then(evaluate).flatten();
        let mut submitter = Submitter {
            worker: &self.worker,
            replies,
            write_gate: &mut self.write_gate,
            protocol: self.protocol,
            guard,
            batch,
            label,
        };
        match result {
            Some(result) => {
                let size_bytes = size_of::<Step>() + arguments.get_size_bytes();
                submitter.queue_rendered_reply(result, permit, &positions, size_bytes);
            }
            None => {
                let mut script = Script::default();
                script.add_command(*request, hasher)?;
                submitter.submit_script(slot, script, permit);
            }
        }
        Ok(Flow::Started)
    }

    /// `ONCE key request-id COMMAND [ARG ...]`.
    pub(super) fn start_once(&mut self, request: Request<'_>) -> HandlerResult {
        let hasher = self.worker.server.key_hasher;
        if request.arguments.len() == 3 {
            return Err(Refusal::Fixed(
                "ERR ONCE needs a command, unless it directly follows MULTI",
            ));
        }
        let inner = Request::resolve(request.arguments.skip(3), hasher, request.batch)?;
        if !inner.command.is_write() {
            let name = inner.command.name;
            return Err(Refusal::Formatted(format!("ERR ONCE needs a write, not '{name}'")));
        }
        self.check_permission(inner)?;
        let slot = get_common_slot(request)?;
        if get_common_slot(inner)? != slot {
            return Err(Refusal::CrossSlot);
        }
        let mut script = Script::default();
        script.set_request_id(request)?;
        script.add_command(inner, hasher)?;
        Ok(self.submit_script(request, slot, &mut script))
    }

    /// Takes `script` unless the request is blocked.
    pub(super) fn submit_script(
        &mut self,
        request: Request<'_>,
        slot: u16,
        script: &mut Script,
    ) -> Flow {
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => &held.guard,
            Err(flow) => return flow,
        };
        let Self { worker, replies, write_gate, protocol, .. } = self;
        let (batch, label) = (request.batch, CommandLabel::new(request, Some(slot)));
        let positions = script.positions.clone();
        // `ONCE` writes its request record even around commands that only read.
        let kind = script.write_kind.or(script.once.as_ref().map(|_| WriteKind::Store));
        let write = kind.map(|kind| Write { batch, kind, positions: &positions });
        match write
            .map(|write| write_gate.admit_write(&worker.server, guard, replies, write))
            .transpose()
        {
            Ok(permit) => {
                Submitter { worker, replies, write_gate, protocol: *protocol, guard, batch, label }
                    .submit_script(slot, std::mem::take(script), permit);
                Flow::Started
            }
            Err(rejection) => reject_write(worker, replies, label, rejection),
        }
    }

    /// Runs `start`, which deletes every key of the node, unless the request is too old.
    pub(super) fn start_node_wide_write(
        &mut self,
        request: Request<'_>,
        start: fn(&mut Self, Request<'_>) -> HandlerResult,
    ) -> HandlerResult {
        let batch = request.batch;
        if let Err(failure) = self.write_gate.check_age(batch.start_time, batch.deadline) {
            let (label, rejection) =
                (CommandLabel::new(request, None), Rejection::Refused(failure));
            return Ok(reject_write(&self.worker, &mut self.replies, label, rejection));
        }
        let flow = start(self, request)?;
        if let Flow::Started = flow {
            self.worker.server.recent_writes.record_clear(batch.start_time);
        }
        Ok(flow)
    }
}

/// Counts a refusal here, because the reply to a closed connection may never be released.
#[cold]
pub(super) fn reject_write(
    worker: &Worker,
    replies: &mut ReplyQueue,
    label: CommandLabel,
    rejection: Rejection,
) -> Flow {
    let Rejection::Refused(failure) = rejection else { return Flow::Blocked };
    let counters = &mut worker.metrics.lock().counters;
    counters.expired_writes_total += u64::from(matches!(failure, Failure::WriteExpired));
    counters.superseded_writes_total += u64::from(matches!(failure, Failure::WriteSuperseded));
    replies.push_failure(label, failure);
    Flow::Started
}

/// Submits one routed request and queues its reply. A request that only reads has no `permit`.
struct Submitter<'a> {
    worker: &'a Arc<Worker>,
    replies: &'a mut ReplyQueue,
    write_gate: &'a mut WriteGate,
    protocol: Protocol,
    guard: &'a NamespaceGuard,
    batch: &'a RequestBatch,
    label: CommandLabel,
}

impl Submitter<'_> {
    #[inline]
    fn get_deadline(&self, is_write: bool) -> Instant {
        match is_write {
            true => self.batch.commit_deadline,
            false => self.batch.start_time + self.worker.server.config.write_timeout.get(),
        }
    }

    /// Queues the reply of a request that has been evaluated.
    #[inline]
    fn queue_rendered_reply(
        &mut self,
        result: Result<Evaluated, WriteError>,
        permit: Option<WritePermit<'_>>,
        positions: &[(Position, bool)],
        size_bytes: usize,
    ) {
        let deadline = self.get_deadline(permit.is_some());
        if let Some(permit) = permit.filter(|_| !matches!(result, Err(WriteError::QueueFull))) {
            self.write_gate.record_submission(permit);
        }
        let Evaluated { batch, confirmation } = match result {
            Ok(evaluated) => evaluated,
            Err(error) => return self.replace_reply(error),
        };
        let (replies, namespace) = (&mut *self.replies, self.guard.get_namespace());
        if batch > 0 {
            replies.writes.add_keys(replies.get_next_sequence(), positions);
        }
        let has_own_write = confirmation.is_none();
        let commit = Commit { namespace: namespace.get_id(), batch, deadline, has_own_write };
        let condition = match confirmation {
            None => ReleaseCondition::Committed,
            Some(clock_ms) if clock_ms <= namespace.get_published_clock_ms() => {
                replies.require_confirmation(self.guard)
            }
            Some(clock_ms) => return self.queue_clock_confirmation(commit, clock_ms),
        };
        replies.push_committing(self.label, condition, size_bytes, commit);
    }

    #[cold]
    fn replace_reply(&mut self, error: WriteError) {
        self.replies.take_rendered();
        let (worker, guard) = (self.worker.clone(), self.guard.clone());
        self.replies.push_operation(self.label, Cost::default(), async move {
            Err(worker.convert_write_error(&guard, error).await)
        });
    }

    /// Queues a rendered reply that reports data as expired at the unpublished time `clock_ms` (R4).
    #[cold]
    fn queue_clock_confirmation(&mut self, commit: Commit, clock_ms: u64) {
        let outcome = Outcome { reply: self.replies.take_rendered(), confirmation: Some(clock_ms) };
        let (worker, guard) = (self.worker.clone(), self.guard.clone());
        let reservation = worker.server.client_memory.force_reserve(outcome.reply.len());
        self.replies.push_operation(self.label, Cost::default(), async move {
            let _reservation = reservation;
            worker.wait_for_commit(&guard, commit).await?;
            finish_write(&worker, &guard, Ok(outcome), commit.deadline).await
        });
    }

    #[inline(never)]
    fn submit_script(&mut self, slot: u16, mut script: Script, permit: Option<WritePermit<'_>>) {
        let guard = self.guard;
        let server = &self.worker.server;
        let request_id = script.create_request_id(&server.engine.get_cluster_record().secret, slot);
        script.positions.extend(script.watches.iter().map(|watch| (watch.get_position(), false)));
        let is_recorded = request_id.is_some();
        let reply_memory = script.returns_values.then(|| {
            Arc::new(ReplyMemory {
                pool: server.client_memory.clone(),
                reservation: Mutex::new(None),
            })
        });
        let evaluator = Evaluator {
            steps: script.steps,
            is_transaction: script.is_transaction,
            // A repeat may come on a connection with another protocol.
            protocol: if is_recorded { Protocol::Resp3 } else { self.protocol },
            hasher: server.key_hasher,
            reply_memory: reply_memory.clone(),
        };
        let mut write_request = WriteRequest {
            slot,
            read_keys: script.read_keys,
            replaces_records: !script.may_keep_record && script.watches.is_empty(),
            size_bytes: script.size_bytes,
            request_id,
            watches: script.watches,
            imported_fields: Vec::new(),
            evaluate: Box::new(|_| Vec::new()),
        };
        for step in evaluator.steps.iter().filter(|step| step.command.id == CommandId::Import) {
            declare_import(
                step.arguments.view(),
                server.key_hasher,
                guard.get_namespace(),
                &mut write_request,
            );
        }
        write_request.evaluate = Box::new(move |transaction| evaluator.evaluate(transaction));
        let admission = permit.as_ref().map_or(Admission::Continued, |permit| permit.admission);
        let ticket = guard.get_namespace().submit_with_admission(write_request, admission);
        if let Some(permit) = permit.filter(|_| !ticket.is_queue_full()) {
            self.write_gate.record_submission(permit);
        }
        let Script { size_bytes, is_transaction, ref positions, .. } = script;
        let submission =
            Submission { positions, size_bytes, is_transaction, is_recorded, reply_memory };
        self.queue_reply(ticket, submission);
    }

    fn queue_reply(&mut self, mut ticket: Ticket, submission: Submission<'_>) {
        let Submission { positions, size_bytes, is_transaction, is_recorded, reply_memory } =
            submission;
        let is_write = positions.iter().any(|(_, is_written)| *is_written);
        let deadline = self.get_deadline(is_write);
        let read_count = if ticket.is_loading() { positions.len() } else { 0 };
        let sequence = self.replies.get_next_sequence();
        if !is_recorded
            && reply_memory.is_none()
            && let Some((batch, reply)) = ticket.take_queued_reply()
        {
            self.replies.writes.add_keys(sequence, positions);
            self.replies.append_rendered(&reply);
            let namespace = self.guard.get_namespace().get_id();
            let commit = Commit { namespace, batch, deadline, has_own_write: true };
            self.replies.push_committing(
                self.label,
                ReleaseCondition::Committed,
                size_bytes,
                commit,
            );
            return;
        }
        let early_result = ticket.try_take();
        // A read that follows a refused write need not wait for anything.
        let is_queued = !matches!(early_result, Some(Err(WriteError::QueueFull)));
        if is_queued {
            self.replies.writes.add_keys(sequence, positions);
        }
        let condition = match is_queued && is_write {
            true => ReleaseCondition::Committed,
            false => ReleaseCondition::Completed,
        };
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let (guard, label) = (self.guard.clone(), self.label);
        let cost = Cost { request_bytes: size_bytes, read_count };
        let finish = move |ticket| async move {
            let result = match early_result {
                Some(result) => result,
                None => wait_for_ticket(ticket, deadline, is_write).await?,
            };
            let reply = finish_write(&worker, &guard, result, deadline).await?;
            drop(reply_memory);
            Ok(if is_recorded {
                convert_stored_reply(&reply, protocol, is_transaction)
            } else {
                reply
            })
        };
        self.replies.push_loading_operation(label, condition, cost, async move {
            let _ = timeout_at(deadline, ticket.wait_until_evaluated()).await;
            RemainingOperation(finish(ticket))
        });
    }
}

async fn wait_for_ticket(
    mut ticket: Ticket,
    deadline: Instant,
    is_write: bool,
) -> Result<Result<Outcome, WriteError>, Failure> {
    timeout_at(deadline, ticket.wait()).await.map_err(|_| Failure::for_commit_timeout(is_write))
}

/// Turns the engine's result into a reply. The rare steps are boxed to keep the future small.
async fn finish_write(
    worker: &Worker,
    guard: &NamespaceGuard,
    result: Result<Outcome, WriteError>,
    deadline: Instant,
) -> OperationResult {
    match result {
        Ok(Outcome { reply, confirmation: None }) => Ok(reply),
        Ok(Outcome { reply, confirmation: Some(required_clock_ms) }) => {
            let deadline = deadline + worker.server.config.hold_timeout.get();
            Box::pin(timeout_at(deadline, worker.confirm_ownership(guard, required_clock_ms)))
                .await
                .map_err(|_| Failure::unavailable("ownership was not confirmed in time"))??;
            Ok(reply)
        }
        Err(error) => Err(Box::pin(worker.convert_write_error(guard, error)).await),
    }
}

fn convert_stored_reply(stored_reply: &[u8], protocol: Protocol, is_transaction: bool) -> Vec<u8> {
    let mut reply = Vec::with_capacity(stored_reply.len());
    let mut writer = ReplyWriter::new(&mut reply, protocol);
    if is_transaction && stored_reply == b"_\r\n" {
        writer.write_null_array();
    } else {
        writer.write_stored(stored_reply);
    }
    reply
}
