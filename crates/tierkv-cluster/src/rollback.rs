//! The rollback guard's state on the cache disk: the highest commit sequence seen for each namespace,
//! as an owner, as a witness or through gossip. `Node::read_checked_head` refuses an older head.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_cache::CacheDirectory;
use tokio::time::sleep;

use crate::node::Node;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// The name includes the cluster ID, so another cluster's state is never read.
fn get_state_name(node: &Node) -> String {
    format!("manifests-{:016x}", node.engine.get_cluster_record().cluster_id)
}

pub(crate) async fn load_sequences(node: &Node, directory: &CacheDirectory) {
    match directory.read_state(&get_state_name(node)).await {
        Ok(bytes) => {
            let bytes = bytes.unwrap_or_default();
            for (state, sequence) in node.witness_states.iter().zip(bytes.as_chunks().0) {
                state.sequence.fetch_max(u64::from_le_bytes(*sequence), Ordering::SeqCst);
            }
        }
        Err(error) => tracing::warn!(%error, "cannot read the known manifest numbers"),
    }
}

/// Writes the state, unless it equals `saved_bytes`.
pub(crate) async fn save_sequences(
    node: &Node,
    directory: &CacheDirectory,
    saved_bytes: &mut Vec<u8>,
) {
    let encode_sequence = |namespace| {
        node.record_owned_progress(namespace);
        node.get_witness_state(namespace).sequence.load(Ordering::SeqCst).to_le_bytes()
    };
    let bytes: Vec<u8> = node.list_namespaces().flat_map(encode_sequence).collect();
    if bytes != *saved_bytes {
        match directory.write_state(&get_state_name(node), &bytes).await {
            Ok(()) => *saved_bytes = bytes,
            Err(error) => tracing::debug!(%error, "cannot save the known manifest numbers"),
        }
    }
}

pub(crate) async fn save_periodically(node: Arc<Node>, directory: Arc<CacheDirectory>) {
    let mut saved_bytes = Vec::new();
    loop {
        sleep(SAVE_INTERVAL).await;
        save_sequences(&node, &directory, &mut saved_bytes).await;
    }
}
