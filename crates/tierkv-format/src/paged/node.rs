//! A leaf or a branch of a [`super::PageTree`].
//!
//! Invariants: a branch holds the first key of each child; a leaf with more than [`MAX_LEAF_BYTES`] has
//! one entry.

use std::ops::Range;

// It has no weak references, so `make_mut` needs no locked instruction.
use triomphe::Arc;

pub(super) const MAX_SLOT_COUNT: usize = 32;
/// Copying a branch updates the reference count of each child.
pub(super) const MAX_CHILD_COUNT: usize = 16;
const MAX_LEAF_BYTES: usize = 4 << 10;
/// A leaf's buffer grows by this much more than it needs, and shrinks once twice as much is unused.
const SPARE_BYTES: usize = 64;
/// A node's allocation, the unused part of its buffer, and the pointer to it.
pub(super) const NODE_BYTES: usize =
    (size_of::<Node>() + 16).next_multiple_of(64) + SPARE_BYTES + 16;

/// An element of a sequence. A sorted sequence is ordered by `key` and then by `bytes`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry<'a> {
    pub key: u64,
    pub bytes: &'a [u8],
}

/// A slot is an entry of a leaf, or a child of a branch.
#[repr(C)]
pub(super) struct Node {
    pub slot_count: usize,
    /// Empty in a leaf.
    pub children: Vec<Arc<Node>>,
    pub bytes: Vec<u8>,
    /// The running total of the slots' sizes: bytes in a leaf, and entries in a branch.
    pub ends: [u32; MAX_SLOT_COUNT],
    /// `u64::MAX` in unused slots, so that a search has no unpredictable loop exit.
    pub keys: [u64; MAX_SLOT_COUNT],
}

impl Default for Node {
    fn default() -> Self {
        let (ends, keys) = ([0; MAX_SLOT_COUNT], [u64::MAX; MAX_SLOT_COUNT]);
        Self { slot_count: 0, children: Vec::new(), bytes: Vec::new(), ends, keys }
    }
}

impl Clone for Node {
    fn clone(&self) -> Self {
        let spare_bytes = if self.is_leaf() { SPARE_BYTES } else { 0 };
        let mut bytes = Vec::with_capacity(self.bytes.len() + spare_bytes);
        bytes.extend_from_slice(&self.bytes);
        Self { children: self.children.clone(), bytes, ..*self }
    }
}

impl Node {
    pub fn from_entry(entry: Entry<'_>) -> Self {
        let mut leaf = Self::default();
        leaf.insert_entry(0, entry);
        leaf
    }

    pub fn from_children(children: impl IntoIterator<Item = Arc<Self>>) -> Self {
        let mut branch = Self::default();
        children.into_iter().for_each(|child| branch.insert_child(branch.slot_count, child));
        branch
    }

    #[inline]
    pub fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    /// Returns the total size of the slots before `slot`.
    #[inline]
    pub fn get_start(&self, slot: usize) -> usize {
        slot.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)
    }

    #[inline]
    pub fn count_entries(&self) -> usize {
        if self.is_leaf() { self.slot_count } else { self.get_start(self.slot_count) }
    }

    #[inline]
    pub fn get_entry(&self, slot: usize) -> Entry<'_> {
        let bytes = &self.bytes[self.get_start(slot)..self.ends[slot] as usize];
        Entry { key: self.keys[slot], bytes }
    }

    /// Returns the bytes of the first entry at or below `slot`.
    pub fn get_first_bytes(&self, slot: usize) -> &[u8] {
        match self.children.get(slot) {
            Some(child) => child.get_first_bytes(0),
            None => self.get_entry(slot).bytes,
        }
    }

    /// Returns the slot of the child that holds entry `index`, or else the last slot.
    #[inline]
    pub fn find_child(&self, index: usize) -> usize {
        self.ends[..self.slot_count - 1].iter().filter(|end| **end <= index as u32).count()
    }

    #[inline]
    pub fn count_lower_keys(&self, key: u64) -> usize {
        // Unlike those of a binary search, these loads do not depend on each other.
        let count_lower = |first_slot: usize, step: usize, count: usize| -> usize {
            (0..count).map(|index| usize::from(self.keys[first_slot + index * step] < key)).sum()
        };
        let group_start = 4 * count_lower(3, 4, MAX_SLOT_COUNT / 4 - 1);
        group_start + count_lower(group_start, 1, 4)
    }

    /// Returns the number of slots whose first entry precedes the target of [`PageTree::seek`].
    #[inline]
    pub fn count_preceding_slots(&self, key: u64, is_before: &impl Fn(&[u8]) -> bool) -> usize {
        let keys = &self.keys[..self.slot_count];
        let mut low = self.count_lower_keys(key);
        let mut high = low + keys[low..].iter().take_while(|other| **other == key).count();
        while low < high {
            let middle = low.midpoint(high);
            if is_before(self.get_first_bytes(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }

    #[inline]
    pub fn shift_ends(&mut self, first_slot: usize, difference: isize) {
        for end in &mut self.ends[first_slot..self.slot_count] {
            *end = end.wrapping_add(difference as u32);
        }
    }

    pub fn insert_slot(&mut self, slot: usize, key: u64, size: usize) {
        if slot < self.slot_count {
            self.keys.copy_within(slot..self.slot_count, slot + 1);
            self.ends.copy_within(slot..self.slot_count, slot + 1);
        }
        (self.keys[slot], self.ends[slot]) = (key, self.get_start(slot) as u32);
        self.slot_count += 1;
        self.shift_ends(slot, size as isize);
    }

    pub fn insert_entry(&mut self, slot: usize, entry: Entry<'_>) {
        let (start, old_length, size) = (self.get_start(slot), self.bytes.len(), entry.bytes.len());
        if self.bytes.capacity() < old_length + size {
            self.bytes.reserve_exact(size + SPARE_BYTES);
        }
        self.bytes.extend_from_slice(entry.bytes);
        if start < old_length {
            self.bytes.copy_within(start..old_length, start + size);
            self.bytes[start..start + size].copy_from_slice(entry.bytes);
        }
        self.insert_slot(slot, entry.key, size);
    }

    pub fn insert_child(&mut self, slot: usize, child: Arc<Self>) {
        self.insert_slot(slot, child.keys[0], child.count_entries());
        self.children.insert(slot, child);
    }

    pub fn remove_slots(&mut self, slots: Range<usize>) {
        let sizes = self.get_start(slots.start)..self.get_start(slots.end);
        if self.is_leaf() {
            self.bytes.drain(sizes.clone());
            if self.bytes.capacity() > self.bytes.len() + 2 * SPARE_BYTES {
                // An allocator may keep the whole block of a buffer that shrinks in place.
                self.bytes = self.bytes.clone();
            }
        } else {
            self.children.drain(slots.clone());
        }
        self.keys.copy_within(slots.end..self.slot_count, slots.start);
        self.ends.copy_within(slots.end..self.slot_count, slots.start);
        self.slot_count -= slots.len();
        self.keys[self.slot_count..][..slots.len()].fill(u64::MAX);
        self.shift_ends(slots.start, -(sizes.len() as isize));
    }

    /// Appends the slots of `source` from `first_slot` on.
    pub fn append_slots(&mut self, source: &Self, first_slot: usize) {
        let (slots, start) = (first_slot..source.slot_count, source.get_start(first_slot));
        if source.is_leaf() {
            self.bytes.reserve_exact(source.bytes.len() - start);
            self.bytes.extend_from_slice(&source.bytes[start..]);
        } else {
            self.children.extend_from_slice(&source.children[first_slot..]);
        }
        let old_count = self.slot_count;
        self.slot_count += slots.len();
        self.keys[old_count..self.slot_count].copy_from_slice(&source.keys[slots.clone()]);
        self.ends[old_count..self.slot_count].copy_from_slice(&source.ends[slots]);
        self.shift_ends(old_count, self.get_start(old_count) as isize - start as isize);
    }

    pub fn split_off(&mut self, first_slot: usize) -> Self {
        let mut sibling = Self::default();
        sibling.append_slots(self, first_slot);
        self.remove_slots(first_slot..self.slot_count);
        sibling
    }

    /// Updates the key and the size of `slot` from its child.
    #[inline]
    pub fn refresh_slot(&mut self, slot: usize) {
        let end = self.get_start(slot) + self.children[slot].count_entries();
        self.keys[slot] = self.children[slot].keys[0];
        self.shift_ends(slot, end as isize - self.ends[slot] as isize);
    }

    pub fn has_room_for(&self, entry: Entry<'_>) -> bool {
        self.slot_count < MAX_SLOT_COUNT && self.bytes.len() + entry.bytes.len() <= MAX_LEAF_BYTES
    }

    /// Returns the used share of the node's capacity, in percent.
    pub fn get_fill_percent(&self) -> usize {
        match self.is_leaf() {
            true => (self.slot_count * 100 / MAX_SLOT_COUNT)
                .max(self.bytes.len() * 100 / MAX_LEAF_BYTES),
            false => self.slot_count * 100 / MAX_CHILD_COUNT,
        }
    }
}
