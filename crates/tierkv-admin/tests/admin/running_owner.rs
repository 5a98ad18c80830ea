//! The read-only tools beside an owner that commits faster than the store lists.

use std::time::Duration;

use tierkv_admin::RepairOptions;
use tierkv_engine::StoredSnapshot;
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::timeout;

use crate::bucket::{Bucket, KEY_COUNT};

#[tokio::test(start_paused = true)]
async fn verify_plan_and_snapshot_succeed_beside_writes() {
    for min_stream_namespace_count in [1, 2] {
        let mut bucket = Bucket::create().await;
        bucket.min_stream_namespace_count = min_stream_namespace_count;
        bucket.gc_grace = Duration::from_secs(60);
        let (owner, admin) = (bucket.start_owner(1 << 20).await, bucket.open_admin().await);
        bucket.backend.set_faults([150, 300, 600].map(|delay_ms| {
            let rule = FaultRule::new(Fault::Latency(Duration::from_millis(delay_ms)));
            rule.with_method(Method::List).with_probability(0.5)
        }));
        let key_count = std::cell::Cell::new(0);
        let write_keys = async {
            loop {
                let key = key_count.get().to_string();
                owner.submit_expiring_write(&key, Some(key.clone()), None).wait().await.unwrap();
                key_count.update(|count| count + 1);
            }
        };
        let run_tools = async {
            for _ in 0..10 {
                assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
                assert!(!admin.plan_repair(RepairOptions::default()).await.unwrap().has_changes());
                let acknowledged_count = key_count.get();
                let snapshot = StoredSnapshot::open(bucket.create_context(), 0).await.unwrap();
                let deadline = tokio::time::Instant::now() + Duration::from_secs(10);
                let (mut record_count, mut cursor) = (0, Some(0));
                while let Some(position) = cursor {
                    let (records, next) = snapshot.scan(position, 1 << 20, deadline).await.unwrap();
                    (record_count, cursor) = (record_count + records.len(), next);
                }
                assert!(
                    record_count >= acknowledged_count,
                    "{record_count} of {acknowledged_count}"
                );
            }
        };
        tokio::select! {
            biased;
            () = write_keys => {}
            () = run_tools => {}
        }
    }
}

/// Only a wrong `node forget --exited` lets such an owner pass the stop check.
#[tokio::test(start_paused = true)]
async fn repair_beside_an_owner_loses_no_write_that_its_stream_acknowledges() {
    for (bug, writes_after_plan) in
        [(None, false), (None, true), (Some("repair_leaves_stream_open"), false)]
    {
        plant_bug(bug);
        let mut bucket = Bucket::create().await;
        let owner = bucket.write_to_stream(5, &mut vec![None; KEY_COUNT]).await;
        let write_key = async || {
            let mut ticket = owner.submit_write("key", Some("value".into()));
            matches!(timeout(Duration::from_secs(5), ticket.wait()).await, Ok(Ok(_)))
        };
        let admin = bucket.open_admin().await;
        let options = RepairOptions { accepts_rollback: true, ..RepairOptions::default() };
        let plan = admin.plan_repair(options).await.unwrap();
        if writes_after_plan {
            assert!(write_key().await);
            let error = admin.apply_repair(&plan).await.unwrap_err();
            assert!(error.to_string().contains("a node may be running"), "{error}");
        } else {
            admin.apply_repair(&plan).await.unwrap();
            assert_eq!(write_key().await, bug.is_some());
        }
    }
}
