//! Zipf sampling in constant time, without `powf` per sample.

use rand::Rng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

/// A bucket spans at most 1/64 of its first rank. Ranks inside one bucket are equally likely, so a rank's probability
/// is within 0.8% times the exponent of its exact value, and the 128 most popular ranks are exact.
const BUCKET_WIDTH_DIVISOR: u32 = 64;

pub struct ZipfSampler {
    /// The first rank and the width of each bucket.
    buckets: Vec<(u32, u32)>,
    selector: WeightedAliasIndex<f32>,
}

impl ZipfSampler {
    pub fn new(rank_count: u32, exponent: f64) -> Self {
        let mut buckets = Vec::new();
        let mut first = 0;
        while first < rank_count {
            let width = (first / BUCKET_WIDTH_DIVISOR).clamp(1, rank_count - first);
            buckets.push((first, width));
            first += width;
        }
        let weights = buckets.iter().map(|&(first, width)| {
            let middle = f64::from(first) + f64::from(width + 1) / 2.0;
            (f64::from(width) * middle.powf(-exponent)) as f32
        });
        let selector = WeightedAliasIndex::new(weights.collect()).expect("rank 0 has weight 1");
        Self { buckets, selector }
    }

    /// Returns a rank; 0 is the most popular.
    #[inline]
    pub fn sample_rank(&self, random: &mut impl Rng) -> u32 {
        let (first, width) = self.buckets[self.selector.sample(random)];
        first + ((u64::from(random.next_u32()) * u64::from(width)) >> 32) as u32
    }
}

/// Returns the row that has `rank` after `turnover_count` turnovers. Each class of ranks moves at its own time
/// within a turnover, by a rotation of its rows, so that no two ranks share a row.
pub fn get_row_of_rank(rank: u32, row_count: u32, turnover_count: f64) -> u32 {
    const CLASS_COUNT: u32 = 256;
    /// Successive multiples of the golden ratio are far from all earlier ones.
    const ROTATION_SHARE: f64 = 0.618_033_988_749_895;
    let class = rank % CLASS_COUNT;
    let class_size = (row_count - class).div_ceil(CLASS_COUNT);
    let move_count = (turnover_count + f64::from(class) / f64::from(CLASS_COUNT)).floor();
    let rotation = ((move_count * ROTATION_SHARE).fract() * f64::from(class_size)) as u32;
    (rank / CLASS_COUNT + rotation) % class_size * CLASS_COUNT + class
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn turnover_permutes_the_rows_gradually() {
        for (turnover_count, expected_moved_counts) in
            [(0.0, 0..1), (0.5, 4900..5100), (1.0, 10_000..10_001)]
        {
            let mut rows: Vec<_> =
                (0..10_000).map(|rank| get_row_of_rank(rank, 10_000, turnover_count)).collect();
            assert!(
                expected_moved_counts
                    .contains(&rows.iter().zip(0..).filter(|(row, rank)| *row != rank).count())
            );
            rows.sort_unstable();
            assert!(rows.into_iter().eq(0..10_000));
        }
    }

    #[test]
    fn cumulative_shares_match_the_exact_distribution() {
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        for exponent in [0.0, 0.99, 1.3] {
            let sampler = ZipfSampler::new(100_000, exponent);
            let samples: Vec<_> = (0..200_000).map(|_| sampler.sample_rank(&mut random)).collect();
            let sum_weights =
                |count: u32| (1..=count).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>();
            for limit in [1, 100, 27_000, 100_000] {
                let actual = samples.iter().filter(|&&rank| rank < limit).count() as f64
                    / samples.len() as f64;
                let expected = sum_weights(limit) / sum_weights(100_000);
                assert!(
                    (actual - expected).abs() < 0.005,
                    "exponent {exponent}, limit {limit}: {actual}, {expected}"
                );
            }
        }
    }
}
