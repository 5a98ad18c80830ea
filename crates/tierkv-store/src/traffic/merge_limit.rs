//! The length of the longest fetch that merging creates. See journal/store-merged-fetches.md.
//!
//! When the store throttles, requests are scarcer than bandwidth, so a fetch may span large gaps between reads. That
//! holds only until those gaps fill the path: it then drops packets, and commits wait for retransmissions.

use std::time::Duration;

use super::latency::estimate_transfer_time;

/// S3's 99th percentile. It is below the congestion window's threshold, so the gaps yield before any read does.
const LATE_THRESHOLD: Duration = Duration::from_millis(100);
/// Two adjacent blocks of the default size.
const MIN_BYTES: u64 = 72 << 10;
/// Adds under 2 ms to a GET.
const MAX_UNTHROTTLED_BYTES: u64 = 128 << 10;
const MAX_BYTES: u64 = 1 << 20;
/// Each timely download adds this and each late one halves the limit, so 1% of late downloads hold it near 300 KiB.
const INCREMENT_BYTES: u64 = 2 << 10;

pub(super) struct MergeLimit {
    byte_count: u64,
}

impl MergeLimit {
    pub fn new() -> Self {
        Self { byte_count: MAX_BYTES }
    }

    pub fn record_download(&mut self, latency: Duration, byte_count: u64) {
        let is_late = latency > LATE_THRESHOLD + estimate_transfer_time(byte_count);
        let byte_count =
            if is_late { self.byte_count / 2 } else { self.byte_count + INCREMENT_BYTES };
        self.byte_count = byte_count.clamp(MIN_BYTES, MAX_BYTES);
    }

    pub fn get_max_bytes(&self, is_throttled: bool) -> u64 {
        if is_throttled { self.byte_count } else { self.byte_count.min(MAX_UNTHROTTLED_BYTES) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_late_downloads_shorten_fetches_until_they_stop() {
        let mut limit = MergeLimit::new();
        assert_eq!((limit.get_max_bytes(false), limit.get_max_bytes(true)), (128 << 10, 1 << 20));
        for index in 0..500 {
            let latency_ms = if index % 20 == 0 { 150 } else { 20 };
            limit.record_download(Duration::from_millis(latency_ms), 32 << 10);
        }
        assert!(limit.get_max_bytes(true) < 128 << 10);
        (0..500).for_each(|_| limit.record_download(Duration::from_millis(20), 32 << 10));
        assert_eq!(limit.get_max_bytes(true), 1 << 20);
    }
}
