//! The SSD tier: a row-granular cache with one file per segment. See `docs/formats/disk-cache.md`.
//!
//! It stores only facts about immutable segments, so nothing in it can be stale. Every byte that it
//! returns has passed a checksum bound to the cluster, the store, the segment and the file offset.

mod admission;
mod catalog;
mod counters;
mod device;
mod encoding;
mod eviction;
mod file;
mod heat;
mod item;
mod log;
mod page_index;
mod rewrite;
mod segment;
mod statistics;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_format::{Key, NamespaceId, Position, Record, RecordRef, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, Placement, Task};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::catalog::Catalog;
use self::device::{Device, LookupError};
pub use self::heat::{MAX_HEAT, SegmentHeat};
use self::item::{Item, encode_metadata};
use self::segment::{PendingKey, Segment, SegmentKey};
pub use self::statistics::DiskStatistics;
use self::writer::Shared;
use crate::directory::CacheDirectory;
use crate::ram::RowCache;

#[derive(Clone)]
pub struct DiskCacheConfig {
    /// The limit of the files' total size, apart from the old version of a file being rewritten.
    /// With 0, the cache only deletes the files of earlier processes.
    pub capacity_bytes: u64,
    /// Files written for another `cluster_id` or `store_location` are deleted.
    pub cluster_id: u64,
    /// The bucket and prefix.
    pub store_location: String,
    /// The share of a full cache that is reserved for namespaces that this node does not own.
    pub standby_fraction: f64,
    /// The RAM tier. Its hot rows are never read from the SSD, but must stay there.
    pub row_cache: Option<Arc<RowCache>>,
}

impl DiskCacheConfig {
    pub fn new(capacity_bytes: u64, cluster_id: u64) -> Self {
        let store_location = String::new();
        Self { capacity_bytes, cluster_id, store_location, standby_fraction: 0.1, row_cache: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowLookup {
    Hit(Record),
    /// The segment certainly has no record for the key.
    Absent,
    /// The cache does not know.
    Miss,
    /// The disk has too many reads queued. Fail the read: the object store would cost far more.
    Overloaded,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentState {
    /// The size of the segment's cache file.
    pub cached_bytes: u64,
    /// Whether all rows are cached. It is false until the first use of the file after a restart.
    pub is_complete: bool,
}

/// A bounded cache of segment rows and metadata blocks. Any failure of the disk is a miss.
pub struct DiskCache(Option<(Arc<Shared>, Task<()>)>);

impl DiskCache {
    /// Returns at once; the files of earlier processes are opened on first use.
    pub fn open(env: &Env, directory: Arc<CacheDirectory>, config: DiskCacheConfig) -> Arc<Self> {
        let capacity_bytes = if directory.is_usable() { config.capacity_bytes } else { 0 };
        let origin = xxh3_64_with_seed(config.store_location.as_bytes(), config.cluster_id);
        let shared = Arc::new(Shared::new(
            env.clone(),
            Device::new(directory, capacity_bytes as usize),
            Catalog::new(origin),
            config.row_cache,
            config.standby_fraction,
        ));
        let writer_task = env.spawn(Placement::Background, shared.clone().run_writer());
        Arc::new(Self(Some((shared, writer_task))))
    }

    /// Returns a cache without a directory, which stores nothing.
    pub fn disabled() -> Arc<Self> {
        Arc::new(Self(None))
    }

    fn get_shared(&self) -> Option<&Shared> {
        self.0.as_ref().map(|(shared, _)| &**shared)
    }

    fn find_segment(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
    ) -> Option<(&Shared, Arc<Segment>)> {
        let shared = self.get_shared()?;
        Some((shared, shared.catalog.find_segment(&shared.device, SegmentKey { namespace, id })?))
    }

    /// Looks up `key` in one segment, normally with one disk read on the calling thread.
    pub async fn get_row(&self, namespace: NamespaceId, id: SegmentId, key: Key<'_>) -> RowLookup {
        let Some(Shared { device, .. }) = self.get_shared() else { return RowLookup::Miss };
        let answer = 'answer: {
            let Some((_, segment)) = self.find_segment(namespace, id) else {
                break 'answer RowLookup::Miss;
            };
            if let Some(answer) = segment.find_pending_row(key) {
                break 'answer answer;
            }
            let Some(_permit) = device.admission.try_admit(device.counts.reads.get()) else {
                record_probe("cache.lookup_refused");
                break 'answer RowLookup::Overloaded;
            };
            let lookup = pin!(async {
                match segment.load_file(device).await? {
                    Some(file) => file.find_row(device, key).await,
                    None => Ok(RowLookup::Miss),
                }
            });
            device.run_lookup(lookup).await.unwrap_or_else(|error| match error {
                LookupError::Failed => RowLookup::Miss,
                LookupError::Overloaded => RowLookup::Overloaded,
            })
        };
        match answer {
            RowLookup::Hit(_) => device.counts.hits.add(1),
            RowLookup::Absent => device.counts.absences.add(1),
            RowLookup::Miss => device.counts.misses.add(1),
            RowLookup::Overloaded => device.counts.overloads.add(1),
        }
        answer
    }

    /// Returns the bytes that were passed to [`Self::insert_metadata`].
    pub async fn get_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
    ) -> Option<Bytes> {
        let device = &self.get_shared()?.device;
        let find = async {
            let (_, segment) = self.find_segment(namespace, id)?;
            if let Some(block) = segment.find_pending_metadata(offset) {
                return Some(block);
            }
            let lookup = pin!(async {
                let Some(file) = segment.load_file(device).await? else { return Ok(None) };
                file.find_metadata(device, offset).await
            });
            device.run_lookup(lookup).await.ok()?
        };
        let block = find.await;
        let counts = &device.counts;
        if block.is_some() { &counts.metadata_hits } else { &counts.metadata_misses }.add(1);
        block
    }

    /// Returns `range` of a metadata block with one small read. The caller must verify the bytes.
    pub async fn get_metadata_range(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        range: std::ops::Range<usize>,
    ) -> Option<Bytes> {
        let (Shared { device, .. }, segment) = self.find_segment(namespace, id)?;
        if let Some(block) = segment.find_pending_metadata(offset) {
            return Some(block.slice_ref(block.get(range)?));
        }
        let lookup = pin!(async {
            let Some(file) = segment.load_file(device).await? else { return Ok(None) };
            file.find_metadata_range(device, offset, range).await
        });
        device.run_lookup(lookup).await.ok()?
    }

    fn insert_item(&self, namespace: NamespaceId, id: SegmentId, item: Item<'_>) {
        let Some(shared) = self.get_shared() else { return };
        let mut body = Vec::with_capacity(item.get_encoded_length());
        item.encode(&mut body);
        shared.insert(SegmentKey { namespace, id }, PendingKey::Item(item.get_position()), body);
    }

    /// Caches a row that was fetched from the store. Like all inserts, it never waits, is visible
    /// at once, and is dropped if 32 MiB of inserts already wait for the disk.
    pub fn insert_row(&self, namespace: NamespaceId, id: SegmentId, record: RecordRef<'_>) {
        self.insert_item(namespace, id, Item::Row(record));
    }

    /// Records that the segment has no record at all at `position`, for any key.
    pub fn insert_absent(&self, namespace: NamespaceId, id: SegmentId, position: Position) {
        self.insert_item(namespace, id, Item::Absent(position));
    }

    /// Caches a metadata block. It outlives all rows of its segment.
    pub fn insert_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        block: &[u8],
    ) {
        if let Some(shared) = self.get_shared() {
            let body = encode_metadata(offset, block);
            shared.insert(SegmentKey { namespace, id }, PendingKey::Metadata(offset), body);
        }
    }

    /// Writes all earlier inserts. A bulk loader calls it to avoid overflowing the insert buffer.
    pub async fn flush(&self) {
        if let Some((shared, _)) = &self.0 {
            // A cancelled caller must not abandon inserts that the flush has dequeued.
            let (env, shared) = (&shared.env, shared.clone());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            env.spawn_detached(Placement::Background, async move {
                shared.flush().await;
                let _ = sender.send(());
            });
            let _ = receiver.await;
        }
    }

    /// Caches a selection of `rows`, which must be ALL rows of the segment, each with its heat.
    ///
    /// All rows are kept while there is free space. Otherwise rows with heat 0 are omitted, and the
    /// others displace cold data. Use heat 1 for a newly written row. Rows already cached remain.
    /// It encodes on the calling thread.
    pub fn write_extract<'a>(
        &'a self,
        namespace: NamespaceId,
        id: SegmentId,
        rows: impl IntoIterator<Item = (RecordRef<'a>, u8)>,
    ) -> impl Future<Output = ()> + Send + 'a {
        self.write_rows(SegmentKey { namespace, id }, rows.into_iter().collect(), true)
    }

    /// Like [`Self::write_extract`], for some of the segment's rows. Each call rewrites the file.
    pub fn write_partial_extract<'a>(
        &'a self,
        namespace: NamespaceId,
        id: SegmentId,
        rows: impl IntoIterator<Item = (RecordRef<'a>, u8)>,
    ) -> impl Future<Output = ()> + Send + 'a {
        self.write_rows(SegmentKey { namespace, id }, rows.into_iter().collect(), false)
    }

    async fn write_rows(&self, key: SegmentKey, rows: Vec<(RecordRef<'_>, u8)>, is_whole: bool) {
        if let Some(shared) = self.get_shared() {
            // The device has counted and logged any error, and the rows are merely not cached.
            let _ = Box::pin(shared.write_rows(key, rows, is_whole)).await;
        }
    }

    /// Passes each cached row in `positions` to `visit`, in no order and possibly twice. Returns
    /// whether these were all rows of the segment in that range.
    async fn visit_rows(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: RangeInclusive<Position>,
        mut visit: impl FnMut(RecordRef<'_>),
    ) -> io::Result<bool> {
        let Some((Shared { device, .. }, segment)) = self.find_segment(namespace, id) else {
            return Ok(false);
        };
        let mut visit_item = |item: Item<'_>| match item {
            Item::Row(record) if positions.contains(&record.get_position()) => visit(record),
            _ => {}
        };
        let mut bodies: Vec<_> = segment.list_pending().into_iter().map(|(_, body)| body).collect();
        let mut is_complete = false;
        if let Some(file) = device.run(segment.load_file(device)).await? {
            let pages = file.index.find_pages(*positions.start(), *positions.end());
            let visit_stored = |_, item: Item<'_>| visit_item(item);
            is_complete = file.scan_items(device, pages, visit_stored).await? && file.is_complete;
            let log_items = device.run(file.read_log_items(device)).await?;
            bodies.extend(log_items.into_iter().map(|(body, _)| body));
        }
        bodies.iter().filter_map(|body| Item::parse(body)).for_each(|(item, _)| visit_item(item));
        Ok(is_complete)
    }

    /// Returns the sorted cached rows in `positions`, and whether the segment has no others there.
    pub async fn read_rows(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: RangeInclusive<Position>,
    ) -> (Vec<Record>, bool) {
        let mut rows = Vec::new();
        let collect = |record: RecordRef<'_>| rows.push(record.to_record());
        let is_complete = self.visit_rows(namespace, id, positions, collect).await.unwrap_or(false);
        rows.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        rows.dedup();
        (rows, is_complete)
    }

    /// Returns the heat of the segment's cached rows. It reads at most 10 bytes for each.
    pub async fn get_heat(&self, namespace: NamespaceId, id: SegmentId) -> SegmentHeat {
        let Some((Shared { device, .. }, segment)) = self.find_segment(namespace, id) else {
            return SegmentHeat::default();
        };
        let mut rows = Vec::new();
        for (_, body) in segment.list_pending() {
            if let Some((Item::Row(record), _)) = Item::parse(&body) {
                rows.push((record.get_position(), 0));
            }
        }
        // After an error, the rows that were not reached count as not cached.
        if let Ok(Some(file)) = device.run(segment.load_file(device)).await {
            let collect = |position, counter| rows.push((position, counter));
            let _ = file.visit_counters(device, collect).await;
        }
        SegmentHeat::from_rows(rows.into_iter().map(|(position, counter)| (position, counter + 1)))
    }

    /// Returns `heat`, or the maximum for a row whose reads the RAM tier absorbs.
    pub fn apply_ram_heat(&self, position: Position, heat: u8) -> u8 {
        let row_cache = self.get_shared().and_then(|shared| shared.row_cache.as_deref());
        let is_hot = |cache: &RowCache| cache.is_hot(&cache.pin(), position);
        if heat < MAX_HEAT && row_cache.is_some_and(is_hot) { MAX_HEAT } else { heat }
    }

    /// Returns the heat of the row with `key`, which a newer version replaces, and makes it cold.
    /// It takes one disk read, and returns 0 while lookups are queued.
    pub async fn take_heat(&self, namespace: NamespaceId, id: SegmentId, key: Key<'_>) -> u8 {
        let Some((Shared { device, .. }, segment)) = self.find_segment(namespace, id) else {
            return 0;
        };
        if device.admission.is_queueing() {
            return 0;
        }
        let take_counter = pin!(async {
            let Some(file) = segment.load_file(device).await? else { return Ok(None) };
            file.take_counter(device, key).await
        });
        // Maintenance operations take turns, which is too slow for a flush and needless for one page.
        device.run_lookup(take_counter).await.ok().flatten().map_or(0, |counter| counter + 1)
    }

    /// Returns whether heat decides, or will soon decide, which rows stay cached.
    pub fn is_nearly_full(&self) -> bool {
        self.get_shared().is_some_and(|Shared { device, .. }| {
            device.get_used_bytes() > device.get_capacity_bytes() / 4 * 3
        })
    }

    /// Does no I/O. Until the first [`Self::flush`] returns, it may miss files of earlier processes.
    pub fn get_segment_state(&self, namespace: NamespaceId, id: SegmentId) -> SegmentState {
        self.find_segment(namespace, id).map_or_else(SegmentState::default, |(_, segment)| {
            let is_complete = segment.get_file().is_some_and(|file| file.is_complete);
            SegmentState { cached_bytes: segment.get_file_bytes() as u64, is_complete }
        })
    }

    /// Returns how many bytes a warm-up of `namespace` can add without displacing hotter data:
    /// the free space or, for a standby, the rest of the standby share if that is more.
    pub fn get_warmup_bytes(&self, namespace: NamespaceId) -> u64 {
        self.get_shared().map_or(0, |shared| match shared.catalog.is_standby(namespace) {
            true => shared.get_free_bytes().max(shared.get_free_standby_bytes()) as u64,
            false => shared.get_free_bytes() as u64,
        })
    }

    /// Returns whether any data of `namespace` may be cached, including by an earlier process, or
    /// may be inserted by a read that has already started.
    pub async fn has_namespace(&self, namespace: NamespaceId) -> bool {
        let Some(Shared { catalog, device, .. }) = self.get_shared() else { return false };
        catalog.list_directory(device).await.is_err() || catalog.has_namespace(namespace)
    }

    /// Declares that this node owns `namespace` in `epoch`, or with `None` that it is a standby.
    pub fn set_owned_epoch(&self, namespace: NamespaceId, epoch: Option<u64>) {
        if let Some(shared) = self.get_shared() {
            shared.catalog.set_owned_epoch(namespace, epoch);
        }
    }

    /// Deletes the files of `ids` durably, and refuses later inserts for them.
    /// After an error some bytes may remain, and the call must be repeated.
    pub async fn remove_segments(
        &self,
        namespace: NamespaceId,
        ids: &[SegmentId],
    ) -> io::Result<()> {
        let Some(shared) = self.get_shared() else { return Ok(()) };
        shared.catalog.remove_segments(&shared.device, namespace, ids).await
    }

    /// Like [`Self::remove_segments`], for all segments that are neither in `live` nor of the owned
    /// epoch. Their inserts are refused until the next call, or until this node becomes the owner.
    pub async fn retain_segments(
        &self,
        namespace: NamespaceId,
        live: &BTreeSet<SegmentId>,
    ) -> io::Result<()> {
        let Some(shared) = self.get_shared() else { return Ok(()) };
        shared.catalog.retain_segments(&shared.device, namespace, live).await
    }

    pub fn get_statistics(&self) -> DiskStatistics {
        self.get_shared().map(Shared::get_statistics).unwrap_or_default()
    }
}
