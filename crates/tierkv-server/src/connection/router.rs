//! Decides for each command of a connection whether it runs here, waits or is redirected.
//!
//! Invariants:
//! - While commands on a namespace are unanswered, later ones use the same guard, and so the same
//!   epoch. A write that one epoch refuses is therefore never overtaken in the next epoch.
//! - The first redirect of a pipeline names a node that has just answered.
//! - After a redirect, later commands on that slot are redirected until the pipeline ends.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tierkv_cluster::{NamespaceGuard, Route, RouteSnapshot};
use tierkv_engine::CLIENT_TIMEOUT_REASON;
use tierkv_format::{NamespaceId, SlotMap};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, timeout_at};

use super::PIPELINE_GAP;
use super::request_batch::RequestBatch;
use crate::failure::{Failure, Redirect};
use crate::worker::Worker;

const NOT_HELD: u16 = u16::MAX;

/// A namespace that unanswered commands use.
pub(crate) struct HeldNamespace {
    id: NamespaceId,
    pub guard: NamespaceGuard,
    moving_since: Option<Instant>,
    /// A planned move waits for the guard, so no further commands may use it.
    is_closed: bool,
    /// Once it is closed, the sequence number after the replies that may use it.
    end_sequence: Option<u64>,
}

pub(crate) enum Routing<'a> {
    Local(&'a mut HeldNamespace),
    Refused(Failure),
    /// Route the command again after the next event.
    Blocked,
}

pub(crate) struct Router {
    worker: Arc<Worker>,
    slot_map: SlotMap,
    held: Vec<HeldNamespace>,
    /// For each namespace, its index in `held`.
    held_indexes: Box<[u16]>,
    /// Present only during a batch.
    snapshot: Option<RouteSnapshot>,
    /// The worker's route change count at which no held namespace was moving.
    checked_change_count: u64,
    /// [`Self::release_closed_guards`] has work to do.
    has_closed_guard: bool,
    redirects: BTreeMap<u16, Redirect>,
    /// The results of finished waits, so that a pipeline is held once and not once per command.
    wait_results: BTreeMap<NamespaceId, Failure>,
    has_wait_timed_out: bool,
    /// The namespaces for which a read has waited for all of `read_timeout`.
    late_namespaces: BTreeSet<NamespaceId>,
    /// It yields no route after `read_timeout`.
    wait: Option<BoxFuture<'static, (NamespaceId, Option<Route>)>>,
    /// When the timeout of `wait` began, unless it waits for a planned move.
    hold_start_time: Option<Instant>,
    /// The latest consecutive waits for takeovers, if they were long. Reads that arrived before their
    /// end share one timeout with them.
    long_hold: Option<Range<Instant>>,
    is_blocked: bool,
    /// Set by `CLIENT READTIMEOUT`, or for the user.
    pub read_timeout: Option<Duration>,
}

impl Router {
    pub fn new(worker: Arc<Worker>) -> Self {
        let slot_map = worker.server.slot_map;
        Self {
            worker,
            slot_map,
            held: Vec::new(),
            held_indexes: vec![NOT_HELD; slot_map.get_namespace_count().into()].into(),
            snapshot: None,
            checked_change_count: 0,
            has_closed_guard: false,
            redirects: BTreeMap::new(),
            wait_results: BTreeMap::new(),
            has_wait_timed_out: false,
            wait: None,
            hold_start_time: None,
            long_hold: None,
            is_blocked: false,
            read_timeout: None,
            late_namespaces: BTreeSet::new(),
        }
    }

    #[inline]
    pub fn route_command(&mut self, batch: &RequestBatch, slot: u16) -> Routing<'_> {
        self.route_to_slot(batch, slot, false)
    }

    /// Routes a read outside a transaction. It continues during a planned move, and waits for an
    /// owner only within `read_timeout`.
    #[inline]
    pub fn route_read(&mut self, batch: &RequestBatch, slot: u16) -> Routing<'_> {
        self.route_to_slot(batch, slot, true)
    }

    #[inline]
    pub fn get_read_deadline(&self, batch: &RequestBatch) -> Option<Instant> {
        self.read_timeout.map(|timeout| batch.arrival.time + timeout)
    }

    #[inline]
    fn route_to_slot(&mut self, batch: &RequestBatch, slot: u16, is_read: bool) -> Routing<'_> {
        let namespace = self.slot_map.get_namespace(slot);
        if !self.redirects.is_empty()
            && let Some(redirect) = self.repeat_redirect(namespace, slot)
        {
            return Routing::Refused(Failure::Redirect(redirect));
        }
        match self.hold_namespace(namespace, is_read) {
            Ok(index) => {
                if self.wait.is_some() {
                    self.end_wait();
                }
                let held = &mut self.held[index];
                held.is_closed |= !is_read && held.guard.is_read_only();
                self.is_blocked = held.is_closed || !held.guard.get_namespace().is_serving();
                if self.is_blocked { Routing::Blocked } else { Routing::Local(held) }
            }
            Err(route) => self.refuse_or_wait(batch, namespace, slot, route, is_read),
        }
    }

    /// Returns the epoch in which commands on `slot` would run now. During a planned move, only
    /// plain reads do.
    #[inline]
    pub fn find_served_epoch(&mut self, slot: u16, is_plain_read: bool) -> Option<u64> {
        let namespace = self.slot_map.get_namespace(slot);
        if self.held_indexes[usize::from(namespace)] == NOT_HELD {
            let routes =
                self.snapshot.get_or_insert_with(|| self.worker.routes.get_route_snapshot());
            if routes.find_owner_address(namespace).is_some() {
                return None;
            }
        }
        let index = self.hold_namespace(namespace, is_plain_read).ok()?;
        let HeldNamespace { guard, is_closed, .. } = &mut self.held[index];
        *is_closed |=
            (!is_plain_read && guard.is_read_only()) || !guard.get_namespace().is_serving();
        self.has_closed_guard |= *is_closed;
        (!*is_closed).then(|| guard.get_namespace().get_epoch())
    }

    /// For a session that sends no redirects: stops using the guard of a moving namespace at once, and
    /// releases it after its replies. `sequences` are those of the unanswered commands.
    #[inline]
    pub(super) fn release_closed_guards(&mut self, sequences: Range<u64>) {
        let change_count = self.worker.routes.get_route_change_count();
        let has_changed =
            std::mem::replace(&mut self.checked_change_count, change_count) != change_count;
        if !has_changed && !self.has_closed_guard {
            return;
        }
        self.held.retain_mut(|held| {
            self.held_indexes[usize::from(held.id)] = NOT_HELD;
            held.is_closed |= held.guard.is_moving() || !held.guard.get_namespace().is_serving();
            !held.is_closed || *held.end_sequence.get_or_insert(sequences.end) > sequences.start
        });
        for (index, held) in (0..).zip(&self.held) {
            self.held_indexes[usize::from(held.id)] = index;
        }
        self.has_closed_guard = self.held.iter().any(|held| held.is_closed);
    }

    /// Returns the namespace's index in `held`, or its route if that is not local.
    #[inline]
    fn hold_namespace(&mut self, namespace: NamespaceId, is_read: bool) -> Result<usize, Route> {
        let index = &mut self.held_indexes[usize::from(namespace)];
        if *index == NOT_HELD {
            let guard = match self.worker.routes.get_route_in_batch(&mut self.snapshot, namespace) {
                Route::Local(guard) if is_read || !guard.is_read_only() => guard,
                Route::Local(_) => return Err(Route::Pending),
                route => return Err(route),
            };
            *index = self.held.len() as u16;
            let (moving_since, is_closed, end_sequence) = Default::default();
            self.held.push(HeldNamespace {
                id: namespace,
                guard,
                moving_since,
                is_closed,
                end_sequence,
            });
        }
        Ok(usize::from(*index))
    }

    #[cold]
    fn repeat_redirect(&mut self, namespace: NamespaceId, slot: u16) -> Option<Redirect> {
        let redirect =
            self.redirects.get(&slot).filter(|_| !is_bug_planted("no_sticky_redirect"))?;
        self.wait = None;
        Some(match (redirect, self.worker.routes.get_route(namespace)) {
            (Redirect::TryAgain, _) => Redirect::TryAgain,
            (_, Route::Moved(peer)) => Redirect::Moved(peer.address),
            (Redirect::Moved(address) | Redirect::StaleMoved(address), _) => {
                record_probe("server.stale_redirect_repeated");
                Redirect::StaleMoved(address.clone())
            }
        })
    }

    #[cold]
    fn refuse_or_wait(
        &mut self,
        batch: &RequestBatch,
        namespace: NamespaceId,
        slot: u16,
        route: Route,
        is_read: bool,
    ) -> Routing<'_> {
        let read_deadline = self.get_read_deadline(batch).filter(|_| is_read);
        let is_late =
            |deadline| Instant::now() >= deadline || self.late_namespaces.contains(&namespace);
        let failure = match (route, self.wait_results.get(&namespace)) {
            (Route::Moved(peer), Some(Failure::Redirect(Redirect::Moved(_)))) => {
                Failure::Redirect(Redirect::Moved(peer.address))
            }
            (Route::Moved(peer), None) if is_bug_planted("unchecked_first_redirect") => {
                Failure::Redirect(Redirect::Moved(peer.address))
            }
            (_, Some(failure)) => failure.clone(),
            (_, None) if read_deadline.is_some_and(is_late) => {
                Failure::unavailable(CLIENT_TIMEOUT_REASON)
            }
            (_, None) => {
                self.start_wait(batch, namespace, is_read);
                return Routing::Blocked;
            }
        };
        (self.wait, self.is_blocked) = (None, false);
        if let Failure::Redirect(redirect) = &failure {
            self.record_redirect(slot, redirect);
        }
        Routing::Refused(failure)
    }

    fn start_wait(&mut self, batch: &RequestBatch, namespace: NamespaceId, is_read: bool) {
        self.is_blocked = true;
        if self.wait.is_none() {
            record_probe("server.request_held");
            let worker = self.worker.clone();
            let now = Instant::now();
            // A planned move takes several store requests in turn, and must not fail a write.
            let is_planned_move = worker.routes.is_read_only(namespace);
            let hold_timeout = match self.has_wait_timed_out {
                true => Duration::ZERO,
                false if is_planned_move => 2 * worker.server.config.hold_timeout.get(),
                false => worker.server.config.hold_timeout.get(),
            };
            let start_time = match &self.long_hold {
                Some(hold) if is_read && batch.arrival.time < hold.end => {
                    batch.arrival.time.max(hold.start)
                }
                _ => now,
            };
            self.hold_start_time = (!is_planned_move).then_some(start_time);
            // With an overloaded store, takeovers and loads take seconds. A request must then not wait
            // for several takeovers in turn, and needs time for its load.
            let short_deadline = batch.backlog.start_time.unwrap_or(now)
                + hold_timeout.min(worker.server.config.hold_timeout.get()) / 2;
            let wait = async move {
                let is_overloaded =
                    || !is_planned_move && worker.server.engine.get_store().is_overloaded();
                let mut wait =
                    Box::pin(worker.wait_for_route(namespace, start_time + hold_timeout));
                match timeout_at(short_deadline, &mut wait).await {
                    Ok(route) => route,
                    Err(_) if is_overloaded() => {
                        // It may hold the lock of a liveness check.
                        drop(wait);
                        worker.wait_for_route(namespace, Instant::now()).await
                    }
                    Err(_) => wait.await,
                }
            };
            self.wait = Some(match self.get_read_deadline(batch).filter(|_| is_read) {
                Some(deadline) => {
                    timeout_at(deadline, wait).map(move |route| (namespace, route.ok())).boxed()
                }
                None => wait.map(move |route| (namespace, Some(route))).boxed(),
            });
        }
    }

    #[cold]
    fn end_wait(&mut self) {
        self.wait = None;
        self.hold_start_time.into_iter().for_each(|time| self.record_hold(time..Instant::now()));
    }

    /// Records that no command could start during `hold`, through no fault of the client.
    fn record_hold(&mut self, hold: Range<Instant>) {
        if hold.end > hold.start + self.worker.server.config.hold_timeout.get() / 8 {
            self.long_hold = Some(hold);
        }
    }

    #[inline]
    fn find_recent_hold(&self, now: Instant) -> Option<&Range<Instant>> {
        self.long_hold
            .as_ref()
            .filter(|hold| now < hold.end + self.worker.server.config.read_timeout.get() / 5)
    }

    /// Returns the deadline of a confirmation that starts at `now`, if that directly follows a long hold.
    #[inline]
    pub fn get_confirmation_deadline(&self, now: Instant) -> Option<Instant> {
        let hold = self.find_recent_hold(now)?;
        let read_timeout = self.worker.server.config.read_timeout.get();
        Some((hold.start + read_timeout * 6 / 5).max(now + read_timeout / 30))
    }

    /// Returns whether a held command can now be routed.
    #[inline]
    pub(super) fn poll_wait(&mut self, context: &mut Context<'_>) -> bool {
        let Some(wait) = &mut self.wait else { return false };
        let Poll::Ready((namespace, route)) = wait.poll_unpin(context) else { return false };
        self.end_wait();
        let Some(route) = route else {
            self.late_namespaces.insert(namespace);
            return true;
        };
        self.has_wait_timed_out |= matches!(route, Route::Pending | Route::Unavailable(_));
        let failure = match route {
            Route::Local(_) => return true,
            Route::Moved(peer) => Failure::Redirect(Redirect::Moved(peer.address)),
            // Clients repeat a command after TRYAGAIN, which adds load while the takeover needs the store.
            Route::Pending if self.worker.server.engine.get_store().is_overloaded() => {
                Failure::unavailable("the takeover of this slot waits for an overloaded store")
            }
            Route::Pending => Failure::Redirect(Redirect::TryAgain),
            Route::Unavailable(reason) => Failure::Unavailable(reason),
        };
        self.wait_results.insert(namespace, failure);
        true
    }

    pub(super) fn record_redirect(&mut self, slot: u16, redirect: &Redirect) {
        self.redirects.entry(slot).or_insert_with(|| redirect.clone());
    }

    #[inline]
    pub(super) fn has_refusals(&self) -> bool {
        !self.redirects.is_empty()
            || !self.wait_results.is_empty()
            || !self.late_namespaces.is_empty()
    }

    /// Makes the next command for a namespace without an owner wait again.
    pub(super) fn clear_wait_results(&mut self) {
        self.wait_results.clear();
        self.late_namespaces.clear();
        self.has_wait_timed_out = false;
    }

    pub(super) fn end_pipeline(&mut self) {
        self.redirects.clear();
        self.clear_wait_results();
    }

    /// Called between two bursts of input. A multiplexed connection always has unanswered commands,
    /// so it releases the guard of a moving namespace at such a boundary.
    #[inline]
    pub(super) fn close_moving_namespaces(&mut self) {
        let change_count = self.worker.routes.get_route_change_count();
        if std::mem::replace(&mut self.checked_change_count, change_count) == change_count {
            return;
        }
        for held in self.held.iter_mut().filter(|held| held.guard.is_moving()) {
            self.checked_change_count = 0;
            let now = Instant::now();
            held.is_closed |= now >= *held.moving_since.get_or_insert(now) + PIPELINE_GAP;
        }
    }

    #[inline]
    pub(super) fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Releases the guards, and returns whether there were any. No command may be unanswered.
    #[inline]
    pub fn release_guards(&mut self) -> bool {
        let had_guards = !self.held.is_empty();
        for held in self.held.drain(..) {
            self.held_indexes[usize::from(held.id)] = NOT_HELD;
        }
        had_guards
    }

    pub(super) fn list_guards(&self) -> impl Iterator<Item = &NamespaceGuard> {
        self.held.iter().map(|held| &held.guard)
    }

    /// Returns the guard with which the unanswered commands on `namespace` were routed.
    #[inline]
    pub(super) fn get_guard(&self, namespace: NamespaceId) -> &NamespaceGuard {
        &self.held[usize::from(self.held_indexes[usize::from(namespace)])].guard
    }

    #[inline]
    pub(super) fn finish_batch(&mut self) {
        self.snapshot = None;
    }
}
