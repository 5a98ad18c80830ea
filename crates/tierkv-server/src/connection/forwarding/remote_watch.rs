//! The entry node's handle of watches that an owner holds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::legacy::encode_request;
use crate::handlers::LinkWatches;
use crate::link::{BatchHeader, Link};

/// Where the watches are.
#[derive(Clone)]
pub(super) enum WatchHolder {
    Link(Arc<Link>),
    Local(Arc<Mutex<LinkWatches>>),
}

/// The watches from one `WATCH` to the next `EXEC` or `UNWATCH`. Dropping it releases them.
pub(crate) struct RemoteWatch {
    pub(super) id: u64,
    holder: Mutex<Option<WatchHolder>>,
    has_failed: AtomicBool,
}

impl RemoteWatch {
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, holder: Mutex::default(), has_failed: false.into() })
    }

    pub(super) fn record_failure(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
    }

    /// Returns whether one of its `WATCH` commands has failed, so that its `EXEC` cannot commit.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Records that a command of the watch goes to `holder`. Watches elsewhere can no longer succeed.
    pub(super) fn record_holder(&self, holder: WatchHolder) {
        match (self.holder.lock().replace(holder.clone()), holder) {
            (Some(WatchHolder::Link(old)), WatchHolder::Link(new)) if old.id == new.id => {}
            (Some(WatchHolder::Local(_)), WatchHolder::Local(_)) => {}
            (previous, _) => self.release_watches(previous),
        }
    }

    fn release_watches(&self, holder: Option<WatchHolder>) {
        let header = BatchHeader { released_watch_id: Some(self.id), ..BatchHeader::default() };
        match holder {
            // The end of a link releases all its watches.
            Some(WatchHolder::Link(link)) => link.send_notice(|output| {
                encode_request(link.version, header, std::iter::empty(), output)
            }),
            Some(WatchHolder::Local(watches)) => watches.lock().release_watch(self.id),
            None => {}
        }
    }
}

impl Drop for RemoteWatch {
    fn drop(&mut self) {
        let holder = self.holder.get_mut().take();
        self.release_watches(holder);
    }
}
