//! A restore in place: an ingest of the snapshot's version of each key that has changed since (K6 to K8).

mod history;
mod namespace;
mod row;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tierkv_engine::{
    EngineConfig, IngestError, IngestTarget, LogReader, check_restorable, limit_uploads,
};
use tierkv_format::checksum::compute_crc64;
use tierkv_format::{NamespaceId, Position};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Priority;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use self::namespace::RestoreJob;
pub use self::summary::{KeyOutcome, RestoreSummary};
use crate::Admin;
use crate::owners::{CONCURRENT_STEP_COUNT, Owners, run_phase};
use crate::snapshots::sum_changed_bytes;

/// A namespace takes one permit for each [`PERMIT_BYTES`] of its changes, up to [`MAX_PERMIT_COUNT`].
/// Small ones mostly wait for round trips, and large ones hold up to five segments in memory.
const TOTAL_PERMIT_COUNT: usize = 128;
const MAX_PERMIT_COUNT: u64 = 16;
const PERMIT_BYTES: u64 = 2 << 20;
const ABORT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct RestoreOptions {
    pub snapshot_id: u64,
    pub prefix: Vec<u8>,
    /// Also undoes shorter TTLs, and restores the keys that are absent without a delete or a trim.
    pub includes_absent: bool,
    /// Ends an open bulk import.
    pub aborts_import: bool,
    /// Receives each key with each of its outcomes.
    pub report_key: Option<fn(KeyOutcome, &[u8])>,
}

impl RestoreOptions {
    /// Returns the high half of the job ID of each restore with these options.
    fn compute_job_tag(&self) -> u64 {
        let flags = [u8::from(self.includes_absent)];
        compute_crc64(&[&self.snapshot_id.to_le_bytes()[..], &flags, &self.prefix].concat()) >> 32
    }
}

struct RestorableSnapshot {
    /// The permits that each namespace needs. The omitted ones were restored before their barriers expired.
    permit_counts: BTreeMap<NamespaceId, u32>,
    is_scheduled: bool,
    /// A restore with the same options has committed in some namespace.
    has_commit: bool,
}

impl RestoreSummary {
    fn for_restored_namespace() -> Self {
        Self { skipped_namespace_count: 1, ..Self::default() }
    }
}

fn combine_summaries(summaries: BTreeMap<NamespaceId, RestoreSummary>) -> RestoreSummary {
    summaries.into_values().fold(RestoreSummary::default(), RestoreSummary::combine)
}

/// The ingest ID of each namespace, and the time after which no upload may start.
type OpenIngests = BTreeMap<NamespaceId, (u64, Instant)>;

impl Admin {
    /// Returns what [`Self::apply_restore`] would do now. It changes nothing, and needs no node.
    pub async fn plan_restore(
        &self,
        options: &RestoreOptions,
        report_progress: impl FnMut(usize),
    ) -> Result<RestoreSummary> {
        let RestorableSnapshot { permit_counts, .. } = self.check_snapshot(options).await?;
        let (job, permits) =
            (self.create_job(options, BTreeSet::new()), Semaphore::new(TOTAL_PERMIT_COUNT));
        let plan = async |namespace| {
            let Some(permit_count) = permit_counts.get(&namespace) else {
                return Ok(RestoreSummary::for_restored_namespace());
            };
            let _permit = permits.acquire_many(*permit_count).await?;
            self.env.spawn(TaskClass::Background, job.clone().plan_namespace(namespace)).await
        };
        let namespace_count = self.cluster_record.namespace_count;
        run_phase(namespace_count, TOTAL_PERMIT_COUNT, report_progress, plan)
            .await
            .map(combine_summaries)
    }

    /// Undoes the writes between the snapshot and the tool's start. Each namespace commits by itself,
    /// and a later call replaces an interrupted one.
    pub async fn apply_restore(
        &self,
        options: &RestoreOptions,
        owners: &dyn Owners,
    ) -> Result<RestoreSummary> {
        let RestorableSnapshot { permit_counts, is_scheduled, has_commit } =
            self.check_snapshot(options).await?;
        let ingests = Mutex::new(OpenIngests::new());
        let has_commit = AtomicBool::new(has_commit);
        let result = self.run_ingests(options, owners, &permit_counts, &ingests, &has_commit).await;
        // Only the open ingests keep an expired snapshot for the repeat of a partial restore (K9).
        if is_scheduled
            && has_commit.into_inner()
            && !is_bug_planted("failed_restore_releases_snapshot")
        {
            return result;
        }
        let ingests = ingests.into_inner().expect("no thread panics");
        let aborts = Vec::from_iter(
            ingests
                .iter()
                .map(|(namespace, (id, _))| owners.send_step("ABORT", *namespace, vec![*id])),
        );
        // An ingest that stays open expires, or the next restore ends it.
        let _ = timeout(ABORT_TIMEOUT, futures::future::join_all(aborts)).await;
        result
    }

    /// Fails unless every namespace can be restored, or was restored with the same `options` (K9).
    async fn check_snapshot(&self, options: &RestoreOptions) -> Result<RestorableSnapshot> {
        EngineConfig { ledger_key: self.ledger_key, ..EngineConfig::default() }
            .check_ledger_key(&self.cluster_record)?;
        let (mut permit_counts, mut is_scheduled, mut has_commit) = (BTreeMap::new(), false, false);
        let is_same_restore = |job_id: &u64| {
            job_id >> 32 == options.compute_job_tag()
                && !is_bug_planted("restore_needs_every_barrier")
        };
        for (namespace, manifest) in self.read_heads().await? {
            let barrier =
                manifest.tree.barriers.iter().find(|barrier| barrier.id == options.snapshot_id);
            let is_restored = manifest.tree.committed_job_ids.iter().any(is_same_restore);
            has_commit |= is_restored;
            if barrier.is_none() && is_restored {
                continue;
            }
            let barrier = (barrier.ok_or(IngestError::UnknownSnapshot))
                .and_then(|barrier| check_restorable(&manifest, barrier.batch).map(|()| barrier))
                .with_context(|| format!("namespace {namespace}"))?;
            let permit_count = sum_changed_bytes(&manifest, barrier) / PERMIT_BYTES + 1;
            permit_counts.insert(namespace, permit_count.min(MAX_PERMIT_COUNT) as u32);
            is_scheduled |= barrier.is_scheduled;
        }
        ensure!(!permit_counts.is_empty(), IngestError::UnknownSnapshot);
        Ok(RestorableSnapshot { permit_counts, is_scheduled, has_commit })
    }

    fn create_job(
        &self,
        options: &RestoreOptions,
        early_writes: BTreeSet<Position>,
    ) -> Arc<RestoreJob> {
        Arc::new(RestoreJob {
            options: options.clone(),
            context: self.create_tree_context(),
            cluster: self.cluster_record.clone(),
            ledger_key: self.get_ledger_key(),
            log_reader: LogReader::for_many_namespaces(&self.store, Priority::Commit),
            early_writes,
        })
    }

    /// Keeps the ingests that it has opened and not committed in `open_ingests`.
    async fn run_ingests(
        &self,
        options: &RestoreOptions,
        owners: &dyn Owners,
        permit_counts: &BTreeMap<NamespaceId, u32>,
        open_ingests: &Mutex<OpenIngests>,
        has_commit: &AtomicBool,
    ) -> Result<RestoreSummary> {
        let job_id = options.compute_job_tag() << 32 | self.env.next_u64() >> 32;
        let begin_times = (Instant::now(), self.env.get_unix_ms());
        let namespace_count = self.cluster_record.namespace_count;
        let begin = async |namespace| {
            let send_begin =
                || owners.send_step("RESTORE", namespace, vec![job_id, options.snapshot_id]);
            let mut reply = send_begin().await?;
            if reply.0 == "busy" && options.aborts_import {
                owners.send_step("ABORT", namespace, vec![reply.1]).await?;
                reply = send_begin().await?;
            }
            let (state, ingest_id, remaining_ms) = reply;
            ensure!(state == "open", "a bulk import is open; finish it, or pass --abort-import");
            let ingest = (ingest_id, begin_times.0 + Duration::from_millis(remaining_ms));
            open_ingests.lock().expect("no thread panics").insert(namespace, ingest);
            Ok(ingest)
        };
        // A cancelled step could open an ingest whose ID nobody learns, so an error cancels none.
        let report = |count| owners.report_progress("Opening", count);
        let results =
            run_phase(namespace_count, CONCURRENT_STEP_COUNT, report, async |namespace| {
                Ok(match permit_counts.contains_key(&namespace) {
                    true => Some(begin(namespace).await),
                    false => None,
                })
            })
            .await?;
        let ingests: Result<OpenIngests> = results
            .into_iter()
            .filter_map(|(namespace, result)| Some(result?.map(|ingest| (namespace, ingest))))
            .collect();
        let ingests = ingests.context("nothing was restored")?;
        let ingest_ids = ingests.iter().map(|(namespace, (id, _))| (*namespace, *id)).collect();
        let early_writes = owners
            .fetch_early_writes(ingest_ids)
            .await
            .context("nothing was restored; run the command again")?;
        let expiry_time =
            ingests.values().map(|(_, time)| *time).min().expect("a cluster has a namespace");
        limit_uploads(&self.env, &self.store, begin_times, expiry_time);

        let (job, permits) =
            (self.create_job(options, early_writes), Semaphore::new(TOTAL_PERMIT_COUNT));
        let restore = async |namespace| {
            let Some(permit_count) = permit_counts.get(&namespace) else {
                return Ok(RestoreSummary::for_restored_namespace());
            };
            // A verification after the next flush would count the writes that follow the commit as concurrent.
            let _permit = permits.acquire_many(*permit_count).await?;
            let target = IngestTarget { namespace, job_id, ingest_id: ingests[&namespace].0 };
            let build = self.env.spawn(
                TaskClass::Background,
                job.clone().compare_namespace(namespace, Some(target)),
            );
            let comparison =
                timeout_at(expiry_time, build).await.map_err(|_| IngestError::Closed)??;
            let arguments = comparison.request.expect("the restore has a target").list_arguments();
            has_commit.store(true, Relaxed);
            let (state, batch, _) = owners.send_step("COMMIT", namespace, arguments).await?;
            ensure!(state == "committed", "TIERKV INGEST COMMIT returned the state {state:?}");
            open_ingests.lock().expect("no thread panics").remove(&namespace);
            self.env
                .spawn(
                    TaskClass::Background,
                    job.clone().verify_namespace(
                        namespace,
                        comparison,
                        (batch > 0).then_some(batch),
                    ),
                )
                .await
        };
        let report = |count| owners.report_progress("Restoring", count);
        let summaries = run_phase(namespace_count, CONCURRENT_STEP_COUNT, report, restore).await;
        summaries.map(combine_summaries).context("the restore is incomplete; run the command again")
    }
}
