use std::sync::{Arc, Mutex};

use tierkv_admin::{ObjectKind, Problem, RepairOptions};
use tierkv_store::{Fault, FaultRule};

use crate::bucket::{Bucket, KEY_COUNT, NamedProcess, Snapshot, Values, take_snapshot};

const MANIFEST_KEYS: [&str; 2] = ["n00000/manifest/0", "n00000/manifest/1"];

/// Returns the values after each step, and the bucket after each change of an object and each
/// reply, with the number of steps that were acknowledged by then.
async fn record_history() -> (Vec<Values>, Vec<(usize, Snapshot)>) {
    let bucket = Bucket::create().await;
    let history = Arc::new(Mutex::new((vec![vec![None; KEY_COUNT]], Vec::new())));
    let observed = history.clone();
    bucket.backend.set_observer(move |_, objects| {
        let (states, snapshots) = &mut *observed.lock().unwrap();
        snapshots.push((states.len() - 1, take_snapshot(objects)));
    });
    let (mut owner, mut values) = (bucket.start_owner(24 << 10).await, vec![None; KEY_COUNT]);
    for step in 0..12 {
        match step {
            4 => {
                drop(owner);
                owner = bucket.start_owner(24 << 10).await;
            }
            8 => {
                owner.namespace.clear().wait().await.unwrap();
                values.fill(None);
            }
            _ => owner.write_round(step, &mut values).await,
        }
        let snapshot = bucket.take_snapshot();
        let (states, snapshots) = &mut *history.lock().unwrap();
        states.push(values.clone());
        snapshots.push((step + 1, snapshot));
    }
    history.lock().unwrap().clone()
}

#[tokio::test(start_paused = true)]
async fn loss_of_either_object_at_any_moment_never_shows_an_older_value() {
    let (states, snapshots) = record_history().await;
    let (mut corrupt_count, mut lossless_count) = (0, 0);
    for (index, (step, snapshot)) in snapshots.iter().enumerate() {
        for key in MANIFEST_KEYS {
            let bucket = Bucket::restore(snapshot, 1);
            match index % 2 {
                0 => assert!(bucket.backend.remove_object(key)),
                _ => bucket.backend.corrupt_object(key, 20),
            }
            assert!(bucket.repair(false).await.contains(key));
            let repaired = bucket.take_snapshot();
            let values = bucket.read_values().await;
            for (key_index, value) in values.iter().enumerate() {
                let allowed = states[*step..].iter().take(2).map(|state| &state[key_index]);
                assert!(
                    value.is_none()
                        || allowed.into_iter().any(|allowed| Some(allowed) == value.as_ref()),
                    "snapshot {index} of step {step} without {key}: key {key_index} is {value:?}"
                );
            }
            if !values.contains(&None) {
                lossless_count += 1;
                continue;
            }
            corrupt_count += 1;
            // Only the keys of the last acknowledged step and of the step in flight are uncertain.
            assert!(values.iter().skip((step + 1) % 3).step_by(3).all(Option::is_some));
            let bucket = Bucket::restore(&repaired, 2);
            bucket.repair(true).await;
            let expected: Vec<_> = values.into_iter().map(|value| Some(value.flatten())).collect();
            assert_eq!(bucket.read_values().await, expected);
        }
    }
    assert!(corrupt_count > 10 && lossless_count > 10, "{corrupt_count} and {lossless_count}");
}

#[tokio::test(start_paused = true)]
async fn idle_namespace_loses_nothing_even_on_a_faulty_store() {
    let (original, values) = Bucket::create_with_data().await;
    for seed in 1..20 {
        let bucket = Bucket::restore(&original.take_snapshot(), seed);
        bucket.backend.corrupt_object(MANIFEST_KEYS[seed as usize % 2], 30);
        let report = bucket.open_admin().await.verify(&[]).await.unwrap();
        let [finding] = &report.findings[..] else { panic!("{report}") };
        assert_eq!((finding.kind, finding.problem), (ObjectKind::Manifest, Problem::Corrupt));
        assert_eq!(report.affected_slots, [0..=16383]);

        let faults = [Fault::LostAck, Fault::TornWrite { is_acknowledged: true }, Fault::Conflict];
        bucket.backend.set_faults(faults.map(|fault| FaultRule::new(fault).with_probability(0.2)));
        bucket.repair(false).await;
        bucket.backend.clear_faults();
        assert!(bucket.read_values().await.into_iter().eq(values.iter().cloned().map(Some)));
    }
}

#[tokio::test(start_paused = true)]
async fn namespace_without_manifests_is_emptied_only_on_request() {
    let (bucket, _) = Bucket::create_with_data().await;
    MANIFEST_KEYS.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    let before = bucket.take_snapshot();
    assert!(bucket.repair(false).await.contains("stays unavailable"));
    let options = RepairOptions { drops_damaged: true, ..Default::default() };
    assert!(bucket.open_admin().await.plan_repair(options).await.is_err());
    assert!(bucket.take_snapshot() == before);

    assert!(bucket.repair(true).await.contains("EMPTY"));
    assert_eq!(bucket.read_values().await, vec![Some(None); KEY_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn outdated_plan_is_refused() {
    let (bucket, mut values) = Bucket::create_with_data().await;
    let admin = bucket.open_admin().await;
    let plan =
        admin.plan_repair(RepairOptions { accepts_rollback: true, ..Default::default() }).await;
    bucket.start_owner(1 << 20).await.write_round(99, &mut values).await;
    let error = admin.apply_repair(&plan.unwrap()).await.unwrap_err();
    assert!(format!("{error:#}").contains("changed after the plan"), "{error:#}");
    assert!(bucket.read_values().await.into_iter().eq(values.into_iter().map(Some)));
}

#[tokio::test(start_paused = true)]
async fn cluster_record_and_its_copy_restore_each_other() {
    let (bucket, values) = Bucket::create_with_data().await;
    let original = bucket.take_snapshot();
    for (key, is_removed) in [("cluster", true), ("cluster", false), ("cluster-copy", false)] {
        match is_removed {
            true => assert!(bucket.backend.remove_object(key)),
            false => bucket.backend.corrupt_object(key, 20),
        }
        assert_eq!(
            bucket.open_admin().await.verify(&[]).await.unwrap().lost_cluster_records,
            [key]
        );
        assert!(bucket.repair(false).await.starts_with(&format!("{key} is lost")));
        assert!(bucket.take_snapshot() == original);
    }
    assert!(bucket.read_values().await.into_iter().eq(values.into_iter().map(Some)));
}

#[tokio::test(start_paused = true)]
async fn erasure_is_pending_while_the_objects_of_an_emptied_namespace_remain() {
    let (bucket, _) = Bucket::create_with_data().await;
    let receipt_ms = bucket.start_owner(1 << 20).await.namespace.get_time_ms();
    MANIFEST_KEYS.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    bucket.repair(true).await;
    let owner = bucket.start_owner(1 << 20).await;
    assert!(!bucket.backend.list_keys("/table/").is_empty());
    assert!(!owner.namespace.is_erased(receipt_ms));
}

/// Commits one round, and returns the keys of its log segment and its manifest.
async fn write_last_commit(
    bucket: &Bucket,
    owner: &NamedProcess,
    values: &mut Values,
) -> Vec<String> {
    let earlier_logs = bucket.backend.list_keys("/log/");
    owner.write_round(20, values).await;
    let mut keys = bucket.backend.list_keys("/log/");
    keys.retain(|key| !earlier_logs.contains(key));
    keys.push(MANIFEST_KEYS[owner.namespace.get_published_sequence() as usize % 2].into());
    keys
}

#[tokio::test(start_paused = true)]
async fn gap_in_the_logs_after_the_surviving_manifest_makes_every_key_uncertain() {
    let (bucket, mut values) = Bucket::create_with_data().await;
    let owner = bucket.start_owner(1 << 20).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let lost_keys = write_last_commit(&bucket, &owner, &mut values).await;
    // The next batch is uploaded, but never published.
    bucket.backend.set_faults([FaultRule::new(Fault::Unavailable).with_key("/manifest/")]);
    let mut unpublished_values = values.clone();
    let write = owner.write_round(21, &mut unpublished_values);
    assert!(tokio::time::timeout(std::time::Duration::from_secs(1), write).await.is_err());

    let bucket = Bucket::restore(&bucket.take_snapshot(), 1);
    lost_keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    bucket.repair(false).await;
    assert_eq!(bucket.read_values().await, vec![None; KEY_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn loss_of_a_manifest_and_its_log_is_not_repaired_by_default() {
    let (bucket, mut values) = Bucket::create_with_data().await;
    let owner = bucket.start_owner(1 << 20).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let lost_keys = write_last_commit(&bucket, &owner, &mut values).await;

    let bucket = Bucket::restore(&bucket.take_snapshot(), 1);
    lost_keys.iter().for_each(|key| assert!(bucket.backend.remove_object(key)));
    let (before, admin) = (bucket.take_snapshot(), bucket.open_admin().await);
    for drops_damaged in [false, true] {
        let options = RepairOptions { namespaces: vec![0], drops_damaged, ..Default::default() };
        let plan = admin.plan_repair(options).await.unwrap();
        admin.apply_repair(&plan).await.unwrap();
        assert!(bucket.take_snapshot() == before);
        assert!(plan.needs_trusted_logs() && plan.to_string().contains("--accept-lost-writes"));
    }
}
