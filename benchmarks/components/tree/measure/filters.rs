//! Compares the filters of both segment versions on a real tree, with several amounts of memory.

use std::hint::black_box;
use std::ops::Range;

use tierkv_format::{
    Expiry, KeyHasher, Record, RecordKind, SegmentBuilder, SegmentId, SegmentOptions,
};
use tierkv_tree::TreeConfig;

use crate::fixture::{Fixture, create_deadline, get_cpu_seconds};

const ROW_BYTES: usize = 32;
const HOT_ROW_COUNT: u64 = 100_000;
const ABSENT_KEY_COUNT: u64 = 1_000_000;

fn create_rows(indexes: Range<u64>) -> Vec<Record> {
    let create_row = |index: u64| {
        let name = index.to_le_bytes();
        Record::new(KeyHasher::new(1).hash_key(&name), RecordKind::String, Expiry::NEVER, &[0; 9])
    };
    indexes.map(create_row).collect()
}

fn create_sorted_rows(indexes: Range<u64>) -> Vec<Record> {
    let mut rows = create_rows(indexes);
    rows.sort_by_cached_key(Record::get_position);
    rows
}

fn measure_build_ns(filter_bits: u8, has_paged_filters: bool) -> f64 {
    let rows = create_sorted_rows(0..1 << 16);
    let measure_seconds = |_| {
        let options = SegmentOptions {
            filter_bits,
            has_paged_filters,
            capacity_bytes: 4 << 20,
            ..SegmentOptions::LOG
        };
        let mut builder = SegmentBuilder::new(SegmentId::default(), options);
        rows.iter().for_each(|row| builder.add(row.view()));
        let start = get_cpu_seconds();
        while builder.append_partition().is_some() {}
        get_cpu_seconds() - start
    };
    (0..100).map(measure_seconds).sum::<f64>() * 1e7 / rows.len() as f64
}

/// Returns the GETs per million lookups, and the SSD bytes and CPU time of one.
async fn measure_lookups(fixture: &Fixture, rows: &[Record], is_present: bool) -> String {
    let read_counters = || {
        let disk_bytes = fixture.context.disk_cache.get_statistics().read_bytes_total;
        [fixture.get_request_count() as f64 * 1e6, disk_bytes as f64, get_cpu_seconds() * 1e6]
    };
    let start = read_counters();
    for row in rows {
        let record = fixture.tree.get(row.get_key(), create_deadline()).await.unwrap();
        assert_eq!(record.as_ref(), is_present.then_some(row));
    }
    let end = read_counters();
    let [gets, disk_bytes, cpu_us] =
        [0, 1, 2].map(|index| (end[index] - start[index]) / rows.len() as f64);
    format!("{gets:.0} | {disk_bytes:.0} | {cpu_us:.2}")
}

/// Caches the metadata and the hot rows of the oldest run, and only the metadata of the other runs.
async fn fill_caches(fixture: &mut Fixture, hot_rows: &[Record]) {
    fixture.restart(8 << 30).await;
    let mut manifest = fixture.tree.get_manifest();
    manifest.runs.drain(..manifest.runs.len() - 1);
    let oldest_run = tierkv_tree::Tree::open(fixture.context.clone(), 0, manifest);
    let absent_rows = create_rows(1 << 50..(1 << 50) + HOT_ROW_COUNT / 4);
    for (tree, rows) in [(&fixture.tree, &absent_rows[..]), (&oldest_run, hot_rows)] {
        for rows in rows.chunks(50) {
            for row in rows {
                tree.get(row.get_key(), create_deadline()).await.unwrap();
            }
            fixture.context.disk_cache.flush().await;
        }
    }
}

pub async fn measure_filters(key_count: u64) {
    for (filter_bits, is_paged) in [(8, false), (16, false), (8, true), (16, true)] {
        let build_ns = measure_build_ns(filter_bits, is_paged);
        println!(
            "Build with filter_bits {filter_bits}, pages {is_paged}: {build_ns:.1} ns per key"
        );
    }
    println!(
        "| Version | Cache, bits per key | Used | Probe, ns | Absent: GETs per million | SSD bytes | CPU, µs \
         | Cached: GETs per million | SSD bytes | CPU, µs |"
    );
    let hot_rows = create_rows(0..HOT_ROW_COUNT);
    let absent_rows = create_rows(1 << 40..(1 << 40) + ABSENT_KEY_COUNT);
    for version in [1, 2] {
        // Blocks and segments hold as many rows as they do at 1 KiB per row.
        let config = TreeConfig {
            segment_bytes: ROW_BYTES << 16,
            block_bytes: ROW_BYTES * 64,
            ..TreeConfig::default()
        };
        let mut fixture = Fixture::for_version(version, config).await;
        let mut total_count = 0;
        for shift in [0, 5, 7, 7, 9, 9, 11, 11, 13, 13] {
            fixture
                .flush(create_sorted_rows(total_count..total_count + (key_count >> shift)))
                .await;
            total_count += key_count >> shift;
        }
        for cache_bits in [256, 20, 5, 1] {
            fixture.metadata_cache_bytes = (total_count * cache_bits / 8) as usize;
            fill_caches(&mut fixture, &hot_rows).await;
            let used_bytes = fixture.context.metadata_cache.get_statistics().used_bytes;
            let start = get_cpu_seconds();
            black_box(
                absent_rows.iter().filter(|row| fixture.tree.is_absent(row.get_key())).count(),
            );
            println!(
                "| {version} | {cache_bits} | {:.1} | {:.0} | {} | {} |",
                used_bytes as f64 * 8.0 / total_count as f64,
                (get_cpu_seconds() - start) * 1e9 / absent_rows.len() as f64,
                measure_lookups(&fixture, &absent_rows, false).await,
                measure_lookups(&fixture, &hot_rows, true).await,
            );
        }
    }
}
