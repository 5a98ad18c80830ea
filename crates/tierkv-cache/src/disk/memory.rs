//! A deterministic in-memory disk with injectable faults, for tests and simulation.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tierkv_runtime::{Random, SeededRandom};
use tokio::time::Instant;

use super::busy_clock::BusyClock;
use super::{Disk, DiskFile, DiskLock, PAGE_BYTES, PageBuffer, PageRead, ReadPermit};

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    /// The delay of every operation, on `tokio::time`.
    pub latency: Duration,
    /// The least time between two operations: the inverse of the disk's operation rate.
    pub service_time: Duration,
    /// The further delay of a write, for each of its pages.
    pub page_write_time: Duration,
    /// The probability that an operation fails and has no effect. Use 1 for a dead disk.
    pub error_probability: f64,
    /// The probability that a read returns one flipped bit.
    pub bit_flip_probability: f64,
    /// The probability that a write stores only a prefix and reports success.
    pub torn_write_probability: f64,
    /// Writes that would grow the files past this total fail with `StorageFull`.
    pub capacity_bytes: Option<u64>,
}

/// A copy of all files of a [`MemoryDisk`], by name.
pub type DiskSnapshot = BTreeMap<String, Vec<u8>>;

type Content = Arc<Mutex<Vec<u8>>>;

struct Shared {
    random: SeededRandom,
    faults: Mutex<DiskFaults>,
    files: Mutex<BTreeMap<String, Content>>,
    stall_end: Mutex<Option<Instant>>,
    busy_until: Mutex<Option<Instant>>,
    write_clock: BusyClock,
    lock_identity: AtomicU64,
    /// Refers to the guard of the current lock, if there is one.
    lock_holder: Mutex<Weak<()>>,
}

impl Shared {
    fn draw(&self, probability: f64) -> bool {
        probability > 0.0 && (self.random.next_u64() >> 11) as f64 <= probability * 2f64.powi(53)
    }

    fn flip_random_bit(&self, bytes: &mut [u8]) {
        if let Some(bit_index) = (self.random.next_u64() as usize).checked_rem(bytes.len() * 8) {
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        }
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.lock().values().map(|content| content.lock().len() as u64).sum()
    }

    async fn begin_operation(&self) -> io::Result<DiskFaults> {
        let stall_end = *self.stall_end.lock();
        if let Some(end) = stall_end.filter(|end| Instant::now() < *end) {
            tokio::time::sleep_until(end).await;
        }
        let faults = *self.faults.lock();
        if !faults.service_time.is_zero() {
            let end = {
                let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
                let start = busy_until.map_or(now, |time| time.max(now));
                *busy_until.insert(start + faults.service_time)
            };
            tokio::time::sleep_until(end).await;
        }
        if !faults.latency.is_zero() {
            tokio::time::sleep(faults.latency).await;
        }
        if self.draw(faults.error_probability) {
            return Err(io::Error::other("injected disk error"));
        }
        Ok(faults)
    }
}

/// Pass the same instance to a restarted node to keep its files.
pub struct MemoryDisk(Arc<Shared>);

impl MemoryDisk {
    /// Disks with different seeds have different lock identities.
    pub fn new(seed: u64) -> Arc<Self> {
        let random = SeededRandom::new(seed);
        Arc::new(Self(Arc::new(Shared {
            lock_identity: random.next_u64().into(),
            random,
            faults: Mutex::default(),
            files: Mutex::default(),
            stall_end: Mutex::default(),
            busy_until: Mutex::default(),
            write_clock: BusyClock::default(),
            lock_holder: Mutex::default(),
        })))
    }

    /// Operations that start within `duration` continue together after it.
    pub fn start_stall(&self, duration: Duration) {
        *self.0.stall_end.lock() = Some(Instant::now() + duration);
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        *self.0.faults.lock() = faults;
    }

    pub fn take_snapshot(&self) -> DiskSnapshot {
        let files = self.0.files.lock();
        files.iter().map(|(name, content)| (name.clone(), content.lock().clone())).collect()
    }

    /// Replaces the directory with a copy of `snapshot`; an empty one wipes the disk. As on a real
    /// disk, the copy is unlocked and has a new lock identity, and open files keep their content.
    pub fn restore_snapshot(&self, snapshot: DiskSnapshot) {
        let files = snapshot.into_iter().map(|(name, bytes)| (name, Arc::new(bytes.into())));
        *self.0.files.lock() = files.collect();
        self.0.lock_identity.store(self.0.random.next_u64(), Ordering::Relaxed);
        self.release_lock();
    }

    /// Releases the lock as the death of its holder would.
    pub fn release_lock(&self) {
        *self.0.lock_holder.lock() = Weak::new();
    }

    /// Flips one stored bit of a random file.
    pub fn corrupt_random_bit(&self) {
        let files = self.0.files.lock();
        let index = (self.0.random.next_u64() as usize).checked_rem(files.len());
        if let Some(content) = index.and_then(|index| files.values().nth(index)) {
            self.0.flip_random_bit(&mut content.lock());
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.get_used_bytes()
    }

    fn wrap_file(&self, content: Content) -> Arc<dyn DiskFile> {
        Arc::new(MemoryFile { disk: self.0.clone(), content })
    }
}

#[async_trait]
impl Disk for MemoryDisk {
    async fn lock(&self) -> io::Result<DiskLock> {
        self.0.begin_operation().await?;
        let mut holder = self.0.lock_holder.lock();
        if holder.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let guard = Arc::new(());
        *holder = Arc::downgrade(&guard);
        let identity = Some(self.0.lock_identity.load(Ordering::Relaxed));
        Ok(DiskLock { identity, guard: Box::new(guard) })
    }

    async fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.begin_operation().await?;
        let files = self.0.files.lock();
        Ok(files.iter().map(|(name, bytes)| (name.clone(), bytes.lock().len() as u64)).collect())
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.begin_operation().await?;
        Ok(self.wrap_file(self.0.files.lock().get(name).ok_or(ErrorKind::NotFound)?.clone()))
    }

    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let _busy = self.0.write_clock.start_write();
        self.0.begin_operation().await?;
        let content = Content::default();
        self.0.files.lock().insert(name.into(), content.clone());
        Ok(self.wrap_file(content))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let _busy = self.0.write_clock.start_write();
        self.0.begin_operation().await?;
        let mut files = self.0.files.lock();
        let content = files.remove(old_name).ok_or(ErrorKind::NotFound)?;
        files.insert(new_name.into(), content);
        Ok(())
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.begin_operation().await?;
        self.0.files.lock().remove(name);
        Ok(())
    }

    fn get_write_duration(&self) -> Duration {
        self.0.write_clock.get_duration()
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.0.begin_operation().await.map(drop)
    }
}

#[derive(Clone)]
struct MemoryFile {
    disk: Arc<Shared>,
    content: Content,
}

impl MemoryFile {
    async fn copy_pages(self, first_page: u64, page_count: usize) -> io::Result<PageBuffer> {
        let faults = self.disk.begin_operation().await?;
        let content = self.content.lock();
        let tail = content.get(first_page as usize * PAGE_BYTES..).unwrap_or_default();
        let bytes = &tail[..tail.len().min(page_count * PAGE_BYTES)];
        if self.disk.draw(faults.bit_flip_probability) {
            let mut damaged = bytes.to_vec();
            self.disk.flip_random_bit(&mut damaged);
            return Ok(PageBuffer::from_padded(&damaged));
        }
        Ok(PageBuffer::from_padded(bytes))
    }
}

#[async_trait]
impl DiskFile for MemoryFile {
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead {
        let read = self.clone().copy_pages(first_page, page_count);
        PageRead::Boxed(Box::pin(async move {
            let _permit = permit;
            read.await
        }))
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        let _busy = self.disk.write_clock.start_write();
        let faults = self.disk.begin_operation().await?;
        if !faults.page_write_time.is_zero() {
            tokio::time::sleep(faults.page_write_time * (pages.len() / PAGE_BYTES) as u32).await;
        }
        let start = first_page as usize * PAGE_BYTES;
        let growth = (start + pages.len()).saturating_sub(self.content.lock().len());
        let is_full = |capacity| self.disk.get_used_bytes() + growth as u64 > capacity;
        if growth > 0 && faults.capacity_bytes.is_some_and(is_full) {
            return Err(ErrorKind::StorageFull.into());
        }
        let length = match self.disk.draw(faults.torn_write_probability) {
            true => self.disk.random.next_u64() as usize % pages.len().max(1),
            false => pages.len(),
        };
        let mut content = self.content.lock();
        let new_length = content.len().max(start + pages.len());
        content.resize(new_length, 0);
        content[start..start + length].copy_from_slice(&pages[..length]);
        Ok(())
    }

    async fn sync(&self) -> io::Result<()> {
        self.disk.begin_operation().await.map(drop)
    }
}
