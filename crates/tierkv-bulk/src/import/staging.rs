//! Local copies of the sources that are not files: standard input and S3 objects.
//!
//! An import verifies all its input before it writes a row, and a resumed one reads it again.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use tierkv_store::{ListEntry, Priority, Store, StoreError};

use super::options::ImportOptions;
use super::source_checksum::verify_checksums;
use super::table_formats::{list_enclosing_log_directories, refuse_transaction_log};
use crate::export_manifest::{ExportManifest, MANIFEST_NAME};

const RANGE_BYTES: u64 = 4 << 20;
const CONCURRENT_RANGE_COUNT: usize = 4;
const CONCURRENT_OBJECT_COUNT: usize = 8;
const MAX_READ_COUNT: usize = 8;
const STANDARD_INPUT_NAME: &str = "stdin";

enum RemoteSource {
    StandardInput,
    Objects { url: String, store: Store, key: String },
}

/// The directory of the copies, which is removed on drop. It is named after the state file, so
/// that a repeated import also removes what a killed one left.
pub struct StagedSources {
    directory: PathBuf,
    /// By the index of the path.
    sources: BTreeMap<usize, RemoteSource>,
}

impl StagedSources {
    /// Replaces each `-` and `s3://` path of `options` by that of a local copy, which
    /// [`Self::copy_sources`] creates. `open_bucket` gets `s3://BUCKET`.
    pub async fn create(
        options: &mut ImportOptions,
        open_bucket: impl AsyncFn(&str) -> Result<Store>,
    ) -> Result<Self> {
        let directory = options.state_file.with_added_extension("sources");
        let mut sources = BTreeMap::new();
        for (index, path) in options.paths.iter_mut().enumerate() {
            let url = path.to_str().unwrap_or_default().to_owned();
            let directory = directory.join(index.to_string());
            if url == "-" {
                ensure!(options.mapping.format.is_some(), "standard input needs --format");
                *path = directory.join(STANDARD_INPUT_NAME);
                sources.insert(index, RemoteSource::StandardInput);
            } else if let Some(location) = url.strip_prefix("s3://") {
                let (bucket, key) = location.split_once('/').unwrap_or((location, ""));
                let store = open_bucket(&format!("s3://{bucket}")).await?;
                *path = directory.join(key);
                sources.insert(index, RemoteSource::Objects { store, key: key.into(), url });
            }
        }
        Ok(Self { directory, sources })
    }

    pub async fn copy_sources(&self) -> Result<()> {
        if self.sources.is_empty() {
            return Ok(());
        } else if self.directory.try_exists()? {
            std::fs::remove_dir_all(&self.directory)?;
        }
        DirBuilder::new()
            .mode(0o700)
            .create(&self.directory)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        for (index, source) in &self.sources {
            let directory = self.directory.join(index.to_string());
            std::fs::create_dir(&directory)?;
            match source {
                RemoteSource::StandardInput => {
                    let mut file = File::create(directory.join(STANDARD_INPUT_NAME))?;
                    io::copy(&mut io::stdin().lock(), &mut file)?;
                }
                RemoteSource::Objects { url, store, key } => {
                    (download_source(store, key, &directory).await)
                        .with_context(|| format!("cannot download {url}"))?
                }
            }
        }
        Ok(())
    }

    /// Returns the absolute path or URL of each source, or `-` for standard input. It reads none.
    pub(super) fn list_locations(&self, options: &ImportOptions) -> Result<Vec<PathBuf>> {
        let get_location = |(index, path): (usize, &PathBuf)| {
            let location = match self.sources.get(&index) {
                Some(RemoteSource::StandardInput) => "-".into(),
                Some(RemoteSource::Objects { store, key, .. }) => {
                    format!("{}/{key}", store.get_location()).into()
                }
                // `open_inputs` reports a missing file.
                None => path.canonicalize().or_else(|_| std::path::absolute(path))?,
            };
            Ok(location.components().collect())
        };
        options.paths.iter().enumerate().map(get_location).collect()
    }

    /// Returns the source time of the first path. It needs no copy, and reads at most one manifest.
    pub(super) async fn read_source_time_ms(&self, options: &ImportOptions) -> Result<u64> {
        let path = &options.paths[0];
        let manifest = match (options.source_time_ms, self.sources.get(&0)) {
            (Some(time_ms), _) => return Ok(time_ms),
            (_, Some(RemoteSource::StandardInput)) => None,
            (_, Some(RemoteSource::Objects { url, store, key })) => (download_manifest(store, key)
                .await)
                .with_context(|| format!("cannot read {MANIFEST_NAME} of {url}"))?,
            (_, None) => ExportManifest::read_from_directory(
                path.parent().filter(|_| !path.is_dir()).unwrap_or(path),
            )?,
        };
        Ok(manifest.map_or(0, |manifest| manifest.source_time_ms))
    }
}

impl Drop for StagedSources {
    fn drop(&mut self) {
        if self.sources.is_empty() {
            return;
        }
        match std::fs::remove_dir_all(&self.directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                eprintln!("warning: cannot remove {}: {error}", self.directory.display())
            }
            _ => {}
        }
    }
}

/// Repeats `read` until two consecutive results are equal, because listings and many foreign
/// objects carry no checksum.
async fn read_confirmed<T: PartialEq>(read: impl AsyncFn() -> Result<T, StoreError>) -> Result<T> {
    let mut previous = read().await?;
    for _ in 1..MAX_READ_COUNT {
        let current = read().await?;
        if current == previous {
            return Ok(current);
        }
        previous = current;
    }
    bail!("each of {MAX_READ_COUNT} replies of the store differed from the previous one")
}

async fn download_manifest(store: &Store, directory_key: &str) -> Result<Option<ExportManifest>> {
    let key = Path::new(directory_key).join(MANIFEST_NAME).display().to_string();
    let read = async || match store.get_object(&key, Priority::Warmup).await {
        Err(StoreError::NotFound { .. }) => Ok(None),
        result => result.map(|object| Some(object.bytes)),
    };
    read_confirmed(read).await?.map(|bytes| ExportManifest::from_bytes(&bytes)).transpose()
}

/// Downloads the object `key`, or else all objects under `key/`.
async fn download_source(store: &Store, key: &str, directory: &Path) -> Result<()> {
    let list_objects = async || {
        let mut entries =
            read_confirmed(async || store.list_all(key, Priority::Warmup).await).await?;
        // Consoles and Hadoop mark a directory with an empty object whose key ends in a slash.
        entries.retain(|entry| Path::new(&entry.key).starts_with(key) && !entry.key.ends_with('/'));
        anyhow::Ok(entries)
    };
    let entries = list_objects().await?;
    ensure!(!entries.is_empty(), "no object has this key, or is in this directory");
    for directory in list_enclosing_log_directories(Path::new(key)) {
        let prefix = format!("{}/", directory.display());
        let list_log = async || {
            // Iceberg's log is only a part of its directory.
            let result = match directory.ends_with("metadata") {
                true => store.list_all(&prefix, Priority::Warmup).await,
                false => store.list_page(&prefix, None).await.map(|page| page.entries),
            };
            match result {
                // Credentials are often limited to the prefix of the source.
                Err(StoreError::Denied { .. }) => Ok(Vec::new()),
                result => result,
            }
        };
        read_confirmed(list_log)
            .await?
            .iter()
            .try_for_each(|entry| refuse_transaction_log(entry.key.as_ref()))?;
    }
    let progress = ProgressBar::new(entries.iter().map(|entry| entry.length).sum())
        .with_style(ProgressStyle::with_template("{wide_bar} {percent}% downloaded ETA {eta}")?);
    futures::stream::iter(&entries)
        .map(|entry| download_object(store, entry, directory, &progress))
        .buffer_unordered(CONCURRENT_OBJECT_COUNT)
        .try_collect::<()>()
        .await?;
    progress.finish_and_clear();
    ensure!(list_objects().await? == entries, "its objects changed during the download");
    Ok(())
}

async fn download_object(
    store: &Store,
    entry: &ListEntry,
    directory: &Path,
    progress: &ProgressBar,
) -> Result<()> {
    let key = &entry.key;
    let is_relative = Path::new(key).components().all(|part| matches!(part, Component::Normal(_)));
    ensure!(is_relative, "the object key {key:?} is not a relative path");
    let path = directory.join(key);
    std::fs::create_dir_all(path.parent().expect("the path is in a directory"))?;
    let mut file = File::create_new(&path).with_context(|| format!("cannot save {key:?}"))?;
    let metadata = store.get_metadata(key, Priority::Warmup).await?;
    let download_range = |start: u64| {
        let end = entry.length.min(start + RANGE_BYTES);
        read_confirmed(async move || {
            store.get_range(key, start..end, Priority::Warmup, None, |_| true).await
        })
    };
    let mut ranges = futures::stream::iter((0..entry.length).step_by(RANGE_BYTES as usize))
        .map(download_range)
        .buffered(CONCURRENT_RANGE_COUNT);
    while let Some(bytes) = ranges.try_next().await? {
        file.write_all(&bytes).with_context(|| format!("cannot write {}", path.display()))?;
        progress.inc(bytes.len() as u64);
    }
    ensure!(
        store.get_etag(key, Priority::Warmup).await? == metadata.etag,
        "{key:?} changed during the download"
    );
    let verification =
        tokio::task::spawn_blocking(move || verify_checksums(&path, &metadata.checksums));
    verification.await?.with_context(|| format!("cannot verify {key:?}"))
}
