//! Recognizes a cache directory that last served a copy of a bucket which stayed in service.
//!
//! A copy has the same cluster ID, and its registrations name the original's processes, which answer
//! pings. But a process registers in only one store, and answers challenges only there.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Store;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::member::Member;
use super::peer_challenge::write_challenge;
use super::registration::Registration;
use super::registry::{READ_CONCURRENCY, create_transient_error, list_node_ids, read_registration};
use super::stop_check::get_answer_timeout;
use crate::error::ClusterError;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The process that last used a cache directory.
#[derive(Clone, Copy)]
pub(crate) struct LastProcess {
    pub process_id: u64,
    pub start_ms: u64,
    /// The [`hash_location`] of its store, or 0 if an earlier release has used the directory.
    pub location_hash: u64,
}

impl LastProcess {
    pub fn has_other_location(self, store: &Store) -> bool {
        self.location_hash != 0 && self.location_hash != hash_location(store)
    }
}

pub(crate) fn hash_location(store: &Store) -> u64 {
    xxh3_64(store.get_location().as_bytes())
}

/// Returns whether `last` is known to have run at another location, and one process has served `store`
/// since before `last` started.
pub(crate) async fn has_served_other_bucket(
    env: &Env,
    store: &Store,
    node_id: &str,
    last: LastProcess,
) -> Result<bool, ClusterError> {
    // At an equal or unknown location, `store` may have been restored in place, and an older peer may
    // have missed the deletes of `last`.
    if !last.has_other_location(store) && !is_bug_planted("equal_location_counts") {
        return Ok(false);
    }
    // If `store` is the copy, its service says nothing about the original's deletes.
    if names_process(&read_registration(store, node_id).await?, last.process_id)
        || (last.has_other_location(store) && is_copy_of_last_location(store, last).await?)
    {
        return Ok(false);
    }
    let check_peer = |registration: Registration| async move {
        // With one wrong clock, a generation is still no earlier than the registration, and `start_ms` no later than the start.
        let is_candidate = |peer: &&Member| {
            peer.node_id != node_id && !peer.is_terminated() && peer.generation < last.start_ms
        };
        let Some(peer) = registration.get_member().filter(is_candidate) else { return Ok(false) };
        request_answer(env, store, peer).await
    };
    is_any_registration(store, check_peer).await
}

/// Returns whether the registrations in `store` were copied from the location at which `last` ran.
pub(crate) async fn is_copy_of_last_location(
    store: &Store,
    last: LastProcess,
) -> Result<bool, ClusterError> {
    let names_location = |registration| async move {
        Ok(names_process(&registration, last.process_id)
            || matches!(registration, Registration::Intact(_, details)
            if [details.location_hash, details.former_location_hash].contains(&last.location_hash)))
    };
    Ok(!is_bug_planted("former_location_ignored")
        && is_any_registration(store, names_location).await?)
}

/// Skips the registrations that cannot be decoded. Fails if a listed one gets 404.
async fn is_any_registration<F: Future<Output = Result<bool, ClusterError>>>(
    store: &Store,
    check: impl Fn(Registration) -> F,
) -> Result<bool, ClusterError> {
    let check = &check;
    let check_node = |node_id: String| async move {
        match read_registration(store, &node_id).await {
            Err(ClusterError::Registration { .. }) => Ok(false),
            Ok(Registration::Missing) if !is_bug_planted("lost_registration_counts") => {
                Err(create_transient_error(&node_id, "it is listed, but its downloads get 404"))
            }
            result => check(result?).await,
        }
    };
    let checks = stream::iter(list_node_ids(store).await?).map(check_node);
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

/// Returns whether the process of `peer` answers a challenge. A later process of its node does not count.
async fn request_answer(env: &Env, store: &Store, peer: &Member) -> Result<bool, ClusterError> {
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
