//! Divides the memory for Bloom filters among the runs of a node. See `journal/filters.md`.
//!
//! Every lookup probes every run, so a bit saves more SSD reads in a small run than in a large one.

use tierkv_format::segment::{Family, MAX_SIZE_RANK};

/// For each size rank, the number of positions in runs of that rank.
pub type PositionCounts = [u64; MAX_SIZE_RANK as usize + 1];

/// The quarters of a bit for each position of the oldest runs. Below zero, only newer runs get any.
pub(super) type Level = i16;

const QUARTERS_PER_RANK: Level = 8;
const MIN_LEVEL: Level = -QUARTERS_PER_RANK * MAX_SIZE_RANK as Level;
/// At 24 bits, one absent key in 7,000 passes.
const MAX_LEVEL: Level = 24 * 4;
/// At 8 bits, one absent key in 40 passes, and further memory serves rows better.
const MAX_BORROWING_LEVEL: Level = 8 * 4;
/// A narrower filter passes more than half of the absent keys.
const MIN_QUARTERS: Level = 6;
const MAX_QUARTERS: Level = 32 * 4;

pub(super) fn get_filter_bytes(level: Level, size_rank: usize, position_count: u64) -> usize {
    match level + QUARTERS_PER_RANK * size_rank as Level {
        ..MIN_QUARTERS => 0,
        quarters => (position_count * quarters.min(MAX_QUARTERS) as u64).div_ceil(32) as usize,
    }
}

/// Returns the most that the filters of `family` may take of a metadata cache of `capacity_bytes`.
pub(super) fn get_limit_bytes(family: Family, capacity_bytes: usize) -> usize {
    capacity_bytes / 16 * [13, 1][family as usize]
}

pub(super) fn choose_level(
    family: Family,
    capacity_bytes: usize,
    counts: &PositionCounts,
) -> Level {
    // The margin holds the outputs of compaction steps, which exist beside their inputs.
    let target_bytes = get_limit_bytes(family, capacity_bytes) / 13 * 12;
    let is_affordable = |level: &Level| {
        let sizes = (0..).zip(counts).map(|(rank, count)| get_filter_bytes(*level, rank, *count));
        sizes.sum::<usize>() <= target_bytes / if *level > MAX_BORROWING_LEVEL { 6 } else { 1 }
    };
    (MIN_LEVEL..=MAX_LEVEL).rfind(is_affordable).unwrap_or(MIN_LEVEL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_runs_narrow_first_and_newer_runs_stay_wide() {
        let choose_bits = |oldest_count: u64| {
            let counts = [oldest_count, 0, 0, 0, 0, 0, 0, 0, oldest_count / 256];
            let level = choose_level(Family::Key, 17 << 30, &counts);
            [0, 8].map(|rank| get_filter_bytes(level, rank, 8))
        };
        assert_eq!(choose_bits(5_000_000), [24, 32]);
        assert_eq!(choose_bits(7_300_000_000), [8, 24]);
        assert_eq!(choose_bits(29_000_000_000), [4, 20]);
        assert_eq!(choose_bits(300_000_000_000), [0, 18]);
    }
}
