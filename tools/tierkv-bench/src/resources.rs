//! What a run costs: CPU time of the servers and of the generator, and object-store requests.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::client::{Client, Credentials};
use crate::statistics::Summary;

/// The running totals of the S3 stand-in.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct StoreTotals {
    /// By method.
    pub requests: BTreeMap<String, u64>,
    pub faults: BTreeMap<String, u64>,
    /// By "METHOD kind status".
    pub responses: BTreeMap<String, u64>,
    pub deleted_objects: BTreeMap<String, u64>,
    pub overlapping_gets: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// Returns an HTTP client that ignores proxy settings in the environment.
pub fn create_http_agent() -> ureq::Agent {
    ureq::Agent::config_builder()
        .proxy(None)
        .timeout_global(Some(Duration::from_secs(20)))
        .build()
        .into()
}

/// Replaces all fault rules of the stand-in at `endpoint` with the JSON list `rules`.
pub fn set_store_faults(endpoint: &str, rules: &serde_json::Value) -> anyhow::Result<()> {
    let request = create_http_agent().put(format!("{endpoint}/_sim/faults"));
    (request.send(rules.to_string()).map(drop))
        .with_context(|| format!("cannot set the faults {rules} at {endpoint}"))
}

impl StoreTotals {
    pub fn fetch(endpoint: &str) -> anyhow::Result<Self> {
        let url = format!("{}/_sim/stats", endpoint.trim_end_matches('/'));
        let body = create_http_agent()
            .get(&url)
            .call()
            .and_then(|mut response| response.body_mut().read_to_vec());
        Ok(serde_json::from_slice(&body.with_context(|| format!("cannot read {url}"))?)?)
    }

    /// Returns the increase since `earlier`.
    pub fn subtract(&self, earlier: &Self) -> Self {
        let subtract_counts = |later: &BTreeMap<String, u64>, earlier: &BTreeMap<String, u64>| {
            let get_increase =
                |name: &String, count: u64| count.saturating_sub(*earlier.get(name).unwrap_or(&0));
            later.iter().map(|(name, &count)| (name.clone(), get_increase(name, count))).collect()
        };
        Self {
            requests: subtract_counts(&self.requests, &earlier.requests),
            faults: subtract_counts(&self.faults, &earlier.faults),
            responses: subtract_counts(&self.responses, &earlier.responses),
            deleted_objects: subtract_counts(&self.deleted_objects, &earlier.deleted_objects),
            overlapping_gets: self.overlapping_gets.saturating_sub(earlier.overlapping_gets),
            bytes_read: self.bytes_read.saturating_sub(earlier.bytes_read),
            bytes_written: self.bytes_written.saturating_sub(earlier.bytes_written),
        }
    }
}

/// Returns the CPU time that a server reports in INFO.
pub fn fetch_cpu_seconds(address: SocketAddr, credentials: &Credentials) -> Option<f64> {
    let mut client = Client::connect(address, credentials, Duration::from_secs(2)).ok()?;
    let info = client.get_info().ok()?;
    Some(info.get("used_cpu_user")? + info.get("used_cpu_sys")?)
}

pub fn read_cpu_time(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).expect("a CPU time is not negative")
}

pub struct ResourceSample {
    server_cpu_s: Vec<Option<f64>>,
    generator_cpu_s: f64,
    store: Option<StoreTotals>,
}

#[derive(Debug, Serialize)]
pub struct ResourceUsage {
    /// Absent if a node restarted or does not report CPU time in INFO.
    pub server_cores: Option<f64>,
    pub reads_per_s_per_server_core: Option<f64>,
    pub generator_cores: f64,
    pub store_requests: Option<BTreeMap<String, u64>>,
    pub store_requests_per_million_operations: Option<f64>,
}

impl ResourceSample {
    pub fn collect(
        nodes: &[SocketAddr],
        credentials: &Credentials,
        store_endpoint: Option<&str>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            server_cpu_s: nodes
                .iter()
                .map(|&address| fetch_cpu_seconds(address, credentials))
                .collect(),
            generator_cpu_s: read_cpu_time(ClockId::ProcessCPUTime).as_secs_f64(),
            store: store_endpoint.map(StoreTotals::fetch).transpose()?,
        })
    }

    /// Returns the usage between `earlier` and this sample, which enclose `run`.
    pub fn compute_usage(&self, earlier: &Self, run: &Summary) -> ResourceUsage {
        let pairs = self.server_cpu_s.iter().zip(&earlier.server_cpu_s);
        let server_cpu_s: Option<f64> = pairs
            .map(|(&later, &earlier)| Some(later? - earlier?).filter(|&increase| increase >= 0.0))
            .sum();
        let store = self.store.as_ref().zip(earlier.store.as_ref());
        let store_requests = store.map(|(later, earlier)| later.subtract(earlier).requests);
        let operation_count = (run.counts.reads + run.counts.writes).max(1) as f64;
        ResourceUsage {
            server_cores: server_cpu_s.map(|cpu_s| cpu_s / run.duration_s),
            reads_per_s_per_server_core: server_cpu_s.map(|cpu_s| run.counts.reads as f64 / cpu_s),
            generator_cores: (self.generator_cpu_s - earlier.generator_cpu_s) / run.duration_s,
            store_requests_per_million_operations: store_requests
                .as_ref()
                .map(|requests| requests.values().sum::<u64>() as f64 * 1e6 / operation_count),
            store_requests,
        }
    }
}
