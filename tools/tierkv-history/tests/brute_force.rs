//! Compares the checker, with all its pruning, against a search of every order of small random histories.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_history::{Event, Operation, Options, Outcome, Response, check_history};

fn execute_operation(operation: Operation, state: &mut Option<u64>) -> Response {
    let previous = *state;
    let (next, response) = match operation {
        Operation::Read => (previous, Response::Value(previous)),
        Operation::Write { value } => (Some(value), Response::Done),
        Operation::Swap { value } => (Some(value), Response::Value(previous)),
        Operation::WriteIfAbsent { value } if previous.is_none() => {
            (Some(value), Response::Flag(true))
        }
        Operation::CompareAndSwap { expected, value } if previous == expected => {
            (Some(value), Response::Flag(true))
        }
        Operation::Delete => (None, Response::Flag(previous.is_some())),
        Operation::Increment => {
            let sum = previous.map_or(1, |count| count + 1);
            (Some(sum), Response::Value(Some(sum)))
        }
        _ => (previous, Response::Flag(false)),
    };
    *state = next;
    response
}

/// The latest time at which `event` can take effect, by the definitions of `Outcome`.
fn get_deadline_us(event: &Event, history: &[Event]) -> u64 {
    let is_later_write = |other: &&Event| {
        matches!(
            other.operation,
            Operation::Write { .. } | Operation::Swap { .. } | Operation::Increment
        ) && matches!(other.outcome, Outcome::Completed(_))
            && other.start_us > event.end_us
    };
    match event.outcome {
        Outcome::Completed(_) => event.end_us,
        Outcome::Indeterminate => history
            .iter()
            .filter(is_later_write)
            .map(|other| other.end_us)
            .min()
            .unwrap_or(u64::MAX),
        _ => u64::MAX,
    }
}

fn has_linearization(
    history: &[Event],
    applied_mask: u32,
    state: Option<u64>,
    now_us: u64,
) -> bool {
    let remaining =
        || history.iter().enumerate().filter(|(index, _)| applied_mask & 1 << index == 0);
    remaining().all(|(_, event)| !matches!(event.outcome, Outcome::Completed(_)))
        || remaining().any(|(index, event)| {
            let (mut next, now_us) = (state, now_us.max(event.start_us));
            let response = execute_operation(event.operation, &mut next);
            let fits = match (event.operation, event.outcome) {
                (Operation::CompareAndSwap { .. }, Outcome::Completed(Response::Flag(false))) => {
                    next = state;
                    true
                }
                (_, Outcome::Completed(actual)) => actual == response,
                (_, outcome) => outcome != Outcome::Refused,
            };
            fits && now_us <= get_deadline_us(event, history)
                && has_linearization(history, applied_mask | 1 << index, next, now_us)
        })
}

/// Executes operations in order and gives them random times, so that only some histories are linearizable.
fn generate_history(random: &mut StdRng) -> Vec<Event> {
    let is_counter = random.random_ratio(1, 5);
    let mut state = None;
    let generate_event = |value: u64| {
        let operation = match random.random_range(0..8) {
            0..3 => Operation::Read,
            3 => Operation::Delete,
            _ if is_counter => Operation::Increment,
            4 => Operation::Write { value },
            5 => Operation::Swap { value },
            6 => Operation::WriteIfAbsent { value },
            _ => Operation::CompareAndSwap { expected: state, value },
        };
        let completed = Outcome::Completed(execute_operation(operation, &mut state));
        let errors =
            [Outcome::Indeterminate, Outcome::Indeterminate, Outcome::Unanswered, Outcome::Refused];
        let outcome = errors.get(random.random_range(0..12)).copied().unwrap_or(completed);
        let start_us = value * 3 + random.random_range(0..16);
        Event::new(0, start_us, start_us + random.random_range(0..8), operation, outcome)
    };
    (1..=8).map(generate_event).collect()
}

#[test]
fn verdicts_equal_those_of_an_exhaustive_search() {
    let mut linearizable_count = 0;
    for seed in 0..100_000 {
        let history = generate_history(&mut StdRng::seed_from_u64(seed));
        let expected = has_linearization(&history, 0, None, 0);
        let violations = check_history(&history, &Options::default());
        assert_eq!(violations.is_empty(), expected, "seed {seed}: {history:#?}");
        linearizable_count += u32::from(expected);
    }
    assert!(
        (20_000..80_000).contains(&linearizable_count),
        "{linearizable_count} histories are linearizable"
    );
}
