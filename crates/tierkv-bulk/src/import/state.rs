//! The file that lets an interrupted import resume.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tierkv_runtime::Env;

use super::inputs::InputFile;
use super::options::ImportOptions;
use super::summary::ImportSummary;
use crate::durable_file::write_durably;

/// The cluster that receives the rows.
pub struct Target {
    pub cluster_id: String,
    /// Expiry times and request IDs follow this clock, because the operator's may be wrong.
    pub unix_ms: u64,
}

/// Distinguishes the request IDs of one import from all others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ImportId {
    pub start_ms: u64,
    random: u64,
}

impl ImportId {
    pub fn new(start_ms: u64) -> Self {
        Self { start_ms, random: Env::for_current_runtime().next_u64() }
    }

    pub fn get_job_id(self) -> u64 {
        self.random
    }

    /// Returns a UUIDv7, so that the cluster drops its record after `request_id_retention`. Request
    /// IDs are scoped to a slot, so all transactions of a chunk share one.
    pub fn format_request_id(self, chunk_index: u32) -> String {
        let (time_ms, random) = (self.start_ms, self.random);
        let (random_a, random_b, random_c) =
            (random & 0xfff, random >> 12 & 0xfff, random >> 24 & 0xffff);
        format!(
            "{:08x}-{:04x}-7{random_a:03x}-8{random_b:03x}-{random_c:04x}{chunk_index:08x}",
            time_ms >> 16,
            time_ms & 0xffff
        )
    }
}

#[derive(Serialize, Deserialize)]
pub struct ImportState {
    pub id: ImportId,
    /// The number of chunks that are known to be applied.
    pub chunk_count: u32,
    pub summary: ImportSummary,
    /// The counts of each namespace that a bulk import has built.
    #[serde(default)]
    pub namespace_summaries: BTreeMap<u16, ImportSummary>,
    /// A digest of the cluster ID, inputs and options. A resumed import must cut the same chunks.
    fingerprint: String,
    /// Whether the state file exists.
    #[serde(skip)]
    pub is_started: bool,
    #[serde(skip)]
    path: PathBuf,
}

impl ImportState {
    /// `shard` is the index and the count of a bulk import.
    pub fn open(
        options: &ImportOptions,
        files: &[InputFile],
        target: Target,
        shard: Option<(u16, u16)>,
    ) -> Result<Self> {
        let path = &options.state_file;
        let inputs: Vec<_> = (files.iter())
            .map(|file| (&file.checksum, file.format, &file.partitions, file.source_time_ms))
            .collect();
        let identity =
            (env!("CARGO_PKG_VERSION"), target.cluster_id, &options.mapping, inputs, shard);
        let fingerprint = blake3::hash(format!("{identity:?}").as_bytes()).to_string();
        if !path.try_exists()? {
            let id = ImportId::new(target.unix_ms);
            let summary = ImportSummary::default();
            return Ok(Self {
                id,
                chunk_count: 0,
                summary,
                namespace_summaries: BTreeMap::new(),
                fingerprint,
                is_started: false,
                path: path.into(),
            });
        }
        let saved: Self = serde_json::from_slice(&std::fs::read(path)?)
            .with_context(|| format!("{} is not an import state file", path.display()))?;
        ensure!(
            saved.fingerprint == fingerprint,
            "{} belongs to an unfinished import with other file contents, options or cluster; \
             finish that import, pass another --state-file, or delete the file to start again",
            path.display()
        );
        Ok(Self { is_started: true, path: path.into(), ..saved })
    }

    /// Stores the state durably. It precedes each chunk, so that no request ID is ever forgotten.
    pub fn save_progress(&mut self) -> Result<()> {
        write_durably(&self.path, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write --state-file {}", self.path.display()))?;
        self.is_started = true;
        Ok(())
    }

    pub fn remove_file(&self) -> Result<()> {
        if self.is_started {
            std::fs::remove_file(&self.path)?;
        }
        Ok(())
    }
}
