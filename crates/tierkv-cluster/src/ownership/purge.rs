//! Purges the caches of namespaces that other nodes own, for erasure.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use tierkv_engine::{ClusterSettings, PeerPurger};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;

use super::state::Ownership;
use crate::membership::{Member, NodeState};
use crate::transport::{Attempts, Body};

const PEER_CONCURRENCY: usize = 32;
const PEER_ATTEMPTS: Attempts = Attempts::new(60, 500);
const LOCAL_CONCURRENCY: usize = 128;
const MAX_PURGE_INTERVAL: Duration = Duration::from_secs(60 * 60);
const START_PURGE_ATTEMPT_COUNT: usize = 3;
const PURGE_RETRY_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct Purger(pub Weak<Ownership>);

#[async_trait]
impl PeerPurger for Purger {
    async fn purge_peers(&self, namespace: NamespaceId) -> bool {
        let Some(ownership) = self.0.upgrade() else { return false };
        let is_complete = !ownership.membership.has_unreachable_cache()
            && purge_registered_nodes(&ownership, namespace).await;
        if !is_complete {
            record_probe("cluster.purge_incomplete");
        }
        is_complete
    }
}

async fn purge_registered_nodes(ownership: &Arc<Ownership>, namespace: NamespaceId) -> bool {
    // While a node is down the call cannot succeed. The running nodes purge periodically meanwhile.
    if !ownership
        .membership
        .list_peers(|peer| !peer.is_live() && peer.state != NodeState::Forgotten)
        .is_empty()
    {
        return false;
    }
    // The store, not the view, says which nodes exist. One that registers later purges at start-up.
    if !ownership.membership.discover_members().await.is_ok_and(|unreadable| unreadable.is_empty())
    {
        return false;
    }
    let purge_peer = |peer: Arc<Member>| async move {
        if peer.state == NodeState::Forgotten {
            let registration = ownership.membership.refresh_member(&peer.node_id).await;
            let delay = ownership.node.engine.get_ended_process_delay();
            // Only this process's own timer counts: the record's generation comes from other clocks.
            let duration = ownership.membership.lock_view().get_forgotten_duration(peer.key);
            return registration.is_some_and(|member| member.state == NodeState::Forgotten)
                && duration >= Some(delay);
        }
        let purge =
            ownership.transport.get_outcome(&peer, Body::Purge(namespace.into()), PEER_ATTEMPTS);
        tokio::select! {
            biased;
            outcome = purge => outcome == Some(true),
            () = wait_for_replacement(ownership, &peer) => false,
        }
    };
    let purges: Vec<_> =
        ownership.membership.list_peers(|_| true).into_iter().map(purge_peer).collect();
    stream::iter(purges).buffer_unordered(PEER_CONCURRENCY).all(std::future::ready).await
}

/// Returns once the view has another process for `peer`. That one ignores requests to its predecessor.
async fn wait_for_replacement(ownership: &Ownership, peer: &Member) {
    while ownership
        .membership
        .get_member(peer.key)
        .is_some_and(|member| member.process_id == peer.process_id)
    {
        sleep(PEER_ATTEMPTS.interval).await;
    }
}

/// Drops all cached data that the heads no longer name. Returns the namespaces for which it failed.
pub(super) async fn purge_local_caches(
    ownership: &Ownership,
    namespaces: Vec<NamespaceId>,
) -> Vec<NamespaceId> {
    let purge = |namespace| async move {
        let error = ownership.node.engine.purge_caches(namespace).await.err()?;
        tracing::warn!(namespace, %error, "cannot purge the caches");
        Some(namespace)
    };
    let results = stream::iter(namespaces).map(purge).buffered(LOCAL_CONCURRENCY);
    results.filter_map(std::future::ready).collect().await
}

/// Keeps the erasure deadline on this node even if no owner's request reaches it.
pub(crate) async fn purge_periodically(
    ownership: Arc<Ownership>,
    mut failed_namespaces: Vec<NamespaceId>,
) {
    let get_interval = |settings: &ClusterSettings| {
        ownership.node.env.apply_jitter(MAX_PURGE_INTERVAL.min(settings.erasure_deadline / 16))
    };
    loop {
        let retry_failed = async {
            while !failed_namespaces.is_empty() {
                sleep(PURGE_RETRY_DELAY).await;
                failed_namespaces = purge_local_caches(&ownership, failed_namespaces).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = ownership.node.engine.sleep_by_settings(get_interval) => {}
            () = retry_failed => {}
        }
        let foreign = ownership
            .node
            .list_namespaces()
            .filter(|&namespace| !ownership.routes.is_held(namespace));
        failed_namespaces = purge_local_caches(&ownership, foreign.collect()).await;
    }
}

/// Returns the namespaces that could not be purged. One unreadable manifest must not keep every
/// node from starting, and erasure in such a namespace stays pending.
pub(crate) async fn purge_at_start(ownership: &Ownership) -> Vec<NamespaceId> {
    let mut namespaces = ownership.node.list_namespaces().collect();
    for _ in 0..START_PURGE_ATTEMPT_COUNT {
        namespaces = purge_local_caches(ownership, namespaces).await;
    }
    namespaces
}
