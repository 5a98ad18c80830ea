//! The arrival times of the latest writes to each key, across all connections of a node.
//!
//! A write that waited consults this table to learn whether another connection has overtaken it.
//! The table has a fixed size. A bucket keeps the latest time of the entries that it evicted, so a
//! write is never forgotten, only attributed to more keys.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};
use tierkv_format::Position;
use tokio::time::Instant;

use super::write_kind::WriteKind;

const ENTRIES_PER_BUCKET: usize = 4;
/// The table takes less than 1% of the write queue's limit, and at most 9 MB.
const QUEUE_BYTES_PER_BUCKET: usize = 32 * 1024;
const MIN_BUCKET_COUNT: usize = 512;
const MAX_BUCKET_COUNT: usize = 32 * 1024;
const SLOT_LOCK_COUNT: usize = 4096;

/// Microseconds since the table was created. The default precedes every write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Timestamp(u64);

/// The latest arrival times of the writes that may have stored data, and that may have deleted some.
#[derive(Clone, Copy, Default)]
struct WriteTimes {
    store_time: Timestamp,
    /// Increments are not included in `store_time`.
    increment_time: Timestamp,
    delete_time: Timestamp,
}

impl WriteTimes {
    fn get_latest_time(self) -> Timestamp {
        self.store_time.max(self.increment_time).max(self.delete_time)
    }
}

#[derive(Clone, Copy, Default)]
struct Entry {
    position: Position,
    /// The low bits of the ID of the client that wrote last.
    client_id: u32,
    /// That client's last write stored data, and set no expiry time by a command of its own.
    is_awaiting_expiry: bool,
    all_writes: WriteTimes,
    /// `all_writes` before that client's consecutive writes.
    earlier_writes: WriteTimes,
}

#[derive(Default)]
struct Bucket {
    entries: [Entry; ENTRIES_PER_BUCKET],
    evicted_time: Timestamp,
}

/// What other clients have written to the keys of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct KeyHistory {
    pub store_time: Timestamp,
    pub increment_time: Timestamp,
    pub delete_time: Timestamp,
    /// The keys may also have had writes that arrived up to this time.
    pub unknown_time: Timestamp,
    /// The last write to one of the keys came from the same client, and stored data.
    pub is_awaiting_expiry: bool,
}

pub(crate) struct RecentWrites {
    start_time: Instant,
    buckets: Box<[Mutex<Bucket>]>,
    slot_locks: Box<[Mutex<()>]>,
    /// The timestamp of the latest `FLUSHALL`.
    clear_time: AtomicU64,
}

impl RecentWrites {
    pub fn new(write_queue_bytes: usize) -> Self {
        let bucket_count =
            (write_queue_bytes / QUEUE_BYTES_PER_BUCKET).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT);
        Self {
            start_time: Instant::now(),
            buckets: (0..bucket_count).map(|_| Mutex::default()).collect(),
            slot_locks: (0..SLOT_LOCK_COUNT).map(|_| Mutex::default()).collect(),
            clear_time: AtomicU64::new(0),
        }
    }

    #[inline]
    pub(super) fn to_timestamp(&self, time: Instant) -> Timestamp {
        Timestamp(time.saturating_duration_since(self.start_time).as_micros() as u64)
    }

    /// Hold the lock from [`Self::get_history`] until the write is submitted and recorded, so that no
    /// other write to `slot` comes between.
    #[inline]
    pub(super) fn lock_slot(&self, slot: u16) -> MutexGuard<'_, ()> {
        self.slot_locks[usize::from(slot) % SLOT_LOCK_COUNT].lock()
    }

    #[inline]
    fn lock_bucket(&self, position: Position) -> MutexGuard<'_, Bucket> {
        let index = (u64::from(position as u32) * self.buckets.len() as u64) >> u32::BITS;
        self.buckets[index as usize].lock()
    }

    #[inline]
    pub(super) fn get_history(
        &self,
        client_id: u64,
        positions: impl Iterator<Item = Position>,
    ) -> KeyHistory {
        let delete_time = Timestamp(self.clear_time.load(Ordering::SeqCst));
        let mut history = KeyHistory { delete_time, ..KeyHistory::default() };
        for position in positions {
            let bucket = self.lock_bucket(position);
            history.unknown_time = history.unknown_time.max(bucket.evicted_time);
            if let Some(entry) = bucket.entries.iter().find(|entry| entry.position == position) {
                let is_own = entry.client_id == client_id as u32;
                let times = if is_own { entry.earlier_writes } else { entry.all_writes };
                history.store_time = history.store_time.max(times.store_time);
                history.increment_time = history.increment_time.max(times.increment_time);
                history.delete_time = history.delete_time.max(times.delete_time);
                history.is_awaiting_expiry |= is_own && entry.is_awaiting_expiry;
            }
        }
        history
    }

    #[inline]
    pub(super) fn record_write(
        &self,
        client_id: u64,
        position: Position,
        kind: WriteKind,
        arrival_time: Timestamp,
    ) {
        let Bucket { entries, evicted_time } = &mut *self.lock_bucket(position);
        let entry = (entries.iter_mut())
            .min_by_key(|entry| (entry.position != position, entry.all_writes.get_latest_time()))
            .expect("a bucket has entries");
        if entry.position != position {
            *evicted_time = entry.all_writes.get_latest_time().max(*evicted_time);
            *entry = Entry { position, ..Entry::default() };
        }
        if entry.client_id != client_id as u32 {
            (entry.client_id, entry.earlier_writes) = (client_id as u32, entry.all_writes);
        }
        entry.is_awaiting_expiry = kind.stores_data();
        let WriteTimes { store_time, increment_time, delete_time } = &mut entry.all_writes;
        let advance_time = |time: &mut Timestamp| *time = arrival_time.max(*time);
        match kind {
            WriteKind::Store => advance_time(store_time),
            WriteKind::Increment => advance_time(increment_time),
            WriteKind::Delete => advance_time(delete_time),
            WriteKind::Expiry | WriteKind::Mixed => {
                advance_time(store_time);
                advance_time(delete_time);
            }
        }
    }

    /// Records the deletion of every key.
    pub fn record_clear(&self, arrival_time: Instant) {
        self.clear_time.fetch_max(self.to_timestamp(arrival_time).0, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_writes_neither_count_nor_hide_those_of_other_clients() {
        let table = RecentWrites::new(0);
        table.record_write(1, 7, WriteKind::Delete, Timestamp(10));
        table.record_write(2, 7, WriteKind::Delete, Timestamp(20));
        table.record_write(2, 7, WriteKind::Store, Timestamp(30));
        let [own, other] = [2, 3].map(|client_id| table.get_history(client_id, [7].into_iter()));
        assert_eq!((own.delete_time, own.store_time), (Timestamp(10), Timestamp(0)));
        assert_eq!((other.delete_time, other.store_time), (Timestamp(20), Timestamp(30)));
        assert!(own.is_awaiting_expiry && !other.is_awaiting_expiry);
    }

    #[test]
    fn evicted_write_still_bounds_the_history_of_its_key() {
        let table = RecentWrites::new(0);
        let positions = (1..=100).map(|index| index << u32::BITS);
        for (time, position) in (1..).zip(positions.clone()) {
            table.record_write(1, position, WriteKind::Delete, Timestamp(time));
        }
        for (time, position) in (1..).zip(positions) {
            let history = table.get_history(2, [position].into_iter());
            assert!(history.delete_time.max(history.unknown_time) >= Timestamp(time));
        }
    }
}
