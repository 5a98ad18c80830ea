//! The outbound links of one worker thread, and the sessions of its inbound ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tierkv_cluster::Route;
use tierkv_format::NamespaceId;

use super::outbound::Link;
use crate::connection::SessionPool;
use crate::worker::Worker;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LinkTable {
    local_link: Option<Arc<Link>>,
    /// By the client address with which routes name a node.
    remote_links: BTreeMap<Arc<str>, Arc<Link>>,
    /// The links own it, because its sessions refer to the worker.
    session_pool: Weak<SessionPool>,
}

impl LinkTable {
    pub fn get_session_pool(&mut self) -> Arc<SessionPool> {
        let pool = self.session_pool.upgrade().unwrap_or_default();
        self.session_pool = Arc::downgrade(&pool);
        pool
    }

    /// Returns the link to the believed owner of `namespace`, unless that node is unreachable.
    pub fn find_link(&mut self, worker: &Arc<Worker>, namespace: NamespaceId) -> Option<Arc<Link>> {
        // Without a known owner this node decides, because it may still serve reads during a move.
        let Route::Moved(address) = worker.routes.get_route(namespace) else {
            return Some(self.local_link.get_or_insert_with(|| Link::open(worker, None)).clone());
        };
        match self.remote_links.get(&address) {
            Some(link) if !link.is_closed() => return Some(link.clone()),
            Some(link) if link.creation_time.elapsed() < RECONNECT_INTERVAL => return None,
            _ => {}
        }
        let peer = worker.server.cluster.get_link_support().find_peer(&address)?;
        let link = Link::open(worker, Some(peer));
        self.remote_links.retain(|_, link| {
            !link.is_closed() || link.creation_time.elapsed() < RECONNECT_INTERVAL
        });
        self.remote_links.insert(address, link.clone());
        Some(link)
    }
}
