//! An open-addressing array of cache-line buckets, for one writer and any number of readers.
//!
//! Invariants:
//! - An entry stays in its slot until it is removed, so a reader cannot miss it.
//! - A bucket's overflow count is at least the number of entries that probed past the bucket.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use super::sync::AtomicU64;

pub(super) const SLOTS_PER_BUCKET: usize = 7;

const OVERFLOW_SHIFT: u32 = 56;
const LOW_TAG_BITS: u64 = 0x0001_0101_0101_0101;
const MAX_OVERFLOW_COUNT: u64 = 0xff;

/// The contents of an occupied slot. From bit 0: a 2-bit access frequency, the probation flag, an
/// 8-byte aligned address up to bit 47, a flag of the table's user, the loaded flag, 6 unused bits, and the entry's cache line count.
#[derive(Clone, Copy)]
pub(super) struct Slot(u64);

impl Slot {
    const FREQUENCY_MASK: u64 = 3;
    const PROBATION_FLAG: u64 = 4;
    const LOADED_FLAG: u64 = 1 << 49;
    const ADDRESS_MASK: u64 = (1 << 48) - 8;

    pub fn new(address: usize, prefetch_line_count: u8) -> Self {
        let address = address as u64;
        assert!(address & !Self::ADDRESS_MASK == 0, "address {address:#x} does not fit a slot");
        Self(address | u64::from(prefetch_line_count) << 56)
    }

    #[inline]
    pub fn get_address(self) -> usize {
        (self.0 & Self::ADDRESS_MASK) as usize
    }

    #[inline]
    pub fn get_prefetch_line_count(self) -> usize {
        (self.0 >> 56) as usize
    }

    #[inline]
    pub fn get_frequency(self) -> u8 {
        (self.0 & Self::FREQUENCY_MASK) as u8
    }

    pub fn is_on_probation(self) -> bool {
        self.0 & Self::PROBATION_FLAG != 0
    }

    pub fn get_flag(self) -> bool {
        self.0 >> 48 & 1 == 1
    }

    pub fn with_flag(self, flag: bool) -> Self {
        Self(self.0 & !(1 << 48) | u64::from(flag) << 48)
    }

    /// Returns whether a read inserted the entry.
    pub fn is_loaded(self) -> bool {
        self.0 & Self::LOADED_FLAG != 0
    }

    pub fn with_loaded(self, is_loaded: bool) -> Self {
        Self(self.0 & !Self::LOADED_FLAG | if is_loaded { Self::LOADED_FLAG } else { 0 })
    }

    pub fn with_state(self, frequency: u8, is_on_probation: bool) -> Self {
        let probation_flag = if is_on_probation { Self::PROBATION_FLAG } else { 0 };
        let state_mask = Self::FREQUENCY_MASK | Self::PROBATION_FLAG;
        Self(self.0 & !state_mask | u64::from(frequency) | probation_flag)
    }
}

/// Seven slots, and a control word with one tag byte per slot (0 if free) and the overflow count.
#[derive(Default)]
#[repr(C, align(64))]
pub(super) struct Bucket {
    control: AtomicU64,
    slots: [AtomicU64; SLOTS_PER_BUCKET],
}

/// The index of a slot in the array: eight times its bucket's index, plus its index in the bucket.
pub(super) type SlotIndex = usize;

#[inline]
fn get_tag(hash: u64) -> u64 {
    ((hash >> 40) & 0xff).max(1)
}

/// Sets the high bit of the lowest tag byte that equals `tag`, and of every later one that may.
#[inline]
fn match_tags(control: u64, tag: u64) -> u64 {
    let difference = control ^ (tag * LOW_TAG_BITS);
    difference.wrapping_sub(LOW_TAG_BITS) & !difference & (LOW_TAG_BITS << 7)
}

/// A view of a bucket array whose length is a power of two.
#[derive(Clone, Copy)]
pub(super) struct Buckets<'a>(pub &'a [Bucket]);

impl Buckets<'_> {
    /// Returns the array's address, with the logarithm of its length in the low bits.
    pub fn pack(self) -> usize {
        self.0.as_ptr().expose_provenance() | self.0.len().ilog2() as usize
    }

    #[inline]
    fn split_packed(packed: usize) -> (usize, usize) {
        (packed & !(CACHE_LINE_BYTES - 1), 1 << (packed & (CACHE_LINE_BYTES - 1)))
    }

    /// # Safety
    /// `packed` came from [`Self::pack`], and that array outlives the result.
    #[inline]
    pub unsafe fn unpack(packed: usize) -> Self {
        let (address, length) = Self::split_packed(packed);
        // SAFETY: The caller guarantees that this is a live array.
        Self(unsafe {
            std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), length)
        })
    }

    /// Prefetches the first bucket of `hash` in a packed array, which may already be freed.
    #[inline]
    pub fn prefetch_packed(packed: usize, hash: u64) {
        let (address, length) = Self::split_packed(packed);
        prefetch_line(address + (hash as usize & (length - 1)) * CACHE_LINE_BYTES);
    }

    /// Prefetches the first bucket of `hash`.
    #[inline]
    pub fn prefetch(self, hash: u64) {
        prefetch_line(self.0.as_ptr().wrapping_add(hash as usize & (self.0.len() - 1)).addr());
    }

    #[inline]
    fn probe(self, hash: u64) -> impl Iterator<Item = usize> {
        let mask = self.0.len() - 1;
        (0..self.0.len()).map(move |step| (hash as usize).wrapping_add(step) & mask)
    }

    #[inline]
    fn get_cell(&self, index: SlotIndex) -> &AtomicU64 {
        &self.0[index / 8].slots[index % 8]
    }

    /// Returns the first slot with the tag of `hash` for which `is_match` is true.
    #[inline]
    pub fn find(
        self,
        hash: u64,
        mut is_match: impl FnMut(Slot) -> bool,
    ) -> Option<(SlotIndex, Slot)> {
        for bucket_index in self.probe(hash) {
            let control = self.0[bucket_index].control.load(Acquire);
            let mut candidates = match_tags(control, get_tag(hash));
            while candidates != 0 {
                let index = bucket_index * 8 + candidates.trailing_zeros() as usize / 8;
                if let Some(slot) = self.get(index).filter(|slot| is_match(*slot)) {
                    return Some((index, slot));
                }
                candidates &= candidates - 1;
            }
            if control >> OVERFLOW_SHIFT == 0 {
                break;
            }
        }
        None
    }

    #[inline]
    pub fn get(self, index: SlotIndex) -> Option<Slot> {
        let word = self.get_cell(index).load(Acquire);
        (word != 0).then_some(Slot(word))
    }

    /// Counts an access. A saturated slot is not written, so that its cache line stays shared.
    #[inline]
    pub fn record_access(self, index: SlotIndex, slot: Slot) {
        if slot.0 & Slot::FREQUENCY_MASK != Slot::FREQUENCY_MASK {
            // Losing a race loses only one access count.
            let _ = self.get_cell(index).compare_exchange(slot.0, slot.0 + 1, Relaxed, Relaxed);
        }
    }

    /// Returns the index of the slot after `index`, wrapping at the end of the array.
    pub fn get_next_index(self, index: SlotIndex) -> SlotIndex {
        let step = if index % 8 == SLOTS_PER_BUCKET - 1 { 2 } else { 1 };
        (index + step) & (self.0.len() * 8 - 1)
    }

    pub fn iter_slots(self) -> impl Iterator<Item = (SlotIndex, Slot)> {
        (0..self.0.len() * 8)
            .filter(|index| index % 8 < SLOTS_PER_BUCKET)
            .filter_map(move |index| Some((index, self.get(index)?)))
    }

    /// Overwrites an occupied slot with an entry of the same hash. Only the writer may call this.
    pub fn replace(self, index: SlotIndex, slot: Slot) {
        self.get_cell(index).store(slot.0, Release);
    }

    /// Adds an entry to an array that is not full. Only the writer may call this.
    pub fn insert(self, hash: u64, slot: Slot) -> SlotIndex {
        for bucket_index in self.probe(hash) {
            let bucket = &self.0[bucket_index];
            let control = bucket.control.load(Relaxed);
            let free_tags = match_tags(control, 0);
            if free_tags != 0 {
                let index = free_tags.trailing_zeros() as usize / 8;
                bucket.slots[index].store(slot.0, Release);
                bucket.control.store(control | get_tag(hash) << (8 * index), Release);
                return bucket_index * 8 + index;
            }
            if control >> OVERFLOW_SHIFT < MAX_OVERFLOW_COUNT {
                bucket.control.store(control + (1 << OVERFLOW_SHIFT), Release);
            }
        }
        unreachable!("all {} buckets are full", self.0.len());
    }

    /// Frees the slot of an entry that was inserted with `hash`. Only the writer may call this.
    pub fn remove(self, hash: u64, index: SlotIndex) {
        self.get_cell(index).store(0, Release);
        let control = &self.0[index / 8].control;
        control.store(control.load(Relaxed) & !(0xff << (8 * (index % 8))), Release);
        for bucket_index in self.probe(hash).take_while(|passed| *passed != index / 8) {
            let control = self.0[bucket_index].control.load(Relaxed);
            // A saturated count is no longer exact, so it stays until the array is rebuilt.
            if control >> OVERFLOW_SHIFT < MAX_OVERFLOW_COUNT {
                self.0[bucket_index].control.store(control - (1 << OVERFLOW_SHIFT), Release);
            }
        }
    }
}
