//! Removes the keys that a compaction step discards from the summaries, and keeps all other heat.

use std::ops::RangeInclusive;

use tierkv_format::heat_summary::{HeatInfo, HeatSection};
use tierkv_format::{Position, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;

use super::{HeatReader, SummaryBuilder, decode_section};
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::source::Access;
use crate::tree::Tree;
use crate::writer::Uploader;

/// Bounds the list at 128 MiB, which a step of 512 MiB reaches only if nearly all of it is tombstones.
const MAX_POSITION_COUNT: usize = 16 << 20;
/// Decoding a section takes as long as copying this many times its size.
const SECTION_COST_FACTOR: usize = 16;

/// The keys that the inputs of a step may have held, and of which its output has no record.
#[derive(Default)]
pub(crate) struct DiscardedKeys {
    /// Sorted.
    positions: Vec<Position>,
    /// The step did not read some of them, as after FLUSHALL.
    pub has_unknown_keys: bool,
}

impl DiscardedKeys {
    pub fn add_position(&mut self, position: Position) {
        self.has_unknown_keys |= self.positions.len() == MAX_POSITION_COUNT;
        if !self.has_unknown_keys {
            self.positions.push(position);
        }
    }

    fn has_position_in(&self, positions: &RangeInclusive<Position>) -> bool {
        let index = self.positions.partition_point(|position| position < positions.start());
        self.positions.get(index).is_some_and(|position| position <= positions.end())
    }

    async fn remove_from(&self, sections: &[HeatSection]) -> SummaryBuilder {
        let mut builder = SummaryBuilder::default();
        for section in sections {
            let mut heat = decode_section(section);
            heat.remove_rows(|positions| self.has_position_in(positions));
            builder.add_section(&heat);
            yield_if_due(section.rows.len() * SECTION_COST_FACTOR).await;
        }
        builder
    }
}

/// What a step does to the summaries that overlap its `positions`.
#[derive(Clone)]
pub(crate) struct HeatPurge {
    pub(super) positions: RangeInclusive<Position>,
    pub(super) unaffected_ids: Vec<SegmentId>,
    pub(crate) replacements: Vec<HeatInfo>,
    /// That of the version from which `replacements` were computed.
    pub(super) purge_count: usize,
}

impl Tree {
    /// Adds to `edit`, which discards `keys` in `positions`, their removal from the summaries.
    pub(crate) async fn purge_heat(
        &self,
        uploader: &Uploader,
        positions: RangeInclusive<Position>,
        keys: DiscardedKeys,
        edit: &mut TreeEdit,
    ) -> Result<(), ReadError> {
        if keys.positions.is_empty() && !keys.has_unknown_keys {
            return Ok(());
        }
        let (mut unaffected_ids, mut replacements, reader) =
            (Vec::new(), Vec::new(), HeatReader::default());
        for info in self.heat.list_infos_in(&positions) {
            if info.row_counts.iter().all(|count| *count == 0) {
                unaffected_ids.push(info.object.id);
                continue;
            }
            // A hint that cannot be read must not stop erasure.
            if !keys.has_unknown_keys
                && let Ok(sections) = reader.read_summary(&self.source, info, Access::WARM_UP).await
            {
                // Even an unchanged summary gets a copy, because a concurrent save deletes the original.
                let builder = keys.remove_from(&sections).await;
                record_probe("tree.heat_summary_rewritten");
                let object = uploader.upload_object(builder.summary.to_bytes()).await?;
                replacements.push(HeatInfo {
                    object,
                    row_counts: builder.row_counts.into(),
                    ..*info
                });
                edit.added.push(object.id);
            }
            edit.removed.push(info.object.id);
        }
        let purge_count = self.heat.purge_count;
        edit.changes.push(Change::PurgeHeat(HeatPurge {
            positions,
            unaffected_ids,
            replacements,
            purge_count,
        }));
        Ok(())
    }
}
