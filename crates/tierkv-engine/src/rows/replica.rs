//! The changes of a replica's rows that an owner makes by other means.

use std::sync::Arc;

use tierkv_format::key::is_request;
use tierkv_runtime::yield_if_due;
use tierkv_tree::Tree;

use super::{ROW_COST_BYTES, RowState};

/// A pass over positions checks this many between two yields.
const POSITIONS_PER_STEP: usize = 64;

impl RowState {
    /// Makes `tree` visible, which holds the published batches through `flushed_batch`.
    pub async fn apply_flushed_tree(&self, tree: Arc<Tree>, flushed_batch: u64) {
        let flushed_positions = {
            let mut dirty = self.dirty.lock();
            dirty.begin_flush(flushed_batch);
            dirty.is_holding_versions = false;
            dirty.list_positions(0..=flushed_batch).collect::<Vec<_>>()
        };
        self.apply_tree(tree, true);
        // The flush has added times to the ledger entries, so their versions in RAM are outdated.
        for positions in &flushed_positions {
            for positions in positions.chunks(POSITIONS_PER_STEP) {
                for position in positions.iter().filter(|position| is_request(**position)) {
                    self.index.update(|index| index.remove_redundant_rows(*position));
                }
                yield_if_due(ROW_COST_BYTES * 4).await;
            }
        }
    }

    /// Returns a position that an unflushed batch wrote.
    pub fn select_written_position(&self, random_number: usize) -> Option<tierkv_format::Position> {
        self.dirty.lock().select_position(random_number)
    }

    /// Makes `tree` visible, whose rows may differ from the cached ones.
    pub async fn replace_clean_rows(&self, tree: Arc<Tree>) {
        self.index.suspend_fills();
        self.remove_rows(|_| true).await;
        self.apply_tree(tree, false);
        self.index.resume_fills();
    }
}
