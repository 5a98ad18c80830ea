//! Checking the source time before the first write. The options that accept an older source are part
//! of each request, so they cannot be added once some namespaces have applied a chunk.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use redis::ToRedisArgs;
use tierkv_format::{NamespaceId, SlotMap, get_slot};

use super::generations::CONCURRENT_REQUEST_COUNT;
use super::inputs::InputFile;
use super::sender::STALL_TIMEOUT;
use crate::ingest::{SourceBatches, run_in_parallel};
use crate::slot_owners::OwnerMap;

/// Returns the last batch of each namespace that `files` export; of several exports, the lowest.
pub fn list_source_batches(files: &[InputFile]) -> SourceBatches {
    let mut snapshots = Vec::from_iter(files.iter().filter_map(|file| file.snapshot));
    snapshots.sort_by_key(|snapshot| std::cmp::Reverse(snapshot.last_batch));
    (snapshots.iter())
        .map(|snapshot| {
            (snapshot.namespace, (snapshot.last_batch, snapshot.branch_id.unwrap_or(0)))
        })
        .collect()
}

/// An ingest with a branch ID ignores the deletes through its batch for all rows of the namespace. So this
/// sets the ID to 0 unless each of `files` includes those deletes, and returns whether it did.
/// `is_exact` means that [`super::branches::check_branches`] returned no namespace.
pub fn clear_unshared_branches(
    source_batches: &mut SourceBatches,
    files: &[InputFile],
    is_exact: bool,
) -> bool {
    let mut has_cleared_branch = false;
    for (namespace, (batch, branch_id)) in source_batches {
        let is_shared = files.iter().all(|file| {
            file.snapshot.is_some_and(|snapshot| {
                is_exact
                    || snapshot.namespace != *namespace
                    || (snapshot.last_batch, snapshot.branch_id) == (*batch, Some(*branch_id))
            })
        });
        if !is_shared {
            (*branch_id, has_cleared_branch) = (0, true);
        }
    }
    has_cleared_branch
}

/// Returns a key with one of `prefixes` in each namespace that has one.
fn find_namespace_keys(prefixes: &[String], namespace_count: u16) -> BTreeMap<NamespaceId, String> {
    // This many suffixes reach every slot, unless the prefix has a hash tag.
    const SUFFIX_COUNT: u32 = 1 << 18;
    let (slot_map, mut keys) = (SlotMap::new(namespace_count), BTreeMap::new());
    for prefix in prefixes {
        for key in (0..SUFFIX_COUNT).map(|index| format!("{prefix}{index}")) {
            keys.insert(slot_map.get_namespace(get_slot(key.as_bytes())), key);
            if keys.len() == usize::from(namespace_count) {
                return keys;
            }
        }
    }
    keys
}

/// Sends a row with `get_options` of each namespace to its owner. The row has expired, so it changes nothing.
pub fn send_expired_rows<Options: ToRedisArgs>(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    get_options: impl Fn(NamespaceId) -> Options + Sync,
) -> Result<()> {
    let prefixes: Vec<String> =
        owners.query_with_retries(0, redis::cmd("ACL").arg("WRITEPREFIXES"), STALL_TIMEOUT)?;
    let keys = find_namespace_keys(&prefixes, namespace_count);
    run_in_parallel(keys.iter(), CONCURRENT_REQUEST_COUNT, |(namespace, key), _| {
        let mut command = redis::cmd("IMPORT");
        command.arg(key).arg(get_options(*namespace)).arg(("PXAT", 1, "STRING", ""));
        owners
            .query_with_retries::<i64>(get_slot(key.as_bytes()), &command, STALL_TIMEOUT)
            .map(drop)
    })
}

/// Fails unless every namespace accepts rows of `source_time_ms` and of its batch in `source_batches`.
pub fn check_source_time(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    source_time_ms: u64,
    source_batches: &SourceBatches,
) -> Result<()> {
    send_expired_rows(owners, namespace_count, |namespace| {
        (source_time_ms, source_batches.get(&namespace).map(|(batch, _)| ("BATCH", *batch)))
    })
    .context("the cluster refused the import")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_cover_each_namespace_that_their_prefix_reaches() {
        for (prefix, expected) in [("", 4096), ("fraud:", 4096), ("{fraud}:", 1)] {
            let keys = find_namespace_keys(&[prefix.into()], 4096);
            assert_eq!(keys.len(), expected, "{prefix}");
            assert!(keys.values().all(|key| key.starts_with(prefix)));
        }
    }
}
