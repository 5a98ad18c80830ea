//! Notices that no peer answers this node, or that the process was paused.

use std::sync::Arc;
use std::time::Duration;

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
