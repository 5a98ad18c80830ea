//! Local copies of the sources that are not files: standard input and S3 objects.
//!
//! An import verifies all its input before it writes a row, and a resumed one reads it again.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use tierkv_store::{ListEntry, Priority, Store, StoreError};

use super::options::ImportOptions;

const RANGE_BYTES: u64 = 4 << 20;
const CONCURRENT_RANGE_COUNT: usize = 4;
const CONCURRENT_OBJECT_COUNT: usize = 8;
const MAX_READ_COUNT: usize = 8;

/// The directory of the copies, which is removed on drop. It is named after the state file, so
/// that a repeated import also removes what a killed one left.
pub struct StagedSources {
    directory: PathBuf,
}

impl StagedSources {
    /// Replaces each `-` and `s3://` path of `options` by that of a local copy. `open_bucket` gets
    /// `s3://BUCKET`. Returns `None` if all sources are local.
    pub async fn create(
        options: &mut ImportOptions,
        open_bucket: impl AsyncFn(&str) -> Result<Store>,
    ) -> Result<Option<Self>> {
        let get_source = |path: &PathBuf| {
            path.to_str()
                .filter(|text| *text == "-" || text.starts_with("s3://"))
                .map(str::to_owned)
        };
        if options.paths.iter().find_map(get_source).is_none() {
            return Ok(None);
        }
        let staged = Self { directory: options.state_file.with_added_extension("sources") };
        if staged.directory.try_exists()? {
            std::fs::remove_dir_all(&staged.directory)?;
        }
        DirBuilder::new()
            .mode(0o700)
            .create(&staged.directory)
            .with_context(|| format!("cannot create {}", staged.directory.display()))?;
        for (index, path) in options.paths.iter_mut().enumerate() {
            let Some(source) = get_source(path) else { continue };
            let directory = staged.directory.join(index.to_string());
            std::fs::create_dir(&directory)?;
            let Some(location) = source.strip_prefix("s3://") else {
                ensure!(options.mapping.format.is_some(), "standard input needs --format");
                *path = directory.join("stdin");
                io::copy(&mut io::stdin().lock(), &mut File::create(&path)?)?;
                continue;
            };
            let (bucket, key) = location.split_once('/').unwrap_or((location, ""));
            let store = open_bucket(&format!("s3://{bucket}")).await?;
            *path = (download_source(&store, key, &directory).await)
                .with_context(|| format!("cannot download {source}"))?;
        }
        Ok(Some(staged))
    }
}

impl Drop for StagedSources {
    fn drop(&mut self) {
        match std::fs::remove_dir_all(&self.directory) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                eprintln!("warning: cannot remove {}: {error}", self.directory.display())
            }
            _ => {}
        }
    }
}

/// Repeats `read` until two consecutive results are equal, because foreign objects and listings
/// carry no checksum.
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

/// Downloads the object `key`, or else all objects under `key/`. Returns the path of the copy.
async fn download_source(store: &Store, key: &str, directory: &Path) -> Result<PathBuf> {
    let list_objects = async || {
        let mut entries =
            read_confirmed(async || store.list_all(key, Priority::Warmup).await).await?;
        // Consoles and Hadoop mark a directory with an empty object whose key ends in a slash.
        entries.retain(|entry| Path::new(&entry.key).starts_with(key) && !entry.key.ends_with('/'));
        anyhow::Ok(entries)
    };
    let entries = list_objects().await?;
    ensure!(!entries.is_empty(), "no object has this key, or is in this directory");
    let progress = ProgressBar::new(entries.iter().map(|entry| entry.length).sum())
        .with_style(ProgressStyle::with_template("{wide_bar} {percent}% downloaded ETA {eta}")?);
    futures::stream::iter(&entries)
        .map(|entry| download_object(store, entry, directory, &progress))
        .buffer_unordered(CONCURRENT_OBJECT_COUNT)
        .try_collect::<()>()
        .await?;
    progress.finish_and_clear();
    ensure!(list_objects().await? == entries, "its objects changed during the download");
    Ok(directory.join(key))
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
    let etag = store.get_etag(key, Priority::Warmup).await?;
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
        store.get_etag(key, Priority::Warmup).await? == etag,
        "{key:?} changed during the download"
    );
    Ok(())
}
