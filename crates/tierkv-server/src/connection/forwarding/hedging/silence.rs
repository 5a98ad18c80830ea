//! Distinguishes a link whose peer answers nothing from one with slow reads, by a probe.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::{Link, LinkEvent, ResponseSink};

#[derive(Clone, Copy, Default)]
enum LatestEvent {
    #[default]
    None,
    Response(Instant),
    Probe(Instant),
}

#[derive(Default)]
pub(crate) struct SilenceDetector(Mutex<LatestEvent>);

impl SilenceDetector {
    /// Sends a probe on `link`, whose detector this is, unless one is unanswered or the link has delivered
    /// a response within `delay`.
    pub(super) fn start_probe(self: &Arc<Self>, link: &Link, delay: Duration, now: Instant) {
        let mut latest = self.0.lock();
        match *latest {
            LatestEvent::Probe(_) => return,
            LatestEvent::Response(time) if now < time + delay => return,
            _ => *latest = LatestEvent::Probe(now),
        }
        drop(latest);
        // A closed link is silent.
        let _ = link.send_probe(self.clone(), 0);
    }

    #[inline]
    pub fn record_response(&self, now: Instant) {
        *self.0.lock() = LatestEvent::Response(now);
    }

    /// Returns by how much the response to a probe on `link` is overdue.
    #[inline]
    pub(super) fn get_silence(&self, link: &Link, now: Instant) -> Duration {
        let LatestEvent::Probe(time) = *self.0.lock() else { return Duration::ZERO };
        now - (time + link.get_round_trip_time())
    }
}

impl ResponseSink for SilenceDetector {
    fn deliver_event(&self, _: u64, event: LinkEvent) {
        if let LinkEvent::Response { .. } = event {
            self.record_response(Instant::now());
        }
    }
}
