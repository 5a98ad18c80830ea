//! The store requests that lookups make.

use tierkv_store::{Fault, FaultRule, Method};
use tierkv_tree::{ReadError, TreeConfig};
use tokio::time::Instant;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn cold_row_takes_one_get_and_absent_keys_rarely_take_any() {
    let mut harness = Harness::new(1, TreeConfig::default());
    // The most runs, and the largest ones, that the policy leaves above the oldest.
    let mut next_index = 0;
    for count in [40_000, 6000, 6000, 2000, 2000, 1000, 500, 500, 200, 200, 100, 50, 50, 20, 10, 10]
    {
        harness.flush(create_strings(next_index..next_index + count, "value")).await;
        next_index += count;
    }
    harness.assert_records(&create_strings(0..5000, "value")).await;
    let get_count = harness.get_request_count(Method::Get);
    assert!((5000..5025).contains(&get_count), "{get_count} GETs");

    let absent_records = create_tombstones(next_index..next_index + 100_000);
    harness.assert_records(&absent_records).await;
    let get_count = harness.get_request_count(Method::Get) - get_count;
    assert!((1..1000).contains(&get_count), "{get_count} GETs");
    let records = absent_records.iter();
    assert!(records.filter(|record| harness.tree.is_absent(record.get_key())).count() > 99_000);
}

#[tokio::test(start_paused = true)]
async fn cold_lookup_loads_the_metadata_of_all_runs_concurrently() {
    let mut harness = Harness::new(1, create_small_config());
    for run_index in 0..10 {
        harness.flush(create_strings(run_index * 200..(run_index + 1) * 200, "value")).await;
    }
    harness.reopen();
    let delay = std::time::Duration::from_millis(20);
    harness.backend.set_faults([FaultRule::new(Fault::Latency(delay))]);
    assert!(!harness.tree.is_absent(hash_key("absent")));
    let start = Instant::now();
    harness.assert_records(&create_strings([0], "value")).await;
    // One run after another would take 21 rounds.
    assert!(start.elapsed() < 5 * delay, "the lookup took {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn outage_is_neither_absence_nor_damage() {
    let mut harness = Harness::new(1, create_small_config());
    let records = create_strings(0..200, "value");
    harness.flush(records.clone()).await;
    for fault in [Fault::Unavailable, Fault::Timeout, Fault::FlipDownload, Fault::TruncateDownload]
    {
        harness.reopen();
        harness.backend.set_faults([FaultRule::new(fault).with_method(Method::Get)]);
        let compaction = harness.tree.plan_full_compaction().unwrap();
        assert!(matches!(harness.get(hash_key("key1")).await, Err(ReadError::Unavailable(_))));
        assert!(matches!(harness.scan_all(100).await, Err(ReadError::Unavailable(_))));
        assert!(matches!(harness.run_step(&compaction).await, Err(ReadError::Unavailable(_))));
        assert!(matches!(harness.tree.list_objects().await, Err(ReadError::Unavailable(_))));
        assert_eq!(harness.tree.list_damaged_objects(), []);
    }
    harness.backend.clear_faults();
    harness.reopen();
    harness.assert_records(&records).await;
}
