//! Adds the nodes that are registered in the store to the view.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tierkv_store::Priority;
use tokio::time::{Instant, sleep};

use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registry::{
    PREFIX, READ_CONCURRENCY, list_node_ids, parse_node_id, read_registration, update_registration,
};
use super::state::Membership;
use super::{gossip, upgrade};
use crate::error::ClusterError;
use crate::hash::hash_node_id;

/// A node reads this many registrations, and tries to learn the others from those nodes.
const SEED_COUNT: usize = 16;
/// A seed answers only after it has read the new node's registration.
const UNPRODUCTIVE_SYNC_LIMIT: usize = 6;
/// With more unknown nodes, each unproductive sync doubles the wait for the next. Peers answer slowly
/// while a large cluster starts, and reading every registration on every node would slow them further.
const MANY_UNKNOWN_NODE_COUNT: usize = 100;
const MEMBER_POLL_INTERVAL: Duration = Duration::from_secs(4);

impl Membership {
    /// Reads the registration of `node_id`, admits its process, and adds it to the view.
    pub async fn refresh_registration(&self, node_id: &str) -> Option<Registration> {
        let registration = read_registration(&self.node.store, node_id).await.ok()?;
        if let Some(member) = registration.get_member() {
            if member.key != self.node.key {
                self.transport.admit_process(member);
            }
            // Running nodes announce themselves. Nobody else announces `node forget`.
            let was_known = self.get_member(member.key).is_some();
            if gossip::merge_member(self, member.clone()) && was_known && member.is_terminated() {
                gossip::announce_member(self, member);
            }
        }
        Some(registration)
    }

    /// Is [`refresh_registration`], and returns the member if the registration is intact.
    pub async fn refresh_member(&self, node_id: &str) -> Option<Member> {
        self.refresh_registration(node_id).await?.get_member().cloned()
    }

    /// Adds all registered nodes to the view, and returns the IDs whose registrations are unreadable.
    pub async fn discover_members(self: &Arc<Self>) -> Result<Vec<String>, ClusterError> {
        Ok(add_members(self, list_node_ids(&self.node.store).await?).await)
    }

    /// Adds the nodes of one listing to the view. Repeated listings would not agree while many nodes start.
    pub async fn add_listed_members(self: &Arc<Self>) -> Result<(), ClusterError> {
        let entries = self.node.store.list_all(PREFIX, Priority::Commit).await?;
        let node_ids = entries
            .iter()
            .filter_map(|entry| parse_node_id(entry.key.strip_prefix(PREFIX)?))
            .collect();
        add_members(self, node_ids).await;
        Ok(())
    }
}

/// Returns those of `node_ids` that it could not add to the view.
async fn add_members(membership: &Arc<Membership>, mut node_ids: Vec<String>) -> Vec<String> {
    let retain_unknown = |node_ids: &mut Vec<String>| {
        node_ids.retain(|node_id| membership.get_member(hash_node_id(node_id)).is_none());
    };
    retain_unknown(&mut node_ids);
    if node_ids.len() > SEED_COUNT {
        refresh_members(membership, membership.node.sample(node_ids.clone(), SEED_COUNT)).await;
        let mut unproductive_count = 0;
        while !node_ids.is_empty() && unproductive_count < UNPRODUCTIVE_SYNC_LIMIT {
            let unknown_count = node_ids.len();
            gossip::sync_with_random_peer(membership);
            let exponent =
                if unknown_count > MANY_UNKNOWN_NODE_COUNT { unproductive_count } else { 0 };
            sleep(gossip::CATCH_UP_INTERVAL * (1 << exponent)).await;
            retain_unknown(&mut node_ids);
            unproductive_count += usize::from(node_ids.len() == unknown_count);
        }
    }
    refresh_members(membership, node_ids.clone()).await;
    retain_unknown(&mut node_ids);
    node_ids
}

async fn refresh_members(membership: &Membership, node_ids: Vec<String>) {
    let refresh = |node_id: String| async move { drop(membership.refresh_member(&node_id).await) };
    futures::stream::iter(node_ids).for_each_concurrent(READ_CONCURRENCY, refresh).await;
}

/// Finds registrations that gossip has missed: new nodes, and nodes that an operator has forgotten.
pub(crate) async fn watch_members(membership: Arc<Membership>, get_live_count: impl Fn() -> usize) {
    let mut listing_time = Instant::now();
    loop {
        sleep(membership.node.env.apply_jitter(MEMBER_POLL_INTERVAL)).await;
        let is_isolated = membership.is_isolated();
        let unreachable_peers = membership.list_peers(|peer| {
            peer.state != NodeState::Forgotten && (is_isolated || !peer.is_live())
        });
        for peer in gossip::sample_at_cluster_rate(&membership, unreachable_peers, get_live_count())
        {
            if membership.refresh_registration(&peer.node_id).await == Some(Registration::Missing) {
                replace_deleted_registration(&membership, &peer.node_id).await;
            }
        }
        // The whole cluster lists the registrations about once a second at most.
        let listing_interval = Duration::from_secs(get_live_count().max(10) as u64);
        if listing_time.elapsed() >= listing_interval {
            listing_time = Instant::now();
            if let Err(error) = membership.add_listed_members().await {
                tracing::debug!(%error, "cannot list the registered nodes");
            }
        }
    }
}

/// Only its registration makes erasure wait for the cache of a node that is down. So a deleted one
/// is replaced by a damaged one, which stays until the node starts or is forgotten.
async fn replace_deleted_registration(membership: &Membership, node_id: &str) {
    let node = &membership.node;
    let decide = |registration: &Registration| match registration {
        Registration::Missing => Ok(Registration::Damaged),
        _ => Ok(registration.clone()),
    };
    if upgrade::is_own_cluster_stored(&node.engine).await == Some(true)
        && let Err(error) = update_registration(&node.env, &node.store, node_id, decide).await
    {
        tracing::warn!(node_id, %error, "cannot replace a deleted registration");
    }
}
