//! The disk as the cache uses it: with timeouts, a circuit breaker, a space budget and counters.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::time::{Instant, timeout};

use super::admission::Admission;
use crate::directory::CacheDirectory;
use crate::disk::{Disk, DiskFile, PageBuffer};

/// Leaves most of a read's deadline for the object store.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
/// A lookup in a queue that moves waits for this many timeouts, and then counts as overload.
const QUEUED_TIMEOUT_COUNT: usize = 3;
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the disk is bypassed after a timeout during which no transfer completed.
const BYPASS_DURATION: Duration = Duration::from_secs(3);
/// While the disk is bypassed, one lookup in this interval tests whether it has recovered.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
/// With this many lookups in flight, a maintenance transfer first pauses for `MAINTENANCE_PAUSE`.
const BUSY_LOOKUP_COUNT: usize = 32;
const MAINTENANCE_PAUSE: Duration = Duration::from_millis(1);
const MAX_TURN_WAIT: Duration = Duration::from_millis(50);
/// How long the capacity stays lowered after the file system ran out of space.
const FULL_DISK_DURATION: Duration = Duration::from_secs(600);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Count(AtomicU64);

impl Count {
    #[inline]
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(super) struct Counts {
    pub hits: Count,
    pub absences: Count,
    pub misses: Count,
    pub overloads: Count,
    pub metadata_hits: Count,
    pub metadata_misses: Count,
    pub reads: Count,
    pub read_bytes: Count,
    pub written_bytes: Count,
    pub rewrites: Count,
    pub evicted_bytes: Count,
    pub dropped_inserts: Count,
    pub checksum_failures: Count,
    pub errors: Count,
}

#[derive(Default)]
struct Health {
    bypass_end: Option<Instant>,
    last_probe: Option<Instant>,
    last_warning: Option<Instant>,
    /// The time of the last `StorageFull` error, and the capacity to use after it.
    lowered_capacity: Option<(Instant, usize)>,
}

pub(super) enum LookupError {
    /// The disk failed or does not respond.
    Failed,
    /// The disk works, but its queue is too long.
    Overloaded,
}

pub(super) struct Device {
    pub directory: Arc<CacheDirectory>,
    pub counts: Counts,
    pub admission: Admission,
    /// The bytes of all files, and of those about to be written.
    space: MemoryPool,
    is_bypassed: AtomicBool,
    health: Mutex<Health>,
    /// Held by the one maintenance transfer that runs beside lookups.
    maintenance_turn: tokio::sync::Mutex<()>,
}

impl Device {
    pub fn new(directory: Arc<CacheDirectory>, capacity_bytes: usize) -> Self {
        Self {
            directory,
            counts: Counts::default(),
            admission: Admission::default(),
            space: MemoryPool::new(capacity_bytes),
            is_bypassed: false.into(),
            health: Mutex::default(),
            maintenance_turn: tokio::sync::Mutex::default(),
        }
    }

    pub fn get_disk(&self) -> &dyn Disk {
        self.directory.get_disk()
    }

    pub fn get_capacity_bytes(&self) -> usize {
        match self.health.lock().lowered_capacity {
            Some((time, capacity_bytes)) if time.elapsed() < FULL_DISK_DURATION => capacity_bytes,
            _ => self.space.get_limit_bytes(),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.space.get_used_bytes()
    }

    pub fn reserve_space(&self, byte_count: usize) -> Reservation {
        self.space.force_reserve(byte_count)
    }

    /// Runs all disk operations of one lookup, under one timeout. The caller pins `lookup`, which
    /// would otherwise be stored twice.
    pub async fn run_lookup<T>(
        &self,
        mut lookup: Pin<&mut impl Future<Output = io::Result<T>>>,
    ) -> Result<T, LookupError> {
        let is_probe = self.is_bypassed();
        if is_probe {
            let mut health = self.health.lock();
            if health.last_probe.is_some_and(|time| time.elapsed() < PROBE_INTERVAL) {
                return Err(LookupError::Failed);
            }
            health.last_probe = Some(Instant::now());
        }
        for _ in 0..QUEUED_TIMEOUT_COUNT {
            let progress = self.get_progress();
            let duration = if is_probe { PROBE_TIMEOUT } else { LOOKUP_TIMEOUT };
            let error = match timeout(duration, &mut lookup).await {
                Ok(Ok(answer)) => {
                    if is_probe && self.get_progress() != progress {
                        self.is_bypassed.store(false, Relaxed);
                    }
                    return Ok(answer);
                }
                Ok(Err(error)) => error,
                Err(_) if self.get_progress() != progress && self.admission.is_queueing() => {
                    continue;
                }
                Err(_) => self.handle_timeout(progress),
            };
            self.record_error(&error);
            return Err(LookupError::Failed);
        }
        Err(LookupError::Overloaded)
    }

    /// Runs one disk operation that no client waits for. While lookups are in flight, such
    /// operations run one at a time, because a lookup queues behind every transfer in the device.
    pub async fn run<T>(&self, operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let _turn = match self.admission.get_lookup_count() {
            0 => None,
            // A slow operation, such as a sync, must not hold up all the others.
            _ => timeout(MAX_TURN_WAIT, self.maintenance_turn.lock()).await.ok(),
        };
        if self.is_bypassed() {
            return Err(io::Error::new(ErrorKind::TimedOut, "the cache disk is not responding"));
        }
        if self.admission.get_lookup_count() >= BUSY_LOOKUP_COUNT {
            tokio::time::sleep(MAINTENANCE_PAUSE).await;
        }
        let progress = self.get_progress();
        let result = timeout(MAINTENANCE_TIMEOUT, operation).await;
        result
            .unwrap_or_else(|_| Err(self.handle_timeout(progress)))
            .inspect_err(|error| self.record_error(error))
    }

    /// Returns a number that changes whenever a transfer completes.
    fn get_progress(&self) -> u64 {
        self.counts.reads.get() + self.counts.written_bytes.get()
    }

    fn is_bypassed(&self) -> bool {
        if !self.is_bypassed.load(Relaxed) {
            return false;
        }
        let health = self.health.lock();
        let is_bypassed = health.bypass_end.is_some_and(|end| Instant::now() < end);
        self.is_bypassed.fetch_and(is_bypassed, Relaxed) && is_bypassed
    }

    fn handle_timeout(&self, start_progress: u64) -> io::Error {
        if self.get_progress() == start_progress {
            record_probe("cache.disk_bypassed");
            let mut health = self.health.lock();
            health.bypass_end = Some(Instant::now() + BYPASS_DURATION);
            health.last_probe = Some(Instant::now());
            self.is_bypassed.store(true, Relaxed);
        }
        ErrorKind::TimedOut.into()
    }

    fn record_error(&self, error: &io::Error) {
        self.counts.errors.add(1);
        let mut health = self.health.lock();
        let is_due =
            |time: Option<Instant>| time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL);
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
            && is_due(health.lowered_capacity.map(|(time, _)| time))
        {
            // Without free space for new rows, the cached set could never change again.
            record_probe("cache.disk_full");
            let used_bytes = self.get_used_bytes().min(self.space.get_limit_bytes());
            health.lowered_capacity = Some((Instant::now(), used_bytes / 8 * 7));
        }
        if is_due(health.last_warning) {
            health.last_warning = Some(Instant::now());
            tracing::warn!(%error, "a cache disk operation failed; reads use the object store");
        }
    }

    pub fn record_damage(&self) {
        record_probe("cache.checksum_failure");
        self.counts.checksum_failures.add(1);
    }

    /// Reads without a timeout, inside [`Self::run`] or [`Self::run_lookup`].
    pub async fn read_pages(
        &self,
        file: &dyn DiskFile,
        first_page: u64,
        page_count: usize,
    ) -> io::Result<PageBuffer> {
        let pages = file.read_pages(first_page, page_count).await?;
        self.counts.reads.add(1);
        self.counts.read_bytes.add(pages.len());
        Ok(pages)
    }

    pub async fn write_pages(
        &self,
        file: &dyn DiskFile,
        first_page: u64,
        pages: PageBuffer,
    ) -> io::Result<()> {
        let byte_count = pages.len();
        self.run(file.write_pages(first_page, pages)).await?;
        self.counts.written_bytes.add(byte_count);
        Ok(())
    }
}
