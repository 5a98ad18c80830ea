//! The conditions from which this node derives its declared state.

use std::time::Duration;

use tokio::time::Instant;

use super::member::NodeState;
use crate::transport::SlownessMetrics;

#[derive(Default)]
pub(crate) struct LocalHealth {
    pub is_draining: bool,
    pub is_clock_skewed: bool,
    pub is_slow: bool,
    /// No peer can open a TCP connection to this node.
    pub is_disconnected: bool,
    pub are_neighbors_overloaded: bool,
    pub is_unreachable_for_clients: bool,
    /// The means of the last seconds.
    pub slowness_metrics: SlownessMetrics,
    /// How many of reads and writes fail for this node alone.
    pub unreachable_method_count: u8,
    /// The end of the period in which a node that was reported failed, or lost the store, receives
    /// no planned move, and the length of that period.
    move_backoff: Option<(Instant, Duration)>,
    reconnection_end: Option<Instant>,
}

impl LocalHealth {
    /// Quadruples the backoff of a node that fails repeatedly, so that namespaces stop returning to it.
    pub fn extend_move_backoff(&mut self) {
        const MIN_BACKOFF: Duration = Duration::from_secs(1);
        const MAX_BACKOFF: Duration = Duration::from_secs(60);
        let now = Instant::now();
        let length = match self.move_backoff {
            Some((end, length)) if now < end + MAX_BACKOFF / 2 => (length * 4).min(MAX_BACKOFF),
            _ => MIN_BACKOFF,
        };
        self.move_backoff = Some((now + length, length));
    }

    /// Clients reconnect to a restarted node with a backoff, of up to 3.2 s in Valkey GLIDE, and until
    /// then cannot follow a redirect to it.
    pub fn record_restart(&mut self) {
        const RECONNECTION_TIME: Duration = Duration::from_secs(4);
        self.reconnection_end = Some(Instant::now() + RECONNECTION_TIME);
    }

    /// Returns the time before which this node takes no namespace from a healthy node.
    pub fn get_earliest_move_time(&self) -> Option<Instant> {
        self.move_backoff.map(|(end, _)| end).max(self.reconnection_end)
    }

    pub(super) fn get_state(&self) -> NodeState {
        match self {
            Self { is_draining: true, .. } => NodeState::Draining,
            Self { is_clock_skewed: true, .. } => NodeState::ClockSkewed,
            Self { unreachable_method_count: 1.., .. } => NodeState::StoreUnreachable,
            Self { is_slow: true, .. } | Self { is_disconnected: true, .. } => NodeState::Slow,
            _ => NodeState::Active,
        }
    }
}
