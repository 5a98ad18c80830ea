//! The production clock and random numbers.

use std::time::{SystemTime, UNIX_EPOCH};

use rand::RngCore;

use crate::env::{Clock, Random};

pub(crate) struct SystemClock;

impl Clock for SystemClock {
    fn get_unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
    }
}

pub(crate) struct SystemRandom;

impl Random for SystemRandom {
    fn next_u64(&self) -> u64 {
        rand::rng().next_u64()
    }
}
