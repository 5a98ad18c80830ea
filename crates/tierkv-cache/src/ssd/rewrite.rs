//! Writes a new version of a cache file: the old extract, its log and new rows, less evicted items.

use std::collections::BTreeMap;
use std::io;
use std::task::Poll;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use tierkv_runtime::yield_if_due;

use super::device::{CHUNK_BYTES, Device, ReadClass};
use super::encoding::{
    FIRST_EXTRACT_PAGE, FORMAT_VERSION, FileDirectory, FileHeader, PageEncoder,
    PositionListBuilder, SavedLevels,
};
use super::file::{CacheFile, FileIdentity, split_into_chunks};
use super::item::{Item, parse_metadata};
use super::level::{COLD_HEAT, DEAD_HEAT, LevelBytes, LevelSet, MAX_HEAT, PackedLevels};
use super::pages::Pages;
use super::storage::Storage;
use crate::disk::{PAGE_BYTES, PageBuffer};
use crate::ram::RowCache;

/// The least room for the saved levels of the log's items. It holds 672.
const MIN_LOG_LEVEL_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Changes<'a> {
    /// Items to add, sorted and distinct, with their levels.
    pub new_items: Vec<(Item<'a>, u8)>,
    /// Whether `new_items` are all rows of the segment.
    pub is_complete: bool,
    /// Encoded metadata blocks to add.
    pub new_metadata: Vec<Bytes>,
    /// How many bytes of the items of `evicted_levels` to drop.
    pub eviction_bytes: usize,
    pub evicted_levels: LevelSet,
}

/// Sorts `items`, and keeps the highest level of each key.
pub(super) fn sort_items(items: &mut Vec<(Item<'_>, u8)>) {
    items.sort_by_key(|(item, level)| (item.get_key(), std::cmp::Reverse(*level)));
    items.dedup_by_key(|(item, _)| item.get_key());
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
    pages: Pages,
    encoder: PageEncoder,
    /// The one write in flight, which overlaps the encoding of the next pages.
    write: Option<BoxFuture<'a, io::Result<()>>>,
    levels: PackedLevels,
    level_bytes: LevelBytes,
    positions: PositionListBuilder,
    is_standby: bool,
    evicted_levels: LevelSet,
    remaining_eviction_bytes: usize,
    is_complete: bool,
}

impl FileWriter<'_> {
    /// Dead rows stay only in a complete file, which proves absences and can repair its segment.
    fn add_item(&mut self, item: Item<'_>, mut level: u8) {
        let length = item.get_encoded_length();
        if (self.remaining_eviction_bytes > 0 && self.evicted_levels.contains(level))
            || (level == DEAD_HEAT && !self.is_complete)
        {
            if level == DEAD_HEAT || !is_hot_in_ram(self.row_cache, item) {
                self.remaining_eviction_bytes =
                    self.remaining_eviction_bytes.saturating_sub(length);
                self.device.counts.evicted_bytes_total.inc_by(length as u64);
                if level >= COLD_HEAT && !self.is_standby {
                    self.device.counts.evicted_read_bytes_total.inc_by(length as u64);
                }
                self.is_complete &= matches!(item, Item::Absent(_));
                return;
            }
            level = MAX_HEAT;
        }
        let ordinal = self.encoder.get_item_count();
        self.positions.add_item(ordinal, item);
        self.levels.set(ordinal, level);
        self.level_bytes.0[usize::from(level)] += length as i64;
        self.encoder.add_item(item);
    }

    async fn write_pages(&mut self, min_buffered_bytes: usize) -> io::Result<()> {
        if self.encoder.get_buffered_bytes() < min_buffered_bytes {
            return Ok(());
        }
        let (first_page, pages) =
            self.encoder.take_full_pages(|number, bytes| (number, PageBuffer::from_padded(bytes)));
        self.finish_write().await?;
        let (device, output) = (self.device, self.pages.clone());
        let mut write = async move { output.write(device, first_page, pages).await }.boxed();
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
        let (device, mut rest) = (self.device, additions);
        if let Some(old_file) = old_file {
            let (mut decoder, old_levels) =
                (old_file.create_decoder(), old_file.levels.copy_levels());
            for pages in split_into_chunks(0..old_file.index.get_page_count()) {
                let visit = |ordinal, old_item: Item<'_>| {
                    let mut level = old_levels.get(ordinal).unwrap_or(COLD_HEAT);
                    while let [(item, new_level), remainder @ ..] = rest
                        && item.get_key() <= old_item.get_key()
                    {
                        match item.get_key() == old_item.get_key() {
                            true => level = level.max(*new_level),
                            false => self.add_item(*item, *new_level),
                        }
                        rest = remainder;
                    }
                    self.add_item(old_item, level);
                };
                let is_intact = old_file.scan_items(device, &mut decoder, pages, visit).await?;
                self.is_complete &= is_intact || is_complete_without_old_file;
                self.write_pages(CHUNK_BYTES).await?;
            }
        }
        for (item, level) in rest {
            self.add_item(*item, *level);
            if self.encoder.get_buffered_bytes() >= CHUNK_BYTES {
                self.write_pages(CHUNK_BYTES).await?;
            }
            yield_if_due(item.get_encoded_length()).await;
        }
        self.encoder.pad_last_page();
        self.write_pages(1).await?;
        self.finish_write().await
    }
}

/// Writes the new version to the empty `pages`. No other task writes `old_file` meanwhile.
pub(super) async fn write_file(
    storage: &Storage,
    pages: Pages,
    identity: FileIdentity,
    old_file: Option<&CacheFile>,
    changes: Changes<'_>,
) -> io::Result<CacheFile> {
    let (device, nonce) = (&storage.device, storage.env.next_u64());
    let log_items = match old_file {
        Some(file) => file.read_log_items(device).await?,
        None => Vec::new(),
    };
    let mut additions = changes.new_items;
    if !log_items.is_empty() {
        additions.extend(
            log_items.iter().filter_map(|(bytes, level)| Some((Item::parse(bytes)?.0, *level))),
        );
        sort_items(&mut additions);
    }

    let checksummer = identity.header_checksummer.with_nonce(nonce);
    let mut writer = FileWriter {
        device,
        row_cache: storage.row_cache.as_deref(),
        pages: pages.clone(),
        encoder: PageEncoder::new(checksummer),
        write: None,
        levels: PackedLevels::default(),
        level_bytes: LevelBytes::default(),
        positions: PositionListBuilder::default(),
        is_standby: storage.catalog.is_standby(identity.key.namespace),
        evicted_levels: changes.evicted_levels,
        remaining_eviction_bytes: changes.eviction_bytes,
        is_complete: changes.is_complete || old_file.is_some_and(|file| file.is_complete),
    };
    writer.merge_items(old_file, &additions, changes.is_complete).await?;

    let (index, item_count) = (writer.encoder.build_index(), writer.encoder.get_item_count());
    let frames_page = FIRST_EXTRACT_PAGE + index.get_page_count() as u64;
    let frames_offset = frames_page * PAGE_BYTES as u64;
    let (mut frames, mut metadata) = (Vec::new(), BTreeMap::new());
    let mut append_frame = |body: &[u8]| checksummer.append_frame(&mut frames, frames_offset, body);
    for (offset, body) in collect_metadata(device, old_file, changes.new_metadata).await? {
        metadata.insert(offset, append_frame(&body));
        yield_if_due(body.len()).await;
    }
    let directory = FileDirectory {
        positions: Some(append_frame(&writer.positions.finish().encode_to_vec())),
        is_complete: writer.is_complete,
        item_count: item_count as u32,
        group_positions: index.group_positions.into(),
        page_prefixes: index.page_prefixes.iter().flat_map(|prefix| prefix.to_le_bytes()).collect(),
        metadata,
    };
    yield_if_due(item_count * size_of::<u64>()).await;
    let directory_location = append_frame(&directory.encode_to_vec());
    let levels = SavedLevels::new(writer.levels, item_count, writer.level_bytes);
    let level_frame = append_frame(&levels.encode_to_vec());
    let spare_bytes = MIN_LOG_LEVEL_BYTES.max(level_frame.length as usize / 4);
    frames.resize((frames.len() + spare_bytes).next_multiple_of(PAGE_BYTES), 0);
    pages.write_bytes(device, frames_page, &frames).await?;

    let level_slot_bytes = (frames_offset + frames.len() as u64 - level_frame.offset) as u32;
    let header = FileHeader {
        version: FORMAT_VERSION,
        nonce,
        directory: directory_location,
        level_slot_bytes,
    };
    let mut header_frame = Vec::new();
    identity.header_checksummer.append_frame(&mut header_frame, 0, &header.encode_to_vec());
    pages.write_bytes(device, 0, &header_frame).await?;
    let file = CacheFile::new(pages, identity, &header, directory, Some(levels));
    let file = file.ok_or_else(|| io::Error::other("the old cache file's items are not sorted"))?;
    Ok(file.with_empty_log())
}

/// Returns `new_bodies` and the other intact metadata blocks of `old_file`, by their offsets.
async fn collect_metadata(
    device: &Device,
    old_file: Option<&CacheFile>,
    new_bodies: Vec<Bytes>,
) -> io::Result<BTreeMap<u64, Bytes>> {
    let add_offset = |body: Bytes| Some((parse_metadata(&body)?.0, body));
    let mut bodies: BTreeMap<_, _> = new_bodies.into_iter().filter_map(add_offset).collect();
    let Some(file) = old_file else { return Ok(bodies) };
    for offset in file.list_metadata_offsets() {
        if !bodies.contains_key(&offset)
            && let Some(body) = file.find_metadata(device, offset, ReadClass::Maintenance).await?
        {
            bodies.insert(offset, body);
        }
    }
    Ok(bodies)
}
