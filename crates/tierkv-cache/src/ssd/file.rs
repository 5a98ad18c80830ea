//! An open cache file: an immutable extract of sorted items, followed by an append log.
//!
//! Methods without a timeout of their own run inside `Device::run` or `Device::run_lookup`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tierkv_format::{Key, Position};
use tokio::sync::OnceCell;

use super::RowLookup;
use super::counters::{COUNTERS_PER_WORD, Counters};
use super::device::Device;
use super::encoding::{
    Checksummer, FIRST_EXTRACT_PAGE, FORMAT_VERSION, FileDirectory, FileHeader, FrameLocation,
    PageDecoder, PositionList,
};
use super::item::{Item, parse_metadata};
use super::log::{LogIndex, parse_frames};
use super::page_index::PageIndex;
use crate::disk::{DiskFile, PAGE_BYTES, PageBuffer};

/// The size of sequential reads and writes: short enough not to delay lookups behind them.
pub(super) const CHUNK_PAGE_COUNT: usize = 64;
/// Bounds the memory that a frame or a log can make the cache allocate.
pub(super) const MAX_LOG_BYTES: usize = 256 << 20;
const PAGE_SIZE: u64 = PAGE_BYTES as u64;

pub(super) struct CacheFile {
    handle: Arc<dyn DiskFile>,
    checksummer: Checksummer,
    pub index: PageIndex,
    pub counters: Counters,
    /// Whether the extract holds every row of the segment.
    pub is_complete: bool,
    metadata: BTreeMap<u64, FrameLocation>,
    positions: Option<FrameLocation>,
    log_offset: u64,
    /// Loaded by the first lookup that the extract cannot answer.
    log: OnceCell<Mutex<LogIndex>>,
}

/// Returns the body of the frame at `location`, or `None` if it is damaged.
async fn read_frame(
    device: &Device,
    handle: &dyn DiskFile,
    checksummer: Checksummer,
    location: FrameLocation,
) -> io::Result<Option<Bytes>> {
    let start = (location.offset % PAGE_SIZE) as usize;
    let page_count = (start + MAX_LOG_BYTES.min(location.length as usize)).div_ceil(PAGE_BYTES);
    let pages = device.read_pages(handle, location.offset / PAGE_SIZE, page_count).await?;
    let body = pages.get(start..).and_then(|bytes| checksummer.parse_frame(location.offset, bytes));
    if body.is_none() {
        device.record_damage();
    }
    Ok(body.map(Bytes::copy_from_slice))
}

impl CacheFile {
    /// Reads the header and the directory. Returns `None` if either is damaged.
    pub async fn open(
        device: &Device,
        handle: Arc<dyn DiskFile>,
        checksummer: Checksummer,
    ) -> io::Result<Option<Self>> {
        let first_page = FrameLocation { offset: 0, length: PAGE_BYTES as u32 };
        let header = read_frame(device, &*handle, checksummer, first_page).await?;
        let header = header.and_then(|bytes| FileHeader::decode(bytes).ok());
        let Some(header) = header.filter(|header| header.version == FORMAT_VERSION) else {
            return Ok(None);
        };
        let checksummer = checksummer.with_nonce(header.nonce);
        let directory = read_frame(device, &*handle, checksummer, header.directory).await?;
        let directory = directory.and_then(|bytes| FileDirectory::decode(bytes).ok());
        Ok(directory.and_then(|directory| Self::new(handle, checksummer, &header, directory)))
    }

    /// Returns `None` if `directory` is inconsistent.
    pub fn new(
        handle: Arc<dyn DiskFile>,
        checksummer: Checksummer,
        header: &FileHeader,
        directory: FileDirectory,
    ) -> Option<Self> {
        let prefixes = directory.page_prefixes.as_chunks().0.iter();
        let index = PageIndex::new(
            directory.group_positions.into(),
            prefixes.map(|bytes| u16::from_le_bytes(*bytes)).collect(),
        );
        let item_count = directory.item_count as usize;
        let directory_end = header.directory.offset + u64::from(header.directory.length);
        let is_consistent = index.is_consistent()
            && directory.counter_words.len() == item_count.div_ceil(COUNTERS_PER_WORD);
        is_consistent.then(|| Self {
            handle,
            checksummer,
            index,
            counters: Counters::new(&directory.counter_words, item_count),
            is_complete: directory.is_complete,
            metadata: directory.metadata,
            positions: directory.positions,
            log_offset: directory_end.next_multiple_of(PAGE_SIZE),
            log: OnceCell::new(),
        })
    }

    /// Records that the file was just written, so that its log needs no scan.
    pub fn with_empty_log(mut self) -> Self {
        self.log = Mutex::new(LogIndex::new(self.log_offset)).into();
        self
    }

    pub fn set_handle(&mut self, handle: Arc<dyn DiskFile>) {
        self.handle = handle;
    }

    pub fn get_loaded_log(&self) -> Option<&Mutex<LogIndex>> {
        self.log.get()
    }

    pub async fn load_log(&self, device: &Device) -> io::Result<&Mutex<LogIndex>> {
        let load = || async {
            let bytes = self.read_log(device).await?;
            let mut log = LogIndex::new(self.log_offset);
            log.add_frames(parse_frames(self.checksummer, self.log_offset, &bytes));
            Ok(Mutex::new(log))
        };
        self.log.get_or_try_init(load).await
    }

    async fn read_log(&self, device: &Device) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while bytes.len() < MAX_LOG_BYTES {
            let first_page = (self.log_offset + bytes.len() as u64) / PAGE_SIZE;
            let chunk = device.read_pages(&*self.handle, first_page, CHUNK_PAGE_COUNT).await?;
            bytes.extend_from_slice(&chunk);
            if chunk.len() < CHUNK_PAGE_COUNT * PAGE_BYTES {
                break;
            }
        }
        Ok(bytes)
    }

    /// Returns the encoded items of the log that are intact, with their counters, by position.
    pub async fn read_log_items(&self, device: &Device) -> io::Result<Vec<(Bytes, u8)>> {
        let log = self.load_log(device).await?;
        if log.lock().get_entries().is_empty() {
            return Ok(Vec::new());
        }
        let bytes = Bytes::from(self.read_log(device).await?);
        let log = log.lock();
        let items = log.get_entries().iter().filter_map(|entry| {
            let offset = log.get_location(*entry).offset;
            let frame = bytes.get((offset - self.log_offset) as usize..)?;
            let body = self.checksummer.parse_frame(offset, frame)?;
            Some((bytes.slice_ref(body), entry.get_counter()))
        });
        Ok(items.collect())
    }

    /// Appends one frame per body. The caller holds the segment's write lock.
    pub async fn append_frames(&self, device: &Device, bodies: &[Bytes]) -> io::Result<()> {
        let log = device.run(self.load_log(device)).await?;
        let end_offset = log.lock().end_offset;
        let (first_page, kept_length) = (end_offset / PAGE_SIZE, (end_offset % PAGE_SIZE) as usize);
        let mut bytes = Vec::new();
        if kept_length > 0 {
            bytes.extend(&*device.run(device.read_pages(&*self.handle, first_page, 1)).await?);
            bytes.resize(kept_length, 0);
        }
        let page_offset = first_page * PAGE_SIZE;
        let frames: Vec<_> = (bodies.iter())
            .map(|body| (self.checksummer.append_frame(&mut bytes, page_offset, body), &body[..]))
            .collect();
        device.write_pages(&*self.handle, first_page, PageBuffer::from_padded(&bytes)).await?;
        log.lock().add_frames(frames.into_iter());
        Ok(())
    }

    pub async fn find_row(&self, device: &Device, key: Key<'_>) -> io::Result<RowLookup> {
        let loaded_log = self.get_loaded_log();
        if let Some(log) = loaded_log
            && let Some(answer) = self.find_in_log(device, log, key).await?
        {
            return Ok(answer);
        }
        let mut answer = self.find_in_extract(device, key).await?;
        if answer.is_none() && loaded_log.is_none() {
            let log = Box::pin(self.load_log(device)).await?;
            answer = self.find_in_log(device, log, key).await?;
        }
        Ok(answer.unwrap_or(RowLookup::Miss))
    }

    async fn find_in_extract(
        &self,
        device: &Device,
        key: Key<'_>,
    ) -> io::Result<Option<RowLookup>> {
        let mut answer = None;
        let mut decoder = self.create_decoder();
        let pages = self.index.find_pages(key.position, key.position);
        let visit = |ordinal, item: Item<'_>| {
            if let Some(found) = item.answer_lookup(key) {
                self.counters.increment(ordinal);
                answer = Some(found);
            }
        };
        let is_intact = self.read_items(device, &mut decoder, pages, true, visit).await?;
        Ok(answer.or((is_intact && self.is_complete).then_some(RowLookup::Absent)))
    }

    async fn find_in_log(
        &self,
        device: &Device,
        log: &Mutex<LogIndex>,
        key: Key<'_>,
    ) -> io::Result<Option<RowLookup>> {
        for match_index in 0.. {
            let Some(entry) = log.lock().access_entry(key.position, match_index) else { break };
            if entry.is_absence() {
                return Ok(Some(RowLookup::Absent));
            }
            let location = log.lock().get_location(entry);
            let Some(body) = self.read_frame(device, location).await? else {
                log.lock().remove_entry(entry);
                continue;
            };
            if let Some(answer) = Item::parse(&body).and_then(|(item, _)| item.answer_lookup(key)) {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    }

    /// Sets the counter of the row with `key` to zero, and returns its old value.
    pub async fn take_counter(&self, device: &Device, key: Key<'_>) -> io::Result<Option<u8>> {
        let mut counter = self.load_log(device).await?.lock().take_counter(key.position);
        if counter.is_none() {
            let pages = self.index.find_pages(key.position, key.position);
            let visit = |ordinal, item: Item<'_>| {
                if item.get_key() == key {
                    counter = Some(self.counters.take(ordinal));
                }
            };
            self.read_items(device, &mut self.create_decoder(), pages, true, visit).await?;
        }
        Ok(counter)
    }

    pub fn create_decoder(&self) -> PageDecoder {
        PageDecoder::new(self.checksummer)
    }

    /// Reads `pages` of the extract at once, and passes each whole item and its ordinal to `visit`.
    /// `is_last` says that `decoder` is not used again. Returns whether all pages were intact.
    pub async fn read_items(
        &self,
        device: &Device,
        decoder: &mut PageDecoder,
        pages: Range<usize>,
        is_last: bool,
        mut visit: impl FnMut(usize, Item<'_>),
    ) -> io::Result<bool> {
        if pages.is_empty() {
            return Ok(true);
        }
        let first_page = FIRST_EXTRACT_PAGE + pages.start as u64;
        let bytes = device.read_pages(&*self.handle, first_page, pages.len()).await?;
        let mut is_intact = true;
        for index in 0..pages.len() {
            let page = bytes.get(index * PAGE_BYTES..(index + 1) * PAGE_BYTES);
            let is_last = is_last && index + 1 == pages.len();
            is_intact &= decoder.decode_page(first_page + index as u64, page, is_last, &mut visit);
        }
        if !is_intact {
            device.record_damage();
        }
        Ok(is_intact)
    }

    /// Like [`Self::read_items`], in chunks that each have a timeout.
    pub async fn scan_items(
        &self,
        device: &Device,
        pages: Range<usize>,
        mut visit: impl FnMut(usize, Item<'_>),
    ) -> io::Result<bool> {
        let (mut decoder, mut is_intact) = (self.create_decoder(), true);
        for chunk in split_into_chunks(pages) {
            let read = self.read_items(device, &mut decoder, chunk, false, &mut visit);
            is_intact &= device.run(read).await?;
        }
        Ok(is_intact)
    }

    /// Passes the position and the counter of each row to `visit`. It reads the rows themselves only
    /// if the file has no intact position list.
    pub async fn visit_counters(
        &self,
        device: &Device,
        mut visit: impl FnMut(Position, u8),
    ) -> io::Result<()> {
        let frame = match self.positions {
            Some(location) => device.run(self.read_frame(device, location)).await?,
            None => None,
        };
        let mut visit_row = |(ordinal, position)| visit(position, self.counters.get(ordinal));
        if let Some(list) = frame.and_then(|bytes| PositionList::decode(bytes).ok()) {
            list.iter_rows().for_each(visit_row);
        } else {
            let visit_item = |ordinal, item: Item<'_>| {
                if let Item::Row(record) = item {
                    visit_row((ordinal, record.get_position()));
                }
            };
            self.scan_items(device, 0..self.index.get_page_count(), visit_item).await?;
        }
        let log = device.run(self.load_log(device)).await?;
        for entry in log.lock().get_entries().iter().filter(|entry| !entry.is_absence()) {
            visit(entry.position, entry.get_counter());
        }
        Ok(())
    }

    async fn read_frame(
        &self,
        device: &Device,
        location: FrameLocation,
    ) -> io::Result<Option<Bytes>> {
        read_frame(device, &*self.handle, self.checksummer, location).await
    }

    pub async fn find_metadata(&self, device: &Device, offset: u64) -> io::Result<Option<Bytes>> {
        let read_block = async |location: Option<FrameLocation>| {
            let Some(location) = location else { return io::Result::Ok(None) };
            Ok(self.read_frame(device, location).await?.and_then(|body| {
                let (_, block) = parse_metadata(&body).filter(|(stored, _)| *stored == offset)?;
                Some(body.slice_ref(block))
            }))
        };
        if let Some(block) = read_block(self.metadata.get(&offset).copied()).await? {
            return Ok(Some(block));
        }
        let location = self.load_log(device).await?.lock().metadata.get(&offset).copied();
        read_block(location).await
    }

    /// Returns `range` of the newest copy of a metadata block, without verifying it.
    pub async fn find_metadata_range(
        &self,
        device: &Device,
        offset: u64,
        range: Range<usize>,
    ) -> io::Result<Option<Bytes>> {
        /// The frame's header, the tag and the offset.
        const PREFIX_BYTES: usize = super::encoding::FRAME_HEADER_BYTES + 9;
        let location = self.load_log(device).await?.lock().metadata.get(&offset).copied();
        let Some(location) = location.or_else(|| self.metadata.get(&offset).copied()) else {
            return Ok(None);
        };
        let file_offset = location.offset + (PREFIX_BYTES + range.start) as u64;
        let start = (file_offset % PAGE_SIZE) as usize;
        let page_count = (start + range.len()).div_ceil(PAGE_BYTES);
        let pages = device.read_pages(&*self.handle, file_offset / PAGE_SIZE, page_count).await?;
        Ok(pages.get(start..start + range.len()).map(Bytes::copy_from_slice))
    }

    /// Returns the offsets of the metadata blocks, including those of a loaded log.
    pub fn list_metadata_offsets(&self) -> Vec<u64> {
        let mut offsets: Vec<_> = self.metadata.keys().copied().collect();
        offsets.extend(
            self.get_loaded_log()
                .map_or(Vec::new(), |log| log.lock().metadata.keys().copied().collect()),
        );
        offsets.sort_unstable();
        offsets.dedup();
        offsets
    }

    /// Applies `read` to the log's index, or returns 0 if it is not loaded.
    pub fn measure_log(&self, read: impl FnOnce(&LogIndex) -> usize) -> usize {
        self.get_loaded_log().map_or(0, |log| read(&log.lock()))
    }

    pub fn is_empty(&self) -> bool {
        self.counters.get_item_count() == 0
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
        self.measure_log(|log| log.get_entries().len())
    }

    /// Estimates the bytes of the items whose counter is zero.
    pub fn estimate_cold_bytes(&self) -> usize {
        let weighted_bytes = self.get_extract_bytes() * self.counters.get_zero_count();
        weighted_bytes / self.counters.get_item_count().max(1)
            + self.measure_log(LogIndex::get_cold_bytes)
    }

    pub fn age_counters(&self) {
        self.counters.decrement_counters();
        if let Some(log) = self.get_loaded_log() {
            log.lock().decrement_counters();
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let metadata_count = self.metadata.len() + self.measure_log(|log| log.metadata.len());
        size_of::<Self>()
            + self.index.get_heap_bytes()
            + self.counters.get_heap_bytes()
            + self.measure_log(LogIndex::get_heap_bytes)
            // A B-tree is about half full.
            + 2 * metadata_count * size_of::<(u64, FrameLocation)>()
    }
}

pub(super) fn split_into_chunks(pages: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let end = pages.end;
    pages.step_by(CHUNK_PAGE_COUNT).map(move |start| start..end.min(start + CHUNK_PAGE_COUNT))
}
