//! A copy-on-write B+ tree of entries, addressed by index. A clone shares all nodes.
//!
//! Invariants: no node is empty; all leaves have the same depth; a branch holds the first key of
//! each child; a leaf with more than [`MAX_LEAF_BYTES`] has one entry.

use std::ops::Range;

use smallvec::SmallVec;
// It has no weak references, so `make_mut` needs no locked instruction.
use triomphe::Arc;

const MAX_SLOT_COUNT: usize = 32;
/// Copying a branch updates the reference count of each child.
const MAX_CHILD_COUNT: usize = 16;
const MAX_LEAF_BYTES: usize = 4 << 10;
/// A leaf's buffer grows by this much more than it needs, and shrinks once twice as much is unused.
const SPARE_BYTES: usize = 64;
/// A node's allocation, the unused part of its buffer, and the pointer to it.
const NODE_BYTES: usize = (size_of::<Node>() + 16).next_multiple_of(64) + SPARE_BYTES + 16;

/// An element of a sequence. A sorted sequence is ordered by `key` and then by `bytes`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry<'a> {
    pub key: u64,
    pub bytes: &'a [u8],
}

/// A slot is an entry of a leaf, or a child of a branch.
#[repr(C)]
struct Node {
    slot_count: usize,
    /// Empty in a leaf.
    children: Vec<Arc<Node>>,
    bytes: Vec<u8>,
    /// The running total of the slots' sizes: bytes in a leaf, and entries in a branch.
    ends: [u32; MAX_SLOT_COUNT],
    /// `u64::MAX` in unused slots, so that a search has no unpredictable loop exit.
    keys: [u64; MAX_SLOT_COUNT],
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
    fn from_entry(entry: Entry<'_>) -> Self {
        let mut leaf = Self::default();
        leaf.insert_entry(0, entry);
        leaf
    }

    fn from_children(children: impl IntoIterator<Item = Arc<Self>>) -> Self {
        let mut branch = Self::default();
        children.into_iter().for_each(|child| branch.insert_child(branch.slot_count, child));
        branch
    }

    #[inline]
    fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    /// Returns the total size of the slots before `slot`.
    #[inline]
    fn get_start(&self, slot: usize) -> usize {
        slot.checked_sub(1).map_or(0, |previous| self.ends[previous] as usize)
    }

    #[inline]
    fn count_entries(&self) -> usize {
        if self.is_leaf() { self.slot_count } else { self.get_start(self.slot_count) }
    }

    #[inline]
    fn get_entry(&self, slot: usize) -> Entry<'_> {
        let bytes = &self.bytes[self.get_start(slot)..self.ends[slot] as usize];
        Entry { key: self.keys[slot], bytes }
    }

    /// Returns the bytes of the first entry at or below `slot`.
    fn get_first_bytes(&self, slot: usize) -> &[u8] {
        match self.children.get(slot) {
            Some(child) => child.get_first_bytes(0),
            None => self.get_entry(slot).bytes,
        }
    }

    /// Returns the slot of the child that holds entry `index`, or else the last slot.
    #[inline]
    fn find_child(&self, index: usize) -> usize {
        self.ends[..self.slot_count - 1].iter().filter(|end| **end <= index as u32).count()
    }

    #[inline]
    fn count_lower_keys(&self, key: u64) -> usize {
        // Unlike those of a binary search, these loads do not depend on each other.
        let count_lower = |first_slot: usize, step: usize, count: usize| -> usize {
            (0..count).map(|index| usize::from(self.keys[first_slot + index * step] < key)).sum()
        };
        let group_start = 4 * count_lower(3, 4, MAX_SLOT_COUNT / 4 - 1);
        group_start + count_lower(group_start, 1, 4)
    }

    /// Returns the number of slots whose first entry precedes the target of [`PageTree::seek`].
    #[inline]
    fn count_preceding_slots(&self, key: u64, is_before: &impl Fn(&[u8]) -> bool) -> usize {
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
    fn shift_ends(&mut self, first_slot: usize, difference: isize) {
        for end in &mut self.ends[first_slot..self.slot_count] {
            *end = end.wrapping_add(difference as u32);
        }
    }

    fn insert_slot(&mut self, slot: usize, key: u64, size: usize) {
        if slot < self.slot_count {
            self.keys.copy_within(slot..self.slot_count, slot + 1);
            self.ends.copy_within(slot..self.slot_count, slot + 1);
        }
        (self.keys[slot], self.ends[slot]) = (key, self.get_start(slot) as u32);
        self.slot_count += 1;
        self.shift_ends(slot, size as isize);
    }

    fn insert_entry(&mut self, slot: usize, entry: Entry<'_>) {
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

    fn insert_child(&mut self, slot: usize, child: Arc<Self>) {
        self.insert_slot(slot, child.keys[0], child.count_entries());
        self.children.insert(slot, child);
    }

    fn remove_slots(&mut self, slots: Range<usize>) {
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
    fn append_slots(&mut self, source: &Self, first_slot: usize) {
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

    fn split_off(&mut self, first_slot: usize) -> Self {
        let mut sibling = Self::default();
        sibling.append_slots(self, first_slot);
        self.remove_slots(first_slot..self.slot_count);
        sibling
    }

    /// Updates the key and the size of `slot` from its child.
    #[inline]
    fn refresh_slot(&mut self, slot: usize) {
        let end = self.get_start(slot) + self.children[slot].count_entries();
        self.keys[slot] = self.children[slot].keys[0];
        self.shift_ends(slot, end as isize - self.ends[slot] as isize);
    }

    fn has_room_for(&self, entry: Entry<'_>) -> bool {
        self.slot_count < MAX_SLOT_COUNT && self.bytes.len() + entry.bytes.len() <= MAX_LEAF_BYTES
    }

    /// Returns the used share of the node's capacity, in percent.
    fn get_fill_percent(&self) -> usize {
        match self.is_leaf() {
            true => (self.slot_count * 100 / MAX_SLOT_COUNT)
                .max(self.bytes.len() * 100 / MAX_LEAF_BYTES),
            false => self.slot_count * 100 / MAX_CHILD_COUNT,
        }
    }
}

/// The totals of a tree, and the operations that change them.
#[derive(Clone, Default)]
struct Totals {
    entry_count: usize,
    entry_bytes: usize,
    node_count: usize,
    unshared_bytes: usize,
}

impl Totals {
    fn allocate_node(&mut self, node: Node) -> Arc<Node> {
        self.node_count += 1;
        Arc::new(node)
    }

    /// Copies `node` if another tree shares it.
    #[inline]
    fn unshare_node<'a>(&mut self, node: &'a mut Arc<Node>) -> &'a mut Node {
        if Arc::strong_count(node) > 1 {
            self.unshared_bytes += estimate_memory_bytes(1, node.bytes.len());
        }
        Arc::make_mut(node)
    }

    /// Returns the node's new right sibling, if any. If that only made room for `entry`,
    /// `entry_count` is unchanged.
    fn try_insert(
        &mut self,
        node: &mut Arc<Node>,
        index: usize,
        entry: Entry<'_>,
        is_at_edge: bool,
    ) -> Option<Arc<Node>> {
        if node.is_leaf() {
            return self.try_insert_in_leaf(node, index, entry, is_at_edge);
        }
        let branch = self.unshare_node(node);
        let slot = branch.find_child(index);
        let index = index - branch.get_start(slot);
        let sibling = self.try_insert(&mut branch.children[slot], index, entry, is_at_edge);
        branch.refresh_slot(slot);
        branch.insert_child(slot + 1, sibling?);
        if branch.children[slot].slot_count == 1 && slot > 0 {
            // Each insertion before a large entry would otherwise get a leaf of its own.
            self.try_merge_children(branch, slot - 1);
        }
        (branch.slot_count > MAX_CHILD_COUNT)
            .then(|| self.allocate_node(branch.split_off(branch.slot_count / 2)))
    }

    fn try_insert_in_leaf(
        &mut self,
        leaf: &mut Arc<Node>,
        index: usize,
        entry: Entry<'_>,
        is_at_edge: bool,
    ) -> Option<Arc<Node>> {
        // Insertions at an end of the tree leave full leaves behind, and a large entry is never copied.
        let gets_own_leaf = is_at_edge || leaf.slot_count < MAX_SLOT_COUNT;
        let sibling = if leaf.has_room_for(entry) {
            self.unshare_node(leaf).insert_entry(index, entry);
            None
        } else if gets_own_leaf && index == 0 {
            Some(std::mem::replace(leaf, self.allocate_node(Node::from_entry(entry))))
        } else if gets_own_leaf && index == leaf.slot_count {
            Some(self.allocate_node(Node::from_entry(entry)))
        } else {
            let first_slot = if gets_own_leaf { index } else { MAX_SLOT_COUNT / 2 };
            let sibling = self.unshare_node(leaf).split_off(first_slot);
            return Some(self.allocate_node(sibling));
        };
        self.entry_count += 1;
        self.entry_bytes += entry.bytes.len();
        sibling
    }

    /// Removes up to `max_count` entries of one leaf, from `index` on. Returns whether those were
    /// all entries of `node`, which the caller must then drop.
    fn remove_run(&mut self, node: &mut Arc<Node>, index: usize, max_count: usize) -> bool {
        let is_emptied = if node.is_leaf() {
            let slots = index..node.slot_count.min(index + max_count);
            self.entry_count -= slots.len();
            self.entry_bytes -= node.get_start(slots.end) - node.get_start(slots.start);
            let is_emptied = slots.len() == node.slot_count;
            if !is_emptied {
                self.unshare_node(node).remove_slots(slots);
            }
            is_emptied
        } else {
            let branch = self.unshare_node(node);
            let slot = branch.find_child(index);
            let index = index - branch.get_start(slot);
            if self.remove_run(&mut branch.children[slot], index, max_count) {
                branch.remove_slots(slot..slot + 1);
            } else {
                branch.refresh_slot(slot);
                if branch.children[slot].get_fill_percent() < 40
                    && !self.try_merge_children(branch, slot)
                    && slot > 0
                {
                    self.try_merge_children(branch, slot - 1);
                }
            }
            branch.slot_count == 0
        };
        self.node_count -= usize::from(is_emptied);
        is_emptied
    }

    /// Merges the children at `slot` and `slot + 1`, unless the result would soon split again.
    fn try_merge_children(&mut self, branch: &mut Node, slot: usize) -> bool {
        let [left, right, ..] = &mut branch.children[slot..] else { return false };
        if left.get_fill_percent() + right.get_fill_percent() > 90 {
            return false;
        }
        if Arc::strong_count(right) > 1 {
            self.unshared_bytes += estimate_memory_bytes(1, right.bytes.len());
        }
        self.unshare_node(left).append_slots(right, 0);
        self.node_count -= 1;
        branch.remove_slots(slot + 1..slot + 2);
        branch.refresh_slot(slot);
        true
    }
}

/// A size class wastes up to an eighth on average.
fn estimate_memory_bytes(node_count: usize, entry_bytes: usize) -> usize {
    node_count * NODE_BYTES + entry_bytes * 9 / 8
}

#[derive(Clone, Default)]
pub(crate) struct PageTree {
    root: Option<Arc<Node>>,
    totals: Totals,
}

impl PageTree {
    pub fn try_from_entries<'a, E>(
        entries: impl Iterator<Item = Result<Entry<'a>, E>>,
    ) -> Result<Self, E> {
        let (mut totals, mut level, mut leaf) = (Totals::default(), Vec::new(), Node::default());
        for entry in entries {
            let entry = entry?;
            if leaf.slot_count > 0 && !leaf.has_room_for(entry) {
                level.push(totals.allocate_node(leaf.clone()));
                leaf.bytes.clear();
                leaf = Node { bytes: leaf.bytes, ..Node::default() };
            }
            leaf.bytes.extend_from_slice(entry.bytes);
            leaf.insert_slot(leaf.slot_count, entry.key, entry.bytes.len());
            totals.entry_count += 1;
            totals.entry_bytes += entry.bytes.len();
        }
        level.extend((leaf.slot_count > 0).then(|| totals.allocate_node(leaf.clone())));
        while level.len() > 1 {
            let branches = level.chunks(MAX_CHILD_COUNT).map(<[_]>::to_vec);
            level =
                branches.map(|nodes| totals.allocate_node(Node::from_children(nodes))).collect();
        }
        Ok(Self { root: level.pop(), totals })
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        self.totals.entry_count
    }

    /// Returns the total length of the entries' `bytes`.
    #[inline]
    pub fn get_entry_bytes(&self) -> usize {
        self.totals.entry_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        estimate_memory_bytes(self.totals.node_count, self.totals.entry_bytes)
    }

    /// Returns at least the memory that this tree has ever stopped sharing with its clones.
    pub fn get_unshared_bytes(&self) -> usize {
        self.totals.unshared_bytes
    }

    /// Returns the index of the first entry that has a greater key than `key`, or has `key` and
    /// does not satisfy `is_before`. The cursor is at or next to that entry.
    #[inline]
    pub fn seek(&self, key: u64, is_before: impl Fn(&[u8]) -> bool) -> (usize, Cursor<'_>) {
        let Some(mut node) = self.root.as_deref() else { return (0, self.create_cursor()) };
        if key < node.keys[0] {
            return (0, self.create_cursor());
        }
        let mut leaf_start = 0;
        loop {
            let count = node.count_preceding_slots(key, &is_before);
            if node.is_leaf() {
                return (leaf_start + count, Cursor { tree: self, leaf: Some(node), leaf_start });
            }
            let slot = count.saturating_sub(1);
            leaf_start += node.get_start(slot);
            node = &node.children[slot];
        }
    }

    /// Reads the paths to `keys` level by level, so that their misses of the CPU cache overlap.
    pub fn load_entries(&self, keys: impl Iterator<Item = u64>) {
        let Some(root) = self.root.as_deref() else { return };
        let mut paths = SmallVec::<[_; 16]>::from_iter(keys.map(|key| (key, root, 0)));
        let mut sum = 0;
        while paths.first().is_some_and(|(_, node, _)| !node.is_leaf()) {
            for (key, node, _) in &mut paths {
                *node = &node.children[node.count_lower_keys(*key).saturating_sub(1)];
            }
        }
        for (_, leaf, _) in &paths {
            sum ^= leaf.slot_count as u64 ^ u64::from(leaf.ends[8] ^ leaf.ends[24]);
            sum ^= leaf.keys[7] ^ leaf.keys[15] ^ leaf.keys[23] ^ leaf.keys[31];
        }
        for (key, leaf, offset) in &mut paths {
            *offset = leaf.get_start(leaf.count_lower_keys(*key));
        }
        let bytes = paths.iter().filter_map(|(_, leaf, offset)| leaf.bytes.get(*offset));
        std::hint::black_box(bytes.fold(sum, |sum, byte| sum ^ u64::from(*byte)));
    }

    #[inline]
    pub fn create_cursor(&self) -> Cursor<'_> {
        Cursor { tree: self, leaf: None, leaf_start: 0 }
    }

    /// # Panics
    /// If `index` exceeds the entry count.
    pub fn insert_entry(&mut self, index: usize, entry: Entry<'_>) {
        let Self { root, totals } = self;
        let old_count = totals.entry_count;
        assert!(index <= old_count, "index {index} exceeds the entry count {old_count}");
        let Some(root) = root else {
            (totals.entry_count, totals.entry_bytes) = (1, entry.bytes.len());
            *root = Some(totals.allocate_node(Node::from_entry(entry)));
            return;
        };
        let is_at_edge = index == 0 || index == old_count;
        while totals.entry_count == old_count {
            if let Some(sibling) = totals.try_insert(root, index, entry, is_at_edge) {
                *root = totals.allocate_node(Node::from_children([root.clone(), sibling]));
            }
        }
    }

    /// # Panics
    /// If `indexes` ends after the last entry.
    pub fn remove_entries(&mut self, indexes: Range<usize>) {
        let old_count = self.totals.entry_count;
        assert!(indexes.end <= old_count, "{indexes:?} exceeds the entry count {old_count}");
        while let count @ 1.. = self.totals.entry_count - (old_count - indexes.len())
            && let Self { root: Some(root), totals } = self
        {
            let (node_count, entry_bytes) = (totals.node_count, totals.entry_bytes);
            if totals.remove_run(root, indexes.start, count) {
                self.root = None;
            }
            while let Some([child]) = self.root.as_ref().map(|root| &root.children[..]) {
                self.root = Some(child.clone());
                self.totals.node_count -= 1;
            }
            // A clone may still hold the dropped nodes.
            let totals = &mut self.totals;
            totals.unshared_bytes += estimate_memory_bytes(
                node_count - totals.node_count,
                entry_bytes - totals.entry_bytes,
            );
        }
    }

    /// Returns the keys, the end offsets and the bytes of each leaf, in order.
    pub fn list_leaves(&self) -> Leaves<'_> {
        Leaves { cursor: self.create_cursor(), next_index: 0 }
    }
}

pub(crate) struct Leaves<'a> {
    cursor: Cursor<'a>,
    next_index: usize,
}

impl<'a> Iterator for Leaves<'a> {
    type Item = (&'a [u64], &'a [u32], &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        if self.next_index == self.cursor.tree.get_entry_count() {
            return None;
        }
        self.cursor.descend_to_entry(self.next_index);
        let leaf = self.cursor.leaf?;
        self.next_index += leaf.slot_count;
        Some((&leaf.keys[..leaf.slot_count], &leaf.ends[..leaf.slot_count], &leaf.bytes))
    }
}

/// Reads entries by index, and descends from the root only to reach another leaf.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub tree: &'a PageTree,
    leaf: Option<&'a Node>,
    leaf_start: usize,
}

impl<'a> Cursor<'a> {
    /// # Panics
    /// If the tree has no entry `index`.
    #[inline]
    pub fn get_entry(&mut self, index: usize) -> Entry<'a> {
        let slot = index.wrapping_sub(self.leaf_start);
        match self.leaf {
            Some(leaf) if slot < leaf.slot_count => leaf.get_entry(slot),
            _ => self.descend_to_entry(index),
        }
    }

    fn descend_to_entry(&mut self, index: usize) -> Entry<'a> {
        let root = self.tree.root.as_deref().filter(|_| index < self.tree.get_entry_count());
        let (mut node, mut slot) = (root.expect("index is below the entry count"), index);
        while !node.is_leaf() {
            let child_slot = node.find_child(slot);
            slot -= node.get_start(child_slot);
            node = &node.children[child_slot];
        }
        (self.leaf, self.leaf_start) = (Some(node), index - slot);
        node.get_entry(slot)
    }
}
