//! Tells a dead peer from one beyond a partition, by a challenge in its registration.
//!
//! The result only decides when a claim starts. Silence is never evidence of revocation.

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
    Ok(update_registration(env, store, node_id, None, decide).await?.content)
}

impl Membership {
    /// Returns whether `peer` answers through the store, or `None` if this node cannot ask it.
    pub async fn challenge_peer(&self, peer: &Member) -> Option<bool> {
        let (env, store, node_id) = (&self.node.env, &self.node.store, &peer.node_id);
        let start_time = Instant::now();
        let challenged = write_challenge(env, store, node_id).await.ok()?;
        sleep(get_answer_timeout(start_time.elapsed())).await;
        Some(read_registration(store, node_id).await.ok()? != challenged)
    }

    /// Returns whether this node and the peers that it reaches are a minority, and `peer` still runs.
    /// A node that reaches no peer is isolated instead.
    pub async fn is_cut_off_from(&self, peer: &Member) -> bool {
        if peer.is_terminated() || self.list_peers(Member::is_live).is_empty() {
            return false;
        }
        let members =
            self.node.sample(self.list_peers(|member| !member.is_terminated()), PING_LIMIT);
        let pings: FuturesUnordered<_> = (members.iter())
            .map(|member| self.transport.ping(member, self.transport.get_probe_attempts()).boxed())
            .collect();
        let required_count = members.len() / 2;
        let reply_count = pings.filter_map(std::future::ready).take(required_count).count().await;
        (1..required_count).contains(&reply_count) && self.challenge_peer(peer).await == Some(true)
    }
}
