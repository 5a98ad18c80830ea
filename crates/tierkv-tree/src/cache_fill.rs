//! Puts a newly written segment in the caches.

use bytes::Bytes;
use tierkv_format::SegmentInfo;
use tierkv_format::segment::BlockRecords;

use crate::error::ReadError;
use crate::source::Source;

impl Source {
    /// Puts the metadata of a whole, verified segment in both caches, and offers its rows to the SSD.
    pub async fn cache_segment(
        &self,
        segment: &SegmentInfo,
        bytes: &Bytes,
        blocks: &[Bytes],
        heats: Vec<u8>,
    ) -> Result<(), ReadError> {
        self.cache_new_metadata(segment, bytes).await?;
        if !self.context.has_disk_cache() {
            return Ok(());
        }
        let rows = BlockRecords::new(blocks).zip(heats);
        self.context.disk_cache.write_extract(self.namespace, segment.id, rows).await;
        if self.warm_up.lock().is_finished {
            self.mark_as_warm(segment.id, 0);
        }
        Ok(())
    }
}
