//! Poisson and closed-loop schedules.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

/// Decides when the next fetch or write starts.
pub struct Arrivals {
    /// The number to keep in flight, in a closed loop.
    pub concurrency: Option<usize>,
    mean_gap_ns: f64,
    next_ns: f64,
}

impl Arrivals {
    pub fn new(
        rate: f64,
        concurrency: Option<u32>,
        thread_index: u32,
        thread_count: u32,
        random: &mut SmallRng,
    ) -> Self {
        let mean_gap_ns = 1e9 * f64::from(thread_count) / rate;
        Self {
            concurrency: concurrency.map(|total| ((total + thread_index) / thread_count) as usize),
            mean_gap_ns,
            next_ns: if concurrency.is_some() {
                f64::INFINITY
            } else {
                mean_gap_ns * random.sample::<f64, _>(Exp1)
            },
        }
    }

    /// Returns the intended start time of the next arrival, if that is not after `now_ns`.
    pub fn take_due(
        &mut self,
        now_ns: u64,
        in_flight_count: usize,
        random: &mut SmallRng,
    ) -> Option<u64> {
        if let Some(concurrency) = self.concurrency {
            return (in_flight_count < concurrency).then_some(now_ns);
        }
        let start_ns = self.next_ns as u64;
        (start_ns <= now_ns).then(|| {
            self.next_ns += self.mean_gap_ns * random.sample::<f64, _>(Exp1);
            start_ns
        })
    }

    /// Returns when the next arrival is due.
    pub fn get_deadline_ns(&self, now_ns: u64, in_flight_count: usize) -> u64 {
        if self.concurrency.is_some_and(|concurrency| in_flight_count < concurrency) {
            now_ns
        } else {
            self.next_ns as u64
        }
    }
}
