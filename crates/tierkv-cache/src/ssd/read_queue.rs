//! Limits the reads that the whole node has in one device, and gives each a short timeout.
//!
//! The limits stay below a block device's 256 requests, so that a read's duration measures the device.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, TaskClass};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use super::health::{ReadCounts, ReadHealth};
use super::read_dispatcher::{ReadDispatcher, ReadRequest};
use super::statistics::Counts;
use crate::disk::{DiskFile, PageBuffer, PageRead};

/// A larger read takes one permit of the `Large` queue for each `PAGES_PER_PERMIT`.
pub(super) const MAX_SMALL_READ_PAGE_COUNT: usize = 16;
const PAGES_PER_PERMIT: usize = 32;
/// The permits of the `Lookup`, `Background` and `Large` queues.
const PERMIT_COUNTS: [usize; 3] = [96, 16, 16];
/// A read that takes longer is slower than the object store.
pub const SLOW_READ_DURATION: Duration = Duration::from_millis(20);
/// How much longer a slow read is awaited before its caller uses the store.
const SLOW_READ_TIMEOUT: Duration = Duration::from_millis(30);
/// The time allowed for each page of a large read and of those ahead of it: 40 MB/s.
const PAGE_TRANSFER_DURATION: Duration = Duration::from_micros(100);
/// How often a queued read checks whether the queue moves, and how long it waits in one that does.
const QUEUE_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// The iterations of an event loop that submit a read and deliver its result.
const DELIVERY_ITERATION_COUNT: usize = 3;
/// The weight of one read in the average latency is the inverse of this.
const LATENCY_SAMPLE_COUNT: u64 = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueueKind {
    Lookup,
    Background,
    Large,
}

pub(super) enum PendingRead {
    /// It waits for a permit.
    Queued {
        receiver: oneshot::Receiver<PageRead>,
        file: Arc<dyn DiskFile>,
    },
    Running {
        read: PageRead,
        start_time: Instant,
    },
}

const FILE_IS_KEPT: &str = "PendingRead::Queued keeps the file";

pub(super) struct ReadQueue {
    env: Env,
    counts: Arc<Counts>,
    timely_count: AtomicU64,
    slow_count: AtomicU64,
    dispatchers: [Arc<ReadDispatcher>; 3],
    /// False only if `health` is not bypassed.
    may_be_bypassed: AtomicBool,
    health: Mutex<ReadHealth>,
    average_latency_ns: AtomicU64,
}

impl ReadQueue {
    pub fn new(env: Env, counts: Arc<Counts>) -> Arc<Self> {
        let dispatchers = PERMIT_COUNTS.map(|count| ReadDispatcher::new(env.clone(), count));
        let (may_be_bypassed, health, average_latency_ns) = Default::default();
        let (timely_count, slow_count) = Default::default();
        Arc::new(Self {
            env,
            counts,
            timely_count,
            slow_count,
            dispatchers,
            may_be_bypassed,
            health,
            average_latency_ns,
        })
    }

    #[inline]
    pub fn is_bypassed(&self) -> bool {
        self.may_be_bypassed.load(Relaxed) && {
            let health = self.health.lock();
            let is_bypassed = health.is_bypassed(Instant::now());
            self.may_be_bypassed.store(is_bypassed, Relaxed);
            is_bypassed
        }
    }

    pub fn may_recover_soon(&self) -> bool {
        self.health.lock().may_recover_soon(Instant::now())
    }

    pub fn is_recovering(&self) -> bool {
        self.health.lock().is_recovering(Instant::now())
    }

    pub fn get_read_counts(&self) -> ReadCounts {
        let (timely_count, slow_count) =
            (self.timely_count.load(Relaxed), self.slow_count.load(Relaxed));
        ReadCounts { timely_count, slow_count }
    }

    pub fn get_average_latency(&self) -> Duration {
        let latency = Duration::from_nanos(self.average_latency_ns.load(Relaxed));
        if self.is_bypassed() { latency.max(SLOW_READ_DURATION) } else { latency }
    }

    /// Fails with `TimedOut` if the disk is slow, and with `ResourceBusy` if it is overloaded.
    #[inline]
    pub async fn read_pages(
        self: &Arc<Self>,
        file: Arc<dyn DiskFile>,
        first_page: u64,
        page_count: usize,
        kind: QueueKind,
    ) -> io::Result<PageBuffer> {
        let kind = if page_count > MAX_SMALL_READ_PAGE_COUNT { QueueKind::Large } else { kind };
        let is_probe = self.is_bypassed();
        if is_probe && !self.health.lock().try_start_probe(Instant::now()) {
            return Err(ErrorKind::TimedOut.into());
        }
        let read = self.start_read(file, first_page, page_count, kind);
        self.finish_read(read, page_count, kind, is_probe).await
    }

    /// Starts a read, even if the disk is bypassed.
    #[inline]
    pub fn start_read(
        &self,
        file: Arc<dyn DiskFile>,
        first_page: u64,
        page_count: usize,
        kind: QueueKind,
    ) -> PendingRead {
        let permit_count =
            page_count.div_ceil(PAGES_PER_PERMIT).min(PERMIT_COUNTS[kind as usize]) as u32;
        let request = ReadRequest { first_page, page_count, permit_count };
        match self.dispatchers[kind as usize].start_or_queue_read(&file, request) {
            Ok(read) => PendingRead::Running { read, start_time: Instant::now() },
            Err(receiver) => PendingRead::Queued { receiver, file },
        }
    }

    /// Polls a read of `QueueKind::Lookup` without a timeout. The caller switches to
    /// [`Self::finish_read`] within `SLOW_READ_DURATION`.
    #[inline]
    pub fn poll_lookup(
        &self,
        pending: &mut PendingRead,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<PageBuffer>> {
        loop {
            match pending {
                PendingRead::Queued { receiver, .. } => {
                    let read = ready!(receiver.poll_unpin(context)).expect(FILE_IS_KEPT);
                    *pending = PendingRead::Running { read, start_time: Instant::now() };
                }
                PendingRead::Running { read, start_time } => {
                    let result = ready!(read.poll_unpin(context));
                    self.record_latency(*start_time);
                    return Poll::Ready(self.record_timely_read(result, false));
                }
            }
        }
    }

    /// Waits for the result of [`Self::start_read`], and fails like [`Self::read_pages`].
    #[inline]
    pub async fn finish_read(
        self: &Arc<Self>,
        pending: PendingRead,
        page_count: usize,
        kind: QueueKind,
        is_probe: bool,
    ) -> io::Result<PageBuffer> {
        let (receiver, file) = match pending {
            PendingRead::Running { read, start_time } => {
                return self.wait_for_read(read, start_time, page_count, kind, is_probe).await;
            }
            PendingRead::Queued { receiver, file } => (receiver, file),
        };
        // In a task, so that a caller that is not polled for a while holds no permit.
        let queue = self.clone();
        let read = async move {
            let _file = file;
            let read = queue.wait_for_start(kind, receiver).await?;
            queue.wait_for_read(read, Instant::now(), page_count, kind, false).await
        };
        let task = self.env.spawn(TaskClass::Current, read);
        task.await
    }

    async fn wait_for_start(
        &self,
        kind: QueueKind,
        mut receiver: oneshot::Receiver<PageRead>,
    ) -> io::Result<PageRead> {
        for _ in 0..QUEUE_TIMEOUT.as_millis() / QUEUE_CHECK_INTERVAL.as_millis() {
            let timely_count = self.timely_count.load(Relaxed);
            let result = timeout(QUEUE_CHECK_INTERVAL, &mut receiver).await;
            if result.is_err()
                && kind != QueueKind::Large
                && self.timely_count.load(Relaxed) == timely_count
            {
                self.record_delay();
            }
            if self.is_bypassed() {
                return Err(ErrorKind::TimedOut.into());
            }
            if let Ok(read) = result {
                return Ok(read.expect(FILE_IS_KEPT));
            }
        }
        // A client's large row is cheaper to fetch than to refuse, because such reads are few.
        Err(if kind == QueueKind::Lookup { ErrorKind::ResourceBusy } else { ErrorKind::TimedOut }
            .into())
    }

    async fn wait_for_read(
        &self,
        mut read: PageRead,
        start_time: Instant,
        page_count: usize,
        kind: QueueKind,
        is_probe: bool,
    ) -> io::Result<PageBuffer> {
        let mut deadline = start_time + SLOW_READ_DURATION;
        if kind == QueueKind::Large {
            let queue_page_count = PERMIT_COUNTS[kind as usize] * PAGES_PER_PERMIT;
            deadline += PAGE_TRANSFER_DURATION * page_count.max(queue_page_count) as u32;
        }
        let result = match timeout_at(deadline, &mut read).await {
            Ok(result) => self.record_timely_read(result, is_probe),
            Err(_) => Box::pin(self.wait_for_late_read(read, is_probe)).await,
        };
        if kind == QueueKind::Lookup {
            self.record_latency(start_time);
        }
        result
    }

    /// Concurrent updates may lose a sample.
    #[inline]
    fn record_latency(&self, start_time: Instant) {
        let latency = start_time.elapsed().min(SLOW_READ_DURATION + SLOW_READ_TIMEOUT);
        let sum_ns = self.average_latency_ns.load(Relaxed) * (LATENCY_SAMPLE_COUNT - 1)
            + latency.as_nanos() as u64;
        self.average_latency_ns.store(sum_ns / LATENCY_SAMPLE_COUNT, Relaxed);
    }

    async fn wait_for_late_read(
        &self,
        mut read: PageRead,
        is_probe: bool,
    ) -> io::Result<PageBuffer> {
        // A busy or paused thread must not be taken for a slow disk.
        for _ in 0..DELIVERY_ITERATION_COUNT {
            tokio::task::yield_now().await;
            if let Poll::Ready(result) = futures::poll!(&mut read) {
                return self.record_timely_read(result, is_probe);
            }
        }
        self.slow_count.fetch_add(1, Relaxed);
        self.record_delay();
        timeout(SLOW_READ_TIMEOUT, read).await.inspect_err(|_| self.record_delay())?
    }

    #[inline]
    fn record_timely_read(
        &self,
        result: io::Result<PageBuffer>,
        is_probe: bool,
    ) -> io::Result<PageBuffer> {
        self.timely_count.fetch_add(1, Relaxed);
        if is_probe && result.is_ok() {
            self.health.lock().record_timely_probe(Instant::now());
            tracing::info!("the cache disk responds in time again");
        }
        result
    }

    /// Records that an operation is overdue, which starts a bypass if few reads complete.
    pub fn record_delay(&self) {
        let mut health = self.health.lock();
        if health.record_delay(Instant::now(), self.get_read_counts()) {
            record_probe("cache.disk_bypassed");
            self.may_be_bypassed.store(true, Relaxed);
            self.counts.bypasses_total.inc();
            tracing::warn!(
                "reads of the cache disk take over {SLOW_READ_DURATION:?}; using the object store instead"
            );
        }
    }
}
