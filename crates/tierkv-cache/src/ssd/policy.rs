//! What to admit, age and evict, decided from the totals alone. See `journal/ssd-cache.md`.
//!
//! Dead and unused rows are garbage. It is dropped first, and that ages nothing. Only newly read rows
//! age the rows that were read, so updates and backfills cannot displace them.

use super::level::{
    Aging, COLD_HEAT, DEAD_HEAT, LEVEL_COUNT, LevelSet, MAX_HEAT, UNREAD_HEAT, UNUSED_HEAT,
};
use super::usage::{DiskUsage, SpaceUsage};

// All limits are in thousandths of the capacity.

/// Eviction keeps this much free.
const FREE_PERMILLE: usize = 5;
/// Less garbage is not dropped by itself. At this share, each byte freed rewrites about 25.
const MIN_GARBAGE_PERMILLE: usize = 20;
/// With less garbage and fewer cold rows than this, eviction must age the other rows.
const MIN_EVICTABLE_PERMILLE: usize = 15;
/// This many dead rows are dropped without the unused rows beside them.
const MIN_DEAD_PERMILLE: usize = 150;
/// The least size of a generation of unread rows.
const MIN_GENERATION_PERMILLE: usize = 15;
/// While unread rows get read, a generation holds this multiple of their size, up to the limit.
const GENERATION_BYTES_PER_FIRST_READ: usize = 4;
const MAX_READ_GENERATION_PERMILLE: usize = 80;
/// A generation ends after this many first reads, so that rows that are never read do not accumulate.
const MAX_FIRST_READ_PERMILLE: usize = 200;
/// Without first reads, generations grow only as far as this much garbage remains, which keeps rewrites cheap.
const SPARE_GARBAGE_PERMILLE: usize = 120;
/// The newly read rows between two agings of read rows.
const AGING_INTERVAL_PERMILLE: usize = 15;
/// Read rows do not age while this many are cold, so that rows read once displace only each other.
const MAX_COLD_PERMILLE: usize = 80;
/// The same if most newly read rows were hits. Few rows are then read once, and later aging is better.
const MAX_COLD_PERMILLE_WITHOUT_MISSES: usize = 30;
/// Standby rows yield before they and the retained rows of the owned namespaces exceed this.
const MAX_RETAINED_PERMILLE: usize = 900;
/// Standbys keep this much against the owned rows that are no longer read, if those that are read
/// repeatedly fit `MAX_OWNED_HOT_PERMILLE`. The rest is for the owner's metadata, garbage and unread rows.
const STANDBY_SHARE_PERMILLE: usize = 500;
pub(super) const MAX_OWNED_HOT_PERMILLE: usize = 410;
/// More owned garbage is dropped before the hot rows of standbys whose copies are about complete.
const FULL_COPY_GARBAGE_PERMILLE: usize = 30;
/// A standby keeps this much metadata even in a full cache.
const STANDBY_METADATA_PERMILLE: usize = 40;
/// Unused rows are admitted until the cache is this full, or this full apart from dead rows.
const UNUSED_LIMIT_PERMILLE: usize = 950;
const LIVE_UNUSED_LIMIT_PERMILLE: usize = 800;
/// One write takes at most this much.
const MAX_WRITE_PERMILLE: usize = 500;
/// A rewrite of a standby's file drops at least this fraction of it, on average.
const STANDBY_EVICTION_DIVISOR: usize = 8;
/// The same where the alternative is to drop hotter rows.
const FULL_STANDBY_EVICTION_DIVISOR: usize = 32;

/// What eviction drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Target {
    pub is_standby: bool,
    /// `None` for whole files, with their metadata.
    pub levels: Option<LevelSet>,
}

impl SpaceUsage {
    pub(super) fn count_bytes(&self, levels: LevelSet) -> usize {
        levels.sum_bytes(&self.level_bytes)
    }

    pub fn get_garbage_bytes(&self) -> usize {
        self.count_bytes(LevelSet::GARBAGE)
    }

    /// Returns the bytes of the rows that were read, with all metadata and overhead.
    pub fn get_retained_bytes(&self) -> usize {
        self.file_bytes.saturating_sub(self.count_bytes(LevelSet::up_to(UNREAD_HEAT)))
    }
}

impl DiskUsage {
    fn get_share(&self, permille: usize) -> usize {
        (self.capacity_bytes as u128 * permille as u128 / 1000) as usize
    }

    /// Returns the size down to which background eviction shrinks the cache.
    pub(super) fn get_eviction_limit(&self) -> usize {
        self.capacity_bytes - self.get_share(FREE_PERMILLE)
    }

    /// Returns the space that is free, or holds garbage or unread rows of owned namespaces.
    fn get_spare_bytes(&self) -> usize {
        let standby_bytes =
            self.standby.file_bytes.saturating_sub(self.standby.get_garbage_bytes());
        self.get_eviction_limit().saturating_sub(self.owned.get_retained_bytes() + standby_bytes)
    }

    /// Returns the room for unused rows.
    pub fn get_free_bytes(&self) -> usize {
        let dead_bytes = self.owned.count_bytes(LevelSet::DEAD);
        let limit_bytes = (self.get_share(LIVE_UNUSED_LIMIT_PERMILLE) + dead_bytes)
            .max(self.get_share(UNUSED_LIMIT_PERMILLE));
        limit_bytes.saturating_sub(self.get_live_bytes())
    }

    /// Returns the size of a generation of unread rows in a cache without spare space.
    fn get_generation_bytes(&self) -> usize {
        (self.first_read_bytes * GENERATION_BYTES_PER_FIRST_READ).clamp(
            self.get_share(MIN_GENERATION_PERMILLE),
            self.get_share(MAX_READ_GENERATION_PERMILLE),
        )
    }

    /// It must exclude all rows that outlive the owner's cold ones. Otherwise standby rows evict
    /// cold rows, which raises this limit again.
    fn get_standby_limit(&self) -> usize {
        let unread_bytes =
            self.owned.count_bytes(LevelSet::UNREAD).min(2 * self.get_generation_bytes());
        (self.get_share(MAX_RETAINED_PERMILLE))
            .saturating_sub(self.owned.get_retained_bytes() + unread_bytes)
            .max(if self.has_standby_share { self.get_share(STANDBY_SHARE_PERMILLE) } else { 0 })
    }

    /// Returns the room for hot rows that displace no hot row.
    pub fn get_warmup_bytes(&self, is_standby: bool) -> usize {
        let standby_bytes = self.standby.get_retained_bytes();
        self.get_standby_limit().saturating_sub(if is_standby { standby_bytes } else { 0 })
    }

    /// Returns how many of the `offered_bytes` of each level a write may add. `buffered_bytes` of
    /// earlier writes are not on the disk yet.
    pub(super) fn choose_admitted_bytes(
        &self,
        offered_bytes: [usize; LEVEL_COUNT],
        has_standby_limit: bool,
        buffered_bytes: usize,
    ) -> [usize; LEVEL_COUNT] {
        let max_bytes = if has_standby_limit { self.get_warmup_bytes(true) } else { usize::MAX };
        let free_bytes = self.get_free_bytes().saturating_sub(buffered_bytes).min(max_bytes);
        if offered_bytes.iter().sum::<usize>() <= free_bytes {
            return offered_bytes;
        }
        let unread_limit = (self.get_spare_bytes() / 2).max(self.get_share(MIN_GARBAGE_PERMILLE));
        let (mut admitted_bytes, mut total_bytes) = ([0; LEVEL_COUNT], 0);
        for level in (DEAD_HEAT + 1..=MAX_HEAT).rev() {
            let limit_bytes = match level {
                UNUSED_HEAT => 0,
                COLD_HEAT.. => self.get_share(MAX_WRITE_PERMILLE),
                _ => unread_limit + admitted_bytes[COLD_HEAT.into()..].iter().sum::<usize>(),
            };
            let remaining_bytes =
                limit_bytes.clamp(free_bytes, max_bytes).saturating_sub(total_bytes);
            admitted_bytes[usize::from(level)] =
                remaining_bytes.min(offered_bytes[usize::from(level)]);
            total_bytes += admitted_bytes[usize::from(level)];
        }
        admitted_bytes
    }

    /// Returns the aging that is due.
    pub(super) fn choose_aging(&self) -> Option<Aging> {
        let get_bytes = |level: u8| self.owned.level_bytes[usize::from(level)];
        let unread_limit = (self.get_spare_bytes())
            .saturating_sub(self.get_share(SPARE_GARBAGE_PERMILLE) + self.reserved_bytes)
            .max(2 * self.get_generation_bytes());
        // Without this, rows that are never read would keep their space until further writes.
        let is_expired = self.generation_fetched_bytes > unread_limit
            || self.first_read_bytes > unread_limit.max(self.get_share(MAX_FIRST_READ_PERMILLE));
        if get_bytes(UNREAD_HEAT) > unread_limit / 2
            || self.owned.count_bytes(LevelSet::UNREAD)
                > unread_limit + self.get_share(MIN_GENERATION_PERMILLE)
            || is_expired
        {
            return Some(Aging::UnreadRows);
        }
        let has_misses = self.fetched_bytes > self.newly_read_bytes / 2;
        let max_cold_permille =
            if has_misses { MAX_COLD_PERMILLE } else { MAX_COLD_PERMILLE_WITHOUT_MISSES };
        let is_due = self.newly_read_bytes > self.get_share(AGING_INTERVAL_PERMILLE)
            && get_bytes(COLD_HEAT) < self.get_share(max_cold_permille);
        is_due.then_some(Aging::ReadRows)
    }

    /// Returns the aging that makes more rows evictable when no target has any.
    pub(super) fn choose_forced_aging(&self) -> Option<Aging> {
        let mut agings = [(LevelSet::UNREAD, Aging::UnreadRows), (LevelSet::READ, Aging::ReadRows)];
        // So few unread rows would not free enough space.
        if self.owned.count_bytes(LevelSet::UNREAD)
            < self.get_share(MIN_EVICTABLE_PERMILLE).min(self.first_read_bytes)
        {
            agings.reverse();
        }
        agings
            .into_iter()
            .find(|(levels, _)| self.owned.count_bytes(*levels) > 0)
            .map(|(_, aging)| aging)
    }

    /// Returns what is worth dropping, the least valuable first.
    pub(super) fn list_targets(&self) -> Vec<Target> {
        let mut targets = Vec::from_iter(self.choose_standby_target());
        let drops_hot_rows =
            |target: &Target| target.levels.is_none_or(|levels| levels.contains(COLD_HEAT));
        if targets.iter().any(drops_hot_rows)
            && self.standby.get_retained_bytes() > self.owned.get_retained_bytes() / 8 * 7
            && self.owned.get_garbage_bytes() > self.get_share(FULL_COPY_GARBAGE_PERMILLE)
        {
            targets.insert(0, Target { is_standby: false, levels: Some(LevelSet::GARBAGE) });
        }
        let min_evictable_permille =
            self.choose_forced_aging().map_or(0, |_| MIN_EVICTABLE_PERMILLE);
        for (levels, min_permille) in [
            (LevelSet::DEAD, MIN_DEAD_PERMILLE),
            (LevelSet::GARBAGE, MIN_GARBAGE_PERMILLE),
            (LevelSet::GARBAGE_AND_COLD, min_evictable_permille),
        ] {
            if self.owned.count_bytes(levels) > self.get_share(min_permille) {
                targets.push(Target { is_standby: false, levels: Some(levels) });
            }
        }
        targets
    }

    fn choose_standby_target(&self) -> Option<Target> {
        let standby = &self.standby;
        let is_excessive = standby.file_bytes > self.get_standby_limit();
        let max_level = if is_excessive { MAX_HEAT } else { UNUSED_HEAT };
        let is_sufficient = |level: &u8| {
            let divisor = match is_excessive && (*level < COLD_HEAT || self.has_standby_share) {
                true => FULL_STANDBY_EVICTION_DIVISOR,
                false => STANDBY_EVICTION_DIVISOR,
            };
            standby.count_bytes(LevelSet::up_to(*level)) > standby.file_bytes / divisor
        };
        let levels = (UNUSED_HEAT..=max_level).find(is_sufficient).map(LevelSet::up_to);
        let has_excess_metadata =
            is_excessive && standby.file_bytes > self.get_share(STANDBY_METADATA_PERMILLE);
        (levels.is_some() || has_excess_metadata).then_some(Target { is_standby: true, levels })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_space(garbage_bytes: usize, hot_bytes: usize) -> SpaceUsage {
        let level_bytes = [garbage_bytes, 0, 0, 0, hot_bytes / 2, 0, 0, hot_bytes / 2];
        SpaceUsage { level_bytes, file_bytes: garbage_bytes + hot_bytes }
    }

    #[test]
    fn standby_rows_outlive_owned_read_rows_only_within_a_granted_share() {
        let choose_target = |owned, standby_bytes, has_standby_share| {
            let (capacity_bytes, standby) = (1000, create_space(0, standby_bytes));
            let usage = DiskUsage {
                capacity_bytes,
                owned,
                standby,
                has_standby_share,
                ..DiskUsage::default()
            };
            let Target { is_standby, levels } = usage.list_targets()[0];
            (is_standby, levels.unwrap().contains(COLD_HEAT))
        };
        assert_eq!(choose_target(create_space(0, 540), 460, false), (true, true));
        assert_eq!(choose_target(create_space(0, 540), 460, true), (false, true));
        assert_eq!(choose_target(create_space(0, 460), 540, true), (true, true));
        assert_eq!(choose_target(create_space(80, 460), 460, false), (false, false));
        assert_eq!(choose_target(create_space(80, 700), 220, false), (true, true));
    }
}
