//! Reads heat summaries.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tierkv_cache::SegmentHeat;
use tierkv_format::heat_summary::{HeatInfo, HeatSection, HeatSummary};
use tierkv_format::{Position, SegmentId};

use crate::error::{ReadError, catch_damage};
use crate::run::overlaps;
use crate::source::{Access, Source};
use crate::tree::Tree;

const CACHED_SUMMARY_COUNT: usize = 4;

/// A summary is only a hint, so a malformed section counts as empty.
pub(crate) fn decode_section(section: &HeatSection) -> SegmentHeat {
    SegmentHeat::from_bytes(&section.rows).unwrap_or_default()
}

/// The saved heat of ascending positions. It decodes one section at a time.
#[derive(Clone, Default)]
pub(crate) struct HeatCursor {
    sections: VecDeque<HeatSection>,
    /// The rows of the first section.
    rows: Option<SegmentHeat>,
}

impl HeatCursor {
    /// Returns the highest heat in `positions`, which must not precede those of an earlier call.
    pub fn find_max_heat(&mut self, positions: &RangeInclusive<Position>) -> u8 {
        let mut max_heat = 0;
        while let Some(section) = self.sections.front()
            && section.first_position <= *positions.end()
        {
            if section.last_position >= *positions.start() {
                let rows = self.rows.get_or_insert_with(|| decode_section(section));
                max_heat =
                    rows.get_heats(positions.clone()).iter().copied().fold(max_heat, u8::max);
            }
            if section.last_position >= *positions.end() {
                break;
            }
            self.sections.pop_front();
            self.rows = None;
        }
        max_heat
    }
}

/// Reads summaries through the SSD, and keeps the last few in RAM.
#[derive(Default)]
pub(crate) struct HeatReader {
    summaries: tokio::sync::Mutex<VecDeque<(SegmentId, Arc<[HeatSection]>)>>,
}

impl HeatReader {
    /// A summary that is damaged counts as empty.
    pub async fn read_summary(
        &self,
        source: &Source,
        HeatInfo { object, .. }: &HeatInfo,
        access: Access,
    ) -> Result<Arc<[HeatSection]>, ReadError> {
        let mut summaries = self.summaries.lock().await;
        if let Some((_, sections)) = summaries.iter().find(|(id, _)| *id == object.id) {
            return Ok(sections.clone());
        }
        let decode = |bytes: &bytes::Bytes| Ok(HeatSummary::from_bytes(bytes).unwrap_or_default());
        let summary = catch_damage(source.load_object(object, access, decode).await)?;
        let sections = Arc::<[_]>::from(summary.unwrap_or_default().sections);
        summaries.push_front((object.id, sections.clone()));
        summaries.truncate(CACHED_SUMMARY_COUNT);
        Ok(sections)
    }

    pub async fn open_cursor(
        &self,
        tree: &Tree,
        positions: &RangeInclusive<Position>,
    ) -> Result<HeatCursor, ReadError> {
        let mut cursor = HeatCursor::default();
        for info in tree.heat.list_infos_in(positions) {
            let sections = self.read_summary(&tree.source, info, Access::WARM_UP).await?;
            let is_overlapping =
                |section: &&HeatSection| overlaps(&section.get_positions(), positions);
            cursor.sections.extend(sections.iter().filter(is_overlapping).cloned());
        }
        Ok(cursor)
    }
}
