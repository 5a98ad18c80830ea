//! The RAM index of a file's append log, which holds what was cached since the last rewrite.

use std::collections::BTreeMap;

use tierkv_format::Position;

use super::encoding::{Checksummer, FRAME_HEADER_BYTES, FrameLocation};
use super::file_levels::FileLevels;
use super::item::{ABSENT_ITEM_BYTES, Item, parse_metadata};

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct PackedEntry {
    position: Position,
    frame_index: u32,
}

/// An item of the log.
#[derive(Clone, Copy)]
pub(super) struct LogEntry {
    pub position: Position,
    /// The index of its level.
    pub ordinal: usize,
    pub location: FrameLocation,
}

impl LogEntry {
    pub fn get_item_bytes(self) -> usize {
        self.location.length as usize - FRAME_HEADER_BYTES
    }

    /// Returns whether the item is [`Item::Absent`]; every row is longer.
    pub fn is_absence(self) -> bool {
        self.get_item_bytes() == ABSENT_ITEM_BYTES
    }
}

pub(super) struct LogIndex {
    start_offset: u64,
    /// The ordinal of the first frame.
    first_ordinal: usize,
    /// The distance of each frame's end from the start of the log.
    frame_ends: Vec<u32>,
    /// Sorted by position.
    entries: Vec<PackedEntry>,
    pub metadata: BTreeMap<u64, FrameLocation>,
}

/// Returns the frames of a log up to the first one that is incomplete or damaged.
pub(super) fn parse_frames(
    checksummer: Checksummer,
    start_offset: u64,
    bytes: &[u8],
) -> impl Iterator<Item = (FrameLocation, &[u8])> {
    let mut relative_offset = 0;
    std::iter::from_fn(move || {
        let offset = start_offset + relative_offset as u64;
        let body = checksummer.parse_frame(offset, &bytes[relative_offset..])?;
        let length = FRAME_HEADER_BYTES + body.len();
        relative_offset += length;
        Some((FrameLocation { offset, length: length as u32 }, body))
    })
}

/// Appends `value`, with little spare capacity.
fn push_compactly<T>(values: &mut Vec<T>, value: T) {
    if values.len() == values.capacity() {
        values.reserve_exact(values.len() / 16 + 4);
    }
    values.push(value);
}

impl LogIndex {
    pub fn new(start_offset: u64, first_ordinal: usize) -> Self {
        let (frame_ends, entries, metadata) = Default::default();
        Self { start_offset, first_ordinal, frame_ends, entries, metadata }
    }

    /// Indexes frames that follow the current end of the log, and adds them to `levels`. A new frame
    /// comes with its level.
    pub fn add_frames<'a>(
        &mut self,
        levels: &FileLevels,
        frames: impl Iterator<Item = (FrameLocation, &'a [u8], Option<u8>)>,
    ) {
        for (location, body, level) in frames {
            let (frame_index, mut item_bytes) = (self.frame_ends.len() as u32, 0);
            let end = (location.offset - self.start_offset) as u32 + location.length;
            push_compactly(&mut self.frame_ends, end);
            if let Some((offset, _)) = parse_metadata(body) {
                self.metadata.insert(offset, location);
            } else if let Some((item, _)) = Item::parse(body) {
                let entry = PackedEntry { position: item.get_position(), frame_index };
                push_compactly(&mut self.entries, entry);
                item_bytes = body.len();
            }
            levels.add_frame(self.first_ordinal + frame_index as usize, item_bytes, level);
        }
        self.entries.sort_by_key(|entry| entry.position);
    }

    fn unpack_entry(&self, PackedEntry { position, frame_index }: PackedEntry) -> LogEntry {
        let index = frame_index as usize;
        let start = index.checked_sub(1).map_or(0, |previous| self.frame_ends[previous]);
        let (offset, length) =
            (self.start_offset + u64::from(start), self.frame_ends[index] - start);
        LogEntry {
            position,
            ordinal: self.first_ordinal + index,
            location: FrameLocation { offset, length },
        }
    }

    /// Returns the entries in position order.
    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = LogEntry> {
        self.entries.iter().map(|entry| self.unpack_entry(*entry))
    }

    #[inline]
    pub fn find_entries(&self, position: Position) -> impl Iterator<Item = LogEntry> {
        let start = self.entries.partition_point(|entry| { entry.position } < position);
        let matches =
            self.entries[start..].iter().take_while(move |entry| { entry.position } == position);
        matches.map(|entry| self.unpack_entry(*entry))
    }

    /// Returns whether the log has an item with the position and length of `item`.
    pub fn has_similar_item(&self, item: Item<'_>) -> bool {
        let mut entries = self.find_entries(item.get_position());
        entries.any(|entry| entry.get_item_bytes() == item.get_encoded_length())
    }

    pub fn remove_entry(&mut self, removed: LogEntry) {
        let frame_index = (removed.ordinal - self.first_ordinal) as u32;
        self.entries.retain(|entry| entry.frame_index != frame_index);
    }

    pub fn get_byte_count(&self) -> usize {
        self.frame_ends.last().map_or(0, |end| *end as usize)
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<PackedEntry>()
            + self.frame_ends.capacity() * size_of::<u32>()
    }
}
