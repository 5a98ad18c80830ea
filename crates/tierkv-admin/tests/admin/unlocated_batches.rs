//! Batches of a second attachment to a stream, whose directories are unreadable.

use std::time::Duration;

use tierkv_format::SegmentId;
use tierkv_format::stream::StreamLogFooter;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::bucket::{Bucket, KEY_COUNT, Values};
use crate::failed_reads::{fail_each_read, read_manifest};
use crate::logs::count_corrupt_keys;

/// Returns a bucket without an owner, and the keys of three stream logs: the first of each of two
/// attachments, and the one with the copies of their directories.
async fn create_reattached_bucket() -> (Bucket, Values, Vec<String>) {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    (bucket.min_stream_namespace_count, bucket.batch_bytes) = (1, 64 << 10);
    let owner = bucket.start_owner(1 << 20).await;
    let list_stream_logs = || bucket.list_stream_keys("/log/");
    for round in [1, 2, 3] {
        owner.write_round(round, &mut values).await;
        sleep(Duration::from_secs(2)).await;
    }
    // A full batch ends the attachment, and the next write starts another.
    for value in ["x".repeat(bucket.batch_bytes), String::new()] {
        owner.submit_expiring_write("other", Some(value), None).wait().await.unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    owner.write_round(4, &mut values).await;
    let mut keys = vec![list_stream_logs().remove(0), list_stream_logs().pop().unwrap()];
    let has_copies = |key: &String| {
        let bytes = bucket.backend.read_object(key).unwrap().bytes;
        let footer = StreamLogFooter::from_log(SegmentId::parse_object_key(key).unwrap(), &bytes);
        !footer.unwrap().earlier_directories.is_empty()
    };
    while keys.len() < 3 {
        keys.extend(list_stream_logs().into_iter().find(has_copies));
        owner.write_round(5, &mut values).await;
    }
    assert_eq!(read_manifest(&bucket).await.attachments.len(), 2);
    (Bucket::restore(&bucket.take_snapshot(), 1), values, keys)
}

fn hide_objects(keys: &[String]) -> impl Iterator<Item = FaultRule> {
    keys.iter().map(|key| FaultRule::new(Fault::NotFound).with_key(key))
}

#[tokio::test(start_paused = true)]
async fn failure_of_any_read_in_a_takeover_shows_no_older_value() {
    let (original, values, keys) = create_reattached_bucket().await;
    let run_case = async |bucket: &Bucket, rule: FaultRule| {
        bucket.backend.set_faults([FaultRule { count: None, ..rule }]);
        count_corrupt_keys(bucket, &values).await;
    };
    keys[1..].iter().for_each(|key| assert!(original.backend.remove_object(key)));
    fail_each_read(&original.take_snapshot(), run_case).await;
}

#[tokio::test(start_paused = true)]
async fn dropping_an_unlocated_batch_is_planned_and_shows_no_older_value() {
    let (bucket, values, keys) = create_reattached_bucket().await;
    keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    let report = bucket.open_admin().await.verify(&[]).await.unwrap();
    assert_eq!(report.affected_slots, [0..=16383]);
    check_drop(&bucket, &values).await;
}

/// Drops the damage of `bucket`, and checks that each key is absent or has its value in `values`.
async fn check_drop(bucket: &Bucket, values: &Values) {
    bucket.repair(true).await;
    for (actual, expected) in bucket.read_values().await.into_iter().zip(values) {
        assert!([&None, expected].contains(&&actual.unwrap()), "a key has an older value");
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn filter_of_another_batch_in_a_stored_manifest_shows_no_older_value() {
    use tierkv_runtime::instrument::plant_bug;

    for is_merged in [false, true] {
        let (bucket, values, keys) = create_reattached_bucket().await;
        let snapshot = bucket.take_snapshot();
        // The copies of the directories are lost, but the batch in their log stays readable.
        bucket.backend.corrupt_object(&keys[2], snapshot[&keys[2]].len() - 20);
        bucket.backend.set_faults(hide_objects(&keys[..2]));
        plant_bug(Some("filter_shared_by_log_id"));
        let owner = bucket.start_owner(1 << 20).await;
        if is_merged {
            sleep(Duration::from_secs(7 * 3600)).await;
            assert!(read_manifest(&bucket).await.tree.runs[0].source_logs.is_empty());
            owner.merge_all_runs().await;
        }
        drop(owner);
        plant_bug(None);
        let runs = read_manifest(&bucket).await.tree.runs;
        assert!(runs[0].damage.iter().map(|range| range.filter.is_some()).eq([true, true]));

        let copy = Bucket::restore(&bucket.take_snapshot(), 2);
        keys[..2].iter().for_each(|key| _ = copy.backend.remove_object(key));
        check_drop(&copy, &values).await;

        assert!(count_corrupt_keys(&bucket, &values).await > 0);
        let owner = bucket.start_owner(1 << 20).await;
        bucket.backend.clear_faults();
        sleep(Duration::from_secs(60)).await;
        drop(owner);
        assert_eq!(count_corrupt_keys(&bucket, &values).await > 0, is_merged);
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn snapshot_refuses_a_dropped_range_with_the_filter_of_another_batch() {
    let (bucket, _, keys) = create_reattached_bucket().await;
    keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    tierkv_runtime::instrument::plant_bug(Some("filter_shared_by_log_id"));
    bucket.repair(true).await;
    tierkv_runtime::instrument::plant_bug(None);
    let error = tierkv_engine::StoredSnapshot::open(bucket.create_context(), 0).await.err();
    assert!(error.is_some_and(|error| error.to_string().contains("is corrupt")));
}
