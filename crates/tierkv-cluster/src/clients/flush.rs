//! Clearing every namespace through its owner (`FLUSHALL`).
//!
//! The entry node first gets a [`ClearToken`] from each owner, which changes nothing, and then
//! returns it in a `Clear` request. A token starts at most one clear, and none after
//! [`TOKEN_LIFETIME`]. The entry node waits longer than that for an answer, so a duplicated or
//! delayed request cannot clear a write that follows the client's reply.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout_at};

use super::{ClientState, ClientSupport, can_send_client_requests};
use crate::hash::NodeKey;
use crate::transport::{Attempts, Body, ClearToken, RequestKind};

const TOKEN_LIFETIME: Duration = Duration::from_secs(1);
const PREPARE_ATTEMPTS: Attempts = Attempts::new(2, 100);
const PREPARE_RETRY_DELAY: Duration = Duration::from_millis(20);
const CLEAR_ATTEMPTS: Attempts = Attempts::new(30, 100);
const CLEAR_TIMEOUT: Duration = CLEAR_ATTEMPTS.interval.saturating_mul(CLEAR_ATTEMPTS.count);
const _: () = assert!(CLEAR_TIMEOUT.as_millis() > 2 * TOKEN_LIFETIME.as_millis());
/// The number of namespaces whose requests are in flight together.
const CONCURRENCY: usize = 128;

#[derive(Debug, thiserror::Error)]
pub enum FlushError {
    #[error("namespace {0} has no reachable owner; no key was deleted")]
    NoOwner(NamespaceId),
    #[error("the owner of namespace {0} was started without --allow-flush; no key was deleted")]
    NotAllowed(NamespaceId),
    #[error("some namespaces were not cleared")]
    Incomplete,
}

/// Resolves to whether a clear was committed.
type Commit = Shared<BoxFuture<'static, bool>>;

#[derive(Default)]
pub(super) struct Clears {
    is_allowed: AtomicBool,
    /// For each namespace, the number of clears that this process has started, and the latest one.
    latest: Mutex<BTreeMap<NamespaceId, (u64, Commit)>>,
}

/// Returns the reply to [`RequestKind::PrepareClear`].
pub(super) fn prepare_clear(clients: &ClientState, namespace: NamespaceId) -> Body {
    let clears = &clients.clears;
    let is_allowed = clears.is_allowed.load(Ordering::Relaxed);
    let Some(owned) = clients
        .ownership
        .routes
        .get_owned(namespace)
        .filter(|owned| is_allowed && owned.namespace.is_serving() && !owned.is_moving())
    else {
        return Body::Outcome(is_allowed);
    };
    Body::ClearToken(ClearToken {
        namespace: namespace.into(),
        epoch: owned.namespace.get_epoch(),
        clear_count: clears.latest.lock().get(&namespace).map_or(0, |(count, _)| *count),
        uptime_ms: clients.node.start_time.elapsed().as_millis() as u64,
        process_id: clients.node.process_id,
    })
}

/// Returns a clear that started after `token` was issued, or `None` if the token is no longer valid.
pub(super) fn start_clear(clients: &ClientState, token: ClearToken) -> Option<Commit> {
    let namespace = clients.node.parse_namespace(token.namespace)?;
    let mut latest = clients.clears.latest.lock();
    if let Some((clear_count, commit)) = latest.get(&namespace)
        && *clear_count > token.clear_count
        && !is_bug_planted("reusable_clear_token")
    {
        record_probe("cluster.clear_already_started");
        return (token.process_id == clients.node.process_id).then(|| commit.clone());
    }
    let is_expired = clients.node.start_time.elapsed().saturating_sub(TOKEN_LIFETIME)
        > Duration::from_millis(token.uptime_ms)
        && !is_bug_planted("no_clear_token_expiry");
    let owned = clients.ownership.routes.get_owned(namespace)?;
    if is_expired
        || (token.process_id, token.epoch) != (clients.node.process_id, owned.namespace.get_epoch())
    {
        return None;
    }
    let mut ticket = owned.namespace.clear();
    let commit = async move { ticket.wait().await.is_ok() }.boxed().shared();
    latest.insert(namespace, (token.clear_count + 1, commit.clone()));
    Some(commit)
}

/// Returns the owner of `namespace` and its token. It tries once even after `deadline`.
async fn request_token(
    clients: &ClientState,
    namespace: NamespaceId,
    deadline: Instant,
) -> Result<(NodeKey, ClearToken), FlushError> {
    loop {
        let owner = clients.membership.get_owner(namespace).unwrap_or(clients.node.key);
        let reply = match clients.membership.get_member(owner).filter(|_| owner != clients.node.key)
        {
            Some(peer) => {
                let body = RequestKind::PrepareClear(namespace.into()).into();
                clients.transport.call(&peer, body, PREPARE_ATTEMPTS).await
            }
            None => Some(prepare_clear(clients, namespace)),
        };
        match reply {
            Some(Body::ClearToken(token)) => return Ok((owner, token)),
            Some(Body::Outcome(false)) => return Err(FlushError::NotAllowed(namespace)),
            _ if Instant::now() >= deadline => return Err(FlushError::NoOwner(namespace)),
            _ => sleep(PREPARE_RETRY_DELAY).await,
        }
    }
}

/// Returns whether `namespace` is cleared. No clear starts after `deadline`.
async fn clear_namespace(clients: &ClientState, namespace: NamespaceId, deadline: Instant) -> bool {
    if Instant::now() > deadline {
        return false;
    }
    let Ok((owner, token)) = request_token(clients, namespace, deadline).await else {
        return false;
    };
    if let Some(peer) = clients.membership.get_member(owner).filter(|_| owner != clients.node.key) {
        let body = RequestKind::Clear(token).into();
        return clients.transport.get_outcome(&peer, body, CLEAR_ATTEMPTS).await == Some(true);
    }
    let Some(commit) = start_clear(clients, token) else { return false };
    timeout_at(Instant::now() + CLEAR_TIMEOUT, commit).await == Ok(true)
}

impl ClientSupport<'_> {
    /// Lets this node's namespaces be cleared, at the request of any node.
    pub fn allow_flush(self) {
        self.0.clears.is_allowed.store(true, Ordering::Relaxed);
    }

    /// Returns whether [`Self::clear_namespaces`] reaches other owners, which release 0.1.0 does not support.
    pub fn can_clear_remote_namespaces(self) -> bool {
        can_send_client_requests(self.0) && !is_bug_planted("flush_local_namespaces_only")
    }

    /// Deletes every key of `namespaces`. It first waits up to `hold_timeout` for all their owners,
    /// and then starts clears for up to `write_timeout`.
    pub async fn clear_namespaces(
        self,
        namespaces: Vec<NamespaceId>,
        hold_timeout: Duration,
        write_timeout: Duration,
    ) -> Result<(), FlushError> {
        let deadline = Instant::now() + hold_timeout;
        // These tokens could expire while a namespace has no owner, so each clear gets a new one.
        stream::iter(namespaces.clone())
            .map(|namespace| request_token(self.0, namespace, deadline))
            .buffer_unordered(CONCURRENCY)
            .try_collect::<Vec<_>>()
            .await?;
        let deadline = Instant::now() + write_timeout;
        // Every request must end before the reply, also after another one has failed.
        let outcomes: Vec<_> = stream::iter(namespaces)
            .map(|namespace| clear_namespace(self.0, namespace, deadline))
            .buffer_unordered(CONCURRENCY)
            .collect()
            .await;
        if outcomes.contains(&false) { Err(FlushError::Incomplete) } else { Ok(()) }
    }
}
