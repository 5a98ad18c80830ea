//! The sets of keys that queued requests with several keys connect (R4).
//!
//! Such a request is atomic. So if the queued writes of one key precede an expiry, those of its group do too.

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::Position;

/// An upper bound on the memory of one member.
pub(super) const MEMBER_BYTES: usize = 256;

struct Member {
    group_id: u64,
    /// The last batch in which a request has this key and another.
    last_batch: u64,
}

#[derive(Default)]
struct Group {
    positions: BTreeSet<Position>,
    /// By batch, the earliest expiry time that a request of a member has used.
    expiry_times_ms: BTreeMap<u64, u64>,
}

impl Group {
    fn add_dependency(&mut self, batch: u64, expiry_ms: u64) {
        let earliest_ms = self.expiry_times_ms.entry(batch).or_insert(expiry_ms);
        *earliest_ms = expiry_ms.min(*earliest_ms);
    }
}

#[derive(Default)]
pub(super) struct KeyGroups {
    members: BTreeMap<Position, Member>,
    groups: BTreeMap<u64, Group>,
    next_group_id: u64,
    published_batch: u64,
}

impl KeyGroups {
    fn get_group(&mut self, group_id: u64) -> &mut Group {
        self.groups.entry(group_id).or_default()
    }

    pub fn has_member(&self, position: Position) -> bool {
        self.members.contains_key(&position)
    }

    /// Makes `position` a member until `batch` is published. Returns false if it already was.
    pub fn add_member(&mut self, position: Position, batch: u64) -> bool {
        if let Some(member) = self.members.get_mut(&position) {
            let is_extended = batch > member.last_batch;
            member.last_batch = member.last_batch.max(batch);
            return is_extended;
        }
        self.next_group_id += 1;
        self.members.insert(position, Member { group_id: self.next_group_id, last_batch: batch });
        self.get_group(self.next_group_id).positions.insert(position)
    }

    /// Merges the groups of two members.
    pub fn merge_groups(&mut self, positions: [Position; 2]) {
        let mut group_ids = positions.map(|position| self.members[&position].group_id);
        group_ids.sort_by_key(|group_id| self.groups[group_id].positions.len());
        let [smaller_id, larger_id] = group_ids;
        if smaller_id == larger_id {
            return;
        }
        let smaller = self.groups.remove(&smaller_id).expect("each member has a group");
        for position in &smaller.positions {
            self.members.entry(*position).and_modify(|member| member.group_id = larger_id);
        }
        let larger = self.get_group(larger_id);
        larger.positions.extend(smaller.positions);
        for (batch, expiry_ms) in smaller.expiry_times_ms {
            larger.add_dependency(batch, expiry_ms);
        }
    }

    /// Does nothing unless `position` is a member.
    #[inline]
    pub fn add_dependency(&mut self, position: Position, batch: u64, expiry_ms: u64) {
        let Some(member) = self.members.get(&position) else { return };
        let (published_batch, group) = (self.published_batch, self.get_group(member.group_id));
        while let Some(entry) = group.expiry_times_ms.first_entry()
            && *entry.key() <= published_batch
        {
            entry.remove();
        }
        group.add_dependency(batch, expiry_ms);
    }

    /// Returns the last batch in which the group of `position` used data that is expired at `now_ms`.
    pub fn find_overdue_batch(&self, position: Position, now_ms: u64) -> Option<u64> {
        let times_ms = &self.groups[&self.members.get(&position)?.group_id].expiry_times_ms;
        let (batch, _) = times_ms.iter().rfind(|(_, expiry_ms)| **expiry_ms < now_ms)?;
        (*batch > self.published_batch).then_some(*batch)
    }

    /// `positions` are those for which [`Self::add_member`] returned true with `batch`.
    pub fn remove_batch(&mut self, batch: u64, positions: &[Position]) {
        self.published_batch = batch;
        for position in positions {
            let Member { group_id, last_batch } = self.members[position];
            if last_batch == batch {
                self.members.remove(position);
                let group = self.get_group(group_id);
                group.positions.remove(position);
                if group.positions.is_empty() {
                    self.groups.remove(&group_id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dependency_applies_to_its_group_until_its_batch_is_published() {
        let mut groups = KeyGroups::default();
        for (positions, batch) in [([1, 2], 1), ([3, 4], 2), ([5, 6], 2)] {
            assert_eq!(positions.map(|position| groups.add_member(position, batch)), [true; 2]);
            groups.merge_groups(positions);
        }
        groups.add_dependency(1, 1, 100);
        groups.add_dependency(4, 2, 200);
        assert_eq!([2, 3].map(|position| groups.add_member(position, 2)), [true, false]);
        groups.merge_groups([2, 3]);
        let find_batches = |groups: &KeyGroups, position| {
            [100, 101, 201].map(|now_ms| groups.find_overdue_batch(position, now_ms))
        };
        assert_eq!(find_batches(&groups, 2), [None, Some(1), Some(2)]);
        assert_eq!(find_batches(&groups, 5), [None; 3]);
        groups.remove_batch(1, &[1, 2]);
        assert_eq!(find_batches(&groups, 1), [None; 3]);
        assert_eq!(find_batches(&groups, 2), [None, None, Some(2)]);
        groups.remove_batch(2, &[3, 4, 5, 6, 2]);
        assert!(groups.members.is_empty() && groups.groups.is_empty());
    }
}
