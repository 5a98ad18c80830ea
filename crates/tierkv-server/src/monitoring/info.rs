//! The `INFO` command.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use tierkv_cluster::KeyEstimate;
use tierkv_commands::Arguments;

use super::status::ProcessStatistics;
use crate::Port;
use crate::server::Server;

/// Clients choose commands by this version. It is the first with the `HEXPIRE` family.
pub(crate) const COMPATIBLE_REDIS_VERSION: &str = "7.4.0";

/// Section names, and whether `INFO` without arguments includes them.
const SECTIONS: [(&str, bool); 12] = [
    ("Server", true),
    ("Clients", true),
    ("Memory", true),
    ("Persistence", true),
    ("Stats", true),
    ("Replication", true),
    ("CPU", true),
    ("Commandstats", false),
    ("Errorstats", true),
    ("Cluster", true),
    ("Keyspace", true),
    ("Tierkv", false),
];

pub(crate) fn get_mode_name(is_proxy: bool) -> &'static str {
    if is_proxy { "standalone" } else { "cluster" }
}

/// Lists the sections that the arguments of `INFO` select.
pub(crate) fn list_info_sections(requested: Arguments<'_>) -> Vec<&'static str> {
    let is_requested =
        |name: &str| requested.iter().any(|other| other.eq_ignore_ascii_case(name.as_bytes()));
    let includes_all = is_requested("all") || is_requested("everything");
    let includes_default = requested.is_empty() || is_requested("default");
    let sections = SECTIONS.into_iter().filter(|(name, is_default)| {
        includes_all || (*is_default && includes_default) || is_requested(name)
    });
    sections.map(|(name, _)| name).collect()
}

impl Server {
    /// `Keyspace` describes the keys that `port` serves. All other sections describe this node.
    pub(crate) async fn fetch_info(&self, sections: &[&str], port: Port) -> String {
        let support = self.cluster.get_client_support();
        let keys = match port {
            _ if !sections.contains(&"Keyspace") => KeyEstimate::default(),
            Port::Cluster => support.estimate_owned_keys(),
            Port::Proxy | Port::Shard => support.estimate_all_keys().await,
        };
        let render_section = |name: &&str| {
            let mut text = format!("# {name}\r\n");
            self.visit_info_fields(name, port == Port::Proxy, keys, &mut |field, value| {
                let _ = write!(text, "{field}:{value}\r\n");
            });
            text
        };
        Vec::from_iter(sections.iter().map(render_section)).join("\r\n")
    }

    fn visit_info_fields(
        &self,
        section: &str,
        is_proxy: bool,
        keys: KeyEstimate,
        add: &mut dyn FnMut(&str, &dyn Display),
    ) {
        match section {
            "Server" => {
                add("redis_version", &COMPATIBLE_REDIS_VERSION);
                add("server_name", &"tierkv");
                add("tierkv_version", &env!("CARGO_PKG_VERSION"));
                let cluster_id = self.engine.get_cluster_record().cluster_id;
                add("tierkv_cluster_id", &format_args!("{cluster_id:016x}"));
                add("tierkv_node_id", &self.cluster.get_node_id());
                add("tierkv_store_location", &self.engine.get_store().get_location());
                add("tierkv_features", &self.engine.get_features().to_bits());
                add("tierkv_ready", &u8::from(self.check_readiness().is_ok()));
                add("redis_mode", &get_mode_name(is_proxy));
                add("arch_bits", &usize::BITS);
                add("process_id", &std::process::id());
                add("uptime_in_seconds", &self.start_time.elapsed().as_secs());
            }
            "Clients" => {
                add("connected_clients", &self.connections.len());
                add("maxclients", &self.config.get_connection_limit());
            }
            "Memory" => {
                let resident_bytes = ProcessStatistics::read().resident_memory_bytes;
                add("used_memory", &resident_bytes);
                add("used_memory_rss", &resident_bytes);
                add("mem_clients_normal", &self.client_memory.get_used_bytes());
                add("maxmemory_policy", &"noeviction");
            }
            "Persistence" => add("loading", &0),
            "Stats" => {
                let statistics = self.get_statistics();
                add("total_connections_received", &statistics.connections_total);
                add(
                    "total_commands_processed",
                    &statistics.commands_total_by_tier.values().sum::<u64>(),
                );
                add("rejected_connections", &statistics.refused_connections_total);
            }
            "Replication" => {
                add("role", &"master");
                add("connected_slaves", &0);
            }
            "CPU" => {
                let process = ProcessStatistics::read();
                add("used_cpu_sys", &format_args!("{:.6}", process.system_cpu_seconds_total));
                add("used_cpu_user", &format_args!("{:.6}", process.user_cpu_seconds_total));
            }
            "Commandstats" => {
                let mut totals = BTreeMap::<_, (u64, u64)>::new();
                for (command_name, _, histogram) in self.sum_worker_metrics().get_histograms() {
                    let total = totals.entry(command_name).or_default();
                    *total = (total.0 + histogram.get_count(), total.1 + histogram.sum_us);
                }
                for (name, (count, sum_us)) in totals {
                    let mean_us = sum_us as f64 / count as f64;
                    let value = format!("calls={count},usec={sum_us},usec_per_call={mean_us:.2}");
                    add(&format!("cmdstat_{name}"), &value);
                }
            }
            "Errorstats" => {
                let errors = self.get_statistics().errors_total_by_code;
                for (code, count) in errors.into_iter().filter(|(_, count)| *count > 0) {
                    add(&format!("errorstat_{code}"), &format_args!("count={count}"));
                }
            }
            "Cluster" => add("cluster_enabled", &u8::from(!is_proxy)),
            "Keyspace" => {
                let KeyEstimate { key_count, expiring_key_count: expiring_count, .. } = keys;
                if key_count > 0 {
                    // Exporters parse the first three fields by position. An `avg_ttl` of 0 means unknown.
                    add(
                        "db0",
                        &format_args!(
                            "keys={key_count},expires={expiring_count},avg_ttl=0,estimated=1"
                        ),
                    );
                }
            }
            _ => {
                for section in self.list_sections() {
                    for metric in section.metrics {
                        for sample in metric.samples {
                            let parts = [section.name, metric.name]
                                .into_iter()
                                .chain(sample.label_value.as_deref());
                            add(&Vec::from_iter(parts).join("_"), &sample.value);
                        }
                    }
                }
            }
        }
    }
}
