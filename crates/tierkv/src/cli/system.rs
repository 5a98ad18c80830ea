//! The machine's resources and the process's signals.

use std::path::Path;

use anyhow::{Context, Result};
use procfs::{Current, FromBufRead, Meminfo, ProcessCGroups};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Returns the machine's memory, or this process's cgroup limit if that is lower.
pub fn read_machine_memory_bytes() -> Result<usize> {
    let total_bytes =
        Meminfo::current().context("cannot read the machine's memory size")?.mem_total;
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = read_cgroup_memory_limit(Path::new("/sys/fs/cgroup"), &cgroups);
    Ok(total_bytes.min(limit.unwrap_or(u64::MAX)) as usize)
}

/// Returns the lowest memory limit of the cgroups in `cgroups`, the text of /proc/self/cgroup, and of
/// their ancestors. A container may see its own cgroup at `mount_directory` instead of at its path.
fn read_cgroup_memory_limit(mount_directory: &Path, cgroups: &str) -> Option<u64> {
    let mut limit_files = Vec::new();
    for cgroup in ProcessCGroups::from_buf_read(cgroups.as_bytes()).ok()? {
        for path in Path::new(cgroup.pathname.trim_start_matches('/')).ancestors() {
            if cgroup.hierarchy == 0 {
                limit_files.extend(
                    ["memory.max", "memory.high"].map(|name| mount_directory.join(path).join(name)),
                );
            } else if cgroup.controllers.iter().any(|name| name == "memory") {
                limit_files
                    .push(mount_directory.join("memory").join(path).join("memory.limit_in_bytes"));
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
        for (cgroups, expected) in [
            ("0::/parent/high\n", Some(2000)),
            ("0::/parent/without-controller\n", Some(3000)),
            ("4:memory:/container\n0::/\n", Some(1000)),
            ("0::/unlimited\n", None),
        ] {
            assert_eq!(
                read_cgroup_memory_limit(mount_directory.path(), cgroups),
                expected,
                "{cgroups}"
            );
        }
    }
}
