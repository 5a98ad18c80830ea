//! Damage in a format that has a ledger, but no erase blocks.

use tierkv_admin::{Admin, RepairOptions};
use tierkv_engine::{ClusterSettings, update_cluster_record};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{ClusterRecord, Feature, FeatureSet, Manifest};
use tierkv_runtime::instrument::plant_bug;

use crate::bucket::{Bucket, create_options};

async fn open_earlier_format(bucket: &Bucket) -> Admin {
    let mut admin = bucket.open_admin().await;
    let features = &mut admin.cluster_record.features;
    *features = FeatureSet::from_bits(features.to_bits() & !(1 << Feature::EraseBlocks as u32));
    admin
}

async fn create_bucket_with_lost_erasure() -> Bucket {
    let mut bucket = Bucket::create().await;
    bucket.erase_block = ClusterSettings::FOREVER;
    let owner = bucket.start_owner(1 << 20).await;
    owner.erase_key("key").await;
    owner.namespace.flush_memtable().await.unwrap();
    drop(owner);
    for key in bucket.list_table_segments().await {
        bucket.backend.remove_object(&key);
    }
    bucket
}

#[tokio::test(start_paused = true)]
async fn upgrade_is_refused_beside_a_lost_table() {
    let (bucket, _) = Bucket::create_with_data().await;
    let admin = open_earlier_format(&bucket).await;
    admin.check_upgrade(FeatureSet::STABLE).await.unwrap();
    bucket.backend.remove_object(&bucket.list_table_segments().await[0]);
    admin.check_upgrade(FeatureSet::STABLE).await.unwrap_err();
    bucket.start_owner(1 << 20).await.merge_all_runs().await;
    admin.check_upgrade(FeatureSet::STABLE).await.unwrap_err();
    bucket.repair(true).await;
    admin.check_upgrade(FeatureSet::STABLE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn erasure_that_a_repair_drops_before_the_upgrade_blocks_after_it() {
    let bucket = create_bucket_with_lost_erasure().await;
    let admin = open_earlier_format(&bucket).await;
    let plan = admin.plan_repair(create_options(true)).await.unwrap();
    assert!(plan.to_string().contains("every record of an ERASE may be lost"), "{plan}");
    admin.apply_repair(&plan).await.unwrap();
    let owner = bucket.start_owner(1 << 20).await;
    assert!(owner.submit_write("key", Some("value".into())).wait().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn upgrade_is_refused_until_the_blocks_of_dropped_erasures_end() {
    for ends_erase_blocks in [true, false] {
        let bucket = create_bucket_with_lost_erasure().await;
        let admin = open_earlier_format(&bucket).await;
        admin.apply_repair(&admin.plan_repair(create_options(true)).await.unwrap()).await.unwrap();
        let error = format!("{:#}", admin.check_upgrade(FeatureSet::STABLE).await.unwrap_err());
        assert!(
            error.contains("stop all nodes, and run `tierkv repair --end-erase-blocks --apply`")
        );
        assert!(!error.contains("tierkv verify"), "{error}");
        if ends_erase_blocks {
            let options = RepairOptions { ends_erase_blocks, ..create_options(false) };
            admin.apply_repair(&admin.plan_repair(options).await.unwrap()).await.unwrap();
        } else {
            tokio::time::advance(ClusterSettings::default().erase_block * 2).await;
        }
        admin.check_upgrade(FeatureSet::STABLE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_is_refused_although_an_earlier_owner_has_dropped_the_lost_ranges() {
    for bug in [None, Some("upgrade_has_no_markers")] {
        plant_bug(bug);
        let bucket = create_bucket_with_lost_erasure().await;
        let admin = open_earlier_format(&bucket).await;
        admin.apply_repair(&admin.plan_repair(create_options(true)).await.unwrap()).await.unwrap();
        for key in [0, 1].map(|index| get_manifest_key(0, index)) {
            let stored = Manifest::from_bytes(&bucket.backend.read_object(&key).unwrap().bytes);
            let manifest = Manifest { lost_erasures: Vec::new(), ..stored.unwrap() };
            bucket.backend.write_object(&key, manifest.to_bytes());
        }
        assert_eq!(admin.check_upgrade(FeatureSet::STABLE).await.is_ok(), bug.is_some());
        let options = RepairOptions { ends_erase_blocks: true, ..create_options(false) };
        admin.apply_repair(&admin.plan_repair(options).await.unwrap()).await.unwrap();
        admin.check_upgrade(FeatureSet::STABLE).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn upgrade_restores_the_erase_block_that_an_earlier_tool_has_dropped() {
    for (bug, expected) in [(None, Some(5)), (Some("upgrade_has_no_markers"), None)] {
        plant_bug(bug);
        let bucket = Bucket::create().await;
        for block_ms in [Some(9), Some(5), None] {
            let Admin { env, store, .. } = bucket.open_admin().await;
            let change = |record: &mut ClusterRecord| record.settings.erase_block_ms = block_ms;
            update_cluster_record(&env, &store, change).await.unwrap();
            open_earlier_format(&bucket).await.save_erase_block().await.unwrap();
        }
        open_earlier_format(&bucket).await.restore_erase_block().await.unwrap();
        assert_eq!(bucket.open_admin().await.cluster_record.settings.erase_block_ms, expected);
    }
}
