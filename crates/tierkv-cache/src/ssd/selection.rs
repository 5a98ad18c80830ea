//! Chooses the rows of a segment that enter the cache.

use tierkv_format::{NamespaceId, RecordRef};
use tierkv_runtime::yield_if_due;

use super::item::Item;
use super::level::{DEAD_HEAT, LEVEL_COUNT, MAX_HEAT};
use super::rewrite::{Changes, is_hot_in_ram, sort_items};
use super::storage::Storage;
use crate::disk::PAGE_BYTES;
use crate::ram::RowCache;

/// The header page, the directory, and the padding of the last page.
const FILE_OVERHEAD_BYTES: usize = 3 * PAGE_BYTES;
/// An item's entry in the position list, and its level.
const ITEM_OVERHEAD_BYTES: usize = 12;

/// Sorted rows that are offered to the cache, with their levels.
pub(super) struct Selection<'a> {
    items: Vec<(Item<'a>, u8)>,
    /// Includes repeated rows, which show that the caller miscounted the segment's rows.
    offered_count: usize,
    offered_bytes: [usize; LEVEL_COUNT],
    /// How many bytes of each level are kept.
    pub admitted_bytes: [usize; LEVEL_COUNT],
}

fn estimate_stored_bytes(item: Item<'_>) -> usize {
    let length = item.get_encoded_length();
    length + length / 128 + ITEM_OVERHEAD_BYTES
}

impl Changes<'_> {
    /// It exceeds [`Selection::estimate_file_bytes`] by the rows that were kept as hot.
    pub fn estimate_added_bytes(&self) -> usize {
        let item_bytes = self.new_items.iter().map(|(item, _)| estimate_stored_bytes(*item));
        item_bytes.sum::<usize>() + FILE_OVERHEAD_BYTES
    }
}

impl<'a> Selection<'a> {
    pub async fn new(rows: impl Iterator<Item = (RecordRef<'a>, u8)>) -> Self {
        let mut items: Vec<(Item<'_>, u8)> = Vec::with_capacity(rows.size_hint().1.unwrap_or(0));
        let (mut offered_bytes, mut is_sorted) = ([0; LEVEL_COUNT], true);
        for (record, heat) in rows {
            let (item, level) = (Item::Row(record), heat.min(MAX_HEAT));
            is_sorted &= items.last().is_none_or(|(last, _)| last.get_key() < item.get_key());
            offered_bytes[usize::from(level)] += estimate_stored_bytes(item);
            items.push((item, level));
            yield_if_due(0).await;
        }
        let offered_count = items.len();
        if !is_sorted {
            sort_items(&mut items);
        }
        Self { items, offered_count, offered_bytes, admitted_bytes: offered_bytes }
    }

    /// Applies the policy. `buffered_bytes` of earlier writes are not on the disk yet.
    pub fn limit_to_space(
        &mut self,
        storage: &Storage,
        namespace: NamespaceId,
        buffered_bytes: usize,
    ) {
        let (usage, has_limit) =
            (storage.get_usage(), storage.catalog.has_admission_limit(namespace));
        self.admitted_bytes =
            usage.choose_admitted_bytes(self.offered_bytes, has_limit, buffered_bytes);
    }

    pub fn estimate_file_bytes(&self) -> usize {
        self.admitted_bytes.iter().sum::<usize>() + FILE_OVERHEAD_BYTES
    }

    /// Drops the rows beyond `admitted_bytes`, except those that are hot in `row_cache`.
    pub async fn into_changes(
        mut self,
        row_cache: Option<&RowCache>,
        is_whole_segment: bool,
    ) -> Changes<'a> {
        const PREFETCH_COUNT: usize = 32;
        if self.admitted_bytes != self.offered_bytes {
            let mut kept_count = 0;
            for index in 0..self.items.len() {
                if let Some(cache) = row_cache.filter(|_| index % PREFETCH_COUNT == 0) {
                    let items = self.items[index..].iter().take(PREFETCH_COUNT);
                    cache.prefetch_rows(items.map(|(item, _)| item.get_key().position));
                }
                let (item, level) = self.items[index];
                let budget = &mut self.admitted_bytes[usize::from(level)];
                let kept_level = match budget.checked_sub(estimate_stored_bytes(item)) {
                    Some(remaining_bytes) => {
                        *budget = remaining_bytes;
                        Some(level)
                    }
                    None => {
                        (level != DEAD_HEAT && is_hot_in_ram(row_cache, item)).then_some(MAX_HEAT)
                    }
                };
                if let Some(level) = kept_level {
                    self.items[kept_count] = (item, level);
                    kept_count += 1;
                }
                yield_if_due(0).await;
            }
            self.items.truncate(kept_count);
        }
        let is_complete = is_whole_segment && self.items.len() == self.offered_count;
        Changes { new_items: self.items, is_complete, ..Changes::default() }
    }
}
