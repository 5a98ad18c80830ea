//! Finds the files whose rewrite gains the most, without visiting every file.
//!
//! A hand moves through the catalog, and the best files that it has passed stay candidates. It
//! stops once a candidate is as good as the average file, which the totals give.

use std::collections::BTreeMap;
use std::sync::Arc;

use tierkv_runtime::yield_if_due;

use super::catalog::Catalog;
use super::segment::{Segment, SegmentKey};

const SAMPLE_COUNT: usize = 256;
const CANDIDATE_COUNT: usize = 32;
/// Creating and deleting a file cost about as much as rewriting this many bytes.
const FILE_COST_BYTES: usize = 32 << 10;

pub(super) struct Victim {
    pub segment: Arc<Segment>,
    /// What a rewrite frees, in the caller's unit.
    pub gain: usize,
    score: f64,
}

#[derive(Default)]
pub(super) struct VictimFinder {
    /// The last segment that was visited.
    hand: Option<SegmentKey>,
    candidates: Vec<SegmentKey>,
}

impl VictimFinder {
    /// Returns files of about equal gain per byte, the best first. `is_standby` restricts them to one
    /// role. `average_gain` is the sum of `measure_gain` over those files, divided by their size.
    pub async fn find_victims(
        &mut self,
        catalog: &Catalog,
        is_standby: Option<bool>,
        average_gain: f64,
        measure_gain: impl Fn(&Segment) -> usize,
    ) -> Vec<Victim> {
        let (mut victims, mut is_sufficient) = (BTreeMap::new(), false);
        let mut segments = catalog.get_segments(self.candidates.drain(..), is_standby);
        let (start, mut has_wrapped, mut is_exhausted) = (self.hand, false, false);
        let mut sample_count = 0;
        while !is_exhausted && (!is_sufficient || sample_count < SAMPLE_COUNT) {
            let sample = catalog.list_segments_after(self.hand, SAMPLE_COUNT, is_standby);
            self.hand = sample.last().map(|segment| segment.key);
            is_exhausted = has_wrapped && (self.hand.is_none() || self.hand >= start);
            has_wrapped |= self.hand.is_none();
            sample_count += sample.len();
            segments.extend(sample);
            for segment in segments.drain(..) {
                let (gain, file_bytes) = (measure_gain(&segment), segment.get_evictable_bytes());
                if gain > 0 && file_bytes > 0 {
                    is_sufficient |= gain as f64 >= 0.9 * average_gain * file_bytes as f64;
                    let score = gain as f64 / (file_bytes + FILE_COST_BYTES) as f64;
                    victims.insert(segment.key, Victim { segment, gain, score });
                }
                yield_if_due(0).await;
            }
            victims = rank_victims(victims).map(|victim| (victim.segment.key, victim)).collect();
        }
        self.candidates.extend(victims.keys());
        let mut victims: Vec<_> = rank_victims(victims).collect();
        let min_score = victims.first().map_or(0.0, |best| best.score * 0.75);
        victims.retain(|victim| victim.score >= min_score);
        victims
    }
}

fn rank_victims(victims: BTreeMap<SegmentKey, Victim>) -> impl Iterator<Item = Victim> {
    let mut victims: Vec<_> = victims.into_values().collect();
    victims.sort_by(|left, right| right.score.total_cmp(&left.score));
    victims.into_iter().take(CANDIDATE_COUNT)
}
