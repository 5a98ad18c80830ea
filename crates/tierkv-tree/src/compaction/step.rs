//! One step of a merge: a bounded range of positions.

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_format::{Position, Retention, SegmentId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::range_merge::{MergeOutput, RangeMerge, upload_filters};
use crate::damage::append_ranges;
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::merge::DamagePolicy;
use crate::run::Run;
use crate::source::{Access, Source};
use crate::tree::Tree;
use crate::writer::{RunSize, Uploader};

/// Bounds the manifest, and leaves the inputs in place after a loss of many objects.
const MAX_DAMAGED_RANGE_COUNT: usize = 512;
/// A full SSD cache shortens no step below this. Each takes several round trips, whatever its size.
const MIN_LIMITED_STEP_BYTES: u64 = 512 << 10;

pub(super) async fn run_step(
    compaction: super::Compaction,
    tree: Arc<Tree>,
    uploader: Uploader,
    retention: Retention,
) -> Result<Option<TreeEdit>, ReadError> {
    let find_run = |id: &u64| tree.runs.iter().find(|run| run.id == *id).cloned();
    let Some(inputs) = compaction.input_ids.iter().map(find_run).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let (newest, oldest) = (&inputs[0], &inputs[inputs.len() - 1]);
    let previous_output = find_run(&compaction.output_id);
    let mut output = previous_output.as_deref().cloned().unwrap_or_else(|| Run {
        erasure_ms: compaction.erasure_ms,
        ..Run::new(compaction.output_id, oldest.first_batch..=newest.last_batch)
    });

    if output.damage.iter().filter(|range| !range.info.is_dropped).count() > MAX_DAMAGED_RANGE_COUNT
    {
        return Err(ReadError::Unavailable(format!(
            "compaction stopped at over {MAX_DAMAGED_RANGE_COUNT} damaged ranges; see `tierkv repair`"
        )));
    }

    let source = &tree.source;
    let first = inputs.iter().map(|run| run.first_position).min().unwrap_or(0);
    let last = choose_last_position(source, &inputs, first).await?;
    let token = source.warm_up.lock().register_compaction_step(first..=last);
    let older_runs = tree.runs.iter().skip_while(|run| run.id != oldest.id).skip(1);
    // The run of the open ingest will be older, and the runs above a snapshot are its changes.
    let is_above_barrier =
        tree.get_base_runs().is_empty() && !is_bug_planted("barrier_drops_tombstones");
    // A restore must tell data that has expired since its snapshot from data that the snapshot lacks (K2).
    let barrier =
        tree.find_oldest_barrier(oldest).filter(|_| !is_bug_planted("merge_expires_snapshot"));
    let now_ms = barrier.map_or(retention.now_ms, |barrier| barrier.start_ms.min(retention.now_ms));
    let merge = RangeMerge {
        uploader: &uploader,
        inputs: inputs.iter().map(|run| (run.clone(), tree.discards_rows(run))).collect(),
        drops: inputs.iter().map(|run| tree.get_discarded_drops(run)).collect(),
        positions: first..=last,
        retention: Retention { now_ms, ..retention },
        has_older_runs: (older_runs.clone().next().is_some() || is_above_barrier)
            && !is_bug_planted("drop_any_tombstone"),
        damage_policy: if is_bug_planted("merge_past_unreadable") {
            DamagePolicy::Accept
        } else if tree.get_drops_above(oldest).len() > tree.get_drops_above(newest).len() {
            // A withdrawal would restore the dropped keys of the segment above their drop (J2).
            DamagePolicy::Fail
        } else {
            DamagePolicy::AcceptConfirmed
        },
        run_size: RunSize {
            record_bytes: inputs
                .iter()
                .chain(&previous_output)
                .map(|run| run.get_record_bytes())
                .sum(),
            older_bytes: older_runs.map(|run| run.get_record_bytes()).sum(),
        },
    };
    let MergeOutput { segments, mut damage, discarded_keys, discarded_entry_batch } =
        merge.write_segments().await?;
    let written_bytes = segments.iter().map(|segment| segment.length).sum();

    let mut removable: BTreeSet<SegmentId> =
        output.parts.last().iter().flat_map(|part| part.list_index_ids()).collect();
    let mut added = uploader.append_segments(&mut output, segments).await?;
    added.extend(upload_filters(&uploader, &mut damage).await?);
    append_ranges(&mut output.damage, damage);
    let mut replaced_segment_count = 0;
    for run in &inputs {
        let parts = run.parts.iter().take_while(|part| part.info.first_position <= last);
        removable.extend(parts.flat_map(|part| part.list_index_ids()));
        let segments =
            run.list_loaded_segments().take_while(|segment| segment.last_position <= last);
        removable
            .extend(segments.map(|segment| segment.id).inspect(|_| replaced_segment_count += 1));
    }
    let counters = &source.context.counters;
    counters.compaction_steps_total.inc();
    counters.compaction_written_bytes_total.inc_by(written_bytes);
    counters.replaced_segments_total.inc_by(replaced_segment_count);

    let new_runs = if let Some(cursor) = last.checked_add(1) {
        record_probe("tree.partial_compaction_step");
        output.pending_input_count = inputs.len();
        [output].into_iter().chain(inputs.iter().map(|run| run.trim_below(cursor))).collect()
    } else {
        output.pending_input_count = 0;
        Vec::from_iter((!output.is_empty()).then_some(output))
    };
    let old_runs = previous_output.into_iter().chain(inputs).collect();
    let mut edit = TreeEdit::replace_runs(&tree, old_runs, new_runs, added, removable);
    edit.discarded_entry_batch = discarded_entry_batch;
    edit.changes.push(Change::StepToken(token));
    tree.purge_heat(&uploader, first..=last, discarded_keys, &mut edit).await?;
    Ok(Some(edit))
}

/// Returns the end of the step that starts at `first`: the end of an input segment, so that the
/// step can remove it, or `Position::MAX` if no segment would remain.
async fn choose_last_position(
    source: &Source,
    inputs: &[Arc<Run>],
    first: Position,
) -> Result<Position, ReadError> {
    let config = &source.context.config;
    let step_bytes = config.segment_bytes.saturating_mul(config.step_segment_count) as u64;
    let step_bytes = step_bytes.min(source.get_max_duplicate_bytes().max(MIN_LIMITED_STEP_BYTES));
    let mut segment_ends = Vec::new();
    for run in inputs {
        let mut byte_count = 0;
        for part in run.get_parts_from(first) {
            if byte_count >= step_bytes {
                break;
            }
            for segment in part.load_segments(source, Access::COMPACTION).await? {
                if segment.last_position >= first.max(run.first_position) {
                    segment_ends.push((segment.last_position, segment.summary.record_bytes));
                    byte_count += segment.summary.record_bytes;
                }
            }
        }
    }
    segment_ends.sort_unstable();
    let mut byte_count = 0;
    let step_end = segment_ends.into_iter().find(|(_, length)| {
        byte_count += length;
        byte_count >= step_bytes
    });
    let last_parts = inputs.iter().filter_map(|run| run.parts.last());
    let data_end = last_parts.map(|part| part.info.last_position).max();
    let last = step_end.map(|(position, _)| position).filter(|position| Some(*position) < data_end);
    Ok(last.unwrap_or(Position::MAX))
}
