//! Listing and verifying the input files, before anything is written.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use walkdir::WalkDir;

use super::name_order::sort_paths;
use super::options::{Format, ImportOptions};
use super::parquet_source::count_export_rows;
use super::state::Target;
use super::table_formats::{refuse_enclosing_table, refuse_transaction_log};
use super::text::{Compression, open_decompressed, verify_utf_16};
use crate::export_manifest::{
    ExportManifest, ExportedSnapshot, INCOMPLETE_MARKER, MANIFEST_NAME, compute_checksum,
};

/// A column whose value is in a directory name of the form `name=value`.
#[derive(Debug)]
pub struct Partition {
    pub name: String,
    pub value: Option<Vec<u8>>,
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: Format,
    pub partitions: Vec<Partition>,
    pub length: u64,
    /// The length after decompression.
    pub content_length: u64,
    pub checksum: String,
    /// 0 if unknown.
    pub source_time_ms: u64,
    /// Set for an export of the target cluster, unless `--source-time` is later than its own.
    pub snapshot: Option<ExportedSnapshot>,
    pub is_export: bool,
    /// Whether the file is part of an export of the target cluster.
    pub is_own_export: bool,
    /// Whether some file under the same path argument has content.
    pub may_be_empty: bool,
    modification_time: SystemTime,
}

impl InputFile {
    fn open(path: &Path, root: &Path, options: &ImportOptions) -> Result<Self> {
        let metadata = path.metadata()?;
        ensure!(
            metadata.is_file(),
            "it is not a regular file, which resuming needs; pass it on standard input, as the path -"
        );
        let is_compressed = Compression::from_path(path).is_some()
            && options.mapping.format != Some(Format::Parquet);
        let content_path = if is_compressed { &path.with_extension("") } else { path };
        let extension =
            content_path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        ensure!(
            !["bz2", "xz", "zip"].contains(&&*extension)
                || options.mapping.format == Some(Format::Parquet),
            "it is compressed with neither gzip nor Zstandard; decompress it first"
        );
        let format = (options.mapping.format)
            .or_else(|| clap::ValueEnum::from_str(&extension, false).ok())
            .context("its name does not end in .parquet, .csv, .tsv or .jsonl; pass --format")?;
        let mut content_length = metadata.len();
        // The suffix of a Parquet file names the codec of its pages.
        if is_compressed && format != Format::Parquet {
            // The checksum of a compressed stream is at its end.
            content_length = std::io::copy(&mut open_decompressed(path)?, &mut std::io::sink())
                .context("it cannot be decompressed")?;
        }
        if format != Format::Parquet {
            verify_utf_16(path)?;
        }
        let directories = path.strip_prefix(root)?.parent().into_iter().flatten();
        Ok(Self {
            path: path.into(),
            format,
            partitions: directories.filter_map(|name| parse_partition(name.to_str()?)).collect(),
            length: metadata.len(),
            content_length,
            checksum: compute_checksum(path)?,
            source_time_ms: options.source_time_ms.unwrap_or(0),
            snapshot: None,
            is_export: false,
            is_own_export: false,
            may_be_empty: false,
            modification_time: metadata.modified()?,
        })
    }

    pub fn check_unchanged(&self) -> Result<()> {
        let metadata = self.path.metadata()?;
        ensure!(
            (metadata.len(), metadata.modified()?) == (self.length, self.modification_time),
            "it changed during the import"
        );
        Ok(())
    }

    /// Verifies the file against the `manifest` of its directory, and takes its source time.
    fn apply_manifest(&mut self, manifest: &ExportManifest, options: &ImportOptions) -> Result<()> {
        let name = self.path.file_name().unwrap_or_default().to_string_lossy();
        let expected = (manifest.files.get(&*name))
            .with_context(|| format!("it is not listed in the export's {MANIFEST_NAME}"))?;
        ensure!(
            self.length == expected.length,
            "it is damaged: it has {} bytes; expected {}",
            self.length,
            expected.length
        );
        ensure!(self.checksum == expected.blake3, "it is damaged: its checksum does not match");
        ensure!(
            count_export_rows(self)? == Some(expected.row_count),
            "it is not a Parquet export of {} rows",
            expected.row_count
        );
        self.source_time_ms = options.source_time_ms.unwrap_or(manifest.source_time_ms);
        self.snapshot =
            expected.snapshot.filter(|_| self.source_time_ms <= manifest.source_time_ms);
        ensure!(
            self.source_time_ms <= manifest.source_time_ms || options.accept_lost_deletes,
            "--source-time is later than the export, so keys deleted in between would return; \
             omit it, or pass --accept-lost-deletes"
        );
        Ok(())
    }

    fn verify_export(
        &mut self,
        manifest: Option<&ExportManifest>,
        options: &ImportOptions,
        Target { cluster_id, store_location, .. }: &Target,
    ) -> Result<()> {
        match manifest {
            Some(manifest) => self.apply_manifest(manifest, options)?,
            None if count_export_rows(self)?.is_none() => return Ok(()),
            None => ensure!(
                options.accept_unverified_export,
                "the export has no {MANIFEST_NAME}, so missing or damaged files cannot be \
                 detected; if tierkv 0.1.0 wrote it, pass --accept-unverified-export"
            ),
        }
        let mapping = &options.mapping;
        ensure!(
            mapping.key_prefix.is_empty()
                && mapping.key_column == ["key"]
                && mapping.value_column.is_none()
                && mapping.ttl.is_none(),
            "an export is restored as it is, without --key-column, --key-prefix, --value-column or --ttl"
        );
        let is_same_cluster = manifest.is_some_and(|manifest| manifest.cluster_id == *cluster_id);
        self.snapshot.take_if(|_| !is_same_cluster);
        (self.is_export, self.is_own_export) = (true, is_same_cluster);
        ensure!(
            is_same_cluster || options.accept_lost_deletes,
            "the export is from {}, so keys that were deleted or erased there since would return in \
             cluster {cluster_id}; repeat those deletes here, then pass --accept-lost-deletes",
            manifest.map_or("an unknown cluster".into(), |manifest| format!(
                "cluster {}",
                manifest.cluster_id
            ))
        );
        let location = manifest.and_then(|manifest| manifest.store_location.as_deref());
        ensure!(
            location == Some(store_location) || options.accept_lost_deletes,
            "the export was read from {}, but the cluster's store is {store_location}; an export of a \
             copy would restore the keys that were deleted since the copy. Pass --accept-lost-deletes, \
             and for a copy also a --source-time before it was taken",
            location.unwrap_or("an unrecorded location")
        );
        Ok(())
    }
}

fn parse_partition(directory_name: &str) -> Option<Partition> {
    let (name, value) = directory_name.split_once('=')?;
    Some(Partition {
        name: percent_decode_str(name).decode_utf8_lossy().into(),
        value: (value != "__HIVE_DEFAULT_PARTITION__").then(|| percent_decode_str(value).collect()),
    })
}

/// Returns the data files under `root`, in name order.
fn list_directory(root: &Path, options: &ImportOptions) -> Result<Vec<PathBuf>> {
    let mut entries =
        WalkDir::new(root).min_depth(1).follow_links(true).sort_by_file_name().into_iter();
    let mut paths: Vec<PathBuf> = Vec::new();
    while let Some(entry) = entries.next().transpose()? {
        let name = entry.file_name().to_string_lossy();
        ensure!(name != "_temporary", "it holds {name}, so the job that wrote it did not finish");
        refuse_transaction_log(entry.file_name().as_ref())?;
        let is_hidden = name.starts_with(['_', '.']);
        if entry.file_type().is_dir() {
            if is_hidden && !name.contains('=') {
                entries.skip_current_dir();
            }
        } else if name == MANIFEST_NAME || name == INCOMPLETE_MARKER {
            read_complete_manifest(entry.path().parent().unwrap_or(root))?;
        } else if !is_hidden && Some(entry.file_name()) != options.state_file.file_name() {
            paths.push(entry.into_path());
        }
    }
    sort_paths(&mut paths, 0, options.name_order)?;
    let first = paths.first().context("it holds no data file")?;
    let get_extension = |path: &Path| path.extension().map(|text| text.to_ascii_lowercase());
    if let Some(other) = paths.iter().find(|path| get_extension(path) != get_extension(first)) {
        bail!(
            "{} and {} have different extensions; name the files to import",
            first.display(),
            other.display()
        );
    }
    Ok(paths)
}

fn read_complete_manifest(directory: &Path) -> Result<Option<ExportManifest>> {
    let manifest = ExportManifest::read_from_directory(directory)?;
    for name in manifest.iter().flat_map(|manifest| manifest.files.keys()) {
        let path = directory.join(name);
        ensure!(path.try_exists()?, "the export's file {} is missing", path.display());
    }
    Ok(manifest)
}

/// Returns the files that `options` name, in the order in which their rows apply to `target`.
pub fn open_inputs(options: &ImportOptions, target: &Target) -> Result<Vec<InputFile>> {
    let mut manifests = BTreeMap::new();
    let mut open_file = |path: &Path, root: &Path| -> Result<InputFile> {
        let mut file = InputFile::open(path, root, options)?;
        let directory = path.parent().context("it has no directory")?;
        if !manifests.contains_key(directory) {
            refuse_enclosing_table(path)?;
            manifests.insert(directory.to_owned(), read_complete_manifest(directory)?);
        }
        file.verify_export(manifests[directory].as_ref(), options, target)?;
        Ok(file)
    };
    let describe_failure = |path: &Path| format!("cannot import {}", path.display());
    let mut files = Vec::new();
    for root in &options.paths {
        let paths = if root.is_dir() {
            ExportManifest::read_from_directory(root)?;
            list_directory(root, options).with_context(|| describe_failure(root))?
        } else {
            vec![root.clone()]
        };
        let first_index = files.len();
        for path in paths {
            files.push(open_file(&path, root).with_context(|| describe_failure(&path))?);
        }
        // Spark writes an empty JSON Lines file for a partition without rows.
        let has_content = files[first_index..].iter().any(|file| file.content_length > 0);
        files[first_index..].iter_mut().for_each(|file| file.may_be_empty = has_content);
    }
    Ok(files)
}
