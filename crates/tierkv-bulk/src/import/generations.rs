//! Detecting that a FLUSHALL, a rollback or a repair has removed rows that an import wrote.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Context, Result};
use tierkv_format::{NamespaceId, SlotMap};

use super::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

pub const CONCURRENT_REQUEST_COUNT: usize = 64;

/// The numbers of `TIERKV GENERATION`.
pub type Generations = BTreeMap<NamespaceId, [u64; 2]>;

/// Returns the namespace count, and the generation of `slot`.
pub fn fetch_generation(owners: &OwnerMap<'_>, slot: u16) -> Result<(u16, [u64; 2])> {
    let (namespace_count, cleared_batch, start_ms) = owners
        .query_with_retries(slot, redis::cmd("TIERKV").arg("GENERATION").arg(slot), STALL_TIMEOUT)
        .with_context(|| format!("TIERKV GENERATION failed for slot {slot}"))?;
    Ok((namespace_count, [cleared_batch, start_ms]))
}

pub fn fetch_slot_map(owners: &OwnerMap<'_>) -> Result<SlotMap> {
    Ok(SlotMap::new(fetch_generation(owners, 0)?.0))
}

pub fn fetch_generations(owners: &OwnerMap<'_>) -> Result<Generations> {
    let (slot_map, generations) = (fetch_slot_map(owners)?, Mutex::new(Generations::new()));
    run_in_parallel(
        0..slot_map.get_namespace_count(),
        CONCURRENT_REQUEST_COUNT,
        |namespace, _| {
            let (_, generation) = fetch_generation(owners, *slot_map.get_slots(namespace).start())?;
            generations.lock().expect("no thread panics").insert(namespace, generation);
            Ok(())
        },
    )?;
    Ok(generations.into_inner().expect("no thread panics"))
}
