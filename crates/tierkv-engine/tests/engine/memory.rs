//! What stays in RAM, and what short requests for long rows may allocate.

use tierkv_engine::{Read, WriteError};
use tierkv_runtime::instrument::take_probe_counts;

use crate::harness::{Cluster, Node, get_reply, write_value};

/// Returns a node on which each of `keys` has 1 MB, and is only in the store.
async fn create_long_rows(cluster: &Cluster, keys: &[&str]) -> Node {
    let node = cluster.take_over().await;
    for key in keys {
        node.set(key, &"v".repeat(1_000_000)).await;
    }
    node.namespace.flush_memtable().await.unwrap();
    node.evict_rows();
    node
}

#[tokio::test(start_paused = true)]
async fn written_and_absent_keys_are_answered_from_ram_until_an_eviction() {
    let node = Cluster::create(1).await.take_over().await;
    let read_cached = || {
        let guard = node.engine.get_row_cache().pin();
        ["written", "deleted", "absent"].map(|key| {
            node.namespace.read_cached(&guard, node.hash_key(key), 0).map(|record| record.is_some())
        })
    };
    node.set("written", "value").await;
    node.set("deleted", "value").await;
    node.namespace.flush_memtable().await.unwrap();
    let delete = node.submit_write("deleted", None, None);
    assert_eq!(read_cached(), [Some(true), Some(true), Some(false)]);
    get_reply(delete).await.unwrap();
    node.namespace.flush_memtable().await.unwrap();
    assert_eq!(read_cached(), [Some(true), Some(false), Some(false)]);
    node.evict_rows();
    assert_eq!(read_cached(), [None; 3]);
}

#[tokio::test(start_paused = true)]
async fn repeated_keys_and_concurrent_reads_share_one_copy_of_a_row() {
    let node = create_long_rows(&Cluster::create(1).await, &["cold"]).await;
    node.set("dirty", &"v".repeat(1_000_000)).await;
    for key in ["cold", "dirty"] {
        let reads = (0..50).map(|_| node.namespace.read(&[node.hash_key(key); 100]).wait());
        let snapshots = futures::future::try_join_all(reads).await.unwrap();
        let records = snapshots.iter().flat_map(|snapshot| snapshot.records.iter().flatten());
        let addresses: Vec<_> = records.map(|record| record.as_bytes().as_ptr()).collect();
        assert!(addresses == [addresses[0]; 5000], "{key}");
    }
    assert_eq!(take_probe_counts()["engine.row_load_shared"], 49);
}

#[tokio::test(start_paused = true)]
async fn loaded_rows_count_against_a_limit_while_reads_hold_them() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.read_memory_bytes = 1_500_000;
    let node = create_long_rows(&cluster, &["a", "b", "c"]).await;
    let read = |key| Read::wait(node.namespace.read(&[node.hash_key(key)]));
    let snapshots = [read("a").await.unwrap(), read("b").await.unwrap()];
    assert!(read("c").await.is_err());
    drop(snapshots);
    assert!(read("c").await.unwrap().records[0].is_some());
}

#[tokio::test(start_paused = true)]
async fn transaction_stops_growing_at_the_limit_of_the_write_queue() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.write_queue_bytes = 5_000_000;
    let node = cluster.take_over().await;
    let hasher = cluster.record.get_hasher();
    let request = node.create_request("{tag}", move |transaction, _| {
        let names: Vec<_> = (0..100).map(|index| format!("{{tag}}{index}")).collect();
        let keys = names.iter().map(|name| hasher.hash_key(name.as_bytes()));
        let value = "v".repeat(1_000_000);
        keys.clone().for_each(|key| write_value(transaction, key, Some(&value), None));
        assert_eq!(keys.filter_map(|key| transaction.get(key)).count(), 5);
        String::new()
    });
    assert!(matches!(get_reply(node.namespace.submit(request)).await, Err(WriteError::QueueFull)));
    assert_eq!(node.get("{tag}0").await, None);
}
