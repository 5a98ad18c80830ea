//! The rollback guard's state on the cache disk: the highest commit sequence seen for each namespace,
//! as an owner, as a witness or through gossip, and one known commit. `Ownership::read_checked_head`
//! refuses a head that lacks either.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use prost::Message;
use tierkv_cache::CacheDirectory;
use tierkv_engine::{Engine, KnownCommit, RollbackGuard, read_head};
use tierkv_format::NamespaceId;
use tokio::time::sleep;

use super::latest_commits::LatestCommit;
use super::peer_sequences::fetch_peer_sequences;
use super::state::Ownership;
use crate::error::ClusterError;
use crate::membership::{
    DirectoryHistory, LastProcess, has_served_other_bucket, hash_location,
    is_copy_of_last_location, is_unregistered,
};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps the state of the most namespaces within the size limit of a state file.
const MAX_SAVED_COMMIT_COUNT: usize = 5000;
const HEAD_READ_CONCURRENCY: usize = 64;

/// All copies of a bucket share the state. With one for each location, nodes that have moved to a copy
/// would serve the outdated original again.
fn get_state_name(engine: &Engine) -> String {
    format!("manifests-{:016x}", engine.get_cluster_record().cluster_id)
}

/// The end of the state, which earlier releases ignore.
#[derive(Message)]
struct SavedCommits {
    #[prost(message, repeated, tag = "1")]
    commits: Vec<KnownCommit>,
    /// See [`hash_location`].
    #[prost(fixed64, tag = "2")]
    location_hash: u64,
}

/// Each of the first two lists has an item for each namespace, or is empty.
#[derive(Default)]
pub(crate) struct SavedSequences {
    sequences: Vec<u64>,
    latest_commits: Vec<LatestCommit>,
    known_commits: Vec<KnownCommit>,
    last_process_id: Option<u64>,
}

impl SavedSequences {
    pub fn get_directory_history(&self) -> DirectoryHistory {
        DirectoryHistory {
            is_new: self.sequences.is_empty(),
            last_process_id: self.last_process_id,
        }
    }
}

/// Returns the saved sequences, unless they belong to a copy of this bucket.
pub(crate) async fn load_sequences(
    engine: &Engine,
    directory: &CacheDirectory,
    node_id: &str,
) -> Result<SavedSequences, ClusterError> {
    let bytes = match directory.read_state(&get_state_name(engine)).await {
        // No retry restores a damaged file. As after the loss of the disk, the peers remember.
        Err(error) if error.kind() == ErrorKind::InvalidData => {
            tracing::warn!(%error, "the known manifest numbers are lost");
            None
        }
        result => result.map_err(|error| ClusterError::RollbackGuard(error.to_string()))?,
    };
    let bytes = bytes.unwrap_or_default();
    let namespace_count = usize::from(engine.get_cluster_record().namespace_count);
    let number_bytes = (3 * namespace_count + 2) * size_of::<u64>();
    let (bytes, commit_bytes) = bytes.split_at(number_bytes.min(bytes.len()));
    let SavedCommits { commits: known_commits, location_hash } = SavedCommits::decode(commit_bytes)
        .map_err(|error| ClusterError::RollbackGuard(error.to_string()))?;
    let mut sequences = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    // Earlier releases neither write nor read the further numbers.
    let further_numbers = sequences.split_off(namespace_count.min(sequences.len()));
    let &[process_id, start_ms, ref commits @ ..] = &further_numbers[..] else {
        return Ok(SavedSequences { sequences, ..SavedSequences::default() });
    };
    let last = LastProcess { process_id, start_ms, location_hash };
    if has_served_other_bucket(engine.get_env(), engine.get_store(), node_id, last).await? {
        tracing::warn!(
            "the cache directory last served a copy of this bucket while other nodes served this \
             one, so its manifest numbers are discarded"
        );
        return Ok(SavedSequences::default());
    }
    // A spare that has tested a copy looks like a node that joined after the cluster had moved there. Its
    // commits would stop every owner, and discarding them could revive keys, so an operator decides.
    if !known_commits.is_empty()
        && last.has_other_location(engine.get_store())
        && is_unregistered(engine.get_store(), node_id).await?
        && !is_copy_of_last_location(engine.get_store(), last).await?
        && is_any_commit_missing(engine, &known_commits).await
    {
        return Err(ClusterError::InvalidConfig(
            "cache_dir remembers commits from another location of this cluster, which this bucket lacks; \
             if the directory has served a test copy, empty it; if this bucket was restored from an old \
             copy, its deleted keys are back, so stop all nodes and see `tierkv repair --accept-rollback`"
                .into(),
        ));
    }
    let decode_commit = |&[sequence, time_ms]: &[u64; 2]| LatestCommit { sequence, time_ms };
    let latest_commits = commits.as_chunks().0.iter().map(decode_commit).collect();
    Ok(SavedSequences {
        sequences,
        latest_commits,
        known_commits,
        last_process_id: Some(process_id),
    })
}

/// Skips the heads that it cannot read. Their owners check the commits later.
async fn is_any_commit_missing(engine: &Engine, commits: &[KnownCommit]) -> bool {
    let is_missing = |commit: KnownCommit| async move {
        let head = read_head(engine.get_store(), commit.namespace as NamespaceId).await;
        head.is_ok_and(|head| commit.is_missing_from(&head.manifest))
    };
    let checks = stream::iter(commits.to_vec()).map(is_missing);
    checks.buffer_unordered(HEAD_READ_CONCURRENCY).any(std::future::ready).await
}

pub(crate) fn restore_sequences(ownership: &Ownership, saved: SavedSequences) {
    for (namespace, sequence) in ownership.node.list_namespaces().zip(saved.sequences) {
        ownership.membership.observe_sequence(namespace, sequence);
    }
    for (namespace, commit) in ownership.node.list_namespaces().zip(saved.latest_commits) {
        ownership.adopt_commit(namespace, commit);
    }
    saved.known_commits.into_iter().for_each(|commit| ownership.remember_commit(commit));
}

#[async_trait]
impl RollbackGuard for Ownership {
    async fn fetch_known_sequence(&self, namespace: NamespaceId) -> u64 {
        fetch_peer_sequences(self, namespace).await;
        self.membership.get_known_sequence(namespace)
    }
}

/// Writes the state, unless it equals `saved_bytes`.
pub(crate) async fn save_sequences(
    ownership: &Ownership,
    directory: &CacheDirectory,
    saved_bytes: &mut Vec<u8>,
) {
    let get_sequence = |namespace| {
        ownership.record_owned_progress(namespace);
        ownership.membership.get_known_sequence(namespace)
    };
    let node = &ownership.node;
    let encode_commit = |namespace| {
        let LatestCommit { sequence, time_ms } = ownership.latest_commits.get_commit(namespace);
        [sequence, time_ms]
    };
    let sequences = Vec::from_iter(node.list_namespaces().map(get_sequence));
    ownership.record_known_owners();
    let numbers = (sequences.into_iter())
        .chain([node.process_id, node.start_ms])
        .chain(node.list_namespaces().flat_map(encode_commit));
    let mut bytes = Vec::from_iter(numbers.flat_map(u64::to_le_bytes));
    let commits = (node.list_namespaces())
        .filter_map(|namespace| ownership.known_commits.get_first_commit(namespace));
    let commits = commits.take(MAX_SAVED_COMMIT_COUNT).collect();
    bytes.extend(
        SavedCommits { commits, location_hash: hash_location(&node.store) }.encode_to_vec(),
    );
    if bytes != *saved_bytes {
        match directory.write_state(&get_state_name(&ownership.node.engine), &bytes).await {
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
