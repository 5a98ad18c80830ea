//! The systems that can be measured, and the settings with which they start.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use anyhow::{Context, ensure};
use tierkv_testkit::ports::get_peer_address;

use super::options::{CacheSizes, MachineOptions};

const DIRECT_PREFIX: &str = "direct:";
const PROXY_PROGRAM: &str = "nutcracker";
const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, PartialEq)]
pub enum Program {
    Tierkv(PathBuf),
    Peer(Peer),
    /// The address of a system that is already running.
    Running(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Peer {
    Valkey {
        has_fsync: bool,
    },
    /// Each server shares its CPUs with one nutcracker process for each of them.
    ProxiedValkey,
    Kvrocks,
}

#[derive(Clone, Debug, PartialEq)]
pub struct System {
    pub label: String,
    pub program: Program,
    /// The load of a tierkv cluster goes to its direct ports.
    pub is_direct: bool,
    pub variables: Vec<(String, String)>,
    pub flags: Vec<String>,
}

impl FromStr for System {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (label, command) = text.split_once('=').unwrap_or((text, text));
        ensure!(
            !label.is_empty()
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte)),
            "expected LABEL=PROGRAM, with a label of letters, digits, '.', '_' and '-'"
        );
        let mut words = command.split_whitespace().peekable();
        let variables =
            std::iter::from_fn(|| words.next_if(|word| word.contains('='))?.split_once('='))
                .map(|(name, value)| (name.to_owned(), value.to_owned()))
                .collect();
        let name = words.next().context("PROGRAM is missing")?;
        let program = match name.strip_prefix(DIRECT_PREFIX).unwrap_or(name) {
            "tierkv" | "tierkv-direct" => Program::Tierkv(std::env::current_exe()?),
            "valkey" => Program::Peer(Peer::Valkey { has_fsync: false }),
            "valkey-fsync" => Program::Peer(Peer::Valkey { has_fsync: true }),
            "valkey-proxy" => Program::Peer(Peer::ProxiedValkey),
            "kvrocks" => Program::Peer(Peer::Kvrocks),
            address if address.starts_with('@') => Program::Running(address[1..].to_owned()),
            path => Program::Tierkv(std::path::absolute(path)?),
        };
        Ok(Self {
            label: label.to_owned(),
            program,
            is_direct: name == "tierkv-direct" || name.starts_with(DIRECT_PREFIX),
            variables,
            flags: words.map(str::to_owned).collect(),
        })
    }
}

impl System {
    /// Fails if the program cannot be started, before other systems have run for minutes.
    pub fn check_program(&self) -> anyhow::Result<()> {
        let path = match &self.program {
            Program::Tierkv(path) => path.as_path(),
            Program::Peer(peer) => Path::new(peer.get_program_name()),
            Program::Running(_) => return Ok(()),
        };
        let has_proxy = self.program == Program::Peer(Peer::ProxiedValkey);
        for path in [path].into_iter().chain(has_proxy.then(|| Path::new(PROXY_PROGRAM))) {
            let describe_failure =
                || format!("cannot run {} for --system {}", path.display(), self.label);
            Command::new(path).arg("--version").output().with_context(describe_failure)?;
        }
        Ok(())
    }
}

impl Peer {
    fn get_program_name(self) -> &'static str {
        if self == Self::Kvrocks { "kvrocks" } else { "valkey-server" }
    }

    /// The peers run as independent servers, which spares them the cost of cluster mode.
    pub fn create_command(
        self,
        port: u16,
        directory: &Path,
        sizes: CacheSizes,
        machine: &MachineOptions,
    ) -> Command {
        let mut command = Command::new(self.get_program_name());
        command.args(["--bind", "127.0.0.1", "--port", &port.to_string(), "--dir"]).arg(directory);
        let thread_count = machine.node_cores.to_string();
        if self != Self::Kvrocks {
            command.args(["--save", "", "--io-threads", &thread_count]);
            if self == (Self::Valkey { has_fsync: true }) {
                command.args(["--appendonly", "yes", "--appendfsync", "always"]);
                // A rewrite would share the server's core, and cost it most of its capacity.
                command.args(["--auto-aof-rewrite-percentage", "0"]);
            }
            return command;
        }
        let cache_bytes = sizes.ram_bytes.unwrap_or(machine.total_memory.0 as f64 / 2.0);
        let cache_mib = (cache_bytes / f64::from(machine.nodes) / MIB).ceil().to_string();
        command.args([
            "--workers",
            &thread_count,
            "--log-dir",
            "stdout",
            "--rocksdb.block_cache_size",
            &cache_mib,
        ]);
        command
    }
}

/// Writes the configuration of a proxy for `servers` into `directory`, and returns its command.
pub fn create_proxy_command(
    address: SocketAddr,
    servers: &[SocketAddr],
    directory: &Path,
) -> std::io::Result<Command> {
    let path = directory.join(format!("proxy-{}.yml", address.port()));
    let servers: String = servers.iter().map(|server| format!("    - {server}:1\n")).collect();
    let settings = "  hash: murmur\n  distribution: modula\n  redis: true\n  preconnect: true";
    std::fs::write(
        &path,
        format!("pool:\n  listen: {address}\n{settings}\n  servers:\n{servers}"),
    )?;
    let statistics_port = get_peer_address(address).port().to_string();
    let mut command = Command::new(PROXY_PROGRAM);
    command.args(["--stats-addr", "127.0.0.1", "--stats-port", &statistics_port]);
    // Each request takes one buffer, so the default of 16 KiB slows long pipelines.
    command.args(["--mbuf-size", "4096", "--conf-file"]).arg(path);
    Ok(command)
}

/// Lists the settings of a tierkv node that differ from the defaults, by flag name.
pub fn list_node_settings(
    sizes: CacheSizes,
    machine: &MachineOptions,
) -> Vec<(&'static str, String)> {
    let node_count = f64::from(machine.nodes);
    let format_size =
        |total_bytes: f64| ((total_bytes / node_count).max(2.0 * MIB) as u64).to_string();
    let mut settings = vec![
        ("threads", machine.node_cores.to_string()),
        ("memory-limit", format_size(machine.total_memory.0 as f64)),
        ("disk-cache", format_size(sizes.disk_bytes)),
        // A minute of replaced objects would not fit the stand-in's memory.
        ("gc-grace", "5s".to_owned()),
    ];
    if let Some(ram_bytes) = sizes.ram_bytes {
        // With their default sizes, memtables would hold the hot rows, and few segments would fit the SSD.
        settings.push(("memory-cache", format_size(ram_bytes)));
        settings.extend(
            ["memtable-size", "segment-size"].map(|flag| (flag, format_size(ram_bytes / 16.0))),
        );
    }
    settings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn system_has_a_label_variables_a_program_and_flags() {
        let system: System = "new=A=1 /bin/tierkv --threads=1 --zone a".parse().unwrap();
        assert_eq!(system.label, "new");
        assert_eq!(system.variables, [("A".into(), "1".into())]);
        assert_eq!(system.program, Program::Tierkv("/bin/tierkv".into()));
        assert_eq!(system.flags, ["--threads=1", "--zone", "a"]);
        for invalid in ["/bin/tierkv", "new=", "new=A=1", "tierkv --zone=a"] {
            assert!(invalid.parse::<System>().is_err(), "{invalid}");
        }
    }
}
