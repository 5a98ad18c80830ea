//! The key counts of other nodes, for `INFO`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::Feature;
use tokio::time::Instant;

use super::{ClientState, ClientSupport};
use crate::membership::Member;
use crate::transport::{Attempts, Body, KeyEstimate, NodeUsage};

const USAGE_ATTEMPTS: Attempts = Attempts::new(2, 100);
/// An estimate of the whole keyspace is reused for this long for each peer, which bounds the request rate.
const ESTIMATE_LIFETIME_PER_PEER: Duration = Duration::from_millis(25);
/// Keys are hashed, so these nodes represent a larger cluster.
const MAX_SAMPLED_PEER_COUNT: usize = 64;

/// The latest estimate of the whole keyspace, and when it expires.
pub(super) type EstimateCache = tokio::sync::Mutex<Option<(KeyEstimate, Instant)>>;

pub(crate) fn measure_usage(clients: &ClientState) -> NodeUsage {
    NodeUsage { keys: ClientSupport(clients).estimate_owned_keys() }
}

impl ClientSupport<'_> {
    pub fn estimate_owned_keys(self) -> KeyEstimate {
        let mut estimate = KeyEstimate::default();
        for owned in self.0.ownership.list_owned() {
            let key_count = owned.namespace.get_statistics().estimated_key_count;
            estimate.namespace_count += 1;
            estimate.key_count += key_count;
            estimate.expiring_key_count +=
                owned.namespace.estimate_expiring_key_count().min(key_count);
        }
        estimate
    }

    /// Extrapolates to the namespaces whose owner was not asked or did not answer.
    pub async fn estimate_all_keys(self) -> KeyEstimate {
        let mut cache = self.0.estimate_cache.lock().await;
        if let Some((estimate, _)) = cache.filter(|(_, expiry_time)| Instant::now() < *expiry_time)
        {
            return estimate;
        }
        let peers = self.sample_peers();
        let mut parts = Vec::from_iter(self.fetch_usages(&peers).await.map(|usage| usage.keys));
        parts.push(self.estimate_owned_keys());
        let namespace_count = u64::from(self.0.node.slot_map.get_namespace_count());
        let sampled_count = parts.iter().map(|part| part.namespace_count).sum::<u64>().max(1);
        let extrapolate = |get_count: fn(&KeyEstimate) -> u64| {
            parts.iter().map(get_count).sum::<u64>() * namespace_count / sampled_count
        };
        let estimate = KeyEstimate {
            namespace_count,
            key_count: extrapolate(|part| part.key_count),
            expiring_key_count: extrapolate(|part| part.expiring_key_count),
        };
        *cache = Some((estimate, Instant::now() + ESTIMATE_LIFETIME_PER_PEER * peers.len() as u32));
        estimate
    }

    fn sample_peers(self) -> Vec<Arc<Member>> {
        // This feature and the request were added in the same release.
        let peers = self.0.membership.list_peers(|peer| {
            peer.is_live() && peer.supported_features.contains(Feature::Collections)
        });
        self.0.node.sample(peers, MAX_SAMPLED_PEER_COUNT)
    }

    async fn fetch_usages(self, peers: &[Arc<Member>]) -> impl Iterator<Item = NodeUsage> + use<> {
        let request = |peer| self.0.transport.call(peer, Body::MeasureUsage(()), USAGE_ATTEMPTS);
        join_all(peers.iter().map(request)).await.into_iter().filter_map(|reply| match reply? {
            Body::Usage(usage) => Some(usage),
            _ => None,
        })
    }
}
