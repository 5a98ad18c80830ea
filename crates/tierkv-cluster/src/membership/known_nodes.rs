//! The IDs of the other nodes on the cache disk. A restore can delete the registration of a stopped node,
//! which is all that makes erasure wait for that node's cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::CacheDirectory;
use tierkv_engine::Engine;
use tierkv_format::envelope::Envelope;
use tierkv_runtime::Env;
use tierkv_store::{Condition, Download, Object, Priority, Store};
use tokio::time::sleep;

use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registry::{get_registration_key, read_registration, update_registration};
use super::state::Membership;
use crate::config::ClusterConfig;
use crate::error::ClusterError;
use crate::hash::hash_node_id;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct KnownNode {
    pub generation: u64,
    /// 0 if the node has used another directory too, or none.
    pub cache_location: u64,
    /// This and `disk_id` are 0 in the state of an earlier release.
    pub process_id: u64,
    pub disk_id: u64,
}

impl KnownNode {
    /// Returns whether `member` records a `node forget` that precedes this state.
    fn has_returned_since(&self, member: &Member) -> bool {
        member.state == NodeState::Forgotten && member.generation < self.generation
    }
}

/// The latest state of each node that is not forgotten.
pub(crate) type KnownNodes = BTreeMap<String, KnownNode>;

fn get_state_name(engine: &Engine) -> String {
    format!("nodes-{:016x}", engine.get_cluster_record().cluster_id)
}

/// As after the loss of the disk, the peers remember what an unreadable state lacks.
pub(crate) async fn load_known_nodes(engine: &Engine, directory: &CacheDirectory) -> KnownNodes {
    let bytes = directory.read_state(&get_state_name(engine)).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the IDs of the known nodes");
        None
    });
    let parse_line = |line: &str| {
        let mut words = line.split(' ');
        let (generation, node_id) = (words.next()?.parse().ok()?, words.next()?.to_owned());
        let [cache_location, process_id, disk_id] =
            std::array::from_fn(|_| words.next().and_then(|word| word.parse().ok()).unwrap_or(0));
        Some((node_id, KnownNode { generation, cache_location, process_id, disk_id }))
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
    for (node_id, known) in known_nodes {
        let member = membership.get_member(hash_node_id(node_id));
        if member.is_none_or(|member| known.has_returned_since(&member)) {
            replace_lost_registration(&node.env, &node.store, node_id, *known).await?;
        }
    }
    Ok(())
}

/// Returns the resulting registration of `node_id`, or `Damaged` if it is unusable.
pub(super) async fn replace_lost_registration(
    env: &Env,
    store: &Store,
    node_id: &str,
    known: KnownNode,
) -> Result<Registration, ClusterError> {
    if known.cache_location != 0
        && matches!(read_registration(store, node_id).await, Ok(Registration::Missing))
    {
        // If this upload does not apply, the next one omits the location.
        let bytes = Registration::encode_lost_cache_location(known.cache_location);
        store.put_once(&get_registration_key(node_id), bytes, Condition::IfAbsent).await;
    }
    let decide = |registration: &Registration| match registration {
        Registration::Missing => Ok(Registration::Damaged),
        Registration::Intact(member, _) if known.has_returned_since(member) => {
            Ok(Registration::Damaged)
        }
        _ => Ok(registration.clone()),
    };
    let stored = match update_registration(env, store, node_id, decide).await {
        // Erasure waits for an unusable registration too.
        Err(ClusterError::Registration { .. }) => return Ok(Registration::Damaged),
        result => result?,
    };
    if stored.content == Registration::Damaged {
        tracing::warn!(
            node_id,
            "the registration of a peer is lost, so erasure stays pending until that peer starts or is forgotten"
        );
    }
    Ok(stored.content)
}

/// Returns whether a peer has replaced this node's missing registration, and knew of no other cache
/// directory than `directory`.
pub(super) async fn is_only_known_cache(
    engine: &Engine,
    directory: &CacheDirectory,
    config: &ClusterConfig,
) -> Result<bool, ClusterError> {
    // A directory that remembers no peer, or this node as one, may have replaced another at the same location.
    let peers = load_known_nodes(engine, directory).await;
    if config.cache_location == 0 || peers.is_empty() || peers.contains_key(&config.node_id) {
        return Ok(false);
    }
    let (store, key) = (engine.get_store(), get_registration_key(&config.node_id));
    let is_intact = |object: &Object| Envelope::is_intact(&object.bytes);
    let download = store.get_verified_object(&key, Priority::Commit, is_intact).await?;
    let expected = Registration::encode_lost_cache_location(config.cache_location);
    Ok(matches!(download, Download::Intact(object) if object.bytes == expected))
}

/// Adds the view to `saved_nodes`, which the disk holds, and saves the result if it differs.
pub(crate) async fn save_known_nodes(
    membership: &Membership,
    directory: &CacheDirectory,
    saved_nodes: &mut KnownNodes,
) {
    // Without the registration, `node forget` cannot exceed a generation from a fast clock.
    let now_ms = membership.node.env.get_unix_ms();
    let describe_peer = |peer: &Member| {
        (peer.state != NodeState::Forgotten).then_some(KnownNode {
            generation: peer.generation.min(now_ms),
            cache_location: if peer.has_abandoned_cache { 0 } else { peer.cache_location },
            process_id: peer.process_id,
            disk_id: peer.disk_id,
        })
    };
    let changed_peers = membership.list_peers(|peer| {
        let saved = saved_nodes.get(&peer.node_id).copied();
        saved != describe_peer(peer)
            && saved.is_none_or(|saved| saved.generation <= peer.generation)
    });
    if changed_peers.is_empty() {
        return;
    }
    let mut known_nodes = saved_nodes.clone();
    for peer in changed_peers {
        match describe_peer(&peer) {
            Some(known) => known_nodes.insert(peer.node_id.clone(), known),
            None => known_nodes.remove(&peer.node_id),
        };
    }
    let lines = known_nodes.iter().map(|(node_id, known)| {
        let KnownNode { generation, cache_location, process_id, disk_id } = known;
        format!("{generation} {node_id} {cache_location} {process_id} {disk_id}\n")
    });
    let text = String::from_iter(lines);
    match directory.write_state(&get_state_name(&membership.node.engine), text.as_bytes()).await {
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
