//! The cluster under test: processes that the check started, or nodes that were already running.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::Value;
use tierkv_bench::topology::Topology;
use tierkv_testkit::client::{Client, Credentials, resolve_address};

use crate::deployment::{Deployment, DeploymentOptions};
use crate::erasure::search_files;
use crate::report::Report;
use crate::store::StoreControl;
use crate::{Args, wait_until};

pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Target {
    pub addresses: Vec<SocketAddr>,
    pub credentials: Credentials,
    pub store: Option<StoreControl>,
    pub deployment: Option<Deployment>,
}

impl Target {
    /// `options` is used only without `--address`.
    pub fn open(args: &Args, report: &Report, options: DeploymentOptions) -> anyhow::Result<Self> {
        let target = if args.address.is_empty() {
            let deployment = Deployment::start(args, report, options)?;
            Self {
                addresses: deployment.nodes.iter().map(|node| node.advertised_address).collect(),
                credentials: Credentials::default(),
                store: Some(deployment.store.clone()),
                deployment: Some(deployment),
            }
        } else {
            let settings =
                options.settings.iter().map(|(flag, value)| format!(" --{flag} {value}"));
            report.log_progress(format_args!(
                "the scenario is sized for nodes with{}",
                settings.collect::<String>()
            ));
            Self {
                addresses: args
                    .address
                    .iter()
                    .map(|address| resolve_address(address))
                    .collect::<Result<_, _>>()?,
                credentials: args.credentials.clone(),
                store: args.store_endpoint.as_ref().map(|url| StoreControl::new(url.clone())),
                deployment: None,
            }
        };
        target.wait_until_settled()?;
        report.log_progress(format_args!("{} nodes serve all slots", target.addresses.len()));
        Ok(target)
    }

    pub fn get_store(&self) -> anyhow::Result<&StoreControl> {
        self.store.as_ref().context("this scenario needs --store-endpoint beside --address")
    }

    pub fn connect(&self, address: SocketAddr) -> std::io::Result<Client> {
        Client::connect(address, &self.credentials, QUERY_TIMEOUT)
    }

    /// Connects to a direct port, on which the connection can then write.
    pub fn connect_for_writes(&self, address: SocketAddr) -> std::io::Result<Client> {
        let mut client = self.connect(address)?;
        client.declare_direct_routing()?;
        Ok(client)
    }

    pub fn fetch_topology(&self, address: SocketAddr) -> anyhow::Result<Topology> {
        Topology::fetch(address, &self.credentials, QUERY_TIMEOUT)
    }

    /// Waits until all nodes have agreed on the same owners for two seconds.
    pub fn wait_until_settled(&self) -> anyhow::Result<()> {
        let fetch_agreed_topology = || {
            let first = self.fetch_topology(self.addresses[0])?;
            for &address in &self.addresses[1..] {
                ensure!(
                    self.fetch_topology(address)? == first,
                    "{address} and {} list different owners",
                    self.addresses[0]
                );
            }
            Ok(first)
        };
        let mut result = Ok(());
        wait_until(RECOVERY_TIMEOUT, || {
            result = fetch_agreed_topology().and_then(|earlier| {
                std::thread::sleep(Duration::from_secs(2));
                ensure!(fetch_agreed_topology()? == earlier, "owners keep changing");
                Ok(())
            });
            result.is_ok() || self.deployment.as_ref().is_some_and(Deployment::has_unexpected_exit)
        });
        let exits =
            self.deployment.as_ref().map(Deployment::list_unexpected_exits).unwrap_or_default();
        result.with_context(|| {
            format!(
                "the cluster did not settle{}",
                exits.first().map_or(String::new(), |exit| format!(" ({exit})"))
            )
        })
    }

    /// Returns one numeric INFO field of each node.
    pub fn collect_info(&self, field: &str) -> Vec<Option<f64>> {
        let get_field = |&address| self.connect(address).ok()?.get_info().ok()?.get(field).copied();
        self.addresses.iter().map(get_field).collect()
    }

    /// Returns TIERKV STATUS of each node.
    pub fn collect_status(&self) -> anyhow::Result<Vec<Value>> {
        let get_status = |&address| {
            let status = self.connect(address).and_then(|mut client| client.fetch_status());
            status.with_context(|| format!("cannot get the status of {address}"))
        };
        self.addresses.iter().map(get_status).collect()
    }

    /// Adds the conditions that hold for the processes of every scenario.
    pub fn check_processes(&self, report: &mut Report) {
        if let Some(deployment) = &self.deployment {
            report.require_none("no node exits by itself", &deployment.list_unexpected_exits());
            // A killed process loses its counters, but not its log.
            let logs = deployment.nodes.iter().flat_map(|node| {
                search_files(&node.log_file, &[b"a replica's row differs"]).into_values()
            });
            let logs = Vec::from_iter(logs.map(|path| path.display().to_string()));
            report.require_none("no replica's sampled row differs from its owner's", &logs);
        }
    }
}

/// Adds up one counter of the result of [`Target::collect_status`].
pub fn sum_status_field(statuses: &[Value], pointer: &str) -> anyhow::Result<u64> {
    let values = statuses.iter().map(|status| status.pointer(pointer).and_then(Value::as_u64));
    values.sum::<Option<u64>>().with_context(|| format!("TIERKV STATUS has no counter {pointer}"))
}
