//! An exhaustive search for an order of a row's commands and expiries.

use std::collections::BTreeSet;

use super::row::Row;
use super::{RowEvent, RowOperation, RowOutcome};
use crate::{Options, ViolationKind};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Configuration {
    /// One bit for each event that has taken effect.
    applied_mask: u128,
    row: Row,
    clock_ms: u64,
}

impl Configuration {
    fn advance_clock(self, time_ms: u64) -> Self {
        let clock_ms = self.clock_ms.max(time_ms);
        Self { row: self.row.apply_expiry(clock_ms), clock_ms, ..self }
    }
}

struct Search<'a> {
    /// The completed commands and the uncertain writes.
    events: Vec<&'a RowEvent>,
    tolerance_us: u64,
}

impl Search<'_> {
    fn list_pending(&self, state: Configuration) -> impl Iterator<Item = (usize, &RowEvent)> {
        let is_pending = move |(index, _): &(usize, _)| state.applied_mask >> index & 1 == 0;
        self.events.iter().copied().enumerate().filter(is_pending)
    }

    /// Returns the state after event `index`, if its reply and its pipeline allow it to be next.
    fn try_event(&self, state: Configuration, index: usize) -> Option<Configuration> {
        let event = self.events[index];
        // Every expiry that was due at the command's start precedes it, and so all later commands.
        let state = state.advance_clock(event.start_us.saturating_sub(self.tolerance_us) / 1000);
        let mut operation = event.operation;
        // Data is readable in the millisecond of its expiry, unless the command sets that time then.
        if let Some(expiry_ms) = operation.get_expiry_mut().filter(|ms| **ms == state.clock_ms) {
            *expiry_ms = 0;
        }
        let (row, reply) = state.row.apply_operation(operation);
        if let RowOutcome::Completed(recorded) = &event.outcome {
            // HPEXPIREAT replies 2 for a time that elapses before its evaluation, and 1 before its commit.
            let expected = match (operation, &recorded[..]) {
                (RowOperation::SetFieldExpiry { .. }, [2]) => &[1],
                (_, recorded) => recorded,
            };
            let is_predecessor = |(other_index, other): (usize, &RowEvent)| {
                other_index < index
                    && other.pipeline_id == event.pipeline_id
                    && !other.is_uncertain_write()
            };
            if reply != expected || self.list_pending(state).any(is_predecessor) {
                return None;
            }
        }
        let (applied_mask, row) =
            (state.applied_mask | 1 << index, row.apply_expiry(state.clock_ms));
        Some(Configuration { applied_mask, row, ..state })
    }

    /// Returns `None` once every completed command has taken effect.
    fn list_successors(&self, state: Configuration) -> Option<Vec<Configuration>> {
        let required = self.list_pending(state).filter(|(_, event)| !event.is_uncertain_write());
        let end_us = required.map(|(_, event)| event.end_us).min()?;
        let list_candidates =
            || self.list_pending(state).filter(|(_, event)| event.start_us <= end_us);
        let (mut successors, mut expiry_times) =
            (Vec::new(), Vec::from_iter(state.row.list_expiry_times()));
        expiry_times
            .extend(list_candidates().filter_map(|(_, event)| event.operation.get_expiry_ms()));
        for (index, event) in list_candidates() {
            let Some(successor) = self.try_event(state, index) else { continue };
            let is_unaffected =
                |time_ms: &u64| time_ms.cmp(&state.clock_ms) == time_ms.cmp(&successor.clock_ms);
            // Such a read changes nothing, so applying it at once loses no solution.
            if event.operation.is_read() && expiry_times.iter().all(is_unaffected) {
                return Some(vec![successor]);
            }
            successors.push(successor);
        }
        expiry_times.retain(|time_ms| time_ms * 1000 <= end_us.saturating_add(self.tolerance_us));
        let clock_values = expiry_times.into_iter().flat_map(|time_ms| [time_ms, time_ms + 1]);
        successors.extend(clock_values.map(|time_ms| state.advance_clock(time_ms)));
        Some(successors)
    }
}

/// Checks the history of a row that starts absent. The error describes the whole history.
///
/// # Panics
/// If `history` has over 128 events.
pub fn check_row_history(history: &[RowEvent], options: &Options) -> Result<(), String> {
    assert!(history.len() <= u128::BITS as usize, "a history has {} events", history.len());
    let may_have_run = |event: &&RowEvent| {
        event.is_uncertain_write() || matches!(event.outcome, RowOutcome::Completed(_))
    };
    let events = history.iter().filter(may_have_run).collect();
    let search = Search { events, tolerance_us: options.clock_tolerance_us };
    let (mut stack, mut visited) = (vec![Configuration::default()], BTreeSet::new());
    while visited.len() <= options.configuration_limit
        && let Some(state) = stack.pop()
    {
        let Some(successors) = search.list_successors(state) else { return Ok(()) };
        // Commands are tried before clock steps, which cannot be undone.
        stack.extend(successors.into_iter().rev().filter(|successor| visited.insert(*successor)));
    }
    let kind = match stack.is_empty() {
        true => ViolationKind::NotLinearizable,
        false => ViolationKind::Inconclusive,
    };
    let lines = Vec::from_iter(history.iter().map(|event| format!("{event:?}")));
    Err(format!("{kind:?} history of an expiring row:\n    {}", lines.join("\n    ")))
}
