//! A hash table of version chains, with lock-free readers and one locked writer at a time.
//!
//! A slot points to the newest version of a key, and each version to the one that it replaced. A
//! reader follows the chain to the first version that is published. The table grows by extendible
//! hashing: one segment of at most 16 KiB is rebuilt at a time.
//!
//! Invariants, on which memory safety depends:
//! - Each version has one owner: a slot, a [`ReplacedRow`], or [`Garbage`].
//! - The batches of a chain never increase.
//! - A version that batch B replaced becomes garbage only once B is published and not held. A reader
//!   loads the published batch under its guard, so it either stops before that version or has a guard
//!   from before the version became garbage.
//! - Only an unpublished version is patched, and under the lock.

mod locked;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, SeqCst};

use crossbeam_utils::CachePadded;
use tierkv_format::Position;
use tierkv_format::key::get_table_hash;

pub(super) use self::locked::{Cursor, Entry, LockedTable, TABLE_BYTES_PER_ENTRY};
use super::buckets::{Bucket, Buckets, Slot};
use super::prefetch::{AppendHint, CACHE_LINE_BYTES, prefetch_line, preload_value};
use super::reclaim::{Guard, Reclaimer};
use super::sync::{AtomicU64, AtomicUsize, Mutex};
use super::version::{Link, Row, SharedRow};

/// Rows are freed in groups of this size, which take a few microseconds each.
const GROUP_ROW_COUNT: usize = 64;
const GROUP_BYTES: usize = 64 << 10;
/// The position of the directory's depth in its packed address.
const DEPTH_SHIFT: u32 = 56;

#[inline]
fn is_full_group(row_count: usize, byte_count: usize) -> bool {
    row_count >= GROUP_ROW_COUNT || byte_count >= GROUP_BYTES
}

/// Memory that new readers cannot reach. Dropping it frees it.
#[derive(Default)]
struct Garbage {
    rows: Vec<SharedRow>,
    bucket_arrays: Vec<Vec<Bucket>>,
    directories: Vec<Vec<AtomicUsize>>,
    byte_count: usize,
}

impl Garbage {
    #[inline]
    fn is_full(&self) -> bool {
        is_full_group(self.rows.len(), self.byte_count)
    }

    fn add_row(&mut self, row: SharedRow, byte_count: usize) {
        self.byte_count += byte_count;
        self.rows.reserve(GROUP_ROW_COUNT.saturating_sub(self.rows.len()));
        self.rows.push(row);
    }
}

impl Drop for Garbage {
    fn drop(&mut self) {
        self.rows.iter().for_each(SharedRow::prefetch);
    }
}

/// A version that `batch` replaced.
struct ReplacedRow {
    batch: u64,
    row: SharedRow,
    /// The memory that only `row` retains. The row is no longer in the CPU cache when it is released.
    byte_count: usize,
}

/// The entries whose hashes start with the `depth` high bits of `prefix`.
struct Segment {
    buckets: Vec<Bucket>,
    prefix: u64,
    depth: u32,
    entry_count: usize,
}

#[derive(Default)]
struct Content {
    /// The packed bucket array for each hash prefix.
    directory: Vec<AtomicUsize>,
    /// The index in `segments` for each hash prefix.
    segment_indexes: Vec<u32>,
    segments: Vec<Segment>,
    entry_count: usize,
    /// Oldest first.
    replaced: VecDeque<ReplacedRow>,
    replaced_bytes: usize,
    /// The number and the size of the versions that were replaced since a write last released a group.
    group_row_count: usize,
    group_bytes: usize,
    held_batch: Option<u64>,
    /// The table is empty for good, so no replaced version is reachable.
    is_discarded: bool,
    garbage: Garbage,
}

impl Drop for Content {
    fn drop(&mut self) {
        for segment in &self.segments {
            for (_, slot) in Buckets(&segment.buckets).iter_slots() {
                // SAFETY: Readers borrow the table, so none remains, and the slot is not used again.
                drop(unsafe { get_link(slot).take_reference() });
            }
        }
    }
}

/// What readers load. Writes to it are rare.
struct Root {
    packed_directory: AtomicUsize,
    published_batch: AtomicU64,
}

/// `State` is the caller's data under the same lock.
#[repr(C)]
pub(super) struct VersionTable<Header, State> {
    root: Root,
    /// The caller's data for readers, in the same cache line as `root`.
    pub header: Header,
    reclaimer: Arc<Reclaimer>,
    writer: CachePadded<WriterState<State>>,
}

struct WriterState<State> {
    locked: Mutex<(Content, State)>,
    replaced_end: AppendHint,
    garbage_end: AppendHint,
}

#[inline]
fn get_link(slot: Slot) -> Link {
    Link::from_address(slot.get_address()).expect("an occupied slot has an address")
}

#[inline]
fn get_directory_index(hash: u64, directory_length: usize) -> usize {
    (((hash >> 32) * directory_length as u64) >> 32) as usize
}

impl<Header, State> VersionTable<Header, State> {
    pub fn new(
        reclaimer: Arc<Reclaimer>,
        published_batch: u64,
        header: Header,
        state: State,
    ) -> Self {
        let root = Root { packed_directory: 0.into(), published_batch: published_batch.into() };
        let mut content = Content::default();
        content.segments =
            vec![Segment { buckets: Vec::new(), prefix: 0, depth: 0, entry_count: 0 }];
        let mut table = LockedTable { root: &root, content: &mut content };
        table.replace_directory(vec![0.into()], vec![0]);
        table.rebuild_segment(0, &[], 1);
        content.garbage = Garbage::default();
        let (locked, (replaced_end, garbage_end)) =
            (Mutex::new((content, state)), Default::default());
        Self {
            root,
            header,
            reclaimer,
            writer: WriterState { locked, replaced_end, garbage_end }.into(),
        }
    }

    /// Returns the published state as of this call.
    #[inline]
    pub fn read<'a>(&'a self, guard: &'a Guard<'_>) -> TableSnapshot<'a> {
        guard.assert_owner(&self.reclaimer);
        TableSnapshot { root: &self.root, batch: self.root.published_batch.load(SeqCst) }
    }

    #[inline]
    pub fn prefetch_locked_state(&self) {
        preload_value(&*self.writer);
    }

    /// Starts loading the ends of the lists that [`LockedTable::push_version`] extends.
    #[inline]
    pub fn prefetch_retired_rows(&self) {
        self.writer.replaced_end.prefetch_lines(2);
        self.writer.garbage_end.prefetch_lines(1);
    }

    /// Runs `update` under the lock.
    #[inline]
    pub fn update<T>(&self, update: impl FnOnce(&mut LockedTable<'_>, &mut State) -> T) -> T {
        let mut locked = self.writer.locked.lock();
        let (content, state) = &mut *locked;
        let result = update(&mut LockedTable { root: &self.root, content }, state);
        if let Some(newest) = content.replaced.back() {
            self.writer.replaced_end.set_end(std::slice::from_ref(newest));
        }
        self.writer.garbage_end.set_end(&content.garbage.rows);
        if content.garbage.is_full() {
            drop(locked);
            self.retire_garbage();
        }
        result
    }

    /// Hands the removed rows to the reclaimer.
    #[inline(never)]
    pub fn retire_garbage(&self) {
        let mut locked = self.writer.locked.lock();
        if locked.0.garbage.byte_count > 0 {
            let garbage = std::mem::take(&mut locked.0.garbage);
            let ticket = self.reclaimer.create_ticket(garbage.byte_count);
            drop(locked);
            self.reclaimer.defer_drop(garbage, ticket);
        }
    }
}

/// The versions through one published batch. A guard lives during `'a`.
#[derive(Clone, Copy)]
pub(super) struct TableSnapshot<'a> {
    root: &'a Root,
    batch: u64,
}

impl<'a> TableSnapshot<'a> {
    #[inline]
    pub fn get_batch(self) -> u64 {
        self.batch
    }

    #[inline]
    fn load_buckets(self, hash: u64) -> Buckets<'a> {
        let packed = self.root.packed_directory.load(Acquire);
        let directory: *const AtomicUsize =
            std::ptr::with_exposed_provenance(packed & ((1 << DEPTH_SHIFT) - 1));
        let index = get_directory_index(hash, 1 << (packed >> DEPTH_SHIFT));
        // SAFETY: `index` is within the directory. A replaced directory or bucket array is freed
        // only after the guard is dropped.
        unsafe { Buckets::unpack((*directory.add(index)).load(Acquire)) }
    }

    #[inline]
    pub fn prefetch_bucket(self, position: Position) {
        let hash = get_table_hash(position);
        self.load_buckets(hash).prefetch(hash);
    }

    #[inline]
    pub fn prefetch_row(self, position: Position) -> Option<PrefetchedRow<'a>> {
        let hash = get_table_hash(position);
        let (_, slot) = self.load_buckets(hash).find(hash, |_| true)?;
        for line_index in 0..slot.get_prefetch_line_count() {
            prefetch_line(slot.get_address() + line_index * CACHE_LINE_BYTES);
        }
        Some(PrefetchedRow { link: get_link(slot), snapshot: self })
    }

    /// Returns the first row at `position` for which `is_match`, given its access frequency, is true.
    #[inline]
    pub fn find(
        self,
        position: Position,
        counts_access: bool,
        mut is_match: impl FnMut(Row<'a>, u8) -> bool,
    ) -> Option<Row<'a>> {
        let hash = get_table_hash(position);
        let (buckets, mut row) = (self.load_buckets(hash), None);
        let (index, slot) = buckets.find(hash, |slot| {
            // SAFETY: By the module's invariants, with a batch that was loaded under the guard.
            row = unsafe { get_link(slot).find_version(self.batch) };
            row.is_some_and(|row| {
                row.get_record().get_position() == position && is_match(row, slot.get_frequency())
            })
        })?;
        if counts_access {
            buckets.record_access(index, slot);
        }
        row
    }
}

/// The newest version of a key, which is being loaded into the CPU cache.
pub struct PrefetchedRow<'a> {
    link: Link,
    snapshot: TableSnapshot<'a>,
}

impl PrefetchedRow<'_> {
    /// Starts loading the version before it, if this one is unpublished. It reads the version.
    #[inline]
    pub fn prefetch_previous(&self) {
        // SAFETY: The slot was read under the guard of `snapshot`.
        unsafe { self.link.prefetch_previous(self.snapshot.batch) }
    }
}
