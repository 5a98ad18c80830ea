//! Malformed manifests, run indexes and heat summaries whose checksums are valid.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use tierkv_format::checksum::compute_crc64;
use tierkv_format::heat_summary::{HeatSection, HeatSummary};
use tierkv_format::{
    Key, LogEntry, Manifest, Record, RunIndex, RunInfo, RunPart, SegmentBuilder, SegmentId,
    SegmentInfo, SegmentOptions, decode_segment,
};

fn build_segment() -> (Bytes, SegmentInfo) {
    let options = SegmentOptions {
        block_bytes: 1,
        filter_bits: 8,
        partition_key_count: 2,
        ..SegmentOptions::LOG
    };
    let mut builder = SegmentBuilder::new(SegmentId::default(), options);
    for position in 0..6 {
        builder.add(Record::new_tombstone(Key { position, bytes: b"key" }).view());
    }
    builder.finish()
}

fn create_manifest() -> Manifest {
    let (bytes, segment) = build_segment();
    let part = RunPart { inline_segments: vec![segment.clone()], ..RunPart::default() };
    let logs =
        vec![LogEntry { batch: 1, segment, embedded_copy: Some(bytes), ..Default::default() }];
    let mut manifest = Manifest { logs, ..Manifest::default() };
    manifest.tree.runs.push(RunInfo { parts: vec![part], ..RunInfo::default() });
    manifest
}

/// Overwrites bytes of the message in `object`, and recomputes the envelope's checksum.
fn mutate_object(object: &[u8], mutations: &[(Index, u8)]) -> Bytes {
    let mut body = object[..object.len() - 8].to_vec();
    mutations.iter().for_each(|(index, byte)| *index.get_mut(&mut body[12..]) = *byte);
    body.extend(compute_crc64(&body).to_le_bytes());
    body.into()
}

#[test]
fn counts_whose_sum_could_overflow_are_refused() {
    let mut manifest = create_manifest();
    assert!(Manifest::from_bytes(&manifest.to_bytes()).is_ok());
    manifest.tree.runs[0].parts[0].summary.tombstone_count = u64::MAX;
    assert!(Manifest::from_bytes(&manifest.to_bytes()).is_err());

    let mut index = RunIndex { segments: vec![build_segment().1] };
    assert!(RunIndex::from_bytes(&index.to_bytes()).is_ok());
    index.segments[0].summary.record_bytes = u64::MAX;
    assert!(RunIndex::from_bytes(&index.to_bytes()).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn mutated_object_is_refused_or_consistent(
        mutations in prop::collection::vec(any::<(Index, u8)>(), 1..4),
    ) {
        if let Ok(manifest) = Manifest::from_bytes(&mutate_object(&create_manifest().to_bytes(), &mutations)) {
            prop_assert_eq!(&Manifest::from_bytes(&manifest.to_bytes()).unwrap(), &manifest);
            for log in manifest.logs {
                let records = decode_segment(&log.segment, log.embedded_copy.unwrap_or_default()).unwrap_or_default().records;
                prop_assert!(records.iter().all(|record| log.segment.get_positions().contains(&record.get_position())));
            }
        }

        let index = RunIndex { segments: vec![build_segment().1] }.to_bytes();
        for segment in RunIndex::from_bytes(&mutate_object(&index, &mutations)).unwrap_or_default().segments {
            let index = segment.find_partition(segment.first_position);
            prop_assert!(segment.get_partition_extent(index).bytes.end <= segment.data_length);
            prop_assert!(segment.get_metadata_range(index).end < segment.length);
        }

        let section = HeatSection { first_position: 1, last_position: 2, rows: "rows".into() };
        let summary = HeatSummary { sections: vec![section] }.to_bytes();
        if let Ok(summary) = HeatSummary::from_bytes(&mutate_object(&summary, &mutations)) {
            prop_assert_eq!(HeatSummary::from_bytes(&summary.to_bytes()), Ok(summary));
        }
    }
}
