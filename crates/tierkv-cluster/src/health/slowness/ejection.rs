//! Decides when a slow node gives up its namespaces, and when it returns. It performs no I/O.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::window::Window;
use crate::membership::{Member, NodeState};
use crate::transport::SlownessMetrics;

/// Smaller slowness metrics cost clients less than a move does.
const THRESHOLDS: SlownessMetrics = SlownessMetrics {
    round_trip_seconds: 0.010,
    packet_loss_ratio: 0.018,
    stall_ratio: 0.33,
    slow_disk_read_seconds: 0.010,
    upload_stall_seconds: 10.0,
    // `Reachability` evaluates it.
    idle_namespace_ratio: f32::INFINITY,
};
/// How much worse than its neighbors an outlier is.
const OUTLIER_FACTOR: f32 = 3.0;
/// The same for upload stalls. If the store loses many requests, one upload can take 3 times as long by chance.
const UPLOAD_OUTLIER_FACTOR: f32 = 15.0;
/// One of this many nodes may be ejected, and always one.
const NODES_PER_EJECTION: usize = 10;
const MIN_EJECTION: Duration = Duration::from_secs(15);
const MAX_EJECTION: Duration = Duration::from_secs(3600);
/// An ejection within this time of a return lasts four times as long as the previous one.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Classification {
    Outlier,
    /// Between the thresholds for ejection and for return, or without neighbors to compare with.
    Undecided,
    Normal,
}

impl Classification {
    pub fn from_window(window: &Window) -> Self {
        let Some(mut neighbors) = window.get_neighbor_median() else { return Self::Undecided };
        neighbors.upload_stall_seconds *= UPLOAD_OUTLIER_FACTOR / OUTLIER_FACTOR;
        let exceeds_limit = |slowness_metrics: SlownessMetrics, scale: f32| {
            let limits = neighbors.to_array().into_iter().zip(THRESHOLDS.to_array());
            let limits = limits.map(|(median, threshold)| threshold.max(median * OUTLIER_FACTOR));
            slowness_metrics
                .to_array()
                .into_iter()
                .zip(limits)
                .any(|(value, limit)| value > limit * scale)
        };
        if !window.are_neighbors_overloaded() && exceeds_limit(window.get_lasting(), 1.0) {
            Self::Outlier
        } else if exceeds_limit(window.get_mean(), 0.5) {
            Self::Undecided
        } else {
            Self::Normal
        }
    }
}

/// Returns whether `local` may be, or stay, ejected. If too many nodes eject themselves at once,
/// those with the highest keys return. Nodes without the store use up the limit too (P2).
pub(super) fn may_eject(local: &Member, live_peers: &[Arc<Member>]) -> bool {
    is_within_limit(local, live_peers, ((live_peers.len() + 1) / NODES_PER_EJECTION).max(1))
}

/// Is [`may_eject`] for a cause that load cannot produce, so that a minority of the storage nodes may leave.
pub(super) fn may_eject_minority(local: &Member, live_peers: &[Arc<Member>]) -> bool {
    let peer_count = live_peers.iter().filter(|peer| !peer.is_entry_only).count();
    is_within_limit(local, live_peers, peer_count / 2)
}

fn is_within_limit(local: &Member, live_peers: &[Arc<Member>], limit: usize) -> bool {
    let has_precedence = |peer: &&Arc<Member>| {
        peer.is_ejected()
            && (local.state != NodeState::Slow
                || (peer.state == NodeState::Slow && peer.key < local.key))
    };
    live_peers.iter().filter(has_precedence).count() < limit
        && live_peers.iter().filter(|peer| peer.is_eligible()).count() >= 2
}

#[derive(Default)]
pub(super) struct Ejection {
    /// Set while the node is ejected.
    earliest_return: Option<Instant>,
    duration: Duration,
    return_time: Option<Instant>,
}

impl Ejection {
    /// Returns whether the node is ejected.
    pub fn update(
        &mut self,
        classification: Classification,
        is_allowed: bool,
        now: Instant,
    ) -> bool {
        match self.earliest_return {
            None if classification == Classification::Outlier && is_allowed => {
                let is_recurrence =
                    self.return_time.is_some_and(|time| now < time + RECURRENCE_WINDOW);
                self.duration =
                    if is_recurrence { MAX_EJECTION.min(self.duration * 4) } else { MIN_EJECTION };
                self.earliest_return = Some(now + self.duration);
            }
            Some(time)
                if !is_allowed || (classification == Classification::Normal && now >= time) =>
            {
                (self.earliest_return, self.return_time) = (None, Some(now));
            }
            Some(_) if classification == Classification::Outlier => {
                self.earliest_return = Some(now + self.duration)
            }
            _ => {}
        }
        self.earliest_return.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk is slow only while it is used, so its node looks healthy whenever it is ejected.
    #[test]
    fn slowness_that_ends_with_each_ejection_causes_few_moves() {
        let (mut ejection, start_time) = (Ejection::default(), Instant::now());
        let (mut is_ejected, mut ejection_count) = (false, 0);
        for seconds in 0..3600 {
            let classification =
                if is_ejected { Classification::Normal } else { Classification::Outlier };
            ejection_count += u32::from(!is_ejected);
            is_ejected =
                ejection.update(classification, true, start_time + Duration::from_secs(seconds));
        }
        assert_eq!(ejection_count, 5);
    }
}
