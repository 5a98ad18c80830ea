use std::time::Duration;

use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::sequencer::{Action, Demand, LogPlan, Offer, Sequencer};
use crate::EngineConfig;
use crate::write::NextBatch;

const INTERVAL: Duration = Duration::from_millis(100);
const FULL_BYTES: usize = 4 << 20;

/// Returns a sequencer of namespaces 0 to 2, each with next batch 1.
fn create_sequencer() -> (Sequencer, Instant) {
    let now = Instant::now();
    let mut sequencer = Sequencer::new(&EngineConfig::default(), now);
    (0..3).for_each(|namespace| sequencer.add_member(namespace, 1, now));
    (sequencer, now)
}

fn create_demand(batches: &[(NamespaceId, u64)], byte_count: usize) -> Demand {
    let create_offer = |&(namespace, number)| {
        let is_full = byte_count >= FULL_BYTES;
        let batch =
            NextBatch { number, byte_count, is_full, is_clearing: false, has_records: true };
        Offer { namespace, batch, compaction_debt: 0.0 }
    };
    Demand { offers: batches.iter().map(create_offer).collect(), ..Demand::default() }
}

fn create_plan(batches: &[(NamespaceId, u64)]) -> LogPlan {
    LogPlan { batches: batches.to_vec(), added_delay: Duration::ZERO }
}

#[test]
fn small_batches_share_one_embedded_log_for_each_interval() {
    let (mut sequencer, now) = create_sequencer();
    let (first, second) = ([(0, 1), (2, 1)], [(0, 2), (1, 1)]);
    let action = sequencer.plan_action(&create_demand(&first, 100), now);
    assert_eq!(action, Action::SwapWithCopy(create_plan(&first)));
    let demand = create_demand(&second, 100);
    assert_eq!(sequencer.plan_action(&demand, now), Action::Wait(None));
    sequencer.record_swap(false, now);
    assert_eq!(sequencer.plan_action(&demand, now), Action::Wait(Some(now + INTERVAL)));
    let action = sequencer.plan_action(&demand, now + INTERVAL);
    assert_eq!(action, Action::SwapWithCopy(create_plan(&second)));
    sequencer.record_swap(false, now + INTERVAL);

    let (idle, mirror_time) = (Demand::default(), now + INTERVAL * 11);
    assert_eq!(sequencer.plan_action(&idle, now + INTERVAL), Action::Wait(Some(mirror_time)));
    assert_eq!(sequencer.plan_action(&idle, mirror_time), Action::Swap { log_count: 0 });
    sequencer.record_swap(false, mirror_time);
    assert_eq!(sequencer.plan_action(&idle, mirror_time), Action::Wait(None));
}

#[test]
fn full_logs_take_the_namespaces_in_turn_and_upload_during_a_swap() {
    let (mut sequencer, now) = create_sequencer();
    let demand = create_demand(&[(0, 1), (1, 1), (2, 1)], FULL_BYTES / 2);
    assert_eq!(sequencer.plan_action(&demand, now), Action::Upload(create_plan(&[(0, 1), (1, 1)])));
    sequencer.record_upload();
    assert_eq!(sequencer.plan_action(&Demand::default(), now), Action::Swap { log_count: 1 });
    let demand = create_demand(&[(0, 2), (1, 2), (2, 1)], FULL_BYTES / 2);
    assert_eq!(sequencer.plan_action(&demand, now), Action::Upload(create_plan(&[(0, 2), (2, 1)])));

    let demand = create_demand(&[(1, 2)], FULL_BYTES);
    let action = sequencer.plan_action(&demand, now + INTERVAL * 5);
    assert_eq!(action, Action::Wait(None), "a stalled swap stops further uploads");
}

#[test]
fn large_log_is_not_embedded() {
    let (mut sequencer, now) = create_sequencer();
    let action = sequencer.plan_action(&create_demand(&[(0, 1)], FULL_BYTES / 2), now);
    assert_eq!(action, Action::Upload(create_plan(&[(0, 1)])));
}

#[test]
fn clearing_log_is_the_first_of_its_swap() {
    let (mut sequencer, now) = create_sequencer();
    for number in 1..=3 {
        let mut demand = create_demand(&[(0, number)], FULL_BYTES);
        demand.offers[0].batch.is_clearing = number == 2;
        assert!(matches!(sequencer.plan_action(&demand, now), Action::Upload(_)));
        sequencer.record_upload();
    }
    for log_count in [1, 2] {
        assert_eq!(sequencer.plan_action(&Demand::default(), now), Action::Swap { log_count });
        sequencer.record_swap(false, now);
    }
}

#[test]
fn compaction_debt_delays_only_its_own_namespace() {
    let (mut sequencer, now) = create_sequencer();
    let mut demand = create_demand(&[(0, 1)], 1_000_000);
    demand.offers[0].compaction_debt = 1.0;
    assert!(matches!(sequencer.plan_action(&demand, now), Action::SwapWithCopy(_)));
    sequencer.record_swap(false, now);
    let action = sequencer.plan_action(&create_demand(&[(0, 2), (1, 1)], 100), now + INTERVAL);
    assert_eq!(action, Action::SwapWithCopy(create_plan(&[(1, 1)])));
}

#[test]
fn pause_delays_swaps() {
    let (mut sequencer, now) = create_sequencer();
    let demand = Demand { pause_end: Some(now + INTERVAL), ..create_demand(&[(0, 1)], 100) };
    assert_eq!(sequencer.plan_action(&demand, now), Action::Wait(demand.pause_end));
}

#[test]
#[should_panic(expected = "namespace 0 offers a wrong batch")]
fn gap_in_the_batch_numbers_is_refused() {
    let (mut sequencer, now) = create_sequencer();
    sequencer.plan_action(&create_demand(&[(0, 2)], 100), now);
}

#[test]
fn commits_follow_the_multiples_of_the_interval_on_the_wall_clock() {
    let (mut sequencer, start_time) = create_sequencer();
    let get_time = |ms| start_time + Duration::from_millis(ms);
    // Each row has the time of a commit, the wall clock then, and the earliest time of the next one.
    let commits = [
        (0, 1030, 70),
        (70, 1100, 170),
        // A slow store delays this commit.
        (240, 1270, 270),
        // The wall clock falls behind by 1 ms, which must not cause a second commit.
        (270, 1299, 370),
        // It steps back by 40 ms.
        (370, 1359, 411),
    ];
    for (number, (time_ms, unix_ms, next_time_ms)) in (1..).zip(commits) {
        let create_aligned_demand =
            |number| Demand { unix_ms: Some(unix_ms), ..create_demand(&[(0, number)], 100) };
        let action = sequencer.plan_action(&create_aligned_demand(number), get_time(time_ms));
        assert_eq!(action, Action::SwapWithCopy(create_plan(&[(0, number)])));
        sequencer.record_swap(false, get_time(time_ms));
        let action = sequencer.plan_action(&create_aligned_demand(number + 1), get_time(time_ms));
        assert_eq!(action, Action::Wait(Some(get_time(next_time_ms))));
    }
}
