//! Garbage collection (G1).
//!
//! Invariant: from the allocation of its ID, an object that any manifest can name is in an upload
//! scope, in the published state, or in the retired queue, and it moves between them under one lock.
//! Any other object of this or an earlier epoch is an orphan.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::id::list_segment_prefixes;
use tierkv_format::{Manifest, SegmentId, SegmentKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Priority;
use tierkv_tree::{SegmentAllocator, Tree};
use tokio::time::{Instant, sleep, sleep_until};

use super::deleter::Deleter;
use crate::error::EngineError;
use crate::namespace::Namespace;

const LISTING_CONCURRENCY: usize = 4;
const ABANDONED_UPLOAD_CHECK_INTERVAL: Duration = Duration::from_secs(15);

/// Objects that the published state stopped naming at one swap.
struct Retirement {
    /// The first manifest that does not name them; 0 for orphans.
    sequence: u64,
    /// The trees that the swap replaced. They pin these objects and those of all later entries.
    replaced_trees: Vec<Weak<Tree>>,
    /// The table objects that the caches may still hold.
    cached_ids: Vec<SegmentId>,
    object_keys: Vec<String>,
    retired_at: Instant,
}

pub(crate) struct Collector {
    uploading: BTreeSet<SegmentId>,
    published_logs: Vec<SegmentId>,
    published_tree: Arc<Tree>,
    /// Oldest first.
    retired: VecDeque<Retirement>,
    /// Unpinned objects that the SSD cache may still hold. A failing disk does not stop deletions.
    unevicted_ids: Vec<SegmentId>,
    /// An upload was abandoned since the last orphan scan began.
    has_abandoned_upload: bool,
    /// The number of entries that have left `retired`.
    finished_count: u64,
}

impl Collector {
    pub fn new(manifest: &Manifest, published_tree: Arc<Tree>) -> Self {
        let published_logs = list_logs(manifest);
        Self {
            uploading: BTreeSet::new(),
            published_logs,
            published_tree,
            retired: VecDeque::new(),
            unevicted_ids: Vec::new(),
            has_abandoned_upload: false,
            finished_count: 0,
        }
    }

    pub fn get_retired_object_count(&self) -> usize {
        self.retired.iter().map(|retirement| retirement.object_keys.len()).sum()
    }

    /// Returns the oldest entries that no reader pins.
    fn get_unpinned(&mut self) -> impl Iterator<Item = &mut Retirement> {
        self.retired.iter_mut().take_while(|retirement| {
            retirement.replaced_trees.iter().all(|tree| tree.strong_count() == 0)
                || is_bug_planted("no_pin")
        })
    }
}

fn list_logs(manifest: &Manifest) -> Vec<SegmentId> {
    manifest.logs.iter().map(|log| log.segment.id).collect()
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
            self.namespace.collector.lock().uploading.insert(id);
        }
        self.ids.lock().push(id);
        id
    }
}

impl Drop for UploadScope {
    fn drop(&mut self) {
        let mut collector = self.namespace.collector.lock();
        collector.has_abandoned_upload |= *self.named_count.get_mut() < self.ids.get_mut().len();
        for id in self.ids.get_mut() {
            collector.uploading.remove(id);
        }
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
        ids.iter().map(|id| id.get_object_key(self.id, kind)).collect()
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
        self.engine.counters.replaced_table_objects.add(removed_tables.len() as u64);
        let mut object_keys = self.get_object_keys(&removed_tables, SegmentKind::Table);
        object_keys.extend(self.get_object_keys(removed_logs, SegmentKind::Log));
        let mut collector = self.collector.lock();
        collector.published_logs = list_logs(manifest);
        collector.published_tree = tree;
        if !replaced_trees.is_empty() || !object_keys.is_empty() {
            collector.retired.push_back(Retirement {
                sequence: manifest.sequence,
                replaced_trees: replaced_trees.iter().map(Arc::downgrade).collect(),
                cached_ids: removed_tables,
                object_keys,
                retired_at: Instant::now(),
            });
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
            sleep(self.get_deletion_interval()).await;
            self.retry_until_done("deletion", || self.delete_retired_objects(&deleter)).await;
        }
    }

    async fn evict_retired_objects(&self) {
        let context = &self.engine.tree_context;
        let (new_ids, ids) = {
            let mut collector = self.collector.lock();
            let new_ids: Vec<_> = collector
                .get_unpinned()
                .flat_map(|entry| std::mem::take(&mut entry.cached_ids))
                .collect();
            collector.unevicted_ids.extend(&new_ids);
            (new_ids, collector.unevicted_ids.clone())
        };
        if !new_ids.is_empty() {
            context.metadata_cache.remove_segments(self.id, &new_ids);
        }
        if !ids.is_empty() && context.disk_cache.remove_segments(self.id, &ids).await.is_ok() {
            self.collector.lock().unevicted_ids.clear();
        }
    }

    /// Returns whether the SSD cache failed to remove a deleted object.
    pub(super) fn has_unevicted_objects(&self) -> bool {
        !self.collector.lock().unevicted_ids.is_empty()
    }

    /// Panics if the published state names one of `object_keys`.
    fn assert_unnamed(&self, object_keys: &[String]) {
        let ids: BTreeSet<_> =
            object_keys.iter().filter_map(|key| SegmentId::parse_object_key(key)).collect();
        if ids.is_empty() {
            return;
        }
        let (tree, logs) = {
            let collector = self.collector.lock();
            (collector.published_tree.clone(), collector.published_logs.clone())
        };
        let named_id = tree.list_known_objects().chain(logs).find(|id| ids.contains(id));
        assert_eq!(named_id, None, "namespace {} would delete an object that it names", self.id);
    }

    async fn delete_retired_objects(&self, deleter: &Deleter) -> Result<(), EngineError> {
        self.evict_retired_objects().await;
        let (sequence, grace) = (self.get_published().sequence, self.engine.get_gc_grace());
        let (mut entry_count, mut object_keys) = (0, Vec::new());
        for entry in self.collector.lock().get_unpinned() {
            if entry.sequence >= sequence
                || entry.retired_at.elapsed() < grace
                || !entry.cached_ids.is_empty()
            {
                break;
            }
            entry_count += 1;
            object_keys.extend_from_slice(&entry.object_keys);
        }
        self.assert_unnamed(&object_keys);
        let (deleted, result) = deleter.delete_objects(&self.engine.store, object_keys).await;
        self.engine.counters.deleted_objects.add(deleted.len() as u64);
        let mut collector = self.collector.lock();
        for entry in collector.retired.range_mut(..entry_count) {
            entry.object_keys.retain(|key| !deleted.contains(key));
        }
        let finished_count = collector
            .retired
            .range(..entry_count)
            .take_while(|entry| entry.object_keys.is_empty())
            .count();
        collector.retired.drain(..finished_count);
        collector.finished_count += finished_count as u64;
        Ok(result?)
    }

    /// Waits until everything that is retired now is deleted.
    pub(super) async fn wait_for_deletions(&self) {
        let target_count = {
            let collector = self.collector.lock();
            collector.finished_count + collector.retired.len() as u64
        };
        while self.collector.lock().finished_count < target_count {
            sleep(self.get_deletion_interval()).await;
        }
    }

    pub(super) async fn run_orphan_scans(self: Arc<Self>) {
        // The first scan finds what the former owner left. Later ones find uploads that the store
        // applies late, so the interval starts short, grows, and starts again after a failed upload.
        let config = &self.engine.config;
        let first_interval = Duration::from_secs(4).min(config.orphan_scan_interval);
        let mut interval = first_interval;
        loop {
            let scan_time = Instant::now() + self.engine.env.apply_jitter(interval);
            while Instant::now() < scan_time {
                sleep_until(scan_time.min(Instant::now() + ABANDONED_UPLOAD_CHECK_INTERVAL)).await;
                if std::mem::take(&mut self.collector.lock().has_abandoned_upload) {
                    interval = first_interval;
                    break;
                }
            }
            self.retry_until_done("orphan scan", || self.retire_orphans()).await;
            interval = (interval * 4).min(config.orphan_scan_interval);
        }
    }

    /// Lists the namespace's objects, and queues the orphans for deletion. Returns their count.
    /// Fails while there is damage.
    pub(super) async fn retire_orphans(&self) -> Result<usize, EngineError> {
        self.ensure_no_damage(&*self.get_tree()?)?;
        let mut candidates = Vec::new();
        let prefixes: Vec<_> = list_segment_prefixes(self.id).collect();
        for prefixes in prefixes.chunks(LISTING_CONCURRENCY) {
            let list = |prefix| self.engine.store.list_all(prefix, Priority::Compaction);
            let listings: Vec<_> = prefixes.iter().map(String::as_str).map(list).collect();
            for entry in futures::future::try_join_all(listings).await?.into_iter().flatten() {
                let id = SegmentId::parse_object_key(&entry.key);
                let id = id.filter(|id| id.epoch <= self.epoch || is_bug_planted("gc_later_epoch"));
                candidates.extend(id.map(|id| (id, entry.key)));
            }
        }
        // The snapshot follows the listing, so it covers every listed object that can be named.
        let (tree, mut known) = {
            let collector = self.collector.lock();
            let retired_keys = collector.retired.iter().flat_map(|entry| &entry.object_keys);
            let mut known: BTreeSet<_> =
                retired_keys.filter_map(|key| SegmentId::parse_object_key(key)).collect();
            known.extend(collector.uploading.iter().chain(&collector.published_logs));
            (collector.published_tree.clone(), known)
        };
        // Fencing drops the upload scopes of unresolved swaps, which may have been published.
        if !self.is_serving() {
            return Err(EngineError::Fenced);
        }
        known.append(&mut tree.list_objects().await?);
        self.ensure_no_damage(&tree)?;
        drop(tree);
        let (cached_ids, object_keys): (Vec<_>, Vec<_>) =
            candidates.into_iter().filter(|(id, _)| !known.contains(id)).unzip();
        let orphan_count = object_keys.len();
        if orphan_count > 0 {
            record_probe("engine.orphan_found");
            self.engine.counters.orphans.add(orphan_count as u64);
            // An edit that stops naming an object without retiring it makes an orphan that the
            // previous manifest still names. The barrier overwrites that manifest.
            if !is_bug_planted("gc_later_epoch") {
                self.publish_barrier().await?;
            }
            let replaced_trees = Vec::new();
            let retirement = Retirement {
                sequence: 0,
                replaced_trees,
                cached_ids,
                object_keys,
                retired_at: Instant::now(),
            };
            self.collector.lock().retired.push_back(retirement);
        }
        Ok(orphan_count)
    }
}
