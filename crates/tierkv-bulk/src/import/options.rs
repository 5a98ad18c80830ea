//! The options of `tierkv import`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::name_order::NameOrder;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Format {
    Parquet,
    Csv,
    Tsv,
    #[value(alias = "ndjson", alias = "json")]
    Jsonl,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// Quotes enclose cells, as spreadsheets, pandas and R write them
    Csv,
    /// Quotes are ordinary characters
    None,
}

/// How the rows of a table become keys.
#[derive(Clone, Debug, clap::Args)]
pub struct Mapping {
    /// Columns that form the key, separated by commas
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_value = "key")]
    pub key_column: Vec<String>,
    /// Text to put before each key
    #[arg(long, value_name = "TEXT", default_value = "")]
    pub key_prefix: String,
    /// Joins the values of several key columns
    #[arg(long, value_name = "CHARACTER", default_value = ":", value_parser = parse_ascii_character)]
    pub key_separator: u8,
    /// Use keys as they are written, even with surrounding spaces or in floating-point notation
    #[arg(long)]
    pub verbatim_keys: bool,
    /// Store this column as a string [default: store all other columns as hash fields]
    #[arg(long, value_name = "NAME")]
    pub value_column: Option<String>,
    /// Replace each hash [default: keep the fields that the file has no column for]
    #[arg(long)]
    pub replace: bool,
    /// Expire the keys this long after the import first started, such as 30d
    #[arg(long, value_parser = parse_ttl)]
    pub ttl: Option<Duration>,
    /// File format [default: from the file name]
    #[arg(long, ignore_case = true)]
    pub format: Option<Format>,
    /// Column separator of a CSV file
    #[arg(long, value_name = "CHARACTER", value_parser = parse_ascii_character)]
    pub delimiter: Option<u8>,
    /// Meaning of quotes in a CSV or TSV file [default: stop where it is ambiguous]
    #[arg(long, ignore_case = true)]
    pub quoting: Option<Quoting>,
    /// The CSV or TSV cell that means null, such as NULL or \N [default: an empty cell]
    #[arg(long, value_name = "TEXT")]
    pub null: Option<String>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    /// An import keeps the writes from this time on.
    #[arg(skip = Instant::now())]
    pub process_start_time: Instant,
    /// Files or directories, local or as s3://BUCKET/KEY, or - for standard input
    #[arg(required = true, value_name = "PATH")]
    pub(super) paths: Vec<PathBuf>,
    #[command(flatten)]
    pub(super) mapping: Mapping,
    /// Order of the files in a directory [default: stop where it is ambiguous]
    #[arg(long, value_name = "ORDER", ignore_case = true)]
    pub(super) name_order: Option<NameOrder>,
    /// A time before the data was first read from its source, such as 2026-05-01T08:00:00Z. Keys
    /// and fields deleted since are dropped [default: an export's own; otherwise every delete applies]
    #[arg(long = "source-time", value_name = "TIME", value_parser = parse_unix_ms)]
    pub(super) source_time_ms: Option<u64>,
    /// Import even if the cluster does not know every delete since the source time, so that
    /// deleted keys may return. It implies --restore-ended-data
    #[arg(long)]
    pub(super) accept_lost_deletes: bool,
    /// Import rows that a later FLUSHALL or `tierkv drop` removed, and the trimmed or expired data of the cluster's own export. Keys and fields that were deleted otherwise stay deleted
    #[arg(long)]
    pub(super) undo_flushall: bool,
    /// Import the rows of the cluster's own export whose data was since trimmed, overwritten in part or given a shorter TTL. Deleted and dropped data stays absent
    #[arg(long)]
    pub(super) restore_ended_data: bool,
    /// Replace the keys to which data was moved since the export, which loses that data [default: withhold and report such rows]
    #[arg(long)]
    pub(super) replace_moved_data: bool,
    /// Import the rows of keys that ERASE has removed, which undoes their erasure. It implies
    /// --restore-ended-data for all rows, so trimmed and expired data returns too [default: drop the rows
    /// of erased keys, whatever the source time]
    #[arg(long)]
    pub(super) restore_erased: bool,
    /// Exit with status 1 if more than this share of the rows is dropped as deleted, erased or expired
    #[arg(long, value_name = "PERCENT", default_value_t = 50, value_parser = clap::value_parser!(u8).range(..=100))]
    pub max_dropped_percent: u8,
    /// Also replace what clients write while the import runs [default: withhold and report such rows]
    #[arg(long)]
    pub(super) replace_concurrent_writes: bool,
    /// Import an export without a manifest, as tierkv 0.1.0 wrote. Missing or damaged files go unnoticed
    #[arg(long)]
    pub(super) accept_unverified_export: bool,
    /// Import a CSV or TSV row that has names of the header's columns [default: stop, because it may be
    /// the header of a joined file]
    #[arg(long)]
    pub(super) accept_header_permutations: bool,
    /// Records the progress, so that the same command resumes an interrupted import
    #[arg(long, value_name = "FILE", default_value = "tierkv-import-state.json")]
    pub(super) state_file: PathBuf,
    /// Send at most this many rows per second [default: as many as the cluster accepts]
    #[arg(long, value_name = "ROWS")]
    pub(super) max_rate: Option<NonZeroU32>,
    /// Stop after this many bad rows
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    pub(super) max_bad_rows: u64,
}

fn parse_ascii_character(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        [byte] => Ok(*byte),
        _ => Err("expected one ASCII character"),
    }
}

fn parse_ttl(text: &str) -> Result<Duration, &'static str> {
    let range = Duration::from_millis(1)..=Duration::from_hours(1000 * 366 * 24);
    let ttl = humantime::parse_duration(text).ok().filter(|ttl| range.contains(ttl));
    ttl.ok_or("expected a duration from 1ms to 1000y, such as 30d")
}

pub(super) fn parse_unix_ms(text: &str) -> Result<u64, &'static str> {
    let time = chrono::DateTime::parse_from_rfc3339(text).ok();
    (time.and_then(|time| time.timestamp_millis().try_into().ok()))
        .ok_or("expected a time with its UTC offset, such as 2026-05-01T08:00:00Z")
}

impl ImportOptions {
    pub fn get_key_prefix(&self) -> &str {
        &self.mapping.key_prefix
    }

    /// Returns whether the owners record the start of the import, and the writes since (L9).
    pub(super) fn needs_job(&self) -> bool {
        !self.replace_concurrent_writes || self.undo_flushall
    }

    /// Returns whether the rows have a job only so that they undo no later FLUSHALL or drop.
    pub(super) fn overwrites_in_job(&self) -> bool {
        self.replace_concurrent_writes && self.needs_job()
    }

    /// Returns whether an option lifts L11.
    pub(super) fn restores_ended_data(&self) -> bool {
        self.restore_ended_data
            || self.accept_lost_deletes
            || self.undo_flushall
            || self.restore_erased
    }

    /// Returns the options of IMPORT that relax its filter.
    pub(super) fn list_filter_keywords(&self) -> Vec<&'static [u8]> {
        let keywords = [
            self.accept_lost_deletes.then_some("ACCEPTLOST"),
            self.undo_flushall.then_some("IGNOREFLUSH"),
            self.restore_ended_data.then_some("RESTOREENDED"),
            self.replace_moved_data.then_some("REPLACEMOVED"),
            self.overwrites_in_job().then_some("OVERWRITE"),
        ];
        keywords.into_iter().flatten().map(str::as_bytes).collect()
    }
}
