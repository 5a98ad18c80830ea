//! Prefetches a namespace's own state. With hundreds of namespaces, it does not stay in the CPU's caches.

use tierkv_cache::prefetch_value;

use crate::namespace::Namespace;

impl Namespace {
    /// Starts loading the cache line that [`Self::prefetch_state`] reads.
    #[inline]
    pub fn prefetch_pointers(&self) {
        tierkv_cache::prefetch_line(std::ptr::from_ref(self).addr());
    }

    /// Starts loading the state that a read uses, and with `is_write` also that of a write.
    #[inline]
    pub fn prefetch_state(&self, is_write: bool) {
        prefetch_value(&*self.clock);
        if is_write {
            prefetch_value(&*self.writer);
        }
    }
}
