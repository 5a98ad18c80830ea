//! Bounds the time for which the scripts of one request occupy their thread.
//!
//! A step is one instruction, or similar work in a library function. The interpreter does not report
//! the cost of an instruction such as the comparison of two long strings, so CPU time is a second
//! lower bound of the step count. It affects only a script that runs for many milliseconds.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

pub const MAX_STEP_COUNT: u64 = 20_000_000;
/// Copying this many bytes is one step.
pub(crate) const BYTES_PER_STEP: usize = 64;
/// [`MAX_STEP_COUNT`] steps take at most 500 ms.
const MAX_NANOSECONDS_PER_STEP: u64 = 25;
/// Reading the CPU time is a system call.
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);

/// Measures the CPU time of the current thread. It ignores the first 5 ms, and lags by up to as much.
#[derive(Clone, Copy, Default)]
pub struct CpuClock {
    last_sample_time: Option<Instant>,
    first_cpu_time: Option<Duration>,
    used_time: Duration,
}

impl CpuClock {
    /// Returns the CPU time since the first call.
    #[inline]
    pub fn measure_time(&mut self) -> Duration {
        let now = Instant::now();
        if now - *self.last_sample_time.get_or_insert(now) >= CPU_SAMPLE_INTERVAL {
            self.last_sample_time = Some(now);
            let time = clock_gettime(ClockId::ThreadCPUTime);
            let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
            self.used_time = time.saturating_sub(*self.first_cpu_time.get_or_insert(time));
        }
        self.used_time
    }
}

/// The steps that scripts have used.
#[derive(Clone, Copy)]
pub struct Budget {
    step_count: u64,
    max_step_count: u64,
    /// The CPU time of the scripts that have ended.
    earlier_cpu_time: Duration,
    /// It measures only the running script, because other commands can run between two scripts.
    cpu_clock: CpuClock,
}

impl Default for Budget {
    fn default() -> Self {
        Self::with_limit(MAX_STEP_COUNT)
    }
}

impl Budget {
    /// The error of a script that exceeds a lower limit still names [`MAX_STEP_COUNT`], so discard it.
    pub fn with_limit(max_step_count: u64) -> Self {
        let (step_count, earlier_cpu_time, cpu_clock) = Default::default();
        Self { step_count, max_step_count, earlier_cpu_time, cpu_clock }
    }

    pub fn get_step_count(&self) -> u64 {
        self.step_count.min(self.max_step_count)
    }

    pub fn add_steps(&mut self, step_count: u64) {
        self.step_count = self.step_count.saturating_add(step_count);
    }

    pub fn is_exhausted(&self) -> bool {
        self.step_count > self.max_step_count
    }

    pub(crate) fn add_cpu_time(&mut self) {
        let used_ns = (self.earlier_cpu_time + self.cpu_clock.measure_time()).as_nanos() as u64;
        self.step_count = self.step_count.max(used_ns / MAX_NANOSECONDS_PER_STEP);
    }

    pub(crate) fn finish_script(&mut self) {
        self.earlier_cpu_time += std::mem::take(&mut self.cpu_clock).used_time;
    }
}
