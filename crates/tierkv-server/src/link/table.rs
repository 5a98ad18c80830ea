//! The outbound links of one worker thread.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_cluster::PeerRoute;
use tierkv_runtime::TaskClass;

use super::driver::{DriverQueue, LinkWaker};
use super::outbound::Link;
use super::outbound_end::OutboundEnd;
use super::relay::LinkPath;
use super::replacement::replace_relayed_link;
use crate::worker::Worker;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LinkTable {
    /// By node key.
    links: BTreeMap<u64, Arc<Link>>,
    driver_queue: Arc<DriverQueue>,
}

impl LinkTable {
    pub(super) fn get_driver_queue(&self) -> Arc<DriverQueue> {
        self.driver_queue.clone()
    }

    /// Returns the link to the node of `route`, and opens one if needed.
    /// Returns `None` if that node is not live, or if a link to it has just failed.
    pub fn get_link(&mut self, worker: &Arc<Worker>, route: &PeerRoute) -> Option<Arc<Link>> {
        let is_recent = |link: &Link| link.creation_time.elapsed() < RECONNECT_INTERVAL;
        match self.links.get(&route.node_key) {
            Some(link) if !link.is_closed() => return Some(link.clone()),
            Some(link) if is_recent(link) => return None,
            _ => {}
        }
        let server = &worker.server;
        let peer = server.cluster.get_link_support().find_peer(route.node_key)?;
        let link = Arc::new(Link::new(worker, peer, LinkWaker::new(self.get_driver_queue())));
        let end = OutboundEnd::new(server.clone(), link.clone(), peer);
        let (weak_worker, weak_link) = (Arc::downgrade(worker), Arc::downgrade(&link));
        server.env.spawn_detached(TaskClass::Current, async move {
            if let Some(relay) = end.establish_link(LinkPath::DirectOrRelayed).await {
                replace_relayed_link(weak_worker, weak_link, peer, relay).await;
            }
        });
        self.links.retain(|_, link| !link.is_closed() || is_recent(link));
        self.links.insert(route.node_key, link.clone());
        Some(link)
    }

    /// Returns false if `old_link` has already been superseded.
    pub(super) fn replace_link(
        &mut self,
        node_key: u64,
        old_link: &Weak<Link>,
        new_link: &Arc<Link>,
    ) -> bool {
        match self.links.get_mut(&node_key) {
            Some(link) if Arc::as_ptr(link) == old_link.as_ptr() => {
                std::mem::replace(link, new_link.clone()).mark_replaced();
                true
            }
            _ => false,
        }
    }
}
