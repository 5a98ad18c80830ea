//! The local file that holds the keys and receipts of one erasure case.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::durable_file::write_durably;

const VERSION: u32 = 1;
const MAX_ID_BYTES: usize = 128;

#[derive(Debug, clap::Args)]
pub struct CaseOptions {
    /// Name of the erasure request, such as its ticket: letters, digits, `-`, `_` and `.`
    #[arg(long = "case", value_name = "ID", value_parser = parse_case_id)]
    pub id: String,
    /// Directory of the case files, which hold the keys and their receipts
    #[arg(long, value_name = "DIR", default_value = "erasure-cases")]
    case_directory: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct Case {
    version: u32,
    pub cluster_id: String,
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub key: String,
    /// Whether the key had a row before an `ERASE` of this case. `None` if it was unreadable.
    pub had_row: Option<bool>,
    pub receipt: Option<String>,
}

fn parse_case_id(id: &str) -> Result<String> {
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        (1..=MAX_ID_BYTES).contains(&id.len()) && id.bytes().all(is_valid),
        "expected 1 to {MAX_ID_BYTES} letters, digits, `-`, `_` or `.`"
    );
    Ok(id.to_owned())
}

impl Case {
    pub fn new(cluster_id: String) -> Self {
        Self { version: VERSION, cluster_id, entries: Vec::new() }
    }
}

impl CaseOptions {
    pub fn get_path(&self) -> PathBuf {
        self.case_directory.join(format!("{}.json", self.id))
    }

    /// Excludes other writers of the case until the result is dropped.
    pub(super) fn lock_case(&self) -> Result<File> {
        let path = self.case_directory.join(format!(".{}.lock", self.id));
        let file = std::fs::create_dir_all(&self.case_directory)
            .and_then(|()| File::create(&path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        file.try_lock().context("another `tierkv erase` is using this case")?;
        Ok(file)
    }

    /// Returns `None` if the case has no file.
    pub(super) fn read_case(&self, cluster_id: &str) -> Result<Option<Case>> {
        let path = self.get_path();
        let describe_failure = || format!("cannot read {}", path.display());
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(describe_failure)?,
        };
        let case: Case = serde_json::from_slice(&bytes).with_context(describe_failure)?;
        ensure!(case.version == VERSION, "{} has unknown version {}", path.display(), case.version);
        ensure!(!case.entries.is_empty(), "{} has no keys", path.display());
        ensure!(
            case.cluster_id == cluster_id,
            "{} belongs to cluster {}, but --address to cluster {cluster_id}",
            path.display(),
            case.cluster_id
        );
        Ok(Some(case))
    }

    pub(super) fn write_case(&self, case: &Case) -> Result<()> {
        let path = self.get_path();
        write_durably(&path, &serde_json::to_vec_pretty(case)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
