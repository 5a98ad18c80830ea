//! Detects that no peer can open a TCP connection to this node, although it answers their datagrams.
//!
//! The kernel completes a connection however busy the process is. So unlike a probe of a whole link, this
//! check can be short, and can eject more than a tenth of the nodes. See `journal/unreachable-owners.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout};

use super::ejection::{Classification, Ejection, may_eject_minority};
use crate::hash::NodeKey;
use crate::health::context::HealthContext;
use crate::membership::{LinkSupport, Member};
use crate::transport::{Attempts, Body, ConnectVote};

/// With fewer, all voters of a healthy node could be in one zone that has lost the others.
const VOTER_COUNT: usize = 8;
const MIN_FAILED_VOTE_COUNT: usize = 2;
const VOTE_ATTEMPTS: Attempts = Attempts::new(4, 250);
/// A voter waits this long for a connection, plus [`ROUND_TRIP_COUNT`] round trips.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(350);
/// The control gets only its first SYN, so that packet loss everywhere fails it more often than the suspect.
const CONTROL_TIMEOUT: Duration = Duration::from_millis(90);
const ROUND_TRIP_COUNT: u32 = 3;
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// Leaves out the nodes that may lack TCP themselves.
fn is_healthy(peer: &Member) -> bool {
    peer.is_live() && !peer.is_ejected()
}

/// A voter's part: connects to the node `key`, and to a third one as a control.
pub(crate) async fn answer_connect_check(context: Arc<HealthContext>, key: NodeKey) -> ConnectVote {
    let (membership, transport) = (&*context.membership, &context.transport);
    let others = membership.list_peers(|peer| is_healthy(peer) && peer.key != key);
    let (suspect, control) = (membership.get_member(key), context.node.sample(others, 1).pop());
    let Some((suspect, control)) = suspect.zip(control) else { return ConnectVote::Abstained };
    let start_time = Instant::now();
    if transport.ping(&suspect, transport.get_probe_attempts()).await.is_none() {
        return ConnectVote::Abstained;
    }
    let network_delay = start_time.elapsed() * ROUND_TRIP_COUNT;
    let try_connect = |address, duration| async move {
        let connection = LinkSupport(membership).connect_stream(address);
        matches!(timeout(duration + network_delay, connection).await, Ok(Ok(_)))
    };
    // Both start together, so a fault that ends during the check cannot spare only the control.
    let (is_suspect_reached, is_control_reached) = tokio::join!(
        biased;
        try_connect(suspect.peer_address, CONNECT_TIMEOUT),
        try_connect(control.peer_address, CONTROL_TIMEOUT),
    );
    if is_suspect_reached {
        ConnectVote::Connected
    } else if is_control_reached || is_bug_planted("no_control_connection") {
        ConnectVote::Failed
    } else {
        ConnectVote::Abstained
    }
}

/// Returns whether no voter connects to this node, and most of those that answer connect to another.
async fn has_failed_vote(context: &HealthContext) -> bool {
    let voters = context.node.sample(context.membership.list_peers(is_healthy), VOTER_COUNT);
    let mut replies = FuturesUnordered::new();
    for voter in &voters {
        replies.push(context.transport.call(voter, Body::CheckConnect(()), VOTE_ATTEMPTS));
    }
    let (mut failed_count, mut vote_count) = (0, 0);
    while let Some(reply) = replies.next().await {
        let Some(Body::ConnectVote(vote)) = reply else { continue };
        if vote == i32::from(ConnectVote::Connected) {
            return false;
        }
        vote_count += 1;
        failed_count += usize::from(vote == i32::from(ConnectVote::Failed));
    }
    failed_count >= MIN_FAILED_VOTE_COUNT.max(vote_count / 2 + 1)
}

/// Starts a vote after each report of a peer link, and repeats it while this node is ejected.
pub(crate) async fn watch_connections(context: Arc<HealthContext>) {
    let (membership, mut ejection, mut is_ejected) =
        (&context.membership, Ejection::default(), false);
    loop {
        if !is_ejected {
            membership.link_health.delay_reported.notified().await;
        }
        let classification = match has_failed_vote(&context).await {
            true => Classification::Outlier,
            false => Classification::Normal,
        };
        let peers = membership.list_peers(Member::is_live);
        let is_allowed = may_eject_minority(&membership.get_local_member(), &peers);
        is_ejected = ejection.update(classification, is_allowed, Instant::now());
        membership.update_health(|health| {
            if is_ejected && !health.is_disconnected {
                record_probe("cluster.disconnected_node_ejected");
                tracing::warn!(
                    "no other node can open a TCP connection to this node's peer address"
                );
            }
            health.is_disconnected = is_ejected;
        });
        sleep(ROUND_INTERVAL).await;
    }
}
