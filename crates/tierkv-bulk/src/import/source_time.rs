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

/// Sends a row with `get_options` of each namespace to its owner. The row has expired, so it changes nothing.
pub fn send_expired_rows<Options: ToRedisArgs>(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    get_options: impl Fn(NamespaceId) -> Options + Sync,
) -> Result<()> {
    let (slot_map, mut keys) = (SlotMap::new(namespace_count), BTreeMap::new());
    for key in (0_u32..).map(|index| index.to_string()) {
        keys.insert(slot_map.get_namespace(get_slot(key.as_bytes())), key);
        if keys.len() == usize::from(namespace_count) {
            break;
        }
    }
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
