//! Starts child processes that cannot outlive this process.

use std::fs::File;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::wait_until;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const QUOTED_LINE_COUNT: usize = 4;

type SpawnRequest = (Command, Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* ends, so one permanent thread spawns every child.
static SPAWNER: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = channel::<SpawnRequest>();
    std::thread::spawn(move || {
        receiver.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
    });
    sender
});

/// A child process, which gets SIGKILL on drop.
pub struct Process {
    pub child: Child,
    log_file: Option<PathBuf>,
}

impl Process {
    pub fn spawn(mut command: Command) -> anyhow::Result<Self> {
        // SAFETY: the closure makes one system call and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let program = command.get_program().to_owned();
        let (sender, receiver) = channel();
        SPAWNER.send((command, sender)).expect("the spawning thread never ends");
        let child =
            receiver.recv()?.with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { child, log_file: None })
    }

    /// Appends the child's output to `log_file`.
    pub fn spawn_logged(mut command: Command, log_file: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log_file)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let mut process = Self::spawn(command)?;
        process.log_file = Some(log_file.to_owned());
        Ok(process)
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Does nothing once the process has exited, because its ID may have been reused.
    pub fn send_signal(&mut self, signal: Signal) {
        if let Ok(None) = self.child.try_wait() {
            kill_process(self.get_pid(), signal)
                .expect("a child accepts signals until it is reaped");
        }
    }

    /// Returns `None` if the process still runs after `timeout`.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> Option<ExitStatus> {
        wait_until(timeout, || !matches!(self.child.try_wait(), Ok(None)));
        self.child.try_wait().ok()?
    }

    /// Sends SIGTERM. Returns whether the process exited with status 0 within `timeout`.
    pub fn terminate(mut self, timeout: Duration) -> bool {
        self.send_signal(Signal::TERM);
        self.wait_for_exit(timeout).is_some_and(|status| status.success())
    }

    /// The error quotes a recent panic in the log, or else the end of the log.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let Some(log_file) = &self.log_file else { bail!("the process exited ({status})") };
        let log = std::fs::read_to_string(log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let panic_distance =
            lines.iter().rev().take(100).position(|line| line.contains("panicked"));
        let distance = panic_distance.map_or(QUOTED_LINE_COUNT, |distance| distance + 1);
        let quoted = &lines[lines.len().saturating_sub(distance)..];
        let name = log_file.file_stem().unwrap_or_default().display();
        bail!(
            "{name} exited ({status}): {}",
            quoted[..quoted.len().min(QUOTED_LINE_COUNT)].join(" | ")
        )
    }

    pub fn wait_until_listening(&mut self, address: SocketAddr) -> anyhow::Result<()> {
        let has_finished = wait_until(START_TIMEOUT, || {
            self.check_running().is_err() || TcpStream::connect(address).is_ok()
        });
        ensure!(has_finished, "no process listens on {address} after {START_TIMEOUT:?}");
        self.check_running()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // An error means that the process has already exited.
        self.child.kill().ok();
        self.child.wait().ok();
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
