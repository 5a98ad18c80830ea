//! Writes a new version of a cache file: the old extract, its log and new rows, less evicted items.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use tierkv_format::Position;

use super::counters::{MAX_COUNTER, pack_counters};
use super::device::Device;
use super::encoding::{
    Checksummer, FIRST_EXTRACT_PAGE, FORMAT_VERSION, FileDirectory, FileHeader, PageEncoder,
    PositionList,
};
use super::file::{CHUNK_PAGE_COUNT, CacheFile, split_into_chunks};
use super::item::{Item, encode_metadata};
use crate::disk::{DiskFile, PAGE_BYTES, PageBuffer};
use crate::ram::RowCache;

#[derive(Default)]
pub(super) struct Changes<'a> {
    /// Items to add, with their counters.
    pub new_items: Vec<(Item<'a>, u8)>,
    /// Whether `new_items` are all rows of the segment.
    pub is_complete: bool,
    /// How many bytes of items with a zero counter to drop.
    pub eviction_bytes: usize,
}

/// Returns whether the RAM tier absorbs the reads that would reach `item`.
pub(super) fn is_hot_in_ram(row_cache: Option<&RowCache>, item: Item<'_>) -> bool {
    row_cache.is_some_and(|cache| match item {
        Item::Row(record) => cache.is_hot_version(&cache.pin(), record),
        Item::Absent(position) => cache.is_hot(&cache.pin(), position),
    })
}

struct FileWriter<'a> {
    device: &'a Device,
    row_cache: Option<&'a RowCache>,
    handle: Arc<dyn DiskFile>,
    encoder: PageEncoder,
    /// The one write in flight, which overlaps the encoding of the next pages.
    write: Option<BoxFuture<'a, io::Result<()>>>,
    counters: Vec<u8>,
    positions: PositionList,
    last_position: Position,
    remaining_eviction_bytes: usize,
    is_complete: bool,
}

impl FileWriter<'_> {
    fn add_item(&mut self, item: Item<'_>, counter: u8) {
        if self.remaining_eviction_bytes > 0 && counter == 0 {
            if is_hot_in_ram(self.row_cache, item) {
                return self.add_item(item, MAX_COUNTER);
            }
            let length = item.get_encoded_length();
            self.remaining_eviction_bytes = self.remaining_eviction_bytes.saturating_sub(length);
            self.device.counts.evicted_bytes.add(length);
            self.is_complete &= matches!(item, Item::Absent(_));
        } else {
            if let Item::Absent(_) = item {
                self.positions.absence_ordinals.push(self.counters.len() as u64);
            }
            self.positions.gaps.push(item.get_position().wrapping_sub(self.last_position));
            self.last_position = item.get_position();
            self.encoder.add_item(item);
            self.counters.push(counter);
        }
    }

    async fn write_pages(&mut self, min_buffered_bytes: usize) -> io::Result<()> {
        if self.encoder.get_buffered_bytes() < min_buffered_bytes {
            return Ok(());
        }
        let (first_page, pages) =
            self.encoder.take_full_pages(|number, bytes| (number, PageBuffer::from_padded(bytes)));
        self.finish_write().await?;
        let (device, handle) = (self.device, self.handle.clone());
        let mut write =
            async move { device.write_pages(&*handle, first_page, pages).await }.boxed();
        // The first poll starts the write.
        if let Poll::Ready(result) = futures::poll!(&mut write) {
            return result;
        }
        self.write = Some(write);
        Ok(())
    }

    async fn finish_write(&mut self) -> io::Result<()> {
        let Some(write) = self.write.take() else { return Ok(()) };
        write.await
    }

    /// Writes the union of the old extract and of `additions`, which are sorted and distinct.
    async fn merge_items(
        &mut self,
        old_file: Option<&CacheFile>,
        additions: &[(Item<'_>, u8)],
        is_complete_without_old_file: bool,
    ) -> io::Result<()> {
        const CHUNK_BYTES: usize = CHUNK_PAGE_COUNT * PAGE_BYTES;
        let (device, mut rest) = (self.device, additions);
        if let Some(old_file) = old_file {
            let mut decoder = old_file.create_decoder();
            for pages in split_into_chunks(0..old_file.index.get_page_count()) {
                let visit = |ordinal, old_item: Item<'_>| {
                    let mut counter = old_file.counters.get(ordinal);
                    while let [(item, new_counter), remainder @ ..] = rest
                        && item.get_key() <= old_item.get_key()
                    {
                        match item.get_key() == old_item.get_key() {
                            true => counter = counter.max(*new_counter),
                            false => self.add_item(*item, *new_counter),
                        }
                        rest = remainder;
                    }
                    self.add_item(old_item, counter);
                };
                let read = old_file.read_items(device, &mut decoder, pages, false, visit);
                let is_intact = device.run(read).await?;
                self.is_complete &= is_intact || is_complete_without_old_file;
                self.write_pages(CHUNK_BYTES).await?;
            }
        }
        for (item, counter) in rest {
            self.add_item(*item, *counter);
            self.write_pages(CHUNK_BYTES).await?;
        }
        self.encoder.pad_last_page();
        self.write_pages(1).await?;
        self.finish_write().await
    }
}

/// Writes the new version to the empty file `handle`. The caller holds the segment's write lock.
pub(super) async fn write_file(
    device: &Device,
    row_cache: Option<&RowCache>,
    handle: Arc<dyn DiskFile>,
    (header_checksummer, nonce): (Checksummer, u64),
    old_file: Option<&CacheFile>,
    changes: Changes<'_>,
) -> io::Result<CacheFile> {
    let log_items = match old_file {
        Some(file) => device.run(file.read_log_items(device)).await?,
        None => Vec::new(),
    };
    let mut additions = changes.new_items;
    additions.extend(
        log_items.iter().filter_map(|(bytes, counter)| Some((Item::parse(bytes)?.0, *counter))),
    );
    if !additions.is_sorted_by(|(left, _), (right, _)| left.get_key() < right.get_key()) {
        additions.sort_by_key(|(item, counter)| (item.get_key(), std::cmp::Reverse(*counter)));
        additions.dedup_by_key(|(item, _)| item.get_key());
    }

    let checksummer = header_checksummer.with_nonce(nonce);
    let mut writer = FileWriter {
        device,
        row_cache,
        handle: handle.clone(),
        encoder: PageEncoder::new(checksummer),
        write: None,
        counters: Vec::new(),
        positions: PositionList::default(),
        last_position: 0,
        remaining_eviction_bytes: changes.eviction_bytes,
        is_complete: changes.is_complete || old_file.is_some_and(|file| file.is_complete),
    };
    writer.merge_items(old_file, &additions, changes.is_complete).await?;

    let index = writer.encoder.build_index();
    let frames_page = FIRST_EXTRACT_PAGE + index.get_page_count() as u64;
    let frames_offset = frames_page * PAGE_BYTES as u64;
    let (mut frames, mut metadata) = (Vec::new(), BTreeMap::new());
    if let Some(old_file) = old_file {
        for offset in old_file.list_metadata_offsets() {
            if let Some(block) = device.run(old_file.find_metadata(device, offset)).await? {
                let body = encode_metadata(offset, &block);
                metadata
                    .insert(offset, checksummer.append_frame(&mut frames, frames_offset, &body));
            }
        }
    }
    let positions = writer.positions.encode_to_vec();
    let directory = FileDirectory {
        positions: Some(checksummer.append_frame(&mut frames, frames_offset, &positions)),
        is_complete: writer.is_complete,
        item_count: writer.counters.len() as u32,
        group_positions: index.group_positions.into(),
        page_prefixes: index.page_prefixes.iter().flat_map(|prefix| prefix.to_le_bytes()).collect(),
        counter_words: pack_counters(&writer.counters),
        metadata,
    };
    let location = checksummer.append_frame(&mut frames, frames_offset, &directory.encode_to_vec());
    device.write_pages(&*handle, frames_page, PageBuffer::from_padded(&frames)).await?;

    let header = FileHeader { version: FORMAT_VERSION, nonce, directory: location };
    let mut header_frame = Vec::new();
    header_checksummer.append_frame(&mut header_frame, 0, &header.encode_to_vec());
    device.write_pages(&*handle, 0, PageBuffer::from_padded(&header_frame)).await?;
    let file = CacheFile::new(handle, checksummer, &header, directory);
    let file = file.ok_or_else(|| io::Error::other("the old cache file's items are not sorted"))?;
    Ok(file.with_empty_log())
}
