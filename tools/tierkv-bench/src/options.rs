//! Options of the data set, the traffic and the generator process.

use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;
use clap::{Args, FromArgMatches, ValueEnum, value_parser};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use crate::client::Credentials;
use crate::dataset::MIN_VALUE_LENGTH;

/// An inclusive range, written `N` or `MIN-MAX`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct SizeRange {
    pub min: usize,
    pub max: usize,
}

impl SizeRange {
    pub fn get_mean(self) -> f64 {
        (self.min + self.max) as f64 / 2.0
    }
}

impl From<usize> for SizeRange {
    fn from(size: usize) -> Self {
        Self { min: size, max: size }
    }
}

impl FromStr for SizeRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min), Ok(max)) if 0 < min && min <= max => Ok(Self { min, max }),
            _ => Err("expected a positive integer N, or MIN-MAX with MIN <= MAX".into()),
        }
    }
}

/// Relative weights of the kinds of write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct WriteMix {
    pub updates: u16,
    pub counters: u16,
    pub deletes: u16,
    pub backfill: u16,
}

impl FromStr for WriteMix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut mix = Self::default();
        for entry in text.split(',') {
            let (name, weight) =
                entry.split_once('=').ok_or(format!("expected KIND=WEIGHT, got {entry:?}"))?;
            let field = match name {
                "updates" => &mut mix.updates,
                "counters" => &mut mix.counters,
                "deletes" => &mut mix.deletes,
                "backfill" => &mut mix.backfill,
                _ => {
                    return Err(format!(
                        "{name:?} is not one of updates, counters, deletes, backfill"
                    ));
                }
            };
            *field = weight.parse().map_err(|error| format!("weight of {name}: {error}"))?;
        }
        if mix == Self::default() {
            Err("at least one weight must be positive".into())
        } else {
            Ok(mix)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum RowType {
    /// SET and GET
    String,
    /// HSET and HMGET
    Hash,
}

/// These must be the same in the load phase and in every later run.
#[derive(Clone, Debug, Serialize, Args)]
#[command(next_help_heading = "Data set")]
pub struct DataOptions {
    /// Number of rows that fetches and writes choose from
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..=2_000_000_000))]
    pub keys: u32,
    /// Number of additional rows that only --cold-share reads, each in turn
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000_000))]
    pub cold_keys: u32,
    /// Number of additional rows that are not loaded or fetched; if not 0, the backfill writes these instead
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000_000))]
    pub backfill_keys: u32,
    /// Redis type of a row
    #[arg(long, value_enum, default_value = "hash")]
    pub row_type: RowType,
    /// Value bytes per row, N or MIN-MAX; a hash divides them among its fields
    #[arg(long, default_value = "256")]
    pub value_size: SizeRange,
    /// Fields per hash
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..))]
    pub hash_fields: u16,
    /// Prefix of every key; existing keys with this prefix are overwritten
    #[arg(long, default_value = "bench:")]
    pub key_prefix: String,
    /// Use the first rows that `tierkv generate` built, and random absent keys. Needs --row-type string
    #[arg(long, conflicts_with = "key_prefix")]
    pub generated: bool,
}

#[derive(Clone, Debug, Serialize, Args)]
#[command(next_help_heading = "Traffic")]
pub struct TrafficOptions {
    /// Length of the measurement
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Row reads per second that this process offers, as Poisson arrivals of fetches
    #[arg(long, default_value_t = 20_000)]
    pub read_rate: u64,
    /// Writes per second that this process offers
    #[arg(long, default_value_t = 3_000)]
    pub write_rate: u64,
    /// Closed loop: keep this many fetches in flight instead of following --read-rate
    #[arg(long, value_name = "FETCHES", value_parser = value_parser!(u32).range(1..=100_000))]
    pub read_concurrency: Option<u32>,
    /// Closed loop: keep this many writes in flight instead of following --write-rate
    #[arg(long, value_name = "WRITES", value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub write_concurrency: Option<u32>,
    /// Rows per fetch, N or MIN-MAX; on one node this is the pipeline depth
    #[arg(long, visible_alias = "pipeline", default_value = "20")]
    pub fetch_width: SizeRange,
    /// Fields per HMGET
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    pub read_fields: u16,
    /// Zipf exponent of row popularity; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub skew: f64,
    /// Time in which every popularity rank moves to another row; 0s keeps the hot set fixed
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub turnover_period: Duration,
    /// Share of reads that go to one key, on top of --skew
    #[arg(long, default_value_t = 0.0)]
    pub hot_key_share: f64,
    /// Share of reads that go to keys that were never written
    #[arg(long, default_value_t = 0.2)]
    pub absent_share: f64,
    /// Share of reads that go to the next unread row of --cold-keys
    #[arg(long, default_value_t = 0.0)]
    pub cold_share: f64,
    /// Number of cold rows to skip, because earlier runs have read them
    #[arg(long, default_value_t = 0)]
    pub cold_offset: u32,
    /// Relative weights of the kinds of write
    #[arg(long, default_value = "updates=60,counters=25,deletes=5,backfill=10")]
    pub write_mix: WriteMix,
    /// Length of one entry of the time series
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    pub interval: Duration,
    /// Send due requests together at most this often; saves system calls, and the delay counts as latency
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub batch_interval: Duration,
    /// The same for writes at a --write-rate alone, as a stream processor pipelines them
    #[arg(long, default_value = "0s", value_parser = parse_duration, conflicts_with = "write_concurrency")]
    pub write_batch_interval: Duration,
}

#[derive(Clone, Debug, Serialize, Args)]
#[command(next_help_heading = "Generator")]
pub struct GeneratorOptions {
    #[command(flatten)]
    #[serde(skip)]
    pub credentials: Credentials,
    /// Generator threads
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: u32,
    /// Connection limit per thread and node, for reads and again for writes; pipelines share connections above it
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..=10_000))]
    pub connections: u32,
    /// Time after which a request fails and its connection is closed
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Treat a write whose connection the server closed like INDETERMINATE, so that its row stays in the write load.
    /// Off because behind a proxy such a write can apply late and look like a wrong answer; turn it on for long runs
    /// in which only crashes close connections (journal/benchmark-oracle.md)
    #[arg(long)]
    pub assume_crash_on_close: bool,
    /// Writes in flight during the load phase
    #[arg(long, default_value_t = 16_384, value_parser = value_parser!(u32).range(1..))]
    pub load_concurrency: u32,
    /// Reads in flight during the warm and verify phases
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(1..))]
    pub sweep_concurrency: u32,
    /// Number of generator processes that share the key space
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=10_000))]
    pub generator_count: u32,
    /// Index of this process among them, from 0; it writes only its own share of the keys
    #[arg(long, default_value_t = 0)]
    pub generator_index: u32,
    /// Marks this run's values. Must be new for each run and the same for all its processes [default: random]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub run_id: Option<u32>,
    /// Add each interval's fetch latencies to --json as a histogram, so that those of several processes can be pooled
    #[arg(long)]
    pub histograms: bool,
}

/// Returns options that have the command line's default values.
pub fn get_default_options<T: Args + FromArgMatches>() -> T {
    let matches = T::augment_args(clap::Command::new("defaults")).get_matches_from(["defaults"]);
    T::from_arg_matches(&matches).expect("every option has a default value")
}

impl DataOptions {
    /// Rows are numbered in this order: fetched rows, backfill rows, cold rows.
    pub fn get_first_cold_row(&self) -> u32 {
        self.keys + self.backfill_keys
    }

    pub fn get_field_count(&self) -> usize {
        if self.row_type == RowType::Hash { self.hash_fields.into() } else { 1 }
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let SizeRange { min, max } = self.value_size;
        let min_size = MIN_VALUE_LENGTH * self.get_field_count();
        ensure!(
            min >= min_size,
            "--value-size {min} is below {min_size}: each value needs {MIN_VALUE_LENGTH} bytes"
        );
        ensure!(
            !self.generated || self.row_type == RowType::String,
            "--generated needs --row-type string"
        );
        ensure!(max <= 64 << 20, "--value-size {max} exceeds 64 MiB");
        ensure!(
            !self.key_prefix.contains('{'),
            "--key-prefix must not contain '{{', which starts a hash tag"
        );
        Ok(())
    }
}

impl TrafficOptions {
    pub(crate) fn validate(&self, data: &DataOptions) -> anyhow::Result<()> {
        let shares = [self.hot_key_share, self.absent_share, self.cold_share];
        ensure!(
            shares.iter().all(|&share| share >= 0.0) && shares.iter().sum::<f64>() <= 1.0,
            "--hot-key-share, --absent-share and --cold-share must be at least 0 and sum to at most 1"
        );
        ensure!((0.0..=10.0).contains(&self.skew), "--skew {} is not between 0 and 10", self.skew);
        ensure!(self.cold_share == 0.0 || data.cold_keys > 0, "--cold-share needs --cold-keys");
        ensure!(
            self.fetch_width.max <= 100_000,
            "--fetch-width {} exceeds 100000",
            self.fetch_width.max
        );
        ensure!(self.interval >= Duration::from_millis(10), "--interval must be at least 10ms");
        ensure!(!self.duration.is_zero(), "--duration must be positive");
        Ok(())
    }
}

impl GeneratorOptions {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let (index, count) = (self.generator_index, self.generator_count);
        ensure!(index < count, "--generator-index {index} must be below --generator-count {count}");
        ensure!(count == 1 || self.run_id.is_some(), "--generator-count {count} needs --run-id");
        ensure!(!self.timeout.is_zero(), "--timeout must be positive");
        Ok(())
    }
}
