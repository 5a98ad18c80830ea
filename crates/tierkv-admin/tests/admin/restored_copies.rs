//! Repairs of restored copies, some of whose streams are newer than their namespace manifests.

use std::time::{Duration, UNIX_EPOCH};

use tierkv_admin::RepairOptions;
use tierkv_engine::ErasureState;

use crate::bucket::{Bucket, KEY_COUNT};
use crate::failed_reads::read_manifest;
use crate::logs::{count_corrupt_keys, create_crashed_bucket};

async fn accept_rollback(bucket: &Bucket) -> String {
    bucket.repair_with_options(RepairOptions { accepts_rollback: true, ..Default::default() }).await
}

#[tokio::test(start_paused = true)]
async fn copy_that_spans_a_flush_keeps_the_writes_from_before_it() {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    let owner = bucket.write_to_stream(5, &mut values).await;
    let mut copy = bucket.take_snapshot();
    owner.namespace.flush_memtable().await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    owner.write_round(5, &mut values).await;
    copy.extend(bucket.take_snapshot().into_iter().filter(|(key, _)| key.starts_with(['s', 'w'])));

    let bucket = Bucket::restore(&copy, 1);
    let plan = bucket.open_admin().await.plan_repair(RepairOptions::default()).await.unwrap();
    assert!(plan.needs_accepted_rollback());
    let plan = accept_rollback(&bucket).await;
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
    assert!(plan.contains("repeat the deletes made since 20"), "{plan}");
    assert!(plan.contains("erasure-deadline 14days, request-id-retention 7days"), "{plan}");
}

#[tokio::test(start_paused = true)]
async fn erasure_waits_for_streams_that_are_newer_than_the_copy() {
    let (mut bucket, mut values) = Bucket::create_with_data().await;
    let copy = bucket.take_snapshot();
    let _owner = bucket.write_to_stream(5, &mut values).await;
    let mut objects = bucket.take_snapshot();
    objects.extend(copy);

    let mut bucket = Bucket::restore(&objects, 1);
    bucket.erasure_deadline = Duration::from_secs(64);
    // The clocks of a new bucket start before the times in the copy.
    tokio::time::sleep(Duration::from_secs(60)).await;
    accept_rollback(&bucket).await;
    let owner = bucket.start_owner(1 << 20).await;
    let receipt_ms = owner.namespace.get_time_ms();
    tokio::time::sleep(bucket.erasure_deadline).await;
    assert!(owner.namespace.is_erased(receipt_ms));
    assert_eq!(bucket.list_stream_keys("/log/").len(), 0);
}

/// A copy that does not mirror deletions has the newest manifests, and the objects that erasure deleted.
#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_the_erased_objects_of_an_incremental_copy_are_gone() {
    let has_marker = |bucket: &Bucket| {
        let objects = bucket.take_snapshot();
        objects.values().any(|bytes| bytes.windows(6).any(|window| window == b"MARKER"))
    };
    for uses_stream in [false, true] {
        let mut bucket = Bucket::create().await;
        bucket.erasure_deadline = Duration::from_secs(64);
        let owner = match uses_stream {
            true => bucket.write_to_stream(5, &mut vec![None; KEY_COUNT]).await,
            false => bucket.start_owner(1 << 20).await,
        };
        owner.submit_write("key", Some("MARKER".into())).wait().await.unwrap();
        let mut copy = bucket.take_snapshot();
        assert_eq!(bucket.list_stream_keys("/log/").is_empty(), !uses_stream);
        owner.namespace.flush_memtable().await.unwrap();
        copy.extend(bucket.take_snapshot());
        let receipt = owner.erase_key("key").await;
        tokio::time::sleep(bucket.erasure_deadline).await;
        assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Complete);
        assert!(!has_marker(&bucket));
        drop(owner);

        copy.extend(bucket.take_snapshot());
        for (key, bytes) in copy {
            bucket.backend.write_object(&key, bytes);
        }
        accept_rollback(&bucket).await;
        let owner = bucket.start_owner(1 << 20).await;
        assert!(has_marker(&bucket));
        for _ in 0..bucket.erasure_deadline.as_secs() * 10 {
            let is_complete = owner.check_erasure("key", &receipt).await == ErasureState::Complete;
            assert!(!is_complete || !has_marker(&bucket), "the erased value is stored");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(owner.check_erasure("key", &receipt).await, ErasureState::Complete);
    }
}

#[tokio::test(start_paused = true)]
async fn plan_names_a_time_before_every_lost_batch() {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    let owner = bucket.write_to_stream(5, &mut values).await;
    let write_time = UNIX_EPOCH + Duration::from_millis(owner.namespace.get_time_ms());
    tokio::time::sleep(Duration::from_secs(20)).await;
    // This swap advances the manifest's clock, while the batches are only in the stream.
    owner.namespace.change_witnesses(Vec::new()).await.unwrap();
    let mut copy = bucket.take_snapshot();
    owner.namespace.flush_memtable().await.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    copy.retain(|key, _| !key.starts_with('w'));
    copy.extend(bucket.take_snapshot().into_iter().filter(|(key, _)| key.starts_with('s')));

    let bucket = Bucket::restore(&copy, 1);
    tokio::time::sleep(Duration::from_secs(60)).await;
    let plan = accept_rollback(&bucket).await;
    let time = plan.split([' ', ',']).find_map(|word| humantime::parse_rfc3339(word).ok());
    assert!(time.is_some_and(|time| time < write_time), "{plan}");
}

/// A rollback guard refuses a copy only while its commit sequence is below the remembered one.
#[tokio::test(start_paused = true)]
async fn accepted_rollback_names_a_time_before_an_older_stream() {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    let owner = bucket.write_to_stream(5, &mut values).await;
    let (mut streams, stream_ms) = (bucket.take_snapshot(), owner.namespace.get_time_ms());
    streams.retain(|key, _| key.starts_with('w'));
    tokio::time::sleep(Duration::from_secs(30)).await;
    owner.namespace.flush_memtable().await.unwrap();
    owner.write_round(5, &mut values).await;
    let mut copy = bucket.take_snapshot();
    copy.retain(|key, _| !key.starts_with('w'));
    copy.extend(streams);

    let bucket = Bucket::restore(&copy, 1);
    tokio::time::sleep(Duration::from_secs(60)).await;
    let plan = accept_rollback(&bucket).await;
    let (_, rest) = plan.split_once("repeat the deletes made since ").expect(&plan);
    let time = humantime::parse_rfc3339(rest.split(',').next().unwrap()).unwrap();
    assert!(time <= UNIX_EPOCH + Duration::from_millis(stream_ms), "{plan}");
}

#[tokio::test(start_paused = true)]
async fn plain_repair_counts_only_the_swap_of_a_lost_manifest() {
    for lost_swap_count in [0, 1] {
        let (bucket, values, head, _) = create_crashed_bucket(1).await;
        let log = bucket.backend.list_keys("/log/").remove(0);
        match lost_swap_count {
            0 => bucket.backend.corrupt_object(&log, bucket.take_snapshot()[&log].len() - 1),
            _ => bucket.backend.write_object(&head, "torn"),
        }
        let damaged = read_manifest(&bucket).await;
        bucket.repair_with_options(RepairOptions::default()).await;
        let repaired = read_manifest(&bucket).await;
        assert!(repaired.epoch > damaged.epoch);
        assert_eq!(repaired.get_commit_sequence(), damaged.get_commit_sequence() + lost_swap_count);
        assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
        assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
    }
}
