//! Running totals of what the cache holds, so that no decision or statistic visits the files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;

use super::level::{Age, Aging, LEVEL_COUNT, LevelBytes};
use super::rewrite_space::RewriteSpace;
use super::segment::SegmentKey;

/// The files of some namespaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpaceUsage {
    /// The bytes of the rows of each heat.
    pub level_bytes: [usize; LEVEL_COUNT],
    /// Includes filters, indexes and padding.
    pub file_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    pub capacity_bytes: usize,
    pub owned: SpaceUsage,
    pub standby: SpaceUsage,
    /// The owned rows that are read repeatedly are known to fit beside the standbys' share.
    pub has_standby_share: bool,
    /// Files of replaced segments, which are about to be deleted.
    pub retired_bytes: usize,
    /// Space that is held for writes in progress.
    pub reserved_bytes: usize,
    /// Rows that were fetched or first read since the last aging of read rows.
    pub newly_read_bytes: usize,
    /// The part of `newly_read_bytes` that was fetched.
    pub fetched_bytes: usize,
    /// Cached rows that were first read since the current generation of unread rows began.
    pub first_read_bytes: usize,
    /// Rows that were fetched in that time.
    pub generation_fetched_bytes: usize,
    pub file_count: usize,
    /// The RAM of the indexes and levels that are loaded.
    pub index_bytes: usize,
    pub log_entry_count: usize,
}

impl DiskUsage {
    /// Returns the space that stays in use after the retired files are deleted.
    pub fn get_live_bytes(&self) -> usize {
        self.owned.file_bytes + self.standby.file_bytes + self.reserved_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        self.get_live_bytes() + self.retired_bytes
    }
}

/// What one segment adds to the totals, apart from its levels.
#[derive(Clone, Copy, Default)]
pub(super) struct Charge {
    pub file_bytes: usize,
    pub index_bytes: usize,
    pub log_entry_count: usize,
    pub is_retired: bool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    level_bytes: LevelBytes,
    file_bytes: i64,
    age: Age,
}

impl Account {
    fn advance_to(&mut self, age: Age) {
        self.age.advance_to(age).for_each(|aging| self.level_bytes.apply_aging(aging));
    }

    /// `change` has the cache's current age.
    fn add(&mut self, change: Self) {
        self.advance_to(change.age);
        self.level_bytes.add(change.level_bytes);
        self.file_bytes += change.file_bytes;
    }

    fn get_usage(&mut self, age: Age) -> SpaceUsage {
        self.advance_to(age);
        SpaceUsage {
            level_bytes: self.level_bytes.to_unsigned(),
            file_bytes: self.file_bytes as usize,
        }
    }
}

#[derive(Default)]
struct State {
    /// Each with whether this node is its standby.
    namespaces: BTreeMap<NamespaceId, (Account, bool)>,
    /// The sums of the owned and of the standby namespaces.
    roles: [Account; 2],
    /// The fields that belong to no namespace.
    usage: DiskUsage,
    unsaved_segments: BTreeSet<SegmentKey>,
}

impl State {
    fn add(&mut self, namespace: NamespaceId, change: Account) {
        let (account, is_standby) = self.namespaces.entry(namespace).or_default();
        account.add(change);
        self.roles[usize::from(*is_standby)].add(change);
    }
}

#[derive(Default)]
pub(super) struct Totals {
    /// Changes only under the lock of `state`.
    age: [AtomicU64; 2],
    state: Mutex<State>,
    pub rewrite_space: RewriteSpace,
}

/// Space for a write in progress.
pub(super) struct SpaceReservation<'a>(&'a Totals, usize);

impl Drop for SpaceReservation<'_> {
    fn drop(&mut self) {
        self.0.state.lock().usage.reserved_bytes -= self.1;
    }
}

impl Totals {
    #[inline]
    pub fn get_age(&self) -> Age {
        Age(self.age.each_ref().map(|count| count.load(Relaxed)))
    }

    pub fn apply_aging(&self, aging: Aging) {
        let mut state = self.state.lock();
        self.age[aging as usize].fetch_add(1, Relaxed);
        if aging == Aging::ReadRows {
            (state.usage.newly_read_bytes, state.usage.fetched_bytes) = (0, 0);
        } else {
            (state.usage.first_read_bytes, state.usage.generation_fetched_bytes) = (0, 0);
        }
    }

    /// Adds `level_bytes`, which were computed at `age`.
    pub fn add_level_bytes(
        &self,
        namespace: NamespaceId,
        age: Age,
        level_bytes: LevelBytes,
        newly_read_bytes: usize,
    ) {
        let (mut state, mut change) =
            (self.state.lock(), Account { level_bytes, file_bytes: 0, age });
        change.advance_to(self.get_age());
        state.add(namespace, change);
        state.usage.newly_read_bytes += newly_read_bytes;
        state.usage.first_read_bytes += newly_read_bytes;
    }

    /// The rows that a standby receives do not age those of the owned namespaces.
    pub fn record_fetch(&self, namespace: NamespaceId, byte_count: usize) {
        let State { namespaces, usage, .. } = &mut *self.state.lock();
        if namespaces.get(&namespace).is_some_and(|(_, is_standby)| *is_standby) {
            return;
        }
        usage.newly_read_bytes += byte_count;
        usage.fetched_bytes += byte_count;
        usage.generation_fetched_bytes += byte_count;
    }

    pub fn replace_charge(&self, namespace: NamespaceId, old: Charge, new: Charge) {
        let mut state = self.state.lock();
        for (charge, sign) in [(new, 1), (old, -1)] {
            let add = |total: &mut usize, amount: usize| {
                *total = total.strict_add_signed(sign * amount as isize);
            };
            add(&mut state.usage.file_count, usize::from(charge.file_bytes > 0));
            add(&mut state.usage.index_bytes, charge.index_bytes);
            add(&mut state.usage.log_entry_count, charge.log_entry_count);
            if charge.is_retired {
                add(&mut state.usage.retired_bytes, charge.file_bytes);
            } else {
                let file_bytes = sign as i64 * charge.file_bytes as i64;
                state.add(
                    namespace,
                    Account { file_bytes, age: self.get_age(), ..Account::default() },
                );
            }
        }
        self.rewrite_space.record_file(new.file_bytes, state.usage.get_used_bytes());
    }

    pub fn reserve_space(&self, byte_count: usize) -> SpaceReservation<'_> {
        self.state.lock().usage.reserved_bytes += byte_count;
        SpaceReservation(self, byte_count)
    }

    pub fn set_standby(&self, namespace: NamespaceId, is_standby: bool) {
        let state = &mut *self.state.lock();
        let (account, was_standby) = state.namespaces.entry(namespace).or_default();
        account.advance_to(self.get_age());
        let (level_bytes, file_bytes) = (account.level_bytes.negate(), -account.file_bytes);
        state.roles[usize::from(*was_standby)].add(Account { level_bytes, file_bytes, ..*account });
        state.roles[usize::from(is_standby)].add(*account);
        *was_standby = is_standby;
    }

    pub fn get_usage(&self, capacity_bytes: usize) -> DiskUsage {
        let mut state = self.state.lock();
        let [owned, standby] = state.roles.each_mut().map(|role| role.get_usage(self.get_age()));
        DiskUsage { capacity_bytes, owned, standby, ..state.usage }
    }

    pub fn get_namespace_usage(&self, namespace: NamespaceId) -> SpaceUsage {
        let mut state = self.state.lock();
        let account = state.namespaces.get_mut(&namespace);
        account.map(|(account, _)| account.get_usage(self.get_age())).unwrap_or_default()
    }

    /// Records that enough levels of segment `key` have changed to be worth a write.
    pub fn record_unsaved_levels(&self, key: SegmentKey) {
        self.state.lock().unsaved_segments.insert(key);
    }

    pub fn take_unsaved_segments(&self) -> BTreeSet<SegmentKey> {
        std::mem::take(&mut self.state.lock().unsaved_segments)
    }
}
