//! `MULTI`, `EXEC`, `DISCARD` and `WATCH`. A transaction's keys share one slot.

use std::sync::Arc;
use std::time::Duration;

use tierkv_commands::{CommandId, CommandKind};
use tierkv_engine::{Namespace, Watch};

use super::client::STATELESS_COMMANDS;
use super::write::{Script, check_key_count};
use super::{Flow, HandlerResult, Refusal, Session, Wait, get_common_slot, route_request};
use crate::connection::{Cost, KeyUse, OperationResult, ReleaseCondition, Request, Routing};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;

/// Limits the queued commands of a transaction, and separately its watched keys.
const MAX_TRANSACTION_BYTES: usize = 64 << 20;
const SMALL_TRANSACTION_BYTES: usize = 64 * 1024;
/// While the client buffers are exhausted, each connection may keep a transaction of this size as it waits for input.
const MAX_EXEMPT_BYTES: usize = 4 * 1024;
const WATCH_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct OpenTransaction {
    pub script: Script,
    pub slot: Option<u16>,
    pub is_cross_slot: bool,
    is_aborted: bool,
    /// The error of a command that got `QUEUED`.
    deferred_error: Option<String>,
    /// It has grown beyond [`MAX_EXEMPT_BYTES`] while the client buffers were exhausted.
    exceeds_client_buffers: bool,
    /// Present once such a transaction has waited for input.
    idle_token: Option<Arc<()>>,
}

impl OpenTransaction {
    pub fn get_size_bytes(&self) -> usize {
        self.script.size_bytes
    }

    pub fn add_slot(&mut self, slot: u16) {
        self.is_cross_slot |= *self.slot.get_or_insert(slot) != slot;
    }
}

#[derive(Default)]
pub(super) struct WatchedKeys {
    pub watches: Vec<Watch>,
    pub size_bytes: usize,
}

impl Session {
    pub(super) fn open_transaction(&mut self, request: &Request<'_>) -> HandlerResult {
        let mut transaction = Box::<OpenTransaction>::default();
        transaction.script.is_transaction = true;
        self.transaction = Some(transaction);
        self.had_other_database = self.has_other_database;
        self.get_writer().write_ok();
        Ok(self.finish_immediate(request))
    }

    /// Returns whether the queued commands and watched keys take a notable part of the client buffers.
    #[inline]
    pub fn has_large_transaction(&self) -> bool {
        let command_bytes = self.transaction.as_ref().map_or(0, |open| open.get_size_bytes());
        command_bytes.max(self.watched_keys.size_bytes) > SMALL_TRANSACTION_BYTES
    }

    /// Returns whether the client may still send an `EXEC` that commits. After a failed `WATCH`, libraries
    /// send no `UNWATCH`.
    pub fn has_usable_transaction_state(&self) -> bool {
        self.is_in_transaction()
            || (self.has_transaction_state()
                && !self.proxy.as_ref().is_some_and(|proxy| proxy.has_watch_failed()))
    }

    pub(crate) fn abort_transaction(&mut self) {
        if let Some(transaction) = &mut self.transaction {
            **transaction = OpenTransaction { is_aborted: true, ..OpenTransaction::default() };
        }
    }

    /// Call it before the connection waits for input. The idle transactions that exceed the client buffers
    /// share an eighth of their limit. Beyond that, the commands are dropped, and `EXEC` gets `OOM`.
    #[inline]
    pub fn limit_idle_transaction(&mut self) {
        let Some(transaction) = &mut self.transaction else { return };
        let server = &self.worker.server;
        if !transaction.exceeds_client_buffers
            || transaction.idle_token.is_some()
            || !server.is_client_memory_exhausted()
        {
            return;
        }
        let max_count = server.client_memory.get_limit_bytes() / 8 / SMALL_TRANSACTION_BYTES;
        if Arc::strong_count(&server.idle_transaction_token) <= max_count {
            transaction.idle_token = Some(server.idle_transaction_token.clone());
        } else {
            self.defer_error(Failure::ClientBuffersFull.describe(0).to_string());
        }
    }

    fn defer_error(&mut self, error: String) {
        self.abort_transaction();
        self.transaction.as_mut().expect("a transaction is open").deferred_error = Some(error);
    }

    /// Answers `request` with `QUEUED`, and makes `EXEC` fail with `refusal`.
    pub(super) fn defer_refusal(&mut self, request: &Request<'_>, refusal: &Refusal) -> Flow {
        self.defer_error(refusal.to_string());
        self.get_writer().write_simple("QUEUED");
        self.finish_immediate(request)
    }

    #[inline(never)]
    pub(super) fn start_in_transaction(&mut self, request: &Request<'_>) -> HandlerResult {
        let command = request.command;
        match command.id {
            CommandId::Exec => self.execute_transaction(request),
            CommandId::Quit | CommandId::Reset => self.start_other_command(request),
            CommandId::Discard => {
                self.transaction = None;
                self.has_other_database = self.had_other_database;
                self.take_watches();
                self.get_writer().write_ok();
                Ok(self.finish_immediate(request))
            }
            CommandId::Erase | CommandId::Import | CommandId::Once => self.queue_command(request),
            _ if command.is_script() => self.queue_command(request),
            id if command.kind != CommandKind::Server || STATELESS_COMMANDS.contains(&id) => {
                self.queue_command(request)
            }
            _ => Err(Refusal::Formatted(format!(
                "ERR Command '{}' not allowed inside a transaction",
                command.name
            ))),
        }
    }

    fn queue_command(&mut self, request: &Request<'_>) -> HandlerResult {
        let slot = request.first_key.map(|_| self.find_single_slot(request)).transpose()?;
        let (slot, is_cross_slot) = (slot.flatten(), slot == Some(None));
        // A client follows a redirect without its `WATCH`, so a watched transaction is routed at `EXEC`.
        if let Some(slot) = slot
            && self.proxy.is_none()
            && self.watched_keys.watches.is_empty()
            && let Err(flow) = route_request(&mut self.router, &mut self.replies, request, slot)
        {
            if matches!(flow, Flow::Started) {
                self.abort_transaction();
            }
            return Ok(flow);
        }
        let server = &self.worker.server;
        let transaction = self.transaction.as_mut().expect("a transaction is open");
        if !transaction.is_aborted {
            let script = &mut transaction.script;
            if request.command.id != CommandId::Once {
                script.add_command(request, server)?;
            } else if request.arguments.len() == 3 && script.is_empty() {
                script.set_request_id(request)?;
            } else {
                return Err(Refusal::Fixed(
                    "ERR in a transaction, ONCE directly follows MULTI and takes no command",
                ));
            }
            let exceeds_client_buffers =
                script.size_bytes > MAX_EXEMPT_BYTES && server.is_client_memory_exhausted();
            check_size(
                script.size_bytes,
                exceeds_client_buffers && script.size_bytes > SMALL_TRANSACTION_BYTES,
            )?;
            transaction.exceeds_client_buffers |= exceeds_client_buffers;
            if script.get_write_kind().is_some() {
                check_key_count(server, script.get_key_count())?;
            }
            transaction.is_cross_slot |= is_cross_slot;
            slot.into_iter().for_each(|slot| transaction.add_slot(slot));
        }
        self.get_writer().write_simple("QUEUED");
        Ok(self.finish_immediate(request))
    }

    fn execute_transaction(&mut self, request: &Request<'_>) -> HandlerResult {
        let proxy_watch = self.proxy.as_mut().and_then(|proxy| proxy.watch.take());
        let watched_slot = self.watched_keys.watches.first().map(Watch::get_slot);
        let is_watch_lost =
            match watched_slot.map(|slot| self.router.route_command(request.batch, slot)) {
                Some(Routing::Blocked) => return Ok(Flow::Blocked(Wait::Route)),
                routing => matches!(routing, Some(Routing::Refused(Failure::Redirect(_)))),
            };
        let mut transaction = self.transaction.take().expect("a transaction is open");
        let has_watch = watched_slot.is_some() || proxy_watch.is_some();
        // When a blocked EXEC runs again, its watches have moved into the script.
        transaction.script.needs_once_element |= transaction.script.once.is_some()
            && self.needs_once_element(&transaction.script, has_watch);
        let mut missing_watch = self.find_missing_watch(&transaction.script, transaction.slot);
        self.record_exec();
        // A library may have resent a transaction that has committed. Its request record then answers.
        if transaction.script.once.is_some() && self.is_watch_required() {
            transaction.script.is_lookup_only |= missing_watch.take().is_some();
        }
        for watch in self.take_watches() {
            transaction.add_slot(watch.get_slot());
            transaction.script.watches.push(watch);
        }
        if let Some(error) = transaction.deferred_error.take() {
            return Err(Refusal::Formatted(error));
        } else if transaction.is_aborted {
            return Err(Refusal::Fixed(
                "EXECABORT Transaction discarded because of previous errors.",
            ));
        } else if let Some(reason) = missing_watch {
            self.replies.push_failure(CommandLabel::new(request, None), Failure::NoWatch(reason));
            return Ok(Flow::Started);
        } else if self.proxy.is_some()
            && let Some(flow) = self.forward_transaction(request, &mut transaction, proxy_watch)?
        {
            self.transaction = Some(transaction).filter(|_| matches!(flow, Flow::Blocked(_)));
            return Ok(flow);
        } else if transaction.is_cross_slot {
            return Err(Refusal::CrossSlot);
        }
        let flow = match transaction.slot {
            _ if is_watch_lost => self.refuse_lost_watch(request, &transaction),
            None => self.start_keyless_script(request, std::mem::take(&mut transaction.script)),
            Some(slot) => self.start_local_transaction(request, slot, &mut transaction.script),
        };
        self.transaction = Some(transaction).filter(|_| matches!(flow, Flow::Blocked(_)));
        Ok(flow)
    }

    /// Takes `script` unless the request is blocked.
    pub(super) fn start_local_transaction(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        script: &mut Script,
    ) -> Flow {
        if script.is_read_only() && script.has_lua_script {
            return self.start_read_script(request, slot, script);
        } else if self.read_scripts.is_running(slot) {
            return Flow::Blocked(Wait::Replies);
        }
        match self.can_use_published_state(script) {
            true => self.start_read_transaction(request, slot, script),
            false => self.submit_script(request, slot, script),
        }
    }

    /// Answers the `EXEC` of `transaction`, whose watches are lost.
    pub(super) fn refuse_lost_watch(
        &mut self,
        request: &Request<'_>,
        transaction: &OpenTransaction,
    ) -> Flow {
        // A null reply would state that the request ID has never run.
        if transaction.script.once.is_some() {
            self.replies.push_failure(CommandLabel::new(request, None), Failure::for_lost_watch());
            return Flow::Started;
        }
        self.get_writer().write_null_array();
        self.finish_immediate(request)
    }

    /// Ends the connection's watches with the command that is starting.
    pub(super) fn take_watches(&mut self) -> Vec<Watch> {
        let (sequence, unsent_sequence) =
            (self.replies.get_next_sequence(), self.replies.get_first_sequence());
        self.replies.redirect_filter.end_watch(sequence, unsent_sequence);
        if let Some(proxy) = &mut self.proxy {
            proxy.watch = None;
        }
        self.watch_guard.end_watch();
        std::mem::take(&mut self.watched_keys).watches
    }

    pub(super) fn watch_keys(&mut self, request: &Request<'_>) -> HandlerResult {
        let slot = get_common_slot(request)?;
        let server = &self.worker.server;
        let keys: Vec<_> = request.hash_keys(server.key_hasher).collect();
        // The engine counts a queued write as a change, which this connection's own must not be.
        if keys.iter().any(|key| self.replies.writes.get_key_use(key.position) != KeyUse::None) {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        let watched_keys = &mut self.watched_keys;
        let key_bytes: usize = keys.iter().map(|key| key.bytes.len() + WATCH_OVERHEAD_BYTES).sum();
        check_size(watched_keys.size_bytes + key_bytes, server.is_client_memory_exhausted())?;
        let held = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return Ok(flow),
        };
        if watched_keys.watches.is_empty() {
            let sequence = self.replies.get_next_sequence();
            self.replies.redirect_filter.begin_watch(slot, sequence);
        }
        let namespace = held.guard.get_namespace();
        watched_keys.watches.extend(keys.iter().map(|key| namespace.watch(*key)));
        watched_keys.size_bytes += key_bytes;
        // Only a FLUSHALL makes it matter whether a key exists, so other nodes save the read.
        if server.config.allow_flush {
            let watches = watched_keys.watches[watched_keys.watches.len() - keys.len()..].to_vec();
            let cost = Cost { request_bytes: key_bytes, read_count: 1 };
            let operation =
                load_watched_keys(namespace.clone(), watches, server.config.read_timeout.get());
            self.replies.push_operation(CommandLabel::new(request, Some(slot)), cost, operation);
            return Ok(Flow::Started);
        }
        self.get_writer().write_ok();
        self.replies
            .push_rendered(CommandLabel::new(request, Some(slot)), ReleaseCondition::Immediate);
        Ok(Flow::Started)
    }
}

async fn load_watched_keys(
    namespace: Arc<Namespace>,
    watches: Vec<Watch>,
    read_timeout: Duration,
) -> OperationResult {
    let load = async {
        for watch in &watches {
            namespace.load_watched_key(watch).await;
        }
    };
    // A key that is not loaded counts as existing.
    let _ = tokio::time::timeout(read_timeout, load).await;
    Ok(b"+OK\r\n".to_vec())
}

/// Returns an upper bound of the memory that the watches of a `WATCH` request take.
pub(super) fn get_watch_size_bytes(request: &Request<'_>) -> usize {
    request.arguments.get_size_bytes() + request.key_count * WATCH_OVERHEAD_BYTES
}

pub(super) fn check_size(size_bytes: usize, is_client_memory_exhausted: bool) -> HandlerResult<()> {
    if size_bytes > MAX_TRANSACTION_BYTES {
        Err(Refusal::Formatted(format!(
            "ERR a transaction is limited to {MAX_TRANSACTION_BYTES} bytes"
        )))
    } else if is_client_memory_exhausted && size_bytes > MAX_EXEMPT_BYTES {
        Err(Refusal::Formatted(Failure::ClientBuffersFull.describe(0).to_string()))
    } else {
        Ok(())
    }
}
