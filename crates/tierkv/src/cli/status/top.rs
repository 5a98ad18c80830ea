//! The tables of `tierkv top`, each with its busiest rows first.

use std::collections::BTreeMap;

use anyhow::Result;
use serde_json::Value;

use super::format::{format_latency, format_rate, format_ratio, format_table, format_value};
use super::report::{NodeReport, Report};

const LISTED_ROW_COUNT: usize = 10;

fn read_number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(0.0)
}

fn sort_by_rate<T>(rows: impl IntoIterator<Item = (f64, T)>) -> impl Iterator<Item = T> {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by(|left, right| right.0.total_cmp(&left.0));
    rows.into_iter().map(|(_, row)| row)
}

fn format_nodes(report: &Report) -> String {
    let rows = report.nodes.iter().map(|node| {
        let recent = &node.statistics["recent"];
        let (reads, writes) = (&recent["reads_per_second"], &recent["writes_per_second"]);
        let errors = recent["errors_per_second_by_code"].as_object();
        let error_rate =
            errors.map(|rates| rates.values().fold(0.0, |sum, rate| sum + read_number(rate)));
        let row = [
            node.node_id.clone(),
            node.state.clone(),
            format_rate(reads),
            format_latency(&recent["read_p50_seconds"]),
            format_latency(&recent["read_p99_seconds"]),
            format_ratio(&node.statistics["tiers"]["recent_read_ratio_by_tier"]["store"], 3),
            format_rate(writes),
            format_latency(&recent["write_p99_seconds"]),
            format_rate(&error_rate.into()),
        ];
        (read_number(reads) + read_number(writes), row)
    });
    let header = [
        "NODE",
        "STATE",
        "READS/S",
        "READ P50",
        "READ P99",
        "FROM STORE",
        "WRITES/S",
        "WRITE P99",
        "ERRORS/S",
    ];
    format_table(header, sort_by_rate(rows))
}

/// The load of one slot, namespace or user on all nodes.
#[derive(Default)]
struct TotalLoad<'a> {
    node_ids: Vec<&'a str>,
    commands_per_second: f64,
    /// The sum of the latencies of one second's commands.
    latency_sum_seconds: f64,
}

/// `field` names a list in the section `recent`.
fn format_busiest(report: &Report, title: &str, field: &str) -> String {
    let mut totals = BTreeMap::<_, TotalLoad<'_>>::new();
    for node in &report.nodes {
        for load in node.statistics["recent"][field].as_array().into_iter().flatten() {
            let total = totals.entry(format_value(&load["id"])).or_default();
            let rate = read_number(&load["commands_per_second"]);
            total.node_ids.push(&node.node_id);
            total.commands_per_second += rate;
            total.latency_sum_seconds += rate * read_number(&load["mean_latency_seconds"]);
        }
    }
    let rows = totals.into_iter().map(|(id, total)| {
        let nodes = match total.node_ids[..] {
            [node_id] => node_id.into(),
            _ => format!("{} nodes", total.node_ids.len()),
        };
        let rate = total.commands_per_second;
        let latency = format_latency(&(total.latency_sum_seconds / rate).into());
        (rate, [id, nodes, format_rate(&rate.into()), latency])
    });
    format_table(
        [title, "NODE", "COMMANDS/S", "MEAN LATENCY"],
        sort_by_rate(rows).take(LISTED_ROW_COUNT),
    )
}

pub fn format_loads(report: &Report) -> String {
    let tables = [
        format_nodes(report),
        format_busiest(report, "NAMESPACE", "busiest_namespaces"),
        format_busiest(report, "SLOT", "busiest_slots"),
        format_busiest(report, "USER", "busiest_users"),
    ];
    tables.join("\n\n")
}

pub fn format_hot_keys<'a>(
    replies: impl Iterator<Item = (&'a NodeReport, Result<Vec<(Vec<u8>, f64)>>)>,
) -> String {
    let (mut rows, mut errors) = (Vec::new(), String::new());
    for (NodeReport { node_id, statistics, .. }, reply) in replies {
        let recent = &statistics["recent"];
        let node_rate =
            read_number(&recent["reads_per_second"]) + read_number(&recent["writes_per_second"]);
        match reply {
            Ok(keys) => rows.extend(keys.into_iter().map(|(key, share)| {
                let row = [
                    key.escape_ascii().to_string(),
                    node_id.clone(),
                    format_ratio(&share.into(), 1),
                ];
                (share * node_rate, row)
            })),
            Err(error) => {
                errors +=
                    &format!("\nNode {node_id}: {}", format_value(&format!("{error:#}").into()))
            }
        }
    }
    format_table(["KEY", "NODE", "SHARE OF NODE"], sort_by_rate(rows).take(LISTED_ROW_COUNT))
        + &errors
}
