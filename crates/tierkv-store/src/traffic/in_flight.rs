//! Bounds on the requests and bytes in flight.

use std::time::Duration;

use tokio::time::Instant;

use super::RequestInfo;
use super::congestion::CongestionWindow;
use super::transfer_limit::{FinishedTransfer, TransferLimit};
use crate::backend::Method;
use crate::config::{Priority, StoreConfig};

/// Commits have their own bound, so that hung reads cannot delay them.
const MAX_COMMIT_COUNT: usize = 512;
/// One namespace replays at full speed, but a restarted cluster does not open a connection for every log segment.
const MAX_REPLAY_COUNT: usize = 128;
/// At 100 ms for each upload, this window carries 670 MB/s.
const MAX_UPLOAD_WINDOW_BYTES: u64 = 64 << 20;
/// Two full batches, so that a store that is late for another reason still takes a node's write load.
const MIN_UPLOAD_WINDOW_BYTES: u64 = 8 << 20;
const MIN_DOWNLOAD_WINDOW_BYTES: u64 = 128 << 10;
/// The index of bulk commits in `usages` and `limits`, after the priorities.
const BULK_COMMIT_INDEX: usize = 5;
const EXCESS_UPLOAD_INDEX: usize = 6;
const CLASS_COUNT: usize = 7;
/// A longer upload beside the window suggests a saturated link, on which further ones would cause timeouts.
const MAX_EXCESS_UPLOAD_DURATION: Duration = Duration::from_secs(1);
const EXCESS_UPLOAD_PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub request_count: usize,
    pub byte_count: u64,
}

impl Usage {
    /// A request that is larger than `limit` fits when it is alone.
    fn has_room(self, request: &RequestInfo, limit: Usage) -> bool {
        self.request_count == 0
            || (self.request_count < limit.request_count
                && self.byte_count + request.byte_count <= limit.byte_count)
    }
}

pub(super) struct InFlight {
    /// Indexed by [`get_class_index`].
    usages: [Usage; CLASS_COUNT],
    /// Each class has its own share, so none can starve another.
    limits: [Usage; CLASS_COUNT],
    /// Limits the download bytes of each priority.
    download_window: CongestionWindow,
    /// Limits the bytes of bulk commits.
    upload_window: CongestionWindow,
    /// The part of each of `usages` that belongs to bulk uploads.
    upload_bytes: [u64; CLASS_COUNT],
    pub upload_limit: TransferLimit,
    /// Applies to background downloads.
    download_limit: TransferLimit,
    /// When the next background download may start, after one that exceeded the window.
    background_ready_time: Instant,
    /// When an upload may next exceed the window.
    excess_ready_time: Instant,
}

fn get_class_index(request: &RequestInfo) -> usize {
    match request.is_bulk_commit {
        true if request.exceeds_window => EXCESS_UPLOAD_INDEX,
        true => BULK_COMMIT_INDEX,
        false => request.priority as usize,
    }
}

impl InFlight {
    pub fn new(config: &StoreConfig) -> Self {
        let get_share = |count_eighths: usize, byte_sixteenths: u64| Usage {
            request_count: config.max_in_flight_request_count * count_eighths / 8,
            byte_count: config.max_in_flight_bytes / 16 * byte_sixteenths,
        };
        let commit_limit = Usage { request_count: MAX_COMMIT_COUNT, byte_count: u64::MAX };
        let limits = [
            commit_limit,
            get_share(6, 3),
            get_share(6, 1),
            get_share(1, 6),
            get_share(1, 6),
            commit_limit,
            Usage { request_count: 1, ..commit_limit },
        ];
        Self {
            usages: Default::default(),
            limits,
            download_window: CongestionWindow::new(
                MIN_DOWNLOAD_WINDOW_BYTES,
                config.max_in_flight_bytes,
            ),
            upload_window: CongestionWindow::new(MIN_UPLOAD_WINDOW_BYTES, MAX_UPLOAD_WINDOW_BYTES),
            upload_bytes: [0; CLASS_COUNT],
            upload_limit: TransferLimit::new(),
            download_limit: TransferLimit::new(),
            background_ready_time: Instant::now(),
            excess_ready_time: Instant::now(),
        }
    }

    pub fn has_room(&self, request: &RequestInfo) -> bool {
        if request.exceeds_window && Instant::now() < self.excess_ready_time {
            return false;
        }
        let index = get_class_index(request);
        let mut limit = self.limits[index];
        if request.method.is_read() && request.is_paced() {
            limit.byte_count = limit.byte_count.min(self.download_window.byte_count);
            if request.is_replay() {
                limit.request_count = MAX_REPLAY_COUNT;
            }
        } else if request.is_bulk_commit {
            let upload_limit = self.upload_limit.byte_count.max(MIN_UPLOAD_WINDOW_BYTES);
            limit.byte_count = self.upload_window.byte_count.min(upload_limit);
        }
        let max_class_bytes = match request.priority >= Priority::Warmup {
            true if request.is_bulk_upload() => self.upload_limit.byte_count,
            true if request.is_background_download() => self.download_limit.byte_count,
            _ => u64::MAX,
        };
        let class_bytes = self.get_class_bytes(request);
        if class_bytes > 0 && class_bytes + request.byte_count > max_class_bytes {
            return false;
        }
        self.usages[index].has_room(request, limit)
    }

    /// Returns the earliest time at which `request` may start.
    pub fn get_ready_time(&self, request: &RequestInfo, now: Instant) -> Instant {
        if request.is_background_download() { self.background_ready_time.max(now) } else { now }
    }

    pub fn add_request(&mut self, request: &RequestInfo, now: Instant) {
        let usage = self.get_usage_mut(request);
        usage.request_count += 1;
        usage.byte_count += request.byte_count;
        if request.is_bulk_upload() {
            self.upload_bytes[get_class_index(request)] += request.byte_count;
        }
        if request.is_background_download()
            && let Some(duration) = self.download_window.get_oversize_duration(request.byte_count)
        {
            self.background_ready_time = now + duration;
        }
    }

    pub fn remove_request(&mut self, request: &RequestInfo) {
        let usage = self.get_usage_mut(request);
        usage.request_count -= 1;
        usage.byte_count -= request.byte_count;
        if request.is_bulk_upload() {
            self.upload_bytes[get_class_index(request)] -= request.byte_count;
        }
    }

    /// Returns the bytes of the bulk uploads in the class of `request` if it is one, and otherwise the rest.
    pub fn get_class_bytes(&self, request: &RequestInfo) -> u64 {
        let index = get_class_index(request);
        match request.is_bulk_upload() {
            true => self.upload_bytes[index],
            false => self.usages[index].byte_count - self.upload_bytes[index],
        }
    }

    pub fn record_transfer(&mut self, method: Method, transfer: &FinishedTransfer, now: Instant) {
        let Self { upload_limit, download_limit, .. } = self;
        if method.is_read() {
            download_limit.record_transfer(transfer, now);
        } else if upload_limit.record_transfer(transfer, now) {
            // Both directions may share the bottleneck. Otherwise a few round trips undo this.
            download_limit.byte_count = download_limit.byte_count.min(upload_limit.byte_count);
        }
    }

    pub fn record_excess_upload(&mut self, sent_at: Instant, now: Instant) {
        if now - sent_at > MAX_EXCESS_UPLOAD_DURATION {
            self.excess_ready_time = now + EXCESS_UPLOAD_PAUSE;
        }
    }

    pub fn get_usage_mut(&mut self, request: &RequestInfo) -> &mut Usage {
        &mut self.usages[get_class_index(request)]
    }

    pub fn get_window(&mut self, method: Method) -> &mut CongestionWindow {
        if method.is_read() { &mut self.download_window } else { &mut self.upload_window }
    }

    pub fn get_total(&self) -> Usage {
        Usage {
            request_count: self.usages.iter().map(|usage| usage.request_count).sum(),
            byte_count: self.usages.iter().map(|usage| usage.byte_count).sum(),
        }
    }
}
