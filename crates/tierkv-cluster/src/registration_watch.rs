//! A process polls its own registration, stops once it is superseded, and repairs the object (V3).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::error::ClusterError;
use crate::gossip;
use crate::member::{Member, NodeState};
use crate::node::Node;
use crate::registration::Registration;
use crate::registry::{self, NewRegistration, StoredRegistration};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a read is counted in steps, so that a pause of the process does not exhaust it.
const TIMEOUT_STEP: Duration = Duration::from_millis(200);
const TIMEOUT_STEP_COUNT: u32 = 5;
/// A process serves and votes for this long after the start of a read that has finished.
pub(crate) const READ_VALIDITY: Duration = Duration::from_secs(3);
/// A longer gap between two ticks of the peer thread is a pause.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// An expiry time that only increases.
struct Deadline {
    origin: Instant,
    offset_ms: AtomicU64,
}

impl Deadline {
    fn new(origin: Instant, offset: Duration) -> Self {
        Self { origin, offset_ms: AtomicU64::new(offset.as_millis() as u64) }
    }

    #[inline]
    fn is_after(&self, time: Instant) -> bool {
        ((time - self.origin).as_millis() as u64) < self.offset_ms.load(Ordering::SeqCst)
    }

    fn extend_to(&self, time: Instant) {
        self.offset_ms.fetch_max((time - self.origin).as_millis() as u64, Ordering::SeqCst);
    }
}

pub(crate) struct RegistrationWatch {
    /// The latest intact registration of this process.
    latest: Mutex<StoredRegistration>,
    read_deadline: Deadline,
    /// After a pause, only a successful read extends this.
    pause_deadline: Deadline,
    rewrite_request: Notify,
}

impl RegistrationWatch {
    pub fn new(registration: &NewRegistration) -> Self {
        Self {
            latest: Mutex::new(registration.stored.clone()),
            read_deadline: Deadline::new(registration.start_time, READ_VALIDITY),
            pause_deadline: Deadline::new(Instant::now(), PAUSE_THRESHOLD),
            rewrite_request: Notify::new(),
        }
    }

    /// Returns whether this process may vote, and answer reads that the store has not confirmed.
    #[inline]
    pub fn has_recent_read(&self) -> bool {
        self.read_deadline.is_after(Instant::now()) || is_bug_planted("no_registration_check")
    }

    /// Returns whether an owner without witnesses may answer reads by itself. Nobody else could stop
    /// it, so after a pause it also needs a read that succeeded.
    #[inline]
    pub fn can_serve_alone(&self) -> bool {
        let now = Instant::now();
        self.pause_deadline.is_after(now) && self.read_deadline.is_after(now)
    }

    /// Records that the process is running.
    pub fn record_tick(&self) {
        let now = Instant::now();
        if self.pause_deadline.is_after(now) {
            self.pause_deadline.extend_to(now + PAUSE_THRESHOLD);
        }
    }
}

pub(crate) async fn poll_registration(node: Arc<Node>) {
    // One read at a time continues past its timeout, so that a slow store still reveals a successor.
    let mut overdue_read: Option<Task<()>> = None;
    while !node.is_stopped() {
        let start_time = Instant::now();
        let mut read = node.env.spawn(TaskClass::Control, check_registration(node.clone()));
        if !wait_for_read(&mut read).await
            && overdue_read.as_mut().is_none_or(|read| read.now_or_never().is_some())
        {
            overdue_read = Some(read);
        }
        if !node.is_stopped() {
            node.registration.read_deadline.extend_to(start_time + READ_VALIDITY);
        }
        sleep_until(start_time + POLL_INTERVAL).await;
    }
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

async fn check_registration(node: Arc<Node>) {
    let (watch, start_time) = (&node.registration, Instant::now());
    let Ok(stored) = registry::read_stored_registration(&node.store, &node.config.node_id).await
    else {
        return;
    };
    if let Err(error) = ensure_not_replaced(&node, &stored.content) {
        record_probe("cluster.superseded");
        tracing::error!(%error, "this node stops");
        node.stop();
        node.fatal_error.send_replace(Some(error));
        return;
    }
    let Registration::Intact(member, details) = &stored.content else {
        return watch.rewrite_request.notify_one();
    };
    watch.pause_deadline.extend_to(start_time + PAUSE_THRESHOLD);
    if details.has_open_challenge() || node.reported_generation.load(Ordering::Relaxed) > 0 {
        watch.rewrite_request.notify_one();
    }
    if !member.has_abandoned_cache && node.get_local_member().has_abandoned_cache {
        tracing::info!("an operator confirmed that the former cache directories are destroyed");
        let member =
            gossip::change_local_member(&node, |member| member.has_abandoned_cache = false);
        gossip::announce_member(&node, &member);
    }
    *watch.latest.lock() = stored;
}

/// Answers challenges, restores a lost registration, and raises a generation that peers take for an old one.
pub(crate) async fn rewrite_on_request(node: Arc<Node>) {
    loop {
        node.registration.rewrite_request.notified().await;
        if node.is_stopped() {
            return;
        }
        record_probe("cluster.registration_renewed");
        let result = match node.reported_generation.swap(0, Ordering::Relaxed) {
            0 => rewrite_registration(&node, |_| {}).await.map(drop),
            generation => renew_registration(&node, NodeState::Active, generation).await,
        };
        if let Err(error) = result {
            tracing::debug!(%error, "cannot rewrite this node's registration");
        }
    }
}

/// Writes this process's registration with `state` and above `generation`, and announces it.
pub(crate) async fn renew_registration(
    node: &Node,
    state: NodeState,
    generation: u64,
) -> Result<(), ClusterError> {
    let renew = |member: &mut Member| {
        member.generation =
            (member.generation.max(generation).saturating_add(1)).max(node.env.get_unix_ms());
        if !member.is_terminated() {
            member.state = state;
        }
    };
    let stored = rewrite_registration(node, renew).await?;
    let member = gossip::change_local_member(node, |member| {
        member.generation = stored.generation;
        if stored.is_terminated() {
            (member.state, member.is_failed) = (stored.state, false);
        }
    });
    gossip::announce_member(node, &member);
    Ok(())
}

async fn rewrite_registration(
    node: &Node,
    change: impl Fn(&mut Member),
) -> Result<Member, ClusterError> {
    let StoredRegistration { content: latest, etag } = node.registration.latest.lock().clone();
    let node_id = &node.config.node_id;
    let decide = |registration: &Registration| {
        ensure_not_replaced(node, registration)?;
        let mut content = match registration {
            Registration::Unreadable => return Err(registry::create_unreadable_error(node_id)),
            Registration::Missing | Registration::Damaged => latest.clone(),
            Registration::Intact(..) => registration.clone(),
        };
        if let Registration::Intact(member, details) = &mut content {
            change(member);
            details.is_challenge_answered = details.challenge != 0;
        }
        Ok(content)
    };
    let stored =
        registry::update_registration(&node.env, &node.store, node_id, etag, decide).await?;
    let member = stored.content.get_member().expect("`decide` returns a member").clone();
    *node.registration.latest.lock() = stored;
    Ok(member)
}

fn ensure_not_replaced(node: &Node, registration: &Registration) -> Result<(), ClusterError> {
    match registration.get_member() {
        Some(stored) if stored.state == NodeState::Forgotten => {
            Err(ClusterError::Forgotten(stored.node_id.clone()))
        }
        Some(stored) if stored.process_id != node.process_id => {
            Err(ClusterError::Superseded(stored.node_id.clone()))
        }
        _ => Ok(()),
    }
}
