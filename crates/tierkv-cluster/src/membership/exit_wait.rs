//! The wait of `node forget` for processes whose exit is not proven (V6).
//!
//! A process cannot renew its lease while it is superseded or leaves a challenge open. So it confirms no
//! read once that state has lasted for its `outage_read_limit`.

use std::time::Duration;

use tierkv_format::{ClusterRecord, Manifest, NamedProcess};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Store;
use tokio::time::{sleep, timeout};

use super::lost_registry::map_heads;
use super::member::NodeState;
use super::other_bucket::names_process;
use super::registration::Registration;
use super::registry::read_registration;
use super::stop_check::{create_changed_error, create_running_error, has_process_exited};
use crate::error::ClusterError;
use crate::transport::Network;

/// The wait exceeds the limit by this fraction, for clocks at different rates. chrony slews by up to 1/12.
const CLOCK_RATE_DIVISOR: u32 = 10;
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// How `node forget` treats a silent process whose exit is not proven.
#[derive(Clone, Copy)]
pub enum ExitPolicy<'a> {
    /// Waits until it can answer no read, and first passes the duration to the callback.
    Wait(&'a (dyn Fn(Duration) + Sync)),
    /// The operator states that it has exited.
    Presume,
}

/// Returns for how long `challenged` must stay unanswered. Fails if a process that may run has no known limit.
pub(super) async fn compute_exit_wait(
    store: &Store,
    cluster_record: &ClusterRecord,
    network: &dyn Network,
    node_id: &str,
    challenged: &Registration,
) -> Result<Duration, ClusterError> {
    let create_error = |cause| ClusterError::UnprovenExit { node_id: node_id.into(), cause };
    let Registration::Intact(member, details) = challenged else {
        return Err(create_error("its registration is lost"));
    };
    if member.state == NodeState::Forgotten || is_bug_planted("forget_without_wait") {
        return Ok(Duration::ZERO);
    }
    ensure_no_omitted_process(store, cluster_record, node_id, challenged).await?;
    let predecessors = details
        .predecessors
        .iter()
        .filter(|process| !process.has_exited && !is_bug_planted("forget_ignores_predecessors"));
    let limit = (predecessors.map(|process| process.outage_read_limit_ms))
        .chain((!has_process_exited(network, member, details)).then_some(details.outage_read_limit_ms))
        .try_fold(0, |max_ms, limit_ms| Some(limit_ms?.max(max_ms)))
        .map(Duration::from_millis)
        .ok_or_else(|| create_error("one of its processes has no recorded outage_read_limit, as in releases before 0.3.0"))?;
    Ok(add_clock_rate_margin(limit))
}

/// Returns how long another machine must wait to know that a process's `outage_read_limit` has passed.
pub(crate) fn add_clock_rate_margin(outage_read_limit: Duration) -> Duration {
    outage_read_limit + outage_read_limit / CLOCK_RATE_DIVISOR
}

/// Fails if a head may name a process of `node_id` that `registration` omits.
async fn ensure_no_omitted_process(
    store: &Store,
    cluster_record: &ClusterRecord,
    node_id: &str,
    registration: &Registration,
) -> Result<(), ClusterError> {
    if !may_omit_processes(registration) {
        return Ok(());
    }
    let create_error = |cause| ClusterError::UnprovenExit { node_id: node_id.into(), cause };
    for processes in map_heads(store, cluster_record, list_named_processes).await? {
        let processes = (processes.or(is_bug_planted("forget_skips_unusable_head").then(Vec::new)))
            .ok_or_else(|| create_error("a manifest that may name it is missing or corrupt"))?;
        if processes.iter().any(|process| is_omitted(registration, process)) {
            return Err(create_error("a manifest names a process that its registration omits"));
        }
    }
    Ok(())
}

/// A registration that was damaged or restored omits the processes before that.
fn may_omit_processes(registration: &Registration) -> bool {
    matches!(registration, Registration::Intact(member, details)
        if member.state != NodeState::Forgotten && !details.have_all_predecessors_exited)
}

/// Returns whether `process` is of the node of `registration`, which says nothing about its exit.
pub(super) fn is_omitted(registration: &Registration, process: &NamedProcess) -> bool {
    may_omit_processes(registration)
        && registration.get_member().is_some_and(|member| {
            process.node_id == member.node_id && process.disk_id != member.disk_id
        })
        && !names_process(registration, process.process_id)
}

/// Returns the processes that may answer or confirm a read of the namespace.
pub(super) fn list_named_processes(manifest: &Manifest) -> Vec<NamedProcess> {
    let former = manifest
        .predecessor
        .iter()
        .flat_map(|owner| owner.witnesses.iter().chain([&owner.process]));
    let term = manifest.term.iter().filter(|_| !is_bug_planted("forget_omits_term"));
    let term = term.flat_map(|term| term.witnesses.iter().chain([&term.replica]));
    let current = manifest.owner.iter().chain(&manifest.witness_processes);
    current.chain(former).chain(term).cloned().collect()
}

/// Returns after `duration`, or once another command has recorded the exit. Fails as soon as the node answers.
pub(super) async fn wait_for_exit(
    store: &Store,
    node_id: &str,
    challenged: &Registration,
    duration: Duration,
) -> Result<(), ClusterError> {
    record_probe("cluster.forget_waited");
    let poll_registration = async {
        loop {
            sleep(POLL_INTERVAL).await;
            match read_registration(store, node_id).await {
                // The caller's conditional write detects an answer that these reads miss.
                Err(_) | Ok(Registration::Unreadable) => {}
                Ok(latest) if has_recorded_all_exits(&latest) => return Ok(()),
                Ok(latest) => ensure_unanswered(node_id, challenged, &latest)?,
            }
        }
    };
    timeout(duration, poll_registration).await.unwrap_or(Ok(()))
}

fn has_recorded_all_exits(registration: &Registration) -> bool {
    let Registration::Intact(member, details) = registration else { return false };
    member.state == NodeState::Forgotten
        || (member.is_terminated() && details.have_all_predecessors_exited)
}

/// Fails if a process that may still run can have renewed its lease between `challenged` and `latest`.
pub(super) fn ensure_unanswered(
    node_id: &str,
    challenged: &Registration,
    latest: &Registration,
) -> Result<(), ClusterError> {
    match (challenged, latest) {
        _ if latest == challenged || has_recorded_all_exits(latest) => Ok(()),
        (Registration::Intact(old, old_details), Registration::Intact(member, details))
            if old.process_id == member.process_id
                && (member.is_terminated()
                    || (details.has_open_challenge()
                        && details.challenge == old_details.challenge)) =>
        {
            Ok(())
        }
        (_, Registration::Intact(member, _)) if !member.is_terminated() => {
            Err(create_running_error(member))
        }
        _ => Err(create_changed_error(node_id)),
    }
}
