//! A repair can be repeated, and names the time from which deletes must be.

use tierkv_admin::RepairOptions;
use tierkv_format::id::get_manifest_key;

use crate::bucket::{Bucket, KEY_COUNT};

#[tokio::test(start_paused = true)]
async fn interrupted_repair_of_two_lost_manifests_needs_no_further_option() {
    for unwritten_index in [0, 1] {
        let (bucket, _) = Bucket::create_with_data().await;
        (0..2).for_each(|index| _ = bucket.backend.remove_object(&get_manifest_key(0, index)));
        bucket.repair(true).await;
        bucket.backend.remove_object(&get_manifest_key(0, unwritten_index));
        let options =
            RepairOptions { namespaces: vec![0], drops_damaged: true, ..Default::default() };
        bucket.repair_with_options(options).await;
        assert_eq!(bucket.read_values().await, vec![Some(None); KEY_COUNT]);
    }
}

#[tokio::test(start_paused = true)]
async fn accepted_rollback_names_a_time_before_the_lost_deletes() {
    let (bucket, _) = Bucket::create_with_data().await;
    let copy_ms = bucket.open_admin().await.env.get_unix_ms();
    // The first repair raises the clock from which it takes that time.
    for _ in 0..3 {
        tokio::time::sleep(std::time::Duration::from_secs(3600)).await;
        let plan = bucket
            .repair_with_options(RepairOptions { accepts_rollback: true, ..Default::default() })
            .await;
        let (_, rest) = plan.split_once("repeat the deletes made since ").expect(&plan);
        let time = humantime::parse_rfc3339(rest.split(',').next().unwrap()).unwrap();
        let time_ms = time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64;
        assert!((copy_ms - 600_000..=copy_ms).contains(&time_ms), "{plan}");
    }
}
