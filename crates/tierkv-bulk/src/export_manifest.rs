//! The file that completes an export, and names its source time and contents.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Parquet readers skip names that start with an underscore.
pub const MANIFEST_NAME: &str = "_manifest.tierkv.json";
/// Exists until the manifest does, so that a partial export is not taken for one of tierkv 0.1.0.
pub const INCOMPLETE_MARKER: &str = "INCOMPLETE";
const VERSION: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct ExportedFile {
    pub length: u64,
    pub blake3: String,
    pub row_count: u64,
    pub snapshot: Option<ExportedSnapshot>,
}

/// The oldest snapshot that supplied rows of a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExportedSnapshot {
    pub namespace: u16,
    pub last_batch: u64,
    /// The branch of `last_batch`. An export of an earlier release lacks it.
    pub branch_id: Option<u64>,
    /// Whether a snapshot with later batches supplied other rows of the file.
    #[serde(default)]
    pub has_later_rows: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ExportManifest {
    /// As in `INFO server`. Only this cluster's ledger has the deletes since the export.
    pub cluster_id: String,
    /// As in `INFO server`. A copy of the bucket has the cluster's ID, but may lack earlier deletes.
    pub store_location: Option<String>,
    /// A Unix time before the export's first read.
    pub source_time_ms: u64,
    pub files: BTreeMap<String, ExportedFile>,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    version: u32,
    /// Covers the text of `export`: a damaged source time would restore deleted keys.
    blake3: String,
    export: Box<serde_json::value::RawValue>,
}

pub fn compute_checksum(path: &Path) -> Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}

impl ExportManifest {
    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        let export = serde_json::value::to_raw_value(self)?;
        let blake3 = blake3::hash(export.get().as_bytes()).to_string();
        Ok(serde_json::to_vec(&Envelope { version: VERSION, blake3, export })?)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let Envelope { version, blake3, export } =
            serde_json::from_slice(bytes).context("it is damaged")?;
        ensure!(version == VERSION, "its version is {version}; expected {VERSION}");
        ensure!(
            blake3::hash(export.get().as_bytes()).to_string() == blake3,
            "it is damaged: its checksum does not match"
        );
        Ok(serde_json::from_str(export.get())?)
    }

    /// Returns `None` if `directory` has no manifest.
    pub fn read_from_directory(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(MANIFEST_NAME);
        // The store can apply an upload of the marker after its deletion.
        ensure!(
            path.try_exists()? || !directory.join(INCOMPLETE_MARKER).try_exists()?,
            "{} holds an export that did not finish",
            directory.display()
        );
        let parse_manifest = || Self::from_bytes(&std::fs::read(&path)?);
        let manifest = path.try_exists()?.then(parse_manifest).transpose();
        manifest.with_context(|| format!("cannot read {}", path.display()))
    }
}
