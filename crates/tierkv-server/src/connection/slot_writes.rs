//! The arrival times of the latest writes to each slot. A Lua script may use any key of its slot, so it is
//! ordered against all of them (A10).

use parking_lot::{Mutex, MutexGuard};
use tierkv_cache::prefetch_line;
use tierkv_format::SLOT_COUNT;

use super::recent_writes::Timestamp;

/// The latest time of an event, and the same without the latest client's consecutive events.
#[derive(Default)]
#[repr(Rust, packed(4))]
struct EventTime {
    /// The low bits of that client's ID.
    client_id: u32,
    time: Timestamp,
    earlier_time: Timestamp,
}

impl EventTime {
    #[inline]
    fn get_other_time(&self, client_id: u64) -> Timestamp {
        if self.client_id == client_id as u32 { self.earlier_time } else { self.time }
    }

    #[inline]
    fn record_event(&mut self, client_id: u64, time: Timestamp) {
        if self.client_id != client_id as u32 {
            (self.client_id, self.earlier_time) = (client_id as u32, self.time);
        }
        self.time = time.max(self.time);
    }
}

#[derive(Default)]
pub(super) struct SlotEntry {
    write: EventTime,
    removal: EventTime,
    /// The writes whose keys are unknown.
    whole_slot_write: EventTime,
}

/// What other clients may have done to the keys of a request, beyond what is recorded for those keys.
pub(super) struct SlotHistory {
    pub write_time: Timestamp,
    pub removal_time: Timestamp,
}

impl SlotEntry {
    /// `is_whole_slot` states that the request may use any key of the slot.
    #[inline]
    pub fn get_history(&self, client_id: u64, is_whole_slot: bool) -> SlotHistory {
        let (write, removal) = match is_whole_slot {
            true => (&self.write, &self.removal),
            false => (&self.whole_slot_write, &self.whole_slot_write),
        };
        SlotHistory {
            write_time: write.get_other_time(client_id),
            removal_time: removal.get_other_time(client_id),
        }
    }

    /// Returns the arrival of the latest write of another client to any key of the slot.
    #[inline]
    pub fn get_write_time(&self, client_id: u64) -> Timestamp {
        self.write.get_other_time(client_id)
    }

    #[inline]
    pub fn record_write(&mut self, client_id: u64, may_remove: bool, time: Timestamp) {
        self.write.record_event(client_id, time);
        if may_remove {
            self.removal.record_event(client_id, time);
        }
    }

    pub fn record_whole_slot_write(&mut self, client_id: u64, time: Timestamp) {
        self.whole_slot_write.record_event(client_id, time);
    }
}

/// One cache line.
#[derive(Default)]
#[repr(align(64))]
struct AlignedEntry(Mutex<SlotEntry>);

const _: () = assert!(size_of::<AlignedEntry>() == 64);

pub(super) struct SlotWrites(Box<[AlignedEntry]>);

impl SlotWrites {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AlignedEntry::default()).collect())
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: u16) {
        prefetch_line(std::ptr::from_ref(&self.0[usize::from(slot)]).addr());
    }

    /// Lock the slot before its keys, and hold it until the write is submitted and recorded.
    #[inline]
    pub fn lock_slot(&self, slot: u16) -> MutexGuard<'_, SlotEntry> {
        self.0[usize::from(slot)].0.lock()
    }
}
