//! The disk as the cache uses it: with timeouts, priority for lookups, a capacity and counters.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::RecordRef;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::admission::Admission;
use super::health::ReadCounts;
use super::read_observer::{ReadObserver, ReadOrigin};
use super::read_queue::{QueueKind, ReadQueue};
use super::segment::SegmentKey;
use super::statistics::Counts;
use super::usage::Totals;
use crate::directory::CacheDirectory;
use crate::disk::{Disk, DiskFile, PAGE_BYTES, PageBuffer};

/// The size of sequential reads and writes: short enough not to delay lookups behind them.
pub(super) const CHUNK_PAGE_COUNT: usize = 64;
pub(super) const CHUNK_BYTES: usize = CHUNK_PAGE_COUNT * PAGE_BYTES;
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(10);
/// With this many lookups in flight, the transfer of a chunk first pauses for `MAINTENANCE_PAUSE`.
const BUSY_LOOKUP_COUNT: usize = 96;
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(1);
const MAX_TURN_WAIT: Duration = Duration::from_millis(50);
/// How long the capacity stays lowered after the file system ran out of space.
const FULL_DISK_DURATION: Duration = Duration::from_secs(600);
/// How long nothing waits for a disk that was found to write slowly.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Who waits for a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadClass {
    /// A client.
    Lookup,
    /// A flush or a compaction, which continues without the result if the disk is slow.
    Background,
    /// Only the cache's own tasks.
    Maintenance,
}

#[derive(Default)]
struct Faults {
    last_warning: Option<Instant>,
    /// The time of the last `StorageFull` error, and the capacity to use after it.
    lowered_capacity: Option<(Instant, usize)>,
    last_slow_write: Option<Instant>,
}

pub(super) struct Device {
    pub directory: Arc<CacheDirectory>,
    pub counts: Arc<Counts>,
    pub admission: Admission,
    pub read_observer: ReadObserver,
    /// One for each device.
    read_queues: Box<[Arc<ReadQueue>]>,
    capacity_bytes: AtomicUsize,
    totals: Arc<Totals>,
    faults: Mutex<Faults>,
    /// One permit for each device. A maintenance transfer that runs beside lookups holds one.
    maintenance_turns: Semaphore,
}

impl Device {
    pub fn new(
        env: Env,
        directory: Arc<CacheDirectory>,
        capacity_bytes: usize,
        totals: Arc<Totals>,
    ) -> Self {
        let counts = Arc::<Counts>::default();
        let device_count = directory.get_disk().get_device_count();
        Self {
            directory,
            read_queues: (0..device_count)
                .map(|_| ReadQueue::new(env.clone(), counts.clone()))
                .collect(),
            counts,
            read_observer: ReadObserver::default(),
            admission: Admission::default(),
            capacity_bytes: capacity_bytes.into(),
            totals,
            faults: Mutex::default(),
            maintenance_turns: Semaphore::new(device_count),
        }
    }

    pub fn get_disk(&self) -> &dyn Disk {
        self.directory.get_disk()
    }

    #[inline]
    pub fn get_read_queue(&self, device_index: usize) -> &Arc<ReadQueue> {
        &self.read_queues[device_index]
    }

    /// Returns whether any device is bypassed. The others still serve lookups, but nothing is written.
    pub fn is_bypassed(&self) -> bool {
        self.read_queues.iter().any(|queue| queue.is_bypassed())
    }

    pub fn may_recover_soon(&self) -> bool {
        self.read_queues.iter().all(|queue| queue.may_recover_soon())
    }

    pub fn is_recovering(&self) -> bool {
        self.read_queues.iter().any(|queue| queue.is_recovering())
    }

    /// Records that a file opens slowly. Among several devices, only their reads show which one is slow.
    pub fn record_load_delay(&self) {
        if let [queue] = &self.read_queues[..] {
            queue.record_delay();
        }
    }

    pub fn get_read_counts(&self) -> ReadCounts {
        let counts = self.read_queues.iter().map(|queue| queue.get_read_counts());
        counts.fold(ReadCounts::default(), |total, counts| ReadCounts {
            timely_count: total.timely_count + counts.timely_count,
            slow_count: total.slow_count + counts.slow_count,
        })
    }

    /// Returns the average latency of the slowest device.
    pub fn get_read_latency(&self) -> Duration {
        self.read_queues.iter().map(|queue| queue.get_average_latency()).max().unwrap_or_default()
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
        self.faults.lock().lowered_capacity = None;
    }

    /// Returns the space for files, without that for the copies which rewrites make.
    pub fn get_capacity_bytes(&self) -> usize {
        let limit_bytes = self.get_limit_bytes();
        limit_bytes - self.totals.rewrite_space.get_byte_count(limit_bytes)
    }

    /// Returns the space for all files, temporary ones included.
    pub fn get_limit_bytes(&self) -> usize {
        match self.faults.lock().lowered_capacity {
            Some((time, capacity_bytes)) if time.elapsed() < FULL_DISK_DURATION => capacity_bytes,
            _ => self.capacity_bytes.load(Ordering::Relaxed),
        }
    }

    /// Returns whether reads bypass the disk, or its writes were slow lately.
    pub fn is_slow(&self) -> bool {
        let last_slow_write = self.faults.lock().last_slow_write;
        last_slow_write.is_some_and(|time| time.elapsed() < SLOW_WRITE_DURATION)
            || self.is_bypassed()
    }

    pub fn record_slow_writes(&self) {
        record_probe("cache.slow_writes");
        let previous_time = self.faults.lock().last_slow_write.replace(Instant::now());
        if previous_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) {
            tracing::warn!("the cache disk writes too slowly; some new rows are not cached");
        }
    }

    /// Runs one disk operation that no client waits for.
    pub async fn run<T>(&self, operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        if self.is_bypassed() {
            return Err(io::Error::new(ErrorKind::TimedOut, "the cache disk is not responding"));
        }
        let result = timeout(MAINTENANCE_TIMEOUT, operation).await.unwrap_or_else(|elapsed| {
            self.record_slow_writes();
            Err(elapsed.into())
        });
        self.counts.maintenance_operations_total.inc();
        result.inspect_err(|error| self.record_error(error))
    }

    /// While lookups are in flight, transfers run one at a time, because a lookup queues behind every
    /// transfer in the device.
    async fn run_transfer<T>(
        &self,
        byte_count: usize,
        transfer: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        if byte_count < CHUNK_BYTES / 4 || self.admission.get_lookup_count() == 0 {
            return self.run(transfer).await;
        }
        // A slow transfer must not hold up all the others.
        let _turn = timeout(MAX_TURN_WAIT, self.maintenance_turns.acquire()).await;
        if self.admission.get_lookup_count() >= BUSY_LOOKUP_COUNT {
            tokio::time::sleep(MAINTENANCE_PAUSE).await;
        }
        self.run(transfer).await
    }

    fn record_error(&self, error: &io::Error) {
        self.counts.errors_total.inc();
        let mut faults = self.faults.lock();
        let is_due =
            |time: Option<Instant>| time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL);
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            && is_due(faults.lowered_capacity.map(|(time, _)| time))
        {
            // Without free space for new rows, the cached set could never change again.
            record_probe("cache.disk_full");
            let used_bytes = self
                .totals
                .get_usage(0)
                .get_used_bytes()
                .min(self.capacity_bytes.load(Ordering::Relaxed));
            faults.lowered_capacity = Some((Instant::now(), used_bytes / 8 * 7));
        }
        if is_due(faults.last_warning) {
            faults.last_warning = Some(Instant::now());
            tracing::warn!(%error, "a cache disk operation failed; reads use the object store");
        }
    }

    #[inline]
    pub fn record_client_read(&self, key: SegmentKey, record: RecordRef<'_>, origin: ReadOrigin) {
        let capacity_bytes = self.capacity_bytes.load(Ordering::Relaxed);
        self.read_observer.record_read(key, record, origin, capacity_bytes);
    }

    pub fn record_damage(&self) {
        record_probe("cache.checksum_failure");
        self.counts.checksum_failures_total.inc();
    }

    #[inline]
    pub async fn read_pages(
        &self,
        file: Arc<dyn DiskFile>,
        first_page: u64,
        page_count: usize,
        class: ReadClass,
    ) -> io::Result<PageBuffer> {
        let result = if class == ReadClass::Maintenance {
            let read = async { file.read_pages(first_page, page_count).await };
            Ok(Box::pin(self.run_transfer(page_count * PAGE_BYTES, read)).await?)
        } else {
            let kind =
                if class == ReadClass::Lookup { QueueKind::Lookup } else { QueueKind::Background };
            self.get_read_queue(file.get_device_index())
                .read_pages(file, first_page, page_count, kind)
                .await
        };
        self.record_read(result)
    }

    /// Counts and returns the `result` of a read.
    #[inline]
    pub fn record_read(&self, result: io::Result<PageBuffer>) -> io::Result<PageBuffer> {
        let pages = result.inspect_err(|error| {
            if !matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::ResourceBusy) {
                self.record_error(error);
            }
        })?;
        self.counts.reads_total.inc();
        self.counts.read_bytes_total.inc_by(pages.len() as u64);
        Ok(pages)
    }

    pub async fn write_pages(
        &self,
        file: &dyn DiskFile,
        first_page: u64,
        pages: PageBuffer,
    ) -> io::Result<()> {
        let byte_count = pages.len();
        self.run_transfer(byte_count, file.write_pages(first_page, pages)).await?;
        self.counts.written_bytes_total.inc_by(byte_count as u64);
        Ok(())
    }
}
