//! The task that confirms one worker's reads, through that worker's own socket.
//!
//! One round covers all waiting reads. It asks a quorum of the witnesses that answered most recently, then
//! the others, then the store. See `journal/read-confirmation.md`.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tokio::time::{Instant, sleep, timeout};

use super::coverage::{Answer, Coverage};
use super::pacing::{RoundPacer, RoundTripEstimate};
use super::progress::{
    AttemptProgress, ConfirmationQueue, ConfirmationState, get_holdable_clock_ms,
};
use super::responder::handle_peer_datagram;
use crate::error::ClusterError;
use crate::hash::NodeKey;
use crate::membership::Member;
use crate::ownership::{Ownership, WitnessPlan};
use crate::transport::{
    Body, Confirm, ConfirmEntry, MAX_DATAGRAM_BYTES, MAX_ROUND_NAMESPACES, Message, Origin,
    Received, Socket, Verdict, Votes,
};

/// While a round is in flight, the next starts no sooner than this after it.
const ROUND_SPACING: Duration = Duration::from_micros(250);
const ROUND_IN_FLIGHT_LIMIT: usize = 8;
/// The timer runs at this period while rounds exist. Setting it for each round would cost a system call.
const TIMER_PERIOD: Duration = Duration::from_millis(2);
/// The age at which a round is repeated and the store is asked. Late replies still count.
const OVERDUE_DELAY: Duration = Duration::from_millis(20);
/// Bounds the work of [`Confirmer::receive_datagrams`] on each socket.
const DATAGRAMS_PER_CALL: usize = 32;
const STORE_RETRY_DELAY: Duration = Duration::from_millis(50);

struct RoundEntry {
    state: Arc<ConfirmationState>,
    attempt: u64,
    clock_ms: u64,
    confirmed_by: u8,
}

impl RoundEntry {
    fn needs_clock(&self) -> bool {
        let required_clock_ms = self.state.progress.lock().required_clock_ms;
        required_clock_ms > self.state.owned.namespace.get_published_clock_ms()
    }

    fn is_resolved(&self) -> bool {
        self.state.progress.lock().is_resolved(self.attempt)
    }
}

/// Sets of witnesses are bit masks over `plan.witnesses`.
struct Round {
    number: u64,
    start_time: Instant,
    plan: Arc<WitnessPlan>,
    entries: Vec<RoundEntry>,
    request: Message,
    /// The witnesses that were asked at `start_time`.
    first_asked: u8,
    asked: u8,
    answered: u8,
    is_hedged: bool,
    is_overdue: bool,
    /// Its answers also confirm namespaces that it does not name.
    is_tracked: bool,
}

impl Round {
    fn ask_witnesses(&mut self, witnesses: u8, ownership: &Ownership, socket: &dyn Socket) {
        for (index, witness) in self.plan.witnesses.iter().enumerate() {
            if witnesses & !self.asked & (1 << index) != 0 {
                ownership.transport.send_through(
                    socket,
                    &ownership.transport.get_endpoint(witness),
                    &mut self.request,
                );
            }
        }
        self.asked |= witnesses;
    }
}

pub(crate) struct Confirmer {
    ownership: Arc<Ownership>,
    queue: Arc<ConfirmationQueue>,
    socket: Arc<dyn Socket>,
    stream: u64,
    is_timer_set: bool,
    /// Oldest first. `confirmation_timeout` and `ROUND_IN_FLIGHT_LIMIT` bound their number.
    rounds: VecDeque<Round>,
    /// The latest round that each witness failed to confirm in time.
    missed_rounds: BTreeMap<NodeKey, u64>,
    pacer: RoundPacer,
    round_trip: RoundTripEstimate,
}

impl Drop for Confirmer {
    fn drop(&mut self) {
        // The queued states refer to the queue.
        self.queue.waiting.lock().clear();
    }
}

impl Confirmer {
    pub fn start(
        queue: &Arc<ConfirmationQueue>,
    ) -> Result<(Arc<Mutex<Self>>, Task<()>), ClusterError> {
        let ownership = &queue.ownership;
        let socket = ownership
            .transport
            .get_network()
            .open_socket()
            .map_err(|error| ClusterError::Socket(error.to_string()))?;
        let confirmer = Self {
            ownership: ownership.clone(),
            queue: queue.clone(),
            socket,
            stream: ownership.node.env.next_u64(),
            is_timer_set: false,
            rounds: VecDeque::new(),
            missed_rounds: BTreeMap::new(),
            pacer: RoundPacer::new(ownership.node.config.confirmation_spacing, Instant::now()),
            round_trip: RoundTripEstimate::default(),
        };
        let confirmer = Arc::new(Mutex::new(confirmer));
        Ok((confirmer.clone(), ownership.node.env.spawn(TaskClass::Current, Self::run(confirmer))))
    }

    async fn run(confirmer: Arc<Mutex<Self>>) {
        let (queue, socket) = {
            let confirmer = confirmer.lock();
            (confirmer.queue.clone(), confirmer.socket.clone())
        };
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let mut timer = std::pin::pin!(sleep(TIMER_PERIOD));
        let mut is_timer_set = false;
        loop {
            let mut is_early_tick = false;
            tokio::select! {
                biased;
                (length, address) = poll_fn(|context| socket.poll_receive(context, &mut buffer)) => {
                    confirmer.lock().handle_datagram(address, &buffer[..length]);
                }
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    let mut confirmer = confirmer.lock();
                    confirmer.advance_old_rounds();
                    is_early_tick = confirmer.pacer.is_tick_early(Instant::now());
                }
                () = queue.wake_confirmer.notified() => {}
            }
            let mut confirmer = confirmer.lock();
            let needs_timer = is_early_tick || confirmer.start_due_rounds();
            if needs_timer && !is_timer_set {
                let period = match confirmer.pacer.is_spacing() {
                    true => queue.ownership.node.config.confirmation_spacing.min(TIMER_PERIOD),
                    false => TIMER_PERIOD,
                };
                timer.as_mut().reset(Instant::now() + period);
                is_timer_set = true;
            }
            confirmer.is_timer_set = is_timer_set;
        }
    }

    /// Handles the answers and peers' rounds that have arrived, ahead of the tasks that wait for them.
    pub fn receive_datagrams(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..DATAGRAMS_PER_CALL {
            let Some((length, address)) =
                self.ownership.transport.get_peer_socket().try_receive(&mut buffer)
            else {
                break;
            };
            handle_peer_datagram(&self.ownership, address, &buffer[..length]);
        }
        for _ in 0..DATAGRAMS_PER_CALL {
            let received = self.rounds.back().and_then(|_| self.socket.try_receive(&mut buffer));
            let Some((length, address)) = received else { break };
            self.handle_datagram(address, &buffer[..length]);
        }
    }

    /// Starts the rounds that are due, ahead of the confirmer's task.
    pub fn advance_rounds(&mut self) {
        if self.start_due_rounds() && !self.is_timer_set {
            self.queue.wake_confirmer.notify_one();
        }
    }

    /// Returns whether any read waits or any round is in flight.
    fn start_due_rounds(&mut self) -> bool {
        let is_waiting =
            self.queue.lock_tracker().needs_round() || !self.queue.waiting.lock().is_empty();
        if is_waiting {
            let now = Instant::now();
            if !self.pacer.delay_round(now) {
                self.start_rounds(now);
            }
        }
        is_waiting || !self.rounds.is_empty()
    }

    fn start_rounds(&mut self, now: Instant) {
        let mut in_flight = self.rounds.iter().rev().take_while(|round| !round.is_overdue);
        if in_flight.next().is_some_and(|latest| now < latest.start_time + ROUND_SPACING)
            || in_flight.count() + 1 >= ROUND_IN_FLIGHT_LIMIT
        {
            return;
        }
        self.pacer.record_start(now);
        // Namespaces have different plans only while witnesses change.
        let mut groups: Vec<(Arc<WitnessPlan>, Vec<RoundEntry>)> = Vec::new();
        let plan_version = self.ownership.get_plan_version();
        let waiting = std::mem::take(&mut *self.queue.waiting.lock());
        for state in waiting {
            let (attempt, required_clock_ms) = {
                let mut progress = state.progress.lock();
                progress.is_queued = false;
                if !progress.has_waiters() {
                    continue;
                }
                (progress.start_attempt(), progress.required_clock_ms)
            };
            // The plan and the clock are read after the arrival of every read that the attempt covers.
            // The clock is read first, so a swap that replaces these witnesses publishes at least `clock_ms`.
            let clock_ms = state.owned.namespace.get_time_ms().max(required_clock_ms);
            let plan = state.owned.get_plan();
            let entry = RoundEntry { state, attempt, clock_ms, confirmed_by: 0 };
            let has_capacity = |entries: &Vec<RoundEntry>| entries.len() < MAX_ROUND_NAMESPACES;
            match groups.iter_mut().find(|group| has_capacity(&group.1) && group.0 == plan) {
                Some((_, entries)) => entries.push(entry),
                None => groups.push((plan, vec![entry])),
            }
        }
        for (plan, entries) in groups {
            self.start_round(plan, plan_version, entries, now);
        }
        let tracker = self.queue.lock_tracker();
        let plan = tracker.get_plan().filter(|_| tracker.needs_round()).cloned();
        drop(tracker);
        if let Some(plan) = plan {
            self.start_round(plan, plan_version, Vec::new(), now);
        }
    }

    /// Returns whether the round `number` is tracked. Of several plans, the tracker follows the layout's.
    fn track_round(&self, number: u64, plan: &Arc<WitnessPlan>, plan_version: u64) -> bool {
        let mut tracker = self.queue.lock_tracker();
        let is_preferred = |tracked: &Arc<WitnessPlan>| {
            tracked != plan && plan.is_equal_to(&self.ownership.placement.get_layout().witnesses)
        };
        if !plan.has_empty_set() && tracker.get_plan().is_none_or(is_preferred) {
            tracker.set_plan(Some(plan.clone()), number);
        }
        tracker.start_round(number, plan, plan_version)
    }

    fn start_round(
        &mut self,
        plan: Arc<WitnessPlan>,
        plan_version: u64,
        entries: Vec<RoundEntry>,
        now: Instant,
    ) {
        let ownership = &self.ownership;
        let number = self.queue.round_count.fetch_add(1, Ordering::SeqCst) + 1;
        let is_tracked = self.track_round(number, &plan, plan_version);
        let create_confirm_entry = |entry: &RoundEntry| {
            let namespace = &entry.state.owned.namespace;
            ConfirmEntry {
                namespace: namespace.get_id().into(),
                epoch: namespace.get_epoch(),
                clock_ms: entry.clock_ms,
                sequence: namespace.get_published_sequence(),
                ..ConfirmEntry::default()
            }
        };
        let request = Confirm {
            entries: entries.iter().map(create_confirm_entry).collect(),
            is_owner_registered: !ownership.membership.has_unconfirmed_pause(),
        };
        // Each witness receives a round at most once, so its number also serves as the sequence number.
        let request = Message {
            stream: self.stream,
            number,
            sequence: number,
            body: Some(Body::Confirm(request)),
            ..Message::default()
        };
        let first_witnesses = self.choose_quorum(&plan);
        let mut round = Round {
            number,
            start_time: now,
            plan,
            entries,
            request,
            first_asked: first_witnesses,
            asked: 0,
            answered: 0,
            is_hedged: false,
            is_overdue: false,
            is_tracked,
        };
        ownership.node.counters.confirmation_rounds_total.inc();
        round.ask_witnesses(first_witnesses, ownership, &*self.socket);
        for entry in &round.entries {
            let progress = &mut *entry.state.progress.lock();
            // Without witnesses, a read reaches this point only if it needs the store.
            if progress.is_degraded || round.plan.has_empty_set() {
                start_store_checks(&entry.state, progress);
            }
        }
        self.rounds.push_back(round);
    }

    /// Returns the smallest quorum, of the witnesses that have gone longest without a missed round.
    fn choose_quorum(&self, plan: &WitnessPlan) -> u8 {
        let mut quorum = 0;
        while !plan.is_quorum(quorum) {
            let unchosen = (0..plan.witnesses.len()).filter(|index| quorum & (1 << index) == 0);
            let best =
                unchosen.min_by_key(|&index| self.missed_rounds.get(&plan.witnesses[index].key));
            quorum |= 1 << best.expect("all witnesses are a quorum");
        }
        quorum
    }

    fn handle_datagram(&mut self, address: SocketAddr, datagram: &[u8]) {
        let ownership = &self.ownership;
        let Some(Received { origin, body, .. }) = ownership.transport.decode(address, datagram)
        else {
            return;
        };
        let Body::Votes(Votes { verdicts, revocation_count }) = body else { return };
        let Origin { sender, stream, number } = origin;
        let Ok(round_index) = self.rounds.binary_search_by_key(&number, |round| round.number)
        else {
            return;
        };
        let round = &mut self.rounds[round_index];
        let is_sender =
            |witness: &Arc<Member>| ownership.transport.get_endpoint(witness).is_sender(&sender);
        let Some(witness_index) = round.plan.witnesses.iter().position(is_sender) else { return };
        if stream != self.stream || verdicts.len() != round.entries.len() {
            return;
        }
        if round.first_asked & !round.answered & (1 << witness_index) != 0 {
            self.round_trip.record_sample(round.start_time.elapsed());
        }
        if verdicts.contains(&(Verdict::Abstained as u8))
            || (verdicts.is_empty() && revocation_count.is_none())
        {
            self.missed_rounds.insert(sender.key, number);
            round.ask_witnesses(u8::MAX, ownership, &*self.socket);
        } else {
            round.answered |= 1 << witness_index;
        }
        let can_use_votes = ownership.membership.has_registration_lease();
        let revocation_count = revocation_count.filter(|_| round.is_tracked && can_use_votes);
        let coverage = revocation_count.and_then(|revocation_count| {
            let answer = Answer { round: number, revocation_count };
            self.queue.lock_tracker().record_answer(witness_index, answer)
        });
        let mut is_complete = !round.entries.is_empty() || round.plan.is_quorum(round.answered);
        for (entry, verdict) in round.entries.iter_mut().zip(verdicts) {
            if verdict == Verdict::Superseded as u8 {
                record_probe("cluster.confirmation_superseded");
                entry.state.owned.namespace.fence();
                entry.state.update(|progress| progress.record_timeout(entry.attempt));
            } else if verdict == Verdict::Confirmed as u8 {
                entry.confirmed_by |= 1 << witness_index;
                if let Some(coverage) = coverage {
                    let previous = Coverage(entry.state.coverage.load(Ordering::SeqCst));
                    entry.state.coverage.store(previous.extend(coverage).0, Ordering::SeqCst);
                }
            }
            if !round.plan.is_quorum(entry.confirmed_by) || !can_use_votes {
                is_complete = false;
            } else if !round.plan.has_empty_set() {
                let held_clock_ms = entry.clock_ms.min(get_holdable_clock_ms(ownership));
                entry.state.update(|progress| {
                    progress.record_success(entry.attempt, held_clock_ms);
                    progress.is_degraded = false;
                });
            } else if ownership.membership.can_serve_alone() && !entry.needs_clock() {
                // A successor that finds the empty set asks no witness for the clock.
                entry.state.update(|progress| progress.record_success(entry.attempt, 0));
            } else {
                is_complete = false;
            }
        }
        if is_complete {
            if round.is_tracked {
                self.queue.lock_tracker().resolve_round(number);
            }
            self.rounds.remove(round_index);
        }
    }

    fn advance_old_rounds(&mut self) {
        let (ownership, now) = (&self.ownership, Instant::now());
        let hedge_delay = self.round_trip.get_hedge_delay();
        self.rounds.retain_mut(|round| {
            let age = now - round.start_time;
            if age < hedge_delay {
                return true;
            }
            let mut is_resolved = round.entries.iter().all(RoundEntry::is_resolved);
            if round.is_tracked {
                let mut tracker = self.queue.lock_tracker();
                if age >= OVERDUE_DELAY {
                    tracker.record_overdue_round(round.number);
                }
                is_resolved &= !tracker.is_waiting_for(round.number);
                if is_resolved {
                    tracker.resolve_round(round.number);
                }
            }
            if !std::mem::replace(&mut round.is_hedged, true) {
                for (index, witness) in round.plan.witnesses.iter().enumerate() {
                    if round.asked & !round.answered & (1 << index) != 0 {
                        self.missed_rounds.insert(witness.key, round.number);
                    }
                }
                if !is_resolved && !round.plan.witnesses.is_empty() {
                    ownership.node.counters.confirmation_hedges_total.inc();
                    round.ask_witnesses(u8::MAX, ownership, &*self.socket);
                }
            }
            if is_resolved {
                return false;
            }
            if age >= ownership.node.config.confirmation_timeout.get() {
                ownership.node.counters.confirmation_timeouts_total.inc();
                for entry in &round.entries {
                    entry.state.update(|progress| progress.record_timeout(entry.attempt));
                }
                return false;
            }
            if age >= OVERDUE_DELAY && !std::mem::replace(&mut round.is_overdue, true) {
                for entry in round.entries.iter().filter(|entry| !entry.is_resolved()) {
                    let progress = &mut *entry.state.progress.lock();
                    start_store_checks(&entry.state, progress);
                    if progress.has_waiters() {
                        entry.state.enqueue(progress);
                    }
                }
            }
            true
        });
    }
}

/// Confirms through the store, one request at a time, while reads wait and the witnesses are silent.
fn start_store_checks(state: &Arc<ConfirmationState>, progress: &mut AttemptProgress) {
    progress.is_degraded = true;
    if std::mem::replace(&mut progress.is_store_check_running, true) {
        return;
    }
    let (state, ownership) = (state.clone(), state.queue.ownership.clone());
    ownership.node.env.clone().spawn_detached(TaskClass::Control, async move {
        loop {
            let (attempt, required_clock_ms) = {
                let progress = &mut *state.progress.lock();
                if !progress.has_waiters() || !progress.is_degraded {
                    progress.is_store_check_running = false;
                    return;
                }
                (progress.start_attempt(), progress.required_clock_ms)
            };
            record_probe("cluster.store_confirmation");
            ownership.node.counters.store_confirmations_total.inc();
            let namespace = &state.owned.namespace;
            let check = namespace.confirm_by_store(required_clock_ms);
            match timeout(ownership.node.config.confirmation_timeout.get(), check).await {
                Ok(Ok(())) => state.update(|progress| progress.record_success(attempt, 0)),
                _ if !namespace.is_serving() => {
                    state.update(|progress| progress.record_timeout(attempt + 1));
                }
                _ => sleep(STORE_RETRY_DELAY).await,
            }
        }
    });
}
