//! The search for a linearization of one key (Lowe's just-in-time algorithm).
//!
//! It sweeps the history in time order and keeps every configuration that is consistent so far. A call takes effect
//! only when the end of some call forces a decision. Three rules keep uncertain writes from multiplying
//! configurations, and none loses a solution:
//! - A call that changes nothing takes effect as soon as its response fits.
//! - A configuration is dropped if an otherwise equal one has used a subset of its optional calls.
//! - Of several equal optional calls, the one with the earliest deadline is used first.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use crate::call::{Call, KeyHistory, NEVER, UNOBSERVED_VALUE};
use crate::event::{Event, Operation, Response};
use crate::violation::ViolationKind;

type State = Option<u64>;
/// The key is absent, and refuses every value.
const BLOCKED: State = Some(UNOBSERVED_VALUE - 1);
/// Sorted indexes of calls.
type CallSet = SmallVec<[u32; 6]>;

#[derive(Clone, Default)]
struct Configuration {
    state: State,
    /// The open required calls, and the open optional calls, that have taken effect.
    applied: CallSet,
    used: CallSet,
}

/// Bounds the comparisons of one key's search, as a multiple of the configuration limit. Each insert
/// compares with all alternatives, so the number of configurations alone allows hours of work.
const COMPARISONS_PER_CONFIGURATION: usize = 100;

/// Configurations, none of which dominates another.
#[derive(Default)]
struct ConfigurationSet(BTreeMap<(State, CallSet), SmallVec<[CallSet; 1]>>);

impl ConfigurationSet {
    /// Returns false if a member dominates `configuration`.
    fn insert(&mut self, configuration: &Configuration, comparison_count: &mut usize) -> bool {
        let is_subset =
            |small: &CallSet, large: &CallSet| small.iter().all(|index| large.contains(index));
        let alternatives =
            self.0.entry((configuration.state, configuration.applied.clone())).or_default();
        *comparison_count += alternatives.len();
        if alternatives.iter().any(|used| is_subset(used, &configuration.used)) {
            return false;
        }
        alternatives.retain(|used| !is_subset(&configuration.used, used));
        alternatives.push(configuration.used.clone());
        true
    }

    fn into_configurations(self) -> Vec<Configuration> {
        let mut configurations = Vec::new();
        for ((state, applied), alternatives) in self.0 {
            let create_configuration =
                |used| Configuration { state, applied: applied.clone(), used };
            configurations.extend(alternatives.into_iter().map(create_configuration));
        }
        configurations
    }
}

/// Returns the next state, or `None` if `call` cannot have responded as it did in `state`.
fn apply_call(call: &Call<'_>, state: State) -> Option<State> {
    let may_be_erased = call.response == Response::DoneOrErased;
    let response = if may_be_erased { Response::Done } else { call.response };
    if state != BLOCKED {
        return apply_unblocked_call(call.operation, response, state);
    }
    let stores_value = apply_unblocked_call(call.operation, Response::Done, None)
        .is_some_and(|next_state| next_state.is_some() && next_state != BLOCKED);
    match (call.operation, response) {
        (Operation::Unblock, Response::Done | Response::Flag(true)) => Some(None),
        (Operation::Unblock, _) => None,
        _ if may_be_erased => Some(BLOCKED),
        (_, Response::Erased) => stores_value.then_some(BLOCKED),
        (operation, response) => {
            matches!(apply_unblocked_call(operation, response, None)?, None | BLOCKED)
                .then_some(BLOCKED)
        }
    }
}

fn apply_unblocked_call(operation: Operation, actual: Response, state: State) -> Option<State> {
    let (next_state, response) = match operation {
        Operation::Read => (state, Response::Value(state)),
        Operation::Write { value } | Operation::WriteExpiring { value, .. } => {
            (Some(value), Response::Done)
        }
        Operation::WriteIfAbsent { value } => {
            (state.or(Some(value)), Response::Flag(state.is_none()))
        }
        Operation::Swap { value } => (Some(value), Response::Value(state)),
        Operation::CompareAndSwap { expected, value }
            if state == expected && actual != Response::Flag(false) =>
        {
            (Some(value), Response::Flag(true))
        }
        Operation::CompareAndSwap { .. } => (state, Response::Flag(false)),
        Operation::Delete => (None, Response::Flag(state.is_some())),
        Operation::Erase => (BLOCKED, Response::Done),
        Operation::Unblock => (state, Response::Flag(false)),
        Operation::Increment => {
            let sum = Some(state.unwrap_or(0) + 1);
            (sum, Response::Value(sum))
        }
    };
    (actual == Response::Done || actual == response).then_some(next_state)
}

fn is_read_only(call: &Call<'_>) -> bool {
    call.operation == Operation::Read
        || matches!(call.response, Response::Flag(false) | Response::Erased)
}

fn insert_sorted(set: &mut CallSet, index: u32) {
    set.insert(set.partition_point(|&other| other < index), index);
}

struct Search<'a> {
    history: &'a KeyHistory<'a>,
    /// Calls that have started and not ended; the optional ones in order of their deadline.
    open_required: Vec<u32>,
    open_optional: Vec<u32>,
}

impl Search<'_> {
    fn get_call(&self, index: u32) -> &Call<'_> {
        &self.history.calls[index as usize]
    }

    /// Returns the state after the call, if it can take effect next.
    fn try_call(&self, configuration: &Configuration, index: u32) -> Option<State> {
        let call = self.get_call(index);
        let is_waiting = |index: &u32| {
            self.open_required.contains(index) && !configuration.applied.contains(index)
        };
        let window = configuration.state.and_then(|value| self.history.expiry_windows.get(&value));
        if configuration.applied.contains(&index)
            || call.predecessor.as_ref().is_some_and(is_waiting)
            || window.is_some_and(|window| call.start_us > window.latest_us)
        {
            return None;
        }
        apply_call(call, configuration.state)
    }

    /// One pass suffices, because a predecessor comes first in `open_required`.
    fn apply_read_only_calls(&self, mut configuration: Configuration) -> Configuration {
        for &index in &self.open_required {
            if is_read_only(self.get_call(index)) && self.try_call(&configuration, index).is_some()
            {
                insert_sorted(&mut configuration.applied, index);
            }
        }
        configuration
    }

    /// Returns equal results for optional calls that are interchangeable from `now_us` on. That holds
    /// for unobserved expiring writes whose values may already expire, and never have to.
    fn classify_operation(&self, index: u32, now_us: u64) -> Operation {
        let is_unconstrained = |value| {
            let window = self.history.expiry_windows[&value];
            !self.history.expected_values.contains(&value)
                && window.earliest_us <= now_us
                && window.latest_us == NEVER
        };
        match self.get_call(index).operation {
            Operation::WriteExpiring { value, .. } if is_unconstrained(value) => {
                Operation::WriteExpiring { value: UNOBSERVED_VALUE, ttl_us: 0 }
            }
            operation => operation,
        }
    }

    fn list_successors(
        &self,
        configuration: &Configuration,
        now_us: u64,
        successors: &mut VecDeque<Configuration>,
    ) {
        let window = configuration.state.and_then(|value| self.history.expiry_windows.get(&value));
        if window.is_some_and(|window| window.earliest_us <= now_us) {
            successors.push_back(Configuration { state: None, ..configuration.clone() });
        }
        for &index in &self.open_required {
            if let Some(state) = self.try_call(configuration, index) {
                let mut successor = Configuration { state, ..configuration.clone() };
                insert_sorted(&mut successor.applied, index);
                successors.push_back(successor);
            }
        }
        let mut tried_operations = SmallVec::<[Operation; 4]>::new();
        for &index in &self.open_optional {
            let operation = self.classify_operation(index, now_us);
            if configuration.used.contains(&index) || tried_operations.contains(&operation) {
                continue;
            }
            if let Some(state) =
                self.try_call(configuration, index).filter(|&state| state != configuration.state)
            {
                tried_operations.push(operation);
                let mut successor = Configuration { state, ..configuration.clone() };
                insert_sorted(&mut successor.used, index);
                successors.push_back(successor);
            }
        }
    }

    /// Returns the configurations that can follow `configurations` once call `index` has ended.
    fn close_call(
        &self,
        configurations: Vec<Configuration>,
        index: u32,
        limit: usize,
        comparison_count: &mut usize,
    ) -> Result<Vec<Configuration>, ViolationKind> {
        let call = self.get_call(index);
        let was_absent = configurations
            .iter()
            .all(|configuration| matches!(configuration.state, None | BLOCKED));
        let (mut visited, mut results) = (ConfigurationSet::default(), ConfigurationSet::default());
        let mut queue = VecDeque::from(configurations);
        let mut visited_count = 0;
        while let Some(configuration) = queue.pop_front() {
            let configuration = self.apply_read_only_calls(configuration);
            let is_applied =
                configuration.applied.contains(&index) || configuration.used.contains(&index);
            if is_applied || !call.is_required {
                let mut result = configuration.clone();
                result.applied.retain(|other| *other != index);
                result.used.retain(|other| *other != index);
                results.insert(&result, comparison_count);
            }
            if !is_applied && visited.insert(&configuration, comparison_count) {
                visited_count += 1;
                self.list_successors(&configuration, call.end_us, &mut queue);
            }
            if visited_count > limit || *comparison_count / COMPARISONS_PER_CONFIGURATION > limit {
                return Err(ViolationKind::Inconclusive);
            }
        }
        if results.0.is_empty() {
            Err(self.classify_failure(call, was_absent))
        } else {
            Ok(results.into_configurations())
        }
    }

    fn classify_failure(&self, call: &Call<'_>, was_absent: bool) -> ViolationKind {
        if self.history.is_counter {
            return ViolationKind::WrongCounter;
        }
        match (call.operation, call.response) {
            (_, Response::Value(None))
            | (Operation::Delete, Response::Flag(false))
            | (Operation::WriteIfAbsent { .. }, Response::Flag(true)) => ViolationKind::LostWrite,
            _ if was_absent => ViolationKind::Resurrection,
            _ => ViolationKind::NotLinearizable,
        }
    }
}

/// Fails with the first event whose end leaves no consistent configuration. The key starts absent.
pub fn find_linearization<'a>(
    history: &KeyHistory<'a>,
    limit: usize,
) -> Result<(), (ViolationKind, &'a Event)> {
    let mut boundaries = Vec::with_capacity(2 * history.calls.len());
    for (index, call) in (0u32..).zip(&history.calls) {
        boundaries.push((call.start_us, false, index));
        boundaries.extend((call.end_us != NEVER).then_some((
            call.end_us.max(call.start_us),
            true,
            index,
        )));
    }
    boundaries.sort_unstable();
    let mut search = Search { history, open_required: Vec::new(), open_optional: Vec::new() };
    let mut configurations = vec![Configuration::default()];
    let mut comparison_count = 0;
    for (_, is_end, index) in boundaries {
        let call = &history.calls[index as usize];
        if is_end {
            configurations = search
                .close_call(configurations, index, limit, &mut comparison_count)
                .map_err(|kind| (kind, call.event))?;
            search.open_required.retain(|&other| other != index);
            search.open_optional.retain(|&other| other != index);
        } else if call.is_required {
            search.open_required.push(index);
        } else {
            let position = search
                .open_optional
                .partition_point(|&other| search.get_call(other).end_us <= call.end_us);
            search.open_optional.insert(position, index);
        }
    }
    Ok(())
}
