//! The owner's side of commands that an entry node has forwarded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::Guard;
use tierkv_commands::{CommandId, Protocol};
use tierkv_engine::Watch;
use tierkv_format::Position;
use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::transaction::{check_size, get_watch_size_bytes};
use super::{Flow, HandlerResult, Session};
use crate::connection::Request;
use crate::link::ForwardedCommand;
use crate::monitoring::CommandLabel;
use crate::security::Users;
use crate::worker::Worker;

struct StoredWatch {
    watches: Vec<Watch>,
    /// The number of `WATCH` commands that have run, none of which was skipped.
    command_count: u32,
    reservation: Reservation,
}

/// The watches of one link's clients, by watch ID.
#[derive(Default)]
pub(crate) struct LinkWatches(BTreeMap<u64, StoredWatch>);

impl LinkWatches {
    pub fn release_watch(&mut self, watch_id: u64) {
        self.0.remove(&watch_id);
    }

    pub fn list_positions(&self) -> impl Iterator<Item = Position> {
        self.0.values().flat_map(|stored| &stored.watches).map(Watch::get_position)
    }
}

impl Session {
    /// Creates a session that is no client. The entry node has checked the role of its commands.
    pub fn for_link(worker: Arc<Worker>) -> Self {
        let mut session = Self::with_client_id(worker, "link".into(), Instant::now(), 0);
        session.user = Users::default().get_initial_user();
        session.has_direct_routing = true;
        session
    }

    pub(super) fn is_link(&self) -> bool {
        self.client_id == 0
    }

    /// Takes the settings of the client of `command`, whose reply may have `credit_bytes`.
    #[inline]
    pub fn begin_forwarded_command(&mut self, command: &ForwardedCommand, credit_bytes: usize) {
        self.protocol = if command.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
        self.router.read_timeout = command.read_timeout_us.map(Duration::from_micros);
        self.reply_gate.credit_bytes = Some(credit_bytes);
        self.write_gate.is_forwarded_as_read = command.write.is_none();
        if let Some((write, user)) = command.write.as_ref().zip(self.user.as_mut()) {
            self.write_gate.forwarded_result = write.inherited;
            user.drop_erased_writes = command.drop_erased_writes;
            user.denies_erase = command.denies_erase;
            user.lacks_admin_role = command.lacks_admin_role;
        }
    }

    /// Starts `request`, which is one of those in `command`.
    #[inline]
    pub fn start_forwarded_request(
        &mut self,
        request: &Request<'_>,
        command: &ForwardedCommand,
        watches: &Mutex<LinkWatches>,
        cache_guard: &Guard,
    ) -> Flow {
        match (request.command.id, command.watch) {
            (CommandId::Scan | CommandId::DbSize | CommandId::Keys, _) => {
                self.start_namespace_command(request, command.slot)
            }
            (CommandId::Watch, Some((watch_id, watch_count))) => {
                if let Err(refusal) =
                    self.check_watch_size(request, watches.lock().0.get(&watch_id))
                {
                    self.refuse_command(CommandLabel::new(request, None), refusal);
                    return Flow::Started;
                }
                let flow = self.start_command(request, cache_guard);
                let (added, mut watches) = (std::mem::take(&mut self.watched_keys), watches.lock());
                let stored = watches.0.entry(watch_id).or_insert_with(|| StoredWatch {
                    watches: Vec::new(),
                    command_count: 0,
                    reservation: self.worker.server.client_memory.force_reserve(0),
                });
                if stored.command_count == watch_count && !added.watches.is_empty() {
                    stored.command_count += 1;
                    stored.watches.extend(added.watches);
                    stored.reservation.force_grow(added.size_bytes);
                }
                flow
            }
            (CommandId::Exec, Some((watch_id, watch_count))) => {
                match watches.lock().0.get(&watch_id) {
                    Some(stored) if stored.command_count == watch_count => {
                        self.watched_keys.watches = stored.watches.clone();
                    }
                    None if watch_count == 0 => {
                        self.transaction
                            .iter_mut()
                            .for_each(|open| open.script.is_lookup_only = true);
                    }
                    _ if is_bug_planted("lost_forwarded_watch_passes") => {}
                    _ => {
                        record_probe("server.forwarded_watch_lost");
                        let transaction = self.transaction.take().unwrap_or_default();
                        return self.refuse_lost_watch(request, &transaction);
                    }
                }
                self.start_command(request, cache_guard)
            }
            _ => self.start_command(request, cache_guard),
        }
    }

    /// The owner cannot evict an idle client of another node, so large watches get only half of its buffers.
    fn check_watch_size(
        &self,
        request: &Request<'_>,
        stored: Option<&StoredWatch>,
    ) -> HandlerResult<()> {
        let memory = &self.worker.server.client_memory;
        let added_bytes = get_watch_size_bytes(request);
        check_size(
            stored.map_or(0, |stored| stored.reservation.get_byte_count()) + added_bytes,
            memory.get_used_bytes() + added_bytes > memory.get_limit_bytes() / 2,
        )
    }

    /// Removes the state that must not reach the next command, which may be another client's.
    pub fn finish_forwarded_command(&mut self) {
        (self.transaction, self.watched_keys, self.replies.redirect_filter) = Default::default();
    }
}
