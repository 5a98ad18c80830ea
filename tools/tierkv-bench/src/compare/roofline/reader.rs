//! Issues one node's reads of the roofline at their planned times, through io_uring.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode};
use slab::Slab;

use crate::time_slots::read_monotonic_clock;

pub const PAGE_BYTES: usize = 4096;
/// That of a node.
const MAX_READS_IN_FLIGHT: usize = 96;
/// Linux passes at most this many requests of one call to the device at a time.
const READS_PER_SUBMISSION: usize = 32;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
#[repr(C, align(4096))]
struct Page([u8; PAGE_BYTES]);

#[derive(Clone)]
pub struct PlannedRead {
    pub fetch_index: usize,
    /// On the monotonic clock.
    pub start_time: Duration,
    pub file_index: usize,
    pub pages: Range<usize>,
}

pub struct Reader {
    ring: IoUring,
    /// Never freed, because the kernel may still write to them after an error.
    buffers: Vec<&'static mut [Page]>,
}

impl Reader {
    pub fn new(max_page_count: usize) -> io::Result<Self> {
        let create_buffer = |_| vec![Page([1; PAGE_BYTES]); max_page_count].leak();
        Ok(Self {
            ring: IoUring::builder().setup_coop_taskrun().build(MAX_READS_IN_FLIGHT as u32)?,
            buffers: (0..MAX_READS_IN_FLIGHT).map(create_buffer).collect(),
        })
    }

    /// Returns the time from the `start_time` of each of `reads`, which is their order, to its completion.
    pub fn run_reads(
        &mut self,
        files: &[File],
        reads: &[PlannedRead],
    ) -> io::Result<Vec<Duration>> {
        rustix::thread::set_current_timer_slack(NonZero::new(1))?;
        let mut latencies = vec![Duration::ZERO; reads.len()];
        let (mut running_indexes, mut next_index) = (Slab::new(), 0);
        while next_index < reads.len() || !running_indexes.is_empty() {
            let (now, mut timeout) = (read_monotonic_clock(), READ_TIMEOUT);
            while let Some(read) = reads.get(next_index)
                && running_indexes.len() < MAX_READS_IN_FLIGHT
            {
                if read.start_time > now || self.ring.submission().len() == READS_PER_SUBMISSION {
                    timeout = read.start_time.saturating_sub(now);
                    break;
                }
                self.push_read(&files[read.file_index], read, running_indexes.insert(next_index));
                next_index += 1;
            }
            if self.ring.submission().is_empty() {
                self.wait_for_completion(timeout)?;
            } else {
                self.ring.submit()?;
            }
            let now = read_monotonic_clock();
            for completion in self.ring.completion() {
                if completion.result() < 0 {
                    return Err(io::Error::from_raw_os_error(-completion.result()));
                }
                let index = running_indexes.remove(completion.user_data() as usize);
                latencies[index] = now - reads[index].start_time;
            }
        }
        Ok(latencies)
    }

    fn push_read(&mut self, file: &File, read: &PlannedRead, buffer_index: usize) {
        let buffer = &mut self.buffers[buffer_index][..read.pages.len()];
        let length = size_of_val(buffer) as u32;
        let entry = opcode::Read::new(Fd(file.as_raw_fd()), buffer.as_mut_ptr().cast(), length)
            .offset((read.pages.start * PAGE_BYTES) as u64)
            .build()
            .user_data(buffer_index as u64);
        // SAFETY: The buffer is never freed or read, and the file is open until the entry is submitted.
        unsafe { self.ring.submission().push(&entry) }
            .expect("the queue has MAX_READS_IN_FLIGHT slots");
    }

    /// Only the expiry of `READ_TIMEOUT` is an error.
    fn wait_for_completion(&self, timeout: Duration) -> io::Result<()> {
        let timespec = Timespec::from(timeout);
        match self.ring.submitter().submit_with_args(1, &SubmitArgs::new().timespec(&timespec)) {
            Err(error) if error.raw_os_error() == Some(libc::ETIME) && timeout < READ_TIMEOUT => {
                Ok(())
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result.map(drop),
        }
    }
}
