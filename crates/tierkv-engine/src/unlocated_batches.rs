//! Corrects manifests of earlier releases in which a batch has the damage filter of another batch.

use tierkv_format::key::{get_position_slot, get_slot_positions};
use tierkv_format::{DamageInfo, Manifest, NamespaceId, RunInfo, SlotMap};
use tierkv_runtime::instrument::record_probe;

/// The range of a batch that was not located in its stream spans whole slots, which no range between
/// hashed keys does, and no filter is known for it. An unfinished merge leaves only one of its ends.
pub(crate) fn has_wrong_filter(range: &DamageInfo) -> bool {
    let DamageInfo { first_position, last_position, .. } = *range;
    let whole_slots =
        get_slot_positions(get_position_slot(first_position)..=get_position_slot(last_position));
    range.is_log_segment
        && range.object.get_stream().is_some()
        && range.filter.is_some()
        && !range.is_uncertain
        && (first_position == *whole_slots.start() || last_position == *whole_slots.end())
}

/// Makes every key an error for which `manifest` may show a version that a lost batch replaced.
///
/// A merge under a wrong filter has kept the replaced versions as current ones, so a run with an
/// uncertain range is put above its output. Provisional runs are rebuilt instead.
pub fn mask_unlocated_batches(manifest: &mut Manifest, slot_map: SlotMap) {
    let positions = slot_map.get_positions(manifest.namespace as NamespaceId);
    let (runs, mut index) = (&mut manifest.tree.runs, 0);
    while let Some(&RunInfo { id, last_batch, pending_input_count, .. }) = runs.get(index) {
        let (group_length, mut mask) = (pending_input_count as usize + 1, None);
        let group = runs[index..].iter_mut().take(group_length);
        let ranges = group.filter(|run| run.source_logs.is_empty()).flat_map(|run| &mut run.damage);
        for range in ranges.filter(|range| has_wrong_filter(range)) {
            (range.filter, range.is_dropped, range.is_uncertain) = (None, false, true);
            let (first_position, last_position) = positions.clone().into_inner();
            mask = Some(DamageInfo { first_position, last_position, ..*range });
        }
        if let Some(mask) = mask {
            record_probe("engine.unlocated_batch_masked");
            let (id, first_batch, damage) = (!id, last_batch, vec![mask]);
            runs.insert(
                index,
                RunInfo { id, first_batch, last_batch, damage, ..RunInfo::default() },
            );
            index += 1;
        }
        index += group_length;
    }
}
