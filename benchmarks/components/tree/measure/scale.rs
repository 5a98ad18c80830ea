//! Opens trees whose run indexes are real but name segments that do not exist.

use std::hint::black_box;

use prost::Message;
use tierkv_format::segment::{PartitionInfo, RecordSummary, SEGMENT_VERSION};
use tierkv_format::{Key, ObjectInfo, RunIndex, RunInfo, RunPart, SegmentInfo, TreeManifest};
use tierkv_tree::{ReadError, Tree, TreeConfig, TreeEdit};

use crate::fixture::{Fixture, create_deadline, get_cpu_seconds, get_table_key};
use crate::policy::find_worst_runs;

/// A segment of 256-byte rows, which has four times the partitions of one of 1 KiB rows.
fn create_segment(fixture: &Fixture, first_position: u64, span: u64) -> SegmentInfo {
    let config = &fixture.context.config;
    let data_length = config.segment_bytes as u64;
    let record_count = data_length / 256;
    let count = record_count / config.partition_key_count as u64;
    let create_partition = |number: u64| PartitionInfo {
        last_position: first_position + span / count * number - 1,
        data_end: data_length / count * number,
        metadata_end: data_length + 80_000 * number,
    };
    let last = create_partition(count);
    SegmentInfo {
        id: fixture.allocator.allocate(),
        version: SEGMENT_VERSION,
        length: last.metadata_end + 300,
        checksum: u64::MAX,
        first_position,
        last_position: last.last_position,
        data_length,
        summary: RecordSummary {
            earliest_deletion_ms: None,
            latest_request_id_ms: Some(1 << 41),
            record_count,
            record_bytes: data_length,
            tombstone_count: 1000,
            request_count: 1000,
            earliest_expiry_ms: Some(1 << 41),
            earliest_request_id_ms: Some(1 << 41),
            earliest_reply_ms: Some(1 << 41),
        },
        partitions: (1..=count).map(create_partition).collect(),
        ..SegmentInfo::default()
    }
}

fn create_run(fixture: &Fixture, byte_count: u64) -> RunInfo {
    let config = &fixture.context.config;
    let segment_count = byte_count.div_ceil(config.segment_bytes as u64).max(1);
    let span = u64::MAX / segment_count;
    let segments: Vec<_> =
        (0..segment_count).map(|index| create_segment(fixture, index * span, span)).collect();
    let create_part = |segments: &[SegmentInfo]| {
        let bytes = RunIndex { segments: segments.to_vec() }.to_bytes();
        let copies = [(); 2].map(|()| ObjectInfo::new(fixture.allocator.allocate(), &bytes));
        copies
            .iter()
            .for_each(|copy| fixture.backend.write_object(&get_table_key(copy.id), bytes.clone()));
        RunPart {
            first_position: segments[0].first_position,
            last_position: segments[segments.len() - 1].last_position,
            segment_count: segments.len() as u32,
            byte_count: segments.iter().map(|segment| segment.length).sum(),
            summary: segments
                .iter()
                .map(|segment| segment.summary)
                .reduce(RecordSummary::combine)
                .unwrap(),
            index_copies: copies.to_vec(),
            inline_segments: Vec::new(),
        }
    };
    let parts = segments.chunks(config.index_segment_count).map(create_part).collect();
    RunInfo {
        id: fixture.context.env.next_u64(),
        first_batch: 1 << 30,
        last_batch: 1 << 30,
        parts,
        ..RunInfo::default()
    }
}

fn measure_microseconds<T>(mut operation: impl FnMut() -> T) -> f64 {
    let start = get_cpu_seconds();
    (0..1000).for_each(|_| drop(black_box(operation())));
    (get_cpu_seconds() - start) * 1e3
}

pub async fn measure_scale() {
    println!(
        "| Namespace | Runs | Segments | Tree in the manifest | Open µs | Edit and encode µs | Plan µs | Index bytes for the first read | List all objects ms |"
    );
    let shape = find_worst_runs();
    let shape_bytes: u64 = shape.iter().map(|run| run.byte_count).sum();
    for total_bytes in [2.5e9, 2.5e12, 7.5e12, 25e12] {
        let mut fixture = Fixture::new(TreeConfig::default()).await;
        let sizes =
            shape.iter().map(|run| total_bytes * run.byte_count as f64 / shape_bytes as f64);
        let runs = sizes.map(|size| create_run(&fixture, size as u64)).collect();
        let encoded = TreeManifest { runs, ..TreeManifest::default() }.encode_to_vec();
        let open =
            || Tree::open(fixture.context.clone(), 0, TreeManifest::decode(&encoded[..]).unwrap());
        let (open_us, tree) = (measure_microseconds(open), open());
        assert_eq!(fixture.get_request_count(), 0);
        let edit_us = measure_microseconds(|| {
            tree.apply(&TreeEdit::default()).unwrap().get_manifest().encode_to_vec()
        });
        let plan_us = measure_microseconds(|| (tree.plan_compaction(&[]), tree.get_debt()));

        fixture.tree = tree;
        fixture.restart(0).await;
        let result =
            fixture.tree.get(Key { position: 1 << 60, bytes: b"key" }, create_deadline()).await;
        assert!(matches!(result, Err(ReadError::Missing { .. })));
        let read_bytes = fixture.backend.get_statistics().bytes_read;
        let start = get_cpu_seconds();
        let object_count = fixture.tree.list_objects().await.unwrap().len() as u64;
        let (list_ms, shape) = ((get_cpu_seconds() - start) * 1e3, fixture.tree.get_shape());
        assert!(object_count > shape.segment_count);
        println!(
            "| {} TB | {} | {} | {} B | {open_us:.0} | {edit_us:.0} | {plan_us:.1} | {read_bytes} | {list_ms:.0} |",
            total_bytes / 1e12,
            shape.run_count,
            shape.segment_count,
            encoded.len(),
        );
    }
}
