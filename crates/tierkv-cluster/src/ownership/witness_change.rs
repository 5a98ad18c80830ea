//! Replaces the witnesses of an owned namespace. Until the new set is published, a read needs a quorum
//! of both sets, because a successor may revoke either.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tierkv_format::{Feature, NamedProcess, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout};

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
/// The time that a node's takeovers get before it replaces a failed witness. See `journal/zone-loss.md`.
const TAKEOVER_TIME_PER_NAMESPACE: Duration = Duration::from_millis(25);
/// With fewer namespaces on a node, the changes hardly compete with the takeovers.
const MIN_DELAYED_NAMESPACE_COUNT: u32 = 8;
const MAX_TAKEOVER_TIME: Duration = Duration::from_secs(1);
const HEAD_READ_POLL_INTERVAL: Duration = Duration::from_millis(10);
const HEAD_READ_TIMEOUT: Duration = Duration::from_millis(400);

pub(super) fn list_processes(members: &[Arc<Member>]) -> Vec<NamedProcess> {
    members.iter().map(|member| member.to_named_process()).collect()
}

/// Keeps the witnesses of `owned` equal to the layout's, and its term open. Returns only if a change fails.
pub(super) async fn maintain_witnesses(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    mut current: Vec<Arc<Member>>,
) {
    let mut proposal_time = None;
    loop {
        let proposed = ownership
            .placement
            .wait_for_layout(|layout| !owned.get_plan().is_equal_to(&layout.witnesses));
        let has_terms = owned.namespace.has_feature(Feature::ReplicaReads);
        let interval = if has_terms { TERM_UPDATE_INTERVAL } else { FEATURE_POLL_INTERVAL };
        let Ok(layout) = timeout(interval, proposed).await else {
            proposal_time = None;
            update_term(ownership, owned).await;
            continue;
        };
        let proposal_age = proposal_time.get_or_insert_with(Instant::now).elapsed();
        let delay = compute_change_delay(ownership, owned, &current, layout.live_count);
        if proposal_age < delay {
            record_probe("cluster.witness_change_delayed");
            sleep(RETRY_INTERVAL.min(delay - proposal_age)).await;
            continue;
        }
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
        (current, proposal_time) = (proposed, None);
        ownership.set_witness_plan(owned, WitnessPlan::new(&current, &current));
    }
}

fn count_reachable(ownership: &Ownership, witnesses: &[Arc<Member>]) -> usize {
    let is_reachable = |member: &&Arc<Member>| {
        ownership.membership.get_member(member.key).is_some_and(|latest| !latest.is_failed)
    };
    witnesses.iter().filter(is_reachable).count()
}

/// A failure changes the witnesses of up to three times as many namespaces as it moves. While a quorum
/// remains, those changes follow the takeovers, and are spread over twice their time.
fn compute_change_delay(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    current: &[Arc<Member>],
    live_count: usize,
) -> Duration {
    let namespace_count = ownership.node.list_namespaces().len() as u32;
    let count_per_node = namespace_count / live_count as u32;
    let degraded_counts = get_read_quorum(current.len())..current.len();
    if count_per_node < MIN_DELAYED_NAMESPACE_COUNT
        || !degraded_counts.contains(&count_reachable(ownership, current))
    {
        return Duration::ZERO;
    }
    let takeover_time = MAX_TAKEOVER_TIME.min(TAKEOVER_TIME_PER_NAMESPACE * count_per_node);
    takeover_time + 2 * takeover_time * u32::from(owned.namespace.get_id()) / namespace_count
}

/// Waits briefly until enough of a successor's `witnesses` can vote. Its replica answers reads
/// meanwhile, whereas after the activation they would wait for the store.
pub(super) async fn wait_for_read_quorum(
    ownership: &Ownership,
    namespace: NamespaceId,
    witnesses: &[Arc<Member>],
) {
    let waits = FuturesUnordered::new();
    for witness in witnesses {
        waits.push(async move {
            let (request, attempts) = (Body::Inspect(namespace.into()), Attempts::new(2, 100));
            let request_report =
                || ownership.transport.get_report(witness, request.clone(), attempts);
            while !request_report().await.is_some_and(|report| report.has_read_head) {
                sleep(HEAD_READ_POLL_INTERVAL).await;
            }
        });
    }
    let _ = timeout(HEAD_READ_TIMEOUT, waits.take(get_read_quorum(witnesses.len())).count()).await;
}

/// Returns whether the change can start without interrupting reads, which need both sets until the
/// swap is published. That excludes a change during a store outage.
async fn prepare_change(
    ownership: &Ownership,
    owned: &OwnedNamespace,
    current: &[Arc<Member>],
    proposed: &[Arc<Member>],
) -> bool {
    let has_lost_quorum = count_reachable(ownership, current) < get_read_quorum(current.len());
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
