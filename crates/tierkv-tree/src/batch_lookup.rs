//! Looks up many keys at once, past the row caches. It reads only the blocks that may hold them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::edit::resolve_marked_edits;
use tierkv_format::segment::Extent;
use tierkv_format::{Key, Position, Record, SegmentInfo};
use tierkv_runtime::instrument::is_bug_planted;

use crate::error::ReadError;
use crate::merge::{DamagePolicy, Merger, Status};
use crate::run::{Run, intersect};
use crate::source::Access;
use crate::tree::Tree;

const ACCESS: Access = Access { fills_caches: true, ..Access::WARM_UP };
const CONCURRENT_READ_COUNT: usize = 16;
/// Reading this much more takes less time than another request.
const MAX_GAP_BYTES: u64 = 256 << 10;
const MAX_READ_BYTES: u64 = 2 << 20;

fn select_positions(sorted: &[Position], range: RangeInclusive<Position>) -> &[Position] {
    let following = &sorted[sorted.partition_point(|position| position < range.start())..];
    &following[..following.partition_point(|position| position <= range.end())]
}

impl Tree {
    /// Returns the newest record of each of the first `keys`, which are distinct and in record order.
    /// The result has as many as fit in about the size of a segment, and at least one.
    pub async fn find_first_records(
        &self,
        mut keys: &[Key<'_>],
    ) -> Result<Vec<Option<Record>>, ReadError> {
        loop {
            match self.find_records(keys).await? {
                Ok(records) => return Ok(records),
                Err(key_count) => keys = &keys[..key_count],
            }
        }
    }

    /// Returns the record of each of `keys`, or a lower key count to try if they are too large.
    async fn find_records(
        &self,
        keys: &[Key<'_>],
    ) -> Result<Result<Vec<Option<Record>>, usize>, ReadError> {
        let byte_limit = self.source.context.config.segment_bytes;
        let (mut records, mut byte_count) = (vec![None::<Record>; keys.len()], 0);
        for (run_index, run) in self.runs.iter().enumerate() {
            let indexes = Vec::from_iter((0..keys.len()).filter(|index| {
                records[*index].is_none() && run_index < self.get_runs_for(keys[*index]).len()
            }));
            let positions = Vec::from_iter(indexes.iter().map(|index| keys[*index].position));
            let mut reads = Vec::new();
            for range in self.plan_reads(run, &positions).await? {
                reads.push(self.read_keys(run, range, keys));
            }
            let mut reads = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT);
            while let Some(found) = reads.try_next().await? {
                // A block can also hold keys for which this run does not count, as after a drop.
                let is_requested = |(index, _): &(usize, Record)| {
                    indexes.binary_search(index).is_ok()
                        || is_bug_planted("batch_lookup_ignores_drop")
                };
                for (index, record) in found.into_iter().filter(is_requested) {
                    byte_count += records[index].get_or_insert(record).get_length();
                }
                if byte_count > byte_limit && keys.len() > 1 {
                    return Ok(Err(records.iter().flatten().count().div_ceil(2)));
                }
            }
            for range in &run.damage {
                range.load_filter(&self.source, ACCESS).await?;
                for index in &indexes {
                    if records[*index].is_none() && range.affects(keys[*index].position) {
                        if !range.info.is_dropped {
                            return Err(range.create_error(&self.source));
                        }
                        records[*index] = Some(Record::new_tombstone(keys[*index]));
                    }
                }
            }
        }
        Ok(Ok(records))
    }

    /// Returns ranges of whole blocks, which hold every record of `run` at the sorted `positions`.
    async fn plan_reads(
        &self,
        run: &Run,
        positions: &[Position],
    ) -> Result<Vec<RangeInclusive<Position>>, ReadError> {
        let (positions, mut plans) = (select_positions(positions, run.get_positions()), Vec::new());
        for part in &run.parts {
            if select_positions(positions, part.get_positions()).is_empty() {
                continue;
            }
            for segment in part.load_segments(&self.source, ACCESS).await? {
                let positions = select_positions(positions, segment.get_positions());
                if !positions.is_empty() {
                    plans.push(self.plan_segment_reads(segment, positions));
                }
            }
        }
        let extents = stream::iter(plans).buffered(CONCURRENT_READ_COUNT).try_concat().await?;
        Ok(extents
            .iter()
            .map(|extent| intersect(&extent.positions, &run.get_positions()))
            .collect())
    }

    async fn plan_segment_reads(
        &self,
        segment: &SegmentInfo,
        positions: &[Position],
    ) -> Result<Vec<Extent>, ReadError> {
        let mut extents = self.source.find_blocks(segment, positions, ACCESS).await?.1;
        extents.dedup_by(|next, read| {
            let is_joined = next.bytes.start <= read.bytes.end + MAX_GAP_BYTES
                && next.bytes.end <= read.bytes.start + MAX_READ_BYTES;
            if is_joined {
                read.bytes.end = next.bytes.end;
                read.positions = *read.positions.start()..=*next.positions.end();
            }
            is_joined
        });
        Ok(extents)
    }

    /// Returns the records of `keys` that `run` has within `positions`, each with its key's index.
    async fn read_keys(
        &self,
        run: &Arc<Run>,
        positions: RangeInclusive<Position>,
        keys: &[Key<'_>],
    ) -> Result<Vec<(usize, Record)>, ReadError> {
        let runs = [(run.clone(), self.is_cleared(run))];
        let mut merger =
            Merger::open(&self.source, &runs, &positions, ACCESS, DamagePolicy::Fail).await?;
        let mut index = keys.partition_point(|key| key.position < *positions.start());
        let mut found = Vec::new();
        while merger.advance().await? {
            let (record, key) = (merger.get_record(), merger.get_record().get_key());
            index += keys[index..].iter().take_while(|other| **other < key).count();
            if keys.get(index) == Some(&key) {
                let replacement = match merger.get_status() {
                    Status::Dropped => Some(Record::new_tombstone(key)),
                    Status::Unreplayed => resolve_marked_edits(record),
                    Status::Current | Status::PossiblySuperseded => None,
                };
                found.push((index, replacement.unwrap_or_else(|| record.to_record())));
            }
        }
        Ok(found)
    }
}
