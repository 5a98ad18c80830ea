//! Operator commands that change registrations, and their check that nodes are stopped.
//!
//! An operator's machine may reach only the store, and a node may reach only the network. So a node is
//! asked both ways: by a ping, and by a challenge in its registration, which it polls.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::ClusterRecord;
use tierkv_runtime::Env;
use tierkv_store::{Condition, PutOutcome, Store};
use tokio::time::{Instant, sleep, timeout};

use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registration_lease::READ_VALIDITY;
use super::registry::{
    READ_CONCURRENCY, StoredRegistration, clear_unusable_registration, create_transient_error,
    create_unreadable_error, get_registration_key, list_node_ids, read_registration,
    read_stored_registration, update_registration,
};
use crate::config::validate_name;
use crate::error::ClusterError;
use crate::transport::{
    Body, Codec, MAX_DATAGRAM_BYTES, MemberRecord, Message, MessageVersion, Network, Predecessor,
    RegistrationDetails,
};

/// A node's answer to a challenge may take this many times as long as writing the challenge did.
const LATENCY_FACTOR: u32 = 4;

/// Records that the node `node_id` is certainly dead and that its disks are gone. Takeovers and
/// erasures then no longer wait for it. Refuses a node that answers through `network` or `store`, and
/// one whose registration makes erasure wait for the directories of other nodes.
///
/// A node that is cut off from both can serve stale reads, if its witnesses are unreachable too.
pub async fn forget_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
) -> Result<(), ClusterError> {
    let forget = |registration: &Registration| {
        if registration.has_unregistered_cache() {
            return Err(ClusterError::UnregisteredCaches(node_id.into()));
        }
        let (mut member, details) = get_last_record(env, node_id, registration);
        if member.state != NodeState::Forgotten {
            member.state = NodeState::Forgotten;
            member.generation = (member.generation + 1).max(env.get_unix_ms());
        }
        Ok(Registration::Intact(member, details))
    };
    update_stopped_node(env, store, cluster_record, network, node_id, forget).await
}

/// Is [`forget_node`], except that erasures still wait for the node's cache directories.
pub async fn forget_all_processes(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
) -> Result<(), ClusterError> {
    // A process that still runs exits when it finds another process ID.
    let process_id = env.next_u64().max(1);
    let record_stop = |registration: &Registration| {
        let (mut member, mut details) = get_last_record(env, node_id, registration);
        if !member.is_terminated() {
            let latest = Predecessor { process_id: member.process_id, has_exited: true };
            details.predecessors.insert(0, latest);
            (member.process_id, member.state) = (process_id, NodeState::Stopped);
            member.generation = (member.generation + 1).max(env.get_unix_ms());
        }
        // A lost record may have named any directory.
        member.has_abandoned_cache |= registration.get_member().is_none();
        details.mark_predecessors_exited();
        Ok(Registration::Intact(member, details))
    };
    update_stopped_node(env, store, cluster_record, network, node_id, record_stop).await
}

/// Replaces the registration of `node_id` with the result of `change`, unless the node answers.
async fn update_stopped_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
    change: impl Fn(&Registration) -> Result<Registration, ClusterError>,
) -> Result<(), ClusterError> {
    validate_name("node_id", node_id)?;
    clear_unusable_registration(store, node_id).await?;
    let legacy_registration =
        challenge_legacy_node(env, store, cluster_record, network, node_id).await?;
    let checked =
        ensure_nodes_stopped(env, store, cluster_record, network, vec![node_id.into()]).await?;
    let checked = checked.get(node_id).ok_or_else(|| ClusterError::UnknownNode(node_id.into()))?;
    if legacy_registration.is_some() {
        ensure_unchanged(node_id, &Registration::Damaged, checked)?;
    }
    let decide = |registration: &Registration| {
        ensure_unchanged(node_id, checked, registration)
            .and_then(|()| change(legacy_registration.as_ref().unwrap_or(registration)))
    };
    update_registration(env, store, node_id, None, decide).await.map(drop)
}

/// Release 0.1.0 answers through the store only by rewriting a damaged registration. If the node may
/// run that release, this damages its registration and returns the former content.
async fn challenge_legacy_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
) -> Result<Option<Registration>, ClusterError> {
    let StoredRegistration { content: registration, etag } =
        read_stored_registration(store, node_id).await?;
    let is_legacy = |member: &&Member| {
        member.message_version == MessageVersion::Legacy && !member.is_terminated()
    };
    let Some(member) = registration.get_member().filter(is_legacy) else { return Ok(None) };
    ensure_no_ping_reply(env, cluster_record, network, member).await?;
    // That release takes only a failed envelope for damage, so an empty record would not do.
    let (key, condition) =
        (get_registration_key(node_id), etag.map_or(Condition::IfAbsent, Condition::IfMatch));
    match store.put_once(&key, Bytes::from_static(b"challenge"), condition).await {
        PutOutcome::Stored { .. } => Ok(Some(registration)),
        PutOutcome::Rejected => {
            Err(create_transient_error(node_id, "it changed; repeat the command"))
        }
        PutOutcome::Unknown(error) => Err(error.into()),
    }
}

fn get_last_record(
    env: &Env,
    node_id: &str,
    registration: &Registration,
) -> (Member, RegistrationDetails) {
    match registration {
        Registration::Intact(member, details) => (member.clone(), details.clone()),
        _ => (create_unknown_member(env, node_id), RegistrationDetails::default()),
    }
}

/// Records that every cache directory that `node_id` used before its current one is destroyed, so that
/// erasures no longer wait for them. The node may be running.
pub async fn forget_former_caches(
    env: &Env,
    store: &Store,
    node_id: &str,
) -> Result<(), ClusterError> {
    update_intact_node(env, store, node_id, |member, _| member.has_abandoned_cache = false).await
}

/// Records that every process of `node_id` before the registered one has exited, so that takeovers no
/// longer wait for them. The node may be running.
pub async fn forget_former_processes(
    env: &Env,
    store: &Store,
    node_id: &str,
) -> Result<(), ClusterError> {
    update_intact_node(env, store, node_id, |_, details| details.mark_predecessors_exited()).await
}

async fn update_intact_node(
    env: &Env,
    store: &Store,
    node_id: &str,
    change: fn(&mut Member, &mut RegistrationDetails),
) -> Result<(), ClusterError> {
    validate_name("node_id", node_id)?;
    let decide = |registration: &Registration| match registration.clone() {
        Registration::Intact(mut member, mut details) => {
            change(&mut member, &mut details);
            Ok(Registration::Intact(member, details))
        }
        Registration::Missing => Err(ClusterError::UnknownNode(node_id.into())),
        Registration::Damaged | Registration::Unreadable => Err(create_unreadable_error(node_id)),
    };
    update_registration(env, store, node_id, None, decide).await.map(drop)
}

/// Fails unless every process of every registered node is known to have exited.
pub async fn ensure_no_node_runs(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
) -> Result<(), ClusterError> {
    let mut checked =
        ensure_nodes_stopped(env, store, cluster_record, network, list_node_ids(store).await?)
            .await?;
    // A node may have registered meanwhile, and one listing can omit a name.
    let mut node_ids = list_node_ids(store).await?;
    node_ids.retain(|node_id| !checked.contains_key(node_id));
    checked.extend(ensure_nodes_stopped(env, store, cluster_record, network, node_ids).await?);
    checked.retain(|_, registration| !have_all_processes_exited(network, registration));
    match checked.is_empty() {
        true => Ok(()),
        false => Err(ClusterError::NodesMayRun(checked.into_keys().collect())),
    }
}

fn have_all_processes_exited(network: &dyn Network, registration: &Registration) -> bool {
    let Registration::Intact(member, details) = registration else { return false };
    let is_socket_closed = |id| network.identify_unused_address(member.peer_address) == Some(id);
    member.state == NodeState::Forgotten
        || ((member.is_terminated() || details.socket_id.is_some_and(is_socket_closed))
            && !details.may_predecessor_run())
}

/// Fails if one of `node_ids` answers. Otherwise returns the registrations that exist.
async fn ensure_nodes_stopped(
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
        let stored = update_registration(env, store, &node_id, None, decide).await?;
        Ok::<_, ClusterError>((node_id, stored.content, start_time.elapsed()))
    };
    let mut challenges = stream::iter(node_ids).map(challenge_node).buffered(READ_CONCURRENCY);
    let (mut registrations, mut answer_time) = (BTreeMap::new(), Duration::ZERO);
    while let Some((node_id, registration, latency)) = challenges.try_next().await? {
        if registration == Registration::Missing {
            continue;
        }
        if !registration.get_member().is_some_and(Member::is_terminated) {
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

/// Returns a registration that a running node rewrites. Release 0.1.0 rewrites only a damaged one.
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
        _ => Err(ClusterError::Registration {
            node_id: node_id.into(),
            reason: "it changed during the check that the node is stopped; repeat the command"
                .into(),
        }),
    }
}

fn create_running_error(member: &Member) -> ClusterError {
    ClusterError::NodeIsRunning { node_id: member.node_id.clone(), address: member.address.clone() }
}

/// Returns a member that stands for a lost registration.
fn create_unknown_member(env: &Env, node_id: &str) -> Member {
    let record = MemberRecord {
        node_id: node_id.into(),
        peer_address: "127.0.0.1:0".into(),
        joined_ms: env.get_unix_ms(),
        ..MemberRecord::default()
    };
    Member::from_record(record).expect("node_id was validated")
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
    let is_legacy = member.message_version == MessageVersion::Legacy;
    let ping = Message {
        stream: env.next_u64(),
        number: 1,
        recipient_process: if is_legacy { 0 } else { member.process_id },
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
