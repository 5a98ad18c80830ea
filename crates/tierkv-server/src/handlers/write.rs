//! Commands that go through a namespace's write queue: writes, transactions and `ONCE`.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_cluster::NamespaceGuard;
use tierkv_commands::{
    Command, CommandError, CommandId, CommandKind, Keyspace, MAX_REPLY_BYTES, OwnedArguments,
    Protocol, ReplyWriter, Role, execute,
};
use tierkv_engine::{Admission, Outcome, Ticket, Transaction, Watch, WriteError, WriteRequest};
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, KeyHasher, OwnedKey, Position, Record, RecordKind, RequestId};
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::time::{Instant, timeout_at};

use super::client::run_stateless_command;
use super::erasure::run_erase;
use super::import::{declare_import, run_import};
use super::{Flow, HandlerResult, Refusal, Session, get_common_slot, route_request};
use crate::connection::{
    Cost, OperationResult, Rejection, ReleaseCondition, Request, Write, WriteKind, WritePermit,
};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

const MAX_REQUEST_ID_BYTES: usize = 256;
/// Enough for any integer.
const SHORT_REPLY_BYTES: usize = 32;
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
    /// `None` if no command writes.
    write_kind: Option<WriteKind>,
    pub size_bytes: usize,
    /// Some reply may hold a stored value, so it can be large and must not be recorded.
    returns_values: bool,
    pub is_transaction: bool,
    pub watches: Vec<Watch>,
    /// The routing key and the ID of `ONCE`.
    once: Option<(OwnedKey, Box<[u8]>)>,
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

    fn run(&self, keyspace: &mut TransactionKeyspace<'_>, writer: &mut ReplyWriter<'_>) {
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

pub(super) struct TransactionKeyspace<'a> {
    pub transaction: &'a mut Transaction,
    pub hasher: KeyHasher,
    /// A key whose position is already computed.
    known_key: Option<Key<'a>>,
}

impl TransactionKeyspace<'_> {
    fn hash_key<'k>(&self, bytes: &'k [u8]) -> Key<'k> {
        match self.known_key {
            Some(key) if std::ptr::eq(key.bytes, bytes) => Key { position: key.position, bytes },
            _ => self.hasher.hash_key(bytes),
        }
    }
}

impl Keyspace for TransactionKeyspace<'_> {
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
#[derive(Default)]
struct Submission<'a> {
    slot: u16,
    /// See [`Script::positions`].
    positions: &'a [(Position, bool)],
    size_bytes: usize,
    is_transaction: bool,
    /// The request has an ID, so its reply is in the stored form.
    is_recorded: bool,
    reply_memory: Option<Arc<ReplyMemory>>,
}

impl Session {
    pub(super) fn start_write(&mut self, request: Request<'_>) -> HandlerResult {
        let slot = get_common_slot(request)?;
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return Ok(flow),
        };
        let worker = self.worker.clone();
        let hasher = worker.server.key_hasher;
        let positions: SmallVec<[_; 4]> =
            request.hash_keys(hasher).map(|key| (key.position, true)).collect();
        // A read comes here if it follows a write to its key.
        let write = (request.command.role == Role::Write).then(|| {
            let kind = WriteKind::from_command(request.command.id);
            Write { batch: request.batch, slot, kind, positions: &positions }
        });
        let permit = write.map(|write| self.admit_write(&worker, request, &guard, write));
        let permit = match permit.transpose() {
            Ok(permit) => permit,
            Err(flow) => return Ok(flow),
        };
        if let Some(admission) = permit.as_ref().map(|permit| permit.admission)
            && let Some(ticket) = self.try_submit_request(request, slot, &guard, admission)
            && let Some(permit) = permit
        {
            self.write_gate.record_submission(permit, &ticket);
            let size_bytes = size_of::<Step>() + request.arguments.get_size_bytes();
            let submission =
                Submission { slot, positions: &positions, size_bytes, ..Default::default() };
            self.queue_reply(request, guard, ticket, submission);
        } else {
            let mut script = Script::default();
            script.add_command(request, hasher)?;
            self.submit_routed_script(request, slot, guard, script, permit);
        }
        Ok(Flow::Started)
    }

    /// Evaluates a write with a short reply from the input buffer, unless it must wait for a read.
    fn try_submit_request(
        &self,
        request: Request<'_>,
        slot: u16,
        guard: &NamespaceGuard,
        admission: Admission,
    ) -> Option<Ticket> {
        let Request { command, arguments, first_key: known_key, .. } = request;
        if command.kind != CommandKind::Write || !command.is_reply_storable(arguments) {
            return None;
        }
        let hasher = self.worker.server.key_hasher;
        let read_count = if command.needs_old_value(arguments) { request.key_count } else { 0 };
        let read_keys = request.hash_keys(hasher).take(read_count);
        guard.get_namespace().try_submit(slot, admission, read_keys, |transaction| {
            let mut reply = Vec::with_capacity(SHORT_REPLY_BYTES);
            let mut keyspace = TransactionKeyspace { transaction, hasher, known_key };
            let mut writer = ReplyWriter::new(&mut reply, self.protocol);
            execute(command, arguments, &mut keyspace, &mut writer);
            reply
        })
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
            Ok(held) => held.guard.clone(),
            Err(flow) => return flow,
        };
        let positions = script.positions.clone();
        // `ONCE` writes its request record even around commands that only read.
        let kind = script.write_kind.or(script.once.as_ref().map(|_| WriteKind::Store));
        let write =
            kind.map(|kind| Write { batch: request.batch, slot, kind, positions: &positions });
        let worker = self.worker.clone();
        match write.map(|write| self.admit_write(&worker, request, &guard, write)).transpose() {
            Ok(permit) => {
                self.submit_routed_script(request, slot, guard, std::mem::take(script), permit);
                Flow::Started
            }
            Err(flow) => flow,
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
            return Ok(self.refuse_write(CommandLabel::new(request, None), failure));
        }
        let flow = start(self, request)?;
        if let Flow::Started = flow {
            self.worker.server.recent_writes.record_clear(batch.start_time);
        }
        Ok(flow)
    }

    /// Returns the permit to submit `write`, or else the command's outcome.
    #[inline]
    fn admit_write<'a>(
        &mut self,
        worker: &'a Worker,
        request: Request<'_>,
        guard: &NamespaceGuard,
        write: Write<'a>,
    ) -> Result<WritePermit<'a>, Flow> {
        match self.write_gate.admit_write(&worker.server, guard, &self.replies, write) {
            Ok(permit) => Ok(permit),
            Err(Rejection::NeedsCloseCheck) => Err(Flow::Blocked),
            Err(Rejection::Refused(failure)) => {
                Err(self.refuse_write(CommandLabel::new(request, Some(write.slot)), failure))
            }
        }
    }

    /// Counts the refusal here, because the reply to a closed connection may never be released.
    #[cold]
    fn refuse_write(&mut self, label: CommandLabel, failure: Failure) -> Flow {
        let counters = &mut self.worker.metrics.lock().counters;
        counters.expired_writes_total += u64::from(matches!(failure, Failure::WriteExpired));
        counters.superseded_writes_total += u64::from(matches!(failure, Failure::WriteSuperseded));
        self.replies.push_failure(label, failure);
        Flow::Started
    }

    /// A script that only reads has no `permit`.
    fn submit_routed_script(
        &mut self,
        request: Request<'_>,
        slot: u16,
        guard: NamespaceGuard,
        mut script: Script,
        permit: Option<WritePermit<'_>>,
    ) {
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
        if let Some(permit) = permit {
            self.write_gate.record_submission(permit, &ticket);
        }
        let Script { size_bytes, is_transaction, ref positions, .. } = script;
        let submission =
            Submission { slot, positions, size_bytes, is_transaction, is_recorded, reply_memory };
        self.queue_reply(request, guard, ticket, submission);
    }

    fn queue_reply(
        &mut self,
        request: Request<'_>,
        guard: NamespaceGuard,
        mut ticket: Ticket,
        submission: Submission<'_>,
    ) {
        let Submission { slot, positions, size_bytes, is_transaction, is_recorded, reply_memory } =
            submission;
        let server = &self.worker.server;
        let is_write = positions.iter().any(|(_, is_written)| *is_written);
        let deadline = match is_write {
            true => request.batch.deadline,
            false => request.batch.start_time + server.config.write_timeout,
        };
        let read_count = usize::from(ticket.is_loading());
        let sequence = self.replies.get_next_sequence();
        if !is_recorded
            && reply_memory.is_none()
            && let Some((batch, reply)) = ticket.take_queued_reply()
        {
            self.replies.writes.add_keys(sequence, positions);
            let commit_id =
                (guard.get_namespace().get_id(), guard.get_namespace().get_epoch(), batch);
            let label = CommandLabel::new(request, Some(slot));
            self.replies.push_queued_write(label, size_bytes, &reply, commit_id, || {
                let worker = self.worker.clone();
                async move {
                    finish_write(
                        &worker,
                        &guard,
                        wait_for_ticket(ticket, deadline, true).await?,
                        deadline,
                    )
                    .await
                }
            });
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
        let label = CommandLabel::new(request, Some(slot));
        let cost = Cost { request_bytes: size_bytes, read_count };
        self.replies.push_operation_with_condition(label, condition, cost, async move {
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
        });
    }
}

pub(super) async fn wait_for_ticket(
    mut ticket: Ticket,
    deadline: Instant,
    is_write: bool,
) -> Result<Result<Outcome, WriteError>, Failure> {
    timeout_at(deadline, ticket.wait()).await.map_err(|_| match is_write {
        true => Failure::Indeterminate("the commit did not finish within write_timeout"),
        false => Failure::unavailable("an earlier write to the key is not committed yet"),
    })
}

/// Turns the engine's result into a reply. The rare steps are boxed to keep the future small.
pub(super) async fn finish_write(
    worker: &Worker,
    guard: &NamespaceGuard,
    result: Result<Outcome, WriteError>,
    deadline: Instant,
) -> OperationResult {
    match result {
        Ok(Outcome { reply, confirmation: None }) => Ok(reply),
        Ok(Outcome { reply, confirmation: Some(required_clock_ms) }) => {
            let deadline = deadline + worker.server.config.hold_timeout;
            Box::pin(timeout_at(deadline, worker.confirm_ownership(guard, required_clock_ms)))
                .await
                .map_err(|_| Failure::unavailable("ownership was not confirmed in time"))??;
            Ok(reply)
        }
        Err(error) => Err(Box::pin(convert_write_error(worker, guard, error)).await),
    }
}

async fn convert_write_error(
    worker: &Worker,
    guard: &NamespaceGuard,
    error: WriteError,
) -> Failure {
    match error {
        WriteError::NotOwner => {
            Failure::Redirect(worker.find_redirect(guard.get_namespace().get_id()).await)
        }
        WriteError::QueueFull => Failure::WriteQueueFull,
        WriteError::Read(error) => worker.convert_read_error(guard, error).await,
        WriteError::Indeterminate => Failure::Indeterminate("ownership was lost during the commit"),
        WriteError::Applied => Failure::Applied,
        WriteError::ExpiredId => Failure::ExpiredId,
        WriteError::Source(error) if error != tierkv_engine::SourceError::FutureTime => {
            Failure::LostDeletes(error.to_string())
        }
        error => Failure::Invalid(error.to_string()),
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
