//! The production clock and random numbers.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::RngCore;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::env::{Clock, Random};

pub(crate) struct SystemClock {
    /// An arbitrary base, because an `Instant` has no other constructor.
    origin: Instant,
}

impl SystemClock {
    pub fn new() -> Self {
        Self { origin: Instant::now() }
    }
}

impl Clock for SystemClock {
    fn get_unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
    }

    fn get_boot_instant(&self) -> Instant {
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime));
        self.origin + uptime.expect("CLOCK_BOOTTIME is never negative")
    }
}

pub(crate) struct SystemRandom;

impl Random for SystemRandom {
    fn next_u64(&self) -> u64 {
        rand::rng().next_u64()
    }
}
