//! The RAM index of a file's append log, which holds what was cached since the last rewrite.

use std::collections::BTreeMap;

use tierkv_format::Position;

use super::counters::MAX_COUNTER;
use super::encoding::{Checksummer, FRAME_HEADER_BYTES, FrameLocation};
use super::item::{ABSENT_ITEM_BYTES, Item, parse_metadata};

#[derive(Clone, Copy)]
pub(super) struct LogEntry {
    pub position: Position,
    /// The frame's distance from the start of the log.
    relative_offset: u32,
    /// Four times the frame's length, plus the item's counter.
    length_and_counter: u32,
}

impl LogEntry {
    fn get_length(self) -> u32 {
        self.length_and_counter >> 2
    }

    pub fn get_counter(self) -> u8 {
        self.length_and_counter as u8 & MAX_COUNTER
    }

    /// Returns whether the item is [`Item::Absent`]; every row is longer.
    pub fn is_absence(self) -> bool {
        self.get_length() as usize == FRAME_HEADER_BYTES + ABSENT_ITEM_BYTES
    }
}

pub(super) struct LogIndex {
    start_offset: u64,
    pub end_offset: u64,
    /// Sorted by position.
    entries: Vec<LogEntry>,
    /// The total length of the entries whose counter is zero.
    cold_bytes: usize,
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

impl LogIndex {
    pub fn new(start_offset: u64) -> Self {
        let (entries, metadata) = Default::default();
        Self { start_offset, end_offset: start_offset, entries, cold_bytes: 0, metadata }
    }

    /// Indexes frames that follow the current end of the log. Their items start cold.
    pub fn add_frames<'a>(&mut self, frames: impl Iterator<Item = (FrameLocation, &'a [u8])>) {
        for (location, body) in frames {
            self.end_offset = location.offset + u64::from(location.length);
            if let Some((offset, _)) = parse_metadata(body) {
                self.metadata.insert(offset, location);
            } else if let Some((item, _)) = Item::parse(body) {
                if self.entries.len() == self.entries.capacity() {
                    self.entries.reserve_exact(self.entries.len() / 16 + 4);
                }
                self.cold_bytes += location.length as usize;
                self.entries.push(LogEntry {
                    position: item.get_position(),
                    relative_offset: (location.offset - self.start_offset) as u32,
                    length_and_counter: location.length << 2,
                });
            }
        }
        self.entries.sort_by_key(|entry| entry.position);
    }

    pub fn get_entries(&self) -> &[LogEntry] {
        &self.entries
    }

    fn find_indexes(&self, position: Position) -> std::ops::Range<usize> {
        let start = self.entries.partition_point(|entry| entry.position < position);
        let matches = self.entries[start..].iter().take_while(|entry| entry.position == position);
        start..start + matches.count()
    }

    /// Returns the `match_index`th entry at `position`, and counts an access to it.
    pub fn access_entry(&mut self, position: Position, match_index: usize) -> Option<LogEntry> {
        let index = self.find_indexes(position).nth(match_index)?;
        let entry = &mut self.entries[index];
        self.cold_bytes -= if entry.get_counter() == 0 { entry.get_length() as usize } else { 0 };
        entry.length_and_counter += u32::from(entry.get_counter() < MAX_COUNTER);
        Some(*entry)
    }

    /// Sets the counter of the first row at `position` to zero, and returns its old value.
    pub fn take_counter(&mut self, position: Position) -> Option<u8> {
        let indexes = self.find_indexes(position);
        let entry = self.entries[indexes].iter_mut().find(|entry| !entry.is_absence())?;
        let counter = entry.get_counter();
        self.cold_bytes += if counter > 0 { entry.get_length() as usize } else { 0 };
        entry.length_and_counter -= u32::from(counter);
        Some(counter)
    }

    /// Returns whether the log has an item with the position and length of `item`.
    pub fn has_similar_item(&self, item: Item<'_>) -> bool {
        let length = (FRAME_HEADER_BYTES + item.get_encoded_length()) as u32;
        let entries = &self.entries[self.find_indexes(item.get_position())];
        entries.iter().any(|entry| entry.get_length() == length)
    }

    pub fn remove_entry(&mut self, removed: LogEntry) {
        self.entries.retain(|entry| entry.relative_offset != removed.relative_offset);
        self.count_cold_bytes();
    }

    pub fn get_location(&self, entry: LogEntry) -> FrameLocation {
        let offset = self.start_offset + u64::from(entry.relative_offset);
        FrameLocation { offset, length: entry.get_length() }
    }

    /// Decrements every counter that is not zero.
    pub fn decrement_counters(&mut self) {
        for entry in &mut self.entries {
            entry.length_and_counter -= u32::from(entry.get_counter() > 0);
        }
        self.count_cold_bytes();
    }

    fn count_cold_bytes(&mut self) {
        let cold_entries = self.entries.iter().filter(|entry| entry.get_counter() == 0);
        self.cold_bytes = cold_entries.map(|entry| entry.get_length() as usize).sum();
    }

    pub fn count_item_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.get_length() as usize).sum()
    }

    pub fn get_cold_bytes(&self) -> usize {
        self.cold_bytes
    }

    pub fn get_byte_count(&self) -> usize {
        (self.end_offset - self.start_offset) as usize
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<LogEntry>()
    }
}
