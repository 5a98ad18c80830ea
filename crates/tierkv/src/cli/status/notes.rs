//! The sentences of a status report that name a problem, and its node, slot or namespace.

use serde_json::Value;

use super::format::{format_age, format_latency, format_rate, format_ratio};
use super::report::{NodeReport, Report};

/// Above this share of the SSD, writes soon displace hot rows.
const MAX_HOT_SET_RATIO: f64 = 0.8;
/// Above this share, reads from the store set the p99 of a fetch of 40 rows.
const MAX_STORE_READ_RATIO: f64 = 0.00025;
/// These three equal the thresholds of the alert `TierkvNodeDegraded`.
const MAX_STALL_RATIO: f64 = 0.1;
const MAX_PACKET_LOSS_RATIO: f64 = 0.01;
const MAX_ROUND_TRIP_SECONDS: f64 = 0.01;
const MAX_COMPACTION_DEBT: f64 = 0.5;
const MAX_CONNECTION_RATIO: f64 = 0.9;
/// The namespaces of the busiest node over the mean.
const MAX_LOAD_RATIO: f64 = 1.25;
/// The threshold of the alert `TierkvBackupLate`.
const MAX_BACKUP_LAG_MS: u64 = 120_000;
const MAX_NAMESPACE_NOTE_COUNT: usize = 24;

fn exceeds_limit(value: &Value, limit: f64) -> bool {
    value.as_f64().is_some_and(|value| value > limit)
}

fn list_entries(value: &Value) -> impl Iterator<Item = (&String, &Value)> {
    value.as_object().into_iter().flatten()
}

fn add_machine_notes(statistics: &Value, notes: &mut Vec<String>) {
    let cluster = &statistics["cluster"];
    for (peer, _) in list_entries(&statistics["server"]["unreachable_peers"]) {
        notes.push(format!("it cannot forward to node {peer}; check TCP to that node's peer port"));
    }
    if cluster["is_unreachable_for_peers"] == true {
        notes.push("other nodes cannot forward to it; check TCP to its peer port".into());
    } else if cluster["is_slow"] == true {
        notes.push("it is much slower than its neighbors, and hands over its namespaces".into());
    }
    if cluster["is_isolated"] == true {
        notes.push("no other node answers it; check them, and UDP between the nodes".into());
    }
    let [stall, loss, round_trip] =
        ["stall_ratio", "packet_loss_ratio", "round_trip_seconds"].map(|name| &cluster[name]);
    if exceeds_limit(stall, MAX_STALL_RATIO) {
        let share = format_ratio(stall, 0);
        notes.push(format!("its process is stalled {share} of the time; check CPU quota and swap"));
    }
    if exceeds_limit(loss, MAX_PACKET_LOSS_RATIO) {
        notes.push(format!("{} of its pings to other nodes are lost", format_ratio(loss, 0)));
    }
    if exceeds_limit(round_trip, MAX_ROUND_TRIP_SECONDS) {
        notes.push(format!("its round trip to other nodes takes {}", format_latency(round_trip)));
    }
    if statistics["disk_cache"]["is_slow"] == 1 {
        let latency = format_latency(&statistics["disk_cache"]["read_latency_seconds"]);
        notes.push(format!("its cache disk is slow; reads take {latency}"));
    }
    if let Some(dispute_ms @ 1..) = statistics["engine"]["clock_dispute_ms"].as_u64() {
        notes.push(format!(
            "the clocks disagree by {}, so commands that depend on that interval fail. Check the \
             clocks of the nodes and of the store",
            format_age(dispute_ms + 999)
        ));
    }
    if statistics["reload"]["has_failed"] == true {
        notes.push("the latest SIGHUP changed nothing; its log names the invalid file".into());
    }
    if statistics["reload"]["needs_restart"] == true {
        notes.push("its configuration file has changes that need a restart".into());
    }
}

fn add_store_notes(statistics: &Value, notes: &mut Vec<String>) {
    let throttled_rate = &statistics["recent"]["throttled_store_requests_per_second"];
    if exceeds_limit(throttled_rate, 1.0) || statistics["engine"]["is_commit_throttled"] == true {
        notes.push(format!(
            "the object store throttles it: {} requests/s get SlowDown, and it commits every {} ms",
            format_rate(throttled_rate),
            statistics["engine"]["commit_interval_ms"]
        ));
    }
    let failed_rate = &statistics["recent"]["failed_store_requests_per_second"];
    if statistics["store"]["is_breaker_open"] == true {
        notes
            .push("the object store is unavailable; a restart would lose its queued writes".into());
    } else if exceeds_limit(failed_rate, 1.0) {
        notes.push(format!("{} requests/s to the object store fail", format_rate(failed_rate)));
    }
}

fn add_cache_notes(tiers: &Value, notes: &mut Vec<String>) {
    if exceeds_limit(&tiers["hot_set_ratio"], MAX_HOT_SET_RATIO) {
        let share = format_ratio(&tiers["hot_set_ratio"], 0);
        notes
            .push(format!("hot rows take {share} of the SSD cache; raise disk_cache or add nodes"));
    }
    let store_ratio = &tiers["recent_read_ratio_by_tier"]["store"];
    if exceeds_limit(store_ratio, MAX_STORE_READ_RATIO) {
        let share = format_ratio(store_ratio, 2);
        notes
            .push(format!("{share} of reads wait for the object store, and delay their pipelines"));
    }
    if let Some(count @ 1..) = tiers["warming_namespaces"].as_u64() {
        notes.push(format!("namespaces whose hot rows are still loading: {count}"));
    }
}

fn add_client_notes(statistics: &Value, notes: &mut Vec<String>) {
    let (recent, server) = (&statistics["recent"], &statistics["server"]);
    if let Some(limit) = server["connection_limit"].as_f64()
        && exceeds_limit(&server["connections"], limit * MAX_CONNECTION_RATIO)
    {
        notes.push(format!("{} of {limit} connections are open", server["connections"]));
    }
    for (code, rate) in list_entries(&recent["errors_per_second_by_code"]) {
        notes.push(format!("{} commands/s fail with {code}", format_rate(rate)));
    }
    for (slot, ratio) in list_entries(&recent["hot_slot_ratios"]) {
        notes.push(format!("slot {slot} is hot, with {} of its commands", format_ratio(ratio, 0)));
    }
    if exceeds_limit(&recent["reads_behind_commits_per_second"], 0.0) {
        notes.push(format!(
            "{} reads/s wait {} on average for a write on the same connection; use a second \
             client for writes",
            format_rate(&recent["reads_behind_commits_per_second"]),
            format_latency(&recent["reads_behind_commits_mean_seconds"])
        ));
    }
    if let Some(count @ 1..) = statistics["server"]["abandoned_write_connections_total"].as_u64() {
        notes.push(format!(
            "connections that clients closed with an unanswered write, since its start: {count}. \
             A retry can apply twice; use client timeouts of 5 s or more, or ONCE"
        ));
    }
}

fn list_node_notes(node: &NodeReport) -> impl Iterator<Item = String> {
    let NodeReport { node_id, statistics, .. } = node;
    let mut notes = Vec::from_iter(node.error.clone());
    add_machine_notes(statistics, &mut notes);
    add_store_notes(statistics, &mut notes);
    add_cache_notes(&statistics["tiers"], &mut notes);
    add_client_notes(statistics, &mut notes);
    if node.has_abandoned_cache {
        notes.push(format!(
            "erasure waits for a cache directory that it used before, or for any whose registration a \
             restore has lost; once those are destroyed, run `tierkv node forget {node_id} --former-caches`"
        ));
    }
    notes.into_iter().map(move |note| format!("Node {node_id}: {note}."))
}

fn list_namespace_notes(entry: &Value) -> impl Iterator<Item = String> {
    let (namespace, statistics) = (&entry["namespace"], &entry["statistics"]);
    let mut notes = Vec::from_iter(entry["error"].as_str().map(String::from));
    if let Some(lead_ms @ 1..) = statistics["clock_lead_ms"].as_u64() {
        notes.push(format!(
            "its clock is {} in the future, so commands that depend on a TTL fail. See \
             `tierkv repair --reset-clock`",
            format_age(lead_ms)
        ));
    }
    if let Some(count @ 1..) = statistics["suspected_object_count"].as_u64() {
        notes.push(format!("table objects that are missing or corrupt: {count}"));
    }
    if exceeds_limit(&statistics["compaction_debt"], MAX_COMPACTION_DEBT) {
        notes.push("compaction is behind, and delays its writes".into());
    }
    notes.into_iter().map(move |note| format!("Namespace {namespace}: {note}."))
}

fn find_lifecycle_note(report: &Report) -> Option<&'static str> {
    let is_reported = |name| report.nodes.iter().any(|node| node.statistics["store"][name] == true);
    if is_reported("has_harmful_lifecycle_rule") {
        return Some(
            "A lifecycle rule of the bucket expires or archives the cluster's objects, which loses data. \
             Remove it now; the nodes' logs name it.",
        );
    }
    is_reported("is_lifecycle_unknown").then_some(
        "The bucket's lifecycle rules are unknown; the nodes' logs have the cause. They need \
         s3:GetLifecycleConfiguration.",
    )
}

fn list_backup_notes(report: &Report) -> impl Iterator<Item = String> {
    let list_values = |name| report.nodes.iter().map(move |node| &node.statistics["engine"][name]);
    let is_reported = |name| list_values(name).any(|value| *value == true);
    let lag_ms = list_values("backup_lag_ms").filter_map(Value::as_u64).filter(|ms| *ms > 0).min();
    let lag_note = lag_ms.map(|lag_ms| {
        let remedy = match is_reported("is_backup_continuous") {
            true if lag_ms <= MAX_BACKUP_LAG_MS => "",
            true => " Check `tierkv backup --follow`.",
            false => " Erasure waits until `tierkv backup` runs again.",
        };
        format!("The backup lags by {}.{remedy}", format_age(lag_ms + 999))
    });
    let (lag_note, failure_note) = match is_reported("is_backup_foreign") {
        true => (
            None,
            Some(
                "The backup belongs to the bucket from which this one was copied, so deletes get INDETERMINATE. \
                 Run `tierkv backup --forget` on this bucket. If the cluster has moved, then start a new backup.",
            ),
        ),
        false => (
            lag_note,
            is_reported("is_backup_failing").then_some(
                "The backup takes no deletes, so they get INDETERMINATE; the nodes' logs have the cause.",
            ),
        ),
    };
    let former_note = list_values("former_store_count").any(|count| exceeds_limit(count, 0.0)).then_some(
        "Erasure waits for a former backup, or the bucket from before a promotion. Destroy it, and run `tierkv backup --forget`.",
    );
    lag_note.into_iter().chain(failure_note.into_iter().chain(former_note).map(String::from))
}

fn find_balance_note(namespace_count: usize, node_count: usize) -> Option<String> {
    let max_count = namespace_count.div_ceil(node_count.max(1));
    let load_ratio = (max_count * node_count) as f64 / namespace_count as f64;
    (load_ratio > MAX_LOAD_RATIO).then(|| {
        format!(
            "{namespace_count} namespaces cannot be balanced over {node_count} nodes: the busiest owns \
             {load_ratio:.1} times the mean. Use fewer, larger nodes, or a cluster with more namespaces."
        )
    })
}

pub fn list_notes(report: &Report) -> Vec<String> {
    let mut notes: Vec<_> = report.nodes.iter().flat_map(list_node_notes).collect();
    let mut namespace_notes = report.namespaces.iter().flat_map(list_namespace_notes);
    notes.extend(namespace_notes.by_ref().take(MAX_NAMESPACE_NOTE_COUNT));
    if let count @ 1.. = namespace_notes.count() {
        notes.push(format!("Further notes on namespaces: {count}. See --json."));
    }
    let owners = report.nodes.iter().filter(|node| node.state == "active" && !node.is_entry_only);
    notes.extend(find_balance_note(report.namespaces.len(), owners.count()));
    notes.extend(find_lifecycle_note(report).map(String::from));
    notes.extend(list_backup_notes(report));
    if report.is_upgrade_pending {
        notes.push(
            "The cluster has an earlier format. Run `tierkv upgrade` once every node runs this \
             release."
                .into(),
        );
    }
    notes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balance_note_needs_a_node_far_above_the_mean() {
        for (namespace_count, node_count) in
            [(0, 0), (480, 0), (1, 1), (16, 3), (480, 119), (480, 240)]
        {
            assert_eq!(find_balance_note(namespace_count, node_count), None);
        }
        assert!(find_balance_note(480, 400).unwrap().contains("1.7 times"));
        assert!(find_balance_note(1, 3).unwrap().contains("3.0 times"));
    }
}
