//! The state of a client's session, and the dispatch of its commands.
//!
//! Every command adds exactly one entry to the session's reply queue.

mod access;
mod administration;
mod client;
mod cold_rows;
mod database;
mod direct_port;
mod erasure;
mod forwarded;
mod generation;
mod import;
mod ingest;
mod keyspace;
mod library;
mod lost_watches;
mod once_element;
mod proxy;
pub(crate) mod read;
mod read_script;
mod read_transaction;
mod replica;
mod scripts;
mod topology;
mod transaction;
mod transaction_work;
mod wait;
mod write;

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use tierkv_cache::Guard;
use tierkv_commands::{
    Arguments, CommandError, CommandId, CommandKind, Protocol, ProtocolError, ReplyWriter,
};
use tierkv_format::get_slot;
use tokio::time::Instant;

pub(crate) use self::client::ClientInfo;
use self::client::GuessWait;
pub(crate) use self::forwarded::LinkWatches;
use self::library::Library;
use self::lost_watches::WatchGuard;
pub(crate) use self::once_element::add_once_element;
use self::proxy::Proxy;
use self::read_script::ReadScripts;
pub(crate) use self::replica::{ReplicaRounds, start_replica_batch};
use self::scripts::{ScriptLookup, find_script_command};
use self::transaction::{OpenTransaction, WatchedKeys};
use crate::connection::{
    ClientChecks, HeldNamespace, LoadGate, ReleaseCondition, ReplyGate, ReplyQueue, Request,
    Router, Routing, WriteGate,
};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::security::{AuditEvent, RateCredit, User};
use crate::worker::{Port, Worker};

pub(crate) enum Flow {
    /// The command has its entry in the reply queue.
    Started,
    /// The command had no effect; start it again after the next event.
    Blocked(Wait),
}

/// Why a command cannot start yet.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    /// Earlier commands of the connection must be answered.
    Replies,
    /// The session waits for something of its own, such as the check of a password.
    Session,
    Route,
    /// The write may be abandoned (A3-A8).
    CloseCheck,
    /// Another write or a `FLUSHALL` has reserved the slot.
    Reservation,
    /// The queue of the SSD is full.
    Disk,
    /// The client buffers are exhausted.
    Memory,
    /// The reply exceeds the credit of its forwarded batch.
    Credit {
        reply_bytes: u32,
    },
}

/// An error in a command itself. `Display` gives the reply.
#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error("CROSSSLOT Keys in request don't hash to the same slot")]
    CrossSlot,
    #[error("{0}")]
    Fixed(&'static str),
    #[error("{0}")]
    Formatted(String),
    #[error(transparent)]
    Denied(Box<access::Denied>),
    /// The command is blocked until [`GuessWait::resume_time`], or by the rate limit.
    #[error("UNAVAILABLE the command has not started")]
    Delayed,
}

type HandlerResult<T = Flow> = Result<T, Refusal>;

pub(crate) struct Session {
    pub worker: Arc<Worker>,
    pub peer_address: Arc<str>,
    pub replies: ReplyQueue,
    pub router: Router,
    pub write_gate: WriteGate,
    /// Present while a `FLUSHALL` runs.
    pub client_checks: Option<Box<ClientChecks>>,
    pub port: Port,
    /// Present on the endpoint and the shard port.
    pub proxy: Option<Box<Proxy>>,
    /// Set by `CLIENT ROUTING DIRECT`.
    has_direct_routing: bool,
    /// The latest `SELECT` named a database that does not exist.
    has_other_database: bool,
    /// Its value at the latest `MULTI`.
    had_other_database: bool,
    pub load_gate: LoadGate,
    pub reply_gate: ReplyGate,
    /// No further command starts; the connection closes once the earlier ones are answered.
    pub is_closing: bool,
    /// Present until the client authenticates.
    pub authentication_deadline: Option<Instant>,
    client_id: u64,
    pub user: Option<User>,
    pub rate_credit: RateCredit,
    /// Those of the open transaction, whose outcome is that of its `EXEC`.
    queued_audit_events: Vec<AuditEvent>,
    authentication_failure_count: u32,
    pub guess_wait: Option<GuessWait>,
    protocol: Protocol,
    library: Library,
    /// Set by `CLIENT MAINT_NOTIFICATIONS ON`.
    accepts_notifications: bool,
    transaction: Option<Box<OpenTransaction>>,
    watched_keys: WatchedKeys,
    watch_guard: WatchGuard,
    script_lookup: ScriptLookup,
    read_scripts: ReadScripts,
    pub read_sequence: tierkv_engine::ReadSequence,
    /// A command without a key is running, and later commands wait for it.
    is_behind_barrier: bool,
    /// The sequence numbers of the commands that the latest `WAIT` covered, itself included.
    waited_sequences: Range<u64>,
}

impl Session {
    pub fn new(worker: Arc<Worker>, peer_address: Arc<str>, connect_time: Instant) -> Self {
        let client_id = client::register_client(&worker, &peer_address);
        let mut session = Self::with_client_id(worker, peer_address, connect_time, client_id);
        session.reset_state();
        session
    }

    fn with_client_id(
        worker: Arc<Worker>,
        peer_address: Arc<str>,
        connect_time: Instant,
        client_id: u64,
    ) -> Self {
        let incarnation = worker.server.cluster.get_incarnation();
        Self {
            client_id,
            write_gate: WriteGate::new(client_id, connect_time, incarnation),
            router: Router::new(worker.clone()),
            replies: ReplyQueue::new(read::get_max_reply_bytes(&worker.server.client_memory)),
            worker,
            peer_address,
            client_checks: None,
            proxy: None,
            port: Port::Cluster,
            has_direct_routing: false,
            has_other_database: false,
            had_other_database: false,
            load_gate: LoadGate::default(),
            reply_gate: ReplyGate::default(),
            is_closing: false,
            authentication_deadline: None,
            user: None,
            rate_credit: RateCredit::default(),
            queued_audit_events: Vec::new(),
            authentication_failure_count: 0,
            guess_wait: None,
            protocol: Protocol::Resp2,
            library: Library::Unnamed,
            accepts_notifications: false,
            transaction: None,
            watched_keys: WatchedKeys::default(),
            read_sequence: Default::default(),
            watch_guard: WatchGuard::new(connect_time),
            script_lookup: ScriptLookup::Idle,
            read_scripts: ReadScripts::default(),
            is_behind_barrier: false,
            waited_sequences: 0..0,
        }
    }

    #[inline]
    pub fn is_authenticated(&self) -> bool {
        self.user.is_some()
    }

    #[inline]
    pub fn may_half_close(&self) -> bool {
        self.watch_guard.library.closes_only_output()
    }

    pub fn closes_after_timeout(&self) -> bool {
        self.watch_guard.library.closes_after_timeout()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.replies.get_size_bytes()
            + self.watched_keys.size_bytes
            + self.watch_guard.get_size_bytes()
            + self.proxy.as_ref().map_or(0, |proxy| proxy.forwarder.get_size_bytes())
            + self.transaction.as_ref().map_or(0, |transaction| transaction.get_size_bytes())
    }

    #[inline]
    pub fn start_command(&mut self, request: &Request<'_>, cache_guard: &Guard) -> Flow {
        if self.is_behind_barrier && !self.replies.is_empty() {
            return Flow::Blocked(Wait::Replies);
        }
        self.is_behind_barrier = false;
        if self.write_gate.is_fenced() {
            let slot = request.first_key.filter(|_| self.proxy.is_none()).map(|key| key.get_slot());
            let label = CommandLabel::new(request, slot);
            self.replies.push_failure(label, Failure::StaleConnection);
            return Flow::Started;
        }
        self.refresh_user();
        let tokens =
            if self.rate_credit.has_token() { Ok(()) } else { self.acquire_tokens(request) };
        if let Err(Refusal::Delayed) = tokens {
            return Flow::Blocked(Wait::Session);
        }
        let result = match tokens
            .and_then(|()| self.check_permission(request))
            .and_then(|()| self.check_database(request))
        {
            Err(refusal) => {
                self.is_closing |= self.user.as_ref().is_some_and(User::is_revoked);
                Err(refusal)
            }
            Ok(()) => match find_script_command(request).filter(|_| !self.is_link()) {
                Some(index) => self.start_script_call(request, index, cache_guard),
                None => self.dispatch_command(request, cache_guard),
            },
        };
        if self.worker.server.key_sampler.is_active()
            && let (Ok(Flow::Started), Some(key)) = (&result, request.first_key)
            && self.replies.get_last_slot().is_some()
        {
            self.worker.server.key_sampler.record_key(key.bytes);
        }
        match result {
            Ok(Flow::Started) if request.command.kind == CommandKind::Read => {}
            Ok(Flow::Started) => self.audit_command(request),
            Ok(flow) => return flow,
            Err(Refusal::Delayed) => return Flow::Blocked(Wait::Session),
            Err(refusal) => {
                self.refuse_command(CommandLabel::new(request, None), &refusal);
                match refusal {
                    Refusal::Denied(denied) => self.record_denial(request, &denied),
                    _ => self.audit_command(request),
                }
            }
        }
        self.rate_credit.consume_token();
        Flow::Started
    }

    /// Starts a command that has passed [`Self::check_permission`].
    #[inline(always)]
    fn dispatch_command(&mut self, request: &Request<'_>, cache_guard: &Guard) -> HandlerResult {
        if self.transaction.is_some() {
            self.start_in_transaction(request)
        } else if self.proxy.is_some() {
            self.start_proxied_command(request, cache_guard)
        } else {
            self.start_local_command(request, cache_guard)
        }
    }

    /// Starts a command outside a transaction on this node.
    #[inline(always)]
    fn start_local_command(&mut self, request: &Request<'_>, cache_guard: &Guard) -> HandlerResult {
        if self.read_scripts.is_blocking(request) {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        match request.command.kind {
            CommandKind::Read => self.start_read(request, cache_guard),
            CommandKind::Write => self.start_write(request),
            CommandKind::Server => self.start_other_command(request),
        }
    }

    #[inline(never)]
    fn start_other_command(&mut self, request: &Request<'_>) -> HandlerResult {
        match request.command.id {
            _ if request.command.is_write() => self.start_write(request),
            CommandId::EvalRo => self.start_read_only_call(request),
            CommandId::Script => self.start_script_command(request),
            CommandId::Once => self.start_once(request),
            CommandId::Erasure => self.start_erasure_query(request),
            CommandId::Prefetch => self.start_prefetch(request),
            CommandId::Multi => self.open_transaction(request),
            CommandId::Exec => Err(Refusal::Fixed("ERR EXEC without MULTI")),
            CommandId::Discard => Err(Refusal::Fixed("ERR DISCARD without MULTI")),
            CommandId::Watch => self.start_guarded_watch(request, Self::watch_keys),
            CommandId::Wait | CommandId::WaitAof => self.start_wait(request),
            CommandId::Scan => self.start_scan(request),
            CommandId::DbSize | CommandId::Keys => self.start_full_scan(request),
            CommandId::FlushAll | CommandId::FlushDb => self.start_flush(request),
            CommandId::Tierkv => self.start_tierkv_command(request),
            CommandId::Info => Ok(self.start_info(request)),
            CommandId::Config => self.start_config_command(request),
            _ => {
                self.run_immediate_command(request)?;
                Ok(self.finish_immediate(request))
            }
        }
    }

    /// Renders the reply of a command that needs no data. A refusal renders nothing.
    fn run_immediate_command(&mut self, request: &Request<'_>) -> HandlerResult<()> {
        let arguments = request.arguments;
        match request.command.id {
            CommandId::Hello => self.run_hello(arguments)?,
            CommandId::Auth => self.run_auth(arguments)?,
            CommandId::Acl => self.run_acl_command(arguments)?,
            CommandId::Client => self.run_client_command(arguments)?,
            CommandId::Cluster => self.run_cluster_command(arguments)?,
            CommandId::SlowLog => self.run_slowlog_command(arguments)?,
            CommandId::Command => {
                tierkv_commands::execute_command_introspection(arguments, &mut self.get_writer());
            }
            CommandId::Quit => {
                self.is_closing = true;
                self.get_writer().write_ok();
            }
            CommandId::Reset => {
                self.reset_state();
                self.get_writer().write_simple("RESET");
            }
            id => {
                if id == CommandId::Unwatch {
                    self.take_watches();
                } else if id == CommandId::Ping {
                    self.watch_guard.record_ping();
                }
                let time = self.worker.server.engine.get_time_source().get_time();
                client::run_stateless_command(id, arguments, time, &mut self.get_writer())?;
            }
        }
        Ok(())
    }

    fn get_writer(&mut self) -> ReplyWriter<'_> {
        self.replies.get_writer(self.protocol)
    }

    fn finish_immediate(&mut self, request: &Request<'_>) -> Flow {
        self.replies.push_rendered(CommandLabel::new(request, None), ReleaseCondition::Immediate);
        Flow::Started
    }

    /// Replies with `error`, and makes an open transaction fail.
    #[cold]
    pub fn refuse_command(&mut self, label: CommandLabel, error: impl Display) {
        self.get_writer().write_error(error);
        self.replies.push_rendered(label, ReleaseCondition::Immediate);
        self.abort_transaction();
        if let Some(user) = self.user.as_ref().filter(|_| !self.is_link()) {
            self.worker.metrics.lock().update_user(user, |counts| counts.error_count += 1);
        }
    }

    #[cold]
    pub fn refuse_connection(&mut self, error: ProtocolError) {
        self.worker.metrics.lock().counters.protocol_errors_total += 1;
        self.refuse_command(CommandLabel::INVALID, error);
        self.is_closing = true;
    }
}

/// Returns the local namespace of `slot`, or else the command's outcome.
#[inline]
fn route_request<'a>(
    router: &'a mut Router,
    replies: &mut ReplyQueue,
    request: &Request<'_>,
    slot: u16,
) -> Result<&'a mut HeldNamespace, Flow> {
    resolve_routing(router.route_command(request.batch, slot), replies, request, slot)
}

/// Like [`route_request`], for a read outside a transaction.
#[inline]
fn route_read<'a>(
    router: &'a mut Router,
    replies: &mut ReplyQueue,
    request: &Request<'_>,
    slot: u16,
) -> Result<&'a mut HeldNamespace, Flow> {
    resolve_routing(router.route_read(request.batch, slot), replies, request, slot)
}

#[inline]
fn resolve_routing<'a>(
    routing: Routing<'a>,
    replies: &mut ReplyQueue,
    request: &Request<'_>,
    slot: u16,
) -> Result<&'a mut HeldNamespace, Flow> {
    match routing {
        Routing::Local(held) => Ok(held),
        Routing::Blocked => Err(Flow::Blocked(Wait::Route)),
        Routing::Refused(failure) => {
            replies.push_failure(CommandLabel::new(request, Some(slot)), failure);
            Err(Flow::Started)
        }
    }
}

/// Returns the slot that all keys of `request` share.
#[inline(always)]
fn get_common_slot(request: &Request<'_>) -> HandlerResult<u16> {
    let slot = request.first_key.ok_or(CommandError::Syntax)?.get_slot();
    let list_other_keys = || request.command.get_keys(request.arguments).skip(1);
    if request.key_count > 1 && list_other_keys().any(|key| get_slot(key) != slot) {
        return Err(Refusal::CrossSlot);
    }
    Ok(slot)
}

/// Returns the argument at `index` in lowercase, cut to a length that suits an error message.
fn get_keyword(arguments: Arguments<'_>, index: usize) -> String {
    const MAX_KEYWORD_BYTES: usize = 64;
    let bytes = arguments.skip(index).iter().next().unwrap_or_default();
    String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_KEYWORD_BYTES)]).to_ascii_lowercase()
}

/// Refuses a subcommand that is not among `supported`, or that has the wrong number of arguments.
fn refuse_subcommand(command_name: &str, subcommand: &str, supported: &[&str]) -> Refusal {
    Refusal::Formatted(if supported.contains(&subcommand) {
        format!("ERR wrong number of arguments for '{command_name}|{subcommand}' command")
    } else {
        let supported = supported.join(", ");
        format!("ERR unknown subcommand of '{command_name}'; try {supported}")
    })
}
