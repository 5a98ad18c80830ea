//! Starts child processes that cannot outlive this process.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Sender, channel};

use anyhow::Context;
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Linux sends the parent-death signal when the spawning *thread* ends, so one long-lived thread spawns every child.
pub struct Spawner(Sender<(Command, Sender<io::Result<Child>>)>);

impl Spawner {
    pub fn start() -> Self {
        let (sender, receiver) = channel::<(Command, Sender<_>)>();
        std::thread::spawn(move || {
            receiver.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        Self(sender)
    }

    /// Appends the child's output to `log_file`.
    pub fn spawn(&self, mut command: Command, log_file: &Path) -> anyhow::Result<Child> {
        let log = File::options().create(true).append(true).open(log_file)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // SAFETY: the closure makes one system call and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let program = command.get_program().to_owned();
        let (sender, receiver) = channel();
        self.0.send((command, sender)).expect("the thread runs until the spawner is dropped");
        receiver.recv()?.with_context(|| format!("cannot start {}", program.display()))
    }
}

fn create_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    set
}

/// Lists the CPUs on which the calling thread may run.
pub fn list_allowed_cpus() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

pub fn pin_current_thread(cpus: &[usize]) -> io::Result<()> {
    Ok(sched_setaffinity(None, &create_cpu_set(cpus))?)
}

/// Makes every thread of the child run on `cpus`.
pub fn pin_command(command: &mut Command, cpus: &[usize]) {
    let set = create_cpu_set(cpus);
    // SAFETY: the closure makes one system call and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &set)?)) };
}
