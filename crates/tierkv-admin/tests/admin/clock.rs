//! Repairs with a wrong clock, and of a wrong clock.

use tierkv_admin::RepairOptions;
use tierkv_engine::{ErasureState, read_head};
use tierkv_format::Manifest;

use crate::bucket::{Bucket, format_key};

const DAY_MS: u64 = 86_400_000;
const YEAR_MS: u64 = 365 * DAY_MS;

pub fn advance_namespace_clock(bucket: &Bucket) {
    for key in bucket.backend.list_keys("/manifest/") {
        let mut manifest =
            Manifest::from_bytes(&bucket.backend.read_object(&key).unwrap().bytes).unwrap();
        manifest.clock_ms += YEAR_MS;
        manifest.request_floor_ms += YEAR_MS;
        manifest.erased_before_ms += YEAR_MS;
        bucket.backend.write_object(&key, manifest.to_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn repair_changes_nothing_while_its_clock_disagrees_with_the_store() {
    let (bucket, _) = Bucket::create_with_data().await;
    let (admin, snapshot) = (bucket.open_admin().await, bucket.take_snapshot());
    let options = RepairOptions { accepts_rollback: true, ..Default::default() };
    let plan = admin.plan_repair(options).await.unwrap();
    bucket.backend.set_clock_offset_ms(-(YEAR_MS as i64));
    let error = admin.apply_repair(&plan).await.unwrap_err();
    assert!(format!("{error:#}").contains("this machine's clock"), "{error:#}");
    assert!(bucket.take_snapshot() == snapshot);
}

#[tokio::test(start_paused = true)]
async fn clock_reset_lowers_the_clock_and_the_floor_and_keeps_expired_keys_absent() {
    let (bucket, mut values) = Bucket::create_with_data().await;
    let owner = bucket.start_owner(1 << 20).await;
    let start_ms = owner.namespace.get_time_ms();
    // The first two keys are in a run and the others in logs. All have older versions below them.
    for (index, ttl_ms) in [DAY_MS, 3 * YEAR_MS, DAY_MS, 3 * YEAR_MS].into_iter().enumerate() {
        let (key, value) = (format_key(index), Some(String::from("expiring")));
        owner
            .submit_expiring_write(&key, value.clone(), Some(start_ms + ttl_ms))
            .wait()
            .await
            .unwrap();
        values[index] = value.filter(|_| ttl_ms > YEAR_MS);
        if index == 1 {
            owner.namespace.flush_memtable().await.unwrap();
        }
    }
    drop(owner);
    advance_namespace_clock(&bucket);
    assert_eq!(bucket.read_values().await, Vec::from_iter(values.iter().cloned().map(Some)));
    let lead_ms = bucket.start_owner(1 << 20).await.namespace.get_statistics().clock_lead_ms;
    assert!(lead_ms > YEAR_MS - DAY_MS, "{lead_ms}");

    let admin = bucket.open_admin().await;
    let plan = admin.plan_repair(RepairOptions::default()).await.unwrap();
    assert!(!plan.has_changes() && plan.to_string().contains("--reset-clock"), "{plan}");
    let options = RepairOptions { resets_clock: true, ..Default::default() };
    admin.apply_repair(&admin.plan_repair(options.clone()).await.unwrap()).await.unwrap();
    assert!(!admin.plan_repair(options).await.unwrap().has_changes());

    let (manifest, now_ms) =
        (read_head(&admin.store, 0).await.unwrap().manifest, admin.env.get_unix_ms());
    assert!((start_ms..=now_ms).contains(&manifest.request_floor_ms));
    assert!(manifest.erased_before_ms <= start_ms && manifest.clock_ms <= now_ms);
    assert!(!bucket.start_owner(1 << 20).await.namespace.get_time().is_disputed());
    assert_eq!(bucket.read_values().await, Vec::from_iter(values.into_iter().map(Some)));
    assert_eq!(admin.verify(&[]).await.unwrap().count_damaged_objects(), 0);
}

#[tokio::test(start_paused = true)]
async fn receipt_from_the_future_completes_after_a_clock_reset() {
    let (mut bucket, _) = Bucket::create_with_data().await;
    advance_namespace_clock(&bucket);
    let receipt = bucket.start_owner(1 << 20).await.erase_key("key").await;
    bucket.repair_with_options(RepairOptions { resets_clock: true, ..Default::default() }).await;
    bucket.erasure_deadline = std::time::Duration::from_secs(64);
    let owner = bucket.start_owner(1 << 20).await;
    assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Pending);
    tokio::time::sleep(bucket.erasure_deadline).await;
    assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Complete);
}
