//! Clearing every namespace through its owner (`FLUSHALL`).
//!
//! The entry node first gets a [`ClearToken`] from each owner, which changes nothing, and then
//! returns it in a `Clear` request. A token starts at most one clear, and none after
//! [`TOKEN_LIFETIME`]. The entry node waits longer than that for an answer, so a duplicated or
//! delayed request cannot clear a write that follows the client's reply.
//!
//! The entry node returns a token only if its client is connected after the token has arrived, and the
//! owner delays the writes that arrive while a token is valid. So no clear deletes a write that follows
//! the client's close (A6).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::{RwLock, RwLockReadGuard};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::{ClientState, ClientSupport};
use crate::hash::NodeKey;
use crate::transport::{Attempts, Body, ClearToken, RequestKind};

const TOKEN_LIFETIME: Duration = Duration::from_secs(1);
const PREPARE_ATTEMPTS: Attempts = Attempts::new(2, 100);
const PREPARE_RETRY_DELAY: Duration = Duration::from_millis(20);
const CLEAR_ATTEMPTS: Attempts = Attempts::new(30, 100);
const CLEAR_TIMEOUT: Duration = CLEAR_ATTEMPTS.interval.saturating_mul(CLEAR_ATTEMPTS.count);
const _: () = assert!(CLEAR_TIMEOUT.as_millis() > 2 * TOKEN_LIFETIME.as_millis());
/// The number of token requests that are in flight together.
const TOKEN_CONCURRENCY: usize = 128;
/// The number of clears that wait for their commits together. It exceeds the default namespace count.
const CLEAR_CONCURRENCY: usize = 500;

#[derive(Debug, thiserror::Error)]
pub enum FlushError {
    #[error("namespace {0} has no reachable owner; no key was deleted")]
    NoOwner(NamespaceId),
    #[error("the owner of namespace {0} was started without --allow-flush; no key was deleted")]
    NotAllowed(NamespaceId),
    #[error("the connection is closed, or predates a failover; no key was deleted")]
    Abandoned,
    #[error("some namespaces were not cleared")]
    Incomplete,
}

/// Resolves to whether a clear was committed.
type Commit = Shared<BoxFuture<'static, bool>>;

#[derive(Default)]
struct NamespaceClears {
    /// The number of clears that this process has started.
    count: u64,
    /// The latest of them, with its start time.
    latest: Option<(Instant, Commit)>,
    /// When the latest token with `count` was issued.
    token_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Clears {
    is_allowed: AtomicBool,
    namespaces: RwLock<BTreeMap<NamespaceId, NamespaceClears>>,
}

/// While it exists, this process issues no token and starts no clear.
pub struct ClearGuard<'a>(RwLockReadGuard<'a, BTreeMap<NamespaceId, NamespaceClears>>);

impl ClearGuard<'_> {
    /// Returns when this process last started a clear of `namespace`.
    pub fn get_clear_time(&self, namespace: NamespaceId) -> Option<Instant> {
        self.0.get(&namespace)?.latest.as_ref().map(|(time, _)| *time)
    }

    /// Returns whether a token from before `arrival_time` may still start a clear of `namespace`.
    pub fn is_clear_pending(&self, namespace: NamespaceId, arrival_time: Instant) -> bool {
        let token_time = self.0.get(&namespace).and_then(|clears| clears.token_time);
        token_time.is_some_and(|time| time.min(arrival_time).elapsed() <= TOKEN_LIFETIME)
            && !is_bug_planted("write_passes_clear_token")
    }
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
    let mut namespaces = clears.namespaces.write();
    let clears = namespaces.entry(namespace).or_default();
    let token_time = *clears.token_time.insert(Instant::now());
    Body::ClearToken(ClearToken {
        namespace: namespace.into(),
        epoch: owned.namespace.get_epoch(),
        clear_count: clears.count,
        uptime_ms: (token_time - clients.node.start_time).as_millis() as u64,
        process_id: clients.node.process_id,
    })
}

/// Returns a clear that started after `token` was issued, or `None` if the token is no longer valid.
pub(super) fn start_clear(clients: &ClientState, token: ClearToken) -> Option<Commit> {
    let namespace = clients.node.parse_namespace(token.namespace)?;
    let mut namespaces = clients.clears.namespaces.write();
    let clears = namespaces.get_mut(&namespace)?;
    if let Some((_, commit)) = &clears.latest
        && clears.count > token.clear_count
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
    let latest = Some((Instant::now(), commit.clone()));
    *clears = NamespaceClears { count: token.clear_count + 1, latest, token_time: None };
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

/// Returns whether `owner` has cleared the namespace of `token`.
async fn clear_namespace(clients: &ClientState, owner: NodeKey, token: ClearToken) -> bool {
    if let Some(peer) = clients.membership.get_member(owner).filter(|_| owner != clients.node.key) {
        let body = RequestKind::Clear(token).into();
        return clients.transport.get_outcome(&peer, body, CLEAR_ATTEMPTS).await == Some(true);
    }
    let Some(commit) = start_clear(clients, token) else { return false };
    timeout_at(Instant::now() + CLEAR_TIMEOUT, commit).await == Ok(true)
}

impl<'a> ClientSupport<'a> {
    /// Hold the result from the check of a write until it is queued.
    pub fn lock_clears(self) -> ClearGuard<'a> {
        ClearGuard(self.0.clears.namespaces.read())
    }

    /// Lets this node's namespaces be cleared, at the request of any node.
    pub fn allow_flush(self) {
        self.0.clears.is_allowed.store(true, Ordering::Relaxed);
    }

    /// Deletes every key. It first waits up to `hold_timeout` for all owners, and then requests tokens
    /// until `deadline`. It calls `is_client_waiting` between the arrival and the use of each token.
    pub async fn clear_namespaces<F: Future<Output = bool>>(
        self,
        hold_timeout: Duration,
        deadline: Instant,
        is_client_waiting: impl Fn() -> F,
    ) -> Result<(), FlushError> {
        let clients = self.0;
        let mut namespaces = Vec::from_iter(clients.node.list_namespaces());
        // If the time does not suffice for all namespaces, a repetition reaches others.
        let first_index = clients.node.env.next_u64() as usize % namespaces.len();
        namespaces.rotate_left(first_index);
        if is_bug_planted("flush_local_namespaces_only") {
            namespaces.retain(|namespace| clients.ownership.routes.get_owned(*namespace).is_some());
        }
        let hold_deadline = deadline.min(Instant::now() + hold_timeout);
        // These tokens could expire while a namespace has no owner, so each clear gets a new one.
        stream::iter(namespaces.clone())
            .map(|namespace| request_token(clients, namespace, hold_deadline))
            .buffer_unordered(TOKEN_CONCURRENCY)
            .try_collect::<Vec<_>>()
            .await?;
        let (permits, is_client_waiting) = (&Semaphore::new(TOKEN_CONCURRENCY), &is_client_waiting);
        let clear = |namespace| async move {
            let permit = permits.acquire().await;
            if Instant::now() >= deadline {
                return Err(FlushError::Abandoned);
            }
            let (owner, token) = request_token(clients, namespace, deadline).await?;
            if !is_client_waiting().await && !is_bug_planted("flush_ignores_close") {
                return Err(FlushError::Abandoned);
            }
            drop(permit);
            clear_namespace(clients, owner, token).await.then_some(()).ok_or(FlushError::Incomplete)
        };
        // Every request must end before the reply, also after another one has failed.
        let results: Vec<_> =
            stream::iter(namespaces).map(clear).buffer_unordered(CLEAR_CONCURRENCY).collect().await;
        let may_have_cleared =
            results.iter().any(|result| matches!(result, Ok(()) | Err(FlushError::Incomplete)));
        let result: Result<(), _> = results.into_iter().collect();
        result.map_err(|error| if may_have_cleared { FlushError::Incomplete } else { error })
    }
}
