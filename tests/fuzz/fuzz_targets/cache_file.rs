//! A file of the SSD cache, which is read, appended to, rewritten and removed; and a state file.
#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use tierkv_cache::disk::PAGE_BYTES;
use tierkv_cache::{CacheDirectory, DiskCache, DiskCacheConfig, MemoryDisk};
use tierkv_fuzz::{SEGMENT_ID, block_on, create_records, write_seeds};
use tierkv_runtime::Env;

/// An input stores each page without its trailing zeros, after a two-byte length, so that few
/// mutations fall in padding.
const LENGTH_BYTES: usize = 2;
const MAX_PAGE_COUNT: usize = 16;

/// The name and the content of a valid file with an extract, a metadata block and a log.
static SAMPLE_FILE: LazyLock<(String, Vec<u8>)> = LazyLock::new(|| {
    block_on(async {
        let (disk, rows) = (MemoryDisk::new(1), create_records(90));
        let (_, cache) = open_cache(&disk).await;
        cache.insert_metadata(0, SEGMENT_ID, 8, b"metadata");
        cache.flush().await;
        cache
            .write_partial_extract(0, SEGMENT_ID, rows[2..].iter().map(|row| (row.view(), 1)))
            .await;
        cache.insert_row(0, SEGMENT_ID, rows[0].view());
        cache.insert_absent(0, SEGMENT_ID, 5);
        cache.insert_metadata(0, SEGMENT_ID, 9, b"metadata");
        cache.flush().await;
        disk.take_snapshot().pop_first().unwrap()
    })
});

fuzz_target!(init: write_seeds("cache_file", [pack_pages(&SAMPLE_FILE.1)]), |input: &[u8]| {
    let name = SAMPLE_FILE.0.clone();
    block_on(check_file(name, unpack_pages(input)))
});

fn pack_pages(file: &[u8]) -> Vec<u8> {
    let pack_page = |page: &[u8]| {
        let length = page.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        [&(length as u16).to_le_bytes(), &page[..length]].concat()
    };
    file.chunks(PAGE_BYTES).flat_map(pack_page).collect()
}

fn unpack_pages(mut input: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    for page_count in 1..=MAX_PAGE_COUNT {
        let Some((length, rest)) = input.split_first_chunk::<LENGTH_BYTES>() else { break };
        let page;
        (page, input) = rest.split_at(rest.len().min(u16::from_le_bytes(*length).into()));
        file.extend_from_slice(page);
        file.resize(page_count * PAGE_BYTES, 0);
    }
    file
}

async fn open_cache(disk: &Arc<MemoryDisk>) -> (Arc<CacheDirectory>, Arc<DiskCache>) {
    let env = Env::for_test(1);
    let directory = CacheDirectory::open(&env, disk.clone()).await.unwrap();
    (directory.clone(), DiskCache::open(&env, directory, DiskCacheConfig::new(1 << 20, 1)))
}

async fn check_file(name: String, file: Vec<u8>) {
    let (disk, rows) = (MemoryDisk::new(1), create_records(8));
    disk.restore_snapshot([("sample.state".into(), file.clone()), (name.clone(), file)].into());
    let (directory, cache) = open_cache(&disk).await;
    let _ = directory.read_state("sample").await;
    for row in &rows {
        cache.get_row(0, SEGMENT_ID, row.get_key()).await;
    }
    for offset in [8, 9] {
        cache.get_metadata(0, SEGMENT_ID, offset).await;
    }
    cache.read_rows(0, SEGMENT_ID, 0..=u64::MAX).await;
    cache.get_heat(0, SEGMENT_ID).await.to_bytes();
    cache.insert_row(0, SEGMENT_ID, rows[0].view());
    cache.flush().await;
    cache.write_extract(0, SEGMENT_ID, rows.iter().map(|row| (row.view(), 1))).await;
    cache.get_statistics();
    cache.remove_segments(0, &[SEGMENT_ID]).await.unwrap();
    assert!(!disk.take_snapshot().contains_key(&name));
}
