//! The filters of a version 2 segment: wide fingerprints in pages that are read one at a time.
//!
//! A position's hash selects a page, a bucket of that page, and a fingerprint. A page lists its
//! entries by bucket in the Elias-Fano encoding, so building it is one counting sort.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;

use super::filter::mix_bits;
use super::frame::{KIND_FILTER_PAGE, OVERHEAD_BYTES, finish_frame, parse_frame, start_frame};
use super::info::SegmentInfo;
use super::packed::PackedArray;
use crate::error::FormatError;
use crate::id::SegmentId;
use crate::key::Position;

/// The largest value of [`FilterInfo::size_rank`].
pub const MAX_SIZE_RANK: u8 = 8;
const PAGE_BYTES: usize = 2048;
const MIN_PAGE_BYTES: usize = 64;
/// The frame, the entry count, and the width and padding of the fingerprints.
const PAGE_OVERHEAD_BYTES: usize = OVERHEAD_BYTES + 2 + 9;
const MAX_FINGERPRINT_BITS: usize = 28;
const POSITIONS_PER_STEP: usize = 4096;
const MALFORMED: FormatError = FormatError::Malformed("filter page");

/// The records that share a filter. Request IDs and ledger entries accumulate, and reads never look
/// them up, so they stay out of the filter of the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    Key = 0,
    Request = 1,
}

impl Family {
    pub const ALL: [Self; 2] = [Self::Key, Self::Request];

    #[inline]
    pub fn from_position(position: Position) -> Self {
        if position & 1 == 0 { Self::Key } else { Self::Request }
    }

    /// Only absent keys can be false positives of the oldest run, but every key can be one of each
    /// newer run. A false positive of a request ID delays a write, and never a read.
    fn choose_fingerprint_bits(self, size_rank: u8) -> usize {
        match (self, size_rank) {
            (Self::Key, 0) => 18,
            (Self::Key, _) => 24,
            (Self::Request, _) => 10 + usize::from(size_rank),
        }
    }
}

/// The location and shape of one family's pages.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct FilterInfo {
    #[prost(uint64, tag = "1")]
    pub offset: u64,
    #[prost(uint32, tag = "2")]
    pub page_count: u32,
    /// The length of each page's frame.
    #[prost(uint32, tag = "3")]
    pub page_bytes: u32,
    #[prost(uint32, tag = "4")]
    pub position_count: u32,
    /// Zero in the oldest run. Otherwise log2 of the size of the older runs over that of this one.
    #[prost(uint32, tag = "5")]
    pub size_rank: u32,
}

impl FilterInfo {
    fn new(offset: u64, family: Family, position_count: usize, size_rank: u8) -> Self {
        // An entry also takes one bit of the bucket list, and rounding a page's width down loses 0.6.
        let bit_count = position_count * (10 * family.choose_fingerprint_bits(size_rank) + 16) / 10;
        // The ends of the buckets take a sixteenth of a page, and up to 8 bytes of padding.
        let (entry_bytes, overhead_bytes) = (bit_count.div_ceil(8), PAGE_OVERHEAD_BYTES + 8);
        let page_count = entry_bytes.div_ceil(PAGE_BYTES / 16 * 15 - overhead_bytes);
        let page_bytes = (entry_bytes.div_ceil(page_count) + overhead_bytes) * 16 / 15;
        Self {
            offset,
            page_count: page_count as u32,
            page_bytes: page_bytes.max(MIN_PAGE_BYTES) as u32,
            position_count: position_count.try_into().expect("a segment has under 2^32 positions"),
            size_rank: size_rank.into(),
        }
    }

    pub fn is_valid(&self) -> bool {
        (MIN_PAGE_BYTES..=PAGE_BYTES).contains(&(self.page_bytes as usize))
            && (1..1 << 24).contains(&self.page_count)
            && self.offset < 1 << 48
            && self.position_count as usize <= 8 * self.get_length()
            && self.size_rank <= MAX_SIZE_RANK.into()
    }

    pub fn get_length(&self) -> usize {
        self.page_count as usize * self.page_bytes as usize
    }

    /// Returns the range of all pages in their segment.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.get_length() as u64
    }

    /// Returns the range of one page, relative to `offset`.
    pub fn get_page_range(&self, page_index: usize) -> Range<usize> {
        page_index * self.page_bytes as usize..(page_index + 1) * self.page_bytes as usize
    }

    #[inline]
    fn get_buckets_per_page(&self) -> usize {
        self.page_bytes as usize / 2
    }

    /// Returns the index of the only page that can list `position`.
    #[inline]
    pub fn find_page(&self, position: Position) -> usize {
        split_hash(mix_bits(position), self.page_count.into()).0 as usize
    }

    /// Returns the codes that all of `pages` determine. It does not verify them.
    pub fn get_code_space(&self, pages: &[u8]) -> CodeSpace {
        let widths = pages.chunks(self.page_bytes as usize).map(|page| {
            let entry_count = page.get(super::frame::HEADER_BYTES..)?.try_get_u16_le().ok()?;
            page.get(
                super::frame::HEADER_BYTES + 2 + self.get_bucket_list_bytes(entry_count.into()),
            )
        });
        let width = widths.map(|width| width.copied().unwrap_or(0)).min().unwrap_or(0);
        self.create_code_space(width.min(MAX_FINGERPRINT_BITS as u8))
    }

    fn create_code_space(&self, fingerprint_bits: u8) -> CodeSpace {
        let bucket_count = u64::from(self.page_count) * self.get_buckets_per_page() as u64;
        CodeSpace { bucket_count, fingerprint_bits }
    }

    fn get_bucket_list_bytes(&self, entry_count: usize) -> usize {
        (self.get_buckets_per_page() + entry_count).div_ceil(64) * 8
    }
}

/// Returns an index below `count`, and the rest of `hash`.
#[inline]
fn split_hash(hash: u64, count: u64) -> (u64, u64) {
    let product = u128::from(hash) * u128::from(count);
    ((product >> 64) as u64, product as u64)
}

/// Maps a position to its code: its bucket among those of all pages, and then its fingerprint.
#[derive(Clone, Copy)]
pub struct CodeSpace {
    bucket_count: u64,
    fingerprint_bits: u8,
}

impl CodeSpace {
    pub fn get_code_count(self) -> u64 {
        self.bucket_count << self.fingerprint_bits
    }

    #[inline]
    pub fn compute_code(self, position: Position) -> u64 {
        split_hash(mix_bits(position), self.get_code_count()).0
    }
}

fn iter_words(bytes: &[u8]) -> impl Iterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word))
}

/// One verified page.
pub struct FilterPage {
    code_space: CodeSpace,
    first_bucket: u64,
    /// Entry `i` in bucket `b` sets bit `b + i`.
    bucket_list: Bytes,
    fingerprints: PackedArray,
}

impl FilterPage {
    /// Verifies `frame` as page `page_index` of `filter` in segment `id`.
    pub fn decode(
        id: SegmentId,
        filter: &FilterInfo,
        page_index: usize,
        frame: &Bytes,
    ) -> Result<Self, FormatError> {
        let offset = filter.offset + filter.get_page_range(page_index).start as u64;
        let parsed = parse_frame(id, offset, frame)?;
        let mut input = frame.slice_ref(parsed.payload);
        let entry_count = usize::from(input.try_get_u16_le().map_err(|_| MALFORMED)?);
        let list_bytes = filter.get_bucket_list_bytes(entry_count);
        if parsed.kind != KIND_FILTER_PAGE || input.len() <= list_bytes {
            return Err(MALFORMED);
        }
        let (bucket_list, width) = (input.split_to(list_bytes), input[0]);
        let listed_count: u32 = iter_words(&bucket_list).map(u64::count_ones).sum();
        // The last entry in the last bucket sets the highest valid bit.
        let bit_count = (bucket_list.iter().rposition(|byte| *byte != 0))
            .map_or(0, |index| 8 * (index + 1) - bucket_list[index].leading_zeros() as usize);
        if listed_count as usize != entry_count
            || bit_count >= filter.get_buckets_per_page() + entry_count
            || usize::from(width) > MAX_FINGERPRINT_BITS
        {
            return Err(MALFORMED);
        }
        Ok(Self {
            code_space: filter.create_code_space(width),
            first_bucket: (page_index * filter.get_buckets_per_page()) as u64,
            bucket_list,
            fingerprints: PackedArray::decode(&mut input, entry_count)?,
        })
    }

    /// Like [`Self::decode`], where `pages` are all pages of `filter`.
    pub fn decode_from_pages(
        id: SegmentId,
        filter: &FilterInfo,
        page_index: usize,
        pages: &Bytes,
    ) -> Result<Self, FormatError> {
        let frame = pages.get(filter.get_page_range(page_index)).ok_or(MALFORMED)?;
        Self::decode(id, filter, page_index, &pages.slice_ref(frame))
    }

    /// Passes the code of each entry to `visit`. `code_space` is no wider than this page's own.
    #[inline]
    pub fn visit_codes(&self, code_space: CodeSpace, mut visit: impl FnMut(u64)) {
        let width = self.code_space.fingerprint_bits;
        let shift = width.checked_sub(code_space.fingerprint_bits).expect("code_space is narrower");
        let mut entry_index = 0;
        for (word_index, mut word) in iter_words(&self.bucket_list).enumerate() {
            while word != 0 {
                let bucket = word_index * 64 + word.trailing_zeros() as usize - entry_index;
                let prefix = (self.first_bucket + bucket as u64) << width;
                visit((prefix | self.fingerprints.get(entry_index)) >> shift);
                (word, entry_index) = (word & (word - 1), entry_index + 1);
            }
        }
    }

    /// Returns false only if the segment lacks `position`, which must belong to this page.
    pub fn may_contain(&self, position: Position) -> bool {
        let (expected_code, mut is_listed) = (self.code_space.compute_code(position), false);
        self.visit_codes(self.code_space, |code| is_listed |= code == expected_code);
        is_listed
    }
}

/// Appends the pages of both families to a segment, in steps of about 10 µs.
pub(super) struct FilterEncoder {
    id: SegmentId,
    pub filters: [Option<FilterInfo>; 2],
    assigned_count: usize,
    /// For each page of both families: each entry's bucket, above 32 bits of its fingerprint.
    pages: Vec<Vec<u64>>,
    encoded_count: usize,
    sorted_entries: Vec<u64>,
}

impl FilterEncoder {
    /// `positions` are distinct, and the first page will start at `offset`.
    pub fn new(id: SegmentId, mut offset: u64, positions: &[Position], size_rank: u8) -> Self {
        let request_count = positions.iter().map(|position| position & 1).sum::<u64>() as usize;
        let mut pages = Vec::new();
        let filters = Family::ALL.map(|family| {
            let count = [positions.len() - request_count, request_count][family as usize];
            let filter = (count > 0).then(|| FilterInfo::new(offset, family, count, size_rank))?;
            let capacity = count / filter.page_count as usize * 9 / 8;
            pages.extend((0..filter.page_count).map(|_| Vec::with_capacity(capacity)));
            offset = filter.get_range().end;
            Some(filter)
        });
        Self { id, filters, assigned_count: 0, pages, encoded_count: 0, sorted_entries: Vec::new() }
    }

    /// Returns the number of `positions` that the step handled, or `None` after the last step.
    pub fn encode_step(&mut self, segment: &mut Vec<u8>, positions: &[Position]) -> Option<usize> {
        let filters = self.filters.map(Option::unwrap_or_default);
        let first_pages = [0, filters[0].page_count as usize];
        if let Some(positions) = positions[self.assigned_count..].chunks(POSITIONS_PER_STEP).next()
        {
            for position in positions {
                let family = Family::from_position(*position) as usize;
                let filter = &filters[family];
                let (page, hash) = split_hash(mix_bits(*position), filter.page_count.into());
                let (bucket, hash) = split_hash(hash, filter.get_buckets_per_page() as u64);
                self.pages[first_pages[family] + page as usize].push(bucket << 32 | hash >> 32);
            }
            self.assigned_count += positions.len();
            return Some(positions.len());
        }
        let entries = std::mem::take(self.pages.get_mut(self.encoded_count)?);
        self.append_page(
            segment,
            &filters[usize::from(self.encoded_count >= first_pages[1])],
            &entries,
        );
        self.encoded_count += 1;
        Some(entries.len())
    }

    fn append_page(&mut self, segment: &mut Vec<u8>, filter: &FilterInfo, entries: &[u64]) {
        let list_bytes = filter.get_bucket_list_bytes(entries.len());
        let free_bytes = (filter.page_bytes as usize)
            .checked_sub(PAGE_OVERHEAD_BYTES + list_bytes)
            .expect("hashing gives no page ten times the mean number of entries");
        let width = (free_bytes * 8 / entries.len().max(1)).min(MAX_FINGERPRINT_BITS);

        let mut bucket_starts = [0u16; PAGE_BYTES / 2];
        let get_bucket = |entry: &u64| (entry >> 32) as usize % (PAGE_BYTES / 2);
        entries.iter().for_each(|entry| bucket_starts[get_bucket(entry)] += 1);
        let mut entry_count = 0;
        for start in &mut bucket_starts[..filter.get_buckets_per_page()] {
            (*start, entry_count) = (entry_count, entry_count + *start);
        }
        let mut bucket_list = [0u8; PAGE_BYTES];
        self.sorted_entries.resize(entries.len(), 0);
        for entry in entries {
            let (bucket, index) = (get_bucket(entry), bucket_starts[get_bucket(entry)] as usize);
            bucket_starts[bucket] += 1;
            bucket_list[(bucket + index) / 8] |= 1 << ((bucket + index) % 8);
            self.sorted_entries[index] = u64::from(*entry as u32) >> (32 - width);
        }

        let offset = start_frame(segment);
        segment.put_u16_le(entry_count);
        segment.put_slice(&bucket_list[..list_bytes]);
        PackedArray::encode(segment, width as u8, self.sorted_entries.iter().copied());
        segment.put_bytes(0, free_bytes - (entries.len() * width).div_ceil(8));
        finish_frame(self.id, segment, offset, KIND_FILTER_PAGE);
    }
}

/// Checks that the pages of a new segment list exactly its positions, by comparing sums of hashes.
pub struct FilterCheck {
    id: SegmentId,
    /// Each filter that has unread pages, with their count.
    unread: Vec<(FilterInfo, usize, Bytes, CodeSpace)>,
    code_spaces: [Option<CodeSpace>; 2],
    last_position: Option<Position>,
    difference: u64,
}

impl FilterCheck {
    /// Returns `None` for a segment without pages. `segment` must be a valid table of `bytes`.
    pub fn new(segment: &SegmentInfo, bytes: &Bytes) -> Option<Self> {
        let mut unread = Vec::new();
        let code_spaces = Family::ALL.map(|family| {
            let filter = *segment.get_filter(family)?;
            let pages = bytes.slice(filter.offset as usize..filter.get_range().end as usize);
            let code_space = filter.get_code_space(&pages);
            unread.push((filter, filter.page_count as usize, pages, code_space));
            Some(code_space)
        });
        let check =
            Self { id: segment.id, unread, code_spaces, last_position: None, difference: 0 };
        segment.has_paged_filters().then_some(check)
    }

    /// Adds the position of the next record.
    #[inline]
    pub fn add_position(&mut self, position: Position) {
        if self.last_position.replace(position) != Some(position) {
            let code_space = self.code_spaces[Family::from_position(position) as usize];
            let code = code_space.map_or(1 << 63, |space| space.compute_code(position));
            self.difference = self.difference.wrapping_add(mix_bits(!code));
        }
    }

    /// Reads one page, after all positions were added. Returns whether the check is unfinished.
    pub fn check_page(&mut self) -> Result<bool, FormatError> {
        let Some((filter, unread_count, pages, code_space)) = self.unread.last_mut() else {
            return if self.difference == 0 { Ok(false) } else { Err(MALFORMED) };
        };
        *unread_count -= 1;
        FilterPage::decode_from_pages(self.id, filter, *unread_count, pages)?.visit_codes(
            *code_space,
            |code| {
                self.difference = self.difference.wrapping_sub(mix_bits(!code));
            },
        );
        self.unread.pop_if(|(_, unread_count, ..)| *unread_count == 0);
        Ok(true)
    }
}

/// A copy of all pages of a segment, which limits the damage of that segment.
#[derive(Clone, PartialEq, prost::Message)]
pub struct FilterCopy {
    #[prost(message, required, tag = "1")]
    id: SegmentId,
    #[prost(message, optional, tag = "2")]
    key_filter: Option<FilterInfo>,
    #[prost(message, optional, tag = "3")]
    request_filter: Option<FilterInfo>,
    #[prost(bytes = "bytes", tag = "4")]
    key_pages: Bytes,
    #[prost(bytes = "bytes", tag = "5")]
    request_pages: Bytes,
}

impl FilterCopy {
    /// The pages of a family may be empty if they are lost.
    pub fn new(segment: &SegmentInfo, [key_pages, request_pages]: [Bytes; 2]) -> Self {
        let SegmentInfo { id, key_filter, request_filter, .. } = *segment;
        Self { id, key_filter, request_filter, key_pages, request_pages }
    }

    /// An unreadable page passes all of its positions.
    pub(super) fn may_contain(&self, position: Position) -> bool {
        let (filter, pages) = match Family::from_position(position) {
            Family::Key => (&self.key_filter, &self.key_pages),
            Family::Request => (&self.request_filter, &self.request_pages),
        };
        filter.is_some_and(|filter| {
            !filter.is_valid()
                || FilterPage::decode_from_pages(
                    self.id,
                    &filter,
                    filter.find_page(position),
                    pages,
                )
                .map_or(true, |page| page.may_contain(position))
        })
    }
}
