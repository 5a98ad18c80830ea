//! When a worker starts a confirmation round, and when it hedges one. Neither affects safety.
//! See `journal/read-confirmation.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Spacing begins after this many rounds whose mean interval is shorter than the spacing.
const SAMPLE_ROUND_COUNT: u32 = 32;
/// The mean time by which delayed rounds may overrun the spacing.
const OVERRUN_ALLOWANCE: Duration = Duration::from_micros(250);
/// A longer overrun is a stall of the worker, and says nothing about the arrivals.
const MAX_CHARGED_OVERRUN: Duration = Duration::from_millis(1);
const INITIAL_BUDGET: Duration = Duration::from_millis(2);
const MAX_BUDGET: Duration = Duration::from_millis(16);
/// How long spacing stays off after it has used up its budget. The time doubles until spacing next
/// doubles `INITIAL_BUDGET`, so that the stalls of an overloaded machine suspend it only briefly.
const MIN_SUSPENSION: Duration = Duration::from_millis(2);
const MAX_SUSPENSION: Duration = Duration::from_secs(1);

/// Spaces the rounds of a busy worker, so that more reads share each.
///
/// Timers are too coarse to end the delay, so the first read after it starts the round. That read
/// never comes if all clients wait for their replies. Overruns therefore draw on a budget, and
/// spacing is suspended when that is used up.
pub(crate) struct RoundPacer {
    spacing: Duration,
    latest_start_time: Instant,
    is_delaying: bool,
    next_suspension: Duration,
    mode: Mode,
}

enum Mode {
    /// Counts the rounds from `start_time` on.
    Sampling {
        start_time: Instant,
        round_count: u32,
    },
    Spacing {
        budget: Duration,
    },
}

impl RoundPacer {
    pub fn new(spacing: Duration, now: Instant) -> Self {
        let mode = Mode::Sampling { start_time: now, round_count: 0 };
        Self {
            spacing,
            latest_start_time: now,
            is_delaying: false,
            next_suspension: MIN_SUSPENSION,
            mode,
        }
    }

    pub fn is_spacing(&self) -> bool {
        matches!(self.mode, Mode::Spacing { .. })
    }

    /// Returns whether the waiting reads must wait longer for their round.
    pub fn delay_round(&mut self, now: Instant) -> bool {
        let is_early = self.is_spacing() && now < self.latest_start_time + self.spacing;
        self.is_delaying |= is_early;
        is_early
    }

    /// Returns whether a timer tick must leave the waiting reads waiting. If ticks ended delays on
    /// time, spacing would never be suspended for clients that wait for their replies.
    pub fn is_tick_early(&self, now: Instant) -> bool {
        self.is_delaying && now < self.latest_start_time + self.spacing + 2 * OVERRUN_ALLOWANCE
    }

    pub fn record_start(&mut self, now: Instant) {
        let interval = now - std::mem::replace(&mut self.latest_start_time, now);
        let was_delayed = std::mem::take(&mut self.is_delaying);
        self.mode = match self.mode {
            Mode::Spacing { budget } if was_delayed => {
                let overrun = interval.saturating_sub(self.spacing).min(MAX_CHARGED_OVERRUN);
                match (budget + OVERRUN_ALLOWANCE).checked_sub(overrun) {
                    Some(budget) => {
                        if budget >= 2 * INITIAL_BUDGET {
                            self.next_suspension = MIN_SUSPENSION;
                        }
                        Mode::Spacing { budget: budget.min(MAX_BUDGET) }
                    }
                    None => {
                        let start_time = now + self.next_suspension;
                        self.next_suspension = (2 * self.next_suspension).min(MAX_SUSPENSION);
                        Mode::Sampling { start_time, round_count: 0 }
                    }
                }
            }
            Mode::Sampling { start_time, round_count } if now >= start_time => {
                if round_count < SAMPLE_ROUND_COUNT {
                    Mode::Sampling { start_time, round_count: round_count + 1 }
                } else if now < start_time + self.spacing * SAMPLE_ROUND_COUNT {
                    Mode::Spacing { budget: INITIAL_BUDGET }
                } else {
                    Mode::Sampling { start_time: now, round_count: 0 }
                }
            }
            _ => return,
        };
    }
}

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
/// Leaves the remaining witnesses time to answer before the store is asked.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(15);

/// The smoothed round-trip time to the witnesses and its deviation, with TCP's gains (RFC 6298).
#[derive(Default)]
pub(crate) struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

impl RoundTripEstimate {
    pub fn record_sample(&mut self, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_HEDGE_DELAY);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(round_trip)) / 4;
        self.mean = (self.mean * 7 + round_trip) / 8;
    }

    /// Returns the age at which a round asks the remaining witnesses.
    pub fn get_hedge_delay(&self) -> Duration {
        let margin = (self.deviation * 4).max(self.mean / 2);
        (self.mean + margin).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

#[cfg(test)]
#[path = "pacing_tests.rs"]
mod tests;
