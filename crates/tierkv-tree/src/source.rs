//! Verified reads of one namespace's table objects, through the caches.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_cache::{AccessKind, FilterDemand, MetadataKey, RowLookup};
use tierkv_format::segment::{Partition, is_frame_intact};
use tierkv_format::{FormatError, NamespaceId, ObjectInfo, SegmentId, SegmentInfo, SegmentKind};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Priority;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::context::TreeContext;
use crate::error::ReadError;
use crate::heat::SaveSchedule;
use crate::inherited_heat::DeferredHeat;
use crate::log_checks::LogChecks;
use crate::merged_heat::RunningMerges;
use crate::suspects::Suspects;
use crate::warm_up::{ReportedHeats, WarmUpProgress};

/// The priority and deadline of store requests, and whether their metadata is worth caching.
#[derive(Clone, Copy)]
pub(crate) struct Access {
    pub priority: Priority,
    pub deadline: Option<Instant>,
    pub fills_caches: bool,
    /// Whether a row that a lookup fetches is offered to the SSD.
    pub caches_row: bool,
    pub kind: AccessKind,
    /// The answer that the SSD has already given this lookup for one segment.
    pub disk_answer: Option<(SegmentId, RowLookup<()>)>,
}

impl Access {
    pub const COMPACTION: Self = Self {
        priority: Priority::Compaction,
        deadline: None,
        fills_caches: false,
        caches_row: false,
        kind: AccessKind::Load,
        disk_answer: None,
    };
    pub const WARM_UP: Self = Self { priority: Priority::Warmup, ..Self::COMPACTION };

    pub fn for_read(deadline: Instant) -> Self {
        Self {
            priority: Priority::Read,
            deadline: Some(deadline),
            fills_caches: true,
            caches_row: true,
            kind: AccessKind::Read,
            disk_answer: None,
        }
    }
}

/// What all versions of one tree share.
pub(crate) struct Source {
    pub context: Arc<TreeContext>,
    pub namespace: NamespaceId,
    pub suspects: Mutex<Suspects>,
    pub suspect_added: Notify,
    pub log_checks: Arc<LogChecks>,
    pub filter_demand: OnceLock<Mutex<FilterDemand>>,
    pub withdrawal_count: AtomicU64,
    /// Another node owns the namespace, and may delete any object.
    pub is_unpinned: AtomicBool,
    pub is_replica: AtomicBool,
    pub save_schedule: SaveSchedule,
    pub warm_up: Mutex<WarmUpProgress>,
    pub reported_heats: ReportedHeats,
    pub deferred_heat: Mutex<DeferredHeat>,
    pub running_merges: RunningMerges,
}

impl Source {
    pub fn new(context: Arc<TreeContext>, namespace: NamespaceId) -> Self {
        Self {
            suspects: Suspects::new(context.store.get_damage_confirmation_time()).into(),
            suspect_added: Notify::new(),
            log_checks: Arc::default(),
            filter_demand: OnceLock::new(),
            withdrawal_count: AtomicU64::new(0),
            context,
            namespace,
            is_unpinned: AtomicBool::new(false),
            is_replica: AtomicBool::new(false),
            save_schedule: SaveSchedule::default(),
            warm_up: Mutex::default(),
            reported_heats: ReportedHeats::default(),
            deferred_heat: Mutex::default(),
            running_merges: RunningMerges::default(),
        }
    }

    pub fn get_object_key(&self, id: SegmentId, kind: SegmentKind) -> String {
        id.get_object_key(self.namespace, kind)
    }

    pub fn convert_error(&self, id: SegmentId, error: FormatError) -> ReadError {
        if error.is_unsupported() {
            self.report_unreachable(id);
        }
        ReadError::from_format(self.get_object_key(id, SegmentKind::Table), error)
    }

    /// Blocks the run of `id` until the next check, so that the other runs are merged without it.
    fn report_unreachable(&self, id: SegmentId) {
        self.suspects.lock().record_unreachable(id, Instant::now());
        self.suspect_added.notify_one();
    }

    fn report_damage(&self, id: SegmentId, error: &ReadError) {
        if matches!(error, ReadError::Missing { .. }) && self.is_unpinned.load(Ordering::Relaxed) {
            return;
        }
        if self.suspects.lock().record_damage(id, Instant::now()) {
            self.suspect_added.notify_one();
            self.context.counters.damaged_objects_total.inc();
            tracing::error!(namespace = self.namespace, %error, "found a damaged table object");
        }
    }

    /// Blocks the run of the damaged object that `error` names, if it names one.
    pub fn report_failed_merge(&self, error: &ReadError) {
        if let ReadError::Corrupt { object } | ReadError::Missing { object } = error
            && let Some(id) = SegmentId::parse_object_key(object)
        {
            record_probe("tree.merge_stopped_by_damage");
            let mut suspects = self.suspects.lock();
            suspects.record_unmergeable(id);
            suspects.record_failed_merge(id, Instant::now());
            self.suspect_added.notify_one();
        }
    }

    /// Reads `range` of table object `id` from the store, and reports a failure.
    pub async fn fetch(
        &self,
        id: SegmentId,
        range: Range<u64>,
        access: Access,
        verify: impl Fn(&[u8]) -> bool + Send + Sync,
    ) -> Result<Bytes, ReadError> {
        let key = self.get_object_key(id, SegmentKind::Table);
        let store = &self.context.store;
        let result = store.get_range(&key, range, access.priority, access.deadline, verify).await;
        result.map_err(ReadError::from).inspect_err(|error| {
            if error.is_damage() {
                self.report_damage(id, error);
            } else if access.priority == Priority::Compaction {
                self.report_unreachable(id);
            }
        })
    }

    /// Reads metadata from the SSD, or else from the store.
    pub async fn load_metadata(
        &self,
        id: SegmentId,
        range: Range<u64>,
        access: Access,
        verify: impl Fn(&[u8]) -> bool + Send + Sync,
    ) -> Result<Bytes, ReadError> {
        let cached = self.context.disk_cache.get_metadata(self.namespace, id, range.start).await;
        if let Some(bytes) = cached.filter(|bytes| verify(bytes)) {
            return Ok(bytes);
        }
        self.context.counters.metadata_fetches_total.inc();
        self.count_non_read_fetch(access);
        let bytes = self.fetch(id, range.clone(), access, verify).await?;
        // A bypassed SSD probably has the block, and copies would fill the buffer of its inserts.
        if access.fills_caches && !self.context.disk_cache.is_bypassed() {
            self.cache_metadata(id, range.start, &bytes);
        }
        Ok(bytes)
    }

    pub fn count_non_read_fetch(&self, access: Access) {
        self.context
            .counters
            .non_read_fetches_total
            .inc_by((access.kind != AccessKind::Read).into());
    }

    pub fn cache_metadata(&self, id: SegmentId, offset: u64, bytes: &[u8]) {
        self.context.disk_cache.insert_metadata(self.namespace, id, offset, bytes);
    }

    /// Reads and decodes a whole object that the tree keeps in memory afterwards.
    pub async fn load_object<T>(
        &self,
        object: &ObjectInfo,
        access: Access,
        decode: impl FnOnce(&Bytes) -> Result<T, FormatError>,
    ) -> Result<T, ReadError> {
        // This is the only read of the object, so it is the only chance to put it on the SSD.
        let access = Access { fills_caches: true, ..access };
        let verify = |bytes: &[u8]| object.is_intact(bytes);
        let bytes = self.load_metadata(object.id, 0..object.length, access, verify).await?;
        decode(&bytes).map_err(|error| self.convert_error(object.id, error))
    }

    #[inline]
    pub fn get_partition_key(&self, segment: &SegmentInfo, index: usize) -> MetadataKey {
        MetadataKey { namespace: self.namespace, segment: segment.id, offset: index as u64 }
    }

    /// Decodes the verified frame of partition `index`, and caches it in RAM if `is_cached`.
    pub fn decode_partition(
        &self,
        segment: &SegmentInfo,
        index: usize,
        frame: &[u8],
        is_cached: bool,
    ) -> Result<Arc<Partition>, ReadError> {
        let partition = Partition::decode(segment, index, frame);
        let partition = Arc::new(partition.map_err(|error| self.convert_error(segment.id, error))?);
        if is_cached {
            let key = self.get_partition_key(segment, index);
            self.context.metadata_cache.insert(
                key,
                partition.clone(),
                partition.get_memory_bytes(),
            );
        }
        Ok(partition)
    }

    pub async fn load_partition(
        &self,
        segment: &SegmentInfo,
        index: usize,
        access: Access,
    ) -> Result<Arc<Partition>, ReadError> {
        let key = self.get_partition_key(segment, index);
        if let Some(partition) = self.context.metadata_cache.get_shared(key) {
            return Ok(partition);
        }
        let range = segment.get_metadata_range(index);
        let verify = |bytes: &[u8]| is_frame_intact(segment.id, range.start, bytes);
        let frame = self.load_metadata(segment.id, range.clone(), access, verify).await?;
        // Concurrent misses share one GET; only the first needs to decode it.
        match self.context.metadata_cache.get_shared(key) {
            Some(partition) => Ok(partition),
            None => self.decode_partition(segment, index, &frame, access.fills_caches),
        }
    }
}
