//! Histories of a hash with expiry times whose verdict is known.

use tierkv_history::Options;
use tierkv_history::expiring_row::RowOperation::{self, *};
use tierkv_history::expiring_row::{RowEvent, RowOutcome, check_row_history};

/// The start and end in milliseconds, the command, and its reply; an empty one is uncertain.
/// Commands with the same start form a pipeline.
type Call = (u64, u64, RowOperation, &'static [i64]);

/// Checks `calls` on a row whose field 0 holds 5, and whose field 1 holds 6 until 100 ms.
fn is_linearizable(calls: &[Call]) -> bool {
    let setup: [Call; 2] = [
        (0, 1, SetField { field: 0, value: 5, expiry_ms: None }, &[1]),
        (0, 1, SetField { field: 1, value: 6, expiry_ms: Some(100) }, &[1]),
    ];
    let create_event = |&(start_ms, end_ms, operation, reply): &Call| RowEvent {
        start_us: start_ms * 1000,
        end_us: end_ms * 1000,
        pipeline_id: start_ms,
        operation,
        outcome: match reply {
            [] => RowOutcome::Uncertain,
            _ => RowOutcome::Completed(reply.into()),
        },
    };
    let history = Vec::from_iter(setup.iter().chain(calls).map(create_event));
    check_row_history(&history, &Options { clock_tolerance_us: 5000, ..Options::default() }).is_ok()
}

#[test]
fn field_expires_only_within_the_tolerance() {
    for (time_ms, expected) in [(90, [true, false]), (100, [true, true]), (110, [false, true])] {
        let verdicts = [&[5, 6, 0], &[5, 0, 0]]
            .map(|reply| is_linearizable(&[(time_ms, time_ms, ReadRow, reply)]));
        assert_eq!(verdicts, expected, "at {time_ms} ms");
    }
}

#[test]
fn write_that_used_a_field_precedes_its_expiry() {
    for (reply, expected) in [(&[0, 0, 0], true), (&[5, 0, 0], false)] {
        let calls: [Call; 3] = [
            (50, 200, DeleteField { field: 0 }, &[1]),
            (50, 200, ReadRow, &[0, 6, 0]),
            (150, 160, ReadRow, reply),
        ];
        assert_eq!(is_linearizable(&calls), expected);
    }
}

#[test]
fn uncertain_renewal_applies_before_the_expiry_or_never() {
    for (first, second, expected) in [(&[6], &[6], true), (&[0], &[0], true), (&[0], &[6], false)] {
        let calls: [Call; 3] = [
            (50, 60, SetFieldExpiry { field: 1, expiry_ms: None }, &[]),
            (150, 160, ReadField { field: 1 }, first),
            (250, 260, ReadField { field: 1 }, second),
        ];
        assert_eq!(is_linearizable(&calls), expected);
    }
}

#[test]
fn only_pipelined_reads_are_ordered() {
    for (start_ms, expected) in [(61, true), (60, false)] {
        let calls: [Call; 3] = [
            (50, 80, IncrementField { field: 0 }, &[6]),
            (60, 80, ReadField { field: 0 }, &[6]),
            (start_ms, 80, ReadField { field: 0 }, &[5]),
        ];
        assert_eq!(is_linearizable(&calls), expected);
    }
}

#[test]
fn read_after_an_expiry_sees_the_write_that_used_the_expired_field() {
    for (deleted_count, time_ms, expected) in
        [(&[2], 100, true), (&[2], 150, false), (&[1], 150, true)]
    {
        let calls: [Call; 2] = [
            (50, 200, DeleteOtherFields { kept_field: 2 }, deleted_count),
            (time_ms, time_ms, ReadField { field: 0 }, &[5]),
        ];
        assert_eq!(is_linearizable(&calls), expected);
    }
}
