//! Streams that have lost a log together with their manifests.

use tierkv_admin::RepairOptions;
use tierkv_store::{Fault, FaultRule};

use crate::bucket::{Bucket, KEY_COUNT, create_options};
use crate::failed_reads::read_manifest;
use crate::logs::{ROUND_KEY_COUNT, count_corrupt_keys};
use crate::streams::create_crashed_bucket;

/// Returns the number of corrupt keys after the repair of a stream without manifests, in which the log
/// with `log_index` is missing or, with `get_offset`, corrupt at the offset for its length.
async fn repair_without_log(log_index: usize, get_offset: Option<fn(usize) -> usize>) -> usize {
    let (bucket, values, manifests, logs) = create_crashed_bucket().await;
    manifests.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    let (key, backend) = (&logs[log_index], &bucket.backend);
    match get_offset {
        None => assert!(backend.remove_object(key)),
        Some(get_offset) => {
            backend.corrupt_object(key, get_offset(bucket.take_snapshot()[key].len()))
        }
    }
    bucket.repair(false).await;
    count_corrupt_keys(&bucket, &values).await
}

#[tokio::test(start_paused = true)]
async fn missing_log_before_a_stored_one_makes_every_key_uncertain() {
    for log_index in [0, 1] {
        assert_eq!(repair_without_log(log_index, None).await, KEY_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_affects_only_its_keys_if_its_directory_is_intact() {
    assert_eq!(repair_without_log(1, Some(|_| 30)).await, ROUND_KEY_COUNT);
    assert_eq!(repair_without_log(2, Some(|length| length - 20)).await, KEY_COUNT);
}

#[tokio::test(start_paused = true)]
async fn repair_of_other_damage_does_not_give_up_a_lost_stream() {
    let (bucket, values, manifests, logs) = create_crashed_bucket().await;
    let (snapshot, stream_keys) = (bucket.take_snapshot(), [manifests, logs].concat());
    stream_keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    // Damage to the footer of a log loses no record.
    let key = bucket.backend.list_keys("/log/").remove(0);
    bucket.backend.corrupt_object(&key, snapshot[&key].len() - 1);
    bucket.repair_with_options(RepairOptions::default()).await;
    stream_keys.iter().for_each(|key| bucket.backend.write_object(key, snapshot[key].clone()));
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}

#[tokio::test(start_paused = true)]
async fn namespace_without_a_stored_batch_in_a_lost_stream_is_uncertain() {
    let (bucket, values, manifests, logs) = create_crashed_bucket().await;
    manifests.iter().chain(&logs).for_each(|key| assert!(bucket.backend.remove_object(key)));
    bucket.repair(false).await;
    assert_eq!(count_corrupt_keys(&bucket, &values).await, KEY_COUNT);
}

#[tokio::test(start_paused = true)]
async fn uncertain_namespace_passes_the_rollback_guard() {
    let mut original = Bucket::create().await;
    let _owner = original.write_to_stream(10, &mut vec![None; KEY_COUNT]).await;
    let bucket = Bucket::restore(&original.take_snapshot(), 1);
    let logs = bucket.list_stream_keys("/log/");
    let sequence = read_manifest(&bucket).await.get_commit_sequence() + logs.len() as u64;
    for key in bucket.list_stream_keys("/manifest/").iter().chain(&logs[..1]) {
        assert!(bucket.backend.remove_object(key));
    }
    bucket.repair(false).await;
    assert!(read_manifest(&bucket).await.get_commit_sequence() >= sequence);
}

#[tokio::test(start_paused = true)]
async fn large_log_of_a_lost_stream_is_salvaged_on_a_slow_link() {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    bucket.batch_bytes = 64 << 20;
    let owner = bucket.write_to_stream(5, &mut values).await;
    bucket.backend.set_faults([FaultRule::new(Fault::Unavailable).with_key("/table/")]);
    owner.submit_write("large", Some("v".repeat(15_000_000))).wait().await.unwrap();
    let bucket = Bucket::restore(&bucket.take_snapshot(), 1);
    let stream_logs = bucket.list_stream_keys("/log/");
    let get_length = |key: &String| bucket.backend.read_object(key).unwrap().bytes.len();
    assert!(stream_logs.iter().map(get_length).max() > Some(15_000_000));
    for key in bucket.list_stream_keys("/manifest/") {
        assert!(bucket.backend.remove_object(&key));
    }
    bucket.backend.set_transfer_rate(1e6);
    let admin = bucket.open_admin().await;
    let plan = admin.plan_repair(create_options(false)).await.unwrap();
    bucket.backend.set_transfer_rate(1e9);
    admin.apply_repair(&plan).await.unwrap();
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}
