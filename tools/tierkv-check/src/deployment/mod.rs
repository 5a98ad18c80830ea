//! A cluster of real processes on this machine, optionally behind relays that can cut its links.

mod crash_point;
mod datagram_relay;
mod link_relay;
mod socket_lookup;
mod stream_relay;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::Mutex;
use rustix::process::Signal;
use tierkv_testkit::launcher::{Launcher, create_stand_in_command, run_command};
use tierkv_testkit::ports::{self, PortAllocator};
use tierkv_testkit::process::Process;
use walkdir::WalkDir;

pub use self::crash_point::CrashPoint;
pub use self::datagram_relay::{NetworkConditions, PeerNetwork};
use self::stream_relay::StreamLink;
use crate::report::Report;
use crate::store::{BUCKET, StoreControl};
use crate::{Args, wait_until};

/// The length of the line that the stand-in stores before an object's bytes.
const OBJECT_HEADER_LENGTH: u64 = 128;

pub struct DeploymentOptions {
    pub node_count: u16,
    /// `serve` settings by flag name. They are passed in the environment, so that `--node-arg` overrides them.
    pub settings: Vec<(&'static str, String)>,
    pub has_store_relays: bool,
    pub has_network_relays: bool,
}

pub struct Node {
    pub id: String,
    listen_address: SocketAddr,
    pub advertised_address: SocketAddr,
    /// Its endpoint is the relay of this node, if there is one.
    launcher: Mutex<Launcher>,
    pub cache_directory: PathBuf,
    pub log_file: PathBuf,
    pub client_link: Arc<StreamLink>,
    pub store_link: Arc<StreamLink>,
    process: Mutex<Option<Process>>,
}

pub struct Deployment {
    pub nodes: Vec<Node>,
    pub store: StoreControl,
    pub store_directory: PathBuf,
    pub network: Arc<PeerNetwork>,
    /// When a node last got an old copy of its disk, which may hold erased bytes until the node has purged it.
    pub disk_restored_at: Mutex<Option<Instant>>,
    unexpected_exits: Mutex<Vec<String>>,
    launcher: Launcher,
    settings: Vec<(&'static str, String)>,
    node_arguments: Vec<String>,
    _store_process: Process,
    _ports: PortAllocator,
    _relay_runtime: tokio::runtime::Runtime,
}

impl Deployment {
    pub fn start(args: &Args, report: &Report, options: DeploymentOptions) -> anyhow::Result<Self> {
        let directory = &report.directory;
        let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let first_binary = args.old_binary.as_ref().unwrap_or(&binary);
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (mut ports, network) = (PortAllocator::new(args.port), Arc::<PeerNetwork>::default());
        let store_address = ports.allocate_address()?;
        let mut nodes = Vec::new();
        for index in 0..usize::from(options.node_count) {
            let _context = runtime.enter();
            let (id, listen_address) = (format!("node-{index}"), ports.allocate_address()?);
            let (client_link, store_link) =
                (Arc::<StreamLink>::default(), Arc::<StreamLink>::default());
            let (mut advertised_address, mut node_store_address) = (listen_address, store_address);
            if options.has_network_relays {
                advertised_address = ports.allocate_address()?;
                client_link.start_relay(advertised_address, listen_address)?;
                let [relay, destination] =
                    [advertised_address, listen_address].map(ports::get_peer_address);
                network.start_relay(index, relay, destination)?;
                link_relay::start_link_relay(network.clone(), index, relay, destination)?;
                for get_address in [ports::get_proxy_address, ports::get_shard_address] {
                    client_link.start_relay(
                        get_address(advertised_address),
                        get_address(listen_address),
                    )?;
                }
            }
            if options.has_store_relays {
                node_store_address = ports.allocate_address()?;
                store_link.start_relay(node_store_address, store_address)?;
            }
            nodes.push(Node {
                listen_address,
                advertised_address,
                launcher: Launcher::new(first_binary, BUCKET, node_store_address).into(),
                cache_directory: directory.join(&id),
                log_file: directory.join(format!("{id}.log")),
                id,
                client_link,
                store_link,
                process: Mutex::default(),
            });
        }
        let store_directory = directory.join("store");
        let mut command = create_stand_in_command(&binary, store_address, &store_directory);
        command.args(["--latency", &args.latency, "--seed", &report.seed.to_string()]);
        let mut store_process = Process::spawn_logged(command, &directory.join("store.log"))?;
        store_process.wait_until_listening(store_address)?;
        let launcher = Launcher::new(&binary, BUCKET, store_address);
        let first_launcher = Launcher::new(first_binary, BUCKET, store_address);
        let namespace_count = args.namespaces.unwrap_or(3 * options.node_count).to_string();
        let mut init = first_launcher.create_command(&["init", "--namespaces", &namespace_count]);
        init.args(args.old_binary.is_none().then_some("--unstable-features"));
        run_command(init.args(args.erase_block.iter().flat_map(|value| ["--erase-block", value])))?;
        let deployment = Self {
            _store_process: store_process,
            nodes,
            store: StoreControl::new(launcher.endpoint.clone()),
            store_directory,
            network,
            disk_restored_at: Mutex::default(),
            unexpected_exits: Mutex::default(),
            launcher,
            settings: options.settings,
            node_arguments: args.node_arg.clone(),
            _ports: ports,
            _relay_runtime: runtime,
        };
        deployment.start_stopped_nodes()?;
        Ok(deployment)
    }

    /// Runs a subcommand that takes the store's location.
    pub fn run_tool(&self, arguments: &[&str]) -> anyhow::Result<Output> {
        let output = self.launcher.create_command(arguments).output();
        output.with_context(|| format!("cannot run {}", self.launcher.binary.display()))
    }

    /// Tells the cluster, as an operator would, that the wiped cache directories are destroyed.
    pub fn forget_former_caches(&self) -> anyhow::Result<()> {
        for node in &self.nodes {
            let arguments = ["node", "forget", &node.id, "--former-caches"];
            // This error means that nothing is left to forget, and that the node answered no ping. The
            // peer relays drop a tool's datagrams, so a running node gets it too.
            if let Err(error) = run_command(&mut self.launcher.create_command(&arguments))
                && !format!("{error:#}").contains("has registered no former cache directory")
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Makes the node's next process run the binary under test instead of `--old-binary`.
    pub fn upgrade_binary(&self, index: usize) {
        self.nodes[index].launcher.lock().binary.clone_from(&self.launcher.binary);
    }

    /// Starts every node that is not running, also one that exited by itself.
    pub fn start_stopped_nodes(&self) -> anyhow::Result<()> {
        self.record_unexpected_exits();
        for (index, node) in self.nodes.iter().enumerate() {
            let mut process = node.process.lock();
            if process.is_some() {
                continue;
            }
            let mut command = node.launcher.lock().create_node_command(
                &node.id,
                node.listen_address,
                &node.cache_directory,
                &self.settings,
            );
            let peer_address = ports::get_peer_address(node.advertised_address);
            // The clients choose among the shard ports themselves, so no load balancer is needed.
            let shard_address = ports::get_shard_address(self.nodes[0].advertised_address);
            command.env("TIERKV_SHARD_ADVERTISE", shard_address.to_string());
            command.args(["--advertise", &node.advertised_address.to_string()]);
            command
                .args(["--peer-advertise", &peer_address.to_string()])
                .args(&self.node_arguments);
            // The stand-in tells clients apart by their access key ID.
            command.env("AWS_ACCESS_KEY_ID", &node.id);
            let process = process.insert(Process::spawn_logged(command, &node.log_file)?);
            self.network.register_process(index, process.child.id());
        }
        Ok(())
    }

    fn record_unexpected_exits(&self) {
        for node in &self.nodes {
            let mut process = node.process.lock();
            if let Some(Err(error)) = process.as_mut().map(Process::check_running) {
                *process = None;
                self.unexpected_exits.lock().push(error.to_string());
            }
        }
    }

    pub fn list_unexpected_exits(&self) -> Vec<String> {
        self.record_unexpected_exits();
        self.unexpected_exits.lock().clone()
    }

    pub fn has_unexpected_exit(&self) -> bool {
        !self.list_unexpected_exits().is_empty()
    }

    pub fn send_signal(&self, index: usize, signal: Signal) {
        if let Some(process) = &mut *self.nodes[index].process.lock() {
            process.send_signal(signal);
        }
    }

    /// Returns `None` if the node was not running.
    fn take_process(&self, index: usize) -> Option<Process> {
        self.record_unexpected_exits();
        self.nodes[index].process.lock().take()
    }

    pub fn kill_node(&self, index: usize) {
        drop(self.take_process(index));
    }

    /// Sends SIGTERM. Returns false if the node failed, or had to be killed because it did not exit within `timeout`.
    pub fn terminate_node(&self, index: usize, timeout: Duration) -> bool {
        self.take_process(index).is_some_and(|process| process.terminate(timeout))
    }

    /// Kills the node when it reaches `point`. Returns false if that did not happen within `timeout`.
    pub fn kill_node_at(&self, index: usize, point: CrashPoint, timeout: Duration) -> bool {
        let trigger = &self.nodes[index].store_link.crash_trigger;
        self.take_process(index).is_some_and(|process| {
            trigger.arm(point, process.get_pid());
            wait_until(timeout, || !trigger.is_armed());
            !trigger.disarm()
        })
    }

    pub fn kill_all_nodes(&self) {
        self.record_unexpected_exits();
        let mut processes: Vec<_> =
            self.nodes.iter().filter_map(|node| node.process.lock().take()).collect();
        // No node may outlive the others long enough to take over.
        processes.iter_mut().for_each(|process| process.send_signal(Signal::KILL));
    }

    pub fn restart_with_empty_caches(&self) -> anyhow::Result<()> {
        self.kill_all_nodes();
        self.nodes.iter().try_for_each(|node| remove_directory(&node.cache_directory))?;
        self.start_stopped_nodes()
    }

    /// Returns the key and length of every log and table object.
    pub fn list_segment_objects(&self) -> Vec<(String, u64)> {
        let bucket_directory = self.store_directory.join(BUCKET);
        let describe_object = |file: walkdir::DirEntry| {
            let key = file
                .path()
                .strip_prefix(&bucket_directory)
                .ok()?
                .to_str()?
                .strip_suffix(".object")?;
            let length = file.metadata().ok()?.len().checked_sub(OBJECT_HEADER_LENGTH)?;
            (key.contains("/table/") || key.contains("/log/")).then(|| (key.to_owned(), length))
        };
        list_files(&bucket_directory).filter_map(describe_object).collect()
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        self.kill_all_nodes();
    }
}

/// Lists the regular files at or below `path`, except those that vanish meanwhile.
pub fn list_files(path: &Path) -> impl Iterator<Item = walkdir::DirEntry> + use<> {
    WalkDir::new(path)
        .sort_by_file_name()
        .into_iter()
        .flatten()
        .filter(|entry| entry.file_type().is_file())
}

pub fn remove_directory(path: &Path) -> std::io::Result<()> {
    if path.exists() { std::fs::remove_dir_all(path) } else { Ok(()) }
}
