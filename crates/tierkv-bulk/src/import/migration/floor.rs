//! Making the cluster refuse older imports, if the source may have deleted data without a ledger entry.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tierkv_format::{NamespaceId, SlotMap};

use crate::import::generations::{CONCURRENT_REQUEST_COUNT, fetch_slot_map};
use crate::import::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::OwnerMap;

/// Each raised namespace costs two swaps, and delays the next raise by this much.
const DELAY_PER_NAMESPACE: Duration = Duration::from_millis(50);
const MAX_RAISE_DELAY: Duration = Duration::from_secs(5);
/// A raise blocks the scan for several store round trips.
const MIN_RAISE_DELAY_IN_SCAN: Duration = Duration::from_secs(3);

/// Raises the floors for the rows of one source node that may hide a delete: before such a row applies,
/// and again afterwards, because an export of the cluster holds the deleted data until then.
pub struct FloorScheduler {
    slot_map: SlotMap,
    /// The namespaces of such rows in the current round.
    current_namespaces: BTreeSet<NamespaceId>,
    /// The namespaces of such rows in earlier rounds, until their second raise.
    pending_namespaces: BTreeSet<NamespaceId>,
    /// The end of the last raise, and its namespace count.
    last_raise: Option<(Instant, u32)>,
}

impl FloorScheduler {
    pub fn new(owners: &OwnerMap<'_>) -> Result<Self> {
        Ok(Self {
            slot_map: fetch_slot_map(owners)?,
            current_namespaces: BTreeSet::new(),
            pending_namespaces: BTreeSet::new(),
            last_raise: None,
        })
    }

    /// Returns whether the rate limit allows a raise.
    pub fn is_raise_allowed(&self, is_scanning: bool) -> bool {
        let min_delay = if is_scanning { MIN_RAISE_DELAY_IN_SCAN } else { Duration::ZERO };
        self.last_raise.is_none_or(|(end_time, namespace_count)| {
            let delay = DELAY_PER_NAMESPACE * namespace_count;
            end_time.elapsed() >= delay.clamp(min_delay, MAX_RAISE_DELAY)
        })
    }

    /// Raises the floors of `slots`, whose rows the current round applies next, and the pending ones.
    pub fn raise_slot_floors(&mut self, owners: &OwnerMap<'_>, slots: BTreeSet<u16>) -> Result<()> {
        let mut namespaces = std::mem::take(&mut self.pending_namespaces);
        namespaces.extend(slots.iter().map(|slot| self.slot_map.get_namespace(*slot)));
        self.schedule_raise(slots);
        if !namespaces.is_empty() {
            raise_namespace_floors(owners, self.slot_map, &namespaces)?;
            self.last_raise = Some((Instant::now(), namespaces.len() as u32));
        }
        Ok(())
    }

    pub fn raise_pending_floors(&mut self, owners: &OwnerMap<'_>) -> Result<()> {
        self.raise_slot_floors(owners, BTreeSet::new())
    }

    /// Adds the namespaces of `slots` to the first raise after the current round.
    pub fn schedule_raise(&mut self, slots: impl IntoIterator<Item = u16>) {
        let namespaces = slots.into_iter().map(|slot| self.slot_map.get_namespace(slot));
        self.current_namespaces.extend(namespaces);
    }

    /// Call it once all rows of the round have applied.
    pub fn finish_round(&mut self) {
        self.pending_namespaces.append(&mut self.current_namespaces);
    }
}

/// Raises the migration floor of every namespace to the current time. Returns the earliest source
/// time that all of them accept, and the time until then.
pub fn raise_floors(owners: &OwnerMap<'_>) -> Result<(u64, Duration)> {
    let slot_map = fetch_slot_map(owners)?;
    raise_namespace_floors(owners, slot_map, &(0..slot_map.get_namespace_count()).collect())
}

fn raise_namespace_floors(
    owners: &OwnerMap<'_>,
    slot_map: SlotMap,
    namespaces: &BTreeSet<NamespaceId>,
) -> Result<(u64, Duration)> {
    let latest = Mutex::new((0, Duration::ZERO));
    run_in_parallel(namespaces.iter(), CONCURRENT_REQUEST_COUNT, |&namespace, _| {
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
