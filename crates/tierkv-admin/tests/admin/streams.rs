//! The tools on a namespace whose newest batches are in a commit stream.

use tierkv_admin::{ObjectKind, Problem, RepairOptions};
use tierkv_format::StreamManifest;

use crate::bucket::{Bucket, KEY_COUNT, Values};
use crate::logs::{ROUND_KEY_COUNT, count_corrupt_keys};

/// Returns a bucket whose owner crashed just after a commit, and the keys of its stream's objects.
pub async fn create_crashed_bucket() -> (Bucket, Values, Vec<String>, Vec<String>) {
    let (mut bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    let _owner = bucket.write_to_stream(5, &mut values).await;
    let [manifests, logs] = ["/manifest/", "/log/"].map(|infix| bucket.list_stream_keys(infix));
    assert_eq!((manifests.len(), logs.len()), (2, 3));
    (Bucket::restore(&bucket.take_snapshot(), 1), values, manifests, logs)
}

#[tokio::test(start_paused = true)]
async fn intact_stream_passes_and_can_be_inspected() {
    let (bucket, _, manifests, logs) = create_crashed_bucket().await;
    let admin = bucket.open_admin().await;
    assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
    assert!(!admin.plan_repair(RepairOptions::default()).await.unwrap().has_changes());
    let stream = admin.inspect_cluster().await.unwrap()["namespaces"][0]["newest"]["stream"].take();
    let manifest = admin.inspect_object(&manifests[0], false).await.unwrap();
    assert!(stream.is_string() && manifest["stream_manifest"]["stream"] == stream);
    let batch = admin.inspect_object(&logs[0], false).await.unwrap()["batches"][0].take();
    // 66 rows, and a ledger entry for each of 17 deletes.
    assert_eq!([&batch["batch"], &batch["readable_record_count"]], [3, 83]);
}

#[tokio::test(start_paused = true)]
async fn damaged_stream_log_is_reported_and_can_be_dropped() {
    for expected_problem in [Problem::Missing, Problem::Corrupt] {
        let (bucket, mut values, _, logs) = create_crashed_bucket().await;
        match expected_problem {
            Problem::Missing => assert!(bucket.backend.remove_object(&logs[0])),
            _ => bucket.backend.corrupt_object(&logs[0], 30),
        }
        let admin = bucket.open_admin().await;
        let report = admin.verify(&[]).await.unwrap();
        let [finding] = &report.findings[..] else { panic!("{report}") };
        assert_eq!((&finding.object, finding.problem), (&logs[0], expected_problem));
        assert_eq!(
            count_corrupt_keys(&Bucket::restore(&bucket.take_snapshot(), 2), &values).await,
            66
        );

        bucket.repair(true).await;
        assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
        values.iter_mut().skip(2).step_by(3).for_each(|value| *value = None);
        assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_stream_manifests_are_rebuilt_only_on_request_and_lose_nothing() {
    for lost_indexes in [0..1, 1..2, 0..2] {
        let (bucket, values, manifests, _) = create_crashed_bucket().await;
        let lost_keys = &manifests[lost_indexes];
        lost_keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
        let admin = bucket.open_admin().await;
        let findings = admin.verify(&[]).await.unwrap().findings;
        assert!(findings.iter().map(|finding| &finding.object).eq(lost_keys), "{findings:?}");
        let plan = admin.plan_repair(RepairOptions::default()).await.unwrap();
        assert!(plan.needs_trusted_logs() && !plan.has_changes());

        bucket.repair(false).await;
        assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
        assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_after_an_overwritten_stream_head_shows_no_older_value() {
    let (bucket, values, manifests, logs) = create_crashed_bucket().await;
    let get_sequence = |key: &&String| {
        StreamManifest::from_bytes(&bucket.backend.read_object(key).unwrap().bytes)
            .unwrap()
            .sequence
    };
    bucket.backend.write_object(manifests.iter().max_by_key(get_sequence).unwrap(), "");
    let admin = bucket.open_admin().await;
    assert_eq!(admin.verify(&[]).await.unwrap().following_logs, logs[2..]);
    bucket.backend.corrupt_object(&logs[2], 30);
    let report = admin.verify(&[]).await.unwrap();
    let [finding] = &report.findings[..] else { panic!("{report}") };
    assert_eq!((&finding.object, finding.kind), (&logs[2], ObjectKind::LogSegment));
    assert!(admin.plan_repair(RepairOptions::default()).await.unwrap().needs_trusted_logs());
    bucket.repair(false).await;
    assert_eq!(count_corrupt_keys(&bucket, &values).await, ROUND_KEY_COUNT);
}
