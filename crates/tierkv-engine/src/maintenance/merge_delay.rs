//! Delays a due merge while that is cheap, so that it takes more runs at once and rewrites the
//! older ones less often. See `journal/compaction-policy.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The runs that arrive during a delay may always take this part of a namespace's SSD share.
const MIN_SSD_SHARE_DIVISOR: u64 = 64;

#[derive(Clone, Copy)]
pub(super) struct TreeSize {
    pub run_count: usize,
    pub table_bytes: u64,
}

/// The limits at which a delay ends.
pub(super) struct MergeDelay {
    deadline: Instant,
    max_size: TreeSize,
}

impl MergeDelay {
    /// Starts a delay for a tree of `size`. `ssd_share_bytes` is 0 without an SSD cache.
    pub fn new(
        now: Instant,
        size: TreeSize,
        max_duration: Duration,
        max_run_count: usize,
        ssd_share_bytes: u64,
    ) -> Self {
        // Replaced versions must not evict rows.
        let table_bytes = match ssd_share_bytes {
            0 => u64::MAX,
            share => (share / 2).max(size.table_bytes + share / MIN_SSD_SHARE_DIVISOR),
        };
        Self {
            deadline: now + max_duration,
            max_size: TreeSize { run_count: max_run_count, table_bytes },
        }
    }

    /// Returns until when a tree of `size` may wait, or `None` if it must be merged now.
    pub fn get_deadline(&self, now: Instant, size: TreeSize) -> Option<Instant> {
        let has_room = size.run_count < self.max_size.run_count
            && size.table_bytes < self.max_size.table_bytes;
        (has_room && now < self.deadline).then_some(self.deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_ends_at_the_first_of_its_limits() {
        let now = Instant::now();
        let is_delayed = |ssd_share_bytes, seconds, run_count, table_bytes| {
            let size = TreeSize { run_count: 3, table_bytes: 1000 };
            let delay = MergeDelay::new(now, size, Duration::from_secs(60), 10, ssd_share_bytes);
            let time = now + Duration::from_secs(seconds);
            delay.get_deadline(time, TreeSize { run_count, table_bytes }).is_some()
        };
        assert!(is_delayed(6400, 59, 9, 3199));
        assert!(!is_delayed(6400, 60, 9, 3199));
        assert!(!is_delayed(6400, 59, 10, 3199));
        assert!(!is_delayed(6400, 59, 9, 3200));
        assert!(is_delayed(640, 0, 4, 1009) && !is_delayed(640, 0, 4, 1010), "a full SSD");
        assert!(is_delayed(0, 0, 4, 1 << 40), "no SSD");
    }
}
