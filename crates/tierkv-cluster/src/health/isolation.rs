//! Notices that no peer answers this node, or that the process was paused.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;

use super::context::HealthContext;
use crate::membership::Member;
use crate::transport::Body;

const TICK_INTERVAL: Duration = Duration::from_millis(200);
const ISOLATION_TICK_COUNT: u32 = 5;
/// A node that seems cut off starts no swap for this many ticks, so that a successor's claim can win.
const COMMIT_PAUSE_TICK_COUNT: u64 = 6;
/// The pause repeats after this many ticks, for a successor that was not ready during the first.
const COMMIT_PAUSE_PERIOD_TICK_COUNT: u64 = 50;
/// The most peers that an isolated node challenges at a time.
const CHALLENGE_LIMIT: usize = 32;
/// The pause after challenges that found no failure.
const CHALLENGE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Runs on the peer thread.
pub(crate) async fn watch_isolation(context: Arc<HealthContext>) {
    let mut failed_tick_count = 0;
    loop {
        sleep(TICK_INTERVAL).await;
        let layout = context.placement.get_layout();
        let unanswered_tick_count = context.membership.record_tick(layout.live_count > 1);
        if unanswered_tick_count > 0 {
            let peers = context.node.sample(context.membership.list_peers(Member::is_live), 3);
            context.transport.notify(peers.iter().chain(&layout.witnesses), Body::Ping(()));
        }
        context.membership.set_isolated(unanswered_tick_count >= ISOLATION_TICK_COUNT);

        // In a cluster of two, silence more likely means that the other node has failed.
        let is_partitioned = (unanswered_tick_count >= 2 && layout.live_count > 2)
            || context.membership.is_reported_failed();
        failed_tick_count = if is_partitioned { failed_tick_count + 1 } else { 0 };
        if (1..=COMMIT_PAUSE_TICK_COUNT)
            .contains(&(failed_tick_count % COMMIT_PAUSE_PERIOD_TICK_COUNT))
        {
            record_probe("cluster.commits_paused");
            for owned in context.ownership.list_owned() {
                owned.namespace.pause_commits(TICK_INTERVAL * 5 / 4);
            }
        }
    }
}

/// An isolated node has no prober that could confirm a failure. So it declares those peers failed
/// that do not answer through the store either.
pub(crate) async fn challenge_peers_while_isolated(context: Arc<HealthContext>) {
    let membership = &context.membership;
    let check_peer = |peer: Arc<Member>| async move {
        let is_failed =
            membership.challenge_peer(&peer).await == Some(false) && membership.is_isolated();
        if is_failed {
            record_probe("cluster.failure_found_by_challenge");
            membership.declare_failure(&peer);
        }
        is_failed
    };
    while !membership.is_stopped() {
        sleep(TICK_INTERVAL).await;
        if membership.is_isolated() {
            let peers =
                context.node.sample(membership.list_peers(Member::is_live), CHALLENGE_LIMIT);
            if !join_all(peers.into_iter().map(check_peer)).await.contains(&true) {
                sleep(CHALLENGE_RETRY_DELAY).await;
            }
        }
    }
}
