//! Decides which versions of a row a read may return, in constant memory and time.
//!
//! Invariants:
//! - One thread writes a row. Its writes in flight share one connection, so they apply in order.
//! - The *floor* is the highest version known to be applied, from an acknowledgement or a read. A read
//!   returns a version from the floor at which it was sent to the last one sent before its reply.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::oracle::Violation;

/// A generation, and the number of edits within it. It determines every byte of a row.
///
/// Each whole write and each delete starts a generation. The row is absent in even generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u64);

impl Version {
    const EDIT_BITS: u32 = 12;
    const MAX_EDIT_COUNT: u64 = (1 << Self::EDIT_BITS) - 1;
    pub const BITS: u32 = u32::BITS + Self::EDIT_BITS;

    fn from_generation(generation: u32) -> Self {
        Self(u64::from(generation) << Self::EDIT_BITS)
    }

    pub fn get_generation(self) -> u32 {
        (self.0 >> Self::EDIT_BITS) as u32
    }

    pub fn get_edit_count(self) -> u64 {
        self.0 & Self::MAX_EDIT_COUNT
    }

    pub fn is_present(self) -> bool {
        self.get_generation() % 2 == 1
    }

    /// Returns the version `edit_count` edits earlier, or the first of the generation.
    pub fn subtract_edits(self, edit_count: u64) -> Self {
        Self(self.0 - edit_count.min(self.get_edit_count()))
    }
}

impl std::fmt::Display for Version {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(output, "{}.{}", self.get_generation(), self.get_edit_count())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    Whole,
    /// A write of some fields, or an increment.
    Edit,
    Delete,
}

#[derive(Clone, Copy)]
pub struct Transition {
    pub kind: WriteKind,
    pub previous: Version,
    pub next: Version,
}

/// Aligned so that a row costs one cache miss.
#[derive(Default)]
#[repr(align(32))]
pub struct RowHistory {
    floor: AtomicU64,
    last_sent: AtomicU64,
    /// The generations of the last delete that was sent and of the last write that failed, or 0.
    deleted_generation: AtomicU32,
    failed_generation: AtomicU32,
    connection_index: AtomicU32,
}

impl RowHistory {
    #[inline]
    pub fn get_floor(&self) -> Version {
        Version(self.floor.load(Acquire))
    }

    pub fn get_last_sent(&self) -> Version {
        Version(self.last_sent.load(Acquire))
    }

    pub fn raise_floor(&self, version: Version) {
        self.floor.fetch_max(version.0, AcqRel);
    }

    /// Returns the connection of the writes that may not have been applied yet, if there are any.
    pub fn get_busy_connection(&self) -> Option<usize> {
        (self.get_floor() < self.get_last_sent())
            .then(|| self.connection_index.load(Relaxed) as usize)
    }

    /// Assigns the next version. The write becomes a whole one where `kind` is not applicable.
    pub fn begin_write(&self, kind: WriteKind, connection_index: usize) -> Transition {
        let previous = self.get_last_sent();
        let generation = previous.get_generation();
        let is_known = previous.is_present() && !self.has_failure_since(generation);
        let (kind, next) = match kind {
            WriteKind::Edit if is_known && previous.get_edit_count() < Version::MAX_EDIT_COUNT => {
                (kind, Version(previous.0 + 1))
            }
            WriteKind::Delete if is_known => {
                self.deleted_generation.store(generation + 1, Release);
                (kind, Version::from_generation(generation + 1))
            }
            _ => (WriteKind::Whole, Version::from_generation((generation + 1) | 1)),
        };
        self.connection_index.store(connection_index as u32, Relaxed);
        self.last_sent.store(next.0, Release);
        Transition { kind, previous, next }
    }

    /// Records an error reply: the write applies before the row's next write, or never.
    pub fn record_failure(&self, version: Version) {
        self.failed_generation.fetch_max(version.get_generation(), AcqRel);
    }

    /// Records a write without a reply, which may apply at any later time.
    pub fn record_unanswered_write(&self) {
        self.failed_generation.store(u32::MAX, Release);
    }

    pub fn has_unanswered_write(&self) -> bool {
        self.has_failure_since(u32::MAX)
    }

    pub fn has_failure_since(&self, generation: u32) -> bool {
        self.failed_generation.load(Acquire) >= generation.max(1)
    }

    pub fn has_delete_after(&self, version: Version) -> bool {
        self.deleted_generation.load(Acquire) > version.get_generation()
    }

    /// Checks that the row may be absent for a read that was sent at `floor`.
    pub fn check_absence(&self, floor: Version) -> Result<(), Violation> {
        if floor.is_present() {
            if !self.has_delete_after(floor) {
                return Err(Violation::Lost);
            }
            self.raise_floor(Version::from_generation(floor.get_generation() + 1));
        }
        Ok(())
    }

    /// Returns the earliest version that a read can have seen, if it was sent at `floor` and the
    /// newest of its values is from the write `newest`.
    pub fn resolve_version(&self, floor: Version, newest: Version) -> Result<Version, Violation> {
        if !newest.is_present() || newest > self.get_last_sent() {
            Err(Violation::NeverAccepted)
        } else if newest.get_generation() >= floor.get_generation() {
            Ok(newest.max(floor))
        } else if floor.is_present() {
            Err(Violation::Stale)
        } else {
            Err(Violation::Resurrected)
        }
    }
}
