//! Uploads the run of an open ingest, without the data that the ledger drops. It runs outside the
//! nodes and uses only the store, so any source of sorted records can supply it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::element::{list_elements, replace_elements};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::segment::BlockRecords;
use tierkv_format::{ClusterRecord, FormatError, Manifest, NamespaceId, Record, RecordRef};
use tierkv_runtime::Env;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Store;
use tierkv_tree::{DeletedData, RunBuilder, RunRange, Tree, TreeContext, VerifyError};
use tokio::time::Instant;

use super::{CommitRequest, IngestError};
use crate::backoff::Backoff;
use crate::ledger::Source;
use crate::manifest::read_head;
use crate::recovery::EpochAllocator;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A compaction can delete the objects that a read of the ledger needs, which looks like damage.
const MAX_DAMAGED_READ_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BuildSummary {
    pub row_count: u64,
    pub deleted_row_count: u64,
    pub deleted_field_count: u64,
    /// The rows that are omitted, because their key has moved data, lacks a part of the row (L11), or has a
    /// field or member that the ledger drops.
    pub unmerged_row_count: u64,
}

/// An ingest for which [`crate::Namespace::begin_ingest`] has returned [`super::IngestState::Open`].
#[derive(Clone, Copy, Debug)]
pub struct IngestTarget {
    pub namespace: NamespaceId,
    pub job_id: u64,
    pub ingest_id: u64,
}

impl IngestTarget {
    /// Fails if the builder would now refuse the rows of `source` because of its last batch.
    pub async fn check_source_batch(
        self,
        store: &Store,
        env: &Env,
        source: Source,
    ) -> Result<(), IngestError> {
        match self.read_manifest(store, env).await {
            Err(IngestError::AlreadyCommitted) => Ok(()),
            manifest => Ok(source.check_floor_batch(manifest?.get_floor_batch())?),
        }
    }

    /// Returns the published manifest, in which the ingest is open.
    pub async fn read_manifest(
        self,
        store: &Store,
        env: &Env,
    ) -> Result<Arc<Manifest>, IngestError> {
        let (mut backoff, start_time) = (Backoff::new(MAX_RETRY_DELAY), Instant::now());
        let manifest = loop {
            match read_head(store, self.namespace).await {
                Err(error)
                    if error.may_be_transient()
                        && start_time.elapsed() < RunBuilder::RETRY_TIMEOUT =>
                {
                    backoff.wait(env).await
                }
                head => break head?.manifest,
            }
        };
        match manifest.tree.ingest {
            Some(ingest) if ingest.id == self.ingest_id => Ok(manifest),
            _ if manifest.tree.committed_job_ids.contains(&self.job_id) => {
                Err(IngestError::AlreadyCommitted)
            }
            _ => Err(IngestError::Closed),
        }
    }
}

/// Makes `store` start no upload after `expiry_time`, on which erasure relies. `begin_times` are
/// readings of the monotonic clock and the wall clock from before the BEGIN.
pub fn limit_uploads(env: &Env, store: &Store, begin_times: (Instant, u64), expiry_time: Instant) {
    let (env, expiry_ms) =
        (env.clone(), begin_times.1 + (expiry_time - begin_times.0).as_millis() as u64);
    // After a pause, a retry can run before a timeout does. Only the wall clock counts a suspension.
    store.set_upload_gate(move || Instant::now() < expiry_time && env.get_unix_ms() < expiry_ms);
}

/// The rules that the rows of an export may break.
#[derive(Clone, Copy, Default)]
pub struct ExportOverrides {
    /// Lifts L11.
    pub restores_ended_data: bool,
    /// Lifts L12.
    pub replaces_moved_data: bool,
}

/// Holds about five segments in memory. After an error it must be discarded.
pub struct IngestBuilder {
    context: Arc<TreeContext>,
    target: IngestTarget,
    ledger_key: LedgerKey,
    source_batch: Option<u64>,
    /// See [`CommitRequest::included_batch`].
    included_batch: Option<(u64, u64)>,
    overrides: ExportOverrides,
    tree: Arc<Tree>,
    /// The manifest of `tree`.
    manifest: Arc<Manifest>,
    run: RunBuilder,
    /// The records that are not checked against the ledger yet.
    buffer: Vec<u8>,
    summary: BuildSummary,
}

impl IngestBuilder {
    /// `run_bytes` estimates the size of all records, which selects the codec and the filter width.
    pub async fn open(
        context: Arc<TreeContext>,
        cluster: &ClusterRecord,
        ledger_key: LedgerKey,
        target: IngestTarget,
        run_bytes: u64,
    ) -> Result<Self, IngestError> {
        let (namespace, manifest) =
            (target.namespace, target.read_manifest(&context.store, &context.env).await?);
        let parts = manifest.tree.runs.iter().flat_map(|run| &run.parts);
        let older_bytes = parts.map(|part| part.summary.record_bytes).sum();
        let positions = cluster.get_slot_map().get_positions(namespace);
        let range = RunRange { namespace, positions, run_bytes, older_bytes };
        let allocator =
            Arc::new(EpochAllocator { env: context.env.clone(), epoch: target.ingest_id });
        context.enable_paged_filters();
        let tree = Tree::open(context.clone(), namespace, manifest.tree.clone());
        tree.mark_as_unpinned();
        let (run, summary) =
            (RunBuilder::new(context.clone(), allocator, range), BuildSummary::default());
        Ok(Self {
            context,
            target,
            ledger_key,
            source_batch: None,
            included_batch: None,
            overrides: ExportOverrides::default(),
            tree,
            manifest,
            run,
            buffer: Vec::new(),
            summary,
        })
    }

    /// See [`Source::last_batch`] and [`Source::branch_id`].
    pub fn with_source_batch(self, source_batch: Option<u64>, branch_id: u64) -> Self {
        let source = Source { last_batch: source_batch, branch_id, ..Source::default() };
        let batch = source.find_included_batch(self.manifest.ledger.as_ref());
        Self { source_batch, included_batch: (batch > 0).then_some((batch, branch_id)), ..self }
    }

    pub fn with_overrides(self, overrides: ExportOverrides) -> Self {
        Self { overrides, ..self }
    }

    /// Adds a value, or a tombstone that removes its key. Keys must ascend in record order.
    pub async fn add_record(&mut self, record: RecordRef<'_>) -> Result<(), IngestError> {
        self.buffer.extend_from_slice(record.as_bytes());
        if self.buffer.len() >= self.context.config.segment_bytes {
            // This also stops the uploads of an ingest that has ended.
            self.reload_tree().await?;
            self.write_buffer().await?;
        }
        Ok(())
    }

    /// Adds a record of a restore, which has applied the ledger itself. No other record may be added.
    pub async fn add_restored_record(&mut self, record: RecordRef<'_>) -> Result<(), IngestError> {
        Ok(self.run.add_record(record).await?)
    }

    async fn reload_tree(&mut self) -> Result<(), IngestError> {
        let manifest = self.target.read_manifest(&self.context.store, &self.context.env).await?;
        self.tree = self.tree.open_version(manifest.tree.clone());
        self.manifest = manifest;
        Ok(())
    }

    /// Also returns the indexes of the rows that count in [`BuildSummary::unmerged_row_count`].
    async fn find_deleted_data<'a>(
        &mut self,
        records: &[RecordRef<'a>],
    ) -> Result<(Vec<(usize, DeletedData<'a>)>, BTreeSet<usize>), IngestError> {
        let ingest = self.tree.get_open_ingest().ok_or(IngestError::Closed)?;
        let source = Source {
            last_batch: self.source_batch,
            accepts_lost_deletes: ingest.accepts_lost_deletes,
            ..Source::default()
        };
        let must_keep_ended_data = (self.included_batch.is_some() || self.source_batch == Some(0))
            && !self.overrides.restores_ended_data
            && !(ingest.accepts_lost_deletes || ingest.ignores_drops || ingest.restores_erased);
        let positions = Vec::from_iter(
            records.iter().map(|record| self.ledger_key.compute_row_position(record.get_key())),
        );
        let (mut backoff, mut read_count) = (Backoff::new(MAX_RETRY_DELAY), 1);
        let deadline = Instant::now() + RunBuilder::RETRY_TIMEOUT;
        loop {
            source.check_floor_batch(self.manifest.get_floor_batch())?;
            let read = async {
                let deleted = self
                    .tree
                    .find_deleted_data(
                        &self.ledger_key,
                        ingest.cutoff_ms,
                        self.source_batch,
                        self.included_batch.map_or(0, |(batch, _)| batch),
                        records.iter().copied(),
                        &positions,
                    )
                    .await?;
                let (tree, key) = (&self.tree, &self.ledger_key);
                let mut unmerged_indexes = tree.find_rewritten_rows(records, &deleted).await?;
                if !self.overrides.replaces_moved_data {
                    unmerged_indexes.extend(
                        tree.find_move_destinations(key, self.source_batch, records, &positions)
                            .await?,
                    );
                }
                if must_keep_ended_data {
                    let now_ms = self.manifest.clock_ms.max(ingest.start_ms);
                    unmerged_indexes.extend(tree.find_ended_data(records, &deleted, now_ms).await?);
                }
                Ok((deleted, unmerged_indexes))
            };
            match read.await {
                Err(VerifyError::Read(error))
                    if !error.is_damage() && Instant::now() < deadline => {}
                Err(VerifyError::Read(_)) if read_count < MAX_DAMAGED_READ_COUNT => read_count += 1,
                result => return Ok(result?),
            }
            backoff.wait(&self.context.env).await;
            self.reload_tree().await?;
        }
    }

    async fn write_buffer(&mut self) -> Result<(), IngestError> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let blocks = [Bytes::from(std::mem::take(&mut self.buffer))];
        let records = Vec::from_iter(BlockRecords::new(&blocks));
        let (deleted, unmerged_indexes) = self.find_deleted_data(&records).await?;
        let mut deleted = deleted.into_iter().peekable();
        for (index, record) in records.into_iter().enumerate() {
            let data = deleted.next_if(|(other, _)| *other == index).map(|(_, data)| data);
            if unmerged_indexes.contains(&index) && data != Some(DeletedData::Row) {
                self.summary.unmerged_row_count += 1;
                continue;
            }
            let Some(data) = data else {
                self.summary.row_count += 1;
                self.add_live_data(record).await?;
                continue;
            };
            record_probe("engine.ingested_data_dropped");
            let DeletedData::Fields(fields) = data else {
                self.summary.deleted_row_count += 1;
                continue;
            };
            let remainder = remove_fields(record, &fields).map_err(VerifyError::from)?;
            if self.source_batch.is_some() || record.get_kind().is_collection() {
                // An exported row without a live element changes nothing.
                let pruned = remainder.view().apply_expiry(self.manifest.clock_ms);
                let pruned = pruned.map_err(VerifyError::from)?;
                if !pruned.as_ref().map_or(&remainder, |(live, _)| live).get_kind().is_value() {
                    self.summary.deleted_row_count += 1;
                    continue;
                }
            }
            if remainder.get_kind().is_value() {
                self.summary.row_count += 1;
                self.summary.deleted_field_count += fields.len() as u64;
            } else {
                self.summary.deleted_row_count += 1;
            }
            // A row without remaining fields still removes those that it lacks.
            self.add_live_data(remainder.view()).await?;
        }
        Ok(())
    }

    async fn add_live_data(&mut self, record: RecordRef<'_>) -> Result<(), IngestError> {
        let pruned = record.apply_expiry(self.manifest.clock_ms).map_err(VerifyError::from)?;
        Ok(self.run.add_record(pruned.as_ref().map_or(record, |(live, _)| live.view())).await?)
    }

    /// Uploads the list of all segments, and returns the request that commits them.
    pub async fn finish(mut self) -> Result<(CommitRequest, BuildSummary), IngestError> {
        self.write_buffer().await?;
        let index = self.run.finish_as_index().await?;
        let (job_id, included_batch) = (self.target.job_id, self.included_batch);
        Ok((CommitRequest { job_id, index, included_batch }, self.summary))
    }
}

/// Returns the hash or collection `record` without `fields`, or a tombstone if nothing remains.
fn remove_fields(record: RecordRef<'_>, fields: &[&[u8]]) -> Result<Record, FormatError> {
    let (fields, mut elements) = (BTreeSet::from_iter(fields), list_elements(record)?);
    elements.retain(|element| !fields.contains(&element.name));
    replace_elements(record, &elements, record.get_expiry_ms())?
        .ok_or(FormatError::Malformed("value size"))
}
