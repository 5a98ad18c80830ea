//! Confirms reads by rounds that name no namespace, for one worker. It does no I/O.
//!
//! Each answer carries the witness's *revocation count*, which increases whenever an epoch that it has
//! confirmed is superseded. While the count is unchanged, an answer repeats all of the witness's earlier
//! confirmations. A *generation* is a period with one witness plan and one count for each witness.
//! Whatever this module cannot confirm gets a round that names its namespace.

use std::sync::Arc;
use std::task::{Poll, Waker};

use tierkv_runtime::instrument::record_probe;

use crate::ownership::WitnessPlan;

/// The number of the first round that can confirm a request, because it starts after its arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundTicket(pub(crate) u64);

impl RoundTicket {
    /// The entry node runs the round. See [`NamespaceGuard::check_delegation`](crate::NamespaceGuard::check_delegation).
    pub const DELEGATED: Self = Self(u64::MAX);
}

/// A generation, and the witnesses that have confirmed each of some namespaces in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Coverage(pub(crate) u64);

impl Coverage {
    pub(crate) const NONE: Self = Self(0);
    /// The namespaces have no witnesses.
    pub(crate) const UNWITNESSED: Self = Self(u64::MAX);

    fn new(generation: u64, witnesses: u8) -> Self {
        Self(generation << u8::BITS | u64::from(witnesses))
    }

    #[inline]
    fn get_generation(self) -> u64 {
        self.0 >> u8::BITS
    }

    /// Returns the coverage of the namespaces of both.
    #[inline]
    pub fn intersect(self, other: Self) -> Self {
        match self.get_generation() == other.get_generation() {
            true => Self(self.0 & other.0),
            false => Self::NONE,
        }
    }

    /// Adds the witnesses of `latest`, whose generation is current.
    pub(crate) fn extend(self, latest: Self) -> Self {
        match self.get_generation() == latest.get_generation() {
            true => Self(self.0 | latest.0),
            false => latest,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    pub round: u64,
    pub revocation_count: u64,
}

pub(crate) struct CoverageTracker {
    generation: u64,
    plan: Option<Arc<WitnessPlan>>,
    /// The node's `plan_version`, read before `plan`.
    plan_version: u64,
    /// Earlier rounds used another plan.
    first_round: u64,
    /// The latest answer of each witness of `plan`.
    answers: [Option<Answer>; u8::BITS as usize],
    /// The latest round with `plan`.
    started_round: u64,
    required_round: u64,
    /// Tickets up to this one wait no longer.
    resolved_round: u64,
    /// The latest round was overdue, so reads go to the path that also asks the store.
    is_degraded: bool,
    waiters: Vec<(u64, Waker)>,
}

impl CoverageTracker {
    pub fn new() -> Self {
        Self {
            generation: 1,
            plan: None,
            plan_version: 0,
            first_round: 0,
            answers: Default::default(),
            started_round: 0,
            required_round: 0,
            resolved_round: 0,
            is_degraded: false,
            waiters: Vec::new(),
        }
    }

    /// Ends the generation if the witnesses of any namespace have changed.
    #[inline]
    pub fn observe_plan_version(&mut self, plan_version: u64) {
        if std::mem::replace(&mut self.plan_version, plan_version) != plan_version {
            self.set_plan(None, u64::MAX);
        }
    }

    pub fn get_plan(&self) -> Option<&Arc<WitnessPlan>> {
        self.plan.as_ref()
    }

    #[cold]
    pub fn set_plan(&mut self, plan: Option<Arc<WitnessPlan>>, first_round: u64) {
        self.end_generation();
        let Self { generation, plan_version, .. } = *self;
        *self = Self { generation, plan, plan_version, first_round, ..Self::new() };
    }

    fn end_generation(&mut self) {
        self.generation += 1;
        self.waiters.drain(..).for_each(|(_, waker)| waker.wake());
    }

    pub fn require_round(&mut self, ticket: RoundTicket) {
        if self.plan.is_some() && !self.is_degraded {
            self.required_round = self.required_round.max(ticket.0);
        }
    }

    #[inline]
    pub fn needs_round(&self) -> bool {
        self.required_round > self.started_round
    }

    /// Returns whether a read may still need the answers to `round`.
    pub fn is_waiting_for(&self, round: u64) -> bool {
        round >= self.first_round && round.min(self.required_round) > self.resolved_round
    }

    /// Records a round whose `plan` was read after `plan_version`. Returns whether it is tracked.
    pub fn start_round(&mut self, round: u64, plan: &WitnessPlan, plan_version: u64) -> bool {
        let is_tracked = plan_version == self.plan_version && self.plan.as_deref() == Some(plan);
        if is_tracked {
            self.started_round = round;
        }
        is_tracked
    }

    /// Records the answer to a tracked round. Returns the coverage of the namespaces that it confirmed.
    pub fn record_answer(&mut self, witness_index: usize, answer: Answer) -> Option<Coverage> {
        let previous = self.answers[witness_index].unwrap_or(answer);
        if answer.round < self.first_round || answer.revocation_count < previous.revocation_count {
            return None;
        }
        let is_revoked = answer.revocation_count > previous.revocation_count;
        if is_revoked {
            record_probe("cluster.coverage_revoked");
            self.end_generation();
        }
        if is_revoked || answer.round >= previous.round {
            self.answers[witness_index] = Some(answer);
        }
        if self.has_quorum(u8::MAX, |latest| latest.round >= answer.round) {
            self.is_degraded = false;
            self.resolve_round(answer.round);
        }
        Some(Coverage::new(self.generation, 1 << witness_index))
    }

    pub fn record_overdue_round(&mut self, round: u64) {
        self.is_degraded |= self.is_waiting_for(round);
        self.resolve_round(round);
    }

    /// Ends the wait for the tracked round `round`.
    pub fn resolve_round(&mut self, round: u64) {
        if round > self.resolved_round && round >= self.first_round {
            self.resolved_round = round;
            let resolved = self.waiters.extract_if(.., |(ticket, _)| *ticket <= round);
            resolved.for_each(|(_, waker)| waker.wake());
        }
    }

    /// Returns whether reads with `ticket` and `coverage` are confirmed, once that is decided.
    #[inline]
    pub fn poll_ticket(
        &mut self,
        ticket: RoundTicket,
        coverage: Coverage,
        waker: Option<&Waker>,
    ) -> Poll<bool> {
        let witnesses = self.get_witnesses(coverage);
        if self.has_quorum(witnesses, |answer| answer.round >= ticket.0) {
            return Poll::Ready(true);
        }
        if ticket.0 <= self.resolved_round
            || self.is_degraded
            || !self.has_quorum(witnesses, |_| true)
        {
            return Poll::Ready(false);
        }
        self.require_round(ticket);
        if let Some(waker) = waker
            && self.waiters.last().is_none_or(|last| last.0 != ticket.0 || !last.1.will_wake(waker))
        {
            self.waiters.push((ticket.0, waker.clone()));
        }
        Poll::Pending
    }

    #[inline]
    fn get_witnesses(&self, coverage: Coverage) -> u8 {
        if coverage.get_generation() == self.generation { coverage.0 as u8 } else { 0 }
    }

    #[inline]
    fn has_quorum(&self, witnesses: u8, is_counted: impl Fn(&Answer) -> bool) -> bool {
        let Some(plan) = &self.plan else { return false };
        let answers = self.answers.iter().take(plan.witnesses.len()).enumerate();
        let counted = answers.filter(|(_, answer)| answer.as_ref().is_some_and(&is_counted));
        plan.is_quorum(witnesses & counted.fold(0, |mask, (index, _)| mask | 1 << index))
    }
}

#[cfg(test)]
#[path = "coverage_tests.rs"]
mod tests;
