//! Revokes a former owner, so that it answers no further read, and adopts its namespace time, so that
//! no key that it reported as expired returns.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::{join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tierkv_format::{Manifest, NamedOwner, NamedProcess, NamespaceId, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::evidence::{
    ANY_PROCESS, Evidence, PRESUMPTION_TIME, RevocationTracker, get_lease_wait, get_named_owner,
};
use super::state::Ownership;
use crate::hash::{NodeKey, hash_node_id};
use crate::placement::get_read_quorum;
use crate::transport::{Attempts, Body, NamespaceReport, Revoke};

/// How far a namespace clock may lead the wall clock through rounding. A successor waits this much longer.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_millis(5);
const ATTEMPTS: Attempts = Attempts::new(12, 50);
/// The registration of a process that gives no evidence for this long is read.
const REGISTRATION_DELAY: Duration = Duration::from_millis(150);
/// The same after the claim. An operator may have forgotten a process that still runs, so the
/// processes first get all [`ATTEMPTS`] to acknowledge the revocation.
const REGISTRATION_DELAY_AFTER_CLAIM: Duration = ATTEMPTS.interval.saturating_mul(ATTEMPTS.count);
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The revocation cannot finish while the processes of `unreachable_node_ids` are silent, and those
/// of `superseded_node_ids` are not known to have exited.
#[derive(Debug, Default, thiserror::Error)]
pub(crate) struct RevocationBlocked {
    owner: String,
    unreachable_node_ids: Vec<String>,
    superseded_node_ids: Vec<String>,
}

impl RevocationBlocked {
    /// Returns false if the owner is superseded, so that its address reaches another process.
    pub fn is_owner_unreachable(&self) -> bool {
        self.unreachable_node_ids.contains(&self.owner)
    }

    /// Returns the nodes that an operator must act on, and how.
    pub fn describe_causes(&self) -> String {
        let causes = [
            (
                "these nodes are unreachable",
                &self.unreachable_node_ids,
                "start them again, or run `tierkv node forget NODE_ID` for each, which waits for its \
                 outage_read_limit unless `--exited` states that its machine is off",
            ),
            (
                "former processes of these nodes may still run",
                &self.superseded_node_ids,
                "run `tierkv node forget NODE_ID --former-processes` for each one whose former \
                 machine was rebooted or is off",
            ),
        ];
        let causes = (causes.iter().filter(|(_, node_ids, _)| !node_ids.is_empty()))
            .map(|(cause, node_ids, action)| format!("{cause}: {}; {action}", node_ids.join(", ")));
        Vec::from_iter(causes).join("; and while ")
    }
}

impl fmt::Display for RevocationBlocked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let causes = self.describe_causes();
        write!(formatter, "its former owner {} cannot be revoked while {causes}", self.owner)
    }
}

/// The result of collecting enough evidence about one owner.
struct Revocation {
    earliest_activation_time: Instant,
    /// The owner's process or a witness's has answered.
    has_running_process: bool,
}

/// A node, its named and its registered process ID, and whether the named one has exited.
type Observation = (NodeKey, [u64; 2], bool);

/// When this process first saw that a named process had stopped, or was replaced by another.
#[derive(Default)]
pub(crate) struct Supersessions(Mutex<BTreeMap<Observation, Instant>>);

impl Supersessions {
    /// Returns the time since the first call with these arguments, so that all namespaces share one wait.
    fn measure_age(&self, key: NodeKey, process_ids: [u64; 2], has_exited: bool) -> Duration {
        let mut entries = self.0.lock();
        // This keeps only the entries of each node's registered process.
        entries.retain(|(node, ids, _), _| *node != key || ids[1] == process_ids[1]);
        entries.entry((key, process_ids, has_exited)).or_insert_with(Instant::now).elapsed()
    }
}

/// Asks the owner and the witnesses of `manifest` whether they could revoke the owner, without
/// changing anything: a claim that no revocation follows would only stop the owner's writes.
/// Returns whether one of the named processes answered, and so has reported the latest sequence.
pub(super) async fn check_revocation(
    ownership: &Ownership,
    manifest: &Manifest,
) -> Result<bool, RevocationBlocked> {
    let (revocations, term_end) = join(
        collect_evidence(ownership, manifest, None),
        end_inherited_term(ownership, manifest, true),
    )
    .await;
    // If both are blocked, the first error names more of the nodes that an operator must act on.
    let (revocations, ()) = (revocations?, term_end?);
    Ok(revocations.iter().any(|revocation| revocation.has_running_process))
}

/// Tells `epoch` to the owner or the witnesses of `manifest`, and returns once the owner is revoked.
/// The same goes for its predecessor, if `manifest` names one.
pub(super) async fn revoke_owner(
    ownership: &Ownership,
    manifest: &Manifest,
    epoch: u64,
) -> Result<(), RevocationBlocked> {
    let is_time_disputed = || ownership.node.engine.get_time_source().get_time().is_disputed();
    let mut is_waiting_for_time = is_time_disputed();
    loop {
        let wait_for_time = async {
            while is_time_disputed() {
                sleep(TIME_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            // The wait depends on `max_clock_skew`, which an operator may correct.
            () = ownership.node.engine.wait_for_settings_change() => {}
            // Without a validated time, the wait assumes the largest possible lead.
            () = wait_for_time, if is_waiting_for_time => is_waiting_for_time = false,
            result = wait_for_revocation(ownership, manifest, epoch) => return result,
        }
    }
}

/// Ends the term of `manifest`, if it has one. With `is_check`, it only asks whether that is possible.
pub(super) async fn end_inherited_term(
    ownership: &Ownership,
    manifest: &Manifest,
    is_check: bool,
) -> Result<(), RevocationBlocked> {
    let Some((term, owner)) = manifest.get_open_term().zip(manifest.owner.as_ref()) else {
        return Ok(());
    };
    let result = end_term(ownership, manifest.namespace as NamespaceId, term, is_check).await;
    result.map_err(|blocked| RevocationBlocked { owner: owner.node_id.clone(), ..blocked })
}

/// Returns once the replica of `term`, or so many witnesses that it gets no quorum, have ended it or exited (Q7).
pub(crate) async fn end_term(
    ownership: &Ownership,
    namespace: NamespaceId,
    term: &Term,
    is_check: bool,
) -> Result<(), RevocationBlocked> {
    let revoke = Revoke { namespace: namespace.into(), epoch: 0, ended_term: term.number };
    let mut replies = FuturesUnordered::new();
    let others = term.witnesses.iter().filter(|witness| **witness != term.replica);
    let other_count = others.clone().count();
    for named in [&term.replica].into_iter().chain(others) {
        replies.push(async move {
            let evidence =
                find_evidence(ownership, named, namespace, (!is_check).then_some(revoke)).await;
            match evidence {
                Some(Evidence::Superseded { age }) if ownership.node.config.presume_exit => {
                    sleep(PRESUMPTION_TIME.saturating_sub(age)).await;
                    (named, Some(Evidence::EXITED))
                }
                _ => (named, evidence),
            }
        });
    }
    let mut missing_count = match is_bug_planted("one_witness_ends_term") {
        true => 1,
        false => get_read_quorum(other_count),
    };
    let mut blocked = RevocationBlocked::default();
    while let Some((named, evidence)) = replies.next().await {
        match evidence {
            Some(Evidence::Revoked { .. }) if *named == term.replica || missing_count <= 1 => {
                return Ok(());
            }
            Some(Evidence::Revoked { .. }) => missing_count -= 1,
            Some(Evidence::Superseded { .. }) => {
                blocked.superseded_node_ids.push(named.node_id.clone())
            }
            None => blocked.unreachable_node_ids.push(named.node_id.clone()),
        }
    }
    blocked.unreachable_node_ids.sort();
    blocked.superseded_node_ids.sort();
    Err(blocked)
}

async fn wait_for_revocation(
    ownership: &Ownership,
    manifest: &Manifest,
    epoch: u64,
) -> Result<(), RevocationBlocked> {
    for revocation in collect_evidence(ownership, manifest, Some(epoch)).await? {
        if revocation.earliest_activation_time > Instant::now() {
            record_probe("cluster.activation_delayed");
            sleep_until(revocation.earliest_activation_time).await;
        }
    }
    Ok(())
}

async fn collect_evidence(
    ownership: &Ownership,
    manifest: &Manifest,
    epoch: Option<u64>,
) -> Result<Vec<Revocation>, RevocationBlocked> {
    let predecessor =
        manifest.predecessor.clone().filter(|_| !is_bug_planted("ignore_predecessor"));
    let owners = get_named_owner(manifest).into_iter().chain(predecessor);
    let namespace = manifest.namespace as NamespaceId;
    try_join_all(owners.map(|owner| collect_owner_evidence(ownership, namespace, owner, epoch)))
        .await
}

async fn collect_owner_evidence(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: NamedOwner,
    epoch: Option<u64>,
) -> Result<Revocation, RevocationBlocked> {
    if is_bug_planted("no_revocation")
        || (is_bug_planted("no_consent_without_witnesses") && owner.witnesses.is_empty())
    {
        return Ok(Revocation {
            earliest_activation_time: Instant::now(),
            has_running_process: true,
        });
    }
    let stored_lease_ms = if is_bug_planted("no_stored_lease") { 0 } else { owner.read_lease_ms };
    let mut tracker = RevocationTracker::new(
        owner.witnesses.len(),
        ownership.node.engine.get_settings().max_clock_skew
            + ownership.node.engine.get_time_source().measure_unpublished_lead()
            + MAX_CLOCK_LEAD,
        Duration::from_millis(stored_lease_ms),
        ownership.node.config.presume_exit || is_bug_planted("presume_exit_by_default"),
    );
    let revoke = epoch.map(|epoch| Revoke { namespace: namespace.into(), epoch, ended_term: 0 });
    let processes = [vec![owner.process], owner.witnesses].concat();
    let mut replies = FuturesUnordered::new();
    for (index, named) in processes.iter().enumerate() {
        replies.push(
            find_evidence(ownership, named, namespace, revoke).map(move |reply| (index, reply)),
        );
    }
    while tracker.get_activation_delay().is_none()
        && let Some((index, evidence)) = replies.next().await
    {
        tracker.record_evidence(index, evidence);
    }
    let Some(delay) = tracker.get_activation_delay() else {
        let list_node_ids = |is_selected: fn(&RevocationTracker, usize) -> bool| {
            let indexes = (0..processes.len()).filter(|index| is_selected(&tracker, *index));
            indexes.map(|index| processes[index].node_id.clone()).collect()
        };
        return Err(RevocationBlocked {
            owner: processes[0].node_id.clone(),
            unreachable_node_ids: list_node_ids(RevocationTracker::lacks_evidence),
            superseded_node_ids: list_node_ids(RevocationTracker::is_superseded),
        });
    };
    // Further replies can shorten the delay, and can reveal a later clock or manifest.
    let mut earliest_activation_time = Instant::now() + delay;
    let minimum_deadline = Instant::now() + Duration::from_millis(5);
    let get_deadline =
        |time: Instant| epoch.map_or(minimum_deadline, |_| time.max(minimum_deadline));
    while let Ok(Some((index, evidence))) =
        timeout_at(get_deadline(earliest_activation_time), replies.next()).await
    {
        tracker.record_evidence(index, evidence);
        let delay = tracker.get_activation_delay().unwrap_or(delay);
        earliest_activation_time = Instant::now() + delay;
    }
    Ok(Revocation { earliest_activation_time, has_running_process: tracker.has_running_process() })
}

async fn find_evidence(
    ownership: &Ownership,
    named: &NamedProcess,
    namespace: NamespaceId,
    revoke: Option<Revoke>,
) -> Option<Evidence> {
    let key = hash_node_id(&named.node_id);
    let ask_process = async {
        let report = request_report(ownership, key, namespace, revoke).await?;
        if named.process_id == ANY_PROCESS && !is_bug_planted("revoke_by_node_id") {
            // The report says nothing about the node's former processes, which may still vote.
            let registration = ownership.membership.refresh_registration(&named.node_id).await?;
            if let Some(Evidence::Superseded { .. }) =
                Evidence::from_registration(named, &registration)
            {
                return None;
            }
        }
        Evidence::from_report(named, &report)
    };
    let ask_store = async {
        sleep(revoke.map_or(REGISTRATION_DELAY, |_| REGISTRATION_DELAY_AFTER_CLAIM)).await;
        let registration = ownership.membership.refresh_registration(&named.node_id).await?;
        let mut evidence = Evidence::from_registration(named, &registration)?;
        let process_ids = [named.process_id, registration.get_member()?.process_id];
        let has_exited = matches!(evidence, Evidence::Revoked { .. });
        let (probe_name, age) = match &mut evidence {
            Evidence::Superseded { age } => ("cluster.named_process_superseded", age),
            Evidence::Revoked { clock_history } => {
                ("cluster.revoked_by_registration", clock_history)
            }
        };
        record_probe(probe_name);
        *age = ownership.supersessions.measure_age(key, process_ids, has_exited);
        if !has_exited && get_lease_wait(named, &registration).is_some_and(|wait| *age >= wait) {
            record_probe("cluster.superseded_lease_ended");
            return Some(Evidence::EXITED);
        }
        Some(evidence)
    };
    tokio::select! {
        biased;
        Some(evidence) = ask_process => Some(evidence),
        Some(evidence) = ask_store => Some(evidence),
        else => None,
    }
}

/// Asks the latest known process of the node `key`, and sends it `revoke` if there is one.
async fn request_report(
    ownership: &Ownership,
    key: NodeKey,
    namespace: NamespaceId,
    revoke: Option<Revoke>,
) -> Option<NamespaceReport> {
    if key == ownership.node.key {
        return Some(match revoke {
            Some(revoke) => ownership.apply_revocation(namespace, revoke),
            None => ownership.create_report(namespace),
        });
    }
    let request = revoke.map_or(Body::Inspect(namespace.into()), Body::Revoke);
    let member = ownership.membership.get_member(key)?;
    let report = ownership.transport.get_report(&member, request, ATTEMPTS).await?;
    ownership.witness_table.raise_clock(namespace, report.clock_ms);
    ownership.observe_report(namespace, &report);
    Some(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_former_process_keeps_its_age_until_another_one_registers() {
        let supersessions = Supersessions::default();
        for expected_seconds in 0..3 {
            for named_id in [1, 2] {
                let age = supersessions.measure_age(7, [named_id, 3], false);
                assert_eq!(age.as_secs(), expected_seconds);
            }
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(supersessions.measure_age(7, [1, 4], false), Duration::ZERO);
    }
}
