//! Injects stalls into another disk, for tests and for `tierkv bench tiers --disk-stall`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tierkv_runtime::{Env, TaskClass};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::busy_clock::BusyClock;
use super::{Disk, DiskFile, DiskLock, PageBuffer, PageRead, ReadPermit};

struct Stall {
    env: Env,
    end_time: Mutex<Option<Instant>>,
    write_clock: BusyClock,
}

impl Stall {
    fn get_end_time(&self) -> Option<Instant> {
        self.end_time.lock().filter(|end_time| Instant::now() < *end_time)
    }

    async fn wait_for_end(&self) {
        while let Some(end_time) = self.get_end_time() {
            sleep_until(end_time).await;
        }
    }

    async fn delay_write(&self) {
        let _busy = self.write_clock.start_write();
        self.wait_for_end().await;
    }
}

pub struct StallableDisk {
    disk: Arc<dyn Disk>,
    stall: Arc<Stall>,
}

impl StallableDisk {
    pub fn new(env: &Env, disk: Arc<dyn Disk>) -> Arc<Self> {
        let (end_time, write_clock) = Default::default();
        Arc::new(Self { disk, stall: Arc::new(Stall { env: env.clone(), end_time, write_clock }) })
    }

    /// Operations that start within `duration` complete together after it. As in a device, a read
    /// keeps its permit until then, even if it is cancelled.
    pub fn start_stall(&self, duration: Duration) {
        *self.stall.end_time.lock() = Some(Instant::now() + duration);
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(StallableFile { file, stall: self.stall.clone() })
    }
}

#[async_trait]
impl Disk for StallableDisk {
    async fn lock(&self) -> io::Result<DiskLock> {
        self.stall.wait_for_end().await;
        self.disk.lock().await
    }

    async fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.stall.wait_for_end().await;
        self.disk.list_files().await
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.stall.wait_for_end().await;
        Ok(self.wrap_file(self.disk.open_file(name).await?))
    }

    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.stall.delay_write().await;
        Ok(self.wrap_file(self.disk.create_file(name).await?))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.stall.delay_write().await;
        self.disk.rename_file(old_name, new_name).await
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.stall.delay_write().await;
        self.disk.remove_file(name).await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.stall.wait_for_end().await;
        self.disk.sync_directory().await
    }

    fn get_unfreed_bytes(&self) -> u64 {
        self.disk.get_unfreed_bytes()
    }

    fn get_write_duration(&self) -> Duration {
        self.disk.get_write_duration() + self.stall.write_clock.get_duration()
    }

    fn get_device_count(&self) -> usize {
        self.disk.get_device_count()
    }
}

struct StallableFile {
    file: Arc<dyn DiskFile>,
    stall: Arc<Stall>,
}

#[async_trait]
impl DiskFile for StallableFile {
    fn start_read(&self, first_page: u64, page_count: usize, permit: ReadPermit) -> PageRead {
        if self.stall.get_end_time().is_none() {
            return self.file.start_read(first_page, page_count, permit);
        }
        let (file, stall) = (self.file.clone(), self.stall.clone());
        let (sender, receiver) = oneshot::channel();
        self.stall.env.spawn_detached(TaskClass::Current, async move {
            stall.wait_for_end().await;
            let _ = sender.send(file.start_read(first_page, page_count, permit).await);
        });
        PageRead::Queued(receiver)
    }

    async fn write_pages(&self, first_page: u64, pages: PageBuffer) -> io::Result<()> {
        self.stall.delay_write().await;
        self.file.write_pages(first_page, pages).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.stall.wait_for_end().await;
        self.file.sync().await
    }

    fn get_device_index(&self) -> usize {
        self.file.get_device_index()
    }
}
