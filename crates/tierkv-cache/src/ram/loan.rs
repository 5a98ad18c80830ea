//! Capacity that the row cache lends to large dirty rows in pages.
//!
//! A flush of such a row frees nothing while it keeps changing, and makes its next change log it whole.
//! So it counts against the cache, like the clean row that it was, and not against the memtables.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::usage::CacheUsage;

/// Bounds the logged rows that a successor must download.
const MAX_LENT_BYTES: usize = 512 << 20;

pub struct CacheLoan {
    pub(super) usage: Arc<CacheUsage>,
    pub(super) byte_count: usize,
}

impl CacheUsage {
    pub fn get_lendable_bytes(&self) -> usize {
        (self.capacity_bytes.load(Relaxed) / 4 * 3).min(MAX_LENT_BYTES)
    }
}

impl CacheLoan {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Changes the loan to `requested_bytes`, or to as much as is available.
    pub fn resize(&mut self, requested_bytes: usize) {
        let limit_bytes = self.usage.get_lendable_bytes();
        let former_bytes = self.byte_count;
        let _ = self.usage.lent_bytes.fetch_update(Relaxed, Relaxed, |total_bytes| {
            let other_bytes = total_bytes - former_bytes;
            self.byte_count = requested_bytes.min(limit_bytes.saturating_sub(other_bytes));
            (self.byte_count != former_bytes).then_some(other_bytes + self.byte_count)
        });
    }
}

impl Drop for CacheLoan {
    fn drop(&mut self) {
        self.resize(0);
    }
}
