//! An open cache file: an immutable extract of sorted items, their levels, and an append log.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tierkv_format::{Key, Position, RecordRef, SegmentId};
use tierkv_runtime::yield_if_due;
use tokio::sync::OnceCell;

use super::RowLookup;
use super::device::{CHUNK_BYTES, CHUNK_PAGE_COUNT, Device, ReadClass};
use super::encoding::{
    Checksummer, FIRST_EXTRACT_PAGE, FORMAT_VERSION, FRAME_HEADER_BYTES, FileDirectory, FileHeader,
    FrameLocation, PageDecoder, PositionList, SavedLevels,
};
use super::file_levels::FileLevels;
use super::item::{ABSENT_ITEM_BYTES, Item, METADATA_HEADER_BYTES, parse_metadata};
use super::level::{AccessKind, COLD_HEAT, DEAD_HEAT, LEVELS_PER_WORD};
use super::log::{LogEntry, LogIndex, parse_frames};
use super::page_index::PageIndex;
use super::pages::Pages;
use super::read_queue::MAX_SMALL_READ_PAGE_COUNT;
use super::segment::SegmentKey;
use super::usage::Totals;
use crate::disk::{PAGE_BYTES, PageBuffer};

/// Bounds the memory that a frame or a log can make the cache allocate.
pub(super) const MAX_LOG_BYTES: usize = 256 << 20;
/// Bounds the first use of a file or a log after a restart, which takes several reads.
pub(super) const LOAD_TIMEOUT: Duration = Duration::from_millis(250);
const PAGE_SIZE: u64 = PAGE_BYTES as u64;

/// The segment to which a file belongs.
#[derive(Clone)]
pub(super) struct FileIdentity {
    pub key: SegmentKey,
    pub header_checksummer: Checksummer,
    pub totals: Arc<Totals>,
}

/// The part of a file that can hold the row of one position.
pub(super) enum RowLocation {
    Extract(Range<usize>),
    Log(LogEntry),
}

impl RowLocation {
    /// Returns the first page of the file to read, and the page count.
    #[inline]
    pub fn get_page_span(&self) -> (u64, usize) {
        match self {
            Self::Extract(pages) => (FIRST_EXTRACT_PAGE + pages.start as u64, pages.len()),
            Self::Log(LogEntry { location: FrameLocation { offset, length }, .. }) => {
                let end = (offset % PAGE_SIZE) as usize + *length as usize;
                (offset / PAGE_SIZE, end.div_ceil(PAGE_BYTES))
            }
        }
    }
}

pub(super) struct CacheFile {
    pages: Mutex<Pages>,
    checksummer: Checksummer,
    pub index: PageIndex,
    pub levels: FileLevels,
    item_count: usize,
    /// Whether the extract holds every row of the segment.
    pub is_complete: bool,
    metadata: BTreeMap<u64, FrameLocation>,
    positions: Option<FrameLocation>,
    level_slot: Option<FrameLocation>,
    log_offset: u64,
    /// Loaded by the first lookup that the extract cannot answer.
    log: OnceCell<Mutex<LogIndex>>,
}

async fn read_bytes(
    device: &Device,
    pages: Pages,
    location: FrameLocation,
    class: ReadClass,
) -> io::Result<Bytes> {
    let start = (location.offset % PAGE_SIZE) as usize;
    let end = start + MAX_LOG_BYTES.min(location.length as usize);
    let read = pages.read(device, location.offset / PAGE_SIZE, end.div_ceil(PAGE_BYTES), class);
    Ok(read.await?.get(start..end).map(Bytes::copy_from_slice).unwrap_or_default())
}

/// Returns the body of the frame at `location`, or `None` if it is damaged.
async fn read_frame(
    device: &Device,
    (pages, checksummer): (Pages, Checksummer),
    location: FrameLocation,
    class: ReadClass,
) -> io::Result<Option<Bytes>> {
    let bytes = read_bytes(device, pages, location, class).await?;
    let body = checksummer.parse_frame(location.offset, &bytes);
    if body.is_none() {
        device.record_damage();
    }
    Ok(body.map(|body| bytes.slice_ref(body)))
}

/// Applies `LOAD_TIMEOUT` to a load that a client, a flush or a compaction waits for.
pub(super) async fn limit_load<T>(
    device: &Device,
    class: ReadClass,
    load: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    match class {
        ReadClass::Maintenance => load.await,
        _ => tokio::time::timeout(LOAD_TIMEOUT, load)
            .await
            .inspect_err(|_| device.record_load_delay())?,
    }
}

impl CacheFile {
    /// Reads the header, the directory and the levels. Returns `None` if one of the first two is damaged.
    pub async fn open(
        device: &Device,
        pages: Pages,
        identity: FileIdentity,
        class: ReadClass,
    ) -> io::Result<Option<Self>> {
        let first_page = FrameLocation { offset: 0, length: PAGE_BYTES as u32 };
        let source = (pages.clone(), identity.header_checksummer);
        let header = read_frame(device, source, first_page, class).await?;
        let header = header.and_then(|bytes| FileHeader::decode(bytes).ok());
        let Some(header) = header.filter(|header| header.version == FORMAT_VERSION) else {
            return Ok(None);
        };
        let checksummer = identity.header_checksummer.with_nonce(header.nonce);
        let length = header.directory.length.saturating_add(header.level_slot_bytes);
        let location = FrameLocation { length, ..header.directory };
        let bytes = read_bytes(device, pages.clone(), location, class).await?;
        let mut frames = parse_frames(checksummer, location.offset, &bytes).map(|(_, body)| body);
        let Some(directory) = frames.next().and_then(|body| FileDirectory::decode(body).ok())
        else {
            device.record_damage();
            return Ok(None);
        };
        let levels = frames.next().and_then(|body| SavedLevels::decode(body).ok());
        Ok(Self::new(pages, identity, &header, directory, levels))
    }

    /// Returns `None` if `directory` is inconsistent.
    pub fn new(
        pages: Pages,
        identity: FileIdentity,
        header: &FileHeader,
        directory: FileDirectory,
        levels: Option<SavedLevels>,
    ) -> Option<Self> {
        let prefixes = directory.page_prefixes.as_chunks().0.iter();
        let index = PageIndex::new(
            directory.group_positions.into(),
            prefixes.map(|bytes| u16::from_le_bytes(*bytes)).collect(),
        );
        let (item_count, extract_bytes) =
            (directory.item_count as usize, index.get_page_count() * PAGE_BYTES);
        let offset = header.directory.offset + u64::from(header.directory.length);
        let level_slot = FrameLocation { offset, length: header.level_slot_bytes };
        (index.is_consistent() && item_count <= extract_bytes / ABSENT_ITEM_BYTES).then(|| Self {
            pages: pages.into(),
            checksummer: identity.header_checksummer.with_nonce(header.nonce),
            index,
            levels: FileLevels::new(
                identity.totals,
                identity.key,
                levels,
                (item_count, extract_bytes),
            ),
            item_count,
            is_complete: directory.is_complete,
            metadata: directory.metadata,
            positions: directory.positions,
            level_slot: (level_slot.length > 0).then_some(level_slot),
            log_offset: (offset + u64::from(level_slot.length)).next_multiple_of(PAGE_SIZE),
            log: OnceCell::new(),
        })
    }

    /// Records that the file was just written, so that its log needs no scan.
    pub fn with_empty_log(mut self) -> Self {
        self.log = Mutex::new(LogIndex::new(self.log_offset, self.item_count)).into();
        self
    }

    #[inline]
    pub fn get_pages(&self) -> Pages {
        self.pages.lock().clone()
    }

    /// Replaces the pages with a copy of them.
    pub fn set_pages(&self, pages: Pages) {
        let old_pages = std::mem::replace(&mut *self.pages.lock(), pages);
        drop(old_pages);
    }

    pub async fn load_log(
        &self,
        device: &Device,
        class: ReadClass,
    ) -> io::Result<&Mutex<LogIndex>> {
        if let Some(log) = self.log.get() {
            return Ok(log);
        }
        let load = || async {
            let bytes = self.read_log(device, class).await?;
            let frames = parse_frames(self.checksummer, self.log_offset, &bytes);
            let mut log = LogIndex::new(self.log_offset, self.item_count);
            log.add_frames(&self.levels, frames.map(|(location, body)| (location, body, None)));
            Ok(Mutex::new(log))
        };
        Box::pin(limit_load(device, class, self.log.get_or_try_init(load))).await
    }

    async fn read_log(&self, device: &Device, class: ReadClass) -> io::Result<Vec<u8>> {
        let (mut bytes, mut page_count) = (Vec::new(), MAX_SMALL_READ_PAGE_COUNT / 2);
        while bytes.len() + CHUNK_BYTES < MAX_LOG_BYTES {
            let first_page = (self.log_offset + bytes.len() as u64) / PAGE_SIZE;
            let chunk = self.get_pages().read(device, first_page, page_count, class).await?;
            bytes.extend_from_slice(&chunk);
            if chunk.len() < std::mem::replace(&mut page_count, CHUNK_PAGE_COUNT) * PAGE_BYTES {
                break;
            }
        }
        Ok(bytes)
    }

    /// Returns the encoded items of the log that are intact, with their levels, by position.
    pub async fn read_log_items(&self, device: &Device) -> io::Result<Vec<(Bytes, u8)>> {
        let log = self.load_log(device, ReadClass::Maintenance).await?;
        let (entries, mut items) = (Vec::from_iter(log.lock().iter_entries()), Vec::new());
        if entries.is_empty() {
            return Ok(items);
        }
        let bytes = Bytes::from(self.read_log(device, ReadClass::Maintenance).await?);
        let levels = self.levels.copy_levels();
        for entry in entries {
            let offset = entry.location.offset;
            if let Some(frame) = bytes.get((offset - self.log_offset) as usize..)
                && let Some(body) = self.checksummer.parse_frame(offset, frame)
            {
                items.push((bytes.slice_ref(body), levels.get(entry.ordinal).unwrap_or(COLD_HEAT)));
            }
            yield_if_due(entry.get_item_bytes()).await;
        }
        Ok(items)
    }

    /// Writes one frame for each of `bodies` from `offset` on, and zeros up to the end of the page.
    async fn write_frames(
        &self,
        device: &Device,
        offset: u64,
        bodies: &[Bytes],
    ) -> io::Result<Vec<FrameLocation>> {
        let (first_page, kept_length) = (offset / PAGE_SIZE, (offset % PAGE_SIZE) as usize);
        let mut bytes = Vec::new();
        if kept_length > 0 {
            bytes.extend(
                &*self.get_pages().read(device, first_page, 1, ReadClass::Maintenance).await?,
            );
            bytes.resize(kept_length, 0);
        }
        let append =
            |body: &Bytes| self.checksummer.append_frame(&mut bytes, first_page * PAGE_SIZE, body);
        let locations = bodies.iter().map(append).collect();
        self.get_pages().write_bytes(device, first_page, &bytes).await?;
        Ok(locations)
    }

    /// Appends one frame per body, and then asks `get_level` for the level of each by its index. The
    /// caller holds the segment's write lock.
    pub async fn append_frames(
        &self,
        device: &Device,
        bodies: &[Bytes],
        get_level: impl Fn(usize) -> u8,
    ) -> io::Result<()> {
        let log = self.load_log(device, ReadClass::Maintenance).await?;
        let end_offset = self.log_offset + log.lock().get_byte_count() as u64;
        let locations = self.write_frames(device, end_offset, bodies).await?;
        let frames: Vec<_> = (locations.into_iter().enumerate())
            .map(|(index, location)| (location, &bodies[index][..], Some(get_level(index))))
            .collect();
        log.lock().add_frames(&self.levels, frames.into_iter());
        Ok(())
    }

    /// Overwrites the saved levels. The caller holds the segment's write lock.
    pub async fn save_levels(&self, device: &Device) -> io::Result<()> {
        let Some(slot) = self.level_slot else { return Ok(()) };
        let mut saved = {
            let log = self.load_log(device, ReadClass::Maintenance).await?.lock();
            self.levels
                .start_save(log.iter_entries().map(|entry| (entry.ordinal, entry.get_item_bytes())))
        };
        // The last items of a long log restart cold.
        let excess_bytes =
            (FRAME_HEADER_BYTES + saved.encoded_len()).saturating_sub(slot.length as usize);
        saved
            .words
            .truncate(saved.words.len().saturating_sub(excess_bytes.div_ceil(size_of::<u64>())));
        self.write_frames(device, slot.offset, &[saved.encode_to_vec().into()]).await.map(drop)
    }

    pub fn get_segment_id(&self) -> SegmentId {
        self.checksummer.segment
    }

    /// Returns `None` if the log is not loaded, or has an absence or several items at `position`.
    #[inline]
    pub fn locate_row(&self, position: Position) -> Option<RowLocation> {
        let log = self.log.get()?.lock();
        let mut entries = log.find_entries(position);
        match (entries.next(), entries.next()) {
            (None, _) => Some(RowLocation::Extract(self.index.find_pages(position, position))),
            (Some(entry), None) if !entry.is_absence() => Some(RowLocation::Log(entry)),
            _ => None,
        }
    }

    /// Returns whether the log is loaded and has no item at `position`.
    #[inline]
    fn is_outside_log(&self, position: Position) -> bool {
        self.log.get().is_some_and(|log| log.lock().find_entries(position).next().is_none())
    }

    #[inline]
    pub async fn find_row(
        &self,
        device: &Device,
        key: Key<'_>,
        access: AccessKind,
    ) -> io::Result<RowLookup> {
        let pages = self.index.find_pages(key.position, key.position);
        if self.is_outside_log(key.position) {
            return self.find_in_extract(device, key, access, pages).await;
        }
        Box::pin(self.find_in_log_or_extract(device, key, access, pages)).await
    }

    async fn find_in_log_or_extract(
        &self,
        device: &Device,
        key: Key<'_>,
        access: AccessKind,
        pages: Range<usize>,
    ) -> io::Result<RowLookup> {
        let Some(log) = self.log.get() else {
            let answer = self.find_in_extract(device, key, access, pages).await?;
            let RowLookup::Miss = answer else { return Ok(answer) };
            let log = self.load_log(device, ReadClass::Lookup).await?;
            return self.find_in_log(device, log, key, access).await;
        };
        match self.find_in_log(device, log, key, access).await? {
            RowLookup::Miss => self.find_in_extract(device, key, access, pages).await,
            answer => Ok(answer),
        }
    }

    #[inline]
    async fn find_in_extract(
        &self,
        device: &Device,
        key: Key<'_>,
        access: AccessKind,
        pages: Range<usize>,
    ) -> io::Result<RowLookup> {
        let bytes = self.read_extract(device, pages.clone(), ReadClass::Lookup).await?;
        let bytes = bytes.as_deref().unwrap_or_default();
        Ok(self.find_in_pages(device, key, access, (pages, bytes), |record| record.to_record()))
    }

    /// Looks `key` up in the `bytes` that were read from `pages` of the extract, and passes its row to
    /// `convert_row`.
    #[inline]
    pub fn find_in_pages<T>(
        &self,
        device: &Device,
        key: Key<'_>,
        access: AccessKind,
        (pages, bytes): (Range<usize>, &[u8]),
        mut convert_row: impl FnMut(RecordRef<'_>) -> T,
    ) -> RowLookup<T> {
        let mut answer = None;
        let visit = |ordinal, item: Item<'_>| {
            if let Some(found) = item.borrow_answer(key) {
                self.levels.record_access(
                    device,
                    (ordinal, item.get_encoded_length()),
                    access,
                    found,
                );
                answer = Some(found.map_row(&mut convert_row));
            }
        };
        let is_absent = self.decode_items(device, pages, bytes, visit) && self.is_complete;
        answer.unwrap_or(if is_absent { RowLookup::Absent } else { RowLookup::Miss })
    }

    async fn find_in_log(
        &self,
        device: &Device,
        log: &Mutex<LogIndex>,
        key: Key<'_>,
        access: AccessKind,
    ) -> io::Result<RowLookup> {
        let entries = Vec::from_iter(log.lock().find_entries(key.position));
        for entry in entries {
            let frame = match entry.is_absence() {
                true => Bytes::new(),
                false => {
                    read_bytes(device, self.get_pages(), entry.location, ReadClass::Lookup).await?
                }
            };
            match self.find_in_frame(device, key, access, (entry, &frame), |row| row.to_record()) {
                RowLookup::Miss => {}
                answer => return Ok(answer),
            }
        }
        Ok(RowLookup::Miss)
    }

    /// Like [`Self::find_in_pages`], for the bytes that start at `entry` of the log. An absence needs none.
    #[inline]
    pub fn find_in_frame<T>(
        &self,
        device: &Device,
        key: Key<'_>,
        access: AccessKind,
        (entry, bytes): (LogEntry, &[u8]),
        convert_row: impl FnOnce(RecordRef<'_>) -> T,
    ) -> RowLookup<T> {
        let answer = if entry.is_absence() {
            Some(RowLookup::Absent)
        } else if let Some(body) = self.checksummer.parse_frame(entry.location.offset, bytes) {
            Item::parse(body).and_then(|(item, _)| item.borrow_answer(key))
        } else {
            device.record_damage();
            self.levels.update_level(entry.ordinal, entry.get_item_bytes(), |_| DEAD_HEAT);
            self.log.get().expect("entry is from the log").lock().remove_entry(entry);
            None
        };
        let Some(answer) = answer else { return RowLookup::Miss };
        self.levels.record_access(device, (entry.ordinal, entry.get_item_bytes()), access, answer);
        answer.map_row(convert_row)
    }

    /// Reads `pages` of the extract at once, and passes each whole item and its ordinal to `visit`.
    /// Returns whether all pages were intact.
    #[inline]
    pub async fn read_items(
        &self,
        device: &Device,
        pages: Range<usize>,
        class: ReadClass,
        visit: impl FnMut(usize, Item<'_>),
    ) -> io::Result<bool> {
        let bytes = self.read_extract(device, pages.clone(), class).await?;
        Ok(self.decode_items(device, pages, bytes.as_deref().unwrap_or_default(), visit))
    }

    /// Returns `None` if `pages` is empty.
    #[inline]
    async fn read_extract(
        &self,
        device: &Device,
        pages: Range<usize>,
        class: ReadClass,
    ) -> io::Result<Option<PageBuffer>> {
        if pages.is_empty() {
            return Ok(None);
        }
        let first_page = FIRST_EXTRACT_PAGE + pages.start as u64;
        self.get_pages().read(device, first_page, pages.len(), class).await.map(Some)
    }

    /// Does the work of [`Self::read_items`] on the `bytes` of `pages`.
    #[inline]
    fn decode_items(
        &self,
        device: &Device,
        pages: Range<usize>,
        bytes: &[u8],
        mut visit: impl FnMut(usize, Item<'_>),
    ) -> bool {
        let first_page = FIRST_EXTRACT_PAGE + pages.start as u64;
        let (mut decoder, mut is_intact) = (self.create_decoder(), true);
        for index in 0..pages.len() {
            let page = bytes.get(index * PAGE_BYTES..(index + 1) * PAGE_BYTES);
            let is_last = index + 1 == pages.len();
            is_intact &= decoder.decode_page(first_page + index as u64, page, is_last, &mut visit);
        }
        if !is_intact {
            device.record_damage();
        }
        is_intact
    }

    pub fn create_decoder(&self) -> PageDecoder {
        PageDecoder::new(self.checksummer)
    }

    /// Like [`Self::read_items`], for any number of pages. `decoder` may continue from earlier ones.
    pub async fn scan_items(
        &self,
        device: &Device,
        decoder: &mut PageDecoder,
        pages: Range<usize>,
        mut visit: impl FnMut(usize, Item<'_>),
    ) -> io::Result<bool> {
        let mut is_intact = true;
        for chunk in split_into_chunks(pages) {
            let first_page = FIRST_EXTRACT_PAGE + chunk.start as u64;
            let read =
                self.get_pages().read(device, first_page, chunk.len(), ReadClass::Maintenance);
            let bytes = read.await?;
            for index in 0..chunk.len() {
                let page = bytes.get(index * PAGE_BYTES..(index + 1) * PAGE_BYTES);
                is_intact &=
                    decoder.decode_page(first_page + index as u64, page, false, &mut visit);
                yield_if_due(PAGE_BYTES).await;
            }
        }
        if !is_intact {
            device.record_damage();
        }
        Ok(is_intact)
    }

    pub fn get_position_list_bytes(&self) -> Option<usize> {
        self.positions.map(|location| location.length as usize)
    }

    /// Returns `None` if the list is missing or damaged.
    pub async fn read_position_list(&self, device: &Device) -> io::Result<Option<PositionList>> {
        let Some(location) = self.positions else { return Ok(None) };
        let frame = self.read_frame(device, location, ReadClass::Background).await?;
        Ok(frame.and_then(|bytes| PositionList::decode(bytes).ok()))
    }

    async fn read_frame(
        &self,
        device: &Device,
        location: FrameLocation,
        class: ReadClass,
    ) -> io::Result<Option<Bytes>> {
        read_frame(device, (self.get_pages(), self.checksummer), location, class).await
    }

    /// Returns the encoded metadata block of `offset`.
    pub async fn find_metadata(
        &self,
        device: &Device,
        offset: u64,
        class: ReadClass,
    ) -> io::Result<Option<Bytes>> {
        let read_body = async |location: Option<FrameLocation>| {
            let Some(location) = location else { return io::Result::Ok(None) };
            let body = self.read_frame(device, location, class).await?;
            Ok(body.filter(|body| parse_metadata(body).is_some_and(|(stored, _)| stored == offset)))
        };
        if let Some(body) = read_body(self.metadata.get(&offset).copied()).await? {
            return Ok(Some(body));
        }
        let location = self.load_log(device, class).await?.lock().metadata.get(&offset).copied();
        read_body(location).await
    }

    /// Returns `range` of the metadata block of `offset`, without verifying it. A copy in the log comes
    /// first, because it may replace a damaged one.
    pub async fn read_metadata_range(
        &self,
        device: &Device,
        offset: u64,
        range: Range<usize>,
    ) -> io::Result<Option<Bytes>> {
        let log = self.load_log(device, ReadClass::Lookup).await?;
        let frame = log.lock().metadata.get(&offset).or(self.metadata.get(&offset)).copied();
        let header_bytes = FRAME_HEADER_BYTES + METADATA_HEADER_BYTES;
        let Some(frame) = frame.filter(|frame| header_bytes + range.end <= frame.length as usize)
        else {
            return Ok(None);
        };
        let offset = frame.offset.saturating_add((header_bytes + range.start) as u64);
        let location = FrameLocation { offset, length: range.len() as u32 };
        let bytes = read_bytes(device, self.get_pages(), location, ReadClass::Lookup).await?;
        Ok((bytes.len() == range.len()).then_some(bytes))
    }

    /// Returns the offsets of the metadata blocks, including those of a loaded log.
    pub fn list_metadata_offsets(&self) -> Vec<u64> {
        let mut offsets: Vec<_> = self.metadata.keys().copied().collect();
        if let Some(log) = self.log.get() {
            offsets.extend(log.lock().metadata.keys());
        }
        offsets.sort_unstable();
        offsets.dedup();
        offsets
    }

    /// Applies `read` to the log's index, or returns 0 if it is not loaded.
    pub fn measure_log(&self, read: impl FnOnce(&LogIndex) -> usize) -> usize {
        self.log.get().map_or(0, |log| read(&log.lock()))
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
            && self.metadata.is_empty()
            && self.measure_log(LogIndex::get_byte_count) == 0
    }

    pub fn get_extract_bytes(&self) -> usize {
        self.index.get_page_count() * PAGE_BYTES
    }

    pub fn get_file_bytes(&self) -> usize {
        self.log_offset as usize
            + self.measure_log(LogIndex::get_byte_count).next_multiple_of(PAGE_BYTES)
    }

    pub fn get_log_entry_count(&self) -> usize {
        self.measure_log(|log| log.iter_entries().len())
    }

    pub fn get_heap_bytes(&self) -> usize {
        let metadata_count = self.metadata.len() + self.measure_log(|log| log.metadata.len());
        size_of::<Self>()
            + self.index.get_heap_bytes()
            + self.item_count.div_ceil(LEVELS_PER_WORD) * size_of::<u64>()
            + self.measure_log(LogIndex::get_heap_bytes)
            // A B-tree is about half full.
            + 2 * metadata_count * size_of::<(u64, FrameLocation)>()
    }
}

pub(super) fn split_into_chunks(pages: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let end = pages.end;
    pages.step_by(CHUNK_PAGE_COUNT).map(move |start| start..end.min(start + CHUNK_PAGE_COUNT))
}
