//! The operator commands' check that nodes are stopped.
//!
//! An operator's machine may reach only the store, and a node may reach only the network. So a node is
//! asked both ways: by a ping, and by a challenge in its registration, which it polls.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::{ClusterRecord, Manifest, NamedProcess};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Store;
use tokio::time::{Instant, sleep, timeout};

use super::exit_wait::{is_omitted, list_named_processes};
use super::lost_registry::{collect_from_heads, map_heads};
use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registration_lease::READ_VALIDITY;
use super::registry::{
    READ_CONCURRENCY, list_node_ids, parse_node_id, read_registration, update_registration,
};
use crate::error::ClusterError;
use crate::transport::{Body, Codec, MAX_DATAGRAM_BYTES, Message, Network, RegistrationDetails};

/// A node's answer to a challenge may take this many times as long as writing the challenge did.
const LATENCY_FACTOR: u32 = 4;

/// Fails unless every process of every node is known to have exited. That includes a node that a listing
/// or a head names, although its registration returns 404.
pub async fn ensure_no_node_runs(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
) -> Result<(), ClusterError> {
    // A process registers before a head names it, so the listings must follow.
    let heads = map_heads(store, cluster_record, list_unreleased_processes).await?;
    let has_unusable_head =
        heads.contains(&None) && !is_bug_planted("stop_check_skips_unusable_head");
    let named_processes = Vec::from_iter(heads.into_iter().flatten().flatten());
    let mut checked =
        ensure_nodes_stopped(env, store, cluster_record, network, list_node_ids(store).await?)
            .await?;
    // A node may have registered meanwhile, and one listing can omit a name.
    let mut node_ids = list_node_ids(store).await?;
    node_ids.retain(|node_id| !checked.contains_key(node_id));
    checked.extend(ensure_nodes_stopped(env, store, cluster_record, network, node_ids).await?);
    for node_id in named_processes.iter().filter_map(|process| parse_node_id(&process.node_id)) {
        checked.entry(node_id).or_insert(Registration::Missing);
    }
    checked.retain(|_, registration| {
        !have_all_processes_exited(network, registration)
            || named_processes.iter().any(|process| is_omitted(registration, process))
            || (has_unusable_head && is_rebuilt(registration))
    });
    match checked.is_empty() {
        true => Ok(()),
        false => Err(ClusterError::NodesMayRun(checked.into_keys().collect())),
    }
}

/// Returns the processes that the usable heads name, unless they are released.
pub(super) async fn list_serving_processes(
    store: &Store,
    cluster_record: &ClusterRecord,
) -> Result<Vec<NamedProcess>, ClusterError> {
    collect_from_heads(store, cluster_record, list_unreleased_processes).await
}

fn list_unreleased_processes(manifest: &Manifest) -> Vec<NamedProcess> {
    if manifest.is_released { Vec::new() } else { list_named_processes(manifest) }
}

fn is_rebuilt(registration: &Registration) -> bool {
    matches!(registration, Registration::Intact(member, details)
        if member.state != NodeState::Forgotten && details.is_rebuilt)
}

fn have_all_processes_exited(network: &dyn Network, registration: &Registration) -> bool {
    let Registration::Intact(member, details) = registration else { return false };
    member.state == NodeState::Forgotten
        || (has_process_exited(network, member, details) && !details.may_predecessor_run())
}

/// Returns whether the registered process has recorded its stop, or has closed its socket on this machine.
pub(super) fn has_process_exited(
    network: &dyn Network,
    member: &Member,
    details: &RegistrationDetails,
) -> bool {
    let is_socket_closed = |id| network.identify_unused_address(member.peer_address) == Some(id);
    member.is_terminated() || details.socket_id.is_some_and(is_socket_closed)
}

/// Fails if one of `node_ids` answers. Otherwise returns their registrations.
pub(super) async fn ensure_nodes_stopped(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_ids: Vec<String>,
) -> Result<BTreeMap<String, Registration>, ClusterError> {
    let challenge_node = |node_id: String| async move {
        if let Some(member) = read_registration(store, &node_id).await?.get_member() {
            ensure_no_ping_reply(env, cluster_record, network, member).await?;
        }
        let (start_time, challenge) = (Instant::now(), env.next_u64().max(1));
        let decide = |registration: &Registration| Ok(add_challenge(registration, challenge));
        let stored = update_registration(env, store, &node_id, decide).await?;
        Ok::<_, ClusterError>((node_id, stored.content, start_time.elapsed()))
    };
    let mut challenges = stream::iter(node_ids).map(challenge_node).buffered(READ_CONCURRENCY);
    let (mut registrations, mut answer_time) = (BTreeMap::new(), Duration::ZERO);
    while let Some((node_id, registration, latency)) = challenges.try_next().await? {
        if registration != Registration::Missing
            && !registration.get_member().is_some_and(Member::is_terminated)
        {
            answer_time = answer_time.max(get_answer_timeout(latency));
        }
        registrations.insert(node_id, registration);
    }
    sleep(answer_time).await;
    let check_node = |(node_id, challenged): (String, Registration)| async move {
        ensure_unchanged(&node_id, &challenged, &read_registration(store, &node_id).await?)
    };
    stream::iter(registrations.clone())
        .map(Ok)
        .try_for_each_concurrent(READ_CONCURRENCY, check_node)
        .await?;
    Ok(registrations)
}

/// Returns how long a running node may need to answer a challenge whose upload took `latency`.
pub(super) fn get_answer_timeout(latency: Duration) -> Duration {
    READ_VALIDITY + latency * LATENCY_FACTOR
}

/// Returns a registration that a running node rewrites.
pub(super) fn add_challenge(registration: &Registration, challenge: u64) -> Registration {
    match registration {
        Registration::Intact(member, details)
            if !member.is_terminated() && !details.has_open_challenge() =>
        {
            let details =
                RegistrationDetails { challenge, is_challenge_answered: false, ..details.clone() };
            Registration::Intact(member.clone(), details)
        }
        Registration::Unreadable => Registration::Damaged,
        _ => registration.clone(),
    }
}

fn ensure_unchanged(
    node_id: &str,
    challenged: &Registration,
    latest: &Registration,
) -> Result<(), ClusterError> {
    match latest {
        _ if latest == challenged => Ok(()),
        Registration::Intact(member, _) if member.is_terminated() => Ok(()),
        Registration::Intact(member, _) => Err(create_running_error(member)),
        _ => Err(create_changed_error(node_id)),
    }
}

pub(super) fn create_changed_error(node_id: &str) -> ClusterError {
    ClusterError::Registration {
        node_id: node_id.into(),
        reason: "it changed during the check that the node is stopped; repeat the command".into(),
    }
}

pub(super) fn create_running_error(member: &Member) -> ClusterError {
    ClusterError::NodeIsRunning { node_id: member.node_id.clone(), address: member.address.clone() }
}

/// Fails if the registered process of `member` answers a ping.
pub(super) async fn ensure_no_ping_reply(
    env: &Env,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    member: &Member,
) -> Result<(), ClusterError> {
    if member.is_terminated() {
        return Ok(());
    }
    let socket = network.open_socket().map_err(|error| ClusterError::Socket(error.to_string()))?;
    let codec = Codec::new(cluster_record);
    let ping = Message {
        stream: env.next_u64(),
        number: 1,
        recipient_process: member.process_id,
        body: Some(Body::Ping(())),
        ..Message::default()
    };
    // The key is missing only if the process started after `cluster_record` was read.
    let datagram =
        codec.encode(member.message_version, &ping).ok_or_else(|| create_running_error(member))?;
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    for _ in 0..3 {
        socket.send(member.peer_address, &datagram);
        let receive = poll_fn(|context| socket.poll_receive(context, &mut buffer));
        if let Ok((length, _)) = timeout(Duration::from_millis(100), receive).await
            && let Ok((_, reply)) = codec.decode(&buffer[..length])
            && (reply.stream, reply.sender) == (ping.stream, member.key)
        {
            return Err(create_running_error(member));
        }
    }
    Ok(())
}
