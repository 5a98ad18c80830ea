//! Tests the whole path to a peer, when that peer asks whether it can be reached.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_cluster::LinkPeer;
use tokio::time::timeout;

use super::driver::LinkWaker;
use super::outbound_end::OutboundEnd;
use super::relay::LinkPath;
use super::{Link, LinkEvent, Mailbox};
use crate::worker::Worker;

const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Several full packets in each direction, because a path can lose only those.
const ECHO_BYTES: usize = 32 << 10;

/// Uses a new link, because a firewall may pass only established connections.
pub(crate) async fn probe_peer(worker: Weak<Worker>, peer: LinkPeer) -> bool {
    let Some(worker) = worker.upgrade() else { return false };
    let waker = LinkWaker::new(worker.links.lock().get_driver_queue());
    let link = Arc::new(Link::new(&worker, peer, waker));
    let probe = async {
        OutboundEnd::new(worker.server.clone(), link.clone(), peer)
            .establish_link(LinkPath::Direct)
            .await;
        exchange_echo(&link).await
    };
    let result = timeout(PROBE_TIMEOUT, probe).await;
    link.close();
    result == Ok(true)
}

/// Returns whether `link` carries [`ECHO_BYTES`] in both directions. The caller bounds the wait.
pub(super) async fn exchange_echo(link: &Link) -> bool {
    let mailbox = Arc::<Mailbox>::default();
    link.send_echo(mailbox.clone(), ECHO_BYTES).is_ok()
        && matches!(
            poll_fn(|context| mailbox.poll_event(context)).await,
            (_, LinkEvent::Response { .. })
        )
}
