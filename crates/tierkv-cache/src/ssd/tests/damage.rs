use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::disk::{DiskFaults, DiskSnapshot, LocalDisk, PAGE_BYTES, ReadMethod};

/// Damages one file, with random bytes or with valid pages from another offset, file or version.
fn damage_file(random: &mut StdRng, files: &mut DiskSnapshot, donors: &[Vec<u8>]) {
    let file_count = files.len();
    let Some(file) = files.values_mut().nth(random.random_range(0..file_count.max(1))) else {
        return;
    };
    let offset = random.random_range(0..=file.len());
    let page_start = offset / PAGE_BYTES * PAGE_BYTES;
    let donor = &donors[random.random_range(0..donors.len())];
    let mut overwrite = |start: usize, bytes: &[u8]| {
        file.iter_mut().skip(start).zip(bytes).for_each(|(old, new)| *old = *new);
    };
    let get_donor_page = |start: usize| donor.get(start..start + PAGE_BYTES).unwrap_or_default();
    match random.random_range(0..7) {
        0 => overwrite(offset, &[random.random()]),
        1 => overwrite(page_start + random.random_range(0..16), &[random.random()]),
        2 => overwrite(page_start, &[random.random_range(0..2) * 255; PAGE_BYTES]),
        3 => overwrite(page_start, get_donor_page(page_start)),
        4 => overwrite(page_start, get_donor_page(random.random_range(0..8) * PAGE_BYTES)),
        5 => file.truncate(offset),
        _ => file.clone_from(donor),
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_files_and_faults_never_give_a_wrong_answer() {
    let (mut hit_count, mut checksum_failure_count) = (0, 0);
    for seed in 0..150 {
        println!("seed {seed}");
        let (disk, mut random) = (MemoryDisk::new(seed), StdRng::seed_from_u64(seed));
        let capacity_bytes = random.random_range(50_000..600_000);
        let segments = [1, 2, 3].map(create_id).map(|id| {
            let create = |key| create_row(id, key, [0, 100, 900, 5000][key as usize % 4]);
            (id, (0..60).map(create).collect::<Vec<_>>())
        });
        let mut donors = vec![Vec::new()];
        for _restart in 0..5 {
            disk.set_faults(DiskFaults::default());
            disk.release_lock();
            let env = Env::for_test(random.random());
            let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
            let cache = DiskCache::open(&env, directory, DiskCacheConfig::new(capacity_bytes, 1));
            let probability = [0.0, 0.03][seed as usize % 2];
            disk.set_faults(DiskFaults {
                latency: Duration::from_millis(1),
                error_probability: probability,
                bit_flip_probability: probability,
                torn_write_probability: probability,
                capacity_bytes: (seed % 5 == 0).then_some(capacity_bytes / 2),
                ..DiskFaults::default()
            });
            for _step in 0..20 {
                let (id, rows) = &segments[random.random_range(0..3)];
                let some_rows = &rows[random.random_range(0..50)..][..10];
                let block = [id.random as u8; 5000];
                match random.random_range(0..6) {
                    5 => _ = fill_segment(&cache, *id, rows, COLD_HEAT, FillSource::Flush).await,
                    0 => write_segment(&cache, *id, rows, random.random_range(0..=MAX_HEAT)).await,
                    1 => some_rows
                        .iter()
                        .for_each(|row| cache.insert_row(NAMESPACE, *id, row.view())),
                    2 => cache.insert_metadata(NAMESPACE, *id, 8, &block),
                    3 => donors.extend(disk.take_snapshot().into_values()),
                    _ => {
                        let (cached, is_complete) =
                            cache.read_rows(NAMESPACE, *id, 0..=u64::MAX).await;
                        assert!(cached.iter().all(|row| rows.contains(row)));
                        assert!(!is_complete || cached.len() == rows.len());
                    }
                }
                hit_count += count_hits(&cache, *id, some_rows).await;
                let cached_block = cache.get_metadata(NAMESPACE, *id, 8).await;
                assert!(cached_block.is_none_or(|bytes| bytes[..] == block));
            }
            checksum_failure_count += cache.get_statistics().checksum_failures_total;
            let mut files = disk.take_snapshot();
            (0..3).for_each(|_| damage_file(&mut random, &mut files, &donors));
            disk.restore_snapshot(files);
        }
    }
    assert!(
        hit_count > 30_000 && checksum_failure_count > 1000,
        "{hit_count} {checksum_failure_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn damaged_page_costs_only_its_rows_and_heals() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let rows = create_rows(id, 0..1000, 500);
    write_segment(&*open_cache(&disk, 8 << 20).await, id, &rows, 1).await;
    let mut files = disk.take_snapshot();
    files.values_mut().for_each(|file| file[20 * PAGE_BYTES + 99] ^= 1);
    disk.restore_snapshot(files);
    let cache = open_cache(&disk, 8 << 20).await;
    assert!((990..1000).contains(&count_hits(&cache, id, &rows).await));
    for row in &rows {
        if count_hits(&cache, id, std::slice::from_ref(row)).await == 0 {
            cache.insert_row(NAMESPACE, id, row.view());
        }
    }
    cache.flush().await;
    assert_eq!(count_hits(&cache, id, &rows).await, 1000);
}

#[tokio::test(start_paused = true)]
async fn full_file_system_lowers_the_capacity() {
    let disk = MemoryDisk::new(1);
    disk.set_faults(DiskFaults { capacity_bytes: Some(1 << 20), ..DiskFaults::default() });
    let cache = open_cache(&disk, 64 << 20).await;
    for id in (0..50).map(create_id) {
        write_segment(&cache, id, &create_rows(id, 0..100, 500), COLD_HEAT).await;
    }
    assert!(cache.get_statistics().capacity_bytes < 1 << 20);
    assert_eq!(
        count_hits(&cache, create_id(49), &create_rows(create_id(49), 0..100, 500)).await,
        100
    );
}

#[tokio::test(start_paused = true)]
async fn deleted_directory_costs_only_misses() {
    let _frozen_clock = freeze_clock();
    let (root, id) = (tempfile::tempdir().unwrap(), create_id(1));
    let disk = LocalDisk::new(root.path().join("cache"), ReadMethod::IoUring);
    let cache = open_with_config(disk, DiskCacheConfig::new(8 << 20, CLUSTER_ID)).await;
    let rows = create_rows(id, 0..10, 500);
    write_segment(&cache, id, &rows, 1).await;
    std::fs::remove_dir_all(root.path().join("cache")).unwrap();
    write_segment(&cache, create_id(2), &rows, 1).await;
    assert_eq!(count_hits(&cache, create_id(2), &rows).await, 0);
    cache.retain_segments(NAMESPACE, &BTreeSet::new()).await.unwrap();
    assert_eq!(count_hits(&cache, id, &rows).await, 0);
}
