//! `tierkv node forget`: an operator's changes to a registration.

use tierkv_format::ClusterRecord;
use tierkv_runtime::Env;
use tierkv_store::Store;

use super::exit_wait::{ExitPolicy, compute_exit_wait, ensure_unanswered, wait_for_exit};
use super::member::{Member, NodeState};
use super::registration::Registration;
use super::registry::{
    clear_unusable_registration, create_unreadable_error, read_registration, update_registration,
};
use super::stop_check::{ensure_no_ping_reply, ensure_nodes_stopped, list_serving_processes};
use crate::config::validate_name;
use crate::error::ClusterError;
use crate::transport::{MemberRecord, Network, Predecessor, RegistrationDetails};

const PING_ROUND_COUNT: usize = 5;

/// Records that the processes of `node_id` have ended and that its disks are gone. Takeovers and
/// erasures then no longer wait for it. Refuses a node that answers through `network` or `store`, and
/// one whose registration makes erasure wait for the directories of other nodes.
///
/// Returns the recorded state. A lost registration may have held such a wait, so that node is only
/// [`NodeState::Stopped`] until [`forget_former_caches`].
pub async fn forget_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
    policy: ExitPolicy<'_>,
) -> Result<NodeState, ClusterError> {
    let process_id = env.next_u64().max(1);
    let forget = |registration: &Registration| {
        if registration.has_unregistered_cache() {
            return Err(ClusterError::UnregisteredCaches(node_id.into()));
        }
        let (mut member, mut details) = get_last_record(env, node_id, registration);
        let is_lost = registration.get_member().is_none() || registration.is_placeholder();
        if is_lost && member.has_abandoned_cache {
            mark_stopped(env, &mut member, &mut details, process_id);
            details.is_forget_pending = true;
        } else {
            set_state(env, &mut member, NodeState::Forgotten);
        }
        Ok(Registration::Intact(member, details))
    };
    update_stopped_node(env, store, cluster_record, network, node_id, policy, forget).await
}

/// Is [`forget_node`], except that erasures still wait for the node's cache directories.
pub async fn forget_all_processes(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
    policy: ExitPolicy<'_>,
) -> Result<NodeState, ClusterError> {
    let process_id = env.next_u64().max(1);
    let record_stop = |registration: &Registration| {
        let (mut member, mut details) = get_last_record(env, node_id, registration);
        mark_stopped(env, &mut member, &mut details, process_id);
        Ok(Registration::Intact(member, details))
    };
    update_stopped_node(env, store, cluster_record, network, node_id, policy, record_stop).await
}

/// Fails if the registration of `node_id` has nothing former to forget, and no process answers for it.
/// A replacement that is still starting would then register its predecessor after the operator's statement.
pub async fn ensure_replacement_registered(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
) -> Result<(), ClusterError> {
    validate_name("node_id", node_id)?;
    for _ in 0..PING_ROUND_COUNT {
        let Registration::Intact(member, details) = read_registration(store, node_id).await? else {
            return Ok(());
        };
        if member.state == NodeState::Forgotten
            || member.has_abandoned_cache
            || details.may_predecessor_run()
        {
            return Ok(());
        }
        match ensure_no_ping_reply(env, cluster_record, network, &member).await {
            Err(ClusterError::NodeIsRunning { .. }) => return Ok(()),
            result => result?,
        }
    }
    Err(ClusterError::NotReplaced(node_id.into()))
}

/// Records that every cache directory that `node_id` used before its current one is destroyed, so that
/// erasures no longer wait for them. The node may be running.
pub async fn forget_former_caches(
    env: &Env,
    store: &Store,
    node_id: &str,
) -> Result<(), ClusterError> {
    update_intact_node(env, store, node_id, |member, details| {
        member.has_abandoned_cache = false;
        if std::mem::take(&mut details.is_forget_pending) {
            set_state(env, member, NodeState::Forgotten);
        }
    })
    .await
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

/// Replaces the registration of `node_id` with the result of `change`, once the node can answer no read.
async fn update_stopped_node(
    env: &Env,
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
    policy: ExitPolicy<'_>,
    change: impl Fn(&Registration) -> Result<Registration, ClusterError>,
) -> Result<NodeState, ClusterError> {
    validate_name("node_id", node_id)?;
    clear_unusable_registration(store, node_id).await?;
    let checked =
        ensure_nodes_stopped(env, store, cluster_record, network, vec![node_id.into()]).await?;
    let checked = &checked[node_id];
    if *checked == Registration::Missing
        && !(list_serving_processes(store, cluster_record).await?.iter())
            .any(|process| process.node_id == node_id)
    {
        return Err(ClusterError::UnknownNode(node_id.into()));
    }
    // A refusal must not come only after the wait.
    change(checked)?;
    if let ExitPolicy::Wait(report_wait) = policy {
        let duration = compute_exit_wait(store, cluster_record, network, node_id, checked).await?;
        if !duration.is_zero() {
            report_wait(duration);
            wait_for_exit(store, node_id, checked, duration).await?;
        }
    }
    let decide = |registration: &Registration| {
        ensure_unanswered(node_id, checked, registration).and_then(|()| change(registration))
    };
    let stored = update_registration(env, store, node_id, decide).await?;
    Ok(stored.content.get_member().expect("`change` returns a member").state)
}

async fn update_intact_node(
    env: &Env,
    store: &Store,
    node_id: &str,
    change: impl Fn(&mut Member, &mut RegistrationDetails),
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
    update_registration(env, store, node_id, decide).await.map(drop)
}

fn set_state(env: &Env, member: &mut Member, state: NodeState) {
    if std::mem::replace(&mut member.state, state) != state {
        member.generation = (member.generation + 1).max(env.get_unix_ms());
    }
}

/// Records the exit of all processes. One that still runs exits when it finds `new_process_id`.
fn mark_stopped(
    env: &Env,
    member: &mut Member,
    details: &mut RegistrationDetails,
    new_process_id: u64,
) {
    if !member.is_terminated() {
        let process_id = std::mem::replace(&mut member.process_id, new_process_id);
        details.predecessors.insert(0, Predecessor::for_exited_process(process_id));
        set_state(env, member, NodeState::Stopped);
    }
    details.mark_predecessors_exited();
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

/// Returns a member that stands for a lost registration.
fn create_unknown_member(env: &Env, node_id: &str) -> Member {
    let record = MemberRecord {
        node_id: node_id.into(),
        peer_address: "127.0.0.1:0".into(),
        joined_ms: env.get_unix_ms(),
        // The lost record may have named any directory.
        has_abandoned_cache: true,
        ..MemberRecord::default()
    };
    Member::from_record(record).expect("node_id was validated")
}
