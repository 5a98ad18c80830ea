//! Measures the CPU time of a tree on one thread. It includes the CRC of each upload, in both the
//! store layer and the in-memory store, but no HTTP.

use std::hint::black_box;

use tierkv_format::Compression;
use tierkv_tree::TreeConfig;

use crate::fixture::{Fixture, create_deadline, get_cpu_seconds};
use crate::rows::{ROW_KINDS, RowKind, create_key, create_row, create_sorted_rows, get_hasher};

/// The sizes of the runs in thousandths of the rows, oldest first: a typical tree.
const RUN_SHARES: [u64; 12] = [750, 120, 60, 30, 15, 10, 5, 4, 3, 1, 1, 1];

pub async fn measure_tree(row_count: u64) {
    println!(
        "| Rows | Codec | Flush MB/s | Compaction MB/s | GETs per cold row | Absent keys with a GET | Filter probe ns |"
    );
    for kind in ROW_KINDS {
        for compression in [Compression::None, Compression::Lz4, Compression::Zstd] {
            measure_configuration(kind, compression, row_count).await;
        }
    }
}

async fn measure_configuration(kind: RowKind, compression: Compression, row_count: u64) {
    let mut fixture = Fixture::new(TreeConfig { compression, ..TreeConfig::default() }).await;
    let (mut next_index, mut record_bytes, mut flush_seconds) = (0, 0, 0.0);
    for share in RUN_SHARES {
        let rows = create_sorted_rows(kind, next_index..next_index + row_count / 1000 * share, 0);
        next_index += rows.len() as u64;
        record_bytes += rows.iter().map(|row| row.as_bytes().len()).sum::<usize>();
        let start = get_cpu_seconds();
        fixture.flush(rows.clone()).await;
        flush_seconds += get_cpu_seconds() - start;
    }
    fixture.restart(0).await;
    while fixture.tree.warm_up_step().await.unwrap() {}

    let (initial_count, sample_count) = (fixture.get_request_count(), 20_000);
    for index in (0..sample_count).map(|index| index * next_index / sample_count) {
        let row = create_row(kind, index, 0);
        assert_eq!(fixture.tree.get(row.get_key(), create_deadline()).await, Ok(Some(row.clone())));
    }
    let gets_per_row = (fixture.get_request_count() - initial_count) as f64 / sample_count as f64;

    let keys: Vec<_> = (next_index..next_index + 1_000_000).map(create_key).collect();
    let keys: Vec<_> = keys.iter().map(|key| get_hasher().hash_key(key)).collect();
    let start = get_cpu_seconds();
    black_box(keys.iter().filter(|key| fixture.tree.is_absent(**key)).count());
    let probe_ns = (get_cpu_seconds() - start) * 1e9 / keys.len() as f64;
    let initial_count = fixture.get_request_count();
    for key in &keys {
        assert_eq!(fixture.tree.get(*key, create_deadline()).await, Ok(None));
    }
    let absent_percent =
        (fixture.get_request_count() - initial_count) as f64 * 100.0 / keys.len() as f64;

    let (start, compaction) = (get_cpu_seconds(), fixture.tree.plan_full_compaction().unwrap());
    while fixture.run_step(&compaction).await {}
    let compaction_seconds = get_cpu_seconds() - start;
    assert_eq!(fixture.tree.get_shape().record_count, next_index);
    println!(
        "| {kind:?} | {compression:?} | {:.0} | {:.0} | {gets_per_row:.4} | {absent_percent:.2}% | {probe_ns:.0} |",
        record_bytes as f64 / flush_seconds / 1e6,
        record_bytes as f64 / compaction_seconds / 1e6,
    );
}
