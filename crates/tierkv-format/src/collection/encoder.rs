//! Encodes a whole collection.

use super::layout::{HASH_BYTES, Layout};
use super::sort_index_entries;
use crate::paged::{Entry, IndexEntry, PageTree, PagedValue, ValueUpdate};
use crate::record::{MAX_VALUE_BYTES, RecordKind};

/// Fills a column of keys and a column of end offsets, while it appends the entries' bytes.
pub(crate) struct ColumnWriter<'a> {
    output: &'a mut Vec<u8>,
    /// For the keys and for the offsets: where the next element goes, and its width.
    columns: [(usize, usize); 2],
    bytes_start: usize,
}

impl<'a> ColumnWriter<'a> {
    /// `gap_bytes` zero bytes separate the columns.
    pub fn new(
        output: &'a mut Vec<u8>,
        entry_count: usize,
        [key_width, offset_width]: [usize; 2],
        gap_bytes: usize,
    ) -> Self {
        let keys_start = output.len();
        let offsets_start = keys_start + entry_count * key_width + gap_bytes;
        let bytes_start = offsets_start + entry_count * offset_width;
        output.resize(bytes_start, 0);
        let columns = [(keys_start, key_width), (offsets_start, offset_width)];
        Self { output, columns, bytes_start }
    }

    fn for_members(output: &'a mut Vec<u8>, layout: Layout) -> Self {
        layout.append_header(output);
        let widths = [layout.get_key_width(), layout.get_offset_width()];
        Self::new(output, layout.member_count, widths, 0)
    }

    fn for_member_index(output: &'a mut Vec<u8>, layout: Layout) -> Self {
        Self::new(output, layout.member_count, [HASH_BYTES, 0], 0)
    }

    #[inline(always)]
    fn fill_column(&mut self, column: usize, numbers: impl ExactSizeIterator<Item = u64>) {
        #[inline(always)]
        fn write_numbers<const WIDTH: usize>(
            target: &mut [u8],
            numbers: impl Iterator<Item = u64>,
        ) {
            for (element, number) in target.as_chunks_mut::<WIDTH>().0.iter_mut().zip(numbers) {
                element.copy_from_slice(&number.to_le_bytes()[..WIDTH]);
            }
        }
        let (start, width) = self.columns[column];
        self.columns[column].0 += numbers.len() * width;
        match width {
            2 => write_numbers::<2>(&mut self.output[start..], numbers),
            4 => write_numbers::<4>(&mut self.output[start..], numbers),
            8 => write_numbers::<8>(&mut self.output[start..], numbers),
            _ => {}
        }
    }

    #[inline]
    fn append_run(&mut self, keys: &[u64], ends: &[u32], bytes: &[u8]) {
        let start = (self.output.len() - self.bytes_start) as u64;
        self.fill_column(0, keys.iter().copied());
        self.fill_column(1, ends.iter().map(|end| start + u64::from(*end)));
        self.output.extend_from_slice(bytes);
    }

    #[inline]
    fn append_index_run(&mut self, entries: &[IndexEntry]) {
        self.fill_column(0, entries.iter().map(|entry| entry.hash.into()));
        entries.iter().for_each(|entry| self.output.extend_from_slice(&entry.score));
    }

    pub async fn append_tree<F: Future<Output = ()>>(
        mut self,
        tree: &PageTree,
        pause: fn(usize) -> F,
    ) {
        for (keys, ends, bytes) in tree.list_leaves() {
            self.append_run(keys, ends, bytes);
            pause(size_of_val(keys) + size_of_val(ends) + bytes.len()).await;
        }
    }

    /// Inserts `byte_count` zero bytes before the entries. No entry may have been appended.
    pub fn reserve_column(mut self, byte_count: usize) -> Self {
        self.bytes_start += byte_count;
        self.output.resize(self.bytes_start, 0);
        self
    }
}

pub(crate) async fn append_encoded<F: Future<Output = ()>>(
    value: &PagedValue,
    output: &mut Vec<u8>,
    pause: fn(usize) -> F,
) {
    let layout = Layout::from_paged(value);
    ColumnWriter::for_members(output, layout).append_tree(&value.entries, pause).await;
    if let Some(index) = value.member_index.as_ref().filter(|_| layout.has_member_index()) {
        let mut writer = ColumnWriter::for_member_index(output, layout);
        for entries in index.list_runs(0) {
            writer.append_index_run(entries);
            pause(size_of_val(entries)).await;
        }
    }
}

/// Encodes `entries`, which come from [`Entry::new`]. Those of a sorted set or set must have distinct
/// members, in any order. For `seed`, see [`super::CollectionView::new_empty`]. The result is never paged.
pub fn encode_collection(kind: RecordKind, seed: u32, mut entries: Vec<Entry<'_>>) -> ValueUpdate {
    let member_bytes = entries.iter().map(|entry| entry.bytes.len()).sum();
    let layout = Layout { kind, member_count: entries.len(), member_bytes, seed };
    if entries.is_empty() {
        return ValueUpdate::Removed;
    } else if layout.get_encoded_length() > MAX_VALUE_BYTES {
        return ValueUpdate::TooLarge;
    } else if kind != RecordKind::List {
        entries.sort_unstable();
    }
    let mut bytes = Vec::with_capacity(layout.get_encoded_length());
    let mut writer = ColumnWriter::for_members(&mut bytes, layout);
    for entry in &entries {
        writer.append_run(&[entry.key], &[entry.bytes.len() as u32], entry.bytes);
    }
    if layout.has_member_index() {
        let index = sort_index_entries(entries.into_iter(), seed);
        ColumnWriter::for_member_index(&mut bytes, layout).append_index_run(&index);
    }
    ValueUpdate::Encoded { bytes, earliest_field_ms: None }
}
