//! Decides when an owned namespace has a term, in which its replica may answer reads.

use std::sync::Arc;

use tierkv_engine::Namespace;
use tierkv_format::{Feature, NamedProcess};

use super::owned::OwnedNamespace;
use super::state::Ownership;
use crate::hash::hash_node_id;
use crate::membership::Member;
use crate::placement::{get_read_quorum, get_revocation_quorum};

pub(super) fn find_live_member(ownership: &Ownership, named: &NamedProcess) -> Option<Arc<Member>> {
    let member = ownership.membership.get_member(hash_node_id(&named.node_id))?;
    (member.process_id == named.process_id && member.is_live()).then_some(member)
}

/// Returns the replica that the term of `owned` should have, or why it should have no term.
fn choose_replica(
    ownership: &Ownership,
    owned: &OwnedNamespace,
) -> Result<NamedProcess, &'static str> {
    if !owned.namespace.has_feature(Feature::ReplicaReads) {
        return Err("`tierkv upgrade` has not enabled replica reads");
    }
    let replica =
        owned.namespace.list_replicas().iter().find_map(|named| find_live_member(ownership, named));
    let replica = replica.ok_or("no standby has a replica")?;
    // Without the replica and a quorum of the witnesses, nobody could end the term or commit in it.
    let witnesses = &owned.get_plan().witnesses;
    let has_quorum = |survives: &dyn Fn(&&Arc<Member>) -> bool| {
        witnesses.iter().filter(survives).count() >= get_read_quorum(witnesses.len()).max(1)
    };
    let has_several_zones = ownership.node.config.zone != replica.zone
        || witnesses.iter().any(|witness| witness.zone != replica.zone);
    if !has_quorum(&|witness| witness.key != replica.key) {
        Err("the loss of one node would stop writes")
    } else if has_several_zones && !has_quorum(&|witness| witness.zone != replica.zone) {
        Err("the loss of one zone would stop writes")
    } else {
        Ok(replica.to_named_process())
    }
}

/// Opens or ends the term of `owned`. No change of its witnesses may run meanwhile.
pub(super) async fn update_term(ownership: &Ownership, owned: &OwnedNamespace) {
    let (namespace, replica) = (&owned.namespace, choose_replica(ownership, owned));
    match (namespace.get_term(), replica) {
        (Some(term), Ok(replica)) if term.replica == replica && !namespace.is_term_ending() => {}
        // No other term could be published, and this one's replica may only be paused.
        (Some(_), _) if ownership.membership.is_store_down() => {}
        (Some(_), _) => drop(namespace.try_end_term().await),
        // It fails only if the namespace is fenced.
        (None, Ok(replica)) if !owned.is_moving() => drop(namespace.open_term(replica).await),
        (None, _) => {}
    }
    announce_replica(ownership, namespace);
}

/// Tells the other nodes where to send the reads that this node does not answer in time.
fn announce_replica(ownership: &Ownership, namespace: &Namespace) {
    let (id, sequence) = (namespace.get_id(), namespace.get_published_sequence());
    let replica = namespace.get_term().map(|term| hash_node_id(&term.replica.node_id));
    let (known_replica, known_sequence) = {
        let view = ownership.membership.lock_view();
        (view.get_replica(id), view.get_owner_sequence(id))
    };
    if known_replica == replica || !namespace.is_serving() {
        return;
    }
    // Only a record of a later manifest replaces the known one.
    match known_sequence < Some(sequence) {
        true => ownership.membership.announce_ownership(id, sequence, replica),
        false => namespace.request_clock_publication(namespace.get_time_ms()),
    }
}

impl Ownership {
    /// Returns why no replica could answer the reads of `owned` if this node failed.
    pub fn explain_missing_term(&self, owned: &OwnedNamespace) -> Option<&'static str> {
        let is_open = owned.namespace.get_term().is_some() && !owned.namespace.is_term_ending();
        choose_replica(self, owned).err().or((!is_open).then_some("the term is not published yet"))
    }

    /// Returns why the replica of `owned` could not answer its reads if this node's whole zone failed (Q5).
    /// Returns `None` without a term, or if the witnesses and the replica are all in that zone.
    pub fn explain_zone_dependency(&self, owned: &OwnedNamespace) -> Option<&'static str> {
        let term = owned.namespace.get_term()?;
        let is_in_other_zone = |named: &&NamedProcess| {
            find_live_member(self, named).is_some_and(|member| member.zone != self.node.config.zone)
        };
        let has_quorum = |witnesses: Vec<&NamedProcess>| {
            let survivor_count = witnesses.iter().filter(|named| is_in_other_zone(named)).count();
            survivor_count >= get_revocation_quorum(witnesses.len())
        };
        let others = term.witnesses.iter().filter(|witness| **witness != term.replica);
        if !is_in_other_zone(&&term.replica) {
            let has_several_zones = term.witnesses.iter().any(|named| is_in_other_zone(&named));
            has_several_zones.then_some("the replica is in the owner's zone")
        } else {
            let is_protected =
                has_quorum(term.witnesses.iter().collect()) && has_quorum(others.collect());
            (!is_protected).then_some("the replica needs a witness in the owner's zone")
        }
    }
}
