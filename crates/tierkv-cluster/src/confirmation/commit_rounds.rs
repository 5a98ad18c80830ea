//! The rounds that confirm an owner's commits (M4), through the peer socket.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use tierkv_engine::{CommitWitnesses, Mark, Namespace};
use tierkv_format::{NamespaceId, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::ownership::{Ownership, WitnessPlan, end_term};
use crate::transport::{Attempts, Body, Confirm, ConfirmEntry, MAX_MARK_COUNT, Verdict, Votes};

const ATTEMPTS: Attempts = Attempts::new(5, 20);

#[async_trait]
impl CommitWitnesses for Ownership {
    async fn confirm_epochs(&self, namespaces: &[Arc<Namespace>]) -> bool {
        // Namespaces have different plans only while witnesses change.
        let mut groups: Vec<(Arc<WitnessPlan>, Vec<&Namespace>)> = Vec::new();
        for namespace in namespaces {
            let owned = self.routes.get_owned(namespace.get_id());
            let Some(owned) = owned.filter(|owned| Arc::ptr_eq(&owned.namespace, namespace)) else {
                return false;
            };
            let plan = owned.get_plan();
            match groups.last_mut() {
                Some(group) if group.0 == plan && group.1.len() < MAX_MARK_COUNT => {
                    group.1.push(namespace);
                }
                _ => groups.push((plan, vec![namespace])),
            }
        }
        let mut rounds = Vec::new();
        for (plan, namespaces) in &groups {
            rounds.push(run_round(self, plan, namespaces));
        }
        !join_all(rounds).await.contains(&false)
    }

    async fn confirm_ownership(&self, namespace: &Arc<Namespace>) -> bool {
        if is_bug_planted("lost_pair_replaced_without_proof") {
            return true;
        }
        let round = self.confirm_epochs(std::slice::from_ref(namespace));
        // The successor of a forgotten or superseded process need not revoke a witness.
        join(round, self.membership.is_registered()).await == (true, true)
            // That of a read-only owner may activate first (T4).
            && (self.routes.get_owned(namespace.get_id()))
                .is_some_and(|owned| !owned.is_read_only.load(SeqCst))
    }

    async fn end_term(&self, namespace: NamespaceId, term: &Term) -> bool {
        let result = end_term(self, namespace, term, false).await;
        if let Some(owned) = self.routes.get_owned(namespace) {
            *owned.term_error.lock() = result.as_ref().err().map(|blocked| {
                let causes = blocked.describe_causes();
                format!("namespace {namespace} cannot stop its replica's reads while {causes}")
                    .into()
            });
        }
        result.is_ok()
    }
}

/// Returns whether each of `namespaces` is confirmed by a quorum of `plan`, or is fenced.
async fn run_round(ownership: &Ownership, plan: &WitnessPlan, namespaces: &[&Namespace]) -> bool {
    let create_entry = |namespace: &&Namespace| {
        let (Mark { term, batch, clock_ms, horizon }, epoch) =
            (namespace.get_mark(), namespace.get_epoch());
        ConfirmEntry {
            namespace: namespace.get_id().into(),
            epoch,
            clock_ms,
            sequence: 0,
            term,
            batch,
            horizon_version: horizon.version,
            horizon_ms: horizon.time_ms,
        }
    };
    let request = Body::Confirm(Confirm {
        entries: namespaces.iter().map(create_entry).collect(),
        is_owner_registered: !ownership.membership.has_unconfirmed_pause(),
    });
    let mut replies = FuturesUnordered::new();
    for (index, witness) in plan.witnesses.iter().enumerate() {
        // Waiting for a failed witness would delay every commit until it is replaced.
        if ownership.membership.get_member(witness.key).is_some_and(|latest| latest.is_live()) {
            let reply = ownership.transport.call(witness, request.clone(), ATTEMPTS);
            replies.push(async move { (index, reply.await) });
        }
    }
    // For each namespace, a bit mask of the witnesses that have confirmed it.
    let mut confirmations = vec![0; namespaces.len()];
    while !confirmations.iter().all(|witnesses| plan.is_quorum(*witnesses)) {
        let Some((index, reply)) = replies.next().await else { return false };
        let Some(Body::Votes(Votes { verdicts, .. })) = reply else {
            continue;
        };
        for (verdict, (namespace, witnesses)) in
            verdicts.into_iter().zip(namespaces.iter().zip(&mut confirmations))
        {
            if verdict == Verdict::Superseded as u8 {
                record_probe("cluster.commit_superseded");
                namespace.fence();
                *witnesses = u8::MAX;
            } else if verdict == Verdict::Confirmed as u8 {
                *witnesses |= 1 << index;
            }
        }
    }
    true
}
