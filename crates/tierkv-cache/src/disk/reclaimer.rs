//! Frees the blocks of deleted files in small steps, on a thread of its own.
//!
//! The file system may discard blocks as it frees them, and a large discard stalls the reads of the
//! whole device. See `journal/read-priority.md`.
//!
//! Every open cache file holds a shared lock, so a file is truncated only through its last handle.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const STEP_BYTES: u64 = 512 << 10;
/// The pause after a step, as a multiple of the step's duration.
const PAUSE_FACTOR: u32 = 2;
/// With a larger backlog there are no pauses.
const MAX_PACED_BYTES: u64 = 512 << 20;
const MAX_QUEUED_FILE_COUNT: usize = 256;
/// A file with another handle counts for this long, unless that handle is closed here.
const OPEN_FILE_DURATION: Duration = Duration::from_secs(1);

struct DeletedFile {
    length: u64,
    /// Present while it has another handle, and is not queued.
    expiry_time: Option<Instant>,
}

/// The deleted files whose blocks are not free yet, by inode.
#[derive(Default)]
struct Backlog(Mutex<BTreeMap<u64, DeletedFile>>);

impl Backlog {
    fn get_byte_count(&self) -> u64 {
        let mut files = self.0.lock();
        files.retain(|_, file| file.expiry_time.is_none_or(|time| Instant::now() < time));
        files.values().map(|file| file.length).sum()
    }

    fn set_file(&self, inode: u64, length: u64, expiry_time: Option<Instant>) {
        self.0.lock().insert(inode, DeletedFile { length, expiry_time });
    }
}

#[derive(Clone)]
pub(super) struct Reclaimer {
    /// Each file with its inode and length.
    queue: SyncSender<(Arc<File>, u64, u64)>,
    backlog: Arc<Backlog>,
}

impl Reclaimer {
    /// The thread ends when the last clone is dropped.
    pub fn start() -> Self {
        let (queue, receiver) = sync_channel(MAX_QUEUED_FILE_COUNT);
        let reclaimer = Self { queue, backlog: Arc::default() };
        let backlog = reclaimer.backlog.clone();
        std::thread::Builder::new()
            .name("tierkv-reclaim".into())
            .spawn(move || reclaim_files(&receiver, &backlog))
            .expect("cannot start a thread");
        reclaimer
    }

    /// Returns the space that deleted files still take.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog.get_byte_count()
    }

    /// Closes `file`, in the background if it is deleted.
    pub fn close_file(&self, file: Arc<File>) {
        let Some(metadata) = file.metadata().ok().filter(|metadata| metadata.nlink() == 0) else {
            return;
        };
        let (inode, length) = (metadata.ino(), metadata.len());
        self.backlog.set_file(inode, length, None);
        if let Err(refused) = self.queue.try_send((file, inode, length)) {
            self.backlog.0.lock().remove(&inode);
            if let Ok(runtime) = tokio::runtime::Handle::try_current() {
                runtime.spawn_blocking(move || drop(refused));
            }
        }
    }
}

fn reclaim_files(queue: &Receiver<(Arc<File>, u64, u64)>, backlog: &Backlog) {
    for (file, inode, length) in queue {
        if file.try_lock().is_err() {
            backlog.set_file(inode, length, Some(Instant::now() + OPEN_FILE_DURATION));
            continue;
        }
        // After an error, closing the last handle frees the blocks at once.
        let _ = truncate_in_steps(&file, inode, length, backlog);
        backlog.0.lock().remove(&inode);
    }
}

fn truncate_in_steps(
    file: &File,
    inode: u64,
    mut length: u64,
    backlog: &Backlog,
) -> io::Result<()> {
    while length > STEP_BYTES {
        length -= STEP_BYTES;
        let start_time = Instant::now();
        file.set_len(length)?;
        backlog.set_file(inode, length, None);
        if backlog.get_byte_count() < MAX_PACED_BYTES {
            std::thread::sleep(start_time.elapsed() * PAUSE_FACTOR);
        }
    }
    Ok(())
}
