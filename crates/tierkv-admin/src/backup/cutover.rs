//! Ends a cluster, so that a promotion of its backup loses nothing (Z8).

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tierkv_engine::{LogReader, read_head_with_following_logs, update_cluster_record};
use tierkv_format::backup::{BackupFence, FENCE_KEY};
use tierkv_format::{NamespaceId, TreeManifest};
use tierkv_store::Priority;

use super::journal::JournalComparison;
use super::objects::{read_object, replace_object, retry_step};
use super::{Backup, CONCURRENT_NAMESPACE_COUNT, PassStart, SourceState};
use crate::Admin;
use crate::owners::run_phase;

/// Each holds a few table objects in memory.
const CONCURRENT_VERIFICATION_COUNT: usize = 8;

/// The tree of each namespace of the backup whose objects were all downloaded intact.
type VerifiedTrees = BTreeMap<NamespaceId, TreeManifest>;

fn ensure_no_problems(problems: &[String]) -> Result<()> {
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}

impl Backup {
    /// Copies the source's published state, and fails if the last pass would. It keeps the journal.
    async fn prepare_last_pass(self: &Arc<Self>, report_progress: impl Fn(usize)) -> Result<()> {
        let PassStart { journal, problems, .. } = retry_step(|| self.start_pass()).await?;
        ensure_no_problems(&problems)?;
        self.copy_namespaces(&journal, report_progress).await?;
        let reader = &LogReader::for_many_namespaces(&self.source.store, Priority::Warmup);
        let read_head = |namespace| {
            retry_step(move || async move {
                Ok(read_head_with_following_logs(reader, namespace).await?)
            })
        };
        let count = self.source.cluster_record.namespace_count;
        let heads = run_phase(count, CONCURRENT_NAMESPACE_COUNT, drop, read_head).await?;
        let heads = Vec::from_iter(heads.into_values());
        let journal =
            JournalComparison::read_objects(&self.copy.store, self.id, &journal.keys, &heads);
        let journal = journal.await?;
        ensure_no_problems(&journal.list_problems())?;
        journal.ensure_copied()
    }

    /// Downloads every object of the copies that `verified` lacks, and replaces the damaged ones.
    /// This process has uploaded and proven their logs.
    async fn verify_copies(
        &self,
        verified: &VerifiedTrees,
        report_progress: impl Fn(usize),
    ) -> Result<VerifiedTrees> {
        let verify = |namespace: NamespaceId| {
            retry_step(move || async move {
                let pair = self.copy.read_manifest_pair(namespace).await?;
                let tree = &pair.get_newest().context("the backup has lost its manifests")?.tree;
                if verified.get(&namespace) != Some(tree) {
                    let summary =
                        self.copy.repair_from_backup(&self.source, &[namespace], true).await?;
                    if let Some(finding) = summary.other_findings.first() {
                        bail!(
                            "the old bucket cannot replace a damaged object of the backup: {finding}"
                        );
                    }
                }
                Ok(tree.clone())
            })
        };
        let count = self.source.cluster_record.namespace_count;
        run_phase(count, CONCURRENT_VERIFICATION_COUNT, report_progress, verify).await
    }
}

impl Admin {
    fn clone_handle(&self) -> Self {
        Self {
            env: self.env.clone(),
            store: self.store.clone(),
            cluster_record: self.cluster_record.clone(),
            ledger_key: None,
        }
    }

    /// Keeps this cluster from starting again, and gives `copy` its final state. `check_stopped`
    /// fails if a node may be running. `report_progress` gets a phase and its finished namespaces.
    pub async fn retire_into<F: Future<Output = Result<()>>>(
        &self,
        copy: &Self,
        check_stopped: impl Fn() -> F,
        report_progress: impl Fn(&'static str, usize),
    ) -> Result<()> {
        let record = &self.cluster_record;
        let [own_id, other_id] = [&record.backup, &copy.cluster_record.source]
            .map(|each| each.as_ref().map(|location| location.id));
        ensure!(
            own_id.is_some() && own_id == other_id,
            "the old bucket's cluster does not have this backup"
        );
        let fence = retry_step(|| read_object::<BackupFence>(&copy.store, FENCE_KEY)).await?;
        if let Some(fence) = fence.filter(|fence| fence.is_closed) {
            ensure!(
                fence.is_lossless,
                "a promotion with --accept-lost-writes has begun; repeat that"
            );
            return Ok(());
        }
        check_stopped().await?;
        let backup = Backup::new(self.clone_handle(), copy.clone_handle(), true);
        let mut verified = VerifiedTrees::new();
        // After an interrupted last pass, the copies can be ahead of the source's published state.
        if !record.is_retired {
            *backup.source_state.lock() = SourceState::Retiring;
            backup.prepare_last_pass(|count| report_progress("Copying", count)).await?;
            verified = backup
                .verify_copies(&verified, |count| report_progress("Verifying", count))
                .await?;
            check_stopped().await?;
        }
        let retire = || async {
            Ok(update_cluster_record(&self.env, &self.store, |record| record.is_retired = true)
                .await?)
        };
        retry_step(retire).await?;
        check_stopped().await?;
        *backup.source_state.lock() = SourceState::Retired;
        let summary =
            backup.run_pass(false, |count| report_progress("Copying the rest", count)).await?;
        ensure_no_problems(&summary.problems)?;
        backup
            .verify_copies(&verified, |count| report_progress("Verifying the rest", count))
            .await?;
        let fence =
            BackupFence { is_lossless: true, ..BackupFence::for_closed_backup(backup.id, false) };
        retry_step(|| replace_object(&copy.store, FENCE_KEY, &fence, |stored| *stored == fence))
            .await
    }
}
