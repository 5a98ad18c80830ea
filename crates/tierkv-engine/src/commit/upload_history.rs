//! Decides which direct logs may pass the logs of other namespaces, whose slow uploads can fill the
//! node's upload window.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A longer upload shows that the namespace's prefix or the link is slow.
const MAX_FAST_DURATION: Duration = Duration::from_secs(1);

/// The direct log uploads of one namespace.
#[derive(Default)]
pub(super) struct UploadHistory {
    running_count: usize,
    was_last_slow: bool,
}

/// Counts one log from its encoding until it is dropped.
pub(super) struct RunningUpload {
    history: Arc<Mutex<UploadHistory>>,
    start_time: Instant,
}

impl RunningUpload {
    pub fn start(history: Arc<Mutex<UploadHistory>>) -> Self {
        history.lock().running_count += 1;
        Self { history, start_time: Instant::now() }
    }

    /// Returns whether the namespace has no other log to upload, and its last one was fast.
    pub fn may_exceed_window(&self) -> bool {
        let history = self.history.lock();
        history.running_count == 1 && !history.was_last_slow
    }
}

impl Drop for RunningUpload {
    fn drop(&mut self) {
        let mut history = self.history.lock();
        history.running_count -= 1;
        history.was_last_slow = self.start_time.elapsed() > MAX_FAST_DURATION;
    }
}
