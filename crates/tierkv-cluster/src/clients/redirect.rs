//! A client is redirected only to a node that has just answered. After a refused connection, some
//! clients resend each command of a pipeline to a random node, which reorders the commands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use super::{ClientState, ClientSupport};
use crate::confirmation::{Route, Worker};
use crate::membership::Member;
use crate::ownership::{LocalState, PeerRoute};
use crate::transport::Body;

/// How long an answer counts. Clients wait longer than this before they retry after a crash.
const ANSWER_LIFETIME: Duration = Duration::from_millis(20);
/// How long the lack of an answer counts, so that a pipeline does not wait for each namespace.
const SILENCE_LIFETIME: Duration = Duration::from_millis(100);
const PROBER_COUNT: usize = 2;

/// Whether the node answered, and until when that counts. The lock is held during a check.
type LivenessEntry = Arc<tokio::sync::Mutex<Option<(bool, Instant)>>>;

/// By client address.
#[derive(Default)]
pub(super) struct LivenessCache(Mutex<BTreeMap<Arc<str>, LivenessEntry>>);

async fn is_address_live(clients: &ClientState, address: &Arc<str>) -> bool {
    let entry = clients.liveness.0.lock().entry(address.clone()).or_default().clone();
    let mut entry = entry.lock().await;
    if let Some((is_live, _)) = entry.filter(|(_, expiry)| Instant::now() < *expiry) {
        return is_live;
    }
    let peers = clients.membership.list_peers(|peer| peer.is_live() && peer.address == **address);
    let mut is_live = false;
    for peer in peers {
        is_live = is_live || is_peer_answering(clients, &peer).await;
    }
    let lifetime = if is_live { ANSWER_LIFETIME } else { SILENCE_LIFETIME };
    *entry = Some((is_live, Instant::now() + lifetime));
    is_live
}

/// Returns whether `peer` answers this node or, behind a broken link, another one.
async fn is_peer_answering(clients: &ClientState, peer: &Member) -> bool {
    let attempts = clients.transport.get_probe_attempts();
    if clients.transport.ping(peer, attempts).await.is_some() {
        return true;
    }
    let candidates =
        clients.membership.list_peers(|other| other.is_live() && other.key != peer.key);
    let probers = clients.node.sample(candidates, PROBER_COUNT);
    let outcomes: FuturesUnordered<_> = (probers.iter())
        .map(|prober| clients.transport.get_outcome(prober, Body::Probe(peer.key), attempts))
        .collect();
    outcomes.any(|outcome| std::future::ready(outcome == Some(true))).await
}

/// Returns whether the store shows that the owner has published since this node lost contact. A node
/// that is cut off must redirect then, or its clients never reload their slot maps.
fn has_owner_published(clients: &ClientState, namespace: NamespaceId) -> bool {
    clients
        .ownership
        .routes
        .read(namespace, |entry| matches!(entry.local, LocalState::Redirecting(_)))
        || (clients.membership.is_isolated()
            && clients.owner_changes.lock().namespaces[usize::from(namespace)]
                .has_changed_while_cut_off)
}

impl ClientSupport<'_> {
    /// Returns the tracker of which each open client connection must hold a token.
    pub fn get_connection_tracker(self) -> TaskTracker {
        self.0.node.client_activity.connections.clone()
    }

    /// Like [`Worker::wait_for_route`], but holds a request instead of redirecting it to a node that
    /// does not answer. One check of that node may end after `deadline`.
    pub async fn wait_for_live_route(
        self,
        worker: &Worker,
        namespace: NamespaceId,
        deadline: Instant,
    ) -> Route {
        let clients = self.0;
        loop {
            let route = worker.wait_for_route(namespace, deadline).await;
            let Route::Moved(PeerRoute { address, .. }) = &route else { return route };
            let version = clients.ownership.routes.get_version(namespace);
            let check_until_deadline = async {
                while !has_owner_published(clients, namespace)
                    && !is_address_live(clients, address).await
                {
                    record_probe("cluster.redirect_target_silent");
                    if Instant::now() >= deadline {
                        let reason = format!(
                            "the owner of namespace {namespace}, at {address}, does not answer"
                        );
                        return Route::Unavailable(reason.into());
                    }
                    sleep(ANSWER_LIFETIME).await;
                }
                route.clone()
            };
            tokio::select! {
                biased;
                () = clients.ownership.routes.wait_for_change(namespace, version), if Instant::now() < deadline => {}
                route = check_until_deadline => return route,
            }
        }
    }
}
