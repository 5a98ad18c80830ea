//! The part of the capacity that stays free, because a rewrite holds two versions of its file.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The permits divide the space into this many equal units.
const UNIT_COUNT: usize = 1024;
/// The space holds this many of the largest files, if that takes a small part of the capacity.
const CONCURRENT_FILE_COUNT: usize = 16;
const CONCURRENT_SPACE_DIVISOR: usize = 100;
/// A cache of very few files would otherwise hold almost nothing.
const MAX_SPACE_DIVISOR: usize = 6;

pub(super) struct RewriteSpace {
    largest_file_bytes: AtomicUsize,
    units: Semaphore,
    /// The sum of the files that are being rewritten.
    copy_bytes: AtomicUsize,
}

/// The space for the copy of one file.
pub(super) struct CopyReservation<'a> {
    space: &'a RewriteSpace,
    byte_count: usize,
    _units: SemaphorePermit<'a>,
}

impl Drop for CopyReservation<'_> {
    fn drop(&mut self) {
        self.space.copy_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

impl Default for RewriteSpace {
    fn default() -> Self {
        Self {
            largest_file_bytes: 0.into(),
            units: Semaphore::new(UNIT_COUNT),
            copy_bytes: 0.into(),
        }
    }
}

impl RewriteSpace {
    /// `total_bytes` is the size of all files, which limits the estimate after deletions.
    pub fn record_file(&self, file_bytes: usize, total_bytes: usize) {
        self.largest_file_bytes.fetch_min(total_bytes, Relaxed);
        self.largest_file_bytes.fetch_max(file_bytes, Relaxed);
    }

    pub fn get_byte_count(&self, capacity_bytes: usize) -> usize {
        let file_bytes = self.largest_file_bytes.load(Relaxed);
        // The margin covers the growth of a file since the last eviction.
        (capacity_bytes / CONCURRENT_SPACE_DIVISOR)
            .clamp(file_bytes + file_bytes / 8, file_bytes * CONCURRENT_FILE_COUNT)
            .min(capacity_bytes / MAX_SPACE_DIVISOR)
    }

    pub fn get_copy_bytes(&self) -> usize {
        self.copy_bytes.load(Relaxed)
    }

    /// Waits until a copy of `file_bytes` fits, or no other rewrite runs.
    pub async fn reserve_copy(
        &self,
        file_bytes: usize,
        capacity_bytes: usize,
    ) -> CopyReservation<'_> {
        let space_bytes = self.get_byte_count(capacity_bytes).max(1);
        let unit_count = (file_bytes * UNIT_COUNT).div_ceil(space_bytes).min(UNIT_COUNT);
        let _units = self
            .units
            .acquire_many(unit_count as u32)
            .await
            .expect("the semaphore is never closed");
        self.copy_bytes.fetch_add(file_bytes, Relaxed);
        CopyReservation { space: self, byte_count: file_bytes, _units }
    }
}
