//! The machine's resources and the process's signals.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::{MountInfos, Process};
use procfs::{Current, FromBufRead, Meminfo, ProcessCGroups};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// A process that is older than this at the start of `main` has run another program before.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(10);
/// So has one that has read more than this, or has written anything.
const MAX_LOAD_READ_BYTES: u64 = 64 << 10;

/// Returns the earliest time at which this program is known to have been started. The kernel has
/// only the time of the fork, in clock ticks, and a shell can run other commands before its `exec`.
pub fn read_process_start_time(main_time: Instant) -> Instant {
    let read_fork_time = || {
        let process = Process::myself().ok()?;
        let status = process.stat().ok()?;
        let tick = Duration::from_secs(1) / procfs::ticks_per_second() as u32;
        let fork_uptime = Duration::from_nanos((status.starttime + 1) * tick.as_nanos() as u64);
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?;
        let has_run_commands = status.cminflt > 0
            || process.io().is_ok_and(|io| io.wchar > 0 || io.rchar > MAX_LOAD_READ_BYTES);
        Instant::now().checked_sub(uptime.checked_sub(fork_uptime)?).filter(|_| !has_run_commands)
    };
    let fork_time = read_fork_time().filter(|time| main_time - *time < MAX_LOAD_DURATION);
    fork_time.map_or(main_time, |time| time.min(main_time))
}

/// Returns the machine's memory, or this process's cgroup limit if that is lower.
pub fn read_machine_memory_bytes() -> Result<usize> {
    let total_bytes =
        Meminfo::current().context("cannot read the machine's memory size")?.mem_total;
    let [cgroups, mounts] = ["/proc/self/cgroup", "/proc/self/mountinfo"]
        .map(|file| std::fs::read_to_string(file).unwrap_or_default());
    Ok(total_bytes.min(read_cgroup_memory_limit(&cgroups, &mounts).unwrap_or(u64::MAX)) as usize)
}

/// Returns the lowest memory limit of the process's cgroups and of their visible ancestors. The
/// arguments are the texts of /proc/self/cgroup and /proc/self/mountinfo.
fn read_cgroup_memory_limit(cgroups: &str, mounts: &str) -> Option<u64> {
    let cgroups = ProcessCGroups::from_buf_read(cgroups.as_bytes()).ok()?;
    let mut limit_files = Vec::new();
    for mount in MountInfos::from_buf_read(mounts.as_bytes()).ok()? {
        for cgroup in &cgroups {
            let is_memory_hierarchy = mount.super_options.contains_key("memory")
                && cgroup.controllers.iter().any(|name| name == "memory");
            let file_names: &[&str] = match mount.fs_type.as_str() {
                "cgroup2" if cgroup.hierarchy == 0 => &["memory.max", "memory.high"],
                "cgroup" if is_memory_hierarchy => &["memory.limit_in_bytes"],
                _ => continue,
            };
            // A container's mount starts at its own cgroup.
            let path = Path::new(&cgroup.pathname).strip_prefix(&mount.root);
            for directory in path.unwrap_or(Path::new("")).ancestors() {
                limit_files.extend(
                    file_names.iter().map(|name| mount.mount_point.join(directory).join(name)),
                );
            }
        }
    }
    limit_files
        .iter()
        .filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok())
        .min()
}

/// Returns the number of cores that this process's affinity mask and cgroup allow.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn raise_open_file_limit() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        .context("cannot raise the limit on open files")
}

/// Returns the share of client connections in the limit on open files, once that has been raised. The SSD
/// cache may take 3/8 of it, so an eighth remains for peers and the store.
pub fn get_max_client_descriptors() -> usize {
    getrlimit(Resource::Nofile).maximum.map_or(usize::MAX, |count| (count / 2) as usize)
}

/// A core dump would hold keys and values beyond the erasure deadline. `prlimit` can raise the limit.
pub fn disable_core_dumps() -> Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })
        .context("cannot disable core dumps")
}

/// Call this before starting threads. Afterwards, each doubling of the kernel's descriptor table
/// waits for an RCU grace period, which stalls the accepting thread for milliseconds.
pub fn reserve_file_descriptors() {
    const RESERVED_COUNT: u64 = 16_384;
    let count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(RESERVED_COUNT);
    // The table never shrinks, so the duplicate is closed at once. A failure only costs the stalls.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), count as i32 - 1);
}

/// SIGTERM and SIGINT.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn install() -> Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    pub async fn wait(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_limit_is_the_lowest_of_a_cgroup_and_its_ancestors() {
        let mount_directory = tempfile::tempdir().unwrap();
        for (name, content) in [
            ("parent/memory.max", "3000\n"),
            ("parent/high/memory.max", "max\n"),
            ("parent/high/memory.high", "2000\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let file = mount_directory.path().join(name);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, content).unwrap();
        }
        let path = mount_directory.path().display();
        let mounts = format!(
            "30 20 0:25 / {path} rw - cgroup2 cgroup2 rw\n\
             31 20 0:26 /container {path}/memory rw - cgroup cgroup rw,memory\n"
        );
        for (cgroups, expected) in [
            ("0::/parent/high\n", Some(2000)),
            ("0::/parent/without-controller\n", Some(3000)),
            ("4:memory:/container\n0::/\n", Some(1000)),
            ("0::/unlimited\n", None),
        ] {
            assert_eq!(read_cgroup_memory_limit(cgroups, &mounts), expected, "{cgroups}");
        }
    }
}
