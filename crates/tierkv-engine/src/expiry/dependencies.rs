//! The expiries that must follow queued requests (R4).
//!
//! A request is evaluated at one time, and becomes visible later. If it used data that expires in
//! between, it precedes that expiry. A read of the published state precedes the request, so it must
//! not show the expiry.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use tierkv_format::key::{get_position_slot, get_table_hash};
use tierkv_format::{Position, Record};
use tierkv_runtime::{MemoryPool, Reservation};

use crate::clock::TimeBounds;
use crate::error::ReadError;
use crate::rows::View;
use crate::snapshot::get_live_record;
use crate::write::QueuedVersion;

const SLOT_ENTRY_BYTES: usize = 40;

/// The results of the requests that use one key and wait for `batch` hold only until `expiry_ms`.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryDependency {
    pub batch: u64,
    pub expiry_ms: u64,
    /// A request with several keys may order other keys' writes before these requests.
    pub has_other_keys: bool,
}

struct BatchDependencies {
    expiry_times_ms: HashTable<(Position, u64)>,
    /// The slots in which a request has several keys, each with the time of the first such read that may
    /// wait for the batch. A read can name any number of keys, so it counts as using the whole slot.
    multi_key_slots: BTreeMap<u16, Option<u64>>,
    reservation: Reservation,
}

impl BatchDependencies {
    fn update_reservation(&mut self) {
        let byte_count =
            self.expiry_times_ms.allocation_size() + self.multi_key_slots.len() * SLOT_ENTRY_BYTES;
        if let added_bytes @ 1.. = byte_count - self.reservation.get_byte_count() {
            self.reservation.force_grow(added_bytes);
        }
    }
}

/// The dependencies of the unpublished batches, by position. It holds no key bytes.
pub(crate) struct ExpiryDependencies {
    pool: MemoryPool,
    batches: BTreeMap<u64, BatchDependencies>,
}

impl ExpiryDependencies {
    pub fn new(pool: MemoryPool) -> Self {
        Self { pool, batches: BTreeMap::new() }
    }

    fn get_batch(&mut self, batch: u64) -> &mut BatchDependencies {
        self.batches.entry(batch).or_insert_with(|| BatchDependencies {
            expiry_times_ms: HashTable::new(),
            multi_key_slots: BTreeMap::new(),
            reservation: self.pool.force_reserve(0),
        })
    }

    pub fn add_dependency(&mut self, position: Position, batch: u64, expiry_ms: u64) {
        let dependencies = self.get_batch(batch);
        let entry = dependencies.expiry_times_ms.entry(
            get_table_hash(position),
            |(other, _)| *other == position,
            |(other, _)| get_table_hash(*other),
        );
        let (_, earliest_ms) = entry.or_insert((position, expiry_ms)).into_mut();
        *earliest_ms = expiry_ms.min(*earliest_ms);
        dependencies.update_reservation();
    }

    /// Records a request of `batch` with several keys of `slot`. A read states its time.
    pub fn add_multi_key_request(&mut self, slot: u16, batch: u64, read_time_ms: Option<u64>) {
        let dependencies = self.get_batch(batch);
        let first_read_time_ms = dependencies.multi_key_slots.entry(slot).or_default();
        *first_read_time_ms = first_read_time_ms.or(read_time_ms);
        dependencies.update_reservation();
    }

    /// Returns the last batch in which a request has several keys of `slot`.
    pub fn find_multi_key_batch(&self, slot: u16) -> Option<u64> {
        let mut batches = self.batches.iter().rev();
        batches
            .find_map(|(batch, entry)| entry.multi_key_slots.contains_key(&slot).then_some(*batch))
    }

    /// Merges the dependencies of `position` on data that is expired at `now_ms`.
    pub fn find_elapsed(&self, position: Position, now_ms: u64) -> Option<ExpiryDependency> {
        let (hash, slot) = (get_table_hash(position), get_position_slot(position));
        let (mut merged, mut has_other_keys) = (None::<ExpiryDependency>, false);
        for (&batch, dependencies) in &self.batches {
            let read_time_ms = dependencies.multi_key_slots.get(&slot);
            has_other_keys |= read_time_ms.is_some();
            let entry = dependencies.expiry_times_ms.find(hash, |(other, _)| *other == position);
            let times_ms = [entry.map(|entry| entry.1), read_time_ms.copied().flatten()];
            if let Some(expiry_ms) = times_ms.into_iter().flatten().min().filter(|ms| *ms < now_ms)
            {
                let expiry_ms =
                    merged.map_or(expiry_ms, |earlier| earlier.expiry_ms.min(expiry_ms));
                merged = Some(ExpiryDependency { batch, expiry_ms, has_other_keys });
            }
        }
        merged
    }

    pub fn remove_batches(&mut self, last_batch: u64) {
        self.batches.retain(|batch, _| *batch > last_batch);
    }
}

/// The unpublished state of one key, at the instant of a read.
pub(crate) struct QueuedKey {
    /// Oldest first.
    pub versions: Vec<QueuedVersion>,
    /// The result of [`ExpiryDependencies::find_elapsed`] at the time of the read.
    pub dependency: Option<ExpiryDependency>,
}

impl QueuedKey {
    /// Returns the latest time up to `now_ms` whose expiries a reply may apply to `published`.
    pub fn get_expiry_limit_ms(&self, published: &Record, now_ms: u64) -> Result<u64, ReadError> {
        let Some(dependency) = self.dependency else { return Ok(now_ms) };
        if dependency.has_other_keys {
            return Ok(dependency.expiry_ms);
        }
        // If all that the requests changed is expired too, no reply can show that it precedes them.
        let (expected, _) = get_live_record(published, now_ms)?;
        for version in self.versions.iter().take_while(|version| version.batch <= dependency.batch)
        {
            if get_live_record(&version.record, now_ms)?.0 != expected {
                return Ok(dependency.expiry_ms);
            }
        }
        Ok(now_ms)
    }

    /// Replaces `record` by its version as of the visible `batch`, and forgets the state up to there.
    pub fn apply_batches(&mut self, record: &mut Record, batch: u64) {
        let visible_count = self.versions.partition_point(|version| version.batch <= batch);
        if let Some(version) = self.versions.drain(..visible_count).next_back() {
            *record = version.record;
        }
        self.dependency.take_if(|dependency| dependency.batch <= batch);
    }

    /// Returns whether a version up to `last_batch` has an expiry time.
    pub fn has_expiring_version(&self, last_batch: u64) -> bool {
        let mut versions = self.versions.iter().take_while(|version| version.batch <= last_batch);
        versions.any(|version| version.record.view().get_expiry().get_earliest_ms().is_some())
    }
}

/// The queued and the published state of a read's keys, at one instant.
pub(crate) struct QueuedView {
    pub keys: Vec<QueuedKey>,
    pub view: View,
    pub time: TimeBounds,
    /// The last unpublished batch that the read may include.
    pub last_batch: Option<u64>,
}
