//! Bounds how long input waited in its socket while the calling event loop did other work.
//!
//! Input that one poll of the sockets finds has arrived since the previous poll. If the thread slept
//! in the poll, the input has just woken it.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A poll that returns sooner has found input at once.
const MIN_SLEEP_DURATION: Duration = Duration::from_micros(20);

#[derive(Clone, Copy, Default)]
struct PollTimes {
    latest_poll: Option<Instant>,
    /// The input that the next receive returns did not arrive before this time.
    earliest_arrival: Option<Instant>,
    /// The same for the latest receive.
    received_arrival: Option<Instant>,
}

thread_local! {
    static TIMES: Cell<PollTimes> = Cell::default();
}

pub(super) fn record_poll_start(now: Instant) {
    let times = TIMES.get();
    let earliest_arrival = times.earliest_arrival.max(times.latest_poll);
    TIMES.set(PollTimes { latest_poll: Some(now), earliest_arrival, received_arrival: None });
}

/// Call it after a poll in which the thread may have slept.
pub(super) fn record_poll_end(now: Instant) {
    let times = TIMES.get();
    if times.latest_poll.is_some_and(|start_time| now > start_time + MIN_SLEEP_DURATION) {
        TIMES.set(PollTimes { latest_poll: Some(now), earliest_arrival: Some(now), ..times });
    }
}

/// Records that the calling loop has received the input of all its sockets.
#[inline]
pub fn record_socket_receive(now: Instant) {
    let times = TIMES.get();
    TIMES.set(PollTimes {
        earliest_arrival: Some(now),
        received_arrival: times.earliest_arrival,
        ..times
    });
}

/// Returns the earliest arrival time of the latest received input, unless the loop has polled since.
#[inline]
pub fn get_input_arrival_time() -> Option<Instant> {
    TIMES.get().received_arrival
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_counts_from_the_previous_poll_unless_it_woke_the_thread() {
        let start_time = Instant::now();
        let get_time = |time_ms| start_time + Duration::from_millis(time_ms);
        for (poll_start_ms, poll_end_ms, expected_ms) in
            [(0, 50, 50), (58, 58, 50), (59, 59, 58), (60, 90, 90)]
        {
            record_poll_start(get_time(poll_start_ms));
            assert_eq!(get_input_arrival_time(), None);
            record_poll_end(get_time(poll_end_ms));
            record_socket_receive(get_time(poll_end_ms));
            assert_eq!(get_input_arrival_time(), Some(get_time(expected_ms)));
        }
    }
}
