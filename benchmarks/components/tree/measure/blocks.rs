//! Compares block sizes and codecs.

use tierkv_format::segment::{BlockRecords, Partition, decode_block};
use tierkv_format::{Compression, Record, SegmentBuilder, SegmentId, SegmentOptions};

use crate::fixture::get_cpu_seconds;
use crate::rows::{ROW_KINDS, create_sorted_rows};

pub fn compare_blocks() {
    println!(
        "| Rows | Block | Codec | Stored size | GET bytes | Metadata bits/key | Build MB/s | Decode MB/s | Cold row µs |"
    );
    for kind in ROW_KINDS {
        let rows = create_sorted_rows(kind, 0..65_536, 0);
        for block_kib in [4, 16, 32, 64, 256] {
            for compression in [Compression::None, Compression::Lz4, Compression::Zstd] {
                print!("| {kind:?} | {block_kib} KiB | {compression:?} ");
                let block_bytes = block_kib << 10;
                measure_options(
                    &rows,
                    SegmentOptions {
                        block_bytes,
                        compression,
                        filter_bits: 8,
                        ..SegmentOptions::LOG
                    },
                );
            }
        }
    }
}

/// Prints the best CPU times of three rounds.
fn measure_options(rows: &[Record], options: SegmentOptions) {
    let record_bytes: usize = rows.iter().map(|row| row.as_bytes().len()).sum();
    let options = SegmentOptions { capacity_bytes: record_bytes / 16 * 17, ..options };
    let (mut build_seconds, mut decode_seconds) = (f64::MAX, f64::MAX);
    let (mut stored_bytes, mut metadata_bytes, mut block_count) = (0, 0, 0);
    for _ in 0..3 {
        let start = get_cpu_seconds();
        let mut builder = SegmentBuilder::new(SegmentId::default(), options);
        rows.iter().for_each(|row| builder.add(row.view()));
        let (bytes, segment) = builder.finish();
        let built = get_cpu_seconds();
        let mut expected_rows = rows.iter();
        (stored_bytes, metadata_bytes, block_count) = (bytes.len(), 0, 0);
        for index in 0..segment.partitions.len() {
            let frame = &bytes[segment.get_metadata_range(index).start as usize..];
            let partition = Partition::decode(&segment, index, frame).unwrap();
            metadata_bytes += partition.get_memory_bytes();
            block_count += partition.get_block_count();
            for index in 0..partition.get_block_count() {
                let offset = partition.get_extent(index..index + 1).bytes.start;
                let block =
                    decode_block(segment.id, offset, &bytes.slice(offset as usize..)).unwrap();
                assert!(
                    BlockRecords::new(&[block])
                        .all(|record| record == expected_rows.next().unwrap().view())
                );
            }
        }
        build_seconds = build_seconds.min(built - start);
        decode_seconds = decode_seconds.min(get_cpu_seconds() - built);
    }
    println!(
        "| {:.0}% of {} B | {} | {:.2} | {:.0} | {:.0} | {:.1} |",
        100.0 * stored_bytes as f64 / record_bytes as f64,
        record_bytes / rows.len(),
        stored_bytes / block_count,
        metadata_bytes as f64 * 8.0 / rows.len() as f64,
        record_bytes as f64 / build_seconds / 1e6,
        record_bytes as f64 / decode_seconds / 1e6,
        decode_seconds * 1e6 / block_count as f64,
    );
}
