//! Finds damaged objects before a reader needs them.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tierkv_format::checksum::Checksum;
use tierkv_format::{ObjectInfo, Position, SegmentId};
use tierkv_runtime::{TaskClass, yield_if_due};
use tokio::time::Instant;

use crate::error::ReadError;
use crate::run::{describe_object, intersect};
use crate::source::Access;
use crate::suspects::{Check, CheckResult};
use crate::tree::Tree;

/// The progress of a scrub. It stays valid when compaction replaces runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScrubCursor {
    position: Position,
    object: SegmentId,
}

impl ScrubCursor {
    /// Starts a scrub at `position`. A random one keeps restarts from repeating the same objects.
    pub fn new(position: Position) -> Self {
        Self { position, object: SegmentId::default() }
    }
}

/// A corrupt or missing segment, run index copy or damage filter.
#[derive(Clone, Debug)]
pub struct DamagedObject {
    pub id: SegmentId,
    /// The positions that the object describes. Usually only one block of them is affected.
    pub positions: RangeInclusive<Position>,
    pub error: ReadError,
}

#[derive(Clone, Debug, Default)]
pub struct ScrubStep {
    /// `None` after the last object.
    pub next: Option<ScrubCursor>,
    /// The bytes read, for the caller's rate limit.
    pub byte_count: u64,
    pub damage: Option<DamagedObject>,
    /// The step may have passed an object without verifying it.
    pub is_incomplete: bool,
}

pub(crate) async fn has_checksum(object: &ObjectInfo, bytes: Bytes) -> bool {
    let mut checksum = Checksum::new(object.id, 0);
    for chunk in bytes.chunks(64 << 10) {
        checksum.update(chunk);
        yield_if_due(chunk.len()).await;
    }
    checksum.finish() == object.checksum
}

impl Tree {
    /// Verifies the stored bytes of the first object after `cursor`. If they are damaged,
    /// [`Self::plan_compaction`] next tries to republish the object from cached copies.
    pub async fn scrub_step(&self, cursor: ScrubCursor) -> Result<ScrubStep, ReadError> {
        let (found, is_incomplete) = self.find_next_object(cursor).await;
        let Some((next, object, positions)) = found else {
            return Ok(ScrubStep { is_incomplete, ..ScrubStep::default() });
        };
        let source = self.source.clone();
        let verification = self.source.context.env.spawn(TaskClass::Background, async move {
            let _memory = source.context.reserve_memory(object.length as usize).await;
            let bytes =
                source.fetch(object.id, 0..object.length, Access::COMPACTION, |_| true).await?;
            if has_checksum(&object, bytes).await {
                return Ok(());
            }
            // The store layer tells a damaged download from a damaged object, but cannot yield.
            let verify = |bytes: &[u8]| object.is_intact(bytes);
            source.fetch(object.id, 0..object.length, Access::COMPACTION, verify).await.map(drop)
        });
        let damage = match verification.await {
            Ok(()) => None,
            Err(error) if error.is_damage() => {
                Some(DamagedObject { id: object.id, positions, error })
            }
            Err(error) => return Err(error),
        };
        let result = if damage.is_some() { CheckResult::Failed } else { CheckResult::Passed };
        self.source.suspects.lock().record_check(
            object.id,
            Check::Checksum,
            result,
            Instant::now(),
        );
        self.source.context.counters.scrubbed_bytes_total.inc_by(object.length);
        Ok(ScrubStep { next: Some(next), byte_count: object.length, damage, is_incomplete })
    }

    /// Returns the step that passes the first object after `cursor` without verifying it.
    pub async fn skip_scrub_step(&self, cursor: ScrubCursor) -> ScrubStep {
        let next = self.find_next_object(cursor).await.0.map(|(next, ..)| next);
        ScrubStep { next, is_incomplete: true, ..ScrubStep::default() }
    }

    /// Also returns whether a run index was unreadable.
    async fn find_next_object(
        &self,
        cursor: ScrubCursor,
    ) -> (Option<(ScrubCursor, ObjectInfo, RangeInclusive<Position>)>, bool) {
        let (mut objects, mut is_incomplete) = (Vec::new(), false);
        for run in &self.runs {
            let mut add_object = |object: ObjectInfo, positions: RangeInclusive<Position>| {
                let positions = intersect(&positions, &run.get_positions());
                let next = ScrubCursor { position: *positions.end(), object: object.id };
                if next > cursor && !positions.is_empty() {
                    objects.push((next, object, positions));
                }
            };
            for range in &run.damage {
                if let Some(filter) = range.info.filter {
                    add_object(filter, range.info.get_positions());
                }
            }
            // The cursor can be at the end of the first part.
            for part in run.get_parts_from(cursor.position).iter().take(2) {
                part.info
                    .index_copies
                    .iter()
                    .for_each(|copy| add_object(*copy, part.get_positions()));
                // The steps for the index copies report why this fails.
                let segments = part.load_segments(&self.source, Access::COMPACTION).await;
                is_incomplete |= segments.is_err();
                for segment in segments.unwrap_or_default() {
                    add_object(describe_object(segment), segment.get_positions());
                }
            }
        }
        (objects.into_iter().min_by_key(|(next, ..)| *next), is_incomplete)
    }
}
