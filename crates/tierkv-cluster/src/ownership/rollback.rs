//! The rollback guard's state on the cache disk: the highest commit sequence seen for each namespace,
//! as an owner, as a witness or through gossip. `Ownership::read_checked_head` refuses an older head.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::CacheDirectory;
use tokio::time::sleep;

use super::state::Ownership;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The name includes the cluster ID, so another cluster's state is never read.
fn get_state_name(ownership: &Ownership) -> String {
    format!("manifests-{:016x}", ownership.node.engine.get_cluster_record().cluster_id)
}

pub(crate) async fn load_sequences(ownership: &Ownership, directory: &CacheDirectory) {
    match directory.read_state(&get_state_name(ownership)).await {
        Ok(bytes) => {
            let bytes = bytes.unwrap_or_default();
            for (namespace, sequence) in ownership.node.list_namespaces().zip(bytes.as_chunks().0) {
                ownership.membership.observe_sequence(namespace, u64::from_le_bytes(*sequence));
            }
        }
        Err(error) => tracing::warn!(%error, "cannot read the known manifest numbers"),
    }
}

/// Writes the state, unless it equals `saved_bytes`.
pub(crate) async fn save_sequences(
    ownership: &Ownership,
    directory: &CacheDirectory,
    saved_bytes: &mut Vec<u8>,
) {
    let encode_sequence = |namespace| {
        ownership.record_owned_progress(namespace);
        ownership.membership.get_known_sequence(namespace).to_le_bytes()
    };
    let bytes: Vec<u8> = ownership.node.list_namespaces().flat_map(encode_sequence).collect();
    if bytes != *saved_bytes {
        match directory.write_state(&get_state_name(ownership), &bytes).await {
            Ok(()) => *saved_bytes = bytes,
            Err(error) => tracing::debug!(%error, "cannot save the known manifest numbers"),
        }
    }
}

pub(crate) async fn save_sequences_periodically(
    ownership: Arc<Ownership>,
    directory: Arc<CacheDirectory>,
) {
    let mut saved_bytes = Vec::new();
    loop {
        sleep(SAVE_INTERVAL).await;
        save_sequences(&ownership, &directory, &mut saved_bytes).await;
    }
}
