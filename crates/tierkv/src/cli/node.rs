//! `tierkv node drain` and `tierkv node forget`.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use tierkv_admin::Admin;
use tierkv_cluster::{
    ExitPolicy, NodeState, UdpNetwork, ensure_replacement_registered, forget_all_processes,
    forget_former_caches, forget_former_processes, forget_node,
};
use tierkv_runtime::Env;

use super::client::ClientOptions;
use super::options::StoreOptions;
use super::print_line;

/// The node replies within its own `shutdown_timeout`; this only bounds a dead connection.
const DRAIN_REPLY_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Hand a running node's namespaces to the others, then stop it
    Drain {
        /// The node's client address
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Record that a node is dead and that its disk is gone. Without proof of its exit, wait until it can answer no read
    Forget {
        /// ID of the node
        #[arg(value_name = "NODE_ID")]
        target: String,
        /// Record only that the cache directories it used before its current one are destroyed. The node may be running
        #[arg(long)]
        former_caches: bool,
        /// Record only that its processes before the current one have ended. The node may be running
        #[arg(long)]
        former_processes: bool,
        /// Record only that all its processes have ended. Erasure still waits for its cache directory
        #[arg(long, conflicts_with_all = ["former_caches", "former_processes"])]
        keep_cache: bool,
        /// Do not wait: every machine that ran it is off or rebooted. If that is false, it can serve stale reads
        #[arg(long, conflicts_with_all = ["former_caches", "former_processes"])]
        exited: bool,
        #[command(flatten)]
        location: StoreOptions,
    },
}

/// Opens a socket from which to ask registered nodes whether they run.
pub fn open_probe_network() -> Result<UdpNetwork> {
    // An IPv6 socket reaches both families, but some hosts have IPv6 disabled.
    UdpNetwork::bind(SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)))
        .or_else(|_| UdpNetwork::bind(SocketAddr::from(([0; 4], 0))))
        .context("cannot open a UDP socket")
}

pub async fn run_node_command(command: NodeCommand) -> Result<()> {
    match command {
        NodeCommand::Drain { address, client } => {
            let mut connection = client.connect(&address, DRAIN_REPLY_TIMEOUT)?;
            (redis::cmd("TIERKV").arg("DRAIN").exec(&mut connection))
                .with_context(|| format!("cannot drain {address}"))?;
            print_line(format!("{address} has handed over its namespaces and is stopping."))
        }
        NodeCommand::Forget {
            target,
            former_caches,
            former_processes,
            keep_cache,
            exited,
            location,
        } => {
            let env = Env::for_current_runtime();
            let store = location.open_store(&env).await?;
            // This also works with a lost cluster record, whose repair may need this command first.
            let record = Admin::open(env.clone(), store.clone()).await?.cluster_record;
            let network = open_probe_network()?;
            if former_caches || former_processes {
                ensure_replacement_registered(&env, &store, &record, &network, &target).await?;
            }
            if former_caches {
                forget_former_caches(&env, &store, &target).await?;
                print_line(format!(
                    "Erasure no longer waits for the former cache directories of node {target}."
                ))?;
            }
            if former_processes {
                forget_former_processes(&env, &store, &target).await?;
                print_line(format!(
                    "Takeovers no longer wait for the former processes of node {target}."
                ))?;
            }
            if former_caches || former_processes {
                return Ok(());
            }
            let report_wait = |duration: Duration| {
                let duration = humantime::format_duration(Duration::from_secs(duration.as_secs()));
                eprintln!(
                    "Node {target} does not answer, but may still serve cached reads. Waiting {duration} \
                     until it cannot; an interruption leaves it registered. If every machine that ran it \
                     is off or rebooted, use --exited instead."
                );
            };
            let policy = if exited { ExitPolicy::Presume } else { ExitPolicy::Wait(&report_wait) };
            if keep_cache {
                forget_all_processes(&env, &store, &record, &network, &target, policy).await?;
                return print_line(format!("Node {target} is recorded as stopped."));
            }
            print_line(
                match forget_node(&env, &store, &record, &network, &target, policy).await? {
                    NodeState::Forgotten => format!(
                        "Node {target} is forgotten. Destroy its cache directory if that still exists."
                    ),
                    _ => format!(
                        "Node {target} is recorded as stopped. Its registration was lost, so erasure still \
                     waits: destroy every cache directory that no registered node uses, and run \
                     `tierkv node forget {target} --former-caches`."
                    ),
                },
            )
        }
    }
}
