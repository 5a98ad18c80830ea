//! A whole segment: its footer, blocks, records, filters and indexes.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_format::run_index::validate_segments;
use tierkv_format::segment::{FilterPage, LogMetadata, Partition, decode_block};
use tierkv_format::{Compression, Key, Record, Retention, SegmentInfo, decode_segment};
use tierkv_fuzz::{SEGMENT_ID, build_segment, create_records, write_seeds};

fuzz_target!(init: write_seeds("segment", create_seeds()), |input: &[u8]| check_segment(input));

fn create_seeds() -> impl Iterator<Item = Bytes> {
    let colliding_records =
        [b"a", b"b", b"c"].map(|bytes| Record::new_tombstone(Key { position: 2, bytes }));
    [Compression::None, Compression::Lz4, Compression::Zstd]
        .map(|compression| build_segment(&create_records(16), compression).0)
        .into_iter()
        .chain([build_segment(&colliding_records, Compression::None).0])
}

fn check_segment(input: &[u8]) {
    let Ok(info) = SegmentInfo::from_footer(SEGMENT_ID, input) else { return };
    SegmentInfo::from_intact_object(SEGMENT_ID, input);
    LogMetadata::from_segment(&info, input);
    let bytes = Bytes::copy_from_slice(input);
    let records = decode_segment(&info, bytes.clone()).unwrap_or_default().records;
    let retention = Retention {
        now_ms: 100,
        request_floor_ms: 5,
        reply_cutoff_ms: 10,
        ledger_floor_ms: 10,
        ledger_commit: Some((10, 10)),
        ..Retention::default()
    };
    records.iter().for_each(|record| drop(record.view().apply_retention(retention)));
    // Compaction and repair pass decoded records to a builder, which requires record order.
    build_segment(&records, Compression::None);

    if validate_segments(std::slice::from_ref(&info)).is_ok() {
        for (_, filter) in info.list_filters() {
            let pages = bytes.slice(filter.offset as usize..filter.get_range().end as usize);
            if let Ok(page) = FilterPage::decode_from_pages(info.id, filter, 0, &pages) {
                page.may_contain(0);
                page.visit_codes(filter.get_code_space(&pages), |_| ());
            }
        }
    }
    for index in 0..info.partitions.len() {
        let frame = input.get(info.get_metadata_range(index).start as usize..).unwrap_or_default();
        let Ok(partition) = Partition::decode(&info, index, frame) else { continue };
        for position in records.iter().map(|record| record.get_position()).chain([0, u64::MAX]) {
            partition.may_contain(position);
            let block_index = partition.find_block(position);
            let offset = partition.get_extent(block_index..block_index + 1).bytes.start;
            let _ = decode_block(info.id, offset, &bytes.slice(input.len().min(offset as usize)..));
        }
    }
}
