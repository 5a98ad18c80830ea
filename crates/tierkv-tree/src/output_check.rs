//! Verifies a new segment against the records from which it was built. Its checksums are computed
//! last, so they cannot reveal a fault of memory, of a codec or of the builder.

use bytes::Bytes;
use tierkv_format::segment::{BlockRecords, FilterCheck, Partition, decode_block};
use tierkv_format::{FormatError, RecordRef, SegmentInfo};
use tierkv_runtime::yield_if_due;
use xxhash_rust::xxh3::xxh3_64;

/// The number of records, and the sum of their hashes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct RecordDigest {
    record_count: u64,
    hash_sum: u64,
}

impl RecordDigest {
    #[inline]
    pub fn add_record(&mut self, record: RecordRef<'_>) {
        self.record_count += 1;
        self.hash_sum = self.hash_sum.wrapping_add(xxh3_64(record.as_bytes()));
    }
}

/// Checks that `bytes` hold exactly the records of `expected`, and that the filter and the index
/// lead a lookup to each of them. Returns the decoded blocks.
pub(crate) async fn verify_segment(
    segment: &SegmentInfo,
    bytes: &Bytes,
    expected: RecordDigest,
) -> Result<Vec<Bytes>, FormatError> {
    let mut digest = RecordDigest::default();
    let visit = |record: RecordRef<'_>| {
        digest.add_record(record);
        Ok::<_, FormatError>(())
    };
    let blocks = decode_reachable_blocks(segment, bytes, visit).await?;
    if digest != expected || digest.record_count != segment.summary.record_count {
        return Err(FormatError::ChecksumMismatch("the record set"));
    }
    Ok(blocks)
}

/// Decodes all blocks, passes each record to `visit`, and checks that a lookup would find it.
pub(crate) async fn decode_reachable_blocks<E: From<FormatError>>(
    segment: &SegmentInfo,
    bytes: &Bytes,
    mut visit: impl FnMut(RecordRef<'_>) -> Result<(), E>,
) -> Result<Vec<Bytes>, E> {
    tierkv_format::run_index::validate_segments(std::slice::from_ref(segment))?;
    let mut blocks = Vec::new();
    let mut filter_check = FilterCheck::new(segment, bytes);
    for partition_index in 0..segment.partitions.len() {
        let offset = segment.get_metadata_range(partition_index).start;
        let partition = Partition::decode(segment, partition_index, &bytes[offset as usize..])?;
        for block_index in 0..partition.get_block_count() {
            let extent = partition.get_extent(block_index..block_index + 1);
            let frame = bytes.slice(extent.bytes.start as usize..extent.bytes.end as usize);
            let block = decode_block(segment.id, extent.bytes.start, &frame)?;
            for record in BlockRecords::new(std::slice::from_ref(&block)) {
                let position = record.get_position();
                if !extent.positions.contains(&position) || !partition.may_contain(position) {
                    return Err(FormatError::Malformed("the filter or index").into());
                }
                filter_check.iter_mut().for_each(|check| check.add_position(position));
                visit(record)?;
            }
            yield_if_due(block.len()).await;
            blocks.push(block);
        }
    }
    while filter_check.as_mut().map_or(Ok(false), FilterCheck::check_page)? {
        yield_if_due(8 << 10).await;
    }
    Ok(blocks)
}

#[cfg(test)]
mod tests {
    use tierkv_format::{
        Expiry, Key, Record, RecordKind, SegmentBuilder, SegmentId, SegmentOptions,
    };

    use super::*;

    fn build_segment(positions: &[u64], value: &[u8]) -> (SegmentInfo, Bytes, RecordDigest) {
        let options = SegmentOptions { filter_bits: 16, ..SegmentOptions::LOG };
        let mut builder = SegmentBuilder::new(SegmentId::default(), options);
        let mut digest = RecordDigest::default();
        for &position in positions {
            let key = Key { position, bytes: b"key" };
            let record = Record::new(key, RecordKind::String, Expiry::NEVER, value);
            builder.add(record.view());
            digest.add_record(record.view());
        }
        let (bytes, segment) = builder.finish();
        (segment, bytes, digest)
    }

    #[tokio::test]
    async fn missing_record_changed_value_and_wrong_filter_are_rejected() {
        let (segment, bytes, expected) = build_segment(&[2, 4, 8], b"value");
        assert!(verify_segment(&segment, &bytes, expected).await.is_ok());
        for (segment, bytes, _) in
            [build_segment(&[2, 8], b"value"), build_segment(&[2, 4, 8], b"other")]
        {
            let result = verify_segment(&segment, &bytes, expected).await;
            assert_eq!(result, Err(FormatError::ChecksumMismatch("the record set")));
        }
        let (_, other_bytes, _) = build_segment(&[2, 6, 8], b"value");
        let data_length = segment.data_length as usize;
        let spliced = [&bytes[..data_length], &other_bytes[data_length..]].concat();
        let result = verify_segment(&segment, &spliced.into(), expected).await;
        assert_eq!(result, Err(FormatError::Malformed("the filter or index")));
    }
}
