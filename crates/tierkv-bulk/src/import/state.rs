//! The file that lets an interrupted import resume.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tierkv_format::Position;
use tierkv_runtime::Env;

use super::generations::{Generations, fetch_generations, may_have_removed_rows};
use super::inputs::InputFile;
use super::options::ImportOptions;
use super::summary::ImportSummary;
use crate::durable_file::write_durably;
use crate::slot_owners::OwnerMap;

/// Another release may cut other chunks, whose request IDs would then skip or repeat rows.
/// Raise the number if the chunks of some input change, or its bad rows, while the version stays.
const RELEASE: &str = concat!(env!("CARGO_PKG_VERSION"), " (import format 4)");

/// The cluster that receives the rows.
pub struct Target {
    pub cluster_id: String,
    pub store_location: String,
    /// Expiry times and request IDs follow this clock, because the operator's may be wrong.
    pub unix_ms: u64,
}

/// The error of [`ImportState::check_generations`] if the generations have changed. It holds the state file.
#[derive(Debug)]
pub struct RemovedRows(PathBuf);

impl std::fmt::Display for RemovedRows {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "a FLUSHALL, a drop, a restore, a rollback or a repair since the start of the import may \
             have removed its rows; delete {} to start again",
            self.0.display()
        )
    }
}

/// Distinguishes the request IDs of one import from all others.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ImportId {
    pub start_ms: u64,
    random: u64,
}

impl ImportId {
    /// Returns the seed of the import's sorted sets. A resumed import must send the same bytes.
    pub fn get_member_seed(self) -> u32 {
        self.get_tracked_job_id() as u32
    }

    pub fn new(start_ms: u64) -> Self {
        Self { start_ms, random: Env::for_current_runtime().next_u64() }
    }

    pub fn get_job_id(self) -> u64 {
        self.random
    }

    /// IMPORT accepts only signed 64-bit numbers.
    pub fn get_tracked_job_id(self) -> u64 {
        self.random >> 1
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
    /// The slot and request ID of each split transaction of the current chunk. The cluster records
    /// only the IDs of its halves, so a resumed import must not send it whole.
    #[serde(default)]
    pub split_transactions: BTreeSet<(u16, String)>,
    /// The counts of each namespace that a bulk import has built.
    #[serde(default)]
    pub namespace_summaries: BTreeMap<u16, ImportSummary>,
    /// The ingests that a bulk import opened at its start.
    #[serde(default)]
    pub ingest_ids: BTreeMap<u16, u64>,
    /// The positions of the keys that were written between the start of the process and those ingests.
    #[serde(default)]
    pub early_writes: BTreeSet<Position>,
    /// Some owners may not record the writes since the start of an import without `--bulk`.
    #[serde(default)]
    pub is_tracking_incomplete: bool,
    /// With `--restore-erased`, the cluster's time at the first start of the command.
    #[serde(default)]
    pub restore_before_ms: Option<u64>,
    #[serde(default)]
    generations: Generations,
    #[serde(default)]
    release: String,
    /// A digest of the cluster and the options. A resumed import must cut the same chunks.
    fingerprint: String,
    /// A digest of the sources' locations, for an import without `--bulk`.
    #[serde(default)]
    location_fingerprint: String,
    /// `None` until the inputs are verified.
    input_fingerprint: Option<String>,
    /// Whether the state file exists.
    #[serde(skip)]
    pub is_started: bool,
    #[serde(skip)]
    path: PathBuf,
}

fn compute_fingerprint(identity: impl std::fmt::Debug) -> String {
    blake3::hash(format!("{identity:?}").as_bytes()).to_string()
}

impl ImportState {
    /// `bulk` is the shard index, the shard count and the source time of a bulk import.
    pub fn open(
        options: &ImportOptions,
        target: &Target,
        bulk: Option<((u16, u16), u64)>,
    ) -> Result<Self> {
        let path = &options.state_file;
        let state = Self {
            id: ImportId::new(target.unix_ms),
            chunk_count: 0,
            summary: ImportSummary::default(),
            split_transactions: BTreeSet::new(),
            namespace_summaries: BTreeMap::new(),
            ingest_ids: BTreeMap::new(),
            early_writes: BTreeSet::new(),
            is_tracking_incomplete: false,
            restore_before_ms: options
                .restore_erased
                .then(|| target.unix_ms - options.process_start_time.elapsed().as_millis() as u64),
            generations: Generations::new(),
            release: RELEASE.into(),
            fingerprint: compute_fingerprint((
                &target.cluster_id,
                &target.store_location,
                &options.mapping,
                bulk.is_none().then(|| options.list_filter_keywords()),
                options.replace_concurrent_writes,
                options.restore_erased,
                bulk,
            )),
            location_fingerprint: String::new(),
            input_fingerprint: None,
            is_started: false,
            path: path.into(),
        };
        if !path.try_exists()? {
            return Ok(state);
        }
        let saved: Self = serde_json::from_slice(&std::fs::read(path)?)
            .with_context(|| format!("{} is not an import state file", path.display()))?;
        ensure!(
            saved.release == RELEASE,
            "{} belongs to an unfinished import of another release than tierkv {RELEASE}; finish it \
             with the program that started it, or delete the file to write all rows again",
            path.display()
        );
        state.ensure_same_import(saved.fingerprint == state.fingerprint)?;
        Ok(Self { is_started: true, path: path.into(), ..saved })
    }

    fn ensure_same_import(&self, is_same: bool) -> Result<()> {
        ensure!(
            is_same,
            "{} belongs to an unfinished import with other file contents, options or cluster; \
             finish that import, pass another --state-file, or delete the file to start again",
            self.path.display()
        );
        Ok(())
    }

    pub fn has_inputs(&self) -> bool {
        self.input_fingerprint.is_some()
    }

    /// Records `locations`, or fails if an earlier attempt recorded others. Once the inputs are
    /// verified, [`Self::check_inputs`] compares their contents instead, so the files may move.
    pub fn check_locations(&mut self, locations: &[PathBuf]) -> Result<()> {
        let fingerprint = compute_fingerprint(locations);
        ensure!(
            !self.is_started || self.has_inputs() || self.location_fingerprint == fingerprint,
            "{} belongs to an unfinished import of other paths; finish that import, pass another \
             --state-file, or delete the file to start again",
            self.path.display()
        );
        self.location_fingerprint = fingerprint;
        Ok(())
    }

    /// Records `files`, or fails if an earlier attempt recorded others.
    pub fn check_inputs(&mut self, files: &[InputFile]) -> Result<()> {
        let inputs: Vec<_> = (files.iter())
            .map(|file| (&file.checksum, file.format, &file.partitions, file.source_time_ms))
            .collect();
        let fingerprint = compute_fingerprint(inputs);
        let is_same = *self.input_fingerprint.get_or_insert(fingerprint.clone()) == fingerprint;
        self.ensure_same_import(is_same)
    }

    /// Records the cluster's generations, or fails if they differ from the recorded ones.
    pub fn check_generations(
        &mut self,
        owners: &OwnerMap<'_>,
        options: &ImportOptions,
    ) -> Result<()> {
        let generations = fetch_generations(owners, options.get_key_prefix())?;
        ensure!(
            !may_have_removed_rows(&self.generations, &generations),
            RemovedRows(self.path.clone())
        );
        self.generations = generations;
        Ok(())
    }

    /// Call it after [`Self::check_generations`].
    pub fn get_namespace_count(&self) -> u16 {
        self.generations.len() as u16
    }

    /// Returns the batch of the last FLUSHALL, or 0.
    pub fn get_cleared_batch(&self, namespace: u16) -> u64 {
        self.generations
            .get(&namespace)
            .and_then(|generation| generation.first().copied())
            .unwrap_or(0)
    }

    /// Stores the state durably. It precedes each chunk, so that no request ID is ever forgotten.
    pub fn save_progress(&mut self) -> Result<()> {
        write_durably(&self.path, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write --state-file {}", self.path.display()))?;
        self.is_started = true;
        Ok(())
    }

    pub fn is_split(&self, slot: u16, request_id: &str) -> bool {
        self.split_transactions.contains(&(slot, request_id.into()))
    }

    /// Durably records the split of a transaction. Call it before sending either half.
    pub fn record_split(&mut self, slot: u16, request_id: &str) -> Result<()> {
        self.split_transactions.insert((slot, request_id.into()));
        self.save_progress()
    }

    pub fn remove_file(&self) -> Result<()> {
        if self.is_started {
            std::fs::remove_file(&self.path)?;
        }
        Ok(())
    }
}
