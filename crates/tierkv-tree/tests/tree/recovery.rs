//! How much an owner recovers of damaged segments, and what it does meanwhile.

use tierkv_cache::MemoryDisk;
use tierkv_format::{Record, SegmentId};
use tierkv_store::{Fault, FaultRule};
use tierkv_tree::TreeConfig;

use crate::caching::{LARGE_CAPACITY_BYTES, create_medium_config};
use crate::harness::*;

async fn flush_segment(harness: &mut Harness, records: Vec<Record>) -> SegmentId {
    let edit = harness.create_flush(records, Vec::new()).await;
    harness.publish(&edit);
    edit.added[0]
}

fn hide_segments(harness: &Harness, ids: &[SegmentId]) {
    let create_rule =
        |id: &SegmentId| FaultRule::new(Fault::NotFound).with_key(&get_table_key(*id));
    harness.backend.set_faults(ids.iter().map(create_rule));
}

/// Runs `check_count` checks half an hour apart, each followed by the planned compactions.
async fn run_maintenance(harness: &mut Harness, check_count: usize) {
    for _ in 0..check_count {
        tokio::time::sleep(std::time::Duration::from_secs(1800)).await;
        harness.tree.recheck_object().await;
        while let Some(compaction) = harness.tree.plan_compaction(&[]) {
            match harness.run_step(&compaction).await {
                Ok(Some(edit)) => harness.publish(&edit),
                Ok(None) => {}
                Err(_) => break,
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn segment_is_republished_once_the_ssd_has_every_lost_row() {
    let (mut harness, records) =
        (Harness::new(1, create_medium_config()), create_strings(0..1000, "value"));
    let id = flush_segment(&mut harness, records.clone()).await;
    let flip_bit = |harness: &Harness| harness.backend.corrupt_object(&get_table_key(id), 30);
    flip_bit(&harness);
    let lost_records = harness.list_failing_records(&records).await;
    harness.reopen_on_disk(&MemoryDisk::new(1), LARGE_CAPACITY_BYTES).await;
    for (cached_records, damaged_count) in [(&lost_records[1..], 1), (&lost_records[..1], 0)] {
        flip_bit(&harness);
        harness.assert_records(cached_records).await;
        harness.context.disk_cache.flush().await;
        flip_bit(&harness);
        harness.scrub_all().await;
        harness.run_planned_compactions().await;
        assert_eq!(harness.scrub_all().await.len(), damaged_count);
    }
    harness.reopen();
    harness.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn overlapping_lost_segments_are_recorded_in_their_own_runs_and_withdrawn() {
    let mut harness = Harness::new(1, TreeConfig::default());
    let old_id = flush_segment(&mut harness, create_strings(0..100, "old")).await;
    let new_id = flush_segment(&mut harness, create_tombstones(0..90)).await;
    hide_segments(&harness, &[old_id, new_id]);
    for _ in 0..4 {
        let _ = harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await;
        harness.scrub_all().await;
        run_maintenance(&mut harness, 30).await;
    }
    assert_eq!(harness.tree.get_damage().len(), 2);
    harness.backend.clear_faults();
    run_maintenance(&mut harness, 2).await;
    harness
        .assert_records(&[create_tombstones(0..90), create_strings(90..100, "old")].concat())
        .await;
}

/// Records the loss of a segment of new keys, damages the merged segment of the old keys with
/// `damage_object`, and makes the first readable again. Returns the old and the new records.
async fn damage_output_of_recording(
    damage_object: fn(&Harness, &str),
) -> (Harness, [Vec<Record>; 2]) {
    let mut harness = Harness::new(1, create_medium_config());
    let new_records = [create_tombstones(500..750), create_strings(750..1500, "new")].concat();
    harness.flush(create_strings(0..1000, "old")).await;
    let id = flush_segment(&mut harness, new_records.clone()).await;
    hide_segments(&harness, &[id]);
    harness.reopen();
    harness.compact_past_damage().await;
    damage_object(&harness, &get_table_key(harness.tree.list_segments().await.unwrap()[0].id));
    harness.backend.clear_faults();
    harness.reopen();
    run_maintenance(&mut harness, 4).await;
    (harness, [create_strings(0..500, "old"), new_records])
}

#[tokio::test(start_paused = true)]
async fn damaged_block_keeps_only_its_own_range_from_being_withdrawn() {
    let flip_bit = |harness: &Harness, key: &str| harness.backend.corrupt_object(key, 10_000);
    let (mut harness, records) = damage_output_of_recording(flip_bit).await;
    let failing_count = harness.list_failing_records(&records.concat()).await.len();
    assert!((1..200).contains(&failing_count), "{failing_count} keys fail");

    flip_bit(&harness, &get_table_key(harness.tree.list_damaged_objects()[0]));
    run_maintenance(&mut harness, 4).await;
    harness.assert_records(&records.concat()).await;
}

/// Known issue: journal/bugs/real-damage-blocks-withdrawal.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "keys of an intact segment fail")]
async fn known_bug_lost_segment_does_not_keep_other_keys_from_being_withdrawn() {
    let remove_object = |harness: &Harness, key: &str| assert!(harness.backend.remove_object(key));
    let (harness, [_, new_records]) = damage_output_of_recording(remove_object).await;
    assert!(
        harness.list_failing_records(&new_records).await.is_empty(),
        "keys of an intact segment fail"
    );
}

/// Known issue: journal/bugs/lost-segment-hides-older-keys.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "keys of an intact segment fail")]
async fn known_bug_lost_segment_does_not_hide_older_keys_from_a_cold_node() {
    let (mut harness, records) =
        (Harness::new(1, TreeConfig::default()), create_strings(0..100, "old"));
    harness.flush(records.clone()).await;
    let id = flush_segment(&mut harness, create_strings(100..150, "new")).await;
    harness.backend.remove_object(&get_table_key(id));
    harness.reopen();
    assert!(
        harness.list_failing_records(&records).await.is_empty(),
        "keys of an intact segment fail"
    );
}

/// Known issue: journal/bugs/many-damaged-runs-stop-writes.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "writes stop")]
async fn known_bug_writes_continue_with_a_lost_segment_in_every_run() {
    let mut harness = Harness::new(1, TreeConfig::default());
    for _ in 0..64 {
        let id = flush_segment(&mut harness, create_strings(0..10, "value")).await;
        harness.backend.remove_object(&get_table_key(id));
        run_maintenance(&mut harness, 1).await;
        assert!(harness.tree.get_debt() < 1.0, "writes stop");
    }
}
