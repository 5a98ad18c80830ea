//! Prefetches a namespace's own state. With hundreds of namespaces, it does not stay in the CPU's caches.

use tierkv_cache::prefetch_line;

use crate::namespace::Namespace;

const CACHE_LINE_BYTES: usize = 64;

#[inline]
fn prefetch_value<T>(value: &T) {
    let address = std::ptr::from_ref(value).addr();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address + offset);
    }
    if size_of::<T>() > align_of::<T>() {
        prefetch_line(address + size_of::<T>() - 1);
    }
}

impl Namespace {
    /// Starts loading the fields that a read uses, and with `is_write` also those of a write.
    #[inline]
    pub fn prefetch_state(&self, is_write: bool) {
        prefetch_value(&self.id);
        prefetch_value(&self.index);
        prefetch_value(&self.clock);
        if is_write {
            prefetch_value(&*self.writer);
        }
    }
}
