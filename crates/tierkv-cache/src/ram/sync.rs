//! The primitives and growth limits of the row index. `tests/interleavings.rs` substitutes its own.

pub(super) use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};

pub(super) use parking_lot::Mutex;

pub(super) const MAX_SEGMENT_BUCKET_COUNT: usize = 256;
/// The directory does not double below this average, so that colliding hashes cannot enlarge it.
pub(super) const MIN_ENTRIES_PER_DIRECTORY_ENTRY: usize = 64;
