//! How unreadable objects affect an owner's background work.

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::Tree;

use crate::error::EngineError;
use crate::namespace::Namespace;

impl Namespace {
    /// Waits for the next check of an unreadable table object, and runs it.
    pub(super) async fn recheck_object(&self) {
        let Ok(due) = self.get_tree().map(|tree| tree.wait_for_recheck()) else { return };
        due.await;
        if let Ok(tree) = self.get_tree() {
            tree.recheck_object().await;
        }
    }

    /// Fails if damage is suspected, or recorded in `tree` or since. An orphan may then hold the last
    /// copy of a row.
    pub(super) fn ensure_no_damage(&self, tree: &Tree) -> Result<(), EngineError> {
        let statistics = self.get_statistics();
        let has_damage = statistics.suspected_object_count + statistics.damaged_range_count > 0
            || !tree.get_damage().is_empty();
        if has_damage && !is_bug_planted("gc_during_damage") {
            record_probe("engine.orphans_kept");
            return Err(EngineError::OrphansKept);
        }
        Ok(())
    }
}
