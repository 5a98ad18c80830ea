//! Checks many rows at once against the ledger entries below the barrier. It reads each filter and
//! each block that may hold an entry once for all rows, and fills no cache.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::element::{Element, list_elements};
use tierkv_format::ended_data::ExportedRow;
use tierkv_format::key::is_request;
use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey};
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::segment::{
    BlockRecords, Extent, FilterInfo, FilterPage, RecordSummary, are_frames_intact, decode_block,
    is_frame_intact,
};
use tierkv_format::{
    DroppedPrefix, FormatError, OwnedKey, Position, Record, RecordKind, RecordRef, SegmentInfo,
    get_position_slot,
};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_runtime::yield_if_due;

use super::VerifyError;
use crate::error::ReadError;
use crate::run::{Run, intersect};
use crate::source::{Access, Source};
use crate::tree::Tree;

const ACCESS: Access = Access::WARM_UP;
const CONCURRENT_SEGMENT_COUNT: usize = 4;
const CONCURRENT_BLOCK_COUNT: usize = 8;
/// The work of one digest, and of one filter probe, as byte counts for [`yield_if_due`].
const DIGEST_COST_BYTES: usize = 512;
pub(super) const PROBE_COST_BYTES: usize = 16;
const PROBES_PER_YIELD: usize = 512;
/// A bitmap with this many bits for each filter entry answers most probes without a search.
const BITMAP_BITS_PER_CODE: usize = 32;

/// What the ledger drops from a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeletedData<'a> {
    Row,
    /// Holds fields of a hash, or members of a collection.
    Fields(Vec<&'a [u8]>),
}

impl Tree {
    /// Returns the index of each of `records` with data whose deletion became visible at or after
    /// `cutoff_ms` or follows `source_batch`, and that data, in index order. `records` are in record order, and `positions` has
    /// [`LedgerKey::compute_row_position`] of each, unless [`Self::may_have_ledger_entries`] is false.
    /// An ERASE applies whatever its time (L10). The deletions through `included_batch` drop nothing.
    pub async fn find_deleted_data<'a>(
        &self,
        ledger_key: &LedgerKey,
        cutoff_ms: u64,
        source_batch: Option<u64>,
        included_batch: u64,
        records: impl Iterator<Item = RecordRef<'a>>,
        positions: &[Position],
    ) -> Result<Vec<(usize, DeletedData<'a>)>, VerifyError> {
        let last_earlier_batch = self.ingest.map_or(0, |ingest| ingest.last_batch_before_cutoff);
        let restores_erased = self.ingest.is_some_and(|ingest| ingest.restores_erased);
        let cutoff = Cutoff {
            time_ms: cutoff_ms,
            last_earlier_batch,
            included_batch,
            restores_erased,
            source_batch,
        };
        let entries = self.load_entries(positions, cutoff).await?;
        // A drop that follows the BEGIN hides the run's keys by itself.
        let applies = |each: &&DroppedPrefix| {
            self.ingest
                .is_some_and(|ingest| each.batch < ingest.barrier_batch && !ingest.ignores_drops)
                && each.applies_to_source(cutoff_ms, source_batch, included_batch)
                && !is_bug_planted("ingest_ignores_drop")
        };
        let drops = Vec::from_iter(self.dropped_prefixes.iter().filter(applies));
        if (entries.is_empty() && drops.is_empty()) || is_bug_planted("ingest_ignores_ledger") {
            return Ok(Vec::new());
        }
        let entry_positions = BTreeSet::from_iter(entries.iter().map(|entry| entry.position));
        let (mut deleted, mut fields) = (Vec::new(), Vec::new());
        for (index, record) in records.enumerate() {
            yield_if_due(PROBE_COST_BYTES).await;
            if drops.iter().any(|each| each.matches_key(record.get_key())) {
                deleted.push((index, DeletedData::Row));
                continue;
            } else if entries.is_empty() || !entry_positions.contains(&positions[index]) {
                continue;
            }
            let [is_deleted, is_erased, has_deleted_field] = (ledger_key
                .compute_row_keys(record.get_key()))
            .map(|entry_key| entries.contains(&entry_key.view().to_owned_key()));
            if is_deleted || is_erased {
                deleted.push((index, DeletedData::Row));
            } else if has_deleted_field {
                for Element { name: field, .. } in list_elements(record)? {
                    let entry_key =
                        ledger_key.compute_entry_key(record.get_key(), Deletion::Field(field));
                    fields.push((index, field, entry_key));
                    yield_if_due(DIGEST_COST_BYTES).await;
                }
            }
        }
        let positions =
            Vec::from_iter(fields.iter().map(|(.., entry_key)| entry_key.view().position));
        let entries = self.load_entries(&positions, cutoff).await?;
        fields.retain(|(.., entry_key)| entries.contains(&entry_key.view().to_owned_key()));
        deleted.extend(fields.chunk_by(|left, right| left.0 == right.0).map(|fields| {
            (fields[0].0, DeletedData::Fields(fields.iter().map(|(_, field, _)| *field).collect()))
        }));
        deleted.sort_by_key(|(index, _)| *index);
        Ok(deleted)
    }

    /// Calls `visit` with each element of `deleted`, and the record below the ingest for its key in `records`.
    pub(super) async fn visit_current_records(
        &self,
        records: &[RecordRef<'_>],
        deleted: &[&(usize, DeletedData<'_>)],
        mut visit: impl FnMut(usize, &DeletedData<'_>, Option<RecordRef<'_>>) -> Result<(), FormatError>,
    ) -> Result<(), VerifyError> {
        let tree = self.select_runs(self.get_runs_below_ingest().iter(), None);
        let keys = Vec::from_iter(deleted.iter().map(|(index, _)| records[*index].get_key()));
        let mut visited_count = 0;
        while visited_count < keys.len() {
            for current in tree.find_first_records(&keys[visited_count..]).await? {
                let (index, data) = deleted[visited_count];
                visit(*index, data, current.as_ref().map(Record::view))?;
                visited_count += 1;
                yield_if_due(records[*index].get_length()).await;
            }
        }
        Ok(())
    }

    /// Returns the indexes of the `records` whose key has a field of `deleted` at the start of the ingest.
    pub async fn find_rewritten_rows(
        &self,
        records: &[RecordRef<'_>],
        deleted: &[(usize, DeletedData<'_>)],
    ) -> Result<BTreeSet<usize>, VerifyError> {
        let start_ms = self.ingest.map_or(0, |ingest| ingest.start_ms);
        let is_live = |expiry_ms: Option<u64>| expiry_ms.is_none_or(|ms| ms >= start_ms);
        let deleted = Vec::from_iter(deleted.iter().filter(|(_, data)| *data != DeletedData::Row));
        let mut indexes = BTreeSet::new();
        self.visit_current_records(records, &deleted, |index, data, current| {
            if let (DeletedData::Fields(fields), Some(current)) = (data, current)
                && current.get_kind() == records[index].get_kind()
                && is_live(current.get_expiry_ms())
            {
                let (fields, elements) = (BTreeSet::from_iter(fields), list_elements(current)?);
                if elements
                    .iter()
                    .any(|each| fields.contains(&each.name) && is_live(each.expiry_ms))
                {
                    indexes.insert(index);
                }
            }
            Ok(())
        })
        .await?;
        Ok(indexes)
    }

    /// Returns the indexes of the `records` of an export that would bring back data which has ended at
    /// `now_ms` (L11). `deleted` is what the ledger drops of them.
    pub async fn find_ended_data(
        &self,
        records: &[RecordRef<'_>],
        deleted: &[(usize, DeletedData<'_>)],
        now_ms: u64,
    ) -> Result<Vec<usize>, VerifyError> {
        let mut deleted = deleted.iter().peekable();
        let rows = (0..records.len()).map(|index| {
            let entry = deleted.next_if(|(other, _)| *other == index);
            entry.cloned().unwrap_or((index, DeletedData::Fields(Vec::new())))
        });
        let rows = Vec::from_iter(rows.filter(|(_, data)| *data != DeletedData::Row));
        let mut ended = Vec::new();
        self.visit_current_records(records, &Vec::from_iter(&rows), |index, data, current| {
            let (record, mut elements) = (records[index], list_elements(records[index])?);
            if let DeletedData::Fields(fields) = data {
                let fields = BTreeSet::from_iter(fields);
                elements.retain(|element| !fields.contains(&element.name));
            }
            let row = ExportedRow {
                kind: record.get_kind(),
                expiry_ms: record.get_expiry_ms(),
                elements,
            };
            ended.extend(row.has_ended_data(current, now_ms)?.then_some(index));
            Ok(())
        })
        .await?;
        Ok(ended)
    }

    /// Returns the indexes of the `records` whose key exists, and has the entry of a move to it after
    /// `source_batch` (K7). `positions` is as for [`Self::find_deleted_data`].
    pub async fn find_move_destinations(
        &self,
        ledger_key: &LedgerKey,
        source_batch: Option<u64>,
        records: &[RecordRef<'_>],
        positions: &[Position],
    ) -> Result<Vec<usize>, VerifyError> {
        let Some(included_batch) = source_batch else {
            return Ok(Vec::new());
        };
        let cutoff = Cutoff { included_batch, source_batch, ..Cutoff::ALL_ENTRIES };
        let entries = self.load_entries(positions, cutoff).await?;
        let entry_positions = BTreeSet::from_iter(entries.iter().map(|entry| entry.position));
        let has_entry = |index: &usize| {
            entry_positions.contains(&positions[*index]) && {
                let deletion_key = ledger_key.compute_deletion_key(records[*index].get_key(), None);
                let entry_key = RestoreEntry::MoveDestination.get_entry_key(deletion_key);
                entries.contains(&entry_key.view().to_owned_key())
            }
        };
        let candidates =
            (0..records.len()).filter(has_entry).map(|index| (index, DeletedData::Row));
        let (candidates, mut indexes) = (Vec::from_iter(candidates), Vec::new());
        self.visit_current_records(records, &Vec::from_iter(&candidates), |index, _, current| {
            indexes.extend(current.filter(|each| each.get_kind().is_value()).map(|_| index));
            Ok(())
        })
        .await?;
        Ok(indexes)
    }

    /// Returns whether `record`, a row of a restore, lacks `data`, or has it only as it was written again
    /// after its deletion (K6). `current` is the key's record below the ingest.
    pub(super) fn keeps_deletion(
        record: RecordRef<'_>,
        data: &DeletedData<'_>,
        current: Option<RecordRef<'_>>,
    ) -> Result<bool, FormatError> {
        let (DeletedData::Fields(fields), Some(current)) = (data, current) else {
            return Ok(record.get_kind() == RecordKind::Tombstone);
        };
        let current_elements = BTreeSet::from_iter(list_elements(current)?);
        let fields = BTreeSet::from_iter(fields);
        Ok((list_elements(record)?.iter())
            .all(|element| !fields.contains(&element.name) || current_elements.contains(element)))
    }

    pub fn may_have_ledger_entries(&self) -> bool {
        self.list_ledger_runs().next().is_some()
    }

    fn list_ledger_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        let runs = self.get_runs_below_ingest().iter();
        runs.filter(|run| run.get_summary().request_count > 0 || !run.damage.is_empty())
    }

    /// Returns the keys of the entries from `cutoff_ms` on at `positions`, whose slots ascend.
    pub(super) async fn load_entries(
        &self,
        positions: &[Position],
        cutoff: Cutoff,
    ) -> Result<BTreeSet<OwnedKey>, ReadError> {
        let (source, mut searches) = (&*self.source, Vec::new());
        for run in Vec::from_iter(self.list_ledger_runs()) {
            for range in &run.damage {
                range.load_filter(source, ACCESS).await?;
                if !range.info.is_dropped && positions.iter().any(|each| range.affects(*each)) {
                    return Err(range.create_error(source));
                }
            }
            let select_positions = |range| {
                let range = intersect(&range, &run.get_positions());
                let [first, last] = [*range.start(), *range.end()].map(get_position_slot);
                let start = positions.partition_point(|each| get_position_slot(*each) < first);
                let end = positions.partition_point(|each| get_position_slot(*each) <= last);
                (start < end && !range.is_empty()).then(|| &positions[start..end])
            };
            for part in &run.parts {
                if part.info.summary.request_count == 0
                    || select_positions(part.get_positions()).is_none()
                {
                    continue;
                }
                for segment in part.load_segments(source, ACCESS).await? {
                    if let Some(positions) = select_positions(segment.get_positions())
                        && segment.summary.request_count > 0
                    {
                        searches.push(source.search_segment(segment, positions, cutoff));
                    }
                }
            }
        }
        let entries =
            stream::iter(searches).buffer_unordered(CONCURRENT_SEGMENT_COUNT).try_concat();
        Ok(BTreeSet::from_iter(entries.await?))
    }
}

/// Selects the entries that apply. The builder and every owner take it from the manifest.
#[derive(Clone, Copy)]
pub(super) struct Cutoff {
    time_ms: u64,
    last_earlier_batch: u64,
    included_batch: u64,
    restores_erased: bool,
    /// Except in a restore, only the builder knows it, and so may drop more than the owner requires.
    source_batch: Option<u64>,
}

impl Cutoff {
    pub const ALL_ENTRIES: Self = Self {
        time_ms: 0,
        last_earlier_batch: 0,
        included_batch: 0,
        restores_erased: false,
        source_batch: None,
    };
}

/// An entry above `last_earlier_batch` without a time counts as recent. So does a record that is
/// malformed or marked as damaged.
fn is_recent_entry(record: RecordRef<'_>, cutoff: Cutoff) -> bool {
    match LedgerEntry::from_record(record) {
        Ok(Some(entry)) if entry.receipt_ms.is_some() && cutoff.restores_erased => false,
        Ok(Some(entry)) if cutoff.source_batch.is_some_and(|batch| entry.batch > batch) => true,
        Ok(Some(entry)) if entry.batch <= cutoff.included_batch => false,
        Ok(Some(entry)) if entry.applies_to_newer_sources() => true,
        Ok(Some(entry)) => {
            entry.batch > cutoff.last_earlier_batch
                && entry.visible_ms.is_none_or(|visible_ms| visible_ms >= cutoff.time_ms)
        }
        Ok(None) => record.get_kind() == RecordKind::Damaged,
        Err(_) => true,
    }
}

impl Source {
    /// Returns those of `positions` that the filters of `segment` list, sorted, and their blocks.
    pub(crate) async fn find_blocks(
        &self,
        segment: &SegmentInfo,
        positions: &[Position],
        access: Access,
    ) -> Result<(Vec<Position>, Vec<Extent>), ReadError> {
        let (requests, rows): (Vec<_>, Vec<_>) =
            positions.iter().partition(|each| is_request(**each));
        let mut candidates = Vec::new();
        for (filter, positions) in
            [(&segment.request_filter, requests), (&segment.key_filter, rows)]
        {
            candidates.extend(match filter.as_ref().filter(|_| !positions.is_empty()) {
                Some(filter) => self.apply_filter(segment, filter, &positions).await?,
                None => positions,
            });
        }
        candidates.retain(|position| segment.get_positions().contains(position));
        candidates.sort_unstable();
        let mut extents = Vec::new();
        let is_same_partition = |left: &Position, right: &Position| {
            segment.find_partition(*left) == segment.find_partition(*right)
        };
        for group in Vec::from_iter(candidates.chunk_by(is_same_partition)) {
            let partition =
                self.load_partition(segment, segment.find_partition(group[0]), access).await?;
            let group = group.iter().filter(|position| partition.may_contain(**position));
            let indexes = group.map(|position| partition.find_block(*position));
            extents.extend(indexes.map(|index| partition.get_extent(index..index + 1)));
        }
        extents.dedup();
        Ok((candidates, extents))
    }

    async fn search_segment(
        &self,
        segment: &SegmentInfo,
        positions: &[Position],
        cutoff: Cutoff,
    ) -> Result<Vec<OwnedKey>, ReadError> {
        let (candidates, extents) = self.find_blocks(segment, positions, ACCESS).await?;
        let (id, candidates, mut reads) = (segment.id, &candidates, Vec::new());
        for Extent { bytes: range, .. } in extents {
            reads.push(async move {
                let verify = |bytes: &[u8]| is_frame_intact(id, range.start, bytes);
                let frame = self.fetch(id, range.clone(), ACCESS, verify).await?;
                let block = decode_block(id, range.start, &frame);
                let blocks = [block.map_err(|error| self.convert_error(id, error))?];
                yield_if_due(blocks[0].len()).await;
                let entries = BlockRecords::new(&blocks).filter(|record| {
                    is_recent_entry(*record, cutoff)
                        && candidates.binary_search(&record.get_position()).is_ok()
                });
                Ok(Vec::from_iter(entries.map(|record| record.get_key().to_owned_key())))
            });
        }
        stream::iter(reads).buffer_unordered(CONCURRENT_BLOCK_COUNT).try_concat().await
    }

    /// Returns those of `positions` that `filter` lists. There is at least one, all of its family.
    async fn apply_filter(
        &self,
        segment: &SegmentInfo,
        filter: &FilterInfo,
        positions: &[Position],
    ) -> Result<Vec<Position>, ReadError> {
        let verify = |bytes: &[u8]| {
            bytes.len() == filter.get_length()
                && are_frames_intact(segment.id, filter.offset, bytes)
        };
        let pages = self.load_metadata(segment.id, filter.get_range(), ACCESS, verify).await?;
        let (code_space, mut codes) = (filter.get_code_space(&pages), Vec::new());
        let RecordSummary { record_count, request_count, .. } = segment.summary;
        let code_count = if is_request(positions[0]) { request_count } else { record_count };
        let bit_count = (code_count as usize * BITMAP_BITS_PER_CODE).max(64).next_power_of_two();
        let mut bitmap = vec![0_u64; bit_count / 64];
        let get_word_index = |code: u64| (code as usize & (bit_count - 1)) / 64;
        for page_index in 0..filter.page_count as usize {
            let page = FilterPage::decode_from_pages(segment.id, filter, page_index, &pages);
            let start = codes.len();
            page.map_err(|error| self.convert_error(segment.id, error))?.visit_codes(
                code_space,
                |code| {
                    bitmap[get_word_index(code)] |= 1 << (code % 64);
                    codes.push(code);
                },
            );
            // The codes of a page follow those of the previous one.
            codes[start..].sort_unstable();
            yield_if_due((codes.len() - start) * PROBE_COST_BYTES).await;
        }
        let mut candidates = Vec::new();
        for positions in positions.chunks(PROBES_PER_YIELD) {
            candidates.extend(positions.iter().filter(|position| {
                let code = code_space.compute_code(**position);
                bitmap[get_word_index(code)] >> (code % 64) & 1 == 1
                    && codes.binary_search(&code).is_ok()
            }));
            yield_if_due(PROBES_PER_YIELD * PROBE_COST_BYTES).await;
        }
        Ok(candidates)
    }
}
