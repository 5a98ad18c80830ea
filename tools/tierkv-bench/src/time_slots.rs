//! The time slots in which the generator's fetches and the disk roofline take turns. They follow the
//! monotonic clock, so threads agree on them without communication.

use std::ops::Range;
use std::time::Duration;

use rustix::time::ClockId;

use crate::resources::read_cpu_time;

/// Not a divisor of the period of any task of a node.
pub const SLOT_DURATION: Duration = Duration::from_millis(730);

pub fn read_monotonic_clock() -> Duration {
    read_cpu_time(ClockId::Monotonic)
}

/// Returns the roofline's slot that contains `time`, or else its next one.
pub fn find_roofline_slot(time: Duration) -> Range<Duration> {
    let start = SLOT_DURATION * ((time.as_millis() / SLOT_DURATION.as_millis()) as u32 | 1);
    start..start + SLOT_DURATION
}

/// Returns whether a fetch that was due `delay_ns` ago belongs to a slot of the roofline.
pub fn is_in_roofline_slot(delay_ns: u64) -> bool {
    let time = read_monotonic_clock() - Duration::from_nanos(delay_ns);
    find_roofline_slot(time).contains(&time)
}
