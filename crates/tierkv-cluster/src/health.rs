//! A node's declared state, and its checks for isolation and for members that gossip has missed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use crate::gossip;
use crate::member::{Member, NodeState};
use crate::message::{Body, Symptoms};
use crate::node::Node;
use crate::registry;

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const ISOLATION_TICK_COUNT: u32 = 5;
/// A node that seems cut off starts no swap for this many ticks, so that a successor's claim can win.
const COMMIT_PAUSE_TICK_COUNT: u64 = 6;
/// The pause repeats after this many ticks, for a successor that was not ready during the first.
const COMMIT_PAUSE_PERIOD_TICK_COUNT: u64 = 50;
const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Health {
    pub is_draining: bool,
    pub is_clock_skewed: bool,
    pub is_slow: bool,
    /// The means of the last seconds.
    pub symptoms: Symptoms,
    /// How many of reads and writes fail for this node alone.
    pub unreachable_method_count: u8,
    /// The end of the period in which a node that was reported failed, or lost the store, receives
    /// no planned move, and the length of that period.
    probation: Option<(Instant, Duration)>,
    reconnection_end: Option<Instant>,
}

impl Health {
    /// Quadruples the probation of a node that fails repeatedly, so that namespaces stop returning to it.
    pub fn start_probation(&mut self) {
        const MIN_PROBATION: Duration = Duration::from_secs(1);
        const MAX_PROBATION: Duration = Duration::from_secs(60);
        let now = Instant::now();
        let length = match self.probation {
            Some((end, length)) if now < end + MAX_PROBATION / 2 => (length * 4).min(MAX_PROBATION),
            _ => MIN_PROBATION,
        };
        self.probation = Some((now + length, length));
    }

    /// Clients reconnect to a restarted node with a backoff, of up to 3.2 s in Valkey GLIDE, and until
    /// then cannot follow a redirect to it.
    pub fn record_restart(&mut self) {
        const RECONNECTION_TIME: Duration = Duration::from_secs(4);
        self.reconnection_end = Some(Instant::now() + RECONNECTION_TIME);
    }

    /// Returns the time before which this node takes no namespace from a healthy node.
    pub fn get_earliest_move_time(&self) -> Option<Instant> {
        self.probation.map(|(end, _)| end).max(self.reconnection_end)
    }

    fn get_state(&self) -> NodeState {
        match self {
            Self { is_draining: true, .. } => NodeState::Draining,
            Self { is_clock_skewed: true, .. } => NodeState::ClockSkewed,
            Self { unreachable_method_count: 1.., .. } => NodeState::StoreUnreachable,
            Self { is_slow: true, .. } => NodeState::Slow,
            _ => NodeState::Active,
        }
    }
}

/// Applies `change`, and announces this node's state if that changes it.
pub(crate) fn update_health(node: &Node, change: impl FnOnce(&mut Health)) {
    let mut health = node.health.lock();
    let old_state = health.get_state();
    change(&mut health);
    let state = health.get_state();
    if state != old_state && !node.is_stopped() {
        let member = gossip::change_local_member(node, |member| member.state = state);
        drop(health);
        tracing::warn!(?old_state, ?state, "this node changed its state");
        gossip::announce_member(node, &member);
    }
}

/// Runs on the peer thread, and notices pauses and isolation.
pub(crate) async fn run_ticker(node: Arc<Node>) {
    let mut failed_tick_count = 0;
    loop {
        sleep(TICK_INTERVAL).await;
        node.registration.record_tick();
        let layout = node.get_layout();
        if layout.live_count <= 1 {
            node.silent_tick_count.store(0, Ordering::Relaxed);
        }
        let silent_tick_count = node.silent_tick_count.fetch_add(1, Ordering::Relaxed);
        if silent_tick_count > 0 {
            let peers = node.sample(node.list_peers(Member::is_live), 3);
            node.rpc.notify(peers.iter().chain(&layout.witnesses), Body::Ping(()));
        }
        let is_isolated = silent_tick_count >= ISOLATION_TICK_COUNT;
        if node.is_isolated.swap(is_isolated, Ordering::Relaxed) != is_isolated {
            tracing::warn!(is_isolated, "contact with the other nodes changed");
            node.view_changed.notify_one();
        }

        // In a cluster of two, silence more likely means that the other node has failed.
        let is_cut_off = (silent_tick_count >= 2 && layout.live_count > 2)
            || node.is_reported_failed.load(Ordering::Relaxed);
        failed_tick_count = if is_cut_off { failed_tick_count + 1 } else { 0 };
        if (1..=COMMIT_PAUSE_TICK_COUNT)
            .contains(&(failed_tick_count % COMMIT_PAUSE_PERIOD_TICK_COUNT))
        {
            record_probe("cluster.commits_paused");
            for owned in node.list_owned() {
                owned.namespace.pause_commits(TICK_INTERVAL * 5 / 4);
            }
        }
    }
}

/// Finds registrations that gossip has missed: new nodes, and nodes that an operator has forgotten.
pub(crate) async fn watch_members(node: Arc<Node>) {
    let mut listing_time = Instant::now();
    loop {
        sleep(node.env.apply_jitter(MEMBER_POLL_INTERVAL)).await;
        let is_isolated = node.is_isolated();
        let silent_peers = node.list_peers(|peer| {
            peer.state != NodeState::Forgotten && (is_isolated || !peer.is_live())
        });
        for peer in gossip::sample_rarely(&node, silent_peers) {
            registry::refresh_member(&node, &peer.node_id).await;
        }
        // The whole cluster lists the registrations about once a second at most.
        let listing_interval = Duration::from_secs(node.get_layout().live_count.max(10) as u64);
        if listing_time.elapsed() >= listing_interval {
            listing_time = Instant::now();
            if let Err(error) = registry::add_listed_members(&node).await {
                tracing::debug!(%error, "cannot list the registered nodes");
            }
        }
    }
}
