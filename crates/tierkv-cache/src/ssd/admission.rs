//! Refuses lookups while the disk's queue holds more work than it completes in a short time.
//!
//! A lookup that overflowed to the object store would cost ten times the CPU time, and turn an
//! overload into a collapse. See `journal/disk-reads.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::{Env, ReadShedder};
use tokio::time::Instant;

use super::health::ReadCounts;

/// Fewer concurrent lookups are in the device, not in a queue.
const QUEUEING_LOOKUP_COUNT: usize = 256;
/// No fewer lookups are an overload, however slow the disk or the CPU is. The server starts a command
/// beside up to 1,024 lookups, and the command has up to 1,024 of its own.
const MIN_LOOKUP_LIMIT: usize = 2048;
/// The period over which the completion rate is measured. A shorter burst is never refused.
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// A window with this many slow reads says nothing about the rate of the disk.
const MIN_STALLED_READ_COUNT: u64 = 32;
/// Beyond this delay, later fetches are refused. Beyond twice this delay, any lookup is.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);

/// The measurement of a queue that has not emptied.
struct Window {
    start: Instant,
    start_counts: ReadCounts,
    lookup_limit: usize,
    shedder: ReadShedder,
}

#[derive(Default)]
pub(super) struct Admission {
    /// Each [`Permit`] holds a clone.
    lookup_token: Arc<()>,
    has_window: AtomicBool,
    window: Mutex<Option<Window>>,
}

/// Counts a lookup as in flight.
pub(super) struct Permit {
    _token: Arc<()>,
}

impl Admission {
    pub fn is_queueing(&self) -> bool {
        self.get_lookup_count() >= QUEUEING_LOOKUP_COUNT
    }

    pub fn get_lookup_count(&self) -> usize {
        Arc::strong_count(&self.lookup_token) - 1
    }

    #[inline]
    pub fn try_admit(&self, env: &Env, get_counts: impl FnOnce() -> ReadCounts) -> Option<Permit> {
        if self.is_queueing() {
            if self.is_overloaded(env, get_counts()) {
                return None;
            }
        } else if self.has_window.load(Relaxed) {
            let mut window = self.window.lock();
            self.has_window.store(false, Relaxed);
            *window = None;
        }
        Some(Permit { _token: self.lookup_token.clone() })
    }

    fn is_overloaded(&self, env: &Env, counts: ReadCounts) -> bool {
        let (mut window, now) = (self.window.lock(), Instant::now());
        self.has_window.store(true, Relaxed);
        let window = window.get_or_insert(Window {
            start: now,
            start_counts: counts,
            lookup_limit: usize::MAX,
            shedder: ReadShedder::new(MAX_QUEUE_DELAY / 2),
        });
        let elapsed = now - window.start;
        if elapsed >= WINDOW_DURATION {
            let timely_count = counts.timely_count.saturating_sub(window.start_counts.timely_count);
            // The queue of a stalled disk ends in hits or in a bypass, and neither fails a read.
            let has_stalled = counts.is_slow_since(window.start_counts)
                || counts.slow_count >= window.start_counts.slow_count + MIN_STALLED_READ_COUNT;
            window.lookup_limit = match has_stalled {
                true => usize::MAX,
                false => MIN_LOOKUP_LIMIT.max(
                    (timely_count as f64 * MAX_QUEUE_DELAY.div_duration_f64(elapsed)) as usize,
                ),
            };
            (window.start, window.start_counts) = (now, counts);
        }
        let lookup_count = self.get_lookup_count();
        if lookup_count > window.lookup_limit {
            window.shedder.record_overload(now, env.get_unix_ms());
        }
        window.shedder.is_refused(now) || lookup_count / 2 > window.lookup_limit
    }
}
