//! Makes what a commit has published visible to reads.

use std::sync::Arc;

use tierkv_runtime::TaskClass;
use tierkv_tree::Tree;

use crate::namespace::Namespace;

impl Namespace {
    /// Makes the oldest sent batch visible, and releases its replies (W4).
    pub(crate) fn publish_batch(&self, number: u64) {
        self.writer.publish_batch(self.id, number);
        self.end_exposure(number);
    }

    /// Makes a published tree visible. If `is_flushed`, it holds the rows of the running flush.
    /// Returns the replaced tree, if it is another one.
    pub(crate) fn apply_tree(&self, tree: Arc<Tree>, is_flushed: bool) -> Option<Arc<Tree>> {
        self.rows.apply_tree(tree, is_flushed)
    }

    /// Makes the FLUSHALL of the next batch visible. `tree` is the cleared tree. Returns the replaced one.
    pub(crate) fn apply_clear(&self, tree: Arc<Tree>) -> Option<Arc<Tree>> {
        let (old_tree, rows) = (self.rows.apply_clear(tree), self.rows.clone());
        self.spawn_task(TaskClass::Background, async move { rows.remove_cleared_rows().await });
        old_tree
    }
}
