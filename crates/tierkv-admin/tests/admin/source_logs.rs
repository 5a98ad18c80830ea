//! The logs from which a provisional run was built.

use crate::bucket::{Bucket, create_options, format_key};

#[tokio::test(start_paused = true)]
async fn restored_log_is_not_dropped_because_another_source_log_is_lost() {
    let (bucket, mut log_keys) = (Bucket::create().await, Vec::new());
    let owner = bucket.start_owner(1 << 20).await;
    for index in 0..8 {
        owner.submit_write(&format_key(index), Some("value".into())).wait().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let new_key =
            bucket.backend.list_keys("/log/").into_iter().find(|key| !log_keys.contains(key));
        log_keys.push(new_key.unwrap());
    }
    drop(owner);
    let (objects, [first, second]) = (bucket.take_snapshot(), [&log_keys[1], &log_keys[3]]);
    bucket.backend.remove_object(first);
    // The second owner replaces the older manifest, which also names the logs.
    for _ in 0..2 {
        assert_eq!(bucket.read_values().await[1], None);
    }
    bucket.backend.remove_object(second);
    bucket.backend.write_object(first, objects[first].clone());

    let admin = bucket.open_admin().await;
    let findings = admin.verify(&[]).await.unwrap().findings;
    assert!(findings.iter().any(|finding| finding.object == *second), "{findings:?}");
    let error = admin.plan_repair(create_options(true)).await.err().unwrap().to_string();
    assert!(error.starts_with(&format!("{first} has")) && error.contains(second), "{error}");
    bucket.backend.write_object(second, objects[second].clone());
    bucket.repair(true).await;
    assert_eq!(bucket.read_values().await[..8], vec![Some(Some("value".into())); 8]);
}
