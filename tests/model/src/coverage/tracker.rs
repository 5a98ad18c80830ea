//! A worker's `CoverageTracker`, together with the coverage of the one namespace.

use super::Defect;

/// The published and the proposed set, as bit masks over processes.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Plan(pub [u8; 2]);

impl Plan {
    /// As in the implementation, one index can denote different processes in two plans.
    pub fn find_witness_index(self, process: usize) -> Option<u8> {
        let processes = self.0[0] | self.0[1];
        (processes >> process & 1 == 1).then(|| (processes % (1 << process)).count_ones() as u8)
    }

    /// `witnesses` is a bit mask over witness indexes.
    pub fn is_quorum(self, witnesses: u8) -> bool {
        let is_included = |process: &usize| {
            self.find_witness_index(*process).is_some_and(|index| witnesses >> index & 1 == 1)
        };
        let processes: u8 = (0..3).filter(is_included).map(|process| 1 << process).sum();
        self.0.iter().all(|set| (set & processes).count_ones() >= set.count_ones().div_ceil(2))
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Answer {
    pub round: u8,
    pub revocation_count: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Tracker {
    plan: Option<Plan>,
    first_round: u8,
    answers: [Option<Answer>; 3],
    /// The witnesses that confirmed the namespace in this generation. Generation numbers are never
    /// reused, so ending one clears the mask. A guard's cached coverage is a subset of it.
    coverage: u8,
}

impl Tracker {
    pub fn new(plan: Plan, first_round: u8) -> Self {
        Self { plan: Some(plan), first_round, ..Self::default() }
    }

    pub fn get_plan(&self) -> Option<Plan> {
        self.plan
    }

    pub(super) fn record_answer(
        &mut self,
        witness_index: u8,
        answer: Answer,
        is_covered: bool,
        defect: Option<Defect>,
    ) {
        let latest = &mut self.answers[usize::from(witness_index)];
        let previous = latest.unwrap_or(answer);
        if self.plan.is_none()
            || answer.round < self.first_round && defect != Some(Defect::AnswerOfEarlierPlan)
            || answer.revocation_count < previous.revocation_count
                && defect != Some(Defect::AcceptLowerCount)
        {
            return;
        }
        let is_revoked = answer.revocation_count > previous.revocation_count;
        if is_revoked && defect != Some(Defect::CoverageSurvivesIncrement) {
            self.coverage = 0;
        }
        if is_revoked || answer.round >= previous.round {
            *latest = Some(answer);
        }
        self.coverage |= u8::from(is_covered) << witness_index;
    }

    pub(super) fn is_confirmed(&self, ticket: u8, defect: Option<Defect>) -> bool {
        let has_answered =
            |index: &usize| self.answers[*index].is_some_and(|answer| answer.round >= ticket);
        let answered: u8 = (0..3).filter(has_answered).map(|index| 1 << index).sum();
        self.plan.is_some_and(|plan| match defect {
            Some(Defect::QuorumOutsideCoverage) => {
                plan.is_quorum(self.coverage) && plan.is_quorum(answered)
            }
            _ => plan.is_quorum(self.coverage & answered),
        })
    }
}
