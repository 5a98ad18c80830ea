//! One flat directory of files that are read and written in whole pages.

#[cfg(target_os = "linux")]
mod aio;
mod buffer;
mod busy_clock;
#[cfg(target_os = "linux")]
mod driver;
mod local;
mod local_file;
mod memory;
mod reclaimer;
#[cfg(target_os = "linux")]
mod ring;
mod set;
mod stall;
#[cfg(target_os = "linux")]
mod submitter;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
pub use buffer::PageBuffer;
use futures::FutureExt;
use futures::future::BoxFuture;
pub use local::{LocalDisk, ReadMethod, identify_location};
pub use memory::{DiskFaults, DiskSnapshot, MemoryDisk};
pub use set::DiskSet;
pub(crate) use set::INDEX_SEPARATOR;
pub use stall::StallableDisk;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

pub const PAGE_BYTES: usize = 4096;

/// An exclusive lock on a directory, released on drop.
pub struct DiskLock {
    /// Equal for two locks only if they exclude each other. `None` if the disk cannot tell.
    pub identity: Option<u64>,
    pub guard: Box<dyn Any + Send + Sync>,
}

#[async_trait]
pub trait Disk: Send + Sync {
    /// Creates the directory if needed and locks it. Fails with `WouldBlock` if it is locked.
    async fn lock(&self) -> io::Result<DiskLock>;
    /// Returns the name and byte length of every file.
    async fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Creates an empty file, which replaces any file of that name. Keep its handle only briefly:
    /// it does not count towards the limit of open files.
    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Succeeds also if there is no such file.
    async fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier renames and removals durable.
    async fn sync_directory(&self) -> io::Result<()>;
    /// Returns the total time during which a write or a change of the directory was in progress.
    fn get_write_duration(&self) -> Duration;
    /// Returns the space that removed and replaced files still take.
    fn get_unfreed_bytes(&self) -> u64 {
        0
    }
    /// Returns the number of devices over which the files are spread.
    fn get_device_count(&self) -> usize {
        1
    }
}

/// An open file. After its name is removed or replaced, it either keeps its content or fails.
#[async_trait]
pub trait DiskFile: Send + Sync {
    /// Starts a read, which returns fewer bytes than requested only at the end of the file. It holds
    /// `permit` while it occupies the device, even if the caller stops waiting.
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead;
    fn read_pages(&self, first_page: u64, page_count: usize) -> PageRead {
        self.start_read(first_page, page_count, None)
    }
    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()>;
    async fn sync(&self) -> io::Result<()>;
    /// Returns which of the [`Disk::get_device_count`] devices has the file.
    fn get_device_index(&self) -> usize {
        0
    }
}

pub type ReadPermit = Option<OwnedSemaphorePermit>;

/// A read in progress.
pub enum PageRead {
    Queued(oneshot::Receiver<io::Result<PageBuffer>>),
    Boxed(BoxFuture<'static, io::Result<PageBuffer>>),
}

impl Future for PageRead {
    type Output = io::Result<PageBuffer>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.get_mut() {
            Self::Queued(reply) => {
                reply.poll_unpin(context).map(|result| result.map_err(io::Error::other)?)
            }
            Self::Boxed(read) => read.poll_unpin(context),
        }
    }
}

/// Submits the calling thread's queued reads and finishes its completed ones, without waiting.
pub(crate) fn poll_thread_reads() {
    #[cfg(target_os = "linux")]
    driver::poll_drivers();
}

/// Treats a missing file or directory as empty.
pub(crate) fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(T::default()),
        other => other,
    }
}
