//! What the workers see of clients, for the detection of a node that they cannot reach.

use std::sync::atomic::{AtomicBool, Ordering};

use tierkv_format::NamespaceId;
use tokio_util::task::TaskTracker;

pub(crate) struct ClientActivity {
    /// Each open client connection holds a token.
    pub connections: TaskTracker,
    is_requested: Box<[AtomicBool]>,
}

impl ClientActivity {
    pub fn new(namespace_count: u16) -> Self {
        let is_requested = (0..namespace_count).map(|_| AtomicBool::new(false)).collect();
        Self { connections: TaskTracker::new(), is_requested }
    }

    /// Only the first call after [`Self::take_request_flag`] writes to the shared cache line.
    #[inline]
    pub fn record_request(&self, namespace: NamespaceId) {
        let is_requested = &self.is_requested[usize::from(namespace)];
        if !is_requested.load(Ordering::Relaxed) {
            is_requested.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether `namespace` was requested since the previous call.
    pub fn take_request_flag(&self, namespace: NamespaceId) -> bool {
        self.is_requested[usize::from(namespace)].swap(false, Ordering::Relaxed)
    }
}
