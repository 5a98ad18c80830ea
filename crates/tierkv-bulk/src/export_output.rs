//! The destination of an export: a local directory, or a prefix of a bucket.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tempfile::NamedTempFile;
use tierkv_engine::retry_read;
use tierkv_store::{Condition, Priority, Store, StoreError};

use crate::durable_file::write_durably;

/// An object is uploaded from memory in one request, so a larger namespace gets several.
const MAX_OBJECT_BYTES: usize = 64 << 20;
const MAX_UPLOAD_COUNT: usize = 8;

pub enum ExportOutput {
    Directory(PathBuf),
    Bucket(Store),
}

/// Computes the checksum of the bytes on their way to the disk, so that it covers a faulty disk.
pub struct OutputFile {
    /// `None` for an object, whose bytes are in `buffer`.
    file: Option<NamedTempFile>,
    buffer: Vec<u8>,
    pub hasher: blake3::Hasher,
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let length = match &mut self.file {
            Some(file) => file.write(bytes)?,
            None => self.buffer.write(bytes)?,
        };
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.file.as_mut().map_or(Ok(()), Write::flush)
    }
}

impl ExportOutput {
    pub(crate) async fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        match self {
            Self::Directory(directory) => {
                std::fs::create_dir_all(directory)?;
                let names = (directory.read_dir()?)
                    .map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
                let mut names: Vec<String> = names.collect::<Result<_>>()?;
                names.retain(|name| name.starts_with(prefix));
                Ok(names)
            }
            Self::Bucket(store) => {
                let entries = retry_read(|| async {
                    Ok(store.list_all(prefix, Priority::Compaction).await?)
                })
                .await?;
                Ok(entries
                    .into_iter()
                    .map(|entry| entry.key)
                    .filter(|key| !key.is_empty())
                    .collect())
            }
        }
    }

    pub(crate) async fn remove_files(&self, names: &[String]) -> Result<()> {
        match self {
            Self::Directory(directory) => {
                for name in names {
                    match std::fs::remove_file(directory.join(name)) {
                        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                        result => result?,
                    }
                }
                Ok(std::fs::File::open(directory)?.sync_all()?)
            }
            Self::Bucket(store) => {
                let mut names = names.to_vec();
                while !names.is_empty() {
                    let deleted = retry_read(|| async { Ok(store.delete(&names).await?) }).await?;
                    ensure!(!deleted.is_empty(), "cannot delete {}", names[0]);
                    let deleted = std::collections::BTreeSet::from_iter(deleted);
                    names.retain(|name| !deleted.contains(name));
                }
                Ok(())
            }
        }
    }

    pub(crate) fn create_file(&self) -> Result<OutputFile> {
        let file = match self {
            // A temporary file is readable by its owner only.
            Self::Directory(directory) => Some(NamedTempFile::new_in(directory)?),
            Self::Bucket(_) => None,
        };
        Ok(OutputFile { file, buffer: Vec::new(), hasher: blake3::Hasher::new() })
    }

    /// Replaces the object `name` if it has other bytes, as long as `check_replacement` succeeds.
    pub(crate) async fn write_file<F: Future<Output = Result<()>>>(
        &self,
        name: &str,
        bytes: Bytes,
        check_replacement: impl Fn() -> F,
    ) -> Result<()> {
        let store = match self {
            Self::Directory(directory) => return write_durably(&directory.join(name), &bytes),
            Self::Bucket(store) => store,
        };
        let create = || async {
            match store.create(name, bytes.clone(), Priority::Compaction).await {
                Err(StoreError::Damaged { .. }) => Ok(false),
                result => Ok(result.map(|()| true)?),
            }
        };
        for _ in 0..MAX_UPLOAD_COUNT {
            if retry_read(create).await? {
                return Ok(());
            }
            let etag =
                retry_read(|| async { Ok(store.get_etag(name, Priority::Compaction).await?) })
                    .await?;
            check_replacement().await?;
            // Unlike a DELETE, this cannot apply late to a later object. `create` proves its result.
            let _ = store.put_once(name, bytes.clone(), Condition::IfMatch(etag)).await;
        }
        Err(StoreError::Damaged { key: name.into() }.into())
    }

    /// `output` is from [`Self::create_file`]. No other export may use `name`.
    pub(crate) async fn save_file(&self, name: &str, output: OutputFile) -> Result<()> {
        let Some(file) = output.file else {
            return self.write_file(name, output.buffer.into(), || async { Ok(()) }).await;
        };
        file.as_file().sync_all()?;
        file.persist(self.get_temporary_directory().join(name))?;
        Ok(())
    }

    pub(crate) fn get_max_file_bytes(&self) -> usize {
        if matches!(self, Self::Bucket(_)) { MAX_OBJECT_BYTES } else { usize::MAX }
    }

    pub(crate) fn get_temporary_directory(&self) -> PathBuf {
        match self {
            Self::Directory(directory) => directory.clone(),
            Self::Bucket(_) => std::env::temp_dir(),
        }
    }
}
