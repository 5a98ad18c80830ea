//! Deletes the files of replaced segments in the background, so that nothing waits for a slow disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::catalog::unlink_files;
use super::segment::SegmentKey;
use super::storage::Storage;

/// Lets the lookups that started on an older tree finish.
const REMOVAL_DELAY: Duration = Duration::from_millis(100);
/// A sync flushes the write cache of the device, which stalls its reads, so deletions share one.
const SYNC_DELAY: Duration = Duration::from_secs(10);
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
        let (mut unsynced_keys, mut sync_time) = (BTreeSet::new(), None);
        loop {
            match sync_time {
                Some(time) => _ = timeout_at(time, self.work_added.notified()).await,
                None => self.work_added.notified().await,
            }
            let mut keys = Vec::from_iter(std::mem::take(&mut *self.queue.lock()));
            sleep(REMOVAL_DELAY).await;
            unsynced_keys.extend(&keys);
            let result = if Instant::now() < *sync_time.get_or_insert(Instant::now() + SYNC_DELAY) {
                catalog.refuse_segments(&keys);
                unlink_files(device, &catalog.get_segments(keys.iter().copied(), None)).await
            } else {
                (keys, sync_time) = (Vec::from_iter(std::mem::take(&mut unsynced_keys)), None);
                catalog.remove_segments(device, &keys).await
            };
            if result.is_err() {
                sleep(RETRY_DELAY).await;
                self.queue.lock().extend(keys);
                self.work_added.notify_one();
            }
        }
    }
}
