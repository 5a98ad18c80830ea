//! Ranges of positions whose records were in a corrupt or missing object (P5).
//!
//! A run lists its damaged ranges newest first. They are older than the run's own records, and newer
//! than its `Damaged` records and than all older runs.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use tierkv_format::segment::DamageFilter;
use tierkv_format::{DamageInfo, Position, SegmentId, SegmentKind};

use crate::error::ReadError;
use crate::run::{intersect, overlaps};
use crate::source::{Access, Source};

#[derive(Clone)]
pub(crate) struct DamagedRange {
    pub info: DamageInfo,
    /// Set once `info.filter` is loaded, or before the filter of newly found damage is uploaded.
    filter: Arc<OnceLock<DamageFilter>>,
}

impl DamagedRange {
    pub fn new(info: DamageInfo) -> Self {
        Self { info, filter: Arc::default() }
    }

    /// Describes newly found damage of a table object, with its filter if that is still readable.
    pub fn for_table(
        positions: RangeInclusive<Position>,
        object: SegmentId,
        filter: Option<DamageFilter>,
    ) -> Self {
        let info = DamageInfo::new(positions, object, SegmentKind::Table);
        Self { info, filter: Arc::new(filter.map_or_else(OnceLock::new, OnceLock::from)) }
    }

    pub fn get_filter(&self) -> Option<&DamageFilter> {
        self.filter.get()
    }

    pub async fn load_filter(&self, source: &Source, access: Access) -> Result<(), ReadError> {
        if let (Some(object), None) = (&self.info.filter, self.get_filter()) {
            let filter = source.load_object(object, access, DamageFilter::from_bytes).await?;
            self.filter.get_or_init(|| filter);
        }
        Ok(())
    }

    /// Returns this range after the loss of its filter object. Nothing tells any more which keys an
    /// operator dropped, so they are all errors again.
    pub fn remove_filter(&self) -> Self {
        let object = self.info.filter.filter(|_| self.info.is_dropped).map(|filter| filter.id);
        let object = object.unwrap_or(self.info.object);
        Self::new(DamageInfo { object, filter: None, is_dropped: false, ..self.info })
    }

    /// Returns whether the damaged object may have held `position`. The filter must be loaded.
    #[inline]
    pub fn affects(&self, position: Position) -> bool {
        self.info.contains_position(position)
            && self.get_filter().is_none_or(|filter| filter.may_contain(position))
    }

    /// Returns the part of this range within `positions`.
    pub fn clip(&self, positions: &RangeInclusive<Position>) -> Option<Self> {
        let (first_position, last_position) =
            intersect(&self.info.get_positions(), positions).into_inner();
        let info = DamageInfo { first_position, last_position, ..self.info };
        (first_position <= last_position).then(|| Self { info, filter: self.filter.clone() })
    }

    /// Extends this range by `next`, if that continues it. Returns whether it did.
    pub fn try_extend(&mut self, next: &Self) -> bool {
        let DamageInfo { first_position, last_position, .. } = self.info;
        let is_continued = last_position.checked_add(1) == Some(next.info.first_position)
            && self.info == DamageInfo { first_position, last_position, ..next.info }
            && (self.info.filter.is_some() || self.get_filter() == next.get_filter());
        if is_continued {
            self.info.last_position = next.info.last_position;
        }
        is_continued
    }

    /// Returns the objects that must not be deleted: the evidence until it is dropped, and the filter.
    pub fn list_objects(&self) -> impl Iterator<Item = SegmentId> {
        let evidence = (!self.info.is_dropped).then_some(self.info.object);
        evidence.into_iter().chain(self.info.filter.map(|filter| filter.id))
    }

    pub fn create_error(&self, source: &Source) -> ReadError {
        let object = source.get_object_key(self.info.object, self.info.get_object_kind());
        ReadError::Corrupt { object }
    }
}

/// Returns whether `damage`, one of a run's `ranges`, is of a table object and overlaps no other
/// range. Only then is the order of its lost records and the run's `Damaged` records known.
pub(crate) fn is_withdrawable(damage: &DamageInfo, ranges: &[DamagedRange]) -> bool {
    let positions = damage.get_positions();
    let ranges = ranges.iter().filter(|range| overlaps(&range.info.get_positions(), &positions));
    !damage.is_log_segment && !damage.is_dropped && ranges.count() == 1
}

/// Adds `later`, whose positions all follow those of `ranges`, keeping the order of both lists.
/// Joining the pieces of a range keeps a merge of thousands of steps from growing the manifest.
pub(crate) fn append_ranges(ranges: &mut Vec<DamagedRange>, later: Vec<DamagedRange>) {
    let mut next_index = 0;
    for range in later {
        match ranges[next_index..].iter_mut().position(|earlier| earlier.try_extend(&range)) {
            Some(distance) => next_index += distance,
            None => ranges.insert(next_index, range),
        }
        next_index += 1;
    }
}
