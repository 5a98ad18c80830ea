//! Detecting that a FLUSHALL, a drop, a restore, a rollback or a repair has removed rows that an import wrote.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Context, Result};
use tierkv_format::{NamespaceId, SlotMap};

use super::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

pub const CONCURRENT_REQUEST_COUNT: usize = 64;
/// The index of the last drop's number in a generation.
const DROP_INDEX: usize = 3;

/// The numbers of `TIERKV GENERATION slot PREFIX key-prefix` that follow the namespace count.
pub type Generations = BTreeMap<NamespaceId, Vec<u64>>;

/// Returns the namespace count, and the generation of `slot`.
fn fetch_generation(owners: &OwnerMap<'_>, slot: u16, key_prefix: &str) -> Result<(u16, Vec<u64>)> {
    let query = |arguments: &[&str]| {
        let mut command = redis::cmd("TIERKV");
        command.arg(("GENERATION", slot, arguments));
        owners.query_with_retries::<Vec<u64>>(slot, &command, STALL_TIMEOUT)
    };
    let numbers = match query(&["PREFIX", key_prefix]) {
        // An owner of an earlier release reports neither restores nor drops.
        Err(error) if format!("{error:#}").contains("wrong number of arguments") => query(&[]),
        result => result,
    };
    let numbers = numbers.with_context(|| format!("TIERKV GENERATION failed for slot {slot}"))?;
    let (namespace_count, generation) =
        numbers.split_first().context("the reply to TIERKV GENERATION is empty")?;
    Ok(((*namespace_count).try_into()?, generation.into()))
}

pub fn fetch_slot_map(owners: &OwnerMap<'_>) -> Result<SlotMap> {
    Ok(SlotMap::new(fetch_generation(owners, 0, "")?.0))
}

/// Only the drops that can match a key with `key_prefix` count.
pub fn fetch_generations(owners: &OwnerMap<'_>, key_prefix: &str) -> Result<Generations> {
    let (slot_map, generations) = (fetch_slot_map(owners)?, Mutex::new(Generations::new()));
    run_in_parallel(
        0..slot_map.get_namespace_count(),
        CONCURRENT_REQUEST_COUNT,
        |namespace, _| {
            let slot = *slot_map.get_slots(namespace).start();
            let (_, generation) = fetch_generation(owners, slot, key_prefix)?;
            generations.lock().expect("no thread panics").insert(namespace, generation);
            Ok(())
        },
    )?;
    Ok(generations.into_inner().expect("no thread panics"))
}

/// Returns whether rows may have been removed between the fetches of `earlier` and of `later`.
pub fn may_have_removed_rows(earlier: &Generations, later: &Generations) -> bool {
    let has_changed = |(earlier, later): (&Vec<u64>, &Vec<u64>)| {
        // The number of the last drop decreases when an old drop is no longer listed.
        (earlier.iter().zip(later).enumerate())
            .any(|(index, (old, new))| if index == DROP_INDEX { new > old } else { new != old })
    };
    earlier.values().zip(later.values()).any(has_changed)
}
