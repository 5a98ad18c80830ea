//! Recognizes, before a process registers, that a restore has deleted `nodes/` or made it older.
//!
//! The lost registrations may have named cache directories that no node uses now. A process that cannot
//! exclude that registers with an abandoned cache, so that erasure waits for an operator's confirmation.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_cache::CacheDirectory;
use tierkv_engine::{Engine, EngineError, read_head};
use tierkv_format::{ClusterRecord, Manifest};
use tierkv_store::{Priority, Store};

use super::exited_processes::load_exited_processes;
use super::known_nodes::{load_known_nodes, replace_lost_registration};
use super::member::{Member, NodeState};
use super::other_bucket::names_process;
use super::registration::Registration;
use super::registry::{PREFIX, READ_CONCURRENCY, list_node_ids, parse_node_id, read_registration};
use crate::config::ClusterConfig;
use crate::error::ClusterError;

/// The epoch of a namespace that no node has served and no repair has changed is at most this.
/// That of a promoted backup is higher, but it is released without an owner.
const MAX_UNUSED_EPOCH: u64 = 1;

/// What a cache directory remembers of the processes that have used it.
#[derive(Clone, Copy)]
pub(crate) struct DirectoryHistory {
    /// It has no state of an earlier process of this cluster.
    pub is_new: bool,
    pub last_process_id: Option<u64>,
}

/// Replaces the lost registrations of the peers that `directory` or a manifest names. Returns whether
/// further cache directories may exist. `previous` is the stored registration of this node.
pub(super) async fn detect_unregistered_caches(
    engine: &Engine,
    directory: &CacheDirectory,
    config: &ClusterConfig,
    previous: &Registration,
    history: DirectoryHistory,
) -> Result<bool, ClusterError> {
    if config.cache_location == 0 {
        return Ok(false);
    }
    let is_registry_lost = !is_registered(previous) && is_registry_lost(engine, history).await?;
    let exited_process_ids = load_exited_processes(directory).await;
    let lacks_stop = |member: &Member| {
        !member.is_terminated() && exited_process_ids.contains(&member.process_id)
    };
    let is_previous_outdated =
        history.last_process_id.is_some_and(|id| !names_process(previous, id))
            || previous.get_member().is_some_and(lacks_stop);
    if !is_registry_lost && !is_previous_outdated {
        return Ok(false);
    }
    let has_unregistered_cache = check_known_peers(engine, directory, &config.node_id).await?;
    if is_registry_lost {
        let replace = |node_id: String| async move {
            let (env, store) = (engine.get_env(), engine.get_store());
            replace_lost_registration(env, store, &node_id, Default::default()).await.map(drop)
        };
        let mut node_ids = list_named_nodes(engine).await?;
        node_ids.remove(&config.node_id);
        stream::iter(node_ids).map(Ok).try_for_each_concurrent(READ_CONCURRENCY, replace).await?;
    }
    Ok(is_registry_lost || has_unregistered_cache)
}

/// Returns whether a node has written `registration`, and is not forgotten.
fn is_registered(registration: &Registration) -> bool {
    registration.get_member().is_some_and(|member| member.state != NodeState::Forgotten)
        && !registration.is_placeholder()
}

/// Returns whether the cluster has been in use, although no node is registered and the forgotten nodes
/// do not account for that use.
async fn is_registry_lost(
    engine: &Engine,
    history: DirectoryHistory,
) -> Result<bool, ClusterError> {
    let store = engine.get_store();
    // Repeated listings would not agree while many nodes start.
    let entries = store.list_all(PREFIX, Priority::Commit).await?;
    let node_ids =
        entries.iter().filter_map(|entry| parse_node_id(entry.key.strip_prefix(PREFIX)?));
    if read_forgotten_registrations(store, node_ids.collect()).await?.is_none() {
        return Ok(false);
    }
    let is_used = !history.is_new
        || match read_head(store, 0).await {
            Ok(head) => {
                head.manifest.owner.is_some()
                    || (head.manifest.epoch > MAX_UNUSED_EPOCH && !head.manifest.is_released)
            }
            Err(EngineError::Store(error)) => return Err(error.into()),
            Err(_) => true,
        };
    if !is_used {
        return Ok(false);
    }
    let named_node_ids = list_named_nodes(engine).await?;
    // An owner or witness may have registered since the first listing.
    let Some(forgotten) = read_forgotten_registrations(store, list_node_ids(store).await?).await?
    else {
        return Ok(false);
    };
    let is_unknown_process = |id| !forgotten.values().any(|record| names_process(record, id));
    Ok(forgotten.is_empty()
        || named_node_ids.iter().any(|node_id| !forgotten.contains_key(node_id))
        || history.last_process_id.is_some_and(is_unknown_process))
}

/// Returns the registrations of the forgotten nodes among `node_ids`, or `None` if another of them is
/// registered. A placeholder counts as neither.
async fn read_forgotten_registrations(
    store: &Store,
    node_ids: Vec<String>,
) -> Result<Option<BTreeMap<String, Registration>>, ClusterError> {
    let mut forgotten = BTreeMap::new();
    let mut reads = node_ids
        .into_iter()
        .map(|node_id| async move { (read_registration(store, &node_id).await, node_id) });
    // The first read usually decides, but a cluster can have many forgotten nodes.
    let first_result = stream::iter(reads.next()).buffered(1);
    let mut results = first_result.chain(stream::iter(reads).buffered(READ_CONCURRENCY));
    while let Some((result, node_id)) = results.next().await {
        let registration = match result {
            Err(ClusterError::Registration { .. }) => continue,
            result => result?,
        };
        if is_registered(&registration) {
            return Ok(None);
        }
        if registration.get_member().is_some() && !registration.is_placeholder() {
            forgotten.insert(node_id, registration);
        }
    }
    Ok(Some(forgotten))
}

/// Returns whether a peer has used a cache directory for which no registration makes erasure wait.
async fn check_known_peers(
    engine: &Engine,
    directory: &CacheDirectory,
    own_node_id: &str,
) -> Result<bool, ClusterError> {
    let mut known_nodes = load_known_nodes(engine, directory).await;
    known_nodes.remove(own_node_id);
    let checks = stream::iter(known_nodes).map(|(node_id, known)| async move {
        let (env, store) = (engine.get_env(), engine.get_store());
        let registration = replace_lost_registration(env, store, &node_id, known).await?;
        let Some(member) = registration.get_member() else { return Ok(false) };
        let has_other_directory = member.generation > known.generation
            && member.disk_id != known.disk_id
            && !names_process(&registration, known.process_id);
        Ok::<_, ClusterError>(
            member.state != NodeState::Forgotten
                && !member.has_abandoned_cache
                && (known.cache_location == 0 || has_other_directory),
        )
    });
    let results: Vec<bool> = checks.buffered(READ_CONCURRENCY).try_collect().await?;
    Ok(results.contains(&true))
}

/// Returns the owners and witnesses in the usable heads. The operator's confirmation covers all others.
async fn list_named_nodes(engine: &Engine) -> Result<BTreeSet<String>, ClusterError> {
    let list_nodes = |manifest: &Manifest| {
        let owner = manifest.owner.iter().map(|owner| &owner.node_id);
        owner.chain(&manifest.witnesses).filter_map(|name| parse_node_id(name)).collect()
    };
    let node_ids = collect_from_heads(engine.get_store(), engine.get_cluster_record(), list_nodes);
    Ok(node_ids.await?.into_iter().collect())
}

/// Concatenates the results of `select` for the usable heads.
pub(super) async fn collect_from_heads<T>(
    store: &Store,
    cluster_record: &ClusterRecord,
    select: fn(&Manifest) -> Vec<T>,
) -> Result<Vec<T>, ClusterError> {
    let results = map_heads(store, cluster_record, select).await?;
    Ok(results.into_iter().flatten().flatten().collect())
}

/// Returns the result of `select` for each namespace, or `None` if its head is unusable.
pub(super) async fn map_heads<T>(
    store: &Store,
    cluster_record: &ClusterRecord,
    select: fn(&Manifest) -> T,
) -> Result<Vec<Option<T>>, ClusterError> {
    let read_item = |namespace| async move {
        match read_head(store, namespace).await {
            Ok(head) => Ok(Some(select(&head.manifest))),
            Err(EngineError::Store(error)) => Err(error.into()),
            Err(_) => Ok(None),
        }
    };
    let namespaces = stream::iter(0..cluster_record.namespace_count);
    namespaces.map(read_item).buffered(READ_CONCURRENCY).try_collect().await
}
