//! Ends recorded damage of table segments that an operator has restored from a backup.
//!
//! Within a recorded range, the run's own records are newer than the segment's, and its `Damaged`
//! records are older. That gives the order only if no other range of the run overlaps it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_format::{
    DamageInfo, Record, RecordKind, RecordRef, SegmentId, SegmentInfo, SegmentKind, decode_segment,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Priority;

use super::restore_logs::IntactLogs;
use crate::context::SegmentAllocator;
use crate::edit::{Change, TreeEdit};
use crate::error::{ReadError, catch_damage};
use crate::merge::Merger;
use crate::run::{Run, overlaps};
use crate::source::{Access, Source};
use crate::tree::Tree;
use crate::writer::{RunSize, RunWriter, Uploader};

/// Returns whether `damage`, a range of `run`, is of a table object and overlaps no other range.
fn is_order_known(run: &Run, damage: &DamageInfo) -> bool {
    let positions = damage.get_positions();
    let ranges =
        run.damage.iter().filter(|range| overlaps(&range.info.get_positions(), &positions));
    !damage.is_log_segment && !damage.is_dropped && ranges.count() == 1
}

/// Returns the records that `damage` lost, if its object is a segment that is now intact there.
async fn read_lost_records(
    source: &Source,
    damage: &DamageInfo,
) -> Result<Option<Vec<Record>>, ReadError> {
    /// A download can be damaged too.
    const MAX_DOWNLOAD_COUNT: usize = 4;
    let key = source.get_object_key(damage.object, SegmentKind::Table);
    for _ in 0..MAX_DOWNLOAD_COUNT {
        let download = source.context.store.get_object(&key, Priority::Compaction).await;
        let Some(object) = catch_damage(download.map_err(ReadError::from))? else { break };
        let Ok(info) = SegmentInfo::from_footer(damage.object, &object.bytes) else { continue };
        let mut decoded = decode_segment(&info, object.bytes)
            .map_err(|error| source.convert_error(damage.object, error))?;
        if !decoded.damaged.iter().any(|range| overlaps(range, &damage.get_positions()))
            && info.first_position <= damage.first_position
            && damage.last_position <= info.last_position
        {
            decoded.records.retain(|record| damage.contains_position(record.get_position()));
            return Ok(Some(decoded.records));
        }
    }
    Ok(None)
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
    let inputs = [(Arc::new(Run { damage: Vec::new(), ..run.clone() }), false)];
    let positions = damage.get_positions();
    let mut merger = Merger::open(source, &inputs, &positions, Access::COMPACTION).await?;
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
            let wrapped = RecordRef::parse(record.get_value()).map_or(record, |(inner, _)| inner);
            writer.add(lost.as_ref().map_or(wrapped, Record::view), 0).await?;
        }
    }
    for lost in lost_records {
        writer.add(lost.view(), 0).await?;
    }
    Ok(merger.list_damage().next().is_none())
}

impl Tree {
    /// Returns the objects whose recorded ranges [`Self::restore_damage`] can all end.
    pub async fn list_restorable_objects(&self) -> Result<BTreeSet<SegmentId>, ReadError> {
        let (mut restorable, mut unrestorable) = (BTreeSet::new(), BTreeSet::new());
        for run in &self.runs {
            let logs = IntactLogs::read(self, run).await?;
            for damage in run.damage.iter().map(|range| &range.info) {
                let is_restorable = logs.contains(damage.object)
                    || (is_order_known(run, damage)
                        && read_lost_records(&self.source, damage).await?.is_some());
                if is_restorable { &mut restorable } else { &mut unrestorable }
                    .insert(damage.object);
            }
        }
        Ok(&restorable - &unrestorable)
    }

    /// Returns the version in which the keys of the recorded ranges of `objects` are readable. A run
    /// with further damage in such a range stays unchanged. No compaction may be running.
    pub async fn restore_damage(
        self: &Arc<Self>,
        allocator: Arc<dyn SegmentAllocator>,
        objects: &BTreeSet<SegmentId>,
    ) -> Result<Arc<Self>, ReadError> {
        let uploader = Uploader::new(self.source.clone(), allocator);
        let mut edit = TreeEdit::default();
        for group in self.list_run_groups() {
            let mut new_runs: Vec<Run> = Vec::new();
            let mut output_index = 0;
            for (index, run) in group.iter().enumerate() {
                let mut runs =
                    IntactLogs::read(self, run).await?.restore_run(&uploader, run).await?;
                let run = runs.pop().expect("the last run replaces `run`");
                runs.extend(restore_run(&uploader, &run, objects).await?);
                if index == 0 {
                    output_index = runs.len() - 1;
                }
                new_runs.extend(runs);
            }
            if group.len() > 1 {
                let pending_input_count = new_runs.len() - output_index - 1;
                let output = &mut new_runs[output_index];
                output.pending_input_count = pending_input_count;
                // Its finished steps may hold versions that the restored records now shadow.
                output.erasure_ms = None;
            }
            let new = new_runs.into_iter().map(Arc::new).collect();
            edit.changes.push(Change::ReplaceRuns { old: group.to_vec(), new });
        }
        Ok(self.apply(&edit).expect("the edit replaces runs of this version"))
    }
}

/// Returns the replacement of `run`: a run of the restored records, if there are any, and then
/// `run` without their ranges.
async fn restore_run(
    uploader: &Uploader,
    run: &Run,
    objects: &BTreeSet<SegmentId>,
) -> Result<Vec<Run>, ReadError> {
    let source = &uploader.source;
    let mut ranges: Vec<DamageInfo> = run.damage.iter().map(|range| range.info).collect();
    ranges.retain(|damage| objects.contains(&damage.object) && is_order_known(run, damage));
    ranges.sort_by_key(|damage| damage.first_position);
    let run_size = RunSize { record_bytes: 0, older_bytes: run.get_record_bytes() };
    let mut writer = RunWriter::new(uploader.clone(), run_size, 0);
    for damage in &ranges {
        let object = source.get_object_key(damage.object, SegmentKind::Table);
        let records = read_lost_records(source, damage).await?;
        let records = records.ok_or(ReadError::Corrupt { object })?;
        if !write_range(&mut writer, source, run, damage, records).await? {
            return Ok(vec![run.clone()]);
        }
        record_probe("tree.recorded_damage_restored");
    }
    let mut restored = Run {
        first_position: run.first_position,
        ..Run::new(source.context.env.next_u64(), run.first_batch..=run.last_batch)
    };
    uploader.append_segments(&mut restored, writer.finish().await?).await?;
    let mut run = run.clone();
    run.damage.retain(|range| !ranges.contains(&range.info));
    Ok(if restored.is_empty() { vec![run] } else { vec![restored, run] })
}
