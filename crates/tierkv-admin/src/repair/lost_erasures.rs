//! Records where a repair drops both records of an ERASE, so that owners refuse those keys (B7).

use std::ops::RangeInclusive;

use anyhow::Result;
use tierkv_format::erase_index::EraseIndexRange;
use tierkv_format::lost_erasures::LostRange;
use tierkv_format::{Feature, Manifest, NamespaceId, Position, SegmentId};
use tierkv_tree::Tree;

use super::{NamespacePlan, RepairOptions};
use crate::Admin;
use crate::damage_bound::DamageBound;

/// Every swap uploads the filters. A range whose filter exceeds this total is recorded without it.
const MAX_FILTER_BYTES: usize = 128 << 10;

const REFUSAL_STEP: &str = "every record of an ERASE may be lost: for erase_block, a write that creates \
    a key which it may have erased gets CORRUPT. To end that, repeat the erasures and then pass \
    --end-erase-blocks";
const END_STEP: &str = "END the block of each ERASE whose records are all lost: a write can then store those keys again";

fn overlaps(left: &RangeInclusive<Position>, right: &RangeInclusive<Position>) -> bool {
    left.start() <= right.end() && right.start() <= left.end()
}

fn is_index_complete(manifest: &Manifest) -> bool {
    manifest.ledger.as_ref().and_then(|ledger| ledger.get_indexed_position()) == Some(Position::MAX)
}

impl NamespacePlan {
    pub(super) fn ends_recorded_blocks(&self, options: &RepairOptions) -> bool {
        options.ends_erase_blocks
            && self.base.as_ref().is_some_and(|base| {
                !base.lost_erasures.is_empty() || !self.lost_erasure_markers.is_empty()
            })
    }

    pub(super) fn describe_block_step(&self, options: &RepairOptions) -> Option<String> {
        let step = if options.ends_erase_blocks { END_STEP } else { REFUSAL_STEP };
        ((options.drops_damaged && self.may_lose_erasures) || self.ends_recorded_blocks(options))
            .then(|| step.to_owned())
    }
}

impl Admin {
    fn get_index_positions(&self, namespace: NamespaceId) -> RangeInclusive<Position> {
        EraseIndexRange::new(self.cluster_record.get_slot_map(), namespace).get_positions()
    }

    /// Returns whether the damage of `plan` may include every record of an ERASE.
    pub(super) fn may_lose_erasures(&self, plan: &NamespacePlan) -> bool {
        // An ERASE with a ledger entry starts to block at the upgrade.
        if !self.cluster_record.features.contains(Feature::DeletionLedger) || !plan.has_loss() {
            return false;
        } else if plan.base.as_deref().is_none_or(|base| !is_index_complete(base)) {
            return true;
        }
        let index_positions = self.get_index_positions(plan.namespace);
        let find_kind = |object: SegmentId| {
            let mut findings = plan.findings.iter().filter(|finding| !finding.slots.is_empty());
            let is_of_object = |key: &str| SegmentId::parse_object_key(key) == Some(object);
            findings.find(|finding| is_of_object(&finding.object)).map(|finding| finding.kind)
        };
        let mut bounds = plan.damage_bounds.clone();
        bounds.extend(plan.uncertain.iter().map(DamageBound::from_range));
        // A table segment with copies has no entry (B4).
        let is_in_one_index_segment = |bound: &DamageBound| {
            bound.object == bounds[0].object
                && index_positions.contains(bound.positions.end())
                && find_kind(bound.object) == Some(crate::finding::ObjectKind::TableSegment)
        };
        bounds.iter().any(|bound| overlaps(&bound.positions, &index_positions))
            && !bounds.iter().all(is_in_one_index_segment)
    }

    /// Adds the damage of `tree`, which is about to be dropped, to `manifest.lost_erasures`.
    pub(super) async fn record_lost_erasures(
        &self,
        plan: &NamespacePlan,
        tree: &Tree,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let (repair_ms, ranges) = (manifest.clock_ms, &mut manifest.lost_erasures);
        match &plan.base {
            None => ranges.push(LostRange::new(0..=Position::MAX, repair_ms)),
            Some(base) if is_index_complete(base) => {}
            Some(_) => {
                ranges.push(LostRange::new(self.get_index_positions(plan.namespace), repair_ms))
            }
        }
        for (damage, filter) in tree.load_damage_filters().await? {
            let filters = ranges.iter().flat_map(|range| &range.filter);
            let used_bytes: usize = filters.map(|filter| filter.len()).sum();
            let filter = (filter.map(|filter| filter.to_bytes()))
                .filter(|filter| used_bytes + filter.len() <= MAX_FILTER_BYTES);
            ranges.push(LostRange { filter, ..LostRange::new(damage.get_positions(), repair_ms) });
        }
        Ok(())
    }
}
