//! The processes and directories of one measured system. Dropping it removes them.

use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal};
use rustix::time::ClockId;
use serde_json::Value;

use super::idle_polling::IdlePolling;
use super::options::{CacheSizes, CpuLayout, MachineOptions};
use super::page_cache::PageCacheEviction;
use super::scratch_directory::ScratchDirectory;
use super::system::{Peer, Program, System, create_proxy_command, list_node_settings};
use crate::client::{Credentials, resolve_address};
use crate::earlier_writes::fetch_status;
use crate::resources::{StoreTotals, fetch_cpu_seconds, read_cpu_time};
use crate::topology::{SLOT_COUNT, Topology};
use tierkv_testkit::launcher::{Launcher, create_stand_in_command};
use tierkv_testkit::ports::{PortAllocator, get_proxy_address};
use tierkv_testkit::process::{Process, pin_command};
use tierkv_testkit::wait_until;

const BUCKET: &str = "bench";
const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the command of a server from its index, its address and its directory.
type CommandFactory = Box<dyn Fn(usize, SocketAddr, &Path) -> Command + Send>;

fn get_node_name(index: usize) -> String {
    format!("node-{index}")
}

/// Includes every thread.
fn read_cpu_seconds(process: &Process) -> Option<f64> {
    let stat = procfs::process::Process::new(process.child.id() as i32).ok()?.stat().ok()?;
    Some((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

pub struct Profiler(Process);

impl Profiler {
    /// Waits until the profile is written.
    pub fn interrupt(mut self) -> anyhow::Result<()> {
        self.0.check_running()?;
        self.0.send_signal(Signal::INT);
        self.0.wait_for_exit(TIMEOUT).map(drop).context("the profiler did not exit after SIGINT")
    }
}

struct Proxy {
    /// The server whose CPUs it shares.
    node_index: usize,
    address: SocketAddr,
    process: Process,
}

pub struct Deployment {
    program: Program,
    pub credentials: Credentials,
    pub cpus: CpuLayout,
    pub addresses: Vec<SocketAddr>,
    uses_endpoints: bool,
    entry_node_count: usize,
    servers: Vec<Process>,
    proxies: Vec<Proxy>,
    create_server_command: Option<CommandFactory>,
    /// The stand-in, and its URL.
    store: Option<(Process, String)>,
    idle_polling: IdlePolling,
    _page_cache_eviction: Option<PageCacheEviction>,
    ports: PortAllocator,
    /// The path of each log file, without its suffix.
    log_prefix: String,
    /// Declared after the processes, which must end first.
    directories: Vec<ScratchDirectory>,
}

impl Deployment {
    pub fn start(
        system: &System,
        sizes: CacheSizes,
        machine: &MachineOptions,
        has_collections: bool,
    ) -> anyhow::Result<Self> {
        let is_running = matches!(system.program, Program::Running(_));
        let directory = ScratchDirectory::create(&machine.disk_dir)?;
        let data_directory = directory.path().to_owned();
        let log_directory = machine.log_dir.as_ref().unwrap_or(&data_directory);
        std::fs::create_dir_all(log_directory)?;
        let cpus = machine.assign_cpus(!is_running)?;
        let used_cpus = cpus.nodes.iter().chain([&cpus.store, &cpus.generator]).flatten().copied();
        let is_polling = !machine.halt_idle_cpus && !machine.share_cpus;
        let evicts_page_cache = system.program == Program::Peer(Peer::Kvrocks)
            && sizes.ram_bytes.is_some()
            && !machine.keep_page_cache;
        let mut deployment = Self {
            program: system.program.clone(),
            credentials: if is_running {
                machine.credentials.clone()
            } else {
                Credentials::default()
            },
            idle_polling: IdlePolling::start(used_cpus.filter(|_| is_polling)),
            _page_cache_eviction: evicts_page_cache
                .then(|| PageCacheEviction::start(data_directory.clone(), cpus.store.clone())),
            cpus,
            addresses: Vec::new(),
            uses_endpoints: !system.is_direct && !machine.direct,
            entry_node_count: machine.entry_nodes.unwrap_or(machine.nodes).into(),
            proxies: Vec::new(),
            servers: Vec::new(),
            create_server_command: None,
            store: None,
            ports: PortAllocator::new(machine.port),
            log_prefix: log_directory.join(&system.label).display().to_string(),
            directories: vec![directory],
        };
        match &system.program {
            Program::Running(address) => {
                let address = resolve_address(address)?;
                deployment.addresses =
                    Topology::fetch(address, &machine.credentials, TIMEOUT)?.nodes;
            }
            Program::Peer(peer) => {
                let (peer, node_cores, machine) = (*peer, machine.node_cores, machine.clone());
                deployment.start_servers(system, move |_, address, directory| {
                    peer.create_command(address.port(), directory, sizes, &machine)
                })?;
                if peer == Peer::ProxiedValkey {
                    deployment.start_proxies(node_cores)?;
                }
            }
            Program::Tierkv(binary) => {
                let launcher = Launcher::new(binary, BUCKET, deployment.start_store(machine)?);
                initialize_cluster(&launcher, system, machine, has_collections)?;
                let settings = list_node_settings(sizes, machine);
                let [node_count, zone_count] = [machine.nodes, machine.zones].map(usize::from);
                deployment.start_servers(system, move |index, address, directory| {
                    let mut settings = settings.clone();
                    let zone = format!("zone-{}", index * zone_count / node_count);
                    settings.extend((zone_count > 1).then_some(("zone", zone)));
                    launcher.create_node_command(
                        &get_node_name(index),
                        address,
                        directory,
                        &settings,
                    )
                })?;
            }
        }
        Ok(deployment)
    }

    fn spawn_process(
        &self,
        mut command: Command,
        name: &str,
        cpus: &[usize],
    ) -> anyhow::Result<Process> {
        let log_file = PathBuf::from(format!("{}-{name}.log", self.log_prefix));
        pin_command(&mut command, cpus);
        Process::spawn_logged(command, &log_file)
    }

    fn wait_for(
        &mut self,
        description: &str,
        condition: impl Fn(&Self) -> bool,
    ) -> anyhow::Result<()> {
        let is_met = wait_until(TIMEOUT, || condition(self) || self.check_running().is_err());
        ensure!(is_met, "{description} took more than {TIMEOUT:?}");
        self.check_running()
    }

    /// Every tierkv binary gets this binary's stand-in.
    fn start_store(&mut self, machine: &MachineOptions) -> anyhow::Result<SocketAddr> {
        let (address, directory) =
            (self.ports.allocate_address()?, ScratchDirectory::create(&machine.store_dir)?);
        let mut command =
            create_stand_in_command(&std::env::current_exe()?, address, directory.path());
        command.args(["--latency", &machine.latency, "--opaque-etags"]);
        command.args(["--seed", &rand::random::<u32>().to_string()]);
        self.directories.push(directory);
        let mut process = self.spawn_process(command, "store", &self.cpus.store)?;
        process.wait_until_listening(address)?;
        self.store = Some((process, format!("http://{address}")));
        Ok(address)
    }

    fn start_servers(
        &mut self,
        system: &System,
        create_command: impl Fn(usize, SocketAddr, &Path) -> Command + Send + 'static,
    ) -> anyhow::Result<()> {
        let addresses = self.cpus.nodes.iter().map(|_| self.ports.allocate_address());
        self.addresses = addresses.collect::<Result<_, _>>()?;
        let system = system.clone();
        self.create_server_command = Some(Box::new(move |index, address, directory| {
            let mut command = create_command(index, address, directory);
            command.envs(system.variables.iter().cloned()).args(&system.flags);
            command
        }));
        self.restart_servers(true)
    }

    fn start_proxies(&mut self, count_per_node: u16) -> anyhow::Result<()> {
        for node_index in 0..self.entry_node_count.min(self.addresses.len()) {
            for index in 0..count_per_node {
                let (address, directory) =
                    (self.ports.allocate_address()?, self.directories[0].path());
                let command = create_proxy_command(address, &self.addresses, directory)?;
                let name = format!("proxy-{node_index}-{index}");
                let mut process =
                    self.spawn_process(command, &name, &self.cpus.nodes[node_index])?;
                process.wait_until_listening(address)?;
                self.proxies.push(Proxy { node_index, address, process });
            }
        }
        Ok(())
    }

    /// Kills the last node, and waits until the others serve its namespaces.
    pub fn remove_node(&mut self) -> anyhow::Result<()> {
        ensure!(
            matches!(self.program, Program::Tierkv(_)) && self.servers.len() > 1,
            "a failover needs at least two tierkv nodes that this command starts"
        );
        drop(self.detach_nodes(1));
        self.wait_until_converged()
    }

    /// Returns the processes of the last `count` nodes, which no longer count as servers.
    pub fn detach_nodes(&mut self, count: usize) -> Vec<Process> {
        self.addresses.truncate(self.addresses.len() - count);
        self.servers.split_off(self.addresses.len())
    }

    pub fn wait_until_converged(&mut self) -> anyhow::Result<()> {
        self.wait_for("the convergence of the cluster", Self::is_converged)
    }

    /// Kills all running servers, and starts new ones at the same addresses.
    pub fn restart_servers(&mut self, keeps_files: bool) -> anyhow::Result<()> {
        let create_command = (self.create_server_command.as_ref())
            .context("a restart needs a system that this command starts")?;
        self.servers.iter_mut().for_each(|server| server.send_signal(Signal::KILL));
        self.servers.clear();
        for (index, (&address, cpus)) in self.addresses.iter().zip(&self.cpus.nodes).enumerate() {
            let name = get_node_name(index);
            let directory = self.directories[0].path().join(&name);
            if !keeps_files {
                std::fs::remove_dir_all(&directory)?;
            }
            std::fs::create_dir_all(&directory)?;
            let command = create_command(index, address, &directory);
            self.servers.push(self.spawn_process(command, &name, cpus)?);
        }
        self.wait_for("the start of the servers", |deployment| {
            deployment.addresses.iter().all(|address| TcpStream::connect(address).is_ok())
        })?;
        match self.program {
            Program::Tierkv(_) => self.wait_until_converged(),
            _ => Ok(()),
        }
    }

    /// Runs `command_line` on the stand-in's CPUs, with the servers' process IDs in place of `{pids}`.
    pub fn start_profiler(&self, command_line: &str) -> anyhow::Result<Profiler> {
        ensure!(!self.servers.is_empty(), "--profile needs a system that this command starts");
        let ids: Vec<_> = self.servers.iter().map(|server| server.child.id().to_string()).collect();
        let mut words =
            command_line.split_whitespace().map(|word| word.replace("{pids}", &ids.join(",")));
        let mut command = Command::new(words.next().context("--profile is empty")?);
        command.args(words);
        self.spawn_process(command, "profiler", &self.cpus.store).map(Profiler)
    }

    pub fn list_server_ids(&self) -> Vec<Pid> {
        self.servers.iter().map(|server| Pid::from_child(&server.child)).collect()
    }

    pub fn check_running(&mut self) -> anyhow::Result<()> {
        let store = self.store.iter_mut().map(|(process, _)| process);
        let proxies = self.proxies.iter_mut().map(|proxy| &mut proxy.process);
        store.chain(&mut self.servers).chain(proxies).try_for_each(Process::check_running)
    }

    fn is_converged(&self) -> bool {
        let is_converged = |status: &&Value| {
            let cluster = &status["cluster"];
            cluster["is_converged"] == true
                && cluster["statistics"]["live_nodes"] == self.addresses.len()
        };
        self.fetch_statuses().iter().filter(is_converged).count() == self.addresses.len()
    }

    /// Returns `TIERKV STATUS` of the nodes that answer it.
    pub fn fetch_statuses(&self) -> Vec<Value> {
        self.addresses
            .iter()
            .filter_map(|&address| fetch_status(address, &self.credentials))
            .collect()
    }

    pub fn fetch_topology(&self) -> anyhow::Result<Topology> {
        if self.uses_endpoints && matches!(self.program, Program::Tierkv(_)) {
            let endpoints = self.addresses.iter().copied().map(get_proxy_address);
            return Ok(Topology::from_endpoints(endpoints.take(self.entry_node_count).collect()));
        } else if !self.proxies.is_empty() {
            let endpoints = self.proxies.iter().map(|proxy| proxy.address);
            return Ok(Topology::from_endpoints(endpoints.collect()));
        } else if !matches!(self.program, Program::Peer(_)) {
            return Topology::fetch(self.addresses[0], &self.credentials, TIMEOUT);
        }
        let owners = (0..SLOT_COUNT).map(|slot| (slot * self.addresses.len() / SLOT_COUNT) as u16);
        Ok(Topology {
            nodes: self.addresses.clone(),
            owners: owners.collect(),
            has_endpoints: false,
        })
    }

    pub fn get_store_url(&self) -> Option<String> {
        self.store.as_ref().map(|(_, url)| url.clone())
    }

    pub fn fetch_store_totals(&self) -> anyhow::Result<StoreTotals> {
        self.store.as_ref().map_or(Ok(StoreTotals::default()), |(_, url)| StoreTotals::fetch(url))
    }

    /// Returns each server's CPU time with that of its proxies, or NaN where it is unknown.
    pub fn read_server_cpu_seconds(&self) -> Vec<f64> {
        let read_seconds = |(index, &address)| match self.servers.get(index) {
            Some(process) => {
                let proxies = self.proxies.iter().filter(|proxy| proxy.node_index == index);
                proxies.map(|proxy| &proxy.process).chain([process]).map(read_cpu_seconds).sum()
            }
            None => fetch_cpu_seconds(address, &self.credentials),
        };
        self.addresses
            .iter()
            .enumerate()
            .map(|node| read_seconds(node).unwrap_or(f64::NAN))
            .collect()
    }

    pub fn read_generator_cpu_seconds(&self) -> f64 {
        read_cpu_time(ClockId::ProcessCPUTime).as_secs_f64() - self.idle_polling.get_cpu_seconds()
    }

    pub fn read_store_cpu_seconds(&self) -> f64 {
        self.store.as_ref().and_then(|(process, _)| read_cpu_seconds(process)).unwrap_or(0.0)
    }
}

fn initialize_cluster(
    launcher: &Launcher,
    system: &System,
    machine: &MachineOptions,
    has_collections: bool,
) -> anyhow::Result<()> {
    const USAGE_EXIT_CODE: i32 = 2;
    let run_init = |namespace_count: Option<u16>| {
        let mut command = launcher.create_command(&["init"]);
        command.envs(system.variables.iter().cloned());
        command.args(has_collections.then_some("--unstable-features"));
        command.args(namespace_count.map(|count| format!("--namespaces={count}"))).output()
    };
    let mut output = run_init(machine.namespaces)?;
    if output.status.code() == Some(USAGE_EXIT_CODE) && machine.namespaces.is_none() {
        // Release 0.1.0 has no default, and recommends this count.
        output = run_init(Some(3 * machine.nodes))?;
    }
    ensure!(
        output.status.success(),
        "tierkv init failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
