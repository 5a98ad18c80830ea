//! Tells the kernel's scheduler which threads a read waits for. See `journal/read-priority.md`.

use std::time::Duration;

/// The kind of work that a thread does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// Answers peers within microseconds. It preempts all the others.
    Peer,
    /// Passes an event loop's SSD reads to the kernel. It preempts that loop, so that the disk starts early.
    ReadSubmitter,
    /// Serves client connections.
    EventLoop,
}

/// Sets the scheduling attributes of the calling thread. It needs no privilege, and a refusal only
/// costs latency.
///
/// Since Linux 6.12, a thread that wakes up preempts one that has a longer time slice. Its share of
/// the CPU stays the same.
pub fn set_thread_class(class: ThreadClass) {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: the structure holds only integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel writes at most `SIZE` bytes.
    let result = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) };
    if result != 0 || attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return;
    }
    let time_slice = match class {
        ThreadClass::Peer | ThreadClass::ReadSubmitter => Duration::from_micros(100),
        ThreadClass::EventLoop => Duration::from_micros(500),
    };
    attributes.sched_runtime = time_slice.as_nanos() as u64;
    // The pool threads that this thread starts must not inherit a short slice.
    attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
    // SAFETY: the kernel reads `attributes.size` bytes, which `sched_getattr` set to at most `SIZE`.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
