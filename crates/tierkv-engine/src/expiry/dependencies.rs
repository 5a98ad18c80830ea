//! The expiries that must follow queued requests (R4).
//!
//! A request is evaluated at one time, and becomes visible later. If it used data that expires in
//! between, it precedes that expiry, and is *overdue* from then on. A read of the published state precedes
//! the request, so it must show neither the expiry nor the lack of an overdue request's changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashTable;
use tierkv_format::key::{get_position_slot, get_table_hash};
use tierkv_format::{Position, Record};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_runtime::{MemoryPool, Reservation};

use super::ExpiryIndex;
use super::key_groups::{KeyGroups, MEMBER_BYTES};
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
    /// The keys that stay in a group until this batch is published.
    grouped_positions: Vec<Position>,
    /// The earliest of all times above.
    earliest_ms: u64,
    reservation: Reservation,
}

impl BatchDependencies {
    fn find_expiry_ms(&self, position: Position) -> Option<u64> {
        let entry =
            self.expiry_times_ms.find(get_table_hash(position), |(other, _)| *other == position);
        entry.map(|(_, expiry_ms)| *expiry_ms)
    }

    fn update_reservation(&mut self) {
        let byte_count = self.expiry_times_ms.allocation_size()
            + self.multi_key_slots.len() * SLOT_ENTRY_BYTES
            + self.grouped_positions.len() * MEMBER_BYTES;
        if let added_bytes @ 1.. = byte_count - self.reservation.get_byte_count() {
            self.reservation.force_grow(added_bytes);
        }
    }
}

/// The dependencies of the unpublished batches, by position. It holds no key bytes.
pub(crate) struct ExpiryDependencies {
    pool: MemoryPool,
    batches: BTreeMap<u64, BatchDependencies>,
    groups: KeyGroups,
    /// The earliest time of all `batches`.
    earliest_ms: u64,
    index: Arc<ExpiryIndex>,
}

impl ExpiryDependencies {
    pub fn new(pool: MemoryPool, index: Arc<ExpiryIndex>) -> Self {
        Self {
            pool,
            batches: BTreeMap::new(),
            groups: KeyGroups::default(),
            earliest_ms: u64::MAX,
            index,
        }
    }

    fn get_batch(&mut self, batch: u64) -> &mut BatchDependencies {
        self.batches.entry(batch).or_insert_with(|| BatchDependencies {
            expiry_times_ms: HashTable::new(),
            multi_key_slots: BTreeMap::new(),
            grouped_positions: Vec::new(),
            earliest_ms: u64::MAX,
            reservation: self.pool.force_reserve(0),
        })
    }

    fn lower_earliest_time(&mut self, batch: u64, time_ms: u64) -> &mut BatchDependencies {
        self.earliest_ms = self.earliest_ms.min(time_ms);
        let dependencies = self.get_batch(batch);
        dependencies.earliest_ms = dependencies.earliest_ms.min(time_ms);
        dependencies
    }

    /// Call it before releasing the write lock after [`ExpiryIndex::record_input`].
    #[inline]
    pub fn update_index(&self) {
        self.index.set_earliest_expiry(self.earliest_ms);
    }

    pub fn add_dependency(&mut self, position: Position, batch: u64, expiry_ms: u64) {
        self.groups.add_dependency(position, batch, expiry_ms);
        let dependencies = self.lower_earliest_time(batch, expiry_ms);
        let entry = dependencies.expiry_times_ms.entry(
            get_table_hash(position),
            |(other, _)| *other == position,
            |(other, _)| get_table_hash(*other),
        );
        let (_, earliest_ms) = entry.or_insert((position, expiry_ms)).into_mut();
        *earliest_ms = expiry_ms.min(*earliest_ms);
        dependencies.update_reservation();
    }

    /// Records a request of `batch` with several keys of one slot.
    pub fn add_multi_key_request(&mut self, positions: impl Iterator<Item = Position>, batch: u64) {
        let mut first_position = None;
        for position in positions {
            let is_new = !self.groups.has_member(position);
            if self.groups.add_member(position, batch) {
                self.get_batch(batch).grouped_positions.push(position);
            }
            if is_new {
                for (batch, dependencies) in &self.batches {
                    if let Some(expiry_ms) = dependencies.find_expiry_ms(position) {
                        self.groups.add_dependency(position, *batch, expiry_ms);
                    }
                }
            }
            self.groups.merge_groups([position, *first_position.get_or_insert(position)]);
        }
        let dependencies = self.get_batch(batch);
        let slot = get_position_slot(first_position.expect("the request has keys"));
        dependencies.multi_key_slots.entry(slot).or_default();
        dependencies.update_reservation();
    }

    /// Records a read at `time_ms` of several keys of `slot`, which may wait for `batch`.
    pub fn add_multi_key_read(&mut self, slot: u16, batch: u64, time_ms: u64) {
        let dependencies = self.lower_earliest_time(batch, time_ms);
        dependencies.multi_key_slots.entry(slot).or_default().get_or_insert(time_ms);
        dependencies.update_reservation();
    }

    /// Returns whether a queued request has `position` and another key.
    pub fn is_grouped(&self, position: Position) -> bool {
        self.groups.has_member(position)
    }

    /// Returns the last batch whose writes of `position` are overdue at `now_ms`.
    pub fn find_overdue_batch(&self, position: Position, now_ms: u64) -> Option<u64> {
        let own_entry = self.batches.iter().rfind(|(_, dependencies)| {
            dependencies.find_expiry_ms(position).is_some_and(|expiry_ms| expiry_ms < now_ms)
        });
        let group_batch = (self.groups.find_overdue_batch(position, now_ms))
            .filter(|_| !is_bug_planted("overdue_write_ignores_group"));
        own_entry.map(|(batch, _)| *batch).max(group_batch)
    }

    /// Returns the last batch in which a request has several keys of `slot`.
    pub fn find_multi_key_batch(&self, slot: u16) -> Option<u64> {
        let mut batches = self.batches.iter().rev();
        batches
            .find_map(|(batch, entry)| entry.multi_key_slots.contains_key(&slot).then_some(*batch))
    }

    /// Merges the dependencies of `position` on data that is expired at `now_ms`.
    pub fn find_elapsed(&self, position: Position, now_ms: u64) -> Option<ExpiryDependency> {
        let slot = get_position_slot(position);
        let (mut merged, mut has_other_keys) = (None::<ExpiryDependency>, false);
        for (&batch, dependencies) in &self.batches {
            let read_time_ms = dependencies.multi_key_slots.get(&slot);
            has_other_keys |= read_time_ms.is_some();
            let times_ms = [dependencies.find_expiry_ms(position), read_time_ms.copied().flatten()];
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
        for (batch, dependencies) in self.batches.extract_if(..=last_batch, |_, _| true) {
            self.groups.remove_batch(batch, &dependencies.grouped_positions);
        }
        let times_ms = self.batches.values().map(|dependencies| dependencies.earliest_ms);
        self.earliest_ms = times_ms.min().unwrap_or(u64::MAX);
        self.update_index();
    }
}

/// The unpublished state of one key, at the instant of a read.
pub(crate) struct QueuedKey {
    /// Oldest first.
    pub versions: Vec<QueuedVersion>,
    /// The result of [`ExpiryDependencies::find_elapsed`] at the time of the read.
    pub dependency: Option<ExpiryDependency>,
    /// The result of [`ExpiryDependencies::find_overdue_batch`].
    pub overdue_batch: Option<u64>,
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

    pub fn list_overdue_versions(&self) -> impl Iterator<Item = &QueuedVersion> {
        self.versions.iter().take_while(|version| Some(version.batch) <= self.overdue_batch)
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
