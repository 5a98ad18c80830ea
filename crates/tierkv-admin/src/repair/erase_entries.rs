//! Keeps erased keys blocked when a repair drops the range of their ledger entries (B6).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use tierkv_engine::EpochAllocator;
use tierkv_format::erase_index::{CopyOrigin, EraseIndexRange, parse_erase_key};
use tierkv_format::ledger::{EntryKey, LedgerEntry};
use tierkv_format::{Manifest, NamespaceId, Position, RecordKind};
use tierkv_tree::{FlushInput, Tree};

use crate::Admin;

const PAGE_BYTES: u64 = 16 << 20;

/// What a record shows about a key's last ERASE. A later variant is more reliable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// It can be older than every other record.
    ScanCopy,
    /// A merge has replaced the record by one of kind `Damaged`, which has only its key.
    DamagedRecord,
    /// A command's copy, or an entry that damage hides.
    Entry,
    /// The entry stays readable.
    CurrentEntry,
}

/// Returns the sorted, disjoint ranges that cover `ranges`.
fn merge_ranges(mut ranges: Vec<RangeInclusive<Position>>) -> Vec<RangeInclusive<Position>> {
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|next, previous| {
        let is_overlapping = next.start() <= previous.end();
        if is_overlapping {
            *previous = *previous.start()..=*previous.end().max(next.end());
        }
        is_overlapping
    });
    ranges
}

/// Returns the best evidence of each ERASE whose entry is in `dropped_ranges`. One of unknown time
/// counts from `now_ms`, and confirms no receipt.
async fn collect_entries(
    tree: &Tree,
    dropped_ranges: &[RangeInclusive<Position>],
    index_range: EraseIndexRange,
    now_ms: u64,
) -> Result<BTreeMap<EntryKey, (Evidence, LedgerEntry)>> {
    let is_dropped = |position| {
        let index = dropped_ranges.partition_point(|range| *range.end() < position);
        dropped_ranges.get(index).is_some_and(|range| range.contains(&position))
    };
    let unknown_entry = LedgerEntry {
        batch: get_last_batch(tree),
        visible_ms: Some(now_ms),
        receipt_ms: Some(0),
        ..LedgerEntry::default()
    };
    // TIERKV UNBLOCK keeps the batch number of its ERASE.
    let get_rank =
        |(evidence, entry): (Evidence, LedgerEntry)| (evidence, entry.batch, entry.is_unblocked);
    let mut entries = BTreeMap::new();
    for range in dropped_ranges.iter().chain([&index_range.get_positions()]) {
        let mut cursor = Some(*range.start());
        while let Some(position) = cursor {
            let page = tree.scan_erase_records(position..=*range.end(), PAGE_BYTES).await?;
            for (record, is_current) in page.records {
                let Some((entry_key, origin)) = parse_erase_key(record.get_key())
                    .filter(|(entry_key, _)| is_dropped(entry_key.view().position))
                else {
                    continue;
                };
                let candidate = match (LedgerEntry::from_record(record.view())?, origin) {
                    (Some(entry), None) if is_current => (Evidence::CurrentEntry, entry),
                    (Some(entry), Some(CopyOrigin::Scan)) => (Evidence::ScanCopy, entry),
                    (Some(entry), _) => (Evidence::Entry, entry),
                    _ if record.get_kind() == RecordKind::Damaged => {
                        (Evidence::DamagedRecord, unknown_entry)
                    }
                    _ => continue,
                };
                let best = entries.entry(entry_key).or_insert(candidate);
                if get_rank(candidate) > get_rank(*best) {
                    *best = candidate;
                }
            }
            cursor = page.next;
        }
    }
    Ok(entries)
}

fn get_last_batch(tree: &Tree) -> u64 {
    tree.get_manifest().runs.first().map_or(0, |run| run.last_batch)
}

impl Admin {
    /// Returns `tree` with a newest run of the entries of ERASE that its dropped ranges hide or have lost.
    pub(super) async fn restore_erase_entries(
        &self,
        manifest: &Manifest,
        tree: Arc<Tree>,
        allocator: Arc<EpochAllocator>,
    ) -> Result<Arc<Tree>> {
        let runs = tree.get_manifest().runs;
        let damage = runs.iter().flat_map(|run| &run.damage).filter(|range| range.is_dropped);
        let dropped_ranges = merge_ranges(damage.map(|range| range.get_positions()).collect());
        let slot_map = self.cluster_record.get_slot_map();
        let index_range = EraseIndexRange::new(slot_map, manifest.namespace as NamespaceId);
        let entries =
            collect_entries(&tree, &dropped_ranges, index_range, manifest.clock_ms).await?;
        let records: Vec<_> = (entries.into_iter())
            .filter(|(_, (evidence, _))| *evidence != Evidence::CurrentEntry)
            .map(|(entry_key, (_, entry))| entry.to_record(entry_key.view()))
            .collect();
        if records.is_empty() {
            return Ok(tree);
        }
        // The run must stay older than every log.
        let last_batch = get_last_batch(&tree);
        let input = FlushInput { records, damage: Vec::new(), first_batch: last_batch, last_batch };
        Ok(tree.apply(&tree.flush(allocator, input).await?)?)
    }
}
