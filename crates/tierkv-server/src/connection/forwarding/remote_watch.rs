//! The entry node's handle of watches that an owner holds.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::link::MessageLink as Link;

/// The watches from one `WATCH` to the next `EXEC` or `UNWATCH`. Dropping it releases them.
pub(crate) struct RemoteWatch {
    pub(super) id: u64,
    link: Mutex<Option<Arc<Link>>>,
}

impl RemoteWatch {
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id, link: Mutex::default() })
    }

    /// Records that a command of the watch uses `link`. Watches on another link can no longer succeed.
    pub(super) fn record_link(&self, link: &Arc<Link>) {
        if let Some(previous) = self.link.lock().replace(link.clone())
            && previous.id != link.id
        {
            previous.release_watch(self.id);
        }
    }
}

impl Drop for RemoteWatch {
    fn drop(&mut self) {
        if let Some(link) = self.link.get_mut() {
            link.release_watch(self.id);
        }
    }
}
