//! Buffers single rows and metadata blocks, appends them to the files' logs, and merges long logs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_runtime::MemoryPool;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::Notify;

use super::device::ReadClass;
use super::eviction::Evictor;
use super::file::MAX_LOG_BYTES;
use super::item::Item;
use super::level::COLD_HEAT;
use super::log::LogIndex;
use super::rewrite::Changes;
use super::segment::{PendingKey, Segment, SegmentKey};
use super::storage::Storage;
use super::victims::VictimFinder;

const MAX_PENDING_BYTES: usize = 32 << 20;
/// Rows are dropped once the buffer is this full, so that a backfill leaves room for the rows that
/// are read, and those for metadata.
const UNREAD_ROW_PERCENT: usize = 3;
const READ_ROW_PERCENT: usize = 85;
/// The heap memory of a buffered insert beyond its bytes.
pub(super) const PENDING_OVERHEAD_BYTES: usize = 128;
/// Lets inserts into one segment share a page write.
const APPEND_DELAY: Duration = Duration::from_millis(100);
const CONCURRENT_APPEND_COUNT: usize = 8;
/// A log entry takes 16 bytes of RAM, so this allows 1 GB for 2 TB.
const CAPACITY_BYTES_PER_LOG_ENTRY: usize = 32 << 10;
const MIN_LOG_ENTRY_LIMIT: usize = 512 << 10;
/// While inserts are waiting, the logs may exceed their limit by this fraction.
const LOG_ENTRY_SLACK_DIVISOR: usize = 4;
/// A log is read whole after a restart, so it is merged at this size or a quarter of its extract's.
const MIN_LOG_BYTE_LIMIT: usize = 1 << 20;

pub(super) struct Appender {
    storage: Arc<Storage>,
    evictor: Arc<Evictor>,
    memory: MemoryPool,
    segments_with_pending: Mutex<BTreeMap<SegmentKey, Arc<Segment>>>,
    work_added: Notify,
    direct_write_permits: tokio::sync::Semaphore,
    /// Finds logs to merge. Its lock serializes flushes.
    log_finder: tokio::sync::Mutex<VictimFinder>,
}

impl Appender {
    pub fn new(storage: Arc<Storage>, evictor: Arc<Evictor>) -> Self {
        let memory =
            MemoryPool::new(MAX_PENDING_BYTES.min(storage.device.get_capacity_bytes() / 2));
        let (segments_with_pending, work_added, log_finder) = Default::default();
        let direct_write_permits = tokio::sync::Semaphore::new(CONCURRENT_APPEND_COUNT);
        Self {
            storage,
            evictor,
            memory,
            direct_write_permits,
            segments_with_pending,
            work_added,
            log_finder,
        }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }

    pub fn is_half_full(&self) -> bool {
        self.memory.get_used_bytes() > self.memory.get_limit_bytes() / 2
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.work_added.notified().await;
            tokio::time::sleep(APPEND_DELAY).await;
            self.flush().await;
        }
    }

    /// Buffers a frame body, or drops it if the buffer is full.
    pub fn insert(&self, key: SegmentKey, pending_key: PendingKey, body: Vec<u8>, level: u8) {
        let max_percent = match (pending_key, level) {
            (PendingKey::Metadata(_), _) => 100,
            (_, COLD_HEAT..) => READ_ROW_PERCENT,
            _ => UNREAD_ROW_PERCENT,
        };
        let has_room = self.memory.get_used_bytes() <= MAX_PENDING_BYTES / 100 * max_percent;
        let memory = has_room
            .then(|| self.memory.try_reserve(body.len() + PENDING_OVERHEAD_BYTES))
            .flatten();
        let Some((memory, segment)) = memory.zip(self.storage.catalog.admit_segment(key)) else {
            self.storage.device.counts.dropped_inserts_total.inc();
            return;
        };
        segment.add_pending(pending_key, body.into(), level, memory);
        self.queue_segment(segment);
    }

    /// Writes frame bodies without buffering them. Returns false if they must be inserted instead.
    pub async fn try_write(&self, key: SegmentKey, bodies: &[(PendingKey, Bytes)]) -> bool {
        let _permit = self.direct_write_permits.acquire().await;
        let byte_count = bodies.iter().map(|(_, body)| body.len()).sum();
        if !self.storage.device.is_bypassed()
            && let Ok(_space) = self.evictor.reserve_space(byte_count).await
            && let Some(segment) = self.storage.catalog.admit_segment(key)
        {
            return segment.is_written() && self.append_to_log(&segment, bodies).await.is_ok();
        }
        false
    }

    fn queue_segment(&self, segment: Arc<Segment>) {
        self.segments_with_pending.lock().insert(segment.key, segment);
        self.work_added.notify_one();
    }

    /// Writes the buffered inserts, and then enforces the limits of space and index memory.
    pub async fn flush(&self) {
        let take_segments =
            || std::mem::take(&mut *self.segments_with_pending.lock()).into_values().collect();
        self.write_segments(|| self.memory.get_used_bytes(), take_segments).await;
    }

    /// Is [`Self::flush`] for the inserts of `segment` alone.
    pub async fn write_segment(&self, segment: Arc<Segment>) {
        let byte_count = segment.sum_pending_bytes();
        if byte_count > 0 {
            self.write_segments(|| byte_count, || vec![segment]).await;
        }
    }

    async fn write_segments(
        &self,
        count_bytes: impl FnOnce() -> usize,
        take_segments: impl FnOnce() -> Vec<Arc<Segment>>,
    ) {
        let mut log_finder = self.log_finder.lock().await;
        let space = self.evictor.reserve_space(count_bytes()).await;
        let space_error = space.as_ref().err().map(io::Error::kind);
        stream::iter(take_segments())
            .for_each_concurrent(CONCURRENT_APPEND_COUNT, |segment| {
                self.flush_segment(segment, space_error)
            })
            .await;
        drop(space);
        // The device has counted and logged any error.
        let _ = self.limit_log_entries(&mut log_finder).await;
        let _ = self.evictor.reserve_space(0).await;
    }

    async fn flush_segment(&self, segment: Arc<Segment>, space_error: Option<io::ErrorKind>) {
        let device = &self.storage.device;
        if !segment.is_written() || device.is_bypassed() {
            return self.queue_segment(segment);
        }
        let pending = segment.list_pending();
        let result = match space_error {
            Some(kind) => Err(kind.into()),
            None => self.append_to_log(&segment, &pending).await,
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                return self.queue_segment(segment);
            }
            Err(_) => _ = device.counts.dropped_inserts_total.inc_by(pending.len() as u64),
            Ok(()) => {}
        }
        segment.remove_pending(pending.into_iter().map(|(key, _)| key));
    }

    async fn append_to_log(
        &self,
        segment: &Segment,
        pending: &[(PendingKey, Bytes)],
    ) -> io::Result<()> {
        let (storage, device) = (&self.storage, &self.storage.device);
        let Some(guard) = segment.lock_for_write().await.filter(|_| !pending.is_empty()) else {
            return Ok(());
        };
        let mut pending = pending.to_vec();
        if segment.load_file(device, ReadClass::Maintenance).await?.is_none() {
            let metadata =
                pending.extract_if(.., |(key, _)| matches!(key, PendingKey::Metadata(_)));
            let changes = Changes {
                new_metadata: metadata.map(|(_, body)| body).collect(),
                ..Changes::default()
            };
            storage.rewrite_file(segment, &guard, changes).await?;
        }
        let Some(file) = segment.get_file() else { return Ok(()) };
        let log = file.load_log(device, ReadClass::Maintenance).await?;
        // Concurrent misses of one row insert it more than once.
        pending.retain(|(_, body)| {
            Item::parse(body).is_none_or(|(item, _)| !log.lock().has_similar_item(item))
        });
        if pending.is_empty() || file.measure_log(LogIndex::get_byte_count) > MAX_LOG_BYTES / 2 {
            return Ok(());
        }
        let (keys, bodies): (Vec<_>, Vec<_>) = pending.into_iter().unzip();
        file.append_frames(device, &bodies, |index| segment.get_pending_level(keys[index])).await?;
        segment.update_charge();
        let byte_limit =
            (file.get_extract_bytes() / 4).clamp(MIN_LOG_BYTE_LIMIT, MAX_LOG_BYTES / 4);
        if file.measure_log(LogIndex::get_byte_count) > byte_limit {
            // The handle would keep the blocks of the old version allocated.
            drop(file);
            storage.rewrite_file(segment, &guard, Changes::default()).await?;
        }
        Ok(())
    }

    /// Merges logs into their extracts, cheapest per entry first, until their indexes fit in RAM.
    async fn limit_log_entries(&self, finder: &mut VictimFinder) -> io::Result<()> {
        let storage = &self.storage;
        let count_entries =
            |segment: &Segment| segment.get_file().map_or(0, |file| file.get_log_entry_count());
        while let usage = storage.get_usage()
            && let limit =
                (usage.capacity_bytes / CAPACITY_BYTES_PER_LOG_ENTRY).max(MIN_LOG_ENTRY_LIMIT)
            && usage.log_entry_count > limit
        {
            let has_backlog = self.memory.get_used_bytes() > self.memory.get_limit_bytes() / 8;
            if has_backlog && usage.log_entry_count < limit + limit / LOG_ENTRY_SLACK_DIVISOR {
                break;
            }
            let average_count = usage.log_entry_count as f64 / usage.get_live_bytes().max(1) as f64;
            let victims =
                finder.find_victims(&storage.catalog, None, average_count, count_entries).await;
            let Some(victim) = victims.first() else { break };
            record_probe("cache.log_merged");
            if let Some(guard) = victim.segment.lock_for_write().await {
                storage.rewrite_file(&victim.segment, &guard, Changes::default()).await?;
            }
        }
        Ok(())
    }
}
