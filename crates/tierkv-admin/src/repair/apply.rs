//! Builds the repaired manifest, and writes it to both manifest objects.
//!
//! Nothing changes until the first manifest write, so an interrupted repair can be run again.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tierkv_engine::{
    EpochAllocator, MAX_CLOCK_LEAD_MS, add_log_expiry_entries, read_logs, rebuild_provisional_runs,
    set_published_entry_times,
};
use tierkv_format::ledger::{CommitTime, LedgerInfo};
use tierkv_format::manifest::AcceptedRollback;
use tierkv_format::{Manifest, NamespaceId, SegmentId, StreamId};
use tierkv_store::Priority;
use tierkv_tree::{FlushInput, LedgerContext, Tree};

use super::loss_check::RETRY_ADVICE;
use super::unnamed_streams::add_attachments;
use super::{NamespacePlan, RepairOptions, RepairPlan};
use crate::finding::{ObjectKind, Problem};
use crate::{Admin, store_record_copies};

struct RepairedNamespace {
    /// Its manifest records damage that is not dropped.
    has_damage: bool,
    /// Some of its deletes count as up to [`MAX_CLOCK_LEAD_MS`] after the repair.
    has_future_time: bool,
}

/// Gives every logged batch a commit time of at most `max_ms`. A ledger entry that is flushed without one
/// would count as recent for each later owner. Returns whether a batch got `max_ms`.
pub(super) fn limit_commit_times(manifest: &mut Manifest, max_ms: u64) -> bool {
    let last_batch = manifest.last_batch;
    let has_logs = !manifest.logs.is_empty() || manifest.tree.has_provisional_run();
    let Some(LedgerInfo { commit_times, covering_commit, .. }) = &mut manifest.ledger else {
        return false;
    };
    let is_valid = |time: &CommitTime| time.last_batch <= last_batch && time.visible_ms <= max_ms;
    commit_times.retain(is_valid);
    covering_commit.take_if(|time| !is_valid(time));
    let lacks_time =
        has_logs && commit_times.last().is_none_or(|time| time.last_batch < last_batch);
    commit_times.extend(lacks_time.then_some(CommitTime { last_batch, visible_ms: max_ms }));
    lacks_time
}

impl Admin {
    /// Applies `plan`. The caller ensures that no node runs: the lost manifest may have named an
    /// owner or witnesses that the repaired one does not, and nobody would revoke them.
    pub async fn apply_repair(&self, plan: &RepairPlan) -> Result<()> {
        self.check_ledger_key(plan)?;
        self.probe_downloads(plan).await?;
        store_record_copies(&self.store, &self.cluster_record).await?;
        let (mut unfinished_namespaces, mut has_future_time) = (Vec::new(), false);
        let changed = plan.namespaces.iter().filter(|each| each.has_changes(&plan.options));
        self.seal_open_streams(&Vec::from_iter(changed.clone().map(|each| &each.streams))).await?;
        for namespace_plan in changed {
            let namespace = namespace_plan.namespace;
            let result =
                self.repair_namespace(namespace_plan, &plan.options, &plan.streams_with_data).await;
            let repaired =
                result.with_context(|| format!("cannot repair namespace {namespace}"))?;
            has_future_time |= repaired.has_future_time;
            if repaired.has_damage && (plan.options.drops_damaged || !namespace_plan.has_loss()) {
                unfinished_namespaces.push(namespace);
            }
        }
        // A rebuilt stream no longer shows that it may have lost batches, so it follows its namespaces.
        for (stream, pair) in plan.lost_streams.iter().filter(|_| plan.options.accepts_lost_logs())
        {
            let result = self.rebuild_stream(*stream, pair).await;
            result.with_context(|| format!("cannot repair stream {stream}"))?;
        }
        // The deletes that got that time must precede the source time of every later export.
        if has_future_time {
            self.wait_for_clock_lead().await;
        }
        ensure!(
            unfinished_namespaces.is_empty(),
            "some keys of the restored objects of namespaces {unfinished_namespaces:?} still return CORRUPT; repeat the repair"
        );
        Ok(())
    }

    async fn repair_namespace(
        &self,
        plan: &NamespacePlan,
        options: &RepairOptions,
        streams_with_data: &[StreamId],
    ) -> Result<RepairedNamespace> {
        let namespace = plan.namespace;
        ensure!(
            self.read_manifest_pair(namespace).await? == plan.stored,
            "it changed after the plan was made"
        );
        let now_ms = self.store.read_validated_time_ms().await?;
        let mut manifest = plan.base.as_deref().cloned().unwrap_or_else(|| Manifest {
            cluster_id: self.cluster_record.cluster_id,
            namespace: namespace.into(),
            // The request records are gone, so a retry of an earlier request must be refused.
            request_floor_ms: now_ms,
            ..Manifest::default()
        });
        // A lost manifest may have published a later clock, and been a claim of the next epoch.
        manifest.clock_ms = manifest.clock_ms.max(now_ms);
        manifest.epoch += 2;
        manifest.owner_epoch = None;
        plan.continuation.following.append_to(&mut manifest);
        if plan.is_rollback(options) {
            add_attachments(&mut manifest, streams_with_data);
        }
        // Any number of batches may be lost with a stream. Their keys are all uncertain.
        if plan.is_rollback(options)
            || plan.uncertain.iter().any(|range| range.object.get_stream().is_some())
        {
            // Nodes remember unknown later numbers. No namespace has an epoch for each millisecond
            // since 1970, nor a manifest for each microsecond. The sequence keeps its parity.
            manifest.epoch = manifest.epoch.max(now_ms);
            manifest.sequence = manifest.sequence.max(now_ms * 1000 + manifest.sequence % 2);
        }
        manifest.accepted_rollback = (plan.find_complete_until_ms(options))
            .map(|complete_until_ms| AcceptedRollback { epoch: manifest.epoch, complete_until_ms });
        let resets_clock = options.resets_clock && plan.clock_lead_ms.is_some();
        let end_ms = if resets_clock { now_ms } else { manifest.clock_ms };
        let has_future_time =
            limit_commit_times(&mut manifest, end_ms + MAX_CLOCK_LEAD_MS) || resets_clock;
        // If the repair fails, the next owner collects only the uploads of epochs up to its own.
        let epoch = plan.base.as_ref().map_or(0, |base| base.epoch);
        let allocator = Arc::new(EpochAllocator { env: self.env.clone(), epoch });
        self.repair_content(plan, options, allocator.clone(), &mut manifest).await?;
        if resets_clock {
            self.reset_clock(&mut manifest, allocator, now_ms).await?;
            for range in &mut manifest.lost_erasures {
                range.repair_ms = range.repair_ms.min(now_ms);
            }
        }
        if options.ends_erase_blocks {
            manifest.lost_erasures.clear();
            self.delete_lost_erasures(&plan.lost_erasure_markers).await?;
        } else if options.drops_damaged && plan.may_lose_erasures {
            self.save_lost_erasures(namespace, now_ms).await?;
        }
        // The repaired runs need another erasure merge, and may lack entries of the deletion ledger.
        manifest.erasure_progress = None;
        if plan.may_undo_commits(options) || options.drops_damaged {
            manifest.ledger.iter_mut().for_each(|ledger| ledger.floor_ms = None);
            // A copy that does not mirror deletions has every object that erasure has deleted. An object
            // or a cache may hold a value of an erased key whose later write or delete is lost.
            manifest.erased_before_ms = 0;
        }
        let mut ranges = manifest.tree.runs.iter().flat_map(|run| &run.damage);
        let has_damage = ranges.any(|range| !range.is_dropped);
        self.write_pair(namespace, manifest, plan.count_lost_swaps(options), &plan.stored).await?;
        Ok(RepairedNamespace { has_damage, has_future_time })
    }

    pub(crate) fn open_tree(&self, namespace: NamespaceId, manifest: &Manifest) -> Arc<Tree> {
        Tree::open(self.create_tree_context(), namespace, manifest.tree.clone())
    }

    /// Fails if `plan` turns logs into a run without the key for their ledger entries (L7).
    fn check_ledger_key(&self, plan: &RepairPlan) -> Result<()> {
        let expected = self.cluster_record.ledger_key_fingerprint;
        if let Some(ledger_key) = self.ledger_key {
            ensure!(
                Some(ledger_key.get_fingerprint()) == expected,
                "--ledger-key-file is not the key that `tierkv ledger-key` has set for this cluster"
            );
            return Ok(());
        }
        for namespace_plan in &plan.namespaces {
            let ledger = namespace_plan.base.as_ref().and_then(|base| base.ledger.as_ref());
            ensure!(
                ledger.is_none_or(|ledger| Some(ledger.key_fingerprint) != expected)
                    || !namespace_plan.may_rewrite_logs(&plan.options),
                "the repair of namespace {} rewrites log segments, so it needs --ledger-key-file",
                namespace_plan.namespace
            );
        }
        Ok(())
    }

    /// Removes the logs from `manifest`, and returns the version of `tree` that has them as a run.
    pub(super) async fn flush_logs(
        &self,
        manifest: &mut Manifest,
        tree: &Arc<Tree>,
        allocator: Arc<EpochAllocator>,
    ) -> Result<Arc<Tree>> {
        let (namespace, logs) =
            (manifest.namespace as NamespaceId, std::mem::take(&mut manifest.logs));
        let mut logs = read_logs(&self.store, namespace, &logs, Priority::Compaction).await?;
        set_published_entry_times(manifest, &mut logs);
        add_log_expiry_entries(&self.get_ledger_key(), manifest, tree, &mut logs).await;
        Ok(tree.apply(&tree.flush_logs(allocator, logs).await?)?)
    }

    async fn repair_content(
        &self,
        plan: &NamespacePlan,
        options: &RepairOptions,
        allocator: Arc<EpochAllocator>,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let findings: Vec<_> = plan.list_treated_findings(options).collect();
        let has_finding = |kind| findings.iter().any(|finding| finding.kind == kind);
        if has_finding(ObjectKind::HeatSummary) {
            manifest.tree.heat_summaries.clear();
        }
        let mut tree = self.open_tree(plan.namespace, manifest);
        let ledger_key = self.get_ledger_key();
        // A range cannot be withdrawn once newly recorded damage overlaps it.
        if !plan.restorable.is_empty() {
            let fingerprint = manifest.ledger.as_ref().map(|ledger| ledger.key_fingerprint);
            let ledger = (fingerprint == Some(ledger_key.get_fingerprint()))
                .then_some(LedgerContext { ledger_key, now_ms: manifest.clock_ms });
            tree = tree.restore_damage(allocator.clone(), &plan.restorable, ledger).await?;
        }
        let mut loaded_ids = BTreeSet::new();
        let is_in_run = |kind| !matches!(kind, ObjectKind::HeatSummary | ObjectKind::LogSegment);
        for finding in findings
            .iter()
            .filter(|finding| finding.problem != Problem::Recorded && is_in_run(finding.kind))
        {
            let id = SegmentId::parse_object_key(&finding.object).context("invalid object key")?;
            while let Some(edit) = tree.isolate_damage(allocator.clone(), id).await? {
                loaded_ids.extend(tree.list_known_objects());
                tree = tree.apply(&edit)?;
            }
            let object = &finding.object;
            // No run index lists a filter, and a restored range has taken its filter with it.
            ensure!(
                loaded_ids.contains(&id) || finding.kind == ObjectKind::DamageFilter,
                "the run index of {object} is unreadable; {RETRY_ADVICE}"
            );
        }
        tree =
            rebuild_provisional_runs(&self.store, manifest, &ledger_key, allocator.clone(), tree)
                .await?;
        // Only runs can record damage, and a run is older than every log.
        if plan.needs_log_flush(options) {
            tree = self.flush_logs(manifest, &tree, allocator.clone()).await?;
        }
        if !plan.uncertain.is_empty() {
            manifest.start_branch(self.env.next_u64());
            manifest.last_batch += 1;
            let (first_batch, last_batch) = (manifest.last_batch, manifest.last_batch);
            let input = FlushInput {
                records: Vec::new(),
                damage: plan.uncertain.clone(),
                first_batch,
                last_batch,
            };
            tree = tree.apply(&tree.flush(allocator.clone(), input).await?)?;
        }
        plan.check_damage(&tree)?;
        if options.drops_damaged {
            for run in tree.list_provisional_runs() {
                tree = tree.apply(&run.confirm_damage())?;
            }
            if plan.may_lose_erasures {
                self.record_lost_erasures(plan, &tree, manifest).await?;
            }
            tree =
                tree.apply(&tree.drop_damage(|range| !plan.restorable.contains(&range.object)))?;
            tree = self.restore_erase_entries(manifest, tree, allocator).await?;
        }
        manifest.tree = tree.get_manifest();
        Ok(())
    }
}
