//! Reports of failed peer links, which `health::link_check` acts on.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_runtime::TaskClass;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::link_support::{LinkIdentity, LinkPeer, LinkSupport};
use super::member::NodeState;
use crate::hash::NodeKey;
use crate::transport::{Attempts, Body};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Two reports within this time make a peer appear in the statistics.
const REPORT_LIFETIME: Duration = Duration::from_secs(6);

/// Returns whether a new link to the peer carries a request and its response, within 2 s.
pub type LinkProber = Box<dyn Fn(LinkPeer) -> BoxFuture<'static, bool> + Send + Sync>;

struct SentReport {
    time: Instant,
    is_repeated: bool,
}

impl SentReport {
    fn is_lasting(&self) -> bool {
        self.is_repeated && self.time.elapsed() < REPORT_LIFETIME
    }
}

#[derive(Default)]
pub(crate) struct LinkHealth {
    pub prober: OnceLock<LinkProber>,
    sent_reports: Mutex<BTreeMap<NodeKey, SentReport>>,
    pub report_received: Notify,
    /// A peer's link to this node is silent or has failed.
    pub delay_reported: Notify,
    pub is_unreachable: AtomicBool,
}

impl LinkHealth {
    pub fn receive_report(&self) {
        self.report_received.notify_one();
        self.delay_reported.notify_one();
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

    /// Tells `peer` that a link to it is silent, so that it can check whether TCP reaches it.
    pub fn report_delay(self, peer: LinkPeer) {
        self.0.transport.notify(&self.find_live_member(peer.identity), Body::LinkDelay(()));
    }

    /// Returns whether this node's links to `peer` keep failing.
    pub fn has_repeated_failures(self, peer: LinkPeer) -> bool {
        let reports = self.0.link_health.sent_reports.lock();
        reports.get(&peer.identity.node_key).is_some_and(SentReport::is_lasting)
    }

    /// Returns a random active node that may relay a link to `peer`.
    pub fn choose_relay(self, peer: LinkPeer) -> Option<LinkPeer> {
        let mut relays = self.0.list_peers(|other| {
            other.is_live()
                && other.state == NodeState::Active
                && other.key != peer.identity.node_key
        });
        relays.retain(|relay| !self.has_repeated_failures(self.create_link_peer(relay)));
        self.0.node.sample(relays, 1).pop().map(|relay| self.create_link_peer(&relay))
    }

    /// Returns whether the process is live, and has not begun to stop.
    pub fn keeps_running(self, identity: LinkIdentity) -> bool {
        self.find_live_member(identity).is_some_and(|member| member.state != NodeState::Draining)
    }

    /// Lists the IDs of the live nodes to which this node's links keep failing.
    pub fn list_unreachable_peers(self) -> Vec<String> {
        let keys: Vec<_> = (self.0.link_health.sent_reports.lock().iter())
            .filter(|(_, report)| report.is_lasting())
            .map(|(key, _)| *key)
            .collect();
        let peers = self.0.list_peers(|peer| peer.is_live() && keys.contains(&peer.key));
        peers.iter().map(|peer| peer.node_id.clone()).collect()
    }
}
