//! Measures whether the rows that clients read repeatedly fit beside the standbys' share of the SSD.
//!
//! It simulates an LRU cache on a sample of the positions. Levels cannot tell this: while space remains,
//! a row that was read once never ages. See `journal/warm-standby.md`.

use std::collections::BTreeMap;

use tierkv_format::Position;
use tierkv_format::key::get_table_hash;

/// The size of the simulated SSD. A larger one is sampled.
const SIMULATED_BYTES: usize = 16 << 20;
/// Smaller rows count as this size, which bounds the entries and errs in favour of the owner.
const MIN_ROW_BYTES: usize = 128;
/// The rows fit if at most `MAX_DISTANT_COUNT` of this many repeated reads are distant.
const WINDOW_REUSE_COUNT: usize = 4096;
const MAX_DISTANT_COUNT: usize = 2;

#[derive(Default)]
struct LruList {
    /// The sequence number and the size of each row.
    rows: BTreeMap<Position, (u64, usize)>,
    positions: BTreeMap<u64, Position>,
    byte_count: usize,
}

impl LruList {
    fn push_row(&mut self, position: Position, row_bytes: usize) {
        let sequence = self.positions.last_key_value().map_or(0, |(last, _)| last + 1);
        self.positions.insert(sequence, position);
        self.rows.insert(position, (sequence, row_bytes));
        self.byte_count += row_bytes;
    }

    fn remove_row(&mut self, position: Position) -> Option<usize> {
        let (sequence, row_bytes) = self.rows.remove(&position)?;
        self.positions.remove(&sequence);
        self.byte_count -= row_bytes;
        Some(row_bytes)
    }

    fn pop_excess_row(&mut self, limit_bytes: usize) -> Option<(Position, usize)> {
        let position = *self.positions.values().next().filter(|_| self.byte_count > limit_bytes)?;
        Some((position, self.remove_row(position)?))
    }
}

#[derive(Default)]
pub(super) struct ReuseSampler {
    /// The most recently read rows, as many as the owner keeps beside the standbys' share.
    recent: LruList,
    /// The further rows that it could keep without standbys.
    distant: LruList,
    reuse_count: usize,
    distant_count: usize,
    is_within_limit: bool,
}

fn get_sampling_shift(capacity_bytes: usize) -> u32 {
    (capacity_bytes / SIMULATED_BYTES).next_power_of_two().ilog2()
}

#[inline]
pub(super) fn is_sampled(position: Position, capacity_bytes: usize) -> bool {
    get_table_hash(position).leading_zeros() >= get_sampling_shift(capacity_bytes)
}

impl ReuseSampler {
    /// Records a read at a sampled `position`. Returns whether `limit_bytes` have served repeated reads
    /// as well as `capacity_bytes` would. That is unknown, so false, until more rows than that were read.
    pub fn record_read(
        &mut self,
        (position, row_bytes): (Position, usize),
        limit_bytes: usize,
        capacity_bytes: usize,
    ) -> bool {
        let has_overflowed = self.distant.byte_count > 0;
        let is_distant = self.distant.remove_row(position).is_some();
        let is_reused = is_distant || self.recent.remove_row(position).is_some();
        self.reuse_count += usize::from(is_reused && has_overflowed);
        self.distant_count += usize::from(is_distant);
        if self.distant_count > MAX_DISTANT_COUNT || self.reuse_count == WINDOW_REUSE_COUNT {
            self.is_within_limit = self.distant_count <= MAX_DISTANT_COUNT;
            (self.reuse_count, self.distant_count) = (0, 0);
        }

        let shift = get_sampling_shift(capacity_bytes);
        self.recent.push_row(position, row_bytes.max(MIN_ROW_BYTES));
        while let Some((position, row_bytes)) = self.recent.pop_excess_row(limit_bytes >> shift) {
            self.distant.push_row(position, row_bytes);
        }
        while self.distant.pop_excess_row((capacity_bytes - limit_bytes) >> shift).is_some() {}
        self.is_within_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `row_count` rows in a cycle that moves by one row each time. 400 rows fit the limit, and 1,000 the SSD.
    fn read_moving_rows(sampler: &mut ReuseSampler, row_count: u64, cycle_count: u64) -> bool {
        let positions = (0..cycle_count).flat_map(|cycle| cycle..cycle + row_count);
        positions
            .fold(false, |_, position| sampler.record_read((position, 1000), 400_000, 1_000_000))
    }

    #[test]
    fn share_needs_evidence_and_ends_when_the_hot_rows_grow() {
        let mut sampler = ReuseSampler::default();
        assert!(
            !read_moving_rows(&mut sampler, 300, 50),
            "fewer rows than the limit prove nothing"
        );
        assert!(read_moving_rows(&mut sampler, 300, 2000));
        assert!(sampler.recent.rows.len() + sampler.distant.rows.len() <= 1000);
        assert!(!read_moving_rows(&mut sampler, 410, 2));
        assert!(!read_moving_rows(&mut sampler, 410, 100));
    }
}
