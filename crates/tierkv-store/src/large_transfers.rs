//! The timeouts of large logs and of large table uploads. Commits and takeovers cannot continue
//! without them, so they must finish on a slow link too.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::backend::Method;
use crate::config::{Priority, StoreConfig};

/// Only a single large write makes a longer log.
const MIN_LARGE_BYTES: u64 = 8 << 20;
/// The longest timeout suffices for a link of 8 Mbit/s. A longer one would delay the repeat of a hung request.
const MAX_TIMEOUT_FACTOR: u32 = 4;
/// On a slow link, a table's upload shares the link with this much of logs. Its timeout covers them too.
const MAX_CONCURRENT_LOG_BYTES: u64 = 8 << 20;

/// Such a request is not hedged, because the copies would share the link and all time out.
pub(crate) fn is_large_transfer(method: Method, priority: Priority, byte_count: u64) -> bool {
    (priority == Priority::Commit || method == Method::Put) && byte_count > MIN_LARGE_BYTES
}

/// The multiple of the usual time for each byte that large transfers get.
pub(crate) struct TimeoutFactor(AtomicU32);

impl TimeoutFactor {
    pub fn new() -> Self {
        Self(1.into())
    }

    pub fn get_timeout(
        &self,
        config: &StoreConfig,
        method: Method,
        priority: Priority,
        byte_count: u64,
    ) -> Duration {
        let factor =
            if is_large_transfer(method, priority, byte_count) { self.0.load(Relaxed) } else { 1 };
        let is_table_upload = method == Method::Put && priority >= Priority::Warmup;
        let log_bytes = if is_table_upload { byte_count.min(MAX_CONCURRENT_LOG_BYTES) } else { 0 };
        config.get_request_timeout(
            priority,
            byte_count.saturating_mul(factor.into()).saturating_add(log_bytes),
        )
    }

    /// Allows the next large transfer twice the `duration` of one that has finished or timed out.
    /// `usual_timeout` is the part of its usual timeout that depends on its length.
    pub fn record_duration(&self, duration: Duration, usual_timeout: Duration) {
        let factor = (2.0 * duration.div_duration_f64(usual_timeout)) as u32;
        self.0.store(factor.clamp(1, MAX_TIMEOUT_FACTOR), Relaxed);
    }
}
