//! A replica's SSD cache follows that of its owner.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk};
use tierkv_engine::{ForeignCache, WarmUpRole};
use tierkv_store::Fault;
use tokio::time::sleep;

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};
use crate::replicas::Standby;

const DISK_BYTES: u64 = 4 << 20;
const ROW_COUNT: usize = 12_000;

struct Pair {
    cluster: Cluster,
    owner: Node,
    standby: Standby,
    standby_disk: Arc<MemoryDisk>,
    _cache: ForeignCache,
}

async fn attach_disk(cluster: &mut Cluster) -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(1);
    let directory = CacheDirectory::open(&cluster.env, disk.clone()).await.unwrap();
    cluster.disk_cache =
        DiskCache::open(&cluster.env, directory, DiskCacheConfig::new(DISK_BYTES, 1));
    disk
}

fn create_value(index: usize, version: u8) -> String {
    format!("<{index:06}:{version}>").repeat(100)
}

async fn write_rows(node: &Node, indexes: Range<usize>, version: u8) {
    let submit = |index| {
        node.submit_write(&format!("key{index}"), Some(&create_value(index, version)), None)
    };
    for ticket in Vec::from_iter(indexes.map(submit)) {
        get_reply(ticket).await.unwrap();
    }
    node.namespace.flush_memtable().await.unwrap();
}

async fn read_rows(node: &Node, indexes: Range<usize>, version: u8) {
    for index in indexes {
        assert_eq!(node.get(&format!("key{index}")).await, Some(create_value(index, version)));
    }
    node.evict_rows();
}

impl Pair {
    /// The data is three times the size of each disk. No heat summary is swept after the start.
    async fn start() -> Self {
        let mut cluster = Cluster::create(1).await;
        cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
        cluster.tree_config.segment_bytes = 512 << 10;
        write_rows(&cluster.take_over().await, 0..ROW_COUNT, 0).await;
        attach_disk(&mut cluster).await;
        let owner = cluster.take_over().await;
        let standby_disk = attach_disk(&mut cluster).await;
        let standby = Standby::follow_owner(&cluster, &owner).await;
        let mut cache = ForeignCache::new(standby.engine.clone(), 0, WarmUpRole::Standby);
        sleep_seconds(10).await;
        cache.refresh_tree().await.unwrap();
        cache.run_step().await.unwrap();
        Self { cluster, owner, standby, standby_disk, _cache: cache }
    }

    /// Returns the percentage of sampled reads of `indexes` that the standby misses. The owner loads no row.
    async fn measure_miss_percent(&self, indexes: Range<usize>) -> u64 {
        let (before, namespace) = (self.standby.engine.get_statistics(), &self.owner.namespace);
        for _ in 0..200 {
            for name in indexes.clone().map(|index| format!("key{index}")) {
                let guard = self.owner.engine.get_row_cache().pin();
                namespace.read_cached(&guard, self.owner.hash_key(&name), namespace.get_time_ms());
            }
            sleep(Duration::from_millis(17)).await;
        }
        sleep_seconds(3).await;
        let after = self.standby.engine.get_statistics();
        let sample_count = after.standby_sampled_reads_total - before.standby_sampled_reads_total;
        assert!(sample_count > 100, "{sample_count}");
        ((after.standby_sampled_misses_total - before.standby_sampled_misses_total) * 100)
            .div_ceil(sample_count)
    }

    fn is_on_standby_disk(&self, index: usize, version: u8) -> bool {
        let marker = &create_value(index, version).into_bytes()[..20];
        let files = self.standby_disk.take_snapshot();
        files.values().any(|bytes| bytes.windows(marker.len()).any(|window| window == marker))
    }
}

#[tokio::test(start_paused = true)]
async fn standby_has_the_owners_hot_rows_through_flushes_and_its_takeover() {
    let pair = Pair::start().await;
    assert!(pair.measure_miss_percent(0..200).await > 90);
    let count_downloads =
        || pair.standby.engine.get_tree_context().get_statistics().warm_up_fetched_bytes_total;
    let downloaded_bytes = count_downloads();
    read_rows(&pair.owner, 0..200, 0).await;
    sleep_seconds(1).await;
    assert_eq!((pair.measure_miss_percent(0..200).await, count_downloads()), (0, downloaded_bytes));

    for version in 1..=8 {
        write_rows(&pair.owner, 100..3000, version).await;
        assert_eq!(pair.measure_miss_percent(0..200).await, 0, "version {version}");
    }
    assert!(pair.owner.engine.get_tree_context().get_statistics().compaction_steps_total > 0);
    pair.owner.client.set_client_faults([Fault::Unavailable.into()]);
    let (successor, _) = pair.standby.take_over(&pair.cluster).await;
    successor.evict_rows();
    read_rows(&successor, 0..100, 0).await;
    read_rows(&successor, 100..200, 8).await;
    let statistics = successor.engine.get_tree_context().get_statistics();
    assert_eq!(statistics.read_fetches_total, 0);
}

#[tokio::test(start_paused = true)]
async fn replica_reads_its_former_tree_while_it_cannot_load_the_next() {
    let pair = Pair::start().await;
    read_rows(&pair.owner, 0..200, 0).await;
    pair.standby.client.set_client_faults([Fault::Unavailable.into()]);
    write_rows(&pair.owner, 100..300, 1).await;
    assert_eq!(pair.measure_miss_percent(0..200).await, 0);
    let replica = pair.standby.engine.get_replica(0).unwrap();
    assert!(replica.get_next_tree().is_some());
    pair.standby.client.set_client_faults([]);
    sleep_seconds(15).await;
    assert!(replica.get_next_tree().is_none());
    assert_eq!(pair.measure_miss_percent(0..200).await, 0);
}

#[tokio::test(start_paused = true)]
async fn purge_removes_reported_rows_also_if_their_report_arrives_later() {
    for is_report_late in [false, true] {
        let mut pair = Pair::start().await;
        read_rows(&pair.owner, 0..1, 0).await;
        sleep_seconds(1).await;
        assert!(pair.is_on_standby_disk(0, 0) && !pair.is_on_standby_disk(1, 0));
        if is_report_late {
            pair.standby.pause_feed();
        }
        read_rows(&pair.owner, 1..2, 0).await;
        pair.owner.delete("key0").await;
        pair.owner.delete("key1").await;
        let receipt_ms = pair.owner.namespace.get_time_ms();
        while !pair.owner.namespace.is_erased(receipt_ms) {
            sleep_seconds(10).await;
        }
        pair.standby.engine.purge_caches(0).await.unwrap();
        pair.standby.resume_feed();
        for _ in 0..20 {
            assert!(!pair.is_on_standby_disk(0, 0) && !pair.is_on_standby_disk(1, 0));
            sleep(Duration::from_millis(150)).await;
        }
    }
}
