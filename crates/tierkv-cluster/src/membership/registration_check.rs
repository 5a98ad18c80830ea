//! The check of the registrations by `tierkv verify`.

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_store::Store;

use super::registration::Registration;
use super::registry::{READ_CONCURRENCY, list_node_ids, read_registration};
use crate::error::ClusterError;

/// Returns the IDs of the nodes whose registrations fail their checksums. A damaged upload does not
/// count, because its node replaces it.
pub async fn list_corrupt_registrations(store: &Store) -> Result<Vec<String>, ClusterError> {
    let check_node = |node_id: String| async move {
        let registration = read_registration(store, &node_id).await?;
        Ok((registration == Registration::Unreadable).then_some(node_id))
    };
    let checks = stream::iter(list_node_ids(store).await?).map(check_node);
    checks
        .buffered(READ_CONCURRENCY)
        .try_filter_map(async |node_id| Ok(node_id))
        .try_collect()
        .await
}
