//! Detects that other nodes cannot forward to this one, although it answers their heartbeats.
//!
//! An entry node reports each failed link to its destination. That node then asks a few peers to
//! probe it, so one broken entry node cannot eject it. See `journal/unreachable-owners.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::context::HealthContext;
use crate::hash::NodeKey;
use crate::membership::{LinkPeer, LinkSupport, Member};
use crate::transport::{Attempts, Body};

const VOTER_COUNT: usize = 5;
const MIN_FAILED_VOTE_COUNT: usize = 2;
/// They outlast the timeout of a probe.
const VOTE_ATTEMPTS: Attempts = Attempts::new(8, 500);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A node is unreachable after this many consecutive failed rounds.
const MIN_FAILED_ROUND_COUNT: u32 = 2;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Two reports within this time make a peer appear in the statistics.
const REPORT_LIFETIME: Duration = Duration::from_secs(6);

/// Returns whether a new link to the peer carries a request and its response, within 2 s.
pub type LinkProber = Box<dyn Fn(LinkPeer) -> BoxFuture<'static, bool> + Send + Sync>;

struct SentReport {
    time: Instant,
    is_repeated: bool,
}

#[derive(Default)]
pub(crate) struct LinkHealth {
    prober: OnceLock<LinkProber>,
    sent_reports: Mutex<BTreeMap<NodeKey, SentReport>>,
    report_received: Notify,
    is_unreachable: AtomicBool,
}

impl LinkHealth {
    pub fn receive_report(&self) {
        self.report_received.notify_one();
    }

    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Ordering::Relaxed)
    }
}

impl LinkSupport<'_> {
    /// Only the first call has an effect.
    pub fn set_prober(self, prober: LinkProber) {
        self.0.link_health.prober.get_or_init(|| prober);
    }

    pub fn report_failure(self, peer: LinkPeer) {
        let Some(member) = self.find_live_member(peer.identity) else { return };
        let (mut reports, time) = (self.0.link_health.sent_reports.lock(), Instant::now());
        reports.retain(|_, report| time < report.time + REPORT_LIFETIME);
        let previous_time = reports.get(&member.key).map(|report| report.time);
        if previous_time.is_some_and(|previous_time| time < previous_time + REPORT_INTERVAL) {
            return;
        }
        reports.insert(member.key, SentReport { time, is_repeated: previous_time.is_some() });
        let transport = self.0.transport.clone();
        self.0.node.env.spawn_detached(TaskClass::Control, async move {
            transport.call(&member, Body::LinkFailure(()), Attempts::new(3, 300)).await;
        });
    }

    /// Lists the IDs of the live nodes to which this node's links keep failing.
    pub fn list_unreachable_peers(self) -> Vec<String> {
        let keys: Vec<_> = (self.0.link_health.sent_reports.lock().iter())
            .filter(|(_, report)| report.is_repeated && report.time.elapsed() < REPORT_LIFETIME)
            .map(|(key, _)| *key)
            .collect();
        let peers = self.0.list_peers(|peer| peer.is_live() && keys.contains(&peer.key));
        peers.iter().map(|peer| peer.node_id.clone()).collect()
    }
}

/// Returns false if this node cannot forward to node `key`, but can to another one.
pub(crate) async fn answer_link_check(context: Arc<HealthContext>, key: NodeKey) -> bool {
    let membership = &*context.membership;
    let others = membership.list_peers(|peer| peer.is_live() && peer.key != key);
    let (Some(probe), Some(suspect), Some(control)) = (
        membership.link_health.prober.get(),
        membership.get_member(key),
        context.node.sample(others, 1).pop(),
    ) else {
        return true;
    };
    let [suspect, control] =
        [suspect, control].map(|member| probe(LinkSupport(membership).create_link_peer(&member)));
    let (is_suspect_reached, is_control_reached) = tokio::join!(biased; suspect, control);
    is_suspect_reached || !(is_control_reached || is_bug_planted("no_control_probe"))
}

async fn has_failed_vote(context: &HealthContext) -> bool {
    let voters = context.node.sample(context.membership.list_peers(Member::is_live), VOTER_COUNT);
    let request_vote =
        |voter| context.transport.get_outcome(voter, Body::CheckLink(()), VOTE_ATTEMPTS);
    let votes = join_all(voters.iter().map(request_vote)).await;
    let count_votes = |outcome| votes.iter().filter(|vote| **vote == Some(outcome)).count();
    count_votes(false) >= MIN_FAILED_VOTE_COUNT.max(count_votes(true) + 1)
}

/// The probes do not depend on this node's namespaces, so an ejection lasts for as long as its cause.
pub(crate) async fn watch_links(context: Arc<HealthContext>) {
    let (health, mut failed_round_count) = (&context.membership.link_health, 0u32);
    loop {
        if failed_round_count == 0 {
            health.report_received.notified().await;
        }
        failed_round_count = match has_failed_vote(&context).await {
            true => MIN_FAILED_ROUND_COUNT.min(failed_round_count + 1),
            false => failed_round_count.saturating_sub(1),
        };
        let is_unreachable = failed_round_count == MIN_FAILED_ROUND_COUNT;
        if health.is_unreachable.swap(is_unreachable, Ordering::Relaxed) != is_unreachable {
            tracing::warn!(is_unreachable, "the reachability of this node over peer links changed");
        }
        sleep(ROUND_INTERVAL).await;
    }
}
