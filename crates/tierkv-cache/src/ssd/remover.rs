//! Deletes the files of replaced segments in the background, so that nothing waits for a slow disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::segment::SegmentKey;
use super::storage::Storage;

/// Lets the lookups that started on an older tree finish.
const REMOVAL_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct Remover {
    storage: Arc<Storage>,
    queue: Mutex<BTreeSet<SegmentKey>>,
    work_added: Notify,
}

impl Remover {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self { storage, queue: Mutex::default(), work_added: Notify::new() }
    }

    /// Counts the segment's file as free space from now on, and deletes it soon.
    pub fn retire_segment(&self, key: SegmentKey) {
        if let Some(segment) = self.storage.catalog.find_segment(key) {
            segment.retire();
        }
        self.queue.lock().insert(key);
        self.work_added.notify_one();
    }

    pub async fn run(self: Arc<Self>) {
        let Storage { catalog, device, .. } = &*self.storage;
        loop {
            self.work_added.notified().await;
            let keys = Vec::from_iter(std::mem::take(&mut *self.queue.lock()));
            sleep(REMOVAL_DELAY).await;
            if catalog.remove_segments(device, &keys).await.is_err() {
                sleep(RETRY_DELAY).await;
                self.queue.lock().extend(keys);
                self.work_added.notify_one();
            }
        }
    }
}
