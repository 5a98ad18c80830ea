//! The byte layout of a cache file. See `crates/tierkv-cache/formats/disk-cache.md`.

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{decode_varint, encode_varint};
use tierkv_format::{Position, SegmentId, compute_checksum};

use super::item::Item;
use super::level::{LevelBytes, PackedLevels};
use super::page_index::PageIndex;
use crate::disk::PAGE_BYTES;

pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const FRAME_HEADER_BYTES: usize = 12;
/// Page 0 holds the header.
pub(super) const FIRST_EXTRACT_PAGE: u64 = 1;
const CHECKSUM_BYTES: usize = 8;
const PAGE_HEADER_BYTES: usize = 14;
const PAGE_PAYLOAD_BYTES: usize = PAGE_BYTES - PAGE_HEADER_BYTES;

/// The location of a frame in a cache file.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(super) struct FrameLocation {
    #[prost(uint64, tag = "1")]
    pub offset: u64,
    #[prost(uint32, tag = "2")]
    pub length: u32,
}

#[derive(prost::Message)]
pub(super) struct FileHeader {
    #[prost(uint32, tag = "1")]
    pub version: u32,
    /// Random for each file, so that pages of another version of the file fail their checksums.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
    #[prost(message, required, tag = "3")]
    pub directory: FrameLocation,
    /// The space after the directory that holds the frame with the [`SavedLevels`].
    #[prost(uint32, tag = "4")]
    pub level_slot_bytes: u32,
}

#[derive(prost::Message)]
pub(super) struct FileDirectory {
    /// Earlier releases stored this in field 1, also for some partial extracts, so that is ignored.
    #[prost(bool, tag = "8")]
    pub is_complete: bool,
    #[prost(uint32, tag = "2")]
    pub item_count: u32,
    #[prost(fixed64, repeated, tag = "3")]
    pub group_positions: Vec<Position>,
    /// Little-endian 16-bit values.
    #[prost(bytes, tag = "4")]
    pub page_prefixes: Vec<u8>,
    /// Keyed by the block's offset in its segment.
    #[prost(btree_map = "uint64, message", tag = "6")]
    pub metadata: std::collections::BTreeMap<u64, FrameLocation>,
    /// The frame with the [`PositionList`]. Without it, the rows themselves are read.
    #[prost(message, optional, tag = "7")]
    pub positions: Option<FrameLocation>,
}

#[derive(prost::Message)]
pub(super) struct SavedLevels {
    #[prost(fixed64, repeated, tag = "1")]
    pub words: Vec<u64>,
    #[prost(fixed32, tag = "2")]
    pub level_count: u32,
    /// The bytes of the extract's items at each level.
    #[prost(fixed64, repeated, tag = "3")]
    pub extract_level_bytes: Vec<u64>,
}

impl SavedLevels {
    pub fn new(levels: PackedLevels, level_count: usize, extract_bytes: LevelBytes) -> Self {
        let extract_level_bytes = extract_bytes.to_unsigned().map(|bytes| bytes as u64).into();
        Self { words: levels.0, level_count: level_count as u32, extract_level_bytes }
    }
}

/// The positions of an extract's items, so that their levels are found without reading the rows.
#[derive(prost::Message)]
pub(super) struct PositionList {
    /// A varint for each item: the distance from the previous item's position.
    #[prost(bytes = "bytes", tag = "1")]
    pub gaps: Bytes,
    /// The ordinals of the items that are not rows, in order.
    #[prost(uint64, repeated, tag = "2")]
    pub absence_ordinals: Vec<u64>,
    /// A varint for each item: its length. It may be empty.
    #[prost(bytes = "bytes", tag = "3")]
    pub lengths: Bytes,
}

pub(super) struct ListedRow {
    pub ordinal: usize,
    pub position: Position,
    pub item_bytes: usize,
}

impl PositionList {
    pub fn iter_rows(&self) -> impl Iterator<Item = ListedRow> + Send {
        let (mut gaps, mut lengths, mut position) = (&self.gaps[..], &self.lengths[..], 0u64);
        let items = (0..).map_while(move |ordinal| {
            position = position.wrapping_add(decode_varint(&mut gaps).ok()?);
            let length = (!lengths.is_empty()).then(|| decode_varint(&mut lengths).ok()).flatten();
            Some(ListedRow { ordinal, position, item_bytes: length.unwrap_or(0) as u32 as usize })
        });
        let mut absences = self.absence_ordinals.iter().peekable();
        items.filter(move |item| absences.next_if_eq(&&(item.ordinal as u64)).is_none())
    }
}

#[derive(Default)]
pub(super) struct PositionListBuilder {
    gaps: Vec<u8>,
    absence_ordinals: Vec<u64>,
    lengths: Vec<u8>,
    last_position: Position,
}

impl PositionListBuilder {
    #[inline]
    pub fn add_item(&mut self, ordinal: usize, item: Item<'_>) {
        if let Item::Absent(_) = item {
            self.absence_ordinals.push(ordinal as u64);
        }
        encode_varint(item.get_position().wrapping_sub(self.last_position), &mut self.gaps);
        encode_varint(item.get_encoded_length() as u64, &mut self.lengths);
        self.last_position = item.get_position();
    }

    pub fn finish(self) -> PositionList {
        let Self { gaps, absence_ordinals, lengths, .. } = self;
        PositionList { gaps: gaps.into(), absence_ordinals, lengths: lengths.into() }
    }
}

/// Computes checksums that are valid at one offset of one file.
#[derive(Clone, Copy)]
pub(super) struct Checksummer {
    pub segment: SegmentId,
    /// Derived from the cluster, the store, the namespace and, past the header, the file's nonce.
    pub salt: u64,
}

impl Checksummer {
    pub fn with_nonce(self, nonce: u64) -> Self {
        Self { salt: self.salt ^ nonce, ..self }
    }

    /// Stores the checksum of the rest of `bytes` in their first eight.
    pub fn seal(self, offset: u64, bytes: &mut [u8]) {
        let (checksum, body) = bytes.split_at_mut(CHECKSUM_BYTES);
        let value = compute_checksum(self.segment, offset, body) ^ self.salt;
        checksum.copy_from_slice(&value.to_le_bytes());
    }

    fn verify(self, offset: u64, bytes: &[u8]) -> Option<&[u8]> {
        let (checksum, body) = bytes.split_first_chunk()?;
        (compute_checksum(self.segment, offset, body) ^ self.salt == u64::from_le_bytes(*checksum))
            .then_some(body)
    }

    /// Appends a frame to `output`, which starts at `output_offset` of the file.
    pub fn append_frame(
        self,
        output: &mut Vec<u8>,
        output_offset: u64,
        body: &[u8],
    ) -> FrameLocation {
        let start = output.len();
        output.put_u64_le(0);
        output.put_u32_le(body.len() as u32);
        output.put_slice(body);
        let offset = output_offset + start as u64;
        self.seal(offset, &mut output[start..]);
        FrameLocation { offset, length: (output.len() - start) as u32 }
    }

    /// Returns the body of the frame at the start of `bytes`, if it is whole and intact.
    pub fn parse_frame(self, offset: u64, bytes: &[u8]) -> Option<&[u8]> {
        let length = bytes.get(CHECKSUM_BYTES..FRAME_HEADER_BYTES)?.get_u32_le() as usize;
        let frame = bytes.get(..FRAME_HEADER_BYTES + length)?;
        self.verify(offset, frame).map(|_| &frame[FRAME_HEADER_BYTES..])
    }
}

/// Packs sorted items into pages without padding: an item continues on the next page.
pub(super) struct PageEncoder {
    checksummer: Checksummer,
    /// The pages that are not taken yet. The last may be partial.
    output: Vec<u8>,
    /// The position of the item that holds each page's first payload byte.
    page_positions: Vec<Position>,
    item_count: u32,
}

impl PageEncoder {
    pub fn new(checksummer: Checksummer) -> Self {
        Self { checksummer, output: Vec::new(), page_positions: Vec::new(), item_count: 0 }
    }

    #[inline]
    pub fn add_item(&mut self, item: Item<'_>) {
        let mut remaining_bytes = item.get_encoded_length();
        item.encode(|mut piece| {
            while !piece.is_empty() {
                if self.output.len().is_multiple_of(PAGE_BYTES) {
                    let is_continuation = remaining_bytes < item.get_encoded_length();
                    let continued_bytes = if is_continuation { remaining_bytes } else { 0 };
                    self.page_positions.push(item.get_position());
                    self.output.put_u64_le(0);
                    self.output.put_u16_le(continued_bytes.min(PAGE_PAYLOAD_BYTES) as u16);
                    self.output.put_u32_le(self.item_count + u32::from(is_continuation));
                }
                let free_bytes = PAGE_BYTES - self.output.len() % PAGE_BYTES;
                let (chunk, remainder) = piece.split_at(free_bytes.min(piece.len()));
                self.output.extend_from_slice(chunk);
                (piece, remaining_bytes) = (remainder, remaining_bytes - chunk.len());
            }
        });
        self.item_count += 1;
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count as usize
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.output.len()
    }

    pub fn pad_last_page(&mut self) {
        self.output.resize(self.output.len().next_multiple_of(PAGE_BYTES), 0);
    }

    /// Seals the full pages, passes them and their first page number to `consume`, and drops them.
    pub fn take_full_pages<T>(&mut self, consume: impl FnOnce(u64, &[u8]) -> T) -> T {
        let taken_count = self.page_positions.len() - self.output.len().div_ceil(PAGE_BYTES);
        let first_page = FIRST_EXTRACT_PAGE + taken_count as u64;
        for (page_number, page) in (first_page..).zip(self.output.chunks_exact_mut(PAGE_BYTES)) {
            self.checksummer.seal(page_number * PAGE_BYTES as u64, page);
        }
        let length = self.output.len() / PAGE_BYTES * PAGE_BYTES;
        let result = consume(first_page, &self.output[..length]);
        self.output.drain(..length);
        result
    }

    pub fn build_index(&self) -> PageIndex {
        PageIndex::build(&self.page_positions)
    }
}

/// Reassembles the items of consecutive pages, starting at any page.
pub(super) struct PageDecoder {
    checksummer: Checksummer,
    /// The start of an item that continues on the next page.
    partial_item: Vec<u8>,
}

impl PageDecoder {
    pub fn new(checksummer: Checksummer) -> Self {
        Self { checksummer, partial_item: Vec::new() }
    }

    /// Passes each item that ends on this page, with its ordinal, to `visit`. `is_last` says that
    /// no further page follows. Returns false if the page is damaged.
    #[inline]
    pub fn decode_page(
        &mut self,
        page_number: u64,
        page: Option<&[u8]>,
        is_last: bool,
        mut visit: impl FnMut(usize, Item<'_>),
    ) -> bool {
        let split_page = || {
            let mut body = self.checksummer.verify(page_number * PAGE_BYTES as u64, page?)?;
            let (continued_bytes, ordinal) = (body.try_get_u16_le(), body.try_get_u32_le());
            Some((body.split_at_checked(continued_bytes.ok()?.into())?, ordinal.ok()? as usize))
        };
        let Some(((continuation, mut rest), mut ordinal)) = split_page() else {
            self.partial_item.clear();
            return false;
        };
        if !self.partial_item.is_empty() {
            self.partial_item.extend_from_slice(continuation);
            if let Some((item, _)) = Item::parse(&self.partial_item) {
                visit(ordinal.wrapping_sub(1), item);
                self.partial_item.clear();
            }
        }
        while let Some((item, remainder)) = Item::parse(rest) {
            visit(ordinal, item);
            (rest, ordinal) = (remainder, ordinal + 1);
        }
        if !is_last {
            self.partial_item.extend_from_slice(rest);
        }
        true
    }
}
