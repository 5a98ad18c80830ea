//! The lookup of a row for which the SSD gave no answer in time. See `journal/disk-stalls.md`.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use tierkv_cache::{AccessKind, RowLookup};
use tierkv_format::{Key, Record};
use tierkv_runtime::instrument::record_probe;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout_at};

use crate::error::ReadError;
use crate::probe::Probe;
use crate::run::ListedSegment;
use crate::source::Access;
use crate::tree::Tree;

/// These retries are also the probes that end a bypass while every connection waits.
const DISK_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The reads of a node that use the store in place of the SSD at once: about as many as the store has in
/// flight. The others wait in arrival order, and once only. In the store's queue a lookup would wait again
/// for each of its GETs, and would delay the reads of cold rows.
pub(crate) const CONCURRENT_STORE_READ_COUNT: usize = 256;
/// With less time left, a read would probably waste its GETs.
const MIN_STORE_READ_DURATION: Duration = Duration::from_millis(150);

impl Tree {
    /// Returns what `segment` holds for `key`, from the store or the SSD, whichever answers first. The
    /// store alone serves only a fraction of the SSD's read rate.
    pub(crate) async fn get_during_stall(
        &self,
        segment: &ListedSegment,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        record_probe("tree.lookup_during_stall");
        let deadline = access.deadline.unwrap_or_else(Instant::now);
        let store_read = pin!(async {
            let _permit = match access.kind {
                AccessKind::Read => Some(self.acquire_store_permit(deadline).await?),
                // The store has a separate queue for these.
                AccessKind::Load | AccessKind::Overwrite | AccessKind::Peek => None,
            };
            // After a filter in RAM, a GET of the stored one would cost more than the block's.
            let has_passed = matches!(self.probe_segment(segment, key.position), Probe::Passed(_));
            if !has_passed && !self.check_filter(segment, key.position, access).await? {
                return Ok(None);
            }
            // The SSD probably holds the row already.
            self.get_from_store(&segment.info, key, Access { caches_row: false, ..access }).await
        });
        match select(store_read, pin!(self.retry_disk_read(segment, key, access))).await {
            Either::Left((Err(error @ ReadError::Unavailable(_)), disk_read)) => {
                timeout_at(deadline, disk_read).await.ok().flatten().ok_or(error)
            }
            Either::Left((result, _)) => result,
            Either::Right((Some(record), _)) => Ok(record),
            Either::Right((None, store_read)) => store_read.await,
        }
    }

    async fn acquire_store_permit(
        &self,
        deadline: Instant,
    ) -> Result<SemaphorePermit<'_>, ReadError> {
        let permit = self.source.context.stalled_read_permits.acquire();
        match timeout_at(deadline - MIN_STORE_READ_DURATION, permit).await {
            Ok(permit) => Ok(permit.expect("the semaphore is never closed")),
            Err(_) => Err(ReadError::Unavailable(
                "the SSD is not responding, and too many reads wait for the object store".into(),
            )),
        }
    }

    /// Waits until the SSD responds, and returns what `segment` holds for `key` if the SSD knows.
    async fn retry_disk_read(
        &self,
        segment: &ListedSegment,
        key: Key<'_>,
        access: Access,
    ) -> Option<Option<Record>> {
        let (disk_cache, namespace) = (&self.source.context.disk_cache, self.source.namespace);
        loop {
            sleep(DISK_RETRY_DELAY).await;
            match disk_cache.get_row_for(namespace, segment.info.id, key, access.kind).await {
                RowLookup::Hit(record) => return Some(Some(record)),
                RowLookup::Absent => return Some(None),
                RowLookup::Miss => return None,
                RowLookup::Stalled | RowLookup::Overloaded => {}
            }
        }
    }
}
