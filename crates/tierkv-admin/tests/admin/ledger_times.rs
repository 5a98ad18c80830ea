//! The times of the ledger entries that a repair flushes. A later time makes an import drop a rewritten key.

use std::time::Duration;

use tierkv_admin::RepairOptions;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::bucket::{Bucket, format_key};
use crate::clock::advance_namespace_clock;
use crate::logs::create_crashed_bucket;

/// Deletes a key, and lets `damage_log` affect an earlier log. Checks the time of the delete after a repair.
async fn check_deletion_time(damage_log: impl AsyncFn(&Bucket, &str)) {
    let bucket = Bucket::create().await;
    let owner = bucket.start_owner(1 << 20).await;
    owner.submit_write("other", Some("value".into())).wait().await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let log_key = bucket.backend.list_keys("/log/").pop().unwrap();
    let delete_ms = owner.namespace.get_time_ms();
    owner.submit_write("key", None).wait().await.unwrap();
    sleep(Duration::from_secs(10)).await;
    drop(owner);
    damage_log(&bucket, &log_key).await;
    bucket.repair(false).await;

    bucket.start_owner(1 << 20).await.merge_all_runs().await;
    let owner = bucket.start_owner(1 << 20).await;
    assert!(owner.is_deleted_since("key", delete_ms).await);
    assert!(!owner.is_deleted_since("key", delete_ms + 4000).await, "the delete has a later time");
}

#[tokio::test(start_paused = true)]
async fn entry_that_a_repair_flushes_keeps_its_time() {
    check_deletion_time(async |bucket, key| {
        // Damage to the footer of a log loses no record.
        bucket.backend.corrupt_object(key, bucket.take_snapshot()[key].len() - 1);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn entry_of_a_provisional_run_that_a_repair_rebuilds_keeps_its_time() {
    check_deletion_time(async |bucket, key| {
        bucket.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(key)]);
        drop(bucket.start_owner(1 << 20).await);
        bucket.backend.clear_faults();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn entry_without_a_published_time_is_no_later_than_the_repair_that_flushes_it() {
    let bucket = Bucket::create().await;
    let owner = bucket.start_owner(1 << 20).await;
    let delete_ms = owner.namespace.get_time_ms();
    owner.submit_write("key", None).wait().await.unwrap();
    drop(owner);
    advance_namespace_clock(&bucket);
    bucket.repair_with_options(RepairOptions { resets_clock: true, ..Default::default() }).await;
    // An export starts at once.
    let source_ms = bucket.open_admin().await.store.read_validated_time_ms().await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let owner = bucket.start_owner(1 << 20).await;
    assert!(owner.is_deleted_since("key", delete_ms).await);
    assert!(!owner.is_deleted_since("key", source_ms).await, "the delete has a later time");
}

#[tokio::test(start_paused = true)]
async fn clock_reset_lowers_the_time_of_a_flushed_entry() {
    let bucket = Bucket::create().await;
    tokio::time::advance(Duration::from_secs(86_400)).await;
    let owner = bucket.start_owner(1 << 20).await;
    owner.submit_write("key", None).wait().await.unwrap();
    owner.namespace.flush_memtable().await.unwrap();
    drop(owner);

    // The clocks of a new bucket start at the time at which the first one's did.
    let bucket = Bucket::restore(&bucket.take_snapshot(), 2);
    let reset_ms = bucket.open_admin().await.env.get_unix_ms();
    bucket.repair_with_options(RepairOptions { resets_clock: true, ..Default::default() }).await;
    sleep(Duration::from_secs(60)).await;
    let owner = bucket.start_owner(1 << 20).await;
    assert!(owner.is_deleted_since("key", reset_ms).await);
    assert!(!owner.is_deleted_since("key", reset_ms + 30_000).await, "the delete has a later time");
}

#[tokio::test(start_paused = true)]
async fn delete_of_a_crashed_owner_precedes_a_source_from_the_end_of_the_repair() {
    let (bucket, _, head, _) = create_crashed_bucket(1).await;
    // The clocks of a new bucket start before the times in the copy.
    sleep(Duration::from_secs(60)).await;
    bucket.backend.write_object(&head, "torn");
    bucket.repair_with_options(RepairOptions::default()).await;
    let source_ms = bucket.open_admin().await.store.read_validated_time_ms().await.unwrap();
    let (owner, key) = (bucket.start_owner(1 << 20).await, format_key(9));
    owner.namespace.flush_memtable().await.unwrap();
    assert!(owner.is_deleted_since(&key, source_ms - 50_000).await);
    assert!(!owner.is_deleted_since(&key, source_ms).await, "the delete has a later time");
}
