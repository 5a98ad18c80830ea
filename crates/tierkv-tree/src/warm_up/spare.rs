//! Fills the SSD space that hot rows leave with the other rows of owned namespaces.

use std::sync::Arc;

use tierkv_cache::UNUSED_HEAT;
use tierkv_format::Position;
use tierkv_runtime::TaskClass;
use tokio::time::Instant;

use super::STEP_DURATION;
use super::loader::{Stage, Target};
use crate::error::ReadError;
use crate::tree::Tree;

impl Tree {
    /// Loads whole segments for a few seconds, each at most once. Returns true if it can continue.
    pub async fn fill_spare_space(self: &Arc<Self>) -> Result<bool, ReadError> {
        let is_filled = self.source.warm_up.lock().filled_tree.as_ptr() == Arc::as_ptr(self);
        if is_filled || !self.may_fill_spare_space() {
            return Ok(false);
        }
        self.source
            .context
            .env
            .spawn(TaskClass::Background, self.clone().load_whole_segments())
            .await
    }

    fn may_fill_spare_space(&self) -> bool {
        let context = &self.source.context;
        !context.warm_ups.has_urgent_step()
            && !context.disk_cache.is_slow()
            && context.has_spare_space()
    }

    async fn load_whole_segments(self: Arc<Self>) -> Result<bool, ReadError> {
        let (source, deadline) = (&self.source, Instant::now() + STEP_DURATION);
        let targets = self.list_targets(&(0..=Position::MAX)).await?;
        let mut targets = source.list_remaining(Stage::AllRows, &targets).await;
        // Compaction replaces the oldest run last.
        targets.reverse();
        let may_start = || Instant::now() < deadline && self.may_fill_spare_space();
        let load = |Target { segment, .. }| {
            let source = source.clone();
            // Loads that start together must not all count on the same free space.
            let space = source
                .context
                .warm_ups
                .spare_loads
                .force_reserve(segment.summary.record_bytes as usize);
            async move {
                if !source.has_all_rows(segment.id) {
                    source.load_rows(&segment, &mut |_| true, &mut |_| UNUSED_HEAT).await?;
                }
                drop(space);
                Ok(())
            }
        };
        if source.load_targets(Stage::AllRows, false, targets, may_start, load).await? {
            source.warm_up.lock().filled_tree = Arc::downgrade(&self);
            return Ok(false);
        }
        // Loads in progress overstate the used space, so some can remain after the last one.
        Ok(Instant::now() >= deadline || self.may_fill_spare_space())
    }
}
