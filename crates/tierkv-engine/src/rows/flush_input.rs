//! Collects the dirty rows as of one exact batch, while writes continue.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_cache::{OwnedRow, Row};
use tierkv_format::paged::MIN_LARGE_VALUE_BYTES;
use tierkv_format::{Position, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Reservation, yield_if_due};

use super::large_values::EditChains;
use super::{ROW_COST_BYTES, ROWS_PER_LOCK, RowState, UnflushedSize};
use crate::engine::Engine;
use crate::error::ReadError;

/// A shorter row is copied, so that the flush misses the CPU cache only once for it.
const MAX_COPIED_BYTES: usize = 512;
const BUFFER_BYTES: usize = 32 << 10;

/// A running merge of the logs of `batches`.
pub(crate) struct LogMerge {
    pub batches: RangeInclusive<u64>,
    pub size: UnflushedSize,
    chains: EditChains,
}

/// The input of a flush, or of a merge of logs.
pub(crate) struct FlushRows {
    /// Each holds whole records, all in record order.
    parts: Vec<Bytes>,
    record_count: usize,
    /// The positions of the records that hold no value.
    valueless_positions: Vec<Position>,
    /// The batch and the encoded record of each paged hash.
    paged_hashes: Vec<(u64, Bytes)>,
    reservations: [Reservation; 2],
}

impl FlushRows {
    /// Returns the records. `update` may change each group of them.
    pub async fn list_records(&self, update: impl Fn(&mut [Record])) -> Vec<Record> {
        let mut records = Vec::with_capacity(self.record_count);
        for part in &self.parts {
            let (mut part, start) = (part.clone(), records.len());
            while !part.is_empty() {
                records.push(Record::split_from(&mut part).expect("a row is a well-formed record"));
            }
            update(&mut records[start..]);
            yield_if_due(ROWS_PER_LOCK * ROW_COST_BYTES).await;
        }
        records
    }
}

impl RowState {
    /// Starts a flush through `min_cut` or the published batch, whichever is later, and returns that.
    pub fn begin_flush(&self, min_cut: u64) -> u64 {
        let mut dirty = self.dirty.lock();
        self.index.update(|index| {
            let cut = min_cut.max(index.get_published_batch());
            index.hold_batch(Some(cut));
            dirty.begin_flush(cut);
            cut
        })
    }

    /// Starts a merge of the logs from `first_batch` through the published batch.
    pub fn begin_log_merge(&self, first_batch: u64) -> LogMerge {
        let mut dirty = self.dirty.lock();
        (dirty.is_merging_logs, dirty.is_holding_versions) = (true, true);
        let last_batch = self.index.update(|index| {
            index.hold_batch(Some(index.get_published_batch()));
            index.get_published_batch()
        });
        let (size, chains) = (dirty.get_size(), dirty.large_values.take_chains());
        LogMerge { batches: first_batch..=last_batch, size, chains }
    }

    /// Ends the merge of `batches`. `merged_log` has the positions and the length of its published log.
    pub fn finish_log_merge(
        &self,
        batches: RangeInclusive<u64>,
        merged_log: Option<(Arc<[Position]>, usize)>,
    ) {
        let mut dirty = self.dirty.lock();
        dirty.is_merging_logs = false;
        // A FLUSHALL has removed positions since they were collected.
        if let Some((positions, log_bytes)) =
            merged_log.filter(|_| !self.index.has_unflushed_clear())
        {
            dirty.merge_batches(batches, positions, log_bytes);
        }
        self.index.update(|index| dirty.update_reservation(index));
    }

    /// Returns the records of the merged log.
    pub async fn collect_merged_rows(
        &self,
        merge: &LogMerge,
        engine: &Engine,
    ) -> Result<FlushRows, ReadError> {
        self.collect_rows(merge.batches.clone(), &merge.chains, engine).await
    }

    /// Returns the rows of the running flush, whose `cut` must be published.
    pub async fn collect_flush_rows(
        &self,
        cut: u64,
        engine: &Engine,
    ) -> Result<FlushRows, ReadError> {
        self.collect_rows(0..=cut, &EditChains::default(), engine).await
    }

    /// Returns the last version of each key in `batches`, whose end is held, or its edit in `chains`.
    async fn collect_rows(
        &self,
        batches: RangeInclusive<u64>,
        chains: &EditChains,
        engine: &Engine,
    ) -> Result<FlushRows, ReadError> {
        let mut merged = self.dirty.lock().merge_positions(0, batches.clone());
        let (first_batch, cut) = batches.into_inner();
        let find_edit =
            |row: Row<'_>| chains.find_edit(row.get_record(), row.get_batch(), first_batch);
        let (mut parts, mut buffer) = (Vec::new(), bytes::BytesMut::new());
        let (mut record_count, mut valueless_positions, mut paged_hashes) =
            (0, Vec::new(), Vec::new());
        let (mut positions, mut reservation) =
            (Vec::new(), engine.memtable_memory.force_reserve(0));
        // In the memtables' pool, the copies of large values would make the flushes of all others due.
        let mut large_reservation = engine.queue_memory.force_reserve(0);
        loop {
            positions.clear();
            positions.extend(merged.by_ref().take(ROWS_PER_LOCK));
            self.prefetch_rows(positions.iter().copied());
            let (mut copied_bytes, mut encoded_rows) = (0, Vec::new());
            self.index.update(|index| {
                for position in &positions {
                    let rows = index.list_dirty_rows(*position, cut).into_iter();
                    for row in rows.filter(|row| row.get_batch() >= first_batch) {
                        let record = row.get_record();
                        let (bytes, paged_value) = record.into_parts();
                        let needs_encoding = paged_value.is_some() || find_edit(row).is_some();
                        let is_shared = bytes.len() > MAX_COPIED_BYTES || needs_encoding;
                        let is_full = buffer.capacity() - buffer.len() < bytes.len();
                        if (is_shared || is_full) && !buffer.is_empty() {
                            parts.push(buffer.split().freeze());
                        }
                        if needs_encoding {
                            encoded_rows.push((parts.len(), row.share()));
                            parts.push(Bytes::new());
                        } else if is_shared {
                            parts.push(Bytes::from_owner(row.share()));
                        } else {
                            buffer.reserve(if is_full { BUFFER_BYTES } else { 0 });
                            buffer.extend_from_slice(bytes);
                            copied_bytes += bytes.len();
                        }
                        record_count += 1;
                        valueless_positions
                            .extend((!record.get_kind().is_value()).then_some(position));
                    }
                }
            });
            reservation.force_grow(copied_bytes + positions.len() * size_of::<Record>());
            for (part_index, row) in encoded_rows {
                let (mut bytes, edit) = (Vec::new(), find_edit(row.view()));
                if let Some(edit) = edit {
                    record_probe("engine.edits_merged");
                    edit.append_record(&mut bytes, row.view().get_record());
                } else {
                    record_probe("engine.paged_row_flushed");
                    row.view().get_record().append_encoded_in_steps(&mut bytes, yield_if_due).await;
                }
                match bytes.len() {
                    length @ MIN_LARGE_VALUE_BYTES.. => large_reservation.force_grow(length),
                    length => reservation.force_grow(length),
                }
                parts[part_index] = bytes.into();
                if RecordRef::from_encoded(&parts[part_index]).get_kind() == RecordKind::Hash {
                    paged_hashes.push((row.view().get_batch(), parts[part_index].clone()));
                }
            }
            if positions.len() < ROWS_PER_LOCK {
                break;
            }
            yield_if_due(ROWS_PER_LOCK * ROW_COST_BYTES).await;
        }
        parts.push(buffer.freeze());
        self.dirty.lock().is_holding_versions = false;
        self.index.update(|index| index.hold_batch(None));
        // A closed index has lost rows.
        self.get_base()?;
        let reservations = [reservation, large_reservation];
        Ok(FlushRows { parts, record_count, valueless_positions, paged_hashes, reservations })
    }

    /// Replaces the paged version of `batch` with its encoded `record`, which is read faster, unless
    /// the key has changed since.
    fn replace_paged_row(&self, record: RecordRef<'_>, batch: u64) {
        let row = OwnedRow::from_record(record);
        self.index.update(|index| {
            // A row that was loaded after an ingest can have the same batch, but is not paged.
            let newest = index.get_newest(record.get_key()).0.into_row();
            if newest.is_some_and(|row| row.get_record().get_paged_value().is_some()) {
                index.prune(row, batch);
            }
        });
    }

    /// Frees `rows`, whose flush is published, and evicts what the cache should not or cannot keep.
    pub async fn release_flush_rows(&self, mut rows: FlushRows) {
        for (batch, bytes) in rows.paged_hashes {
            self.replace_paged_row(RecordRef::from_encoded(&bytes), batch);
            yield_if_due(bytes.len()).await;
        }
        while !rows.parts.is_empty() {
            rows.parts.truncate(rows.parts.len().saturating_sub(ROWS_PER_LOCK));
            yield_if_due(ROWS_PER_LOCK * ROW_COST_BYTES).await;
        }
        drop(rows.reservations);
        for positions in rows.valueless_positions.chunks(ROWS_PER_LOCK) {
            self.prefetch_rows(positions.iter().copied());
            self.index.update(|index| {
                positions.iter().for_each(|position| index.remove_redundant_rows(*position));
            });
            yield_if_due(ROWS_PER_LOCK * ROW_COST_BYTES).await;
        }
        self.cache.evict_excess_rows().await;
    }
}
