//! Reads, verifies and collects the journal of a backup (Z3, Z11).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result, bail, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tierkv_format::backup::{BackupFence, FENCE_KEY, Journal, JournalSection, parse_upload_id};
use tierkv_format::history::{Branch, find_branch_id};
use tierkv_format::{Manifest, NamespaceId};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{ListedName, Priority, Store, StoreError};
use tokio::sync::Mutex;

use super::BackupEnded;
use super::objects::{StoredObject, list_journal, read_object, read_stored_object, retry_step};
use super::promotion::{FORGOTTEN_ERROR, LaterChanges};
use super::scripts::verify_scripts;
use crate::Admin;

const CONCURRENT_READ_COUNT: usize = 128;

/// An epoch and one of its batches.
pub(super) type Version = (u64, u64);

pub(super) fn is_beyond_copy((epoch, batch): Version, copy: &Manifest) -> bool {
    batch > copy.last_batch || epoch > copy.epoch
}

fn list_batches(section: &JournalSection) -> impl Iterator<Item = u64> {
    let batches = section.records.iter().map(|record| record.batch);
    batches.chain(section.clearing_batch).chain(section.last_batch)
}

/// The sections of one namespace, each of which names its predecessor.
#[derive(Default)]
pub(super) struct SectionChain {
    stored: BTreeSet<Version>,
    named: BTreeSet<Version>,
    /// The first and last batch of each epoch.
    batch_ranges: BTreeMap<u64, (u64, u64)>,
    branches: BTreeMap<u64, Vec<Branch>>,
    /// The number, batch and job ID of each drop.
    drops: BTreeSet<(u64, u64, u64)>,
}

impl SectionChain {
    pub fn add_section(&mut self, section: &JournalSection) {
        self.stored.extend(section.last_batch.map(|batch| (section.epoch, batch)));
        self.named.extend(section.previous_batch.map(|batch| (section.epoch, batch)));
        for batch in list_batches(section) {
            let (first, last) = self.batch_ranges.entry(section.epoch).or_insert((batch, batch));
            (*first, *last) = (batch.min(*first), batch.max(*last));
        }
        if !section.branches.is_empty() {
            self.branches.entry(section.epoch).or_insert_with(|| section.branches.clone());
        }
        self.drops.extend(
            section.dropped_prefixes.iter().map(|each| (each.number, each.batch, each.job_id)),
        );
    }

    /// Returns the first version of each epoch that uses a batch or drop number again. Only a source that
    /// has lost writes does that, and the order of its deletes against those writes is then unknown.
    fn list_reused_versions(&self, copy: &Manifest) -> Vec<Version> {
        let (mut versions, mut used_batch) = (Vec::new(), copy.last_batch);
        for (epoch, (first, last)) in &self.batch_ranges {
            if *epoch > copy.epoch && *first <= used_batch {
                versions.push((*epoch, *first));
            }
            used_batch = used_batch.max(*last);
        }
        let copied_number = copy.tree.get_drop_number();
        let is_later = |(number, batch, _): &&(u64, u64, u64)| {
            *number > copied_number || *batch > copy.last_batch
        };
        let mut used_number = copied_number;
        for (number, batch, _) in self.drops.iter().filter(is_later) {
            versions.extend((*number <= used_number).then_some((copy.epoch, *batch)));
            used_number = used_number.max(*number);
        }
        versions.retain(|_| !is_bug_planted("promotion_accepts_reused_batches"));
        versions
    }

    /// Returns whether `epoch` has another batch than `copy` under the number of that copy's last one.
    pub fn has_other_history(&self, epoch: u64, copy: &Manifest) -> bool {
        let own_id = self
            .branches
            .get(&epoch)
            .map_or(0, |branches| find_branch_id(branches, copy.last_batch));
        let copy_id = copy.find_branch_id(copy.last_batch);
        self.batch_ranges
            .get(&epoch)
            .is_some_and(|(_, batch)| is_beyond_copy((epoch, *batch), copy))
            && own_id != copy_id
            && own_id.min(copy_id) != 0
            && !is_bug_planted("promotion_accepts_other_history")
    }

    /// Returns the last version of each lost section that `copy` does not include, the reused versions, and
    /// the first version of each epoch of another history.
    pub fn list_gaps(&self, copy: &Manifest) -> Vec<Version> {
        let missing = self.named.difference(&self.stored).copied();
        missing
            .filter(|version| {
                is_beyond_copy(*version, copy) && !is_bug_planted("journal_gap_is_ignored")
            })
            .chain(self.list_reused_versions(copy))
            .chain(
                (self.batch_ranges.iter().map(|(epoch, (batch, _))| (*epoch, *batch)))
                    .filter(|(epoch, _)| self.has_other_history(*epoch, copy)),
            )
            .collect()
    }
}

pub(super) fn create_gap_error(namespace: NamespaceId) -> BackupEnded {
    BackupEnded(format!(
        "the journal has lost an object with acknowledged deletes of namespace {namespace}, or has \
         deletes from after a repair that lost writes; run `tierkv backup` if the cluster's bucket \
         still exists, or promote with --accept-lost-deletes"
    ))
}

/// Returns `None` for a damaged upload, which was never acknowledged, and for a deleted object.
async fn read_journal_object(store: &Store, key: &str) -> Result<Option<Journal>> {
    match read_stored_object(store, key).await? {
        StoredObject::Intact(journal) => Ok(Some(journal)),
        StoredObject::DamagedUpload => Ok(None),
        StoredObject::NotFound => {
            let names = store.list_union(key, Priority::Compaction, |_| ListedName::Selected(()));
            ensure!(names.await?.is_empty(), "{key} is listed, but GET returned 404");
            Ok(None)
        }
    }
}

/// Returns the first intact one of `keys`, which hold the same upload, or else the first error.
async fn read_upload(store: &Store, keys: &[&String]) -> Result<Option<Journal>> {
    let mut first_error = None;
    for key in keys {
        match read_journal_object(store, key).await {
            Ok(Some(journal)) => return Ok(Some(journal)),
            result => first_error = first_error.or(result.err()),
        }
    }
    first_error.map_or(Ok(None), Err)
}

/// Returns the keys of each upload, with its sections of the backup `backup_id`.
pub(super) fn read_sections<'a>(
    store: &'a Store,
    backup_id: u64,
    keys: &'a BTreeSet<String>,
) -> impl Stream<Item = (Vec<&'a String>, Result<Vec<JournalSection>>)> {
    let read = |keys: Vec<&'a String>| async move {
        let journal = retry_step(|| read_upload(store, &keys)).await;
        let journal =
            journal.context("a journal object is unreadable; deleting it undoes its deletes");
        let select = |journal: Option<Journal>| {
            journal.filter(|journal| journal.backup_id == backup_id).unwrap_or_default().sections
        };
        (keys, journal.map(select))
    };
    let keys = Vec::from_iter(keys);
    let uploads = keys.chunk_by(|first, second| parse_upload_id(first) == parse_upload_id(second));
    let reads = Vec::from_iter(uploads.map(|keys| read(keys.to_vec())));
    stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT)
}

/// The journal objects that a pass has read for [`ListedJournal::check_source`].
#[derive(Default)]
struct ReadJournal {
    /// The number of the last listing whose objects were all read.
    listing_number: u64,
    keys: BTreeSet<String>,
    /// By namespace and epoch.
    last_batches: BTreeMap<(u32, u64), u64>,
}

/// The journal as one pass knows it.
pub(super) struct ListedJournal {
    /// The objects that it has listed before it read the source.
    pub keys: BTreeSet<String>,
    started_listing_count: AtomicU64,
    read_journal: Mutex<ReadJournal>,
}

impl ListedJournal {
    pub fn new(keys: BTreeSet<String>) -> Self {
        Self { keys, started_listing_count: AtomicU64::default(), read_journal: Mutex::default() }
    }

    /// Fails if an earlier epoch has journaled a batch that `source` lacks. A copy of `source` would then put
    /// its later deletes before those rows (Z2). Concurrent calls share a listing that follows them all.
    pub async fn check_source(
        &self,
        store: &Store,
        backup_id: u64,
        source: &Manifest,
    ) -> Result<()> {
        let earlier_count = self.started_listing_count.load(SeqCst);
        let mut journal = self.read_journal.lock().await;
        if journal.listing_number <= earlier_count {
            let listing_number = self.started_listing_count.fetch_add(1, SeqCst) + 1;
            let keys = match is_bug_planted("pass_checks_stale_journal") {
                true => &self.keys - &journal.keys,
                false => &list_journal(store).await? - &journal.keys,
            };
            let mut reads = read_sections(store, backup_id, &keys);
            while let Some((keys, sections)) = reads.next().await {
                for section in sections? {
                    let last_batch =
                        journal.last_batches.entry((section.namespace, section.epoch)).or_default();
                    *last_batch = list_batches(&section).fold(*last_batch, u64::max);
                }
                journal.keys.extend(keys.into_iter().cloned());
            }
            journal.listing_number = listing_number;
        }
        let mut batches =
            journal.last_batches.range((source.namespace, 0)..(source.namespace, source.epoch));
        ensure!(
            batches.all(|(_, batch)| *batch <= source.last_batch)
                || is_bug_planted("pass_copies_source_behind_journal"),
            "the journal has deletes that the cluster's namespace {} lacks; after a crash, start the \
             nodes; after a rollback, promote the backup, or destroy and forget it",
            source.namespace
        );
        Ok(())
    }
}

/// Journal objects, by their relation to the copies of all namespaces.
#[derive(Default)]
pub(super) struct JournalComparison {
    /// A promotion would take nothing from these.
    pub copied_keys: Vec<String>,
    pub unreadable_keys: Vec<String>,
    /// An object with changes that the copy of the namespace lacks.
    later_object: Option<(String, u32)>,
}

impl JournalComparison {
    /// `copies` has one manifest for each namespace.
    pub async fn read_objects(
        store: &Store,
        backup_id: u64,
        keys: &BTreeSet<String>,
        copies: &[Manifest],
    ) -> Result<Self> {
        let (mut comparison, mut reads) = (Self::default(), read_sections(store, backup_id, keys));
        while let Some((keys, result)) = reads.next().await {
            let (key, keys) = (keys[0], keys.into_iter().cloned());
            let sections = match result {
                Err(error) if !error.is::<StoreError>() => {
                    comparison.unreadable_keys.extend(keys);
                    continue;
                }
                result => result?,
            };
            let mut later_namespace = None;
            for section in sections {
                let (namespace, mut changes) = (section.namespace, LaterChanges::default());
                let copy = copies.get(namespace as usize);
                changes
                    .add_section(section, copy.with_context(|| format!("{key} is malformed"))?)?;
                later_namespace = later_namespace.or((!changes.is_empty()).then_some(namespace));
            }
            match later_namespace {
                Some(namespace) => comparison.later_object = Some((key.clone(), namespace)),
                None => comparison.copied_keys.extend(keys),
            }
        }
        Ok(comparison)
    }

    pub fn list_problems(&self) -> Vec<String> {
        let describe = |key| {
            format!(
                "{key} is unreadable, which blocks erasure and promotion; if the cluster's bucket is intact, delete it"
            )
        };
        self.unreadable_keys.iter().map(describe).collect()
    }

    /// The objects were listed before the source was read, so it fails only if the source lacks a batch.
    pub fn ensure_copied(&self) -> Result<()> {
        if let Some((key, namespace)) = &self.later_object {
            bail!(
                "{key} has deletes that the cluster's namespace {namespace} lacks; after a crash, \
                 start the nodes; after a rollback, promote the backup, or delete that object and its \
                 duplicate, whose name differs in the last digit, and repeat the deletes"
            );
        }
        Ok(())
    }
}

impl Admin {
    async fn list_journal_gaps(&self, backup_id: u64) -> Result<BTreeSet<(NamespaceId, Version)>> {
        let keys = retry_step(|| list_journal(&self.store)).await?;
        let mut chains = BTreeMap::<NamespaceId, SectionChain>::new();
        let mut reads = read_sections(&self.store, backup_id, &keys);
        while let Some((_, sections)) = reads.next().await {
            for section in sections? {
                chains.entry(section.namespace as NamespaceId).or_default().add_section(&section);
            }
        }
        // A pass publishes its copies before it deletes objects, so the copies are read last.
        let list_gaps = |(namespace, chain): (NamespaceId, SectionChain)| async move {
            let pair = retry_step(|| self.read_manifest_pair(namespace)).await?;
            let copy = pair.get_newest().filter(|head| head.copy.is_some());
            let gaps = copy.into_iter().flat_map(|copy| chain.list_gaps(copy));
            anyhow::Ok(Vec::from_iter(gaps.map(|version| (namespace, version))))
        };
        let checks = stream::iter(Vec::from_iter(chains.into_iter().map(list_gaps)));
        let gaps = checks.buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await?;
        Ok(gaps.into_iter().collect())
    }

    /// Checks the objects that no manifest names: the scripts, and the fence and journal of a backup.
    pub async fn verify_unnamed_objects(&self) -> Result<()> {
        let Some(source) = &self.cluster_record.source else {
            return verify_scripts(&self.store, "delete it, and load that script again").await;
        };
        let advice =
            "the cluster's deletes fail, so promote this backup, or destroy it and start another";
        let fence = read_object::<BackupFence>(&self.store, FENCE_KEY).await;
        let fence =
            fence.or_else(|error| if error.is::<StoreError>() { Err(error) } else { Ok(None) })?;
        ensure!(
            fence.is_some_and(|fence| fence.backup_id == source.id),
            "{FENCE_KEY} is missing or corrupt; {advice}"
        );
        ensure!(fence.is_some_and(|fence| !fence.is_forgotten), FORGOTTEN_ERROR);
        verify_scripts(&self.store, "restart `tierkv backup` to replace it").await?;
        self.verify_journal().await
    }

    /// Fails if a promotion of this backup would find an unreadable or lost journal object.
    pub async fn verify_journal(&self) -> Result<()> {
        let Some(source) = &self.cluster_record.source else { return Ok(()) };
        let gaps = self.list_journal_gaps(source.id).await?;
        // A listing can show a new object without its predecessor, which the next listing has.
        if !gaps.is_empty()
            && let Some((namespace, _)) =
                (&self.list_journal_gaps(source.id).await? & &gaps).first()
        {
            bail!(create_gap_error(*namespace));
        }
        Ok(())
    }
}
