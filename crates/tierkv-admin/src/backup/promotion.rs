//! Turns a backup into a cluster (Z5, Z6).

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_engine::{read_logs, update_cluster_record};
use tierkv_format::backup::{
    BackupFence, BackupLocation, BackupProgress, CopyInfo, FENCE_KEY, JOURNAL_PREFIX, Journal,
    JournalSection, PROGRESS_KEY,
};
use tierkv_format::key::is_request;
use tierkv_format::{ClusterRecord, DroppedPrefix, Manifest, NamespaceId, OwnedKey, Record};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Priority;

use super::BackupEnded;
use super::objects::{
    delete_journal, list_journal, read_object, replace_object, retry_step, upload_log,
};
use crate::Admin;
use crate::manifests::ManifestPair;
use crate::owners::run_phase;

const CONCURRENT_REQUEST_COUNT: usize = 128;
/// A larger journal is read several times, each time for some of the namespaces.
const MAX_JOURNAL_BYTES: u64 = 1 << 30;
const MAX_LOG_BYTES: usize = 32 << 20;
/// A paused backup may still upload objects of later epochs of the source, which must count as orphans.
const EPOCH_STEP: u64 = 1 << 12;
/// Keeps the commit sequence above any that a reused cache directory knows from the source.
const SEQUENCE_STEP: u64 = 1 << 32;

#[derive(Clone, Debug, Default)]
pub struct PromotionSummary {
    /// The cluster has every write that was acknowledged before this time, if that is known.
    pub copied_before_ms: Option<u64>,
    pub former_stores: Vec<BackupLocation>,
}

/// An epoch and one of its batches.
type Version = (u64, u64);

/// What the journal holds beyond the copy of one namespace.
#[derive(Default)]
struct LaterChanges {
    last_version: Version,
    clock_ms: u64,
    clearing_version: Option<Version>,
    records: BTreeMap<OwnedKey, (Version, Record)>,
    /// By number.
    drops: BTreeMap<u64, DroppedPrefix>,
}

impl LaterChanges {
    fn add_section(&mut self, section: JournalSection, copy: &Manifest) -> Result<()> {
        let get_version = |batch| {
            Some((section.epoch, batch))
                .filter(|_| batch > copy.last_batch || section.epoch > copy.epoch)
        };
        self.clock_ms = self.clock_ms.max(section.clock_ms);
        self.clearing_version =
            self.clearing_version.max(section.clearing_batch.and_then(get_version));
        self.last_version = self.last_version.max(self.clearing_version.unwrap_or_default());
        let drops = section
            .dropped_prefixes
            .iter()
            .filter(|each| each.number > copy.tree.get_drop_number());
        self.drops.extend(drops.map(|each| (each.number, each.clone())));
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
        report_progress: impl Fn(&'static str, usize),
    ) -> Result<PromotionSummary> {
        let Some(source) = &self.cluster_record.source else {
            let former_stores = self.cluster_record.former_stores.clone();
            return Ok(PromotionSummary { copied_before_ms: None, former_stores });
        };
        let count = self.cluster_record.namespace_count;
        let check = |namespace| {
            retry_step(move || async move { get_head(&self.read_manifest_pair(namespace).await?) })
        };
        run_phase(count, CONCURRENT_REQUEST_COUNT, |done| report_progress("Checking", done), check)
            .await?;
        let fence = BackupFence { backup_id: source.id, is_closed: true, is_lossless: false };
        retry_step(|| replace_object(&self.store, FENCE_KEY, &fence, |stored| stored.is_closed))
            .await?;
        retry_step(|| self.apply_journal(source.id, &report_progress)).await?;

        let progress = read_object::<BackupProgress>(&self.store, PROGRESS_KEY).await;
        let finish = || async {
            delete_journal(&self.store).await?;
            let promote =
                |record: &mut ClusterRecord| record.former_stores.extend(record.source.take());
            Ok(update_cluster_record(&self.env, &self.store, promote).await?)
        };
        Ok(PromotionSummary {
            former_stores: retry_step(finish).await?.former_stores,
            copied_before_ms: progress.ok().flatten().map(|progress| progress.start_ms),
        })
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
        let keys = Vec::from_iter(list_journal(&self.store).await?);
        let entries = self.store.list_all(JOURNAL_PREFIX, Priority::Compaction).await?;
        let group_count =
            entries.iter().map(|entry| entry.length).sum::<u64>() / MAX_JOURNAL_BYTES + 1;
        let mut done_count = usize::from(count) - copies.len();
        for group in copies.chunks(copies.len().div_ceil(group_count as usize).max(1)) {
            let changes = self.read_journal(backup_id, &keys, group).await?;
            let publications = group.iter().zip(changes);
            let publications = Vec::from_iter(
                publications
                    .map(|((_, head, pair), changes)| self.publish_promotion(head, pair, changes)),
            );
            let mut publications =
                stream::iter(publications).buffer_unordered(CONCURRENT_REQUEST_COUNT);
            while publications.try_next().await?.is_some() {
                done_count += 1;
                report_progress("Applying deletes", done_count);
            }
        }
        Ok(())
    }

    /// Returns the changes of each of `copies`. An absent object was deleted by a pass that the copies include.
    async fn read_journal(
        &self,
        backup_id: u64,
        keys: &[String],
        copies: &[(NamespaceId, Manifest, ManifestPair)],
    ) -> Result<Vec<LaterChanges>> {
        let mut changes = Vec::from_iter(copies.iter().map(|_| LaterChanges::default()));
        let mut reads = Vec::new();
        for key in keys.iter().filter(|_| !is_bug_planted("promotion_ignores_journal")) {
            reads.push(retry_step(move || self.read_journal_object(key)));
        }
        let mut reads = stream::iter(reads).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(journal) = reads.try_next().await? {
            let journal = journal.filter(|journal| journal.backup_id == backup_id);
            for section in journal.into_iter().flat_map(|journal| journal.sections) {
                let index =
                    copies.binary_search_by_key(&section.namespace, |(_, head, _)| head.namespace);
                if let Ok(index) = index {
                    changes[index].add_section(section, &copies[index].1)?;
                }
            }
        }
        Ok(changes)
    }

    /// Fails if a promotion of this backup would find an unreadable journal object.
    pub async fn verify_journal(&self) -> Result<()> {
        let keys = list_journal(&self.store).await?;
        let reads = keys.iter().map(|key| retry_step(move || self.read_journal_object(key)));
        let reads = stream::iter(reads).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        reads.try_for_each(|_| std::future::ready(Ok(()))).await
    }

    async fn read_journal_object(&self, key: &str) -> Result<Option<Journal>> {
        let journal = read_object(&self.store, key).await;
        let journal =
            journal.context("a journal object is unreadable; deleting it undoes its deletes")?;
        if journal.is_none() && self.store.get_object_length(key, Priority::Compaction).await? == 0
        {
            let entries = self.store.list_all(key, Priority::Compaction).await?;
            ensure!(
                entries.iter().all(|entry| entry.length == 0),
                "{key} is listed, but GET returned 404"
            );
        }
        Ok(journal)
    }

    async fn publish_promotion(
        &self,
        copy: &Manifest,
        pair: &ManifestPair,
        mut changes: LaterChanges,
    ) -> Result<()> {
        let (epoch, batch) = changes.last_version;
        let source_sequence = copy.copy.map_or(0, |copy| copy.source_sequence);
        let mut manifest = Manifest {
            epoch: copy.epoch.max(epoch) + EPOCH_STEP,
            clock_ms: copy.clock_ms.max(changes.clock_ms),
            stream_batch_count: source_sequence + SEQUENCE_STEP,
            copy: None,
            ..copy.clone()
        };
        // An export of the source's later batches has writes that this cluster lacks (L3).
        manifest.start_branch(self.env.next_u64());
        manifest.last_batch = manifest.last_batch.max(batch);
        if let Some((_, last)) = changes.drops.last_key_value() {
            manifest.last_batch = manifest.last_batch.max(last.batch);
            manifest.tree.dropped_prefixes.extend(changes.drops.values().cloned());
            // A drop hides keys only in runs, so the copy's log is written again without them.
            let logs = std::mem::take(&mut manifest.logs);
            for log in
                read_logs(&self.store, copy.namespace as NamespaceId, &logs, Priority::Warmup)
                    .await?
            {
                ensure!(
                    log.damaged.is_empty(),
                    "the log of namespace {} is corrupt",
                    copy.namespace
                );
                for record in log.records {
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
        for records in split_records(&changes.list_records()) {
            manifest.last_batch += 1;
            let log = upload_log(&self.env, &self.store, &manifest, records).await?;
            manifest.logs.push(log);
        }
        self.write_pair(copy.namespace as NamespaceId, manifest, 2, pair).await
    }
}
