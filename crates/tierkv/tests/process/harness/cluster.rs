//! Nodes as child processes.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use super::{Client, ObjectStore, PortBlock, Process, StoreKind, run_to_success, wait_until};

/// Small sizes, so that a few megabytes pass through flush, compaction and every cache tier.
const SMALL_SIZE_FLAGS: &str = "--threads 1 --memory-limit 512MiB --memory-cache 1MiB --disk-cache 64MiB \
    --memtable-size 64KiB --segment-size 64KiB --block-size 4KiB --commit-interval 5ms --gc-grace 1s";

pub struct Cluster {
    /// `None` while the node is down.
    pub nodes: Vec<Option<Process>>,
    pub store: ObjectStore,
    /// Later flags override earlier ones.
    pub flags: String,
    directory: TempDir,
    ports: PortBlock,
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
            "--namespaces",
            &namespace_count.to_string(),
        ]));
        Self::start_on_store(store, node_count, flags)
    }

    /// `store` holds an initialized cluster.
    pub fn start_on_store(store: ObjectStore, node_count: usize, flags: String) -> Self {
        let mut cluster = Self {
            nodes: (0..node_count).map(|_| None).collect(),
            store,
            flags,
            directory: tempfile::tempdir().unwrap(),
            ports: PortBlock::reserve(),
        };
        cluster.start_all_nodes();
        cluster
    }

    pub fn get_address(&self, index: usize) -> String {
        self.ports.get_address(index)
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
        let mut command = self.store.create_command(&["serve"]);
        command
            .args(["--node-id", &format!("node{index}"), "--listen", &self.get_address(index)])
            .arg("--cache-dir")
            .arg(self.get_cache_directory(index))
            .args(self.flags.split_whitespace());
        command
    }

    pub fn start_node(&mut self, index: usize) {
        assert!(self.nodes[index].is_none(), "node{index} is running");
        let log = File::options().create(true).append(true).open(self.get_log_path(index)).unwrap();
        let process = self.create_serve_command(index).stderr(log).spawn().unwrap();
        self.nodes[index] = Some(Process(process));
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
            .iter()
            .flatten()
            .for_each(|node| node.send_signal(rustix::process::Signal::KILL));
        self.nodes.fill_with(|| None);
    }

    /// Sends SIGTERM, and waits for a successful exit.
    pub fn stop_node(&mut self, index: usize) {
        let mut node = self.nodes[index].take().unwrap();
        node.send_signal(rustix::process::Signal::TERM);
        assert!(node.wait_for_exit().success());
    }

    pub fn remove_cache_directories(&self) {
        (0..self.nodes.len())
            .for_each(|index| std::fs::remove_dir_all(self.get_cache_directory(index)).unwrap());
    }

    pub fn create_client(&self) -> Client {
        Client::new((0..self.nodes.len()).map(|index| self.get_address(index)).collect())
    }

    /// Returns the node's reply to `TIERKV STATUS`, or null.
    pub fn fetch_status(&self, index: usize) -> Value {
        let fetch = || {
            let client = redis::Client::open(format!("redis://{}", self.get_address(index)))?;
            let mut connection =
                client.get_connection_with_timeout(std::time::Duration::from_secs(1))?;
            redis::cmd("TIERKV").arg("STATUS").query::<String>(&mut connection)
        };
        fetch().map_or(Value::Null, |text| serde_json::from_str(&text).unwrap())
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
                assert_eq!(node.0.try_wait().unwrap(), None, "node{index} exited");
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
