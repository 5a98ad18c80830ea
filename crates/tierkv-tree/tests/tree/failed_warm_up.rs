//! Warm-ups in which reads of intact objects fail, or the disk stalls.

use std::time::Duration;

use tierkv_cache::{DiskFaults, MemoryDisk};
use tierkv_store::{Fault, FaultRule};
use tierkv_tree::TreeConfig;

use crate::caching::{LARGE_CAPACITY_BYTES, create_medium_config, create_rows};
use crate::harness::*;

const CAPACITY_BYTES: u64 = 1 << 20;
/// The store layer sends this many requests before it reports a missing or corrupt object.
const ATTEMPT_COUNT: u64 = 4;

#[tokio::test(start_paused = true)]
async fn failure_of_any_reads_in_a_warm_up_hides_no_row() {
    let config = TreeConfig { segment_bytes: 56 << 10, ..create_medium_config() };
    let mut harness = Harness::new(1, config);
    let mut rows = create_strings(0..96, &"v".repeat(16 << 10));
    harness.flush(rows.clone()).await;
    let segment = harness.tree.list_segments().await.unwrap().remove(0);
    rows.sort_by_key(|row| row.get_position());
    rows.truncate(segment.summary.record_count as usize);
    assert_eq!(rows.len(), 4);
    harness.reopen_on_disk(&MemoryDisk::new(1), CAPACITY_BYTES).await;
    harness.warm_up().await;
    // Two hot rows in two separate ranges: reading each row twice gives the segment's row count.
    for _ in 0..5 {
        harness.assert_records(&[rows[0].clone(), rows[3].clone()]).await;
        harness.context.disk_cache.flush().await;
    }
    while harness.save_heat().await {}

    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let create_rule = |skip_count| {
            let rule = FaultRule::new(fault).with_key(&get_table_key(segment.id));
            rule.with_skip_count(skip_count).with_count(ATTEMPT_COUNT)
        };
        for (first_index, distance) in (0..36).map(|case| (case / 6, case % 6)) {
            harness.reopen_on_disk(&MemoryDisk::new(2), CAPACITY_BYTES).await;
            harness.backend.set_faults([create_rule(first_index), create_rule(distance)]);
            harness.warm_up().await;
            harness.backend.clear_faults();
            for row in &rows {
                let is_correct = harness.get(row.get_key()).await.unwrap().as_ref() == Some(row);
                assert!(is_correct, "{fault:?} at read {first_index}, and {distance} reads later");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn warm_up_on_a_slow_disk_does_not_delay_compaction() {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.flush(create_rows("value")).await;
    harness.reopen_on_disk(&disk, LARGE_CAPACITY_BYTES).await;
    harness.context.compaction_memory.set_limit_bytes(1 << 20);
    disk.set_faults(DiskFaults {
        page_write_time: Duration::from_millis(200),
        ..Default::default()
    });
    let compact = async {
        while harness.context.get_statistics().warm_up_fetched_bytes_total < 400 << 10 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let compaction = harness.tree.plan_full_compaction().unwrap();
        tokio::time::timeout(Duration::from_secs(5), harness.run_step(&compaction)).await
    };
    let ((), step) = tokio::join!(harness.warm_up(), compact);
    assert!(step.expect("the step waits for the disk").unwrap().is_some());
}
