//! Repairs and takeovers in which reads of intact objects fail.

use tierkv_format::{Manifest, SegmentKind, get_slot};
use tierkv_store::{Fault, FaultRule, Latency, Method};

use crate::bucket::{Bucket, Snapshot, create_options, format_key};
use crate::logs::count_corrupt_keys;

/// The store layer sends this many requests before it reports a missing or corrupt object.
const ATTEMPT_COUNT: u64 = 4;

/// Calls `run_case` with a copy of `snapshot` and a rule that fails two reads of one object from
/// the n-th on, for every object and for every n at which the rule fires.
pub async fn fail_each_read(snapshot: &Snapshot, run_case: impl AsyncFn(&Bucket, FaultRule)) {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        for key in snapshot.keys().filter(|key| key.contains("/log/") || key.contains("/table/")) {
            for skip_count in 0.. {
                let bucket = Bucket::restore(snapshot, 100);
                bucket.backend.set_latency(Latency::None);
                let rule = FaultRule::new(fault).with_key(key).with_count(2 * ATTEMPT_COUNT);
                run_case(&bucket, rule.with_skip_count(skip_count)).await;
                if bucket.backend.get_statistics().get_fault_count(fault.get_name()) == 0 {
                    break;
                }
            }
        }
    }
}

/// Checks that a repair with a failed read either fails, and can be repeated, or gives every key the
/// state that a repair without the fault gives.
async fn check_repairs(original: &Bucket, drops_damaged: bool) {
    let snapshot = original.take_snapshot();
    original.repair(drops_damaged).await;
    let expected = original.read_values().await;
    let run_case = async |bucket: &Bucket, rule: FaultRule| {
        let admin = bucket.open_admin().await;
        let plan = admin.plan_repair(create_options(drops_damaged)).await.unwrap();
        assert!(plan.has_changes());
        bucket.backend.set_faults([rule.clone()]);
        let result = admin.apply_repair(&plan).await;
        bucket.backend.clear_faults();
        if bucket.backend.get_statistics().fault_counts.is_empty() {
            return result.unwrap();
        } else if result.is_err() {
            bucket.repair(drops_damaged).await;
        }
        assert!(bucket.read_values().await == expected, "{rule:?} changed the result of {plan}");
        assert_eq!(admin.verify(&[]).await.unwrap().findings, [], "{rule:?}");
    };
    fail_each_read(&snapshot, run_case).await;
}

pub async fn read_manifest(bucket: &Bucket) -> Manifest {
    let head = tierkv_engine::read_head(&bucket.open_admin().await.store, 0).await;
    Manifest::clone(&head.unwrap().manifest)
}

async fn get_log_key(bucket: &Bucket) -> String {
    read_manifest(bucket).await.logs.pop().unwrap().segment.id.get_object_key(0, SegmentKind::Log)
}

/// Returns the keys of the table segments that a manifest names.
async fn list_segment_keys(bucket: &Bucket) -> Vec<String> {
    let copy = Bucket::restore(&bucket.take_snapshot(), 1);
    for (key, bytes) in bucket.take_snapshot() {
        if key.contains("/table/") && bytes.ends_with(b"TKVS") {
            copy.backend.remove_object(&key);
        }
    }
    let findings = copy.open_admin().await.verify(&[]).await.unwrap().findings;
    findings.into_iter().map(|finding| finding.object).collect()
}

#[tokio::test(start_paused = true)]
async fn failed_read_does_not_widen_the_repair_of_a_run_index() {
    let (bucket, _) = Bucket::create_with_data().await;
    let parts = read_manifest(&bucket).await.tree.runs.into_iter().flat_map(|run| run.parts);
    let copy = parts.flat_map(|part| part.index_copies).next().unwrap();
    bucket.backend.remove_object(&copy.id.get_object_key(0, SegmentKind::Table));
    check_repairs(&bucket, false).await;
}

#[tokio::test(start_paused = true)]
async fn failed_read_does_not_widen_the_drop_of_a_log() {
    let (bucket, _) = Bucket::create_with_data().await;
    bucket.backend.remove_object(&get_log_key(&bucket).await);
    check_repairs(&bucket, true).await;
}

#[tokio::test(start_paused = true)]
async fn failed_read_does_not_widen_the_drop_of_a_block() {
    let (bucket, _) = Bucket::create_with_data().await;
    let owner = bucket.start_owner(1 << 20).await;
    owner.merge_all_runs().await;
    // The filter of this run keeps its damage from affecting the other keys, in the older run.
    owner.write_round(15, &mut vec![None; crate::bucket::KEY_COUNT]).await;
    owner.namespace.flush_memtable().await.unwrap();
    drop(owner);
    bucket.backend.corrupt_object(&list_segment_keys(&bucket).await[0], 30);
    check_repairs(&bucket, true).await;
}

#[tokio::test(start_paused = true)]
async fn failed_read_does_not_drop_a_log_that_the_plan_restores() {
    let (bucket, values) = Bucket::create_with_data().await;
    let rule = FaultRule::new(Fault::NotFound).with_key(&get_log_key(&bucket).await);
    bucket.backend.set_faults([rule]);
    assert!(count_corrupt_keys(&bucket, &values).await > 0);
    check_repairs(&Bucket::restore(&bucket.take_snapshot(), 1), true).await;
}

#[tokio::test(start_paused = true)]
async fn plan_does_not_drop_an_intact_object() {
    let (bucket, _) = Bucket::create_with_data().await;
    let (admin, key) = (bucket.open_admin().await, get_log_key(&bucket).await);
    let flips = FaultRule::new(Fault::RepeatedFlipDownload).with_count(2 * ATTEMPT_COUNT);
    for rule in [FaultRule::new(Fault::NotFound), flips] {
        bucket.backend.set_faults([rule.with_key(&key)]);
        let plan = admin.plan_repair(create_options(true)).await.map(|plan| plan.to_string());
        assert!(plan.unwrap_err().to_string().contains("repeat the repair"));
    }
}

#[tokio::test(start_paused = true)]
async fn plan_lists_every_key_that_is_dropped_with_a_truncated_segment() {
    let (original, values) = Bucket::create_with_data().await;
    original.start_owner(1 << 20).await.merge_all_runs().await;
    let (key, snapshot) = (list_segment_keys(&original).await.remove(0), original.take_snapshot());
    for length in (0..snapshot[&key].len()).step_by(150) {
        let bucket = Bucket::restore(&snapshot, 1);
        bucket.backend.write_object(&key, snapshot[&key].slice(..length));
        let slots = bucket.open_admin().await.verify(&[]).await.unwrap().affected_slots;
        bucket.repair(true).await;
        for (index, value) in bucket.read_values().await.into_iter().enumerate() {
            let slot = get_slot(format_key(index).as_bytes());
            let is_listed = slots.iter().any(|range| range.contains(&slot));
            assert!(is_listed || value.as_ref() == Some(&values[index]), "length {length}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repair_gives_nothing_up_while_all_downloads_of_an_object_are_damaged() {
    let (bucket, values) = Bucket::create_with_data().await;
    let admin = bucket.open_admin().await;
    for pattern in ["/manifest/", &get_log_key(&bucket).await] {
        bucket.backend.set_faults([FaultRule::new(Fault::RepeatedFlipDownload).with_key(pattern)]);
        let plan = admin.plan_repair(create_options(true)).await.unwrap();
        assert!(admin.apply_repair(&plan).await.is_err(), "{plan}");
    }
    bucket.backend.clear_faults();
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}

#[tokio::test(start_paused = true)]
async fn restored_segment_is_served_although_its_damage_filter_is_lost() {
    let (bucket, values) = Bucket::create_with_data().await;
    bucket.start_owner(1 << 20).await.merge_all_runs().await;
    let key = list_segment_keys(&bucket).await.remove(0);
    bucket.backend.corrupt_object(&key, 30);
    bucket.start_owner(1 << 20).await.merge_all_runs().await;
    bucket.backend.corrupt_object(&key, 30);
    let filter = read_manifest(&bucket).await.tree.runs[0].damage[0].filter.unwrap();
    bucket.backend.remove_object(&filter.id.get_object_key(0, SegmentKind::Table));
    bucket.repair(true).await;
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_the_uploads_of_a_failed_repair() {
    let (mut bucket, _) = Bucket::create_with_data().await;
    let (admin, snapshot) = (bucket.open_admin().await, bucket.take_snapshot());
    let log_key = get_log_key(&bucket).await;
    bucket.backend.remove_object(&log_key);
    let plan = admin.plan_repair(create_options(true)).await.unwrap();
    let rule = FaultRule::new(Fault::Denied).with_method(Method::Put).with_key("/manifest/");
    bucket.backend.set_faults([rule]);
    admin.apply_repair(&plan).await.unwrap_err();
    bucket.backend.clear_faults();
    let list_new_keys = |bucket: &Bucket| {
        Vec::from_iter(bucket.take_snapshot().into_keys().filter(|key| !snapshot.contains_key(key)))
    };
    let uploaded_keys = list_new_keys(&bucket);
    assert!(!uploaded_keys.is_empty());
    bucket.backend.write_object(&log_key, snapshot[&log_key].clone());

    bucket.erasure_deadline = std::time::Duration::from_secs(64);
    let owner = bucket.start_owner(1 << 20).await;
    let receipt_ms = owner.namespace.get_time_ms();
    tokio::time::sleep(bucket.erasure_deadline).await;
    assert!(owner.namespace.is_erased(receipt_ms));
    assert!(list_new_keys(&bucket).iter().all(|key| !uploaded_keys.contains(key)));
}
