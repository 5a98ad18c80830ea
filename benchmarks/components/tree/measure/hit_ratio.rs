//! Replays Zipf reads and writes on a row index and a tree with an SSD cache, in simulated time, and
//! counts the reads that reach the store. Requests and compactions take no time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};
use tierkv_cache::{AccessKind, DiskStatistics, OwnedRow, RowIndex};
use tierkv_format::{Expiry, Position, Record, RecordKind, SlotMap};
use tierkv_tree::TreeConfig;

use crate::fixture::{Fixture, create_deadline};
use crate::rows::{create_key, get_hasher};

/// The SSD's share of the data.
const DISK_SHARE: f64 = 0.27;
/// A node of the reference deployment serves this many reads in 100 ms.
const READS_PER_TICK: u64 = 1000;
const LOAD_FLUSH_BYTES: usize = 128 << 20;

#[derive(clap::ValueEnum, Clone, Copy, PartialEq)]
enum Backfill {
    /// Blind writes of new rows, as by SET.
    NewRows,
    /// Writes that first load an existing cold row, as by HSET.
    ColdRows,
}

#[derive(clap::Args, Clone, Copy)]
pub struct Arguments {
    #[arg(long, default_value_t = 200)]
    disk_mib: usize,
    /// Reads only a hot set of this share of the SSD, after reading it once. Without it, all rows.
    #[arg(long)]
    hot_share: Option<f64>,
    #[arg(long, default_value_t = 0.99)]
    zipf_exponent: f64,
    #[arg(long, default_value_t = 1024)]
    value_bytes: usize,
    /// Writes per read. They follow the same popularity.
    #[arg(long, default_value_t = 0.15)]
    write_share: f64,
    /// The share of writes that create a key. It replaces a random hot row, which is not deleted.
    #[arg(long, default_value_t = 0.0)]
    new_key_share: f64,
    /// How often each popularity rank moves to a random row during the steady phases.
    #[arg(long, default_value_t = 0.0)]
    turnover_count: f64,
    /// The size of the row cache as a share of the SSD.
    #[arg(long, default_value_t = 0.0133)]
    ram_share: f64,
    /// The size of segments and of the memtable.
    #[arg(long, default_value_t = 2048)]
    segment_kib: usize,
    #[arg(long, default_value_t = 4)]
    phase_count: usize,
    /// The length of a phase, in reads for each row that can be read.
    #[arg(long, default_value_t = 8.0)]
    reads_per_row: f64,
    /// Merges all runs before each phase, as an erasure does.
    #[arg(long)]
    erasures: bool,
    /// Restarts with the same disk before each phase.
    #[arg(long)]
    restarts: bool,
    /// Adds a phase that writes one SSD's size, and one after it.
    #[arg(long)]
    backfill: Option<Backfill>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn create_row(index: usize, version: u32, value_bytes: usize) -> Record {
    let (key, value) = (create_key(index as u64), version.to_le_bytes().repeat(value_bytes / 4));
    Record::new(get_hasher().hash_key(&key), RecordKind::String, Expiry::NEVER, &value)
}

async fn merge_all_runs(fixture: &mut Fixture) {
    let compaction = fixture.tree.plan_full_compaction().unwrap();
    while fixture.run_step(&compaction).await {}
}

struct Replay {
    arguments: Arguments,
    fixture: Fixture,
    row_index: Arc<RowIndex>,
    versions: Vec<u32>,
    memtable: BTreeMap<Position, Record>,
    /// Each write is one batch.
    batch: u64,
    flushed_batch: u64,
    read_count: u64,
}

impl Replay {
    async fn load_rows(arguments: Arguments, row_count: usize) -> Self {
        let config =
            TreeConfig { segment_bytes: arguments.segment_kib << 10, ..TreeConfig::default() };
        let (mut fixture, disk_bytes) = (Fixture::new(config).await, arguments.disk_mib << 20);
        for indexes in Vec::from_iter(0..row_count).chunks(LOAD_FLUSH_BYTES / arguments.value_bytes)
        {
            let rows = indexes.iter().map(|index| create_row(*index, 0, arguments.value_bytes));
            let mut rows: Vec<_> = rows.collect();
            rows.sort_by_cached_key(Record::get_position);
            fixture.flush(rows).await;
        }
        merge_all_runs(&mut fixture).await;
        fixture.row_cache.set_capacity((disk_bytes as f64 * arguments.ram_share) as usize);
        fixture.restart(disk_bytes as u64).await;
        while fixture.tree.warm_up_step().await.unwrap() {}
        let row_index = fixture.row_cache.create_index(SlotMap::new(1), 0, 0, false);
        let (versions, memtable) = (vec![0; row_count], BTreeMap::new());
        Self {
            arguments,
            fixture,
            row_index,
            versions,
            memtable,
            batch: 0,
            flushed_batch: 0,
            read_count: 0,
        }
    }

    async fn read_row(&mut self, index: usize) {
        let expected = create_row(index, self.versions[index], self.arguments.value_bytes);
        let (key, row_cache) = (expected.get_key(), &self.fixture.row_cache);
        if self.row_index.read(&row_cache.pin()).get(key).into_row().is_none() {
            let row = self.fixture.tree.get(key, create_deadline()).await.unwrap();
            assert_eq!(row.as_ref(), Some(&expected));
            let version = self.row_index.read(&row_cache.pin()).validate_runs(self.flushed_batch);
            row_cache.fill(&self.row_index, version.unwrap(), expected.view());
        }
        self.read_count += 1;
        if self.read_count.is_multiple_of(READS_PER_TICK) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn write_row(&mut self, index: usize) {
        self.versions[index] += 1;
        self.batch += 1;
        let row = create_row(index, self.versions[index], self.arguments.value_bytes);
        self.row_index.update(|index| {
            index.write(OwnedRow::from_record(row.view()), self.batch);
            index.publish(self.batch);
        });
        let unflushed_bytes = (self.batch - self.flushed_batch) as usize * row.as_bytes().len();
        self.memtable.insert(row.get_position(), row);
        if unflushed_bytes >= self.arguments.segment_kib << 10 {
            self.fixture.flush(std::mem::take(&mut self.memtable).into_values().collect()).await;
            self.row_index.update(|index| index.set_flushed_batch(self.batch));
            self.flushed_batch = self.batch;
            while let Some(compaction) = self.fixture.tree.plan_compaction(&[]) {
                while self.fixture.run_step(&compaction).await {}
            }
        }
    }

    /// Returns the index of the new row.
    async fn write_new_row(&mut self) -> usize {
        self.versions.push(0);
        self.write_row(self.versions.len() - 1).await;
        self.versions.len() - 1
    }

    /// Returns the number of GETs that the load took.
    async fn load_and_write_row(&mut self, index: usize) -> u64 {
        let (initial_count, row) = (self.get_fetch_count(), create_row(index, 0, 0));
        self.fixture
            .tree
            .load(row.get_key(), create_deadline(), AccessKind::Overwrite)
            .await
            .unwrap();
        self.write_row(index).await;
        self.get_fetch_count() - initial_count
    }

    fn get_fetch_count(&self) -> u64 {
        self.fixture.context.get_statistics().block_fetches_total
    }
}

fn format_contents(statistics: &DiskStatistics) -> String {
    let sizes = [
        ("hot", statistics.hot_row_bytes),
        ("cold", statistics.cold_row_bytes),
        ("unread", statistics.unread_row_bytes),
        ("unused", statistics.unused_row_bytes),
        ("dead", statistics.dead_row_bytes),
        ("free", statistics.capacity_bytes.saturating_sub(statistics.used_bytes)),
    ];
    let format_size = |(name, bytes): (&str, usize)| {
        format!("{name} {:.1}%", 100.0 * bytes as f64 / statistics.capacity_bytes as f64)
    };
    sizes.map(format_size).join(", ")
}

/// The ideal cache holds the most popular rows with no overhead, and misses a row once after it has moved.
pub async fn measure_hit_ratio(arguments: Arguments) {
    let Arguments { hot_share, phase_count, backfill, .. } = arguments;
    let ideal_count =
        (arguments.disk_mib << 20) / create_row(0, 0, arguments.value_bytes).as_bytes().len();
    let row_count = (ideal_count as f64 / DISK_SHARE) as usize;
    let hot_count = hot_share.map_or(row_count, |share| (share * ideal_count as f64) as usize);
    let mut replay = Replay::load_rows(arguments, row_count).await;
    for index in 0..hot_share.map_or(0, |_| hot_count) {
        replay.read_row(index).await;
    }

    let mut random = SmallRng::seed_from_u64(arguments.seed);
    let zipf = Zipf::new(hot_count as f64, arguments.zipf_exponent).unwrap();
    let read_count = hot_count as f64 * arguments.reads_per_row;
    let swap_probability =
        arguments.turnover_count * row_count as f64 / 2.0 / read_count / phase_count as f64;
    let (mut rows_by_rank, mut is_moved) = (Vec::from_iter(0..row_count), vec![false; row_count]);
    let mut cold_ranks = (0..row_count).rev().cycle();
    for phase in 0..phase_count + backfill.map_or(0, |_| 2) {
        if arguments.restarts {
            replay.fixture.restart_with_same_disk().await;
        }
        let disk_cache = replay.fixture.context.disk_cache.clone();
        let initial_bytes = disk_cache.get_statistics().written_bytes_total;
        if arguments.erasures {
            merge_all_runs(&mut replay.fixture).await;
        }
        let (mut other_fetch_count, mut ideal_miss_count) = (replay.get_fetch_count(), 0);
        let backfill = backfill.filter(|_| phase == phase_count);
        for _ in 0..read_count as u64 {
            if random.random_bool(swap_probability) {
                let [left, right] = [(); 2].map(|()| random.random_range(0..row_count));
                rows_by_rank.swap(left, right);
                (is_moved[left], is_moved[right]) = (true, true);
            }
            if random.random_bool(arguments.write_share) {
                match random.random_bool(arguments.new_key_share) {
                    true => {
                        rows_by_rank[random.random_range(0..hot_count)] =
                            replay.write_new_row().await
                    }
                    false => {
                        replay.write_row(rows_by_rank[zipf.sample(&mut random) as usize - 1]).await
                    }
                }
            }
            match backfill.filter(|_| random.random_bool(ideal_count as f64 / read_count)) {
                Some(Backfill::NewRows) => _ = replay.write_new_row().await,
                Some(Backfill::ColdRows) => {
                    other_fetch_count +=
                        replay.load_and_write_row(rows_by_rank[cold_ranks.next().unwrap()]).await;
                }
                None => {}
            }
            let rank = zipf.sample(&mut random) as usize - 1;
            ideal_miss_count +=
                u64::from(std::mem::take(&mut is_moved[rank]) || rank >= ideal_count);
            replay.read_row(rows_by_rank[rank]).await;
        }
        let (statistics, miss_count) =
            (disk_cache.get_statistics(), replay.get_fetch_count() - other_fetch_count);
        let ratio = (ideal_miss_count > 0).then(|| miss_count as f64 / ideal_miss_count as f64);
        println!(
            "{}: {:.4}% of reads miss{}; {:.0} bytes written per read; {}",
            backfill.map_or(format!("phase {phase}"), |_| "backfill".into()),
            100.0 * miss_count as f64 / read_count,
            ratio.map_or(String::new(), |ratio| format!(", {ratio:.3} times the ideal")),
            (statistics.written_bytes_total - initial_bytes) as f64 / read_count,
            format_contents(&statistics),
        );
    }
}
