//! A run index or a damage filter.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_format::segment::{DamageFilter, Partition};
use tierkv_format::{Compression, RunIndex};
use tierkv_fuzz::{build_segment, create_records, fix_envelope_length, write_seeds};

fuzz_target!(init: write_seeds("run_index", create_seeds()), |input: &[u8]| {
    let object = fix_envelope_length(input);
    if let Ok(filter) = DamageFilter::from_bytes(&object) {
        (0..16).for_each(|position| _ = filter.may_contain(position));
    }
    for segment in RunIndex::from_bytes(&object).unwrap_or_default().segments {
        assert!(segment.find_partition(segment.last_position) < segment.partitions.len());
        for index in 0..segment.partitions.len() {
            assert!(segment.get_partition_extent(index).bytes.end <= segment.data_length);
            let range = segment.get_metadata_range(index);
            assert!(segment.data_length <= range.start && range.end < segment.length);
        }
    }
});

fn create_seeds() -> [Bytes; 2] {
    let records = create_records(40);
    let [(bytes, first), (_, second)] =
        [&records[..20], &records[20..]].map(|records| build_segment(records, Compression::None));
    let partition = Partition::decode(&first, 0, &bytes[first.data_length as usize..]).unwrap();
    let filter = DamageFilter::from(partition.get_filter().clone());
    [RunIndex { segments: vec![first, second] }.to_bytes(), filter.to_bytes()]
}
