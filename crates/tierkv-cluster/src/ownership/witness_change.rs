//! Replaces the witnesses of an owned namespace. Until the new set is published, a read needs a quorum
//! of both sets, because a successor may revoke either.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::{Feature, NamedProcess};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{sleep, timeout};

use super::owned::{OwnedNamespace, WitnessPlan};
use super::state::Ownership;
use super::terms::update_term;
use crate::membership::Member;
use crate::placement::get_read_quorum;
use crate::transport::{Attempts, Body};

/// An owner that has lost its quorum may be the one that is cut off. It gives the other side this
/// long, with the store available, to take over before it names witnesses from its own side.
const MINORITY_DELAY: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const TERM_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const FEATURE_POLL_INTERVAL: Duration = Duration::from_secs(30);

pub(super) fn list_processes(members: &[Arc<Member>]) -> Vec<NamedProcess> {
    members.iter().map(|member| member.to_named_process()).collect()
}

/// Keeps the witnesses of `owned` equal to the layout's, and its term open. Returns only if a change fails.
pub(super) async fn maintain_witnesses(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    mut current: Vec<Arc<Member>>,
) {
    loop {
        let proposed = ownership
            .placement
            .wait_for_layout(|layout| !owned.get_plan().is_equal_to(&layout.witnesses));
        let has_terms = owned.namespace.has_feature(Feature::ReplicaReads);
        let interval = if has_terms { TERM_UPDATE_INTERVAL } else { FEATURE_POLL_INTERVAL };
        let Ok(layout) = timeout(interval, proposed).await else {
            update_term(ownership, owned).await;
            continue;
        };
        let proposed = layout.witnesses.clone();
        if !prepare_change(ownership, owned, &current, &proposed).await
            || !(is_bug_planted("witness_change_keeps_term")
                || owned.namespace.try_end_term().await)
        {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        if is_bug_planted("new_set_only") {
            ownership.set_witness_plan(owned, WitnessPlan::new(&proposed, &proposed));
        } else if !is_bug_planted("old_set_only") {
            ownership.set_witness_plan(owned, WitnessPlan::new(&current, &proposed));
        }
        // After an error either set may be published, so the plan keeps both.
        if owned.namespace.change_witnesses(list_processes(&proposed)).await.is_err() {
            return;
        }
        ownership.node.counters.witness_changes_total.inc();
        current = proposed;
        ownership.set_witness_plan(owned, WitnessPlan::new(&current, &current));
    }
}

/// Returns whether the change can start without interrupting reads, which need both sets until the
/// swap is published. That excludes a change during a store outage.
async fn prepare_change(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    current: &[Arc<Member>],
    proposed: &[Arc<Member>],
) -> bool {
    let is_reachable = |member: &&Arc<Member>| {
        ownership.membership.get_member(member.key).is_some_and(|latest| !latest.is_failed)
    };
    let has_lost_quorum =
        current.iter().filter(is_reachable).count() < get_read_quorum(current.len());
    let request = Body::Inspect(owned.namespace.get_id().into());
    let added = proposed
        .iter()
        .filter(|member| current.iter().all(|old| old.process_id != member.process_id));
    let reports = join_all(added.map(|member| {
        ownership.transport.get_report(member, request.clone(), Attempts::new(2, 100))
    }));
    if !reports.await.iter().all(|report| report.is_some_and(|report| report.has_read_head))
        || owned.namespace.confirm_by_store(0).await.is_err()
    {
        return false;
    }
    if ownership.membership.is_isolated() || (has_lost_quorum && current.len() > 1) {
        record_probe("cluster.witness_change_without_quorum");
        sleep(MINORITY_DELAY).await;
    }
    list_processes(&ownership.placement.get_layout().witnesses) == list_processes(proposed)
}
