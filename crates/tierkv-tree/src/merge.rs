//! Merges the runs of a range into the newest version of each key.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tierkv_format::{DroppedPrefix, Position, RecordKind, RecordRef, SegmentId};
use tierkv_runtime::yield_if_due;

use crate::damage::DamagedRange;
use crate::error::ReadError;
use crate::reader::{ChunkStream, list_segments, read_segments};
use crate::run::{Run, intersect};
use crate::source::{Access, Source};

/// What a merge does with an unreadable object that the manifest does not record as damaged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DamagePolicy {
    /// Continues, and lists the damage. For readers that publish nothing, and for an operator.
    Accept,
    /// Continues only past segments whose damage is confirmed.
    AcceptConfirmed,
    /// Continues past damaged segments without listing them. The caller must count the records.
    Skip,
    Fail,
}

/// The records of one run within a range of positions.
pub(crate) struct Cursor {
    /// The mutex is never locked; it makes the cursor `Sync`.
    chunks: Mutex<ChunkStream>,
    blocks: std::vec::IntoIter<Bytes>,
    /// Starts with the current record.
    block: Bytes,
    record_length: usize,
    /// The position of the current record, or `None` after the last one.
    position: Option<Position>,
    segment: SegmentId,
    positions: RangeInclusive<Position>,
    is_cleared: bool,
    /// Newest first, and complete up to `position`.
    damage: Vec<DamagedRange>,
    /// The segments in which this cursor found damage.
    damaged_segments: BTreeSet<SegmentId>,
    source: Arc<Source>,
    policy: DamagePolicy,
}

impl Cursor {
    /// Opens `run` at its first record within `positions`. If `is_cleared`, only its request
    /// records count.
    pub async fn open(
        source: &Arc<Source>,
        run: &Run,
        positions: &RangeInclusive<Position>,
        is_cleared: bool,
        access: Access,
        policy: DamagePolicy,
    ) -> Result<Self, ReadError> {
        let positions = intersect(positions, &run.get_positions());
        let parts = run.get_parts_from(*positions.start());
        let (mut segments, mut damage) = list_segments(source, parts, &positions, access).await?;
        // The loss of a run index or of a filter could not be withdrawn.
        if let Some(range) = damage.first().filter(|_| policy != DamagePolicy::Accept) {
            return Err(range.create_error(source));
        }
        // A tombstone at a request position only hides a record that is below the floor (W8).
        segments.retain(|segment| !is_cleared || segment.summary.request_count > 0);
        for range in run.damage.iter().filter_map(|range| range.clip(&positions)) {
            damage.push(match range.load_filter(source, access).await {
                Ok(()) => range,
                Err(error) if error.is_damage() && policy == DamagePolicy::Accept => {
                    range.remove_filter()
                }
                Err(error) => return Err(error),
            });
        }
        let reads = segments.into_iter().map(|segment| (segment, positions.clone())).collect();
        let mut cursor = Self {
            chunks: read_segments(source, reads, source.context.config.get_chunk_bytes(), access)
                .into(),
            blocks: Default::default(),
            block: Bytes::new(),
            record_length: 0,
            position: None,
            segment: SegmentId::default(),
            positions,
            is_cleared,
            damage: Vec::new(),
            damaged_segments: BTreeSet::new(),
            source: source.clone(),
            policy,
        };
        damage.into_iter().rev().for_each(|range| cursor.add_damage(range));
        cursor.read_next_chunk().await?;
        Ok(cursor)
    }

    /// Adds `range` as the newest damage: a lost record is newer than the run's recorded damage.
    fn add_damage(&mut self, mut range: DamagedRange) {
        range.info.is_request_only |= self.is_cleared;
        if !self.damage.first_mut().is_some_and(|previous| previous.try_extend(&range)) {
            self.damage.insert(0, range);
        }
    }

    #[inline]
    fn get_record(&self) -> RecordRef<'_> {
        RecordRef::from_encoded(&self.block[..self.record_length])
    }

    /// Moves to the next record that counts. Returns false if the current chunk has none.
    #[inline]
    fn try_advance(&mut self) -> bool {
        loop {
            self.block.advance(std::mem::take(&mut self.record_length));
            if self.block.is_empty() {
                let Some(block) = self.blocks.next() else { return false };
                self.block = block;
            }
            let (record, _) =
                RecordRef::parse(&self.block).expect("the reader validated the block");
            let position = record.get_position();
            self.record_length = record.as_bytes().len();
            if self.positions.contains(&position) && (!self.is_cleared || position & 1 == 1) {
                self.position = Some(position);
                return true;
            }
        }
    }

    async fn read_next_chunk(&mut self) -> Result<(), ReadError> {
        self.position = None;
        while let Some(chunk) = self.chunks.get_mut().try_next().await? {
            for range in chunk.damage {
                let is_accepted = match self.policy {
                    DamagePolicy::Accept => true,
                    DamagePolicy::AcceptConfirmed => {
                        self.source.suspects.lock().is_confirmed(chunk.segment)
                    }
                    DamagePolicy::Skip => continue,
                    DamagePolicy::Fail => false,
                };
                if !is_accepted {
                    return Err(range.create_error(&self.source));
                }
                self.damaged_segments.insert(chunk.segment);
                self.add_damage(range);
            }
            (self.segment, self.blocks) = (chunk.segment, chunk.blocks.into_iter());
            if self.try_advance() {
                break;
            }
        }
        Ok(())
    }
}

/// How damage affects the newest readable version of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    /// It is the newest version.
    Current,
    /// A damaged object may have held a newer version.
    PossiblySuperseded,
    /// It is the newest version, but a `Damaged` record with edits that its writer could not replay.
    Unreplayed,
    /// An operator dropped its prefix, or a range that may have held a newer version.
    Dropped,
}

pub(crate) struct Merger {
    /// Newest first.
    cursors: Vec<Cursor>,
    /// The cursors that are at the current key, newest first.
    current_indexes: Vec<usize>,
    has_damage: bool,
    /// For each cursor, the drops that hide its keys. It is empty if there is none.
    drops: Vec<Vec<DroppedPrefix>>,
}

impl Merger {
    /// Opens `runs`, which are newest first and paired with whether they are cleared.
    pub async fn open(
        source: &Arc<Source>,
        runs: &[(Arc<Run>, bool)],
        positions: &RangeInclusive<Position>,
        access: Access,
        policy: DamagePolicy,
    ) -> Result<Self, ReadError> {
        let mut opens = Vec::new();
        for (run, is_cleared) in runs {
            opens.push(Cursor::open(source, run, positions, *is_cleared, access, policy));
        }
        let cursors = try_join_all(opens).await?;
        let has_damage = cursors.iter().any(|cursor| !cursor.damage.is_empty());
        Ok(Self { cursors, current_indexes: Vec::new(), has_damage, drops: Vec::new() })
    }

    /// Gives the keys of `drops`, which has a list for each run, the status [`Status::Dropped`].
    pub fn hide_prefixes(&mut self, drops: &[&[DroppedPrefix]]) {
        if drops.iter().any(|list| !list.is_empty()) {
            self.drops = drops.iter().map(|list| list.to_vec()).collect();
        }
    }

    /// Moves to the next key. Returns false at the end of the range.
    #[inline]
    pub async fn advance(&mut self) -> Result<bool, ReadError> {
        while let Some(index) = self.current_indexes.pop() {
            let cursor = &mut self.cursors[index];
            yield_if_due(cursor.record_length).await;
            if !cursor.try_advance() {
                cursor.read_next_chunk().await?;
                self.has_damage |= !cursor.damage.is_empty();
            }
        }
        let Some(position) = self.cursors.iter().filter_map(|cursor| cursor.position).min() else {
            return Ok(false);
        };
        let cursors = &self.cursors;
        self.current_indexes
            .extend((0..cursors.len()).filter(|index| cursors[*index].position == Some(position)));
        if self.current_indexes.len() > 1 {
            let get_key = |index: &usize| cursors[*index].get_record().get_key();
            let first_key = self.current_indexes.iter().map(get_key).min();
            self.current_indexes.retain(|index| Some(get_key(index)) == first_key);
        }
        Ok(true)
    }

    /// Returns the newest readable version of the current key.
    #[inline]
    pub fn get_record(&self) -> RecordRef<'_> {
        self.cursors[self.current_indexes[0]].get_record()
    }

    /// Returns the input index and the segment of each version of the current key.
    #[inline]
    pub fn list_versions(&self) -> impl Iterator<Item = (usize, SegmentId)> {
        self.current_indexes.iter().map(|index| (*index, self.cursors[*index].segment))
    }

    #[inline]
    pub fn get_status(&self) -> Status {
        let record = self.get_record();
        let drops = self.drops.get(self.current_indexes[0]);
        if drops.is_some_and(|drops| drops.iter().any(|each| each.matches_key(record.get_key()))) {
            return Status::Dropped;
        }
        let is_marked = record.get_kind() == RecordKind::Damaged;
        if !self.has_damage && !is_marked {
            return Status::Current;
        }
        let newer_cursors = &self.cursors[..self.current_indexes[0] + usize::from(is_marked)];
        let mut ranges = newer_cursors.iter().flat_map(|cursor| &cursor.damage);
        match ranges.find(|range| range.affects(record.get_position())) {
            Some(range) if range.info.is_dropped => Status::Dropped,
            Some(_) => Status::PossiblySuperseded,
            None if is_marked => Status::Unreplayed,
            None => Status::Current,
        }
    }

    /// Returns whether this merge, and not an earlier one, found damage in `segment`.
    pub fn has_found_damage(&self, segment: SegmentId) -> bool {
        self.cursors.iter().any(|cursor| cursor.damaged_segments.contains(&segment))
    }

    /// Returns the damage of all runs, newest first. It is complete up to the current key.
    pub fn list_damage(&self) -> impl Iterator<Item = &DamagedRange> {
        let cursors = if self.has_damage { &self.cursors[..] } else { &[] };
        cursors.iter().flat_map(|cursor| &cursor.damage)
    }
}
