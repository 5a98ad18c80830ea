use std::io::{PipeReader, PipeWriter};
use std::os::unix::fs::MetadataExt;

use futures::FutureExt;
use futures::future::join_all;

use super::*;
use crate::disk::{Disk, LocalDisk};

thread_local! {
    /// The mode of each submitted read.
    static MODES: RefCell<Vec<SubmissionMode>> = const { RefCell::new(Vec::new()) };
}

/// A device that completes its first read, and then hangs.
struct HangingQueue {
    mode: SubmissionMode,
    completion: Option<Completion>,
    pipe: (PipeReader, PipeWriter),
}

impl AsRawFd for HangingQueue {
    fn as_raw_fd(&self) -> RawFd {
        self.pipe.0.as_raw_fd()
    }
}

impl KernelQueue for HangingQueue {
    const NAME: &str = "test queue";

    fn open(mode: SubmissionMode) -> io::Result<Self> {
        Ok(Self { mode, completion: None, pipe: io::pipe()? })
    }

    unsafe fn push_read(&mut self, _: RawFd, _: u64, _: &mut [MaybeUninit<u8>], token: usize) {
        if MODES.with_borrow(Vec::is_empty) {
            self.completion = Some((token, 0));
        }
        MODES.with_borrow_mut(|modes| modes.push(self.mode));
    }

    fn submit_reads(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn reap_completions(&mut self, completions: &mut Vec<Completion>) -> io::Result<()> {
        completions.extend(self.completion.take());
        Ok(())
    }
}

/// The clock is paused, so the first completion stays fresh evidence, which is the worst case.
#[tokio::test(start_paused = true)]
async fn loop_cannot_fill_the_queue_of_a_device_that_hangs_in_a_burst() {
    const READ_COUNT: usize = 1000;
    /// A block device usually has 256 requests, and its submitter blocks once those are taken.
    const MAX_INLINE_COUNT: usize = 32;
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Handle::current());
    let file = LocalDisk::new(directory.path(), ReadMethod::Aio).create_file("a").await.unwrap();
    let device_id = directory.path().metadata().unwrap().dev();
    let handles = BTreeMap::from([(device_id, Driver::<HangingQueue>::start(&runtime))]);
    DRIVERS.set(Some(ThreadDrivers { key: (runtime.id(), ReadMethod::Aio), handles }));

    let reads = Vec::from_iter((0..READ_COUNT).map(|_| file.read_pages(0, 1)));
    let mut burst = tokio::task::unconstrained(join_all(reads));
    for _ in 0..READ_COUNT {
        assert!((&mut burst).now_or_never().is_none());
        tokio::task::yield_now().await;
    }
    let modes = MODES.take();
    let inline_count = modes.iter().filter(|mode| **mode == SubmissionMode::Inline).count();
    assert_eq!(modes.len(), 1 + MAX_READS_IN_FLIGHT);
    assert!((1..=MAX_INLINE_COUNT).contains(&inline_count), "{inline_count}");
}
