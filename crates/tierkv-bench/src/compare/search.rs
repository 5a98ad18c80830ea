//! The search for the highest rate that passes, as a state machine.
//!
//! Short probes double the rate and then bisect. A long trial must confirm the result, because a
//! probe can end before the flushes and merges that it causes.

const INITIAL_RATE: f64 = 100_000.0;
pub const MIN_RATE: f64 = 2_000.0;
/// Bisection ends when the bounds are within this factor.
const PRECISION: f64 = 1.05;
/// Each failed confirmation lowers the rate by the next of these factors; the last one repeats.
const REDUCTION_FACTORS: [f64; 7] = [0.95, 0.93, 0.9, 0.85, 0.8, 0.7, 0.5];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Probe(f64),
    Confirm(f64),
    /// The capacity, or `None` if it is below [`MIN_RATE`].
    Finished(Option<f64>),
}

pub struct CapacitySearch {
    step: Step,
    highest_passed: Option<f64>,
    lowest_failed: Option<f64>,
    /// A probe fails only if it fails twice, so that one stall of the machine does not halve the result.
    is_repeat: bool,
    failed_confirmation_count: usize,
}

impl Default for CapacitySearch {
    fn default() -> Self {
        Self {
            step: Step::Probe(INITIAL_RATE),
            highest_passed: None,
            lowest_failed: None,
            is_repeat: false,
            failed_confirmation_count: 0,
        }
    }
}

impl CapacitySearch {
    pub fn get_step(&self) -> Step {
        match self.step {
            Step::Probe(rate) | Step::Confirm(rate) if rate < MIN_RATE => Step::Finished(None),
            step => step,
        }
    }

    pub fn record_outcome(&mut self, is_passed: bool) {
        self.step = match self.step {
            Step::Probe(rate) => self.record_probe(rate, is_passed),
            Step::Confirm(rate) if is_passed => Step::Finished(Some(rate)),
            Step::Confirm(rate) => {
                let index = self.failed_confirmation_count.min(REDUCTION_FACTORS.len() - 1);
                self.failed_confirmation_count += 1;
                Step::Confirm(rate * REDUCTION_FACTORS[index])
            }
            Step::Finished(_) => unreachable!("a finished search has no trial"),
        };
    }

    fn record_probe(&mut self, rate: f64, is_passed: bool) -> Step {
        self.is_repeat = !is_passed && !self.is_repeat;
        if self.is_repeat {
            return Step::Probe(rate);
        }
        *(if is_passed { &mut self.highest_passed } else { &mut self.lowest_failed }) = Some(rate);
        match (self.highest_passed, self.lowest_failed) {
            (Some(passed), Some(failed)) if failed / passed <= PRECISION => Step::Confirm(passed),
            (Some(passed), Some(failed)) => Step::Probe((passed * failed).sqrt()),
            _ => Step::Probe(if is_passed { rate * 2.0 } else { rate / 2.0 }),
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
    fn search_finds_the_limit_although_every_other_probe_fails() {
        for limit in [5e3, 99e3, 7e6] {
            let mut is_disturbed = false;
            let is_probe_passed = |rate| {
                is_disturbed = !is_disturbed;
                rate <= limit && !is_disturbed
            };
            let capacity = find_capacity(is_probe_passed, limit).unwrap();
            assert!((limit / PRECISION..=limit).contains(&capacity), "{capacity} for {limit}");
        }
    }

    #[test]
    fn only_a_confirmed_rate_is_a_capacity() {
        assert!((5e5..=7e5).contains(&find_capacity(|rate| rate <= 1e6, 7e5).unwrap()));
        assert_eq!(find_capacity(|rate| rate <= 1e6, 0.0), None);
        assert_eq!(find_capacity(|_| false, 1e6), None);
    }
}
