//! The synchronization primitives of the row index. `tests/interleavings.rs` substitutes Shuttle's.

pub(super) use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};

pub(super) use parking_lot::Mutex;
