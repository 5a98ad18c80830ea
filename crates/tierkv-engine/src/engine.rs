//! What the namespaces of one node share.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::RowCache;
use tierkv_format::id::{CLUSTER_RECORD_KEY, get_manifest_key};
use tierkv_format::{ClusterRecord, Feature, FeatureSet, NamespaceId};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::Store;
use tierkv_tree::TreeContext;
use tokio::sync::Semaphore;

use crate::backpressure::Backpressure;
use crate::backup::BackupState;
use crate::clock::TimeSource;
use crate::cold_rows::BackgroundLoads;
use crate::commit::CommitWitnesses;
use crate::config::EngineConfig;
use crate::error::EngineError;
use crate::foreign_cache::ForeignTrees;
use crate::ingest::RecentBatches;
use crate::large_value_limit::LargeValueLimit;
use crate::maintenance::flush_limit::FlushLimit;
use crate::maintenance::scrub_limit::ScrubLimit;
use crate::manifest::Head;
use crate::namespace::Namespace;
use crate::replica::ReplicaRegistry;
use crate::rows::QueueLender;
use crate::settings::{ClusterSettings, CurrentRevision};
use crate::statistics::{Counters, EngineStatistics};
use crate::stream::StreamRegistry;
use crate::upload_stalls::PendingUploads;
use crate::write::DrainDetector;

/// What a cluster remembers of published manifests.
#[async_trait::async_trait]
pub trait RollbackGuard: Send + Sync {
    /// Returns the highest commit sequence of `namespace` that this node or a reachable one knows.
    async fn fetch_known_sequence(&self, namespace: NamespaceId) -> u64;
}

pub struct Engine {
    pub(crate) env: Env,
    pub(crate) store: Store,
    pub(crate) time_source: Arc<TimeSource>,
    pub(crate) tree_context: Arc<TreeContext>,
    pub(crate) row_cache: Arc<RowCache>,
    pub(crate) config: EngineConfig,
    pub(crate) queue_memory: MemoryPool,
    pub(crate) queue_lender: Arc<QueueLender>,
    pub(crate) large_value_limit: LargeValueLimit,
    pub(crate) memtable_memory: MemoryPool,
    pub(crate) read_memory: MemoryPool,
    pub(crate) block_filter_memory: MemoryPool,
    pub(crate) background_loads: BackgroundLoads,
    pub(crate) foreign_trees: ForeignTrees,
    pub(crate) compaction_permits: Semaphore,
    /// Replays run in order, so that each reuses the memory of the logs before it.
    pub(crate) replay_permits: Semaphore,
    pub(crate) flush_limit: FlushLimit,
    pub(crate) recent_batches: RecentBatches,
    pub(crate) pending_uploads: PendingUploads,
    pub(crate) scrub_limit: ScrubLimit,
    pub(crate) counters: Counters,
    pub(crate) backpressure: Backpressure,
    pub(crate) backup: BackupState,
    pub(crate) drain: DrainDetector,
    /// The bytes of the namespaces' own large logs that are encoded and not yet uploaded.
    pub(crate) encoded_log_permits: Arc<Semaphore>,
    /// Admits one further log, of a namespace without a backlog.
    pub(crate) excess_log_permit: Arc<Semaphore>,
    pub(crate) streams: StreamRegistry,
    pub(crate) replicas: Arc<ReplicaRegistry>,
    /// Periodic orphan scans run one at a time.
    pub(crate) orphan_scan_permit: Semaphore,
    /// The namespaces that are not fenced.
    pub(crate) namespaces: Mutex<BTreeMap<NamespaceId, Weak<Namespace>>>,
    pub(crate) rollback_guard: Mutex<Option<Weak<dyn RollbackGuard>>>,
    pub(crate) commit_witnesses: Mutex<Option<Weak<dyn CommitWitnesses>>>,
    pub(crate) start_time: tokio::time::Instant,
    pub(crate) is_first_process: std::sync::atomic::AtomicBool,
    cluster_record: ClusterRecord,
    revision: CurrentRevision,
}

impl Engine {
    pub fn new(
        tree_context: Arc<TreeContext>,
        row_cache: Arc<RowCache>,
        cluster_record: ClusterRecord,
        config: EngineConfig,
    ) -> Arc<Self> {
        if cluster_record.features.contains(Feature::PagedFilters) {
            tree_context.enable_paged_filters();
        }
        let queue_memory = MemoryPool::new(config.write_queue_bytes);
        let engine = Arc::new(Self {
            env: tree_context.env.clone(),
            store: tree_context.store.clone(),
            time_source: TimeSource::start(&tree_context.env, &tree_context.store),
            tree_context,
            row_cache,
            queue_lender: QueueLender::new(queue_memory.clone()),
            queue_memory,
            large_value_limit: LargeValueLimit::default(),
            memtable_memory: MemoryPool::new(config.memtable_memory_bytes),
            read_memory: MemoryPool::new(config.read_memory_bytes),
            block_filter_memory: MemoryPool::new(config.block_filter_bytes),
            background_loads: BackgroundLoads::default(),
            foreign_trees: ForeignTrees::default(),
            compaction_permits: Semaphore::new(config.compaction_concurrency),
            replay_permits: Semaphore::new(config.compaction_concurrency.max(1)),
            revision: CurrentRevision::new(&cluster_record, config.default_settings),
            flush_limit: FlushLimit::new(config.memtable_memory_bytes),
            replicas: ReplicaRegistry::new(config.replica_memory_bytes),
            recent_batches: RecentBatches::new(config.memtable_memory_bytes),
            config,
            pending_uploads: PendingUploads::default(),
            scrub_limit: ScrubLimit::default(),
            counters: Counters::default(),
            backpressure: Backpressure::default(),
            backup: BackupState::default(),
            drain: DrainDetector::default(),
            encoded_log_permits: Arc::new(Semaphore::new(crate::log::MAX_ENCODED_LOG_BYTES)),
            streams: StreamRegistry::default(),
            orphan_scan_permit: Semaphore::new(1),
            start_time: tokio::time::Instant::now(),
            is_first_process: false.into(),
            excess_log_permit: Arc::new(Semaphore::new(1)),
            namespaces: Mutex::default(),
            rollback_guard: Mutex::default(),
            commit_witnesses: Mutex::default(),
            cluster_record,
        });
        engine.adopt_backup(&engine.cluster_record);
        engine
    }

    pub fn get_env(&self) -> &Env {
        &self.env
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    pub fn get_time_source(&self) -> &TimeSource {
        &self.time_source
    }

    pub fn get_tree_context(&self) -> &Arc<TreeContext> {
        &self.tree_context
    }

    pub fn get_row_cache(&self) -> &Arc<RowCache> {
        &self.row_cache
    }

    pub fn get_write_queue_limit(&self) -> usize {
        self.queue_lender.get_total_bytes()
    }

    pub fn set_write_queue_limit(&self, limit_bytes: usize) {
        self.queue_lender.set_total_bytes(limit_bytes);
    }

    /// Returns the memory for the pages of the large values that are being changed.
    pub(crate) fn get_large_value_limit_bytes(&self) -> usize {
        self.row_cache.get_lendable_bytes() + self.queue_lender.get_lendable_bytes()
    }

    pub fn get_config(&self) -> &EngineConfig {
        &self.config
    }

    /// Returns the record as it was at the start. The next two methods give what can change.
    pub fn get_cluster_record(&self) -> &ClusterRecord {
        &self.cluster_record
    }

    /// Returns the features that the cluster has enabled. Every node that can serve supports them.
    #[inline]
    pub fn get_features(&self) -> FeatureSet {
        self.revision.get_features()
    }

    pub fn get_settings(&self) -> ClusterSettings {
        self.revision.get_settings()
    }

    pub(crate) fn get_settings_revision(&self) -> u64 {
        self.revision.get_number()
    }

    /// Sleeps for the duration that `get_duration` derives from the settings, also if they change.
    pub async fn sleep_by_settings(&self, get_duration: impl Fn(&ClusterSettings) -> Duration) {
        self.revision.sleep(get_duration).await;
    }

    pub fn wait_for_settings_change(&self) -> impl Future<Output = ()> {
        self.revision.wait_for_change()
    }

    /// Returns each cluster-wide setting with the name of its flag.
    pub fn list_settings(&self) -> [(&'static str, String); 7] {
        self.revision.list_values()
    }

    /// Returns the earliest time of an ERASE that blocks writes at `now_ms`, or `None` if none does.
    #[inline]
    pub(crate) fn get_block_start_ms(&self, now_ms: u64) -> Option<u64> {
        let max_age_ms = self.revision.get_erase_block_ms().checked_sub(1)?;
        (self.get_features().contains(Feature::EraseBlocks))
            .then_some(now_ms.saturating_sub(max_age_ms))
    }

    /// Returns whether `key` starts with one of `erase_prefixes`.
    #[inline]
    pub fn has_erase_prefix(&self, key: &[u8]) -> bool {
        self.revision.has_erase_prefix(key)
    }

    pub fn set_rollback_guard(&self, guard: Weak<dyn RollbackGuard>) {
        *self.rollback_guard.lock() = Some(guard);
    }

    /// Returns `gc_grace`, limited so that it cannot delay erasure past the deadline.
    pub(crate) fn get_gc_grace(&self) -> Duration {
        self.config.gc_grace.get().min(self.get_settings().erasure_deadline / 32)
    }

    pub fn adopt_cluster_record(&self, record: &ClusterRecord) -> Result<(), EngineError> {
        if !record.is_same_cluster(&self.cluster_record) {
            return Err(EngineError::Foreign { object: CLUSTER_RECORD_KEY.into() });
        }
        let former_revision = self.get_settings_revision();
        if record.revision > former_revision
            && record.features.contains(Feature::DeletionLedger)
            && record.ledger_key_fingerprint != self.cluster_record.ledger_key_fingerprint
        {
            self.config.check_ledger_key(record)?;
        }
        self.adopt_backup(record);
        self.revision.adopt_settings(record);
        self.adopt_features(record.features);
        if record.revision > former_revision {
            self.wake_committers();
        }
        Ok(())
    }

    /// Makes every owned namespace publish `features`, which the cluster has enabled.
    pub(crate) fn adopt_features(&self, features: FeatureSet) {
        if self.revision.add_features(features) {
            if features.contains(Feature::PagedFilters) {
                self.tree_context.enable_paged_filters();
            }
            self.wake_committers();
        }
    }

    fn wake_committers(&self) {
        self.list_namespaces().iter().for_each(|namespace| namespace.commit_wakeup.notify_one());
    }

    /// Returns the namespaces that are not fenced.
    pub(crate) fn list_namespaces(&self) -> Vec<Arc<Namespace>> {
        self.namespaces.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        EngineStatistics::new(self)
    }

    pub(crate) fn get_namespace(&self, namespace: NamespaceId) -> Option<Arc<Namespace>> {
        self.namespaces.lock().get(&namespace)?.upgrade()
    }

    /// Returns how many copies of a commit request to send at once.
    pub(crate) fn get_commit_copy_count(&self) -> usize {
        if self.config.commit_copies > 1 && !self.store.is_throttled() {
            self.config.commit_copies
        } else {
            1
        }
    }

    pub(crate) fn check_cluster_id(&self, head: &Head) -> Result<(), EngineError> {
        if head.manifest.cluster_id == self.cluster_record.cluster_id {
            return Ok(());
        }
        Err(EngineError::Foreign {
            object: get_manifest_key(
                head.manifest.namespace as NamespaceId,
                head.manifest.sequence,
            ),
        })
    }
}
