//! A directory of the local file system, accessed with direct I/O.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Once, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tierkv_runtime::Env;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use super::busy_clock::BusyClock;
use super::local_file::{
    OpenFile, ReopenedFile, create_private_options, open_direct, run_blocking,
};
use super::reclaimer::Reclaimer;
use super::{Disk, DiskFile, DiskLock, ignore_not_found};

const LOCK_FILE_NAME: &str = "lock";
const DIRECTORY_MODE: u32 = 0o700;
const STICKY_BIT: u32 = 0o1000;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

/// All disks together keep at most 3/8 of the process's limit of open files. Its first use raises the
/// soft limit to the hard limit.
static DESCRIPTOR_PERMITS: LazyLock<Arc<Semaphore>> = LazyLock::new(|| {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A refusal only makes some reads slower.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
    Arc::new(Semaphore::new(limit.min(u32::MAX.into()) as usize / 8 * 3))
});

/// How a [`LocalDisk`] reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReadMethod {
    /// io_uring if the host allows it, and otherwise `Aio`.
    #[default]
    IoUring,
    /// Linux native AIO if the host allows it, and otherwise `Pread`. Choose it where policy forbids
    /// attempts to use io_uring. See `journal/disk-reads.md`.
    Aio,
    /// `pread` on a thread pool, which costs several times the CPU time. Multi-threaded runtimes
    /// always use it.
    Pread,
}

pub struct LocalDisk {
    path: PathBuf,
    read_method: ReadMethod,
    /// One permit for each file that may stay open.
    descriptor_permits: Arc<Semaphore>,
    limit_warning: Once,
    lock_file: Mutex<Weak<File>>,
    reclaimer: Reclaimer,
    write_clock: BusyClock,
}

impl LocalDisk {
    /// It does not touch `path`.
    pub fn new(path: impl Into<PathBuf>, read_method: ReadMethod) -> Arc<Self> {
        Self::with_descriptor_permits(path.into(), read_method, DESCRIPTOR_PERMITS.clone())
    }

    pub(super) fn with_descriptor_permits(
        path: PathBuf,
        read_method: ReadMethod,
        descriptor_permits: Arc<Semaphore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            path,
            read_method,
            descriptor_permits,
            limit_warning: Once::new(),
            lock_file: Mutex::default(),
            reclaimer: Reclaimer::start(),
            write_clock: BusyClock::default(),
        })
    }

    /// Runs `unlink`, which removes or replaces `name`, and frees that file's blocks gradually.
    async fn unlink_file(
        &self,
        name: &str,
        unlink: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (path, reclaimer) = (self.path.join(name), self.reclaimer.clone());
        let write_clock = self.write_clock.clone();
        run_blocking(move || {
            let _busy = write_clock.start_write();
            let old_file = open_direct(&path, false);
            unlink(&path)?;
            if let Ok(file) = old_file {
                reclaimer.close_file(file.into());
            }
            Ok(())
        })
        .await
    }

    /// Runs `operation` on the directory, unless the locked one was moved or lazily unmounted. Its
    /// files then still exist, and their absence at `path` must not count as their deletion.
    async fn run_on_directory<T: Send + 'static>(
        &self,
        operation: fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let (path, lock_file) = (self.path.clone(), self.lock_file.lock().upgrade());
        run_blocking(move || {
            if let Some(locked) = lock_file.map(|file| file.metadata()).transpose()? {
                let is_in_place = fs::metadata(path.join(LOCK_FILE_NAME))
                    .is_ok_and(|found| (found.dev(), found.ino()) == (locked.dev(), locked.ino()));
                if !is_in_place && locked.nlink() > 0 {
                    return Err(io::Error::other("the cache directory was moved or unmounted"));
                }
            }
            operation(&path)
        })
        .await
    }
}

/// Returns a non-zero hash of the absolute `path` and of the mount point of its file system. The
/// directory need not exist. Another disk at the same mount point gives the same result.
pub fn identify_location(path: &Path) -> io::Result<u64> {
    let path = std::path::absolute(path)?;
    let (existing, resolved) = (path.ancestors())
        .find_map(|ancestor| Some((ancestor, ancestor.canonicalize().ok()?)))
        .ok_or(io::ErrorKind::NotFound)?;
    let device = fs::metadata(&resolved)?.dev();
    let is_on_device = |path: &&Path| fs::metadata(path).is_ok_and(|found| found.dev() == device);
    let mount_point = resolved.ancestors().take_while(is_on_device).last().unwrap_or(&resolved);
    let missing_components = path.components().skip(existing.components().count());
    let directory: PathBuf = resolved.components().chain(missing_components).collect();
    let names = [&*directory, mount_point].map(|path| path.as_os_str().as_encoded_bytes());
    Ok(xxh3_64(&names.join(&0)).max(1))
}

/// Identifies a locked file. Two locks on one inode of one running kernel exclude each other, and
/// a live holder keeps the inode number from being reused. A copy of the directory has another
/// inode, and a clone of the disk or machine has another boot ID.
fn identify_lock(mut file: &File) -> io::Result<u64> {
    let mut nonce = Vec::new();
    file.take(16).read_to_end(&mut nonce)?;
    if nonce.is_empty() {
        nonce.extend(Env::for_current_runtime().next_bytes::<16>());
        file.write_all(&nonce)?;
    }
    let metadata = file.metadata()?;
    let [device, inode] = [metadata.dev(), metadata.ino()].map(u64::to_le_bytes);
    Ok(xxh3_64(&[&fs::read(BOOT_ID_PATH)?[..], &device, &inode, &nonce].concat()))
}

fn restrict_directory_mode(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.mode() & STICKY_BIT != 0 {
        return Err(io::Error::other("it has the sticky bit, so other users depend on it"));
    }
    fs::set_permissions(path, fs::Permissions::from_mode(DIRECTORY_MODE))
}

fn list_regular_files(path: &Path) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let metadata = ignore_not_found(entry.metadata().map(Some))?.filter(fs::Metadata::is_file);
        if let (Some(metadata), Ok(name)) = (metadata, entry.file_name().into_string()) {
            files.push((name, metadata.len()));
        }
    }
    Ok(files)
}

#[async_trait]
impl Disk for LocalDisk {
    async fn lock(&self) -> io::Result<DiskLock> {
        let path = self.path.clone();
        let (identity, file) = run_blocking(move || {
            DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(&path)?;
            let file = create_private_options().create(true).open(path.join(LOCK_FILE_NAME))?;
            file.try_lock()?;
            // Only its owner can change a mounted volume's mode. The files are private in any case.
            if let Err(error) = restrict_directory_mode(&path) {
                tracing::warn!(%error, "cannot set the mode of the cache directory to 0700");
            }
            Ok((identify_lock(&file).ok(), Arc::new(file)))
        })
        .await?;
        *self.lock_file.lock() = Arc::downgrade(&file);
        Ok(DiskLock { identity, guard: Box::new(file) })
    }

    async fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.run_on_directory(list_regular_files).await
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let Ok(permit) = self.descriptor_permits.clone().try_acquire_owned() else {
            self.limit_warning.call_once(|| {
                tracing::info!(
                    "some cache files are opened for each read: raise the hard limit of open files"
                );
            });
            let read_method = self.read_method;
            return Ok(Arc::new(run_blocking(move || ReopenedFile::new(path, read_method)).await?));
        };
        let file = run_blocking(move || open_direct(&path, false)).await?;
        Ok(Arc::new(OpenFile::new(
            file,
            self.read_method,
            self.reclaimer.clone(),
            self.write_clock.clone(),
            Some(permit),
        )?))
    }

    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let (path, write_clock) = (self.path.join(name), self.write_clock.clone());
        let file = run_blocking(move || {
            let _busy = write_clock.start_write();
            ignore_not_found(fs::remove_file(&path))?;
            open_direct(&path, true)
        });
        Ok(Arc::new(OpenFile::new(
            file.await?,
            self.read_method,
            self.reclaimer.clone(),
            self.write_clock.clone(),
            None,
        )?))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let old_path = self.path.join(old_name);
        self.unlink_file(new_name, move |new_path| fs::rename(old_path, new_path)).await
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.unlink_file(name, |path| ignore_not_found(fs::remove_file(path))).await
    }

    fn get_unfreed_bytes(&self) -> u64 {
        self.reclaimer.get_backlog_bytes()
    }

    fn get_write_duration(&self) -> Duration {
        self.write_clock.get_duration()
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.run_on_directory(|path| File::open(path)?.sync_all()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_directories_share_one_limit_of_open_files() {
        let [first, second] = ["a", "b"].map(|path| LocalDisk::new(path, ReadMethod::Pread));
        assert!(Arc::ptr_eq(&first.descriptor_permits, &second.descriptor_permits));
    }
}
