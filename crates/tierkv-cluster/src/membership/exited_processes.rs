//! The IDs of exited processes on the cache disk, for when the store cannot record an exit.
//!
//! An exit is final, so the state stays true in any copy of the directory.

use tierkv_cache::CacheDirectory;

use super::registration::PREDECESSOR_LIMIT;

const STATE_NAME: &str = "exited-processes";

/// Returns the saved IDs, latest first. Without them, a takeover may need an operator.
pub(super) async fn load_exited_processes(directory: &CacheDirectory) -> Vec<u64> {
    let bytes = directory.read_state(STATE_NAME).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the IDs of exited processes");
        None
    });
    bytes.unwrap_or_default().as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

/// Adds `process_ids`, of which the first is the latest, to the saved IDs.
pub(crate) async fn save_exited_processes(directory: &CacheDirectory, mut process_ids: Vec<u64>) {
    let saved_ids = load_exited_processes(directory).await;
    process_ids.retain(|process_id| !saved_ids.contains(process_id));
    if process_ids.is_empty() {
        return;
    }
    let process_ids = process_ids.into_iter().chain(saved_ids).take(PREDECESSOR_LIMIT);
    let bytes = Vec::from_iter(process_ids.flat_map(u64::to_le_bytes));
    if let Err(error) = directory.write_state(STATE_NAME, &bytes).await {
        tracing::warn!(%error, "cannot save the IDs of exited processes");
    }
}
