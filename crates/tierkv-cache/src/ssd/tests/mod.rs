mod damage;
mod decoders;
mod disk_set;
mod erasure;
mod eviction;
mod levels;
mod lookups;
mod overload;
mod slow_disk;
mod standby;

use std::collections::BTreeSet;
use std::ops::Range;

use tierkv_format::{Expiry, Key, KeyHasher, Record, RecordKind};
use tokio::time::Instant;

use super::*;
use crate::disk::{Disk, MemoryDisk};

const NAMESPACE: NamespaceId = 3;
const CLUSTER_ID: u64 = 77;

fn create_id(random: u64) -> SegmentId {
    SegmentId { epoch: 1, random }
}

/// Returns a row whose value names its segment and key.
fn create_row(id: SegmentId, key_number: u64, value_length: usize) -> Record {
    let key = format!("key-{key_number}");
    let value: Vec<_> =
        format!("value-{}-{key_number};", id.random).bytes().cycle().take(value_length).collect();
    Record::new(
        KeyHasher::new(1).hash_key(key.as_bytes()),
        RecordKind::String,
        Expiry::NEVER,
        &value,
    )
}

fn create_rows(id: SegmentId, key_numbers: Range<u64>, value_length: usize) -> Vec<Record> {
    key_numbers.map(|key_number| create_row(id, key_number, value_length)).collect()
}

/// Keeps paused time from advancing until the result is dropped, as any running blocking task does.
/// A test on a real disk needs that, because a read that takes over 50 ms is a miss.
fn freeze_clock() -> std::sync::mpsc::Sender<()> {
    let (sender, receiver) = std::sync::mpsc::channel();
    tokio::task::spawn_blocking(move || receiver.recv());
    sender
}

async fn open_with_config(disk: Arc<dyn Disk>, config: DiskCacheConfig) -> Arc<DiskCache> {
    let env = Env::for_current_runtime();
    DiskCache::open(&env, CacheDirectory::open(&env, disk).await.unwrap(), config)
}

async fn open_cache(disk: &Arc<MemoryDisk>, capacity_bytes: u64) -> Arc<DiskCache> {
    disk.release_lock();
    open_with_config(disk.clone(), DiskCacheConfig::new(capacity_bytes, CLUSTER_ID)).await
}

async fn write_segment(cache: &DiskCache, id: SegmentId, rows: &[Record], heat: u8) {
    cache.write_extract(NAMESPACE, id, rows.iter().map(|row| (row.view(), heat))).await;
}

async fn fill_segment(
    cache: &DiskCache,
    id: SegmentId,
    rows: &[Record],
    heat: u8,
    source: FillSource,
) -> bool {
    let Some(fill) = cache.start_fill(NAMESPACE, id) else { return false };
    fill.write_rows(rows.iter().map(|row| (row.view(), heat)), source).await
}

/// Looks up rows that the segment has, checks every answer, and returns the number of hits.
async fn count_hits(cache: &DiskCache, id: SegmentId, rows: &[Record]) -> usize {
    let mut hit_count = 0;
    for row in rows {
        let answer = cache.get_row(NAMESPACE, id, row.get_key()).await;
        if !matches!(answer, RowLookup::Miss | RowLookup::Stalled) {
            assert_eq!(answer, RowLookup::Hit(row.clone()));
            hit_count += 1;
        }
    }
    hit_count
}
