//! Asynchronous reads on a single-threaded runtime, with no thread hand-off.
//!
//! A driver task owns the kernel's queue and the buffers in flight, so a cancelled read is harmless.
//! It runs after the tasks that queued reads, and so submits all their reads in one system call.

use std::cell::RefCell;
use std::io;
use std::io::ErrorKind::{Interrupted, Unsupported, WouldBlock};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsRawFd, RawFd};

use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{self, Handle, RuntimeFlavor};
use tokio::sync::mpsc;

use super::aio::AioQueue;
use super::local_file::Read;
use super::ring::RingQueue;
use super::{PageBuffer, ReadMethod};

pub(super) const MAX_READS_IN_FLIGHT: usize = 192;

/// The token of a finished read, and its byte count or negated error number.
pub(super) type Completion = (usize, i64);

/// A queue of the kernel. Its descriptor becomes readable when reads complete.
pub(super) trait KernelQueue: AsRawFd + Send + Sync + Sized + 'static {
    const NAME: &str;

    fn open() -> io::Result<Self>;

    /// # Safety
    /// `file` and `buffer` stay valid until [`Self::submit_and_reap`] has returned `token`.
    unsafe fn push_read(
        &mut self,
        file: RawFd,
        offset: u64,
        buffer: &mut [MaybeUninit<u8>],
        token: usize,
    );

    /// Submits the pushed reads and adds the finished ones to `completions`, without waiting.
    fn submit_and_reap(&mut self, completions: &mut Vec<Completion>) -> io::Result<()>;
}

/// The driver's input, or `None` if the runtime cannot have a driver. Callers bound their reads.
type RuntimeQueue = ((runtime::Id, ReadMethod), Option<mpsc::UnboundedSender<Read>>);

thread_local! {
    static QUEUE: RefCell<Option<RuntimeQueue>> = const { RefCell::new(None) };
}

/// Passes `read` to this thread's driver, or returns it if there is none.
pub(super) fn queue_read(read: Read, method: ReadMethod) -> Result<(), Read> {
    let runtime = Handle::current();
    let key = (runtime.id(), method);
    QUEUE.with_borrow_mut(|entry| {
        entry.take_if(|(entry_key, _)| *entry_key != key);
        match &entry.get_or_insert_with(|| (key, start_driver(&runtime, method))).1 {
            Some(queue) => queue.send(read).map_err(|error| error.0),
            None => Err(read),
        }
    })
}

fn start_driver(runtime: &Handle, method: ReadMethod) -> Option<mpsc::UnboundedSender<Read>> {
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

struct Driver<Q: KernelQueue> {
    queue: AsyncFd<Q>,
    /// Reads still in flight on drop are leaked, because the kernel may yet write their buffers.
    reads: Slab<ManuallyDrop<(Read, PageBuffer)>>,
}

impl<Q: KernelQueue> Driver<Q> {
    fn start(runtime: &Handle) -> Option<mpsc::UnboundedSender<Read>> {
        let open = || {
            // SAFETY: A `KernelQueue` keeps one descriptor open for its whole life.
            let queue = unsafe { AsyncFd::register_with_interest(Q::open()?, Interest::READABLE) };
            io::Result::Ok(queue?)
        };
        let queue = open()
            .inspect_err(|error| tracing::info!(%error, "{} is unavailable for SSD reads", Q::NAME))
            .ok()?;
        let driver = Self { queue, reads: Slab::with_capacity(MAX_READS_IN_FLIGHT) };
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            if let Err(error) = driver.run(receiver).await {
                tracing::warn!(%error, "{} failed; using pread", Q::NAME);
            }
        });
        Some(sender)
    }

    async fn run(mut self, mut input: mpsc::UnboundedReceiver<Read>) -> io::Result<()> {
        let (mut batch, mut completions) = (Vec::new(), Vec::new());
        let mut is_open = true;
        while is_open || !self.reads.is_empty() {
            let free_count = MAX_READS_IN_FLIGHT - self.reads.len();
            tokio::select! {
                biased;
                count = input.recv_many(&mut batch, free_count), if is_open && free_count > 0 => {
                    is_open = count > 0;
                }
                readiness = self.queue.readable() => readiness?.clear_ready(),
            }
            batch
                .drain(..)
                .filter(|read: &Read| !read.reply.is_closed())
                .for_each(|read| self.push_read(read));
            while let Err(error) = self.queue.get_mut().submit_and_reap(&mut completions) {
                if !matches!(error.kind(), Interrupted | WouldBlock) {
                    return Err(error);
                }
                tokio::task::yield_now().await;
            }
            completions.drain(..).for_each(|completion| self.finish_read(completion));
        }
        Ok(())
    }

    fn push_read(&mut self, read: Read) {
        let (mut buffer, entry) =
            (PageBuffer::with_capacity(read.page_count), self.reads.vacant_entry());
        let (file, target) = (read.file.as_raw_fd(), buffer.get_spare_capacity());
        // SAFETY: `reads` keeps the file and the buffer alive until the completion arrives.
        unsafe { self.queue.get_mut().push_read(file, read.offset, target, entry.key()) };
        entry.insert(ManuallyDrop::new((read, buffer)));
    }

    fn finish_read(&mut self, (token, result): Completion) {
        let (read, mut buffer) = ManuallyDrop::into_inner(self.reads.remove(token));
        let result = match usize::try_from(result) {
            Ok(byte_count) => {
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
