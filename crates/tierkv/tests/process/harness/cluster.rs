//! Nodes as child processes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tierkv_testkit::ports::{PortAllocator, get_proxy_address};

use super::client::connect;
use super::{Client, ObjectStore, Process, StoreKind, WAIT_TIMEOUT, run_to_success, wait_until};

/// Small sizes, so that a few megabytes pass through flush, compaction and every cache tier.
pub const SMALL_SIZE_FLAGS: &str = "--threads 1 --memory-limit 512MiB --memory-cache 1MiB --disk-cache 64MiB \
    --memtable-size 64KiB --segment-size 64KiB --block-size 4KiB --commit-interval 5ms --gc-grace 1s";

pub struct Cluster {
    /// `None` while the node is down.
    pub nodes: Vec<Option<Process>>,
    pub store: ObjectStore,
    /// Later flags override earlier ones.
    pub flags: String,
    directory: TempDir,
    addresses: Vec<SocketAddr>,
    _ports: PortAllocator,
}

impl Cluster {
    pub fn start(node_count: usize, namespace_count: usize, flags: &str) -> Self {
        Self::start_on(StoreKind::read_from_environment(), node_count, namespace_count, flags)
    }

    pub fn start_on(
        kind: StoreKind,
        node_count: usize,
        namespace_count: usize,
        flags: &str,
    ) -> Self {
        Self::start_with_flags(
            kind,
            node_count,
            namespace_count,
            format!("{SMALL_SIZE_FLAGS} {flags}"),
        )
    }

    /// Starts one node with three namespaces, and no other flags than `flags`.
    pub fn start_with_default_sizes(kind: StoreKind, flags: &str) -> Self {
        Self::start_with_flags(kind, 1, 3, flags.to_owned())
    }

    fn start_with_flags(
        kind: StoreKind,
        node_count: usize,
        namespace_count: usize,
        flags: String,
    ) -> Self {
        let store = ObjectStore::start(kind);
        run_to_success(&mut store.create_command(&[
            "init",
            "--unstable-features",
            "--namespaces",
            &namespace_count.to_string(),
        ]));
        Self::start_on_store(store, node_count, flags)
    }

    /// `store` holds an initialized cluster.
    pub fn start_on_store(store: ObjectStore, node_count: usize, flags: String) -> Self {
        let mut ports = PortAllocator::new(None);
        let mut cluster = Self {
            nodes: (0..node_count).map(|_| None).collect(),
            store,
            flags,
            directory: tempfile::tempdir().unwrap(),
            // The spare address is for a process that a test starts by itself.
            addresses: (0..=node_count).map(|_| ports.allocate_address().unwrap()).collect(),
            _ports: ports,
        };
        cluster.start_all_nodes();
        cluster
    }

    pub fn get_address(&self, index: usize) -> String {
        self.addresses[index].to_string()
    }

    pub fn get_endpoint_address(&self, index: usize) -> String {
        get_proxy_address(self.addresses[index]).to_string()
    }

    pub fn get_cache_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("node{index}"))
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_cache_directory(index).with_extension("log")
    }

    pub fn read_log(&self, index: usize) -> String {
        std::fs::read_to_string(self.get_log_path(index)).unwrap_or_default()
    }

    pub fn create_serve_command(&self, index: usize) -> Command {
        let (node_id, cache_directory) = (format!("node{index}"), self.get_cache_directory(index));
        let launcher = &self.store.launcher;
        let mut command =
            launcher.create_node_command(&node_id, self.addresses[index], &cache_directory, &[]);
        command.args(self.flags.split_whitespace());
        command
    }

    pub fn start_node(&mut self, index: usize) {
        assert!(self.nodes[index].is_none(), "node{index} is running");
        let process =
            Process::spawn_logged(self.create_serve_command(index), &self.get_log_path(index));
        self.nodes[index] = Some(process.unwrap());
    }

    /// Starts the nodes that are down, and waits until every slot is served.
    pub fn start_all_nodes(&mut self) {
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_none() {
                self.start_node(index);
            }
        }
        self.wait_until_converged();
    }

    /// Sends SIGKILL.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    pub fn kill_all_nodes(&mut self) {
        // No node may outlive the others long enough to take over.
        self.nodes
            .iter_mut()
            .flatten()
            .for_each(|node| node.send_signal(rustix::process::Signal::KILL));
        self.nodes.fill_with(|| None);
    }

    /// Sends SIGTERM, and waits for a successful exit.
    pub fn stop_node(&mut self, index: usize) {
        assert!(self.nodes[index].take().unwrap().terminate(WAIT_TIMEOUT));
    }

    pub fn remove_cache_directories(&self) {
        (0..self.nodes.len())
            .for_each(|index| std::fs::remove_dir_all(self.get_cache_directory(index)).unwrap());
    }

    pub fn create_client(&self) -> Client {
        Client::new(&self.addresses[..self.nodes.len()])
    }

    /// Returns the node's reply to `TIERKV STATUS`, or null.
    pub fn fetch_status(&self, index: usize) -> Value {
        connect(self.addresses[index])
            .and_then(|mut client| client.fetch_status())
            .unwrap_or_default()
    }

    /// Sums the counter at the JSON `pointer` over the running nodes.
    pub fn sum_statistic(&self, pointer: &str) -> u64 {
        let running = (0..self.nodes.len()).filter(|index| self.nodes[*index].is_some());
        running
            .map(|index| {
                self.fetch_status(index).pointer(pointer).expect(pointer).as_u64().unwrap()
            })
            .sum()
    }

    pub fn wait_until_converged(&mut self) {
        wait_until("every slot is served", || {
            (0..self.nodes.len()).all(|index| {
                let Some(node) = &mut self.nodes[index] else { return true };
                node.check_running().unwrap();
                self.fetch_status(index)["cluster"]["is_converged"] == true
            })
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        const PRINTED_LINE_COUNT: usize = 30;
        for index in (0..self.nodes.len()).filter(|_| std::thread::panicking()) {
            let log = self.read_log(index);
            let skipped_count = log.lines().count().saturating_sub(PRINTED_LINE_COUNT);
            log.lines().skip(skipped_count).for_each(|line| eprintln!("node{index}: {line}"));
        }
    }
}
