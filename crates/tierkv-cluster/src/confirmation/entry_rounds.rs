//! Confirmation rounds that an entry node runs beside its forwarded reads.
//!
//! The witnesses show that no successor was active when the reads arrived. The owner shows, after its
//! lookups, that it has not given the namespace up and still has those witnesses.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_format::NamespaceId;
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::pacing::RoundTripEstimate;
use crate::hash::{NodeKey, mix_hashes};
use crate::membership::Member;
use crate::ownership::{Ownership, WitnessPlan};
use crate::transport::{
    Body, Confirm, ConfirmEntry, MAX_DATAGRAM_BYTES, MAX_ROUND_NAMESPACES, Message, Received,
    Socket, Verdict,
};

const TIMER_PERIOD: Duration = Duration::from_millis(2);
/// After this time the reads are repeated, and their owner confirms them.
const ROUND_TIMEOUT: Duration = Duration::from_millis(50);
/// A witness that missed a round is avoided for this many rounds and queries. With no limit, every
/// witness would soon have a miss, and this node's zone would no longer be preferred.
const MISS_RETENTION_COUNT: u64 = 10_000;

/// The witnesses of a namespace, as its owner sends them.
#[derive(Clone, prost::Message)]
pub struct WitnessList {
    #[prost(fixed64, repeated, tag = 1)]
    node_keys: Vec<u64>,
    #[prost(fixed64, repeated, tag = 2)]
    process_ids: Vec<u64>,
    /// The published and the proposed set, as bit masks.
    #[prost(bytes, tag = 3)]
    sets: Vec<u8>,
}

impl WitnessPlan {
    pub fn compute_digest(&self) -> u64 {
        let process_ids = self.witnesses.iter().map(|witness| witness.process_id);
        process_ids.fold(u16::from_le_bytes(self.sets).into(), mix_hashes)
    }

    pub fn to_list(&self) -> WitnessList {
        let (node_keys, process_ids) =
            self.witnesses.iter().map(|witness| (witness.key, witness.process_id)).unzip();
        WitnessList { node_keys, process_ids, sets: self.sets.into() }
    }
}

/// The witnesses of another node.
#[derive(Clone)]
pub struct RemoteWitnesses(Arc<WitnessPlan>);

impl RemoteWitnesses {
    /// Returns `None` unless `list` is valid and this node knows each of its processes.
    pub(crate) fn resolve(ownership: &Ownership, list: &WitnessList) -> Option<Self> {
        let find_member = |(key, process_id): (&u64, &u64)| {
            ownership.membership.get_member(*key).filter(|member| member.process_id == *process_id)
        };
        let witnesses: Vec<_> =
            list.node_keys.iter().zip(&list.process_ids).map(find_member).collect::<Option<_>>()?;
        let sets: [u8; 2] = list.sets[..].try_into().ok()?;
        let is_valid = witnesses.len() < u8::BITS as usize
            && sets.iter().all(|set| (1..1 << witnesses.len()).contains(set));
        is_valid.then(|| Self(Arc::new(WitnessPlan { witnesses, sets })))
    }

    pub fn compute_digest(&self) -> u64 {
        self.0.compute_digest()
    }
}

/// The confirmation of some namespaces of one owner. Sets of witnesses are bit masks over the plan.
struct Round {
    plan: Arc<WitnessPlan>,
    entries: Vec<ConfirmEntry>,
    start_time: Instant,
    asked: u8,
    confirmed: u8,
    /// Whether the round succeeded. All batches that joined it share this.
    result: Arc<SetOnce<bool>>,
}

impl Drop for Round {
    fn drop(&mut self) {
        let _ = self.result.set(self.plan.is_quorum(self.confirmed));
    }
}

impl Round {
    /// Adds those of `entries` that it lacks, unless they exceed one datagram.
    fn try_extend(&mut self, entries: impl Iterator<Item = ConfirmEntry>) -> bool {
        let old_count = self.entries.len();
        for entry in entries {
            if !self.entries[..old_count].contains(&entry) {
                self.entries.push(entry);
            }
        }
        let has_capacity = self.entries.len() <= MAX_ROUND_NAMESPACES;
        if !has_capacity {
            self.entries.truncate(old_count);
        }
        has_capacity
    }
}

/// The rounds that have asked no other process yet, so that later reads may join them (F1).
#[derive(Default)]
struct RoundQueue {
    /// The limits of the client connections bound it.
    rounds: Mutex<Vec<Round>>,
    round_added: Notify,
}

/// The entry rounds of one worker thread.
pub(crate) struct EntryRounds {
    queue: Arc<RoundQueue>,
    _task: Task<()>,
}

impl EntryRounds {
    pub fn start(ownership: &Arc<Ownership>) -> Self {
        let queue = Arc::<RoundQueue>::default();
        let task = run_rounds(ownership.clone(), queue.clone());
        Self { queue, _task: ownership.node.env.spawn(TaskClass::Current, task) }
    }

    /// Starts a round now. It yields whether a quorum knows no epoch above any of `epochs`.
    pub fn start_round(
        &self,
        ownership: &Ownership,
        RemoteWitnesses(plan): &RemoteWitnesses,
        epochs: &[(NamespaceId, u64)],
    ) -> impl Future<Output = bool> + use<> {
        let is_local = |witness: &Arc<Member>| witness.process_id == ownership.node.process_id;
        let asked = plan.witnesses.iter().position(is_local).map_or(0, |index| 1 << index);
        let (mut results, mut is_outdated) = (SmallVec::<[_; 1]>::new(), false);
        for epochs in epochs.chunks(MAX_ROUND_NAMESPACES) {
            let entries = epochs.iter().map(|&(namespace, epoch)| ConfirmEntry {
                namespace: namespace.into(),
                epoch,
                ..ConfirmEntry::default()
            });
            let has_own_vote = asked != 0 && {
                let request = Confirm { entries: entries.clone().collect(), ..Confirm::default() };
                let verdicts = ownership.vote_on_round(&request).verdicts;
                is_outdated |= is_superseded(&verdicts);
                is_confirmed(&verdicts)
            };
            let confirmed = if has_own_vote { asked } else { 0 };
            if is_outdated {
                results.clear();
                break;
            } else if plan.is_quorum(confirmed) {
                continue;
            }
            let mut rounds = self.queue.rounds.lock();
            let is_joinable =
                |round: &&mut Round| Arc::ptr_eq(&round.plan, plan) && round.confirmed == confirmed;
            if let Some(round) = rounds.iter_mut().rfind(is_joinable)
                && round.try_extend(entries.clone())
            {
                results.push(round.result.clone());
                continue;
            }
            let (plan, entries, start_time) = (plan.clone(), entries.collect(), Instant::now());
            let round =
                Round { plan, entries, start_time, asked, confirmed, result: Arc::default() };
            results.push(round.result.clone());
            rounds.push(round);
            if rounds.len() == 1 {
                self.queue.round_added.notify_one();
            }
        }
        // A successor takes a recorded stop as this process's revocation.
        let can_vote = asked == 0 || !ownership.membership.is_stopped();
        let may_succeed = can_vote && !is_outdated;
        async move {
            for result in results {
                if !*result.wait().await {
                    return false;
                }
            }
            may_succeed
        }
    }
}

fn is_confirmed(verdicts: &[u8]) -> bool {
    verdicts.iter().all(|verdict| *verdict == Verdict::Confirmed as u8)
}

/// Such a round fails at once. Until its timeout, it would hold the response that names the new epoch.
fn is_superseded(verdicts: &[u8]) -> bool {
    verdicts.contains(&(Verdict::Superseded as u8))
}

/// One datagram, which asks a witness about several rounds.
struct Query {
    witness: Arc<Member>,
    send_time: Instant,
    entries: Vec<ConfirmEntry>,
    /// The number of each round, the witness's bit in it, and the indexes of its entries.
    rounds: Vec<(u64, u8, Range<usize>)>,
}

struct RoundDriver {
    ownership: Arc<Ownership>,
    socket: Arc<dyn Socket>,
    stream: u64,
    /// Numbers rounds and queries.
    last_number: u64,
    rounds: BTreeMap<u64, Round>,
    unsent_queries: Vec<Query>,
    sent_queries: BTreeMap<u64, Query>,
    /// The latest round that each witness failed to confirm in time.
    missed_rounds: BTreeMap<NodeKey, u64>,
    round_trip: RoundTripEstimate,
}

async fn run_rounds(ownership: Arc<Ownership>, queue: Arc<RoundQueue>) {
    let mut driver = loop {
        queue.round_added.notified().await;
        match ownership.transport.get_network().open_socket() {
            Ok(socket) => break RoundDriver::new(ownership, socket),
            // These rounds fail, and the next one tries again.
            Err(_) => queue.rounds.lock().clear(),
        }
    };
    let (socket, mut buffer, mut timer) =
        (driver.socket.clone(), [0; MAX_DATAGRAM_BYTES], interval(TIMER_PERIOD));
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        queue.rounds.lock().drain(..).for_each(|round| driver.add_round(round));
        driver.send_queries();
        tokio::select! {
            biased;
            () = queue.round_added.notified() => {}
            (length, address) = poll_fn(|context| socket.poll_receive(context, &mut buffer)) => {
                driver.handle_datagram(address, &buffer[..length]);
            }
            _ = timer.tick(), if !driver.rounds.is_empty() => {
                timer.reset_at(driver.advance_old_rounds());
            }
        }
    }
}

impl RoundDriver {
    fn new(ownership: Arc<Ownership>, socket: Arc<dyn Socket>) -> Self {
        Self {
            stream: ownership.node.env.next_u64(),
            ownership,
            socket,
            last_number: 0,
            rounds: BTreeMap::new(),
            unsent_queries: Vec::new(),
            sent_queries: BTreeMap::new(),
            missed_rounds: BTreeMap::new(),
            round_trip: RoundTripEstimate::default(),
        }
    }

    /// Asks the smallest quorum. It prefers witnesses that have missed no recent round, then this zone.
    fn add_round(&mut self, round: Round) {
        let (plan, mut quorum) = (&round.plan, round.confirmed);
        let mut candidates: SmallVec<[_; u8::BITS as usize]> =
            plan.witnesses.iter().enumerate().collect();
        candidates.sort_by_key(|(_, witness)| {
            (self.missed_rounds.get(&witness.key), witness.zone != self.ownership.node.config.zone)
        });
        for (index, _) in candidates {
            if !plan.is_quorum(quorum) {
                quorum |= 1 << index & !round.asked;
            }
        }
        self.last_number += 1;
        self.rounds.insert(self.last_number, round);
        self.ask_witnesses(self.last_number, quorum);
    }

    fn ask_witnesses(&mut self, number: u64, witnesses: u8) {
        let Some(round) = self.rounds.get_mut(&number) else { return };
        for (bit, witness) in (0..).map(|index| 1 << index).zip(&round.plan.witnesses) {
            if witnesses & !round.asked & bit == 0 {
                continue;
            }
            round.asked |= bit;
            let has_capacity = |query: &Query| {
                query.witness.process_id == witness.process_id
                    && query.entries.len() + round.entries.len() <= MAX_ROUND_NAMESPACES
            };
            let index = self.unsent_queries.iter().rposition(has_capacity).unwrap_or_else(|| {
                let (witness, send_time) = (witness.clone(), Instant::now());
                let (entries, rounds) = Default::default();
                self.unsent_queries.push(Query { witness, send_time, entries, rounds });
                self.unsent_queries.len() - 1
            });
            let Query { entries, rounds, .. } = &mut self.unsent_queries[index];
            rounds.push((number, bit, entries.len()..entries.len() + round.entries.len()));
            entries.extend(&round.entries);
        }
    }

    fn send_queries(&mut self) {
        let transport = &self.ownership.transport;
        for mut query in self.unsent_queries.drain(..) {
            self.last_number += 1;
            let request =
                Confirm { entries: std::mem::take(&mut query.entries), ..Confirm::default() };
            let mut message = Message {
                stream: self.stream,
                number: self.last_number,
                sequence: self.last_number,
                body: Some(Body::Confirm(request)),
                ..Message::default()
            };
            transport.send_through(
                &*self.socket,
                &transport.get_endpoint(&query.witness),
                &mut message,
            );
            self.sent_queries.insert(self.last_number, query);
        }
    }

    fn handle_datagram(&mut self, address: SocketAddr, datagram: &[u8]) -> Option<()> {
        let Received { origin, body, .. } = self.ownership.transport.decode(address, datagram)?;
        let Body::Votes(votes) = body else { return None };
        let witness =
            self.ownership.transport.get_endpoint(&self.sent_queries.get(&origin.number)?.witness);
        if origin.stream != self.stream || !witness.is_sender(&origin.sender) {
            return None;
        }
        let query = self.sent_queries.remove(&origin.number)?;
        self.round_trip.record_sample(query.send_time.elapsed());
        for (number, bit, indexes) in query.rounds {
            let verdicts = votes.verdicts.get(indexes);
            if verdicts.is_some_and(is_superseded) {
                self.rounds.remove(&number);
            } else if !verdicts.is_some_and(is_confirmed) {
                self.ask_witnesses(number, u8::MAX);
            } else if let Some(round) = self.rounds.get_mut(&number) {
                round.confirmed |= bit;
                if round.plan.is_quorum(round.confirmed) {
                    self.rounds.remove(&number);
                }
            }
        }
        Some(())
    }

    /// Returns the time of the next call.
    fn advance_old_rounds(&mut self) -> Instant {
        let (now, hedge_delay) = (Instant::now(), self.round_trip.get_hedge_delay());
        self.rounds.retain(|_, round| now < round.start_time + ROUND_TIMEOUT);
        self.sent_queries.retain(|_, query| now < query.send_time + ROUND_TIMEOUT);
        self.missed_rounds.retain(|_, number| self.last_number - *number < MISS_RETENTION_COUNT);
        let mut late_numbers = Vec::new();
        let is_late = |(_, round): &(_, &Round)| now >= round.start_time + hedge_delay;
        for (number, round) in self.rounds.iter().take_while(is_late) {
            for (index, witness) in round.plan.witnesses.iter().enumerate() {
                if round.asked & !round.confirmed & 1 << index != 0 {
                    self.missed_rounds.insert(witness.key, *number);
                }
            }
            late_numbers.push(*number);
        }
        late_numbers.into_iter().for_each(|number| self.ask_witnesses(number, u8::MAX));
        let oldest_start_time = self.rounds.values().next().map_or(now, |round| round.start_time);
        (oldest_start_time + hedge_delay).max(now + TIMER_PERIOD)
    }
}
