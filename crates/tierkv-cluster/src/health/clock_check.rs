//! Reads the peers' clocks for the time source, and gives up the namespaces of a node whose clock is
//! wrong to nodes whose clocks are right. The state is a hint: safety rests on the time source.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_engine::PeerClock;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{ClockSample, STORE_CLOCK_TOLERANCE_MS};
use tokio::time::{Instant, sleep};

use super::context::HealthContext;
use crate::membership::Member;
use crate::transport::{Attempts, Pong};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Applies until the first check succeeds, because the time is unknown before that.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(100);
const CLOCK_PEER_COUNT: usize = 5;

struct PeerReading {
    clock: PeerClock,
    /// The peer is active, and its own time is not disputed.
    can_take_over: bool,
}

/// `is_checked` is the result of the first [`check_clock`].
pub(crate) async fn watch_clock(context: Arc<HealthContext>, mut is_checked: bool) {
    loop {
        sleep(if is_checked { POLL_INTERVAL } else { FIRST_POLL_INTERVAL }).await;
        is_checked |= check_clock(&context).await;
    }
}

pub(crate) fn create_pong(context: &HealthContext) -> Pong {
    let time_source = context.node.engine.get_time_source();
    Pong {
        slowness_metrics: Some(context.membership.get_slowness_metrics()),
        process_id: context.node.process_id,
        unix_ms: context.node.env.get_unix_ms(),
        monotonic_time_ms: time_source.get_monotonic_time_ms(),
        is_time_disputed: time_source.is_disputed(),
    }
}

async fn read_peer_clock(context: &HealthContext, peer: &Member) -> Option<PeerReading> {
    let sent_at = Instant::now();
    let pong = context.transport.ping(peer, Attempts::new(1, 100)).await?;
    let received_at = Instant::now();
    let create_sample = |unix_ms| ClockSample { unix_ms, resolution_ms: 1, sent_at, received_at };
    let clock = PeerClock {
        wall: create_sample(pong.unix_ms),
        monotonic: pong.monotonic_time_ms.map(create_sample),
    };
    let can_take_over = peer.is_eligible() && !pong.is_time_disputed;
    Some(PeerReading { clock, can_take_over })
}

/// Returns false if there are live peers, and none of them answered in time.
pub(crate) async fn check_clock(context: &HealthContext) -> bool {
    let time_source = context.node.engine.get_time_source();
    // The source discards the samples that were requested before it noticed a pause.
    time_source.get_time();
    let peers =
        context.node.sample(context.membership.list_peers(Member::is_live), CLOCK_PEER_COUNT);
    let readings = join_all(peers.iter().map(|peer| read_peer_clock(context, peer))).await;
    let readings: Vec<_> = readings.into_iter().flatten().collect();
    if readings.is_empty() && !peers.is_empty() {
        return false;
    }
    let max_skew = context.node.engine.get_settings().max_clock_skew;
    time_source.set_peer_clocks(readings.iter().map(|reading| reading.clock).collect(), max_skew);
    let Some(store) = time_source.get_store_sample() else { return true };

    let max_skew_ms = max_skew.as_millis() as u64;
    let (wall_ms, now) = (context.node.env.get_unix_ms(), Instant::now());
    let is_contradicted_by_store =
        |unix_ms| store.get_distance_ms(unix_ms, now) > max_skew_ms + STORE_CLOCK_TOLERANCE_MS;
    let successors = readings.iter().filter(|reading| {
        reading.can_take_over
            && !is_contradicted_by_store(*reading.clock.wall.get_range_ms(now).start())
    });
    let exceeds_max_skew =
        |reading: &&PeerReading| reading.clock.wall.get_distance_ms(wall_ms, now) > max_skew_ms;
    let comparison = Comparison {
        is_contradicted_by_store: is_contradicted_by_store(wall_ms),
        peer_count: readings.len(),
        successor_count: successors.clone().count(),
        disagreeing_successor_count: successors.filter(exceeds_max_skew).count(),
    };
    context.membership.update_health(|health| {
        health.is_clock_skewed = comparison.is_skewed(health.is_clock_skewed);
        if health.is_clock_skewed {
            record_probe("cluster.clock_skewed");
        }
    });
    true
}

/// How this node's wall clock compares with the store's and with those of the peers that answered.
struct Comparison {
    /// The store contradicts this node's wall clock.
    is_contradicted_by_store: bool,
    peer_count: usize,
    /// The peers that can take over, and whose wall clocks the store does not contradict.
    successor_count: usize,
    /// Those of them whose wall clocks are more than `max_clock_skew` from this node's.
    disagreeing_successor_count: usize,
}

impl Comparison {
    fn is_skewed(&self, was_skewed: bool) -> bool {
        // The store's agreement is one vote, so that one peer with the wrong clock is no majority.
        let agreeing_count = self.successor_count - self.disagreeing_successor_count + 1;
        let is_outvoted =
            self.disagreeing_successor_count + usize::from(was_skewed) > agreeing_count;
        // A node with a wrong clock gives no wrong answer, so it does not overload a few successors.
        let has_capacity = was_skewed || self.successor_count * 2 >= self.peer_count;
        self.disagreeing_successor_count > 0
            && (self.is_contradicted_by_store || is_outvoted)
            && has_capacity
    }
}
