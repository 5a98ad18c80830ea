//! Chooses the rows of a table by popularity.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rand::Rng;
use rand::rngs::SmallRng;

use super::workload::TableSpec;
use crate::sampler::{ZipfSampler, get_row_of_rank};

pub struct Popularity {
    spec: TableSpec,
    sampler: ZipfSampler,
    /// For each hot row, itself or the spare row that replaced it. Empty without replacements.
    replacements: Vec<AtomicU32>,
    next_spare_row: AtomicU32,
}

impl Popularity {
    pub fn new(spec: &TableSpec) -> Self {
        let replaceable_count = if spec.replacement_share > 0.0 { spec.hot_row_count } else { 0 };
        Self {
            spec: spec.clone(),
            sampler: ZipfSampler::new(spec.hot_row_count, spec.skew),
            replacements: (0..replaceable_count).map(AtomicU32::new).collect(),
            next_spare_row: AtomicU32::new(spec.row_count),
        }
    }

    #[inline]
    pub fn sample_rank(&self, random: &mut SmallRng) -> u32 {
        self.sampler.sample_rank(random)
    }

    /// `time_s` is the duration of all traffic so far.
    #[inline]
    pub fn sample_row(&self, random: &mut SmallRng, time_s: f64) -> u32 {
        let spec = &self.spec;
        if spec.hot_key_share > 0.0 && random.random::<f64>() < spec.hot_key_share {
            return spec
                .collection
                .map_or(0, |collection| random.random_range(0..collection.hot_key_count.max(1)));
        }
        let mut row = self.sample_rank(random);
        if spec.turnover_period_s > 0.0 {
            row = get_row_of_rank(row, spec.row_count, time_s / spec.turnover_period_s);
        }
        self.replacements.get(row as usize).map_or(row, |replacement| replacement.load(Relaxed))
    }

    /// Gives a random rank to the next spare row that `is_writable`, and returns that row.
    /// Returns `None` if no spare row is left.
    pub fn replace_row(
        &self,
        random: &mut SmallRng,
        is_writable: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let end = self.spec.row_count + self.spec.spare_row_count;
        let advance = |row| (row < end).then_some(row + 1);
        let row =
            std::iter::from_fn(|| self.next_spare_row.try_update(Relaxed, Relaxed, advance).ok())
                .find(|&row| is_writable(row))?;
        self.replacements[random.random_range(0..self.replacements.len())].store(row, Relaxed);
        Some(row)
    }
}
