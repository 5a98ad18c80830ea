//! Decides for how long one loop runs control and background tasks in each iteration. It reads no clock.

use std::time::{Duration, Instant};

use super::backlog::compute_control_share;

pub(super) const SLICE_DURATION: Duration = Duration::from_micros(75);
/// A loop without reads for this long optimizes for throughput.
pub const READ_IDLE_TIME: Duration = Duration::from_secs(1);
/// The shortest turn of such a loop.
const WRITE_ONLY_TURN_DURATION: Duration = Duration::from_micros(450);
/// The most time that one class gets in one iteration, unless connections took eight times as long.
const MAX_TURN_DURATION: Duration = Duration::from_millis(2);
const MAX_SATURATED_TURN_DURATION: Duration = Duration::from_millis(20);
/// The time constant of the moving average of the connections' time in one iteration.
const AVERAGING_TIME: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct TurnPlanner {
    /// At most its average. After a preemption or a burst, long turns would add to the delay of the
    /// requests that have waited longest.
    connection_time: Duration,
    average_connection_time: Duration,
    /// `None` after [`READ_IDLE_TIME`].
    read_time: Option<Instant>,
    /// The time that background tasks have earned since their last turn.
    background_credit: Duration,
    /// By how much that turn overran, as when a page fault took milliseconds.
    background_debt: Duration,
}

fn compute_turn(other_time: Duration, share: f64) -> Duration {
    other_time.mul_f64(share / (1.0 - share))
}

impl TurnPlanner {
    pub fn start_iteration(&mut self, connection_time: Duration, has_reads: bool, now: Instant) {
        let read_time = self.read_time.filter(|time| now - *time < READ_IDLE_TIME);
        self.read_time = has_reads.then_some(now).or(read_time);
        let weight = connection_time.div_duration_f64(AVERAGING_TIME).min(1.0);
        self.average_connection_time =
            self.average_connection_time.mul_f64(1.0 - weight) + connection_time.mul_f64(weight);
        self.connection_time = match self.read_time {
            Some(_) => connection_time.min(self.average_connection_time),
            None => connection_time,
        };
    }

    fn limit_turn(&self, turn: Duration) -> Duration {
        let min_turn =
            if self.read_time.is_some() { SLICE_DURATION } else { WRITE_ONLY_TURN_DURATION };
        turn.clamp(
            min_turn,
            (self.connection_time / 8).clamp(MAX_TURN_DURATION, MAX_SATURATED_TURN_DURATION),
        )
    }

    /// Control tasks have been runnable for `age`.
    pub fn plan_control_turn(&self, age: Duration) -> Duration {
        self.limit_turn(compute_turn(self.connection_time, compute_control_share(age)))
    }

    /// Time beyond `share` goes to control tasks first, because clients wait for commits and takeovers.
    pub fn plan_background_turn(
        &mut self,
        control_time: Duration,
        share: f64,
        is_control_idle: bool,
    ) -> Option<Duration> {
        self.background_credit += compute_turn(self.connection_time + control_time, share);
        let turn = self.background_credit.saturating_sub(self.background_debt);
        (turn >= SLICE_DURATION || is_control_idle).then(|| self.limit_turn(turn))
    }

    pub fn record_background_turn(&mut self, planned: Duration, used: Duration) {
        self.background_credit = Duration::ZERO;
        self.background_debt = used.saturating_sub(planned).min(MAX_SATURATED_TURN_DURATION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_slices_that_overrun_get_only_their_share_beside_control_tasks() {
        let (mut turns, now) = (TurnPlanner::default(), Instant::now());
        let (mut control_time, mut background_time) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..100_000 {
            turns.start_iteration(Duration::ZERO, true, now);
            let turn = turns.plan_control_turn(Duration::ZERO);
            control_time += turn;
            if let Some(planned) = turns.plan_background_turn(turn, 0.1, false) {
                turns.record_background_turn(planned, Duration::from_millis(9));
                background_time += Duration::from_millis(9);
            }
        }
        let share = background_time.div_duration_f64(background_time + control_time);
        assert!((0.09..0.11).contains(&share), "{share}");
        assert!(turns.plan_background_turn(Duration::ZERO, 0.1, true).is_some());
    }

    #[test]
    fn only_sustained_long_iterations_lengthen_the_turns_beside_reads() {
        let (mut turns, now) = (TurnPlanner::default(), Instant::now());
        let mut run_iterations = |count, connection_time| {
            (0..count).for_each(|_| turns.start_iteration(connection_time, true, now));
            turns.plan_control_turn(Duration::ZERO)
        };
        let long_time = Duration::from_millis(4);
        let full_turn = compute_turn(long_time, compute_control_share(Duration::ZERO));
        assert_eq!(run_iterations(1000, Duration::from_micros(200)), SLICE_DURATION);
        assert!(run_iterations(1, long_time) < full_turn / 4);
        assert!(run_iterations(50, long_time) > full_turn.mul_f64(0.95));
        assert_eq!(run_iterations(1, Duration::from_secs(1)), MAX_SATURATED_TURN_DURATION);
    }
}
