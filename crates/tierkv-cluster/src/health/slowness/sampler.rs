//! Pings the neighbors, and measures how late this process's timers fire.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::window::Interval;
use crate::hash::NodeKey;
use crate::health::context::HealthContext;
use crate::membership::Member;
use crate::transport::{Attempts, Pong};

const INTERVAL_DURATION: Duration = Duration::from_millis(500);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Without this random extra, ticks can lock onto a periodic stall, as of a CPU quota, and never see it.
const IDLE_TICK_JITTER_MS: u64 = 25;
/// Rare losses and short stalls show only in many samples. So a late tick starts a period of frequent
/// ticks, and a loss one of frequent pings.
const BURST_TICK_INTERVAL: Duration = Duration::from_millis(5);
const TICK_BURST_DURATION: Duration = Duration::from_secs(2);
/// Long enough for a loss of 5% to show again, which extends it.
const PING_BURST_DURATION: Duration = Duration::from_millis(750);
const PING_ATTEMPTS: Attempts = Attempts::new(1, 300);

type PingResult = (NodeKey, Option<(Pong, Duration)>);

pub(super) struct Sampler<'a> {
    context: &'a HealthContext,
    pings: FuturesUnordered<BoxFuture<'a, PingResult>>,
    ping_count: usize,
    ping_time: Instant,
    ping_burst_end: Instant,
    tick_burst_end: Instant,
    retransmission_count: u64,
}

impl<'a> Sampler<'a> {
    pub fn new(context: &'a HealthContext) -> Self {
        let now = Instant::now();
        Self {
            context,
            pings: FuturesUnordered::new(),
            ping_count: 0,
            ping_time: now,
            ping_burst_end: now,
            tick_burst_end: now,
            retransmission_count: 0,
        }
    }

    pub async fn sample_interval(
        &mut self,
        neighbors: &[Arc<Member>],
        allows_bursts: bool,
    ) -> Interval {
        let (mut interval, mut tick_time) = (Interval::default(), Instant::now());
        let mut idle_delay = self.choose_idle_delay();
        while interval.get_duration() < INTERVAL_DURATION {
            let is_burst =
                allows_bursts && tick_time < self.tick_burst_end.max(self.ping_burst_end);
            let delay = if is_burst { BURST_TICK_INTERVAL } else { idle_delay };
            tokio::select! {
                biased;
                Some(result) = self.pings.next() => self.record_ping(&mut interval, result),
                () = sleep_until(tick_time + delay) => {
                    let previous_time = std::mem::replace(&mut tick_time, Instant::now());
                    if interval.record_tick(delay, tick_time - previous_time) {
                        self.tick_burst_end = tick_time + TICK_BURST_DURATION;
                    }
                    self.send_due_ping(neighbors, tick_time);
                    idle_delay = self.choose_idle_delay();
                }
            }
        }
        interval
    }

    fn choose_idle_delay(&self) -> Duration {
        let jitter_ms = self.context.node.env.next_u64() % IDLE_TICK_JITTER_MS;
        IDLE_TICK_INTERVAL + Duration::from_millis(jitter_ms)
    }

    fn record_ping(&mut self, interval: &mut Interval, (key, reply): PingResult) {
        if let Some((pong, round_trip)) = reply {
            return interval.record_reply(key, round_trip, pong.slowness_metrics);
        }
        interval.record_loss(key);
        // A silent neighbor is a matter for failure detection.
        if interval.has_reply(key) {
            self.ping_burst_end = Instant::now() + PING_BURST_DURATION;
        }
    }

    fn send_due_ping(&mut self, neighbors: &[Arc<Member>], now: Instant) {
        // Heartbeats are more frequent than these pings, so they reveal a loss sooner.
        let count = self.context.node.counters.ping_retransmissions_total.get();
        if std::mem::replace(&mut self.retransmission_count, count) != count {
            self.ping_burst_end = now + PING_BURST_DURATION;
        }
        let is_due = now < self.ping_burst_end || now >= self.ping_time + IDLE_TICK_INTERVAL;
        if !is_due || neighbors.is_empty() {
            return;
        }
        (self.ping_time, self.ping_count) = (now, self.ping_count + 1);
        let (transport, peer) =
            (&self.context.transport, neighbors[self.ping_count % neighbors.len()].clone());
        self.pings.push(Box::pin(async move {
            let pong = transport.ping(&peer, PING_ATTEMPTS).await;
            (peer.key, pong.map(|pong| (pong, now.elapsed())))
        }));
    }
}
