//! Corrupt and missing objects give the right value or an error, before and after compaction (P5).

use tierkv_format::{DamageInfo, Record, SegmentId, SegmentKind};
use tierkv_store::{Fault, FaultRule, Method};
use tierkv_tree::{ReadError, TreeConfig};

use crate::harness::*;

/// Returns a tree whose newest run overwrites or deletes every key of the older one, the objects of
/// the newest run, and its records.
async fn create_shadowing_tree(key_count: usize) -> (Harness, Vec<SegmentId>, Vec<Record>) {
    let config = TreeConfig { segment_bytes: 300, partition_key_count: 4, ..create_small_config() };
    let mut harness = Harness::new(1, TreeConfig { block_bytes: 20, ..config });
    harness.flush(create_strings(0..key_count, "old")).await;
    let records =
        [create_strings(0..key_count / 2, "new"), create_tombstones(key_count / 2..key_count)]
            .concat();
    let edit = harness.create_flush(records.clone(), vec![]).await;
    harness.publish(&edit);
    harness.reopen();
    (harness, edit.added, records)
}

/// Checks reads and scrubbing, then compaction around the damage, then the operator's drop.
/// Returns the number of keys that were lost.
async fn check_damaged_tree(mut harness: Harness, id: SegmentId, records: &[Record]) -> usize {
    let failing_count = harness.list_failing_records(records).await.len();
    let found_ids: Vec<_> = harness.scrub_all().await.iter().map(|object| object.id).collect();
    assert_eq!((&found_ids, &harness.tree.list_damaged_objects()), (&vec![id], &vec![id]));

    harness.reopen();
    harness.compact_past_damage().await;
    harness.reopen();
    let lost_records = harness.list_failing_records(records).await;
    assert!(lost_records.len() <= failing_count);
    assert_eq!(harness.tree.list_objects().await.unwrap().contains(&id), !lost_records.is_empty());
    assert_eq!(harness.tree.needs_erasure(harness.retention), !lost_records.is_empty());
    assert_eq!(harness.scan_all(100).await.is_err(), !lost_records.is_empty());

    harness.drop_all_damage().await;
    let remove_lost = |record: &Record| match lost_records.contains(record) {
        true => Record::new_tombstone(record.get_key()),
        false => record.clone(),
    };
    let remaining: Vec<_> = records.iter().map(remove_lost).collect();
    harness.assert_records(&remaining).await;
    harness.compact_fully().await;
    harness.delete_orphans().await;
    harness.assert_records(&remaining).await;
    assert!(!harness.tree.needs_erasure(harness.retention) && !harness.is_text_stored("old"));
    lost_records.len()
}

#[tokio::test(start_paused = true)]
async fn flipped_bit_at_any_offset_loses_at_most_one_block() {
    let (harness, ids, records) = create_shadowing_tree(24).await;
    assert_eq!(ids.len(), 4, "expected two segments and two copies of their run index");
    let mut loss_count = 0;
    for id in ids {
        for offset in 0..harness.backend.read_object(&get_table_key(id)).unwrap().bytes.len() {
            let (harness, ..) = create_shadowing_tree(24).await;
            harness.backend.corrupt_object(&get_table_key(id), offset);
            let lost_count = check_damaged_tree(harness, id, &records).await;
            assert!(lost_count <= 4, "{lost_count} keys lost at offset {offset} of {id}");
            loss_count += usize::from(lost_count > 0);
        }
    }
    assert!(loss_count > 500);
}

#[tokio::test(start_paused = true)]
async fn missing_or_truncated_object_never_exposes_an_older_value() {
    let (_, ids, records) = create_shadowing_tree(100).await;
    for id in ids {
        for length in [None, Some(0), Some(30)] {
            let (harness, ..) = create_shadowing_tree(100).await;
            let key = get_table_key(id);
            let bytes = harness.backend.read_object(&key).unwrap().bytes;
            harness.backend.remove_object(&key);
            length.inspect(|length| harness.backend.write_object(&key, bytes.slice(..length)));
            let lost_count = check_damaged_tree(harness, id, &records).await;
            assert_eq!(lost_count == 0, bytes.starts_with(b"TKVR"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_both_index_copies_stops_merges_and_garbage_collection_until_one_returns() {
    let (mut harness, _, records) = create_shadowing_tree(100).await;
    let part = harness.tree.get_manifest().runs[0].parts[0].clone();
    let backup = harness.backend.read_object(&get_table_key(part.index_copies[1].id)).unwrap();
    for copy in &part.index_copies {
        harness.backend.remove_object(&get_table_key(copy.id));
    }
    let object = get_table_key(part.index_copies[0].id);
    assert_eq!(harness.tree.list_objects().await, Err(ReadError::Missing { object }));
    let failing_records = harness.list_failing_records(&records).await;
    assert_eq!(failing_records.len() as u64, part.summary.record_count);
    for _ in 0..3 {
        assert!(harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await.is_err());
        assert_eq!(harness.tree.list_blocked_runs().len(), 1);
        harness.confirm_damage().await;
    }
    harness.backend.write_object(&get_table_key(part.index_copies[1].id), backup.bytes);
    harness.compact_fully().await;
    harness.delete_orphans().await;
    harness.assert_records(&records).await;
}

/// Every segment fails for hours, so the ranges would overlap and could not be withdrawn.
#[tokio::test(start_paused = true)]
async fn wrong_replies_for_all_segments_never_become_recorded_damage() {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let mut harness = Harness::new(1, TreeConfig::default());
        harness.flush(create_strings(0..100, "old")).await;
        harness.flush(create_strings(0..100, "new")).await;
        harness.backend.set_faults([FaultRule::new(fault).with_method(Method::Get)]);
        for _ in 0..3 {
            assert!(harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await.is_err());
            harness.scrub_all().await;
            harness.confirm_damage().await;
        }
        harness.backend.clear_faults();
        harness.compact_fully().await;
        harness.assert_records(&create_strings(0..100, "new")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_ranges_of_two_runs_are_not_merged_and_are_both_withdrawn() {
    let (mut harness, mut backups) = (Harness::new(1, TreeConfig::default()), Vec::new());
    for records in [create_strings(0..100, "old"), create_tombstones(0..50)] {
        let edit = harness.create_flush(records, Vec::new()).await;
        harness.publish(&edit);
        let key = get_table_key(edit.added[0]);
        backups.push((key.clone(), harness.backend.read_object(&key).unwrap().bytes));
        harness.backend.remove_object(&key);
        harness.isolate_damage(edit.added[0]).await;
    }
    for index in 100..140 {
        harness.flush(create_strings([index], "old")).await;
        harness.run_planned_compactions().await;
    }
    backups.into_iter().for_each(|(key, bytes)| harness.backend.write_object(&key, bytes));
    harness.reopen();
    for _ in 0..2 {
        harness.tree.wait_for_recheck().await;
        harness.tree.recheck_object().await;
        harness.run_planned_compactions().await;
    }
    harness
        .assert_records(&[create_tombstones(0..50), create_strings(50..140, "old")].concat())
        .await;
}

#[tokio::test(start_paused = true)]
async fn damaged_index_copies_are_republished_from_memory() {
    let (mut harness, _, records) = create_shadowing_tree(100).await;
    harness.assert_records(&records).await;
    for copy in &harness.tree.get_manifest().runs[0].parts[0].index_copies {
        harness.backend.corrupt_object(&get_table_key(copy.id), 20);
    }
    assert_eq!(harness.scrub_all().await.len(), 2);
    let repair = harness.tree.plan_compaction(&[]).unwrap();
    harness.run_compaction(&repair).await;
    harness.reopen();
    assert!(harness.scrub_all().await.is_empty());
    harness.assert_records(&records).await;
}

#[tokio::test(start_paused = true)]
async fn damage_stays_in_place_so_that_restoring_the_object_ends_it() {
    let mut harness = Harness::new(1, TreeConfig::default());
    let records = create_strings(0..100, "value");
    harness.flush(records.clone()).await;
    let key = harness.backend.list_keys("/table/").remove(0);
    let bytes = harness.backend.read_object(&key).unwrap().bytes;
    harness.backend.remove_object(&key);
    assert_eq!(harness.list_failing_records(&records).await.len(), 100);
    harness.run_planned_compactions().await;
    harness.backend.write_object(&key, bytes);
    harness.assert_records(&records).await;
    assert!(harness.scrub_all().await.is_empty() && harness.tree.list_damaged_objects().is_empty());
}

#[tokio::test(start_paused = true)]
async fn filter_confines_the_damage_of_a_small_run_to_its_own_keys() {
    let mut harness = Harness::new(1, TreeConfig::default());
    harness.flush(create_strings(0..5000, "old")).await;
    let edit = harness.create_flush(create_strings(0..20, "new"), vec![]).await;
    harness.publish(&edit);
    harness.backend.corrupt_object(&get_table_key(edit.added[0]), 30);
    harness.compact_past_damage().await;
    harness.reopen();
    let records = [create_strings(0..5000, "old"), create_tombstones(5000..6000)].concat();
    assert_eq!(harness.list_failing_records(&records).await, records[..20]);
}

#[tokio::test(start_paused = true)]
async fn newer_writes_and_deletes_in_a_damaged_range_survive_compaction() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..300, "old")).await;
    let damage = DamageInfo::new(0..=u64::MAX, SegmentId { epoch: 1, random: 1 }, SegmentKind::Log);
    let edit = harness.create_flush(create_strings(0..50, "new"), vec![damage]).await;
    harness.publish(&edit);
    harness.flush(create_tombstones(50..100)).await;
    for _ in 0..3 {
        harness
            .assert_records(&[create_strings(0..50, "new"), create_tombstones(50..100)].concat())
            .await;
        assert_eq!(harness.list_failing_records(&create_tombstones(100..400)).await.len(), 300);
        let object = damage.object.get_object_key(NAMESPACE, SegmentKind::Log);
        assert_eq!(harness.get(hash_key("key100")).await, Err(ReadError::Corrupt { object }));
        assert_eq!(harness.tree.get_damage().len(), 1);
        assert!(harness.tree.list_objects().await.unwrap().contains(&damage.object));
        harness.compact_fully().await;
    }
}

#[tokio::test(start_paused = true)]
async fn restoring_a_segment_does_not_reveal_keys_that_an_operator_dropped() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..100, "old")).await;
    let lost_log = DamageInfo::new(0..=u64::MAX, SegmentId::default(), SegmentKind::Log);
    let edit = harness.create_flush(Vec::new(), vec![lost_log]).await;
    harness.publish(&edit);
    harness.publish(&harness.tree.drop_damage(|_| true));
    let edit = harness.create_flush(create_strings(100..110, "new"), Vec::new()).await;
    harness.publish(&edit);
    let key = get_table_key(edit.added[0]);
    let backup = harness.backend.read_object(&key).unwrap().bytes;
    harness.backend.remove_object(&key);
    harness.reopen();
    harness.isolate_damage(edit.added[0]).await;
    harness.compact_fully().await;

    harness.backend.write_object(&key, backup);
    let objects = harness.tree.list_restorable_objects().await.unwrap();
    harness.tree =
        harness.tree.restore_damage(harness.allocator.clone(), &objects, None).await.unwrap();
    harness.list_failing_records(&create_tombstones(0..100)).await;
}
