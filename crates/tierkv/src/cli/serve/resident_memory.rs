//! Keeps the process's resident memory below `memory_limit`. See `journal/memory-limit.md`.

use std::time::Duration;

use anyhow::{Context, Result};
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
};
use procfs::process::Process;
use tierkv_engine::Engine;
use tierkv_node::memory::MemoryBudget;
use tierkv_store::Method;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Below this limit, the partly used huge pages of each thread waste too much of it.
const MIN_HUGE_PAGE_LIMIT_BYTES: usize = 2 << 30;
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
const SMALL_PURGE_SIZE_KIB: std::ffi::c_long = 64;
const IMMEDIATE_PURGE_SIZE_KIB: std::ffi::c_long = 1 << 20;
/// The allocator returns all free memory at four times this interval, however recently it was used.
const PURGE_DELAY_MS: std::ffi::c_long = 5000;

/// Call this before starting threads.
pub fn configure_allocator(budget: &MemoryBudget) {
    // By default a freed segment buffer is returned at once, and the kernel clears the next one.
    mimalloc::option_set(mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_SIZE_KIB);
    if budget.limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        // A kernel that refuses has no transparent huge pages.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        mimalloc::option_set(mi_option_arena_purge_min_size, SMALL_PURGE_SIZE_KIB);
    }
}

/// Starts a thread that first makes the allocator return freed memory, then shrinks the row cache.
/// It also gives the row cache's memory to a metadata cache that has outgrown its share.
pub fn start_enforcement(budget: MemoryBudget, engine: &Engine) -> Result<()> {
    let row_cache = engine.get_row_cache().clone();
    let metadata_cache = engine.get_tree_context().metadata_cache.clone();
    let process = Process::myself().context("cannot read /proc/self")?;
    let read_resident_bytes =
        move || process.statm().map_or(0, |pages| (pages.resident * procfs::page_size()) as usize);
    let has_huge_pages = rustix::thread::transparent_huge_pages_are_disabled() == Ok(false);
    let mut capacity_bytes = budget.row_cache_bytes;
    let (store, mut was_outage) = (engine.get_store().clone(), false);
    let mut check_memory = move || {
        // The kernel slowly fills partly used ranges to make huge pages, and memory must stay flat in an outage.
        let is_outage = (store.get_unanswered_since(Method::Put))
            .is_some_and(|time| time.elapsed() > MIN_OUTAGE_DURATION);
        if std::mem::replace(&mut was_outage, is_outage) != is_outage && has_huge_pages {
            let _ = rustix::thread::disable_transparent_huge_pages(is_outage);
        }
        let budget = budget.lend_to_metadata_cache(metadata_cache.get_statistics().used_bytes);
        // The allocator keeps freed memory for seconds, which saves page faults while there is room.
        let is_near_limit = read_resident_bytes() > budget.get_purge_threshold_bytes();
        mimalloc::option_set(mi_option_purge_delay, if is_near_limit { 0 } else { PURGE_DELAY_MS });
        if is_near_limit {
            mimalloc::collect(true);
        } else if capacity_bytes == budget.row_cache_bytes {
            return;
        }
        let (resident_bytes, used_bytes) =
            (read_resident_bytes(), row_cache.get_statistics().used_bytes);
        let next_bytes = budget.adjust_row_cache(resident_bytes, capacity_bytes, used_bytes);
        if next_bytes != capacity_bytes {
            if capacity_bytes >= budget.row_cache_bytes && next_bytes < budget.row_cache_bytes {
                let limit_bytes = budget.limit_bytes;
                tracing::warn!(
                    resident_bytes,
                    limit_bytes,
                    "memory is at the limit; shrinking the row cache"
                );
            }
            capacity_bytes = next_bytes;
            row_cache.set_capacity(capacity_bytes);
        }
    };
    std::thread::Builder::new().name("tierkv-memory".into()).spawn(move || {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            check_memory();
        }
    })?;
    Ok(())
}
