//! Replaces a relayed link once the direct path works, or before its relay stops.
//!
//! The new link is established first, and the old one still answers its requests, so no command fails.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_cluster::{LinkIdentity, LinkPeer};
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;

use super::Link;
use super::driver::{CHECK_INTERVAL, LinkWaker};
use super::outbound_end::OutboundEnd;
use super::relay::LinkPath;
use crate::worker::Worker;

const DIRECT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A new link, which is closed if it has failed, and its relay.
type Replacement = (Arc<Link>, Option<LinkIdentity>);

/// Returns once the table has no relayed link to `peer` that descends from `link`. `None` means that
/// the link or its worker has ended.
pub(super) async fn replace_relayed_link(
    worker: Weak<Worker>,
    mut link: Weak<Link>,
    peer: LinkPeer,
    mut relay: LinkIdentity,
) -> Option<()> {
    loop {
        let connect_directly = async {
            loop {
                sleep(DIRECT_RETRY_INTERVAL).await;
                link.upgrade().filter(|link| !link.is_closed())?;
                let replacement = open_link(&worker, peer, LinkPath::Direct).await?;
                if !replacement.0.is_closed() {
                    return Some(replacement);
                }
            }
        };
        let wait_for_relay_stop = async {
            while worker.upgrade()?.server.cluster.get_link_support().keeps_running(relay) {
                sleep(CHECK_INTERVAL).await;
            }
            link.upgrade().filter(|link| !link.is_closed()).map(drop)
        };
        let (new_link, new_relay) = tokio::select! {
            biased;
            replacement = connect_directly => replacement?,
            result = wait_for_relay_stop => {
                result?;
                open_link(&worker, peer, LinkPath::DirectOrRelayed).await?
            }
        };
        record_probe("server.relayed_link_replaced");
        // Even a failed link replaces this one: its writes are refused, whereas the relay's exit would lose them.
        worker.upgrade()?.links.lock().replace_link(peer.identity.node_key, &link, &new_link);
        link = Arc::downgrade(&new_link);
        let Some(new_relay) = new_relay else { return Some(()) };
        relay = new_relay;
    }
}

async fn open_link(worker: &Weak<Worker>, peer: LinkPeer, path: LinkPath) -> Option<Replacement> {
    let worker = worker.upgrade()?;
    let waker = LinkWaker::new(worker.links.lock().get_driver_queue());
    let link = Arc::new(Link::new(&worker, peer, waker));
    let end = OutboundEnd::new(worker.server.clone(), link.clone(), peer);
    drop(worker);
    Some((link, end.establish_link(path).await))
}
