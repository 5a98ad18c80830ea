//! Random operations, compared with a map.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tierkv_cache::{DiskFaults, MemoryDisk};
use tierkv_format::request::RequestRecord;
use tierkv_format::{
    Compression, DamageInfo, Expiry, Key, Record, RecordKind, SegmentId, SegmentKind,
};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_store::{Fault, FaultRule};
use tierkv_tree::{Compaction, ReadError, TreeConfig, TreeEdit};

use crate::harness::{Harness, create_small_config, get_table_key};

const KEY_COUNT: u8 = 160;

/// Keys 4n and 4n+1 share a position, and keys 4n+3 are request records. Keys 2 and 3 have the
/// lowest and the highest position.
fn get_key(index: &u8) -> Key<'_> {
    let hash = (u64::from(index & !1) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let position = match index {
        2 => 0,
        3 => u64::MAX,
        _ => hash & !1 | u64::from(index % 4 == 3),
    };
    Key { position, bytes: std::slice::from_ref(index) }
}

struct Simulation {
    harness: Harness,
    random: StdRng,
    model: BTreeMap<u8, Record>,
    /// Running compactions, each with the edit of a step that is not yet published.
    compactions: Vec<(Compaction, Option<TreeEdit>)>,
    has_damage: bool,
    /// The original bytes of damaged objects, by object key.
    backups: BTreeMap<String, Vec<u8>>,
    disk: Arc<MemoryDisk>,
    heat_edit: Option<TreeEdit>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let codecs = [Compression::None, Compression::Lz4, Compression::Zstd];
        let config = TreeConfig {
            segment_bytes: random.random_range(100..2000),
            block_bytes: random.random_range(1..200),
            compression: *codecs.choose(&mut random).unwrap(),
            partition_key_count: random.random_range(1..30),
            index_segment_count: random.random_range(1..8),
            step_segment_count: random.random_range(1..4),
            ..create_small_config()
        };
        let create_harness = if seed % 5 == 4 { Harness::for_version_1 } else { Harness::new };
        let harness = create_harness(seed, config);
        if seed.is_multiple_of(3) {
            let faults =
                [Fault::FlipUpload { is_acknowledged: true }, Fault::LostAck, Fault::FlipDownload];
            harness
                .backend
                .set_faults(faults.map(|fault| FaultRule::new(fault).with_probability(0.01)));
        }
        let disk = MemoryDisk::new(seed);
        if seed % 4 == 1 {
            disk.set_faults(DiskFaults {
                error_probability: 0.01,
                bit_flip_probability: 0.01,
                torn_write_probability: 0.01,
                ..DiskFaults::default()
            });
        }
        Self {
            harness,
            random,
            model: BTreeMap::new(),
            compactions: Vec::new(),
            has_damage: false,
            backups: BTreeMap::new(),
            disk,
            heat_edit: None,
        }
    }

    /// Restarts with an SSD cache that holds nothing, part of the data or all of it.
    async fn restart(&mut self) {
        (self.compactions, self.heat_edit) = (Vec::new(), None);
        let capacity_bytes = *[0, 60_000, 1 << 30].choose(&mut self.random).unwrap();
        self.harness.reopen_on_disk(&self.disk, capacity_bytes).await;
        if self.random.random() {
            self.harness.warm_up().await;
        }
    }

    async fn advance_heat_save(&mut self) {
        match self.heat_edit.take() {
            Some(edit) => self.harness.publish(&edit),
            None => {
                self.heat_edit = self
                    .harness
                    .tree
                    .save_heat(self.harness.allocator.clone(), || None)
                    .await
                    .unwrap()
            }
        }
    }

    fn create_record(&mut self, index: u8) -> Record {
        let (key, now_ms) = (get_key(&index), self.harness.retention.now_ms);
        let value =
            self.random.random::<u32>().to_le_bytes().repeat(self.random.random_range(1..9));
        if key.position & 1 == 1 {
            let outcome = Some((&[0; 16], &value[..]));
            let id_time_ms = (index % 8 == 3).then_some(now_ms);
            return RequestRecord {
                id_time_ms,
                recorded_at_ms: now_ms,
                is_journaled: false,
                outcome,
            }
            .to_record(key);
        }
        if self.random.random_ratio(1, 4) {
            return Record::new_tombstone(key);
        }
        let key_ms = self.random.random_ratio(1, 5).then_some(now_ms + 20);
        Record::new(key, RecordKind::String, Expiry { key_ms, ..Expiry::NEVER }, &value)
    }

    /// Returns what a client sees of `record`, whether or not compaction has applied retention.
    fn normalize(&self, record: Option<&Record>) -> Option<Record> {
        let replacement = record?.view().apply_retention(self.harness.retention).unwrap();
        replacement.or(record.cloned()).filter(|record| record.get_kind() != RecordKind::Tombstone)
    }

    async fn flush(&mut self, damage: Vec<DamageInfo>) {
        let mut records = BTreeMap::new();
        for _ in 0..*[0, 3, 10, 80].choose(&mut self.random).unwrap() {
            let index = self.random.random_range(0..KEY_COUNT);
            records.insert(index, self.create_record(index));
        }
        let edit = self.harness.create_flush(records.values().cloned().collect(), damage).await;
        self.harness.publish(&edit);
        self.model.extend(records);
    }

    async fn advance_compaction(&mut self) {
        let busy: Vec<_> = self.compactions.iter().map(|(compaction, _)| compaction).collect();
        let planned = if busy.is_empty() && self.random.random_ratio(1, 30) {
            self.harness.tree.plan_full_compaction()
        } else {
            self.harness.tree.plan_compaction(&busy)
        };
        self.compactions.extend(planned.map(|compaction| (compaction, None)));
        if self.compactions.is_empty() {
            return;
        }
        let index = self.random.random_range(0..self.compactions.len());
        let (compaction, edit) = &mut self.compactions[index];
        match edit.take() {
            Some(edit) => self.harness.publish(&edit),
            None => match self.harness.run_step(compaction).await {
                Ok(None) => drop(self.compactions.remove(index)),
                Err(ReadError::Corrupt { object } | ReadError::Missing { object })
                    if self.has_damage =>
                {
                    self.compactions.remove(index);
                    if self.random.random() {
                        self.harness.confirm_damage().await;
                    } else {
                        self.compactions.clear();
                        self.harness
                            .isolate_damage(SegmentId::parse_object_key(&object).unwrap())
                            .await;
                    }
                }
                result => *edit = result.unwrap(),
            },
        }
    }

    /// Copies every damaged object back while the owner runs, and lets it check some of them.
    async fn restore_objects(&mut self) {
        for (key, bytes) in &self.backups {
            self.harness.backend.write_object(key, bytes.clone());
        }
        for _ in 0..4 {
            self.harness.tree.recheck_object().await;
        }
    }

    async fn inject_damage(&mut self) {
        self.has_damage = true;
        let objects = Vec::from_iter(self.harness.list_stored_objects());
        let (action, id) = (self.random.random_range(0..5), objects.choose(&mut self.random));
        if let Some(key) = id.map(|id| get_table_key(*id)) {
            let bytes = self.harness.backend.read_object(&key).unwrap().bytes;
            self.backups.entry(key).or_insert(bytes.into());
        }
        match (action, id) {
            (0 | 1, Some(id)) => {
                let key = get_table_key(*id);
                let length = self.harness.backend.read_object(&key).unwrap().bytes.len();
                self.harness.backend.corrupt_object(&key, self.random.random_range(0..length));
            }
            (2 | 3, Some(id)) => drop(self.harness.backend.remove_object(&get_table_key(*id))),
            _ => {
                let first: u64 = self.random.random();
                let range = first..=first.saturating_add(u64::MAX / 8);
                let object = SegmentId { epoch: 0, random: first };
                self.flush(vec![DamageInfo::new(range, object, SegmentKind::Log)]).await;
            }
        }
    }

    /// Checks every key, and returns those that fail with a damage error.
    async fn check_reads(&self) -> Vec<u8> {
        let mut failing_indexes = Vec::new();
        for index in 0..KEY_COUNT {
            let expected = self.normalize(self.model.get(&index));
            assert!(expected.is_none() || !self.harness.tree.is_absent(get_key(&index)));
            match self.harness.get(get_key(&index)).await {
                Err(error) if error.is_damage() && self.has_damage => failing_indexes.push(index),
                result => {
                    assert_eq!(self.normalize(result.unwrap().as_ref()), expected, "key {index}")
                }
            }
        }
        failing_indexes
    }

    async fn check_scan(&mut self) {
        let records = match self.harness.scan_all(self.random.random_range(0..2000)).await {
            Err(error) if error.is_damage() && self.has_damage => return,
            result => result.unwrap(),
        };
        let actual: Vec<_> =
            records.iter().filter_map(|record| self.normalize(Some(record))).collect();
        let mut expected: Vec<_> = (self.model.values())
            .filter(|record| record.get_kind() != RecordKind::Request)
            .filter_map(|record| self.normalize(Some(record)))
            .collect();
        expected.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        assert_eq!(actual, expected);
    }

    /// Copies every damaged object back. Keys may become readable, and none may become an error.
    async fn restore_damage(&mut self) {
        (self.compactions, self.heat_edit) = (Vec::new(), None);
        self.restore_objects().await;
        self.harness.reopen();
        let failing_indexes = self.check_reads().await;
        let (tree, allocator) = (&self.harness.tree, self.harness.allocator.clone());
        let objects = tree.list_restorable_objects().await.unwrap();
        self.harness.tree = tree.restore_damage(allocator, &objects, None).await.unwrap();
        self.harness.delete_orphans().await;
        assert!(self.check_reads().await.iter().all(|index| failing_indexes.contains(index)));
        self.restart().await;
    }

    /// The keys that were errors must become absent, and all others must stay as they are.
    async fn drop_damage(&mut self) {
        // The repair tool has no cache, which could make the set of errors vary between reads.
        (self.compactions, self.heat_edit) = (Vec::new(), None);
        self.harness.reopen();
        for object in self.harness.scrub_all().await {
            let allocator = self.harness.allocator.clone();
            let edit = self.harness.tree.isolate_damage(allocator, object.id).await.unwrap();
            edit.inspect(|edit| self.harness.publish(edit));
        }
        for index in self.check_reads().await {
            self.model.remove(&index);
        }
        self.harness.publish(&self.harness.tree.drop_damage(|_| true));
        self.harness.delete_orphans().await;
        self.has_damage = false;
        self.restart().await;
    }

    async fn run(mut self, injects_damage: bool) {
        for _ in 0..300 {
            let retention = &mut self.harness.retention;
            retention.now_ms += 1;
            retention.request_floor_ms = retention.now_ms.saturating_sub(60);
            retention.reply_cutoff_ms = retention.now_ms.saturating_sub(30);
            match self.random.random_range(0..200) {
                0..30 => self.flush(Vec::new()).await,
                30..38 => drop(self.check_reads().await),
                38..42 => self.check_scan().await,
                42..46 => {
                    self.restart().await;
                }
                46 => {
                    self.harness.publish(&TreeEdit::clear(self.harness.last_batch));
                    self.model.retain(|_, record| record.get_kind() == RecordKind::Request);
                }
                47..53 if injects_damage => self.inject_damage().await,
                53..55 if injects_damage => self.drop_damage().await,
                55..65 => self.advance_heat_save().await,
                65..67 if injects_damage => self.restore_damage().await,
                67..69 if injects_damage => self.restore_objects().await,
                _ => self.advance_compaction().await,
            }
        }
        self.drop_damage().await;
        self.harness.compact_fully().await;
        assert!(!self.harness.tree.needs_erasure(self.harness.retention));
        let named_objects = self.harness.tree.list_objects().await.unwrap();
        assert!(named_objects.is_subset(&self.harness.list_stored_objects()) || injects_damage);
        self.harness.reopen();
        self.check_reads().await;
        self.check_scan().await;
        let live_count =
            self.model.values().filter_map(|record| self.normalize(Some(record))).count();
        assert_eq!(self.harness.tree.get_shape().record_count, live_count as u64);
    }
}

/// Returns the first of `TIERKV_SEED_COUNT` (default 60) seeds whose simulation fails.
async fn find_failing_seed(injects_damage: bool) -> Option<u64> {
    let seed_count = std::env::var("TIERKV_SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        if AssertUnwindSafe(Simulation::new(seed).run(injects_damage)).catch_unwind().await.is_err()
        {
            return Some(seed);
        }
    }
    None
}

#[tokio::test(start_paused = true)]
async fn tree_matches_the_model() {
    assert_eq!(find_failing_seed(false).await, None);
}

#[tokio::test(start_paused = true)]
async fn damaged_tree_matches_the_model_or_fails_explicitly() {
    assert_eq!(find_failing_seed(true).await, None);
    let probe_counts = take_probe_counts();
    for name in [
        "tree.compaction_resumed",
        "tree.damage_recovered_from_cache",
        "tree.heat_summary_outdated",
        "tree.object_republished",
        "tree.read_in_damaged_range",
        "tree.read_without_index",
        "tree.record_marked_as_damaged",
        "tree.recorded_damage_restored",
        "tree.run_index_copy_damaged",
        "tree.upload_damaged",
    ] {
        assert!(!cfg!(debug_assertions) || probe_counts.contains_key(name), "{name} never ran");
    }
}

#[cfg(debug_assertions)]
#[tokio::test(start_paused = true)]
async fn model_detects_each_planted_bug() {
    for (name, injects_damage) in
        [("skip_unreadable", true), ("no_adjacent_runs", false), ("drop_any_tombstone", false)]
    {
        plant_bug(Some(name));
        assert!(find_failing_seed(injects_damage).await.is_some(), "{name} was not detected");
    }
}
