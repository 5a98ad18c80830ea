//! Histories with a known verdict. Each bad one has a correct counterpart that differs in one detail.

use tierkv_history::Operation::*;
use tierkv_history::Outcome::*;
use tierkv_history::Response::*;
use tierkv_history::ViolationKind::*;
use tierkv_history::{Event, Operation, Options, Outcome, ViolationKind, check_history};

const DONE: Outcome = Completed(Done);

/// An event that takes from `start_us` to `start_us + 5`.
fn run_at(start_us: u64, operation: Operation, outcome: Outcome) -> Event {
    Event::new(1, start_us, start_us + 5, operation, outcome)
}

fn write_at(start_us: u64, value: u64, outcome: Outcome) -> Event {
    run_at(start_us, Write { value }, outcome)
}

fn read_at(start_us: u64, value: impl Into<Option<u64>>) -> Event {
    run_at(start_us, Read, Completed(Value(value.into())))
}

fn add_request_id(event: Event) -> Event {
    Event { request_id: Some(9), ..event }
}

fn get_verdict(history: &[Event]) -> Option<ViolationKind> {
    let options = Options { clock_tolerance_us: 20, ..Options::default() };
    check_history(history, &options).first().map(|violation| violation.kind)
}

#[test]
fn read_after_an_acknowledged_write_must_see_it() {
    let check = |start_us, value| {
        get_verdict(&[write_at(0, 1, DONE), write_at(10, 2, DONE), read_at(start_us, value)])
    };
    assert_eq!(check(15, Some(1)), None);
    assert_eq!(check(16, Some(1)), Some(NotLinearizable));
    assert_eq!(check(16, None), Some(LostWrite));
    assert_eq!(check(16, Some(3)), Some(InvalidValue));
    assert_eq!(check(0, Some(2)), Some(NotLinearizable));
}

#[test]
fn deleted_value_must_not_return() {
    for outcome in [Completed(Flag(true)), DONE, Indeterminate, Unanswered] {
        let history =
            [write_at(0, 1, DONE), run_at(10, Delete, outcome), read_at(20, None), read_at(30, 1)];
        assert_eq!(get_verdict(&history[..3]), None);
        assert_eq!(get_verdict(&history), Some(Resurrection));
    }
}

#[test]
fn uncertain_write_applies_at_most_once() {
    for outcome in [Indeterminate, Unanswered] {
        let history = [
            write_at(0, 1, DONE),
            write_at(10, 2, outcome),
            read_at(20, 1),
            read_at(30, 2),
            read_at(40, 1),
        ];
        assert_eq!(get_verdict(&history[..4]), None);
        assert_eq!(get_verdict(&history), Some(NotLinearizable));
    }
    let history = [
        run_at(0, Delete, Unanswered),
        write_at(10, 1, DONE),
        read_at(20, None),
        write_at(30, 2, DONE),
        read_at(40, None),
    ];
    assert_eq!(get_verdict(&history[..4]), None);
    assert_eq!(get_verdict(&history), Some(LostWrite));
}

#[test]
fn only_an_unanswered_write_may_overtake_a_later_write() {
    let check = |outcome| {
        get_verdict(&[
            write_at(0, 1, outcome),
            write_at(10, 2, DONE),
            read_at(20, 2),
            read_at(30, 1),
        ])
    };
    assert_eq!(check(Unanswered), None);
    assert_eq!(check(Indeterminate), Some(NotLinearizable));
    assert_eq!(check(Refused), Some(RefusedWriteApplied));
}

#[test]
fn refused_delete_and_increment_must_not_apply() {
    assert_eq!(
        get_verdict(&[write_at(0, 1, DONE), run_at(10, Delete, Refused), read_at(20, None)]),
        Some(LostWrite)
    );
    assert_eq!(get_verdict(&[run_at(0, Increment, Refused), read_at(10, 1)]), Some(WrongCounter));
}

#[test]
fn repeat_of_a_request_id_applies_once_and_gets_the_first_response() {
    let increment_at = |start_us, outcome| add_request_id(run_at(start_us, Increment, outcome));
    let check = |first, repeat, total: u64| {
        get_verdict(&[
            increment_at(0, first),
            increment_at(10, Completed(repeat)),
            read_at(20, total),
        ])
    };
    assert_eq!(check(Indeterminate, Value(Some(1)), 1), None);
    assert_eq!(check(Completed(Value(Some(1))), Done, 1), None);
    assert_eq!(check(Indeterminate, Value(Some(2)), 2), Some(WrongCounter));
    assert_eq!(check(Unanswered, Value(Some(1)), 2), Some(WrongCounter));
    assert_eq!(check(Completed(Value(Some(1))), Value(Some(2)), 1), Some(DivergentRepeat));
}

#[test]
fn late_repeat_of_a_write_must_not_undo_a_delete() {
    let check = |value: Option<u64>| {
        let [first, repeat] = [0, 20].map(|start_us| add_request_id(write_at(start_us, 1, DONE)));
        get_verdict(&[first, run_at(10, Delete, DONE), repeat, read_at(30, value)])
    };
    assert_eq!(check(None), None);
    assert_eq!(check(Some(1)), Some(Resurrection));
}

#[test]
fn only_one_conditional_write_succeeds() {
    let conditions: [fn(u64) -> Operation; 2] =
        [|value| WriteIfAbsent { value }, |value| CompareAndSwap { expected: None, value }];
    for condition in conditions {
        let history = |is_applied| {
            [(1, true), (2, is_applied)]
                .map(|(value, flag)| run_at(0, condition(value), Completed(Flag(flag))))
        };
        assert_eq!(get_verdict(&history(false)), None);
        assert!(get_verdict(&history(true)).is_some());
    }
}

#[test]
fn value_expires_near_its_ttl_and_stays_expired() {
    let check = |reads: &[Event]| {
        get_verdict(
            &[
                &[write_at(0, 1, DONE), run_at(10, WriteExpiring { value: 2, ttl_us: 100 }, DONE)],
                reads,
            ]
            .concat(),
        )
    };
    assert_eq!(check(&[read_at(100, 2), read_at(110, None), read_at(200, None)]), None);
    assert_eq!(check(&[read_at(100, None), read_at(110, 2)]), Some(Resurrection));
    assert_eq!(check(&[read_at(50, None)]), Some(LostWrite));
    assert_eq!(check(&[read_at(200, 2)]), Some(NotLinearizable));
    assert_eq!(check(&[read_at(200, 1)]), Some(NotLinearizable));
}

#[test]
fn pipelined_write_must_not_overtake_the_delete_that_follows_it() {
    let check = |pipeline_id| {
        let [write, delete] = [write_at(0, 1, DONE), run_at(0, Delete, DONE)]
            .map(|event| Event { pipeline_id, ..event });
        get_verdict(&[write, delete, read_at(10, 1)])
    };
    assert_eq!(check(None), None);
    assert_eq!(check(Some(1)), Some(Resurrection));
}

#[test]
fn partial_transaction_is_reported() {
    assert_eq!(
        get_verdict(&[write_at(0, 1, Indeterminate), run_at(10, Read, Completed(Invalid))]),
        Some(InvalidValue)
    );
}

#[test]
fn exhausted_search_is_not_a_pass() {
    let history: Vec<_> = (0..10).map(|value| write_at(0, value, DONE)).collect();
    let violations =
        check_history(&history, &Options { configuration_limit: 100, ..Options::default() });
    assert_eq!(violations[0].kind, Inconclusive);
}

#[test]
fn hundreds_of_uncertain_writes_stay_tractable() {
    let operations = |index| {
        [Write { value: index }, Delete, Swap { value: index }, WriteIfAbsent { value: index }]
    };
    let mut history: Vec<_> = (0..400)
        .map(|index| run_at(index, operations(index)[index as usize % 4], Unanswered))
        .collect();
    history.extend((0..1000).flat_map(|index| {
        [write_at(1000 + 20 * index, 1000 + index, DONE), read_at(1010 + 20 * index, 1000 + index)]
    }));
    assert_eq!(get_verdict(&history), None);
}

/// Returns 40 unanswered expiring writes, and then deletes that each need one of them.
fn create_expiring_history(delete_count: u64, ttl_us: u64) -> Vec<Event> {
    let write = |value| run_at(value, WriteExpiring { value, ttl_us }, Unanswered);
    let delete = |index| run_at(1000 + 10 * index, Delete, Completed(Flag(true)));
    (0..40).map(write).chain((0..delete_count).map(delete)).collect()
}

#[test]
fn uncertain_expiring_writes_stay_tractable() {
    assert_eq!(get_verdict(&create_expiring_history(40, 100)), None);
    assert_eq!(get_verdict(&create_expiring_history(41, 100)), Some(Resurrection));
}

#[test]
fn search_with_few_configurations_and_many_comparisons_is_inconclusive() {
    // These values cannot expire yet, so each choice of three writes is a configuration.
    let options = Options { clock_tolerance_us: 20, configuration_limit: 100_000 };
    let violations = check_history(&create_expiring_history(3, 1_000_000), &options);
    assert_eq!(violations[0].kind, Inconclusive);
}

#[test]
fn write_gets_erased_only_between_an_erase_and_its_unblock() {
    let (erase, unblock) = (run_at(0, Erase, DONE), run_at(10, Unblock, Completed(Flag(true))));
    let delete = run_at(10, Delete, Completed(Flag(false)));
    for (second_event, outcome, is_valid) in [
        (&delete, Completed(Erased), true),
        (&delete, DONE, false),
        (&unblock, Completed(Erased), false),
        (&unblock, DONE, true),
    ] {
        let history = [erase.clone(), second_event.clone(), write_at(20, 1, outcome)];
        assert_eq!(get_verdict(&history).is_none(), is_valid, "{history:?}");
    }
    let history = [erase, write_at(10, 1, Unanswered), read_at(20, 1)];
    assert_eq!(get_verdict(&history), Some(Resurrection));
}

#[test]
fn repeat_without_a_reply_proves_its_write_unless_the_key_was_blocked() {
    let check = |operation, value: Option<u64>| {
        let attempts = [write_at(10, 1, Unanswered), write_at(20, 1, Completed(DoneOrErased))];
        let [first, repeat] = attempts.map(add_request_id);
        get_verdict(&[run_at(0, operation, DONE), first, repeat, read_at(30, value)])
    };
    assert_eq!(check(Delete, Some(1)), None);
    assert!(check(Delete, None).is_some());
    assert_eq!(check(Erase, None), None);
    assert!(check(Erase, Some(1)).is_some());
}
