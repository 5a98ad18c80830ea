//! The cached data of one segment: its file, and the inserts that are not written yet.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_format::{Key, NamespaceId, Position, SegmentId};
use tierkv_runtime::Reservation;
use tokio::sync::MutexGuard;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::RowLookup;
use super::device::{Device, ReadClass};
use super::encoding::Checksummer;
use super::file::{CacheFile, FileIdentity, limit_load};
use super::item::{ABSENT_ITEM_BYTES, Item};
use super::level::{AccessKind, COLD_HEAT, LevelSet};
use super::pages::Pages;
use super::usage::{Charge, Totals};
use crate::disk::ignore_not_found;

pub(crate) const FILE_SUFFIX: &str = ".rows";
pub(super) const TEMPORARY_SUFFIX: &str = ".rows-new";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentKey {
    pub namespace: NamespaceId,
    pub id: SegmentId,
}

impl SegmentKey {
    /// `origin` identifies the cluster and its store.
    pub fn get_file_name(self, origin: u64, suffix: &str) -> String {
        format!("{origin:016x}_{:05}_{}{suffix}", self.namespace, self.id)
    }

    pub fn parse_file_name(origin: u64, name: &str) -> Option<Self> {
        let mut parts = name.strip_suffix(FILE_SUFFIX)?.split('_').skip(1);
        let namespace = parts.next()?.parse().ok()?;
        let key = Self { namespace, id: SegmentId::parse_object_key(parts.next()?)? };
        (key.get_file_name(origin, FILE_SUFFIX) == name).then_some(key)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PendingKey {
    Item(Position),
    Metadata(u64),
}

#[derive(Clone)]
enum FileState {
    /// An earlier process may have left a file.
    Unopened,
    Open(Arc<CacheFile>),
    Missing,
}

/// A frame body that waits for the appender.
struct PendingInsert {
    body: Bytes,
    level: u8,
    _memory: Reservation,
}

impl PendingInsert {
    fn get_row_position(&self, key: PendingKey) -> Option<Position> {
        match key {
            PendingKey::Item(position) if self.body.len() > ABSENT_ITEM_BYTES => Some(position),
            _ => None,
        }
    }
}

struct State {
    file: FileState,
    charge: Charge,
    pending: BTreeMap<PendingKey, PendingInsert>,
    /// The segment is new, and its file is being built or is only in RAM.
    is_unwritten: bool,
    is_retired: bool,
    is_removed: bool,
    /// It is removed, and its file has no name any more.
    is_unlinked: bool,
}

pub(super) struct Segment {
    pub key: SegmentKey,
    origin: u64,
    totals: Arc<Totals>,
    state: Mutex<State>,
    /// Lets only one task open the file.
    open_lock: tokio::sync::Mutex<()>,
    /// Held while the file is appended to, rewritten or deleted.
    write_lock: tokio::sync::Mutex<()>,
    /// Keeps a rewrite, which copies the levels, from losing a mark. Taken after `write_lock`.
    levels_lock: tokio::sync::Mutex<()>,
}

/// Proof that the caller holds a segment's write lock.
pub(super) type WriteGuard<'a> = MutexGuard<'a, ()>;

/// Keeps all other writers from a new segment. A file that is still in RAM on drop is discarded.
pub(super) struct UnwrittenGuard(Arc<Segment>);

impl UnwrittenGuard {
    /// Returns `None` if the segment already has a file.
    pub fn new(segment: Arc<Segment>) -> Option<Self> {
        let _write_guard = segment.write_lock.try_lock().ok()?;
        let mut state = segment.state.lock();
        (!state.is_unwritten && state.charge.file_bytes == 0).then(|| {
            (state.is_unwritten, state.file) = (true, FileState::Missing);
            Self(segment.clone())
        })
    }

    pub fn get_segment(&self) -> &Arc<Segment> {
        &self.0
    }

    /// Makes `file`, whose pages are in RAM, visible to lookups.
    pub fn install_file(&self, file: Arc<CacheFile>) {
        let mut state = self.0.state.lock();
        if !state.is_removed {
            self.0.set_file(&mut state, FileState::Open(file), 0);
        }
    }
}

impl Drop for UnwrittenGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_unwritten = false;
        if state.charge.file_bytes == 0 {
            self.0.set_file(&mut state, FileState::Missing, 0);
        }
    }
}

impl Segment {
    pub fn new(origin: u64, key: SegmentKey, totals: Arc<Totals>, may_have_file: bool) -> Self {
        let state = Mutex::new(State {
            file: if may_have_file { FileState::Unopened } else { FileState::Missing },
            charge: Charge::default(),
            pending: BTreeMap::new(),
            is_unwritten: false,
            is_retired: false,
            is_removed: false,
            is_unlinked: false,
        });
        let (open_lock, write_lock, levels_lock) = Default::default();
        Self { key, origin, totals, state, open_lock, write_lock, levels_lock }
    }

    pub fn get_file_name(&self, suffix: &str) -> String {
        self.key.get_file_name(self.origin, suffix)
    }

    pub fn get_identity(&self) -> FileIdentity {
        let salt = xxh3_64_with_seed(&self.key.namespace.to_le_bytes(), self.origin);
        let header_checksummer = Checksummer { segment: self.key.id, salt };
        FileIdentity { key: self.key, header_checksummer, totals: self.totals.clone() }
    }

    /// Sets the file and its size on the disk, and updates the totals.
    fn set_file(&self, state: &mut State, file: FileState, file_bytes: usize) {
        let is_counted = file_bytes > 0 && !state.is_retired;
        let mut charge = Charge { file_bytes, is_retired: state.is_retired, ..Charge::default() };
        if let FileState::Open(file) = &file {
            file.levels.set_counted(is_counted);
            charge.index_bytes = size_of::<Self>() + file.get_heap_bytes();
            charge.log_entry_count = if is_counted { file.get_log_entry_count() } else { 0 };
        }
        if let FileState::Open(old_file) = &state.file
            && !matches!(&file, FileState::Open(file) if Arc::ptr_eq(file, old_file))
        {
            old_file.levels.set_counted(false);
        }
        self.totals.replace_charge(self.key.namespace, state.charge, charge);
        (state.file, state.charge) = (file, charge);
    }

    /// Records the size of the file of an earlier process.
    pub fn set_listed_bytes(&self, file_bytes: usize) {
        let state = &mut *self.state.lock();
        self.set_file(state, state.file.clone(), file_bytes);
    }

    /// Updates the totals after the log of the file was loaded or has grown.
    pub fn update_charge(&self) {
        let state = &mut *self.state.lock();
        if let FileState::Open(file) = &state.file
            && state.charge.file_bytes > 0
        {
            let file_bytes = state.charge.file_bytes.max(file.get_file_bytes());
            self.set_file(state, state.file.clone(), file_bytes);
        }
    }

    /// Returns the size of the file, on the disk or in RAM.
    pub fn get_file_bytes(&self) -> usize {
        let disk_bytes = self.state.lock().charge.file_bytes;
        disk_bytes.max(self.get_file().map_or(0, |file| file.get_file_bytes()))
    }

    /// Returns the size of the file if eviction may rewrite it, and otherwise 0.
    pub fn get_evictable_bytes(&self) -> usize {
        let state = self.state.lock();
        if state.is_retired { 0 } else { state.charge.file_bytes }
    }

    pub fn count_level_bytes(&self, levels: LevelSet) -> usize {
        self.get_file().map_or(0, |file| file.levels.count_bytes(levels))
    }

    /// Returns the file if it is already open.
    pub fn get_file(&self) -> Option<Arc<CacheFile>> {
        match &self.state.lock().file {
            FileState::Open(file) => Some(file.clone()),
            _ => None,
        }
    }

    /// Returns the file if it is open, and no insert is pending at `position`.
    #[inline]
    pub fn get_file_for(&self, position: Position) -> Option<Arc<CacheFile>> {
        let state = self.state.lock();
        let FileState::Open(file) = &state.file else { return None };
        crate::prefetch_value(&**file);
        (!state.pending.contains_key(&PendingKey::Item(position))).then(|| file.clone())
    }

    /// Returns the file, and opens it on first use.
    #[inline]
    pub async fn load_file(
        &self,
        device: &Device,
        class: ReadClass,
    ) -> io::Result<Option<Arc<CacheFile>>> {
        let file = self.state.lock().file.clone();
        match file {
            FileState::Open(file) => Ok(Some(file)),
            FileState::Missing => Ok(None),
            FileState::Unopened => {
                Box::pin(limit_load(device, class, self.open_file(device, class))).await
            }
        }
    }

    async fn open_file(
        &self,
        device: &Device,
        class: ReadClass,
    ) -> io::Result<Option<Arc<CacheFile>>> {
        let _open_guard = self.open_lock.lock().await;
        let is_unopened = || matches!(self.state.lock().file, FileState::Unopened);
        if is_unopened() {
            let name = self.get_file_name(FILE_SUFFIX);
            let open =
                async { ignore_not_found(device.get_disk().open_file(&name).await.map(Some)) };
            let file = match device.run(open).await? {
                Some(handle) => {
                    CacheFile::open(device, Pages::Disk(handle), self.get_identity(), class).await?
                }
                None => None,
            };
            let state = &mut *self.state.lock();
            if matches!(state.file, FileState::Unopened) {
                // A damaged file keeps its space until it is replaced or deleted.
                let file = file.map_or(FileState::Missing, |file| FileState::Open(file.into()));
                self.set_file(state, file, state.charge.file_bytes);
            }
        }
        Ok(self.get_file())
    }

    /// Returns false while an [`UnwrittenGuard`] exists.
    pub fn is_written(&self) -> bool {
        !self.state.lock().is_unwritten
    }

    /// Returns `None` if the segment was removed, and must never be written again.
    pub async fn lock_for_write(&self) -> Option<WriteGuard<'_>> {
        let guard = self.write_lock.lock().await;
        (!self.state.lock().is_removed).then_some(guard)
    }

    pub async fn lock_levels(&self) -> MutexGuard<'_, ()> {
        self.levels_lock.lock().await
    }

    pub fn install_file(&self, _: &WriteGuard<'_>, file: Arc<CacheFile>) {
        let file_bytes = file.get_file_bytes();
        self.set_file(&mut self.state.lock(), FileState::Open(file), file_bytes);
    }

    /// Records a new file of `file_bytes`, which its next use opens.
    pub fn close_file(&self, _: &WriteGuard<'_>, file_bytes: usize) {
        self.set_file(&mut self.state.lock(), FileState::Unopened, file_bytes);
    }

    pub async fn delete_file(&self, _: &WriteGuard<'_>, device: &Device) -> io::Result<()> {
        {
            let state = &mut *self.state.lock();
            self.set_file(state, FileState::Missing, state.charge.file_bytes);
        }
        // In this order, the rename of a cancelled rewrite cannot leave a file behind.
        for suffix in [TEMPORARY_SUFFIX, FILE_SUFFIX] {
            device.run(device.get_disk().remove_file(&self.get_file_name(suffix))).await?;
        }
        self.set_file(&mut self.state.lock(), FileState::Missing, 0);
        Ok(())
    }

    /// Takes the file out of the totals that eviction uses. Lookups still find it.
    pub fn retire(&self) {
        let state = &mut *self.state.lock();
        state.is_retired = true;
        self.set_file(state, state.file.clone(), state.charge.file_bytes);
    }

    /// Refuses all later inserts, waits for a write in progress, and deletes the file.
    pub async fn remove(&self, device: &Device) -> io::Result<()> {
        self.retire();
        {
            let mut state = self.state.lock();
            state.is_removed = true;
            state.pending.clear();
            if state.is_unlinked {
                return Ok(());
            }
        }
        self.delete_file(&self.write_lock.lock().await, device).await?;
        self.state.lock().is_unlinked = true;
        Ok(())
    }

    pub fn is_removed(&self) -> bool {
        self.state.lock().is_removed
    }

    pub fn add_pending(&self, key: PendingKey, body: Bytes, level: u8, memory: Reservation) {
        let mut state = self.state.lock();
        if !state.is_removed {
            let level = state.pending.get(&key).map_or(level, |earlier| level.max(earlier.level));
            state.pending.insert(key, PendingInsert { body, level, _memory: memory });
        }
    }

    pub fn list_pending(&self) -> Vec<(PendingKey, Bytes)> {
        self.state.lock().pending.iter().map(|(key, insert)| (*key, insert.body.clone())).collect()
    }

    pub fn sum_pending_bytes(&self) -> usize {
        self.state.lock().pending.values().map(|insert| insert.body.len()).sum()
    }

    /// Returns the keys and the bodies of the pending metadata blocks.
    pub fn list_pending_metadata(&self) -> (Vec<PendingKey>, Vec<Bytes>) {
        let state = self.state.lock();
        let inserts = state.pending.range(PendingKey::Metadata(0)..);
        inserts.map(|(key, insert)| (*key, insert.body.clone())).unzip()
    }

    pub fn get_pending_level(&self, key: PendingKey) -> u8 {
        self.state.lock().pending.get(&key).map_or(COLD_HEAT, |insert| insert.level)
    }

    /// Returns the position and the level of each pending row, in order.
    pub fn list_pending_levels(&self) -> Vec<(Position, u8)> {
        let state = self.state.lock();
        let inserts = state.pending.iter();
        inserts
            .filter_map(|(key, insert)| Some((insert.get_row_position(*key)?, insert.level)))
            .collect()
    }

    /// Applies `update` to the pending rows at the sorted `positions`, with their indexes.
    pub fn update_pending_levels(
        &self,
        positions: &[Position],
        mut update: impl FnMut(usize, u8) -> u8,
    ) {
        for (key, insert) in &mut self.state.lock().pending {
            if let Some(position) = insert.get_row_position(*key)
                && let Ok(index) = positions.binary_search(&position)
            {
                insert.level = update(index, insert.level);
            }
        }
    }

    pub fn remove_pending(&self, keys: impl IntoIterator<Item = PendingKey>) {
        let mut state = self.state.lock();
        keys.into_iter().for_each(|key| drop(state.pending.remove(&key)));
    }

    #[inline]
    pub fn find_pending_row(&self, key: Key<'_>, access: AccessKind) -> Option<RowLookup> {
        let mut state = self.state.lock();
        let insert = state.pending.get_mut(&PendingKey::Item(key.position))?;
        let answer = Item::parse(&insert.body)?.0.answer_lookup(key)?;
        insert.level = access.raise_level(insert.level);
        Some(answer)
    }

    /// Returns the encoded metadata block of `offset`.
    pub fn find_pending_metadata(&self, offset: u64) -> Option<Bytes> {
        Some(self.state.lock().pending.get(&PendingKey::Metadata(offset))?.body.clone())
    }
}
