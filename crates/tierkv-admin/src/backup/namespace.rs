//! Makes one namespace of the backup a copy of a published state of the source (Z2, Z3).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tierkv_engine::{LogReader, read_head, read_head_with_following_logs};
use tierkv_format::backup::{CopyInfo, NamespaceProgress};
use tierkv_format::edit::is_lost_edit;
use tierkv_format::id::list_segment_prefixes;
use tierkv_format::{
    Manifest, NamespaceId, ObjectInfo, OwnedKey, SegmentId, SegmentInfo, SegmentKind, StreamId,
    TreeManifest,
};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{ListedName, Priority, Store};
use tierkv_tree::{MAX_COMMITTED_JOB_COUNT, Tree};

use super::journal::ListedJournal;
use super::objects::{delete_objects, download_table, store_object, upload_log};
use super::upload_lease::{UploadLease, get_merged_before_ms};
use super::{Backup, BackupEnded, MAX_COPIED_BYTES, SourceState};
use crate::Admin;
use crate::lost_edits::{is_newest_version_lost, list_lost_edits};
use crate::manifests::ManifestPair;

const CONCURRENT_COPY_COUNT: usize = 16;
const LOST_EDIT_ERROR: &str = "it has a key that cannot be recovered, so the backup keeps its last \
    copy, and erasure receipts stay pending; overwrite or erase each key that `tierkv verify` reports";

type ObjectSet = BTreeSet<(SegmentKind, SegmentId)>;

/// The owner has not published that it journals its deletes (Z1).
#[derive(Debug, thiserror::Error)]
#[error(
    "its owner has not connected to the backup; `tierkv status` and that node's log name the cause"
)]
pub(super) struct NotAnnounced;

/// What this process knows of one namespace of the backup.
#[derive(Default)]
pub(super) struct NamespaceState {
    /// The objects whose bytes are proven.
    pub stored: ObjectSet,
    /// Other objects that exist. No later manifest of the source names them, unless the current one does.
    unproven: ObjectSet,
    /// The backup's manifest whose objects `stored` includes.
    sequence: Option<u64>,
    /// The last version of the source's tree, with its loaded run indexes.
    tree: Option<Arc<Tree>>,
    /// An attempt failed after it had found work.
    is_unfinished: bool,
    /// The keys of the lost edits in copied tables, until each has a later version.
    lost_keys: BTreeSet<OwnedKey>,
    /// The next attempt checks that the objects of `stored` still exist.
    pub is_listing_due: bool,
    pub stream: Option<StreamId>,
    /// The copy of the last attempt, without its log.
    pub copied: Manifest,
}

async fn list_named_objects(tree: &Tree, manifest: &Manifest) -> Result<ObjectSet> {
    let tables = tree.list_objects().await?.into_iter().map(|id| (SegmentKind::Table, id));
    Ok(tables.chain(manifest.logs.iter().map(|log| (SegmentKind::Log, log.segment.id))).collect())
}

/// Returns the part of `source` that describes its data. Its owner, witnesses and streams stay behind.
fn create_copy(source: &Manifest) -> Manifest {
    Manifest {
        cluster_id: source.cluster_id,
        namespace: source.namespace,
        epoch: source.epoch,
        is_released: true,
        last_batch: source.last_batch,
        clock_ms: source.clock_ms,
        request_floor_ms: source.request_floor_ms,
        erased_before_ms: source.erased_before_ms,
        erasure_progress: source.erasure_progress,
        ledger: source.ledger.clone(),
        tree: TreeManifest { ingest: None, ..source.tree.clone() },
        feature_bits: source.feature_bits,
        lost_erasures: source.lost_erasures.clone(),
        copy: Some(CopyInfo { source_sequence: source.get_commit_sequence(), is_sealed: false }),
        ..Manifest::default()
    }
}

/// Returns whether `source` has the last batch and the last ingest of `copy`. An ingest adds no batch.
fn includes_copy(source: &Manifest, copy: &Manifest) -> bool {
    let [own, other] = [copy, source].map(|each| each.find_branch_id(copy.last_batch));
    let (copied_jobs, jobs) = (&copy.tree.committed_job_ids, &source.tree.committed_job_ids);
    let has_replaced_jobs = jobs.len() == MAX_COMMITTED_JOB_COUNT
        && copied_jobs.iter().all(|id| !jobs.contains(id))
        && copy.copy.is_none_or(|info| info.source_sequence < source.get_commit_sequence());
    source.last_batch >= copy.last_batch
        && (own == other || own == 0 || other == 0)
        && (copied_jobs.first().is_none_or(|id| jobs.contains(id))
            || has_replaced_jobs
            || is_bug_planted("backup_ignores_lost_ingest"))
}

fn get_unconfirmed_ms(manifest: &Manifest) -> Option<u64> {
    let cleaned_before_ms = manifest.erasure_progress?.cleaned_before_ms;
    (cleaned_before_ms > manifest.erased_before_ms).then_some(cleaned_before_ms)
}

impl Admin {
    /// Returns the keys of those of `objects` that one listing of `namespace` omits.
    async fn list_unlisted_keys(
        &self,
        namespace: NamespaceId,
        objects: &ObjectSet,
    ) -> Result<Vec<String>> {
        let listed = BTreeSet::from_iter(self.list_segment_keys(namespace).await?);
        let keys = objects.iter().map(|(kind, id)| id.get_object_key(namespace, *kind));
        Ok(keys.filter(|key| !listed.contains(key)).collect())
    }

    /// Fails unless a listing shows every object with data that `copy` names. It has no log of a stream.
    pub(crate) async fn check_copied_objects(&self, copy: &Manifest) -> Result<()> {
        let namespace = copy.namespace as NamespaceId;
        let manifest = TreeManifest { heat_summaries: Vec::new(), ..copy.tree.clone() };
        let tree = Tree::open(self.create_tree_context(), namespace, manifest);
        tree.mark_as_unpinned();
        let mut objects = list_named_objects(&tree, copy).await?;
        let read_ids = BTreeSet::from_iter(tree.list_read_objects().map(|object| object.id));
        objects.retain(|(kind, id)| *kind == SegmentKind::Log || read_ids.contains(id));
        if let Some(key) = self.list_unlisted_keys(namespace, &objects).await?.first() {
            bail!("{key} is missing");
        }
        Ok(())
    }
}

impl Backup {
    async fn list_stored_objects(&self, namespace: NamespaceId) -> Result<ObjectSet> {
        let list = |prefix: String| async move {
            let kind =
                if prefix.ends_with("/log/") { SegmentKind::Log } else { SegmentKind::Table };
            let parse_name = |name: &str| match SegmentId::parse_object_key(name) {
                Some(id) => ListedName::Selected((kind, id)),
                None => ListedName::Malformed,
            };
            self.copy.store.list_confirmed(&prefix, Priority::Compaction, parse_name).await
        };
        let lists = Vec::from_iter(list_segment_prefixes(namespace).map(list));
        Ok(try_join_all(lists).await?.into_iter().flatten().collect())
    }

    /// Returns the backup's manifests, and then the source's. That order keeps copies from going back.
    async fn read_manifests(
        &self,
        namespace: NamespaceId,
        reader: &LogReader,
    ) -> Result<(ManifestPair, Manifest)> {
        let pair = self.copy.read_manifest_pair(namespace).await?;
        let source_state = *self.source_state.lock();
        let source = match source_state {
            SourceState::Retired => read_head_with_following_logs(reader, namespace).await?,
            _ => reader.read_published_manifest(namespace).await?,
        };
        ensure!(
            source.cluster_id == self.copy.cluster_record.cluster_id,
            "it belongs to another cluster"
        );
        // An owner with an earlier revision may journal to the backup's former server.
        let is_adopted = self.registered_revision.get() <= Some(&source.settings_revision);
        ensure!(is_adopted || source_state != SourceState::MayRun, NotAnnounced);
        let Some(head) = pair.get_newest() else {
            let is_complete = match source_state {
                _ if source.backup_id == self.id => true,
                SourceState::MayRun => false,
                // After a crash, a following log can hold a delete that no journal has.
                SourceState::WasStopped => {
                    read_head_with_following_logs(reader, namespace).await?.last_batch
                        == source.last_batch
                }
                SourceState::Retiring | SourceState::Retired => true,
            };
            ensure!(is_complete, NotAnnounced);
            return Ok((pair, source));
        };
        if head.copy.is_none_or(|copy| copy.is_sealed) && !is_bug_planted("backup_ignores_seal") {
            bail!(BackupEnded::for_promotion());
        }
        ensure!(
            includes_copy(&source, head),
            "the backup has writes that the cluster has lost, as after a rollback; promote the \
             backup, or destroy and forget it"
        );
        Ok((pair, source))
    }

    pub(super) async fn copy_namespace(
        self: &Arc<Self>,
        namespace: NamespaceId,
        state: &mut NamespaceState,
        reader: &LogReader,
        journal: &ListedJournal,
    ) -> Result<NamespaceProgress> {
        let lease = UploadLease::start(&self.copy.env);
        let (mut pair, mut source) = self.read_manifests(namespace, reader).await?;
        // A killed process leaves objects that only a listing finds.
        let is_first_resume = state.sequence.is_none() && pair.get_newest().is_some();
        let mut listed = None;
        if is_first_resume
            || get_unconfirmed_ms(&source).is_some()
            || (std::mem::take(&mut state.is_listing_due)
                && !self.copy.list_unlisted_keys(namespace, &state.stored).await?.is_empty())
        {
            listed = Some(self.list_stored_objects(namespace).await?);
            (pair, source) = self.read_manifests(namespace, reader).await?;
        }
        // Only a repair or a takeover follows a loss of writes, and each starts an epoch.
        if pair.get_newest().is_some_and(|head| head.epoch != source.epoch) {
            // A cutover's last pass adds the following logs.
            let is_retiring = *self.source_state.lock() == SourceState::Retiring;
            let head = match is_retiring {
                true => &read_head_with_following_logs(reader, namespace).await?,
                false => &source,
            };
            journal.check_source(&self.copy.store, self.id, head).await?;
        }
        state.stream = source.attachments.last().map(|attachment| attachment.stream);
        let mut copy = create_copy(&source);
        state.copied = copy.clone();
        let mut progress = NamespaceProgress { last_batch: copy.last_batch, cleaned_before_ms: 0 };
        let is_current = |stored: &&&Arc<Manifest>| {
            (stored.copy, stored.epoch, stored.last_batch)
                == (copy.copy, copy.epoch, copy.last_batch)
        };
        if listed.is_none()
            && !state.is_unfinished
            && pair.list_intact().iter().filter(is_current).count() == 2
        {
            return Ok(progress);
        }

        state.is_unfinished = true;
        if let Some(head) = pair.get_newest().filter(|head| Some(head.sequence) != state.sequence) {
            let tree = Tree::open(self.copy.create_tree_context(), namespace, head.tree.clone());
            tree.mark_as_unpinned();
            // Without a readable run index, its segments are copied again.
            state.stored.extend(list_named_objects(&tree, head).await.unwrap_or_default());
        }
        if let Some(listed) = &listed {
            state.stored.retain(|object| listed.contains(object));
            state.unproven.extend(listed - &state.stored);
        }
        state.sequence = pair.get_newest().map(|head| head.sequence);
        let tree = self.open_source_tree(&copy, state)?;
        let store = lease.limit_uploads(&self.copy.store);
        let upload_objects = async {
            // The logs come first, because the source deletes them soonest.
            let records =
                reader.read_unflushed_records(self.source_context.clone(), &source).await?;
            ensure!(!records.iter().any(|record| is_lost_edit(record.view())), LOST_EDIT_ERROR);
            if !records.is_empty() {
                let log = upload_log(&self.copy.env, &store, &copy, &records).await?;
                self.copied_bytes.fetch_add(log.segment.length, Relaxed);
                state.unproven.insert((SegmentKind::Log, log.segment.id));
                copy.logs.push(log);
            }
            drop(records);
            let named = list_named_objects(&tree, &copy).await?;
            self.copy_tables(&store, &tree, &mut copy, state).await?;
            self.check_lost_keys(&tree, reader, &source, state).await.map(|()| named)
        };
        let has_no_later_merge = || async {
            let head = read_head(&self.source.store, namespace).await?;
            Ok(get_merged_before_ms(&head.manifest) == get_merged_before_ms(&source))
        };
        let named = lease.renew_during(upload_objects, has_no_later_merge).await?;

        copy.sequence = state.sequence.unwrap_or(0);
        self.copy.write_pair(namespace, copy.clone(), 2, &pair).await?;
        state.sequence = Some(copy.sequence + 2);
        state.stored.extend(copy.logs.iter().map(|log| (SegmentKind::Log, log.segment.id)));
        let garbage = &(&state.stored | &state.unproven) - &named;
        let keys = garbage.iter().map(|(kind, id)| id.get_object_key(namespace, *kind));
        if !is_bug_planted("backup_keeps_replaced_objects") {
            delete_objects(&self.copy.store, Vec::from_iter(keys)).await?;
        }
        state.stored.retain(|object| named.contains(object));
        state.unproven.retain(|object| named.contains(object) && !state.stored.contains(object));
        state.is_unfinished = false;
        if listed.is_some() && !self.copy.store.is_bucket_versioned() {
            progress.cleaned_before_ms = get_unconfirmed_ms(&source).unwrap_or(0);
        }
        Ok(progress)
    }

    fn open_source_tree(&self, copy: &Manifest, state: &mut NamespaceState) -> Result<Arc<Tree>> {
        let tree = match &state.tree {
            Some(earlier) => earlier.open_version(copy.tree.clone()),
            None => Tree::open(
                self.source_context.clone(),
                copy.namespace as NamespaceId,
                copy.tree.clone(),
            ),
        };
        tree.mark_as_unpinned();
        ensure!(
            tree.get_damage().is_empty() && !copy.tree.has_provisional_run(),
            "it has damaged ranges, so the backup keeps its last intact copy; see `tierkv repair`"
        );
        Ok(state.tree.insert(tree).clone())
    }

    /// Fails if a table of `tree` holds the newest version of a key as a lost edit.
    async fn check_lost_keys(
        &self,
        tree: &Tree,
        reader: &LogReader,
        source: &Manifest,
        state: &mut NamespaceState,
    ) -> Result<()> {
        if !state.lost_keys.is_empty() {
            let records =
                reader.read_unflushed_records(self.source_context.clone(), source).await?;
            for key in &state.lost_keys {
                ensure!(
                    !is_newest_version_lost(tree, &records, key.view()).await?,
                    LOST_EDIT_ERROR
                );
            }
            state.lost_keys.clear();
        }
        Ok(())
    }

    /// Copies the objects of `tree` that the backup lacks. `copy` loses the heat summaries that fail.
    async fn copy_tables(
        self: &Arc<Self>,
        store: &Store,
        tree: &Tree,
        copy: &mut Manifest,
        state: &mut NamespaceState,
    ) -> Result<()> {
        let namespace = copy.namespace as NamespaceId;
        let is_missing =
            |object: &ObjectInfo| !state.stored.contains(&(SegmentKind::Table, object.id));
        let mut missing = Vec::from_iter(tree.list_read_objects().filter(is_missing));
        missing.dedup();
        state.unproven.extend(missing.iter().map(|object| (SegmentKind::Table, object.id)));
        let start_copy = |object: ObjectInfo| {
            let (backup, store) = (self.clone(), store.clone());
            let task = async move {
                (object.id, backup.copy_within_limit(&store, namespace, object).await)
            };
            self.copy.env.spawn(TaskClass::Background, task)
        };
        let mut copies =
            stream::iter(missing).map(start_copy).buffer_unordered(CONCURRENT_COPY_COUNT);
        while let Some((id, result)) = copies.next().await {
            let heat_summaries = &mut copy.tree.heat_summaries;
            match (result, heat_summaries.iter().position(|info| info.object.id == id)) {
                (Ok(lost_keys), _) => {
                    state.stored.insert((SegmentKind::Table, id));
                    state.lost_keys.extend(lost_keys);
                }
                (Err(_), Some(index)) => _ = heat_summaries.remove(index),
                (Err(error), None) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the keys of the lost edits in `object`.
    async fn copy_within_limit(
        &self,
        store: &Store,
        namespace: NamespaceId,
        object: ObjectInfo,
    ) -> Result<Vec<OwnedKey>> {
        let _permit =
            self.copy_permits.acquire_many(object.length.min(MAX_COPIED_BYTES) as u32).await?;
        let (key, bytes) = download_table(&self.source.store, namespace, object).await?;
        // A run index or a heat summary has no footer.
        let table = SegmentInfo::from_footer(object.id, &bytes);
        let lost_keys = table.map_or(Ok(Vec::new()), |table| list_lost_edits(&table, &bytes))?;
        store_object(store, &key, bytes).await?;
        self.copied_bytes.fetch_add(object.length, Relaxed);
        Ok(lost_keys)
    }
}
