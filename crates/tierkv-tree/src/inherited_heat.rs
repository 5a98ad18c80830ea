//! Moves a row's heat from its previous version to the one that a flush writes.
//!
//! Otherwise the old version would stay on the SSD and the new one would be evicted as unread. See
//! `journal/ssd-cache.md`.

use std::time::Duration;

use futures::{StreamExt, stream};
use tierkv_format::Record;
use tokio::time::{Instant, timeout};

use crate::tree::Tree;

/// The heat with which the SSD cache admits a newly written row.
const NEW_ROW_HEAT: u8 = 1;
const CONCURRENT_READ_COUNT: usize = 4;
const MAX_DURATION: Duration = Duration::from_secs(5);
/// The reads take at most this fraction of the time since the previous flush's ended, so that they
/// do not limit the write rate.
const DURATION_DIVISOR: u32 = 4;

impl Tree {
    /// Returns the heat of each of `records`, with one SSD read each if the cache is nearly full.
    pub(crate) async fn inherit_heat(&self, records: &[Record]) -> Vec<u8> {
        let (source, mut heats) = (&self.source, vec![NEW_ROW_HEAT; records.len()]);
        let disk_cache = &source.context.disk_cache;
        let duration = MAX_DURATION.min(source.last_flush_time.lock().elapsed() / DURATION_DIVISOR);
        if disk_cache.is_nearly_full() {
            let reads = stream::iter(records.iter().zip(&mut heats)).for_each_concurrent(
                CONCURRENT_READ_COUNT,
                |(record, heat)| async move {
                    tokio::task::consume_budget().await;
                    if let Some(id) = self.find_probable_segment(record.get_position()) {
                        let old_heat = disk_cache.take_heat(source.namespace, id, record.get_key());
                        *heat = NEW_ROW_HEAT.max(old_heat.await);
                    }
                },
            );
            // The remaining rows keep `NEW_ROW_HEAT`.
            let _ = timeout(duration, reads).await;
        }
        *source.last_flush_time.lock() = Instant::now();
        heats
    }
}
