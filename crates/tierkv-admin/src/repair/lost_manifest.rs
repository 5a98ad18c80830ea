//! What a lost manifest may have changed.
//!
//! The lost object held either the predecessor or the successor of the surviving manifest, and
//! nothing tells which. Every write that a successor acknowledged is in a log segment whose batch
//! follows the survivor's last one (E1, G1). The lost manifest may equally have been an
//! activation that rejected such a segment, so it is not adopted: its keys become errors.
//! If the batch numbers of these segments have a gap,
//! a segment may be lost too, and all keys become errors.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tierkv_engine::parse_following_log_name;
use tierkv_format::id::get_log_prefix;
use tierkv_format::{DamageInfo, Manifest, NamespaceId, SegmentInfo, SegmentKind, decode_segment};
use tierkv_store::{Download, Priority};

use crate::{Admin, download_object};

/// Ranges are stored in the manifest. Above this count, neighbouring ones are joined.
const MAX_RANGE_COUNT: usize = 4096;

/// Joins the ranges with the smallest gaps until at most `max_count` remain. `ranges` is sorted.
fn limit_range_count(mut ranges: Vec<DamageInfo>, max_count: usize) -> Vec<DamageInfo> {
    let get_gap = |left: &DamageInfo, right: &DamageInfo| {
        right.first_position.saturating_sub(left.last_position)
    };
    let mut gaps: Vec<u64> = ranges.windows(2).map(|pair| get_gap(&pair[0], &pair[1])).collect();
    gaps.sort_unstable();
    let max_gap = ranges.len().checked_sub(max_count + 1).map_or(0, |index| gaps[index]);
    ranges.dedup_by(|next, joined| {
        let is_joined = get_gap(joined, next) <= max_gap;
        if is_joined {
            joined.last_position = joined.last_position.max(next.last_position);
        }
        is_joined
    });
    ranges
}

impl Admin {
    pub(crate) async fn find_uncertain_ranges(
        &self,
        namespace: NamespaceId,
        survivor: &Manifest,
    ) -> Result<Vec<DamageInfo>> {
        let all_positions = self.cluster_record.get_slot_map().get_positions(namespace);
        let (mut ranges, mut previous_batch) = (BTreeMap::new(), survivor.last_batch);
        let parse_name = |name: &str| parse_following_log_name(name, survivor);
        let prefix = get_log_prefix(namespace);
        for (batch, id) in self.store.list_union(&prefix, Priority::Commit, parse_name).await? {
            if batch - std::mem::replace(&mut previous_batch, batch) > 1 {
                ranges.insert(all_positions.clone().into_inner(), id);
            }
            let key = id.get_object_key(namespace, SegmentKind::Log);
            let (object, is_as_uploaded) = match download_object(&self.store, &key).await? {
                Download::Intact(object) => (object, true),
                Download::Invalid(object) => (object, false),
                Download::NotFound => bail!("{key} is listed, but its download gets 404"),
            };
            let positions = match SegmentInfo::from_footer(id, &object.bytes) {
                Ok(info) => {
                    let decoded = decode_segment(&info, object.bytes)?;
                    let keys = decoded
                        .records
                        .iter()
                        .map(|record| record.get_position()..=record.get_position());
                    keys.chain(decoded.damaged).collect()
                }
                // These bytes were damaged on upload, so the upload was never proven (W1).
                Err(error) if is_as_uploaded && !error.is_unsupported() => Vec::new(),
                Err(_) => vec![all_positions.clone()],
            };
            ranges.extend(positions.into_iter().map(|range| (range.into_inner(), id)));
        }
        let ranges = ranges.into_iter().map(|((first, last), object)| DamageInfo {
            is_uncertain: true,
            ..DamageInfo::new(first..=last, object, SegmentKind::Log)
        });
        Ok(limit_range_count(ranges.collect(), MAX_RANGE_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::SegmentId;

    use super::*;

    #[test]
    fn joining_keeps_every_position_and_the_largest_gaps() {
        let join = |max_count| {
            let ranges = [1..=1, 3..=20, 5..=5, 100..=100, 110..=110];
            let ranges =
                ranges.map(|range| DamageInfo::new(range, SegmentId::default(), SegmentKind::Log));
            let joined = limit_range_count(ranges.to_vec(), max_count).into_iter();
            joined.map(|damage| damage.get_positions()).collect::<Vec<_>>()
        };
        assert_eq!(join(5), [1..=1, 3..=20, 100..=100, 110..=110]);
        assert_eq!(join(2), [1..=20, 100..=110]);
    }
}
