//! Asynchronous reads on a single-threaded runtime.
//!
//! A driver task owns the kernel's queue and the buffers in flight, so a cancelled read is harmless.
//! It runs after the tasks that queued reads, and so submits all their reads in one system call.
//! A caller that lacks a permit does that work earlier, with [`poll_drivers`].

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{Interrupted, OutOfMemory, ResourceBusy, Unsupported, WouldBlock};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{self, Handle, RuntimeFlavor};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::aio::AioQueue;
use super::local_file::Read;
use super::ring::RingQueue;
use super::submitter::{SubmissionMode, SubmissionPolicy};
use super::{PageBuffer, ReadMethod};

pub(super) const MAX_READS_IN_FLIGHT: usize = 192;
/// A wide fetch submits this many reads at a time, so that the device works during its other lookups.
const MAX_UNSUBMITTED_COUNT: usize = 8;

/// The token of a finished read, and its byte count or negated error number.
pub(super) type Completion = (usize, i64);

/// A queue of the kernel. Its descriptor becomes readable when reads complete.
pub(super) trait KernelQueue: AsRawFd + Send + Sync + Sized + 'static {
    const NAME: &str;

    fn open(mode: SubmissionMode) -> io::Result<Self>;

    /// # Safety
    /// `file` and `buffer` stay valid until [`Self::reap_completions`] has returned `token`.
    unsafe fn push_read(
        &mut self,
        file: RawFd,
        offset: u64,
        buffer: &mut [MaybeUninit<u8>],
        token: usize,
    );

    /// Passes the pushed reads to its [`super::submitter::Submitter`].
    fn submit_reads(&mut self) -> io::Result<()>;

    /// Adds the finished reads to `completions`. It never blocks.
    fn reap_completions(&mut self, completions: &mut Vec<Completion>) -> io::Result<()>;
}

struct DriverHandle {
    /// Callers bound their reads.
    input: mpsc::UnboundedSender<Read>,
    driver: Weak<Mutex<dyn PollReads>>,
}

trait PollReads: Send {
    /// Submits and finishes reads outside the driver task.
    fn poll_reads(&mut self);
}

/// The drivers of one thread. Each device has its own, so that a hung one delays no other.
struct ThreadDrivers {
    key: (runtime::Id, ReadMethod),
    /// By [`Read::device_id`]; `None` if the runtime cannot have a driver.
    handles: BTreeMap<u64, Option<DriverHandle>>,
}

thread_local! {
    static DRIVERS: RefCell<Option<ThreadDrivers>> = const { RefCell::new(None) };
    static UNSUBMITTED_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Passes `read` to this thread's driver for its device, or returns it if there is none.
pub(super) fn queue_read(read: Read, method: ReadMethod) -> Result<(), Read> {
    let runtime = Handle::current();
    let key = (runtime.id(), method);
    DRIVERS.with_borrow_mut(|drivers| {
        drivers.take_if(|drivers| drivers.key != key);
        let drivers = drivers.get_or_insert(ThreadDrivers { key, handles: BTreeMap::new() });
        match drivers
            .handles
            .entry(read.device_id)
            .or_insert_with(|| start_driver(&runtime, method))
        {
            Some(handle) => handle.input.send(read).map_err(|error| error.0),
            None => Err(read),
        }
    })?;
    UNSUBMITTED_COUNT.set(UNSUBMITTED_COUNT.get() + 1);
    if UNSUBMITTED_COUNT.get() >= MAX_UNSUBMITTED_COUNT {
        poll_drivers();
    }
    Ok(())
}

pub(super) fn poll_drivers() {
    DRIVERS.with_borrow(|drivers| {
        let handles = drivers.iter().flat_map(|drivers| drivers.handles.values().flatten());
        for driver in handles.filter_map(|handle| handle.driver.upgrade()) {
            driver.try_lock().into_iter().for_each(|mut driver| driver.poll_reads());
        }
    });
}

fn start_driver(runtime: &Handle, method: ReadMethod) -> Option<DriverHandle> {
    if runtime.runtime_flavor() != RuntimeFlavor::CurrentThread {
        return None;
    }
    let start_aio = || Driver::<AioQueue>::start(runtime);
    match method {
        ReadMethod::IoUring => Driver::<RingQueue>::start(runtime).or_else(start_aio),
        ReadMethod::Aio => start_aio(),
        ReadMethod::Pread => None,
    }
}

struct SubmittedRead {
    read: Read,
    buffer: PageBuffer,
    submission_time: Instant,
}

struct Driver<Q: KernelQueue> {
    /// One for each [`SubmissionMode`], because a blocked submission holds the lock of its io_uring.
    queues: [AsyncFd<Q>; 2],
    /// The reads in each of `queues`.
    in_flight_counts: [usize; 2],
    policy: SubmissionPolicy,
    /// Taken from `input`, and not yet in a queue.
    next_read: Option<Read>,
    /// Reads still in flight on drop are leaked, because the kernel may yet write their buffers.
    reads: Slab<ManuallyDrop<SubmittedRead>>,
    input: mpsc::UnboundedReceiver<Read>,
    is_input_open: bool,
    completions: Vec<Completion>,
    /// The suspended driver task.
    waker: Option<Waker>,
    /// The last call of [`Self::submit_and_finish_reads`] failed.
    needs_retry: bool,
}

impl<Q: KernelQueue> PollReads for Driver<Q> {
    fn poll_reads(&mut self) {
        // The task repeats a failed call. It also has to poll `input` again if the queue was full.
        let _ = self.submit_and_finish_reads();
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl<Q: KernelQueue> Driver<Q> {
    fn start(runtime: &Handle) -> Option<DriverHandle> {
        let open = |mode| {
            // SAFETY: A `KernelQueue` keeps one descriptor open for its whole life.
            let queue =
                unsafe { AsyncFd::register_with_interest(Q::open(mode)?, Interest::READABLE) };
            io::Result::Ok(queue?)
        };
        let queues = open(SubmissionMode::Inline)
            .and_then(|inline| Ok([inline, open(SubmissionMode::Thread)?]))
            .inspect_err(|error| tracing::info!(%error, "{} is unavailable for SSD reads", Q::NAME))
            .ok()?;
        let (sender, input) = mpsc::unbounded_channel();
        let driver = Arc::new(Mutex::new(Self {
            queues,
            in_flight_counts: [0; 2],
            policy: SubmissionPolicy::default(),
            next_read: None,
            reads: Slab::with_capacity(MAX_READS_IN_FLIGHT),
            input,
            is_input_open: true,
            completions: Vec::new(),
            waker: None,
            needs_retry: false,
        }));
        let weak_driver = Arc::downgrade(&driver);
        runtime.spawn(async move {
            if let Err(error) = Self::run(&driver).await {
                tracing::warn!(%error, "{} failed; using pread", Q::NAME);
            }
        });
        Some(DriverHandle { input: sender, driver: weak_driver })
    }

    async fn run(driver: &Mutex<Self>) -> io::Result<()> {
        while !driver.lock().is_finished() {
            std::future::poll_fn(|context| driver.lock().poll_event(context)).await?;
            let result = driver.lock().submit_and_finish_reads();
            if let Err(error) = result {
                if !matches!(error.kind(), Interrupted | WouldBlock | ResourceBusy | OutOfMemory) {
                    return Err(error);
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    fn is_finished(&self) -> bool {
        !self.is_input_open && self.reads.is_empty()
    }

    /// Waits for a new read or a completion.
    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.needs_retry || self.is_finished() {
            return Poll::Ready(Ok(()));
        }
        if self.is_input_open
            && self.reads.len() < MAX_READS_IN_FLIGHT
            && let Poll::Ready(read) = self.input.poll_recv(context)
        {
            self.is_input_open = read.is_some();
            self.next_read = read;
            return Poll::Ready(Ok(()));
        }
        self.waker.get_or_insert_with(|| context.waker().clone());
        let mut event = Poll::Pending;
        for queue in &self.queues {
            if let Poll::Ready(mut readiness) = queue.poll_read_ready(context)? {
                readiness.clear_ready();
                event = Poll::Ready(Ok(()));
            }
        }
        event
    }

    fn submit_and_finish_reads(&mut self) -> io::Result<()> {
        UNSUBMITTED_COUNT.set(0);
        // Completions come first, because they decide the mode of the submissions.
        let result = self.finish_reads().and(self.submit_reads());
        self.needs_retry = result.is_err();
        result
    }

    fn finish_reads(&mut self) -> io::Result<()> {
        for index in 0..self.queues.len() {
            if self.in_flight_counts[index] > 0 {
                let mut completions = std::mem::take(&mut self.completions);
                let result = self.queues[index].get_mut().reap_completions(&mut completions);
                self.in_flight_counts[index] -= completions.len();
                completions.drain(..).for_each(|completion| self.finish_read(completion));
                self.completions = completions;
                result?;
            }
        }
        Ok(())
    }

    fn submit_reads(&mut self) -> io::Result<()> {
        let mut now = None;
        while self.reads.len() < MAX_READS_IN_FLIGHT
            && let Some(read) = self.next_read.take().or_else(|| self.input.try_recv().ok())
        {
            self.push_read(read, *now.get_or_insert_with(Instant::now));
        }
        self.queues.iter_mut().try_for_each(|queue| queue.get_mut().submit_reads())
    }

    fn push_read(&mut self, read: Read, now: Instant) {
        if read.reply.is_closed() {
            return;
        }
        let index = self.policy.choose_mode(now, self.reads.len()) as usize;
        let (mut buffer, entry) =
            (PageBuffer::with_capacity(read.page_count), self.reads.vacant_entry());
        let (file, target) = (read.file.as_raw_fd(), buffer.get_spare_capacity());
        // SAFETY: `reads` keeps the file and the buffer alive until the completion arrives.
        unsafe { self.queues[index].get_mut().push_read(file, read.offset, target, entry.key()) };
        entry.insert(ManuallyDrop::new(SubmittedRead { read, buffer, submission_time: now }));
        self.in_flight_counts[index] += 1;
    }

    fn finish_read(&mut self, (token, result): Completion) {
        let SubmittedRead { read, mut buffer, submission_time } =
            ManuallyDrop::into_inner(self.reads.remove(token));
        let result = match usize::try_from(result) {
            Ok(byte_count) => {
                self.policy.record_success(submission_time);
                // SAFETY: The kernel wrote `byte_count` bytes.
                unsafe { buffer.advance(byte_count) };
                Ok(buffer)
            }
            Err(_) => Err(io::Error::from_raw_os_error(-result as i32)),
        };
        match result {
            // The file system cannot start this read without blocking.
            Err(error) if matches!(error.kind(), WouldBlock | Unsupported) => read.start_on_pool(),
            result => drop(read.reply.send(result)),
        }
    }
}

#[cfg(test)]
mod tests;
