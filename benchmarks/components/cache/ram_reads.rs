//! The CPU time of RAM cache lookups, in batches of 16 as from a pipeline.

mod common;

use std::sync::Arc;
use std::time::Instant;

use clap::Parser;
use common::{KeyBytes, check_value, create_key_bytes, create_row, get_cpu_time, hash_key};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use tierkv_cache::{MetadataCache, MetadataKey, RowCache, RowIndex};
use tierkv_format::{Record, SegmentId, SlotMap};
use tierkv_runtime::Env;

const BATCH_LENGTH: usize = 16;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 256)]
    value_bytes: usize,
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    threads: Vec<usize>,
    #[arg(long, default_value_t = 8_000_000)]
    reads_per_thread: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Runs one trace on each thread, and prints the rate and the CPU time per read.
fn measure(name: &str, traces: &[Vec<u64>], read_batch: impl Fn(&[u64], &mut Vec<u8>) + Sync) {
    let (start, start_cpu_time) = (Instant::now(), get_cpu_time());
    std::thread::scope(|scope| {
        for trace in traces {
            scope.spawn(|| {
                let mut output = Vec::new();
                for batch in trace.chunks_exact(BATCH_LENGTH) {
                    output.clear();
                    read_batch(batch, &mut output);
                    std::hint::black_box(&output);
                }
            });
        }
    });
    let read_count = traces.iter().map(Vec::len).sum::<usize>() as f64;
    println!(
        "  {name:<36}{:>7.1} M reads/s{:>7.0} ns CPU per read",
        read_count / start.elapsed().as_secs_f64() / 1e6,
        (get_cpu_time() - start_cpu_time).as_nanos() as f64 / read_count,
    );
}

fn create_keys(batch: &[u64]) -> [KeyBytes; BATCH_LENGTH] {
    std::array::from_fn(|index| create_key_bytes(batch[index]))
}

fn write_reply(row_number: u64, value: &[u8], output: &mut Vec<u8>) {
    check_value(row_number, value);
    output.extend_from_slice(value);
}

fn measure_row_cache(cache: &RowCache, index: &RowIndex, traces: &[Vec<u64>]) {
    for (name, stage_count) in [("no prefetch", 0), ("bucket prefetch", 1), ("both prefetches", 2)]
    {
        measure(&format!("RowCache, {name}"), traces, |batch, output| {
            let (key_bytes, guard) = (create_keys(batch), cache.pin());
            let keys = key_bytes.each_ref().map(|bytes| {
                let key = hash_key(bytes);
                if stage_count >= 1 {
                    cache.prefetch(&guard, key.position);
                }
                key
            });
            if stage_count >= 2 {
                keys.iter().for_each(|key| cache.prefetch_row(&guard, key.position));
            }
            for (row_number, key) in batch.iter().zip(keys) {
                let record = index
                    .read(&guard)
                    .get(key)
                    .into_row()
                    .expect("every row is cached")
                    .get_record();
                write_reply(*row_number, record.get_value(), output);
            }
        });
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let Arguments { rows, value_bytes, threads, reads_per_thread, .. } = Arguments::parse();
    let env = Env::for_current_runtime();
    let data_bytes = rows as usize * (value_bytes + 64);
    let (cache, small_cache) =
        (RowCache::new(&env, 2 * data_bytes), RowCache::new(&env, data_bytes / 10));
    let [index, small_index] =
        [&cache, &small_cache].map(|cache| cache.create_index(SlotMap::new(1), 0, 0, false));
    let library_cache = quick_cache::sync::Cache::<KeyBytes, Arc<Record>>::new(2 * rows as usize);
    for row_number in 0..rows {
        let row = create_row(row_number, value_bytes);
        cache.fill(&index, Default::default(), row.view());
        library_cache.insert(create_key_bytes(row_number), row.into());
    }
    let record_bytes = create_row(0, value_bytes).as_bytes().len();
    println!(
        "{} bytes per {record_bytes}-byte record",
        cache.get_statistics().used_bytes as u64 / rows
    );

    let metadata_cache = MetadataCache::new(&env, 1 << 30);
    let get_metadata_key = |number: u64| MetadataKey {
        namespace: 0,
        segment: SegmentId { epoch: 1, random: number % 1024 / 16 },
        offset: number % 16 * 45_000,
    };
    (0..1024)
        .for_each(|number| metadata_cache.insert(get_metadata_key(number), Arc::new(number), 0));

    let zipf = Zipf::new(rows as f64, 0.99).expect("the exponent is positive");
    let draw_row = |distribution: &str, random: &mut StdRng| match distribution {
        "Zipf 0.99" => (random.sample(zipf) as u64).wrapping_mul(0x9e37_79b9) % rows,
        "one key takes 10%" if random.random_bool(0.1) => 0,
        _ => random.random_range(0..rows),
    };
    for distribution in ["uniform", "Zipf 0.99", "one key takes 10%"] {
        for thread_count in &threads {
            println!("{distribution}, {thread_count} threads");
            let create_trace = |seed| {
                let mut random = StdRng::seed_from_u64(seed as u64);
                (0..reads_per_thread).map(|_| draw_row(distribution, &mut random)).collect()
            };
            let traces: Vec<Vec<u64>> = (0..*thread_count).map(create_trace).collect();
            measure_row_cache(&cache, &index, &traces);
            measure("quick_cache", &traces, |batch, output| {
                for (row_number, key) in batch.iter().zip(create_keys(batch)) {
                    let record = library_cache.get(&key).expect("every row is cached");
                    write_reply(*row_number, record.get_value(), output);
                }
            });
            measure("RowCache at 10%, filling on a miss", &traces, |batch, output| {
                for (row_number, bytes) in batch.iter().zip(create_keys(batch)) {
                    match small_index.read(&small_cache.pin()).get(hash_key(&bytes)).into_row() {
                        Some(row) => write_reply(*row_number, row.get_record().get_value(), output),
                        None => {
                            _ = small_cache.fill(
                                &small_index,
                                Default::default(),
                                create_row(*row_number, value_bytes).view(),
                            )
                        }
                    }
                }
            });
            measure("MetadataCache, one pin per read", &traces, |batch, _| {
                for number in batch {
                    let guard = metadata_cache.pin();
                    let value = metadata_cache.get(&guard, get_metadata_key(*number));
                    assert_eq!(value, Some(&(number % 1024)));
                }
            });
        }
    }
}
