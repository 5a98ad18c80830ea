//! The receipt of a key whose later, expiring value reaches a run without an owner's flush.

use std::time::Duration;

use tierkv_admin::{Admin, RepairOptions};
use tierkv_engine::{ErasureState, read_head, update_cluster_record};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, Manifest};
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

#[tokio::test(start_paused = true)]
async fn repair_that_flushes_a_value_needs_the_ledger_key_from_outside_the_bucket() {
    let ledger_key = LedgerKey::from_secret(b"outside the bucket");
    check_receipt(Some(ledger_key), async |bucket, key| {
        let Admin { env, store, .. } = bucket.open_admin().await;
        let fingerprint = Some(ledger_key.get_fingerprint());
        let set_key = |record: &mut ClusterRecord| record.ledger_key_fingerprint = fingerprint;
        update_cluster_record(&env, &store, set_key).await.unwrap();
        bucket.backend.corrupt_object(key, bucket.take_snapshot()[key].len() - 1);
        let repair = async |ledger_key| {
            let admin = Admin { ledger_key, ..bucket.open_admin().await };
            admin.apply_repair(&admin.plan_repair(RepairOptions::default()).await.unwrap()).await
        };
        let snapshot = bucket.take_snapshot();
        for wrong_key in [None, Some(LedgerKey::from_secret(b"another key"))] {
            let error = repair(wrong_key).await.unwrap_err();
            assert!(error.to_string().contains("--ledger-key-file"), "{error}");
            assert!(bucket.take_snapshot() == snapshot);
        }
        repair(Some(ledger_key)).await.unwrap();
        bucket.start_owner(1 << 20).await
    })
    .await;
}

/// Makes an owner record the log `key` as damaged, and then restores that log.
async fn record_log_as_damaged(bucket: &Bucket, key: &str) -> NamedProcess {
    let bytes = bucket.take_snapshot()[key].clone();
    bucket.backend.remove_object(key);
    let owner = bucket.start_owner(1 << 20).await;
    let store = bucket.open_admin().await.store;
    sleep(store.get_damage_confirmation_time() + 600 * SECOND).await;
    let tree = &read_head(&store, 0).await.unwrap().manifest.tree;
    assert!(!tree.has_provisional_run() && tree.runs.iter().any(|run| !run.damage.is_empty()));
    bucket.backend.write_object(key, bytes);
    owner
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_of_a_recorded_log_that_a_repair_restored_is_gone() {
    check_receipt(None, async |bucket, key| {
        drop(record_log_as_damaged(bucket, key).await);
        bucket.repair(false).await;
        bucket.start_owner(1 << 20).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_of_a_recorded_log_that_an_owner_restored_is_gone() {
    check_receipt(None, async |bucket, key| {
        drop(record_log_as_damaged(bucket, key).await);
        let owner = bucket.start_owner(1 << 20).await;
        let store = bucket.open_admin().await.store;
        for _ in 0..36_000 {
            let runs = &read_head(&store, 0).await.unwrap().manifest.tree.runs;
            if runs.iter().all(|run| run.damage.is_empty()) {
                return owner;
            }
        }
        panic!("the damage is not withdrawn");
    })
    .await;
}

/// The cluster record does not name the key, so the repair writes a run without entries, as earlier releases do.
#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_value_that_an_earlier_release_flushed_is_gone() {
    check_receipt(Some(LedgerKey::from_secret(b"outside the bucket")), async |bucket, key| {
        bucket.backend.corrupt_object(key, bucket.take_snapshot()[key].len() - 1);
        bucket.repair(false).await;
        // No earlier release writes this field.
        for key in bucket.backend.list_keys("n00000/manifest/") {
            let mut manifest =
                Manifest::from_bytes(&bucket.backend.read_object(&key).unwrap().bytes).unwrap();
            manifest.ledger.as_mut().unwrap().indexed_position = None;
            bucket.backend.write_object(&key, manifest.to_bytes());
        }
        bucket.start_owner(1 << 20).await
    })
    .await;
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
