//! Everything that adds to the cache: buffered inserts, extracts, and the merging of logs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_format::{Position, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, MemoryPool};
use tokio::sync::Notify;

use super::catalog::Catalog;
use super::device::Device;
use super::file::MAX_LOG_BYTES;
use super::heat::MAX_HEAT;
use super::item::Item;
use super::log::LogIndex;
use super::rewrite::{Changes, is_hot_in_ram, write_file};
use super::segment::{FILE_SUFFIX, PendingKey, Segment, SegmentKey, TEMPORARY_SUFFIX, WriteGuard};
use crate::disk::PAGE_BYTES;
use crate::ram::RowCache;

const MAX_PENDING_BYTES: usize = 32 << 20;
/// The heap memory of a buffered insert beyond its bytes.
const PENDING_OVERHEAD_BYTES: usize = 128;
/// Lets inserts into one segment share a page write.
const APPEND_DELAY: Duration = Duration::from_millis(100);
const CONCURRENT_APPEND_COUNT: usize = 8;
/// A log entry takes 16 bytes of RAM, so this allows 1 GB for 2 TB.
const CAPACITY_BYTES_PER_LOG_ENTRY: usize = 32 << 10;
const MIN_LOG_ENTRY_LIMIT: usize = 1024;
/// A log is read whole after a restart, so it is merged at this size or a quarter of its extract's.
const MIN_LOG_BYTE_LIMIT: usize = 1 << 20;
/// The header page, the directory, and the padding of the last page.
const FILE_OVERHEAD_BYTES: usize = 3 * PAGE_BYTES;

/// The state that a [`super::DiskCache`] shares with its writer task.
pub(super) struct Shared {
    pub env: Env,
    pub device: Device,
    pub catalog: Catalog,
    pub row_cache: Option<Arc<RowCache>>,
    pub standby_fraction: f64,
    pub pending_memory: MemoryPool,
    /// The CLOCK hand: the last segment that eviction visited. Its lock serializes eviction.
    pub clock_hand: tokio::sync::Mutex<Option<SegmentKey>>,
    segments_with_pending: Mutex<BTreeMap<SegmentKey, Arc<Segment>>>,
    work_added: Notify,
    /// Serializes flushes, and counts the inserts since the log entries were last counted.
    flush_lock: tokio::sync::Mutex<usize>,
    next_write_sequence: AtomicU64,
}

impl Shared {
    pub fn new(
        env: Env,
        device: Device,
        catalog: Catalog,
        row_cache: Option<Arc<RowCache>>,
        standby_fraction: f64,
    ) -> Self {
        Self {
            env,
            pending_memory: MemoryPool::new(MAX_PENDING_BYTES.min(device.get_capacity_bytes() / 2)),
            device,
            catalog,
            row_cache,
            standby_fraction,
            clock_hand: Default::default(),
            segments_with_pending: Mutex::default(),
            work_added: Notify::new(),
            flush_lock: Default::default(),
            next_write_sequence: 1.into(),
        }
    }

    pub async fn run_writer(self: Arc<Self>) {
        loop {
            self.flush().await;
            self.work_added.notified().await;
            tokio::time::sleep(APPEND_DELAY).await;
        }
    }

    /// Buffers a frame body for the writer, or drops it if the buffer is full.
    pub fn insert(&self, key: SegmentKey, pending_key: PendingKey, body: Vec<u8>) {
        let memory = self.pending_memory.try_reserve(body.len() + PENDING_OVERHEAD_BYTES);
        let Some((memory, segment)) = memory.zip(self.catalog.admit_segment(&self.device, key))
        else {
            return self.device.counts.dropped_inserts.add(1);
        };
        segment.add_pending(pending_key, body.into(), memory);
        self.segments_with_pending.lock().insert(key, segment);
        self.work_added.notify_one();
    }

    /// Writes the buffered inserts, and then enforces the limits of space and index memory.
    pub async fn flush(&self) {
        let mut unchecked_count = self.flush_lock.lock().await;
        let is_listed = self.catalog.list_directory(&self.device).await.is_ok();
        let has_room = is_listed && self.make_room(self.pending_memory.get_used_bytes()).await;
        let segment_count = self.segments_with_pending.lock().len();
        let append_next = |_| async move {
            let Some((_, segment)) = self.segments_with_pending.lock().pop_first() else {
                return 0;
            };
            let pending = segment.list_pending();
            if !has_room || self.append_to_log(&segment, &pending).await.is_err() {
                self.device.counts.dropped_inserts.add(pending.len());
            }
            segment.remove_pending(&pending);
            pending.len()
        };
        let appends = stream::iter(0..segment_count).map(append_next);
        let insert_counts: Vec<_> =
            appends.buffer_unordered(CONCURRENT_APPEND_COUNT).collect().await;
        *unchecked_count += insert_counts.iter().sum::<usize>();
        if is_listed {
            let entry_limit = (self.device.get_capacity_bytes() / CAPACITY_BYTES_PER_LOG_ENTRY)
                .max(MIN_LOG_ENTRY_LIMIT);
            // Counting visits every file, so it waits until the total can have changed by 1%.
            if *unchecked_count >= entry_limit / 100 {
                *unchecked_count = 0;
                self.limit_log_entries(entry_limit).await;
            }
            self.make_room(0).await;
        }
    }

    async fn append_to_log(
        &self,
        segment: &Segment,
        pending: &[(PendingKey, Bytes)],
    ) -> io::Result<()> {
        let device = &self.device;
        let Some(guard) = segment.lock_for_write().await.filter(|_| !pending.is_empty()) else {
            return Ok(());
        };
        if device.run(segment.load_file(device)).await?.is_none() {
            self.rewrite_file(segment, &guard, Changes::default()).await?;
        }
        let Some(file) = segment.get_file() else { return Ok(()) };
        let log = device.run(file.load_log(device)).await?;
        // Concurrent misses of one row insert it more than once.
        let is_new = |body: &&Bytes| {
            Item::parse(body).is_none_or(|(item, _)| !log.lock().has_similar_item(item))
        };
        let bodies: Vec<_> = pending.iter().map(|(_, body)| body).filter(is_new).cloned().collect();
        if bodies.is_empty() || file.measure_log(LogIndex::get_byte_count) > MAX_LOG_BYTES / 2 {
            return Ok(());
        }
        file.append_frames(device, &bodies).await?;
        segment.set_file_bytes(device, file.get_file_bytes().max(segment.get_file_bytes()));
        let byte_limit =
            (file.get_extract_bytes() / 4).clamp(MIN_LOG_BYTE_LIMIT, MAX_LOG_BYTES / 4);
        if file.measure_log(LogIndex::get_byte_count) > byte_limit {
            self.rewrite_file(segment, &guard, Changes::default()).await?;
        }
        Ok(())
    }

    /// Merges logs into their extracts, cheapest per entry first, until their indexes fit in RAM.
    async fn limit_log_entries(&self, entry_limit: usize) {
        let mut logs: Vec<_> = (self.catalog.list_segments().into_iter())
            .filter_map(|(segment, _)| Some((segment.get_file()?.get_log_entry_count(), segment)))
            .filter(|(entry_count, _)| *entry_count > 0)
            .collect();
        let mut total_count: usize = logs.iter().map(|(entry_count, _)| entry_count).sum();
        if total_count <= entry_limit {
            return;
        }
        logs.sort_by_cached_key(|(entry_count, segment)| segment.get_file_bytes() / entry_count);
        for (entry_count, segment) in logs {
            record_probe("cache.log_merged");
            if let Some(guard) = segment.lock_for_write().await
                && self.rewrite_file(&segment, &guard, Changes::default()).await.is_err()
            {
                return;
            }
            total_count -= entry_count;
            if total_count <= entry_limit {
                return;
            }
        }
    }

    /// Replaces the segment's file atomically. On an error, the old file stays.
    pub async fn rewrite_file(
        &self,
        segment: &Segment,
        guard: &WriteGuard<'_>,
        changes: Changes<'_>,
    ) -> io::Result<()> {
        let (device, disk) = (&self.device, self.device.get_disk());
        let old_file = device.run(segment.load_file(device)).await?;
        let temporary_name = segment.get_file_name(TEMPORARY_SUFFIX);
        let write = async {
            let handle = device.run(disk.create_file(&temporary_name)).await?;
            let salts = (segment.get_header_checksummer(), self.env.next_u64());
            let row_cache = self.row_cache.as_deref();
            let file = write_file(device, row_cache, handle, salts, old_file.as_deref(), changes);
            let mut file = file.await?;
            let name = segment.get_file_name(FILE_SUFFIX);
            device.run(disk.rename_file(&temporary_name, &name)).await?;
            // On an error, the handle from `create_file` serves instead.
            if let Ok(handle) = device.run(disk.open_file(&name)).await {
                file.set_handle(handle);
            }
            Ok(file)
        };
        match write.await {
            Ok(file) => {
                let sequence = self.next_write_sequence.fetch_add(1, Ordering::Relaxed);
                segment.install_file(guard, device, file, sequence);
                device.counts.rewrites.add(1);
                Ok(())
            }
            Err(error) => {
                // If this fails too, the next rewrite, removal or restart deletes the file.
                let _ = device.run(disk.remove_file(&temporary_name)).await;
                Err(error)
            }
        }
    }

    /// Returns how many bytes may be added without regard to their heat.
    pub fn get_free_bytes(&self) -> usize {
        (self.device.get_capacity_bytes() / 10 * 9).saturating_sub(self.device.get_used_bytes())
    }

    /// Chooses the rows to cache, hottest first. Rows with heat 0 are kept only if all rows fit.
    fn select_rows<'a>(
        &self,
        key: SegmentKey,
        rows: &[(RecordRef<'a>, u8)],
    ) -> Vec<(Item<'a>, u8)> {
        const PREFETCH_DISTANCE: usize = 16;
        let row_cache = self.row_cache.as_deref();
        let mut items: Vec<_> = (rows.iter().enumerate())
            .map(|(index, (record, heat))| {
                if let Some((cache, (later, _))) =
                    row_cache.zip(rows.get(index + PREFETCH_DISTANCE))
                {
                    cache.prefetch(&cache.pin(), later.get_position());
                }
                let item = Item::Row(*record);
                (item, if is_hot_in_ram(row_cache, item) { MAX_HEAT } else { MAX_HEAT.min(*heat) })
            })
            .collect();
        let mut bytes_by_heat = [0; MAX_HEAT as usize + 1];
        for (item, heat) in &items {
            bytes_by_heat[usize::from(*heat)] += item.get_encoded_length();
        }
        if bytes_by_heat.iter().sum::<usize>() > self.get_free_bytes() {
            let mut allowed_bytes = match self.catalog.is_standby(key.namespace) {
                true => self.get_free_standby_bytes(),
                false => self.device.get_capacity_bytes() / 2,
            };
            bytes_by_heat[0] = 0;
            for bytes in bytes_by_heat.iter_mut().rev() {
                *bytes = allowed_bytes.min(*bytes);
                allowed_bytes -= *bytes;
            }
            items.retain(|(item, heat)| {
                let budget = &mut bytes_by_heat[usize::from(*heat)];
                budget.checked_sub(item.get_encoded_length()).map(|rest| *budget = rest).is_some()
            });
        }
        items.iter_mut().for_each(|(_, heat)| *heat = heat.saturating_sub(1));
        items
    }

    pub async fn write_rows(
        &self,
        key: SegmentKey,
        rows: Vec<(RecordRef<'_>, u8)>,
        is_whole_segment: bool,
    ) -> io::Result<()> {
        self.catalog.list_directory(&self.device).await?;
        let Some(segment) = self.catalog.admit_segment(&self.device, key) else { return Ok(()) };
        let new_items = self.select_rows(key, &rows);
        let is_complete = is_whole_segment && new_items.len() == rows.len();
        drop(rows);
        let item_bytes: usize = new_items.iter().map(|(item, _)| item.get_encoded_length()).sum();
        let overhead_bytes = item_bytes / 128 + new_items.len() * size_of::<Position>();
        let space = self.device.reserve_space(item_bytes + overhead_bytes + FILE_OVERHEAD_BYTES);
        if new_items.is_empty() || !self.make_room(0).await {
            return Ok(());
        }
        let Some(guard) = segment.lock_for_write().await else { return Ok(()) };
        let changes = Changes { new_items, is_complete, eviction_bytes: 0 };
        let result = self.rewrite_file(&segment, &guard, changes).await;
        drop(space);
        result
    }
}
