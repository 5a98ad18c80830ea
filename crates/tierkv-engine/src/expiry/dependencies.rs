//! The expiries that must follow queued requests (R4).
//!
//! A request is evaluated at one time, and becomes visible later. If it used data that expires in
//! between, it precedes that expiry. A read of the published state precedes the request, so it must
//! not show the expiry.

use std::collections::BTreeMap;

use hashbrown::HashTable;
use tierkv_format::key::get_table_hash;
use tierkv_format::{Position, Record};
use tierkv_runtime::{MemoryPool, Reservation};

use crate::clock::TimeBounds;
use crate::error::ReadError;
use crate::rows::View;
use crate::snapshot::get_live_record;
use crate::write::QueuedVersion;

/// The results of the requests that use one key and wait for `batch` hold only until `expiry_ms`.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryDependency {
    pub batch: u64,
    pub expiry_ms: u64,
    /// One of the requests, or a later one that uses the key in `batch`, also uses another key.
    pub has_other_keys: bool,
}

/// The dependencies of the unpublished batches, by position. It holds no key bytes.
pub(crate) struct ExpiryDependencies {
    pool: MemoryPool,
    batches: BTreeMap<u64, (HashTable<(Position, ExpiryDependency)>, Reservation)>,
}

impl ExpiryDependencies {
    pub fn new(pool: MemoryPool) -> Self {
        Self { pool, batches: BTreeMap::new() }
    }

    pub fn add_dependency(&mut self, position: Position, added: ExpiryDependency) {
        let (table, reservation) = (self.batches.entry(added.batch))
            .or_insert_with(|| (HashTable::new(), self.pool.force_reserve(0)));
        let entry = table.entry(
            get_table_hash(position),
            |(other, _)| *other == position,
            |(other, _)| get_table_hash(*other),
        );
        let (_, dependency) = entry.or_insert((position, added)).into_mut();
        dependency.expiry_ms = dependency.expiry_ms.min(added.expiry_ms);
        dependency.has_other_keys |= added.has_other_keys;
        if let added_bytes @ 1.. = table.allocation_size() - reservation.get_byte_count() {
            reservation.force_grow(added_bytes);
        }
    }

    /// Sets `has_other_keys` in the existing dependencies of `positions` in `batch`.
    pub fn mark_other_keys(&mut self, positions: impl Iterator<Item = Position>, batch: u64) {
        let Some((table, _)) = self.batches.get_mut(&batch) else { return };
        for position in positions {
            let entry = table.find_mut(get_table_hash(position), |(other, _)| *other == position);
            if let Some((_, dependency)) = entry {
                dependency.has_other_keys = true;
            }
        }
    }

    /// Merges the dependencies of `position` on data that is expired at `now_ms`.
    pub fn find_elapsed(&self, position: Position, now_ms: u64) -> Option<ExpiryDependency> {
        let hash = get_table_hash(position);
        (self.batches.values())
            .filter_map(|(table, _)| Some(table.find(hash, |(other, _)| *other == position)?.1))
            .filter(|dependency| dependency.expiry_ms < now_ms)
            .reduce(|earlier, later| ExpiryDependency {
                batch: later.batch,
                expiry_ms: earlier.expiry_ms.min(later.expiry_ms),
                has_other_keys: earlier.has_other_keys || later.has_other_keys,
            })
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
