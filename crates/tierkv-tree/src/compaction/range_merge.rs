//! Rewrites one range of positions of adjacent runs, discarding the records that no read or retry needs.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tierkv_format::edit::resolve_marked_edits;
use tierkv_format::ledger::{Deletion, LedgerEntry};
use tierkv_format::{
    DroppedPrefix, Position, Record, RecordKind, RecordRef, Retention, SegmentId, SegmentInfo,
};
use tierkv_runtime::instrument::record_probe;

use crate::damage::{DamagedRange, is_withdrawable};
use crate::error::ReadError;
use crate::heat::DiscardedKeys;
use crate::merge::{DamagePolicy, Merger, Status};
use crate::merged_heat::MergedHeat;
use crate::reader::READ_AHEAD_COUNT;
use crate::run::{Run, overlaps};
use crate::source::Access;
use crate::writer::{RunSize, RunWriter, Uploader};

/// Stores the filters of newly found damage, and returns the new objects.
pub(super) async fn upload_filters(
    uploader: &Uploader,
    damage: &mut [DamagedRange],
) -> Result<Vec<SegmentId>, ReadError> {
    let mut added = Vec::new();
    for range in damage.iter_mut().filter(|range| range.info.filter.is_none()) {
        if let Some(filter) = range.get_filter() {
            let object = uploader.upload_object(filter.to_bytes()).await?;
            range.info.filter = Some(object);
            added.push(object.id);
        }
    }
    Ok(added)
}

pub(super) struct RangeMerge<'a> {
    pub uploader: &'a Uploader,
    /// Newest first, each with whether it is cleared.
    pub inputs: Vec<(Arc<Run>, bool)>,
    /// For each input, the drops whose keys are discarded.
    pub drops: Vec<&'a [DroppedPrefix]>,
    pub positions: RangeInclusive<Position>,
    pub retention: Retention,
    pub has_older_runs: bool,
    pub run_size: RunSize,
    pub damage_policy: DamagePolicy,
}

pub(super) struct MergeOutput {
    pub segments: Vec<Arc<SegmentInfo>>,
    /// The ranges that the run of `segments` must carry.
    pub damage: Vec<DamagedRange>,
    pub discarded_keys: DiscardedKeys,
    pub discarded_entry_batch: u64,
}

impl RangeMerge<'_> {
    pub async fn write_segments(&self) -> Result<MergeOutput, ReadError> {
        let source = &self.uploader.source;
        let input_sizes = self.inputs.iter().map(|(run, _)| {
            let segments = run.list_loaded_segments();
            let segments =
                segments.filter(|segment| overlaps(&segment.get_positions(), &self.positions));
            segments.map(|segment| segment.summary.record_bytes).sum::<u64>()
        });
        let input_sizes: Vec<u64> = input_sizes.collect();
        let mut writer =
            RunWriter::new(self.uploader.clone(), self.run_size, input_sizes.iter().sum());
        let reader_bytes = source.context.config.get_chunk_bytes() * (READ_AHEAD_COUNT as u64 + 1);
        let read_bytes: u64 = input_sizes.iter().map(|size| reader_bytes.min(*size)).sum();
        let memory_bytes = read_bytes as usize + writer.get_memory_bytes();
        let _memory = source.context.reserve_memory(memory_bytes).await;

        let mut merger = Merger::open(
            source,
            &self.inputs,
            &self.positions,
            Access::COMPACTION,
            self.damage_policy,
        )
        .await?;
        merger.hide_prefixes(&self.drops);
        let input_ids = self.inputs.iter().map(|(run, _)| run.id).collect();
        let mut heats = MergedHeat::new(source, input_ids, self.positions.clone());
        let mut discarded_keys = DiscardedKeys::default();
        discarded_keys.has_unknown_keys = self.inputs.iter().any(|(_, is_cleared)| *is_cleared);
        let mut discarded_entry_batch = 0;
        while merger.advance().await? {
            let replacement = match merger.get_status() {
                Status::Current => apply_retention(merger.get_record(), self.retention),
                Status::PossiblySuperseded => {
                    record_probe("tree.record_marked_as_damaged");
                    merger.get_record().mark_as_damaged()
                }
                Status::Unreplayed => resolve_marked_edits(merger.get_record())
                    .map(|record| apply_retention(record.view(), self.retention).unwrap_or(record)),
                Status::Dropped => {
                    discarded_keys.add_position(merger.get_record().get_position());
                    continue;
                }
            };
            let record = replacement.as_ref().map_or(merger.get_record(), Record::view);
            let position = record.get_position();
            if record.get_kind() == RecordKind::Tombstone
                && let Ok(Some(entry)) = LedgerEntry::from_record(merger.get_record())
                && !Deletion::Expiry.is_kind_of(record.get_key())
                && !entry.is_obsolete(record.get_key(), self.retention)
            {
                discarded_entry_batch = entry.batch.max(discarded_entry_batch);
            }
            if record.get_kind() == RecordKind::Tombstone
                && self.can_drop_tombstone(&merger, position)
            {
                discarded_keys.add_position(position);
                continue;
            }
            let heat = heats.get_heat(position, merger.list_versions()).await;
            writer.add(record, heat).await?;
        }
        let mut damage: Vec<DamagedRange> = merger.list_damage().cloned().collect();
        discarded_keys.has_unknown_keys |= damage.iter().any(|range| range.info.is_dropped);
        // A dropped range is needed only while it hides older runs or older damage, or `Damaged`
        // records that restoring the object of a newer range would otherwise reveal.
        while let [newer @ .., oldest] = &damage[..]
            && oldest.info.is_dropped
            && !self.has_older_runs
            && newer.iter().all(|range| {
                range.info.is_dropped || range.clip(&oldest.info.get_positions()).is_none()
            })
        {
            damage.pop();
        }
        for range in damage.iter().filter(|range| merger.has_found_damage(range.info.object)) {
            let error = range.create_error(source);
            if self.damage_policy != DamagePolicy::Accept && !is_withdrawable(&range.info, &damage)
            {
                return Err(error);
            }
            record_probe("tree.damage_recorded");
            tracing::error!(namespace = source.namespace, %error, "recording a damaged range");
        }
        let segments = writer.finish().await?;
        heats.replay_marks(&segments);
        Ok(MergeOutput { segments, damage, discarded_keys, discarded_entry_batch })
    }

    /// A tombstone stays while an older run can hold its key (G2).
    /// Within a damaged range, a tombstone is also the proof that its key is absent.
    fn can_drop_tombstone(&self, merger: &Merger, position: Position) -> bool {
        !self.has_older_runs
            && !merger.list_damage().any(|range| !range.info.is_dropped && range.affects(position))
    }
}

/// Returns the replacement of `record`, if `retention` changes it. A record that cannot be
/// interpreted is kept, and reading it is an error.
fn apply_retention(record: RecordRef<'_>, retention: Retention) -> Option<Record> {
    record.apply_retention(retention).unwrap_or_else(|error| {
        tracing::error!(%error, "compaction keeps a malformed record unchanged");
        None
    })
}
