//! Reads the records of a namespace from the store, through faults and garbage collection.
//!
//! Nothing pins a snapshot. If its objects are deleted, the scan continues in a newer snapshot from
//! the start of the unfinished slot. A transaction stays within a slot, so none is split.

use std::io::{Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::SpooledTempFile;
use tierkv_engine::{EngineError, LogReader, ReadError, StoredSnapshot, TreeError};
use tierkv_format::key::{get_position_slot, get_slot_positions};
use tierkv_format::{NamespaceId, Position, Record};
use tierkv_store::{ClockError, StoreError};
use tierkv_tree::TreeContext;
use tokio::time::{Instant, sleep};

use crate::export_manifest::ExportedSnapshot;
use crate::ingest::parse_records;

const PAGE_BYTES: usize = 8 << 20;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A read fails after transient errors for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// A wrong 404 or a damaged download does not end a snapshot until this many reads have failed.
const MAX_READ_COUNT: usize = 2;
/// The scan fails after this many consecutive snapshots have completed no slot.
const MAX_SNAPSHOT_COUNT: usize = 8;

pub struct NamespaceScan<'a> {
    pub context: &'a Arc<TreeContext>,
    pub reader: &'a LogReader,
    pub namespace: NamespaceId,
    /// Holds the unfinished slot, if that exceeds a page.
    pub directory: &'a Path,
}

fn is_transient(error: &EngineError) -> bool {
    matches!(
        error,
        EngineError::Store(StoreError::Unavailable { .. })
            | EngineError::Read(ReadError::Tree(TreeError::Unavailable(_)))
            | EngineError::Timeout(_)
            | EngineError::Clock(ClockError::NoDate | ClockError::Store(_))
    )
}

async fn retry_read<T, F: Future<Output = Result<T, EngineError>>>(
    read: impl Fn() -> F,
) -> Result<T, EngineError> {
    let (mut first_failure_time, mut delay, mut read_count) = (None, FIRST_RETRY_DELAY, 1);
    loop {
        match read().await {
            Err(error) if is_transient(&error) => {
                if first_failure_time.get_or_insert_with(Instant::now).elapsed() > STALL_TIMEOUT {
                    return Err(error);
                }
            }
            Err(_) if read_count < MAX_READ_COUNT => read_count += 1,
            result => return result,
        }
        sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

impl NamespaceScan<'_> {
    /// Passes each live record to `visit` once, in record order. Returns the oldest snapshot.
    pub async fn visit_records(
        &self,
        mut visit: impl FnMut(&[Record]) -> Result<()>,
    ) -> Result<ExportedSnapshot> {
        let (mut slot_start, mut snapshot_count) = (0, 0);
        let mut oldest = ExportedSnapshot {
            namespace: self.namespace,
            last_batch: u64::MAX,
            branch_id: None,
            has_later_rows: false,
        };
        loop {
            let previous_start = slot_start;
            let Err(error) = self.scan_snapshot(&mut slot_start, &mut oldest, &mut visit).await
            else {
                return Ok(oldest);
            };
            snapshot_count = if slot_start > previous_start { 0 } else { snapshot_count + 1 };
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

    /// Visits the slots of a new snapshot from `slot_start` on, and advances it past each visited one.
    async fn scan_snapshot(
        &self,
        slot_start: &mut Position,
        oldest: &mut ExportedSnapshot,
        visit: &mut impl FnMut(&[Record]) -> Result<()>,
    ) -> Result<()> {
        let open =
            || StoredSnapshot::open_with_reader(self.context.clone(), self.namespace, self.reader);
        let snapshot = &retry_read(open).await?;
        // A snapshot that has supplied no slot is replaced.
        oldest.has_later_rows |= *slot_start > 0 && snapshot.get_last_batch() != oldest.last_batch;
        if *slot_start == 0 || snapshot.get_last_batch() < oldest.last_batch {
            oldest.last_batch = snapshot.get_last_batch();
            oldest.branch_id = Some(snapshot.get_branch_id());
        }
        let (mut cursor, mut unfinished) = (Some(*slot_start), SpooledPages::new(self.directory));
        while let Some(position) = cursor {
            let read_page =
                || async move { Ok(snapshot.scan_in_background(position, PAGE_BYTES).await?) };
            let (records, next) = retry_read(read_page).await?;
            let next_start =
                next.map(get_position_slot).map(|slot| *get_slot_positions(slot..=slot).start());
            let is_finished = |position| next_start.is_none_or(|start| position < start);
            let finished_count =
                records.partition_point(|record| is_finished(record.get_position()));
            if is_finished(*slot_start) {
                std::mem::replace(&mut unfinished, SpooledPages::new(self.directory))
                    .visit_pages(visit)?;
                visit(&records[..finished_count])?;
                *slot_start = next_start.unwrap_or(Position::MAX);
            }
            unfinished.add_page(&records[finished_count..])?;
            cursor = next;
        }
        Ok(())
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

    fn visit_pages(mut self, visit: &mut impl FnMut(&[Record]) -> Result<()>) -> Result<()> {
        self.file.rewind()?;
        self.pages.into_iter().try_for_each(|(length, checksum)| {
            let mut bytes = vec![0; length];
            self.file.read_exact(&mut bytes)?;
            ensure!(blake3::hash(&bytes) == checksum, "a temporary file in --output is damaged");
            visit(&Vec::from_iter(parse_records(&bytes).map(|record| record.to_record())))
        })
    }
}
