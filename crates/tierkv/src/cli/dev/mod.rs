//! `tierkv dev`: the S3 stand-in and several nodes as child processes.

mod balancer;
mod child;

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use futures::future::{join_all, select_all};
use tierkv_cluster::{ClusterError, ExitPolicy, forget_node};
use tierkv_engine::{EngineError, read_cluster_record};
use tierkv_format::{ClusterRecord, SLOT_COUNT};
use tierkv_node::memory::MIN_LIMIT_BYTES;
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, S3Config};
use tierkv_s3sim::LatencyProfile;
use tierkv_store::{Store, StoreConfig};
use tokio::time::{Instant, sleep, timeout};

use self::child::Child;
use super::client::ClientOptions;
use super::cluster_settings::parse_erase_block;
use super::init::{create_cluster, create_namespace_count_parser};
use super::node::open_probe_network;
use super::print_line;
use super::serve::{PROXY_PORT_OFFSET, SHARD_PORT_OFFSET};
use super::settings::get_variable_name;
use super::system::{StopSignals, get_core_count, read_machine_memory_bytes};

const STORE_URL: &str = "s3://tierkv/dev";
const REGION: &str = "us-east-1";
/// The stand-in accepts any credentials. Static ones keep the user's own from being used.
const CREDENTIAL: &str = "tierkv-dev";
const NODE_ID_PREFIX: &str = "node-";
const NAMESPACES_PER_NODE: u16 = 3;
const MAX_NODE_MEMORY_BYTES: usize = 4 << 30;
const MAX_NODE_THREAD_COUNT: usize = 4;
const START_TIMEOUT: Duration = Duration::from_secs(180);
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct DevArgs {
    /// Number of nodes
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..1000))]
    nodes: u16,
    /// Number of namespaces of a new cluster [default: three for each node]
    #[arg(long, value_name = "COUNT", value_parser = create_namespace_count_parser())]
    namespaces: Option<u16>,
    /// How long a write to an erased key gets ERASED in a new cluster [default: 7d]
    #[arg(long, env = "TIERKV_ERASE_BLOCK", value_name = "DURATION", value_parser = parse_erase_block)]
    erase_block: Option<u64>,
    /// Directory for objects, caches and logs. It is kept across runs
    #[arg(long, default_value = "tierkv-data")]
    dir: PathBuf,
    /// Port of the first node. The other nodes and then the stand-in use the following ports
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Latency of the stand-in
    #[arg(long, value_enum, default_value_t = LatencyProfile::S3)]
    latency: LatencyProfile,
    /// Flags for each node, as for `tierkv serve`
    #[arg(last = true, value_name = "SERVE_FLAGS")]
    serve_flags: Vec<OsString>,
}

fn format_address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

/// The load balancer has the first node's default shard port, so each node uses the next one.
fn get_shard_address(node_port: u16) -> String {
    format_address(node_port + SHARD_PORT_OFFSET + 1)
}

impl DevArgs {
    fn get_balancer_address(&self) -> String {
        format_address(self.port + SHARD_PORT_OFFSET)
    }

    fn list_node_ports(&self) -> std::ops::Range<u16> {
        self.port..self.port + self.nodes
    }

    fn get_store_address(&self) -> String {
        format_address(self.port + self.nodes)
    }

    fn get_endpoint(&self) -> String {
        format!("http://{}", self.get_store_address())
    }

    fn spawn_store(&self) -> Result<Child> {
        let latency = self.latency.to_possible_value().expect("no profile is hidden");
        let mut command = Command::new(std::env::current_exe()?);
        command.args([
            "s3sim",
            "--listen",
            &self.get_store_address(),
            "--latency",
            latency.get_name(),
        ]);
        command.arg("--dir").arg(self.dir.join("store"));
        Child::spawn("s3sim", command, &self.dir)
    }

    fn spawn_node(&self, port: u16) -> Result<Child> {
        let node_id = format!("{NODE_ID_PREFIX}{port}");
        let mut command = Command::new(std::env::current_exe()?);
        // The user's flags come first, so that they cannot point a node at another store.
        command.arg("serve").args(&self.serve_flags);
        command.args([
            "--store",
            STORE_URL,
            "--endpoint",
            &self.get_endpoint(),
            "--region",
            REGION,
        ]);
        command.args(["--node-id", &node_id, "--listen", &format_address(port)]);
        command.arg("--cache-dir").arg(self.dir.join(&node_id));
        // The nodes of an earlier run ended with it, which no lock proves after a reboot.
        command.env(get_variable_name("presume_exit"), "true");
        // So did its stand-in, and with it every request.
        command.env(get_variable_name("late_upload_window"), "0s");
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_"))
        {
            command.env_remove(name);
        }
        command.env("AWS_ACCESS_KEY_ID", CREDENTIAL).env("AWS_SECRET_ACCESS_KEY", CREDENTIAL);
        for key in
            ["config", "advertise", "peer_listen", "peer_advertise", "http_listen", "proxy_listen"]
        {
            command.env_remove(get_variable_name(key));
        }
        command.env(get_variable_name("shard_advertise"), self.get_balancer_address());
        command.env(get_variable_name("shard_listen"), get_shard_address(port));
        let node_count = usize::from(self.nodes);
        let memory_bytes = read_machine_memory_bytes()? / 2 / node_count;
        let thread_count = get_core_count() / (node_count + 1);
        for (key, default) in [
            ("memory_limit", memory_bytes.clamp(MIN_LIMIT_BYTES, MAX_NODE_MEMORY_BYTES)),
            ("threads", thread_count.clamp(1, MAX_NODE_THREAD_COUNT)),
        ] {
            let name = get_variable_name(key);
            command.env(&name, std::env::var_os(&name).unwrap_or(default.to_string().into()));
        }
        Child::spawn(&node_id, command, &self.dir)
    }

    async fn prepare_cluster(&self) -> Result<ClusterRecord> {
        let env = Env::for_current_runtime();
        let mut config = S3Config::new(STORE_URL, Some(&self.get_endpoint()))?;
        config.region = Some(REGION.into());
        let backend =
            S3Backend::connect(config.with_static_credentials(CREDENTIAL, CREDENTIAL)).await?;
        let store = Store::new(env.clone(), Arc::new(backend), StoreConfig::default());
        let existing_count = match read_cluster_record(&store).await {
            Err(EngineError::NotInitialized) => None,
            record => Some(record?.namespace_count),
        };
        let default_count = (self.nodes * NAMESPACES_PER_NODE).min(SLOT_COUNT as u16);
        let namespace_count = self.namespaces.or(existing_count).unwrap_or(default_count);
        let record = create_cluster(
            &env,
            &store,
            namespace_count,
            tierkv_format::FeatureSet::STABLE,
            self.erase_block,
        )
        .await?;

        // The nodes of an earlier run died with it. Takeovers and erasures would wait for those
        // that this run does not start again.
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            let node_id = entry.file_name().to_string_lossy().into_owned();
            let port = node_id.strip_prefix(NODE_ID_PREFIX).and_then(|port| port.parse().ok());
            if port.is_some_and(|port| !self.list_node_ports().contains(&port)) {
                let (network, policy) = (open_probe_network()?, ExitPolicy::Presume);
                match forget_node(&env, &store, &record, &network, &node_id, policy).await {
                    Ok(_) => fs::remove_dir_all(entry.path())?,
                    // No node has used the directory, so it holds the user's files.
                    Err(ClusterError::UnknownNode(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(record)
    }

    fn is_node_ready(port: u16) -> bool {
        let status = ClientOptions::default().fetch_status(&format_address(port));
        status.is_ok_and(|status| status["cluster"]["is_converged"] == true)
    }

    fn format_instructions(&self, record: &ClusterRecord, children: &[Child]) -> String {
        let addresses =
            [self.get_endpoint()].into_iter().chain(self.list_node_ports().map(format_address));
        let describe = |(child, address): (&Child, String)| {
            format!("  {:<12} {address:<23} pid {}\n", child.name, child.get_pid().unwrap_or(0))
        };
        let (address, endpoint_port) = (format_address(self.port), self.port + PROXY_PORT_OFFSET);
        let endpoints = self.list_node_ports().map(|port| format_address(port + PROXY_PORT_OFFSET));
        format!(
            "tierkv is ready: {} nodes serve all {SLOT_COUNT} slots in {} namespaces.\n\n{}\n\
             Data and logs are in {}; the store is {STORE_URL}. Press Ctrl-C to stop.\n\n\
             Endpoint, for any Redis client:    redis://{}\n\
             Shard port, for cluster clients:   {}\n\
             Direct port, for their reads only: {address}\n\nTry:\n\n  \
             valkey-cli -p {endpoint_port}\n  tierkv status --address {address}\n  \
             tierkv bench --address {}",
            self.nodes,
            record.namespace_count,
            children.iter().zip(addresses).map(describe).collect::<String>(),
            self.dir.display(),
            format_address(endpoint_port),
            self.get_balancer_address(),
            endpoints.collect::<Vec<_>>().join(","),
        )
    }
}

/// Polls `condition`, and fails if a child exits first.
async fn wait_until(
    children: &mut [Child],
    mut condition: impl FnMut(&[Child]) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        sleep(POLL_INTERVAL).await;
        children.iter_mut().try_for_each(Child::check_running)?;
        if condition(children) {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the cluster is not ready after {START_TIMEOUT:?}; see the logs in --dir"
        );
    }
}

/// Starts the stand-in, which is the first of `children`, and the nodes. Returns only an error.
async fn run_children(args: &DevArgs, children: &mut Vec<Child>) -> Result<()> {
    children.push(args.spawn_store()?);
    // Connecting would not show whether the listener is this child or another program.
    wait_until(children, |children| children[0].read_log().contains("is listening")).await?;
    let record = args.prepare_cluster().await?;
    let shard_addresses = args.list_node_ports().map(get_shard_address).collect();
    balancer::start_balancer(&args.get_balancer_address(), shard_addresses).await?;
    for port in args.list_node_ports() {
        // Another program on the port must not be taken for a node, nor be sent a password.
        let address = format_address(port);
        std::net::TcpListener::bind(&address)
            .with_context(|| format!("cannot listen on {address}"))?;
        children.push(args.spawn_node(port)?);
    }
    wait_until(children, |_| args.list_node_ports().all(DevArgs::is_node_ready)).await?;
    print_line(args.format_instructions(&record, children))?;

    // A child that is killed stays down, so that failover and outages can be tried.
    while children[1..].iter().any(|node| node.get_pid().is_some()) {
        let running = children.iter_mut().filter(|child| child.get_pid().is_some());
        let exits = running.map(|child| Box::pin(async { (child.wait_for_exit().await, &*child) }));
        let ((status, child), ..) = select_all(exits).await;
        let _ = print_line(format!(
            "{} exited ({}); see {}",
            child.name,
            status?,
            child.log_path.display()
        ));
    }
    bail!("all nodes have exited")
}

pub async fn run_dev(args: DevArgs) -> Result<()> {
    let last_port = u32::from(args.port) + u32::from(args.nodes) + u32::from(SHARD_PORT_OFFSET);
    ensure!(
        last_port <= u16::MAX.into(),
        "--port is too high: the nodes need ports up to {last_port}"
    );
    let lock = fs::create_dir_all(&args.dir).and_then(|()| File::create(args.dir.join("dev.lock")));
    let lock = lock.with_context(|| format!("cannot write to {}", args.dir.display()))?;
    lock.try_lock().map_err(|_| anyhow!("another `tierkv dev` is using {}", args.dir.display()))?;

    let mut signals = StopSignals::install()?;
    let mut children = Vec::new();
    let result = tokio::select! {
        result = run_children(&args, &mut children) => result,
        () = signals.wait() => Ok(()),
    };
    if let (Ok(()), Some(nodes)) = (&result, children.get_mut(1..)) {
        nodes.iter().for_each(Child::request_stop);
        // Killing a node loses no acknowledged write, so there is no need to wait longer.
        tokio::select! {
            _ = timeout(STOP_TIMEOUT, join_all(nodes.iter_mut().map(Child::wait_for_exit))) => {}
            () = signals.wait() => {}
        }
    }
    join_all(children.iter_mut().rev().map(Child::kill)).await;
    result
}
