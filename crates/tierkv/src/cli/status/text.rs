//! The readable form of a status report.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use serde_json::Value;

use super::report::{NodeReport, Report};

/// In a larger cluster, only the namespaces that need attention are listed.
const MAX_LISTED_NAMESPACE_COUNT: usize = 24;
/// Above this share of the SSD, writes soon displace hot rows.
const MAX_HOT_SET_RATIO: f64 = 0.8;

fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => text.replace(char::is_control, " "),
        other => other.to_string(),
    }
}

fn format_size(value: &Value) -> String {
    value.as_u64().map_or("-".into(), |byte_count| ByteSize(byte_count).to_string())
}

fn format_ratio(value: &Value, precision: usize) -> String {
    value.as_f64().map_or("-".into(), |ratio| format!("{:.precision$}%", ratio * 100.0))
}

fn format_age(age_ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(age_ms / 1000)).to_string()
}

fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

fn format_node(node: &NodeReport) -> [String; 13] {
    let NodeReport { statistics, rates, .. } = node;
    let read_ratios = &statistics["tiers"]["recent_read_ratio_by_tier"];
    [
        node.node_id.clone(),
        node.address.clone(),
        if node.zone.is_empty() { "-".into() } else { node.zone.clone() },
        node.state.clone(),
        format_value(&statistics["cluster"]["owned_namespaces"]),
        format!("{:.0}", rates.commands_per_second),
        format_size(&statistics["engine"]["queue_bytes"]),
        format_size(&statistics["process"]["resident_memory_bytes"]),
        format_size(&statistics["disk_cache"]["used_bytes"]),
        format_ratio(&statistics["tiers"]["hot_set_ratio"], 0),
        format_ratio(&read_ratios["ram"], 1),
        format_ratio(&read_ratios["ssd"], 1),
        format_ratio(&read_ratios["store"], 3),
    ]
}

/// Returns what an operator should know about the SSD cache of a node.
fn list_tier_notes(tiers: &Value) -> Vec<String> {
    let mut notes = Vec::new();
    if tiers["hot_set_ratio"].as_f64().is_some_and(|ratio| ratio > MAX_HOT_SET_RATIO) {
        let share = format_ratio(&tiers["hot_set_ratio"], 0);
        notes
            .push(format!("hot rows take {share} of the SSD cache; raise disk_cache or add nodes"));
    }
    if let Some(count @ 1..) = tiers["warming_namespaces"].as_u64() {
        notes.push(format!("namespaces whose hot rows are still loading: {count}"));
    }
    notes
}

fn format_namespace(entry: &Value) -> [String; 9] {
    let statistics = &entry["statistics"];
    [
        format_value(&entry["namespace"]),
        format!("{}-{}", entry["slots"]["start"], entry["slots"]["end"]),
        format_value(&entry["owner"]),
        format_value(&entry["state"]),
        format_value(&statistics["estimated_key_count"]),
        format_size(&statistics["table_bytes"]),
        format_value(&statistics["run_count"]),
        format_value(&statistics["damaged_range_count"]),
        statistics["erasure_lag_ms"].as_u64().map_or("-".into(), format_age),
    ]
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "NODE",
            "ADDRESS",
            "ZONE",
            "STATE",
            "OWNS",
            "COMMANDS/S",
            "QUEUE",
            "MEMORY",
            "SSD",
            "HOT SET",
            "FROM RAM",
            "FROM SSD",
            "FROM STORE",
        ];
        writeln!(formatter, "{}\n", format_table(header, self.nodes.iter().map(format_node)))?;
        let is_listed = |entry: &&Value| {
            self.namespaces.len() <= MAX_LISTED_NAMESPACE_COUNT
                || entry["state"] != "serving"
                || entry["statistics"]["damaged_range_count"] != 0
        };
        let mut listed = self.namespaces.iter().filter(is_listed).peekable();
        if listed.peek().is_some() {
            let header = [
                "NAMESPACE",
                "SLOTS",
                "OWNER",
                "STATE",
                "KEYS",
                "TABLES",
                "RUNS",
                "DAMAGE",
                "ERASURE LAG",
            ];
            writeln!(formatter, "{}\n", format_table(header, listed.map(format_namespace)))?;
        }
        for (node, error) in self.nodes.iter().filter_map(|node| Some((node, node.error.as_ref()?)))
        {
            writeln!(formatter, "Node {}: {error}", node.node_id)?;
        }
        for node in &self.nodes {
            for note in list_tier_notes(&node.statistics["tiers"]) {
                writeln!(formatter, "Node {}: {note}.", node.node_id)?;
            }
            let server = &node.statistics["server"];
            if let Some(count @ 1..) = server["read_batches_behind_writes_total"].as_u64() {
                writeln!(
                    formatter,
                    "Node {}: groups of reads that waited for a write on the same connection: \
                     {count}. A commit takes far longer than a read; use a second client for writes.",
                    node.node_id
                )?;
            }
            if let Some(count @ 1..) = server["abandoned_write_connections_total"].as_u64() {
                writeln!(
                    formatter,
                    "Node {}: connections that clients closed with an unanswered write: {count}. \
                     A retry can apply twice; use client timeouts of 5 s or more, or ONCE.",
                    node.node_id
                )?;
            }
        }
        for NodeReport { node_id, .. } in self.nodes.iter().filter(|node| node.has_abandoned_cache)
        {
            writeln!(
                formatter,
                "Node {node_id}: erasure waits for a cache directory that it used before; once that \
                 is destroyed, run `tierkv node forget {node_id} --former-caches`"
            )?;
        }
        for entry in self.namespaces.iter().filter(|entry| !entry["error"].is_null()) {
            writeln!(
                formatter,
                "Namespace {}: {}",
                entry["namespace"],
                format_value(&entry["error"])
            )?;
        }
        if self.is_upgrade_pending {
            writeln!(
                formatter,
                "The cluster has an earlier format. Run `tierkv upgrade` once every node runs this release."
            )?;
        }
        for node in &self.nodes {
            if let Some(dispute_ms @ 1..) = node.statistics["engine"]["clock_dispute_ms"].as_u64() {
                writeln!(
                    formatter,
                    "Node {}: the clocks disagree by {}, so commands that depend on that interval fail. \
                     Check the clocks of the nodes and of the store.",
                    node.node_id,
                    format_age(dispute_ms + 999)
                )?;
            }
        }
        for entry in &self.namespaces {
            if let Some(lead_ms @ 1..) = entry["statistics"]["clock_lead_ms"].as_u64() {
                writeln!(
                    formatter,
                    "Namespace {}: its clock is {} in the future, so commands that depend on a TTL fail. \
                     See `tierkv repair --reset-clock`.",
                    entry["namespace"],
                    format_age(lead_ms)
                )?;
            }
        }
        if self.nodes.len() > 1 {
            let counts =
                self.nodes.iter().map(|node| &node.statistics["tiers"]["warm_standby_namespaces"]);
            let warm_count: u64 = counts.filter_map(Value::as_u64).sum();
            writeln!(formatter, "Namespaces with a second copy of all hot rows: {warm_count}.")?;
        }
        let put_rate: f64 = self.nodes.iter().map(|node| node.rates.store_puts_per_second).sum();
        let get_rate: f64 = self.nodes.iter().map(|node| node.rates.store_gets_per_second).sum();
        write!(
            formatter,
            "{} of {} namespaces are served. Their deletes older than {} are erased.\n\
             Store requests: {put_rate:.1} PUT/s and {get_rate:.1} GET/s, about ${:.0} a month at this rate.",
            self.served_namespace_count,
            self.namespaces.len(),
            format_age(self.erasure_lag_ms + 999),
            self.monthly_request_cost_dollars,
        )
    }
}
