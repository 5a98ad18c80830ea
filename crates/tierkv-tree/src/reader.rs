//! Sequential reads of a range of one run, with read-ahead, that continue past damage.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tierkv_format::segment::{BlockDecoder, Extent, Partition, are_frames_intact};
use tierkv_format::{Key, Position, RecordRef, SegmentId, SegmentInfo};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{TaskClass, yield_if_due};

use crate::damage::DamagedRange;
use crate::error::{ReadError, catch_damage};
use crate::run::{Part, intersect, overlaps};
use crate::source::{Access, Source};

/// The GETs that one reader keeps in flight.
pub(crate) const READ_AHEAD_COUNT: usize = 4;

/// Consecutive records of one segment. They may extend beyond the requested positions.
pub(crate) struct Chunk {
    pub segment: SegmentId,
    /// The stored size of the blocks.
    pub byte_count: u64,
    /// Each is a concatenation of well-formed records.
    pub blocks: Vec<Bytes>,
    pub damage: Vec<DamagedRange>,
}

pub(crate) type ChunkStream = BoxStream<'static, Result<Chunk, ReadError>>;

/// Returns the segments of `parts` that overlap `positions`, and the ranges whose list of segments
/// is lost.
pub(crate) async fn list_segments(
    source: &Source,
    parts: &[Arc<Part>],
    positions: &RangeInclusive<Position>,
    access: Access,
) -> Result<(Vec<Arc<SegmentInfo>>, Vec<DamagedRange>), ReadError> {
    let (mut segments, mut damage) = (Vec::new(), Vec::new());
    for part in parts {
        let part_positions = intersect(&part.get_positions(), positions);
        if part_positions.is_empty() {
            continue;
        }
        match catch_damage(part.load_segments(source, access).await)? {
            Some(listed) => segments.extend(
                listed
                    .iter()
                    .filter(|segment| overlaps(&segment.get_positions(), positions))
                    .cloned(),
            ),
            None => {
                record_probe("tree.run_index_lost");
                damage.push(DamagedRange::for_table(part_positions, part.get_evidence_id(), None));
            }
        }
    }
    Ok((segments, damage))
}

/// Returns the end of the blocks from `start` on that total about `byte_count` bytes.
pub(crate) fn find_block_end(partition: &Partition, start: usize, byte_count: u64) -> usize {
    let block_count = partition.get_block_count();
    let is_long_enough = |end: &usize| partition.get_extent(start..*end).get_length() >= byte_count;
    (start + 1..block_count).find(is_long_enough).unwrap_or(block_count)
}

/// Reads the blocks of each segment that overlap its positions, in order, in GETs of `chunk_bytes`.
pub(crate) fn read_segments(
    source: &Arc<Source>,
    segments: Vec<(Arc<SegmentInfo>, RangeInclusive<Position>)>,
    chunk_bytes: u64,
    access: Access,
) -> ChunkStream {
    let mut reads = Vec::new();
    for (segment, positions) in segments {
        for index in 0..segment.partitions.len() {
            let positions = intersect(&segment.get_partition_extent(index).positions, &positions);
            if !positions.is_empty() {
                let (source, segment) = (source.clone(), segment.clone());
                reads.push(PartitionRead {
                    source,
                    segment,
                    index,
                    positions,
                    access,
                    partition: None,
                });
            }
        }
    }
    // Tasks make progress while the consumer is busy with another run.
    let (plan_env, read_env) = (source.context.env.clone(), source.context.env.clone());
    stream::iter(reads)
        .map(move |read| plan_env.spawn(TaskClass::Current, read.plan_chunks(chunk_bytes)))
        .buffered(READ_AHEAD_COUNT)
        .map_ok(|chunk_reads| stream::iter(chunk_reads).map(Ok))
        .try_flatten()
        .map_ok(move |chunk_read| read_env.spawn(TaskClass::Current, chunk_read))
        .try_buffered(READ_AHEAD_COUNT)
        .boxed()
}

type ChunkRead = BoxFuture<'static, Result<Chunk, ReadError>>;
/// Decoded blocks, and the positions of the unreadable ones.
type Blocks = (Vec<Bytes>, Vec<RangeInclusive<Position>>);

struct PartitionRead {
    source: Arc<Source>,
    segment: Arc<SegmentInfo>,
    index: usize,
    positions: RangeInclusive<Position>,
    access: Access,
    /// `None` if the filter and index are damaged. The blocks are then read all at once.
    partition: Option<Arc<Partition>>,
}

impl PartitionRead {
    async fn plan_chunks(mut self, chunk_bytes: u64) -> Result<Vec<ChunkRead>, ReadError> {
        let result = self.source.load_partition(&self.segment, self.index, self.access).await;
        self.partition = catch_damage(result)?;
        let read = Arc::new(self);
        let Some(partition) = &read.partition else {
            record_probe("tree.read_without_index");
            return Ok(vec![read.read_chunk(0..0).boxed()]);
        };

        let mut start = partition.find_block(*read.positions.start());
        let last = partition.find_block(*read.positions.end());
        let mut chunk_reads = Vec::new();
        while start <= last {
            let end = find_block_end(partition, start, chunk_bytes).min(last + 1);
            chunk_reads.push(read.clone().read_chunk(start..end).boxed());
            start = end;
        }
        Ok(chunk_reads)
    }

    fn get_extent(&self, block_indexes: Range<usize>) -> Extent {
        match &self.partition {
            Some(partition) => partition.get_extent(block_indexes),
            None => self.segment.get_partition_extent(self.index),
        }
    }

    async fn read_chunk(self: Arc<Self>, block_indexes: Range<usize>) -> Result<Chunk, ReadError> {
        let byte_count = self.get_extent(block_indexes.clone()).get_length();
        let (blocks, lost) = self.read_blocks(block_indexes).await?;
        let mut chunk = Chunk { segment: self.segment.id, byte_count, blocks, damage: Vec::new() };
        if let (Some(first), Some(last)) = (lost.first(), lost.last()) {
            self.recover_records(&mut chunk, &lost, *first.start()..=*last.end()).await?;
        }
        Ok(chunk)
    }

    /// Bisects a corrupt range, so that the store layer confirms each damaged block by itself.
    fn read_blocks(&self, block_indexes: Range<usize>) -> BoxFuture<'_, Result<Blocks, ReadError>> {
        let (id, extent) = (self.segment.id, self.get_extent(block_indexes.clone()));
        async move {
            let verify = |bytes: &[u8]| are_frames_intact(id, extent.bytes.start, bytes);
            match self.source.fetch(id, extent.bytes.clone(), self.access, verify).await {
                Ok(bytes) => {
                    let mut decoder = BlockDecoder::new(id, &extent, &bytes);
                    let convert_error = |error| self.source.convert_error(id, error);
                    while let Some(length) = decoder.decode_next().map_err(convert_error)? {
                        yield_if_due(length).await;
                    }
                    let decoded = decoder.finish();
                    Ok((decoded.blocks, decoded.damaged))
                }
                Err(ReadError::Corrupt { .. }) if block_indexes.len() > 1 => {
                    let middle = block_indexes.start.midpoint(block_indexes.end);
                    let (mut left, right) = try_join(
                        self.read_blocks(block_indexes.start..middle),
                        self.read_blocks(middle..block_indexes.end),
                    )
                    .await?;
                    left.0.extend(right.0);
                    left.1.extend(right.1);
                    Ok(left)
                }
                Err(error) if error.is_damage() => Ok((vec![], vec![extent.positions])),
                Err(error) => Err(error),
            }
        }
        .boxed()
    }

    /// Adds the SSD's copies of the records in `lost` to `chunk`, and the damage that remains.
    /// `hull` spans `lost`. The readable records within it take precedence over the damage.
    async fn recover_records(
        &self,
        chunk: &mut Chunk,
        lost: &[RangeInclusive<Position>],
        hull: RangeInclusive<Position>,
    ) -> Result<(), ReadError> {
        let (id, source) = (self.segment.id, &self.source);
        let disk_cache = &source.context.disk_cache;
        let (rows, is_complete) = disk_cache.read_rows(source.namespace, id, hull.clone()).await;
        let is_lost = |position| lost.iter().any(|range| range.contains(&position));
        let rows = rows.iter().filter(|row| is_lost(row.get_position()));
        chunk.blocks.extend(rows.map(|row| Bytes::copy_from_slice(row.as_bytes())));
        chunk.blocks.sort_by(|left, right| get_first_key(left).cmp(&get_first_key(right)));
        if is_complete {
            record_probe("tree.damage_recovered_from_cache");
        } else {
            record_probe("tree.damage_found_by_reader");
            let filter = source
                .load_damage_filter(&self.segment, self.partition.as_deref(), self.access)
                .await?;
            chunk.damage.extend(DamagedRange::for_table(hull, id, filter).clip(&self.positions));
        }
        Ok(())
    }
}

fn get_first_key(block: &[u8]) -> Option<Key<'_>> {
    RecordRef::parse(block).ok().map(|(record, _)| record.get_key())
}
