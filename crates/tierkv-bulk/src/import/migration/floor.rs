//! Making the cluster refuse older imports, if the source may have deleted data without a ledger entry.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::thread::{Scope, ScopedJoinHandle};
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
/// A raise before a row blocks the scan for several store round trips.
const MIN_RAISE_DELAY_IN_SCAN: Duration = Duration::from_secs(3);

/// Raises the floors for the rows of one source node that may hide a delete: before such a row applies
/// if the rate limit allows it, and always afterwards, because an export of the cluster holds the
/// deleted data until then. No row waits for the rate limit: a later read could miss a deleted state.
pub struct FloorScheduler<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    owners: &'env OwnerMap<'env>,
    slot_map: SlotMap,
    /// The namespaces of such rows in the current round.
    current_namespaces: BTreeSet<NamespaceId>,
    /// The namespaces of such rows in earlier rounds, until the raise after those rows starts.
    pending_namespaces: BTreeSet<NamespaceId>,
    /// Returns the next `last_raise`.
    background_raise: Option<ScopedJoinHandle<'scope, Result<(Instant, u32)>>>,
    /// The end of the last raise, and its namespace count.
    last_raise: Option<(Instant, u32)>,
    pub is_scanning: bool,
}

impl<'scope, 'env> FloorScheduler<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, owners: &'env OwnerMap<'env>) -> Result<Self> {
        Ok(Self {
            scope,
            owners,
            slot_map: fetch_slot_map(owners)?,
            current_namespaces: BTreeSet::new(),
            pending_namespaces: BTreeSet::new(),
            background_raise: None,
            last_raise: None,
            is_scanning: true,
        })
    }

    /// Returns whether the rate limit allows a raise.
    fn is_raise_allowed(&self) -> bool {
        let min_delay = if self.is_scanning { MIN_RAISE_DELAY_IN_SCAN } else { Duration::ZERO };
        self.background_raise.is_none()
            && self.last_raise.is_none_or(|(end_time, namespace_count)| {
                let delay = DELAY_PER_NAMESPACE * namespace_count;
                end_time.elapsed() >= delay.clamp(min_delay, MAX_RAISE_DELAY)
            })
    }

    /// Schedules a raise for `slots`, whose rows the current round applies next. It also raises their
    /// floors now, if the rate limit allows it and no earlier row waits for a raise.
    pub fn raise_slot_floors(&mut self, slots: BTreeSet<u16>) -> Result<()> {
        if self.pending_namespaces.is_empty() && self.is_raise_allowed() {
            self.start_raise(slots.iter().map(|slot| self.slot_map.get_namespace(*slot)).collect());
            self.join_raise()?;
        }
        self.schedule_raise(slots);
        Ok(())
    }

    /// Starts to raise the pending floors if the rate limit allows it. It does not block.
    pub fn poll_pending_floors(&mut self) -> Result<()> {
        if self.background_raise.as_ref().is_some_and(ScopedJoinHandle::is_finished) {
            self.join_raise()?;
        }
        if self.is_raise_allowed() {
            self.start_pending_raise();
        }
        Ok(())
    }

    /// Returns once the pending floors have risen. It ignores the rate limit.
    pub fn raise_pending_floors(&mut self) -> Result<()> {
        self.join_raise()?;
        self.start_pending_raise();
        self.join_raise()
    }

    fn start_pending_raise(&mut self) {
        let namespaces = std::mem::take(&mut self.pending_namespaces);
        if !namespaces.is_empty() {
            self.start_raise(namespaces);
        }
    }

    fn start_raise(&mut self, namespaces: BTreeSet<NamespaceId>) {
        let (owners, slot_map) = (self.owners, self.slot_map);
        self.background_raise = Some(self.scope.spawn(move || {
            raise_namespace_floors(owners, slot_map, &namespaces)?;
            Ok((Instant::now(), namespaces.len() as u32))
        }));
    }

    fn join_raise(&mut self) -> Result<()> {
        if let Some(thread) = self.background_raise.take() {
            self.last_raise = Some(thread.join().expect("the raise does not panic")?);
        }
        Ok(())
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
