use super::WriteOutcome::*;
use super::*;

const RUN_ID: u32 = 5;
const ROW: u32 = 7;

fn create_oracle() -> Oracle {
    let oracle = Oracle::new(64, 8, RUN_ID, 0, 1);
    oracle.mark_freshly_loaded();
    oracle
}

fn write_row(oracle: &Oracle, is_delete: bool, outcome: WriteOutcome) -> Option<Stamp> {
    let version = oracle.begin_write(ROW, is_delete).unwrap();
    oracle.finish_write(ROW, version, outcome).unwrap();
    Some(Stamp { run_id: RUN_ID, version })
}

fn read_row(oracle: &Oracle, observed: Option<Stamp>) -> Result<(), Violation> {
    oracle.check_read(ROW, oracle.get_floor(ROW), observed)
}

#[test]
fn acknowledged_write_makes_older_values_stale_only_for_later_reads() {
    let oracle = create_oracle();
    let first = write_row(&oracle, false, Acknowledged);
    let earlier_floor = oracle.get_floor(ROW);
    let second = write_row(&oracle, false, Acknowledged);
    assert_eq!(oracle.check_read(ROW, earlier_floor, first), Ok(()));
    assert_eq!(read_row(&oracle, first), Err(Violation::Stale));
    assert_eq!(read_row(&oracle, Some(Stamp::LOADED)), Err(Violation::Stale));
    assert_eq!(read_row(&oracle, None), Err(Violation::Lost));
    assert_eq!(read_row(&oracle, second), Ok(()));
}

#[test]
fn late_value_of_another_run_is_a_wrong_answer_of_its_own_kind() {
    let oracle = create_oracle();
    write_row(&oracle, true, Acknowledged);
    let stamp = Stamp { run_id: RUN_ID + 1, version: 2 };
    assert_eq!(read_row(&oracle, Some(stamp)), Err(Violation::OtherRun));
}

#[test]
fn deleted_row_must_not_return() {
    for outcome in [Acknowledged, Indeterminate, Unanswered] {
        let oracle = create_oracle();
        let value = write_row(&oracle, false, Acknowledged);
        write_row(&oracle, true, outcome);
        assert_eq!(read_row(&oracle, value).is_ok(), outcome != Acknowledged);
        assert_eq!(read_row(&oracle, None), Ok(()));
        assert_eq!(read_row(&oracle, value), Err(Violation::Resurrected));
    }
}

#[test]
fn indeterminate_write_may_apply_but_not_revert() {
    let oracle = create_oracle();
    let value = write_row(&oracle, false, Indeterminate);
    assert_eq!(read_row(&oracle, Some(Stamp::LOADED)), Ok(()));
    assert_eq!(read_row(&oracle, value), Ok(()));
    assert_eq!(read_row(&oracle, Some(Stamp::LOADED)), Err(Violation::Stale));
}

#[test]
fn refused_write_must_not_be_visible_before_or_after_the_refusal() {
    let oracle = create_oracle();
    let value = write_row(&oracle, false, Refused);
    assert_eq!(read_row(&oracle, value), Err(Violation::NeverAccepted));
    write_row(&oracle, true, Refused);
    assert_eq!(read_row(&oracle, None), Err(Violation::Lost));
    let version = oracle.begin_write(ROW, false).unwrap();
    assert_eq!(read_row(&oracle, Some(Stamp { run_id: RUN_ID, version })), Ok(()));
    assert_eq!(oracle.finish_write(ROW, version, Refused), Err(Violation::NeverAccepted));
}

#[test]
fn unanswered_write_blocks_its_row_until_it_is_observed() {
    let oracle = create_oracle();
    let value = write_row(&oracle, false, Unanswered);
    assert_eq!(oracle.begin_write(ROW, false), None);
    assert_eq!(read_row(&oracle, value), Ok(()));
    assert!(oracle.begin_write(ROW, false).is_some());
}

#[test]
fn rows_of_another_process_must_be_monotonic_and_present() {
    let oracle = Oracle::new(64, 0, RUN_ID, 1, 2);
    assert_eq!(oracle.begin_write(ROW, false), None);
    assert_eq!(read_row(&oracle, Some(Stamp { run_id: 99, version: 1000 })), Ok(()));
    assert_eq!(read_row(&oracle, Some(Stamp { run_id: RUN_ID, version: 4 })), Ok(()));
    assert_eq!(
        read_row(&oracle, Some(Stamp { run_id: RUN_ID, version: 2 })),
        Err(Violation::Stale)
    );
    assert_eq!(read_row(&oracle, None), Ok(()));
    assert_eq!(
        read_row(&oracle, Some(Stamp { run_id: RUN_ID, version: 4 })),
        Err(Violation::Resurrected)
    );
    assert_eq!(oracle.check_read(0, 0, None), Err(Violation::Lost));
}

#[test]
fn counter_may_skip_only_unresolved_increments() {
    let oracle = create_oracle();
    let increment = |outcome, value| {
        oracle.finish_increment(oracle.begin_increment(3).unwrap(), outcome, value)
    };
    assert_eq!(increment(Acknowledged, Some(10)), Ok(()));
    assert_eq!(increment(Indeterminate, None), Ok(()));
    assert_eq!(increment(Acknowledged, Some(12)), Ok(()));
    assert_eq!(increment(Refused, None), Ok(()));
    assert_eq!(increment(Acknowledged, Some(14)), Err(Violation::WrongCounter));
    assert_eq!(increment(Acknowledged, Some(14)), Err(Violation::WrongCounter));
}

#[test]
fn unloaded_row_may_be_absent_only_before_its_first_write() {
    let oracle = create_oracle();
    assert_eq!(oracle.check_read(64, oracle.get_floor(64), None), Ok(()));
    oracle.finish_write(64, oracle.begin_write(64, false).unwrap(), Acknowledged).unwrap();
    assert_eq!(oracle.check_read(64, oracle.get_floor(64), None), Err(Violation::Lost));
}
