//! The statistics of all layers of a node, as one JSON document.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde_json::{Value, json};
use tierkv_cluster::ClusterStatus;
use tierkv_engine::NamespaceStatistics;
use tierkv_runtime::define_statistics;
use tierkv_runtime::metrics::Metric;

use super::metrics::{ConnectionCounters, TIER_NAMES, WorkerMetrics};
use crate::failure::FAILURE_CODES;
use crate::server::Server;

define_statistics! {
    pub struct ServerStatistics {
        /// The time since the node started.
        uptime_seconds: u64 => Gauge,
        /// Whether `/readyz` answers 200.
        is_ready: bool => Gauge,
        /// The event loops that serve clients.
        threads: usize => Gauge,
        /// The cluster's `erasure_deadline`.
        erasure_deadline_seconds: u64 => Gauge,
        /// Open client connections.
        connections: usize => Gauge,
        /// Connections that their client closed with an unanswered write, which may still apply.
        abandoned_connections: usize => Gauge,
        /// The setting `max_connections`, or less if the limit on open files requires it.
        connection_limit: usize => Gauge,
        /// Links on which other nodes forward commands to this one.
        inbound_peer_links: usize => Gauge,
        /// 1 for each live node to which this node's links keep failing.
        unreachable_peers: BTreeMap<String, u64> => Gauge.with_name("peer_unreachable").with_label("peer"),
        /// Client connections accepted.
        connections_total: u64 => Counter,
        /// Connections refused because of `max_connections`.
        refused_connections_total: u64 => Counter,
        /// The memory of all connections' buffers.
        client_buffer_bytes: usize => Gauge,
        /// The setting `client_buffer_limit`.
        client_buffer_limit_bytes: usize => Gauge,
        /// Commands by what they waited for: `ram`, `miss` (SSD or store), `commit` or `none`. A command
        /// of the non-cluster endpoint also counts as `forwarded` on its entry node.
        commands_total_by_tier: BTreeMap<&'static str, u64>
            => Counter.with_name("commands_total").with_label("tier"),
        /// Errors that the node's state caused; not those in a command itself, such as `WRONGTYPE`.
        errors_total_by_code: BTreeMap<&'static str, u64>
            => Counter.with_name("errors_total").with_label("code"),
        #[serde(flatten)]
        counters: ConnectionCounters,
    }
}

define_statistics! {
    pub(super) struct ProcessStatistics {
        /// CPU time in user mode.
        user_cpu_seconds_total: f64 => Counter,
        /// CPU time in the kernel.
        system_cpu_seconds_total: f64 => Counter,
        /// The resident set size.
        resident_memory_bytes: u64 => Gauge,
    }
}

impl ProcessStatistics {
    /// Returns zeros where `/proc` is not mounted.
    pub fn read() -> Self {
        let stat = procfs::process::Process::myself().and_then(|process| process.stat());
        stat.map_or_else(
            |_| Self::default(),
            |stat| Self {
                user_cpu_seconds_total: stat.utime as f64 / procfs::ticks_per_second() as f64,
                system_cpu_seconds_total: stat.stime as f64 / procfs::ticks_per_second() as f64,
                resident_memory_bytes: stat.rss * procfs::page_size(),
            },
        )
    }
}

/// The statistics of one layer. `name` is its key in `TIERKV STATUS`, and the prefix of its metrics.
pub(super) struct Section {
    pub name: &'static str,
    fields: Value,
    pub metrics: Vec<Metric>,
}

impl Server {
    pub(super) fn sum_worker_metrics(&self) -> WorkerMetrics {
        let mut total = WorkerMetrics::default();
        self.worker_metrics.lock().iter().for_each(|metrics| total.add_metrics(&metrics.lock()));
        total
    }

    pub(super) fn get_namespace_statistics(&self) -> Vec<NamespaceStatistics> {
        let namespaces = self.cluster.list_owned_namespaces();
        namespaces.iter().map(|namespace| namespace.get_statistics()).collect()
    }

    pub fn get_statistics(&self) -> ServerStatistics {
        let metrics = self.sum_worker_metrics();
        let mut commands_total_by_tier = BTreeMap::from(TIER_NAMES.map(|tier| (tier, 0)));
        for (_, tier, histogram) in metrics.get_histograms() {
            *commands_total_by_tier.entry(tier).or_default() += histogram.get_count();
        }
        let unreachable_peers = self.cluster.get_link_support().list_unreachable_peers();
        ServerStatistics {
            uptime_seconds: self.start_time.elapsed().as_secs(),
            is_ready: self.check_readiness().is_ok(),
            erasure_deadline_seconds: self.engine.get_settings().erasure_deadline.as_secs(),
            threads: self.worker_metrics.lock().len(),
            connections: self.connections.len(),
            abandoned_connections: Arc::strong_count(&self.abandonment_token) - 1,
            connection_limit: self.config.get_connection_limit(),
            inbound_peer_links: self.links.count_inbound_links(),
            unreachable_peers: unreachable_peers.into_iter().map(|node_id| (node_id, 1)).collect(),
            connections_total: self.last_client_id.load(Ordering::Relaxed),
            refused_connections_total: self.refused_connection_count.load(Ordering::Relaxed),
            client_buffer_bytes: self.client_memory.get_used_bytes(),
            client_buffer_limit_bytes: self.client_memory.get_limit_bytes(),
            commands_total_by_tier,
            errors_total_by_code: FAILURE_CODES.into_iter().zip(metrics.failure_counts).collect(),
            counters: metrics.counters,
        }
    }

    pub(super) fn list_sections(&self) -> Vec<Section> {
        macro_rules! create_sections {
            ($($name:literal => $statistics:expr,)*) => {
                vec![$({
                    let statistics = $statistics;
                    Section { name: $name, fields: json!(statistics), metrics: statistics.list_metrics() }
                }),*]
            };
        }
        let tree_context = self.engine.get_tree_context();
        create_sections! {
            "server" => self.get_statistics(),
            "recent" => self.recent_interval.lock().statistics.clone(),
            "reload" => self.settings.get_reload_statistics(),
            "user" => self.get_user_statistics(),
            "audit" => self.audit_log.as_ref().map(|log| log.get_statistics()).unwrap_or_default(),
            "process" => ProcessStatistics::read(),
            "event_loop" => self.env.get_event_loop_statistics(),
            "cluster" => self.cluster.get_statistics(),
            "engine" => self.engine.get_statistics(),
            "tree" => tree_context.get_statistics(),
            "tiers" => self.get_tier_statistics(),
            "row_cache" => self.engine.get_row_cache().get_statistics(),
            "metadata_cache" => tree_context.metadata_cache.get_statistics(),
            "disk_cache" => tree_context.disk_cache.get_statistics(),
            "store" => self.engine.get_store().get_statistics(),
        }
    }

    /// Returns the reply to `TIERKV STATUS`; `docs/reference/monitoring.md` describes it.
    pub(crate) async fn fetch_status(&self) -> Value {
        self.create_status(self.cluster.fetch_status().await)
    }

    /// Returns the same from what this node knows, without asking the owners.
    pub fn get_status(&self) -> Value {
        self.create_status(self.cluster.get_status())
    }

    fn create_status(&self, cluster_status: ClusterStatus) -> Value {
        let mut status: Value = self
            .list_sections()
            .into_iter()
            .map(|section| (section.name, section.fields))
            .collect();
        status["node_id"] = json!(self.cluster.get_node_id());
        status["version"] = json!(env!("CARGO_PKG_VERSION"));
        status["cluster"] = json!(cluster_status);
        status["namespaces"] = json!(self.get_namespace_statistics());
        status
    }
}
