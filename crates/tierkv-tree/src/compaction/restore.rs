//! Withdraws recorded damage of table segments that are intact again.
//!
//! Within a recorded range, the run's own records are newer than the segment's, and its `Damaged`
//! records are older. That gives the order only if no other range of the run overlaps it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tierkv_format::{
    DamageInfo, Position, Record, RecordKind, SegmentId, SegmentInfo, SegmentKind, decode_segment,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Object, Priority};

use super::restore_logs::IntactLogs;
use crate::context::SegmentAllocator;
use crate::damage::is_withdrawable;
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::expiry_entries::LedgerContext;
use crate::merge::{DamagePolicy, Merger};
use crate::run::{Run, overlaps};
use crate::source::{Access, Source};
use crate::tree::Tree;
use crate::writer::{RunSize, RunWriter, Uploader};

/// Returns the records that `damage` lost, if its object is a segment that is now intact there.
async fn read_lost_records(
    source: &Source,
    damage: &DamageInfo,
) -> Result<Option<Vec<Record>>, ReadError> {
    let decode = |bytes: &Bytes| {
        let info = SegmentInfo::from_footer(damage.object, bytes).ok()?;
        let mut decoded = decode_segment(&info, bytes.clone()).ok()?;
        let is_intact =
            !decoded.damaged.iter().any(|range| overlaps(range, &damage.get_positions()))
                && info.first_position <= damage.first_position
                && damage.last_position <= info.last_position;
        decoded.records.retain(|record| damage.contains_position(record.get_position()));
        is_intact.then_some(decoded.records)
    };
    let (key, mut records) = (source.get_object_key(damage.object, SegmentKind::Table), None);
    let verify = |object: &Object| {
        records = decode(&object.bytes);
        records.is_some()
    };
    source.context.store.get_verified_object(&key, Priority::Compaction, verify).await?;
    Ok(records)
}

/// Opens the records of `run` within `positions`, without its recorded damage.
pub(super) async fn open_own_records(
    source: &Arc<Source>,
    run: &Run,
    positions: &RangeInclusive<Position>,
) -> Result<Merger, ReadError> {
    let inputs = [(Arc::new(Run { damage: Vec::new(), ..run.clone() }), false)];
    Merger::open(source, &inputs, positions, Access::COMPACTION, DamagePolicy::Accept).await
}

/// Writes the newest version of each key in `damage` that has no current record in `run`.
/// Returns false if `run` has unrecorded damage there, which may hide newer versions.
async fn write_range(
    writer: &mut RunWriter,
    source: &Arc<Source>,
    run: &Run,
    damage: &DamageInfo,
    lost_records: Vec<Record>,
) -> Result<bool, ReadError> {
    let mut merger = open_own_records(source, run, &damage.get_positions()).await?;
    let mut lost_records = lost_records.into_iter().peekable();
    while merger.advance().await? {
        let record = merger.get_record();
        while let Some(lost) = lost_records.next_if(|lost| lost.get_key() < record.get_key()) {
            writer.add(lost.view(), 0).await?;
        }
        let lost = lost_records.next_if(|lost| lost.get_key() == record.get_key());
        if record.get_kind() == RecordKind::Damaged
            && damage.contains_position(record.get_position())
        {
            let wrapped = record.remove_damage_mark();
            writer.add(lost.as_ref().map_or(wrapped, Record::view), 0).await?;
        }
    }
    for lost in lost_records {
        writer.add(lost.view(), 0).await?;
    }
    Ok(merger.list_damage().next().is_none())
}

/// Returns the sorted ranges within `positions` in which `run` has damage that it does not record.
async fn find_unrecorded_damage(
    source: &Arc<Source>,
    run: &Run,
    positions: &RangeInclusive<Position>,
) -> Result<Vec<RangeInclusive<Position>>, ReadError> {
    let mut merger = open_own_records(source, run, positions).await?;
    while merger.advance().await? {}
    let mut ranges = Vec::from_iter(merger.list_damage().map(|range| range.info.get_positions()));
    ranges.sort_by_key(|range| *range.start());
    Ok(ranges)
}

/// Returns the parts of `positions` outside the sorted, disjoint `ranges`, which lie within it.
fn subtract_ranges(
    positions: RangeInclusive<Position>,
    ranges: &[RangeInclusive<Position>],
) -> Vec<RangeInclusive<Position>> {
    let starts = ranges.iter().map(|range| range.end().checked_add(1));
    let ends = ranges.iter().map(|range| range.start().checked_sub(1));
    let parts = [Some(*positions.start())]
        .into_iter()
        .chain(starts)
        .zip(ends.chain([Some(*positions.end())]));
    parts.filter_map(|(start, end)| Some(start?..=end?)).filter(|part| !part.is_empty()).collect()
}

impl Tree {
    /// Returns the objects whose recorded ranges [`Self::restore_damage`] can all end.
    pub async fn list_restorable_objects(&self) -> Result<BTreeSet<SegmentId>, ReadError> {
        self.select_restorable_objects(|_| true).await
    }

    pub(crate) async fn is_restorable(&self, object: SegmentId) -> Result<bool, ReadError> {
        Ok(self.select_restorable_objects(|other| other == object).await?.contains(&object))
    }

    async fn select_restorable_objects(
        &self,
        is_candidate: impl Fn(SegmentId) -> bool,
    ) -> Result<BTreeSet<SegmentId>, ReadError> {
        let (mut restorable, mut unrestorable) = (BTreeSet::new(), BTreeSet::new());
        for run in &self.runs {
            let mut ranges: Vec<DamageInfo> = run.damage.iter().map(|range| range.info).collect();
            ranges.retain(|damage| is_candidate(damage.object));
            if ranges.is_empty() {
                continue;
            }
            let logs = IntactLogs::read(self, run).await?;
            for damage in &ranges {
                let is_restorable = logs.contains(damage.object)
                    || (is_withdrawable(damage, &run.damage)
                        && read_lost_records(&self.source, damage).await?.is_some());
                if is_restorable { &mut restorable } else { &mut unrestorable }
                    .insert(damage.object);
            }
        }
        Ok(&restorable - &unrestorable)
    }

    /// Returns the version in which the keys of the recorded ranges of `objects` are readable, except
    /// where their run has further damage. No compaction may be running.
    pub async fn restore_damage(
        self: &Arc<Self>,
        allocator: Arc<dyn SegmentAllocator>,
        objects: &BTreeSet<SegmentId>,
        ledger: Option<LedgerContext>,
    ) -> Result<Arc<Self>, ReadError> {
        let uploader = Uploader::new(self.source.clone(), allocator);
        let mut edit = TreeEdit::default();
        for group in self.list_run_groups() {
            edit.changes
                .extend(restore_group(self, &uploader, group, objects, ledger).await?.changes);
        }
        Ok(self.apply(&edit).expect("the edit replaces runs of this version"))
    }
}

/// Withdraws the ranges of `object` in the group of run `run_id`. Returns `None` if none can end.
pub(super) async fn withdraw_damage(
    tree: Arc<Tree>,
    uploader: Uploader,
    run_id: u64,
    object: SegmentId,
    ledger: Option<LedgerContext>,
) -> Result<Option<TreeEdit>, ReadError> {
    let source = &tree.source;
    let Some(group) = tree.list_run_groups().find(|group| group[0].id == run_id) else {
        return Ok(None);
    };
    // The stored segment, its decoded records, and the output.
    let _memory = source.context.reserve_memory(3 * source.context.config.segment_bytes).await;
    let result = restore_group(&tree, &uploader, group, &BTreeSet::from([object]), ledger).await;
    source.suspects.lock().record_attempt(object);
    let edit = result?;
    if edit.changes.is_empty() {
        return Ok(None);
    }
    source.withdrawal_count.fetch_add(1, Ordering::SeqCst);
    source.context.counters.recovered_objects_total.inc();
    let object = source.get_object_key(object, SegmentKind::Table);
    tracing::warn!(namespace = source.namespace, object, "withdrawing recorded damage");
    Ok(Some(edit))
}

/// Returns the edit that ends the ranges of `objects` in `group`: a run, or an unfinished merge.
async fn restore_group(
    tree: &Tree,
    uploader: &Uploader,
    group: &[Arc<Run>],
    objects: &BTreeSet<SegmentId>,
    ledger: Option<LedgerContext>,
) -> Result<TreeEdit, ReadError> {
    let (mut edit, mut new_runs) = (TreeEdit::default(), Vec::new());
    let (mut output_index, mut is_changed) = (0, false);
    for (index, run) in group.iter().enumerate() {
        let mut restored = IntactLogs::read(tree, run)
            .await?
            .restore_run(tree, uploader, run, ledger, &mut edit)
            .await?;
        let remainder = restored.pop().expect("the last run replaces `run`");
        let (restored_segments, remainder) = restore_run(uploader, &remainder, objects).await?;
        restored.extend(restored_segments);
        if index == 0 {
            output_index = restored.len();
        }
        is_changed |= remainder.to_info().damage != run.to_info().damage;
        edit.added.extend(restored.iter().flat_map(Run::list_known_objects));
        new_runs.extend(restored.into_iter().chain([remainder]));
    }
    if group.len() > 1 {
        let pending_input_count = new_runs.len() - output_index - 1;
        let output = &mut new_runs[output_index];
        output.pending_input_count = pending_input_count;
        // Its finished steps may hold versions that the restored records now shadow.
        output.erasure_ms = None;
    }
    if is_changed {
        let new = new_runs.into_iter().map(Arc::new).collect();
        edit.changes.push(Change::ReplaceRuns { old: group.to_vec(), new });
    }
    Ok(edit)
}

/// Returns the replacement of `run`: a run of the restored records, if there are any, and then
/// `run` without their ranges.
async fn restore_run(
    uploader: &Uploader,
    run: &Run,
    objects: &BTreeSet<SegmentId>,
) -> Result<(Option<Run>, Run), ReadError> {
    let source = &uploader.source;
    let mut ranges: Vec<DamageInfo> = run.list_withdrawable_damage().collect();
    ranges.retain(|damage| objects.contains(&damage.object));
    ranges.sort_by_key(|damage| damage.first_position);
    let run_size = RunSize { record_bytes: 0, older_bytes: run.get_record_bytes() };
    let mut writer = RunWriter::new(uploader.clone(), run_size, 0);
    let mut remaining_damage = run.damage.clone();
    for damage in &ranges {
        // An unreadable block of the run may hold newer versions, so the range stays in its positions.
        let kept_ranges = find_unrecorded_damage(source, run, &damage.get_positions()).await?;
        let object = source.get_object_key(damage.object, SegmentKind::Table);
        let records = read_lost_records(source, damage).await?;
        let records = records.ok_or(ReadError::Corrupt { object })?;
        for positions in subtract_ranges(damage.get_positions(), &kept_ranges) {
            let (first_position, last_position) = positions.into_inner();
            let part = DamageInfo { first_position, last_position, ..*damage };
            let records =
                records.iter().filter(|record| part.contains_position(record.get_position()));
            if !write_range(&mut writer, source, run, &part, records.cloned().collect()).await? {
                return Ok((None, run.clone()));
            }
            record_probe("tree.recorded_damage_restored");
        }
        let index = remaining_damage.iter().position(|range| range.info == *damage);
        let index = index.expect("each withdrawable range is replaced once");
        let range = remaining_damage[index].clone();
        remaining_damage
            .splice(index..=index, kept_ranges.iter().filter_map(|kept| range.clip(kept)));
    }
    let mut restored = Run {
        first_position: run.first_position,
        ..Run::new(source.context.env.next_u64(), run.first_batch..=run.last_batch)
    };
    uploader.append_segments(&mut restored, writer.finish().await?).await?;
    let run = Run { damage: remaining_damage, ..run.clone() };
    Ok(((!restored.is_empty()).then_some(restored), run))
}
