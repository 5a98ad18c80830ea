//! Limits the reads that ask a node for a namespace which it does not serve yet (F6).
//!
//! In a cold start, thousands of reads wait for each takeover. If each were repeated, the attempts would
//! saturate both event loops, and delay the timers that end those reads.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

/// A shorter series of refusals, as in a planned move, delays no read.
const MIN_REFUSAL_DURATION: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A series ends this long after its latest refusal, because a node can resume in the same epoch.
const REFUSAL_RETENTION: Duration = Duration::from_millis(100);

struct RefusalSeries {
    /// The epoch that the refused reads named. A takeover ends the series with a higher one.
    epoch: u64,
    start_time: Instant,
    latest_time: Instant,
    next_poll_time: Instant,
}

impl RefusalSeries {
    fn is_current(&self, epoch: u64, now: Instant) -> bool {
        epoch <= self.epoch && now < self.latest_time + REFUSAL_RETENTION
    }
}

/// The namespaces whose reads the node at the end of a link has recently refused.
#[derive(Default)]
pub(crate) struct OwnerPolls(Mutex<BTreeMap<NamespaceId, RefusalSeries>>);

impl OwnerPolls {
    /// Records that the node served no epoch of `namespace` when a read named `epoch`.
    pub(super) fn record_refusal(&self, namespace: NamespaceId, epoch: u64, now: Instant) {
        let mut all_series = self.0.lock();
        match all_series.get_mut(&namespace).filter(|series| series.is_current(epoch, now)) {
            Some(series) => series.latest_time = now,
            None => {
                let series =
                    RefusalSeries { epoch, start_time: now, latest_time: now, next_poll_time: now };
                all_series.insert(namespace, series);
            }
        }
    }

    /// Forgets the expired series, and returns whether any remains.
    #[inline]
    pub(super) fn retain_recent_refusals(&self, now: Instant) -> bool {
        let mut all_series = self.0.lock();
        if !all_series.is_empty() {
            all_series.retain(|_, series| series.is_current(series.epoch, now));
        }
        !all_series.is_empty()
    }

    /// Returns whether a read that names `epoch` may be sent at `now`.
    #[cold]
    pub(super) fn try_admit_read(&self, namespace: NamespaceId, epoch: u64, now: Instant) -> bool {
        let mut all_series = self.0.lock();
        let Some(series) = all_series.get_mut(&namespace).filter(|series| {
            series.is_current(epoch, now)
                && series.latest_time >= series.start_time + MIN_REFUSAL_DURATION
        }) else {
            return true;
        };
        let is_due = now >= series.next_poll_time;
        if is_due {
            series.next_poll_time = now + POLL_INTERVAL;
        }
        is_due
    }
}
