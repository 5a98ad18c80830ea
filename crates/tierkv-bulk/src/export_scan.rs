//! Reads the records of a namespace from the store, through faults and garbage collection.
//!
//! Nothing pins a snapshot. If its objects are deleted, the scan continues in a newer snapshot from
//! the start of the unfinished slot. A transaction stays within a slot, so none is split.
//! The runs below a barrier have the same rows in every manifest, so their export stays exact (K5).

use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tempfile::SpooledTempFile;
use tierkv_engine::{
    BarrierReader, EngineError, IngestError, LogReader, StoredSnapshot, is_transient, retry_read,
};
use tierkv_format::key::{get_position_slot, get_slot_positions};
use tierkv_format::ledger::{Deletion, LedgerKey};
use tierkv_format::{Barrier, NamespaceId, Position, Record, RecordKind};
use tierkv_tree::TreeContext;

use crate::export::{ExportOptions, NamespaceWriter};
use crate::export_manifest::ExportedSnapshot;
use crate::ingest::parse_records;

const PAGE_BYTES: usize = 8 << 20;
/// The scan fails after this many consecutive snapshots have completed no slot.
const MAX_SNAPSHOT_COUNT: usize = 8;

pub struct NamespaceScan {
    pub context: Arc<TreeContext>,
    pub reader: Arc<LogReader>,
    pub namespace: NamespaceId,
    /// Holds the unfinished slot, if that exceeds a page.
    pub directory: PathBuf,
    pub options: ExportOptions,
    pub ledger_key: LedgerKey,
}

pub struct ScanState {
    /// The start of the first slot that is not written yet.
    slot_start: Position,
    pub oldest: ExportedSnapshot,
    pub barrier: Option<Barrier>,
    pub erased_key_count: u64,
}

impl NamespaceScan {
    /// Passes each selected live record to `writer` once, in record order.
    pub async fn copy_records(&self, writer: &mut NamespaceWriter<'_>) -> Result<ScanState> {
        let oldest = ExportedSnapshot {
            namespace: self.namespace,
            last_batch: u64::MAX,
            branch_id: None,
            has_later_rows: false,
        };
        let mut state = ScanState { slot_start: 0, oldest, barrier: None, erased_key_count: 0 };
        let mut snapshot_count = 0;
        loop {
            let previous_start = state.slot_start;
            let Err(error) = self.scan_head(&mut state, writer).await else { return Ok(state) };
            snapshot_count = if state.slot_start > previous_start { 0 } else { snapshot_count + 1 };
            if error.downcast_ref().is_none_or(is_transient) {
                return Err(error);
            } else if snapshot_count == MAX_SNAPSHOT_COUNT {
                return Err(error).context(format!(
                    "{MAX_SNAPSHOT_COUNT} consecutive snapshots were unreadable (if `tierkv verify` finds no \
                     damage, raise the nodes' gc_grace above the time that one slot takes)"
                ));
            }
        }
    }

    async fn scan_head(
        &self,
        state: &mut ScanState,
        writer: &mut NamespaceWriter<'_>,
    ) -> Result<()> {
        let Self { context, reader, namespace, .. } = self;
        let Some(id) = self.options.snapshot_id else {
            let open = || StoredSnapshot::open_with_reader(context.clone(), *namespace, reader);
            return self.scan_snapshot(&retry_read(open).await?, None, state, writer).await;
        };
        let reader =
            retry_read(|| BarrierReader::open(context.clone(), *namespace, reader, id)).await?;
        let reader = reader.ok_or(IngestError::UnknownSnapshot)?;
        ensure!(
            self.options.accepts_lost_deletes || reader.has_complete_ledger(&self.ledger_key),
            IngestError::SnapshotBelowFloor
        );
        let barrier = state.barrier.get_or_insert_with(|| reader.barrier.clone());
        ensure!(barrier.is_same_state(&reader.barrier), IngestError::UnknownSnapshot);
        self.scan_snapshot(&reader.snapshot, Some(&reader), state, writer).await
    }

    /// Writes the slots of `snapshot` from `state.slot_start` on, and advances it past each written one.
    async fn scan_snapshot(
        &self,
        snapshot: &StoredSnapshot,
        barrier: Option<&BarrierReader>,
        state: &mut ScanState,
        writer: &mut NamespaceWriter<'_>,
    ) -> Result<()> {
        let ScanState { slot_start, oldest, erased_key_count, .. } = state;
        // A snapshot that has supplied no slot is replaced.
        oldest.has_later_rows |= *slot_start > 0 && snapshot.get_last_batch() != oldest.last_batch;
        if *slot_start == 0 || snapshot.get_last_batch() < oldest.last_batch {
            oldest.last_batch = snapshot.get_last_batch();
            oldest.branch_id = Some(snapshot.get_branch_id());
        }
        let (mut cursor, mut unfinished) = (Some(*slot_start), SpooledPages::new(&self.directory));
        let mut erased_positions = Vec::new();
        while let Some(position) = cursor {
            let read_page = || async move {
                let (stored, next) = snapshot.scan_stored(position, PAGE_BYTES).await?;
                // An unrecoverable key fails the export below, unless the export omits it anyway.
                let records = stored.into_iter().filter_map(|record| match record.get_kind() {
                    RecordKind::Damaged => Some(Ok(record)),
                    _ => snapshot.get_live_record(&record).transpose(),
                });
                Ok((records.collect::<Result<Vec<_>, _>>()?, next))
            };
            let (mut records, next) = retry_read(read_page).await?;
            records.retain(|record| record.get_key().bytes.starts_with(&self.options.prefix));
            if let Some(barrier) = barrier {
                erased_positions.extend(self.remove_erased_keys(barrier, &mut records).await?);
            }
            for record in records.iter().filter(|each| each.get_kind() == RecordKind::Damaged) {
                // With an `EngineError`, the caller tries a newer manifest.
                snapshot.get_live_record(record).map_err(EngineError::from).with_context(|| {
                    format!(
                        "a key in slot {} is unreadable; an export omits it only if --prefix excludes it, \
                         or if it was erased after --snapshot",
                        record.get_key().get_slot()
                    )
                })?;
            }
            let next_start =
                next.map(get_position_slot).map(|slot| *get_slot_positions(slot..=slot).start());
            let is_finished = |position| next_start.is_none_or(|start| position < start);
            let finished_count =
                records.partition_point(|record| is_finished(record.get_position()));
            if is_finished(*slot_start) {
                std::mem::replace(&mut unfinished, SpooledPages::new(&self.directory))
                    .write_pages(writer)
                    .await?;
                writer.write_records(&records[..finished_count]).await?;
                *erased_key_count +=
                    erased_positions.extract_if(.., |each| is_finished(*each)).count() as u64;
                *slot_start = next_start.unwrap_or(Position::MAX);
            }
            unfinished.add_page(&records[finished_count..])?;
            cursor = next;
        }
        Ok(())
    }

    /// An export is outside the erasure deadline, so it must not copy a key after its ERASE.
    async fn remove_erased_keys(
        &self,
        barrier: &BarrierReader,
        records: &mut Vec<Record>,
    ) -> Result<Vec<Position>, EngineError> {
        let compute_key =
            |record: &Record| self.ledger_key.compute_entry_key(record.get_key(), Deletion::Erase);
        let entry_keys = Vec::from_iter(records.iter().map(compute_key));
        let erased =
            retry_read(|| async { Ok(barrier.select_later_deletions(entry_keys.clone()).await?) })
                .await?;
        let mut is_erased = entry_keys.iter().map(|key| erased.binary_search(key).is_ok());
        Ok(records
            .extract_if(.., |_| is_erased.next() == Some(true))
            .map(|record| record.get_position())
            .collect())
    }
}

struct SpooledPages {
    file: SpooledTempFile,
    /// The length and the checksum of each page.
    pages: Vec<(usize, blake3::Hash)>,
}

impl SpooledPages {
    fn new(directory: &Path) -> Self {
        Self { file: tempfile::spooled_tempfile_in(PAGE_BYTES, directory), pages: Vec::new() }
    }

    fn add_page(&mut self, records: &[Record]) -> Result<()> {
        let bytes = Vec::from_iter(records.iter().map(|record| record.view().as_bytes())).concat();
        self.pages.push((bytes.len(), blake3::hash(&bytes)));
        Ok(self.file.write_all(&bytes)?)
    }

    async fn write_pages(mut self, writer: &mut NamespaceWriter<'_>) -> Result<()> {
        self.file.rewind()?;
        for (length, checksum) in self.pages {
            let mut bytes = vec![0; length];
            self.file.read_exact(&mut bytes)?;
            ensure!(blake3::hash(&bytes) == checksum, "a temporary file in --output is damaged");
            let records = Vec::from_iter(parse_records(&bytes).map(|record| record.to_record()));
            writer.write_records(&records).await?;
        }
        Ok(())
    }
}
