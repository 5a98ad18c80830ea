//! Reduces the events of one key to the calls that the search must order.

use std::collections::{BTreeMap, BTreeSet};

use crate::Options;
use crate::event::{Event, Operation, Outcome, Response};
use crate::violation::{Violation, ViolationKind};

/// Replaces each value that no client observed, which makes the uncertain writes of such values interchangeable.
pub const UNOBSERVED_VALUE: u64 = u64::MAX;
pub const NEVER: u64 = u64::MAX;

pub struct Call<'a> {
    pub event: &'a Event,
    pub operation: Operation,
    pub response: Response,
    pub start_us: u64,
    /// The latest time at which the call can take effect.
    pub end_us: u64,
    /// False if the call may also never take effect.
    pub is_required: bool,
    /// The index of the preceding call in the same pipeline.
    pub predecessor: Option<u32>,
}

/// A value cannot expire before `earliest_us`, and has expired for calls that start after `latest_us`.
#[derive(Clone, Copy)]
pub struct ExpiryWindow {
    pub earliest_us: u64,
    pub latest_us: u64,
}

pub struct KeyHistory<'a> {
    pub calls: Vec<Call<'a>>,
    /// By value.
    pub expiry_windows: BTreeMap<u64, ExpiryWindow>,
    /// The values that a compare-and-swap expects.
    pub expected_values: BTreeSet<u64>,
    pub is_counter: bool,
}

/// `events` are in order of their start.
pub fn build_key_history<'a>(
    events: &[&'a Event],
    options: &Options,
) -> Result<KeyHistory<'a>, Box<Violation>> {
    let report = |kind, event| Box::new(Violation::new(kind, event, events));
    if let Some(event) =
        events.iter().find(|event| event.outcome == Outcome::Completed(Response::Invalid))
    {
        return Err(report(ViolationKind::InvalidValue, event));
    }
    let mut calls =
        merge_attempts(events).map_err(|event| report(ViolationKind::DivergentRepeat, event))?;
    let is_counter = events.iter().any(|event| event.operation == Operation::Increment);
    let first_observations =
        if is_counter { Ok(BTreeMap::new()) } else { find_first_observations(events, &calls) };
    let first_observations = first_observations.map_err(|(kind, event)| report(kind, event))?;
    limit_indeterminate_calls(&mut calls);
    let get_expected_value = |call: &Call<'_>| match call.operation {
        Operation::CompareAndSwap { expected, .. } => expected,
        _ => None,
    };
    let expected_values: BTreeSet<u64> = calls.iter().filter_map(get_expected_value).collect();
    let mut expiry_windows = BTreeMap::new();
    for call in &mut calls {
        let observed_us =
            call.operation.get_written_value().and_then(|value| first_observations.get(&value));
        match (&mut call.operation, observed_us) {
            _ if call.is_required => {}
            (_, Some(&observed_us)) => {
                (call.is_required, call.end_us) =
                    (true, call.end_us.min(observed_us).max(call.start_us));
            }
            (operation, None)
                if operation
                    .get_written_value()
                    .is_some_and(|value| expected_values.contains(&value)) => {}
            (Operation::Write { value } | Operation::WriteIfAbsent { value }, None) => {
                *value = UNOBSERVED_VALUE
            }
            (Operation::Swap { .. }, None) => {
                call.operation = Operation::Write { value: UNOBSERVED_VALUE }
            }
            _ => {}
        }
        if let Operation::WriteExpiring { value, ttl_us } = call.operation {
            let tolerance_us = options.clock_tolerance_us;
            let earliest_us = call.start_us.saturating_add(ttl_us).saturating_sub(tolerance_us);
            let latest_us = call.end_us.saturating_add(ttl_us).saturating_add(tolerance_us);
            expiry_windows.insert(value, ExpiryWindow { earliest_us, latest_us });
        }
    }
    link_pipelines(&mut calls);
    Ok(KeyHistory { calls, expiry_windows, expected_values, is_counter })
}

/// Drops refused attempts and failed reads, and merges the attempts of each request ID. Fails with an attempt whose
/// response differs from an earlier one.
fn merge_attempts<'a>(events: &[&'a Event]) -> Result<Vec<Call<'a>>, &'a Event> {
    let mut calls: Vec<Call<'a>> = Vec::new();
    let mut call_indexes = BTreeMap::new();
    for &event in events {
        let response = match event.outcome {
            Outcome::Completed(response) => Some(response),
            Outcome::Indeterminate | Outcome::Unanswered if event.operation != Operation::Read => {
                None
            }
            _ => continue,
        };
        let index = event
            .request_id
            .map_or(calls.len(), |id| *call_indexes.entry(id).or_insert(calls.len()));
        if index == calls.len() {
            let (operation, start_us) = (event.operation, event.start_us);
            let (response, end_us) = (Response::Done, NEVER);
            calls.push(Call {
                event,
                operation,
                response,
                start_us,
                end_us,
                is_required: false,
                predecessor: None,
            });
        }
        let (call, Some(response)) = (&mut calls[index], response) else { continue };
        if response == Response::DoneOrErased && call.is_required {
            // The earlier response says at least as much.
        } else if matches!(call.response, Response::Done | Response::DoneOrErased) {
            (call.event, call.response) = (event, response);
        } else if response != Response::Done && response != call.response {
            return Err(event);
        }
        (call.is_required, call.end_us) = (true, call.end_us.min(event.end_us));
    }
    Ok(calls)
}

/// Returns, for each observed value, the time by which it had been written.
fn find_first_observations<'a>(
    events: &[&'a Event],
    calls: &[Call<'_>],
) -> Result<BTreeMap<u64, u64>, (ViolationKind, &'a Event)> {
    let mut observations = BTreeMap::new();
    let mut values: Vec<_> =
        calls.iter().filter_map(|call| call.operation.get_written_value()).collect();
    values.sort_unstable();
    for &event in events {
        let Some(value) = event.get_observed_value() else { continue };
        if values.binary_search(&value).is_err() {
            let was_sent =
                events.iter().any(|other| other.operation.get_written_value() == Some(value));
            return Err((
                if was_sent {
                    ViolationKind::RefusedWriteApplied
                } else {
                    ViolationKind::InvalidValue
                },
                event,
            ));
        }
        let observed_us = observations.entry(value).or_insert(NEVER);
        *observed_us = event.end_us.min(*observed_us);
    }
    Ok(observations)
}

/// An `INDETERMINATE` write cannot take effect after the acknowledgement of a write that was sent after that reply.
fn limit_indeterminate_calls(calls: &mut [Call<'_>]) {
    let is_unconditional = |call: &Call<'_>| {
        matches!(
            call.operation,
            Operation::Write { .. } | Operation::Swap { .. } | Operation::Increment
        ) && !matches!(call.response, Response::Erased | Response::DoneOrErased)
    };
    // `earliest_acknowledgements[index]` covers `calls[index..]`.
    let mut earliest_acknowledgements = vec![NEVER; calls.len() + 1];
    for (index, call) in calls.iter().enumerate().rev() {
        let end_us = if is_unconditional(call) { call.end_us } else { NEVER };
        earliest_acknowledgements[index] = end_us.min(earliest_acknowledgements[index + 1]);
    }
    for index in 0..calls.len() {
        let event = calls[index].event;
        if event.outcome == Outcome::Indeterminate && event.request_id.is_none() {
            let first_later = calls.partition_point(|call| call.start_us <= event.end_us);
            calls[index].end_us = earliest_acknowledgements[first_later];
        }
    }
}

fn link_pipelines(calls: &mut [Call<'_>]) {
    let mut last_indexes = BTreeMap::new();
    for (index, call) in calls.iter_mut().enumerate() {
        if let Event {
            pipeline_id: Some(id),
            request_id: None,
            outcome: Outcome::Completed(_),
            ..
        } = call.event
        {
            call.predecessor = last_indexes.insert(id, index as u32);
        }
    }
}
