//! Replaces a relayed link once the direct path works, or before its relay stops.
//!
//! The new link is established first, and the old one still answers its requests, so no command fails.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_cluster::{LinkIdentity, LinkPeer};
use tierkv_runtime::instrument::record_probe;
use tokio::time::{sleep, timeout};

use super::Link;
use super::driver::{CHECK_INTERVAL, LinkWaker};
use super::outbound_end::OutboundEnd;
use super::probe::exchange_echo;
use super::relay::LinkPath;
use crate::worker::Worker;

const DIRECT_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A path that still loses packets must not carry this many echoes in a row.
const ECHO_COUNT: usize = 20;
const ECHO_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond the round trips, it is below TCP's shortest retransmission timeout.
const ECHO_TIMEOUT: Duration = Duration::from_millis(150);
/// A new connection needs several round trips for an echo.
const ECHO_ROUND_TRIP_COUNT: u32 = 4;

/// A new link, which is closed if it has failed.
struct Replacement {
    link: Arc<Link>,
    relay: Option<LinkIdentity>,
    is_in_table: bool,
}

impl Drop for Replacement {
    fn drop(&mut self) {
        if !self.is_in_table {
            self.link.close();
        }
    }
}

/// Returns once the table has no open relayed link to `peer` that descends from `link`.
pub(super) async fn replace_relayed_link(
    worker: Weak<Worker>,
    mut link: Weak<Link>,
    peer: LinkPeer,
    mut relay: LinkIdentity,
) -> Option<Infallible> {
    loop {
        let connect_directly = async {
            loop {
                sleep(DIRECT_RETRY_INTERVAL).await;
                link.upgrade().filter(|link| !link.is_closed())?;
                let replacement = open_link(&worker, peer, LinkPath::Direct).await?;
                if is_reliable(&replacement.link).await {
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
        let mut replacement = tokio::select! {
            biased;
            replacement = connect_directly => replacement?,
            result = wait_for_relay_stop => {
                result?;
                open_link(&worker, peer, LinkPath::DirectOrRelayed).await?
            }
        };
        record_probe("server.relayed_link_replaced");
        // Even a failed link replaces this one: its writes are refused, whereas the relay's exit would lose them.
        replacement.is_in_table = worker.upgrade()?.links.lock().replace_link(
            peer.identity.node_key,
            &link,
            &replacement.link,
        );
        (link, relay) = (Arc::downgrade(&replacement.link), replacement.relay?);
    }
}

async fn is_reliable(link: &Link) -> bool {
    for _ in 0..ECHO_COUNT {
        let echo_timeout = ECHO_TIMEOUT + link.get_round_trip_time() * ECHO_ROUND_TRIP_COUNT;
        if timeout(echo_timeout, exchange_echo(link)).await != Ok(true) {
            return false;
        }
        sleep(ECHO_INTERVAL).await;
    }
    !link.is_closed()
}

async fn open_link(worker: &Weak<Worker>, peer: LinkPeer, path: LinkPath) -> Option<Replacement> {
    let worker = worker.upgrade()?;
    let waker = LinkWaker::new(worker.links.lock().get_driver_queue());
    let link = Arc::new(Link::new(&worker, peer, waker));
    let end = OutboundEnd::new(worker.server.clone(), link.clone(), peer);
    drop(worker);
    Some(Replacement { link, relay: end.establish_link(path).await, is_in_table: false })
}
