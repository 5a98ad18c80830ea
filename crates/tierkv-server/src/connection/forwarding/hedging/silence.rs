//! Distinguishes a link whose peer answers nothing from one with slow reads, by a probe.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::{Link, LinkEvent, ResponseSink};

/// Holds the time of the probe since which the link has delivered no response.
#[derive(Default)]
pub(crate) struct SilenceDetector(Mutex<Option<Instant>>);

impl SilenceDetector {
    /// Sends a probe on `link`, whose detector this is, unless one is unanswered.
    pub(super) fn start_probe(self: &Arc<Self>, link: &Link, now: Instant) {
        let mut probe_time = self.0.lock();
        if probe_time.is_none() {
            *probe_time = Some(now);
            drop(probe_time);
            // A closed link is silent.
            let _ = link.send_probe(self.clone(), 0);
        }
    }

    #[inline]
    pub fn record_response(&self) {
        *self.0.lock() = None;
    }

    /// Returns by how much the response to a probe on `link` is overdue.
    #[inline]
    pub(super) fn get_silence(&self, link: &Link, now: Instant) -> Duration {
        let probe_time = *self.0.lock();
        probe_time.map_or(Duration::ZERO, |time| now - (time + link.get_round_trip_time()))
    }
}

impl ResponseSink for SilenceDetector {
    fn deliver_event(&self, _: u64, event: LinkEvent) {
        if let LinkEvent::Response { .. } = event {
            self.record_response();
        }
    }
}
