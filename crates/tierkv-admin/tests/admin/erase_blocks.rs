//! `--drop-damaged` keeps each erase block of which a record is readable (B6).

use futures::future::join_all;
use tierkv_engine::{ClusterSettings, WriteError};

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
    let mut ticket = owner.submit_request("unblocked", |transaction, key| {
        vec![u8::from(transaction.unblock_key(key) == Some(true))]
    });
    assert_eq!(ticket.wait().await.unwrap().reply, [1]);
    owner.namespace.flush_memtable().await.unwrap();
    (bucket, owner)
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
        assert!(bucket.repair(true).await.contains("repeat the erasures"));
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
