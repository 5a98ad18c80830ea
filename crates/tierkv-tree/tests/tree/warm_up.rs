//! The heat summary, and the warm-up of owners and standbys.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{COLD_HEAT, MemoryDisk, SegmentHeat};
use tierkv_format::heat_summary::HeatSummary;
use tierkv_format::{Record, TreeManifest};
use tierkv_store::{Latency, Method};
use tierkv_tree::{Tree, WarmUpOutcome, WarmUpRole};

use crate::caching::*;
use crate::harness::*;

/// Returns a tree whose summary names the returned rows, and the owner's disk.
async fn create_tree_with_heat(hot_count: usize) -> (Harness, Vec<Record>, Arc<MemoryDisk>) {
    let (mut harness, disk) = (Harness::new(1, create_medium_config()), MemoryDisk::new(1));
    harness.flush(create_rows("value")).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    let hot_rows = create_rows("value")[..hot_count].to_vec();
    for _ in 0..5 {
        harness.assert_records(&hot_rows).await;
        harness.context.disk_cache.flush().await;
    }
    while harness.save_heat().await {}
    assert!(harness.tree.get_manifest().heat_summaries.len() > 1);
    (harness, hot_rows, disk)
}

async fn warm_standby(tree: &Arc<Tree>) -> WarmUpOutcome {
    loop {
        match tree.run_warm_up_step(WarmUpRole::Standby).await.unwrap() {
            WarmUpOutcome::Unfinished => {}
            outcome => return outcome,
        }
    }
}

/// Returns another node on the store of `owner`.
async fn create_standby(owner: &Harness, capacity_bytes: u64) -> Harness {
    let mut standby = Harness::new(2, create_medium_config());
    (standby.backend, standby.tree) = (owner.backend.create_client(), owner.tree.clone());
    standby.reopen_on_disk(&MemoryDisk::new(2), capacity_bytes).await;
    standby.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    standby
}

/// Returns the outcome and the bytes downloaded.
async fn refresh_standby(standby: &mut Harness, owner: &Harness) -> (WarmUpOutcome, u64) {
    let initial_bytes = get_fetched_bytes(standby);
    standby.tree = standby.tree.open_version(owner.tree.get_manifest());
    let live = standby.tree.list_objects().await.unwrap();
    standby.context.disk_cache.retain_segments(NAMESPACE, &live).await.unwrap();
    (warm_standby(&standby.tree).await, get_fetched_bytes(standby) - initial_bytes)
}

fn get_fetched_bytes(harness: &Harness) -> u64 {
    harness.context.get_statistics().warm_up_fetched_bytes_total
}

async fn read_and_save_heat(owner: &mut Harness, rows: &[Record]) {
    owner.assert_records(rows).await;
    while owner.save_heat().await {}
}

#[tokio::test(start_paused = true)]
async fn owner_loads_the_hot_rows_although_compaction_replaced_their_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(3000).await;
    harness.compact_fully().await;
    let disk = MemoryDisk::new(2);
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.backend.set_latency(Latency::S3);
    let initial_count = harness.get_request_count(Method::Get);
    harness.warm_up().await;
    let get_count = harness.get_request_count(Method::Get) - initial_count;
    assert!(get_count < 1200, "{get_count} GETs");
    assert_eq!(harness.count_gets(&hot_rows).await, 0);

    // A restart with the disk intact fetches nothing again.
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.context.get_statistics().warm_up_fetched_bytes_total, 0);
    assert!(harness.tree.is_absent(hash_key("absent")));
}

#[tokio::test(start_paused = true)]
async fn owner_loads_the_outputs_of_a_compaction_that_ran_beside_its_warm_up() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(1000).await;
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    let edit = harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await.unwrap();
    harness.warm_up().await;
    harness.publish(&edit.unwrap());
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn summary_keeps_the_rows_of_a_concurrent_flush() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(1000).await;
    let (old_tree, mut edits) = (harness.tree.clone(), Vec::new());
    harness.flush(hot_rows[..500].to_vec()).await;
    while let Some(edit) = old_tree.save_heat(harness.allocator.clone(), || None).await.unwrap() {
        edits.push(edit);
    }
    edits.iter().for_each(|edit| harness.publish(edit));
    harness.compact_fully().await;
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

fn count_summary_rows(tree: &Tree) -> u64 {
    tree.get_manifest().heat_summaries.iter().flat_map(|info| &info.row_counts).sum()
}

#[tokio::test(start_paused = true)]
async fn summaries_keep_their_rows_when_a_growing_tree_divides_their_ranges() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(1000).await;
    let count_summaries = |tree: &Tree| tree.get_manifest().heat_summaries.len();
    let initial_count = count_summaries(&harness.tree);
    harness.flush(create_strings(20_000..50_000, &"v".repeat(570))).await;
    while harness.save_heat().await {
        let row_count = count_summary_rows(&harness.tree);
        assert!(row_count as usize > hot_rows.len() * 99 / 100, "{row_count}");
    }
    assert!(count_summaries(&harness.tree) > initial_count);
}

#[tokio::test(start_paused = true)]
async fn save_continues_on_the_latest_tree_after_a_compaction_removes_its_files() {
    let (mut harness, _, _) = create_tree_with_heat(1000).await;
    harness.assert_records(&create_rows("value")[1000..2000]).await;
    let old_tree = harness.tree.clone();
    harness.compact_fully().await;
    loop {
        let latest_tree = harness.tree.clone();
        let save = old_tree.save_heat(harness.allocator.clone(), move || Some(latest_tree.clone()));
        let Some(edit) = save.await.unwrap() else { break };
        harness.publish(&edit);
    }
    let row_count = count_summary_rows(&harness.tree);
    assert!((1980..=2000).contains(&row_count), "{row_count}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_save_and_merge_leave_exactly_the_named_objects() {
    for is_save_first in [false, true] {
        let (mut harness, _, _) = create_tree_with_heat(1000).await;
        let rows = create_rows("value");
        harness
            .flush(rows.iter().step_by(7).map(|row| Record::new_tombstone(row.get_key())).collect())
            .await;
        for _ in 0..5 {
            harness
                .assert_records(&Vec::from_iter(rows.iter().skip(1002).step_by(7).cloned()))
                .await;
            harness.context.disk_cache.flush().await;
        }
        let mut edits = Vec::new();
        while let Some(edit) =
            harness.tree.save_heat(harness.allocator.clone(), || None).await.unwrap()
        {
            edits.push(edit);
        }
        assert!(!edits.is_empty());
        let step = harness.run_step(&harness.tree.plan_full_compaction().unwrap()).await;
        edits.insert(if is_save_first { edits.len() } else { 0 }, step.unwrap().unwrap());
        edits.iter().for_each(|edit| harness.publish(edit));
        let named_ids = harness.tree.list_objects().await.unwrap();
        let named_keys = BTreeSet::from_iter(named_ids.into_iter().map(get_table_key));
        assert_eq!(BTreeSet::from_iter(harness.backend.list_keys("/table/")), named_keys);
    }
}

#[tokio::test(start_paused = true)]
async fn sparse_hot_rows_are_loaded_without_reading_whole_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(50).await;
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert!(harness.context.get_statistics().warm_up_fetched_bytes_total < 1 << 20);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn owner_loads_everything_that_fits_and_metadata_without_a_summary_or_a_disk() {
    let mut harness = Harness::new(1, create_medium_config());
    let rows = create_rows("value");
    harness.flush(rows.clone()).await;
    harness.reopen_on_disk(&MemoryDisk::new(1), LARGE_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(
        harness.count_gets(&[&rows[..], &create_tombstones(20_000..30_000)].concat()).await,
        0
    );
    harness.reopen();
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&rows[..1000]).await, 1000);
    assert!(!harness.save_heat().await);
}

#[tokio::test(start_paused = true)]
async fn standby_keeps_the_hottest_rows_and_fetches_only_new_segments() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    let disk = MemoryDisk::new(2);
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    assert_eq!(warm_standby(&harness.tree).await, WarmUpOutcome::Complete);
    assert!(disk.get_used_bytes() < SMALL_CAPACITY_BYTES / 2);
    assert_eq!(harness.context.metadata_cache.get_statistics().entries, 0);

    harness.reopen();
    let new_rows = create_strings(30_000..30_100, "new");
    harness.flush(new_rows.clone()).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.context.disk_cache.set_owned_epoch(NAMESPACE, None);
    assert_eq!(warm_standby(&harness.tree).await, WarmUpOutcome::Complete);
    assert!(harness.context.get_statistics().warm_up_fetched_bytes_total < 10_000);
    assert_eq!(harness.count_gets(&[hot_rows, new_rows].concat()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn standby_follows_flushes_compactions_and_newly_hot_rows() {
    let (mut owner, mut hot_rows, _) = create_tree_with_heat(2000).await;
    let mut standby = create_standby(&owner, SMALL_CAPACITY_BYTES).await;
    let (outcome, byte_count) = refresh_standby(&mut standby, &owner).await;
    assert!(outcome == WarmUpOutcome::Complete && byte_count <= owner.tree.get_shape().byte_count);
    let read_count = standby.context.disk_cache.get_statistics().reads_total;
    assert_eq!(refresh_standby(&mut standby, &owner).await, (WarmUpOutcome::Complete, 0));
    assert_eq!(standby.context.disk_cache.get_statistics().reads_total, read_count);

    // This run is too large to be loaded whole. It replaces hot and cold rows.
    let new_rows = create_rows("newer");
    owner.flush(new_rows[1000..4000].to_vec()).await;
    hot_rows[1000..].clone_from_slice(&new_rows[1000..2000]);
    refresh_standby(&mut standby, &owner).await;
    let level_bytes = standby.context.disk_cache.get_usage().standby.level_bytes;
    let hot_bytes: usize = level_bytes[COLD_HEAT.into()..].iter().sum();
    assert!(hot_bytes < 1_300_000, "replaced versions are hot: {hot_bytes} bytes");

    hot_rows.extend([&new_rows[3000..3020], &create_rows("value")[5000..5020]].concat());
    read_and_save_heat(&mut owner, &hot_rows).await;
    let (outcome, byte_count) = refresh_standby(&mut standby, &owner).await;
    assert!(outcome == WarmUpOutcome::Complete && byte_count < 600_000, "{byte_count} bytes");
    assert_eq!(standby.count_gets(&hot_rows).await, 0);

    owner.flush(create_tombstones([0])).await;
    owner.compact_fully().await;
    refresh_standby(&mut standby, &owner).await;
    assert_eq!(standby.count_gets(&hot_rows[1..]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn former_standby_loads_the_newer_versions_of_its_hot_rows() {
    let (mut owner, _, _) = create_tree_with_heat(1000).await;
    let mut standby = create_standby(&owner, SMALL_CAPACITY_BYTES).await;
    refresh_standby(&mut standby, &owner).await;
    let new_rows = create_rows("newer");
    owner.flush(new_rows[..4000].to_vec()).await;
    // Without a summary, the standby marks the new segments as warm and keeps none of their rows.
    let manifest = TreeManifest { heat_summaries: Vec::new(), ..owner.tree.get_manifest() };
    let live = owner.tree.list_objects().await.unwrap();
    standby.context.disk_cache.retain_segments(NAMESPACE, &live).await.unwrap();
    warm_standby(&standby.tree.open_version(manifest)).await;

    standby.context.disk_cache.set_owned_epoch(NAMESPACE, Some(2));
    standby.tree = Tree::open(standby.context.clone(), NAMESPACE, owner.tree.get_manifest());
    standby.warm_up().await;
    assert_eq!(standby.count_gets(&new_rows[..1000]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn standby_of_a_growing_hot_set_downloads_the_tree_at_most_once_in_two_minutes() {
    let (mut owner, _, _) = create_tree_with_heat(10).await;
    let (mut standby, rows) =
        (create_standby(&owner, SMALL_CAPACITY_BYTES).await, create_rows("value"));
    refresh_standby(&mut standby, &owner).await;
    for (index, new_rows) in rows[..2100].chunks(700).enumerate() {
        read_and_save_heat(&mut owner, new_rows).await;
        let (outcome, byte_count) = refresh_standby(&mut standby, &owner).await;
        assert_eq!((outcome == WarmUpOutcome::Deferred, byte_count == 0), (index > 0, index > 0));
    }
    tokio::time::sleep(Duration::from_secs(120)).await;
    assert_eq!(refresh_standby(&mut standby, &owner).await.0, WarmUpOutcome::Complete);
    // Two rows can share one entry of a summary.
    let get_count = standby.count_gets(&rows[..2100]).await;
    assert!(get_count <= 2, "{get_count} GETs");
}

#[tokio::test(start_paused = true)]
async fn standby_without_space_downloads_in_proportion_to_what_it_keeps() {
    let (owner, _, _) = create_tree_with_heat(4000).await;
    let mut standby = create_standby(&owner, 2 << 20).await;
    let (outcome, byte_count) = refresh_standby(&mut standby, &owner).await;
    assert!(outcome == WarmUpOutcome::Deferred && byte_count < 8_000_000, "{byte_count} bytes");
    assert_eq!(refresh_standby(&mut standby, &owner).await, (WarmUpOutcome::Deferred, 0));
}

#[tokio::test(start_paused = true)]
async fn owner_fills_a_larger_ssd_once_and_keeps_its_hot_rows() {
    let (mut harness, hot_rows, disk) = create_tree_with_heat(1000).await;
    for (capacity_bytes, max_get_count) in [(10 << 20, 8500), (LARGE_CAPACITY_BYTES, 0)] {
        harness.reopen_on_disk(&disk, capacity_bytes).await;
        harness.warm_up().await;
        while harness.tree.fill_spare_space().await.unwrap() {}
        let fetched_bytes = get_fetched_bytes(&harness);
        assert!(!harness.tree.fill_spare_space().await.unwrap());
        assert_eq!(get_fetched_bytes(&harness), fetched_bytes);
        assert!(fetched_bytes < capacity_bytes, "{fetched_bytes} bytes");
        assert_eq!(harness.count_gets(&hot_rows).await, 0);
        let sample = Vec::from_iter(create_rows("value").into_iter().step_by(10));
        let get_count = 10 * harness.count_gets(&sample).await;
        assert!(get_count <= max_get_count, "{get_count} GETs");
    }
    assert_eq!(harness.count_gets(&create_rows("value")).await, 0);
}

#[tokio::test(start_paused = true)]
async fn owner_reloads_the_hot_rows_of_files_that_its_disk_could_not_write() {
    let (mut harness, hot_rows, disk) = create_tree_with_heat(1000).await;
    disk.set_faults(tierkv_cache::DiskFaults { error_probability: 1.0, ..Default::default() });
    harness.compact_fully().await;
    disk.set_faults(Default::default());
    tokio::time::sleep(Duration::from_secs(60)).await;
    let initial_bytes = get_fetched_bytes(&harness);
    harness.warm_up().await;
    assert!(get_fetched_bytes(&harness) > initial_bytes);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn owner_saves_no_summary_until_it_has_reloaded_the_rows_of_a_repeated_loss() {
    let (mut harness, hot_rows, disk) = create_tree_with_heat(1000).await;
    for is_first_loss in [true, false] {
        disk.set_faults(tierkv_cache::DiskFaults { error_probability: 1.0, ..Default::default() });
        harness.compact_fully().await;
        harness.context.disk_cache.flush().await;
        disk.set_faults(Default::default());
        tokio::time::sleep(Duration::from_secs(2)).await;
        harness.warm_up().await;
        assert_eq!(harness.tree.try_take_save_turn(), is_first_loss);
    }
    tokio::time::sleep(Duration::from_secs(600)).await;
    harness.warm_up().await;
    assert!(harness.tree.try_take_save_turn());
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn restart_fetches_nothing_for_rows_that_were_loaded_on_demand() {
    let (mut harness, hot_rows, disk) = create_tree_with_heat(3000).await;
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.context.get_statistics().warm_up_fetched_bytes_total, 0);
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn former_owner_loads_the_rows_that_its_cache_lacks() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(3000).await;
    // This disk has every marker and no row, as after eviction in favor of other namespaces.
    let (disk, manifest) = (MemoryDisk::new(2), harness.tree.get_manifest());
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    let without_heat = TreeManifest { heat_summaries: Vec::new(), ..manifest };
    let tree = Tree::open(harness.context.clone(), NAMESPACE, without_heat);
    while tree.warm_up_step().await.unwrap() {}
    harness.reopen_on_disk(&disk, SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&hot_rows).await, 0);
}

#[tokio::test(start_paused = true)]
async fn idle_namespace_saves_nothing_and_a_damaged_summary_is_only_a_hint() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    for _ in 0..10 {
        assert!(!harness.save_heat().await);
    }
    assert_eq!(harness.list_stored_objects(), harness.tree.list_objects().await.unwrap());
    let summaries = harness.tree.get_manifest().heat_summaries;
    harness.backend.corrupt_object(&get_table_key(summaries[0].object.id), 15);
    harness.backend.remove_object(&get_table_key(summaries[1].object.id));
    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    harness.assert_records(&hot_rows).await;
    while harness.save_heat().await {}
    assert_eq!(harness.tree.list_damaged_objects(), []);
}

#[tokio::test(start_paused = true)]
async fn erasure_removes_a_deleted_key_from_the_summaries_and_keeps_the_other_rows() {
    let (mut harness, hot_rows, _) = create_tree_with_heat(500).await;
    let position = hot_rows[0].get_position();
    let is_summarized = |harness: &Harness| {
        harness.tree.get_manifest().heat_summaries.iter().any(|info| {
            let bytes = harness.backend.read_object(&get_table_key(info.object.id)).unwrap().bytes;
            HeatSummary::from_bytes(&bytes)
                .unwrap()
                .sections
                .iter()
                .any(|section| SegmentHeat::from_bytes(&section.rows).unwrap().get(position) > 0)
        })
    };
    harness.flush(create_tombstones([0])).await;
    // These summaries are computed before the erasure, and published after it.
    harness.assert_records(&create_rows("value")[500..1000]).await;
    let mut late_edits = Vec::new();
    while let Some(edit) = harness.tree.save_heat(harness.allocator.clone(), || None).await.unwrap()
    {
        late_edits.push(edit);
    }
    assert!(is_summarized(&harness));
    let old_infos = harness.tree.get_manifest().heat_summaries;
    let old_info = old_infos.iter().find(|info| info.get_positions().contains(&position)).unwrap();
    harness.compact_fully().await;
    assert!(
        !is_summarized(&harness) && !harness.list_stored_objects().contains(&old_info.object.id)
    );
    late_edits.iter().for_each(|edit| harness.publish(edit));
    assert!(!is_summarized(&harness));

    harness.reopen_on_disk(&MemoryDisk::new(2), SMALL_CAPACITY_BYTES).await;
    harness.warm_up().await;
    assert_eq!(harness.count_gets(&hot_rows[1..]).await, 0);
}
