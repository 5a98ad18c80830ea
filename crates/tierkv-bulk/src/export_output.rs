//! The destination of an export: a local directory, or a prefix of a bucket.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tempfile::NamedTempFile;
use tierkv_engine::retry_read;
use tierkv_store::{Priority, Store, StoreError};

use crate::durable_file::write_durably;
use crate::export_manifest::{INCOMPLETE_MARKER, MANIFEST_NAME};

pub const FILE_PREFIX: &str = "namespace-";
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
    /// Marks the output as incomplete. It must be empty, or hold only an export that did not finish.
    pub(crate) async fn start_export(&self) -> Result<()> {
        let mut names = self.list_names().await?;
        let has_marker = names.extract_if(.., |name| name == INCOMPLETE_MARKER).count() > 0;
        let is_own = |name: &String| {
            name == MANIFEST_NAME
                || name.starts_with(".tmp")
                || (name.starts_with(FILE_PREFIX) && name.ends_with(".parquet"))
        };
        ensure!(names.iter().all(|name| has_marker && is_own(name)), "it is not empty");
        match has_marker {
            true => self.remove_files(&names).await,
            false => {
                self.write_file(INCOMPLETE_MARKER, b"The export has not finished.\n".into()).await
            }
        }
    }

    pub(crate) async fn finish_export(&self, manifest: Vec<u8>) -> Result<()> {
        self.write_file(MANIFEST_NAME, manifest).await?;
        self.remove_files(&[INCOMPLETE_MARKER.into()]).await
    }

    async fn list_names(&self) -> Result<Vec<String>> {
        match self {
            Self::Directory(directory) => {
                std::fs::create_dir_all(directory)?;
                directory
                    .read_dir()?
                    .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                    .collect()
            }
            Self::Bucket(store) => {
                let entries =
                    retry_read(|| async { Ok(store.list_all("", Priority::Compaction).await?) })
                        .await?;
                Ok(entries
                    .into_iter()
                    .map(|entry| entry.key)
                    .filter(|key| !key.is_empty())
                    .collect())
            }
        }
    }

    async fn remove_files(&self, names: &[String]) -> Result<()> {
        match self {
            Self::Directory(directory) => {
                names.iter().try_for_each(|name| std::fs::remove_file(directory.join(name)))?;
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

    async fn write_file(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (store, bytes) = match self {
            Self::Directory(directory) => return write_durably(&directory.join(name), &bytes),
            Self::Bucket(store) => (store, bytes::Bytes::from(bytes)),
        };
        for _ in 0..MAX_UPLOAD_COUNT {
            let upload = || async {
                match store.create(name, bytes.clone(), Priority::Compaction).await {
                    Err(StoreError::Damaged { .. }) => Ok(false),
                    result => Ok(result.map(|()| true)?),
                }
            };
            if retry_read(upload).await? {
                return Ok(());
            }
            self.remove_files(&[name.into()]).await?;
        }
        Err(StoreError::Damaged { key: name.into() }.into())
    }

    pub(crate) fn create_file(&self) -> Result<OutputFile> {
        let file = match self {
            // A temporary file is readable by its owner only.
            Self::Directory(directory) => Some(NamedTempFile::new_in(directory)?),
            Self::Bucket(_) => None,
        };
        Ok(OutputFile { file, buffer: Vec::new(), hasher: blake3::Hasher::new() })
    }

    /// `output` is from [`Self::create_file`].
    pub(crate) async fn save_file(&self, name: &str, output: OutputFile) -> Result<()> {
        let Some(file) = output.file else { return self.write_file(name, output.buffer).await };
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
