//! The search for the highest rate that passes, as a state machine.
//!
//! Short probes estimate it. Long trials then repeat the search from that estimate, because a probe
//! can end before the flushes and merges that it causes.
//!
//! A disturbance of the machine can make any trial fail, but none pass. So a failure is not final: the
//! search ends only on a fresh failure just above a rate that passed.

const INITIAL_RATE: f64 = 100_000.0;
pub const MIN_RATE: f64 = 2_000.0;
const MAX_STEP_FACTOR: f64 = 2.0;
/// A search ends when its bounds are within this factor.
const PRECISION: f64 = 1.1;
const FIRST_CONFIRMATION_STEP_FACTOR: f64 = 1.06;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Probe(f64),
    Confirm(f64),
    /// The capacity, or `None` if it is below [`MIN_RATE`].
    Finished(Option<f64>),
}

/// Takes growing steps until one rate has passed and one has failed, and then bisects.
struct Bisection {
    rate: f64,
    step_factor: f64,
    highest_passed: Option<f64>,
    /// In descending order.
    failed_rates: Vec<f64>,
}

impl Bisection {
    fn new(rate: f64, step_factor: f64) -> Self {
        Self { rate, step_factor, highest_passed: None, failed_rates: Vec::new() }
    }

    /// Returns the result, or else selects the next rate.
    fn record_outcome(&mut self, is_passed: bool) -> Option<f64> {
        if is_passed {
            self.highest_passed = Some(self.rate);
        } else {
            self.failed_rates.push(self.rate);
        }
        self.rate = match self.highest_passed.zip(self.failed_rates.last().copied()) {
            Some((passed, failed)) if failed / passed > PRECISION => (passed * failed).sqrt(),
            Some((passed, _)) if !is_passed => return Some(passed),
            Some((_, failed)) => {
                self.failed_rates.pop();
                failed
            }
            None => {
                let factor = self.step_factor;
                self.step_factor = (factor * factor).min(MAX_STEP_FACTOR);
                if is_passed { self.rate * factor } else { self.rate / factor }
            }
        };
        None
    }
}

pub struct CapacitySearch {
    bisection: Bisection,
    is_confirming: bool,
    capacity: Option<f64>,
}

impl Default for CapacitySearch {
    fn default() -> Self {
        Self {
            bisection: Bisection::new(INITIAL_RATE, MAX_STEP_FACTOR),
            is_confirming: false,
            capacity: None,
        }
    }
}

impl CapacitySearch {
    pub fn get_step(&self) -> Step {
        match self.bisection.rate {
            rate if self.capacity.is_some() || rate < MIN_RATE => Step::Finished(self.capacity),
            rate if self.is_confirming => Step::Confirm(rate),
            rate => Step::Probe(rate),
        }
    }

    pub fn record_outcome(&mut self, is_passed: bool) {
        let Some(rate) = self.bisection.record_outcome(is_passed) else { return };
        if std::mem::replace(&mut self.is_confirming, true) {
            self.capacity = Some(rate);
        } else {
            self.bisection = Bisection::new(rate, FIRST_CONFIRMATION_STEP_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_capacity(
        mut is_probe_passed: impl FnMut(f64) -> bool,
        sustained_rate: f64,
    ) -> Option<f64> {
        let mut search = CapacitySearch::default();
        for _ in 0..40 {
            match search.get_step() {
                Step::Probe(rate) => search.record_outcome(is_probe_passed(rate)),
                Step::Confirm(rate) => search.record_outcome(rate <= sustained_rate),
                Step::Finished(capacity) => return capacity,
            }
        }
        panic!("the search needs more than 40 trials");
    }

    #[test]
    fn search_finds_the_limit_although_two_consecutive_probes_are_disturbed() {
        for limit in [30e3, 99e3, 7e6] {
            for first_disturbed in 1..20 {
                let mut probe_count = 0;
                let is_probe_passed = |rate| {
                    probe_count += 1;
                    rate <= limit && !(first_disturbed..first_disturbed + 2).contains(&probe_count)
                };
                let capacity = find_capacity(is_probe_passed, limit).unwrap();
                assert!((limit / PRECISION..=limit).contains(&capacity), "{capacity} for {limit}");
            }
        }
    }

    #[test]
    fn only_a_confirmed_rate_is_a_capacity() {
        assert!((7e5 / PRECISION..=7e5).contains(&find_capacity(|rate| rate <= 1e6, 7e5).unwrap()));
        assert_eq!(find_capacity(|rate| rate <= 1e6, 0.0), None);
        assert_eq!(find_capacity(|_| false, 1e6), None);
    }
}
