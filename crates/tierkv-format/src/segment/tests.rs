use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use prost::Message;

use super::frame::{self, finish_frame, start_frame};
use super::*;
use crate::{Expiry, Key, KeyHasher, RecordKind, RunIndex, SegmentId};

const ID: SegmentId = SegmentId { epoch: 3, random: 0x1234_5678_9abc_def0 };
const SMALL_TABLE: SegmentOptions = SegmentOptions {
    block_bytes: 64,
    filter_bits: 8,
    partition_key_count: 20,
    ..SegmentOptions::LOG
};
const CODECS: [Compression; 3] = [Compression::None, Compression::Lz4, Compression::Zstd];

fn create_records(count: usize, value_length: usize) -> Vec<Record> {
    let mut records: Vec<Record> = (0..count)
        .map(|index| {
            let name = format!("key{index}");
            let key = KeyHasher::new(1).hash_key(name.as_bytes());
            Record::new(key, RecordKind::String, Expiry::NEVER, &vec![index as u8; value_length])
        })
        .collect();
    records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    records
}

fn build_segment(records: &[Record], options: SegmentOptions) -> (Bytes, SegmentInfo) {
    let mut builder = SegmentBuilder::new(ID, options);
    records.iter().for_each(|record| builder.add(record.view()));
    builder.finish()
}

fn slice_bytes(bytes: &Bytes, range: std::ops::Range<u64>) -> Bytes {
    bytes.slice(range.start as usize..range.end as usize)
}

fn decode_partitions(bytes: &Bytes, info: &SegmentInfo) -> Vec<Partition> {
    (0..info.partitions.len())
        .map(|index| {
            Partition::decode(info, index, &slice_bytes(bytes, info.get_metadata_range(index)))
                .unwrap()
        })
        .collect()
}

fn probe_pages(bytes: &Bytes, info: &SegmentInfo, position: u64) -> Result<bool, FormatError> {
    let filter = info.get_filter(Family::from_position(position)).unwrap();
    let pages = slice_bytes(bytes, filter.get_range());
    let page = FilterPage::decode_from_pages(ID, filter, filter.find_page(position), &pages)?;
    Ok(page.may_contain(position))
}

const PAGED_TABLE: SegmentOptions =
    SegmentOptions { filter_bits: 8, has_paged_filters: true, ..SegmentOptions::LOG };

#[test]
fn filter_page_with_an_entry_beyond_its_last_bucket_is_malformed() {
    let filter = FilterInfo { page_count: 1, page_bytes: 64, ..FilterInfo::default() };
    let results = [31, 32].map(|bucket| {
        let mut page = Vec::new();
        frame::start_frame(&mut page);
        page.extend(1u16.to_le_bytes());
        page.extend((1u64 << bucket).to_le_bytes());
        packed::PackedArray::encode(&mut page, 8, [0].into_iter());
        frame::finish_frame(ID, &mut page, 0, frame::KIND_FILTER_PAGE);
        FilterPage::decode(ID, &filter, 0, &page.into()).is_ok()
    });
    assert_eq!(results, [true, false]);
}

#[test]
fn filter_pages_meet_their_size_and_false_positive_rate() {
    // Request IDs have the narrowest fingerprints, so few probes suffice.
    let records: Vec<_> = (1..=20_000u64)
        .map(|index| Record::new_tombstone(Key { position: index, bytes: b"key" }))
        .collect();
    let (bytes, info) = build_segment(&records, PAGED_TABLE);
    let bits_per_position = info.list_filters().map(|(_, filter)| filter.get_length() * 8 / 10_000);
    assert_eq!(bits_per_position.collect::<Vec<_>>(), [21, 12]);
    let absent_positions = (30_001..130_000).step_by(2);
    let passed = absent_positions.filter(|position| probe_pages(&bytes, &info, *position).unwrap());
    let passed_count = passed.count();
    assert!((30..100).contains(&passed_count), "{passed_count} of 50,000 passed");
}

#[test]
fn flipped_bit_of_a_filter_page_is_an_error() {
    let records = create_records(60, 1);
    let (bytes, info) = build_segment(&records, PAGED_TABLE);
    for offset in info.key_filter.unwrap().get_range() {
        let mut flipped = bytes.to_vec();
        flipped[offset as usize] ^= 1 << (offset % 8);
        assert!(probe_pages(&flipped.into(), &info, records[0].get_position()).is_err());
    }
}

#[test]
fn damage_at_any_offset_is_detected_and_confined_to_one_block() {
    let records = create_records(60, 20);
    for compression in CODECS {
        let (bytes, info) = build_segment(&records, SegmentOptions { compression, ..SMALL_TABLE });
        for offset in 0..bytes.len() {
            let mut flipped = bytes.to_vec();
            flipped[offset] ^= 1 << (offset % 8);
            assert!(!info.is_intact(&flipped) && !info.is_intact(&bytes[..offset]));
            for index in 0..info.partitions.len() {
                let range = info.get_metadata_range(index);
                let result = Partition::decode(&info, index, &flipped[range.start as usize..]);
                assert_eq!(result.is_err(), range.contains(&(offset as u64)));
            }
            let flipped = decode_segment(&info, flipped.into()).unwrap();
            assert_eq!(flipped.damaged.len(), usize::from((offset as u64) < info.data_length));
            assert!(flipped.records.len() >= records.len() - 7);
            for decoded in [flipped, decode_segment(&info, bytes.slice(..offset)).unwrap()] {
                let is_damaged = |record: &&Record| {
                    decoded.damaged.iter().any(|range| range.contains(&record.get_position()))
                };
                assert!(records.iter().filter(|record| !is_damaged(record)).eq(&decoded.records));
            }
        }
    }
}

#[test]
fn bytes_of_another_segment_are_damage() {
    let (bytes, info) = build_segment(&create_records(10, 1), SegmentOptions::LOG);
    let other = SegmentInfo { id: SegmentId { epoch: 4, ..ID }, ..info };
    let decoded = decode_segment(&other, bytes).unwrap();
    assert_eq!((decoded.records.len(), decoded.damaged), (0, vec![other.get_positions()]));
}

#[test]
fn description_of_a_log_segment_is_small() {
    let (_, info) = build_segment(&create_records(1000, 100), SegmentOptions::LOG);
    assert!(info.encoded_len() <= 60, "the length is {}", info.encoded_len());
}

#[test]
fn filter_and_index_meet_their_size_and_false_positive_rate() {
    let records = create_records(100_000, 200);
    for filter_bits in [8, 11] {
        let (bytes, info) =
            build_segment(&records, SegmentOptions { filter_bits, ..SegmentOptions::LOG });
        let partitions = decode_partitions(&bytes, &info);
        let memory_bytes: usize = partitions.iter().map(Partition::get_memory_bytes).sum();
        let bits_per_key = memory_bytes as f64 * 8.0 / records.len() as f64;
        assert!(bits_per_key < f64::from(filter_bits) * 1.25 + 0.5, "{bits_per_key} bits per key");
        let positions = (0..1_000_000u64)
            .map(|index| KeyHasher::new(2).hash_key(&index.to_le_bytes()).position);
        let false_positive_count = positions
            .filter(|position| {
                let partition = partitions.get(info.find_partition(*position));
                partition.is_some_and(|partition| partition.may_contain(*position))
            })
            .count();
        let ratio = (false_positive_count << filter_bits) as f64 / 1e6;
        assert!((0.8..1.2).contains(&ratio), "{ratio} times the expected rate");
    }
}

#[test]
fn run_index_round_trips_and_refuses_overlap_and_unknown_versions() {
    let records = create_records(40, 1);
    let segments: Vec<_> =
        records.chunks(20).map(|records| build_segment(records, SMALL_TABLE).1).collect();
    let decode = |segments| RunIndex::from_bytes(&RunIndex { segments }.to_bytes());
    assert_eq!(decode(segments.clone()).unwrap().segments, segments);
    assert!(decode(vec![segments[1].clone(), segments[0].clone()]).is_err());
    assert_eq!(
        decode(vec![SegmentInfo { version: 3, ..segments[0].clone() }]),
        Err(crate::FormatError::UnknownVersion { format: "segment", version: 3 })
    );
}

/// The file was written by the first release, with `SMALL_TABLE` and LZ4. It must stay readable.
#[test]
fn version_1_segment_is_readable() {
    let bytes = Bytes::from_static(include_bytes!("version-1.segment"));
    let info = SegmentInfo::from_footer(ID, &bytes).unwrap();
    let (records, partitions) = (create_records(40, 20), decode_partitions(&bytes, &info));
    assert_eq!(decode_segment(&info, bytes).unwrap().records, records);
    for position in records.iter().map(Record::get_position) {
        let partition = &partitions[info.find_partition(position)];
        let index = partition.find_block(position);
        assert!(partition.may_contain(position));
        assert!(partition.get_extent(index..index + 1).positions.contains(&position));
    }
}

fn create_frame(offset: u64, kind: u8, payload: &[u8]) -> Bytes {
    let mut bytes = vec![0; offset as usize];
    start_frame(&mut bytes);
    bytes.extend_from_slice(payload);
    finish_frame(ID, &mut bytes, offset as usize, kind);
    Bytes::from(bytes).slice(offset as usize..)
}

#[test]
fn block_whose_keys_at_one_position_do_not_increase_is_malformed() {
    for (names, is_valid) in [([b"a", b"b"], true), ([b"b", b"a"], false), ([b"a", b"a"], false)] {
        let records = names.map(|bytes| Record::new_tombstone(Key { position: 2, bytes }));
        let payload = records.each_ref().map(Record::as_bytes).concat();
        let frame = create_frame(0, frame::KIND_BLOCK, &payload);
        assert_eq!(decode_block(ID, 0, &frame).is_ok(), is_valid);
    }
}

proptest! {
    #[test]
    fn every_record_is_found_through_the_index(
        entries: BTreeMap<(u64, u8), Vec<u8>>,
        shift in 0..64u32,
        block_bytes in 1..300usize,
        partition_key_count in 1..50usize,
        filter_bits in 1..=MAX_FILTER_BITS,
        has_paged_filters: bool,
        compression in prop::sample::select(&CODECS[..]),
    ) {
        // A large shift makes positions collide.
        let entries: BTreeMap<_, _> =
            entries.into_iter().map(|((position, name), value)| ((position >> shift, name), value)).collect();
        let records: Vec<Record> = entries.iter().map(|((position, name), value)| {
            let key = Key { position: *position, bytes: &[*name] };
            Record::new(key, RecordKind::String, Expiry::NEVER, &value.repeat(3))
        }).collect();
        let options = SegmentOptions { block_bytes, compression, filter_bits, has_paged_filters, partition_key_count, capacity_bytes: 0 };
        let (bytes, info) = build_segment(&records, options);
        prop_assert!(info.is_intact(&bytes) && (records.is_empty() || info.is_valid_table()));
        prop_assert_eq!(&SegmentInfo::from_footer(ID, &bytes).unwrap(), &info);
        let decoded = decode_segment(&info, bytes.clone()).unwrap();
        prop_assert!(decoded.damaged.is_empty() && decoded.records == records);
        let partitions = decode_partitions(&bytes, &info);
        for record in &records {
            let position = record.get_position();
            let partition = &partitions[info.find_partition(position)];
            let index = partition.find_block(position);
            let extent = partition.get_extent(index..index + 1);
            prop_assert!(partition.may_contain(position) && extent.positions.contains(&position));
            prop_assert!(!has_paged_filters || probe_pages(&bytes, &info, position).unwrap());
            let block = decode_block(ID, extent.bytes.start, &slice_bytes(&bytes, extent.bytes)).unwrap();
            prop_assert!(BlockRecords::new(&[block]).any(|found| found == record.view()));
        }
    }

    /// The payloads have valid checksums, so they reach the decoders behind the frame.
    #[test]
    fn decoders_stay_within_bounds_on_malformed_payloads(
        mutations in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
        compression in prop::sample::select(&CODECS[..]),
        position: u64,
    ) {
        let (bytes, info) = build_segment(&create_records(20, 20), SegmentOptions { compression, ..SMALL_TABLE });
        let mutate_frame = |offset: u64| {
            let frame = frame::parse_frame(ID, offset, &bytes[offset as usize..]).unwrap();
            let mut payload = frame.payload.to_vec();
            mutations.iter().for_each(|(index, byte)| *index.get_mut(&mut payload) = *byte);
            create_frame(offset, frame.kind, &payload)
        };
        let decoded = decode_segment(&info, mutate_frame(0)).unwrap_or_default();
        prop_assert!(decoded.records.is_sorted_by_key(Record::get_position));
        if let Ok(partition) = Partition::decode(&info, 0, &mutate_frame(info.data_length)) {
            partition.may_contain(position);
            let index = partition.find_block(position);
            let extent = partition.get_extent(index..index + 1);
            prop_assert!(!extent.bytes.is_empty() && extent.bytes.end <= info.data_length);
        }
    }
}
