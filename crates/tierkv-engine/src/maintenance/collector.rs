//! Runs the evictions and deletions that the [`GarbagePlanner`] allows, and finds orphans.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_format::id::list_segment_prefixes;
use tierkv_format::{Feature, Manifest, SegmentId, SegmentKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Priority;
use tierkv_tree::{SegmentAllocator, Tree};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::deleter::Deleter;
use super::garbage_planner::{GarbagePlanner, Retirement};
use crate::error::EngineError;
use crate::namespace::Namespace;

const LISTING_CONCURRENCY: usize = 4;
/// The time from an abandoned upload to the scan that finds it.
const ABANDONED_UPLOAD_DELAY: Duration = Duration::from_secs(8);
/// While a namespace publishes nothing, `orphan_scan_interval` grows by up to this factor.
const IDLE_SCAN_FACTOR: u32 = 16;
/// Only the namespaces of a node beyond this count delay the first scans.
const EARLY_SCAN_NAMESPACE_COUNT: usize = 12;
/// Limits the periodic scans of a node to 1.7 LISTs a second. The scans of an erasure do not wait.
const MAX_SCAN_SPACING: Duration = Duration::from_secs(10);

pub(crate) struct Collector {
    planner: Mutex<GarbagePlanner<Tree>>,
    retirement_added: Notify,
    upload_abandoned: Notify,
}

impl Collector {
    /// The caller passes the published logs to [`Namespace::record_publication`] before any scan.
    pub fn new(published_tree: Arc<Tree>) -> Self {
        Self {
            planner: GarbagePlanner::new(published_tree).into(),
            retirement_added: Notify::new(),
            upload_abandoned: Notify::new(),
        }
    }

    pub fn request_orphan_scan(&self) {
        self.upload_abandoned.notify_one();
    }

    pub fn get_retired_object_count(&self) -> usize {
        self.planner.lock().get_retired_object_count()
    }
}

pub(super) struct OrphanScan {
    /// The prefixes that had an orphan.
    pub orphan_prefixes: Vec<String>,
    /// A listed object that this epoch must not delete (G1).
    pub later_epoch_key: Option<String>,
}

/// Allocates segment IDs, and protects their objects until it is dropped.
pub(crate) struct UploadScope {
    namespace: Arc<Namespace>,
    ids: Mutex<Vec<SegmentId>>,
    /// The number of `ids` that a published manifest names.
    named_count: AtomicUsize,
}

impl SegmentAllocator for UploadScope {
    fn allocate(&self) -> SegmentId {
        self.protect(SegmentId {
            epoch: self.namespace.epoch,
            random: self.namespace.engine.env.next_u64(),
        })
    }
}

impl UploadScope {
    pub fn set_named_count(&self, named_count: usize) {
        self.named_count.store(named_count, Ordering::Relaxed);
    }

    pub fn allocate_log(&self, batch: u64) -> SegmentId {
        self.protect(SegmentId::for_log(
            self.namespace.epoch,
            batch,
            self.namespace.engine.env.next_u64(),
        ))
    }

    fn protect(&self, id: SegmentId) -> SegmentId {
        if !is_bug_planted("gc_pending") {
            self.namespace.collector.planner.lock().start_upload(id);
        }
        self.ids.lock().push(id);
        id
    }
}

impl Drop for UploadScope {
    fn drop(&mut self) {
        let collector = &self.namespace.collector;
        if *self.named_count.get_mut() < self.ids.get_mut().len() {
            collector.upload_abandoned.notify_one();
        }
        let mut planner = collector.planner.lock();
        self.ids.get_mut().iter().for_each(|id| planner.end_upload(*id));
    }
}

impl Namespace {
    pub(crate) fn create_upload_scope(self: &Arc<Self>) -> Arc<UploadScope> {
        Arc::new(UploadScope {
            namespace: self.clone(),
            ids: Mutex::default(),
            named_count: 0.into(),
        })
    }

    fn get_object_keys(&self, ids: &[SegmentId], kind: SegmentKind) -> Vec<String> {
        // A stream log is shared, and is deleted with its stream.
        let own_ids = ids.iter().filter(|id| id.get_stream().is_none());
        own_ids.map(|id| id.get_object_key(self.id, kind)).collect()
    }

    /// Records that `manifest` and its `tree` are published and visible, and what they removed.
    pub(crate) fn record_publication(
        &self,
        manifest: &Manifest,
        tree: Arc<Tree>,
        replaced_trees: Vec<Arc<Tree>>,
        removed_tables: Vec<SegmentId>,
        removed_logs: &[SegmentId],
    ) {
        self.engine.counters.replaced_table_objects_total.inc_by(removed_tables.len() as u64);
        self.engine.tree_context.disk_cache.retire_segments(self.id, &removed_tables);
        let mut object_keys = self.get_object_keys(&removed_tables, SegmentKind::Table);
        object_keys.extend(self.get_object_keys(removed_logs, SegmentKind::Log));
        let mut planner = self.collector.planner.lock();
        planner.set_published(tree, manifest.logs.iter().map(|log| log.segment.id).collect());
        if !replaced_trees.is_empty() || !object_keys.is_empty() {
            planner.add_retirement(Retirement {
                sequence: manifest.sequence,
                replaced_trees: replaced_trees.iter().map(Arc::downgrade).collect(),
                cached_ids: removed_tables,
                object_keys,
                retired_at: Instant::now(),
            });
            self.collector.retirement_added.notify_one();
        }
    }

    /// The planted bug `gc_unpublished`.
    pub(crate) async fn delete_tables_early(&self, ids: &[SegmentId]) {
        let _ = self.engine.store.delete(&self.get_object_keys(ids, SegmentKind::Table)).await;
    }

    fn get_deletion_interval(&self) -> Duration {
        (self.engine.get_gc_grace() / 4).clamp(Duration::from_millis(100), Duration::from_secs(2))
    }

    pub(super) async fn run_deletions(self: Arc<Self>) {
        let deleter = Deleter::default();
        loop {
            while !self.collector.planner.lock().has_work() {
                self.collector.retirement_added.notified().await;
            }
            sleep(self.get_deletion_interval()).await;
            self.retry_until_done("deletion", || self.delete_retired_objects(&deleter)).await;
        }
    }

    fn evict_retired_objects(&self) {
        let (context, planner) = (&self.engine.tree_context, &self.collector.planner);
        let new_ids = planner.lock().plan_evictions();
        if !new_ids.is_empty() {
            context.metadata_cache.remove_segments(self.id, &new_ids);
        }
        context.disk_cache.start_removal(self.id, planner.lock().get_unevicted_ids());
    }

    /// Returns whether the SSD cache has yet to remove a deleted object.
    pub(super) fn has_unevicted_objects(&self) -> bool {
        self.evict_retired_objects();
        !self.collector.planner.lock().get_unevicted_ids().is_empty()
    }

    /// Panics if the published tree names one of `object_keys`.
    fn assert_unnamed(&self, object_keys: &[String]) {
        let ids: BTreeSet<_> =
            object_keys.iter().filter_map(|key| SegmentId::parse_object_key(key)).collect();
        if ids.is_empty() {
            return;
        }
        let tree = self.collector.planner.lock().get_published_tree();
        let named_id = tree.list_known_objects().find(|id| ids.contains(id));
        assert_eq!(named_id, None, "namespace {} would delete an object that it names", self.id);
    }

    async fn delete_retired_objects(&self, deleter: &Deleter) -> Result<(), EngineError> {
        self.evict_retired_objects();
        let (sequence, grace) = (self.get_published().sequence, self.engine.get_gc_grace());
        let mut plan =
            self.collector.planner.lock().plan_deletions(sequence, grace, Instant::now());
        let object_keys = std::mem::take(&mut plan.object_keys);
        self.assert_unnamed(&object_keys);
        let (deleted, result) = deleter.delete_objects(&self.engine.store, object_keys).await;
        self.engine.counters.deleted_objects_total.inc_by(deleted.len() as u64);
        self.collector.planner.lock().record_deletions(&plan, &deleted);
        Ok(result?)
    }

    /// Waits until everything that is retired now is deleted.
    pub(super) async fn wait_for_deletions(&self) {
        let (target_count, _) = self.collector.planner.lock().count_retirements();
        while self.collector.planner.lock().count_retirements().1 < target_count {
            sleep(self.get_deletion_interval()).await;
        }
    }

    pub(super) async fn run_orphan_scans(self: Arc<Self>) {
        // The first scan finds what the former owner left. Later ones find uploads that the store
        // applies late, so the interval starts short, grows, and starts again after a failed upload.
        let usual_interval = self.engine.config.orphan_scan_interval.get();
        let first_interval = Duration::from_secs(4).min(usual_interval);
        // Each scan sends 17 requests, so a node with many namespaces skips the early ones.
        sleep(first_interval / 2).await;
        let namespace_count = self.engine.namespaces.lock().len();
        let factor = namespace_count.saturating_sub(EARLY_SCAN_NAMESPACE_COUNT) as u32 + 1;
        let mut interval = (first_interval * factor).min(usual_interval) - first_interval / 2;
        loop {
            let sequence = self.get_published().sequence;
            let abandonment = self.collector.upload_abandoned.notified();
            if timeout(self.engine.env.apply_jitter(interval), abandonment).await.is_ok() {
                sleep(ABANDONED_UPLOAD_DELAY.min(interval)).await;
                interval = first_interval;
            }
            let scan = || async {
                let _permit = self.engine.orphan_scan_permit.acquire().await;
                self.retire_orphans().await?;
                sleep(self.get_scan_spacing()).await;
                Ok(())
            };
            self.retry_until_done("orphan scan", scan).await;
            let factor =
                if self.get_published().sequence == sequence { IDLE_SCAN_FACTOR } else { 1 };
            interval = (interval * 4).min(self.engine.config.orphan_scan_interval.get() * factor);
        }
    }

    /// Returns the pause between two periodic scans of this node. All of its namespaces together
    /// pause for at most a quarter of `orphan_scan_interval`.
    fn get_scan_spacing(&self) -> Duration {
        let namespace_count = self.engine.namespaces.lock().len().max(1) as u32;
        let interval = self.engine.config.orphan_scan_interval.get();
        MAX_SCAN_SPACING.min(interval / (4 * namespace_count))
    }

    /// One namespace runs this for the whole cluster.
    pub(super) async fn run_stream_scans(self: Arc<Self>) {
        loop {
            sleep(self.engine.env.apply_jitter(self.engine.config.orphan_scan_interval.get()))
                .await;
            if self.has_feature(Feature::CommitStreams)
                && let Err(error) = self.engine.collect_listed_streams().await
            {
                self.report_error("stream scan", &error, 1);
            }
        }
    }

    /// Lists the namespace's objects, and queues the orphans for deletion. Fails while there is damage.
    pub(super) async fn retire_orphans(&self) -> Result<(), EngineError> {
        let prefixes = Vec::from_iter(list_segment_prefixes(self.id));
        self.retire_orphans_under(&prefixes, LISTING_CONCURRENCY).await.map(drop)
    }

    /// Is [`Self::retire_orphans`] for `prefixes`.
    pub(super) async fn retire_orphans_under(
        &self,
        prefixes: &[String],
        concurrency: usize,
    ) -> Result<OrphanScan, EngineError> {
        self.ensure_no_damage(&*self.get_tree()?)?;
        let retired_ids = self.collector.planner.lock().list_retired_objects();
        let (mut candidates, mut later_epoch_key) = (Vec::new(), None);
        let store = &self.engine.store.hide_fences();
        let list =
            |prefix: String| async move { store.list_all(&prefix, Priority::Compaction).await };
        let listings = Vec::from_iter(prefixes.iter().cloned().map(list));
        let mut listings = stream::iter(listings).buffer_unordered(concurrency);
        while let Some(entries) = listings.next().await {
            for entry in entries? {
                let Some(id) = SegmentId::parse_object_key(&entry.key) else { continue };
                if id.epoch <= self.epoch
                    || id.get_ingest_id().is_some()
                    || is_bug_planted("gc_later_epoch")
                {
                    candidates.push((id, entry.key));
                } else {
                    later_epoch_key = Some(entry.key);
                }
            }
        }
        // No listing shows an unpublished segment whose object has vanished, and no purge removes it.
        let disk_cache = &self.engine.tree_context.disk_cache;
        let mut admitted_ids = disk_cache.list_admitted_segments(self.id);
        // The snapshot follows the listing, so it covers every listed object that can be named.
        let (tree, mut known) = {
            let planner = self.collector.planner.lock();
            (planner.get_published_tree(), planner.list_known_objects())
        };
        // Fencing drops the upload scopes of unresolved swaps, which may have been published.
        if !self.is_serving() {
            return Err(EngineError::Fenced);
        }
        known.append(&mut tree.list_objects().await?);
        self.ensure_no_damage(&tree)?;
        if let Some(ingest) = tree.get_open_ingest().filter(|_| !is_bug_planted("gc_open_ingest")) {
            candidates.retain(|(id, _)| id.get_ingest_id() != Some(ingest.id));
            admitted_ids.retain(|id| id.get_ingest_id() != Some(ingest.id));
        }
        drop(tree);
        admitted_ids.retain(|id| {
            (id.epoch == self.epoch || id.get_ingest_id().is_some()) && !known.contains(id)
        });
        if !admitted_ids.is_empty() {
            self.retire_unnamed_objects(admitted_ids, Vec::new());
        }
        let (cached_ids, object_keys): (Vec<_>, Vec<_>) =
            candidates.into_iter().filter(|(id, _)| !known.contains(id)).unzip();
        let orphan_count = object_keys.len();
        let has_orphan = |prefix: &&String| object_keys.iter().any(|key| key.starts_with(*prefix));
        let orphan_prefixes = prefixes.iter().filter(has_orphan).cloned().collect();
        if orphan_count > 0 {
            record_probe("engine.orphan_found");
            // The regular deletion of a retired object can finish between the listing and the snapshot.
            let new_count = cached_ids.iter().filter(|id| !retired_ids.contains(id)).count();
            self.engine.counters.orphans_total.inc_by(new_count as u64);
            // An edit that stops naming an object without retiring it makes an orphan that the
            // previous manifest still names. The barrier overwrites that manifest.
            if !is_bug_planted("gc_later_epoch") {
                self.publish_barrier().await?;
            }
            self.retire_unnamed_objects(cached_ids, object_keys);
        }
        Ok(OrphanScan { orphan_prefixes, later_epoch_key })
    }

    fn retire_unnamed_objects(&self, cached_ids: Vec<SegmentId>, object_keys: Vec<String>) {
        self.collector.planner.lock().add_retirement(Retirement {
            sequence: 0,
            replaced_trees: Vec::new(),
            cached_ids,
            object_keys,
            retired_at: Instant::now(),
        });
        self.collector.retirement_added.notify_one();
    }
}
