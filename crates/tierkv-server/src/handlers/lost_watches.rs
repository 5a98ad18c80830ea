//! Refuses a transaction whose client may have lost its `WATCH` in a reconnect (W10, W11).
//! See `journal/lost-watches.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tierkv_format::Position;
use tierkv_format::key::get_position_slot;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::library::Library;
use super::write::Script;
use super::{Flow, HandlerResult, Refusal, Session};
use crate::connection::{Request, get_slot_marker};

/// A client name with this prefix declares that every writing `EXEC` has a watch.
const DECLARED_NAME_PREFIX: &str = "tierkv-watch";
/// A client can reconnect this long before its former node is declared failed.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(10);
/// How long after a crash the cluster client of redis-py 7 may resend a transaction.
const MAX_RESEND_DELAY: Duration = Duration::from_secs(120);
/// A connection with more refused keys forgets the earlier ones, which may then be refused again.
const MAX_REFUSED_KEY_COUNT: usize = 1024;
/// The number of a slot's losses that nodes count, for a library that resends transactions.
const MAX_SLOT_LOSS_COUNT: u64 = 64;
/// A close within this time of a transaction's `EXEC` may have lost its reply.
const MAX_REPLY_DELAY: Duration = Duration::from_secs(30);

const UNDECLARED_ERROR: &str = "ERR this library drops a WATCH when it reconnects; use a separate \
    client whose name starts with 'tierkv-watch', or a user with require_watch";
const SECOND_WATCH_ERROR: &str = "ERR a reconnect would lose the earlier WATCH of this connection; \
    send UNWATCH, and name all keys of a transaction in one WATCH";

/// An `EXEC` that has ended a watch.
#[derive(Clone, Copy)]
struct WatchedExec {
    slot: u16,
    time: Instant,
}

/// Returns the positions that stand for the first, second and further recent losses in `slot`.
fn list_slot_losses(slot: u16) -> impl Iterator<Item = Position> {
    (0..MAX_SLOT_LOSS_COUNT).map(move |index| get_slot_marker(slot) - index)
}

#[derive(Default)]
pub(super) struct WatchGuard {
    pub library: Library,
    /// The library resends a transaction without its watch, but may watch undeclared.
    resends_transactions: bool,
    has_declared_name: bool,
    has_pinged: bool,
    /// The keys of the open watch.
    positions: BTreeSet<Position>,
    last_exec: Option<WatchedExec>,
    /// The latest `WATCH` broke W10. Some libraries ignore its error.
    is_watch_refused: bool,
    connect_time: Option<Instant>,
    /// The latest refusal by W11 of each key. A pooled connection serves several callers, so a refusal
    /// ends the lost watches of only these keys.
    refusal_times: BTreeMap<Position, Instant>,
    /// The latest refusal by W11 of any key.
    refusal_time: Option<Instant>,
}

impl WatchGuard {
    pub fn new(connect_time: Instant) -> Self {
        Self { connect_time: Some(connect_time), ..Self::default() }
    }

    pub fn set_library(&mut self, library: Library, version: &str, is_endpoint: bool) {
        let major_version = version.split('.').next().and_then(|text| text.parse::<u32>().ok());
        self.library = library;
        self.resends_transactions = library == Library::RedisPy
            && !is_endpoint
            && major_version.is_some_and(|number| number < 8);
    }

    pub fn set_client_name(&mut self, name: &str) {
        self.has_declared_name = name.starts_with(DECLARED_NAME_PREFIX);
    }

    pub fn record_ping(&mut self) {
        self.has_pinged = true;
    }

    fn get_watched_slot(&self) -> Option<u16> {
        self.positions.first().map(|position| get_position_slot(*position))
    }

    pub fn end_watch(&mut self) {
        (self.positions, self.is_watch_refused) = Default::default();
    }

    pub fn get_size_bytes(&self) -> usize {
        2 * size_of::<Position>() * self.positions.len()
            + 2 * size_of::<(Position, Instant)>() * self.refusal_times.len()
    }
}

impl Session {
    pub(super) fn is_watch_required(&self) -> bool {
        self.watch_guard.has_declared_name
            || self.user.as_ref().is_some_and(|user| user.require_watch)
    }

    /// Runs a client's `WATCH` with `start_watch`, unless W10 refuses it.
    pub(super) fn start_guarded_watch(
        &mut self,
        request: &Request<'_>,
        start_watch: fn(&mut Self, &Request<'_>) -> HandlerResult,
    ) -> HandlerResult {
        if self.is_link() {
            return start_watch(self, request);
        }
        let keys = request.hash_keys(self.worker.server.key_hasher);
        let positions: BTreeSet<_> = keys.map(|key| key.position).collect();
        let is_declared = self.is_watch_required();
        // A library sends no `UNWATCH` after the error of a `WATCH`, and a declared one sends no second `WATCH`.
        if is_declared && self.proxy.as_ref().is_some_and(|proxy| proxy.has_watch_failed()) {
            self.take_watches();
        }
        let guard = &mut self.watch_guard;
        let error = if is_declared {
            // The attempt after a refusal passes, so that a forgotten UNWATCH does not block for good.
            (!guard.is_watch_refused && !guard.positions.is_empty()).then_some(SECOND_WATCH_ERROR)
        } else {
            matches!(guard.library, Library::Glide | Library::IoRedis).then_some(UNDECLARED_ERROR)
        };
        if let Some(error) = error {
            guard.is_watch_refused = true;
            return Err(Refusal::Fixed(error));
        }
        let watched_bytes = self.get_watched_bytes();
        let flow = start_watch(self, request)?;
        if matches!(flow, Flow::Started) && self.get_watched_bytes() > watched_bytes {
            self.watch_guard.positions.extend(positions);
            self.watch_guard.is_watch_refused = false;
        }
        Ok(flow)
    }

    pub(crate) fn has_transaction_state(&self) -> bool {
        self.transaction.is_some()
            || self.watch_guard.is_watch_refused
            || self.get_watched_bytes() > 0
    }

    fn get_watched_bytes(&self) -> usize {
        let remote_watch = self.proxy.as_ref().and_then(|proxy| proxy.watch.as_ref());
        remote_watch.map_or(self.watched_keys.size_bytes, |watch| watch.size_bytes)
    }

    /// Returns why the `EXEC` of `script` gets `NOWATCH`, if it does.
    pub(super) fn find_missing_watch(
        &mut self,
        script: &Script,
        slot: Option<u16>,
    ) -> Option<&'static str> {
        // A script has watches only if its `EXEC` has passed this check and was then blocked.
        if self.is_link() || script.is_read_only() || !script.watches.is_empty() {
            return None;
        }
        let (is_declared, guard) = (self.is_watch_required(), &self.watch_guard);
        if guard.is_watch_refused {
            return Some("the WATCH of this transaction was refused");
        } else if is_declared && guard.positions.is_empty() {
            return (!is_bug_planted("declared_exec_needs_no_watch"))
                .then_some("this connection is declared to watch, but has no WATCH");
        } else if is_declared && !guard.resends_transactions {
            return None;
        }
        let unwatched_positions = (script.get_positions().iter().map(|(position, _)| *position))
            .filter(|position| !guard.positions.contains(position));
        let lost_watches = self.worker.server.cluster.get_lost_watches();
        let is_lost = |position: &Position| {
            lost_watches.has_recent_loss(*position, guard.refusal_times.get(position).copied())
        };
        let mut lost_positions = Vec::from_iter(unwatched_positions.filter(is_lost));
        // A resent transaction need not name the watched key. Each loss may be that of another caller.
        if guard.resends_transactions && guard.positions.is_empty() {
            lost_positions.extend(slot.and_then(|slot| list_slot_losses(slot).find(is_lost)));
        }
        let reason = if !lost_positions.is_empty()
            || (guard.refusal_time.is_none() && is_bug_planted("first_exec_finds_lost_watch"))
        {
            record_probe("server.lost_watch_refused");
            "a connection that watched one of the keys, or their slot, was lost"
        } else if guard.positions.is_empty() && self.may_resend_after_crash() {
            "a node has crashed, so a WATCH may be lost"
        } else {
            return None;
        };
        let (guard, now) = (&mut self.watch_guard, Instant::now());
        if guard.refusal_times.len() > MAX_REFUSED_KEY_COUNT {
            guard.refusal_times.clear();
        }
        guard.refusal_times.extend(lost_positions.into_iter().map(|position| (position, now)));
        guard.refusal_time = Some(now);
        Some(reason)
    }

    /// Covers the crash of a node that was both entry node and owner, so that no other knew the watch.
    fn may_resend_after_crash(&self) -> bool {
        let (cluster, guard) = (&self.worker.server.cluster, &self.watch_guard);
        if !guard.resends_transactions {
            return false;
        }
        // A node that was declared failed has closed all of its connections.
        let recovery_time = (cluster.get_incarnation().get_start_time())
            .filter(|_| !is_bug_planted("own_failure_loses_no_watch"));
        cluster.get_client_support().get_failure_time().max(recovery_time).is_some_and(|time| {
            // On the direct port, the client already has connections to the next owner.
            let may_have_reconnected = self.proxy.is_none()
                || guard.connect_time.is_some_and(|start| start + MAX_DETECTION_DELAY > time);
            may_have_reconnected
                && time.elapsed() < MAX_RESEND_DELAY
                && guard.refusal_time < Some(time)
        })
    }

    /// Call it for each `EXEC`, before its watch ends.
    pub(super) fn record_exec(&mut self) {
        if let Some(slot) = self.watch_guard.get_watched_slot() {
            self.watch_guard.last_exec = Some(WatchedExec { slot, time: Instant::now() });
            self.replies.uncommitted_exec_sequence = Some(self.replies.get_next_sequence());
        }
    }

    /// Records the open watch of a connection that is closing. W10 covers a declared one, unless its library
    /// resends commands, which can put a reconnect between two `WATCH` commands.
    pub(super) fn report_lost_watch(&self) {
        let (guard, is_declared) = (&self.watch_guard, self.is_watch_required());
        let lost_watches = self.worker.server.cluster.get_lost_watches();
        if !is_declared || guard.resends_transactions {
            lost_watches.record_losses(guard.positions.iter().copied());
        }
        if is_declared || !guard.resends_transactions {
            return;
        }
        // Only a further command shows that the client has received the reply. A resent `EXEC` whose
        // first attempt has committed has lost no watch that matters.
        let is_unconfirmed = (self.replies.uncommitted_exec_sequence)
            .is_some_and(|sequence| sequence + 1 >= self.replies.get_next_sequence());
        let unconfirmed_exec =
            guard.last_exec.filter(|exec| is_unconfirmed && exec.time.elapsed() < MAX_REPLY_DELAY);
        if let Some(slot) = guard.get_watched_slot().or(unconfirmed_exec.map(|exec| exec.slot)) {
            lost_watches.record_next_loss(list_slot_losses(slot));
        }
    }

    /// Returns the error to send before this node closes the connection. A health check takes it for
    /// the reply to its `PING`, and raises it instead of reconnecting without the watch.
    pub(crate) fn get_lost_watch_notice(&self) -> Option<&'static [u8]> {
        let guard = &self.watch_guard;
        (!guard.positions.is_empty() && guard.library == Library::RedisPy && guard.has_pinged).then_some(
            b"-UNAVAILABLE the connection is closed, so its WATCH is lost; start the transaction again\r\n",
        )
    }
}
