//! Tells a dead peer from one beyond a partition, by a challenge in its registration.
//!
//! The result only decides when a claim starts. Silence is never evidence of revocation.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::time::{Instant, sleep};

use super::member::Member;
use super::registration::Registration;
use super::registry::{create_unreadable_error, read_registration, update_registration};
use super::state::Membership;
use super::stop_check::{add_challenge, get_answer_timeout};
use crate::error::ClusterError;

/// The most peers that a node pings to estimate its share of the cluster.
const PING_LIMIT: usize = 64;
/// Half of a larger cluster gives this many replies in about one of 500 samples.
const SAMPLE_MAJORITY_COUNT: usize = 44;
/// For this long after a failure, a node assumes that running peers have noticed the partition too.
const SHORT_CHALLENGE_WINDOW: Duration = Duration::from_secs(1);
const MIN_SHORT_ANSWER_TIMEOUT: Duration = Duration::from_millis(450);
/// A longer upload of a challenge probably includes a pause of this process.
const MAX_CHALLENGE_LATENCY: Duration = Duration::from_secs(5);
/// A node suspects a partition once one of this many nodes has failed.
const PARTITION_DIVISOR: usize = 8;

/// Adds a challenge to the registration of `node_id`, unless one is open, and returns the result.
pub(super) async fn write_challenge(
    env: &Env,
    store: &Store,
    node_id: &str,
) -> Result<Registration, ClusterError> {
    let challenge = env.next_u64().max(1);
    let decide = |registration: &Registration| match registration {
        Registration::Unreadable => Err(create_unreadable_error(node_id)),
        _ => Ok(add_challenge(registration, challenge)),
    };
    Ok(update_registration(env, store, node_id, decide).await?.content)
}

/// Returns whether `member` counts in the majorities of P3. A failed one does, or every minority
/// would become a majority.
fn is_counted(member: &Member) -> bool {
    !member.is_terminated() && !member.is_entry_only
}

impl Membership {
    /// Returns whether `peer` answers through the store, or `None` if this node cannot ask it.
    pub async fn challenge_peer(&self, peer: &Member) -> Option<bool> {
        self.challenge_with_timeout(peer, get_answer_timeout).await
    }

    /// `get_timeout` gets the time that writing the challenge took.
    async fn challenge_with_timeout(
        &self,
        peer: &Member,
        get_timeout: fn(Duration) -> Duration,
    ) -> Option<bool> {
        let (env, store, node_id) = (&self.node.env, &self.node.store, &peer.node_id);
        let start_time = Instant::now();
        let challenged = write_challenge(env, store, node_id).await.ok()?;
        sleep(get_timeout(start_time.elapsed().min(MAX_CHALLENGE_LATENCY))).await;
        Some(read_registration(store, node_id).await.ok()? != challenged)
    }

    /// Returns whether so many nodes have just failed that they may run beyond a partition, and
    /// challenge this node.
    pub(super) fn expects_challenge(&self) -> bool {
        let view = self.lock_view();
        view.has_failure_within(4 * SHORT_CHALLENGE_WINDOW)
            && view.count_members(|member| member.is_failed && !member.is_entry_only)
                * PARTITION_DIVISOR
                >= view.count_members(is_counted)
    }

    /// Returns whether this node and the storage nodes that it reaches are no majority, and `peer` still runs (P3).
    /// A node that reaches none of several peers is isolated instead, and has challenged them.
    pub async fn is_cut_off_from(&self, peer: &Member) -> bool {
        let members = self.list_peers(is_counted);
        let is_pair = members.len() == 1;
        if peer.is_terminated() || (!is_pair && self.list_peers(Member::is_live).is_empty()) {
            return false;
        }
        let members = self.node.sample(members, PING_LIMIT);
        let pings: FuturesUnordered<_> = (members.iter())
            .map(|member| self.transport.ping(member, self.transport.get_probe_attempts()).boxed())
            .collect();
        let majority_count = match members.len() {
            PING_LIMIT => SAMPLE_MAJORITY_COUNT,
            count => count.div_ceil(2),
        };
        let reply_count = pings.filter_map(std::future::ready).take(majority_count).count().await;
        let reaches_entry_node = || {
            !self.is_isolated()
                && !self.list_peers(|other| other.is_live() && other.is_entry_only).is_empty()
        };
        if reply_count >= majority_count || (reply_count == 0 && !is_pair && !reaches_entry_node())
        {
            return false;
        }
        // Half of the nodes also remain after the loss of one of two zones, which must fail over quickly.
        // So must the last storage node, if the cluster is so small that its own failure makes peers expect a challenge.
        let is_last_node = reply_count == 0 && members.len() < PARTITION_DIVISOR;
        let is_short = (is_last_node || reply_count >= members.len() / 2)
            && self.lock_view().has_failure_within(SHORT_CHALLENGE_WINDOW);
        let get_timeout = if is_short { get_short_answer_timeout } else { get_answer_timeout };
        self.challenge_with_timeout(peer, get_timeout).await == Some(true)
    }
}

/// Applies to a peer that [expects the challenge](Membership::expects_challenge).
fn get_short_answer_timeout(latency: Duration) -> Duration {
    MIN_SHORT_ANSWER_TIMEOUT.max(latency * 3)
}
