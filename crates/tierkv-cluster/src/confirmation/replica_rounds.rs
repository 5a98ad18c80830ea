//! The round in which a replica asks the witnesses of its terms for their marks (Q5).

use std::sync::Arc;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_engine::{Horizon, Mark, Replica, ReplicaReader, ReplicaRefusal};
use tierkv_format::{NamedProcess, NamespaceId, Term};
use tierkv_runtime::instrument::is_bug_planted;

use crate::hash::hash_node_id;
use crate::ownership::Ownership;
use crate::placement::{get_read_quorum, get_revocation_quorum};
use crate::transport::{Attempts, Body, Confirm, ConfirmEntry, MAX_MARK_COUNT};

const ATTEMPTS: Attempts = Attempts::new(4, 10);

/// The marks of one namespace.
struct Tally {
    /// The index of the namespace in the caller's list.
    index: usize,
    namespace: NamespaceId,
    replica: Arc<Replica>,
    term: Arc<Term>,
    /// In order.
    batches: Vec<u64>,
    /// Whether `batches` has the mark that this process holds as a witness.
    has_own_mark: bool,
    clock_ms: u64,
    /// The earliest one.
    horizon_ms: u64,
}

impl Tally {
    fn add_mark(&mut self, entry: &ConfirmEntry, is_own: bool) {
        if (entry.namespace, entry.term) == (self.namespace.into(), self.term.number) {
            self.has_own_mark |= is_own;
            self.batches.push(entry.batch);
            self.batches.sort_unstable();
            self.clock_ms = self.clock_ms.max(entry.clock_ms);
            self.horizon_ms = self.horizon_ms.min(entry.horizon_ms);
        }
    }

    /// Returns the highest batch of the quorum whose marks are lowest. Any quorum covers every visible batch.
    fn get_required_batch(&self) -> Option<u64> {
        let quorum = match is_bug_planted("replica_asks_one_witness") {
            true => 1,
            false => get_revocation_quorum(self.term.witnesses.len()),
        };
        // Half of the other witnesses can end the term without this process (Q7).
        let other_count =
            self.term.witnesses.iter().filter(|witness| **witness != self.term.replica).count();
        let has_other_quorum = self.batches.len() - usize::from(self.has_own_mark)
            >= get_revocation_quorum(other_count)
            || is_bug_planted("replica_asks_one_witness")
            || is_bug_planted("replica_counts_its_own_mark");
        self.batches.get(quorum.checked_sub(1)?).copied().filter(|_| has_other_quorum)
    }

    /// Returns the last batch that is confirmed as M4 requires, or 0.
    fn get_held_batch(&self) -> u64 {
        let index = self.batches.len().checked_sub(get_read_quorum(self.term.witnesses.len()));
        index.and_then(|index| self.batches.get(index)).copied().unwrap_or(0)
    }

    fn is_sufficient(&self) -> bool {
        let reachable_batch = self.replica.get_visible_batch().max(Some(self.get_held_batch()));
        self.get_required_batch().is_some_and(|batch| Some(batch) <= reachable_batch)
    }

    async fn open_reader(self, ownership: &Ownership) -> Result<ReplicaReader, ReplicaRefusal> {
        let Ownership { membership, node, .. } = ownership;
        let batch = self.get_required_batch();
        let batch =
            batch.filter(|_| membership.has_registration_lease() && !membership.is_stopped());
        let (batch, held_batch) =
            (batch.ok_or(ReplicaRefusal::Unconfirmed)?, self.get_held_batch());
        let horizon = Horizon { version: 0, time_ms: self.horizon_ms };
        let mark = Mark { term: self.term.number, batch, clock_ms: self.clock_ms, horizon };
        ReplicaReader::open(node.engine.clone(), self.replica, mark, held_batch).await
    }
}

/// See [`Cluster::open_replica_readers`](crate::Cluster::open_replica_readers).
pub(crate) async fn open_replica_readers(
    ownership: &Ownership,
    namespaces: &[NamespaceId],
) -> Vec<Result<ReplicaReader, ReplicaRefusal>> {
    let mut groups: Vec<Vec<Tally>> = Vec::new();
    for (index, &namespace) in namespaces.iter().enumerate() {
        if let Some(replica) = ownership.node.engine.get_replica(namespace)
            && let Some(term) = replica.get_term()
            && ownership.is_replica_of(namespace, &term)
        {
            let group = groups.iter_mut().find(|group| {
                group.len() < MAX_MARK_COUNT && group[0].term.witnesses == term.witnesses
            });
            let tally = Tally {
                index,
                namespace,
                replica,
                term,
                batches: Vec::new(),
                has_own_mark: false,
                clock_ms: 0,
                horizon_ms: u64::MAX,
            };
            match group {
                Some(group) => group.push(tally),
                None => groups.push(vec![tally]),
            }
        }
    }
    join_all(Vec::from_iter(groups.iter_mut().map(|group| run_round(ownership, group)))).await;
    let mut readers = Vec::from_iter(namespaces.iter().map(|_| Err(ReplicaRefusal::NoTerm)));
    let mut openings = FuturesUnordered::new();
    for tally in groups.into_iter().flatten() {
        openings.push(async move { (tally.index, tally.open_reader(ownership).await) });
    }
    while let Some((index, reader)) = openings.next().await {
        readers[index] = reader;
    }
    readers
}

/// Asks all witnesses of `tallies`, whose terms have the same ones, until the marks suffice.
async fn run_round(ownership: &Ownership, tallies: &mut [Tally]) {
    let create_entry = |tally: &Tally| ConfirmEntry {
        namespace: tally.namespace.into(),
        term: tally.term.number,
        ..ConfirmEntry::default()
    };
    let request = Confirm {
        entries: tallies.iter().map(create_entry).collect(),
        is_owner_registered: !ownership.membership.has_unconfirmed_pause(),
    };
    let term = tallies[0].term.clone();
    let mut replies = FuturesUnordered::new();
    for witness in &term.witnesses {
        let is_own = *witness == term.replica;
        replies.push(request_marks(ownership, witness, &request).map(move |reply| (reply, is_own)));
    }
    while !tallies.iter().all(Tally::is_sufficient)
        && let Some((reply, is_own)) = replies.next().await
    {
        let entries = reply.map_or(Vec::new(), |reply| reply.entries);
        tallies.iter_mut().zip(&entries).for_each(|(tally, entry)| tally.add_mark(entry, is_own));
    }
}

async fn request_marks(
    ownership: &Ownership,
    witness: &NamedProcess,
    request: &Confirm,
) -> Option<Confirm> {
    if witness.process_id == ownership.node.process_id {
        return Some(ownership.report_marks(request));
    }
    let member = ownership.membership.get_member(hash_node_id(&witness.node_id));
    let member = member.filter(|member| member.process_id == witness.process_id)?;
    match ownership.transport.call(&member, Body::ReadMarks(request.clone()), ATTEMPTS).await? {
        Body::Marks(marks) => Some(marks),
        _ => None,
    }
}
