//! Keeps a peer's table files out of the page cache, which would otherwise be a RAM cache without a limit.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use tierkv_testkit::process::pin_current_thread;

const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

/// Evicts until it is dropped.
pub struct PageCacheEviction {
    _stop_sender: Sender<()>,
}

impl PageCacheEviction {
    /// The thread runs on `cpus`, so that it takes no time from the servers.
    pub fn start(directory: PathBuf, cpus: Vec<usize>) -> Self {
        let (_stop_sender, stop_receiver) = channel();
        std::thread::spawn(move || {
            if let Err(error) = pin_current_thread(&cpus) {
                eprintln!("warning: cannot pin the page cache eviction to CPUs {cpus:?}: {error}");
            }
            while stop_receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                evict_table_files(&directory);
            }
        });
        Self { _stop_sender }
    }
}

/// Skips the files that the server deletes meanwhile.
fn evict_table_files(directory: &Path) {
    for path in directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.is_dir() {
            evict_table_files(&path);
        } else if path.extension().is_some_and(|extension| extension == "sst")
            && let Ok(file) = File::open(&path)
            && let Err(error) = fadvise(file, 0, None, Advice::DontNeed)
        {
            eprintln!("warning: cannot evict {} from the page cache: {error}", path.display());
        }
    }
}
