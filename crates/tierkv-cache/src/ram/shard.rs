//! The writer's state of one shard: byte accounting and S3-FIFO eviction.
//!
//! A new entry starts on probation, in a FIFO queue with a tenth of the capacity. It is promoted if
//! it is read before it leaves the queue, or if it returns soon after an eviction. Promoted entries
//! are evicted by a CLOCK hand over the bucket array, so a scan displaces only entries on probation.

use std::collections::VecDeque;

use super::buckets::{Bucket, Buckets, Slot, SlotIndex};
use super::prefetch::prefetch_line;

const MIN_BUCKET_COUNT: usize = 2;
const MAX_ENTRIES_PER_TWO_BUCKETS: usize = 9;
const GHOSTS_PER_BUCKET: usize = 4;
const PROBATION_DIVISOR: usize = 10;

/// A pointer to an immutable, 8-byte aligned heap allocation.
pub(super) trait Entry: Copy + Send + 'static {
    /// # Safety
    /// `address` came from [`Self::get_address`], and the result is not used after it is freed.
    unsafe fn from_address(address: usize) -> Self;
    fn get_address(self) -> usize;
    fn get_hash(self) -> u64;
    /// Returns the heap memory that the entry retains.
    fn get_charged_bytes(self) -> usize;
    /// # Safety
    /// No copy of this pointer is used afterwards.
    unsafe fn free(self);
}

/// Memory that is unreachable for new readers. Dropping it frees it.
pub(super) struct Garbage<E: Entry> {
    entries: Vec<E>,
    bucket_arrays: Vec<Vec<Bucket>>,
    pub byte_count: usize,
}

impl<E: Entry> Garbage<E> {
    pub fn get_allocation_count(&self) -> usize {
        self.entries.len() + self.bucket_arrays.len()
    }
}

impl<E: Entry> Default for Garbage<E> {
    fn default() -> Self {
        Self { entries: Vec::new(), bucket_arrays: Vec::new(), byte_count: 0 }
    }
}

impl<E: Entry> Drop for Garbage<E> {
    fn drop(&mut self) {
        // SAFETY: The table drops garbage only once no reader can hold its entries.
        self.entries.iter().for_each(|entry| unsafe { entry.free() });
    }
}

pub(super) struct Shard<E: Entry> {
    buckets: Vec<Bucket>,
    /// The hashes of the entries on probation, oldest first. Removed entries leave stale hashes.
    probation_queue: VecDeque<u64>,
    /// Fingerprints of recently evicted entries, direct-mapped.
    ghosts: Vec<u16>,
    clock_hand: SlotIndex,
    entry_bytes: usize,
    probation_bytes: usize,
    pub capacity_bytes: usize,
    pub entry_count: usize,
    pub insert_count: u64,
    pub eviction_count: u64,
    pub garbage: Garbage<E>,
}

fn allocate_buckets(bucket_count: usize) -> Vec<Bucket> {
    std::iter::repeat_with(Bucket::default).take(bucket_count).collect()
}

fn create_slot(entry: impl Entry) -> Slot {
    Slot::new(entry.get_address(), 0)
}

impl<E: Entry> Shard<E> {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            buckets: allocate_buckets(MIN_BUCKET_COUNT),
            probation_queue: VecDeque::new(),
            ghosts: vec![0; MIN_BUCKET_COUNT * GHOSTS_PER_BUCKET],
            clock_hand: 0,
            entry_bytes: 0,
            probation_bytes: 0,
            capacity_bytes,
            entry_count: 0,
            insert_count: 0,
            eviction_count: 0,
            garbage: Garbage::default(),
        }
    }

    pub fn get_buckets(&self) -> Buckets<'_> {
        Buckets(&self.buckets)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.entry_bytes
            + size_of_val(&self.buckets[..])
            + size_of_val(&self.ghosts[..])
            + self.probation_queue.capacity() * size_of::<u64>()
    }

    fn get_entry(slot: Slot) -> E {
        // SAFETY: `slot` is in this shard, whose entries are freed only through `garbage`.
        unsafe { E::from_address(slot.get_address()) }
    }

    pub fn find(&self, hash: u64, is_match: impl Fn(E) -> bool) -> Option<(SlotIndex, Slot)> {
        self.get_buckets().find(hash, |slot| is_match(Self::get_entry(slot)))
    }

    /// Takes ownership of `entry`, whose key is not in the shard.
    pub fn insert(&mut self, entry: E) {
        if 2 * self.entry_count >= MAX_ENTRIES_PER_TWO_BUCKETS * self.buckets.len() {
            self.rebuild(2 * self.buckets.len());
        }
        let (hash, charged_bytes) = (entry.get_hash(), entry.get_charged_bytes());
        let probation_limit = self.capacity_bytes / PROBATION_DIVISOR;
        let (ghost_index, fingerprint) = self.locate_ghost(hash);
        let is_ghost = self.ghosts[ghost_index] == fingerprint;
        // While the shard fills, a longer queue would only make the first eviction slow.
        let is_filling = self.probation_bytes >= probation_limit
            && self.get_used_bytes() + probation_limit < self.capacity_bytes;
        let is_on_probation = !is_ghost && !is_filling;
        if is_ghost {
            self.ghosts[ghost_index] = 0;
        }
        if is_on_probation {
            // Stale hashes must not accumulate in a shard that never evicts.
            if self.probation_queue.len() > 2 * self.entry_count {
                self.advance_probation_queue(true);
                self.advance_probation_queue(true);
            }
            self.probation_queue.reserve(1);
        }
        self.evict_until_free(charged_bytes);
        if is_on_probation {
            self.probation_queue.push_back(hash);
        }
        let slot = create_slot(entry).with_state(is_ghost.into(), is_on_probation);
        self.get_buckets().insert(hash, slot);
        self.charge(slot);
    }

    /// Takes ownership of `entry`, which inherits the eviction state of `old_slot`.
    pub fn replace(&mut self, index: SlotIndex, old_slot: Slot, entry: E) {
        let slot =
            create_slot(entry).with_state(old_slot.get_frequency(), old_slot.is_on_probation());
        self.get_buckets().replace(index, slot);
        self.retire(old_slot);
        self.charge(slot);
        self.evict_until_free(0);
    }

    pub fn remove(&mut self, hash: u64, is_match: impl Fn(E) -> bool) {
        if let Some((index, slot)) = self.find(hash, is_match) {
            self.unlink(index, slot);
            self.shrink_if_sparse();
        }
    }

    /// Evicts entries until `byte_count` more bytes fit, or the shard is empty.
    pub fn evict_until_free(&mut self, byte_count: usize) {
        while self.entry_count > 0 && self.get_used_bytes() + byte_count > self.capacity_bytes {
            if self.probation_bytes * PROBATION_DIVISOR >= self.entry_bytes {
                self.advance_probation_queue(false);
            } else {
                self.advance_clock_hand();
            }
            self.shrink_if_sparse();
        }
    }

    /// Promotes the oldest entry on probation if it was read or `is_kept`, and otherwise evicts it.
    fn advance_probation_queue(&mut self, is_kept: bool) {
        let Some(hash) = self.probation_queue.pop_front() else { return };
        // The next two calls would otherwise wait for memory twice each.
        if let (Some(next), Some(second)) =
            (self.probation_queue.front(), self.probation_queue.get(1))
        {
            Buckets::prefetch_packed(self.get_buckets().pack(), *second);
            if let Some((_, slot)) = self.get_buckets().find(*next, Slot::is_on_probation) {
                prefetch_line(slot.get_address());
            }
        }
        let is_match =
            |slot: Slot| slot.is_on_probation() && Self::get_entry(slot).get_hash() == hash;
        let Some((index, slot)) = self.get_buckets().find(hash, is_match) else { return };
        if is_kept || slot.get_frequency() > 0 {
            self.probation_bytes -= Self::get_entry(slot).get_charged_bytes();
            self.get_buckets().replace(index, slot.with_state(slot.get_frequency(), false));
        } else {
            self.record_ghost(hash);
            self.unlink(index, slot);
            self.eviction_count += 1;
        }
    }

    fn advance_clock_hand(&mut self) {
        let index = self.get_buckets().get_next_index(self.clock_hand);
        self.clock_hand = index;
        let Some(slot) = self.get_buckets().get(index).filter(|slot| !slot.is_on_probation())
        else {
            return;
        };
        match slot.get_frequency().checked_sub(1) {
            Some(frequency) => self.get_buckets().replace(index, slot.with_state(frequency, false)),
            None => {
                self.unlink(index, slot);
                self.eviction_count += 1;
            }
        }
    }

    fn locate_ghost(&self, hash: u64) -> (usize, u16) {
        (hash as usize & (self.ghosts.len() - 1), (hash >> 32) as u16 | 1)
    }

    fn record_ghost(&mut self, hash: u64) {
        let (index, fingerprint) = self.locate_ghost(hash);
        self.ghosts[index] = fingerprint;
    }

    fn charge(&mut self, slot: Slot) {
        let charged_bytes = Self::get_entry(slot).get_charged_bytes();
        self.entry_count += 1;
        self.insert_count += 1;
        self.entry_bytes += charged_bytes;
        self.probation_bytes += if slot.is_on_probation() { charged_bytes } else { 0 };
    }

    fn retire(&mut self, slot: Slot) {
        let entry = Self::get_entry(slot);
        let charged_bytes = entry.get_charged_bytes();
        self.entry_count -= 1;
        self.entry_bytes -= charged_bytes;
        self.probation_bytes -= if slot.is_on_probation() { charged_bytes } else { 0 };
        self.garbage.entries.push(entry);
        self.garbage.byte_count += charged_bytes;
    }

    fn unlink(&mut self, index: SlotIndex, slot: Slot) {
        self.get_buckets().remove(Self::get_entry(slot).get_hash(), index);
        self.retire(slot);
    }

    fn shrink_if_sparse(&mut self) {
        if self.buckets.len() > MIN_BUCKET_COUNT && self.entry_count < self.buckets.len() {
            self.rebuild((self.entry_count.next_power_of_two() / 2).max(MIN_BUCKET_COUNT));
            // Purges leave many stale hashes behind.
            let mut queue = std::mem::take(&mut self.probation_queue);
            queue.retain(|hash| self.get_buckets().find(*hash, Slot::is_on_probation).is_some());
            queue.shrink_to_fit();
            self.probation_queue = queue;
        }
    }

    /// Moves all entries to a new array. Readers of the old array see the state before the move.
    fn rebuild(&mut self, bucket_count: usize) {
        let old_buckets = std::mem::replace(&mut self.buckets, allocate_buckets(bucket_count));
        for (_, slot) in Buckets(&old_buckets).iter_slots() {
            self.get_buckets().insert(Self::get_entry(slot).get_hash(), slot);
        }
        self.ghosts = vec![0; bucket_count * GHOSTS_PER_BUCKET];
        self.clock_hand = 0;
        self.garbage.byte_count += size_of_val(&old_buckets[..]);
        self.garbage.bucket_arrays.push(old_buckets);
    }
}

impl<E: Entry> Drop for Shard<E> {
    fn drop(&mut self) {
        let entries = Buckets(&self.buckets).iter_slots().map(|(_, slot)| Self::get_entry(slot));
        self.garbage.entries.extend(entries);
    }
}
