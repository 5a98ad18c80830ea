//! Registrations in the store: one object, `nodes/<id>`, for each node ID. They bind an ID to one
//! process and its address, let nodes find each other, and record clean shutdowns and `node forget`.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tierkv_format::FeatureSet;
use tierkv_format::envelope::Envelope;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{
    Condition, Download, ETag, ListedName, Object, Priority, PutOutcome, Store, StoreError,
};
use tokio::time::{Instant, sleep};

use crate::cluster::ClusterContext;
use crate::config::{ClusterConfig, validate_name};
use crate::error::ClusterError;
use crate::member::{Member, NodeState, hash_node_id};
use crate::message::Codec;
use crate::node::Node;
use crate::registration::Registration;
use crate::{gossip, liveness};

const PREFIX: &str = "nodes/";
const WRITE_ATTEMPT_LIMIT: u32 = 12;
/// A node reads this many registrations, and tries to learn the others from those nodes.
const SEED_COUNT: usize = 16;
/// A seed answers only after it has read the new node's registration.
const UNPRODUCTIVE_SYNC_LIMIT: usize = 6;
pub(crate) const READ_CONCURRENCY: usize = 32;

#[derive(Clone)]
pub(crate) struct StoredRegistration {
    pub content: Registration,
    /// `None` if the object is missing.
    pub etag: Option<ETag>,
}

pub(crate) fn get_registration_key(node_id: &str) -> String {
    format!("{PREFIX}{node_id}")
}

pub(crate) async fn read_registration(
    store: &Store,
    node_id: &str,
) -> Result<Registration, ClusterError> {
    Ok(read_stored_registration(store, node_id).await?.content)
}

pub(crate) async fn read_stored_registration(
    store: &Store,
    node_id: &str,
) -> Result<StoredRegistration, ClusterError> {
    let is_stored_content = |object: &Object| {
        Envelope::is_intact(&object.bytes)
            || object.is_etag_md5()
            || is_bug_planted("unproven_registration_damage")
    };
    let key = get_registration_key(node_id);
    let mut download = store.get_verified_object(&key, Priority::Commit, is_stored_content).await?;
    if matches!(download, Download::Invalid(_)) {
        // Where an ETag is no MD5, further requests can still prove that the upload was damaged.
        download = store.get_uploaded_object(&key, Priority::Commit, Envelope::is_intact).await?;
    }
    let (content, etag) = match download {
        Download::NotFound => (Registration::Missing, None),
        Download::Invalid(object) => (Registration::Unreadable, Some(object.etag)),
        Download::Intact(object) => {
            let content = Registration::from_bytes(node_id, &object.bytes)
                .map_err(|reason| ClusterError::Registration { node_id: node_id.into(), reason })?;
            (content, Some(object.etag))
        }
    };
    Ok(StoredRegistration { content, etag })
}

/// A starting node retries after this error.
fn create_transient_error(node_id: &str, cause: impl Into<String>) -> ClusterError {
    StoreError::Unavailable { key: get_registration_key(node_id), cause: cause.into() }.into()
}

pub(crate) fn create_unreadable_error(node_id: &str) -> ClusterError {
    create_transient_error(
        node_id,
        "its downloads fail their checksum; if that persists, run `tierkv node forget`",
    )
}

/// Replaces a registration with the result of `decide`. `own_etag` is the ETag of an object that the
/// caller knows to be its own, and may therefore replace without reading it.
pub(crate) async fn update_registration(
    env: &Env,
    store: &Store,
    node_id: &str,
    mut own_etag: Option<ETag>,
    decide: impl Fn(&Registration) -> Result<Registration, ClusterError>,
) -> Result<StoredRegistration, ClusterError> {
    let mut uploads = Vec::new();
    let mut replaced_content = Registration::Damaged;
    let mut last_error = None;
    for attempt in 0..WRITE_ATTEMPT_LIMIT {
        sleep(env.apply_jitter(Duration::from_millis(50) * attempt)).await;
        let stored = match read_stored_registration(store, node_id).await {
            // If an upload was torn, only this call still knows what it replaced.
            Err(error @ ClusterError::Store(_)) if !uploads.is_empty() => {
                last_error = Some(error);
                continue;
            }
            result => result?,
        };
        if stored.content.get_member().is_some() && uploads.contains(&stored.content) {
            return Ok(stored);
        }
        let current = match &stored.content {
            Registration::Damaged => replaced_content.clone(),
            Registration::Unreadable if stored.etag == own_etag => replaced_content.clone(),
            content => content.clone(),
        };
        let content = decide(&current)?;
        if content == stored.content {
            return Ok(stored);
        }
        let condition = stored.etag.map_or(Condition::IfAbsent, Condition::IfMatch);
        match store.put_once(&get_registration_key(node_id), content.to_bytes(), condition).await {
            PutOutcome::Stored { etag, is_proven: true } => {
                return Ok(StoredRegistration { content, etag: Some(etag) });
            }
            PutOutcome::Stored { etag, .. } => own_etag = Some(etag),
            PutOutcome::Unknown(error) => last_error = Some(error.into()),
            PutOutcome::Rejected => continue,
        }
        replaced_content = current;
        uploads.push(content);
    }
    let cause = format!("{WRITE_ATTEMPT_LIMIT} uploads were damaged or rejected");
    Err(last_error.unwrap_or_else(|| create_transient_error(node_id, cause)))
}

pub(crate) struct NewRegistration {
    pub member: Member,
    pub stored: StoredRegistration,
    /// No later process had registered at this time.
    pub start_time: Instant,
    /// The node ID was registered before.
    pub is_restart: bool,
}

/// Registers this process, unless its node ID belongs to another node.
pub(crate) async fn register(
    context: &ClusterContext,
    config: &ClusterConfig,
) -> Result<NewRegistration, ClusterError> {
    let ClusterContext { engine, network, directory } = context;
    let (env, store, record) = (engine.get_env(), engine.get_store(), engine.get_cluster_record());
    let node_id = &config.node_id;
    let find_other_process = |registration: &Registration| {
        registration.get_member().filter(|old| old.peer_address != config.peer_address).cloned()
    };
    let previous = read_registration(store, node_id).await?;
    let pinged = find_other_process(&previous);
    if let Some(old) = &pinged {
        liveness::ensure_no_ping_reply(env, record, &**network, old).await?;
    }
    let cache_location = if directory.is_usable() { config.cache_location } else { 0 };
    let cache_id = if cache_location == 0 { 0 } else { directory.load_persistent_id(env).await };
    let member = Member {
        key: hash_node_id(node_id),
        node_id: node_id.clone(),
        zone: config.zone.clone(),
        address: config.address.clone(),
        peer_address: config.peer_address,
        process_id: env.next_u64().max(1),
        disk_id: directory.get_disk_id(),
        joined_ms: env.get_unix_ms(),
        // The wall clock keeps generations increasing when a registration was lost.
        generation: env.get_unix_ms(),
        incarnation: 0,
        state: NodeState::Active,
        is_failed: false,
        cache_location,
        has_abandoned_cache: false,
        supported_features: FeatureSet::SUPPORTED,
        message_version: Codec::new(record).get_latest_version(),
    };
    let decide = |registration: &Registration| match registration {
        Registration::Unreadable => Err(create_unreadable_error(node_id)),
        Registration::Intact(old, _) if !old.is_terminated() && old.address != member.address => {
            Err(ClusterError::DuplicateNodeId {
                node_id: node_id.clone(),
                address: old.address.clone(),
            })
        }
        _ if find_other_process(registration).is_some_and(|old| Some(old) != pinged) => {
            Err(create_transient_error(node_id, "it changed while this node registered"))
        }
        _ => {
            Ok(registration.create_successor(member.clone(), cache_id, config.cache_location != 0))
        }
    };
    let start_time = Instant::now();
    let stored = update_registration(env, store, node_id, None, decide).await?;
    let member = stored.content.get_member().expect("`decide` returns a member").clone();
    Ok(NewRegistration {
        member,
        stored,
        start_time,
        is_restart: previous != Registration::Missing,
    })
}

/// Reads the registration of `node_id`, admits its process (V4), and adds it to the view.
pub(crate) async fn refresh_registration(node: &Node, node_id: &str) -> Option<Registration> {
    let registration = read_registration(&node.store, node_id).await.ok()?;
    if let Some(member) = registration.get_member() {
        if member.key != node.key {
            node.admission.lock().admit_process(member);
        }
        // Running nodes announce themselves. Nobody else announces `node forget`.
        let was_known = node.get_member(member.key).is_some();
        if gossip::merge_member(node, member.clone()) && was_known && member.is_terminated() {
            gossip::announce_member(node, member);
        }
    }
    Some(registration)
}

/// Is [`refresh_registration`], and returns the member if the registration is intact.
pub(crate) async fn refresh_member(node: &Node, node_id: &str) -> Option<Member> {
    refresh_registration(node, node_id).await?.get_member().cloned()
}

/// Returns the registered node IDs, once repeated listings agree on them.
pub(crate) async fn list_node_ids(store: &Store) -> Result<Vec<String>, StoreError> {
    let parse_name =
        |name: &str| parse_node_id(name).map_or(ListedName::Malformed, ListedName::Selected);
    Ok(store.list_confirmed(PREFIX, Priority::Commit, parse_name).await?.into_iter().collect())
}

fn parse_node_id(name: &str) -> Option<String> {
    validate_name("node_id", name).is_ok().then(|| name.into())
}

/// Adds all registered nodes to the view, and returns the IDs whose registrations are unreadable.
pub(crate) async fn discover_members(node: &Arc<Node>) -> Result<Vec<String>, ClusterError> {
    Ok(add_members(node, list_node_ids(&node.store).await?).await)
}

/// Adds the nodes of one listing to the view. Repeated listings would not agree while many nodes start.
pub(crate) async fn add_listed_members(node: &Arc<Node>) -> Result<(), ClusterError> {
    let entries = node.store.list_all(PREFIX, Priority::Commit).await?;
    let node_ids =
        entries.iter().filter_map(|entry| parse_node_id(entry.key.strip_prefix(PREFIX)?)).collect();
    add_members(node, node_ids).await;
    Ok(())
}

/// Returns those of `node_ids` that it could not add to the view.
async fn add_members(node: &Arc<Node>, mut node_ids: Vec<String>) -> Vec<String> {
    let retain_unknown = |node_ids: &mut Vec<String>| {
        node_ids.retain(|node_id| node.get_member(hash_node_id(node_id)).is_none());
    };
    retain_unknown(&mut node_ids);
    if node_ids.len() > SEED_COUNT {
        refresh_members(node, node.sample(node_ids.clone(), SEED_COUNT)).await;
        let mut unproductive_count = 0;
        while !node_ids.is_empty() && unproductive_count < UNPRODUCTIVE_SYNC_LIMIT {
            let unknown_count = node_ids.len();
            gossip::sync_with_random_peer(node);
            sleep(gossip::CATCH_UP_INTERVAL).await;
            retain_unknown(&mut node_ids);
            unproductive_count += usize::from(node_ids.len() == unknown_count);
        }
    }
    refresh_members(node, node_ids.clone()).await;
    retain_unknown(&mut node_ids);
    node_ids
}

async fn refresh_members(node: &Node, node_ids: Vec<String>) {
    let refresh = |node_id: String| async move { drop(refresh_member(node, &node_id).await) };
    futures::stream::iter(node_ids).for_each_concurrent(READ_CONCURRENCY, refresh).await;
}
