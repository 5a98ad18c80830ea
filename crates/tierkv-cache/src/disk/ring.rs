//! Reads through io_uring.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use io_uring::{IoUring, opcode, types};

use super::driver::{Completion, KernelQueue, MAX_READS_IN_FLIGHT};
use super::submitter::{SubmissionMode, Submitter};

/// The kernel refuses a submission while it lacks memory.
const RETRY_DELAY: Duration = Duration::from_millis(1);

pub(super) struct RingQueue {
    /// Only this value uses its queues. The submitter only makes system calls.
    ring: Arc<IoUring>,
    pushed_count: usize,
    /// Takes the number of entries to submit.
    submitter: Submitter<usize>,
}

fn submit_entries(ring: &Arc<IoUring>, mut entry_count: usize) {
    while entry_count > 0 && Arc::strong_count(ring) > 1 {
        // SAFETY: The call has no argument, and `push_read` has the conditions for its entries.
        match unsafe { ring.submitter().enter::<libc::sigset_t>(entry_count as u32, 0, 0, None) } {
            Ok(submitted_count @ 1..) => entry_count -= submitted_count,
            _ => std::thread::sleep(RETRY_DELAY),
        }
    }
}

impl AsRawFd for RingQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.ring.as_raw_fd()
    }
}

impl KernelQueue for RingQueue {
    const NAME: &str = "io_uring";

    fn open(mode: SubmissionMode) -> io::Result<Self> {
        let entry_count = MAX_READS_IN_FLIGHT.next_power_of_two() as u32;
        // Cooperative completion does not interrupt the worker. It needs Linux 5.19.
        // Deferred completion is no faster and loses wake-ups: see `journal/disk-reads.md`.
        let ring = IoUring::builder().setup_coop_taskrun().build(entry_count);
        let ring = Arc::new(ring.or_else(|_| IoUring::new(entry_count))?);
        let shared_ring = ring.clone();
        let submitter = Submitter::start(mode, move |count| submit_entries(&shared_ring, count))?;
        Ok(Self { ring, pushed_count: 0, submitter })
    }

    unsafe fn push_read(
        &mut self,
        file: RawFd,
        offset: u64,
        buffer: &mut [MaybeUninit<u8>],
        token: usize,
    ) {
        let read =
            opcode::Read::new(types::Fd(file), buffer.as_mut_ptr().cast(), buffer.len() as u32);
        let entry = read.offset(offset).build().user_data(token as u64);
        // SAFETY: The caller keeps the file and the buffer valid, and `self` is the queue's only user.
        unsafe { self.ring.submission_shared().push(&entry) }
            .expect("the queue has MAX_READS_IN_FLIGHT slots");
        self.pushed_count += 1;
    }

    fn submit_reads(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.pushed_count) {
            0 => Ok(()),
            entry_count => self.submitter.submit_batch(entry_count),
        }
    }

    fn reap_completions(&mut self, completions: &mut Vec<Completion>) -> io::Result<()> {
        // SAFETY: `self` is the queue's only user.
        let entries = unsafe { self.ring.completion_shared() };
        completions
            .extend(entries.map(|entry| (entry.user_data() as usize, entry.result().into())));
        Ok(())
    }
}
