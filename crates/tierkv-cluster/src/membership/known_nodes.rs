//! The IDs of the other nodes on the cache disk. A restore can delete the registration of a stopped node,
//! which is all that makes erasure wait for that node's cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::CacheDirectory;
use tokio::time::sleep;

use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registry::update_registration;
use super::state::Membership;
use crate::error::ClusterError;
use crate::hash::hash_node_id;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The latest generation of each node that is not forgotten.
pub(crate) type KnownNodes = BTreeMap<String, u64>;

fn get_state_name(membership: &Membership) -> String {
    format!("nodes-{:016x}", membership.node.engine.get_cluster_record().cluster_id)
}

/// As after the loss of the disk, the peers remember what an unreadable state lacks.
pub(crate) async fn load_known_nodes(
    membership: &Membership,
    directory: &CacheDirectory,
) -> KnownNodes {
    let bytes = directory.read_state(&get_state_name(membership)).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the IDs of the known nodes");
        None
    });
    let parse_line = |line: &str| {
        let (generation, node_id) = line.split_once(' ')?;
        Some((node_id.to_owned(), generation.parse().ok()?))
    };
    String::from_utf8_lossy(&bytes.unwrap_or_default()).lines().filter_map(parse_line).collect()
}

/// Replaces each registration that no longer shows one of `known_nodes` by a damaged one, which stays
/// until that node starts or is forgotten. The view has the registered nodes.
pub(crate) async fn replace_lost_registrations(
    membership: &Membership,
    known_nodes: &KnownNodes,
) -> Result<(), ClusterError> {
    let node = &membership.node;
    for (node_id, generation) in known_nodes {
        let is_outdated = |member: &Member| {
            member.state == NodeState::Forgotten && member.generation < *generation
        };
        if membership.get_member(hash_node_id(node_id)).is_some_and(|member| !is_outdated(&member))
        {
            continue;
        }
        let decide = |registration: &Registration| match registration {
            Registration::Missing => Ok(Registration::Damaged),
            Registration::Intact(member, _) if is_outdated(member) => Ok(Registration::Damaged),
            _ => Ok(registration.clone()),
        };
        match update_registration(&node.env, &node.store, node_id, None, decide).await {
            Ok(stored) if stored.content == Registration::Damaged => tracing::warn!(
                node_id,
                "the registration of a peer is lost, so erasure stays pending until that peer starts or is forgotten"
            ),
            // Erasure waits for an unusable registration too.
            Ok(_) | Err(ClusterError::Registration { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Adds the view to `saved_nodes`, which the disk holds, and saves the result if it differs.
pub(crate) async fn save_known_nodes(
    membership: &Membership,
    directory: &CacheDirectory,
    saved_nodes: &mut KnownNodes,
) {
    // Without the registration, `node forget` cannot exceed a generation from a fast clock.
    let now_ms = membership.node.env.get_unix_ms();
    let get_generation =
        |peer: &Member| (peer.state != NodeState::Forgotten).then_some(peer.generation.min(now_ms));
    let changed_peers = membership.list_peers(|peer| {
        let saved_generation = saved_nodes.get(&peer.node_id).copied();
        saved_generation != get_generation(peer) && saved_generation <= Some(peer.generation)
    });
    if changed_peers.is_empty() {
        return;
    }
    let mut known_nodes = saved_nodes.clone();
    for peer in changed_peers {
        match get_generation(&peer) {
            Some(generation) => known_nodes.insert(peer.node_id.clone(), generation),
            None => known_nodes.remove(&peer.node_id),
        };
    }
    let lines = known_nodes.iter().map(|(node_id, generation)| format!("{generation} {node_id}\n"));
    let text = String::from_iter(lines);
    match directory.write_state(&get_state_name(membership), text.as_bytes()).await {
        Ok(()) => *saved_nodes = known_nodes,
        Err(error) => tracing::debug!(%error, "cannot save the IDs of the known nodes"),
    }
}

pub(crate) async fn save_known_nodes_periodically(
    membership: Arc<Membership>,
    directory: Arc<CacheDirectory>,
    mut saved_nodes: KnownNodes,
) {
    loop {
        sleep(SAVE_INTERVAL).await;
        save_known_nodes(&membership, &directory, &mut saved_nodes).await;
    }
}
