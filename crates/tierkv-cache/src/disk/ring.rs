//! Reads through io_uring.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};

use io_uring::{IoUring, opcode, types};

use super::driver::{Completion, KernelQueue, MAX_READS_IN_FLIGHT};

pub(super) struct RingQueue(IoUring);

impl AsRawFd for RingQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl KernelQueue for RingQueue {
    const NAME: &str = "io_uring";

    fn open() -> io::Result<Self> {
        let entry_count = MAX_READS_IN_FLIGHT.next_power_of_two() as u32;
        // Cooperative completion does not interrupt the worker. It needs Linux 5.19.
        // Deferred completion is no faster and loses wake-ups: see `journal/disk-reads.md`.
        let ring = IoUring::builder().setup_coop_taskrun().build(entry_count);
        ring.or_else(|_| IoUring::new(entry_count)).map(Self)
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
        // SAFETY: The caller keeps the file and the buffer valid.
        unsafe { self.0.submission().push(&entry) }
            .expect("the queue has MAX_READS_IN_FLIGHT slots");
    }

    fn submit_and_reap(&mut self, completions: &mut Vec<Completion>) -> io::Result<()> {
        let mut result = Ok(());
        while result.is_ok() && !self.0.submission().is_empty() {
            result = self.0.submit().map(drop);
        }
        // `EBUSY` lasts until completions are reaped.
        let entries = self.0.completion();
        completions
            .extend(entries.map(|entry| (entry.user_data() as usize, entry.result().into())));
        result
    }
}
