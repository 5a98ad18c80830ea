//! Recognizes a cache directory that last served a copy of a bucket which stayed in service.
//!
//! A copy has the same cluster ID, and its registrations name the original's processes, which answer
//! pings. But a process registers in only one store, and answers challenges only there.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::time::{Instant, sleep};

use super::member::Member;
use super::peer_challenge::write_challenge;
use super::registration::Registration;
use super::registry::{READ_CONCURRENCY, list_node_ids, read_registration};
use super::stop_check::get_answer_timeout;
use crate::error::ClusterError;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The process that last used a cache directory.
#[derive(Clone, Copy)]
pub(crate) struct LastProcess {
    pub process_id: u64,
    pub start_ms: u64,
}

/// Returns whether `last` is not registered in `store`, and a node has run on `store` since before
/// `last` started. That node has seen every manifest of `store` that `last` can have seen.
pub(crate) async fn has_served_other_bucket(
    env: &Env,
    store: &Store,
    node_id: &str,
    last: LastProcess,
) -> Result<bool, ClusterError> {
    if names_process(&read_registration(store, node_id).await?, last.process_id) {
        return Ok(false);
    }
    let check_peer = |peer_id: String| async move {
        let registration = match read_registration(store, &peer_id).await {
            Err(ClusterError::Registration { .. }) => return Ok(false),
            result => result?,
        };
        // With one wrong clock, a generation is still no earlier than the registration, and `start_ms` no later than the start.
        let is_candidate = |peer: &&Member| {
            peer.node_id != node_id && !peer.is_terminated() && peer.generation < last.start_ms
        };
        match registration.get_member().filter(is_candidate) {
            Some(peer) => answers_challenge(env, store, peer).await,
            None => Ok(false),
        }
    };
    let checks = stream::iter(list_node_ids(store).await?).map(check_peer);
    checks.buffer_unordered(READ_CONCURRENCY).try_any(std::future::ready).await
}

/// Returns whether `store` has no object for `node_id`, not even a damaged one.
pub(crate) async fn is_unregistered(store: &Store, node_id: &str) -> Result<bool, ClusterError> {
    Ok(read_registration(store, node_id).await? == Registration::Missing)
}

pub(super) fn names_process(registration: &Registration, process_id: u64) -> bool {
    let Registration::Intact(member, details) = registration else { return false };
    member.process_id == process_id
        || details.predecessors.iter().any(|process| process.process_id == process_id)
}

/// Returns whether the process of `peer` itself answers. A later process of its node does not count.
async fn answers_challenge(env: &Env, store: &Store, peer: &Member) -> Result<bool, ClusterError> {
    let start_time = Instant::now();
    let Registration::Intact(_, challenged) = write_challenge(env, store, &peer.node_id).await?
    else {
        return Ok(false);
    };
    let deadline = Instant::now() + get_answer_timeout(start_time.elapsed());
    while challenged.has_open_challenge() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        // Another node may already have replaced the answered challenge with its own.
        if let Registration::Intact(member, details) =
            read_registration(store, &peer.node_id).await?
            && member.process_id == peer.process_id
            && (details.is_challenge_answered || details.challenge != challenged.challenge)
        {
            return Ok(true);
        }
    }
    Ok(false)
}
