//! Restoring logs that are recorded as release 0.1.0 recorded them: whole ranges, oldest first.

use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey};
use tierkv_format::{
    DamageInfo, Expiry, Record, RecordKind, SegmentBuilder, SegmentId, SegmentKind, SegmentOptions,
};
use tierkv_tree::LedgerContext;

use crate::harness::{
    Harness, NAMESPACE, create_small_config, create_strings, create_tombstones, hash_key,
};

/// Stores an intact log, and returns the range that a failed read of it records.
fn store_log(harness: &mut Harness, mut records: Vec<Record>) -> DamageInfo {
    records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    harness.last_batch += 1;
    let id = SegmentId::for_log(1, harness.last_batch, 0);
    let mut builder = SegmentBuilder::new(id, SegmentOptions::LOG);
    records.iter().for_each(|record| builder.add(record.view()));
    let (bytes, info) = builder.finish();
    harness.backend.write_object(&id.get_object_key(NAMESPACE, SegmentKind::Log), bytes);
    DamageInfo::new(info.get_positions(), id, SegmentKind::Log)
}

/// Does what `tierkv repair` does, and returns the number of restored objects.
async fn restore_objects(harness: &mut Harness) -> usize {
    let objects = harness.tree.list_restorable_objects().await.unwrap();
    harness.tree =
        harness.tree.restore_damage(harness.allocator.clone(), &objects, None).await.unwrap();
    harness.reopen();
    objects.len()
}

#[tokio::test(start_paused = true)]
async fn log_is_restored_before_during_and_after_a_merge() {
    for step_count in [0, 1, 1000] {
        let mut harness = Harness::new(1, create_small_config());
        harness.flush(create_strings(0..300, "old")).await;
        let logged = [
            create_strings(0..10, "logged"),
            create_tombstones(10..30),
            create_strings(300..310, "new"),
        ];
        let damage = store_log(&mut harness, logged.concat());
        let edit = harness.create_flush(create_strings(20..40, "later"), vec![damage]).await;
        harness.publish(&edit);
        let compaction = harness.tree.plan_full_compaction().unwrap();
        for _ in 0..step_count {
            let Some(edit) = harness.run_step(&compaction).await.unwrap() else { break };
            harness.publish(&edit);
        }
        let expected = [
            create_strings(0..10, "logged"),
            create_tombstones(10..20),
            create_strings(20..40, "later"),
            create_strings(40..300, "old"),
            create_strings(300..310, "new"),
            create_tombstones(310..400),
        ]
        .concat();
        assert!(harness.list_failing_records(&expected).await.len() > 300);
        assert_eq!(restore_objects(&mut harness).await, 1);
        harness.assert_records(&expected).await;
        harness.run_planned_compactions().await;
        harness.assert_records(&expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restoration_during_a_merge_records_the_expiry_times_that_its_run_cannot_hold() {
    let (mut harness, ledger_key) =
        (Harness::new(1, create_small_config()), LedgerKey::from_secret(b"secret"));
    let names = Vec::from_iter((0..300).map(|index| format!("{{tag}}{index}")));
    let entry = LedgerEntry { batch: 1, receipt_ms: Some(1), ..LedgerEntry::default() };
    let create_entry = |name: &String| {
        entry.to_record(ledger_key.compute_entry_key(hash_key(name), Deletion::Erase).view())
    };
    harness.flush(names.iter().map(create_entry).collect()).await;
    let expiry = Expiry { key_ms: Some(1 << 50), ..Expiry::NEVER };
    let create_row =
        |name: &String| Record::new(hash_key(name), RecordKind::String, expiry, b"later");
    let damage = store_log(&mut harness, names.iter().map(create_row).collect());
    let edit = harness.create_flush(Vec::new(), vec![damage]).await;
    harness.publish(&edit);
    let edit = harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await;
    harness.publish(&edit.unwrap().unwrap());
    let objects = harness.tree.list_restorable_objects().await.unwrap();
    let ledger = Some(LedgerContext { ledger_key, now_ms: 1 });
    let tree = harness.tree.restore_damage(harness.allocator.clone(), &objects, ledger).await;
    let unrecorded_expiry = tree.unwrap().get_manifest().unrecorded_expiry;
    assert_eq!(unrecorded_expiry.map(|expiry| expiry.end_ms), Some((1 << 50) + 1));
}

#[tokio::test(start_paused = true)]
async fn overlapping_logs_are_restored_except_where_the_order_of_versions_is_lost() {
    let mut harness = Harness::new(2, create_small_config());
    harness.flush(create_strings(0..300, "old")).await;
    let first = store_log(&mut harness, create_strings(0..20, "first"));
    let last = store_log(&mut harness, create_strings(10..30, "last"));
    // A readable log in between deleted these keys. The flush cannot say that it followed `first`.
    let mut deleted = create_tombstones(0..5);
    deleted.retain(|record| last.contains_position(record.get_position()));
    let marked = deleted.iter().map(|record| record.view().mark_as_damaged().unwrap());
    let edit = harness.create_flush(marked.collect(), vec![first, last]).await;
    harness.publish(&edit);

    let expected = [
        create_strings(0..10, "first"),
        create_strings(10..30, "last"),
        create_strings(30..300, "old"),
    ]
    .concat();
    for restored_count in [2, 0] {
        assert_eq!(restore_objects(&mut harness).await, restored_count);
        let failing = harness.list_failing_records(&expected).await;
        assert!(
            !failing.is_empty()
                && failing.iter().map(Record::get_key).eq(deleted.iter().map(Record::get_key))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_a_lost_manifest_made_uncertain_are_not_restored() {
    let mut harness = Harness::new(3, create_small_config());
    let records = create_strings(0..2, "unpublished");
    let log = store_log(&mut harness, records.clone()).object;
    let positions = records.iter().map(Record::get_position);
    let damage =
        positions.map(|position| DamageInfo::new(position..=position, log, SegmentKind::Log));
    let edit = harness.create_flush(Vec::new(), damage.collect()).await;
    harness.publish(&edit);
    assert_eq!(restore_objects(&mut harness).await, 0);
    assert_eq!(harness.list_failing_records(&records).await, records);
}
