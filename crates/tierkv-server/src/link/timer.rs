//! The periodic timer of a link.

use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

/// Links tick in this many groups, so that the number of wake-ups does not grow with the cluster.
const PHASE_COUNT: u32 = 4;

/// All links of a node pass the same `origin`. A pause of the process counts as one tick.
pub(super) fn create_link_timer(origin: Instant, link_id: u64, period: Duration) -> Interval {
    let phase = period / PHASE_COUNT * (link_id as u32 % PHASE_COUNT);
    let mut timer = interval_at(origin + phase, period);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    timer
}
