//! The entry node's side of the non-cluster endpoint: turns commands with keys into forwarded ones.

mod forward;
mod split;

use std::borrow::Cow;
use std::sync::Arc;

use tierkv_cache::Guard;
use tierkv_commands::{CommandError, CommandId, CommandKind, KeyRange, Role, WriteKind};
use tierkv_format::key::get_position_slot;
use tierkv_runtime::instrument::is_bug_planted;

use self::forward::Forward;
use self::split::{
    Parts, encode_command, encode_transaction, is_divisible, split_command, split_transaction,
};
use super::transaction::{OpenTransaction, check_size, get_watch_size_bytes};
use super::{Flow, HandlerResult, Refusal, Session, Wait, get_common_slot, get_keyword};
use crate::connection::{Forwarder, Merge, RemoteWatch, Request, find_write_kind};
use crate::pipeline::Access;
use crate::worker::Port;

const NOT_ATOMIC_ERROR: &str = "CROSSSLOT MSET and MULTI are atomic only within one slot, as are \
    deletes; use a pipeline without MULTI or a {hash tag}, or set split_transactions for this user to run \
    them slot by slot";
/// Clients that detect the mode compare this text.
const NO_CLUSTER_ERROR: &str = "ERR This instance has cluster support disabled";

/// The keys that a connection watches on their owner.
pub(super) struct ProxyWatch {
    remote: Arc<RemoteWatch>,
    slot: u16,
    is_cross_slot: bool,
    command_count: u32,
    pub size_bytes: usize,
}

pub(crate) struct Proxy {
    pub forwarder: Forwarder,
    pub(super) watch: Option<ProxyWatch>,
    /// Writes of a backlog wait for checks. No command then runs in place, where it would block those of
    /// other slots, so that one check covers all overtaken writes (A9).
    pub is_contended: bool,
}

impl Proxy {
    pub(super) fn has_watch_failed(&self) -> bool {
        self.watch.as_ref().is_some_and(|watch| watch.remote.has_failed())
    }
}

impl Session {
    /// Makes this a session of the endpoint or the shard port, before its first command.
    pub fn enable_proxy(&mut self) {
        // Owners compare the low 32 bits, and number their direct clients from 1.
        let client_id = self.worker.server.env.next_u64() | 1 << 31;
        (self.write_gate.client_id, self.write_gate.is_routed) = (client_id, true);
        let forwarder = Forwarder::new(client_id);
        self.proxy = Some(Box::new(Proxy { forwarder, watch: None, is_contended: false }));
        self.replies.redirect_filter.refuses_redirects = true;
        self.update_client_info(|info| info.is_proxied = true);
    }

    /// Returns whether the reply to any further command must wait for a commit, here or on another node.
    #[inline]
    pub fn is_waiting_for_commit(&self) -> bool {
        self.replies.is_waiting_for_commit()
            || (self.proxy.is_some() && self.write_gate.has_unanswered_write(&self.replies))
    }

    fn get_proxy(&mut self) -> &mut Proxy {
        self.proxy.as_mut().expect("the session belongs to the non-cluster endpoint")
    }

    /// Starts a command outside a transaction.
    #[inline(never)]
    pub(super) fn start_proxied_command(
        &mut self,
        request: &Request<'_>,
        cache_guard: &Guard,
    ) -> HandlerResult {
        let Request { command, arguments, .. } = *request;
        let Some(key) = request.first_key.filter(|_| command.id != CommandId::Watch) else {
            return self.start_unkeyed_command(request);
        };
        let kind = (command.role == Role::Write).then(|| find_write_kind(command, arguments));
        let access = match (command.kind, command.role) {
            (CommandKind::Read, _) => Access::PlainRead,
            (_, Role::Write)
                if kind == Some(WriteKind::Expiry)
                    || command.id == CommandId::Once
                    || command.is_reply_storable(arguments) =>
            {
                Access::Write
            }
            (_, Role::Write) => Access::ReturningWrite,
            _ => Access::Query,
        };
        let mut forward = Forward::new(access);
        forward.lacks_audit_line = access.is_write() && self.lacks_audit_line(request, false);
        let Some(slot) = self.find_single_slot(request)? else {
            if access.is_write() && !self.may_split_transactions() {
                return Err(Refusal::Fixed(NOT_ATOMIC_ERROR));
            }
            let flow = self.reserve_parts(request, request.key_count);
            return Ok(flow.unwrap_or_else(|| {
                self.forward_parts(request, forward, split_command(command, arguments))
            }));
        };
        forward.write_target = Some(key.position).zip(kind);
        let encoded = request
            .get_encoded()
            .map_or_else(|| encode_command(slot, arguments).remove(0).1.into(), Cow::Borrowed);
        self.run_or_forward(request, slot, &encoded, forward, |session| {
            session.start_local_command(request, cache_guard)
        })
    }

    /// Starts `WATCH`, or a command without a key.
    fn start_unkeyed_command(&mut self, request: &Request<'_>) -> HandlerResult {
        let Request { command, arguments, .. } = *request;
        let server = &self.worker.server;
        let parts = match command.id {
            CommandId::Cluster
                if self.port == Port::Proxy && get_keyword(arguments, 1) != "keyslot" =>
            {
                return Err(Refusal::Fixed(NO_CLUSTER_ERROR));
            }
            CommandId::Tierkv if get_keyword(arguments, 1) == "ingest" => {
                return Err(Refusal::Fixed("ERR TIERKV INGEST needs the direct port"));
            }
            CommandId::Tierkv if get_keyword(arguments, 1) == "generation" => {
                return Err(Refusal::Fixed("ERR TIERKV GENERATION needs the direct port"));
            }
            CommandId::Tierkv if get_keyword(arguments, 1) == "warm" => {
                return Err(Refusal::Fixed("ERR TIERKV WARM needs the direct port"));
            }
            CommandId::Watch => return self.start_guarded_watch(request, Self::forward_watch),
            CommandId::Scan | CommandId::DbSize | CommandId::Keys if !self.replies.is_empty() => {
                return Ok(Flow::Blocked(Wait::Replies));
            }
            CommandId::Scan => {
                let slot =
                    get_position_slot(self.create_key_filter(request)?.get_start_position()?);
                let forwarded = self.add_scan_rights(arguments)?;
                self.is_behind_barrier = true;
                (encode_command(slot, forwarded.view()), Merge::First)
            }
            CommandId::DbSize | CommandId::Keys => {
                let merge = match self.create_key_filter(request)?.command_id {
                    CommandId::Keys => Merge::Concatenation,
                    _ => Merge::Sum,
                };
                let forwarded = self.add_scan_rights(arguments)?;
                let slots = (0..server.slot_map.get_namespace_count())
                    .map(|id| get_position_slot(*server.slot_map.get_positions(id).start()));
                self.is_behind_barrier = true;
                (slots.flat_map(|slot| encode_command(slot, forwarded.view())).collect(), merge)
            }
            _ => return self.start_other_command(request),
        };
        Ok(self.forward_parts(request, Forward::new(Access::Query), parts))
    }

    /// Returns the slot of all keys of `request`, or `None` if this session divides the command.
    #[inline]
    pub(super) fn find_single_slot(&self, request: &Request<'_>) -> HandlerResult<Option<u16>> {
        let Request { command, arguments, .. } = *request;
        match get_common_slot(request) {
            Err(Refusal::CrossSlot) if self.proxy.is_some() => {
                if command.keys == KeyRange::Pairs && arguments.len() % 2 == 0 {
                    return Err(CommandError::WrongArity(command.name).into());
                }
                is_divisible(command, arguments).then_some(None).ok_or(Refusal::CrossSlot)
            }
            result => result.map(Some),
        }
    }

    fn may_split_transactions(&self) -> bool {
        let own_setting = self.user.as_ref().and_then(|user| user.split_transactions);
        own_setting.unwrap_or(self.worker.server.config.split_transactions)
    }

    fn forward_watch(&mut self, request: &Request<'_>) -> HandlerResult {
        let (slot, server) = (get_common_slot(request)?, self.worker.server.clone());
        let watch = &mut self.get_proxy().watch;
        let size_bytes =
            watch.as_ref().map_or(0, |watch| watch.size_bytes) + get_watch_size_bytes(request);
        check_size(size_bytes, server.is_client_memory_exhausted())?;
        let watch = watch.get_or_insert_with(|| {
            let remote = RemoteWatch::new(server.env.next_u64());
            ProxyWatch { remote, slot, is_cross_slot: false, command_count: 0, size_bytes }
        });
        if watch.slot != slot {
            // As on the direct port, `EXEC` reports the error.
            watch.is_cross_slot = true;
            self.get_writer().write_ok();
            return Ok(self.finish_immediate(request));
        }
        let forward = Forward {
            watch: Some((watch.remote.clone(), watch.command_count)),
            ..Forward::new(Access::Query)
        };
        (watch.command_count, watch.size_bytes) = (watch.command_count + 1, size_bytes);
        Ok(self.forward_parts(
            request,
            forward,
            (encode_command(slot, request.arguments), Merge::First),
        ))
    }

    /// Starts the `EXEC` of a valid transaction. Returns `None` if it names no key.
    pub(super) fn forward_transaction(
        &mut self,
        request: &Request<'_>,
        transaction: &mut OpenTransaction,
        watch: Option<ProxyWatch>,
    ) -> HandlerResult<Option<Flow>> {
        if let Some(watch) = &watch {
            // A library sends no `UNWATCH` after that error, so the transaction may be an unrelated one.
            if watch.remote.has_failed() {
                return Ok(Some(self.refuse_lost_watch(request, transaction)));
            }
            transaction.add_slot(watch.slot);
            transaction.is_cross_slot |= watch.is_cross_slot;
        }
        let script = &mut transaction.script;
        let (parts, merge): (Parts, _) = match (transaction.is_cross_slot, transaction.slot) {
            (true, _) if watch.is_some() || script.once.is_some() => {
                return Err(Refusal::CrossSlot);
            }
            (true, _) if self.may_split_transactions() => split_transaction(script),
            (true, _) => return Err(Refusal::Fixed(NOT_ATOMIC_ERROR)),
            (false, Some(slot)) => (encode_transaction(slot, script), Merge::First),
            (false, None) => return Ok(None),
        };
        let watch = match script.is_lookup_only {
            true => Some((RemoteWatch::new(self.worker.server.env.next_u64()), 0)),
            false => watch.map(|watch| (watch.remote, watch.command_count)),
        };
        let first_write = script.get_positions().iter().find(|(_, is_written)| *is_written);
        let is_read_only = script.is_read_only()
            || (first_write.is_none() && is_bug_planted("keyless_script_is_read"));
        let access = match (is_read_only, script.returns_values) {
            (true, _) => Access::Query,
            (false, true) => Access::ReturningWrite,
            (false, false) => Access::Write,
        };
        let position = first_write.map(|(position, _)| *position).filter(|_| parts.len() == 1);
        let forward = Forward {
            access,
            write_target: position.zip(script.get_write_kind()),
            watch,
            needs_once_element: script.needs_once_element,
            lacks_audit_line: self.lacks_audit_line(request, script.has_lua_script),
        };
        if let ([(slot, encoded)], None, false) =
            (&parts[..], &forward.watch, transaction.is_cross_slot)
        {
            let run =
                |session: &mut Self| Ok(session.start_local_transaction(request, *slot, script));
            return self.run_or_forward(request, *slot, encoded, forward, run).map(Some);
        }
        Ok(Some(self.forward_parts(request, forward, (parts, merge))))
    }
}
