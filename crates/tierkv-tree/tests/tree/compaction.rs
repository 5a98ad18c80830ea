//! What compaction keeps, removes and leaves in the store.

use tierkv_format::request::RequestRecord;
use tierkv_format::{Expiry, Key, Record, RecordKind, Retention};
use tierkv_store::Method;
use tierkv_tree::{EditConflict, TreeConfig, TreeEdit};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn edits_account_for_every_object_and_the_run_count_stays_bounded() {
    let mut harness = Harness::new(1, create_small_config());
    for round in 0..300 {
        let edit =
            harness.create_flush(create_strings(round * 7..round * 7 + 10, "value"), vec![]).await;
        let mut expected = harness.tree.list_objects().await.unwrap();
        let mut publish = |harness: &mut Harness, edit: &TreeEdit| {
            harness.publish(edit);
            assert!(edit.added.iter().all(|id| expected.insert(*id)));
            assert!(edit.removed.iter().all(|id| expected.remove(id)));
            assert_eq!(harness.list_stored_objects(), expected);
        };
        publish(&mut harness, &edit);
        while let Some(compaction) = harness.tree.plan_compaction(&[]) {
            while let Some(edit) = harness.run_step(&compaction).await.unwrap() {
                publish(&mut harness, &edit);
            }
        }
        assert_eq!(harness.list_stored_objects(), harness.tree.list_objects().await.unwrap());
        assert!(harness.tree.get_shape().run_count <= 16 && harness.tree.get_debt() == 0.0);
    }
    assert_eq!(harness.context.compaction_memory.get_used_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn debt_rises_with_the_run_count_and_a_small_flush_takes_one_put() {
    let mut harness = Harness::new(1, TreeConfig::default());
    let mut debt = 0.0;
    for index in 0..60 {
        harness.flush(create_strings([index], "value")).await;
        assert!((debt..debt + 0.1).contains(&harness.tree.get_debt()));
        debt = harness.tree.get_debt();
    }
    assert_eq!((debt, harness.get_request_count(Method::Put)), (1.0, 60));
    harness.run_planned_compactions().await;
    assert_eq!((harness.tree.get_debt(), harness.tree.estimate_key_count()), (0.0, 60));
}

#[tokio::test(start_paused = true)]
async fn merge_resumes_after_each_restart_without_double_space() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..1000, "old")).await;
    harness.flush(create_strings(0..1000, "new")).await;
    let initial_count = harness.list_stored_objects().len();
    let mut step_count = 0;
    while let Some(compaction) = harness.tree.plan_compaction(&[]) {
        assert_eq!(harness.tree.plan_compaction(&[&compaction]), None);
        let edit = harness.run_step(&compaction).await.unwrap().unwrap();
        assert!(harness.list_stored_objects().len() <= initial_count + 8);
        harness.publish(&edit);
        assert_eq!(harness.tree.apply(&edit).err(), Some(EditConflict));
        harness.reopen();
        step_count += 1;
    }
    assert!((10..40).contains(&step_count), "{step_count} steps");
    assert_eq!(harness.tree.get_shape().record_count, 1000);
    harness.assert_records(&create_strings(0..1000, "new")).await;
}

#[tokio::test(start_paused = true)]
async fn full_compaction_erases_each_kind_of_obsolete_data() {
    let request = |id_time_ms| {
        let outcome = Some((&[0; 16], &b"secret"[..]));
        RequestRecord { id_time_ms, recorded_at_ms: 10, is_journaled: false, outcome }
            .to_record(Key { position: 1, bytes: b"id" })
    };
    let expiry = Expiry { key_ms: Some(10), ..Expiry::NEVER };
    let expiring = Record::new(hash_key("secret"), RecordKind::String, expiry, b"");
    let never = Retention {
        now_ms: 10,
        request_floor_ms: 10,
        reply_cutoff_ms: 10,
        ledger_floor_ms: 10,
        ledger_commit: Some((10, 10)),
        ..Retention::default()
    };
    let cases = [
        (create_string("key", "secret"), Some(create_string("key", "public")), never),
        (create_string("secret", ""), Some(Record::new_tombstone(hash_key("secret"))), never),
        (expiring, None, Retention { now_ms: 11, ..never }),
        (request(None), None, Retention { reply_cutoff_ms: 11, ..never }),
        (request(Some(10)), None, Retention { request_floor_ms: 11, ..never }),
    ];
    for (record, newer_record, retention) in cases {
        let mut harness = Harness::new(1, create_small_config());
        harness.flush([create_strings(0..200, "value"), vec![record]].concat()).await;
        assert!(!harness.tree.needs_erasure(never));
        harness.flush(Vec::from_iter(newer_record)).await;
        assert!(harness.tree.needs_erasure(retention) && harness.is_text_stored("secret"));
        harness.retention = retention;
        harness.compact_fully().await;
        assert!(!harness.tree.needs_erasure(retention) && !harness.is_text_stored("secret"));
    }
}

#[tokio::test(start_paused = true)]
async fn cleared_segments_are_removed_without_being_read() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..500, "value")).await;
    harness.publish(&TreeEdit::clear(harness.last_batch));
    assert!(harness.tree.needs_erasure(Retention::default()));
    harness.assert_records(&create_tombstones(0..500)).await;
    harness.run_planned_compactions().await;
    assert_eq!(
        (harness.list_stored_objects().len(), harness.get_request_count(Method::Get)),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn erasure_resumes_after_a_restart_and_reports_its_original_time() {
    let mut harness = Harness::new(1, create_small_config());
    harness.flush(create_strings(0..500, "secret")).await;
    harness.flush(create_strings(0..500, "public")).await;
    // An ordinary merge in progress has no erasure time, so it is started again.
    let edit =
        harness.run_step(&harness.tree.plan_compaction(&[]).unwrap()).await.unwrap().unwrap();
    harness.publish(&edit);
    let mut step_count = 0;
    while let Some((compaction, 100)) = harness.tree.plan_erasure(100 + step_count) {
        let edit = harness.run_step(&compaction).await.unwrap().unwrap();
        harness.publish(&edit);
        harness.flush(create_strings([1000], "new")).await;
        harness.reopen();
        step_count += 1;
    }
    assert!(step_count > 5 && !harness.is_text_stored("secret"));
    harness.assert_records(&create_strings(0..500, "public")).await;
}
