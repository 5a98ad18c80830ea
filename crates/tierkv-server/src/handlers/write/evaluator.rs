//! Runs the commands of a script under the namespace's write lock, and accounts for their reply.

mod recorded_reply;

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_commands::{
    Arguments, Command, CommandId, CommandKind, Keyspace, OwnedArguments, Protocol, ReplyWriter,
    execute, run_with_seed,
};
use tierkv_engine::{BlockPolicy, TimeBounds, Transaction, WriteError};
use tierkv_format::{KeyHasher, RequestId};
use tierkv_lua::Outcome;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{MemoryPool, Reservation};

use self::recorded_reply::{ReplyContent, ReplyParts, redact_reply, redact_values};
use super::keyspace::TransactionKeyspace;
use super::script_runner::{EarlierRuns, ScriptRunner};
use crate::failure::Failure;
use crate::handlers::client::run_stateless_command;
use crate::handlers::erasure::{run_erase, run_unblock};
use crate::handlers::import::run_import;
use crate::handlers::read::get_max_reply_bytes;
use crate::handlers::transaction_work::{TOO_MUCH_WORK, TransactionWork};
use crate::scripts::Scripts;
use crate::security::{AuditEvent, AuditLog, OK_OUTCOME, PendingEvent};

/// A reply above this size counts against the client buffers while it waits for its commit.
const LARGE_REPLY_BYTES: usize = 4 * 1024;
pub(crate) const REPLY_TOO_LARGE: &str = "ERR the command ran, but the reply to EXEC is too large";
const WRITE_BEYOND_REPLY_LIMIT: &str =
    "the reply to EXEC is too large, so no part of the transaction was applied; split it";

pub(super) struct Step {
    pub command: &'static Command,
    pub arguments: OwnedArguments,
}

impl Step {
    fn run_stateless(&self, time: TimeBounds, writer: &mut ReplyWriter<'_>) {
        if let Err(refusal) =
            run_stateless_command(self.command.id, self.arguments.view(), time, writer)
        {
            writer.write_error(refusal);
        }
    }

    fn run(&self, keyspace: &mut TransactionKeyspace<'_, '_>, writer: &mut ReplyWriter<'_>) {
        let arguments = self.arguments.view();
        if self.command.id == CommandId::Erase {
            run_erase(arguments, keyspace.hasher, keyspace.transaction, writer);
        } else if self.command.id == CommandId::Import {
            let policy = keyspace.transaction.set_block_policy(BlockPolicy::Admit);
            run_import(arguments, keyspace, writer);
            keyspace.transaction.set_block_policy(policy);
        } else if self.command.is_unblock() {
            run_unblock(arguments, keyspace.hasher, keyspace.transaction, writer);
        } else if self.command.kind == CommandKind::Server {
            if self.command.id == CommandId::Time {
                keyspace.record_time_in_reply();
            }
            self.run_stateless(keyspace.transaction.time.get_bounds(), writer);
        } else {
            run_data_command(self.command, arguments, keyspace, writer);
        }
    }
}

pub(super) fn run_data_command(
    command: &Command,
    arguments: Arguments<'_>,
    keyspace: &mut TransactionKeyspace<'_, '_>,
    writer: &mut ReplyWriter<'_>,
) {
    // Dropping only the write to the destination would lose the source.
    let policy =
        command.is_move().then(|| keyspace.transaction.set_block_policy(BlockPolicy::Refuse));
    execute(command, arguments, keyspace, writer);
    if let Some(policy) = policy {
        keyspace.transaction.set_block_policy(policy);
    }
}

/// Accounts for a reply while the engine holds it, so that a pipeline of small requests for a large
/// value cannot exhaust the node's memory.
struct ReplyMemory {
    pool: MemoryPool,
    reservation: Mutex<Option<Reservation>>,
}

/// The connection's part of a reply that the engine will render and hold.
pub(super) struct PendingReply {
    protocol: Protocol,
    is_transaction: bool,
    /// The request has an ID, so its reply is in the stored form.
    is_recorded: bool,
    memory: Option<Arc<ReplyMemory>>,
    /// The erasures of the request's Lua scripts, of which its entry node does not know.
    erasure: Option<Arc<Mutex<PendingEvent>>>,
}

impl PendingReply {
    /// `pool` is present if the reply may hold stored values.
    pub fn new(
        protocol: Protocol,
        is_transaction: bool,
        request_id: Option<&RequestId>,
        pool: Option<&MemoryPool>,
    ) -> Self {
        let memory = pool.map(|pool| {
            Arc::new(ReplyMemory { pool: pool.clone(), reservation: Mutex::new(None) })
        });
        Self { protocol, is_transaction, is_recorded: request_id.is_some(), memory, erasure: None }
    }

    pub fn enable_audit(&mut self, log: &Arc<AuditLog>) {
        self.erasure = Some(Arc::new(Mutex::new(PendingEvent { log: log.clone(), event: None })));
    }

    pub fn create_evaluator(
        &self,
        steps: SmallVec<[Step; 1]>,
        hasher: KeyHasher,
        scripts: Option<Arc<Scripts>>,
    ) -> Evaluator {
        Evaluator {
            scripts,
            earlier_runs: EarlierRuns::default(),
            steps,
            is_transaction: self.is_transaction,
            is_recorded: self.is_recorded,
            protocol: self.protocol,
            hasher,
            reply_memory: self.memory.clone(),
            erasure: self.erasure.clone(),
        }
    }

    /// Returns whether the engine's reply, if it is rendered already, needs no [`Self::finish_reply`].
    pub fn is_plain(&self) -> bool {
        !self.is_recorded
            && self.memory.as_ref().is_none_or(|memory| memory.reservation.lock().is_none())
            && self.erasure.as_ref().is_none_or(|erasure| erasure.lock().event.is_none())
    }

    /// Removes the values from the recorded reply of a user with other rights.
    pub fn apply_rights(&self, mut outcome: tierkv_engine::Outcome) -> tierkv_engine::Outcome {
        if outcome.has_other_rights && !self.is_aborted(&outcome.reply) {
            outcome.reply = redact_values(&outcome.reply);
        }
        outcome
    }

    /// Returns whether the recorded `reply` is that of a transaction whose watch failed.
    fn is_aborted(&self, reply: &[u8]) -> bool {
        self.is_transaction && reply == b"_\r\n"
    }

    /// Releases the reservation, and returns the engine's `reply` in the connection's protocol.
    pub fn finish_reply(self, reply: Vec<u8>) -> Vec<u8> {
        self.erasure.iter().for_each(|erasure| erasure.lock().finish_event(OK_OUTCOME));
        if !self.is_recorded {
            return reply;
        }
        let mut converted = Vec::with_capacity(reply.len());
        let mut writer = ReplyWriter::new(&mut converted, self.protocol);
        if self.is_aborted(&reply) {
            writer.write_null_array();
        } else {
            writer.write_stored(&reply);
        }
        converted
    }
}

/// The part of a script that runs under the namespace's write lock.
pub(super) struct Evaluator {
    steps: SmallVec<[Step; 1]>,
    is_transaction: bool,
    is_recorded: bool,
    protocol: Protocol,
    hasher: KeyHasher,
    reply_memory: Option<Arc<ReplyMemory>>,
    erasure: Option<Arc<Mutex<PendingEvent>>>,
    /// Present if a step runs a Lua script.
    scripts: Option<Arc<Scripts>>,
    earlier_runs: EarlierRuns,
}

impl Evaluator {
    pub fn has_used_undeclared_key(&self) -> bool {
        self.earlier_runs.has_undeclared_key
    }

    pub fn evaluate(&mut self, transaction: &mut Transaction) -> Vec<u8> {
        let mut reply = Vec::new();
        let pool = self.reply_memory.as_ref().map(|memory| &memory.pool);
        // A repeat may come on a connection with another protocol.
        let writer = match self.is_recorded && !transaction.has_watch_failed() {
            true => ReplyWriter::for_stored_form(&mut reply),
            false if self.is_recorded => ReplyWriter::new(&mut reply, Protocol::Resp3),
            false => ReplyWriter::new(&mut reply, self.protocol),
        };
        let mut writer = writer.with_max_reply_bytes(pool.map_or(usize::MAX, get_max_reply_bytes));
        let (mut erasure, mut parts) = (None, ReplyParts::new());
        if transaction.has_watch_failed() {
            writer.write_null_array();
        } else if pool.is_some_and(|pool| pool.get_used_bytes() >= pool.get_limit_bytes()) {
            record_probe("server.evaluation_without_client_buffers");
            transaction.refuse_request(WriteError::ClientBuffersFull);
        } else {
            erasure = self.run_steps(transaction, &mut writer, &mut parts);
        }
        if let Some(pending) = &self.erasure {
            pending.lock().event = erasure.filter(|_| !transaction.is_refused());
        }
        if transaction.is_refused() {
            parts.clear();
        }
        if let Some(error) = transaction.take_block_refusal() {
            let failure = match error {
                tierkv_engine::WriteError::Erased => Failure::Erased,
                error => Failure::Invalid(error.to_string()),
            };
            writer.truncate(0);
            writer.write_error(failure.describe(0));
        }
        // The size depends on the stored rows. Without a record, a repeat could apply after a delete.
        if self.is_recorded
            && let Some(message) = transaction.take_size_refusal()
        {
            writer.truncate(0);
            writer.write_error(Failure::Invalid(message.into()).describe(0));
        }
        transaction.recorded_reply = redact_reply(&reply, parts);
        if let Some(memory) = self.reply_memory.as_ref().filter(|_| reply.len() > LARGE_REPLY_BYTES)
        {
            *memory.reservation.lock() = Some(memory.pool.force_reserve(reply.capacity()));
        }
        reply
    }

    /// Returns the erasures of its Lua scripts, if the node has an audit log. It fills `parts` if the
    /// request has an ID.
    fn run_steps(
        &mut self,
        transaction: &mut Transaction,
        writer: &mut ReplyWriter<'_>,
        parts: &mut ReplyParts,
    ) -> Option<AuditEvent> {
        let start_run = |scripts| ScriptRunner::start_run(scripts, &mut self.earlier_runs);
        let mut runner = match self.scripts.as_deref().map(start_run).transpose() {
            Ok(runner) => runner,
            Err(error) => {
                transaction.refuse_request(error);
                return None;
            }
        };
        if self.is_transaction {
            writer.write_array_header(self.steps.len());
        }
        let mut keyspace = TransactionKeyspace::new(transaction, self.hasher, None);
        let mut work = TransactionWork::default();
        for step in &self.steps {
            let start = writer.get_length();
            let mut outcome = None;
            if start > writer.get_max_reply_bytes() {
                // A command that gets an error must change nothing.
                if step.command.is_write() {
                    let error = WriteError::TooLarge(WRITE_BEYOND_REPLY_LIMIT);
                    keyspace.transaction.refuse_request(error);
                }
                writer.write_error(REPLY_TOO_LARGE);
            } else if let Some(runner) = runner.as_mut().filter(|_| step.command.is_script()) {
                outcome = Some(runner.run_on_keyspace(step, &mut keyspace, writer));
            } else if let Some(runner) = &mut runner {
                run_with_seed(runner.create_seed(), || step.run(&mut keyspace, writer));
            } else {
                step.run(&mut keyspace, writer);
            }
            if self.is_recorded {
                let content = match outcome {
                    Some(Outcome::ReturnedNumbers) => ReplyContent::Storable,
                    Some(Outcome::ReturnedString) => ReplyContent::MayHoldData,
                    Some(Outcome::Failed | Outcome::NoMemory) => ReplyContent::ScriptFailure,
                    None if !step.command.is_reply_storable(step.arguments.view())
                        && writer.has_bulk_since(start) =>
                    {
                        ReplyContent::MayHoldData
                    }
                    None => ReplyContent::Storable,
                };
                parts.push((start, content));
            }
            let work_bytes = keyspace.take_work_bytes(step.command, step.arguments.view());
            if !work.add_work(work_bytes) {
                keyspace.transaction.refuse_request(WriteError::TooLarge(TOO_MUCH_WORK));
            }
            if keyspace.transaction.is_refused() {
                break;
            }
        }
        runner?.finish_run(&mut self.earlier_runs)
    }
}
