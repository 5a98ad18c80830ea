//! Lets a write to a contended key keep its position while its client's socket is checked.
//!
//! The entry node shows that the client was connected at some time. Any write that arrives afterwards
//! may have followed a close, so it must not run first. On a hot key one arrives during every transit,
//! unless it waits. Reservations serve only progress: a write whose reservation has ended is checked again.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::SLOT_COUNT;
use tokio::time::Instant;

/// Covers the rest of a backlog's running hold, and the next one (A9).
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct SlotReservations {
    /// By slot and client ID.
    start_times: Mutex<BTreeMap<(u16, u64), Instant>>,
    /// The number of each slot's entries in `start_times`, so that other slots' writes take no lock.
    entry_counts: Box<[AtomicU32]>,
    /// False only if `start_times` is empty. It saves each write a cache miss on `entry_counts`.
    has_entries: AtomicBool,
}

impl Default for SlotReservations {
    fn default() -> Self {
        let entry_counts = (0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect();
        Self { start_times: Mutex::default(), entry_counts, has_entries: false.into() }
    }
}

impl SlotReservations {
    pub(in crate::connection) fn reserve_slot(&self, slot: u16, client_id: u64, now: Instant) {
        let mut start_times = self.start_times.lock();
        if start_times.insert((slot, client_id), now).is_none() {
            self.entry_counts[usize::from(slot)].fetch_add(1, Ordering::Relaxed);
            self.has_entries.store(true, Ordering::Relaxed);
        }
    }

    pub(in crate::connection) fn release_slot(&self, slot: u16, client_id: u64) {
        let mut start_times = self.start_times.lock();
        if start_times.remove(&(slot, client_id)).is_some() {
            self.entry_counts[usize::from(slot)].fetch_sub(1, Ordering::Relaxed);
            self.has_entries.store(!start_times.is_empty(), Ordering::Relaxed);
        }
    }

    /// Returns whether a client other than `client_id` reserved `slot` before `arrival_time`. Later
    /// reservations do not count, so no write waits for longer than [`RESERVATION_TIMEOUT`].
    #[inline]
    pub fn is_reserved(
        &self,
        slot: u16,
        client_id: u64,
        arrival_time: Instant,
        now: Instant,
    ) -> bool {
        let entry_count = &self.entry_counts[usize::from(slot)];
        if !self.has_entries.load(Ordering::Relaxed) || entry_count.load(Ordering::Relaxed) == 0 {
            return false;
        }
        let (mut start_times, range) = (self.start_times.lock(), (slot, 0)..=(slot, u64::MAX));
        let expired =
            start_times.extract_if(range.clone(), |_, time| now >= *time + RESERVATION_TIMEOUT);
        entry_count.fetch_sub(expired.count() as u32, Ordering::Relaxed);
        start_times
            .range(range)
            .any(|((_, holder_id), time)| *holder_id != client_id && *time < arrival_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_delays_only_later_writes_of_other_clients_to_its_slot() {
        let (reservations, start_time) = (SlotReservations::default(), Instant::now());
        let later_time = start_time + Duration::from_millis(1);
        reservations.reserve_slot(7, 1, start_time);
        assert!(reservations.is_reserved(7, 2, later_time, later_time));
        assert!(!reservations.is_reserved(7, 2, start_time, later_time));
        assert!(!reservations.is_reserved(7, 1, later_time, later_time));
        assert!(!reservations.is_reserved(8, 2, later_time, later_time));
        assert!(!reservations.is_reserved(7, 2, later_time, start_time + RESERVATION_TIMEOUT));
        reservations.reserve_slot(7, 1, start_time);
        reservations.release_slot(7, 1);
        assert!(!reservations.is_reserved(7, 2, later_time, later_time));
        assert_eq!(reservations.entry_counts[7].load(Ordering::Relaxed), 0);
    }
}
