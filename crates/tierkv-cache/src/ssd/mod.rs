//! The SSD tier: a row-granular cache with one file per segment. See `crates/tierkv-cache/formats/disk-cache.md`.
//!
//! It stores only facts about immutable segments, so nothing in it can be stale. Every byte that it
//! returns has passed a checksum bound to the cluster, the store, the segment and the file offset.

mod admission;
mod appender;
mod catalog;
mod device;
mod encoding;
mod eviction;
mod file;
mod file_levels;
mod health;
mod heat;
mod item;
mod level;
mod log;
mod marks;
mod page_index;
mod pages;
mod policy;
mod read_dispatcher;
mod read_queue;
mod remover;
mod rewrite;
mod rewrite_space;
mod row_read;
mod segment;
mod selection;
mod statistics;
mod storage;
#[cfg(test)]
mod tests;
mod usage;
mod victims;
mod write_buffer;

use std::collections::BTreeSet;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::{Key, NamespaceId, Position, Record, RecordRef, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, Task, TaskClass};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::appender::Appender;
use self::device::{Device, ReadClass};
use self::eviction::Evictor;
pub use self::heat::SegmentHeat;
use self::item::{Item, METADATA_HEADER_BYTES, encode_metadata};
pub use self::level::{
    AccessKind, COLD_HEAT, DEAD_HEAT, MAX_HEAT, READ_HEAT, UNREAD_HEAT, UNUSED_HEAT,
};
pub use self::read_queue::SLOW_READ_DURATION;
use self::remover::Remover;
pub use self::row_read::{RowLookup, RowRead, SegmentHandle};
pub(crate) use self::segment::FILE_SUFFIX;
use self::segment::{PendingKey, Segment, SegmentKey, UnwrittenGuard};
use self::selection::Selection;
pub use self::statistics::DiskStatistics;
use self::storage::Storage;
pub use self::usage::{DiskUsage, SpaceUsage};
pub use self::write_buffer::FillSource;
use self::write_buffer::WriteBuffer;
use crate::directory::CacheDirectory;
use crate::ram::RowCache;

/// How long a compaction tries to read the levels of a file while the disk is not slow, but the
/// queue or the CPU is busy.
const LEVEL_READ_TIMEOUT: Duration = Duration::from_secs(10);
const LEVEL_READ_RETRY_DELAY: Duration = Duration::from_millis(20);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct DiskCacheConfig {
    /// The limit of the files' total size, apart from the old version of a file being rewritten.
    /// With 0, the cache only deletes the files of earlier processes.
    pub capacity_bytes: u64,
    /// Files written for another `cluster_id` or `store_location` are deleted.
    pub cluster_id: u64,
    /// The bucket and prefix.
    pub store_location: String,
    /// The RAM for the files of new segments that the disk has not written yet. Flushes and
    /// compactions have half each. A larger file is buffered only alone.
    pub write_buffer_bytes: usize,
    /// The RAM tier. Its hot rows are never read from the SSD, but must stay there.
    pub row_cache: Option<Arc<RowCache>>,
}

impl DiskCacheConfig {
    pub fn new(capacity_bytes: u64, cluster_id: u64) -> Self {
        let store_location = String::new();
        Self {
            capacity_bytes,
            cluster_id,
            store_location,
            write_buffer_bytes: 256 << 20,
            row_cache: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentState {
    /// The size of the segment's cache file.
    pub cached_bytes: u64,
    /// Whether all rows are cached. It is false until the first use of the file after a restart.
    pub is_complete: bool,
}

struct Components {
    storage: Arc<Storage>,
    evictor: Arc<Evictor>,
    appender: Arc<Appender>,
    write_buffer: Arc<WriteBuffer>,
    remover: Arc<Remover>,
    _tasks: [Task<()>; 5],
}

/// The right to write the file of a new segment.
pub struct SegmentFill<'a>(&'a WriteBuffer, UnwrittenGuard);

impl SegmentFill<'_> {
    /// Caches a selection of `rows`, which must be ALL rows of the segment, each with its heat, and the
    /// metadata inserted since [`DiskCache::start_fill`]. They are visible on return, and are written
    /// in the background. Returns false if it skipped rows that were read, because the disk is behind.
    pub async fn write_rows<'a>(
        self,
        rows: impl Iterator<Item = (RecordRef<'a>, u8)>,
        source: FillSource,
    ) -> bool {
        Box::pin(self.0.add_file(self.1, Selection::new(rows).await, source)).await
    }
}

/// A bounded cache of segment rows and metadata blocks. Any failure of the disk is a miss.
pub struct DiskCache(Option<Components>);

impl DiskCache {
    /// Returns at once; the files of earlier processes are opened on first use, or in the background.
    pub fn open(env: &Env, directory: Arc<CacheDirectory>, config: DiskCacheConfig) -> Arc<Self> {
        let capacity_bytes = config.capacity_bytes as usize;
        let origin = xxh3_64_with_seed(config.store_location.as_bytes(), config.cluster_id);
        let storage = Arc::new(Storage::new(
            env.clone(),
            directory,
            capacity_bytes,
            origin,
            config.row_cache,
        ));
        let evictor = Arc::new(Evictor::new(storage.clone()));
        let appender = Arc::new(Appender::new(storage.clone(), evictor.clone()));
        let write_buffer =
            Arc::new(WriteBuffer::new(storage.clone(), evictor.clone(), config.write_buffer_bytes));
        let remover = Arc::new(Remover::new(storage.clone()));
        let _tasks = [
            env.spawn(TaskClass::Background, storage.clone().run()),
            env.spawn(TaskClass::Background, evictor.clone().run()),
            env.spawn(TaskClass::Background, appender.clone().run()),
            env.spawn(TaskClass::Background, write_buffer.clone().run()),
            env.spawn(TaskClass::Background, remover.clone().run()),
        ];
        Arc::new(Self(Some(Components {
            storage,
            evictor,
            appender,
            write_buffer,
            remover,
            _tasks,
        })))
    }

    /// Resizes a cache that was opened with a capacity above zero. Eviction follows in the background.
    pub fn set_capacity(&self, capacity_bytes: usize) {
        if let Some(Components { evictor, .. }) = &self.0 {
            evictor.set_capacity(capacity_bytes);
        }
    }

    /// Returns a cache without a directory, which stores nothing.
    pub fn disabled() -> Arc<Self> {
        Arc::new(Self(None))
    }

    #[inline]
    fn get_storage(&self) -> Option<&Storage> {
        self.0.as_ref().map(|components| &*components.storage)
    }

    #[inline]
    fn find_segment(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
    ) -> Option<(&Device, Arc<Segment>)> {
        let Storage { catalog, device, .. } = self.get_storage()?;
        Some((device, catalog.find_segment(SegmentKey { namespace, id })?))
    }

    /// Looks up `key` for a client's read.
    pub fn get_row(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        key: Key<'_>,
    ) -> impl Future<Output = RowLookup> {
        self.get_row_for(namespace, id, key, AccessKind::Read)
    }

    /// Looks up `key` in one segment, normally with one disk read on the calling thread.
    pub async fn get_row_for(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        key: Key<'_>,
        access: AccessKind,
    ) -> RowLookup {
        let Some(Storage { device, env, .. }) = self.get_storage() else { return RowLookup::Miss };
        let answer = 'answer: {
            let Some((_, segment)) = self.find_segment(namespace, id) else {
                break 'answer RowLookup::Miss;
            };
            if let Some(answer) = segment.find_pending_row(key, access) {
                break 'answer answer;
            }
            let Some(_permit) =
                device.admission.try_admit(env, || device.read_queue.get_read_counts())
            else {
                // The backlog of a stall is no overload.
                if device.read_queue.is_recovering() {
                    break 'answer RowLookup::Stalled;
                }
                record_probe("cache.lookup_refused");
                break 'answer RowLookup::Overloaded;
            };
            match segment.load_file(device, ReadClass::Lookup).await {
                Ok(Some(file)) => file.find_row(device, key, access).await,
                result => result.map(|_| RowLookup::Miss),
            }
            .unwrap_or_else(RowLookup::from_error)
        };
        answer.record_outcome(device, access);
        answer
    }

    /// Returns the bytes that were passed to [`Self::insert_metadata`].
    pub async fn get_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
    ) -> Option<Bytes> {
        let find = async {
            let (device, segment) = self.find_segment(namespace, id)?;
            if let Some(body) = segment.find_pending_metadata(offset) {
                return Some(body);
            }
            let file = segment.load_file(device, ReadClass::Lookup).await.ok()??;
            file.find_metadata(device, offset, ReadClass::Lookup).await.ok()?
        };
        self.count_metadata_lookup(find.await.map(|body| body.slice(METADATA_HEADER_BYTES..)))
    }

    /// Returns `range` of the bytes that were passed to [`Self::insert_metadata`], with one small
    /// read. They are NOT verified, so they must carry their own checksum.
    pub async fn get_metadata_range(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        range: Range<usize>,
    ) -> Option<Bytes> {
        let find = async {
            let (device, segment) = self.find_segment(namespace, id)?;
            if let Some(body) = segment.find_pending_metadata(offset) {
                return body[METADATA_HEADER_BYTES..].get(range).map(Bytes::copy_from_slice);
            }
            let file = segment.load_file(device, ReadClass::Lookup).await.ok()??;
            file.read_metadata_range(device, offset, range).await.ok()?
        };
        self.count_metadata_lookup(find.await)
    }

    fn count_metadata_lookup(&self, block: Option<Bytes>) -> Option<Bytes> {
        let counts = &self.get_storage()?.device.counts;
        if block.is_some() { &counts.metadata_hits_total } else { &counts.metadata_misses_total }
            .inc();
        block
    }

    fn insert_item(&self, key: SegmentKey, item: Item<'_>, level: u8) {
        let Some(Components { appender, .. }) = &self.0 else { return };
        let mut body = Vec::with_capacity(item.get_encoded_length());
        item.encode(|piece| body.extend_from_slice(piece));
        appender.insert(key, PendingKey::Item(item.get_position()), body, level);
    }

    /// Caches a row that was fetched for a client's read.
    pub fn insert_row(&self, namespace: NamespaceId, id: SegmentId, record: RecordRef<'_>) {
        self.insert_row_for(namespace, id, record, AccessKind::Read);
    }

    /// Caches a row that was fetched from the store. Like all inserts, it never waits, is visible
    /// at once, and is dropped if 32 MiB of inserts already wait for the disk.
    pub fn insert_row_for(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        record: RecordRef<'_>,
        access: AccessKind,
    ) {
        if let Some(level) = access.get_initial_level() {
            self.insert_item(SegmentKey { namespace, id }, Item::Row(record), level);
        }
    }

    /// Records that the segment has no record at all at `position`, for any key.
    pub fn insert_absent(&self, namespace: NamespaceId, id: SegmentId, position: Position) {
        self.insert_item(SegmentKey { namespace, id }, Item::Absent(position), COLD_HEAT);
    }

    /// Caches a metadata block. It outlives all rows of its segment.
    pub fn insert_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        block: &[u8],
    ) {
        if let Some(Components { appender, .. }) = &self.0 {
            let body = encode_metadata(offset, block);
            appender.insert(
                SegmentKey { namespace, id },
                PendingKey::Metadata(offset),
                body,
                COLD_HEAT,
            );
        }
    }

    /// Writes all earlier inserts and fills. A bulk loader calls it to avoid overflowing the insert buffer.
    pub async fn flush(&self) {
        if let Some(Components { storage, appender, write_buffer, .. }) = &self.0 {
            // A cancelled caller must not abandon inserts that the flush has dequeued.
            let (appender, write_buffer) = (appender.clone(), write_buffer.clone());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            storage.env.spawn_detached(TaskClass::Background, async move {
                // Files that time out stay queued.
                let _ = write_buffer.write_files().await;
                appender.flush().await;
                let _ = sender.send(());
            });
            let _ = receiver.await;
        }
    }

    /// Returns whether further large inserts could cause inserts of rows to be dropped.
    pub fn has_insert_backlog(&self) -> bool {
        self.0.as_ref().is_some_and(|components| components.appender.is_half_full())
    }

    /// Like [`Self::insert_metadata`] for each offset and block, but waits for the disk, so that
    /// concurrent bulk loaders cannot overflow the insert buffer.
    pub async fn write_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        blocks: &[(u64, Bytes)],
    ) {
        let Some(Components { appender, .. }) = &self.0 else { return };
        let encode = |(offset, block): &(u64, Bytes)| {
            (PendingKey::Metadata(*offset), encode_metadata(*offset, block).into())
        };
        let bodies: Vec<_> = blocks.iter().map(encode).collect();
        if !Box::pin(appender.try_write(SegmentKey { namespace, id }, &bodies)).await {
            blocks
                .iter()
                .for_each(|(offset, block)| self.insert_metadata(namespace, id, *offset, block));
        }
    }

    /// Writes what is buffered and the changed levels, as far as that is possible in two seconds.
    pub async fn shut_down(&self) {
        let Some(storage) = self.get_storage().filter(|storage| !storage.device.is_slow()) else {
            return;
        };
        let save = async {
            self.flush().await;
            storage.save_all_levels().await
        };
        // The rest restarts with the levels of its last periodic save.
        let _ = timeout(SHUTDOWN_TIMEOUT, Box::pin(save)).await;
    }

    /// Starts the file of a segment that was just created. Returns `None` if it must not be cached.
    pub fn start_fill(&self, namespace: NamespaceId, id: SegmentId) -> Option<SegmentFill<'_>> {
        let Components { storage, write_buffer, .. } = self.0.as_ref()?;
        if storage.device.get_capacity_bytes() == 0 {
            return None;
        }
        let segment = storage.catalog.admit_segment(SegmentKey { namespace, id })?;
        Some(SegmentFill(write_buffer, UnwrittenGuard::new(segment)?))
    }

    /// Caches a selection of `rows`, which must be ALL rows of the segment, each with its heat.
    ///
    /// Rows of at most [`UNUSED_HEAT`] take only free space, and the others displace colder data. Rows
    /// already cached remain. It encodes on the calling thread, and waits for the disk.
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

    async fn write_rows(
        &self,
        key: SegmentKey,
        mut rows: Vec<(RecordRef<'_>, u8)>,
        is_whole: bool,
    ) {
        let Some(Components { storage, evictor, write_buffer, .. }) = &self.0 else { return };
        rows.iter_mut().for_each(|(_, heat)| *heat = UNUSED_HEAT.max(*heat));
        let read_rows = rows.iter().filter(|(_, heat)| *heat >= COLD_HEAT);
        let read_bytes: usize =
            read_rows.map(|(row, _)| Item::Row(*row).get_encoded_length()).sum();
        let write = async {
            storage.list_directory().await?;
            let segment = storage.catalog.admit_segment(key).filter(|segment| segment.is_written());
            let Some(segment) = segment else { return Ok(()) };
            let mut selection = Selection::new(rows.into_iter()).await;
            selection.limit_to_space(storage, key.namespace, write_buffer.get_buffered_bytes());
            let _space = evictor.reserve_space(selection.estimate_file_bytes()).await?;
            let changes = selection.into_changes(storage.row_cache.as_deref(), is_whole).await;
            match segment.lock_for_write().await.filter(|_| !changes.new_items.is_empty()) {
                Some(guard) => storage.rewrite_file(&segment, &guard, changes).await,
                None => Ok(()),
            }
        };
        // The device has counted and logged any other error, and the rows are merely not cached.
        if Box::pin(write).await.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            storage.device.counts.skipped_bytes_total.inc_by(read_bytes as u64);
            storage.device.counts.skipped_read_bytes_total.inc_by(read_bytes as u64);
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
        let Some((device, segment)) = self.find_segment(namespace, id) else {
            return Ok(false);
        };
        let mut visit_item = |item: Item<'_>| match item {
            Item::Row(record) if positions.contains(&record.get_position()) => visit(record),
            _ => {}
        };
        let mut bodies: Vec<_> = segment.list_pending().into_iter().map(|(_, body)| body).collect();
        let mut is_complete = false;
        if let Some(file) = segment.load_file(device, ReadClass::Maintenance).await? {
            let pages = file.index.find_pages(*positions.start(), *positions.end());
            let visit_stored = |_, item: Item<'_>| visit_item(item);
            is_complete =
                file.scan_items(device, &mut file.create_decoder(), pages, visit_stored).await?
                    && file.is_complete;
            let log_items = file.read_log_items(device).await?;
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

    /// Returns the position and the heat of each cached row, dead ones included, by position. It reads
    /// at most 12 bytes for each, and fails soon if the disk is slow.
    pub async fn list_heats(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
    ) -> io::Result<Vec<(Position, u8)>> {
        let Some((device, segment)) = self.find_segment(namespace, id) else {
            return Ok(Vec::new());
        };
        let deadline = Instant::now() + LEVEL_READ_TIMEOUT;
        loop {
            match Box::pin(marks::list_levels(device, &segment)).await {
                Err(error)
                    if error.kind() == io::ErrorKind::TimedOut
                        && device.read_queue.may_recover_soon()
                        && Instant::now() < deadline => {}
                result => return result,
            }
            sleep(LEVEL_READ_RETRY_DELAY).await;
        }
    }

    /// Returns the heat of the segment's live cached rows, or none of them if the disk fails.
    pub async fn get_heat(&self, namespace: NamespaceId, id: SegmentId) -> SegmentHeat {
        SegmentHeat::from_rows(self.list_heats(namespace, id).await.unwrap_or_default())
    }

    /// Calls `update` with the index in the sorted `positions` and the heat of each cached row at one
    /// of them, and stores the result. It takes at most one disk read for each. After an error, or if
    /// the segment was removed, some rows were not visited.
    pub async fn update_heats(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: &[Position],
        update: &mut (dyn FnMut(usize, u8) -> u8 + Send),
    ) -> io::Result<()> {
        if let Some((device, segment)) = self.find_segment(namespace, id) {
            Box::pin(marks::update_levels(device, &segment, positions, update)).await?;
        }
        if self.is_removed(namespace, id) { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    /// Returns whether the removal of the segment's file has started.
    pub fn is_removed(&self, namespace: NamespaceId, id: SegmentId) -> bool {
        self.get_storage()
            .is_some_and(|storage| !storage.catalog.is_admitted(SegmentKey { namespace, id }))
    }

    /// Prepares [`Self::apply_ram_heat`] for a few dozen `positions`.
    pub fn prefetch_ram_heat(&self, positions: impl Iterator<Item = Position> + Clone) {
        if let Some(cache) = self.get_storage().and_then(|storage| storage.row_cache.as_deref()) {
            cache.prefetch_rows(positions);
        }
    }

    /// Returns `heat`, or the maximum for a row whose reads the RAM tier absorbs.
    pub fn apply_ram_heat(&self, position: Position, heat: u8) -> u8 {
        let row_cache = self.get_storage().and_then(|storage| storage.row_cache.as_deref());
        let is_hot = |cache: &RowCache| cache.is_hot(&cache.pin(), position);
        if heat < MAX_HEAT && row_cache.is_some_and(is_hot) { MAX_HEAT } else { heat }
    }

    /// Prepares calls of [`Self::apply_ram_heat`], so that their cache misses overlap.
    pub fn prefetch_ram_heats(&self, positions: impl Iterator<Item = Position> + Clone) {
        if let Some(cache) = self.get_storage().and_then(|storage| storage.row_cache.as_deref()) {
            cache.prefetch_rows(positions);
        }
    }

    /// Returns the number of lookups that are reading the disk or wait for it.
    pub fn get_lookup_count(&self) -> usize {
        self.get_storage().map_or(0, |storage| storage.device.admission.get_lookup_count())
    }

    /// Returns whether reads bypass the disk, or its writes were slow lately.
    pub fn is_slow(&self) -> bool {
        self.get_storage().is_some_and(|storage| storage.device.is_slow())
    }

    /// Returns whether reads bypass the disk.
    pub fn is_bypassed(&self) -> bool {
        self.get_storage().is_some_and(|storage| storage.device.read_queue.is_bypassed())
    }

    /// Returns the average latency of recent lookups, each counted as at most 50 ms.
    pub fn get_read_latency(&self) -> Duration {
        self.get_storage()
            .map_or(Duration::ZERO, |storage| storage.device.read_queue.get_average_latency())
    }

    /// The files of earlier processes count by level once they are open.
    pub fn get_usage(&self) -> DiskUsage {
        self.get_storage().map(Storage::get_usage).unwrap_or_default()
    }

    pub fn get_namespace_usage(&self, namespace: NamespaceId) -> SpaceUsage {
        self.get_storage()
            .map(|storage| storage.totals.get_namespace_usage(namespace))
            .unwrap_or_default()
    }

    /// Does no I/O. Until the first [`Self::flush`] returns, it may miss files of earlier processes.
    pub fn get_segment_state(&self, namespace: NamespaceId, id: SegmentId) -> SegmentState {
        self.find_segment(namespace, id).map_or_else(SegmentState::default, |(_, segment)| {
            let is_complete = segment.get_file().is_some_and(|file| file.is_complete);
            SegmentState { cached_bytes: segment.get_file_bytes() as u64, is_complete }
        })
    }

    /// Returns how many bytes of hot rows a warm-up of `namespace` can add without displacing a row
    /// that this node has read.
    pub fn get_warmup_bytes(&self, namespace: NamespaceId) -> u64 {
        let is_standby =
            self.get_storage().is_some_and(|storage| storage.catalog.is_standby(namespace));
        self.get_usage().get_warmup_bytes(is_standby) as u64
    }

    /// Returns how many bytes of rows of [`UNUSED_HEAT`] the cache accepts.
    pub fn get_free_bytes(&self) -> u64 {
        self.get_usage().get_free_bytes() as u64
    }

    /// Returns whether any data of `namespace` may be cached, including by an earlier process, or
    /// may be inserted by a read that has already started.
    pub async fn has_namespace(&self, namespace: NamespaceId) -> bool {
        let Some(Storage { catalog, device, .. }) = self.get_storage() else { return false };
        catalog.list_directory(device).await.is_err() || catalog.has_namespace(namespace)
    }

    /// Returns the cached segments of `namespace` whose removal nobody has requested.
    pub fn list_admitted_segments(&self, namespace: NamespaceId) -> Vec<SegmentId> {
        let list = |storage: &Storage| storage.catalog.list_admitted_segments(namespace);
        self.get_storage().map(list).unwrap_or_default()
    }

    /// Declares that this node owns `namespace` in `epoch`, or with `None` that it is a standby.
    pub fn set_owned_epoch(&self, namespace: NamespaceId, epoch: Option<u64>) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.set_owned_epoch(namespace, epoch);
        }
    }

    /// Admits the segments of `ingest_id` like those of the owned epoch, until that epoch ends.
    pub fn admit_ingest(&self, namespace: NamespaceId, ingest_id: u64) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.admit_ingest(namespace, ingest_id);
        }
    }

    /// Gives a namespace that this node is about to own the space of an owned one.
    pub fn set_incoming(&self, namespace: NamespaceId, is_incoming: bool) {
        if let Some(storage) = self.get_storage() {
            storage.catalog.set_incoming(namespace, is_incoming);
        }
    }

    /// Declares that the published tree no longer names `ids`. Their files count as free space, serve
    /// lookups for another moment, and are then deleted in the background.
    pub fn retire_segments(&self, namespace: NamespaceId, ids: &[SegmentId]) {
        if let Some(Components { remover, .. }) = &self.0 {
            ids.iter().for_each(|id| remover.retire_segment(SegmentKey { namespace, id: *id }));
        }
    }

    /// Like [`Self::remove_segments`], without waiting. It leaves in `ids` the segments whose files are
    /// not durably deleted yet.
    pub fn start_removal(&self, namespace: NamespaceId, ids: &mut Vec<SegmentId>) {
        let Some(Storage { catalog, .. }) = self.get_storage().filter(|_| !ids.is_empty()) else {
            return ids.clear();
        };
        catalog.refuse_segments(&create_keys(namespace, ids));
        ids.retain(|id| catalog.may_have_file(SegmentKey { namespace, id: *id }));
        self.retire_segments(namespace, ids);
    }

    /// Deletes the files of `ids` durably, and refuses later inserts for them.
    /// After an error some bytes may remain, and the call must be repeated.
    pub async fn remove_segments(
        &self,
        namespace: NamespaceId,
        ids: &[SegmentId],
    ) -> io::Result<()> {
        let Some(storage) = self.get_storage() else { return Ok(()) };
        storage.catalog.remove_segments(&storage.device, &create_keys(namespace, ids)).await
    }

    /// Like [`Self::remove_segments`], for all segments that are neither in `live` nor of the owned
    /// epoch. Their inserts are refused until the next call, or until this node becomes the owner.
    pub async fn retain_segments(
        &self,
        namespace: NamespaceId,
        live: &BTreeSet<SegmentId>,
    ) -> io::Result<()> {
        let Some(storage) = self.get_storage() else { return Ok(()) };
        storage.catalog.retain_segments(&storage.device, namespace, live).await
    }

    pub fn get_statistics(&self) -> DiskStatistics {
        let Some(Components { storage, appender, write_buffer, .. }) = &self.0 else {
            return DiskStatistics::default();
        };
        DiskStatistics::collect(
            storage,
            appender.get_pending_bytes() + write_buffer.get_buffered_bytes(),
        )
    }
}

fn create_keys(namespace: NamespaceId, ids: &[SegmentId]) -> Vec<SegmentKey> {
    ids.iter().map(|id| SegmentKey { namespace, id: *id }).collect()
}
