use super::*;
use crate::membership::Member;

/// Returns a tracker with three witnesses, and the coverage that the first two gave in round 1.
fn create_tracker() -> (CoverageTracker, Coverage) {
    let create_member = |index| Member { process_id: index as u64, ..Member::for_test(index, "z") };
    let members: Vec<_> = (0..3).map(create_member).map(Arc::new).collect();
    let mut tracker = CoverageTracker::new();
    tracker.set_plan(Some(Arc::new(WitnessPlan::new(&members, &members))), 1);
    let [first, second] = [0, 1].map(|index| answer_round(&mut tracker, index, 1, 7).unwrap());
    (tracker, first.extend(second))
}

fn answer_round(
    tracker: &mut CoverageTracker,
    witness_index: usize,
    round: u64,
    revocation_count: u64,
) -> Option<Coverage> {
    let answer = Answer { round, revocation_count };
    tracker.record_answer(witness_index, answer)
}

#[test]
fn ticket_needs_a_later_answer_from_a_quorum_that_confirmed_the_namespace() {
    let (mut tracker, coverage) = create_tracker();
    let results = [0, 2, 1].map(|witness_index| {
        answer_round(&mut tracker, witness_index, 2, 7);
        tracker.poll_ticket(RoundTicket(2), coverage, None)
    });
    assert_eq!(results, [Poll::Pending, Poll::Ready(false), Poll::Ready(true)]);
    assert_eq!(tracker.poll_ticket(RoundTicket(3), coverage, None), Poll::Pending);
    assert!(tracker.needs_round());
    let with_unconfirmed_namespace = coverage.intersect(Coverage::NONE);
    let result = tracker.poll_ticket(RoundTicket(2), with_unconfirmed_namespace, None);
    assert_eq!(result, Poll::Ready(false));
}

#[test]
fn revocation_ends_the_coverage_and_a_delayed_answer_does_not_restore_it() {
    let (mut tracker, coverage) = create_tracker();
    answer_round(&mut tracker, 0, 3, 8);
    answer_round(&mut tracker, 1, 3, 7);
    assert_eq!(answer_round(&mut tracker, 0, 2, 7), None);
    assert_eq!(tracker.poll_ticket(RoundTicket(3), coverage, None), Poll::Ready(false));
}

#[test]
fn witness_change_ends_the_coverage() {
    let (mut tracker, coverage) = create_tracker();
    let plan = tracker.get_plan().cloned();
    tracker.observe_plan_version(1);
    tracker.set_plan(plan.clone(), 3);
    assert!(!tracker.start_round(3, &plan.unwrap(), 0));
    assert_eq!(answer_round(&mut tracker, 0, 2, 7), None);
    for witness_index in 0..3 {
        answer_round(&mut tracker, witness_index, 4, 7);
    }
    assert_eq!(tracker.poll_ticket(RoundTicket(4), coverage, None), Poll::Ready(false));
}

#[test]
fn overdue_round_ends_all_waits_until_a_quorum_answers() {
    let (mut tracker, coverage) = create_tracker();
    tracker.require_round(RoundTicket(2));
    tracker.record_overdue_round(2);
    assert_eq!(tracker.poll_ticket(RoundTicket(4), coverage, None), Poll::Ready(false));
    for witness_index in 0..2 {
        answer_round(&mut tracker, witness_index, 3, 7);
    }
    assert_eq!(tracker.poll_ticket(RoundTicket(4), coverage, None), Poll::Pending);
}
