//! Uniform reads from the SSD cache on a real disk, its index memory, and the cost of a restart.

mod common;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use common::{check_value, create_key_bytes, create_row, get_cpu_time, hash_key};
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, LocalDisk, ReadMethod, RowLookup};
use tierkv_format::SegmentId;
use tierkv_runtime::Env;

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure. The files stay, so that fio can read the same blocks.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    #[arg(long, default_value_t = 32)]
    segments: u64,
    #[arg(long, default_value_t = 65536)]
    segment_kibibytes: usize,
    #[arg(long, default_value_t = 256)]
    value_bytes: usize,
    /// The number of connections, each with one pipeline in flight.
    #[arg(long, default_value_t = 8)]
    connections: u64,
    #[arg(long, default_value_t = 16)]
    pipeline: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

impl Arguments {
    fn get_row_count(&self) -> u64 {
        self.segments * ((self.segment_kibibytes << 10) / (self.value_bytes + 32)) as u64
    }

    fn get_segment(&self, row_number: u64) -> SegmentId {
        SegmentId { epoch: self.value_bytes as u64, random: row_number % self.segments }
    }
}

async fn open_cache(path: &Path, read_method: ReadMethod) -> Arc<DiskCache> {
    let env = Env::for_current_runtime();
    let directory = CacheDirectory::open(&env, LocalDisk::new(path, read_method)).await;
    DiskCache::open(
        &env,
        directory.expect("the directory is free"),
        DiskCacheConfig::new(1 << 42, 1),
    )
}

async fn read_row(cache: &DiskCache, arguments: &Arguments, row_number: u64) {
    let bytes = create_key_bytes(row_number);
    match cache.get_row(0, arguments.get_segment(row_number), hash_key(&bytes)).await {
        RowLookup::Hit(record) => check_value(row_number, record.get_value()),
        RowLookup::Absent => panic!("row {row_number} exists"),
        // The statistics count it. It happens only if the disk stalls past the lookup timeout.
        RowLookup::Miss | RowLookup::Stalled | RowLookup::Overloaded => {
            tokio::task::yield_now().await
        }
    }
}

async fn write_segments(arguments: &Arguments) {
    let cache = open_cache(&arguments.directory, ReadMethod::IoUring).await;
    cache.retain_segments(0, &Default::default()).await.expect("the disk works");
    cache.set_owned_epoch(0, Some(1));
    let mut write_time = Duration::ZERO;
    for first_row in 0..arguments.segments {
        let row_numbers =
            (first_row..arguments.get_row_count()).step_by(arguments.segments as usize);
        let mut rows: Vec<_> =
            row_numbers.map(|row| create_row(row, arguments.value_bytes)).collect();
        rows.sort_unstable_by_key(|row| row.get_position());
        let (id, start) = (arguments.get_segment(first_row), Instant::now());
        cache.write_extract(0, id, rows.iter().map(|row| (row.view(), 1))).await;
        write_time += start.elapsed();
    }
    let statistics = cache.get_statistics();
    let used_bytes = statistics.used_bytes as f64;
    println!(
        "{:.2} GB written at {:.0} MB/s; {} index bytes, or {:.2} GB per 2 TB",
        used_bytes / 1e9,
        used_bytes / 1e6 / write_time.as_secs_f64(),
        statistics.index_bytes,
        statistics.index_bytes as f64 / used_bytes * 2000.0,
    );
}

async fn measure_reads(arguments: &Arc<Arguments>, read_method: ReadMethod) {
    // The tasks of the previous cache release its lock and close its files when they next run.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let start = Instant::now();
    let cache = open_cache(&arguments.directory, read_method).await;
    read_row(&cache, arguments, 0).await;
    let first_hit_time = start.elapsed();
    for first_row in (0..arguments.segments).step_by(64) {
        let rows = first_row..arguments.segments.min(first_row + 64);
        join_all(rows.map(|row| read_row(&cache, arguments, row))).await;
    }
    let all_open_time = start.elapsed();

    let (start, start_cpu_time, before) = (Instant::now(), get_cpu_time(), cache.get_statistics());
    let connections = (0..arguments.connections).map(|_| {
        let (cache, arguments) = (cache.clone(), arguments.clone());
        tokio::spawn(async move {
            let mut random = StdRng::from_os_rng();
            while start.elapsed().as_secs_f64() < arguments.seconds {
                let rows = (0..arguments.pipeline)
                    .map(|_| random.random_range(0..arguments.get_row_count()));
                join_all(rows.map(|row| read_row(&cache, &arguments, row))).await;
            }
        })
    });
    join_all(connections)
        .await
        .into_iter()
        .for_each(|result| result.expect("every answer is right"));
    let after = cache.get_statistics();
    let lookup_count = (after.hits_total - before.hits_total) as f64;
    println!(
        "{read_method:?}: {:.0} lookups/s, {:.2} us CPU, {:.3} reads and {:.0} bytes per lookup, \
         {} misses, {} disk errors; \
         restart: first hit after {first_hit_time:.1?}, all files open after {all_open_time:.1?}",
        lookup_count / start.elapsed().as_secs_f64(),
        (get_cpu_time() - start_cpu_time).as_secs_f64() * 1e6 / lookup_count,
        (after.reads_total - before.reads_total) as f64 / lookup_count,
        (after.read_bytes_total - before.read_bytes_total) as f64 / lookup_count,
        after.misses_total + after.overloads_total,
        after.errors_total,
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Arc::new(Arguments::parse());
    write_segments(&arguments).await;
    for _ in 0..arguments.rounds {
        measure_reads(&arguments, ReadMethod::IoUring).await;
        measure_reads(&arguments, ReadMethod::Pread).await;
    }
}
