//! Runs Lua scripts on a transaction, and decides which commands and keys they may use (U1, U2).

use std::time::Duration;

use smallvec::SmallVec;
use tierkv_commands::{Arguments, Command, CommandId, CommandKind, ReplyWriter, run_with_seed};
use tierkv_engine::{TreeError, WriteError};
use tierkv_format::get_slot;
use tierkv_lua::{Budget, Host, MAX_STEP_COUNT, Outcome, run_script};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::evaluator::{Step, run_data_command};
use super::keyspace::TransactionKeyspace;
use super::script_caller::ScriptCaller;
use crate::handlers::client::{run_stateless_command, write_time};
use crate::handlers::read_script::PublishedRows;
use crate::scripts::Scripts;
use crate::security::{AuditEvent, Denial, KeyDigest, KeyRights, list_erased_keys};

/// A request runs once more for each undeclared key outside RAM on which further ones depend. It is
/// refused after both this many runs and its time limit.
const MIN_RUN_COUNT_LIMIT: u32 = 32;
/// In the write queue, the later requests of its slot wait meanwhile.
const MAX_QUEUED_RERUN_TIME: Duration = Duration::from_millis(500);
const MAX_PUBLISHED_RERUN_TIME: Duration = Duration::from_millis(1500);
const SLOW_LOADS_ERROR: &str = "the keys that the script does not declare were not loaded in time";
const MAX_TOTAL_STEP_COUNT: u64 = 2 * MAX_STEP_COUNT;
/// The limit on the undeclared keys of one request, each of which also counts the memory of its load.
const MAX_UNDECLARED_BYTES: usize = 8 << 20;
const LOAD_OVERHEAD_BYTES: usize = 512;
const SAVEPOINT_STEPS_PER_KEY: u64 = 10;
/// For the order of abandoned writes, further keys count as undeclared (A10).
const MAX_COMPARED_KEY_COUNT: usize = 32;
const UNDECLARED_KEYS_ERROR: &str =
    "the script uses too many keys that it does not declare; pass them in KEYS";

/// The inputs of a request's scripts that would differ on each run. A script may derive a key from them,
/// so each run gets those of the one before.
#[derive(Clone, Default)]
struct Choices {
    /// Chosen at the first use.
    seed: Option<u64>,
    seed_count: u64,
    /// The results of `TIME`, which are repeated only while the namespace's clock is `now_ms`.
    times_us: SmallVec<[u64; 2]>,
    time_count: usize,
    now_ms: u64,
}

impl Choices {
    fn create_seed(&mut self, scripts: &Scripts) -> u64 {
        const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
        self.seed_count += 1;
        let seed = *self.seed.get_or_insert_with(|| scripts.engine.get_env().next_u64());
        seed.wrapping_add(self.seed_count.wrapping_mul(INCREMENT))
    }

    fn create_time_us(&mut self, scripts: &Scripts, slot: Option<u16>, now_ms: u64) -> u64 {
        if std::mem::replace(&mut self.now_ms, now_ms) != now_ms {
            self.times_us.truncate(self.time_count);
        }
        if self.time_count == self.times_us.len() {
            self.times_us.push(scripts.create_time_us(slot, now_ms));
        }
        self.time_count += 1;
        self.times_us[self.time_count - 1]
    }
}

/// What the discarded runs of one request have used.
#[derive(Default)]
pub(crate) struct EarlierRuns {
    /// The runs use the published state, so no write waits for them.
    is_published: bool,
    run_count: u32,
    second_run_time: Option<Instant>,
    choices: Option<Choices>,
    step_count: u64,
    undeclared_bytes: usize,
    has_logged_refusal: bool,
    pub has_undeclared_key: bool,
}

impl EarlierRuns {
    pub fn for_published_state() -> Self {
        Self { is_published: true, ..Self::default() }
    }
}

/// Runs the scripts of one run of a request, which share their limits.
pub(crate) struct ScriptRunner<'a> {
    scripts: &'a Scripts,
    pub budget: Budget,
    choices: Choices,
    undeclared_bytes: usize,
    /// Only the first refusal of a request is logged.
    has_logged_refusal: bool,
    erasure: Option<AuditEvent>,
    has_undeclared_key: bool,
}

impl<'a> ScriptRunner<'a> {
    fn new(scripts: &'a Scripts) -> Self {
        Self {
            scripts,
            budget: Budget::default(),
            choices: Choices::default(),
            undeclared_bytes: 0,
            has_logged_refusal: false,
            erasure: None,
            has_undeclared_key: false,
        }
    }

    /// An error is the reason why the request must not run again.
    pub fn start_run(scripts: &'a Scripts, earlier: &mut EarlierRuns) -> Result<Self, WriteError> {
        let EarlierRuns { run_count, step_count, undeclared_bytes, has_logged_refusal, .. } =
            *earlier;
        let max_time =
            if earlier.is_published { MAX_PUBLISHED_RERUN_TIME } else { MAX_QUEUED_RERUN_TIME };
        if step_count > MAX_TOTAL_STEP_COUNT || undeclared_bytes > MAX_UNDECLARED_BYTES {
            return Err(WriteError::TooLarge(UNDECLARED_KEYS_ERROR));
        } else if run_count > 0
            && earlier.second_run_time.get_or_insert_with(Instant::now).elapsed() > max_time
            && run_count >= MIN_RUN_COUNT_LIMIT
        {
            // A repeat finds the loaded keys in RAM.
            return Err(WriteError::Read(TreeError::Unavailable(SLOW_LOADS_ERROR.into()).into()));
        }
        let choices =
            Choices { seed_count: 0, time_count: 0, ..earlier.choices.take().unwrap_or_default() };
        Ok(Self { choices, undeclared_bytes, has_logged_refusal, ..Self::new(scripts) })
    }

    /// Returns the seed for the random choices of the request's next command.
    pub(super) fn create_seed(&mut self) -> u64 {
        self.choices.create_seed(self.scripts)
    }

    /// Returns the erasures of this run, if the node has an audit log.
    pub fn finish_run(self, earlier: &mut EarlierRuns) -> Option<AuditEvent> {
        earlier.run_count += 1;
        earlier.choices = Some(self.choices);
        earlier.step_count += self.budget.get_step_count();
        earlier.undeclared_bytes = self.undeclared_bytes;
        earlier.has_logged_refusal = self.has_logged_refusal;
        earlier.has_undeclared_key |= self.has_undeclared_key;
        self.erasure
    }

    /// Runs a script that changes nothing. `rows` is absent if its request has no key.
    pub fn run_on_rows(
        &mut self,
        command: &Command,
        arguments: Arguments<'_>,
        rows: Option<&mut PublishedRows<'_>>,
        writer: &mut ReplyWriter<'_>,
    ) {
        self.run_call(command, arguments, rows.map_or(Keys::None, Keys::Published), writer);
    }

    pub(super) fn run_on_keyspace(
        &mut self,
        step: &Step,
        keyspace: &mut TransactionKeyspace<'_, '_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Outcome {
        let first_key = step.command.get_keys(step.arguments.view()).next();
        keyspace.script_key = first_key.map(|key| keyspace.hash_key(key).to_owned_key());
        if step.command.is_write() {
            let (call, _) = ScriptCaller::split_call(step.command, step.arguments.view());
            let keys = call.keys.iter().map(|key| keyspace.hasher.hash_key(key));
            let parts = [call.text].into_iter().chain(call.keys.iter()).chain(call.values.iter());
            keyspace.transaction.start_script_call(keys, parts);
        }
        let savepoint = keyspace.transaction.create_savepoint();
        self.budget.add_steps(savepoint.get_key_count() as u64 * SAVEPOINT_STEPS_PER_KEY);
        let outcome =
            self.run_call(step.command, step.arguments.view(), Keys::Queued(keyspace), writer);
        keyspace.transaction.finish_script_call(outcome == Outcome::Failed);
        if outcome == Outcome::Failed && !is_bug_planted("failed_script_keeps_writes") {
            record_probe("server.script_rolled_back");
            keyspace.transaction.roll_back(savepoint);
        } else if outcome == Outcome::NoMemory {
            keyspace.transaction.refuse_request(WriteError::NoInterpreterMemory);
        }
        outcome
    }

    fn run_call(
        &mut self,
        command: &Command,
        arguments: Arguments<'_>,
        keys: Keys<'_, '_, '_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Outcome {
        let (call, caller) = ScriptCaller::split_call(command, arguments);
        let mut host = ScriptHost {
            scripts: self.scripts,
            caller,
            rights: KeyRights::decode_rights(caller.encoded_rights)
                .filter(|_| !is_bug_planted("script_ignores_rights")),
            may_write: command.is_write(),
            keys,
            choices: &mut self.choices,
            undeclared_bytes: &mut self.undeclared_bytes,
            has_logged_refusal: &mut self.has_logged_refusal,
            erased_keys: Vec::new(),
            declared_keys: command.get_keys(arguments).take(MAX_COMPARED_KEY_COUNT).collect(),
            has_undeclared_key: &mut self.has_undeclared_key,
        };
        let reservation = self.scripts.create_reservation();
        let outcome = run_script(call, &mut host, &mut self.budget, reservation, writer);
        if outcome != Outcome::Failed && !host.erased_keys.is_empty() {
            let create_event = || caller.create_audit_event("del", Vec::new());
            self.erasure.get_or_insert_with(create_event).key_digests.extend(host.erased_keys);
        }
        outcome
    }
}

/// The data on which a script runs.
enum Keys<'a, 'k, 't> {
    /// The request has no key, and so no slot.
    None,
    Queued(&'a mut TransactionKeyspace<'k, 't>),
    Published(&'a mut PublishedRows<'k>),
}

struct ScriptHost<'a, 'k, 't> {
    scripts: &'a Scripts,
    caller: ScriptCaller<'a>,
    rights: Option<KeyRights>,
    may_write: bool,
    keys: Keys<'a, 'k, 't>,
    choices: &'a mut Choices,
    undeclared_bytes: &'a mut usize,
    has_logged_refusal: &'a mut bool,
    /// Empty without an audit log.
    erased_keys: Vec<KeyDigest>,
    declared_keys: SmallVec<[&'a [u8]; 4]>,
    has_undeclared_key: &'a mut bool,
}

impl Host for ScriptHost<'_, '_, '_> {
    /// Every command and key of a script passes this check, whether the key is declared or not.
    /// A script that may write needs the role `write`, and no allowed command needs more.
    fn check_access(
        &self,
        command: &Command,
        arguments: Arguments<'_>,
    ) -> Result<(), &'static str> {
        use CommandId::{Echo, Ping, Select, Time};
        if command.kind == CommandKind::Server && !matches!(command.id, Echo | Ping | Select | Time)
        {
            return Err("ERR This command is not allowed from script");
        }
        self.check_rights(command, arguments).map_err(Denial::get_message)?;
        let is_in_slot = |key| match &self.keys {
            Keys::None => {
                Err("ERR a script that uses keys must declare one, which selects its slot")
            }
            Keys::Queued(keyspace) => {
                Ok(keyspace.hash_key(key).get_slot() == keyspace.transaction.get_slot())
            }
            Keys::Published(rows) => Ok(get_slot(key) == rows.slot),
        };
        command.get_keys(arguments).try_for_each(|key| match is_in_slot(key)? {
            true => Ok(()),
            false => Err("ERR Script attempted to access keys that do not hash to the same slot"),
        })
    }

    fn report_refusal(&mut self, command: &Command, arguments: Arguments<'_>) {
        if let Some(log) = &self.scripts.audit_log
            && let Err(denial) = self.check_rights(command, arguments)
            && !std::mem::replace(self.has_logged_refusal, true)
        {
            let digests = Vec::from_iter(denial.get_key().map(|key| log.compute_digest(key)));
            let event = self.caller.create_audit_event(command.name, digests);
            log.record_refusal(event.user.clone().as_ref(), "NOPERM", || event);
        }
    }

    fn run_command(
        &mut self,
        command: &'static Command,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Option<u64> {
        if command.kind == CommandKind::Server {
            self.run_keyless_command(command.id, arguments, writer);
            return Some(0);
        }
        let seed = self.choices.create_seed(self.scripts);
        let mut add_undeclared_key = |key: &[u8]| {
            record_probe("server.script_reads_undeclared_key");
            *self.undeclared_bytes += key.len() + LOAD_OVERHEAD_BYTES;
            (*self.undeclared_bytes <= MAX_UNDECLARED_BYTES).then_some(())
        };
        let keyspace = match &mut self.keys {
            Keys::None => return None,
            Keys::Queued(keyspace) => keyspace,
            Keys::Published(rows) => {
                for key in command.get_keys(arguments) {
                    if !rows.require_key(key) {
                        add_undeclared_key(key)?;
                    }
                }
                return Some(run_with_seed(seed, || rows.run_command(command, arguments, writer)));
            }
        };
        *self.has_undeclared_key = *self.has_undeclared_key
            || command.get_keys(arguments).any(|key| !self.declared_keys.contains(&key));
        if command.needs_old_value(arguments) {
            for key in command.get_keys(arguments) {
                let hashed_key = keyspace.hash_key(key);
                if self.may_write {
                    keyspace.transaction.record_script_read(hashed_key);
                }
                if !keyspace.transaction.require_input(hashed_key) {
                    add_undeclared_key(key)?;
                }
            }
        }
        run_with_seed(seed, || run_data_command(command, arguments, keyspace, writer));
        if let Some(log) = &self.scripts.audit_log {
            let keys = list_erased_keys(command, arguments, &self.scripts.engine);
            self.erased_keys.extend(keys.map(|key| log.compute_digest(key)));
        }
        let work_bytes = keyspace.take_work_bytes(command, arguments);
        (!keyspace.transaction.is_refused()).then_some(work_bytes)
    }

    fn create_seed(&mut self) -> u64 {
        self.choices.create_seed(self.scripts)
    }
}

impl ScriptHost<'_, '_, '_> {
    fn check_rights<'a>(
        &self,
        command: &Command,
        arguments: Arguments<'a>,
    ) -> Result<(), Denial<'a>> {
        let check =
            |rights: &KeyRights| rights.check_command(command, arguments, &self.scripts.engine);
        self.rights.as_ref().map_or(Ok(()), check)
    }

    fn run_keyless_command(
        &mut self,
        id: CommandId,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) {
        let (time, slot) = match &mut self.keys {
            Keys::Queued(TransactionKeyspace { transaction, .. }) => {
                if id == CommandId::Time {
                    transaction.time.record_time_read();
                }
                (transaction.time.get_bounds(), Some(transaction.get_slot()))
            }
            Keys::Published(rows) => (rows.time, Some(rows.slot)),
            Keys::None => (self.scripts.engine.get_time_source().get_time(), None),
        };
        match id {
            CommandId::Time if !time.is_disputed() => {
                write_time(self.choices.create_time_us(self.scripts, slot, time.now_ms), writer)
            }
            _ => run_stateless_command(id, arguments, time, writer)
                .unwrap_or_else(|refusal| writer.write_error(refusal)),
        }
    }
}
