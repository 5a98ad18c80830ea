//! Builds an encoded hash from runs of an existing one and new entries.
//!
//! A run is copied column by column without being decoded, so changing one field of a wide hash
//! costs about one `memcpy` of the hash.

use std::ops::Range;

use smallvec::SmallVec;

use super::layout::{HEADER_BYTES, LONG_FIELD_MARKER, Layout};
use super::{HashEntry, HashView, hash_field};
use crate::error::FormatError;

/// A hash with at least one field. The caller enforces the value size limit.
pub struct EncodedHash {
    pub bytes: Vec<u8>,
    pub earliest_field_ms: Option<u64>,
}

pub(super) enum Part<'a> {
    /// Unchanged entries of the source, by index.
    Run(Range<usize>),
    Entry {
        hash: u32,
        entry: HashEntry<'a>,
    },
}

/// The number of changes that an edit holds without an allocation.
pub(super) const INLINE_CHANGE_COUNT: usize = 22;

pub(super) type Parts<'a> = SmallVec<[Part<'a>; INLINE_CHANGE_COUNT + 2]>;

impl<'a> Part<'a> {
    pub fn push_run(parts: &mut Parts<'a>, run: Range<usize>) {
        if !run.is_empty() {
            parts.push(Self::Run(run));
        }
    }
}

/// Encodes `parts`, which must be in the order of the layout of `source`.
pub(super) fn encode_parts<'a>(
    source: &HashView<'a>,
    parts: &mut Parts<'a>,
) -> Result<Option<EncodedHash>, FormatError> {
    if source.pages.is_some() {
        *parts = convert_parts(source, parts, source.layout)?;
    }
    let (mut field_count, mut entries_bytes, mut earliest_field_ms) = (0, 0, None);
    for part in parts.iter() {
        let (count, length, expiry_ms) = match part {
            Part::Run(run) => {
                let run_with_expiry = if source.layout.has_expiry { run.clone() } else { 0..0 };
                let expiry_ms =
                    run_with_expiry.filter_map(|index| source.get_expiry_ms(index)).min();
                (run.len(), source.get_entry_bytes(run.start, run.end)?.len(), expiry_ms)
            }
            Part::Entry { entry, .. } => (1, get_encoded_length(entry), entry.expiry_ms),
        };
        field_count += count;
        entries_bytes += length;
        earliest_field_ms = expiry_ms.into_iter().chain(earliest_field_ms).min();
    }
    if field_count == 0 {
        return Ok(None);
    }
    let layout = Layout::choose(field_count, entries_bytes, earliest_field_ms.is_some());
    if layout.is_indexed != source.layout.is_indexed {
        *parts = convert_parts(source, parts, layout)?;
    }
    let mut encoder = Encoder::new(layout, entries_bytes);
    for part in parts {
        match part {
            Part::Run(run) => encoder.copy_run(source, run.clone())?,
            Part::Entry { hash, entry } => encoder.push_entry(*hash, *entry),
        }
    }
    Ok(Some(EncodedHash { bytes: encoder.bytes, earliest_field_ms }))
}

/// Decodes every run, for a change of layout or a paged source.
fn convert_parts<'a>(
    source: &HashView<'a>,
    parts: &[Part<'a>],
    layout: Layout,
) -> Result<Parts<'a>, FormatError> {
    let mut entries = Vec::with_capacity(layout.field_count);
    for part in parts {
        match part {
            Part::Run(run) => {
                for entry in source.iter_range(run.clone()) {
                    let entry = entry?;
                    entries.push((hash_field(entry.field), entry));
                }
            }
            Part::Entry { hash, entry } => entries.push((*hash, *entry)),
        }
    }
    if layout.is_indexed {
        entries.sort_unstable_by_key(|(hash, entry)| (*hash, entry.field));
    }
    Ok(entries.into_iter().map(|(hash, entry)| Part::Entry { hash, entry }).collect())
}

fn is_long_field(field: &[u8]) -> bool {
    field.len() >= LONG_FIELD_MARKER.into()
}

pub(super) fn get_encoded_length(entry: &HashEntry<'_>) -> usize {
    (if is_long_field(entry.field) { 5 } else { 1 }) + entry.field.len() + entry.value.len()
}

#[inline(always)]
pub(super) fn append_entry(bytes: &mut Vec<u8>, entry: &HashEntry<'_>) {
    if is_long_field(entry.field) {
        bytes.push(LONG_FIELD_MARKER);
        bytes.extend_from_slice(&(entry.field.len() as u32).to_le_bytes());
    } else {
        bytes.push(entry.field.len() as u8);
    }
    bytes.extend_from_slice(entry.field);
    bytes.extend_from_slice(entry.value);
}

/// Fills preallocated columns while it appends entries.
struct Encoder {
    layout: Layout,
    bytes: Vec<u8>,
    entries_start: usize,
    next_index: usize,
}

impl Encoder {
    fn new(layout: Layout, entries_bytes: usize) -> Self {
        let entries_start = HEADER_BYTES + layout.get_columns_bytes();
        let mut bytes = Vec::with_capacity(entries_start + entries_bytes);
        bytes.extend_from_slice(&layout.encode());
        bytes.resize(entries_start, 0);
        Self { layout, bytes, entries_start, next_index: 0 }
    }

    /// Returns the tags, end offsets and expiry times, each from the next entry onwards.
    #[inline(always)]
    fn get_columns(&mut self) -> (&mut [u8], &mut [u8], &mut [u8]) {
        let (layout, index) = (self.layout, self.next_index);
        let (tags, rest) =
            self.bytes[HEADER_BYTES..self.entries_start].split_at_mut(layout.get_tags_bytes());
        let (offsets, expiry_times) = rest.split_at_mut(layout.get_offsets_bytes());
        (
            &mut tags[index * layout.get_tag_width()..],
            &mut offsets[(index + 1) * layout.get_offset_width()..],
            expiry_times.get_mut(index * 8..).unwrap_or_default(),
        )
    }

    #[inline]
    fn push_entry(&mut self, hash: u32, entry: HashEntry<'_>) {
        append_entry(&mut self.bytes, &entry);
        let (end_offset, is_indexed) =
            (self.bytes.len() - self.entries_start, self.layout.is_indexed);
        let (tags, offsets, expiry_times) = self.get_columns();
        if is_indexed {
            tags[..4].copy_from_slice(&hash.to_le_bytes());
            offsets[..4].copy_from_slice(&(end_offset as u32).to_le_bytes());
        } else {
            tags[0] = hash as u8;
            offsets[..2].copy_from_slice(&(end_offset as u16).to_le_bytes());
        }
        if let Some(expiry_ms) = entry.expiry_ms {
            expiry_times[..8].copy_from_slice(&expiry_ms.to_le_bytes());
        }
        self.next_index += 1;
    }

    /// Requires that `source` has the same column widths.
    fn copy_run(&mut self, source: &HashView<'_>, run: Range<usize>) -> Result<(), FormatError> {
        let layout = self.layout;
        let shift =
            (self.bytes.len() - self.entries_start).wrapping_sub(source.get_offset(run.start));
        self.bytes.extend_from_slice(source.get_entry_bytes(run.start, run.end)?);
        let select = |width: usize| run.start * width..run.end * width;
        let (tags, offsets, expiry_times) = self.get_columns();
        let (tag_width, offset_width) = (layout.get_tag_width(), layout.get_offset_width());
        tags[..run.len() * tag_width].copy_from_slice(&source.tags[select(tag_width)]);
        let source_offsets = &source.offsets[offset_width..][select(offset_width)];
        if layout.is_indexed {
            map_column(offsets, source_offsets, |offset| {
                u32::from_le_bytes(offset).wrapping_add(shift as u32).to_le_bytes()
            });
        } else {
            map_column(offsets, source_offsets, |offset| {
                u16::from_le_bytes(offset).wrapping_add(shift as u16).to_le_bytes()
            });
        }
        if layout.has_expiry && source.layout.has_expiry {
            expiry_times[..run.len() * 8].copy_from_slice(&source.expiry_times[select(8)]);
        }
        self.next_index += run.len();
        Ok(())
    }
}

fn map_column<const WIDTH: usize>(
    target: &mut [u8],
    source: &[u8],
    map: impl Fn([u8; WIDTH]) -> [u8; WIDTH],
) {
    for (target, source) in target.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
        *target = map(*source);
    }
}
