//! A process polls its own registration, stops once it is superseded, and repairs the object.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use tierkv_format::Feature;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::member::{Member, NodeState};
use super::other_bucket::hash_location;
use super::registration::Registration;
use super::registry::StoredRegistration;
use super::state::Membership;
use super::{gossip, registry, upgrade};
use crate::error::ClusterError;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while the node expects a challenge with a short timeout (P3).
const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The timeout of a read is counted in steps, so that a pause of the process does not exhaust it.
const TIMEOUT_STEP: Duration = Duration::from_millis(200);
const TIMEOUT_STEP_COUNT: u32 = 5;
/// A successful read permits uploads for at least this long. A slow store needs 20 s for two reads.
const MIN_UPLOAD_VALIDITY: Duration = Duration::from_secs(30);

/// Stops the process, which another has replaced or an operator has forgotten.
pub(crate) type StopHandler = Arc<dyn Fn(ClusterError) + Send + Sync>;

pub(crate) async fn poll_registration(membership: Arc<Membership>, stop_process: StopHandler) {
    // One read at a time continues past its timeout, so that a slow store still reveals a successor.
    let mut overdue_read: Option<Task<()>> = None;
    let mut was_expired = false;
    while !membership.is_stopped() {
        let start_time = membership.node.env.get_boot_instant();
        let poll_time = Instant::now();
        let check = check_registration(membership.clone(), stop_process.clone());
        let mut read = membership.node.env.spawn(TaskClass::Control, check);
        if !wait_for_read(&mut read).await
            && overdue_read.as_mut().is_none_or(|read| read.now_or_never().is_some())
        {
            overdue_read = Some(read);
        }
        if !membership.is_stopped() {
            membership.lease.record_read_attempt(start_time);
        }
        let is_expired = membership.lease.has_reached_outage_deadline();
        if is_expired && !was_expired {
            tracing::error!(
                outage_read_limit = ?membership.node.config.outage_read_limit,
                "the store has not confirmed this node's registration within outage_read_limit, so cached reads fail until it answers"
            );
        }
        was_expired = is_expired;
        wait_for_next_poll(&membership, poll_time).await;
    }
}

async fn wait_for_next_poll(membership: &Membership, poll_time: Instant) {
    let wait_for_partition = async {
        while !membership.expects_challenge() {
            membership.failure_merged.notified().await;
        }
        sleep_until(poll_time + PARTITION_POLL_INTERVAL).await;
    };
    let _ = timeout_at(poll_time + POLL_INTERVAL, wait_for_partition).await;
}

/// Returns whether `read` finished before the timeout.
async fn wait_for_read(read: &mut Task<()>) -> bool {
    for _ in 0..TIMEOUT_STEP_COUNT {
        if timeout(TIMEOUT_STEP, &mut *read).await.is_ok() {
            return true;
        }
    }
    false
}

async fn check_registration(membership: Arc<Membership>, stop_process: StopHandler) {
    let start_time = membership.node.env.get_boot_instant();
    let Ok(stored) =
        registry::read_stored_registration(&membership.node.store, &membership.node.config.node_id)
            .await
    else {
        return;
    };
    if let Err(error) = check_own_registration(&membership, &stored.content) {
        record_probe("cluster.superseded");
        tracing::error!(%error, "this node stops");
        return stop_process(error);
    }
    let Registration::Intact(member, details) = &stored.content else {
        return membership.rewrite_request.notify_one();
    };
    membership.lease.record_successful_read(start_time);
    // `node forget` counts its wait from its challenge, which a process that cannot upload leaves open.
    if !details.has_open_challenge() || is_bug_planted("open_challenge_renews_lease") {
        membership.lease.renew_outage_deadline(start_time);
    }
    if details.has_open_challenge() || membership.reported_generation.load(Ordering::Relaxed) > 0 {
        membership.rewrite_request.notify_one();
    }
    if !member.has_abandoned_cache && membership.get_local_member().has_abandoned_cache {
        tracing::info!("an operator confirmed that the former cache directories are destroyed");
        let member =
            gossip::change_local_member(&membership, |member| member.has_abandoned_cache = false);
        gossip::announce_member(&membership, &member);
    }
    *membership.latest_registration.lock() = stored;
}

/// Answers challenges, restores a lost registration, and raises a generation that peers take for an old one.
pub(crate) async fn rewrite_registration_on_request(
    membership: Arc<Membership>,
    stop_process: StopHandler,
) {
    loop {
        membership.rewrite_request.notified().await;
        if membership.is_stopped() {
            return;
        }
        record_probe("cluster.registration_renewed");
        let result = match membership.reported_generation.swap(0, Ordering::Relaxed) {
            0 => rewrite_registration(&membership, |_| {}).await.map(drop),
            generation => renew_registration(&membership, NodeState::Active, generation).await,
        };
        match result {
            Err(error @ ClusterError::RegistrationLost(_)) => {
                tracing::error!(%error, "this node stops");
                return stop_process(error);
            }
            Err(error) => tracing::debug!(%error, "cannot rewrite this node's registration"),
            Ok(()) => {}
        }
    }
}

/// Writes this process's registration with `state` and above `generation`, and announces it.
pub(crate) async fn renew_registration(
    membership: &Membership,
    state: NodeState,
    generation: u64,
) -> Result<(), ClusterError> {
    let renew = |member: &mut Member| {
        member.generation = (member.generation.max(generation).saturating_add(1))
            .max(membership.node.env.get_unix_ms());
        if !member.is_terminated() {
            member.state = state;
        }
    };
    let stored = rewrite_registration(membership, renew).await?;
    let member = gossip::change_local_member(membership, |member| {
        member.generation = stored.generation;
        if stored.is_terminated() {
            (member.state, member.is_failed) = (stored.state, false);
        }
    });
    gossip::announce_member(membership, &member);
    Ok(())
}

async fn rewrite_registration(
    membership: &Membership,
    change: impl Fn(&mut Member),
) -> Result<Member, ClusterError> {
    let StoredRegistration { content: latest, etag } =
        membership.latest_registration.lock().clone();
    let node_id = &membership.node.config.node_id;
    let decide = |registration: &Registration, stored: &Registration, may_create: bool| {
        ensure_not_replaced(membership, registration)?;
        let mut content = match registration {
            Registration::Unreadable => return Err(registry::create_unreadable_error(node_id)),
            Registration::Missing if !may_create => return Err(ClusterError::ClusterDeleted),
            Registration::Missing | Registration::Damaged => latest.clone(),
            Registration::Intact(..) => registration.clone(),
        };
        // `Unreadable` reaches this point only with the ETag of this process's own upload.
        let is_lost = matches!(stored, Registration::Missing | Registration::Damaged);
        if is_lost {
            membership.start_restoration()?;
        }
        if let Registration::Intact(member, details) = &mut content {
            if is_lost {
                details.mark_rebuilt();
                details.challenge = membership.node.env.next_u64().max(1);
            }
            change(member);
            if membership.node.engine.get_features().contains(Feature::BucketHistory) {
                details.location_hash = hash_location(&membership.node.store);
            }
            details.is_challenge_answered = details.challenge != 0;
        }
        Ok(content)
    };
    let node = &membership.node;
    let update = |may_create| {
        let decide = move |current: &Registration, stored: &Registration| {
            decide(current, stored, may_create)
        };
        registry::update_stored_registration(
            &node.env,
            &node.store,
            node_id,
            registry::Writer::Node(etag.clone()),
            decide,
        )
    };
    let start_time = node.env.get_boot_instant();
    let stored = match update(false).await {
        Err(ClusterError::ClusterDeleted)
            if upgrade::is_own_cluster_stored(&node.engine).await == Some(true) =>
        {
            update(true).await?
        }
        result => result?,
    };
    membership.accept_intact_registration(&stored.content)?;
    membership.lease.renew_outage_deadline(start_time);
    let member = stored.content.get_member().expect("`decide` returns a member").clone();
    *membership.latest_registration.lock() = stored;
    Ok(member)
}

/// Fails if `registration`, which was just read, shows that this process must stop.
fn check_own_registration(
    membership: &Membership,
    registration: &Registration,
) -> Result<(), ClusterError> {
    ensure_not_replaced(membership, registration)?;
    registration
        .get_member()
        .map_or(Ok(()), |_| membership.accept_intact_registration(registration))
}

fn ensure_not_replaced(
    membership: &Membership,
    registration: &Registration,
) -> Result<(), ClusterError> {
    match registration.get_member() {
        Some(stored) if stored.state == NodeState::Forgotten => {
            Err(ClusterError::Forgotten(stored.node_id.clone()))
        }
        Some(stored) if stored.process_id != membership.node.process_id => {
            Err(ClusterError::Superseded(stored.node_id.clone()))
        }
        _ => Ok(()),
    }
}

impl Membership {
    /// Returns whether a read that starts now finds the registration intact, and naming this process.
    pub async fn is_registered(&self) -> bool {
        let read = registry::read_registration(&self.node.store, &self.node.config.node_id);
        read.await.is_ok_and(|registration| {
            registration.get_member().is_some()
                && check_own_registration(self, &registration).is_ok()
        })
    }
}

/// No purge reaches a replaced process, so after a pause or a long outage it must read its
/// registration before it uploads.
pub(crate) fn set_upload_gate(membership: &Arc<Membership>) {
    let weak_membership = Arc::downgrade(membership);
    membership.node.store.set_upload_gate(move || {
        weak_membership.upgrade().is_none_or(|membership| {
            let max_age = membership.node.engine.get_settings().get_max_upload_delay() / 2;
            membership.has_registration_lease()
                && membership.lease.get_confirmation_age() < max_age.max(MIN_UPLOAD_VALIDITY)
        })
    });
}
