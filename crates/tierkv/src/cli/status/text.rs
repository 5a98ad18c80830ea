//! The readable form of a status report.

use std::collections::BTreeMap;
use std::fmt;

use serde_json::Value;

use super::format::{
    format_age, format_latency, format_ratio, format_size, format_table, format_value,
};
use super::notes::list_notes;
use super::report::{NodeReport, Report};

/// In a larger cluster, only this many of the namespaces that need attention are listed.
const MAX_LISTED_NAMESPACE_COUNT: usize = 24;

fn format_node(node: &NodeReport) -> [String; 15] {
    let NodeReport { statistics, rates, .. } = node;
    let read_ratios = &statistics["tiers"]["recent_read_ratio_by_tier"];
    [
        node.node_id.clone(),
        node.address.clone(),
        if node.zone.is_empty() { "-".into() } else { node.zone.clone() },
        format_value(&statistics["version"]),
        node.state.clone(),
        format_value(&statistics["cluster"]["owned_namespaces"]),
        format!("{:.0}", rates.commands_per_second),
        format_latency(&statistics["recent"]["read_p99_seconds"]),
        format_size(&statistics["engine"]["queue_bytes"]),
        format_size(&statistics["process"]["resident_memory_bytes"]),
        format_size(&statistics["disk_cache"]["used_bytes"]),
        format_ratio(&statistics["tiers"]["hot_set_ratio"], 0),
        format_ratio(&read_ratios["ram"], 1),
        format_ratio(&read_ratios["ssd"], 1),
        format_ratio(&read_ratios["store"], 3),
    ]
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

/// Counts the namespaces whose replica can answer reads, and the others by their reason.
fn describe_protection(namespaces: &[Value]) -> String {
    let (mut protected_count, mut counts_by_reason) = (0, BTreeMap::<_, usize>::new());
    let mut counts_by_zone_reason = BTreeMap::<_, usize>::new();
    for entry in namespaces.iter().filter(|entry| entry["state"] == "serving") {
        match entry.get("unprotected_reason").map(Value::as_str) {
            Some(None) => {
                protected_count += 1;
                if let Some(reason) = entry["zone_unprotected_reason"].as_str() {
                    *counts_by_zone_reason.entry(reason).or_default() += 1;
                }
            }
            reason => {
                *counts_by_reason
                    .entry(reason.flatten().unwrap_or("the owner runs 0.2.0"))
                    .or_default() += 1
            }
        }
    }
    let exceptions =
        counts_by_reason.iter().map(|(reason, count)| format!(" Not {count}: {reason}."));
    let zone_exceptions = (counts_by_zone_reason.iter())
        .map(|(reason, count)| format!(" Without the owner's whole zone, not {count}: {reason}."));
    format!(
        "Namespaces whose reads continue without their owner: {protected_count}.{}",
        String::from_iter(exceptions.chain(zone_exceptions))
    )
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = [
            "NODE",
            "ADDRESS",
            "ZONE",
            "VERSION",
            "STATE",
            "OWNS",
            "COMMANDS/S",
            "READ P99",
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
            writeln!(
                formatter,
                "{}\n",
                format_table(header, listed.take(MAX_LISTED_NAMESPACE_COUNT).map(format_namespace))
            )?;
        }
        for note in list_notes(self) {
            writeln!(formatter, "{}", note.replace(char::is_control, " "))?;
        }
        if self.nodes.len() > 1 {
            let counts =
                self.nodes.iter().map(|node| &node.statistics["tiers"]["warm_standby_namespaces"]);
            let warm_count: u64 = counts.filter_map(Value::as_u64).sum();
            writeln!(formatter, "Namespaces with a second copy of all hot rows: {warm_count}.")?;
            writeln!(formatter, "{}", describe_protection(&self.namespaces))?;
        }
        let put_rate: f64 = self.nodes.iter().map(|node| node.rates.store_puts_per_second).sum();
        let get_rate: f64 = self.nodes.iter().map(|node| node.rates.store_gets_per_second).sum();
        write!(
            formatter,
            "{} of {} namespaces are served. Their deletes older than {} are erased. {}\n\
             Store requests: {put_rate:.1} PUT/s and {get_rate:.1} GET/s, about ${:.0} a month at this rate.",
            self.served_namespace_count,
            self.namespaces.len(),
            format_age(self.erasure_lag_ms + 999),
            match self.is_converged {
                true if self.nodes.iter().any(|node| node.state != "active") =>
                    "The cluster has converged, but not every node is active.",
                true => "The cluster has converged.",
                false => "The cluster has not converged, so restart no further node.",
            },
            self.monthly_request_cost_dollars,
        )
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn unprotected_namespaces_are_counted_by_reason() {
        let protected = json!({"state": "serving", "unprotected_reason": null});
        let unprotected =
            json!({"state": "serving", "unprotected_reason": "no standby has a replica"});
        let ownerless = json!({"state": "blocked", "unprotected_reason": null});
        assert_eq!(
            describe_protection(&[protected, unprotected.clone(), unprotected, ownerless]),
            "Namespaces whose reads continue without their owner: 1. Not 2: no standby has a replica."
        );
        let zonal = json!({"state": "serving", "unprotected_reason": null, "zone_unprotected_reason": "why"});
        assert!(
            describe_protection(&[zonal])
                .ends_with(": 1. Without the owner's whole zone, not 1: why.")
        );
    }
}
