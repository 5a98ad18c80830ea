use std::time::Duration;

use super::*;
use crate::disk::DiskFaults;

pub(super) async fn get_heats(cache: &DiskCache, id: SegmentId, rows: &[Record]) -> Vec<u8> {
    let heat = cache.get_heat(NAMESPACE, id).await;
    rows.iter().map(|row| heat.get(row.get_position())).collect()
}

async fn mark_as_dead(cache: &DiskCache, id: SegmentId, rows: &[Record]) {
    let mut positions: Vec<_> = rows.iter().map(Record::get_position).collect();
    positions.sort_unstable();
    cache.update_heats(NAMESPACE, id, &positions, &mut |_, _| DEAD_HEAT).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn loads_for_writes_are_not_reads() {
    let (cache, id) = (open_cache(&MemoryDisk::new(1), 8 << 20).await, create_id(1));
    let rows = create_rows(id, 0..4, 100);
    cache
        .write_partial_extract(NAMESPACE, id, [(rows[0].view(), 0), (rows[1].view(), READ_HEAT)])
        .await;
    cache.insert_row_for(NAMESPACE, id, rows[2].view(), AccessKind::Load);
    cache.insert_row(NAMESPACE, id, rows[3].view());
    for _pending_then_logged in 0..2 {
        for row in &rows {
            let answer = cache.get_row_for(NAMESPACE, id, row.get_key(), AccessKind::Load).await;
            assert_eq!(answer, RowLookup::Hit(row.clone()));
        }
        assert_eq!(
            get_heats(&cache, id, &rows).await,
            [UNREAD_HEAT, READ_HEAT, UNREAD_HEAT, COLD_HEAT]
        );
        cache.flush().await;
    }
}

#[tokio::test(start_paused = true)]
async fn levels_and_their_totals_survive_a_shutdown_and_a_crash() {
    for is_crash in [false, true] {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        let cache = open_cache(&disk, 64 << 20).await;
        let rows: Vec<_> = (0..3000).map(|key| create_row(id, key, key as usize % 700)).collect();
        cache
            .write_partial_extract(NAMESPACE, id, rows[300..].iter().map(|row| (row.view(), 0)))
            .await;
        rows[..300].iter().for_each(|row| cache.insert_row(NAMESPACE, id, row.view()));
        cache.flush().await;
        count_hits(&cache, id, &rows[100..1000]).await;
        // The first call reads the position list, and the second one page.
        mark_as_dead(&cache, id, &rows[200..400]).await;
        mark_as_dead(&cache, id, &rows[2999..]).await;
        let runs = [
            (COLD_HEAT, 100),
            (READ_HEAT, 100),
            (DEAD_HEAT, 200),
            (READ_HEAT, 600),
            (UNUSED_HEAT, 1999),
            (DEAD_HEAT, 1),
        ];
        let expected_heats = runs.map(|(heat, row_count)| vec![heat; row_count]).concat();
        let mut expected_bytes = [0; 8];
        for (row, heat) in rows.iter().zip(&expected_heats) {
            expected_bytes[usize::from(*heat)] += 1 + row.as_bytes().len();
        }
        assert_eq!(cache.get_usage().owned.level_bytes, expected_bytes);
        match is_crash {
            true => tokio::time::sleep(Duration::from_secs(40)).await,
            false => cache.shut_down().await,
        }
        drop(cache);

        let cache = open_cache(&disk, 64 << 20).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(cache.get_namespace_usage(NAMESPACE).level_bytes, expected_bytes);
        assert_eq!(get_heats(&cache, id, &rows).await, expected_heats);
        cache.set_owned_epoch(NAMESPACE, None);
        assert_eq!(cache.get_usage().standby.level_bytes, expected_bytes);
        cache.remove_segments(NAMESPACE, &[id]).await.unwrap();
        assert_eq!(
            cache.get_usage(),
            DiskUsage { capacity_bytes: 64 << 20, ..DiskUsage::default() }
        );
    }
}

#[tokio::test(start_paused = true)]
async fn mark_survives_a_rewrite_at_any_stage() {
    for delay_ms in 0..16 {
        let (disk, id) = (MemoryDisk::new(1), create_id(1));
        let cache = open_cache(&disk, 64 << 20).await;
        let rows = create_rows(id, 0..600, 1000);
        write_segment(&cache, id, &rows, MAX_HEAT).await;
        disk.set_faults(DiskFaults { latency: Duration::from_millis(1), ..DiskFaults::default() });
        tokio::join!(
            cache.write_partial_extract(NAMESPACE, id, [(rows[599].view(), MAX_HEAT)]),
            async {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                mark_as_dead(&cache, id, &rows[..100]).await;
            }
        );
        assert_eq!(
            get_heats(&cache, id, &rows[..200]).await,
            [[DEAD_HEAT; 100], [MAX_HEAT; 100]].concat()
        );
    }
}
