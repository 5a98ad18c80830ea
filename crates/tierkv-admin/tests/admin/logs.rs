use std::time::Duration;

use tierkv_admin::{ObjectKind, Problem, RepairOptions};
use tierkv_format::id::get_manifest_key;
use tierkv_store::{Fault, FaultRule, Method};

use crate::bucket::{Bucket, KEY_COUNT, Values};

/// Returns a bucket whose last commit is in only one manifest object, and the keys of that object
/// and of the commit's log.
pub async fn create_crashed_bucket(seed: u64) -> (Bucket, Values, String, String) {
    let (bucket, mut values) = (Bucket::create().await, vec![None; KEY_COUNT]);
    let owner = bucket.start_owner(1 << 20).await;
    for round in 0..4 {
        owner.write_round(round, &mut values).await;
    }
    let head = get_manifest_key(0, owner.namespace.get_published_sequence());
    let log = bucket.backend.list_keys("/log/").pop().unwrap();
    (Bucket::restore(&bucket.take_snapshot(), seed), values, head, log)
}

/// Checks every readable key, and returns the number of the others.
pub async fn count_corrupt_keys(bucket: &Bucket, values: &Values) -> usize {
    let actual = bucket.read_values().await;
    for (actual, expected) in actual.iter().zip(values) {
        assert!(
            actual.as_ref().is_none_or(|actual| actual == expected),
            "{actual:?} is not {expected:?}"
        );
    }
    actual.iter().filter(|value| value.is_none()).count()
}

pub const ROUND_KEY_COUNT: usize = KEY_COUNT.div_ceil(3);

#[tokio::test(start_paused = true)]
async fn overwritten_head_is_reported_and_every_repair_keeps_its_commit() {
    for accepts_rollback in [false, true] {
        let (bucket, values, head, log) = create_crashed_bucket(1).await;
        bucket.backend.write_object(&head, "");
        let admin = bucket.open_admin().await;
        let report = admin.verify(&[]).await.unwrap();
        let [finding] = &report.findings[..] else { panic!("{report}") };
        assert_eq!((&finding.object, &report.following_logs), (&head, &vec![log]));

        let plan =
            admin.plan_repair(RepairOptions { accepts_rollback, ..Default::default() }).await;
        admin.apply_repair(&plan.unwrap()).await.unwrap();
        assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
        assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_after_an_overwritten_head_is_given_up_only_on_request() {
    let (bucket, values, head, log) = create_crashed_bucket(1).await;
    bucket.backend.write_object(&head, "");
    bucket.backend.corrupt_object(&log, 30);
    let admin = bucket.open_admin().await;
    let report = admin.verify(&[]).await.unwrap();
    let [finding] = &report.findings[..] else { panic!("{report}") };
    assert_eq!((finding.kind, finding.problem), (ObjectKind::LogSegment, Problem::Corrupt));
    let plan = admin.plan_repair(RepairOptions::default()).await.unwrap();
    assert!(plan.needs_trusted_logs() && !plan.has_changes());
    bucket.repair(false).await;
    assert!(count_corrupt_keys(&bucket, &values).await >= ROUND_KEY_COUNT);
}

#[tokio::test(start_paused = true)]
async fn incomplete_listing_does_not_make_repair_undo_a_commit() {
    for seed in 1..16 {
        let (bucket, values, head, _) = create_crashed_bucket(seed).await;
        bucket.backend.remove_object(&head);
        bucket
            .backend
            .set_faults([FaultRule::new(Fault::OmitListEntry).with_key("/log/").with_count(1)]);
        bucket.repair(false).await;
        assert_eq!(count_corrupt_keys(&bucket, &values).await, ROUND_KEY_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn log_that_reads_again_is_restored_instead_of_dropped() {
    let (bucket, values, ..) = create_crashed_bucket(1).await;
    let log = bucket.backend.list_keys("/log/").remove(1);
    bucket.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(&log)]);
    assert_eq!(count_corrupt_keys(&bucket, &values).await, ROUND_KEY_COUNT);
    let bucket = Bucket::restore(&bucket.take_snapshot(), 2);
    assert!(bucket.repair(true).await.contains(&format!("{log} is intact again")));
    assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}

#[tokio::test(start_paused = true)]
async fn plan_finds_no_damage_in_objects_that_the_owner_replaced_meanwhile() {
    let (bucket, ..) = create_crashed_bucket(1).await;
    let (owner, admin) = (bucket.start_owner(1 << 20).await, bucket.open_admin().await);
    let delay = FaultRule::new(Fault::Latency(Duration::from_secs(4))).with_method(Method::Get);
    bucket.backend.set_faults([delay.with_key("/log/")]);
    let flush = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        owner.namespace.flush_memtable().await.unwrap();
    };
    let (plan, ()) = tokio::join!(admin.plan_repair(RepairOptions::default()), flush);
    assert!(bucket.backend.list_keys("/log/").is_empty());
    assert_eq!(plan.unwrap().to_string(), "");
}

#[tokio::test(start_paused = true)]
async fn agreeing_incomplete_listings_do_not_make_repair_undo_a_commit() {
    for seed in 1..40 {
        let (bucket, values, head, _) = create_crashed_bucket(seed).await;
        bucket.backend.remove_object(&head);
        let rule = FaultRule::new(Fault::OmitListEntry).with_key("/log/");
        bucket.backend.set_faults([rule.with_count(4)]);
        bucket.repair(false).await;
        assert_eq!(count_corrupt_keys(&bucket, &values).await, ROUND_KEY_COUNT, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawn_damage_is_not_reported() {
    let (bucket, ..) = create_crashed_bucket(1).await;
    let key = bucket.backend.list_keys("/log/").remove(0);
    bucket.backend.set_faults([FaultRule::new(Fault::NotFound).with_key(&key)]);
    drop(bucket.start_owner(1 << 20).await);
    bucket.backend.clear_faults();
    drop(bucket.start_owner(1 << 20).await);
    assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
}
