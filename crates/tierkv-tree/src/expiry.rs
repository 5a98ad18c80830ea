//! What the summaries of a tree's runs say about expiry.

use tierkv_format::Position;

use crate::tree::Tree;

impl Tree {
    /// Returns false only if no record at `position` has data that is expired at `now_ms`.
    pub fn may_have_expired_data(&self, position: Position, now_ms: u64) -> bool {
        let parts = self.runs.iter().filter_map(|run| run.get_parts_from(position).first());
        let mut expiry_times = parts.filter_map(|part| part.info.summary.earliest_expiry_ms);
        expiry_times.any(|expiry_ms| now_ms > expiry_ms)
    }
}
