//! A cluster of real processes on this machine, optionally behind relays that can cut its links.

mod crash_point;
mod datagram_relay;
mod link_relay;
mod stream_relay;

use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tierkv_bench::launch::ports::{self, PortAllocator};
use tierkv_bench::launch::process::Spawner;
use tierkv_bench::launch::{create_command, get_setting_variable};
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
    store_endpoint: String,
    pub cache_directory: PathBuf,
    pub log_file: PathBuf,
    pub client_link: Arc<StreamLink>,
    pub store_link: Arc<StreamLink>,
    process: Mutex<Option<Child>>,
}

pub struct Deployment {
    pub nodes: Vec<Node>,
    pub store: StoreControl,
    pub store_directory: PathBuf,
    pub network: Arc<PeerNetwork>,
    /// When a node last got an old copy of its disk, which may hold erased bytes until the node has purged it.
    pub disk_restored_at: Mutex<Option<Instant>>,
    unexpected_exits: Mutex<Vec<String>>,
    binary: PathBuf,
    environment: Vec<(String, String)>,
    node_arguments: Vec<String>,
    store_process: Child,
    spawner: Spawner,
    _ports: PortAllocator,
    _relay_runtime: tokio::runtime::Runtime,
}

impl Deployment {
    pub fn start(args: &Args, report: &Report, options: DeploymentOptions) -> anyhow::Result<Self> {
        let directory = &report.directory;
        let binary = args.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (mut ports, spawner, network) =
            (PortAllocator::new(args.port), Spawner::start(), Arc::<PeerNetwork>::default());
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
                let [relay, destination] =
                    [advertised_address, listen_address].map(ports::get_proxy_address);
                client_link.start_relay(relay, destination)?;
            }
            if options.has_store_relays {
                node_store_address = ports.allocate_address()?;
                store_link.start_relay(node_store_address, store_address)?;
            }
            nodes.push(Node {
                listen_address,
                advertised_address,
                store_endpoint: format!("http://{node_store_address}"),
                cache_directory: directory.join(&id),
                log_file: directory.join(format!("{id}.log")),
                id,
                client_link,
                store_link,
                process: Mutex::default(),
            });
        }
        let store_directory = directory.join("store");
        let mut command = Command::new(&binary);
        command.args(["s3sim", "--listen", &store_address.to_string(), "--latency", &args.latency]);
        command.args(["--seed", &report.seed.to_string(), "--dir"]).arg(&store_directory);
        let to_variable = |(flag, value)| (get_setting_variable(flag), value);
        let deployment = Self {
            store_process: spawner.spawn(command, &directory.join("store.log"))?,
            nodes,
            store: StoreControl::new(format!("http://{store_address}")),
            store_directory,
            network,
            disk_restored_at: Mutex::default(),
            unexpected_exits: Mutex::default(),
            binary,
            environment: options.settings.into_iter().map(to_variable).collect(),
            node_arguments: args.node_arg.clone(),
            spawner,
            _ports: ports,
            _relay_runtime: runtime,
        };
        let is_listening =
            wait_until(Duration::from_secs(30), || TcpStream::connect(store_address).is_ok());
        ensure!(is_listening, "the S3 stand-in did not start; see store.log");
        let namespace_count = args.namespaces.unwrap_or(3 * options.node_count).to_string();
        let output = deployment.run_tool(&["init", "--namespaces", &namespace_count])?;
        ensure!(
            output.status.success(),
            "tierkv init failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        deployment.start_stopped_nodes()?;
        Ok(deployment)
    }

    fn create_command(&self, arguments: &[&str], endpoint: &str) -> Command {
        create_command(&self.binary, arguments, BUCKET, endpoint)
    }

    /// Runs a subcommand that takes the store's location.
    pub fn run_tool(&self, arguments: &[&str]) -> anyhow::Result<Output> {
        let output = self.create_command(arguments, &self.store.endpoint).output();
        output.with_context(|| format!("cannot run {}", self.binary.display()))
    }

    /// Tells the cluster, as an operator would, that the wiped cache directories are destroyed.
    pub fn forget_former_caches(&self) -> anyhow::Result<()> {
        for node in &self.nodes {
            let output = self.run_tool(&["node", "forget", &node.id, "--former-caches"])?;
            ensure!(
                output.status.success(),
                "tierkv node forget failed: {}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
        Ok(())
    }

    /// Starts every node that is not running, also one that exited by itself.
    pub fn start_stopped_nodes(&self) -> anyhow::Result<()> {
        self.record_unexpected_exits();
        for (index, node) in self.nodes.iter().enumerate() {
            let mut process = node.process.lock();
            if process.is_some() {
                continue;
            }
            let (listen, advertised) =
                (node.listen_address.to_string(), node.advertised_address.to_string());
            let arguments =
                ["serve", "--node-id", &node.id, "--listen", &listen, "--advertise", &advertised];
            let mut command = self.create_command(&arguments, &node.store_endpoint);
            command.arg("--cache-dir").arg(&node.cache_directory).args(&self.node_arguments);
            command.args([
                "--peer-advertise",
                &ports::get_peer_address(node.advertised_address).to_string(),
            ]);
            // The stand-in tells clients apart by their access key ID.
            command.envs(self.environment.iter().cloned()).env("AWS_ACCESS_KEY_ID", &node.id);
            let child = process.insert(self.spawner.spawn(command, &node.log_file)?);
            self.network.register_process(index, child.id());
        }
        Ok(())
    }

    fn record_unexpected_exits(&self) {
        for node in &self.nodes {
            let mut process = node.process.lock();
            if let Some(status) = process.as_mut().and_then(|child| child.try_wait().ok()?) {
                *process = None;
                let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
                let cause = log
                    .lines()
                    .rev()
                    .take(100)
                    .find(|line| line.contains("panicked"))
                    .or(log.lines().last());
                self.unexpected_exits.lock().push(format!(
                    "{}, {status}: {}",
                    node.id,
                    cause.unwrap_or_default()
                ));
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
        if let Some(child) = &*self.nodes[index].process.lock() {
            kill_process(Pid::from_child(child), signal).ok();
        }
    }

    /// Calls `stop` with the node's process, and then kills it. Returns `None` if the node was not running.
    fn stop_node<T>(&self, index: usize, stop: impl FnOnce(&mut Child) -> T) -> Option<T> {
        self.record_unexpected_exits();
        let mut child = self.nodes[index].process.lock().take()?;
        let result = stop(&mut child);
        child.kill().ok();
        child.wait().ok();
        Some(result)
    }

    pub fn kill_node(&self, index: usize) {
        self.stop_node(index, |_| ());
    }

    /// Sends SIGTERM. Returns false if the node failed, or had to be killed because it did not exit within `timeout`.
    pub fn terminate_node(&self, index: usize, timeout: Duration) -> bool {
        let result = self.stop_node(index, |child| {
            kill_process(Pid::from_child(child), Signal::TERM).ok();
            wait_until(timeout, || !matches!(child.try_wait(), Ok(None)));
            matches!(child.try_wait(), Ok(Some(status)) if status.success())
        });
        result.unwrap_or(false)
    }

    /// Kills the node when it reaches `point`. Returns false if that did not happen within `timeout`.
    pub fn kill_node_at(&self, index: usize, point: CrashPoint, timeout: Duration) -> bool {
        let trigger = &self.nodes[index].store_link.crash_trigger;
        let result = self.stop_node(index, |child| {
            trigger.arm(point, Pid::from_child(child));
            wait_until(timeout, || !trigger.is_armed());
            !trigger.disarm()
        });
        result.unwrap_or(false)
    }

    pub fn kill_all_nodes(&self) {
        self.record_unexpected_exits();
        let mut children: Vec<_> =
            self.nodes.iter().filter_map(|node| node.process.lock().take()).collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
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
        self.store_process.kill().ok();
        self.store_process.wait().ok();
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
