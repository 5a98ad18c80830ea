//! Detecting that a FLUSHALL, a rollback or a repair has removed rows that an import wrote.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result};
use tierkv_format::{NamespaceId, SlotMap};

use super::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::{OwnerMap, is_transient};

const CONCURRENT_REQUEST_COUNT: usize = 64;

/// The numbers of `TIERKV GENERATION`.
pub type Generations = BTreeMap<NamespaceId, [u64; 2]>;

/// Returns the namespace count, and the generation of `slot`.
fn fetch_generation(owners: &OwnerMap<'_>, slot: u16) -> Result<(u16, [u64; 2])> {
    let start_time = Instant::now();
    loop {
        match owners.query_owner(slot, redis::cmd("TIERKV").arg("GENERATION").arg(slot)) {
            Ok((namespace_count, cleared_batch, start_ms)) => {
                return Ok((namespace_count, [cleared_batch, start_ms]));
            }
            Err(error) if is_transient(&error) && start_time.elapsed() < STALL_TIMEOUT => {}
            Err(error) => {
                return Err(error).context(format!("TIERKV GENERATION failed for slot {slot}"));
            }
        }
    }
}

pub fn fetch_generations(owners: &OwnerMap<'_>) -> Result<Generations> {
    let (namespace_count, _) = fetch_generation(owners, 0)?;
    let (slot_map, generations) = (SlotMap::new(namespace_count), Mutex::new(Generations::new()));
    run_in_parallel(0..namespace_count, CONCURRENT_REQUEST_COUNT, |namespace, _| {
        let (_, generation) = fetch_generation(owners, *slot_map.get_slots(namespace).start())?;
        generations.lock().expect("no thread panics").insert(namespace, generation);
        Ok(())
    })?;
    Ok(generations.into_inner().expect("no thread panics"))
}
