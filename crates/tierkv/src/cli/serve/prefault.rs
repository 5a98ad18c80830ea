//! Touches free heap memory before it is allocated, so that requests do not wait for page faults.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use tierkv_runtime::{Env, TaskClass, yield_if_due};
use tokio::sync::mpsc;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The size of the allocations that find the free memory.
const PROBE_BYTES: usize = 16 << 20;
const STEP_BYTES: usize = 16 << 10;
/// A faster step found its memory already mapped.
const MIN_HUGE_FAULT_DURATION: Duration = Duration::from_micros(20);
const SLOW_FAULT_DURATION: Duration = Duration::from_millis(1);
/// This many slow faults among the last 32 are more than preemption explains.
const MIN_SLOW_FAULT_COUNT: u32 = 4;

pub struct Prefaulter {
    /// The addresses of the huge pages that were sent to the task.
    touched_pages: HashSet<usize>,
    page_sender: mpsc::Sender<Vec<usize>>,
    /// One bit for each recent huge page fault, which is set if it was slow.
    fault_history: Arc<AtomicU32>,
}

impl Prefaulter {
    pub fn start(env: &Env) -> Self {
        let (page_sender, receiver) = mpsc::channel(1);
        let fault_history = Arc::<AtomicU32>::default();
        env.spawn_detached(TaskClass::Background, touch_pages(receiver, fault_history.clone()));
        Self { touched_pages: HashSet::new(), page_sender, fault_history }
    }

    /// Returns whether a huge page fault takes milliseconds, as where a hypervisor maps the guest's
    /// memory on demand. The kernel does not preempt one, so no thread can take it for the others.
    pub fn are_huge_faults_slow(&self) -> bool {
        self.fault_history.load(Ordering::Relaxed).count_ones() >= MIN_SLOW_FAULT_COUNT
    }

    /// Starts to touch the `byte_count` bytes that the allocator will hand out next.
    pub fn touch_free_memory(&mut self, byte_count: usize) {
        let Ok(permit) = self.page_sender.try_reserve() else { return };
        let probes: Vec<Vec<u8>> = (0..byte_count.div_ceil(PROBE_BYTES))
            .map(|_| Vec::with_capacity(PROBE_BYTES))
            .collect();
        let pages = probes.iter().flat_map(|probe| {
            let start = probe.as_ptr().addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            (start..start + PROBE_BYTES).step_by(HUGE_PAGE_BYTES)
        });
        let pages: Vec<usize> = pages.filter(|page| self.touched_pages.insert(*page)).collect();
        if !pages.is_empty() {
            permit.send(pages);
        }
    }

    /// Call this after the allocator has returned free memory to the kernel.
    pub fn record_purge(&mut self) {
        self.touched_pages.clear();
    }
}

async fn touch_pages(mut receiver: mpsc::Receiver<Vec<usize>>, fault_history: Arc<AtomicU32>) {
    while let Some(pages) = receiver.recv().await {
        for page in pages {
            let is_huge = rustix::thread::transparent_huge_pages_are_disabled() == Ok(false);
            let start_time = Instant::now();
            touch_step(page);
            let duration = start_time.elapsed();
            if is_huge && duration >= MIN_HUGE_FAULT_DURATION {
                let history = fault_history.load(Ordering::Relaxed) << 1;
                let is_slow = duration > SLOW_FAULT_DURATION;
                fault_history.store(history | u32::from(is_slow), Ordering::Relaxed);
            }
            for address in (page + STEP_BYTES..page + HUGE_PAGE_BYTES).step_by(STEP_BYTES) {
                yield_if_due(STEP_BYTES).await;
                touch_step(address);
            }
        }
    }
}

fn touch_step(address: usize) {
    let start = std::ptr::without_provenance_mut(address);
    // SAFETY: this advice changes no byte, and fails on an unmapped range or before Linux 5.14.
    unsafe { libc::madvise(start, STEP_BYTES, libc::MADV_POPULATE_WRITE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn touching_allocated_memory_keeps_its_content() {
        let bytes = vec![7u8; 2 * HUGE_PAGE_BYTES];
        let (sender, receiver) = mpsc::channel(1);
        sender.try_send(vec![bytes.as_ptr().addr().next_multiple_of(HUGE_PAGE_BYTES)]).unwrap();
        drop(sender);
        touch_pages(receiver, Arc::default()).await;
        assert!(std::hint::black_box(bytes) == vec![7u8; 2 * HUGE_PAGE_BYTES]);
    }
}
