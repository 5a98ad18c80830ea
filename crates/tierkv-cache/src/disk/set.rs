//! Several disks as one directory. See `journal/several-cache-disks.md`.
//!
//! A hash of its name assigns each file of rows to one disk, and the first disk has all other files. The
//! name `INDEX/NAME` addresses a file on a given disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Disk, DiskFile, DiskLock, PageBuffer, PageRead, ReadPermit, ignore_not_found};
use crate::ssd::FILE_SUFFIX;

pub(crate) const INDEX_SEPARATOR: char = '/';

pub struct DiskSet(Vec<Arc<dyn Disk>>);

impl DiskSet {
    /// Returns `first_disk` itself if there are no `extra_disks`.
    pub fn combine_disks(
        first_disk: Arc<dyn Disk>,
        extra_disks: Vec<Arc<dyn Disk>>,
    ) -> Arc<dyn Disk> {
        if extra_disks.is_empty() {
            return first_disk;
        }
        Arc::new(Self([first_disk].into_iter().chain(extra_disks).collect()))
    }

    /// Returns the index of the disk of `name`, and the file's name there. A file and its temporary
    /// version share a disk, and a further disk takes files only for itself.
    fn locate_file<'a>(&self, name: &'a str) -> (usize, &'a str) {
        if let Some((index, name)) = name.split_once(INDEX_SEPARATOR) {
            return (index.parse().expect("name starts with the index of a disk"), name);
        }
        let Some((stem, _)) = name.split_once(FILE_SUFFIX) else { return (0, name) };
        let get_weight = |index: &usize| xxh3_64_with_seed(stem.as_bytes(), *index as u64);
        ((0..self.0.len()).max_by_key(get_weight).expect("the set has a disk"), name)
    }
}

#[async_trait]
impl Disk for DiskSet {
    /// The identity is that of the first disk: two processes that share its lock exclude each other.
    async fn lock(&self) -> io::Result<DiskLock> {
        let mut locks = vec![self.0[0].lock().await?];
        for (index, disk) in self.0.iter().enumerate().skip(1) {
            locks.push(disk.lock().await.map_err(|error| {
                io::Error::new(error.kind(), format!("entry {index} of extra_cache_dirs: {error}"))
            })?);
        }
        Ok(DiskLock { identity: locks[0].identity, guard: Box::new(locks) })
    }

    /// A file that another set of disks has left on the wrong one is listed as `INDEX/NAME`. The cache
    /// deletes it like any file whose name is not that of a segment.
    async fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        // Callers take a missing directory for an empty one, which must not hide the other disks' files.
        let listings = self.0.iter().map(async |disk| ignore_not_found(disk.list_files().await));
        for (index, listing) in try_join_all(listings).await?.into_iter().enumerate() {
            files.extend(listing.into_iter().map(|(name, length)| {
                match self.locate_file(&name).0 == index {
                    true => (name, length),
                    false => (format!("{index}{INDEX_SEPARATOR}{name}"), length),
                }
            }));
        }
        Ok(files)
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let (index, name) = self.locate_file(name);
        Ok(Arc::new(MemberFile { file: self.0[index].open_file(name).await?, device_index: index }))
    }

    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let (index, name) = self.locate_file(name);
        Ok(Arc::new(MemberFile {
            file: self.0[index].create_file(name).await?,
            device_index: index,
        }))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let [(old_index, old_name), (new_index, new_name)] =
            [old_name, new_name].map(|name| self.locate_file(name));
        if old_index != new_index {
            return Err(io::ErrorKind::CrossesDevices.into());
        }
        self.0[new_index].rename_file(old_name, new_name).await
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        let (index, name) = self.locate_file(name);
        self.0[index].remove_file(name).await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let syncs = self.0.iter().map(async |disk| ignore_not_found(disk.sync_directory().await));
        try_join_all(syncs).await.map(drop)
    }

    fn get_unfreed_bytes(&self) -> u64 {
        self.0.iter().map(|disk| disk.get_unfreed_bytes()).sum()
    }

    fn get_write_duration(&self) -> Duration {
        self.0.iter().map(|disk| disk.get_write_duration()).sum()
    }

    fn get_device_count(&self) -> usize {
        self.0.len()
    }
}

struct MemberFile {
    file: Arc<dyn DiskFile>,
    device_index: usize,
}

#[async_trait]
impl DiskFile for MemberFile {
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead {
        self.file.start_read(first_page, page_count, permit)
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        self.file.write_pages(first_page, pages).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.file.sync().await
    }

    fn get_device_index(&self) -> usize {
        self.device_index
    }
}
