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
mod inserts;
mod item;
mod level;
mod lifecycle;
mod log;
mod lookups;
mod marks;
mod page_index;
mod pages;
mod policy;
mod read_dispatcher;
mod read_observer;
mod read_queue;
mod remover;
mod reuse_sampler;
mod rewrite;
mod rewrite_space;
mod row_heats;
mod row_read;
mod segment;
mod selection;
mod standby_writer;
mod statistics;
mod storage;
#[cfg(test)]
mod tests;
mod usage;
mod victims;
mod write_buffer;

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{NamespaceId, SegmentId};
use tierkv_runtime::{Env, Task, TaskClass};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::appender::Appender;
use self::device::Device;
use self::eviction::Evictor;
pub use self::heat::SegmentHeat;
pub use self::inserts::SegmentFill;
pub use self::level::{
    AccessKind, COLD_HEAT, DEAD_HEAT, MAX_HEAT, READ_HEAT, UNREAD_HEAT, UNUSED_HEAT,
};
pub use self::read_observer::{FirstReadListener, ReadOrigin};
pub use self::read_queue::SLOW_READ_DURATION;
use self::remover::Remover;
pub use self::row_read::{RowLookup, RowRead, SegmentHandle};
pub(crate) use self::segment::FILE_SUFFIX;
use self::segment::{Segment, SegmentKey};
use self::standby_writer::StandbyWriter;
pub use self::statistics::DiskStatistics;
use self::storage::Storage;
pub use self::usage::{DiskUsage, SpaceUsage};
pub use self::write_buffer::FillSource;
use self::write_buffer::WriteBuffer;
use crate::directory::CacheDirectory;
use crate::ram::RowCache;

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
    standby_writer: Arc<StandbyWriter>,
    write_buffer: Arc<WriteBuffer>,
    remover: Arc<Remover>,
    _tasks: [Task<()>; 6],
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
            config.write_buffer_bytes,
        ));
        let evictor = Arc::new(Evictor::new(storage.clone()));
        let appender = Arc::new(Appender::new(storage.clone(), evictor.clone()));
        let standby_writer = Arc::new(StandbyWriter::new(storage.clone(), appender.clone()));
        let write_buffer = Arc::new(WriteBuffer::new(storage.clone(), evictor.clone()));
        let remover = Arc::new(Remover::new(storage.clone()));
        let _tasks = [
            env.spawn(TaskClass::Background, storage.clone().run()),
            env.spawn(TaskClass::Background, evictor.clone().run()),
            env.spawn(TaskClass::Background, appender.clone().run()),
            env.spawn(TaskClass::Background, standby_writer.clone().run()),
            env.spawn(TaskClass::Background, write_buffer.clone().run()),
            env.spawn(TaskClass::Background, remover.clone().run()),
        ];
        Arc::new(Self(Some(Components {
            storage,
            evictor,
            appender,
            standby_writer,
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
        self.get_storage().is_some_and(|storage| storage.device.is_bypassed())
    }

    /// Returns the average latency of recent lookups, each counted as at most 50 ms.
    pub fn get_read_latency(&self) -> Duration {
        self.get_storage().map_or(Duration::ZERO, |storage| storage.device.get_read_latency())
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

    pub fn get_statistics(&self) -> DiskStatistics {
        let Some(Components { storage, appender, standby_writer, write_buffer, .. }) = &self.0
        else {
            return DiskStatistics::default();
        };
        DiskStatistics::collect(
            storage,
            appender.get_pending_bytes()
                + standby_writer.get_pending_bytes()
                + write_buffer.get_buffered_bytes(),
        )
    }
}
