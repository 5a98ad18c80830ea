//! An exhaustive search for an order of the commands and expiries of a short history.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use crate::expiring_row::{RowEvent, RowOutcome};
use crate::{Options, ViolationKind};

pub trait ModelOperation {
    fn is_read(&self) -> bool;

    fn list_expiry_times(&self) -> impl Iterator<Item = u64>;
}

/// A sequential model, whose default value is the initial state.
pub trait Model: Default + Hash {
    type Operation: ModelOperation;

    fn list_expiry_times(&self) -> impl Iterator<Item = u64>;

    /// Returns the state without the data whose expiry time is before `clock_ms`.
    fn apply_expiry(&self, clock_ms: u64) -> Self;

    /// Returns each state after `operation` that agrees with `reply`, if that is known.
    fn list_results(
        &self,
        operation: &Self::Operation,
        clock_ms: u64,
        reply: Option<&[i64]>,
    ) -> Vec<Self>;
}

#[derive(Default, Hash)]
struct Configuration<M> {
    /// One bit for each event that has taken effect.
    applied_mask: u128,
    row: M,
    clock_ms: u64,
}

impl<M: Model> Configuration<M> {
    fn advance_clock(&self, time_ms: u64) -> Self {
        let clock_ms = self.clock_ms.max(time_ms);
        Self { row: self.row.apply_expiry(clock_ms), clock_ms, ..*self }
    }

    /// A collision can only hide a solution, never a violation.
    fn compute_fingerprint(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self)
    }
}

struct Search<'a, M: Model> {
    /// The completed commands and the uncertain writes.
    events: Vec<&'a RowEvent<M::Operation>>,
    tolerance_us: u64,
}

impl<M: Model> Search<'_, M> {
    fn list_pending(
        &self,
        state: &Configuration<M>,
    ) -> impl Iterator<Item = (usize, &RowEvent<M::Operation>)> {
        let is_pending = move |(index, _): &(usize, _)| state.applied_mask >> index & 1 == 0;
        self.events.iter().copied().enumerate().filter(is_pending)
    }

    /// Returns the states after event `index`, if its reply and its pipeline allow it to be next.
    fn apply_event(&self, state: &Configuration<M>, index: usize) -> Vec<Configuration<M>> {
        let event = self.events[index];
        let is_predecessor = |(other_index, other): (usize, &RowEvent<M::Operation>)| {
            other_index < index
                && other.pipeline_id == event.pipeline_id
                && !other.is_uncertain_write()
        };
        if !event.is_uncertain_write() && self.list_pending(state).any(is_predecessor) {
            return Vec::new();
        }
        // Every expiry that was due at the command's start precedes it, and so all later commands.
        let Configuration { applied_mask, row, clock_ms } =
            state.advance_clock(event.start_us.saturating_sub(self.tolerance_us) / 1000);
        let reply = match &event.outcome {
            RowOutcome::Completed(reply) => Some(&reply[..]),
            _ => None,
        };
        let applied_mask = applied_mask | 1 << index;
        let results = row.list_results(&event.operation, clock_ms, reply).into_iter();
        results.map(|row| Configuration { applied_mask, row, clock_ms }).collect()
    }

    /// Returns `None` once every completed command has taken effect.
    fn list_successors(&self, state: &Configuration<M>) -> Option<Vec<Configuration<M>>> {
        let required = self.list_pending(state).filter(|(_, event)| !event.is_uncertain_write());
        let end_us = required.map(|(_, event)| event.end_us).min()?;
        let list_candidates =
            || self.list_pending(state).filter(|(_, event)| event.start_us <= end_us);
        let (mut successors, mut expiry_times) =
            (Vec::new(), Vec::from_iter(state.row.list_expiry_times()));
        expiry_times
            .extend(list_candidates().flat_map(|(_, event)| event.operation.list_expiry_times()));
        for (index, event) in list_candidates() {
            for successor in self.apply_event(state, index) {
                let is_unaffected = |time_ms: &u64| {
                    time_ms.cmp(&state.clock_ms) == time_ms.cmp(&successor.clock_ms)
                };
                // Such a read changes nothing, so applying it at once loses no solution.
                if event.operation.is_read() && expiry_times.iter().all(is_unaffected) {
                    return Some(vec![successor]);
                }
                successors.push(successor);
            }
        }
        expiry_times.retain(|time_ms| time_ms * 1000 <= end_us.saturating_add(self.tolerance_us));
        let clock_values = expiry_times.into_iter().flat_map(|time_ms| [time_ms, time_ms + 1]);
        successors.extend(clock_values.map(|time_ms| state.advance_clock(time_ms)));
        Some(successors)
    }
}

/// # Panics
/// If `history` has over 128 events that may have run.
pub fn find_order<M: Model>(
    history: &[RowEvent<M::Operation>],
    options: &Options,
) -> Result<(), ViolationKind> {
    let may_have_run = |event: &&RowEvent<M::Operation>| {
        event.is_uncertain_write() || event.outcome.is_completed()
    };
    let events = Vec::from_iter(history.iter().filter(may_have_run));
    assert!(events.len() <= u128::BITS as usize, "a history has {} events", events.len());
    let search = Search::<M> { events, tolerance_us: options.clock_tolerance_us };
    let (mut stack, mut visited) = (vec![Configuration::default()], BTreeSet::new());
    while visited.len() <= options.configuration_limit
        && let Some(state) = stack.pop()
    {
        let Some(mut successors) = search.list_successors(&state) else { return Ok(()) };
        successors.retain(|successor| visited.insert(successor.compute_fingerprint()));
        // Commands are tried before clock steps, which cannot be undone.
        stack.extend(successors.into_iter().rev());
    }
    Err(match stack.is_empty() {
        true => ViolationKind::NotLinearizable,
        false => ViolationKind::Inconclusive,
    })
}
