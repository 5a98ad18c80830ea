//! Registrations in the store: one object, `nodes/<id>`, for each node ID. They bind an ID to its
//! address, let nodes find each other, and record clean shutdowns and `node forget`.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tierkv_format::envelope::Envelope;
use tierkv_format::{ClusterRecord, FeatureSet};
use tierkv_runtime::Env;
use tierkv_store::{Condition, ETag, Priority, PutOutcome, Store, StoreError};
use tokio::time::{sleep, timeout};

use crate::cluster::ClusterContext;
use crate::config::{ClusterConfig, validate_name};
use crate::error::ClusterError;
use crate::gossip;
use crate::member::{Member, NodeState, hash_node_id};
use crate::message::{Body, Codec, MAX_DATAGRAM_BYTES, Message};
use crate::network::Network;
use crate::node::Node;

const PREFIX: &str = "nodes/";
const REGISTRATION: Envelope = Envelope { name: "node registration", magic: *b"TKVN", version: 1 };
const WRITE_ATTEMPT_LIMIT: u32 = 12;
/// A node reads this many registrations, and tries to learn the others from those nodes.
const SEED_COUNT: usize = 16;
const READ_CONCURRENCY: usize = 32;

pub(crate) enum Registration {
    Missing,
    /// A torn upload, or corrupted in the store.
    Damaged(ETag),
    Intact(Member, ETag),
}

pub(crate) fn get_registration_key(node_id: &str) -> String {
    format!("{PREFIX}{node_id}")
}

pub(crate) async fn read_registration(
    store: &Store,
    node_id: &str,
) -> Result<Registration, ClusterError> {
    let create_error =
        |reason: String| ClusterError::Registration { node_id: node_id.into(), reason };
    let mut previous_bytes = None;
    for _ in 0..6 {
        let object = match store.get_object(&get_registration_key(node_id), Priority::Commit).await
        {
            Err(StoreError::NotFound { .. }) => return Ok(Registration::Missing),
            result => result?,
        };
        if Envelope::is_intact(&object.bytes) {
            let record = REGISTRATION
                .decode(&object.bytes)
                .map_err(|error| create_error(error.to_string()))?;
            return match Member::from_record(record).filter(|member| member.node_id == node_id) {
                Some(member) => Ok(Registration::Intact(member, object.etag)),
                None => Err(create_error("it has an invalid field".into())),
            };
        }
        // Downloads can be damaged too, but rarely twice in the same way.
        if object.is_etag_md5() || previous_bytes.as_ref() == Some(&object.bytes) {
            return Ok(Registration::Damaged(object.etag));
        }
        previous_bytes = Some(object.bytes);
    }
    Err(create_transient_error(node_id, "every download was damaged".into()))
}

/// Damage in transit says nothing about the stored registration, so a starting node retries.
fn create_transient_error(node_id: &str, cause: String) -> ClusterError {
    StoreError::Unavailable { key: get_registration_key(node_id), cause }.into()
}

/// Replaces a registration with the result of `decide`, under a higher generation.
async fn write_registration(
    env: &Env,
    store: &Store,
    node_id: &str,
    decide: impl Fn(&Registration) -> Result<Member, ClusterError>,
) -> Result<Member, ClusterError> {
    let mut sent_records = Vec::new();
    let mut last_error = None;
    for attempt in 0..WRITE_ATTEMPT_LIMIT {
        sleep(env.apply_jitter(Duration::from_millis(50) * attempt)).await;
        let registration = read_registration(store, node_id).await?;
        let (condition, old_generation) = match &registration {
            Registration::Intact(stored, _) if sent_records.contains(stored) => {
                return Ok(stored.clone());
            }
            Registration::Intact(stored, etag) => {
                (Condition::IfMatch(etag.clone()), stored.generation)
            }
            Registration::Damaged(etag) => (Condition::IfMatch(etag.clone()), 0),
            Registration::Missing => (Condition::IfAbsent, 0),
        };
        let mut member = Member { incarnation: 0, is_failed: false, ..decide(&registration)? };
        // The wall clock keeps generations increasing when a registration was lost.
        member.generation = (old_generation.max(member.generation) + 1).max(env.get_unix_ms());
        let bytes = REGISTRATION.encode(&member.to_record());
        match store.put_once(&get_registration_key(node_id), bytes, condition).await {
            PutOutcome::Stored { is_proven: true, .. } => return Ok(member),
            PutOutcome::Unknown(error) => last_error = Some(error.into()),
            PutOutcome::Stored { .. } | PutOutcome::Rejected => {}
        }
        sent_records.push(member);
    }
    let cause = format!("{WRITE_ATTEMPT_LIMIT} uploads were damaged or rejected");
    Err(last_error.unwrap_or_else(|| create_transient_error(node_id, cause)))
}

/// Registers this process, unless its node ID belongs to another node. Also returns whether the ID
/// was registered before.
pub(crate) async fn register(
    context: &ClusterContext,
    config: &ClusterConfig,
) -> Result<(Member, bool), ClusterError> {
    let ClusterContext { engine, network, directory } = context;
    let (env, store) = (engine.get_env(), engine.get_store());
    let node_id = config.node_id.clone();
    let previous = read_registration(store, &node_id).await?;
    if let Registration::Intact(old, _) = &previous
        && old.peer_address != config.peer_address
    {
        ensure_not_running(env, engine.get_cluster_record(), &**network, old).await?;
    }
    let member = Member {
        key: hash_node_id(&node_id),
        node_id: node_id.clone(),
        zone: config.zone.clone(),
        address: config.address.clone(),
        peer_address: config.peer_address,
        process_id: env.next_u64(),
        disk_id: directory.get_disk_id(),
        joined_ms: env.get_unix_ms(),
        generation: 0,
        incarnation: 0,
        state: NodeState::Active,
        is_failed: false,
        cache_location: if directory.is_usable() { config.cache_location } else { 0 },
        has_abandoned_cache: false,
        supported_features: FeatureSet::SUPPORTED,
    };
    let decide = |registration: &Registration| match registration {
        Registration::Intact(old, _) if !old.is_terminated() && old.address != member.address => {
            Err(ClusterError::DuplicateNodeId {
                node_id: node_id.clone(),
                address: old.address.clone(),
            })
        }
        Registration::Intact(old, _) => Ok(continue_registration(old, member.clone())),
        Registration::Missing | Registration::Damaged(_) => Ok(member.clone()),
    };
    let member = write_registration(env, store, &node_id, decide).await?;
    Ok((member, !matches!(previous, Registration::Missing)))
}

/// Returns `member` with what it inherits from the node's previous registration.
fn continue_registration(old: &Member, mut member: Member) -> Member {
    member.joined_ms = old.joined_ms;
    if old.state != NodeState::Forgotten {
        if member.cache_location == 0 {
            member.cache_location = old.cache_location;
        }
        member.has_abandoned_cache =
            old.has_abandoned_cache || ![0, member.cache_location].contains(&old.cache_location);
    }
    member
}

/// Returns an error unless `registration` belongs to this process, or is lost.
pub(crate) fn check_registration(
    node: &Node,
    registration: &Registration,
) -> Result<(), ClusterError> {
    match registration {
        Registration::Intact(stored, _) if stored.state == NodeState::Forgotten => {
            Err(ClusterError::Forgotten(stored.node_id.clone()))
        }
        Registration::Intact(stored, _) if stored.process_id != node.process_id => {
            Err(ClusterError::Superseded(stored.node_id.clone()))
        }
        _ => Ok(()),
    }
}

/// Writes this process's registration again, with `state` and above `generation`, and announces it.
pub(crate) async fn renew_registration(
    node: &Node,
    state: NodeState,
    generation: u64,
) -> Result<(), ClusterError> {
    let local = node.get_local_member();
    let decide = |registration: &Registration| {
        check_registration(node, registration)?;
        Ok(Member { state, generation: generation.max(local.generation), ..Member::clone(&local) })
    };
    let stored = write_registration(&node.env, &node.store, &local.node_id, decide).await?;
    let member = gossip::change_local_member(node, |member| {
        member.generation = stored.generation;
        if stored.is_terminated() {
            member.state = state;
        }
    });
    gossip::announce_member(node, &member);
    Ok(())
}

/// Reads the registration of `node_id` into the view, and returns it if it is intact.
pub(crate) async fn refresh_member(node: &Node, node_id: &str) -> Option<Member> {
    let Ok(Registration::Intact(member, _)) = read_registration(&node.store, node_id).await else {
        return None;
    };
    // Running nodes announce themselves. Nobody else announces `node forget`.
    let was_known = node.get_member(member.key).is_some();
    if gossip::merge_member(node, member.clone()) && was_known && member.is_terminated() {
        gossip::announce_member(node, &member);
    }
    Some(member)
}

pub(crate) async fn list_node_ids(store: &Store) -> Result<Vec<String>, StoreError> {
    let entries = store.list_all(PREFIX, Priority::Commit).await?;
    let node_ids = entries.iter().filter_map(|entry| entry.key.strip_prefix(PREFIX));
    Ok(node_ids
        .filter(|node_id| validate_name("node_id", node_id).is_ok())
        .map(Into::into)
        .collect())
}

/// Adds all registered nodes to the view, and returns the IDs whose registrations are unreadable.
pub(crate) async fn discover_members(node: &Arc<Node>) -> Result<Vec<String>, ClusterError> {
    let mut node_ids = list_node_ids(&node.store).await?;
    let retain_unknown = |node_ids: &mut Vec<String>| {
        node_ids.retain(|node_id| node.get_member(hash_node_id(node_id)).is_none());
    };
    retain_unknown(&mut node_ids);
    if node_ids.len() > SEED_COUNT {
        refresh_members(node, node.sample(node_ids.clone(), SEED_COUNT)).await;
        let mut unproductive_count = 0;
        while !node_ids.is_empty() && unproductive_count < 3 {
            let unknown_count = node_ids.len();
            gossip::sync_with_random_peer(node);
            sleep(gossip::CATCH_UP_INTERVAL).await;
            retain_unknown(&mut node_ids);
            unproductive_count += usize::from(node_ids.len() == unknown_count);
        }
    }
    refresh_members(node, node_ids.clone()).await;
    retain_unknown(&mut node_ids);
    Ok(node_ids)
}

async fn refresh_members(node: &Node, node_ids: Vec<String>) {
    let refresh = |node_id: String| async move { drop(refresh_member(node, &node_id).await) };
    futures::stream::iter(node_ids).for_each_concurrent(READ_CONCURRENCY, refresh).await;
}

/// Records that the node `node_id` is certainly dead and that its disk is gone. Takeovers and
/// erasures then no longer wait for it. Refuses a node that answers through `network`.
///
/// If the node is only paused or cut off, it can serve stale reads when it continues.
pub async fn forget_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
) -> Result<(), ClusterError> {
    validate_name("node_id", node_id)?;
    let checked_member = match read_registration(store, node_id).await? {
        Registration::Missing => return Err(ClusterError::UnknownNode(node_id.into())),
        Registration::Intact(member, _) if member.state == NodeState::Forgotten => return Ok(()),
        Registration::Intact(member, _) => {
            ensure_not_running(env, cluster_record, network, &member).await?;
            member
        }
        Registration::Damaged(_) => Member {
            key: hash_node_id(node_id),
            node_id: node_id.into(),
            zone: String::new(),
            address: String::new(),
            peer_address: SocketAddr::from(([127, 0, 0, 1], 0)),
            process_id: 0,
            disk_id: 0,
            joined_ms: env.get_unix_ms(),
            generation: 0,
            incarnation: 0,
            state: NodeState::Forgotten,
            is_failed: false,
            cache_location: 0,
            has_abandoned_cache: false,
            supported_features: FeatureSet::SUPPORTED,
        },
    };
    let decide = |registration: &Registration| match registration {
        Registration::Intact(member, _) if member.process_id != checked_member.process_id => {
            Err(ClusterError::NodeIsRunning {
                node_id: node_id.into(),
                address: member.address.clone(),
            })
        }
        _ => Ok(Member { state: NodeState::Forgotten, ..checked_member.clone() }),
    };
    write_registration(env, store, node_id, decide).await.map(drop)
}

/// Fails if any registered node answers through `network`. A paused node is not detected.
pub async fn ensure_no_node_runs(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
) -> Result<(), ClusterError> {
    let check_node = |node_id: String| async move {
        match read_registration(store, &node_id).await? {
            Registration::Intact(member, _) => {
                ensure_not_running(env, cluster_record, network, &member).await
            }
            Registration::Missing | Registration::Damaged(_) => Ok(()),
        }
    };
    let node_ids = futures::stream::iter(list_node_ids(store).await?);
    node_ids.map(Ok).try_for_each_concurrent(READ_CONCURRENCY, check_node).await
}

/// Fails if the registered process of `member` answers a ping.
async fn ensure_not_running(
    env: &Env,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    member: &Member,
) -> Result<(), ClusterError> {
    if member.is_terminated() {
        return Ok(());
    }
    let socket = network.open_socket().map_err(|error| ClusterError::Socket(error.to_string()))?;
    let codec = Codec::new(&cluster_record.secret);
    let ping = Message { sender: 0, stream: env.next_u64(), number: 1, body: Some(Body::Ping(())) };
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    for _ in 0..3 {
        socket.send(member.peer_address, &codec.encode(&ping));
        let receive = poll_fn(|context| socket.poll_receive(context, &mut buffer));
        if let Ok((length, _)) = timeout(Duration::from_millis(100), receive).await
            && let Ok(reply) = codec.decode(&buffer[..length])
            && (reply.stream, reply.sender) == (ping.stream, member.key)
        {
            let (node_id, address) = (member.node_id.clone(), member.address.clone());
            return Err(ClusterError::NodeIsRunning { node_id, address });
        }
    }
    Ok(())
}
