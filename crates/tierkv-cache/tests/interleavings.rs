//! The row index under Shuttle, which interleaves threads at each atomic operation and lock.
//!
//! The index's own source files are compiled here with Shuttle's primitives, and with a reclaimer that
//! frees as early as the guards allow. A freed version is marked, so a use after free panics.

#![allow(dead_code, reason = "these tests use only a part of the included modules")]

#[path = "../src/ram/block_pool.rs"]
mod block_pool;
#[path = "../src/ram/buckets.rs"]
mod buckets;
#[path = "../src/ram/prefetch.rs"]
mod prefetch;
#[path = "../src/ram/row_index/mod.rs"]
mod row_index;
#[path = "../src/ram/usage.rs"]
mod usage;
#[path = "../src/ram/version.rs"]
mod version;
#[path = "../src/ram/version_table/mod.rs"]
mod version_table;

mod sync {
    pub use shuttle::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};

    /// Segments split after a few rows.
    pub const MAX_SEGMENT_BUCKET_COUNT: usize = 1;
    pub const MIN_ENTRIES_PER_DIRECTORY_ENTRY: usize = 1;

    pub struct Mutex<T>(shuttle::sync::Mutex<T>);

    impl<T> Mutex<T> {
        pub fn new(value: T) -> Self {
            Self(shuttle::sync::Mutex::new(value))
        }

        pub fn lock(&self) -> shuttle::sync::MutexGuard<'_, T> {
            self.0.lock().unwrap()
        }
    }
}

mod reclaim {
    use std::sync::{Arc, Mutex, Weak};

    /// The garbage that one guard keeps alive.
    type Retained = Mutex<Vec<Arc<Mutex<dyn Send>>>>;

    #[derive(Default)]
    pub struct Reclaimer(Mutex<Vec<Weak<Retained>>>);
    pub struct Guard<'a>(Arc<Retained>, &'a Reclaimer);

    impl Reclaimer {
        pub fn pin(&self) -> Guard<'_> {
            let retained = Arc::default();
            self.0.lock().unwrap().push(Arc::downgrade(&retained));
            Guard(retained, self)
        }

        pub fn create_ticket(&self, byte_count: usize) -> usize {
            byte_count
        }

        pub fn defer_drop(&self, garbage: impl Send + 'static, _ticket: usize) {
            let garbage = Arc::new(Mutex::new(garbage));
            for retained in self.0.lock().unwrap().iter().filter_map(Weak::upgrade) {
                retained.lock().unwrap().push(garbage.clone());
            }
        }
    }

    impl Guard<'_> {
        pub fn assert_owner(&self, reclaimer: &Reclaimer) {
            assert!(std::ptr::eq(self.1, reclaimer));
        }

        pub fn count_lookup(&self, _is_hit: bool) {}
    }
}

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use reclaim::Reclaimer;
use row_index::{Lookup, RowIndex};
use sync::AtomicU64;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Key, RecordKind};
use version::OwnedRow;

const KEY_COUNT: u64 = 3;
const CLEARING_BATCH: u64 = 3;
const LAST_BATCH: u64 = 5;
const SCHEDULE_COUNT: usize = 2000;

fn create_key(number: u64) -> Key<'static> {
    Key { position: 2 * number, bytes: b"key" }
}

/// The expiry time stands for the value, so that a patch can change it.
fn create_row(key_number: u64, value: u64) -> OwnedRow {
    let expiry = Expiry { key_ms: Some(value), ..Expiry::NEVER };
    OwnedRow::new(create_key(key_number), RecordKind::String, expiry, b"")
}

/// Each batch sets all keys to its number, except that one deletes them.
fn get_expected_value(batch: u64) -> Option<u64> {
    Some(batch).filter(|batch| ![0, CLEARING_BATCH].contains(batch))
}

struct Namespace {
    reclaimer: Arc<Reclaimer>,
    index: RowIndex,
    /// The flushed batch, and the value of all keys in the sorted runs.
    runs: sync::Mutex<(u64, Option<u64>)>,
    acknowledged_batch: AtomicU64,
    committing_batch: AtomicU64,
}

impl Namespace {
    fn write_batches(&self) {
        for batch in 1..=LAST_BATCH {
            for key_number in (0..KEY_COUNT).filter(|_| batch != CLEARING_BATCH) {
                self.index.update(|index| _ = index.write(create_row(key_number, 100), batch));
                self.index.update(|index| _ = index.write(create_row(key_number, 101), batch));
                self.index.update(|index| {
                    index
                        .try_patch(create_key(key_number), &RecordPatch::KeyExpiry(batch), batch)
                        .unwrap();
                    index.write(create_row(10 * batch + key_number, 0), batch);
                });
            }
            self.committing_batch.store(batch, SeqCst);
            if batch == CLEARING_BATCH {
                let mut runs = self.runs.lock();
                runs.1 = None;
                self.index.update(|index| index.publish_clear(batch));
            }
            self.index.update(|index| index.publish(batch));
            self.acknowledged_batch.store(batch, SeqCst);
            while self.index.retire_rows() {}
            if batch != CLEARING_BATCH {
                *self.runs.lock() = (batch, Some(batch));
                self.index.update(|index| index.set_flushed_batch(batch));
            }
        }
    }

    fn evict_rows(&self) {
        for _ in 0..4 {
            self.index.remove_rows(|_| true).for_each(drop);
            while self.index.retire_rows() {}
        }
    }

    fn read_snapshots(&self) {
        for _ in 0..12 {
            let first_batch = self.acknowledged_batch.load(SeqCst);
            let guard = self.reclaimer.pin();
            let snapshot = self.index.read(&guard);
            let lookups: Vec<_> =
                (0..KEY_COUNT).map(|number| snapshot.get(create_key(number))).collect();
            let (flushed_batch, stored_value) = *self.runs.lock();
            let version = snapshot.validate_runs(flushed_batch);
            let (mut values, mut shared_rows) = (Vec::new(), Vec::new());
            for (key_number, lookup) in (0..).zip(lookups) {
                match (lookup, version) {
                    (Lookup::Found(row), _) => shared_rows.push(row.share()),
                    (Lookup::Absent, _) => values.push(None),
                    (Lookup::Missing, None) => {}
                    (Lookup::Missing, Some(version)) => {
                        values.push(stored_value);
                        let row = stored_value.map(|value| create_row(key_number, value));
                        row.map(|row| self.index.update(|index| index.fill(row, version)));
                    }
                }
            }
            drop(guard);
            let last_batch = self.committing_batch.load(SeqCst);
            values.extend(shared_rows.iter().map(|row| row.view().get_record().get_expiry_ms()));
            let is_snapshot =
                |batch| values.iter().all(|value| *value == get_expected_value(batch));
            assert!(
                (first_batch..=last_batch).any(is_snapshot),
                "{values:?} after batch {first_batch}"
            );
        }
    }
}

fn run_threads() {
    let reclaimer = Arc::<Reclaimer>::default();
    let namespace = Arc::new(Namespace {
        index: RowIndex::new(reclaimer.clone(), Arc::default(), 0, true),
        reclaimer,
        runs: sync::Mutex::new((0, None)),
        acknowledged_batch: AtomicU64::new(0),
        committing_batch: AtomicU64::new(0),
    });
    let roles = [
        Namespace::write_batches,
        Namespace::evict_rows,
        Namespace::read_snapshots,
        Namespace::read_snapshots,
    ];
    let threads = roles.map(|run| {
        let namespace = namespace.clone();
        shuttle::thread::spawn(move || run(&namespace))
    });
    threads.into_iter().for_each(|thread| thread.join().unwrap());
}

fn check_schedules(planted_bug: Option<&'static str>) {
    tierkv_runtime::instrument::plant_bug(planted_bug);
    let scheduler = shuttle::scheduler::PctScheduler::new_from_seed(1, 12, SCHEDULE_COUNT);
    let mut config = shuttle::Config::new();
    config.failure_persistence = shuttle::FailurePersistence::None;
    shuttle::Runner::new(scheduler, config).run(run_threads);
}

#[test]
fn reads_are_snapshots_beside_writes_flushes_clears_fills_and_evictions() {
    check_schedules(None);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "after batch")]
fn unchecked_fill_is_detected() {
    check_schedules(Some("stale_cache_fill"));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "after batch")]
fn completeness_after_an_eviction_is_detected() {
    check_schedules(Some("complete_after_eviction"));
}
