//! Making the cluster refuse older imports, if the source may have deleted data without a ledger entry.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tierkv_format::SlotMap;

use crate::import::generations::{CONCURRENT_REQUEST_COUNT, fetch_generation};
use crate::import::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

/// Raises the migration floor of every namespace to the current time. Returns the earliest source
/// time that all of them accept, and the time until then.
pub fn raise_floors(owners: &OwnerMap<'_>) -> Result<(u64, Duration)> {
    let (namespace_count, _) = fetch_generation(owners, 0)?;
    let (slot_map, latest) = (SlotMap::new(namespace_count), Mutex::new((0, Duration::ZERO)));
    run_in_parallel(0..namespace_count, CONCURRENT_REQUEST_COUNT, |namespace, _| {
        let (_, earliest_ms, remaining_ms): (String, u64, u64) = owners.query_with_retries(
            *slot_map.get_slots(namespace).start(),
            redis::cmd("TIERKV").arg(("INGEST", "RAISEFLOOR", namespace)),
            STALL_TIMEOUT,
        )?;
        let mut latest = latest.lock().expect("no thread panics");
        *latest = latest.max((earliest_ms, Duration::from_millis(remaining_ms)));
        Ok(())
    })
    .map_err(|error| match error.to_string().contains("expected TIERKV INGEST") {
        true => {
            anyhow!("a node does not support TIERKV INGEST RAISEFLOOR; upgrade all nodes first")
        }
        false => error.context("cannot raise the ledger's floor"),
    })?;
    Ok(latest.into_inner().expect("no thread panics"))
}
