//! Replays a trace against the real caches, with every answer checked.

use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk, RowCache, RowLookup};
use tierkv_format::{Expiry, KeyHasher, Record, RecordKind, SegmentId};
use tierkv_runtime::Env;

use crate::trace::Trace;

const SEGMENT_COUNT: u64 = 64;
const MISSES_PER_FLUSH: usize = 32;

pub fn create_records(row_count: usize, value_bytes: usize) -> Vec<Record> {
    let create = |row: usize| {
        let key = format!("entity:{row:012}");
        let key = KeyHasher::new(1).hash_key(key.as_bytes());
        Record::new(key, RecordKind::String, Expiry::NEVER, &vec![row as u8; value_bytes])
    };
    (0..row_count).map(create).collect()
}

pub fn measure_row_cache(trace: &Trace, records: &[Record], capacity_bytes: usize) -> f64 {
    let cache = RowCache::new(&Env::for_test(1), capacity_bytes);
    let row_index = cache.create_index(tierkv_format::SlotMap::new(1), 0, 0, false);
    trace.measure_miss_ratio(|_, row| {
        let is_hit = is_in_ram(&cache, &row_index, &records[row]);
        if !is_hit {
            cache.fill(&row_index, Default::default(), records[row].view());
        }
        is_hit
    })
}

fn is_in_ram(cache: &RowCache, index: &tierkv_cache::RowIndex, record: &Record) -> bool {
    let guard = cache.pin();
    let cached = index.read(&guard).get(record.get_key()).into_row().map(|row| row.get_record());
    cached.inspect(|cached| assert_eq!(*cached, record.view())).is_some()
}

pub struct DiskResult {
    pub miss_ratio: f64,
    pub written_bytes_per_miss: f64,
    /// The share of the RAM tier's hits in the measured reads whose row is on the SSD at the end.
    pub ram_hit_coverage: f64,
}

/// Puts a RAM tier of `ram_bytes` in front, which the SSD tier consults if `is_ram_heat_used`.
pub async fn measure_disk_cache(
    trace: &Trace,
    records: &[Record],
    capacity_bytes: usize,
    (ram_bytes, is_ram_heat_used): (usize, bool),
) -> DiskResult {
    let env = Env::for_test(1);
    let row_cache = RowCache::new(&env, ram_bytes);
    let row_index = row_cache.create_index(tierkv_format::SlotMap::new(1), 0, 0, false);
    let directory = CacheDirectory::open(&env, MemoryDisk::new(1)).await.expect("the disk is new");
    let mut config = DiskCacheConfig::new(capacity_bytes as u64, 1);
    config.row_cache = is_ram_heat_used.then(|| row_cache.clone());
    let cache = DiskCache::open(&env, directory, config);
    let get_segment = |record: &Record| SegmentId {
        epoch: 1,
        random: record.get_position() / (u64::MAX / SEGMENT_COUNT + 1),
    };
    let (mut miss_count, mut start_written_bytes) = (0, 0);
    let mut ram_hit_counts = vec![0; records.len()];
    for (index, row) in trace.rows.iter().enumerate() {
        if index == trace.get_measurement_start() {
            (miss_count, start_written_bytes) = (0, cache.get_statistics().written_bytes_total);
            ram_hit_counts.fill(0);
        }
        let record = &records[*row as usize];
        if is_in_ram(&row_cache, &row_index, record) {
            ram_hit_counts[*row as usize] += 1;
            continue;
        }
        row_cache.fill(&row_index, Default::default(), record.view());
        match cache.get_row(0, get_segment(record), record.get_key()).await {
            RowLookup::Hit(cached) => assert_eq!(cached, *record),
            answer @ (RowLookup::Absent | RowLookup::Overloaded) => panic!("row {row}: {answer:?}"),
            RowLookup::Miss => {
                cache.insert_row(0, get_segment(record), record.view());
                miss_count += 1;
                if miss_count % MISSES_PER_FLUSH == 0 {
                    cache.flush().await;
                }
            }
        }
    }
    let written_bytes = cache.get_statistics().written_bytes_total - start_written_bytes;
    let mut covered_count = 0usize;
    for (record, hit_count) in records.iter().zip(&ram_hit_counts).filter(|(_, count)| **count > 0)
    {
        if cache.get_row(0, get_segment(record), record.get_key()).await != RowLookup::Miss {
            covered_count += hit_count;
        }
    }
    DiskResult {
        miss_ratio: miss_count as f64 / trace.get_measured_read_count() as f64,
        written_bytes_per_miss: written_bytes as f64 / miss_count as f64,
        ram_hit_coverage: covered_count as f64 / ram_hit_counts.iter().sum::<usize>() as f64,
    }
}
