//! The receipt of a key whose later, expiring value reaches a run without an owner's flush.

use std::time::Duration;

use tierkv_admin::RepairOptions;
use tierkv_engine::ErasureState;
use tierkv_format::ledger::LedgerKey;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::bucket::{Bucket, NamedProcess};

const SECOND: Duration = Duration::from_secs(1);

/// `start_successor` gets the key of the value's log.
async fn check_receipt(
    ledger_key: Option<LedgerKey>,
    start_successor: impl AsyncFn(&Bucket, &str) -> NamedProcess,
) {
    let mut bucket = Bucket::create().await;
    (bucket.erasure_deadline, bucket.gc_grace) = (100 * SECOND, 3 * SECOND);
    bucket.ledger_key = ledger_key;
    let owner = bucket.start_owner(1 << 20).await;
    let receipt = owner.erase_key("key").await;
    sleep(100 * SECOND).await;
    let key_ms = Some(owner.namespace.get_time_ms() + 15_000);
    owner.submit_expiring_write("key", Some("MARKER".into()), key_ms).wait().await.unwrap();
    sleep(SECOND).await;
    let log_key = bucket.backend.list_keys("/log/").pop().unwrap();
    owner.submit_write("other", Some("value".into())).wait().await.unwrap();
    sleep(3 * SECOND).await;
    drop(owner);

    let owner = start_successor(&bucket, &log_key).await;
    for _ in 0..120 {
        sleep(SECOND).await;
        let is_complete = owner.check_erasure("key", &receipt).await == ErasureState::Complete;
        let has_marker = |bytes: &[u8]| bytes.windows(6).any(|window| window == b"MARKER");
        let is_stored = bucket.take_snapshot().values().any(|bytes| has_marker(bytes));
        assert!(!is_complete || !is_stored, "the later value is stored");
        owner.submit_write("other", None).wait().await.unwrap();
        owner.namespace.flush_memtable().await.unwrap();
    }
    assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Complete);
}

async fn repair_log_footer(bucket: &Bucket, key: &str) -> NamedProcess {
    bucket.backend.corrupt_object(key, bucket.take_snapshot()[key].len() - 1);
    bucket.repair(false).await;
    bucket.start_owner(1 << 20).await
}

async fn start_owner_without_log(bucket: &Bucket, key: &str) -> NamedProcess {
    bucket.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(key)]);
    let owner = bucket.start_owner(1 << 20).await;
    bucket.backend.clear_faults();
    owner
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_that_a_repair_flushed_is_gone() {
    check_receipt(None, repair_log_footer).await;
}

/// Known issue: journal/bugs/erasure-complete-with-later-value.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later value is stored")]
async fn receipt_is_pending_until_a_value_that_a_repair_flushed_without_the_ledger_key_is_gone() {
    check_receipt(Some(LedgerKey::from_secret(b"outside the bucket")), repair_log_footer).await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_of_a_log_that_its_owner_recovered_is_gone() {
    check_receipt(None, start_owner_without_log).await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_of_a_log_that_a_successor_recovered_is_gone() {
    check_receipt(None, async |bucket, key| {
        drop(start_owner_without_log(bucket, key).await);
        bucket.start_owner(1 << 20).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn receipt_completes_after_a_reset_of_the_clock_by_which_a_later_value_expired() {
    let bucket = Bucket::create().await;
    tokio::time::advance(86_400 * SECOND).await;
    let owner = bucket.start_owner(1 << 20).await;
    let receipt = owner.erase_key("key").await;
    let key_ms = Some(owner.namespace.get_time_ms() + 5000);
    owner.submit_expiring_write("key", Some("value".into()), key_ms).wait().await.unwrap();
    owner.namespace.flush_memtable().await.unwrap();
    sleep(10 * SECOND).await;
    owner.submit_write("other", None).wait().await.unwrap();
    drop(owner);

    // The clocks of a new bucket start at the time at which the first one's did.
    let mut bucket = Bucket::restore(&bucket.take_snapshot(), 2);
    bucket.repair_with_options(RepairOptions { resets_clock: true, ..Default::default() }).await;
    bucket.erasure_deadline = 100 * SECOND;
    let owner = bucket.start_owner(1 << 20).await;
    sleep(bucket.erasure_deadline).await;
    assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Complete);
}
