//! Revokes a former owner, so that it answers no further read, and adopts its namespace time, so that
//! no key that it reported as expired returns.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tierkv_format::{Manifest, NamedOwner, NamedProcess, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout};

use super::evidence::{Evidence, RevocationTracker, get_named_owner};
use super::state::Ownership;
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{Attempts, Body, NamespaceReport, Revoke};

/// How far a namespace clock may lead the wall clock through rounding. A successor waits this much longer.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_millis(5);
const ATTEMPTS: Attempts = Attempts::new(12, 50);
/// The registration of a process that gives no evidence for this long is read.
const REGISTRATION_DELAY: Duration = Duration::from_millis(150);

/// The revocation cannot finish while the processes of `unreachable_node_ids` are silent.
#[derive(Debug, thiserror::Error)]
#[error(
    "its former owner {owner} cannot be revoked while these nodes are unreachable: {}; start them \
     again, or run `tierkv node forget` for each one that is certainly dead",
    unreachable_node_ids.join(", ")
)]
pub(crate) struct RevocationBlocked {
    owner: String,
    unreachable_node_ids: Vec<String>,
}

/// For each node, when this process first saw that one of its processes had replaced another.
#[derive(Default)]
pub(crate) struct Supersessions(Mutex<BTreeMap<NodeKey, ([u64; 2], Instant)>>);

impl Supersessions {
    /// Returns the time since the first call with these arguments, so that all namespaces share one wait.
    fn measure_age(&self, key: NodeKey, process_ids: [u64; 2]) -> Duration {
        let mut entries = self.0.lock();
        let entry = entries.entry(key).or_insert((process_ids, Instant::now()));
        if entry.0 != process_ids {
            *entry = (process_ids, Instant::now());
        }
        entry.1.elapsed()
    }
}

/// Asks the owner and the witnesses of `manifest` whether they could revoke the owner, without
/// changing anything: a claim that no revocation follows would only stop the owner's writes.
pub(super) async fn check_revocation(
    ownership: &Ownership,
    manifest: &Manifest,
) -> Result<(), RevocationBlocked> {
    collect_evidence(ownership, manifest, None).await.map(drop)
}

/// Tells `epoch` to the owner or the witnesses of `manifest`, and returns once the owner is revoked.
/// The same goes for its predecessor, if `manifest` names one.
pub(super) async fn revoke_owner(
    ownership: &Ownership,
    manifest: &Manifest,
    epoch: u64,
) -> Result<(), RevocationBlocked> {
    let delay = collect_evidence(ownership, manifest, Some(epoch)).await?;
    if !delay.is_zero() {
        record_probe("cluster.activation_delayed");
        sleep(delay).await;
    }
    Ok(())
}

async fn collect_evidence(
    ownership: &Ownership,
    manifest: &Manifest,
    epoch: Option<u64>,
) -> Result<Duration, RevocationBlocked> {
    let predecessor =
        manifest.predecessor.clone().filter(|_| !is_bug_planted("ignore_predecessor"));
    let owners = get_named_owner(manifest).into_iter().chain(predecessor);
    let namespace = manifest.namespace as NamespaceId;
    let delays = owners.map(|owner| collect_owner_evidence(ownership, namespace, owner, epoch));
    Ok(try_join_all(delays).await?.into_iter().max().unwrap_or_default())
}

async fn collect_owner_evidence(
    ownership: &Ownership,
    namespace: NamespaceId,
    owner: NamedOwner,
    epoch: Option<u64>,
) -> Result<Duration, RevocationBlocked> {
    if is_bug_planted("no_revocation")
        || (is_bug_planted("no_consent_without_witnesses") && owner.witnesses.is_empty())
    {
        return Ok(Duration::ZERO);
    }
    // Release 0.1.0 stores no lease, so this node's and the witnesses' settings count as well.
    let stored_lease_ms = if is_bug_planted("no_stored_lease") { 0 } else { owner.read_lease_ms };
    let mut tracker = RevocationTracker::new(
        owner.witnesses.len(),
        ownership.node.engine.get_settings().max_clock_skew + MAX_CLOCK_LEAD,
        Duration::from_millis(stored_lease_ms.max(ownership.node.config.get_lease_ms())),
    );
    let processes = [vec![owner.process], owner.witnesses].concat();
    let mut replies = FuturesUnordered::new();
    for (index, named) in processes.iter().enumerate() {
        replies.push(
            find_evidence(ownership, named, namespace, epoch).map(move |reply| (index, reply)),
        );
    }
    while tracker.get_activation_delay().is_none()
        && let Some((index, evidence)) = replies.next().await
    {
        tracker.record_evidence(index, evidence);
    }
    // Further replies can shorten the delay, and can reveal a later clock or manifest.
    let remaining_replies = async {
        while let Some((index, evidence)) = replies.next().await {
            tracker.record_evidence(index, evidence);
        }
    };
    let _ = timeout(Duration::from_millis(5), remaining_replies).await;
    tracker.get_activation_delay().ok_or_else(|| {
        let unreachable_indexes =
            (0..processes.len()).filter(|index| tracker.lacks_evidence(*index));
        let unreachable_node_ids =
            unreachable_indexes.map(|index| processes[index].node_id.clone()).collect();
        RevocationBlocked { owner: processes[0].node_id.clone(), unreachable_node_ids }
    })
}

async fn find_evidence(
    ownership: &Ownership,
    named: &NamedProcess,
    namespace: NamespaceId,
    epoch: Option<u64>,
) -> Option<Evidence> {
    let key = hash_node_id(&named.node_id);
    let ask_process = async {
        Evidence::from_report(named, &request_report(ownership, key, namespace, epoch).await?)
    };
    let ask_store = async {
        sleep(REGISTRATION_DELAY).await;
        let registration = ownership.membership.refresh_registration(&named.node_id).await?;
        let mut evidence = Evidence::from_registration(named, &registration)?;
        if let Evidence::Superseded { age } = &mut evidence {
            record_probe("cluster.named_process_superseded");
            let process_ids = [named.process_id, registration.get_member()?.process_id];
            *age = ownership.supersessions.measure_age(key, process_ids);
        } else {
            record_probe("cluster.revoked_by_registration");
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

/// Asks the latest known process of the node `key`, and tells it `epoch` if there is one.
async fn request_report(
    ownership: &Ownership,
    key: NodeKey,
    namespace: NamespaceId,
    epoch: Option<u64>,
) -> Option<NamespaceReport> {
    if key == ownership.node.key {
        return Some(match epoch {
            Some(epoch) => ownership.revoke_epochs_below(namespace, epoch),
            None => ownership.create_report(namespace),
        });
    }
    let request = match epoch {
        Some(epoch) => Body::Revoke(Revoke { namespace: namespace.into(), epoch }),
        None => Body::Inspect(namespace.into()),
    };
    let member = ownership.membership.get_member(key)?;
    let report = ownership.transport.get_report(&member, request, ATTEMPTS).await?;
    ownership.witness_table.raise_clock(namespace, report.clock_ms);
    ownership.membership.observe_sequence(namespace, report.sequence);
    Some(report)
}
