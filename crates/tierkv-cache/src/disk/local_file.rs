//! The files of a [`super::LocalDisk`].

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use rustix::fs::OFlags;
use tokio::sync::OwnedSemaphorePermit;

use super::reclaimer::Reclaimer;
use super::{DiskFile, PAGE_BYTES, PageBuffer, ReadMethod};

pub(super) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(operation).await?
}

pub(super) fn create_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    options
}

pub(super) fn open_direct(path: &Path, is_new: bool) -> io::Result<File> {
    let file = create_private_options().create_new(is_new).open(path)?;
    // This keeps the `Reclaimer` from truncating the file through another handle.
    file.try_lock_shared()?;
    // A file system without direct I/O refuses the flag, and then uses the page cache.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT | OFlags::NOATIME);
    Ok(file)
}

fn read_pages(file: &File, first_page: u64, page_count: usize) -> io::Result<PageBuffer> {
    let mut buffer = PageBuffer::with_capacity(page_count);
    let offset = first_page * PAGE_BYTES as u64;
    let byte_count = rustix::io::pread(file, buffer.get_spare_capacity(), offset)?.0.len();
    // SAFETY: `pread` initialized `byte_count` bytes.
    unsafe { buffer.advance(byte_count) };
    Ok(buffer)
}

fn write_pages(file: &File, first_page: u64, pages: &[u8]) -> io::Result<()> {
    file.write_all_at(pages, first_page * PAGE_BYTES as u64)
}

/// A file that keeps its descriptor.
pub(super) struct OpenFile {
    file: ManuallyDrop<Arc<File>>,
    read_method: ReadMethod,
    reclaimer: Reclaimer,
    _permit: Option<OwnedSemaphorePermit>,
}

impl OpenFile {
    pub fn new(
        file: File,
        read_method: ReadMethod,
        reclaimer: Reclaimer,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        Self { file: ManuallyDrop::new(file.into()), read_method, reclaimer, _permit: permit }
    }
}

impl Drop for OpenFile {
    /// Closing a deleted file frees its blocks, which must not stall a worker thread.
    fn drop(&mut self) {
        // SAFETY: The field is not used again.
        self.reclaimer.close_file(unsafe { ManuallyDrop::take(&mut self.file) });
    }
}

#[async_trait]
impl DiskFile for OpenFile {
    async fn read_pages(&self, first_page: u64, page_count: usize) -> io::Result<PageBuffer> {
        #[cfg(target_os = "linux")]
        if self.read_method == ReadMethod::IoUring
            && let Some(result) = super::ring::read_pages(&self.file, first_page, page_count).await
        {
            return result;
        }
        let file = Arc::clone(&self.file);
        run_blocking(move || read_pages(&file, first_page, page_count)).await
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        let file = Arc::clone(&self.file);
        run_blocking(move || write_pages(&file, first_page, &pages)).await
    }

    async fn sync(&self) -> io::Result<()> {
        let file = Arc::clone(&self.file);
        run_blocking(move || file.sync_all()).await
    }
}

/// A file past the limit of open files, which is opened for each operation on a pool thread.
pub(super) struct ReopenedFile {
    path: Arc<Path>,
    inode: u64,
}

impl ReopenedFile {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        Ok(Self { inode: path.symlink_metadata()?.ino(), path: path.into() })
    }

    async fn run<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (path, inode) = (self.path.clone(), self.inode);
        run_blocking(move || {
            let file = open_direct(&path, false)?;
            if file.metadata()?.ino() != inode {
                return Err(io::Error::new(ErrorKind::NotFound, "the cache file was replaced"));
            }
            operation(&file)
        })
        .await
    }
}

#[async_trait]
impl DiskFile for ReopenedFile {
    async fn read_pages(&self, first_page: u64, page_count: usize) -> io::Result<PageBuffer> {
        self.run(move |file| read_pages(file, first_page, page_count)).await
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        self.run(move |file| write_pages(file, first_page, &pages)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.run(File::sync_all).await
    }
}
