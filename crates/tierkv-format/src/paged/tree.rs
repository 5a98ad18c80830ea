//! A copy-on-write B+ tree of entries, addressed by index. A clone shares all nodes.
//!
//! Invariants: no node is empty, and all leaves have the same depth.

use std::ops::Range;

use smallvec::SmallVec;
use triomphe::Arc;

use super::node::{Entry, MAX_CHILD_COUNT, MAX_SLOT_COUNT, NODE_BYTES, Node};
use super::overlay::{Overlay, Source};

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
    /// Those of the nodes, without `overlay`.
    totals: Totals,
    overlay: Option<Box<Overlay>>,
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
        Ok(Self { root: level.pop(), totals, overlay: None })
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        self.overlay.as_ref().map_or(self.totals.entry_count, |overlay| overlay.entry_count)
    }

    /// Returns the total length of the entries' `bytes`.
    #[inline]
    pub fn get_entry_bytes(&self) -> usize {
        self.overlay.as_ref().map_or(self.totals.entry_bytes, |overlay| overlay.entry_bytes)
    }

    pub fn has_overlay(&self) -> bool {
        self.overlay.is_some()
    }

    /// Keeps the next changes beside the nodes, which makes them and all reads slower with each.
    pub fn start_overlay(&mut self) {
        let Totals { entry_count, entry_bytes, .. } = self.totals;
        if self.overlay.is_none() && entry_count > 0 {
            self.overlay = Some(Overlay::new(entry_count, entry_bytes).into());
        }
    }

    /// Applies the changes of the overlay to the nodes, and ends it.
    #[inline]
    pub fn fold_overlay(&mut self) {
        let Some(overlay) = self.overlay.take() else { return };
        for (indexes, entry) in overlay.list_splices(self.totals.entry_count) {
            self.remove_entries(indexes.clone());
            entry.into_iter().for_each(|entry| self.insert_entry(indexes.start, entry));
        }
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
        let (index, cursor) = self.seek_in_nodes(key, &is_before);
        let Some(overlay) = &self.overlay else { return (index, cursor) };
        let is_counted =
            |entry: Entry<'_>| entry.key < key || (entry.key == key && is_before(entry.bytes));
        (overlay.count_entries(index, is_counted), self.create_cursor())
    }

    #[inline(always)]
    fn seek_in_nodes(&self, key: u64, is_before: &impl Fn(&[u8]) -> bool) -> (usize, Cursor<'_>) {
        let Some(mut node) = self.root.as_deref() else { return (0, self.create_cursor()) };
        if key < node.keys[0] {
            return (0, self.create_cursor());
        }
        let mut leaf_start = 0;
        loop {
            let count = node.count_preceding_slots(key, is_before);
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
        let old_count = self.get_entry_count();
        assert!(index <= old_count, "index {index} exceeds the entry count {old_count}");
        let Self { root, totals, overlay } = self;
        if let Some(overlay) = overlay {
            return overlay.insert_entry(index, entry);
        }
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
        let old_count = self.get_entry_count();
        assert!(indexes.end <= old_count, "{indexes:?} exceeds the entry count {old_count}");
        if self.has_overlay() {
            let mut cursor = self.create_cursor();
            let byte_count = indexes.clone().map(|index| cursor.get_entry(index).bytes.len()).sum();
            let overlay = self.overlay.as_mut().expect("it is checked above");
            return overlay.remove_entries(indexes, byte_count);
        }
        while let count @ 1.. = self.totals.entry_count - (old_count - indexes.len())
            && let Self { root: Some(root), totals, .. } = self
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
    ///
    /// # Panics
    /// If the tree has an overlay.
    pub fn list_leaves(&self) -> Leaves<'_> {
        assert!(!self.has_overlay(), "the leaves lack the changes of the overlay");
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
        let tree = self.tree;
        match tree.overlay.as_ref().map(|overlay| overlay.locate_entry(index)) {
            None => self.descend_in_nodes(index),
            // The leaf is not kept, because its entries have other indexes.
            Some(Source::Base(index)) => tree.create_cursor().descend_in_nodes(index),
            Some(Source::Added(entry)) => entry,
        }
    }

    #[inline]
    fn descend_in_nodes(&mut self, index: usize) -> Entry<'a> {
        let root = self.tree.root.as_deref().filter(|_| index < self.tree.totals.entry_count);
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
