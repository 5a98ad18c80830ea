//! Prefetches a namespace's own state. With hundreds of namespaces, it does not stay in the CPU's caches.

use tierkv_cache::{prefetch_value, preload_value};
use tierkv_format::Position;

use crate::namespace::Namespace;

impl Namespace {
    /// Starts loading the state that every request uses.
    #[inline]
    pub fn prefetch_read_state(&self) {
        prefetch_value(&*self.clock);
        prefetch_value(&*self.expiry_index);
    }

    /// Starts loading the state that a write locks or reads.
    #[inline]
    pub fn prefetch_write_state(&self) {
        preload_value(&*self.writer);
        self.index.prefetch_locked_state();
        prefetch_value(&*self.published);
        prefetch_value(&*self.progress);
    }

    /// Starts loading the memory that a write at `position` changes. It reads what
    /// [`Self::prefetch_write_state`] loaded.
    #[inline]
    pub fn prefetch_write_targets(&self, position: Position) {
        self.writer.prefetch_open_batch();
        self.index.prefetch_write_lists();
        self.expiry_index.prefetch_bucket(position);
        if let Some(start_ms) = self.ledger.get_block_start_ms(self.get_observed_time_ms())
            && self.ledger.get_block_filter().may_contain_any(start_ms)
        {
            self.ledger.prefetch_block_word(position);
        }
    }
}
