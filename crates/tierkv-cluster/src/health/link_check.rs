//! Detects that other nodes cannot forward to this one, although it answers their heartbeats.
//!
//! An entry node reports each failed link to its destination. That node then asks a few peers to
//! probe it, so one broken entry node cannot eject it. See `journal/unreachable-owners.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::sleep;

use super::context::HealthContext;
use crate::hash::NodeKey;
use crate::membership::{LinkSupport, Member};
use crate::transport::{Attempts, Body};

const VOTER_COUNT: usize = 5;
const MIN_FAILED_VOTE_COUNT: usize = 2;
/// They outlast the timeout of a probe.
const VOTE_ATTEMPTS: Attempts = Attempts::new(8, 500);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A node is unreachable after this many consecutive failed rounds.
const MIN_FAILED_ROUND_COUNT: u32 = 2;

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
