//! `--drop-damaged` ends no erase block (B6, B7).

use std::time::Duration;

use futures::future::join_all;
use tierkv_admin::RepairOptions;
use tierkv_engine::{ClusterSettings, WriteError};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{Manifest, SegmentKind};

use crate::bucket::{Bucket, KEY_COUNT, NamedProcess};

fn list_erased_keys() -> Vec<String> {
    (0..100).map(|index| format!("erased:{index}")).collect()
}

/// Returns a bucket and its owner, with one run of erased keys and of the key `unblocked`.
async fn create_bucket() -> (Bucket, NamedProcess) {
    let mut bucket = Bucket::create().await;
    bucket.erase_block = ClusterSettings::FOREVER;
    let owner = bucket.start_owner(1 << 20).await;
    join_all(list_erased_keys().iter().map(|key| owner.erase_key(key))).await;
    owner.erase_key("unblocked").await;
    assert!(unblock_key(&owner, "unblocked").await);
    owner.namespace.flush_memtable().await.unwrap();
    (bucket, owner)
}

async fn unblock_key(owner: &NamedProcess, key: &str) -> bool {
    let mut ticket = owner.submit_request(key, |transaction, key| {
        vec![u8::from(transaction.unblock_key(key) == Some(true))]
    });
    ticket.wait().await.unwrap().reply == [1]
}

async fn check_blocks(owner: &NamedProcess) {
    for key in list_erased_keys() {
        let result = owner.submit_write(&key, Some("value".into())).wait().await;
        assert!(matches!(result, Err(WriteError::Erased)), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_survive_the_drop_of_newer_segments() {
    for is_merged_before_repair in [false, true] {
        let (bucket, owner) = create_bucket().await;
        let former_keys = bucket.list_table_segments().await;
        owner.write_round(0, &mut vec![None; KEY_COUNT]).await;
        owner.namespace.flush_memtable().await.unwrap();
        drop(owner);
        let segment_keys = bucket.list_table_segments().await;
        assert!(former_keys.iter().all(|key| segment_keys.contains(key)));
        for key in segment_keys.iter().filter(|key| !former_keys.contains(key)) {
            bucket.backend.remove_object(key);
        }
        if is_merged_before_repair {
            bucket.start_owner(1 << 20).await.merge_all_runs().await;
        }
        assert!(!bucket.repair(true).await.contains("--end-erase-blocks"));
        let owner = bucket.start_owner(1 << 20).await;
        check_blocks(&owner).await;
        owner.merge_all_runs().await;
        check_blocks(&owner).await;
        if !is_merged_before_repair {
            owner.submit_write("unblocked", Some("value".into())).wait().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_survive_the_loss_of_either_their_entries_or_their_copies() {
    for is_entry_lost in [false, true] {
        let (bucket, owner) = create_bucket().await;
        drop(owner);
        // The erase index is at the start of the run.
        let segment_keys = bucket.list_table_segments().await;
        assert!(segment_keys.len() > 2);
        let index = if is_entry_lost { segment_keys.len() - 1 } else { 0 };
        bucket.backend.remove_object(&segment_keys[index]);
        assert!(bucket.repair(true).await.contains("DROP"));
        check_blocks(&bucket.start_owner(1 << 20).await).await;
    }
}

/// Returns a stopped bucket with three erased keys and a row, which would fit in one segment.
async fn create_small_bucket(is_flushed: bool) -> Bucket {
    let mut bucket = Bucket::create().await;
    bucket.erase_block = Duration::from_secs(6 * 3600);
    let owner = bucket.start_owner(1 << 20).await;
    join_all(list_erased_keys()[..3].iter().map(|key| owner.erase_key(key))).await;
    owner.submit_write("row", Some("value".into())).wait().await.unwrap();
    if is_flushed {
        owner.namespace.flush_memtable().await.unwrap();
    }
    // Both manifest objects lose their embedded logs.
    tokio::time::sleep(Duration::from_secs(5)).await;
    bucket
}

fn list_logs(bucket: &Bucket) -> Vec<String> {
    let read_manifest = |index| {
        Manifest::from_bytes(&bucket.backend.read_object(&get_manifest_key(0, index))?.bytes).ok()
    };
    let head = (0..2).filter_map(read_manifest).max_by_key(|manifest| manifest.sequence).unwrap();
    head.logs.iter().map(|log| log.segment.id.get_object_key(0, SegmentKind::Log)).collect()
}

/// Writes `key_count` keys that start with `prefix`, and returns how many writes fail.
async fn count_refusals(owner: &NamedProcess, prefix: &str, key_count: usize) -> usize {
    let write = async |index| {
        owner.submit_write(&format!("{prefix}:{index}"), Some("value".into())).wait().await
    };
    join_all((0..key_count).map(write)).await.iter().filter(|result| result.is_err()).count()
}

fn damage_object(bucket: &Bucket, key: &str, is_removed: bool) {
    let mut bytes = bucket.backend.read_object(key).unwrap().bytes.to_vec();
    bytes[20] ^= 1;
    bucket.backend.write_object(key, bytes);
    if is_removed {
        bucket.backend.remove_object(key);
    }
}

#[tokio::test(start_paused = true)]
async fn damage_of_one_segment_ends_no_block_and_refuses_no_other_write() {
    for (index, is_removed) in [(0, false), (0, true), (1, false), (1, true)] {
        let bucket = create_small_bucket(true).await;
        damage_object(&bucket, &bucket.list_table_segments().await[index], is_removed);
        for prefix in ["before", "after"] {
            let owner = bucket.start_owner(1 << 20).await;
            tokio::time::sleep(Duration::from_secs(5)).await;
            assert_eq!(count_refusals(&owner, "erased", 3).await, 3);
            assert_eq!(count_refusals(&owner, prefix, 100).await, 0, "{prefix} the repair");
            drop(owner);
            assert!(!bucket.repair(true).await.contains("--end-erase-blocks"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn drop_of_a_log_refuses_only_the_keys_that_it_erased() {
    for is_removed in [false, true] {
        let bucket = create_small_bucket(false).await;
        damage_object(&bucket, &list_logs(&bucket)[0], is_removed);
        let plan = bucket.repair(true).await;
        let owner = bucket.start_owner(1 << 20).await;
        assert_eq!(count_refusals(&owner, "erased", 3).await, 3);
        assert_eq!(count_refusals(&owner, "other", 100).await, 0);
        assert!(plan.contains("--end-erase-blocks"), "{plan}");
        tokio::time::sleep(std::time::Duration::from_secs(60)).await;
        let source =
            tierkv_engine::Source { time_ms: owner.namespace.get_time_ms(), ..Default::default() };
        let error = owner.is_dropped_from("erased:0", source).await.unwrap_err();
        assert!(error.to_string().contains("dropped records of ERASE"), "{error}");
        tierkv_runtime::instrument::plant_bug(Some("import_ignores_lost_erasures"));
        assert!(!owner.is_dropped_from("erased:0", source).await.unwrap());
        tierkv_runtime::instrument::plant_bug(None);
    }
}

#[tokio::test(start_paused = true)]
async fn imported_row_passes_a_dropped_erase_only_for_an_admin() {
    let bucket = create_small_bucket(false).await;
    damage_object(&bucket, &list_logs(&bucket)[0], true);
    bucket.repair(true).await;
    let owner = bucket.start_owner(1 << 20).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    let time_ms = owner.namespace.get_time_ms();
    let source =
        tierkv_engine::Source { time_ms, accepts_lost_deletes: true, ..Default::default() };
    assert!(matches!(
        owner.import_row("erased:0", source, false).await,
        Err(WriteError::PossiblyErased)
    ));
    owner.import_row("other", source, false).await.unwrap();
    owner.import_row("erased:0", source, true).await.unwrap();
    // The key now has a row, so it is not blocked.
    owner.import_row("erased:0", source, false).await.unwrap();
    tierkv_runtime::instrument::plant_bug(Some("import_passes_lost_erasure"));
    owner.import_row("erased:1", source, false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn drop_of_both_records_refuses_writes_until_the_block_has_passed() {
    let bucket = create_small_bucket(true).await;
    bucket.list_table_segments().await.iter().for_each(|key| damage_object(&bucket, key, true));
    bucket.repair(true).await;
    bucket.start_owner(1 << 20).await.merge_all_runs().await;
    let owner = bucket.start_owner(1 << 20).await;
    assert_eq!(count_refusals(&owner, "erased", 3).await, 3);
    assert!(unblock_key(&owner, "erased:0").await);
    assert!(!unblock_key(&owner, "erased:0").await);
    assert_eq!(count_refusals(&owner, "erased", 3).await, 2);
    drop(owner);
    tokio::time::sleep(bucket.erase_block).await;
    assert_eq!(count_refusals(&bucket.start_owner(1 << 20).await, "erased", 3).await, 0);
}

#[tokio::test(start_paused = true)]
async fn emptied_namespace_refuses_writes_until_the_operator_ends_its_blocks() {
    let bucket = create_small_bucket(true).await;
    (0..2).for_each(|index| damage_object(&bucket, &get_manifest_key(0, index), true));
    assert!(bucket.repair(true).await.contains("--end-erase-blocks"));
    let owner = bucket.start_owner(1 << 20).await;
    let result = owner.submit_write("erased:1", Some("value".into())).wait().await;
    assert!(matches!(result, Err(WriteError::PossiblyErased)));
    owner.namespace.wait_for_ledger().await;
    owner.erase_key("erased:0").await;
    drop(owner);
    let options = RepairOptions { ends_erase_blocks: true, ..RepairOptions::default() };
    assert!(bucket.repair_with_options(options).await.contains("END the block"));
    assert_eq!(count_refusals(&bucket.start_owner(1 << 20).await, "erased", 3).await, 1);
}

#[tokio::test(start_paused = true)]
async fn loss_of_entries_before_their_index_is_rebuilt_ends_no_block() {
    let bucket = create_small_bucket(true).await;
    for key in bucket.list_table_segments().await {
        damage_object(&bucket, &key, true);
        bucket.repair(true).await;
    }
    assert_eq!(count_refusals(&bucket.start_owner(1 << 20).await, "erased", 3).await, 3);
}

/// The dropped object may hold the delete of a value that followed an ERASE, and that other objects hold.
#[tokio::test(start_paused = true)]
async fn drop_of_damage_withdraws_the_erased_time() {
    let (bucket, owner) = create_bucket().await;
    drop(owner);
    let store = bucket.open_admin().await.store;
    let read_erased_ms =
        async || tierkv_engine::read_head(&store, 0).await.unwrap().manifest.erased_before_ms;
    assert!(read_erased_ms().await > 0);
    bucket.backend.remove_object(&bucket.list_table_segments().await[0]);
    bucket.repair(true).await;
    assert_eq!(read_erased_ms().await, 0);
}
