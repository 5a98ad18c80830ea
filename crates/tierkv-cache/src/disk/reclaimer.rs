//! Frees the blocks of deleted files in small steps, on a thread of its own.
//!
//! The file system may discard blocks as it frees them, and a large discard stalls the reads of the
//! whole device. See `journal/read-priority.md`.
//!
//! Every open cache file holds a shared lock, so a file is truncated only through its last handle.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Instant;

const STEP_BYTES: u64 = 512 << 10;
/// The pause after a step, as a multiple of the step's duration.
const PAUSE_FACTOR: u32 = 2;
/// With a larger backlog there are no pauses, because the cache has already reused this space.
const MAX_PACED_BYTES: u64 = 512 << 20;
const MAX_QUEUED_FILE_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct Reclaimer {
    queue: SyncSender<(Arc<File>, u64)>,
    backlog_bytes: Arc<AtomicU64>,
}

impl Reclaimer {
    /// The thread ends when the last clone is dropped.
    pub fn start() -> Self {
        let (queue, receiver) = sync_channel(MAX_QUEUED_FILE_COUNT);
        let reclaimer = Self { queue, backlog_bytes: Arc::default() };
        let backlog_bytes = reclaimer.backlog_bytes.clone();
        std::thread::Builder::new()
            .name("tierkv-reclaim".into())
            .spawn(move || reclaim_files(&receiver, &backlog_bytes))
            .expect("cannot start a thread");
        reclaimer
    }

    /// Closes `file`, in the background if it is deleted.
    pub fn close_file(&self, file: Arc<File>) {
        let Some(metadata) = file.metadata().ok().filter(|metadata| metadata.nlink() == 0) else {
            return;
        };
        self.backlog_bytes.fetch_add(metadata.len(), Relaxed);
        if let Err(refused) = self.queue.try_send((file, metadata.len())) {
            self.backlog_bytes.fetch_sub(metadata.len(), Relaxed);
            if let Ok(runtime) = tokio::runtime::Handle::try_current() {
                runtime.spawn_blocking(move || drop(refused));
            }
        }
    }
}

fn reclaim_files(queue: &Receiver<(Arc<File>, u64)>, backlog_bytes: &AtomicU64) {
    for (file, length) in queue {
        // After an error, closing the last handle frees the blocks at once.
        let _ = truncate_in_steps(&file, length, backlog_bytes);
        backlog_bytes.fetch_sub(length, Relaxed);
    }
}

fn truncate_in_steps(file: &File, mut length: u64, backlog_bytes: &AtomicU64) -> io::Result<()> {
    file.try_lock()?;
    while length > STEP_BYTES {
        length -= STEP_BYTES;
        let start_time = Instant::now();
        file.set_len(length)?;
        if backlog_bytes.load(Relaxed) < MAX_PACED_BYTES {
            std::thread::sleep(start_time.elapsed() * PAUSE_FACTOR);
        }
    }
    Ok(())
}
