//! Limits running work to what has recently completed within a target delay.
//!
//! By Little's law, queued work then takes about that delay. While work takes less, the window grows.

use std::time::Duration;

use tokio::time::Instant;

pub(crate) struct ThroughputWindow {
    target_delay: Duration,
    min_size: usize,
    running_size: usize,
    /// The completed work, which decays with the time constant `target_delay`, as of `update_time`.
    completed_size: f64,
    update_time: Instant,
}

impl ThroughputWindow {
    pub fn new(target_delay: Duration, min_size: usize, now: Instant) -> Self {
        Self { target_delay, min_size, running_size: 0, completed_size: 0.0, update_time: now }
    }

    pub fn set_target_delay(&mut self, target_delay: Duration) {
        self.target_delay = target_delay;
    }

    pub fn record_start(&mut self, size: usize) {
        self.running_size += size;
    }

    pub fn record_completion(&mut self, size: usize, now: Instant) {
        self.running_size -= size;
        (self.completed_size, self.update_time) = (self.get_completed_size(now) + size as f64, now);
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.running_size >= self.min_size
            && self.running_size as f64 >= self.get_completed_size(now)
    }

    fn get_completed_size(&self, now: Instant) -> f64 {
        self.completed_size * (-(now - self.update_time).div_duration_f64(self.target_delay)).exp()
    }
}
