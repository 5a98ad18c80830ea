use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, KeyHasher, Record, RecordKind, SlotMap};
use tierkv_runtime::Env;

use super::*;

fn create_record(key_number: u64, value: &[u8]) -> Record {
    let key = key_number.to_le_bytes();
    Record::new(KeyHasher::new(1).hash_key(&key), RecordKind::String, Expiry::NEVER, value)
}

fn create_cache<const COUNT: usize>(
    capacity_bytes: usize,
) -> (Arc<RowCache>, [Arc<RowIndex>; COUNT]) {
    let cache = RowCache::new(&Env::for_test(1), capacity_bytes);
    let create_index = |id| cache.create_index(SlotMap::new(COUNT as u16), id as u16, 0, false);
    (cache.clone(), std::array::from_fn(create_index))
}

fn get_value(cache: &RowCache, index: &RowIndex, key: Key<'_>) -> Option<Vec<u8>> {
    index.read(&cache.pin()).get(key).into_row().map(|row| row.get_record().get_value().to_vec())
}

fn write_record(index: &RowIndex, record: &Record, batch: u64) {
    index.update(|index| _ = index.write(OwnedRow::from_record(record.view()), batch));
}

/// Reads a key, inserts it on a miss, and returns whether it was a hit.
fn read_through(cache: &RowCache, index: &RowIndex, key_number: u64) -> bool {
    let record = create_record(key_number, &[0; 200]);
    let is_hit = get_value(cache, index, record.get_key()).is_some();
    if !is_hit {
        cache.fill(index, FillVersion::default(), record.view());
    }
    is_hit
}

/// `states[batch]` is the content after `batch`, so `states[flushed_batch]` stands for the sorted runs.
#[tokio::test]
async fn index_matches_a_model_of_batches_flushes_and_clears() {
    for (seed, capacity_bytes) in [0, 50_000, 64 << 20].into_iter().enumerate() {
        let cache = RowCache::new(&Env::for_test(1), capacity_bytes);
        let index = cache.create_index(SlotMap::new(1), 0, 0, true);
        let mut random = StdRng::seed_from_u64(seed as u64);
        let mut states = vec![BTreeMap::<u64, Record>::new(); 2];
        let (mut published_batch, mut flushed_batch, mut cut) = (0, 0, None);
        let (mut clearing_batches, mut loads, mut writes) =
            (BTreeSet::new(), Vec::new(), Vec::new());
        let convert_row =
            |row: Row<'_>| Some(row.to_record()).filter(|record| record.get_kind().is_value());
        for step in 0..60_000u32 {
            let key_number: u64 = random.random_range(0..6000);
            let key_bytes = key_number.to_le_bytes();
            // Some keys share four positions, which makes long overflow chains.
            let position = 2 * if key_number < 200 { key_number % 4 } else { key_number };
            let (key, open_batch) = (Key { position, bytes: &key_bytes }, states.len() - 1);
            let check_lookup = |lookup: Lookup<Row<'_>>, batch: usize| {
                let actual = match lookup {
                    Lookup::Found(row) => convert_row(row),
                    Lookup::Absent => None,
                    Lookup::Missing if capacity_bytes == 64 << 20 => panic!("all rows fit"),
                    Lookup::Missing => states[flushed_batch].get(&key_number).cloned(),
                };
                assert!(actual.as_ref() == states[batch].get(&key_number), "{seed}, step {step}");
            };
            check_lookup(index.read(&cache.pin()).get(key), published_batch);
            index.update(|index| check_lookup(index.get_newest(key).0, open_batch));
            match random.random_range(0..2000) {
                0..1000 => {
                    let value = step.to_le_bytes().repeat(random.random_range(0..100));
                    let mut record = Record::new(key, RecordKind::String, Expiry::NEVER, &value);
                    states[open_batch].insert(key_number, record.clone());
                    if step % 5 == 0 {
                        record = Record::new_tombstone(key);
                        states[open_batch].remove(&key_number);
                    }
                    write_record(&index, &record, open_batch as u64);
                    writes.push((open_batch, position));
                }
                1000..1300 => {
                    let version = index.read(&cache.pin()).validate_runs(flushed_batch as u64);
                    if let Lookup::Missing = index.read(&cache.pin()).get(key) {
                        let record = states[flushed_batch].get(&key_number).cloned();
                        loads
                            .push((version.unwrap(), record.unwrap_or(Record::new_tombstone(key))));
                    }
                }
                1300..1570 if !loads.is_empty() => {
                    let (version, record) = loads.swap_remove(random.random_range(0..loads.len()));
                    cache.fill(&index, version, record.view());
                }
                1570..1575 if step % 20 == 0 => {
                    states.push(BTreeMap::new());
                    clearing_batches.insert(open_batch + 1);
                    index.update(|index| index.queue_clear(open_batch as u64 + 1));
                }
                1570..1575 => states.push(states[open_batch].clone()),
                1575..1581 if published_batch + 1 < open_batch => {
                    published_batch += 1;
                    if clearing_batches.contains(&published_batch) {
                        index.update(|index| index.publish_clear(published_batch as u64));
                        states[..published_batch].iter_mut().for_each(BTreeMap::clear);
                        writes.retain(|(batch, _)| *batch >= published_batch);
                    }
                    index.update(|index| index.publish(published_batch as u64));
                }
                1581..1584 if cut.is_none() => {
                    cut = Some(published_batch);
                    index.update(|index| index.hold_batch(Some(published_batch as u64)));
                }
                1581..1584 => {
                    flushed_batch = cut.take().unwrap();
                    index.update(|index| {
                        for (_, position) in writes.extract_if(.., |write| write.0 <= flushed_batch)
                        {
                            for row in index.list_dirty_rows(position, flushed_batch as u64) {
                                let key_bytes =
                                    row.get_record().get_key().bytes.try_into().unwrap();
                                let expected =
                                    states[flushed_batch].get(&u64::from_le_bytes(key_bytes));
                                assert!(convert_row(row).as_ref() == expected);
                            }
                        }
                        index.hold_batch(None);
                        index.set_flushed_batch(flushed_batch as u64);
                    });
                    cache.evict_excess_rows().await;
                }
                1584 => index.remove_rows(|row| convert_row(row).is_none()).for_each(drop),
                _ => index.update(|index| index.remove_redundant_rows(position)),
            }
        }
        assert!(flushed_batch > 50 && !clearing_batches.is_empty());
    }
}

#[tokio::test]
async fn scan_and_backfill_do_not_evict_the_hot_set_of_any_index() {
    let (cache, [first, second]) = create_cache(1 << 20);
    let count_hits = || {
        let indexes = [&first, &second].into_iter().cycle();
        (0..2000).zip(indexes).filter(|(key, index)| read_through(&cache, index, *key)).count()
    };
    (0..3).for_each(|_| _ = count_hits());
    (10_000..110_000).for_each(|key| _ = read_through(&cache, &first, key));
    assert_eq!(count_hits(), 2000);
    for batch in 1..10 {
        for key in batch * 200_000..batch * 200_000 + 2000 {
            write_record(&first, &create_record(key, &[0; 200]), batch);
        }
        first.update(|index| {
            index.publish(batch);
            index.set_flushed_batch(batch);
        });
        cache.evict_excess_rows().await;
        assert!(cache.get_statistics().used_bytes <= 1 << 20);
    }
    assert_eq!(count_hits(), 2000);
}

#[tokio::test]
async fn new_hot_set_replaces_the_old_one() {
    // Each set fills four fifths of the cache.
    let (cache, [first, second]) = create_cache(1_260_000);
    for (index, first_key) in [(&first, 0), (&first, 10_000), (&second, 0)] {
        let keys = first_key..first_key + 3000;
        let count_hits = || keys.clone().filter(|key| read_through(&cache, index, *key)).count();
        (0..12).for_each(|_| _ = count_hits());
        let hit_count = count_hits();
        assert!(hit_count > 2850, "{hit_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn idle_cache_frees_replaced_removed_and_closed_rows() {
    let (cache, [closed, live]) = create_cache(1 << 20);
    for index in [&closed, &live] {
        (0..10).for_each(|key| _ = read_through(&cache, index, key));
        write_record(index, &create_record(0, b""), 1);
    }
    live.update(|index| index.publish(1));
    assert!(cache.get_statistics().retired_bytes > 0);
    live.remove_rows(|row| row.get_record().get_key().bytes == 1u64.to_le_bytes()).for_each(drop);
    cache.close_index(&closed);
    read_through(&cache, &closed, 99);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let statistics = cache.get_statistics();
    assert_eq!((statistics.entries, statistics.retired_bytes), (9, 0));
    assert_eq!(Arc::strong_count(&closed), 1);
}

#[tokio::test(start_paused = true)]
async fn replaced_large_rows_are_freed_before_they_add_up() {
    const ROW_BYTES: usize = 16_000_000;
    let (cache, indexes) = create_cache::<8>(1 << 20);
    let record = create_record(0, &vec![0; ROW_BYTES]);
    for batch in 1..=3 {
        for index in &indexes {
            write_record(index, &record, batch);
            index.update(|index| index.publish(batch));
            tokio::time::sleep(Duration::from_millis(100)).await;
            let retired_bytes = cache.get_statistics().retired_bytes;
            assert!(retired_bytes < ROW_BYTES, "{retired_bytes}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_closed_index_is_freed_promptly() {
    let (cache, [index]) = create_cache(1 << 20);
    (0..500).for_each(|key| write_record(&index, &create_record(key, &[0; 10_000]), 1));
    index.update(|index| index.publish(1));
    cache.close_index(&index);
    tokio::time::sleep(Duration::from_millis(100)).await;
    let statistics = cache.get_statistics();
    assert_eq!((statistics.entries, statistics.retired_bytes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn guard_delays_the_free_of_a_removed_row() {
    let (cache, [index]) = create_cache(1 << 20);
    let record = create_record(1, b"value");
    cache.fill(&index, FillVersion::default(), record.view());
    let guard = cache.pin();
    let borrowed = index.read(&guard).get(record.get_key()).into_row().unwrap();
    cache.close_index(&index);
    assert!(tokio::time::timeout(Duration::from_secs(5), cache.free_removed_rows()).await.is_err());
    assert_eq!(borrowed.get_record(), record.view());
    drop(guard);
    cache.free_removed_rows().await;
    let statistics = cache.get_statistics();
    assert_eq!((statistics.entries, statistics.retired_bytes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn lower_capacity_evicts_rows_and_shrinks_the_table() {
    let (cache, [index]) = create_cache(4 << 20);
    (0..20_000).for_each(|key| _ = read_through(&cache, &index, key));
    cache.set_capacity(100_000);
    tokio::time::sleep(Duration::from_millis(1)).await;
    let statistics = cache.get_statistics();
    assert!(statistics.used_bytes <= 100_000 && statistics.entries > 200, "{statistics:?}");
}

#[tokio::test]
async fn only_an_unpublished_and_unshared_version_is_patched() {
    let (_cache, [index]) = create_cache(0);
    let key = Key { position: 2, bytes: b"key" };
    let expiry = Expiry { key_ms: Some(1), ..Expiry::NEVER };
    write_record(&index, &Record::new(key, RecordKind::String, expiry, b"value"), 1);
    index.update(|index| {
        let patch = RecordPatch::KeyExpiry(2);
        let shared_rows = index.list_unpublished(key);
        assert!(index.try_patch(key, &patch, 1).is_none());
        drop(shared_rows);
        assert!(index.try_patch(key, &patch, 2).is_none());
        assert_eq!(index.try_patch(key, &patch, 1).unwrap().get_record().get_expiry_ms(), Some(2));
        index.publish(1);
        assert!(index.try_patch(key, &patch, 1).is_none());
    });
}

/// Each batch writes its number to all keys of one group.
#[tokio::test]
async fn concurrent_readers_never_see_a_replaced_torn_or_partial_batch() {
    const GROUP_COUNT: u64 = 1000;
    const LAST_BATCH: u64 = 60_000;
    let (cache, [index]) = create_cache(200_000);
    let published_batch = AtomicU64::new(0);
    let read_groups = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        while let min_batch @ ..LAST_BATCH = published_batch.load(Ordering::SeqCst) {
            let (group, guard) = (random.random_range(0..GROUP_COUNT), cache.pin());
            let snapshot = index.read(&guard);
            let rows = (3 * group..3 * group + 3)
                .filter_map(|key| snapshot.get(create_record(key, b"").get_key()).into_row());
            let words: BTreeSet<_> =
                rows.flat_map(|row| row.get_record().get_value().as_chunks().0).collect();
            assert!(words.len() <= 1);
            assert!(words.iter().all(|word| u64::from_le_bytes(**word) + GROUP_COUNT > min_batch));
        }
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|seed| _ = scope.spawn(move || read_groups(seed)));
        for batch in 1..=LAST_BATCH {
            // Phases of small and large values make the table grow and shrink.
            let value = batch.to_le_bytes().repeat(if batch / 10_000 % 2 == 0 { 1 } else { 100 });
            for key in (0..3).map(|member| 3 * (batch % GROUP_COUNT) + member) {
                write_record(&index, &create_record(key, &value), batch);
            }
            index.update(|index| {
                index.publish(batch);
                index.set_flushed_batch(batch / 100 * 100);
            });
            cache.start_eviction();
            published_batch.store(batch, Ordering::SeqCst);
        }
    });
    assert!(cache.get_statistics().hits_total > 10_000);
}

#[tokio::test]
async fn rows_that_were_read_once_outlast_rows_that_were_only_written() {
    let (cache, [index]) = create_cache(1 << 20);
    (10_000..14_000).for_each(|key| write_record(&index, &create_record(key, &[0; 200]), 1));
    index.update(|index| {
        index.publish(1);
        index.set_flushed_batch(1);
    });
    cache.evict_excess_rows().await;
    let version = index.read(&cache.pin()).validate_runs(1).unwrap();
    (0..1000).for_each(|key| _ = cache.fill(&index, version, create_record(key, &[0; 200]).view()));
    assert!((0..1000).all(|key| read_through(&cache, &index, key)));
}

/// Writes 200 bytes to each of `keys` in the unpublished `batch`.
fn write_keys(index: &RowIndex, keys: std::ops::Range<u64>, batch: u64) {
    keys.for_each(|key| write_record(index, &create_record(key, &[0; 200]), batch));
}

async fn flush_batch(cache: &RowCache, index: &RowIndex, batch: u64) {
    index.update(|index| {
        index.publish(batch);
        index.set_flushed_batch(batch);
    });
    cache.evict_excess_rows().await;
}

/// The rows that were read once fill a third of the cache.
#[tokio::test]
async fn backfill_does_not_evict_rows_that_were_read_once() {
    let (cache, [index]) = create_cache(1 << 20);
    (0..1000).for_each(|key| _ = read_through(&cache, &index, key));
    for batch in 1..20 {
        write_keys(&index, batch * 10_000..batch * 10_000 + 1000, batch);
        flush_batch(&cache, &index, batch).await;
    }
    assert!(cache.get_statistics().used_bytes <= 1 << 20);
    assert_eq!((0..1000).filter(|key| read_through(&cache, &index, *key)).count(), 1000);
}

/// The buckets of the queued rows are larger than the cache.
#[tokio::test]
async fn queued_rows_do_not_evict_cached_rows() {
    let (cache, [index]) = create_cache(1 << 20);
    let count_hits = || (0..1000).filter(|key| read_through(&cache, &index, *key)).count();
    count_hits();
    let get_keys = |batch: u64| batch * 10_000..batch * 10_000 + 1000;
    (1..100).for_each(|batch| write_keys(&index, get_keys(batch), batch));
    cache.evict_excess_rows().await;
    assert_eq!(count_hits(), 1000);
    for batch in 1..100 {
        flush_batch(&cache, &index, batch).await;
    }
    assert_eq!(count_hits(), 1000);
}
