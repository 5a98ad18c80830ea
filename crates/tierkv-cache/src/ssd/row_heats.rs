//! Lists and changes the heat of cached rows, for flushes, compactions and heat summaries.

use std::io;
use std::time::Duration;

use tierkv_format::{NamespaceId, Position, SegmentId};
use tokio::time::{Instant, sleep};

use super::{DiskCache, MAX_HEAT, SegmentHeat, marks};
use crate::ram::RowCache;

/// How long a compaction tries to read the levels of a file while the disk is not slow, but the
/// queue or the CPU is busy.
const LEVEL_READ_TIMEOUT: Duration = Duration::from_secs(10);
const LEVEL_READ_RETRY_DELAY: Duration = Duration::from_millis(20);

impl DiskCache {
    /// Returns the position and the heat of each cached row, dead ones included, by position. It reads
    /// at most 12 bytes for each, and fails soon if the disk is slow.
    pub async fn list_heats(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
    ) -> io::Result<Vec<(Position, u8)>> {
        let Some((device, segment)) = self.find_segment(namespace, id) else {
            return Ok(Vec::new());
        };
        let deadline = Instant::now() + LEVEL_READ_TIMEOUT;
        loop {
            match Box::pin(marks::list_levels(device, &segment)).await {
                Err(error)
                    if error.kind() == io::ErrorKind::TimedOut
                        && device.may_recover_soon()
                        && Instant::now() < deadline => {}
                result => return result,
            }
            sleep(LEVEL_READ_RETRY_DELAY).await;
        }
    }

    /// Returns the heat of the segment's live cached rows, or none of them if the disk fails.
    pub async fn get_heat(&self, namespace: NamespaceId, id: SegmentId) -> SegmentHeat {
        SegmentHeat::from_rows(self.list_heats(namespace, id).await.unwrap_or_default())
    }

    /// Calls `update` with the index in the sorted `positions` and the heat of each cached row at one
    /// of them, and stores the result. It takes at most one disk read for each. After an error, or if
    /// the segment was removed, some rows were not visited.
    pub async fn update_heats(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: &[Position],
        update: &mut (dyn FnMut(usize, u8) -> u8 + Send),
    ) -> io::Result<()> {
        if let Some((device, segment)) = self.find_segment(namespace, id) {
            Box::pin(marks::update_levels(device, &segment, positions, update)).await?;
        }
        if self.is_removed(namespace, id) { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    /// Returns `heat`, or the maximum for a row whose reads the RAM tier absorbs.
    pub fn apply_ram_heat(&self, position: Position, heat: u8) -> u8 {
        let row_cache = self.get_storage().and_then(|storage| storage.row_cache.as_deref());
        let is_hot = |cache: &RowCache| cache.is_hot(&cache.pin(), position);
        if heat < MAX_HEAT && row_cache.is_some_and(is_hot) { MAX_HEAT } else { heat }
    }

    /// Prepares calls of [`Self::apply_ram_heat`], so that their cache misses overlap.
    pub fn prefetch_ram_heats(&self, positions: impl Iterator<Item = Position> + Clone) {
        if let Some(cache) = self.get_storage().and_then(|storage| storage.row_cache.as_deref()) {
            cache.prefetch_rows(positions);
        }
    }
}
