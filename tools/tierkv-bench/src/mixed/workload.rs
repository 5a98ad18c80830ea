//! The description of a mixed workload, and how a seed selects one.

use std::fmt;
use std::ops::Range;

use anyhow::ensure;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::collection::CollectionSpec;
use super::key::ROW_COUNT_MULTIPLE;
use super::table::{HEADER_LENGTH, MAX_STRING_LENGTH};
use crate::options::SizeRange;

const MIN_ROW_COUNT: usize = 300_000;
const MAX_ROW_COUNT: usize = 5_000_000;
/// These keep a load short.
const MAX_TABLE_FIELD_COUNT: usize = 6_000_000;
const MAX_TABLE_BYTES: f64 = 300e6;
/// Approximately a key and a record header.
const ROW_OVERHEAD_BYTES: f64 = 50.0;
/// Approximately a field's name and lengths.
const FIELD_OVERHEAD_BYTES: f64 = 10.0;
/// Approximately a member with its score and offset.
const MEMBER_BYTES: f64 = 26.0;
const MAX_MEMBER_COUNT: usize = 400_000;

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TableSpec {
    /// Rows that are loaded.
    pub row_count: u32,
    /// Fetches and updates choose among this many of them.
    pub hot_row_count: u32,
    /// Further rows, which are absent until they replace a hot row or a backfill writes them.
    pub spare_row_count: u32,
    /// The table's relative share of reads and writes.
    pub weight: u8,
    /// 0 for strings.
    pub field_count: usize,
    /// Bytes of a string or of one field. `None` for integers, whose edits are increments.
    pub value_size: Option<SizeRange>,
    /// Whether one string in 8,192 has 256 KiB.
    pub has_outliers: bool,
    pub has_binary_keys: bool,
    pub fields_per_read: usize,
    pub fields_per_edit: usize,
    /// The share of reads that use HGETALL instead of HMGET.
    pub whole_read_share: f64,
    /// The share of updates that change some fields or increment, instead of writing the whole row.
    pub edit_share: f64,
    pub expire_share: f64,
    /// The share of writes that are in a transaction of two rows.
    pub transaction_share: f64,
    /// The Zipf exponent.
    pub skew: f64,
    pub hot_key_share: f64,
    /// The time in which every popularity rank moves to another row; 0 for never.
    pub turnover_period_s: f64,
    /// The share of writes that create a spare row, which takes the rank of a random hot row.
    pub replacement_share: f64,
    /// If present, the rows are sorted sets, sets or lists, and the sizes of fields and values are not used.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collection: Option<CollectionSpec>,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Backfill {
    pub table_index: u8,
    /// Written in order, from a random start.
    pub rows: Range<u32>,
    /// Of all writes.
    pub share: f64,
    pub pipeline_length: usize,
    /// A thread with more requests in flight sends no rows of the backfill. `None` is an open loop.
    pub max_pending_count: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u32,
    pub tables: Vec<TableSpec>,
    pub fetch_width: SizeRange,
    pub absent_share: f64,
    /// The share of absent keys that were never requested before.
    pub new_absent_share: f64,
    pub writes_per_read: f64,
    pub write_pipeline_length: SizeRange,
    /// The share of writes that are sent after the reply to a read of their row.
    pub read_then_write_share: f64,
    /// The share of writes that delete a row that is chosen by popularity.
    pub delete_share: f64,
    /// The share of writes in bursts, which delete rows, or create those that are already deleted.
    pub delete_burst_share: f64,
    pub delete_burst_length: usize,
    pub backfill: Option<Backfill>,
    pub connections_per_node: usize,
    /// Whether concurrent fetches share a pipeline, instead of each taking an idle connection.
    pub shares_connections: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkloadClass {
    /// Every table's rows are under 1 KiB, and there is no backfill.
    Small,
    Large,
}

#[derive(Clone, Copy, PartialEq)]
enum TableKind {
    Counters,
    CounterHashes,
    Strings,
    Hashes,
    LargeStrings,
    WideHashes,
}

/// Draws an integer whose logarithm is uniform.
pub(super) fn draw_magnitude(random: &mut SmallRng, min: usize, max: usize) -> usize {
    random.random_range((min as f64).ln()..=(max as f64).ln()).exp().round() as usize
}

pub(super) fn draw_size_range(random: &mut SmallRng, min: usize, max: usize) -> SizeRange {
    let [first, second] = [(); 2].map(|()| draw_magnitude(random, min, max));
    SizeRange { min: first.min(second), max: first.max(second) }
}

/// Returns a multiple of 0.01 from `range` with `probability`, and otherwise 0.
pub(super) fn draw_share(random: &mut SmallRng, probability: f64, range: Range<f64>) -> f64 {
    let share = (random.random_range(range) * 100.0).round() / 100.0;
    if random.random_bool(probability) { share } else { 0.0 }
}

impl TableSpec {
    /// Returns a table whose rows are all hot, and are always written whole.
    pub fn new(row_count: usize, field_count: usize, value_size: Option<SizeRange>) -> Self {
        Self {
            row_count: Self::round_row_count(row_count as f64),
            hot_row_count: Self::round_row_count(row_count as f64),
            spare_row_count: 0,
            weight: 1,
            field_count,
            value_size,
            has_outliers: false,
            has_binary_keys: false,
            fields_per_read: field_count.div_ceil(2),
            fields_per_edit: 1,
            whole_read_share: 0.0,
            edit_share: 0.0,
            expire_share: 0.0,
            transaction_share: 0.0,
            skew: 0.99,
            hot_key_share: 0.0,
            turnover_period_s: 0.0,
            replacement_share: 0.0,
            collection: None,
        }
    }

    pub fn round_row_count(row_count: f64) -> u32 {
        (row_count as u32).clamp(1, 1 << 30).next_multiple_of(ROW_COUNT_MULTIPLE)
    }

    fn draw(random: &mut SmallRng, max_row_count: usize, kind: TableKind) -> Self {
        let (field_count, value_size) = match kind {
            TableKind::LargeStrings => (0, Some(draw_size_range(random, 1024, 4096))),
            TableKind::WideHashes => {
                (draw_magnitude(random, 60, 300), Some(draw_size_range(random, 8, 24)))
            }
            TableKind::Counters => (0, None),
            TableKind::CounterHashes => (draw_magnitude(random, 4, 32), None),
            TableKind::Strings => (0, Some(draw_size_range(random, 16, 960))),
            TableKind::Hashes => {
                let field_count = draw_magnitude(random, 4, 48);
                let max_size = (960 / field_count - FIELD_OVERHEAD_BYTES as usize).min(48);
                (field_count, Some(draw_size_range(random, 8, max_size)))
            }
        };
        let max_row_count = max_row_count.min(MAX_TABLE_FIELD_COUNT / field_count.max(1));
        let mut table = Self::new(max_row_count, field_count, value_size);
        table.set_row_count((MAX_TABLE_BYTES / table.get_row_bytes()).min(max_row_count as f64));
        table.weight = random.random_range(1..=4);
        table.has_binary_keys = random.random_bool(0.3);
        if field_count > 0 {
            table.fields_per_read = draw_magnitude(random, 2, field_count.min(32));
            table.whole_read_share = draw_share(random, 0.6, 0.05..0.6);
            table.edit_share = draw_share(random, 0.85, 0.3..0.95);
        }
        match value_size {
            None => table.edit_share = draw_share(random, 1.0, 0.9..1.0),
            Some(_) => {
                table.fields_per_edit = draw_magnitude(random, 1, (field_count / 2).clamp(1, 10))
            }
        }
        table.expire_share = draw_share(random, 0.5, 0.1..1.0);
        table.transaction_share = draw_share(random, 0.4, 0.02..0.2);
        table.skew = draw_share(random, 1.0, 0.6..1.2);
        table.hot_key_share = draw_share(random, 0.15, 0.05..0.3);
        table.turnover_period_s = draw_share(random, 0.2, 30.0..120.0).round();
        // In a moving hot set, an outlier would at times be the most popular row.
        let allows_outliers = kind == TableKind::LargeStrings && table.turnover_period_s == 0.0;
        table.has_outliers = allows_outliers && random.random_bool(0.5);
        table
    }

    fn set_row_count(&mut self, row_count: f64) {
        self.row_count = Self::round_row_count(row_count);
        self.hot_row_count = self.row_count;
    }

    /// Estimates the stored size of a row.
    pub fn get_row_bytes(&self) -> f64 {
        if let Some(collection) = self.collection {
            let (min, max) =
                (collection.member_count.min as f64, collection.member_count.max as f64);
            let hot_count =
                f64::from(collection.hot_key_count) * collection.hot_member_count as f64;
            let mean_count = min * (1.0 + (max / min).ln()) + hot_count / f64::from(self.row_count);
            return ROW_OVERHEAD_BYTES + mean_count * MEMBER_BYTES;
        }
        let value_bytes = self.value_size.map_or(5.0, SizeRange::get_mean);
        match self.field_count {
            0 => ROW_OVERHEAD_BYTES + value_bytes,
            count => ROW_OVERHEAD_BYTES + count as f64 * (value_bytes + FIELD_OVERHEAD_BYTES),
        }
    }

    /// Strings of bytes are always written whole.
    pub fn supports_edits(&self) -> bool {
        self.field_count > 0 || self.value_size.is_none()
    }

    fn validate(&self) -> anyhow::Result<()> {
        let counts = [self.row_count, self.hot_row_count, self.spare_row_count];
        ensure!(
            counts.iter().all(|count| count % ROW_COUNT_MULTIPLE == 0 && *count <= 1 << 28),
            "the row counts {counts:?} must be multiples of {ROW_COUNT_MULTIPLE}, and at most 2^28"
        );
        check_range("hot_row_count", self.hot_row_count, 1, self.row_count)?;
        check_range("weight", self.weight, 1, u8::MAX)?;
        check_range("field_count", self.field_count, 0, 10_000)?;
        check_range(
            "fields_per_read",
            self.fields_per_read,
            self.field_count.min(1),
            self.field_count,
        )?;
        let max_edit_length = self.value_size.map_or(1, |_| self.field_count.max(1));
        check_range("fields_per_edit", self.fields_per_edit, 1, max_edit_length)?;
        if let Some(size) = self.value_size {
            let max_size = MAX_STRING_LENGTH.min((16 << 20) / self.field_count.max(1));
            check_size_range("value_size", size, HEADER_LENGTH, max_size)?;
        }
        if let Some(collection) = self.collection {
            check_size_range("member_count", collection.member_count, 1, MAX_MEMBER_COUNT)?;
            check_range("hot_key_count", collection.hot_key_count, 0, self.hot_row_count)?;
            let min_count = usize::from(collection.hot_key_count > 0);
            check_range(
                "hot_member_count",
                collection.hot_member_count,
                min_count,
                MAX_MEMBER_COUNT,
            )?;
            ensure!(
                self.supports_edits()
                    && self.edit_share == 1.0
                    && [self.expire_share, self.transaction_share, self.replacement_share]
                        == [0.0; 3],
                "a table of collections needs no value_size, an edit_share of 1, and an expire_share, \
                 transaction_share and replacement_share of 0"
            );
        }
        check_range("skew", self.skew, 0.0, 10.0)?;
        check_range("turnover_period_s", self.turnover_period_s, 0.0, 1e9)?;
        check_shares(&[
            ("whole_read_share", self.whole_read_share),
            ("edit_share", self.edit_share),
            ("expire_share", self.expire_share),
            ("transaction_share", self.transaction_share),
            ("hot_key_share", self.hot_key_share),
            ("replacement_share", self.replacement_share),
        ])
    }
}

fn check_range<T: PartialOrd + fmt::Display>(
    name: &str,
    value: T,
    min: T,
    max: T,
) -> anyhow::Result<()> {
    ensure!(min <= value && value <= max, "{name} is {value}, but must be from {min} to {max}");
    Ok(())
}

fn check_size_range(name: &str, range: SizeRange, min: usize, max: usize) -> anyhow::Result<()> {
    check_range(name, range.min, min, max).and(check_range(name, range.max, range.min, max))
}

fn check_shares(shares: &[(&str, f64)]) -> anyhow::Result<()> {
    shares.iter().try_for_each(|&(name, share)| check_range(name, share, 0.0, 1.0))
}

impl Workload {
    /// Returns the shape of the fraud-scoring job, on one table.
    pub fn new(table: TableSpec) -> Self {
        Self {
            seed: 0,
            tables: vec![table],
            fetch_width: 20.into(),
            absent_share: 0.2,
            new_absent_share: 1.0,
            writes_per_read: 0.15,
            write_pipeline_length: 1.into(),
            read_then_write_share: 0.0,
            delete_share: 0.0,
            delete_burst_share: 0.0,
            delete_burst_length: 1,
            backfill: None,
            connections_per_node: 64,
            shares_connections: false,
        }
    }

    /// The class and the sharing of connections cycle with the seed, so that any four consecutive
    /// seeds cover their combinations.
    /// Seed 0 is the fraud-scoring job.
    pub fn draw(seed: u32) -> Self {
        if seed == 0 {
            let table = TableSpec::new(2_000_000, 16, Some(16.into()));
            let table = TableSpec { edit_share: 0.5, fields_per_edit: 4, ..table };
            return Self { delete_share: 0.05, ..Self::new(table) };
        }
        let random = &mut SmallRng::seed_from_u64(seed.into());
        let (has_large_rows, has_backfill) = (matches!(seed % 6, 0 | 2), matches!(seed % 6, 0 | 4));
        let mut kinds = [
            TableKind::Counters,
            TableKind::CounterHashes,
            TableKind::Strings,
            TableKind::Strings,
            TableKind::Hashes,
            TableKind::Hashes,
        ];
        kinds.shuffle(random);
        if has_large_rows {
            kinds[0] =
                if random.random() { TableKind::LargeStrings } else { TableKind::WideHashes };
        }
        let table_count = random.random_range(2..=4);
        let row_count = draw_magnitude(random, MIN_ROW_COUNT, MAX_ROW_COUNT) / table_count;
        let mut tables: Vec<_> = kinds[..table_count]
            .iter()
            .map(|&kind| TableSpec::draw(random, row_count, kind))
            .collect();
        tables.sort_by_key(|table| table.get_row_bytes() as u64);
        let other_count: f64 = tables[1..].iter().map(|table| f64::from(table.row_count)).sum();
        let first_count = f64::from(tables[0].row_count).max(MIN_ROW_COUNT as f64 - other_count);
        tables[0].set_row_count(first_count);
        let backfill = has_backfill.then(|| {
            let table_index = random.random_range(0..table_count);
            Backfill {
                table_index: table_index as u8,
                rows: 0..tables[table_index].row_count,
                share: draw_share(random, 1.0, 0.2..0.7),
                pipeline_length: draw_magnitude(random, 50, 500),
                max_pending_count: None,
            }
        });
        Self {
            seed,
            tables,
            fetch_width: draw_size_range(random, 20, 200),
            absent_share: draw_share(random, 0.9, 0.0..0.6),
            new_absent_share: draw_share(random, 1.0, 0.2..1.0),
            writes_per_read: draw_share(random, 1.0, 0.1..0.6),
            write_pipeline_length: SizeRange { min: 1, max: draw_magnitude(random, 1, 200) },
            read_then_write_share: draw_share(random, 0.5, 0.02..0.2),
            delete_share: draw_share(random, 1.0, 0.01..0.03),
            delete_burst_share: draw_share(random, 0.5, 0.01..0.08),
            delete_burst_length: draw_magnitude(random, 100, 1000),
            backfill,
            connections_per_node: draw_magnitude(random, 2, 64),
            shares_connections: matches!(seed % 4, 1 | 2),
        }
    }

    pub fn has_collections(&self) -> bool {
        self.tables.iter().any(|table| table.collection.is_some())
    }

    pub fn get_class(&self) -> WorkloadClass {
        let has_large_rows = self.tables.iter().any(|table| table.get_row_bytes() >= 1024.0);
        if has_large_rows || self.backfill.is_some() {
            WorkloadClass::Large
        } else {
            WorkloadClass::Small
        }
    }

    /// Estimates the stored size of the loaded rows.
    pub fn get_data_bytes(&self) -> f64 {
        self.tables.iter().map(|table| f64::from(table.row_count) * table.get_row_bytes()).sum()
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        check_range("the number of tables", self.tables.len(), 1, 10)?;
        self.tables.iter().try_for_each(TableSpec::validate)?;
        ensure!(
            !self.has_collections()
                || (self.backfill.is_none() && self.delete_share + self.delete_burst_share == 0.0),
            "a workload with collections can have no backfill, delete_share or delete_burst_share"
        );
        check_size_range("fetch_width", self.fetch_width, 1, 10_000)?;
        check_size_range("write_pipeline_length", self.write_pipeline_length, 1, 10_000)?;
        check_range("delete_burst_length", self.delete_burst_length, 1, 10_000)?;
        check_range("connections_per_node", self.connections_per_node, 1, 1000)?;
        check_range("writes_per_read", self.writes_per_read, 0.0, 1e9)?;
        if let Some(backfill) = &self.backfill {
            check_range(
                "backfill.table_index",
                backfill.table_index.into(),
                0,
                self.tables.len() - 1,
            )?;
            let table = &self.tables[usize::from(backfill.table_index)];
            check_range(
                "backfill.rows.end",
                backfill.rows.end,
                1,
                table.row_count + table.spare_row_count,
            )?;
            check_range("backfill.rows.start", backfill.rows.start, 0, backfill.rows.end - 1)?;
            check_range("backfill.share", backfill.share, 0.0, 1.0 - self.delete_burst_share)?;
            check_range("backfill.pipeline_length", backfill.pipeline_length, 1, 10_000)?;
        }
        check_shares(&[
            ("absent_share", self.absent_share),
            ("new_absent_share", self.new_absent_share),
            ("read_then_write_share", self.read_then_write_share),
            ("delete_share", self.delete_share),
            ("delete_burst_share", self.delete_burst_share),
        ])
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "seed {} ({:?}): {:.0} MB, fetches of {}-{}, {:.0}% absent, {} writes per read \
             ({:.0}% backfill), {} {} connections",
            self.seed,
            self.get_class(),
            self.get_data_bytes() / 1e6,
            self.fetch_width.min,
            self.fetch_width.max,
            self.absent_share * 100.0,
            self.writes_per_read,
            self.backfill.as_ref().map_or(0.0, |backfill| backfill.share * 100.0),
            self.connections_per_node,
            if self.shares_connections { "shared" } else { "exclusive" },
        )?;
        self.tables.iter().try_for_each(|table| {
            write!(output, "\n  {} rows, Zipf {}: ", table.row_count, table.skew)?;
            if let Some(CollectionSpec {
                kind,
                member_count,
                hot_key_count,
                hot_member_count,
                ..
            }) = table.collection
            {
                write!(output, "{kind:?} of {}-{} members", member_count.min, member_count.max)?;
                return match hot_key_count {
                    0 => Ok(()),
                    _ => write!(output, ", and {hot_key_count} hot ones of {hot_member_count}"),
                };
            } else if table.field_count > 0 {
                write!(output, "hashes of {} ", table.field_count)?;
            }
            match table.value_size {
                Some(size) => write!(output, "strings of {}-{} B", size.min, size.max),
                None => write!(output, "counters"),
            }
        })
    }
}
