//! The task that confirms one worker's reads (R1, R2), through that worker's own socket.
//!
//! One round covers all waiting reads. It asks the `r` witnesses that answered most recently, then
//! the others, then the store. See `journal/read-confirmation.md`.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Placement, Task};
use tokio::time::{Instant, sleep, timeout};

use crate::confirmation::{
    ConfirmationQueue, ConfirmationState, Lease, Progress, get_holdable_clock_ms,
};
use crate::error::ClusterError;
use crate::member::{Member, NodeKey};
use crate::message::{
    Body, Confirm, ConfirmEntry, MAX_DATAGRAM_BYTES, MAX_ROUND_NAMESPACES, Message, Verdict,
};
use crate::network::Socket;
use crate::node::Node;
use crate::owned::WitnessPlan;
use crate::pacing::{RoundPacer, RoundTripEstimate};
use crate::rpc::{Origin, Received};

/// While a round is in flight, the next starts no sooner than this after it.
const ROUND_SPACING: Duration = Duration::from_micros(250);
const ROUND_IN_FLIGHT_LIMIT: usize = 8;
/// The timer runs at this period while rounds exist. Setting it for each round would cost a system call.
const TIMER_PERIOD: Duration = Duration::from_millis(2);
/// The age at which a round is repeated and the store is asked. Late replies still count.
const OVERDUE_DELAY: Duration = Duration::from_millis(20);
/// A busy worker delays a round by at most this time and this many turns, so that more reads share it.
const GATHER_TIME_LIMIT: Duration = Duration::from_micros(250);
const GATHER_TURN_LIMIT: usize = 16;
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
}

impl Round {
    fn ask_witnesses(&mut self, witnesses: u8, node: &Node, socket: &dyn Socket) {
        for (index, witness) in self.plan.witnesses.iter().enumerate() {
            if witnesses & !self.asked & (1 << index) != 0 {
                node.rpc.send_through(socket, &node.rpc.get_endpoint(witness), &mut self.request);
            }
        }
        self.asked |= witnesses;
    }
}

pub(crate) struct Confirmer {
    node: Arc<Node>,
    queue: Arc<ConfirmationQueue>,
    socket: Arc<dyn Socket>,
    stream: u64,
    round_count: u64,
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
    pub fn start(node: &Arc<Node>) -> Result<(Arc<ConfirmationQueue>, Task<()>), ClusterError> {
        let socket =
            node.network.open_socket().map_err(|error| ClusterError::Socket(error.to_string()))?;
        let queue = Arc::new(ConfirmationQueue {
            node: node.clone(),
            waiting: Default::default(),
            wake_confirmer: Default::default(),
        });
        let confirmer = Self {
            node: node.clone(),
            queue: queue.clone(),
            socket,
            stream: node.env.next_u64(),
            round_count: 0,
            rounds: VecDeque::new(),
            missed_rounds: BTreeMap::new(),
            pacer: RoundPacer::new(node.config.confirmation_spacing, Instant::now()),
            round_trip: RoundTripEstimate::default(),
        };
        Ok((queue, node.env.spawn(Placement::Current, confirmer.run())))
    }

    async fn run(mut self) {
        let (queue, socket) = (self.queue.clone(), self.socket.clone());
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let mut timer = std::pin::pin!(sleep(TIMER_PERIOD));
        let mut is_timer_set = false;
        loop {
            let mut is_early_tick = false;
            tokio::select! {
                biased;
                (length, address) = poll_fn(|context| socket.poll_receive(context, &mut buffer)) => {
                    self.handle_datagram(address, &buffer[..length]);
                }
                () = &mut timer, if is_timer_set => {
                    is_timer_set = false;
                    self.advance_old_rounds();
                    is_early_tick = self.pacer.is_tick_early(Instant::now());
                }
                () = queue.wake_confirmer.notified() => {}
            }
            let is_waiting = !queue.waiting.lock().is_empty();
            if is_waiting && !is_early_tick && !self.pacer.delay_round(Instant::now()) {
                if self.rounds.is_empty() && !self.pacer.is_spacing() {
                    gather_reads(&queue).await;
                }
                self.start_rounds();
            }
            if !is_timer_set && (is_waiting || !self.rounds.is_empty()) {
                let spacing = self.node.config.confirmation_spacing;
                let period =
                    if self.pacer.is_spacing() { spacing.min(TIMER_PERIOD) } else { TIMER_PERIOD };
                timer.as_mut().reset(Instant::now() + period);
                is_timer_set = true;
            }
        }
    }

    fn start_rounds(&mut self) {
        let now = Instant::now();
        let mut in_flight = self.rounds.iter().rev().take_while(|round| !round.is_overdue);
        if in_flight.next().is_some_and(|latest| now < latest.start_time + ROUND_SPACING)
            || in_flight.count() + 1 >= ROUND_IN_FLIGHT_LIMIT
        {
            return;
        }
        self.pacer.record_start(now);
        // Namespaces have different plans only while witnesses change.
        let mut groups: Vec<(Arc<WitnessPlan>, Vec<RoundEntry>)> = Vec::new();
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
            let plan = state.owned.get_plan();
            let clock_ms = state.owned.namespace.get_time_ms().max(required_clock_ms);
            let entry = RoundEntry { state, attempt, clock_ms, confirmed_by: 0 };
            let has_room = |entries: &Vec<RoundEntry>| entries.len() < MAX_ROUND_NAMESPACES;
            match groups.iter_mut().find(|group| has_room(&group.1) && group.0 == plan) {
                Some((_, entries)) => entries.push(entry),
                None => groups.push((plan, vec![entry])),
            }
        }
        for (plan, entries) in groups {
            self.start_round(plan, entries, now);
        }
    }

    fn start_round(&mut self, plan: Arc<WitnessPlan>, entries: Vec<RoundEntry>, now: Instant) {
        let node = &self.node;
        self.round_count += 1;
        let describe_entry = |entry: &RoundEntry| {
            let namespace = &entry.state.owned.namespace;
            ConfirmEntry {
                namespace: namespace.get_id().into(),
                epoch: namespace.get_epoch(),
                clock_ms: entry.clock_ms,
                sequence: namespace.get_published_sequence(),
            }
        };
        let request = Confirm {
            entries: entries.iter().map(describe_entry).collect(),
            lease_ms: node.config.get_lease_ms(),
        };
        // Each witness receives a round at most once, so its number also serves as the sequence number.
        let request = Message {
            stream: self.stream,
            number: self.round_count,
            sequence: self.round_count,
            body: Some(Body::Confirm(request)),
            ..Message::default()
        };
        let first_witnesses = self.choose_quorum(&plan);
        let mut round = Round {
            number: self.round_count,
            start_time: now,
            plan,
            entries,
            request,
            first_asked: first_witnesses,
            asked: 0,
            answered: 0,
            is_hedged: false,
            is_overdue: false,
        };
        node.counters.confirmation_rounds_total.increment();
        round.ask_witnesses(first_witnesses, node, &*self.socket);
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
        let node = &self.node;
        let Some(Received { origin, body: Body::Verdicts(verdicts), .. }) =
            node.rpc.decode(address, datagram)
        else {
            return;
        };
        let Origin { sender, stream, number } = origin;
        let Ok(round_index) = self.rounds.binary_search_by_key(&number, |round| round.number)
        else {
            return;
        };
        let round = &mut self.rounds[round_index];
        let is_sender = |witness: &Arc<Member>| node.rpc.get_endpoint(witness).is_sender(&sender);
        let Some(witness_index) = round.plan.witnesses.iter().position(is_sender) else { return };
        if stream != self.stream || verdicts.len() != round.entries.len() {
            return;
        }
        if round.first_asked & !round.answered & (1 << witness_index) != 0 {
            self.round_trip.record_sample(round.start_time.elapsed());
        }
        if verdicts.contains(&(Verdict::Abstained as u8)) {
            self.missed_rounds.insert(sender.key, number);
            round.ask_witnesses(u8::MAX, node, &*self.socket);
        } else {
            round.answered |= 1 << witness_index;
        }
        let (can_use_votes, mut is_complete) = (node.registration.has_recent_read(), true);
        for (entry, verdict) in round.entries.iter_mut().zip(verdicts) {
            if verdict == Verdict::Superseded as u8 {
                record_probe("cluster.confirmation_superseded");
                entry.state.owned.namespace.fence();
                entry.state.update(|progress| progress.record_timeout(entry.attempt));
            } else if verdict == Verdict::Confirmed as u8 {
                entry.confirmed_by |= 1 << witness_index;
            }
            if !round.plan.is_quorum(entry.confirmed_by) || !can_use_votes {
                is_complete = false;
            } else if !round.plan.has_empty_set() {
                let held_clock_ms = entry.clock_ms.min(get_holdable_clock_ms(node));
                entry.state.update(|progress| {
                    progress.record_success(entry.attempt, held_clock_ms);
                    progress.is_degraded = false;
                    // The last tenth of a lease allows for clocks that run at different rates.
                    progress.lease = node.config.read_lease.map(|lease| Lease {
                        renewal_time: round.start_time + lease / 2,
                        expiry_time: round.start_time + lease * 9 / 10,
                    });
                });
            } else if node.registration.can_serve_alone() && !entry.needs_clock() {
                // A successor that finds the empty set asks no witness for the clock.
                entry.state.update(|progress| progress.record_success(entry.attempt, 0));
            } else {
                is_complete = false;
            }
        }
        if is_complete {
            self.rounds.remove(round_index);
        }
    }

    fn advance_old_rounds(&mut self) {
        let (node, now) = (&self.node, Instant::now());
        let hedge_delay = self.round_trip.get_hedge_delay();
        self.rounds.retain_mut(|round| {
            let age = now - round.start_time;
            if age < hedge_delay {
                return true;
            }
            let is_resolved = round.entries.iter().all(RoundEntry::is_resolved);
            if !std::mem::replace(&mut round.is_hedged, true) {
                for (index, witness) in round.plan.witnesses.iter().enumerate() {
                    if round.asked & !round.answered & (1 << index) != 0 {
                        self.missed_rounds.insert(witness.key, round.number);
                    }
                }
                if !is_resolved && !round.plan.witnesses.is_empty() {
                    node.counters.confirmation_hedges_total.increment();
                    round.ask_witnesses(u8::MAX, node, &*self.socket);
                }
            }
            if is_resolved {
                return false;
            }
            if age >= node.config.confirmation_timeout {
                node.counters.confirmation_timeouts_total.increment();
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

/// Lets the worker take the requests that are already in its sockets, so that they share the round.
/// An idle worker returns after one poll of its sockets.
async fn gather_reads(queue: &ConfirmationQueue) {
    let deadline = Instant::now() + GATHER_TIME_LIMIT;
    for _ in 0..GATHER_TURN_LIMIT {
        tokio::task::yield_now().await;
        // An io_uring driver has only just woken its connections. This queues the task behind them.
        poll_fn(|context| {
            context.waker().wake_by_ref();
            Poll::Ready(())
        })
        .await;
        futures::pending!();
        if queue.wake_confirmer.notified().now_or_never().is_none() || Instant::now() >= deadline {
            return;
        }
    }
}

/// Confirms through the store, one request at a time, while reads wait and the witnesses are silent.
fn start_store_checks(state: &Arc<ConfirmationState>, progress: &mut Progress) {
    progress.is_degraded = true;
    if std::mem::replace(&mut progress.is_store_check_running, true) {
        return;
    }
    let (state, node) = (state.clone(), state.queue.node.clone());
    node.env.clone().spawn_detached(Placement::Control, async move {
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
            node.counters.store_confirmations_total.increment();
            let namespace = &state.owned.namespace;
            let check = namespace.confirm_by_store(required_clock_ms);
            match timeout(node.config.confirmation_timeout, check).await {
                Ok(Ok(())) => state.update(|progress| progress.record_success(attempt, 0)),
                _ if !namespace.is_serving() => {
                    state.update(|progress| progress.record_timeout(attempt + 1));
                }
                _ => sleep(STORE_RETRY_DELAY).await,
            }
        }
    });
}
