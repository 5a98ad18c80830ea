//! Which runs to merge, and how wide their filters are. See `journal/compaction-policy.md`.

use std::ops::Range;

use tierkv_format::segment::{MAX_FILTER_BITS, OLDEST_FILTER_BITS};

/// Returns the fingerprint width for a run of `byte_count` bytes above `older_bytes` of older runs.
///
/// The false positive rate is proportional to the run's size, which minimizes the sum of the rates
/// for a given memory. Over all runs the sum stays below twice that of the oldest run.
pub fn choose_filter_bits(byte_count: u64, older_bytes: u64) -> u8 {
    if older_bytes == 0 {
        return OLDEST_FILTER_BITS;
    }
    let extra_bits = (older_bytes as f64 / byte_count.max(1) as f64).log2().round().max(1.0);
    OLDEST_FILTER_BITS.saturating_add(extra_bits as u8).min(MAX_FILTER_BITS)
}

/// Size-tiered merging, with limits on the number of runs and on the space that old versions take.
#[derive(Clone, Copy, Debug)]
pub struct MergePolicy {
    /// A run is merged with the newer runs once they are this many times its size.
    pub size_ratio: f64,
    /// The same for the oldest run. It bounds space amplification at `1 + oldest_size_ratio`.
    pub oldest_size_ratio: f64,
    /// Above this count, the runs of the most similar sizes are merged.
    pub max_run_count: usize,
    /// Smaller runs count as this size, because their cost is in requests and not in bytes.
    pub min_run_bytes: u64,
}

impl Default for MergePolicy {
    fn default() -> Self {
        Self {
            size_ratio: 3.0,
            oldest_size_ratio: 0.5,
            max_run_count: 16,
            min_run_bytes: 256 << 10,
        }
    }
}

impl MergePolicy {
    /// Returns whether `newer_bytes` of updates justify rewriting the oldest run.
    pub fn is_oldest_run_due(&self, newer_bytes: u64, oldest_bytes: u64) -> bool {
        let threshold = (oldest_bytes as f64 * self.oldest_size_ratio)
            .max(self.min_run_bytes as f64 * self.size_ratio);
        newer_bytes as f64 >= threshold
    }

    /// Chooses at least two of the adjacent runs with `sizes`, newest first, in a tree that has
    /// `run_count` runs in all.
    pub fn choose_runs(&self, sizes: &[u64], run_count: usize) -> Option<Range<usize>> {
        let mut newer_bytes = 0.0;
        // The ratio of the newer runs' total size to each run's own size.
        let ratios = sizes.iter().map(|size| {
            let size = (*size).max(self.min_run_bytes).max(1) as f64;
            let ratio = newer_bytes / size;
            newer_bytes += size;
            ratio
        });
        let ratios: Vec<(usize, f64)> = ratios.enumerate().skip(1).collect();
        // The margin absorbs the overwrites that make a merged run smaller than its inputs.
        let due = ratios.iter().rfind(|(_, ratio)| *ratio >= self.size_ratio * 0.9);
        let most_due = || ratios.iter().max_by(|left, right| left.1.total_cmp(&right.1));
        let (index, _) = due.or_else(|| most_due().filter(|_| run_count > self.max_run_count))?;
        Some(0..index + 1)
    }

    /// Returns 0 while compaction keeps up with `run_count`, rising to 1 where writes must stop.
    pub fn compute_debt(&self, run_count: usize) -> f64 {
        (run_count as f64 / self.max_run_count as f64 / 2.0 - 0.75).clamp(0.0, 1.0)
    }
}
