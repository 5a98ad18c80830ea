//! The exclusive lock on a node's cache directory, its identity, and small durable state files.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tierkv_format::checksum::compute_crc64;
use tierkv_runtime::Env;
use tokio::time::timeout;

use crate::disk::{Disk, DiskLock, INDEX_SEPARATOR, PAGE_BYTES, PageBuffer, ignore_not_found};

const MAX_STATE_BYTES: usize = 1 << 20;
const STATE_SUFFIX: &str = ".state";
const STATE_VERSION: u32 = 1;
const STATE_HEADER_BYTES: usize = 16;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("another process holds the lock on the cache directory")]
    InUse,
    #[error("cannot use the cache directory: {0}; repair it, or set cache_dir to another one")]
    Unusable(io::Error),
}

/// A cache directory. It is locked until every reference is dropped.
pub struct CacheDirectory {
    disk: Arc<dyn Disk>,
    disk_id: u64,
    _lock: DiskLock,
    state_write_lock: tokio::sync::Mutex<()>,
}

async fn run_with_timeout<T>(operation: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(OPERATION_TIMEOUT, operation).await?
}

fn get_state_file_name(name: &str) -> io::Result<String> {
    if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') {
        let message = format!("state name {name:?} is not made of letters, digits and hyphens");
        return Err(io::Error::new(ErrorKind::InvalidInput, message));
    }
    Ok(format!("{name}{STATE_SUFFIX}"))
}

fn compute_state_checksum(name: &str, bytes: &[u8]) -> u64 {
    compute_crc64(&[name.as_bytes(), bytes].concat())
}

fn decode_state(name: &str, file: &[u8]) -> Option<Bytes> {
    let mut header = file.get(..STATE_HEADER_BYTES)?;
    let (checksum, version, length) =
        (header.get_u64_le(), header.get_u32_le(), header.get_u32_le());
    let state = file[STATE_HEADER_BYTES..].get(..length as usize)?;
    (version == STATE_VERSION && checksum == compute_state_checksum(name, state))
        .then(|| Bytes::copy_from_slice(state))
}

impl CacheDirectory {
    /// Creates the directory if it is missing, and locks it.
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Arc<Self>, DirectoryError> {
        let lock = run_with_timeout(disk.lock()).await.map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => DirectoryError::InUse,
            _ => DirectoryError::Unusable(error),
        })?;
        let disk_id = lock.identity.unwrap_or_else(|| env.next_u64());
        Ok(Arc::new(Self { disk, disk_id, _lock: lock, state_write_lock: Default::default() }))
    }

    /// Returns an ID that an earlier process had only if it has released this directory's lock (T2).
    /// The ID survives a process restart, but not a reboot, a copy or a restore.
    pub fn get_disk_id(&self) -> u64 {
        self.disk_id
    }

    /// Returns a nonzero ID that stays with the files of all disks. If the stored one of any disk cannot
    /// be read, the result is a new ID, because that disk may have been replaced.
    pub async fn load_persistent_id(&self, env: &Env) -> u64 {
        let mut id = self.load_device_id(env, "").await;
        for index in 1..self.disk.get_device_count() {
            let prefix = format!("{index}{INDEX_SEPARATOR}");
            id = id.wrapping_add(self.load_device_id(env, &prefix).await);
        }
        id.max(1)
    }

    async fn load_device_id(&self, env: &Env, file_prefix: &str) -> u64 {
        const STATE_NAME: &str = "directory-id";
        const ATTEMPT_COUNT: usize = 3;
        let file_name = format!("{file_prefix}{STATE_NAME}{STATE_SUFFIX}");
        let new_id = env.next_u64().max(1);
        for attempt in 1..=ATTEMPT_COUNT {
            match self.read_state_file(STATE_NAME, &file_name).await {
                Ok(Some(mut bytes)) if bytes.len() == size_of::<u64>() => {
                    return bytes.get_u64_le();
                }
                Err(error) if attempt < ATTEMPT_COUNT || error.kind() != ErrorKind::InvalidData => {
                }
                _ if self
                    .write_state_file(STATE_NAME, &file_name, &new_id.to_le_bytes())
                    .await
                    .is_ok() =>
                {
                    break;
                }
                _ => {}
            }
        }
        new_id
    }

    pub(crate) fn get_disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Returns the names of all states.
    pub async fn list_states(&self) -> io::Result<Vec<String>> {
        let files = run_with_timeout(self.disk.list_files()).await?;
        let names = files.iter().filter_map(|(file_name, _)| file_name.strip_suffix(STATE_SUFFIX));
        Ok(names.filter(|name| !name.contains(INDEX_SEPARATOR)).map(String::from).collect())
    }

    /// Returns the last state written as `name`, or `None`. A damaged file is an `InvalidData` error.
    /// The directory may come from another cluster, so put the cluster ID in the name or the state.
    pub async fn read_state(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.read_state_file(name, &get_state_file_name(name)?).await
    }

    async fn read_state_file(&self, name: &str, file_name: &str) -> io::Result<Option<Bytes>> {
        let disk = self.get_disk();
        run_with_timeout(async {
            let Some(file) = ignore_not_found(disk.open_file(file_name).await.map(Some))? else {
                return Ok(None);
            };
            let pages = file.read_pages(0, MAX_STATE_BYTES / PAGE_BYTES + 1).await?;
            decode_state(name, &pages).map(Some).ok_or_else(|| {
                io::Error::new(ErrorKind::InvalidData, format!("{file_name} fails its checksum"))
            })
        })
        .await
    }

    /// Replaces the state `name`, of at most 1 MiB, atomically and durably.
    pub async fn write_state(&self, name: &str, state: &[u8]) -> io::Result<()> {
        self.write_state_file(name, &get_state_file_name(name)?, state).await
    }

    async fn write_state_file(&self, name: &str, file_name: &str, state: &[u8]) -> io::Result<()> {
        let disk = self.get_disk();
        if state.len() > MAX_STATE_BYTES {
            let message =
                format!("state {name} has {} bytes, above {MAX_STATE_BYTES}", state.len());
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let mut bytes = Vec::new();
        bytes.put_u64_le(compute_state_checksum(name, state));
        bytes.put_u32_le(STATE_VERSION);
        bytes.put_u32_le(state.len() as u32);
        bytes.put_slice(state);
        run_with_timeout(async {
            let _write_lock = self.state_write_lock.lock().await;
            let temporary_name = format!("{file_name}.new");
            let file = disk.create_file(&temporary_name).await?;
            file.write_pages(0, PageBuffer::from_padded(&bytes)).await?;
            file.sync().await?;
            disk.rename_file(&temporary_name, file_name).await?;
            disk.sync_directory().await
        })
        .await
    }
}
