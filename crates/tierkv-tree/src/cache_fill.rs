//! Puts a newly written segment in the caches.

use bytes::Bytes;
use tierkv_cache::FillSource;
use tierkv_format::SegmentInfo;
use tierkv_format::segment::BlockRecords;
use tierkv_store::Priority;

use crate::error::ReadError;
use crate::source::Source;
use crate::warm_up::WarmMarker;

/// A compaction step reads at most this fraction of the SSD cache's size, or two segments.
const DUPLICATE_DIVISOR: usize = 64;

impl Source {
    /// Returns the limit of a compaction step, whose rows are cached twice until it is published.
    pub fn get_max_duplicate_bytes(&self) -> u64 {
        let usage = self.context.disk_cache.get_usage();
        if usage.get_live_bytes() <= usage.capacity_bytes / 2 {
            return u64::MAX;
        }
        (usage.capacity_bytes / DUPLICATE_DIVISOR).max(2 * self.context.config.segment_bytes) as u64
    }

    /// Puts the metadata of a whole, verified segment in both caches, and offers its rows to the SSD.
    pub async fn cache_segment(
        &self,
        segment: &SegmentInfo,
        bytes: &Bytes,
        blocks: &[Bytes],
        heats: Vec<u8>,
        priority: Priority,
    ) -> Result<(), ReadError> {
        let fill = self.context.disk_cache.start_fill(self.namespace, segment.id);
        self.cache_new_metadata(segment, bytes).await?;
        let Some(fill) = fill else { return Ok(()) };
        let source = if priority == Priority::Compaction {
            FillSource::Compaction
        } else {
            FillSource::Flush
        };
        let is_warm = fill.write_rows(BlockRecords::new(blocks).zip(heats), source).await;
        if is_warm && self.warm_up.lock().is_finished {
            self.mark_as_warm(segment.id, WarmMarker::Owner);
        }
        Ok(())
    }
}
