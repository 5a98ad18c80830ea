//! Faulty output is never published, and data from a later release is never damage.

use tierkv_format::checksum::compute_checksum;
use tierkv_format::{
    Record, RunInfo, RunPart, SegmentBuilder, SegmentId, SegmentOptions, TreeManifest,
};
use tierkv_tree::{ReadError, Tree};

use crate::harness::*;

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn flush_and_compaction_reject_output_that_lacks_records() {
    use tierkv_runtime::instrument::plant_bug;

    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..50, "old")).await;
    harness.flush(create_strings(0..50, "new")).await;
    let input = tierkv_tree::FlushInput {
        records: harness.scan_all(1000).await.unwrap(),
        ..Default::default()
    };
    plant_bug(Some("writer_loses_records"));
    assert!(harness.tree.flush(harness.allocator.clone(), input).await.is_err());
    assert!(harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await.is_err());
    assert_eq!(harness.context.get_statistics().rejected_outputs_total, 2);
    plant_bug(None);
    harness.compact_fully().await;
    harness.assert_records(&create_strings(0..50, "new")).await;
}

/// Opens a tree of one segment with `record`, in whose first frame the byte at `offset` is `kind`.
fn open_tree_with_kind(harness: &mut Harness, record: &Record, offset: usize, kind: u8) {
    let id = SegmentId { epoch: 1, random: 1 };
    let mut builder =
        SegmentBuilder::new(id, SegmentOptions { filter_bits: 8, ..SegmentOptions::LOG });
    builder.add(record.view());
    let (bytes, mut segment) = builder.finish();
    let mut bytes = bytes.to_vec();
    bytes[offset] = kind;
    let (frame, checksum) = bytes[..segment.data_length as usize].split_last_chunk_mut().unwrap();
    *checksum = compute_checksum(id, 0, frame).to_le_bytes();
    segment.checksum = compute_checksum(id, 0, &bytes);
    harness.backend.write_object(&get_table_key(id), bytes);
    let part = RunPart {
        first_position: segment.first_position,
        last_position: segment.last_position,
        segment_count: 1,
        summary: segment.summary,
        inline_segments: vec![segment],
        ..RunPart::default()
    };
    let runs = vec![RunInfo { parts: vec![part], ..RunInfo::default() }];
    harness.tree = Tree::open(
        harness.context.clone(),
        NAMESPACE,
        TreeManifest { runs, ..TreeManifest::default() },
    );
}

#[tokio::test(start_paused = true)]
async fn unknown_record_or_frame_kind_is_an_error_and_never_damage() {
    const FRAME_KIND_OFFSET: usize = 8;
    const RECORD_FLAGS_OFFSET: usize = 17;
    for (offset, kind) in
        [(RECORD_FLAGS_OFFSET, 0x67), (RECORD_FLAGS_OFFSET, 0x81), (FRAME_KIND_OFFSET, 99)]
    {
        let (mut harness, record) =
            (Harness::new(1, create_small_config()), create_string("key", "value"));
        open_tree_with_kind(&mut harness, &record, offset, kind);
        for error in [
            harness.get(record.get_key()).await.err(),
            harness.scan_all(100).await.err(),
            harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await.err(),
        ] {
            let expected = format!("has kind {kind}");
            assert!(
                matches!(&error, Some(ReadError::Unavailable(text)) if text.contains(&expected)),
                "{error:?}"
            );
        }
        assert_eq!(harness.tree.list_blocked_runs().len(), 1);
        assert!(
            harness.scrub_all().await.is_empty() && harness.tree.list_damaged_objects().is_empty()
        );
    }
}
