//! The entry node's side of the non-cluster endpoint: turns commands with keys into forwarded ones.

mod split;

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_commands::{CommandError, CommandId, CommandKind, KeyRange, Role};
use tierkv_format::key::get_position_slot;

use self::split::{
    Parts, encode_command, encode_transaction, is_divisible, split_command, split_transaction,
};
use super::keyspace::{Query, parse_scan_start};
use super::transaction::{OpenTransaction, check_size, get_watch_size_bytes};
use super::{Flow, HandlerResult, Refusal, Session, get_common_slot, get_keyword};
use crate::connection::{Dispatcher, Forward, Merge, Rejection, RemoteWatch, Request, WriteKind};
use crate::handlers::write::reject_write;
use crate::monitoring::CommandLabel;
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
    pub dispatcher: Dispatcher,
    pub(super) watch: Option<ProxyWatch>,
}

impl Session {
    /// Makes this a session of the endpoint or the shard port, before its first command.
    pub fn enable_proxy(&mut self) {
        let dispatcher = Dispatcher::new(self.worker.clone());
        self.proxy = Some(Box::new(Proxy { dispatcher, watch: None }));
        self.replies.redirect_filter.refuses_redirects = true;
        self.update_client_info(|info| info.is_proxied = true);
    }

    fn get_proxy(&mut self) -> &mut Proxy {
        self.proxy.as_mut().expect("the session belongs to the non-cluster endpoint")
    }

    /// Starts a command outside a transaction.
    #[inline(never)]
    pub(super) fn start_proxied_command(&mut self, request: &Request<'_>) -> HandlerResult {
        let Request { command, arguments, .. } = *request;
        let server = &self.worker.server;
        let (parts, merge) = match command.id {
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
                return Ok(Flow::Blocked);
            }
            CommandId::Scan => {
                let slot = get_position_slot(parse_scan_start(arguments)?.1);
                self.is_behind_barrier = true;
                (encode_command(slot, arguments), Merge::First)
            }
            CommandId::DbSize | CommandId::Keys => {
                let merge = match Query::parse(request)? {
                    Query::Count => Merge::Sum,
                    Query::List(_) => Merge::Concatenation,
                };
                let slots = (0..server.slot_map.get_namespace_count())
                    .map(|id| get_position_slot(*server.slot_map.get_positions(id).start()));
                self.is_behind_barrier = true;
                (slots.flat_map(|slot| encode_command(slot, arguments)).collect(), merge)
            }
            _ if request.key_count == 0 => return self.start_other_command(request),
            _ => match self.find_single_slot(request)? {
                Some(slot) => (encode_command(slot, arguments), Merge::First),
                None if command.role == Role::Write && !self.may_split_transactions() => {
                    return Err(Refusal::Fixed(NOT_ATOMIC_ERROR));
                }
                None => split_command(command, arguments),
            },
        };
        let is_write = command.role == Role::Write;
        let kind = is_write.then(|| WriteKind::from_request(command.id, arguments));
        let first_position = request.first_key.map(|key| key.position);
        let write_target = first_position.filter(|_| parts.len() == 1).zip(kind);
        let stored_positions = match (kind.is_some_and(WriteKind::stores_data), request.key_count) {
            (false, _) => SmallVec::new(),
            (true, 1) => first_position.into_iter().collect(),
            (true, _) => {
                request.hash_keys(self.worker.server.key_hasher).map(|key| key.position).collect()
            }
        };
        let forward =
            Forward { parts, merge, is_write, write_target, stored_positions, watch: None };
        if is_write
            && self.is_write_window_full(request)
            && !self.is_continuation(request, &forward)
        {
            return Ok(Flow::Blocked);
        }
        Ok(self.forward_command(request, forward))
    }

    fn is_continuation(&mut self, request: &Request<'_>, forward: &Forward) -> bool {
        let (dispatcher, now) = (&self.get_proxy().dispatcher, request.batch.start_time);
        forward
            .write_target
            .is_some_and(|(position, kind)| dispatcher.is_continuation(position, kind, now))
    }

    /// Returns the slot of all keys of `request`, or `None` if this session divides the command.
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

    pub(super) fn is_write_window_full(&self, request: &Request<'_>) -> bool {
        (self.proxy.as_ref())
            .is_some_and(|proxy| proxy.dispatcher.is_write_window_full(request.batch.start_time))
    }

    fn forward_command(&mut self, request: &Request<'_>, forward: Forward) -> Flow {
        let is_continuation = self.is_continuation(request, &forward);
        let drop_erased_writes = self.user.as_ref().is_some_and(|user| user.drop_erased_writes);
        let Self { worker, replies, write_gate, router, protocol, proxy, .. } = self;
        if forward.is_write
            && let Err(failure) =
                write_gate.admit_forwarded_write(request.batch, replies, is_continuation)
        {
            let label = CommandLabel::new(request, None);
            return reject_write(worker, replies, label, Rejection::Refused(failure));
        }
        let read_timeout =
            router.read_timeout.filter(|_| request.command.kind == CommandKind::Read);
        let proxy = proxy.as_mut().expect("the session belongs to the non-cluster endpoint");
        proxy.dispatcher.add_command(
            replies,
            write_gate,
            request,
            (*protocol, read_timeout, drop_erased_writes),
            forward,
        );
        Flow::Started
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
            parts: encode_command(slot, request.arguments),
            merge: Merge::First,
            is_write: false,
            write_target: None,
            stored_positions: SmallVec::new(),
            watch: Some((watch.remote.clone(), watch.command_count)),
        };
        (watch.command_count, watch.size_bytes) = (watch.command_count + 1, size_bytes);
        Ok(self.forward_command(request, forward))
    }

    /// Starts the `EXEC` of a valid transaction. Returns `None` if it names no key.
    pub(super) fn forward_transaction(
        &mut self,
        request: &Request<'_>,
        transaction: &mut OpenTransaction,
        watch: Option<ProxyWatch>,
    ) -> HandlerResult<Option<Flow>> {
        if let Some(watch) = &watch {
            transaction.add_slot(watch.slot);
            transaction.is_cross_slot |= watch.is_cross_slot;
        }
        let script = &transaction.script;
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
        let (kind, is_write) = (script.get_write_kind(), !script.is_read_only());
        let positions = (script.get_positions().iter())
            .filter_map(|(position, is_written)| is_written.then_some(*position));
        let write_target = positions.clone().next().filter(|_| parts.len() == 1).zip(kind);
        let stored_positions =
            positions.filter(|_| kind.is_some_and(WriteKind::stores_data)).collect();
        let forward = Forward { parts, merge, is_write, write_target, stored_positions, watch };
        Ok(Some(self.forward_command(request, forward)))
    }
}
