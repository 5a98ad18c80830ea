//! Replays Zipf reads and writes on a memtable, a row cache and a tree with an SSD cache, and shows
//! what the SSD holds. Requests and compactions take no time.

use std::collections::{BTreeMap, HashMap};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Zipf};
use tierkv_format::{Expiry, Record, RecordKind};
use tierkv_tree::TreeConfig;

use crate::fixture::{Fixture, create_deadline};
use crate::rows::{create_key, get_hasher};

const DISK_SHARE: f64 = 0.27;
const READS_PER_CACHE_FLUSH: u64 = 1000;

#[derive(clap::Args, Clone, Copy)]
pub struct Arguments {
    #[arg(long, default_value_t = 200_000)]
    row_count: usize,
    #[arg(long, default_value_t = 10_000_000)]
    read_count: u64,
    #[arg(long, default_value_t = 0.99)]
    zipf_exponent: f64,
    /// Writes per read. They follow the same popularity.
    #[arg(long, default_value_t = 0.15)]
    write_share: f64,
    /// How often each popularity rank moves to a random row during the run.
    #[arg(long, default_value_t = 0.0)]
    turnover_count: f64,
    /// The size of the row cache as a share of the SSD.
    #[arg(long, default_value_t = 0.02)]
    ram_share: f64,
    /// The size of segments and of the memtable.
    #[arg(long, default_value_t = 2048)]
    segment_kib: usize,
}

fn create_row(index: usize, version: u64) -> Record {
    let (key, value) = (create_key(index as u64), version.to_le_bytes().repeat(125));
    Record::new(get_hasher().hash_key(&key), RecordKind::String, Expiry::NEVER, &value)
}

/// Prints the shares of `disk_bytes` that the current versions of the `ideal_rows`, those of other
/// rows, and older versions take.
async fn print_contents(
    fixture: &Fixture,
    ideal_rows: &[usize],
    versions: &[u64],
    disk_bytes: u64,
) {
    let mut rows: HashMap<_, _> = (versions.iter().enumerate())
        .map(|(index, version)| create_row(index, *version))
        .map(|row| (row.get_position(), (row, 1)))
        .collect();
    for index in ideal_rows {
        rows.entry(create_row(*index, 0).get_position()).and_modify(|(_, class)| *class = 0);
    }
    let (disk_cache, mut byte_counts) = (&fixture.context.disk_cache, [0; 3]);
    for segment in fixture.tree.list_segments().await.unwrap() {
        for row in disk_cache.read_rows(0, segment.id, 0..=u64::MAX).await.0 {
            let (current_row, class) = &rows[&row.get_position()];
            byte_counts[if row == *current_row { *class } else { 2 }] += row.as_bytes().len();
        }
    }
    let used_bytes = disk_cache.get_statistics().used_bytes;
    let get_percent = |bytes: usize| 100.0 * bytes as f64 / disk_bytes as f64;
    let [ideal, other, old] = byte_counts.map(get_percent);
    println!(
        "SSD: {ideal:.1}% rows of the ideal cache, {other:.1}% other rows, {old:.1}% old versions, \
         {:.1}% overhead, {:.1}% free",
        get_percent(used_bytes) - ideal - other - old,
        100.0 - get_percent(used_bytes),
    );
}

pub async fn measure_hit_ratio(arguments: Arguments) {
    let Arguments { row_count, read_count, .. } = arguments;
    let segment_bytes = arguments.segment_kib << 10;
    // Small steps keep a step's output a small share of the SSD, as it is on a real node.
    let config = TreeConfig { segment_bytes, step_segment_count: 2, ..TreeConfig::default() };
    let mut fixture = Fixture::new(config).await;
    let mut rows: Vec<_> = (0..row_count).map(|index| create_row(index, 0)).collect();
    rows.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    let (row_bytes, ideal_count) =
        (rows[0].as_bytes().len(), (row_count as f64 * DISK_SHARE) as usize);
    fixture.flush(rows).await;
    let disk_bytes = (ideal_count * row_bytes) as u64;
    fixture.row_cache.set_capacity((disk_bytes as f64 * arguments.ram_share) as usize);
    fixture.restart(disk_bytes).await;
    while fixture.tree.warm_up_step().await.unwrap() {}

    let (row_cache, context) = (fixture.row_cache.clone(), fixture.context.clone());
    let row_index = row_cache.create_index(tierkv_format::SlotMap::new(1), 0, 0, false);
    let (mut batch, mut flushed_batch, mut random) = (0, 0, SmallRng::seed_from_u64(1));
    let zipf = Zipf::new(row_count as f64, arguments.zipf_exponent).unwrap();
    let swap_probability = arguments.turnover_count * row_count as f64 / 2.0 / read_count as f64;
    let mut rows_by_rank: Vec<_> = (0..row_count).collect();
    let (mut versions, mut is_moved) = (vec![0; row_count], vec![false; row_count]);
    let (mut memtable, mut memtable_bytes) = (BTreeMap::new(), 0);
    let get_totals = || {
        let fetch_count = context.get_statistics().block_fetches_total;
        [fetch_count, context.disk_cache.get_statistics().written_bytes_total]
    };
    for part in 1..=6 {
        let (initial_totals, mut ideal_miss_count) = (get_totals(), 0);
        for read_index in 0..read_count / 6 {
            if random.random_bool(swap_probability) {
                let [left, right] = [(); 2].map(|()| random.random_range(0..row_count));
                rows_by_rank.swap(left, right);
                (is_moved[left], is_moved[right]) = (true, true);
            }
            if random.random_bool(arguments.write_share) {
                let index = rows_by_rank[zipf.sample(&mut random) as usize - 1];
                versions[index] += 1;
                let row = create_row(index, versions[index]);
                batch += 1;
                row_index.update(|index| {
                    index.write(tierkv_cache::OwnedRow::from_record(row.view()), batch);
                    index.publish(batch);
                });
                memtable.insert(row.get_position(), row);
                memtable_bytes += row_bytes;
            }
            if memtable_bytes >= segment_bytes {
                memtable_bytes = 0;
                fixture.flush(std::mem::take(&mut memtable).into_values().collect()).await;
                row_index.update(|index| index.set_flushed_batch(batch));
                flushed_batch = batch;
                while let Some(compaction) = fixture.tree.plan_compaction(&[]) {
                    while fixture.run_step(&compaction).await {}
                }
            }

            let rank = zipf.sample(&mut random) as usize - 1;
            ideal_miss_count +=
                u64::from(std::mem::take(&mut is_moved[rank]) || rank >= ideal_count);
            let expected = create_row(rows_by_rank[rank], versions[rows_by_rank[rank]]);
            let key = expected.get_key();
            if row_index.read(&row_cache.pin()).get(key).into_row().is_none() {
                let row = fixture.tree.get(key, create_deadline()).await.unwrap();
                assert_eq!(row.as_ref(), Some(&expected));
                let version =
                    row_index.read(&row_cache.pin()).validate_runs(flushed_batch).unwrap();
                row_cache.fill(&row_index, version, expected.view());
            }
            if read_index % READS_PER_CACHE_FLUSH == 0 {
                // At the 10,000 reads/s of a node in the reference deployment.
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        }
        let totals = get_totals();
        let [misses, bytes] = [0, 1].map(|index| (totals[index] - initial_totals[index]) as f64);
        println!(
            "{} reads per row: miss ratio {:.2}%, {:.2} times the ideal; {:.0} bytes written per read",
            part * read_count / 6 / row_count as u64,
            100.0 * misses / (read_count / 6) as f64,
            misses / ideal_miss_count as f64,
            bytes / (read_count / 6) as f64,
        );
    }
    print_contents(&fixture, &rows_by_rank[..ideal_count], &versions, disk_bytes).await;
}
