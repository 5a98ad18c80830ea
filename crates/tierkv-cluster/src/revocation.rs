//! T2: making sure that the former owner answers no further read, and adopting its clock (R4).

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_format::{Manifest, NamespaceId, Owner};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{sleep, timeout};

use crate::confirmation::MAX_CLOCK_LEAD;
use crate::health::REPLACEMENT_DELAY;
use crate::member::{Member, NodeState, hash_node_id};
use crate::message::{Body, NamespaceReport, Revoke};
use crate::node::Node;
use crate::registry;
use crate::rpc::Attempts;
use crate::witness_selection::get_revocation_quorum;

const ATTEMPTS: Attempts = Attempts::new(12, 50);
/// The registration of a node that is silent for this long is read: it may be stopped or forgotten.
const REGISTRATION_DELAY: Duration = Duration::from_millis(150);

enum Evidence {
    Report(NamespaceReport),
    /// Its registration, read after the claim. Any later process reads the claim before it confirms.
    Terminated(Member),
}

/// Decides from the evidence about the owner and the witnesses of `manifest` whether T2 is complete.
struct Tally<'a> {
    owner: &'a Owner,
    witnesses: &'a [String],
    max_clock_skew: Duration,
    local_lease: Duration,
    revoked_witnesses: BTreeSet<&'a str>,
    witness_delay: Duration,
}

impl<'a> Tally<'a> {
    /// Once T2 is complete, returns how long the successor must still wait before T3.
    fn add(&mut self, node_id: &'a str, evidence: &Evidence) -> Option<Duration> {
        // A process has lost what its predecessor held, but those times have passed on every clock
        // once it has run for `max_clock_skew` (R4).
        let (disk_id, uptime, lease) = match evidence {
            Evidence::Report(report) => (
                report.disk_id,
                Duration::from_millis(report.uptime_ms),
                Duration::from_millis(report.lease_ms),
            ),
            Evidence::Terminated(member) => (member.disk_id, Duration::ZERO, Duration::ZERO),
        };
        let clock_delay = self.max_clock_skew.saturating_sub(uptime);
        if node_id != self.owner.node_id {
            self.revoked_witnesses.insert(node_id);
            self.witness_delay =
                self.witness_delay.max(clock_delay).max(lease).max(self.local_lease);
            let quorum = get_revocation_quorum(self.witnesses.len())
                - usize::from(is_bug_planted("small_revocation_quorum"));
            return (self.revoked_witnesses.len() >= quorum).then_some(self.witness_delay);
        }
        // An owner without witnesses publishes every time at which it reports an expiry.
        let has_witnesses = !self.witnesses.is_empty();
        let replacement_delay = REPLACEMENT_DELAY.saturating_sub(uptime).max(self.local_lease);
        match evidence {
            Evidence::Report(report) if report.process_id == self.owner.process_id => {
                Some(Duration::ZERO)
            }
            Evidence::Terminated(member) if member.state == NodeState::Forgotten => {
                Some(replacement_delay.max(clock_delay))
            }
            _ if disk_id == self.owner.disk_id => {
                Some(if has_witnesses { clock_delay } else { Duration::ZERO })
            }
            // The former process may only be paused.
            _ => (!has_witnesses).then_some(replacement_delay),
        }
    }
}

/// Asks the owner and the witnesses of `manifest` whether they could complete T2, without changing
/// anything: a claim that cannot be followed by T2 would only stop the owner's writes.
pub(crate) async fn is_revocation_possible(node: &Node, manifest: &Manifest) -> bool {
    collect_evidence(node, manifest, None).await.is_some()
}

/// Tells `epoch` to the owner or the witnesses of `manifest`. Returns whether T2 is complete.
pub(crate) async fn revoke_owner(node: &Node, manifest: &Manifest, epoch: u64) -> bool {
    let Some(delay) = collect_evidence(node, manifest, Some(epoch)).await else { return false };
    if !delay.is_zero() {
        record_probe("cluster.activation_delayed");
        sleep(delay).await;
    }
    true
}

async fn collect_evidence(
    node: &Node,
    manifest: &Manifest,
    epoch: Option<u64>,
) -> Option<Duration> {
    let is_skipped = is_bug_planted("no_revocation")
        || (is_bug_planted("no_consent_without_witnesses") && manifest.witnesses.is_empty());
    let Some(owner) = manifest.owner.as_ref().filter(|_| !manifest.is_released && !is_skipped)
    else {
        return Some(Duration::ZERO);
    };
    let namespace = manifest.namespace as NamespaceId;
    let mut tally = Tally {
        owner,
        witnesses: &manifest.witnesses,
        max_clock_skew: node.engine.get_settings().max_clock_skew + MAX_CLOCK_LEAD,
        local_lease: node.config.read_lease.unwrap_or_default(),
        revoked_witnesses: BTreeSet::new(),
        witness_delay: Duration::ZERO,
    };
    let mut replies: FuturesUnordered<_> = (manifest.witnesses.iter().chain([&owner.node_id]))
        .map(|node_id| ask_node(node, node_id, namespace, epoch).map(move |reply| (node_id, reply)))
        .collect();
    let mut delay = None;
    let mut add_reply = |node_id, evidence: Option<Evidence>, delay: &mut Option<Duration>| {
        let new_delay = evidence.and_then(|evidence| tally.add(node_id, &evidence));
        *delay = new_delay.into_iter().chain(*delay).min();
    };
    while delay.is_none() {
        let (node_id, evidence) = replies.next().await?;
        add_reply(node_id, evidence, &mut delay);
    }
    // Further replies can shorten the delay, and can reveal a later clock or manifest.
    let remaining_replies = async {
        while let Some((node_id, evidence)) = replies.next().await {
            add_reply(node_id, evidence, &mut delay);
        }
    };
    let _ = timeout(Duration::from_millis(5), remaining_replies).await;
    delay
}

async fn ask_node(
    node: &Node,
    node_id: &str,
    namespace: NamespaceId,
    epoch: Option<u64>,
) -> Option<Evidence> {
    let key = hash_node_id(node_id);
    if key == node.key {
        return Some(Evidence::Report(match epoch {
            Some(epoch) => node.revoke_epochs_below(namespace, epoch),
            None => node.create_report(namespace),
        }));
    }
    let request = match epoch {
        Some(epoch) => Body::Revoke(Revoke { namespace: namespace.into(), epoch }),
        None => Body::Inspect(namespace.into()),
    };
    let ask_process = async {
        let member = node.get_member(key)?;
        let report = node.rpc.get_report(&member, request, ATTEMPTS).await?;
        let state = node.get_witness_state(namespace);
        state.clock_ms.fetch_max(report.clock_ms, Ordering::SeqCst);
        state.sequence.fetch_max(report.sequence, Ordering::SeqCst);
        Some(Evidence::Report(report))
    };
    let ask_store = async {
        sleep(REGISTRATION_DELAY).await;
        let member = registry::refresh_member(node, node_id).await.filter(Member::is_terminated)?;
        record_probe("cluster.revoked_by_registration");
        Some(Evidence::Terminated(member))
    };
    tokio::select! {
        biased;
        Some(evidence) = ask_process => Some(evidence),
        Some(evidence) = ask_store => Some(evidence),
        else => None,
    }
}
