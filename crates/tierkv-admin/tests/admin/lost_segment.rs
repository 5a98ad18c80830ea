use std::collections::BTreeSet;

use tierkv_admin::ObjectKind;
use tierkv_format::get_slot;
use tierkv_store::{Fault, FaultRule};

use crate::bucket::{Bucket, format_key};

#[tokio::test(start_paused = true)]
async fn damage_to_any_object_is_found_and_repaired_without_an_older_value() {
    let (original, values) = Bucket::create_with_data().await;
    let snapshot = original.take_snapshot();
    let clean = original.open_admin().await.verify(&[]).await.unwrap();
    assert_eq!(clean.findings, []);
    let (mut kinds, mut undetected_count) = (BTreeSet::new(), 0);
    let objects: Vec<_> = snapshot
        .iter()
        .filter(|(key, _)| key.contains("/log/") || key.contains("/table/"))
        .collect();
    for (key, bytes) in objects {
        for offset in [None, Some(bytes.len() / 3), Some(bytes.len() - 1)] {
            let create_damaged = || {
                let bucket = Bucket::restore(&snapshot, 1);
                match offset {
                    Some(offset) => bucket.backend.corrupt_object(key, offset),
                    None => assert!(bucket.backend.remove_object(key)),
                }
                bucket
            };
            let bucket = create_damaged();
            let report = bucket.open_admin().await.verify(&[]).await.unwrap();
            let Some(finding) = report.findings.first() else {
                undetected_count += 1;
                continue;
            };
            assert_eq!((&finding.object, report.findings.len()), (key, 1));
            kinds.insert(finding.kind);

            bucket.repair(false).await;
            let remaining = bucket.open_admin().await.verify(&[]).await.unwrap();
            assert_eq!(remaining.findings.is_empty(), finding.slots.is_empty(), "{report}");
            let mut expected = Vec::new();
            for (index, value) in bucket.read_values().await.into_iter().enumerate() {
                let slot = get_slot(format_key(index).as_bytes());
                match &value {
                    Some(value) => assert_eq!(*value, values[index], "{report}"),
                    None => {
                        assert!(finding.slots.iter().any(|range| range.contains(&slot)), "{report}")
                    }
                }
                expected.push(Some(value.flatten()));
            }

            let bucket = create_damaged();
            bucket.repair(true).await;
            assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
            assert_eq!(bucket.read_values().await, expected, "{report}");
        }
    }
    assert_eq!(undetected_count, 3 * clean.unreferenced_objects);
    for kind in [ObjectKind::LogSegment, ObjectKind::TableSegment, ObjectKind::RunIndex] {
        assert!(kinds.contains(&kind), "no {kind:?} was damaged");
    }
}

#[tokio::test(start_paused = true)]
async fn outage_or_damaged_download_is_not_a_finding() {
    let (bucket, _) = Bucket::create_with_data().await;
    let admin = bucket.open_admin().await;
    bucket.backend.set_faults([FaultRule::new(Fault::FlipDownload).with_probability(0.1)]);
    assert_eq!(admin.verify(&[]).await.unwrap().findings, []);
    let outage = FaultRule::new(Fault::Unavailable).with_method(tierkv_store::Method::Get);
    bucket.backend.set_faults([outage.with_key("/table/")]);
    assert!(admin.verify(&[]).await.unwrap_err().to_string().contains("unavailable"));
    assert!(admin.verify(&[1]).await.unwrap_err().to_string().contains("no namespace 1"));
}

#[tokio::test(start_paused = true)]
async fn segment_that_is_restored_after_compaction_recorded_its_loss_is_served_again() {
    let (original, values) = Bucket::create_with_data().await;
    original.start_owner(1 << 20).await.namespace.flush_memtable().await.unwrap();
    let snapshot = original.take_snapshot();
    let mut restored_count = 0;
    for (key, bytes) in
        snapshot.iter().filter(|(key, bytes)| key.contains("/table/") && bytes.ends_with(b"TKVS"))
    {
        let bucket = Bucket::restore(&snapshot, 1);
        bucket.backend.remove_object(key);
        let owner = bucket.start_owner(1 << 20).await;
        owner.merge_all_runs().await;
        drop(owner);
        let has_errors = bucket.read_values().await.contains(&None);
        bucket.backend.write_object(key, bytes.clone());
        let plan = bucket.repair(false).await;
        assert!(!has_errors || plan.contains("is intact again"), "{plan}");
        restored_count += usize::from(has_errors);
        assert!(bucket.read_values().await.into_iter().eq(values.iter().cloned().map(Some)));
        assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
    }
    assert!(restored_count > 0);
}
