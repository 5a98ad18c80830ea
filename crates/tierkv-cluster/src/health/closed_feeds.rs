//! The kernel closes a killed process's connections at once. So a standby whose feed ends probes the
//! owner without waiting for missed heartbeats.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::poll_fn;
use tokio::sync::mpsc;

use super::context::HealthContext;
use super::detector::is_unreachable_for_others;
use crate::membership::Member;

const MAX_PROBE_COUNT: usize = 64;

/// Declares each of `owners` failed if it answers neither this node nor another one.
pub(crate) async fn probe_closed_feeds(
    context: Arc<HealthContext>,
    mut owners: mpsc::Receiver<Arc<Member>>,
) {
    let context = &*context;
    let probe_owner = |owner: Arc<Member>| async move {
        // The record is read before the pings, so the verdict cannot apply to a later incarnation.
        let Some(peer) = context.membership.get_member(owner.key) else { return };
        if peer.process_id == owner.process_id && peer.is_live() {
            let ping = context.transport.ping(&peer, context.transport.get_probe_attempts());
            if let (None, true) = futures::join!(ping, is_unreachable_for_others(context, &peer)) {
                context.membership.declare_failure(&peer);
            }
        }
    };
    poll_fn(|task| owners.poll_recv(task)).for_each_concurrent(MAX_PROBE_COUNT, probe_owner).await;
}
