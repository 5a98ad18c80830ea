//! Ingests records from any source, in any order: it opens an ingest in each namespace, sorts the
//! records, uploads a run for each namespace, and has the owners commit them.

mod early_writes;
mod owners;
mod sink;
mod write_tracking;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use anyhow::{Context, Result, bail};
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_engine::{
    BuildSummary, CommitRequest, IngestBuilder, IngestError, IngestState, IngestTarget, Source,
    limit_uploads,
};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, Expiry, NamespaceId};
use tierkv_runtime::{Env, MemoryPool, yield_if_due};
use tierkv_store::Store;
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

pub use self::owners::OwnerClient;
pub use self::sink::{RecordSink, parse_records};
use self::sink::{SortedGroup, sort_records};
use crate::progress::Progress;
use crate::sorter::SortedRecords;

/// Owners remember the writes before a BEGIN only briefly, so no BEGIN of a default cluster waits for another.
const CONCURRENT_REQUEST_COUNT: usize = 512;
const CONCURRENT_READ_COUNT: usize = 32;
const PROGRESS_STEP_BYTES: u64 = 4 << 20;
/// Marks the record of an expired row. It replaces the earlier records of its key, and is not uploaded.
pub const EXPIRED_ROW_EXPIRY: Expiry = Expiry { key_ms: Some(1), ..Expiry::NEVER };

#[derive(Clone, Copy)]
pub struct OpenIngest {
    pub id: u64,
    /// Erasure relies on no upload following it.
    expiry_time: Instant,
}

pub type OpenIngests = BTreeMap<NamespaceId, OpenIngest>;

/// The last batch of each namespace in an export, and its branch ID or 0.
pub type SourceBatches = BTreeMap<NamespaceId, (u64, u64)>;

/// What BEGIN does in a namespace that has the ingest of another job.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BusyPolicy {
    Fail,
    AbortOtherJob,
    Skip,
}

/// Runs once a namespace is built, before its commit.
type SaveSummary<'a> = dyn Fn(NamespaceId, BuildSummary) -> Result<()> + Sync + 'a;

pub struct IngestJob<'a> {
    /// A later attempt with the same ID skips the namespaces that have committed.
    pub id: u64,
    pub env: Env,
    pub runtime: Handle,
    pub store: Store,
    pub owners: OwnerClient<'a>,
    pub cluster: ClusterRecord,
    pub ledger_key: LedgerKey,
    pub overrides: tierkv_engine::ExportOverrides,
    pub thread_count: usize,
    pub sort_memory_bytes: usize,
    pub temporary_directory: PathBuf,
}

/// Runs `run` for each of `items` on `thread_count` threads. After an error it starts no other
/// item, and sets the flag that `run` receives.
pub fn run_in_parallel<T>(
    items: impl ExactSizeIterator<Item = T> + Send,
    thread_count: usize,
    run: impl Fn(T, &AtomicBool) -> Result<()> + Sync,
) -> Result<()> {
    let thread_count = thread_count.min(items.len());
    let (items, has_failed) = (Mutex::new(items), AtomicBool::new(false));
    let take_item =
        || items.lock().expect("no thread panics").next().filter(|_| !has_failed.load(Relaxed));
    let run_items = || {
        let result = std::iter::from_fn(take_item).try_for_each(|item| run(item, &has_failed));
        result.inspect_err(|_| has_failed.store(true, Relaxed))
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_items)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}

impl IngestJob<'_> {
    /// Adds each of `namespaces` that has not committed this job to `ingests`, also after an error.
    /// Returns the number of those that have committed it.
    pub fn begin_ingests(
        &self,
        namespaces: &[NamespaceId],
        source: Source,
        busy_policy: BusyPolicy,
        ingests: &mut OpenIngests,
    ) -> Result<usize> {
        let (committed_count, begin_times) =
            (AtomicUsize::new(0), (Instant::now(), self.env.get_unix_ms()));
        let (ingests, progress) =
            (Mutex::new(ingests), Progress::new("Opening", namespaces.len() as u64));
        run_in_parallel(namespaces.iter().copied(), CONCURRENT_REQUEST_COUNT, |namespace, _| {
            let start_time = Instant::now();
            let mut state = self.owners.begin_ingest(namespace, self.id, source)?;
            if let (IngestState::Busy { ingest_id }, BusyPolicy::AbortOtherJob) =
                (state, busy_policy)
            {
                self.owners.abort_ingest(namespace, ingest_id)?;
                state = self.owners.begin_ingest(namespace, self.id, source)?;
            }
            match state {
                IngestState::Open { ingest_id, remaining_time } => {
                    let ingest =
                        OpenIngest { id: ingest_id, expiry_time: start_time + remaining_time };
                    ingests.lock().expect("no thread panics").insert(namespace, ingest);
                }
                IngestState::Busy { .. } if busy_policy == BusyPolicy::Skip => {}
                IngestState::Busy { .. } => bail!(
                    "another bulk import is open in namespace {namespace}; finish it, or pass --abort-other-import"
                ),
                IngestState::Committed => _ = committed_count.fetch_add(1, Relaxed),
            }
            progress.advance_position(1);
            Ok(())
        })?;
        let ingests = ingests.into_inner().expect("no thread panics");
        if let Some(expiry_time) = ingests.values().map(|ingest| ingest.expiry_time).min() {
            limit_uploads(&self.env, &self.store, begin_times, expiry_time);
        }
        Ok(committed_count.into_inner())
    }

    /// Fails unless each of `ingests` accepts an export that ends with its batch in `source_batches`.
    pub fn check_source_batches(
        &self,
        ingests: &OpenIngests,
        source: Source,
        source_batches: &SourceBatches,
    ) -> Result<()> {
        run_in_parallel(
            source_batches.iter(),
            CONCURRENT_READ_COUNT,
            |(&namespace, (batch, _)), _| {
                let Some(ingest) = ingests.get(&namespace) else { return Ok(()) };
                let target = IngestTarget { namespace, job_id: self.id, ingest_id: ingest.id };
                let source = Source { last_batch: Some(*batch), ..source };
                (self.runtime.block_on(target.check_source_batch(&self.store, &self.env, source)))
                    .with_context(|| format!("cannot ingest namespace {namespace}"))
            },
        )
    }

    pub fn abort_ingests(&self, ingest_ids: &BTreeMap<NamespaceId, u64>) -> Result<()> {
        run_in_parallel(ingest_ids.iter(), CONCURRENT_REQUEST_COUNT, |(namespace, id), _| {
            self.owners.abort_ingest(*namespace, *id)
        })
    }

    /// Commits `ingests` with the records that `read_records` supplies. The last record of a key
    /// wins. If `read_records` fails, nothing is uploaded.
    pub fn ingest_records(
        &self,
        ingests: &OpenIngests,
        source_batches: &SourceBatches,
        read_records: impl FnOnce(&mut RecordSink) -> Result<()>,
        save_summary: &SaveSummary<'_>,
    ) -> Result<()> {
        let groups = sort_records(self, ingests, read_records)?;
        let total_bytes = groups.iter().flat_map(|group| group.namespace_bytes.values()).sum();
        let progress = Progress::new("Uploading", total_bytes);
        let (cache, memory) = (MetadataCache::new(&self.env, 0), MemoryPool::new(1 << 30));
        let (env, store) = (self.env.clone(), self.store.clone());
        let context = TreeContext::new(
            env,
            store,
            cache,
            DiskCache::disabled(),
            memory,
            TreeConfig::default(),
        );
        run_in_parallel(groups.into_iter(), self.thread_count, |group, has_failed| {
            let SortedGroup { mut records, namespace_bytes } = group;
            let mut namespaces =
                namespace_bytes.into_iter().take_while(|_| !has_failed.load(Relaxed));
            namespaces.try_for_each(|(namespace, run_bytes)| {
                let OpenIngest { id: ingest_id, expiry_time } = ingests[&namespace];
                let target = IngestTarget { namespace, job_id: self.id, ingest_id };
                let build = async {
                    let builder = IngestBuilder::open(
                        context.clone(),
                        &self.cluster,
                        self.ledger_key,
                        target,
                        run_bytes,
                    )
                    .await?;
                    let (batch, branch_id) = source_batches.get(&namespace).copied().unzip();
                    let builder = builder
                        .with_source_batch(batch, branch_id.unwrap_or(0))
                        .with_overrides(self.overrides);
                    self.build_run(builder, namespace, run_bytes, &mut records, &progress).await
                };
                let result = self.runtime.block_on(async { timeout_at(expiry_time, build).await });
                match result.unwrap_or_else(|_| Err(IngestError::Closed.into())) {
                    Ok((request, summary)) => save_summary(namespace, summary)
                        .and_then(|()| self.owners.commit_ingest(namespace, request)),
                    Err(error)
                        if matches!(error.downcast_ref(), Some(IngestError::AlreadyCommitted)) =>
                    {
                        Ok(())
                    }
                    Err(error) => Err(error),
                }
                .with_context(|| format!("cannot ingest namespace {namespace}"))
            })
        })
    }

    async fn build_run(
        &self,
        mut builder: IngestBuilder,
        namespace: NamespaceId,
        run_bytes: u64,
        records: &mut SortedRecords,
        progress: &Progress,
    ) -> Result<(CommitRequest, BuildSummary)> {
        let positions = self.cluster.get_slot_map().get_positions(namespace);
        let (mut added_bytes, mut reported_bytes) = (0, 0);
        while records.get_next_position().is_some_and(|position| position <= *positions.end())
            && let Some(record) = records.read_record()?
        {
            // A namespace that an earlier attempt has committed meanwhile leaves its records.
            if positions.contains(&record.get_position()) {
                added_bytes += record.as_bytes().len() as u64;
                if record.get_expiry() != EXPIRED_ROW_EXPIRY {
                    builder.add_record(record).await?;
                }
            }
            if added_bytes >= reported_bytes + PROGRESS_STEP_BYTES {
                progress.advance_position(
                    added_bytes - std::mem::replace(&mut reported_bytes, added_bytes),
                );
                yield_if_due(PROGRESS_STEP_BYTES as usize).await;
            }
        }
        let result = builder.finish().await?;
        progress.advance_position(run_bytes - reported_bytes);
        Ok(result)
    }
}
