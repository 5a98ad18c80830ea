//! Keeps CPUs from halting, as the kernel option `idle=poll` does.
//!
//! A hypervisor deschedules a virtual CPU that halts, and its wake-up can take longer than the whole
//! latency limit. A thread of the lowest scheduling class runs only when the CPU would be idle.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;

use rustix::time::ClockId;

use crate::resources::read_cpu_time;
use tierkv_testkit::process::pin_current_thread;

#[derive(Default)]
struct SharedState {
    is_stopped: AtomicBool,
    cpu_ns: AtomicU64,
}

/// Polls until it is dropped.
pub struct IdlePolling {
    state: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
}

impl IdlePolling {
    pub fn start(cpus: impl Iterator<Item = usize>) -> Self {
        let state = Arc::<SharedState>::default();
        let threads = cpus.map(|cpu| {
            let state = state.clone();
            std::thread::spawn(move || {
                if let Err(error) = poll_cpu(cpu, &state) {
                    eprintln!("warning: cannot keep CPU {cpu} from halting: {error}");
                }
            })
        });
        Self { threads: threads.collect(), state }
    }

    /// Returns the part of this process's CPU time that polling has used.
    pub fn get_cpu_seconds(&self) -> f64 {
        self.state.cpu_ns.load(Relaxed) as f64 / 1e9
    }
}

impl Drop for IdlePolling {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn poll_cpu(cpu: usize, state: &SharedState) -> io::Result<()> {
    pin_current_thread(&[cpu])?;
    // SAFETY: the parameter holds only integers, and the kernel only reads it during the call.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let mut reported_ns = 0;
    while !state.is_stopped.load(Relaxed) {
        // The hint leaves the core to a sibling hardware thread.
        (0..256).for_each(|_| std::hint::spin_loop());
        // Returns the small share of a busy CPU that even this class gets.
        std::thread::yield_now();
        let cpu_ns = read_cpu_time(ClockId::ThreadCPUTime).as_nanos() as u64;
        state.cpu_ns.fetch_add(cpu_ns - std::mem::replace(&mut reported_ns, cpu_ns), Relaxed);
    }
    Ok(())
}
