//! Checking the source time before the first write. The options that accept an older source are part
//! of each request, so they cannot be added once some namespaces have applied a chunk.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tierkv_format::{SlotMap, get_slot};

use super::generations::CONCURRENT_REQUEST_COUNT;
use super::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

/// Fails unless every namespace accepts rows of `source_time_ms`.
pub fn check_source_time(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    source_time_ms: u64,
) -> Result<()> {
    let (slot_map, mut keys) = (SlotMap::new(namespace_count), BTreeMap::new());
    for key in (0_u32..).map(|index| index.to_string()) {
        keys.insert(slot_map.get_namespace(get_slot(key.as_bytes())), key);
        if keys.len() == usize::from(namespace_count) {
            break;
        }
    }
    run_in_parallel(keys.values(), CONCURRENT_REQUEST_COUNT, |key, _| {
        // An expired row changes nothing.
        let mut command = redis::cmd("IMPORT");
        command.arg((key, source_time_ms, "PXAT", 1, "STRING", ""));
        owners
            .query_with_retries::<i64>(get_slot(key.as_bytes()), &command, STALL_TIMEOUT)
            .map(drop)
    })
    .context("the cluster refused the import")
}
