//! The cache's files as a whole: opening them after a restart, replacing them, and saving their levels.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, MemoryPool, yield_if_due};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::catalog::Catalog;
use super::device::{Device, ReadClass};
use super::file::{CacheFile, split_into_chunks};
use super::pages::Pages;
use super::rewrite::{Changes, write_file};
use super::segment::{FILE_SUFFIX, Segment, TEMPORARY_SUFFIX, WriteGuard};
use super::usage::{DiskUsage, Totals};
use crate::directory::CacheDirectory;
use crate::disk::PAGE_BYTES;
use crate::ram::RowCache;

/// How long a write waits for the deletion of files, and how often it checks.
pub(super) const DELETION_TIMEOUT: Duration = Duration::from_secs(5);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Leaves the disk to the first lookups after a restart. It is also the delay before a retry.
const OPEN_DELAY: Duration = Duration::from_secs(1);
const CONCURRENT_FILE_COUNT: usize = 16;
const BATCH_FILE_COUNT: usize = 1024;
const SAVE_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Storage {
    pub env: Env,
    pub device: Device,
    pub catalog: Catalog,
    pub totals: Arc<Totals>,
    pub row_cache: Option<Arc<RowCache>>,
    /// The write buffer of compactions. It also holds a copy that has no space on the disk.
    pub compaction_memory: MemoryPool,
    all_files_open: OnceCell<()>,
}

impl Storage {
    pub fn new(
        env: Env,
        directory: Arc<CacheDirectory>,
        capacity_bytes: usize,
        origin: u64,
        row_cache: Option<Arc<RowCache>>,
        write_buffer_bytes: usize,
    ) -> Self {
        let totals = Arc::<Totals>::default();
        Self {
            catalog: Catalog::new(origin, totals.clone()),
            device: Device::new(env.clone(), directory, capacity_bytes, totals.clone()),
            env,
            totals,
            row_cache,
            compaction_memory: MemoryPool::new(write_buffer_bytes / 2),
            all_files_open: OnceCell::new(),
        }
    }

    pub fn get_usage(&self) -> DiskUsage {
        let has_standby_share = self.device.read_observer.has_standby_share();
        DiskUsage { has_standby_share, ..self.totals.get_usage(self.device.get_capacity_bytes()) }
    }

    pub async fn list_directory(&self) -> io::Result<()> {
        self.catalog.list_directory(&self.device).await
    }

    /// Opens the files of earlier processes, and then saves changed levels periodically.
    pub async fn run(self: Arc<Self>) {
        while !self.are_all_files_open() {
            sleep(OPEN_DELAY).await;
            // The device has counted and logged any error.
            let _ = self.open_all_files().await;
        }
        loop {
            let ram_bytes =
                self.row_cache.as_ref().map_or(0, |cache| cache.get_statistics().used_bytes);
            self.device.read_observer.ram_bytes.store(ram_bytes, Relaxed);
            sleep(SAVE_INTERVAL).await;
            for key in self.totals.take_unsaved_segments() {
                if let Some(segment) = self.catalog.find_segment(key)
                    && self.save_levels(segment).await.is_err()
                {
                    self.totals.record_unsaved_levels(key);
                }
                yield_if_due(0).await;
            }
        }
    }

    pub fn are_all_files_open(&self) -> bool {
        self.all_files_open.initialized()
    }

    /// Completes the totals by level, which eviction needs. It visits the files once per process.
    pub async fn open_all_files(&self) -> io::Result<()> {
        let open = || async {
            self.list_directory().await?;
            self.visit_segments(|segment| self.open_file(segment)).await
        };
        self.all_files_open.get_or_try_init(open).await.copied()
    }

    pub async fn save_all_levels(&self) -> io::Result<()> {
        self.visit_segments(|segment| async {
            let has_changes =
                segment.get_file().is_some_and(|file| file.levels.has_unsaved_levels());
            if has_changes && segment.is_written() {
                self.save_levels(segment).await
            } else {
                Ok(())
            }
        })
        .await
    }

    async fn visit_segments<F: Future<Output = io::Result<()>>>(
        &self,
        visit: impl Fn(Arc<Segment>) -> F,
    ) -> io::Result<()> {
        let mut last_key = None;
        loop {
            let segments = self.catalog.list_segments_after(last_key, BATCH_FILE_COUNT, None);
            let Some(last) = segments.last() else { return Ok(()) };
            last_key = Some(last.key);
            let visits: Vec<F> = segments.into_iter().map(&visit).collect();
            stream::iter(visits)
                .buffer_unordered(CONCURRENT_FILE_COUNT)
                .try_collect::<()>()
                .await?;
            yield_if_due(BATCH_FILE_COUNT * size_of::<Segment>()).await;
        }
    }

    /// Deletes a file that is damaged or fails twice.
    async fn open_file(&self, segment: Arc<Segment>) -> io::Result<()> {
        let device = &self.device;
        let load = || async {
            let file = segment.load_file(device, ReadClass::Maintenance).await?;
            let Some(file) = file else { return Ok(segment.get_evictable_bytes() == 0) };
            file.load_log(device, ReadClass::Maintenance).await?;
            segment.update_charge();
            io::Result::Ok(true)
        };
        if load().await.unwrap_or(false) {
            return Ok(());
        }
        let Some(guard) = segment.lock_for_write().await else { return Ok(()) };
        match load().await {
            Ok(true) => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Err(error),
            _ => segment.delete_file(&guard, device).await,
        }
    }

    async fn save_levels(&self, segment: Arc<Segment>) -> io::Result<()> {
        if !segment.is_written() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let Some(_guard) = segment.lock_for_write().await else { return Ok(()) };
        let Some(file) = segment.get_file() else { return Ok(()) };
        file.save_levels(&self.device).await
    }

    /// Returns whether the writes in progress need space that deleted files still take.
    pub fn needs_unfreed_blocks(&self) -> bool {
        let unfreed_bytes = self.device.get_disk().get_unfreed_bytes() as usize;
        let get_needed_bytes =
            || self.get_usage().get_used_bytes() + self.totals.rewrite_space.get_copy_bytes();
        unfreed_bytes > 0 && get_needed_bytes() + unfreed_bytes > self.device.get_limit_bytes()
    }

    /// Replaces the segment's file atomically. On an error, the old file stays, unless it had to make room.
    pub async fn rewrite_file(
        &self,
        segment: &Segment,
        guard: &WriteGuard<'_>,
        changes: Changes<'_>,
    ) -> io::Result<()> {
        let old_file = segment.load_file(&self.device, ReadClass::Maintenance).await?;
        let old_bytes = old_file.as_ref().map_or(0, |file| file.get_file_bytes());
        let limit_bytes = self.device.get_limit_bytes();
        let _copy = self.totals.rewrite_space.reserve_copy(old_bytes, limit_bytes).await;
        // In a cache of few files, the rewrite space is smaller than a file.
        let excess_bytes =
            old_bytes.saturating_sub(self.totals.rewrite_space.get_byte_count(limit_bytes));
        let excess_space = self.totals.reserve_space(excess_bytes);
        let usage = self.get_usage();
        let has_space = excess_bytes == 0 || usage.get_used_bytes() <= usage.capacity_bytes;
        let write = |pages| async move {
            write_file(self, pages, segment.get_identity(), old_file.as_deref(), changes)
                .await
                .map(Arc::new)
        };
        if !has_space {
            drop(excess_space);
            return Box::pin(self.replace_through_memory(segment, guard, old_bytes, write)).await;
        }
        self.wait_for_free_blocks().await?;
        let _levels_guard = segment.lock_levels().await;
        Box::pin(self.create_file(segment, guard, write)).await
    }

    async fn wait_for_free_blocks(&self) -> io::Result<()> {
        let deadline = Instant::now() + DELETION_TIMEOUT;
        while self.needs_unfreed_blocks() {
            wait_for_deletions(deadline).await?;
        }
        Ok(())
    }

    /// Lets `write` build the new version in RAM, and deletes the old file of `old_bytes` before it stores
    /// that. Lookups use the version in RAM meanwhile.
    async fn replace_through_memory<F: Future<Output = io::Result<Arc<CacheFile>>>>(
        &self,
        segment: &Segment,
        guard: &WriteGuard<'_>,
        old_bytes: usize,
        write: impl FnOnce(Pages) -> F,
    ) -> io::Result<()> {
        if old_bytes > self.compaction_memory.get_limit_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        record_probe("cache.file_replaced_through_memory");
        let _memory = self.compaction_memory.force_reserve(old_bytes);
        let levels_guard = segment.lock_levels().await;
        let file = write(Pages::Memory(Arc::default())).await?;
        let old_space = self.totals.reserve_space(old_bytes.saturating_sub(file.get_file_bytes()));
        segment.install_file(guard, file.clone());
        let _closer = MemoryFileCloser { segment, guard, old_bytes };
        drop(levels_guard);
        let name = segment.get_file_name(FILE_SUFFIX);
        self.device.run(self.device.get_disk().remove_file(&name)).await?;
        drop(old_space);
        self.wait_for_free_blocks().await?;
        self.write_buffered_file(segment, guard, file).await
    }

    /// Copies `file`, whose pages are in RAM, to the disk.
    pub async fn write_buffered_file(
        &self,
        segment: &Segment,
        guard: &WriteGuard<'_>,
        file: Arc<CacheFile>,
    ) -> io::Result<()> {
        let write = |pages: Pages| async move {
            for chunk in split_into_chunks(0..file.get_file_bytes() / PAGE_BYTES) {
                let (device, first_page) = (&self.device, chunk.start as u64);
                let read =
                    file.get_pages().read(device, first_page, chunk.len(), ReadClass::Maintenance);
                pages.write(device, first_page, read.await?).await?;
            }
            Ok(file)
        };
        self.create_file(segment, guard, write).await
    }

    /// Lets `write` fill a temporary file, and makes the result the segment's file.
    async fn create_file<F: Future<Output = io::Result<Arc<CacheFile>>>>(
        &self,
        segment: &Segment,
        guard: &WriteGuard<'_>,
        write: impl FnOnce(Pages) -> F,
    ) -> io::Result<()> {
        let (device, disk) = (&self.device, self.device.get_disk());
        let temporary_name = segment.get_file_name(TEMPORARY_SUFFIX);
        let create = async {
            let file =
                write(Pages::Disk(device.run(disk.create_file(&temporary_name)).await?)).await?;
            let name = segment.get_file_name(FILE_SUFFIX);
            device.run(disk.rename_file(&temporary_name, &name)).await?;
            match device.run(disk.open_file(&name)).await {
                Ok(handle) => {
                    file.set_pages(Pages::Disk(handle));
                    segment.install_file(guard, file);
                }
                Err(_) => segment.close_file(guard, file.get_file_bytes()),
            }
            device.counts.rewrites_total.inc();
            Ok(())
        };
        let result = create.await;
        if result.is_err() {
            // If this fails too, the next rewrite, removal or restart deletes the file.
            let _ = device.run(disk.remove_file(&temporary_name)).await;
        }
        result
    }
}

/// Frees a version in RAM that an error or a cancellation has kept from the disk.
struct MemoryFileCloser<'a> {
    segment: &'a Segment,
    guard: &'a WriteGuard<'a>,
    /// The size of the file that the disk may still have.
    old_bytes: usize,
}

impl Drop for MemoryFileCloser<'_> {
    fn drop(&mut self) {
        if self.segment.get_file().is_some_and(|file| matches!(file.get_pages(), Pages::Memory(_)))
        {
            self.segment.close_file(self.guard, self.old_bytes);
        }
    }
}

/// Sleeps until the next check of the free space, or fails after `deadline`.
pub(super) async fn wait_for_deletions(deadline: Instant) -> io::Result<()> {
    if Instant::now() >= deadline {
        return Err(io::ErrorKind::TimedOut.into());
    }
    sleep(DELETION_POLL_INTERVAL).await;
    Ok(())
}
