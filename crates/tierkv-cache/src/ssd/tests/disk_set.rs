use futures::future::join_all;

use super::*;
use crate::disk::{DiskFaults, DiskSet};

const SEGMENT_COUNT: u64 = 120;

fn combine_disks(disks: &[Arc<MemoryDisk>]) -> Arc<dyn Disk> {
    disks.iter().for_each(|disk| disk.release_lock());
    let extra_disks = disks[1..].iter().map(|disk| disk.clone() as Arc<dyn Disk>);
    DiskSet::combine_disks(disks[0].clone(), extra_disks.collect())
}

async fn open_on_disks(disks: &[Arc<MemoryDisk>]) -> Arc<DiskCache> {
    open_with_config(combine_disks(disks), DiskCacheConfig::new(64 << 20, CLUSTER_ID)).await
}

async fn fill_disks(disks: &[Arc<MemoryDisk>]) -> Arc<DiskCache> {
    let cache = open_on_disks(disks).await;
    for id in (0..SEGMENT_COUNT).map(create_id) {
        write_segment(&cache, id, &[create_row(id, 0, 100)], COLD_HEAT).await;
    }
    cache
}

async fn count_cached_segments(cache: &DiskCache) -> usize {
    let ids = (0..SEGMENT_COUNT).map(create_id);
    let lookups = ids.map(async |id| count_hits(cache, id, &[create_row(id, 0, 100)]).await);
    join_all(lookups).await.into_iter().sum()
}

#[tokio::test(start_paused = true)]
async fn added_disk_keeps_most_files_and_the_others_are_deleted() {
    let disks = [1, 2, 3].map(MemoryDisk::new);
    drop(fill_disks(&disks[..2]).await);
    assert!(disks[..2].iter().all(|disk| (45..75).contains(&disk.take_snapshot().len())));
    assert_eq!(count_cached_segments(&*open_on_disks(&disks[..2]).await).await, 120);

    let cache = open_on_disks(&disks).await;
    cache.flush().await;
    let cached_count = count_cached_segments(&cache).await;
    assert!((65..95).contains(&cached_count), "{cached_count}");
    assert_eq!(disks.iter().map(|disk| disk.take_snapshot().len()).sum::<usize>(), cached_count);
}

#[tokio::test(start_paused = true)]
async fn purge_needs_every_disk_and_finds_the_files_of_another_order() {
    let mut disks = [1, 2, 3].map(MemoryDisk::new);
    drop(fill_disks(&disks).await);
    disks.swap(1, 2);
    let cache = open_on_disks(&disks).await;
    disks[2].set_faults(DiskFaults { error_probability: 1.0, ..DiskFaults::default() });
    assert!(cache.retain_segments(NAMESPACE, &BTreeSet::new()).await.is_err());
    disks[2].set_faults(DiskFaults::default());
    cache.retain_segments(NAMESPACE, &BTreeSet::new()).await.unwrap();
    assert_eq!(disks.map(|disk| disk.get_used_bytes()), [0; 3]);
}

/// A changed ID keeps erasure pending until an operator has destroyed the former files.
#[tokio::test(start_paused = true)]
async fn persistent_id_changes_if_any_disk_is_omitted_or_replaced() {
    let (env, disks) = (Env::for_test(1), [1, 2, 3].map(MemoryDisk::new));
    let load_id = async |disks: &[Arc<MemoryDisk>]| {
        let directory = CacheDirectory::open(&env, combine_disks(disks)).await.unwrap();
        let id = directory.load_persistent_id(&env).await;
        assert_eq!(directory.list_states().await.unwrap(), ["directory-id"]);
        id
    };
    let id = load_id(&disks).await;
    assert_ne!(load_id(&disks[..2]).await, id);
    assert_eq!(load_id(&disks).await, id);
    disks[2].restore_snapshot(Default::default());
    assert_ne!(load_id(&disks).await, id);
}

#[tokio::test(start_paused = true)]
async fn each_disk_adds_its_own_reads_in_flight() {
    for (disk_count, expected_ms) in [(1, 20), (2, 10)] {
        let disks = Vec::from_iter((0..disk_count).map(MemoryDisk::new));
        let cache = fill_disks(&disks).await;
        let faults = DiskFaults { latency: Duration::from_millis(10), ..DiskFaults::default() };
        disks.iter().for_each(|disk| disk.set_faults(faults));
        let start_time = Instant::now();
        assert_eq!(count_cached_segments(&cache).await, 120);
        assert_eq!(start_time.elapsed(), Duration::from_millis(expected_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn hung_disk_delays_no_lookup_of_the_others() {
    let disks = [1, 2, 3].map(MemoryDisk::new);
    let cache = fill_disks(&disks).await;
    let expected_count = SEGMENT_COUNT as usize - disks[1].take_snapshot().len();
    disks[1].set_faults(DiskFaults { latency: Duration::from_secs(3600), ..DiskFaults::default() });
    for _ in 0..50 {
        assert_eq!(count_cached_segments(&cache).await, expected_count);
    }
    assert!(cache.is_bypassed());
}
