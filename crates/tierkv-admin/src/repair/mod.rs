//! Plans the repair of namespaces. No node may run while a plan is made and applied.
//!
//! A repair never makes an older value visible. A key whose latest version is unknown returns
//! `CORRUPT`, or reads as absent if the operator drops it.

mod apply;
mod clock_reset;
mod erase_entries;
mod log_flush;
mod loss_check;
mod lost_erasures;
mod lost_manifest;
mod stream_salvage;
mod unnamed_streams;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_engine::{ClusterSettings, LogReread, MAX_CLOCK_LEAD_MS, read_logs, reread_source_logs};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{
    DamageInfo, Manifest, NamespaceId, SegmentId, SegmentKind, StreamId, StreamManifest,
};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Priority;
use tierkv_tree::{LogContent, ProvisionalRun};

use self::loss_check::RETRY_ADVICE;
use self::stream_salvage::StreamSalvager;
use crate::Admin;
use crate::continuation::Continuation;
use crate::damage_bound::DamageBound;
use crate::finding::{Finding, ObjectKind, Problem, convert_to_slots, format_slots};
use crate::manifests::ManifestPair;
use crate::streams::{StreamChecker, StreamContent};
use crate::verify::{NAMESPACE_CONCURRENCY, Verification};

/// A plan that gives data up is made this many more times, and must stay the same.
const CONFIRMATION_COUNT: usize = 2;
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
const ACCEPTED_LOSS_STEP: &str = "accept that its last writes may be LOST, and keys that they deleted may \
    RETURN: repeat the last deletes and erasures. Earlier exports then need --accept-lost-deletes, and \
    receipts are pending until the next erasure cycle";

#[derive(Clone, Debug, Default)]
pub struct RepairOptions {
    /// Empty for all namespaces.
    pub namespaces: Vec<NamespaceId>,
    /// Makes the keys that damage affects read as absent instead of `CORRUPT`.
    pub drops_damaged: bool,
    /// Makes nodes accept manifests that are older than those they have seen.
    pub accepts_rollback: bool,
    /// Accepts that a commit is undone if its log segment was lost together with a manifest object.
    pub trusts_logs: bool,
    /// Lowers a namespace clock that is in the future.
    pub resets_clock: bool,
    /// Admits writes of the keys whose ERASE may have lost all its records.
    pub ends_erase_blocks: bool,
}

impl RepairOptions {
    fn accepts_lost_logs(&self) -> bool {
        self.trusts_logs || self.accepts_rollback
    }
}

struct NamespacePlan {
    namespace: NamespaceId,
    /// The objects as they were planned for. The repair fails if they have changed.
    stored: ManifestPair,
    /// The newest intact manifest, with the batches of its open attachment.
    base: Option<Arc<Manifest>>,
    streams: StreamContent,
    /// `base` may name stream logs that their stream does not.
    is_salvaged: bool,
    continuation: Continuation,
    /// What a lost manifest may have changed.
    uncertain: Vec<DamageInfo>,
    /// Segments that the manifest records as damaged, and that are intact again.
    restorable: BTreeSet<SegmentId>,
    /// The keys of those segments, and of the logs of provisional runs that are intact again.
    restorable_keys: Vec<String>,
    findings: Vec<Finding>,
    /// All damage that the repaired manifest may record, except for `uncertain`.
    damage_bounds: Vec<DamageBound>,
    /// How far the namespace clock is in the future.
    clock_lead_ms: Option<u64>,
    /// Dropping the damage may lose every record of an ERASE.
    may_lose_erasures: bool,
    /// Those of earlier repairs, whose ranges an owner of 0.2.0 may have removed from the manifest.
    lost_erasure_markers: Vec<crate::upgrade_markers::Marker>,
}

impl NamespacePlan {
    /// Returns whether some keys are unreadable.
    fn has_loss(&self) -> bool {
        self.base.is_none()
            || !self.uncertain.is_empty()
            || self.findings.iter().any(|finding| !finding.slots.is_empty())
    }

    /// Returns whether the repaired manifest may follow any number of unknown later ones.
    fn is_rollback(&self, options: &RepairOptions) -> bool {
        options.accepts_rollback || self.base.is_none()
    }

    /// Returns whether the repair gives keys up, so that restoring their objects no longer helps.
    fn is_irreversible(&self, options: &RepairOptions) -> bool {
        self.has_changes(options)
            && (!self.uncertain.is_empty() || (options.drops_damaged && self.has_loss()))
    }

    /// Without `drops_damaged`, an object with lost data stays in place, so that restoring it
    /// from a backup still ends the errors.
    fn list_treated_findings(&self, options: &RepairOptions) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|finding| options.drops_damaged || finding.slots.is_empty())
    }

    fn needs_log_flush(&self, options: &RepairOptions) -> bool {
        self.list_treated_findings(options).any(|finding| finding.kind == ObjectKind::LogSegment)
            || self.is_salvaged
            || !self.uncertain.is_empty()
    }

    /// Returns whether the repair may write the rows of a log segment to a run.
    fn may_rewrite_logs(&self, options: &RepairOptions) -> bool {
        self.has_changes(options)
            && (self.needs_log_flush(options)
                || (options.resets_clock && self.clock_lead_ms.is_some())
                || !self.restorable.is_empty()
                || self.base.as_ref().is_some_and(|base| base.tree.has_provisional_run()))
    }

    /// A bucket that has lost a manifest and the newest log segment equals one in which that commit
    /// never happened, so rebuilding the manifest can show older values. Only the operator can rule
    /// that out.
    fn needs_trusted_logs(&self, options: &RepairOptions) -> bool {
        self.base.is_some()
            && self.has_lost_commit()
            && !options.accepts_lost_logs()
            && !(options.drops_damaged && self.is_recreated())
    }

    /// Returns whether `base` is the empty manifest of an earlier repair, which may have been interrupted
    /// between its two uploads. An owner's activation would have replaced it before any write.
    fn is_recreated(&self) -> bool {
        self.base.as_ref().is_some_and(|base| {
            base.request_floor_ms > 0
                && base.last_batch == 0
                && base.tree.runs.is_empty()
                && base.owner.is_none()
                && base.owner_epoch.is_none()
        })
    }

    /// Returns whether an object that may hold the last commit is unreadable.
    fn has_lost_commit(&self) -> bool {
        !self.stored.list_lost().is_empty()
            || self.continuation.unreadable_log.is_some()
            || !self.continuation.uncertain.is_empty()
            || self.has_lost_stream()
    }

    /// Returns whether the repaired namespace may lack acknowledged commits, and their ledger entries.
    fn may_undo_commits(&self, options: &RepairOptions) -> bool {
        self.is_rollback(options) || self.has_lost_commit() || self.is_salvaged
    }

    /// Returns by how much the repair raises the sequence number. A rollback guard may remember a lost
    /// manifest, but with every further swap it would accept an older copy of the bucket.
    fn count_lost_swaps(&self, options: &RepairOptions) -> u64 {
        if self.may_undo_commits(options) {
            return 2;
        }
        let has_following_logs = !self.continuation.following.logs.is_empty();
        (has_following_logs || self.stored.find_overwritten().is_some()).into()
    }

    /// Returns whether the stream of the open attachment has lost a manifest object.
    fn has_lost_stream(&self) -> bool {
        let attachment = self.stored.get_newest().and_then(|newest| newest.get_open_attachment());
        attachment.is_some_and(|open| self.streams.lost_manifests.contains_key(&open.stream))
    }

    fn needs_accepted_rollback(&self, options: &RepairOptions) -> bool {
        (self.continuation.following.later_owner_log.is_some() || self.streams.is_ahead)
            && !options.accepts_rollback
    }

    fn has_changes(&self, options: &RepairOptions) -> bool {
        match self.base {
            None => options.drops_damaged,
            Some(_)
                if self.needs_trusted_logs(options) || self.needs_accepted_rollback(options) =>
            {
                false
            }
            Some(_) => {
                options.accepts_rollback
                    || (options.resets_clock && self.clock_lead_ms.is_some())
                    || self.ends_recorded_blocks(options)
                    || self.has_lost_commit()
                    || self.is_salvaged
                    || self.continuation.void_index.is_some()
                    || !self.continuation.following.logs.is_empty()
                    || !self.restorable_keys.is_empty()
                    || self.list_treated_findings(options).next().is_some()
            }
        }
    }

    /// Returns the time since which a rollback may have lost deletes.
    fn find_complete_until_ms(&self, options: &RepairOptions) -> Option<u64> {
        let base =
            self.base.as_ref().filter(|_| self.streams.is_ahead || options.accepts_rollback)?;
        // The copy of its stream can be older or newer than that of the manifest.
        let clock_ms = match self.streams.open_stream {
            Some(_) if self.streams.is_ahead => self.streams.complete_until_ms,
            Some(_) => self.streams.complete_until_ms.min(base.clock_ms),
            None => base.clock_ms,
        };
        let time_ms = clock_ms.saturating_sub(self.clock_lead_ms.unwrap_or(MAX_CLOCK_LEAD_MS));
        let earlier = base.accepted_rollback.filter(|earlier| earlier.epoch == base.epoch);
        Some(earlier.map_or(time_ms, |earlier| time_ms.min(earlier.complete_until_ms)))
    }

    fn describe_steps(&self, options: &RepairOptions) -> Vec<String> {
        let Some(base) = &self.base else {
            let step = if options.drops_damaged {
                "both manifest objects are lost: recreate the namespace EMPTY, dropping all of its keys"
            } else {
                "both manifest objects are lost: it stays unavailable unless --drop-damaged empties it"
            };
            return [step.to_owned()]
                .into_iter()
                .chain(self.describe_block_step(options))
                .collect();
        };
        let outcome = match options.drops_damaged {
            true => "DROP the affected keys, which then read as absent",
            false => {
                "the affected keys return CORRUPT until they are overwritten, erased or dropped"
            }
        };
        if self.needs_accepted_rollback(options) {
            let step = "its manifests were restored from an old copy: it stays unavailable without --accept-rollback";
            return vec![step.to_owned()];
        }
        if self.has_lost_stream() && self.needs_trusted_logs(options) {
            return vec![
                "it stays unchanged until its commit stream is restored or rebuilt".to_owned(),
            ];
        }
        let mut steps = Vec::new();
        if let Some(object) = &self.continuation.unreadable_log {
            let step = format!("{object} follows the newest manifest and is damaged");
            if self.needs_trusted_logs(options) {
                return vec![format!(
                    "{step}: the namespace stays unavailable unless you restore it, or --accept-lost-writes gives it up"
                )];
            }
            steps.push(format!("{step}: give up what is unreadable of it"));
        }
        for log in &self.continuation.following.logs {
            let object = log.entry.segment.id.get_object_key(self.namespace, SegmentKind::Log);
            steps.push(format!("{object} follows the newest manifest: publish its writes"));
        }
        let mut lost_indexes =
            Vec::from_iter(self.stored.list_lost().iter().map(|(index, _)| *index));
        match self.continuation.void_index {
            Some(index) if self.continuation.uncertain.is_empty() => {
                let object = get_manifest_key(self.namespace, index);
                steps.push(format!("{object} is a damaged upload: replace it"));
            }
            index => lost_indexes.extend(index),
        }
        for index in lost_indexes {
            let object = get_manifest_key(self.namespace, index);
            if self.needs_trusted_logs(options) {
                return vec![format!(
                    "{object} is lost: the namespace stays unavailable unless --accept-lost-writes rebuilds it. \
                     If the newest log segment is lost too, the keys of that commit then show their \
                     PREVIOUS values, and the bucket cannot reveal that"
                )];
            }
            steps.push(format!(
                "{object} is lost: rebuild it from manifest {}; if its log segment is lost too, \
                 the keys of that one commit show their PREVIOUS values",
                base.sequence
            ));
        }
        if !self.uncertain.is_empty() {
            let slots = format_slots(&convert_to_slots(
                self.uncertain.iter().map(DamageInfo::get_positions),
            ));
            let count = self.uncertain.len();
            steps.push(format!(
                "it may have changed {count} keys or key ranges in slots {slots}: {outcome}"
            ));
        }
        for object in &self.restorable_keys {
            steps.push(format!(
                "{object} is intact again: serve its keys, unless other damage overlaps them"
            ));
        }
        for Finding { object, kind, problem, slots, .. } in &self.findings {
            let state = if *problem == Problem::Missing { "missing" } else { "damaged" };
            steps.push(match (kind, slots.is_empty()) {
                (ObjectKind::HeatSummary, _) => {
                    format!("{object} is {state}: discard this cache hint")
                }
                (_, true) => format!("{object} is {state}: rewrite it with no loss"),
                (_, false) => {
                    format!("{object} is {state} in slots {}: {outcome}", format_slots(slots))
                }
            });
        }
        steps.extend(self.describe_block_step(options));
        steps.extend(
            self.clock_lead_ms
                .map(|lead_ms| clock_reset::describe_clock_step(lead_ms, options.resets_clock)),
        );
        if options.accepts_rollback {
            steps.push(format!(
                "accept manifest {} as current: later writes are LOST and keys deleted later RETURN",
                base.sequence
            ));
        } else if self.may_undo_commits(options) {
            steps.push(ACCEPTED_LOSS_STEP.to_owned());
        }
        if let Some(complete_until_ms) = self.find_complete_until_ms(options) {
            let cause = match self.streams.is_ahead {
                true => "its commit stream is newer than that manifest",
                false => "it has every delete from before its last commit",
            };
            let time = UNIX_EPOCH + Duration::from_millis(complete_until_ms);
            steps.push(format!(
                "{cause}: repeat the deletes made since {}, also if the copy was taken later",
                humantime::format_rfc3339_seconds(time)
            ));
        }
        steps
    }
}

/// What [`Admin::apply_repair`] would do. Its `Display` form has one line for each step.
pub struct RepairPlan {
    options: RepairOptions,
    /// Those of the stored cluster record, which a restore replaces too.
    settings: tierkv_format::StoredSettings,
    lost_cluster_records: Vec<&'static str>,
    lost_streams: BTreeMap<StreamId, ManifestPair<StreamManifest>>,
    /// Empty unless a namespace is rolled back.
    streams_with_data: Vec<StreamId>,
    namespaces: Vec<NamespacePlan>,
}

impl RepairPlan {
    pub fn has_changes(&self) -> bool {
        !self.lost_cluster_records.is_empty()
            || (!self.lost_streams.is_empty() && self.options.accepts_lost_logs())
            || self.namespaces.iter().any(|plan| plan.has_changes(&self.options))
    }

    /// Returns whether a namespace stays unavailable for lack of [`RepairOptions::trusts_logs`].
    pub fn needs_trusted_logs(&self) -> bool {
        (!self.lost_streams.is_empty() && !self.options.accepts_lost_logs())
            || self.namespaces.iter().any(|plan| plan.needs_trusted_logs(&self.options))
    }

    /// Returns whether a namespace stays unavailable for lack of [`RepairOptions::accepts_rollback`].
    pub fn needs_accepted_rollback(&self) -> bool {
        self.namespaces.iter().any(|plan| plan.needs_accepted_rollback(&self.options))
    }

    /// Returns whether some keys will still return errors after the repair.
    pub fn leaves_damage(&self) -> bool {
        !self.options.drops_damaged && self.namespaces.iter().any(NamespacePlan::has_loss)
    }
}

impl fmt::Display for RepairPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for key in &self.lost_cluster_records {
            writeln!(
                formatter,
                "{key} is lost: restore it from the other copy of the cluster record"
            )?;
        }
        for (stream, pair) in &self.lost_streams {
            let outcome = match self.options.accepts_lost_logs() {
                true => "rebuild it",
                false => {
                    "takeovers and erasure that need it wait unless --accept-lost-writes rebuilds it"
                }
            };
            for (index, _) in pair.list_lost() {
                writeln!(
                    formatter,
                    "{} is lost: {outcome}; if a log that only it named is lost too, the keys of that \
                     and later commits show their PREVIOUS values",
                    stream.get_manifest_key(index)
                )?;
            }
        }
        if self.options.accepts_rollback {
            let values = ClusterSettings::list_stored_values(&self.settings);
            writeln!(
                formatter,
                "the cluster record has {}: repeat each `configure`, `upgrade` and `ledger-key` since the copy",
                values.join(", ")
            )?;
        }
        for plan in &self.namespaces {
            for step in plan.describe_steps(&self.options) {
                writeln!(formatter, "namespace {}: {step}", plan.namespace)?;
            }
        }
        Ok(())
    }
}

impl Admin {
    async fn plan_namespace(
        &self,
        namespace: NamespaceId,
        options: &RepairOptions,
        salvager: &StreamSalvager<'_>,
        verification: &mut Verification<'_>,
    ) -> Result<NamespacePlan> {
        let mut salvaged = None;
        let confirmation = verification.repeat_until_confirmed(async |verification, pair| {
            salvaged = None;
            let Some(newest) = pair.get_newest() else { return Ok(Vec::new()) };
            let salvaged = salvaged.insert(salvager.extend_manifest(newest).await?);
            verification.check_manifest(&salvaged.manifest).await
        });
        let (stored, findings) = confirmation.await?;
        let mut plan = NamespacePlan {
            namespace,
            base: None,
            streams: StreamContent::default(),
            is_salvaged: false,
            continuation: self.read_continuation(namespace, &stored).await?,
            stored,
            uncertain: Vec::new(),
            restorable: BTreeSet::new(),
            restorable_keys: Vec::new(),
            findings,
            damage_bounds: verification.damage_bounds.clone(),
            clock_lead_ms: None,
            may_lose_erasures: false,
            lost_erasure_markers: Vec::new(),
        };
        let Some(salvaged) = salvaged else { return Ok(plan) };
        let base = &Arc::new(salvaged.manifest);
        (plan.base, plan.streams) = (Some(base.clone()), salvaged.streams);
        plan.is_salvaged = salvaged.is_salvaged;
        plan.clock_lead_ms = self.measure_clock_lead_ms(base).await?;
        let tree = self.open_tree(namespace, base);
        plan.restorable = tree.list_restorable_objects().await?;
        let (mut rebuilt_logs, mut unreadable_logs) = (BTreeSet::new(), BTreeSet::new());
        for run in tree.list_provisional_runs() {
            let lacking = run.get_source_logs().iter().filter(|log| run.lacks_blocks_of(log));
            let lacking_ids = lacking.map(|log| log.segment.id);
            match reread_source_logs(&self.store, namespace, &run).await? {
                LogReread::Unimproved(logs) => {
                    if options.drops_damaged && run.is_extended_by(&logs) {
                        return Err(self.create_blocked_rebuild_error(namespace, &run).await?);
                    }
                    unreadable_logs.extend(lacking_ids)
                }
                LogReread::Improved(logs) => {
                    rebuilt_logs.extend(lacking_ids);
                    let damaged_logs = logs.iter().filter(|log| !log.damaged.is_empty());
                    unreadable_logs.extend(damaged_logs.map(|log| log.entry.segment.id));
                }
            }
        }
        let rebuilt_logs = &rebuilt_logs - &unreadable_logs;
        self.complete_damage_bounds(&mut plan, base, &rebuilt_logs).await?;
        let intact_ids = &plan.restorable | &rebuilt_logs;
        let restored = plan.findings.extract_if(.., |finding| {
            finding.problem == Problem::Recorded
                && SegmentId::parse_object_key(&finding.object)
                    .is_some_and(|id| intact_ids.contains(&id))
        });
        plan.restorable_keys = restored.map(|finding| finding.object).collect();
        // The journal has all that follows a backup's copy, and a further batch would hide some of it (Z6).
        let is_copy = base.copy.is_some() && !is_bug_planted("repair_adds_batch_to_copy");
        if (!plan.stored.list_lost().is_empty() && !is_copy)
            || (plan.continuation.unreadable_log.is_some() && !options.accepts_rollback)
        {
            plan.uncertain = self.find_uncertain_ranges(namespace, base).await?;
        }
        plan.uncertain
            .extend(plan.continuation.uncertain.iter().copied().chain(salvaged.uncertain));
        if let Some(id) = plan.streams.tail.as_ref().and_then(|tail| tail.unreadable_log) {
            plan.continuation.unreadable_log = Some(id.get_object_key(namespace, SegmentKind::Log));
        }
        Ok(plan)
    }

    /// `run` lacks rows that are readable again, and has the only copy of another log's.
    async fn create_blocked_rebuild_error(
        &self,
        namespace: NamespaceId,
        run: &ProvisionalRun,
    ) -> Result<anyhow::Error> {
        let logs =
            read_logs(&self.store, namespace, run.get_source_logs(), Priority::Warmup).await?;
        let join_keys = |is_selected: &dyn Fn(&LogContent) -> bool| {
            let ids = logs.iter().filter(|log| is_selected(log)).map(|log| log.entry.segment.id);
            Vec::from_iter(ids.map(|id| id.get_object_key(namespace, SegmentKind::Log))).join(", ")
        };
        let restored = join_keys(&|log| {
            run.lacks_blocks_of(&log.entry) && run.is_extended_by(std::slice::from_ref(log))
        });
        let damaged = join_keys(&|log| !run.is_covered_by(log));
        Ok(anyhow!(
            "{restored} has readable writes again, which --drop-damaged would lose, but serving them \
             needs {damaged} too; restore the latter, or delete the former to give its keys up"
        ))
    }

    /// Plans the selected namespaces. Fails unless later reads confirm each irreversible loss.
    async fn plan_namespaces(&self, options: &RepairOptions) -> Result<Vec<NamespacePlan>> {
        let checker = StreamChecker::new(self);
        let salvager = StreamSalvager::new(self, &checker, options);
        let plans =
            stream::iter(self.select_namespaces(&options.namespaces)?).map(async |namespace| {
                let mut verification = Verification::new(self, &checker, namespace);
                let mut plan =
                    self.plan_namespace(namespace, options, &salvager, &mut verification).await?;
                plan.may_lose_erasures = self.may_lose_erasures(&plan);
                anyhow::Ok((plan.is_irreversible(options).then_some(verification), plan))
            });
        let (mut verifications, plans): (Vec<_>, Vec<NamespacePlan>) =
            plans.buffered(NAMESPACE_CONCURRENCY).try_collect().await?;
        if verifications.iter().all(Option::is_none) {
            return Ok(plans);
        }
        for _ in 0..CONFIRMATION_COUNT {
            tokio::time::sleep(CONFIRMATION_DELAY).await;
            let salvager = StreamSalvager::new(self, &checker, options);
            let checks = stream::iter(verifications.iter_mut().zip(&plans));
            let checks = checks.map(async |(verification, plan)| {
                let Some(verification) = verification else { return Ok(()) };
                verification.forget_damage();
                let namespace = plan.namespace;
                let later =
                    self.plan_namespace(namespace, options, &salvager, verification).await?;
                ensure!(
                    later.has_same_loss(plan),
                    "the damage of namespace {namespace} differs between two reads; {RETRY_ADVICE}"
                );
                self.check_missing_objects(plan).await
            });
            checks.buffered(NAMESPACE_CONCURRENCY).try_collect::<()>().await?;
        }
        Ok(plans)
    }

    /// Fails if `plan` omits a namespace that may have lost a batch with a stream that it rebuilds.
    async fn check_omitted_namespaces(&self, plan: &RepairPlan) -> Result<()> {
        for namespace in self.select_namespaces(&[])? {
            if plan.namespaces.iter().all(|each| each.namespace != namespace)
                && let Some(newest) = self.read_manifest_pair(namespace).await?.get_newest()
                && let Some(attachment) = newest.get_open_attachment()
                && plan.lost_streams.contains_key(&attachment.stream)
            {
                bail!(
                    "stream {} may have lost a batch of namespace {namespace}; include that namespace, or omit --namespace",
                    attachment.stream
                );
            }
        }
        Ok(())
    }

    /// Reads every object of the selected namespaces, and changes nothing.
    pub async fn plan_repair(&self, options: RepairOptions) -> Result<RepairPlan> {
        ensure!(
            !options.drops_damaged || !options.namespaces.is_empty(),
            "--drop-damaged deletes data, so it needs an explicit --namespace"
        );
        let mut namespaces = self.plan_namespaces(&options).await?;
        for marker in self.list_lost_erasures().await? {
            let plan = namespaces.iter_mut().find(|plan| u64::from(plan.namespace) == marker.0);
            plan.into_iter().for_each(|plan| plan.lost_erasure_markers.push(marker));
        }
        let mut lost_streams = match namespaces.iter().any(|plan| plan.is_rollback(&options)) {
            true => self.list_streams_with_data().await?,
            false => BTreeMap::new(),
        };
        let streams_with_data = lost_streams.keys().copied().collect();
        lost_streams.retain(|_, pair| !pair.list_lost().is_empty());
        lost_streams.extend(namespaces.iter().flat_map(|plan| plan.streams.lost_manifests.clone()));
        let lost_cluster_records = self.list_lost_records().await?;
        let plan = RepairPlan {
            options,
            settings: self.cluster_record.settings.clone(),
            lost_cluster_records,
            lost_streams,
            streams_with_data,
            namespaces,
        };
        if !plan.lost_streams.is_empty() && plan.options.accepts_lost_logs() {
            self.check_omitted_namespaces(&plan).await?;
        }
        self.check_missing_manifests(&plan).await?;
        Ok(plan)
    }
}
