//! Decides whether an answer is possible under linearizability, in constant memory per row.
//!
//! Invariants:
//! - One process writes a row, one write at a time, with increasing versions: even for a value, odd for a delete.
//!   Version 0 is the value from before this run; the run starts once earlier writes are resolved.
//! - Versions apply in order. `INDETERMINATE` promises that. A write without a reply could apply at any later time,
//!   so its row is not written again until a read has observed that write.
//! - A row's *floor* is the highest version known to be applied, from an acknowledgement or a read. A read must
//!   return at least the floor that it loaded before it was sent.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use parking_lot::Mutex;

use crate::dataset::Stamp;

/// Rows are assigned to processes in groups of this size. Only the last row of a group is ever deleted, so any
/// process can tell that the absence of another row is wrong.
const GROUP_SIZE: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    /// A newer value had been acknowledged or read.
    Stale,
    /// A newer delete had been acknowledged or read.
    Resurrected,
    /// The value of another run replaced a newer state. That run may have abandoned its write.
    OtherRun,
    /// The row is absent and no delete explains it.
    Lost,
    /// The value of another key.
    Foreign,
    Damaged,
    /// The fields of a hash are not all from one write.
    Partial,
    /// The effect of a write that was refused or never sent.
    NeverAccepted,
    WrongCounter,
    /// HSET, DEL or EXPIRE reported a wrong number of fields or keys.
    WrongCount,
    MalformedReply,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteOutcome {
    Acknowledged,
    /// Certainly not applied.
    Refused,
    /// Applies before the row's next write, or never.
    Indeterminate,
    /// May apply at any later time.
    Unanswered,
}

#[derive(Default)]
struct WriterState {
    last_sent: u32,
    /// The highest version, and the highest delete, that finished without a refusal.
    last_accepted: u32,
    last_accepted_delete: u32,
    /// The version in flight or unanswered, or 0.
    outstanding: u32,
    is_unanswered: bool,
}

#[derive(Default)]
struct CounterState {
    last_value: Option<i64>,
    unresolved_count: i64,
    is_in_flight: bool,
}

pub struct Oracle {
    pub run_id: u32,
    generator_index: u32,
    generator_count: u32,
    /// Whether this process loaded every row, so that version 0 is exactly the loaded value.
    is_freshly_loaded: AtomicBool,
    /// Rows from this one up to `floors.len()` are not loaded, so they may start absent.
    first_unloaded_row: u32,
    floors: Vec<AtomicU32>,
    /// Indexed by local index; see `get_owned_row`.
    writers: Vec<Mutex<WriterState>>,
    counters: Vec<Mutex<CounterState>>,
}

impl Oracle {
    pub const COUNTER_COUNT: u32 = 1 << 18;

    pub fn new(
        loaded_count: u32,
        unloaded_count: u32,
        run_id: u32,
        generator_index: u32,
        generator_count: u32,
    ) -> Self {
        let row_count = loaded_count + unloaded_count;
        let local_count = row_count.div_ceil(GROUP_SIZE * generator_count) * GROUP_SIZE;
        Self {
            run_id,
            generator_index,
            generator_count,
            is_freshly_loaded: AtomicBool::new(false),
            first_unloaded_row: loaded_count,
            floors: (0..row_count).map(|_| AtomicU32::new(0)).collect(),
            writers: (0..local_count).map(|_| Mutex::default()).collect(),
            counters: (0..Self::COUNTER_COUNT).map(|_| Mutex::default()).collect(),
        }
    }

    pub fn mark_freshly_loaded(&self) {
        self.is_freshly_loaded.store(true, Ordering::Release);
    }

    /// Returns the `local_index`th row that this process writes. The result may exceed the row count.
    pub fn get_owned_row(&self, local_index: u32) -> u32 {
        let group = (local_index / GROUP_SIZE)
            .saturating_mul(self.generator_count)
            .saturating_add(self.generator_index);
        group.saturating_mul(GROUP_SIZE).saturating_add(local_index % GROUP_SIZE)
    }

    /// Returns the local index of the owned row that is closest to `row` in popularity.
    pub fn get_local_index(&self, row: u32) -> u32 {
        row / GROUP_SIZE / self.generator_count * GROUP_SIZE + row % GROUP_SIZE
    }

    pub fn get_local_count(&self) -> u32 {
        self.writers.len() as u32
    }

    /// Returns the deletable row in the group of `row`.
    pub fn get_deletable_row(row: u32) -> u32 {
        row | (GROUP_SIZE - 1)
    }

    fn get_writer(&self, row: u32) -> Option<&Mutex<WriterState>> {
        let is_owned = row / GROUP_SIZE % self.generator_count == self.generator_index;
        (is_owned && (row as usize) < self.floors.len())
            .then(|| &self.writers[self.get_local_index(row) as usize])
    }

    #[inline]
    pub fn get_floor(&self, row: u32) -> u32 {
        self.floors.get(row as usize).map_or(0, |floor| floor.load(Ordering::Acquire))
    }

    pub fn was_written(&self, row: u32) -> bool {
        self.get_writer(row).is_some_and(|writer| writer.lock().last_sent > 0)
    }

    pub fn is_known_deleted(&self, row: u32) -> bool {
        is_deleted(self.get_floor(row))
    }

    /// Reserves the next version, or returns `None` if the row cannot be written now.
    pub fn begin_write(&self, row: u32, is_delete: bool) -> Option<u32> {
        let mut writer = self.get_writer(row)?.lock();
        if writer.is_unanswered
            && !is_deleted(writer.outstanding)
            && self.get_floor(row) == writer.outstanding
        {
            writer.last_accepted = std::mem::take(&mut writer.outstanding);
            writer.is_unanswered = false;
        }
        if writer.outstanding != 0 {
            return None;
        }
        // Version `v + 1` is skipped: a read that finds the row absent after version `v` raises the floor to it.
        writer.last_sent = (writer.last_sent | 1) + if is_delete { 2 } else { 1 };
        writer.outstanding = writer.last_sent;
        Some(writer.outstanding)
    }

    pub fn finish_write(
        &self,
        row: u32,
        version: u32,
        outcome: WriteOutcome,
    ) -> Result<(), Violation> {
        let mut writer = self.get_writer(row).expect("begin_write accepted the row").lock();
        if outcome == WriteOutcome::Unanswered {
            writer.is_unanswered = true;
            return Ok(());
        }
        writer.outstanding = 0;
        if outcome == WriteOutcome::Refused {
            return if self.get_floor(row) >= version {
                Err(Violation::NeverAccepted)
            } else {
                Ok(())
            };
        }
        writer.last_accepted = version;
        if is_deleted(version) {
            writer.last_accepted_delete = version;
        }
        if outcome == WriteOutcome::Acknowledged {
            self.floors[row as usize].fetch_max(version, Ordering::AcqRel);
        }
        Ok(())
    }

    /// Stops writes to a row whose load request went unanswered, because that request could overwrite them.
    pub fn exclude_row(&self, row: u32) {
        if let Some(writer) = self.get_writer(row) {
            writer.lock().outstanding = u32::MAX - 1;
        }
    }

    /// Checks a read that was sent when the row's floor was `floor`.
    #[inline]
    pub fn check_read(
        &self,
        row: u32,
        floor: u32,
        observed: Option<Stamp>,
    ) -> Result<(), Violation> {
        match observed {
            Some(Stamp::LOADED) if floor == 0 => Ok(()),
            Some(stamp) if stamp == (Stamp { run_id: self.run_id, version: floor }) => Ok(()),
            Some(stamp) => self.check_changed_value(row, floor, stamp),
            None if is_deleted(floor) => Ok(()),
            None => self.check_new_absence(row, floor),
        }
    }

    fn check_changed_value(&self, row: u32, floor: u32, stamp: Stamp) -> Result<(), Violation> {
        let is_from_this_run = stamp.run_id == self.run_id;
        let version = if is_from_this_run { stamp.version } else { 0 };
        if version < floor && !is_from_this_run && stamp != Stamp::LOADED {
            return Err(Violation::OtherRun);
        } else if version < floor {
            return Err(if is_deleted(floor) { Violation::Resurrected } else { Violation::Stale });
        }
        if !is_from_this_run {
            let is_reloaded =
                self.is_freshly_loaded.load(Ordering::Acquire) && !self.is_unloaded(row);
            return if is_reloaded { Err(Violation::Stale) } else { Ok(()) };
        }
        // The lock is held until the floor is raised, so that a concurrent refusal sees the new floor.
        let writer = self.get_writer(row).map(Mutex::lock);
        if writer
            .as_ref()
            .is_some_and(|writer| version > writer.last_accepted && version != writer.outstanding)
        {
            return Err(Violation::NeverAccepted);
        }
        self.floors
            .get(row as usize)
            .ok_or(Violation::NeverAccepted)?
            .fetch_max(version, Ordering::AcqRel);
        Ok(())
    }

    fn is_unloaded(&self, row: u32) -> bool {
        (self.first_unloaded_row..self.floors.len() as u32).contains(&row)
    }

    fn check_new_absence(&self, row: u32, floor: u32) -> Result<(), Violation> {
        if floor == 0 && self.is_unloaded(row) {
            return Ok(());
        }
        let shared_floor =
            self.floors.get(row as usize).filter(|_| row == Self::get_deletable_row(row));
        let shared_floor = shared_floor.ok_or(Violation::Lost)?;
        let may_predate_run = floor == 0 && !self.is_freshly_loaded.load(Ordering::Acquire);
        if !may_predate_run && let Some(writer) = self.get_writer(row) {
            let writer = writer.lock();
            if writer.last_accepted_delete < floor.max(1) && !is_deleted(writer.outstanding) {
                return Err(Violation::Lost);
            }
        }
        shared_floor.fetch_max(floor + 1, Ordering::AcqRel);
        Ok(())
    }

    /// Reserves a counter and returns its key index, or `None` if an increment is in flight.
    pub fn begin_increment(&self, counter: u32) -> Option<u32> {
        let was_in_flight =
            std::mem::replace(&mut self.counters[counter as usize].lock().is_in_flight, true);
        (!was_in_flight).then(|| counter + self.generator_index * Self::COUNTER_COUNT)
    }

    /// `value` is the reply of an acknowledged increment.
    pub fn finish_increment(
        &self,
        key_index: u32,
        outcome: WriteOutcome,
        value: Option<i64>,
    ) -> Result<(), Violation> {
        let mut counter = self.counters[(key_index % Self::COUNTER_COUNT) as usize].lock();
        counter.is_in_flight = false;
        let Some(value) = value else {
            counter.unresolved_count += i64::from(outcome != WriteOutcome::Refused);
            return Ok(());
        };
        let Some(previous) = counter.last_value.replace(value) else { return Ok(()) };
        let resolved_count = value - previous - 1;
        if !(0..=counter.unresolved_count).contains(&resolved_count) {
            return Err(Violation::WrongCounter);
        }
        counter.unresolved_count -= resolved_count;
        Ok(())
    }
}

fn is_deleted(version: u32) -> bool {
    version % 2 == 1
}

#[cfg(test)]
#[path = "oracle_tests.rs"]
mod tests;
