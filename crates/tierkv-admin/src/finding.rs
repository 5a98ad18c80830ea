//! Damaged objects and the slots that they affect.

use std::fmt;
use std::ops::RangeInclusive;

use serde::Serialize;
use tierkv_format::key::get_position_slot;
use tierkv_format::{NamespaceId, Position};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ObjectKind {
    Manifest,
    LogSegment,
    TableSegment,
    RunIndex,
    DamageFilter,
    HeatSummary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    Missing,
    Corrupt,
    /// The manifest records ranges that this object held, or may have changed, as lost.
    Recorded,
    /// A log segment of a later owner shows that the manifest is an old copy.
    RolledBack,
    /// The object is intact, but the newest version of a key in it is an edit that cannot be replayed.
    LostEdit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub namespace: NamespaceId,
    pub object: String,
    pub kind: ObjectKind,
    pub problem: Problem,
    /// The slots in which keys may return `CORRUPT`. Empty if no data is lost.
    pub slots: Vec<RangeInclusive<u16>>,
}

/// Sorts `ranges`, and joins those that overlap or touch.
pub(crate) fn join_ranges(
    ranges: impl IntoIterator<Item = RangeInclusive<u16>>,
) -> Vec<RangeInclusive<u16>> {
    let mut ranges: Vec<_> = ranges.into_iter().collect();
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|next, joined| {
        let is_touching = *next.start() <= joined.end() + 1;
        if is_touching {
            *joined = *joined.start()..=*joined.end().max(next.end());
        }
        is_touching
    });
    ranges
}

pub(crate) fn convert_to_slots(
    positions: impl IntoIterator<Item = RangeInclusive<Position>>,
) -> Vec<RangeInclusive<u16>> {
    let positions = positions.into_iter().filter(|range| !range.is_empty());
    join_ranges(
        positions.map(|range| get_position_slot(*range.start())..=get_position_slot(*range.end())),
    )
}

pub(crate) fn format_slots(slots: &[RangeInclusive<u16>]) -> String {
    let format_range = |range: &RangeInclusive<u16>| match range.start() == range.end() {
        true => range.start().to_string(),
        false => format!("{}-{}", range.start(), range.end()),
    };
    slots.iter().map(format_range).collect::<Vec<_>>().join(",")
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let problem = match self.problem {
            Problem::Missing => "is missing",
            Problem::Corrupt => "is corrupt",
            Problem::Recorded => "is recorded as damaged",
            Problem::RolledBack => "was restored from an old copy",
            Problem::LostEdit => {
                "holds keys that cannot be recovered, which `tierkv inspect --keys` lists as \
                 `damaged` or `edit`, so overwrite or erase them"
            }
        };
        write!(formatter, "namespace {}: {} {problem}; ", self.namespace, self.object)?;
        match self.slots.is_empty() {
            true => write!(formatter, "no data is lost"),
            false => write!(formatter, "it affects slots {}", format_slots(&self.slots)),
        }
    }
}
