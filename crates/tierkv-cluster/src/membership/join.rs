//! Registers a starting process, unless its node ID belongs to another node.

use tierkv_cache::CacheDirectory;
use tierkv_engine::Engine;
use tierkv_format::{Feature, FeatureSet};
use tokio::time::Instant;

use super::exited_processes::{load_exited_processes, save_exited_processes};
use super::known_nodes::is_only_known_cache;
use super::lost_registry::{DirectoryHistory, detect_unregistered_caches};
use super::member::{Member, NodeState};
use super::other_bucket::hash_location;
use super::registration::Registration;
use super::registry::{
    StoredRegistration, Writer, create_transient_error, create_unreadable_error, read_registration,
    update_stored_registration,
};
use super::stop_check::ensure_no_ping_reply;
use crate::config::ClusterConfig;
use crate::error::ClusterError;
use crate::hash::hash_node_id;
use crate::transport::{Codec, Network, RegistrationDetails};

pub(crate) struct NewRegistration {
    pub member: Member,
    pub stored: StoredRegistration,
    /// No later process had registered at this time of the boot clock.
    pub start_time: Instant,
    /// The node ID was registered before, or may have been.
    pub is_restart: bool,
    /// Its previous process did not record a stop.
    pub is_after_crash: bool,
}

pub(crate) async fn register_process(
    engine: &Engine,
    network: &dyn Network,
    directory: &CacheDirectory,
    history: DirectoryHistory,
    config: &ClusterConfig,
) -> Result<NewRegistration, ClusterError> {
    let (env, store, record) = (engine.get_env(), engine.get_store(), engine.get_cluster_record());
    let node_id = &config.node_id;
    let find_other_process = |registration: &Registration| {
        registration.get_member().filter(|old| old.peer_address != config.peer_address).cloned()
    };
    super::shard_address::check_shard_addresses(store, config).await?;
    let previous = read_registration(store, node_id).await?;
    let pinged = find_other_process(&previous);
    if let Some(old) = &pinged {
        ensure_no_ping_reply(env, record, network, old).await?;
    }
    let cache_location = config.cache_location;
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
        // A time keeps generations increasing when a registration was lost. The later of two clocks
        // keeps one slow clock from making this process seem older to `has_served_other_bucket`.
        generation: env.get_unix_ms().max(store.get_clock_sample().map_or(0, |date| date.unix_ms)),
        incarnation: 0,
        state: NodeState::Active,
        is_failed: false,
        is_entry_only: config.entry_only,
        cache_location,
        has_abandoned_cache: history.is_new
            && previous.has_unidentified_cache(directory.get_disk_id()),
        supported_features: FeatureSet::SUPPORTED,
        message_version: Codec::new(record).get_latest_version(),
    };
    let details = RegistrationDetails {
        cache_id,
        socket_id: network.get_socket_id(),
        ledger_key_fingerprint: record.ledger_key_fingerprint,
        outage_read_limit_ms: Some(config.outage_read_limit.as_millis() as u64),
        location_hash: match engine.get_features().contains(Feature::BucketHistory) {
            true => hash_location(store),
            false => 0,
        },
        ..Default::default()
    };
    let exited_process_ids = load_exited_processes(directory).await;
    let has_unregistered_cache =
        detect_unregistered_caches(engine, directory, config, &previous, history).await?;
    // A peer can replace a missing registration at any moment.
    let has_no_former_cache = match previous {
        Registration::Missing => !history.is_new,
        Registration::Damaged => is_only_known_cache(engine, directory, config).await?,
        _ => false,
    };
    let create_successor = |registration: &Registration| {
        let mut successor = registration
            .create_successor(
                member.clone(),
                details.clone(),
                cache_location != 0 && !has_no_former_cache,
            )
            .with_exited_predecessors(&exited_process_ids);
        if let Registration::Intact(member, details) = &mut successor {
            member.has_abandoned_cache |= has_unregistered_cache;
            details.has_unregistered_cache |= has_unregistered_cache;
            if has_unregistered_cache && *registration == Registration::Missing {
                details.mark_rebuilt();
            }
        }
        successor
    };
    // A torn upload destroys `previous`, from which these exits follow.
    save_exited_processes(directory, create_successor(&previous).list_exited_predecessors()).await;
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
        _ => Ok(create_successor(registration)),
    };
    let start_time = env.get_boot_instant();
    let stored =
        update_stored_registration(env, store, node_id, Writer::Node(None), |current, _| {
            decide(current)
        })
        .await?;
    let member = stored.content.get_member().expect("`decide` returns a member").clone();
    // The first read can have got a wrong 404.
    let has_predecessor = matches!(&stored.content, Registration::Intact(member, details)
        if !details.predecessors.is_empty() || member.has_abandoned_cache);
    Ok(NewRegistration {
        member,
        stored,
        start_time,
        is_after_crash: previous.get_member().is_some_and(|member| !member.is_terminated()),
        is_restart: previous != Registration::Missing || has_predecessor || has_unregistered_cache,
    })
}
