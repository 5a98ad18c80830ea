//! Damage with valid checksums, which reaches the decoders that checksums otherwise protect.

use prost::Message;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::super::encoding::{Checksummer, FRAME_HEADER_BYTES, FileHeader};
use super::super::log::parse_frames;
use super::*;
use crate::disk::PAGE_BYTES;

/// Returns the byte range and the checksummer of each page and frame of an intact file.
fn list_checksummed_ranges(
    file: &[u8],
    header_checksummer: Checksummer,
    page_count: usize,
) -> Vec<(Range<usize>, Checksummer)> {
    let header_bytes = header_checksummer.parse_frame(0, file).unwrap();
    let header = FileHeader::decode(header_bytes).unwrap();
    let checksummer = header_checksummer.with_nonce(header.nonce);
    let mut ranges = vec![(0..FRAME_HEADER_BYTES + header_bytes.len(), header_checksummer)];
    let pages = (1..=page_count).map(|page| page * PAGE_BYTES..(page + 1) * PAGE_BYTES);
    ranges.extend(pages.map(|range| (range, checksummer)));
    let directory_end = header.directory.offset as usize + header.directory.length as usize;
    for start in [(page_count + 1) * PAGE_BYTES, directory_end + header.level_slot_bytes as usize] {
        ranges.extend(parse_frames(checksummer, start as u64, &file[start..]).map(|(frame, _)| {
            (frame.offset as usize..frame.offset as usize + frame.length as usize, checksummer)
        }));
    }
    ranges
}

#[tokio::test(start_paused = true)]
async fn malformed_content_never_panics_and_the_file_stays_removable() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let cache = open_cache(&disk, 1 << 20).await;
    let rows = create_rows(id, 0..160, 900);
    cache.insert_metadata(NAMESPACE, id, 8, &[1; 100]);
    cache.flush().await;
    cache.write_partial_extract(NAMESPACE, id, rows[..157].iter().map(|row| (row.view(), 1))).await;
    rows[157..].iter().for_each(|row| cache.insert_row(NAMESPACE, id, row.view()));
    cache.flush().await;
    let (name, file) = disk.take_snapshot().pop_first().unwrap();
    let (_, segment) = cache.find_segment(NAMESPACE, id).unwrap();
    let page_count = segment.get_file().unwrap().index.get_page_count();
    let ranges =
        list_checksummed_ranges(&file, segment.get_identity().header_checksummer, page_count);
    assert_eq!(ranges.len(), 1 + page_count + 4 + 3);
    let positions: BTreeSet<_> = rows.iter().map(|row| row.get_position()).collect();

    let mut changed_count = 0;
    for seed in 0..1500 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        // Half of the seeds choose among the frames, which are few.
        let first_index = if seed % 2 == 0 { 0 } else { page_count };
        let (range, checksummer) = ranges[random.random_range(first_index..ranges.len())].clone();
        let mut damaged_file = file.clone();
        let bytes = &mut damaged_file[range.clone()];
        for _ in 0..random.random_range(1..6) {
            let end = bytes.len().min([32, PAGE_BYTES][random.random_range(0..2)]);
            bytes[random.random_range(8..end)] = random.random();
        }
        checksummer.seal(range.start as u64, bytes);
        disk.restore_snapshot([(name.clone(), damaged_file)].into());

        let cache = open_cache(&disk, 1 << 20).await;
        let mut is_changed = cache.get_metadata(NAMESPACE, id, 8).await.is_none();
        for row in &rows {
            is_changed |=
                cache.get_row(NAMESPACE, id, row.get_key()).await != RowLookup::Hit(row.clone());
        }
        let heat = cache.get_heat(NAMESPACE, id).await;
        heat.to_bytes();
        is_changed |= !heat.iter_rows().map(|(position, _)| position).eq(positions.clone());
        changed_count += usize::from(is_changed);
        write_segment(&cache, id, &rows, 1).await;
        cache.remove_segments(NAMESPACE, &[id]).await.unwrap();
        assert_eq!(disk.get_used_bytes(), 0);
    }
    assert!(changed_count > 1000, "only {changed_count} seeds changed an answer");
}

#[tokio::test(start_paused = true)]
async fn file_without_saved_levels_opens_with_cold_rows() {
    let (disk, id) = (MemoryDisk::new(1), create_id(1));
    let (cache, rows) = (open_cache(&disk, 1 << 20).await, create_rows(id, 0..100, 500));
    write_segment(&cache, id, &rows, MAX_HEAT).await;
    let checksummer =
        cache.find_segment(NAMESPACE, id).unwrap().1.get_identity().header_checksummer;
    let (name, mut file) = disk.take_snapshot().pop_first().unwrap();
    let header = FileHeader::decode(checksummer.parse_frame(0, &file).unwrap()).unwrap();
    let mut frame = Vec::new();
    checksummer.append_frame(
        &mut frame,
        0,
        &FileHeader { level_slot_bytes: 0, ..header }.encode_to_vec(),
    );
    file[..frame.len()].copy_from_slice(&frame);
    disk.restore_snapshot([(name, file)].into());

    let cache = open_cache(&disk, 1 << 20).await;
    let heat = cache.get_heat(NAMESPACE, id).await;
    assert_eq!(heat.get_heats(0..=u64::MAX), [COLD_HEAT; 100]);
    assert_eq!(count_hits(&cache, id, &rows).await, 100);
}
