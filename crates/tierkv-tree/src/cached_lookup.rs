//! Lookups that send no request to the store.

use tierkv_cache::{AccessKind, RowLookup};
use tierkv_format::segment::Family;
use tierkv_format::{Key, Position, Record, RecordKind};

use crate::probe::Probe;
use crate::run::ListedSegment;
use crate::tree::Tree;

impl Tree {
    /// Returns the result of [`Self::get`], or `None` if the caches do not prove it. It changes no heat.
    pub async fn load_cached(&self, key: Key<'_>) -> Option<Option<Record>> {
        let (source, position, mut next_index) = (&self.source, key.position, 0);
        while let Some((index, probe)) = self.find_candidate_run(next_index, key) {
            next_index = index + 1;
            if self.runs[index].damage.iter().any(|range| range.info.contains_position(position)) {
                return None;
            }
            let (Probe::Passed(segment) | Probe::NeedsFilter(segment)) = probe else { return None };
            let is_probable = matches!(probe, Probe::Passed(_)) || next_index == self.runs.len();
            if !is_probable && self.is_excluded_by_page(segment, position).await {
                continue;
            }
            let (disk_cache, id) = (&source.context.disk_cache, segment.info.id);
            match disk_cache.get_row_for(source.namespace, id, key, AccessKind::Peek).await {
                RowLookup::Hit(record) => {
                    return (record.get_kind() != RecordKind::Damaged).then_some(Some(record));
                }
                RowLookup::Absent => {}
                RowLookup::Miss
                    if is_probable && self.is_excluded_by_page(segment, position).await => {}
                RowLookup::Miss | RowLookup::Stalled | RowLookup::Overloaded => return None,
            }
        }
        Some(None)
    }

    async fn is_excluded_by_page(&self, segment: &ListedSegment, position: Position) -> bool {
        let Some(filter) = segment.info.get_filter(Family::from_position(position)) else {
            return false;
        };
        self.source.probe_page(segment.info.id, filter, position).await == Some(false)
    }
}
