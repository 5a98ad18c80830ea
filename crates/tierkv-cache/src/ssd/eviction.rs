//! Frees space by rewriting files without the rows that the policy chooses.

use std::io;
use std::sync::Arc;

use futures::future::join_all;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use super::level::LevelSet;
use super::policy::Target;
use super::rewrite::Changes;
use super::segment::Segment;
use super::storage::{DELETION_TIMEOUT, Storage, wait_for_deletions};
use super::usage::{DiskUsage, SpaceReservation};
use super::victims::{Victim, VictimFinder};

const CONCURRENT_REWRITE_COUNT: usize = 4;
/// One rewrite frees at most this fraction of the capacity beyond what is needed.
const EVICTION_SLACK_DIVISOR: usize = 64;
/// Whole files are deleted after this many steps that drop nothing, as when all rows are hot in RAM.
const MAX_FAILED_STEP_COUNT: usize = 32;

pub(super) struct Evictor {
    storage: Arc<Storage>,
    /// For the owned and for the standby files. The lock serializes the steps of eviction.
    finders: Mutex<[VictimFinder; 2]>,
    usage_changed: Notify,
}

impl Evictor {
    pub fn new(storage: Arc<Storage>) -> Self {
        Self { storage, finders: Mutex::default(), usage_changed: Notify::new() }
    }

    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.storage.device.set_capacity(capacity_bytes);
        self.usage_changed.notify_one();
    }

    /// Keeps some space free, so that writes seldom wait.
    pub async fn run(self: Arc<Self>) {
        loop {
            // The device has counted and logged any error, and the next write tries again.
            let _ = self.evict_down_to(DiskUsage::get_eviction_limit).await;
            self.usage_changed.notified().await;
        }
    }

    /// Waits until `byte_count` more bytes fit. The caller holds no segment's write lock.
    pub async fn reserve_space(&self, byte_count: usize) -> io::Result<SpaceReservation<'_>> {
        self.storage.list_directory().await?;
        if byte_count > self.storage.device.get_capacity_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let reservation = self.storage.totals.reserve_space(byte_count);
        self.usage_changed.notify_one();
        let mut deadline = None;
        loop {
            self.evict_down_to(|usage| usage.capacity_bytes).await?;
            let usage = self.storage.get_usage();
            if usage.get_used_bytes() <= usage.capacity_bytes
                && !self.storage.needs_unfreed_blocks()
            {
                return Ok(reservation);
            }
            wait_for_deletions(*deadline.get_or_insert(Instant::now() + DELETION_TIMEOUT)).await?;
        }
    }

    /// Retired files count as free, so rows that a compaction holds twice displace nothing more.
    async fn evict_down_to(&self, get_limit: fn(&DiskUsage) -> usize) -> io::Result<()> {
        let storage = &self.storage;
        let get_excess_bytes =
            |usage: &DiskUsage| usage.get_live_bytes().saturating_sub(get_limit(usage));
        storage.list_directory().await?;
        let mut failed_step_count = 0;
        if let Ok(_finders) = self.finders.try_lock() {
            self.apply_due_agings();
        }
        while get_excess_bytes(&storage.get_usage()) > 0 {
            let mut finders = self.finders.lock().await;
            let usage = storage.get_usage();
            // Reading the files of a much larger cache would take longer than it is worth.
            let keeps_rows = usage.get_live_bytes() - usage.reserved_bytes
                <= 2 * usage.capacity_bytes
                && failed_step_count < MAX_FAILED_STEP_COUNT;
            if keeps_rows {
                storage.open_all_files().await?;
            }
            let usage = self.apply_due_agings();
            let excess_bytes @ 1.. = get_excess_bytes(&usage) else { break };
            let mut targets = if keeps_rows { usage.list_targets() } else { Vec::new() };
            let aging = usage.choose_forced_aging().filter(|_| keeps_rows);
            if aging.is_none() {
                targets.extend([true, false].map(|is_standby| Target { is_standby, levels: None }));
            }
            let has_dropped = match self.find_victims(&mut finders, &usage, targets).await {
                Some((levels, victims)) => {
                    self.evict_victims(victims, levels, excess_bytes).await?
                }
                None => {
                    storage.totals.apply_aging(aging.ok_or(io::ErrorKind::StorageFull)?);
                    record_probe("cache.aging_forced");
                    storage.device.counts.forced_agings_total.inc();
                    false
                }
            };
            failed_step_count = if has_dropped { 0 } else { failed_step_count + 1 };
        }
        Ok(())
    }

    /// Returns the usage afterwards. The caller holds the lock of `finders`.
    fn apply_due_agings(&self) -> DiskUsage {
        loop {
            let usage = self.storage.get_usage();
            match usage.choose_aging().filter(|_| self.storage.are_all_files_open()) {
                Some(aging) => self.storage.totals.apply_aging(aging),
                None => return usage,
            }
        }
    }

    /// Returns the levels and the files of the first of `targets` that has any.
    async fn find_victims(
        &self,
        finders: &mut [VictimFinder; 2],
        usage: &DiskUsage,
        targets: Vec<Target>,
    ) -> Option<(Option<LevelSet>, Vec<Victim>)> {
        for Target { is_standby, levels } in targets {
            let space = if is_standby { usage.standby } else { usage.owned };
            let total_gain = levels.map_or(space.file_bytes, |levels| space.count_bytes(levels));
            let average_gain = total_gain as f64 / space.file_bytes.max(1) as f64;
            let measure_gain = |segment: &Segment| {
                self.storage.device.counts.examined_files_total.inc();
                match levels {
                    Some(levels) => segment.count_level_bytes(levels),
                    None => segment.get_evictable_bytes(),
                }
            };
            let victims = finders[usize::from(is_standby)]
                .find_victims(&self.storage.catalog, Some(is_standby), average_gain, measure_gain)
                .await;
            if !victims.is_empty() {
                return Some((levels, victims));
            }
        }
        None
    }

    /// Evicts from as many `victims` as `excess_bytes` need, and returns whether it dropped anything.
    async fn evict_victims(
        &self,
        victims: Vec<Victim>,
        levels: Option<LevelSet>,
        mut excess_bytes: usize,
    ) -> io::Result<bool> {
        let slack_bytes = self.storage.device.get_capacity_bytes() / EVICTION_SLACK_DIVISOR;
        let mut evictions = Vec::new();
        for Victim { segment, gain, .. } in victims.iter().take(CONCURRENT_REWRITE_COUNT) {
            if excess_bytes > 0 {
                evictions.push(self.evict_from(segment, levels, excess_bytes + slack_bytes));
                excess_bytes = excess_bytes.saturating_sub(*gain);
            }
        }
        let mut results = join_all(evictions).await.into_iter();
        results.try_fold(false, |has_dropped, result| Ok(has_dropped | result?))
    }

    /// Drops up to `eviction_bytes` of the items of `levels`, or with `None` the whole file.
    async fn evict_from(
        &self,
        segment: &Segment,
        levels: Option<LevelSet>,
        eviction_bytes: usize,
    ) -> io::Result<bool> {
        let device = &self.storage.device;
        let Some(guard) = segment.lock_for_write().await else { return Ok(true) };
        if let Some(evicted_levels) = levels {
            let old_bytes = segment.count_level_bytes(LevelSet::ALL);
            let changes = Changes { eviction_bytes, evicted_levels, ..Changes::default() };
            match self.storage.rewrite_file(segment, &guard, changes).await {
                // A file with metadata and no items is kept, because a missing filter costs many GETs.
                Ok(()) if segment.get_file().is_some_and(|file| file.is_empty()) => {}
                Ok(()) => return Ok(segment.count_level_bytes(LevelSet::ALL) < old_bytes),
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                Err(_) => {}
            }
        }
        record_probe("cache.file_evicted");
        device.counts.evicted_bytes_total.inc_by(segment.get_evictable_bytes() as u64);
        segment.delete_file(&guard, device).await.map(|()| true)
    }
}
