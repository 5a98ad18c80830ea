//! How long tasks keep the event loops from their connections.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::run_queue::QueueClass;
use crate::define_statistics;
use crate::metrics::{Sample, ToSamples};

pub(super) const LONG_SLICE: Duration = Duration::from_millis(1);
const WINDOW_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ByClass<T> {
    pub control: T,
    pub background: T,
}

impl<T> ByClass<T> {
    pub(super) fn get_mut(&mut self, class: QueueClass) -> &mut T {
        match class {
            QueueClass::Control => &mut self.control,
            QueueClass::Background => &mut self.background,
        }
    }
}

impl<T: ToSamples + Copy> ToSamples for ByClass<T> {
    fn to_samples(&self) -> Vec<Sample> {
        BTreeMap::from([("control", self.control), ("background", self.background)]).to_samples()
    }
}

define_statistics! {
    /// The totals of all loops. Maxima cover the last 15 to 30 seconds.
    #[derive(Copy)]
    pub struct EventLoopStatistics {
        /// The time that loops spent in tasks.
        task_seconds_total_by_class: ByClass<f64>
            => Counter.with_name("task_seconds_total").with_label("class"),
        /// The slices of over 1 ms.
        long_slices_total_by_class: ByClass<u64>
            => Counter.with_name("long_slices_total").with_label("class"),
        /// The longest time for which a task kept a loop from its connections.
        max_slice_seconds_by_class: ByClass<f64>
            => Gauge.with_name("max_slice_seconds").with_label("class"),
        /// The longest time for which connections or the kernel kept a loop from a runnable task.
        max_delay_seconds: f64 => Gauge,
    }
}

#[derive(Clone, Copy, Default)]
struct Maxima {
    slice: ByClass<Duration>,
    delay: Duration,
}

/// The measurements of one loop.
pub(super) struct Recorder {
    task_time: ByClass<Duration>,
    long_slice_count: ByClass<u64>,
    window_start: Instant,
    /// The current window, and the previous one.
    windows: [Maxima; 2],
}

impl Recorder {
    pub fn new(now: Instant) -> Self {
        Self {
            task_time: ByClass::default(),
            long_slice_count: ByClass::default(),
            window_start: now,
            windows: Default::default(),
        }
    }

    fn advance_window(&mut self, now: Instant) -> &mut Maxima {
        let age = now - self.window_start;
        if age >= WINDOW_DURATION {
            let previous =
                if age < WINDOW_DURATION * 2 { self.windows[0] } else { Maxima::default() };
            (self.window_start, self.windows) = (now, [Maxima::default(), previous]);
        }
        &mut self.windows[0]
    }

    pub fn record_slice(&mut self, class: QueueClass, duration: Duration, now: Instant) {
        *self.task_time.get_mut(class) += duration;
        *self.long_slice_count.get_mut(class) += u64::from(duration > LONG_SLICE);
        let maximum = self.advance_window(now).slice.get_mut(class);
        *maximum = duration.max(*maximum);
    }

    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        let maxima = self.advance_window(now);
        maxima.delay = delay.max(maxima.delay);
    }

    pub fn add_to(&mut self, total: &mut EventLoopStatistics, now: Instant) {
        self.advance_window(now);
        let raise = |seconds: &mut f64, time: Duration| *seconds = seconds.max(time.as_secs_f64());
        for class in [QueueClass::Control, QueueClass::Background] {
            *total.task_seconds_total_by_class.get_mut(class) +=
                self.task_time.get_mut(class).as_secs_f64();
            *total.long_slices_total_by_class.get_mut(class) +=
                *self.long_slice_count.get_mut(class);
            for mut window in self.windows {
                raise(
                    total.max_slice_seconds_by_class.get_mut(class),
                    *window.slice.get_mut(class),
                );
                raise(&mut total.max_delay_seconds, window.delay);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maxima_name_their_class_and_expire() {
        let start_time = Instant::now();
        let mut recorder = Recorder::new(start_time);
        recorder.record_slice(QueueClass::Background, Duration::from_millis(500), start_time);
        recorder.record_delay(Duration::from_millis(250), start_time);
        for (window_count, expected) in [(0, (0.5, 0.25)), (1, (0.5, 0.25)), (2, (0.0, 0.0))] {
            let mut total = EventLoopStatistics::default();
            recorder.add_to(&mut total, start_time + WINDOW_DURATION * window_count);
            let slices = total.max_slice_seconds_by_class;
            assert_eq!((slices.background, total.max_delay_seconds), expected);
            assert_eq!((slices.control, total.long_slices_total_by_class.background), (0.0, 1));
        }
    }
}
