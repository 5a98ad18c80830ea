//! Refusing an export of a copy of the bucket that has taken writes of its own. Neither its source
//! time nor its batch numbers show which deletes it lacks. Conversely, an export of the cluster's own history
//! includes the deletes through its last batch, so they drop none of its rows.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use tierkv_format::{NamespaceId, SlotMap};

use super::generations::CONCURRENT_REQUEST_COUNT;
use super::inputs::InputFile;
use super::sender::STALL_TIMEOUT;
use super::source_time::send_expired_rows;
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

/// Fails unless every owner accepts a row with the result of `get_options`, which includes `keyword`.
pub fn check_option_support<Options: redis::ToRedisArgs>(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    keyword: &str,
    get_options: impl Fn(NamespaceId) -> Options + Sync,
) -> Result<()> {
    match send_expired_rows(owners, namespace_count, get_options) {
        Err(error) if format!("{error:#}").contains("syntax error") => {
            bail!("a node does not support IMPORT {keyword}; upgrade all nodes first")
        }
        result => result.context("the cluster refused the import"),
    }
}

/// Returns the namespaces in which a dropped row may follow its delete. It cannot if the cluster has the last
/// batch of each of its own exports among `files` in the same branch, and all rows of a file are of that batch.
/// It fails for another branch, unless `accepts_lost_deletes`.
pub fn check_branches(
    owners: &OwnerMap<'_>,
    namespace_count: u16,
    files: &[InputFile],
    accepts_lost_deletes: bool,
) -> Result<BTreeSet<NamespaceId>> {
    let is_described = |file: &InputFile| {
        file.snapshot
            .is_some_and(|snapshot| snapshot.branch_id.is_some() && !snapshot.has_later_rows)
    };
    let unverified_namespaces =
        Mutex::new(match files.iter().filter(|file| file.is_own_export).all(is_described) {
            true => BTreeSet::new(),
            false => (0..namespace_count).collect(),
        });
    let snapshots = files.iter().filter_map(|file| file.snapshot);
    let branches = BTreeSet::from_iter(snapshots.filter_map(|snapshot| {
        Some((snapshot.namespace, snapshot.last_batch, snapshot.branch_id?))
    }));
    if !branches.is_empty() {
        let get_options = |_| (0, "ACCEPTLOST", "BATCH", 0, "BRANCH", 0);
        check_option_support(owners, namespace_count, "BRANCH", get_options)?;
    }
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
                stored_id == branch_id || accepts_lost_deletes,
                "batch {batch} of namespace {namespace} in the export {cause}, and would restore the keys \
             that were deleted since the copy. Pass --accept-lost-deletes, and for a copy also a \
             --source-time before it was taken"
            );
            if batch != 0 && (stored_id != branch_id || branch_id == 0) {
                unverified_namespaces.lock().expect("no thread panics").insert(namespace);
            }
            Ok(())
        },
    )?;
    Ok(unverified_namespaces.into_inner().expect("no thread panics"))
}
