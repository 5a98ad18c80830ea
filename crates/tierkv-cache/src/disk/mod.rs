//! One flat directory of files that are read and written in whole pages.

mod buffer;
mod local;
mod local_file;
mod memory;
mod reclaimer;
#[cfg(target_os = "linux")]
mod ring;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::sync::Arc;

use async_trait::async_trait;
pub use buffer::PageBuffer;
pub use local::{LocalDisk, ReadMethod, identify_location};
pub use memory::{DiskFaults, DiskSnapshot, MemoryDisk};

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
}

/// An open file. After its name is removed or replaced, it either keeps its content or fails.
#[async_trait]
pub trait DiskFile: Send + Sync {
    /// Returns fewer bytes than requested only at the end of the file.
    async fn read_pages(&self, first_page: u64, page_count: usize) -> io::Result<PageBuffer>;
    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()>;
    async fn sync(&self) -> io::Result<()>;
}

/// Treats a missing file or directory as empty.
pub(crate) fn ignore_not_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(T::default()),
        other => other,
    }
}
