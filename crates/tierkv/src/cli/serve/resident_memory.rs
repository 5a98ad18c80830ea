//! Keeps the process's resident memory below `memory_limit`. See `journal/memory-limit.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size,
    mi_option_generic_collect, mi_option_purge_delay,
};
use procfs::process::Process;
use tierkv_engine::Engine;
use tierkv_node::memory::MemoryBudget;
use tokio::sync::watch;

use super::prefault::Prefaulter;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Below this limit, the partly used huge pages of each thread waste too much of it.
const MIN_HUGE_PAGE_LIMIT_BYTES: usize = 2 << 30;
const SMALL_PURGE_SIZE_KIB: std::ffi::c_long = 64;
const IMMEDIATE_PURGE_SIZE_KIB: std::ffi::c_long = 1 << 20;
/// Freed memory is kept until the limit is near. A negative delay would also prevent forced purges.
const PURGE_DELAY_MS: std::ffi::c_long = 1 << 40;
/// A thread visits all pages of its heap after this many slow allocations, which is mimalloc's maximum. With
/// the default of 10,000, each loop stalled for over 1 ms three times a second (`journal/endpoint-speed.md`).
const COLLECTION_INTERVAL_COUNT: std::ffi::c_long = 1_000_000;
/// The most free memory that is touched in advance.
const MAX_HEADROOM_BYTES: usize = 512 << 20;
/// While clients read, the headroom is refilled only to this fraction.
const LOW_HEADROOM_DIVISOR: usize = 8;
const READ_IDLE_DURATION: Duration = Duration::from_secs(1);

/// Call this before starting threads.
pub fn configure_allocator(budget: &MemoryBudget) {
    // By default a freed segment buffer is returned at once, and the kernel clears the next one.
    mimalloc::option_set(mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_SIZE_KIB);
    mimalloc::option_set(mi_option_generic_collect, COLLECTION_INTERVAL_COUNT);
    if budget.limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        // A kernel that refuses has no transparent huge pages.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        mimalloc::option_set(mi_option_arena_purge_min_size, SMALL_PURGE_SIZE_KIB);
    }
}

/// Starts a thread that first makes the allocator return freed memory, then shrinks the row cache.
/// It also gives the row cache's memory to a metadata cache that has outgrown its share.
/// The result changes the budget.
pub fn start_enforcement(
    budget: MemoryBudget,
    engine: &Arc<Engine>,
) -> Result<watch::Sender<MemoryBudget>> {
    let (sender, receiver) = watch::channel(budget);
    let mut controller = MemoryController {
        budget: receiver,
        engine: engine.clone(),
        process: Process::myself().context("cannot read /proc/self")?,
        prefaulter: Prefaulter::start(&engine.get_tree_context().env),
        has_huge_pages: rustix::thread::transparent_huge_pages_are_disabled() == Ok(false),
        are_huge_pages_paused: false,
        row_cache_bytes: budget.row_cache_bytes,
        read_count: 0,
        last_read_time: None,
    };
    std::thread::Builder::new().name("tierkv-memory".into()).spawn(move || {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            controller.check_memory();
        }
    })?;
    Ok(sender)
}

struct MemoryController {
    budget: watch::Receiver<MemoryBudget>,
    engine: Arc<Engine>,
    process: Process,
    prefaulter: Prefaulter,
    has_huge_pages: bool,
    are_huge_pages_paused: bool,
    row_cache_bytes: usize,
    read_count: u64,
    last_read_time: Option<Instant>,
}

impl MemoryController {
    fn read_resident_bytes(&self) -> usize {
        self.process.statm().map_or(0, |pages| (pages.resident * procfs::page_size()) as usize)
    }

    fn check_memory(&mut self) {
        let is_outage = self.engine.get_store().has_upload_outage();
        let has_readers = self.detect_readers();
        // The kernel slowly fills partly used ranges to make huge pages, and memory must stay flat in an outage.
        self.pause_huge_pages(is_outage || has_readers && self.prefaulter.are_huge_faults_slow());

        let metadata_cache = &self.engine.get_tree_context().metadata_cache;
        let budget =
            self.budget.borrow().lend_to_metadata_cache(metadata_cache.get_statistics().used_bytes);
        let resident_bytes = self.read_resident_bytes();
        let room_bytes = budget.get_purge_threshold_bytes().saturating_sub(resident_bytes);
        let is_near_limit = room_bytes == 0;
        // Kept memory would turn each temporary allocation of an outage into lasting growth.
        let is_purging = is_near_limit || is_outage;
        mimalloc::option_set(mi_option_purge_delay, if is_purging { 0 } else { PURGE_DELAY_MS });
        if is_purging {
            mimalloc::collect(true);
            self.prefaulter.record_purge();
        } else if room_bytes > MAX_HEADROOM_BYTES {
            let divisor = if has_readers { LOW_HEADROOM_DIVISOR } else { 1 };
            let headroom_bytes = MAX_HEADROOM_BYTES.min(resident_bytes / 3);
            self.prefaulter.touch_free_memory(headroom_bytes / divisor);
        }
        if is_near_limit || self.row_cache_bytes != budget.row_cache_bytes {
            self.resize_row_cache(&budget);
        }
    }

    fn detect_readers(&mut self) -> bool {
        let statistics = self.engine.get_row_cache().get_statistics();
        let read_count = statistics.hits_total + statistics.misses_total;
        if std::mem::replace(&mut self.read_count, read_count) != read_count {
            self.last_read_time = Some(Instant::now());
        }
        self.last_read_time.is_some_and(|time| time.elapsed() < READ_IDLE_DURATION)
    }

    /// Existing huge pages stay during a pause.
    fn pause_huge_pages(&mut self, is_paused: bool) {
        let was_paused = std::mem::replace(&mut self.are_huge_pages_paused, is_paused);
        if self.has_huge_pages && was_paused != is_paused {
            let _ = rustix::thread::disable_transparent_huge_pages(is_paused);
        }
    }

    fn resize_row_cache(&mut self, budget: &MemoryBudget) {
        let (row_cache, resident_bytes) = (self.engine.get_row_cache(), self.read_resident_bytes());
        let used_bytes = row_cache.get_statistics().used_bytes;
        let next_bytes = budget.adjust_row_cache(resident_bytes, self.row_cache_bytes, used_bytes);
        if self.row_cache_bytes >= budget.row_cache_bytes && next_bytes < budget.row_cache_bytes {
            let limit_bytes = budget.limit_bytes;
            tracing::warn!(
                resident_bytes,
                limit_bytes,
                "memory is at the limit; shrinking the row cache"
            );
        }
        if std::mem::replace(&mut self.row_cache_bytes, next_bytes) != next_bytes {
            row_cache.set_capacity(next_bytes);
        }
    }
}
