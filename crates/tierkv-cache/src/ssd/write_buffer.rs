//! Holds the files of new segments in RAM until the disk has written them.
//!
//! Lookups use such a file at once, so a flush or a compaction does not wait for the write. If the disk
//! falls behind, rows that were never read are skipped first. See `journal/slow-cache-disk.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::eviction::Evictor;
use super::level::{COLD_HEAT, LEVEL_COUNT};
use super::pages::Pages;
use super::rewrite::write_file;
use super::segment::{Segment, UnwrittenGuard};
use super::selection::Selection;
use super::storage::Storage;

/// Unread rows wait for the buffer, in total, only as long as a disk of this speed would need.
const FAST_BYTES_PER_SECOND: f64 = 200e6;
const FAST_FILE_DURATION: Duration = Duration::from_millis(2);
const MAX_CREDIT: Duration = Duration::from_millis(400);
/// Bounds any wait. A compaction waits this long for a working disk, so that it loses no row that was read.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// With fewer operations in `PROGRESS_INTERVAL`, writes are slow. In chunks, that is 33 MB/s.
const MIN_OPERATION_COUNT: u64 = 32;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// If the disk was busy for less of that interval, the cause is a lack of CPU time.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(200);
/// How long unread rows then do not wait.
const CPU_SHORTAGE_DURATION: Duration = Duration::from_secs(1);
const CONCURRENT_WRITE_COUNT: usize = 8;
/// Concurrent writes reserve at most this fraction of the capacity, beyond their first file.
const BATCH_DIVISOR: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// What wrote a segment. Each has its own buffer, so that a flush never queues behind compactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillSource {
    Flush,
    Compaction,
}

struct BufferedFile {
    guard: UnwrittenGuard,
    source: FillSource,
    memory: Reservation,
}

/// The time that unread rows may still wait. Concurrent waits count once, and only while the disk
/// writes: a wait for the CPU is needed to fill the cache at all.
struct WaitCredit {
    remaining: Duration,
    /// A value of [`crate::Disk::get_write_duration`].
    charged_until: Duration,
}

impl WaitCredit {
    /// Charges a wait during which the disk's write duration went from `start` to `end`. Returns what remains.
    fn charge_wait(&mut self, start: Duration, end: Duration) -> Duration {
        let duration = end.saturating_sub(start.max(self.charged_until));
        self.charged_until = self.charged_until.max(end);
        self.remaining = self.remaining.saturating_sub(duration);
        self.remaining
    }

    fn record_write(&mut self, byte_count: usize) {
        let duration =
            FAST_FILE_DURATION + Duration::from_secs_f64(byte_count as f64 / FAST_BYTES_PER_SECOND);
        self.remaining = MAX_CREDIT.min(self.remaining + duration);
    }
}

pub(super) struct WriteBuffer {
    storage: Arc<Storage>,
    evictor: Arc<Evictor>,
    /// By [`FillSource`]. An empty pool accepts a file of any size.
    memory: [MemoryPool; 2],
    credits: [Mutex<WaitCredit>; 2],
    cpu_shortage_end: Mutex<Option<Instant>>,
    queues: Mutex<[VecDeque<BufferedFile>; 2]>,
    file_added: Notify,
    file_written: Notify,
    write_lock: tokio::sync::Mutex<()>,
}

impl WriteBuffer {
    pub fn new(storage: Arc<Storage>, evictor: Arc<Evictor>) -> Self {
        let compaction_memory = storage.compaction_memory.clone();
        let memory = [MemoryPool::new(compaction_memory.get_limit_bytes()), compaction_memory];
        let (cpu_shortage_end, queues, file_added, file_written, write_lock) = Default::default();
        let credits = [(); 2]
            .map(|()| WaitCredit { remaining: MAX_CREDIT, charged_until: Duration::ZERO }.into());
        Self {
            storage,
            evictor,
            memory,
            credits,
            cpu_shortage_end,
            queues,
            file_added,
            file_written,
            write_lock,
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.memory.iter().map(MemoryPool::get_used_bytes).sum()
    }

    /// Builds the segment's file from `selection` and its pending metadata. Returns false if it
    /// skipped rows that were read, because the disk is behind.
    pub async fn add_file(
        &self,
        guard: UnwrittenGuard,
        mut selection: Selection<'_>,
        source: FillSource,
    ) -> bool {
        let (storage, segment, pool) =
            (&self.storage, guard.get_segment(), &self.memory[source as usize]);
        let limit_bytes = pool.get_limit_bytes();
        let (disk, credit) = (storage.device.get_disk(), &self.credits[source as usize]);
        let initial_duration = disk.get_write_duration();
        let charge_wait = |start: Instant| {
            if Some(Instant::now()) < *self.cpu_shortage_end.lock() {
                return Duration::ZERO;
            }
            let remaining = credit.lock().charge_wait(initial_duration, disk.get_write_duration());
            remaining.min(MAX_WAIT.saturating_sub(start.elapsed()))
        };
        selection.limit_to_space(storage, segment.key.namespace, self.get_buffered_bytes());
        let max_bytes =
            limit_bytes.saturating_sub(selection.estimate_file_bytes().max(limit_bytes / 2));
        let skipped_level_count = if self.wait_for_memory(pool, max_bytes, charge_wait).await {
            0
        } else {
            let read_row_bytes: usize = selection.admitted_bytes[COLD_HEAT.into()..].iter().sum();
            let is_waiting = read_row_bytes > 0 && source == FillSource::Compaction;
            let duration = if is_waiting { MAX_WAIT } else { Duration::ZERO };
            match self
                .wait_for_memory(pool, limit_bytes.saturating_sub(read_row_bytes), |start| {
                    duration.saturating_sub(start.elapsed())
                })
                .await
            {
                true => COLD_HEAT.into(),
                false => LEVEL_COUNT,
            }
        };
        selection.limit_to_space(storage, segment.key.namespace, self.get_buffered_bytes());
        let skipped_levels = &mut selection.admitted_bytes[..skipped_level_count];
        let counts = &storage.device.counts;
        counts
            .skipped_read_bytes_total
            .inc_by(skipped_levels.iter().skip(COLD_HEAT.into()).sum::<usize>() as u64);
        counts
            .skipped_bytes_total
            .inc_by(skipped_levels.iter_mut().map(std::mem::take).sum::<usize>() as u64);
        if skipped_level_count == LEVEL_COUNT {
            return false;
        }

        let mut memory = pool.force_reserve(selection.estimate_file_bytes());
        let mut changes = selection.into_changes(storage.row_cache.as_deref(), true).await;
        let metadata_keys;
        (metadata_keys, changes.new_metadata) = segment.list_pending_metadata();
        let pages = Pages::Memory(Arc::default());
        let Ok(file) = write_file(storage, pages, segment.get_identity(), None, changes).await
        else {
            return false;
        };
        memory.force_grow(file.get_file_bytes().saturating_sub(memory.get_byte_count()));
        guard.install_file(file.into());
        segment.remove_pending(metadata_keys);
        self.queues.lock()[source as usize].push_back(BufferedFile { guard, source, memory });
        self.file_added.notify_one();
        true
    }

    /// Waits until `pool` holds at most `max_bytes`, unless the disk is slow. `get_timeout` returns the
    /// time that remains of a wait with the given start.
    async fn wait_for_memory(
        &self,
        pool: &MemoryPool,
        max_bytes: usize,
        get_timeout: impl Fn(Instant) -> Duration,
    ) -> bool {
        let (device, start) = (&self.storage.device, Instant::now());
        loop {
            let file_written = self.file_written.notified();
            let timeout = get_timeout(start);
            if pool.get_used_bytes() <= max_bytes {
                return true;
            }
            if device.is_slow() || timeout.is_zero() {
                return false;
            }
            let _ = timeout_at(Instant::now() + timeout.min(RETRY_DELAY), file_written).await;
        }
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.file_added.notified().await;
            let write = async {
                while self.queues.lock().iter().any(|queue| !queue.is_empty()) {
                    if self.write_files().await.is_err() {
                        sleep(RETRY_DELAY).await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = write => {}
                () = self.detect_slow_writes() => {}
            }
        }
    }

    /// Never returns.
    async fn detect_slow_writes(&self) {
        let device = &self.storage.device;
        let operations = &device.counts.maintenance_operations_total;
        loop {
            let (operation_count, busy_duration) =
                (operations.get(), device.get_disk().get_write_duration());
            sleep(PROGRESS_INTERVAL).await;
            if operations.get() - operation_count < MIN_OPERATION_COUNT
                && self.memory.iter().any(|pool| pool.get_used_bytes() > pool.get_limit_bytes() / 4)
            {
                if device.get_disk().get_write_duration() >= busy_duration + MIN_BUSY_DURATION {
                    device.record_slow_writes();
                } else {
                    *self.cpu_shortage_end.lock() = Some(Instant::now() + CPU_SHORTAGE_DURATION);
                }
            }
        }
    }

    /// Writes as many files as are queued now. After a timeout, they stay queued.
    pub async fn write_files(&self) -> io::Result<()> {
        let _write_guard = self.write_lock.lock().await;
        let mut remaining_count: usize = self.queues.lock().iter().map(VecDeque::len).sum();
        while remaining_count > 0 {
            let batch = self.take_batch();
            remaining_count = remaining_count.saturating_sub(batch.len().max(1));
            let files = batch.iter().filter_map(|file| file.guard.get_segment().get_file());
            let byte_count = files.map(|file| file.get_file_bytes()).sum();
            let space = self.evictor.reserve_space(byte_count).await;
            let error = space.as_ref().err().map(io::Error::kind);
            let results =
                join_all(batch.into_iter().map(|file| self.write_file(file, error))).await;
            results.into_iter().collect::<io::Result<()>>()?;
        }
        Ok(())
    }

    /// Takes files from both queues in turn.
    fn take_batch(&self) -> Vec<BufferedFile> {
        let max_bytes = self.storage.device.get_capacity_bytes() / BATCH_DIVISOR;
        let (mut queues, mut batch, mut byte_count) = (self.queues.lock(), Vec::new(), 0);
        for turn in 0..2 * CONCURRENT_WRITE_COUNT {
            if batch.len() < CONCURRENT_WRITE_COUNT
                && byte_count <= max_bytes
                && let Some(file) = queues[turn % 2].pop_front()
            {
                byte_count += file.memory.get_byte_count();
                batch.push(file);
            }
        }
        batch
    }

    /// `space_error` says why the file has no space on the disk.
    async fn write_file(
        &self,
        buffered: BufferedFile,
        space_error: Option<io::ErrorKind>,
    ) -> io::Result<()> {
        let segment: Arc<Segment> = buffered.guard.get_segment().clone();
        if let Some(guard) = segment.lock_for_write().await
            && let Some(file) = segment.get_file()
        {
            let result = match space_error {
                Some(kind) => Err(kind.into()),
                None => self.storage.write_buffered_file(&segment, &guard, file).await,
            };
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
                self.queues.lock()[buffered.source as usize].push_front(buffered);
                self.file_added.notify_one();
                return result;
            }
        }
        self.credits[buffered.source as usize]
            .lock()
            .record_write(buffered.memory.get_byte_count());
        drop(buffered);
        self.file_written.notify_waiters();
        Ok(())
    }
}
