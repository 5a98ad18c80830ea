//! Keeps the shard port off every address that a slot map has named. See `journal/write-routing.md`.

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Store;

use super::registry::{list_node_ids, read_registration};
use crate::config::{ClusterConfig, split_address};
use crate::error::ClusterError;

const READ_CONCURRENCY: usize = 32;

fn normalize_address(address: &str) -> Option<(String, u16)> {
    let (host, port) = split_address(address)?;
    Some((if host == "localhost" { "127.0.0.1" } else { host }.to_ascii_lowercase(), port))
}

impl ClusterConfig {
    /// Fails if `address`, the direct address of `node_id`, is among `shard_addresses`.
    pub(crate) fn check_direct_address(
        &self,
        node_id: &str,
        address: &str,
    ) -> Result<(), ClusterError> {
        let is_same = |other: &String| normalize_address(other) == normalize_address(address);
        if !self.shard_addresses.iter().any(is_same) {
            return Ok(());
        }
        Err(ClusterError::InvalidConfig(format!(
            "{address} is the direct address of node {node_id}; shard_advertise and shard_listen \
             need addresses that no direct port has had"
        )))
    }
}

/// Checks the direct address of every other registered node, also of a stopped or forgotten one, and
/// that of this node's previous process.
pub(super) async fn check_shard_addresses(
    store: &Store,
    config: &ClusterConfig,
) -> Result<(), ClusterError> {
    if config.shard_addresses.is_empty() || is_bug_planted("shard_address_unchecked") {
        return Ok(());
    }
    let check_node = |node_id: String| async move {
        let registration = read_registration(store, &node_id).await?;
        (registration.get_member())
            .map_or(Ok(()), |member| config.check_direct_address(&node_id, &member.address))
    };
    let checks: Vec<_> = list_node_ids(store).await?.into_iter().map(check_node).collect();
    stream::iter(checks).buffered(READ_CONCURRENCY).try_collect().await
}
