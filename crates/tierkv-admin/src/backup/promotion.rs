//! Turns a backup into a cluster (Z5, Z6).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_engine::{read_logs, update_cluster_record};
use tierkv_format::backup::{
    BackupFence, BackupLocation, BackupProgress, CopyInfo, FENCE_KEY, JOURNAL_PREFIX,
    JournalMigrations, JournalSection, PROGRESS_KEY, PROMOTION_SEQUENCE_STEP, parse_upload_id,
};
use tierkv_format::key::is_request;
use tierkv_format::{ClusterRecord, DroppedPrefix, Manifest, NamespaceId, OwnedKey, Record};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Priority;

use super::BackupEnded;
use super::journal::{SectionChain, Version, create_gap_error, is_beyond_copy, read_sections};
use super::objects::{
    delete_journal, list_journal, read_object, replace_object, retry_step, upload_log,
};
use super::restore_entries::create_restore_entries;
use super::scripts::delete_flushed_scripts;
use super::upload_lease::UploadLease;
use crate::Admin;
use crate::manifests::ManifestPair;
use crate::owners::run_phase;

const CONCURRENT_REQUEST_COUNT: usize = 128;
/// A larger journal is read several times, each time for some of the namespaces.
const MAX_JOURNAL_BYTES: u64 = 1 << 30;
/// Owners load all logs at once, so the rows of a larger journal are published as runs.
const MAX_LOGGED_JOURNAL_BYTES: u64 = 64 << 20;
const MAX_LOG_BYTES: usize = 32 << 20;
/// A paused backup may still upload objects of later epochs of the source, which must count as orphans.
const EPOCH_STEP: u64 = 1 << 12;
pub(super) const FORGOTTEN_ERROR: &str = "the cluster has forgotten this backup, which lacks all its later deletes \
    and erasures; to promote it anyway, add --accept-lost-deletes and repeat them";

#[derive(Clone, Copy, Debug, Default)]
pub struct PromotionOptions {
    /// A gap in the journal, or a forgotten backup, raises the ledger floor instead of failing.
    pub accepts_lost_deletes: bool,
    /// The result of [`Admin::is_forgotten_by_source`].
    pub is_forgotten: bool,
    /// The copies may name missing objects.
    pub accepts_damage: bool,
    /// Treats a journal of any size as a large one. Only tests set it.
    pub always_writes_runs: bool,
}

#[derive(Clone, Debug, Default)]
pub struct PromotionSummary {
    /// The cluster has every write that was acknowledged before this time, if that is known.
    pub copied_before_ms: Option<u64>,
    pub former_stores: Vec<BackupLocation>,
}

/// What the journal holds beyond the copy of one namespace.
#[derive(Default)]
pub(super) struct LaterChanges {
    chain: SectionChain,
    /// The journal has a gap, or its source has forgotten the backup.
    lacks_deletes: bool,
    /// Release 0.3.0 has no entry for the destination of a move without a snapshot (L12).
    has_earlier_release: bool,
    last_version: Version,
    clock_ms: u64,
    clearing_version: Option<Version>,
    records: BTreeMap<OwnedKey, (Version, Record)>,
    /// By number.
    drops: BTreeMap<u64, DroppedPrefix>,
    migrations: BTreeMap<Version, JournalMigrations>,
}

impl LaterChanges {
    pub fn is_empty(&self) -> bool {
        self.last_version == Version::default() && self.drops.is_empty()
    }

    pub fn add_section(&mut self, section: JournalSection, copy: &Manifest) -> Result<()> {
        let get_version =
            |batch| Some((section.epoch, batch)).filter(|version| is_beyond_copy(*version, copy));
        self.last_version =
            self.last_version.max(section.last_batch.and_then(get_version).unwrap_or_default());
        self.has_earlier_release |=
            section.branches.is_empty() || is_bug_planted("promotion_marks_every_row_as_moved");
        self.clock_ms = self.clock_ms.max(section.clock_ms);
        self.clearing_version =
            self.clearing_version.max(section.clearing_batch.and_then(get_version));
        self.last_version = self.last_version.max(self.clearing_version.unwrap_or_default());
        let drops = section
            .dropped_prefixes
            .iter()
            .filter(|each| each.number > copy.tree.get_drop_number());
        self.drops.extend(drops.map(|each| (each.number, each.clone())));
        let migrations = section.migrations.iter().cloned();
        self.migrations
            .extend(migrations.filter_map(|each| Some((get_version(each.batch)?, each))));
        for entry in &section.records {
            let Some(version) = get_version(entry.batch) else { continue };
            // A copy does not retain the other namespaces' sections.
            let record = Record::split_from(&mut entry.bytes.clone())?.view().to_record();
            let key = record.get_key().to_owned_key();
            if self.records.get(&key).is_none_or(|(other, _)| *other < version) {
                self.records.insert(key, (version, record));
            }
            self.last_version = self.last_version.max(version);
        }
        Ok(())
    }

    /// Returns the records that count, in record order.
    fn list_records(&self) -> Vec<Record> {
        let is_kept = |(version, record): &&(Version, Record)| {
            let is_dropped = |each: &DroppedPrefix| {
                version.1 <= each.batch && each.matches_key(record.get_key())
            };
            (Some(*version) >= self.clearing_version || is_request(record.get_position()))
                && !self.drops.values().any(is_dropped)
        };
        self.records.values().filter(is_kept).map(|(_, record)| record.clone()).collect()
    }
}

/// Divides `records` among logs.
fn split_records(mut records: &[Record]) -> impl Iterator<Item = &[Record]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let is_full = |record: &Record| {
            byte_count += record.get_length();
            byte_count >= MAX_LOG_BYTES
        };
        let length = records.iter().position(is_full).map_or(records.len(), |index| index + 1);
        records.split_off(..length).filter(|records| !records.is_empty())
    })
}

fn get_head(pair: &ManifestPair) -> Result<Manifest> {
    let error =
        BackupEnded("the backup has no copy of it; `tierkv backup` has not finished".into());
    Ok(Manifest::clone(pair.get_newest().ok_or(error)?))
}

impl Admin {
    /// Makes this backup a cluster. `report_progress` gets a phase and its finished namespaces.
    pub async fn promote_backup(
        &self,
        options: PromotionOptions,
        report_progress: impl Fn(&'static str, usize),
    ) -> Result<PromotionSummary> {
        let Some(source) = &self.cluster_record.source else {
            let former_stores = self.cluster_record.former_stores.clone();
            return Ok(PromotionSummary { copied_before_ms: None, former_stores });
        };
        ensure!(!options.is_forgotten || options.accepts_lost_deletes, FORGOTTEN_ERROR);
        let count = self.cluster_record.namespace_count;
        let check = |namespace| {
            retry_step(move || async move {
                let head = get_head(&self.read_manifest_pair(namespace).await?)?;
                if head.copy.is_none() || options.accepts_damage {
                    return Ok(());
                }
                self.check_copied_objects(&head).await.context(
                    "cannot find every object of the backup; run `tierkv backup` if the cluster's \
                     bucket still exists, or add --accept-damage",
                )
            })
        };
        run_phase(count, CONCURRENT_REQUEST_COUNT, |done| report_progress("Checking", done), check)
            .await?;
        // Until the fence closes, a pass can still fill a gap.
        if !options.accepts_lost_deletes {
            self.verify_journal().await?;
        }
        if self.should_write_runs(retry_step(|| self.count_journal_bytes()).await?, options) {
            let result = self.store.read_validated_time_ms().await;
            result.context("a journal of this size needs a correct clock on this machine")?;
        }
        let is_forgotten = retry_step(|| self.close_fence(source.id, options.is_forgotten)).await?;
        ensure!(!is_forgotten || options.accepts_lost_deletes, FORGOTTEN_ERROR);
        let options = PromotionOptions { is_forgotten, ..options };
        retry_step(|| self.apply_journal(source.id, options, &report_progress)).await?;

        let progress = read_object::<BackupProgress>(&self.store, PROGRESS_KEY).await;
        let finish = || async {
            delete_journal(&self.store).await?;
            delete_flushed_scripts(&self.store).await?;
            let promote =
                |record: &mut ClusterRecord| record.former_stores.extend(record.source.take());
            Ok(update_cluster_record(&self.env, &self.store, promote).await?)
        };
        Ok(PromotionSummary {
            former_stores: retry_step(finish).await?.former_stores,
            copied_before_ms: progress.ok().flatten().map(|progress| progress.start_ms),
        })
    }

    async fn count_journal_bytes(&self) -> Result<u64> {
        let entries = self.store.list_all(JOURNAL_PREFIX, Priority::Compaction).await?;
        let lengths = entries.iter().map(|entry| (parse_upload_id(&entry.key), entry.length));
        Ok(BTreeMap::from_iter(lengths).into_values().sum())
    }

    fn should_write_runs(&self, journal_bytes: u64, options: PromotionOptions) -> bool {
        self.has_ledger_key()
            && (journal_bytes > MAX_LOGGED_JOURNAL_BYTES || options.always_writes_runs)
    }

    /// Returns whether the closed fence marks the backup as forgotten (Z10).
    async fn close_fence(&self, backup_id: u64, is_forgotten: bool) -> Result<bool> {
        let fence = BackupFence::for_closed_backup(backup_id, is_forgotten);
        let is_final =
            |stored: &BackupFence| stored.is_closed && (stored.is_forgotten || !is_forgotten);
        replace_object(&self.store, FENCE_KEY, &fence, is_final).await?;
        let stored = read_object::<BackupFence>(&self.store, FENCE_KEY).await?;
        Ok(stored.with_context(|| format!("{FENCE_KEY} is unreadable"))?.is_forgotten)
    }

    /// Returns the manifests once no pass can replace them, or `None` if both are promoted.
    async fn seal_copy(&self, namespace: NamespaceId) -> Result<Option<ManifestPair>> {
        let pair = self.read_manifest_pair(namespace).await?;
        let mut head = get_head(&pair)?;
        let is_open = |manifest: &Manifest| manifest.copy.is_some_and(|copy| !copy.is_sealed);
        let is_final = |manifest: &&&std::sync::Arc<Manifest>| {
            !is_open(manifest) && manifest.copy.is_some() == head.copy.is_some()
        };
        if pair.list_intact().iter().filter(is_final).count() == 2 || head.owner.is_some() {
            return Ok(head.copy.map(|_| pair));
        }
        head.copy = head.copy.map(|copy| CopyInfo { is_sealed: true, ..copy });
        let is_promoted = head.copy.is_none();
        self.write_pair(namespace, head, 2, &pair).await?;
        Ok(Some(self.read_manifest_pair(namespace).await?).filter(|_| !is_promoted))
    }

    async fn apply_journal(
        &self,
        backup_id: u64,
        options: PromotionOptions,
        report_progress: &impl Fn(&'static str, usize),
    ) -> Result<()> {
        let count = self.cluster_record.namespace_count;
        let seal = |namespace| retry_step(move || self.seal_copy(namespace));
        let pairs = run_phase(
            count,
            CONCURRENT_REQUEST_COUNT,
            |done| report_progress("Sealing", done),
            seal,
        )
        .await?;
        let mut copies = Vec::new();
        for (namespace, pair) in
            pairs.into_iter().filter_map(|(namespace, pair)| Some((namespace, pair?)))
        {
            copies.push((namespace, get_head(&pair)?, pair));
        }
        // Another promotion may have finished some.
        copies.retain(|(_, head, _)| head.copy.is_some());
        let mut keys = list_journal(&self.store).await?;
        keys.retain(|_| !is_bug_planted("promotion_ignores_journal"));
        let journal_bytes = self.count_journal_bytes().await?;
        let group_count = journal_bytes / MAX_JOURNAL_BYTES + 1;
        let writes_runs = self.should_write_runs(journal_bytes, options);
        let mut has_written_run = writes_runs;
        let mut done_count = usize::from(count) - copies.len();
        for group in copies.chunks(copies.len().div_ceil(group_count as usize).max(1)) {
            let mut changes = self.read_journal(backup_id, &keys, group).await?;
            for ((namespace, head, _), changes) in group.iter().zip(&mut changes) {
                changes.lacks_deletes =
                    options.is_forgotten || !changes.chain.list_gaps(head).is_empty();
                // Another promotion deletes the journal once it has finished all namespaces.
                if !options.accepts_lost_deletes && changes.lacks_deletes {
                    bail!("{}", create_gap_error(*namespace));
                }
            }
            let publications = group.iter().zip(changes);
            let publications = Vec::from_iter(publications.map(|((_, head, pair), changes)| {
                self.publish_promotion(head, pair, changes, writes_runs)
            }));
            let mut publications =
                stream::iter(publications).buffer_unordered(CONCURRENT_REQUEST_COUNT);
            while let Some(has_flushed_log) = publications.try_next().await? {
                has_written_run |= has_flushed_log;
                done_count += 1;
                report_progress("Applying deletes", done_count);
            }
        }
        if has_written_run {
            self.wait_for_clock_lead().await;
        }
        Ok(())
    }

    /// Returns the changes of each of `copies`. An absent object was deleted by a pass that the copies include.
    async fn read_journal(
        &self,
        backup_id: u64,
        keys: &BTreeSet<String>,
        copies: &[(NamespaceId, Manifest, ManifestPair)],
    ) -> Result<Vec<LaterChanges>> {
        let mut changes = Vec::from_iter(copies.iter().map(|_| LaterChanges::default()));
        let mut reads = read_sections(&self.store, backup_id, keys);
        while let Some((_, sections)) = reads.next().await {
            for section in sections? {
                let index =
                    copies.binary_search_by_key(&section.namespace, |(_, head, _)| head.namespace);
                if let Ok(index) = index {
                    let (changes, copy) = (&mut changes[index], &copies[index].1);
                    changes.chain.add_section(&section);
                    // Such a row can have data that the copy has deleted, or lack all that the copy has.
                    if !changes.chain.has_other_history(section.epoch, copy) {
                        changes.add_section(section, copy)?;
                    }
                }
            }
        }
        Ok(changes)
    }

    /// Keeps the snapshots of `manifest` from undoing what the rows of `changes` show.
    fn protect_journaled_rows(&self, manifest: &mut Manifest, changes: &mut LaterChanges) {
        if manifest.tree.barriers.is_empty() || is_bug_planted("promotion_adds_no_restore_entries")
        {
            return;
        }
        let ledger_key = self.get_ledger_key();
        let create_entries = |(version, record): &(Version, Record)| {
            let (version, entries) = (
                *version,
                create_restore_entries(&ledger_key, record, version.1, changes.has_earlier_release),
            );
            entries.into_iter().map(move |entry| (entry.get_key().to_owned_key(), (version, entry)))
        };
        let entries = Vec::from_iter(changes.records.values().flat_map(create_entries));
        if self.has_ledger_key() {
            changes.records.extend(entries);
        } else if let Some(ledger) = manifest.ledger.as_mut().filter(|_| !entries.is_empty()) {
            ledger.floor_batch = Some(manifest.last_batch);
        }
    }

    /// Returns whether it has written a damaged log of `copy` as a run.
    async fn publish_promotion(
        &self,
        copy: &Manifest,
        pair: &ManifestPair,
        mut changes: LaterChanges,
        writes_runs: bool,
    ) -> Result<bool> {
        let (epoch, batch) = changes.last_version;
        let source_sequence = copy.copy.map_or(0, |copy| copy.source_sequence);
        let mut manifest = Manifest {
            epoch: copy.epoch.max(epoch) + EPOCH_STEP,
            clock_ms: copy.clock_ms.max(changes.clock_ms),
            stream_batch_count: source_sequence + PROMOTION_SEQUENCE_STEP,
            copy: None,
            ..copy.clone()
        };
        // An export of the source's later batches has writes that this cluster lacks (L3).
        manifest.start_branch(self.env.next_u64());
        manifest.last_batch = manifest.last_batch.max(batch);
        if let Some((ledger, (_, migrations))) =
            manifest.ledger.as_mut().zip(changes.migrations.pop_last())
        {
            migrations.apply_to_ledger(ledger);
        }
        // As after a repair that loses data, no earlier source or receipt counts.
        if changes.lacks_deletes {
            manifest.ledger.iter_mut().for_each(|ledger| ledger.floor_ms = None);
            (manifest.erased_before_ms, manifest.erasure_progress) = (0, None);
        }
        self.protect_journaled_rows(&mut manifest, &mut changes);
        let (namespace, mut has_damaged_log) = (copy.namespace as NamespaceId, false);
        if let Some((_, last)) = changes.drops.last_key_value() {
            manifest.last_batch = manifest.last_batch.max(last.batch);
            manifest.tree.dropped_prefixes.extend(changes.drops.values().cloned());
            // A drop hides keys only in runs, so the copy's log is written again without them.
            let logs = read_logs(&self.store, namespace, &manifest.logs, Priority::Warmup).await?;
            // Only a run can record damage.
            has_damaged_log = logs.iter().any(|log| !log.damaged.is_empty());
            ensure!(
                !has_damaged_log || self.has_ledger_key(),
                "the log of namespace {namespace} is damaged, so the promotion needs --ledger-key-file"
            );
            if !has_damaged_log {
                manifest.logs.clear();
                for record in logs.into_iter().flat_map(|log| log.records) {
                    changes
                        .records
                        .entry(record.get_key().to_owned_key())
                        .or_insert(((0, 0), record));
                }
            }
        }
        if changes.clearing_version.is_some() {
            manifest.tree.cleared_through_batch = Some(manifest.last_batch);
            manifest.last_batch += 1;
        }
        // Once another promotion has finished, the cluster can erase these rows.
        let records = changes.list_records();
        let is_unchanged = || async { Ok(self.read_manifest_pair(namespace).await? == *pair) };
        let lease = UploadLease::start(&self.env);
        ensure!(
            (records.is_empty() && !has_damaged_log) || is_unchanged().await?,
            "another promotion changed namespace {namespace}"
        );
        let store = lease.limit_uploads(&self.store);
        let (env, cluster_record) = (self.env.clone(), self.cluster_record.clone());
        let admin = Self { env, store: store.clone(), cluster_record, ledger_key: self.ledger_key };
        let upload_logs = async {
            if has_damaged_log {
                admin.replace_logs_with_run(&mut manifest).await?;
            }
            for records in split_records(&records) {
                manifest.last_batch += 1;
                let log = upload_log(&self.env, &store, &manifest, records).await?;
                manifest.logs.push(log);
            }
            if writes_runs && !records.is_empty() {
                admin.replace_logs_with_run(&mut manifest).await?;
            }
            Ok(())
        };
        lease.renew_during(upload_logs, is_unchanged).await?;
        self.write_pair(namespace, manifest, 2, pair).await.map(|()| has_damaged_log)
    }
}
