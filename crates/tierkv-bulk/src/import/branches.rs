//! Refusing an export of a copy of the bucket that has taken writes of its own. Neither its source
//! time nor its batch numbers show which deletes it lacks.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tierkv_format::SlotMap;

use super::generations::CONCURRENT_REQUEST_COUNT;
use super::inputs::InputFile;
use super::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

fn fetch_branch_id(owners: &OwnerMap<'_>, slot: u16, batch: u64) -> Result<u64> {
    let mut command = redis::cmd("TIERKV");
    command.arg(("GENERATION", slot, batch));
    match owners.query_with_retries::<[u64; 4]>(slot, &command, STALL_TIMEOUT) {
        Ok([.., branch_id]) => Ok(branch_id),
        // An owner of an earlier release keeps no branches.
        Err(error) if format!("{error:#}").contains("wrong number of arguments") => Ok(0),
        Err(error) => Err(error).context(format!("TIERKV GENERATION failed for slot {slot}")),
    }
}

/// Fails unless the cluster has the last batch of each export among `files` in the same branch.
pub fn check_branches(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    files: &[InputFile],
) -> Result<()> {
    let snapshots = files.iter().filter_map(|file| file.snapshot);
    let branches = BTreeSet::from_iter(snapshots.filter_map(|snapshot| {
        Some((snapshot.namespace, snapshot.last_batch, snapshot.branch_id?))
    }));
    let slot_map = SlotMap::new(namespace_count);
    run_in_parallel(
        branches.iter(),
        CONCURRENT_REQUEST_COUNT,
        |&(namespace, batch, branch_id), _| {
            let stored_id = fetch_branch_id(owners, *slot_map.get_slots(namespace).start(), batch)?;
            let cause = match stored_id {
                0 => {
                    "is older than the history that the cluster keeps, so the export may be of a copy"
                }
                _ => "is not the cluster's batch of that number, so the export is of a copy",
            };
            ensure!(
                stored_id == branch_id,
                "batch {batch} of namespace {namespace} in the export {cause}, and would restore the keys \
             that were deleted since the copy. Pass --accept-lost-deletes, and for a copy also a \
             --source-time before it was taken"
            );
            Ok(())
        },
    )
}
