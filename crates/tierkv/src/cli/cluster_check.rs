//! Keeps all connections of one command within one cluster and one bucket.
//!
//! A copy of a bucket has the original's cluster ID and registrations, so its nodes know the
//! original's addresses. Another cluster may also have reused the address of a failed node.

use std::sync::OnceLock;

use anyhow::{Result, ensure};
use redis::InfoDict;
use tierkv_store::Store;

/// What every node must report. The first node supplies each value that `--store` has not set.
#[derive(Clone, Debug, Default)]
pub struct ClusterCheck {
    cluster_id: OnceLock<String>,
    store_location: OnceLock<String>,
}

/// Returns `BUCKET/PREFIX`. Nodes and tools may reach one bucket through different endpoints.
fn remove_endpoint(store_location: &str) -> &str {
    match store_location.split_once("://") {
        Some(("s3", path)) => path,
        Some((_, host_and_path)) => host_and_path.split_once('/').map_or("", |(_, path)| path),
        None => store_location,
    }
}

impl ClusterCheck {
    /// # Panics
    /// After the first connection.
    pub fn require_store(&self, store: &Store) {
        self.store_location.set(store.get_location()).expect("no node has been checked");
    }

    /// # Panics
    /// After the first connection.
    pub fn require_cluster_id(&self, cluster_id: u64) {
        self.cluster_id.set(format!("{cluster_id:016x}")).expect("no node has been checked");
    }

    /// `info` is the reply of `address` to `INFO server`.
    pub fn check_node(&self, info: &InfoDict, address: &str) -> Result<()> {
        let [cluster_id, location] = ["tierkv_cluster_id", "tierkv_store_location"]
            .map(|name| info.get::<String>(name).unwrap_or_default());
        ensure!(
            *self.cluster_id.get_or_init(|| cluster_id.clone()) == cluster_id,
            "this command and the node at {address} belong to different clusters"
        );
        let expected = self.store_location.get_or_init(|| location.clone());
        ensure!(
            remove_endpoint(expected) == remove_endpoint(&location),
            "the node at {address} uses {location}, but this command is for {expected}; one of them may be a copy of the other"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_endpoint_may_differ_from_the_first_node() {
        let check = ClusterCheck::default();
        let is_accepted = |cluster_id: &str, location: &str| {
            let text = format!("tierkv_cluster_id:{cluster_id}\ntierkv_store_location:{location}");
            check.check_node(&InfoDict::new(&text), "host:7000").is_ok()
        };
        assert!(is_accepted("01", "http://first:9000/bucket/db/"));
        assert!(
            is_accepted("01", "https://second/bucket/db/") && is_accepted("01", "s3://bucket/db/")
        );
        assert!(!is_accepted("02", "http://first:9000/bucket/db/"));
        assert!(!is_accepted("01", "http://first:9000/copy/db/"));
        assert!(!is_accepted("01", "s3://bucket/db/copy/") && !is_accepted("01", ""));
    }
}
