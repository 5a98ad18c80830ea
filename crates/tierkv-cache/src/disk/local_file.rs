//! The files of a [`super::LocalDisk`].

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::mem::ManuallyDrop;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use rustix::fs::OFlags;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::busy_clock::BusyClock;
use super::reclaimer::Reclaimer;
use super::{DiskFile, PAGE_BYTES, PageBuffer, PageRead, ReadMethod, ReadPermit};

/// Keeps a hung disk from taking all 512 threads of the blocking pool, which also resolves host names.
static POOL_THREADS: Semaphore = Semaphore::const_new(192);

pub(super) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = POOL_THREADS.acquire().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        operation()
    });
    task.await?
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

fn read_pages(file: &File, offset: u64, page_count: usize) -> io::Result<PageBuffer> {
    let mut buffer = PageBuffer::with_capacity(page_count);
    let byte_count = rustix::io::pread(file, buffer.get_spare_capacity(), offset)?.0.len();
    // SAFETY: `pread` initialized `byte_count` bytes.
    unsafe { buffer.advance(byte_count) };
    Ok(buffer)
}

fn write_pages(file: &File, first_page: u64, pages: &[u8]) -> io::Result<()> {
    file.write_all_at(pages, first_page * PAGE_BYTES as u64)
}

/// A request for pages.
pub(super) struct Read {
    pub file: Arc<File>,
    /// The `st_dev` of `file`.
    #[cfg_attr(not(target_os = "linux"), expect(unused))]
    pub device_id: u64,
    pub offset: u64,
    pub page_count: usize,
    pub reply: oneshot::Sender<io::Result<PageBuffer>>,
    permit: ReadPermit,
}

impl Read {
    fn start(
        file: Arc<File>,
        device_id: u64,
        offset: u64,
        page_count: usize,
        permit: ReadPermit,
        #[cfg_attr(not(target_os = "linux"), expect(unused))] method: ReadMethod,
    ) -> PageRead {
        let (reply, result) = oneshot::channel();
        let read = Self { file, device_id, offset, page_count, reply, permit };
        #[cfg(target_os = "linux")]
        let Err(read) = super::driver::queue_read(read, method) else {
            return PageRead::Queued(result);
        };
        read.start_on_pool();
        PageRead::Queued(result)
    }

    pub fn start_on_pool(self) {
        tokio::spawn(run_blocking(move || {
            if !self.reply.is_closed() {
                let _ = self.reply.send(read_pages(&self.file, self.offset, self.page_count));
            }
            drop(self.permit);
            Ok(())
        }));
    }
}

/// A file that keeps its descriptor.
pub(super) struct OpenFile {
    file: ManuallyDrop<Arc<File>>,
    device_id: u64,
    read_method: ReadMethod,
    reclaimer: Reclaimer,
    write_clock: BusyClock,
    _permit: Option<OwnedSemaphorePermit>,
}

impl OpenFile {
    pub fn new(
        file: File,
        read_method: ReadMethod,
        reclaimer: Reclaimer,
        write_clock: BusyClock,
        permit: Option<OwnedSemaphorePermit>,
    ) -> io::Result<Self> {
        Ok(Self {
            device_id: file.metadata()?.dev(),
            file: ManuallyDrop::new(file.into()),
            read_method,
            reclaimer,
            write_clock,
            _permit: permit,
        })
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
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead {
        let offset = first_page * PAGE_BYTES as u64;
        Read::start(
            Arc::clone(&self.file),
            self.device_id,
            offset,
            page_count,
            permit,
            self.read_method,
        )
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        let (file, write_clock) = (Arc::clone(&self.file), self.write_clock.clone());
        run_blocking(move || {
            let _busy = write_clock.start_write();
            write_pages(&file, first_page, &pages)
        })
        .await
    }

    async fn sync(&self) -> io::Result<()> {
        let file = Arc::clone(&self.file);
        run_blocking(move || file.sync_all()).await
    }
}

/// A file past the limit of open files, which is opened for each operation.
#[derive(Clone)]
pub(super) struct ReopenedFile {
    path: Arc<Path>,
    device_id: u64,
    inode: u64,
    read_method: ReadMethod,
}

impl ReopenedFile {
    pub fn new(path: PathBuf, read_method: ReadMethod) -> io::Result<Self> {
        let metadata = path.symlink_metadata()?;
        Ok(Self {
            device_id: metadata.dev(),
            inode: metadata.ino(),
            path: path.into(),
            read_method,
        })
    }

    /// Opens the file for reading if the kernel has its path cached, so that the call cannot block.
    #[cfg(target_os = "linux")]
    fn open_cached(&self) -> Option<File> {
        use rustix::fs::{CWD, Mode, ResolveFlags, openat2};
        let flags = OFlags::DIRECT | OFlags::NOATIME | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file =
            File::from(openat2(CWD, &*self.path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?);
        (file.metadata().ok()?.ino() == self.inode).then_some(file)
    }

    #[cfg(not(target_os = "linux"))]
    fn open_cached(&self) -> Option<File> {
        None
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
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead {
        let offset = first_page * PAGE_BYTES as u64;
        if let Some(file) = self.open_cached() {
            return Read::start(
                file.into(),
                self.device_id,
                offset,
                page_count,
                permit,
                self.read_method,
            );
        }
        let read = move |file: &File| {
            let _permit = permit;
            read_pages(file, offset, page_count)
        };
        let file = self.clone();
        PageRead::Boxed(Box::pin(async move { file.run(read).await }))
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        self.run(move |file| write_pages(file, first_page, &pages)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.run(File::sync_all).await
    }
}
