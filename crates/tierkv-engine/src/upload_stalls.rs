//! Detects that flushes or large logs cannot be uploaded although the store answers other uploads.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_store::Method;
use tokio::time::Instant;

use crate::engine::Engine;

/// Without any answer to an upload for this long, the store is down, which is no stall.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(2);
/// For `TIMEOUT_WINDOW` after any request has timed out, the stall is at least this. So if all nodes lose
/// requests, the one that loses three attempts of an upload is no outlier.
const MIN_STALL_AFTER_TIMEOUT: Duration = Duration::from_secs(4);
const TIMEOUT_WINDOW: Duration = Duration::from_secs(30);

/// The uploads that the engine repeats until they succeed.
#[derive(Default)]
pub(crate) struct PendingUploads {
    /// The start times by ID, oldest first.
    start_times: Mutex<BTreeMap<u64, Instant>>,
}

pub(crate) struct PendingUpload<'a> {
    uploads: &'a PendingUploads,
    id: u64,
}

impl PendingUploads {
    /// The upload counts until the result is dropped.
    pub fn add_upload(&self) -> PendingUpload<'_> {
        let mut start_times = self.start_times.lock();
        let id = start_times.last_key_value().map_or(0, |(id, _)| id + 1);
        start_times.insert(id, Instant::now());
        PendingUpload { uploads: self, id }
    }
}

impl Drop for PendingUpload<'_> {
    fn drop(&mut self) {
        self.uploads.start_times.lock().remove(&self.id);
    }
}

#[derive(Default)]
pub struct UploadStallMeter {
    /// When the store was last seen to be down or to throttle.
    outage_time: Option<Instant>,
    error_count: u64,
    /// When `error_count` last grew.
    error_time: Option<Instant>,
    timeout_count: u64,
    /// When `timeout_count` last grew.
    timeout_time: Option<Instant>,
    /// The last result, and its time.
    last_stall: Option<(Duration, Instant)>,
}

impl UploadStallMeter {
    /// Returns for how long an upload has been failing. Call it about once a second. An upload that
    /// is merely slow, as on a busy node, does not count.
    pub fn measure_stall(&mut self, engine: &Engine) -> Duration {
        let (store, now) = (&engine.store, Instant::now());
        let statistics = store.get_statistics();
        let error_count = statistics.timeouts_total
            + statistics.failed_requests_total
            + statistics.denied_requests_total
            + statistics.damaged_uploads_total;
        if std::mem::replace(&mut self.error_count, error_count) < error_count {
            self.error_time = Some(now);
        }
        let unanswered_since = store.get_unanswered_since(Method::Put);
        if statistics.is_throttled
            || unanswered_since.is_some_and(|time| now - time > OUTAGE_THRESHOLD)
        {
            self.outage_time = Some(now);
        }
        let oldest_time = engine.pending_uploads.start_times.lock().values().next().copied();
        let start_time = oldest_time.map(|time| time.max(self.outage_time.unwrap_or(time)));
        let stall =
            start_time.zip(self.error_time).map_or(Duration::ZERO, |(start, error)| error - start);
        // Nodes notice an outage at their next retries. If it ended their stalls at once, the last of them
        // would seem to be the only one that stalls.
        let former =
            self.last_stall.filter(|_| oldest_time.is_some() && self.outage_time > oldest_time);
        let stall =
            former.map_or(stall, |(former, time)| stall.max(former.saturating_sub(now - time)));
        self.last_stall = Some((stall, now));
        let timeout_count = statistics.timeouts_total;
        if std::mem::replace(&mut self.timeout_count, timeout_count) < timeout_count {
            self.timeout_time = Some(now);
        }
        match self.timeout_time.is_some_and(|time| now - time < TIMEOUT_WINDOW) {
            true => stall.max(MIN_STALL_AFTER_TIMEOUT),
            false => stall,
        }
    }
}
