//! Combines the nodes' replies to `TIERKV STATUS`.

use std::time::Instant;

use serde::Serialize;
use serde_json::Value;

const SECONDS_PER_MONTH: f64 = 30.0 * 24.0 * 3600.0;

// The defaults are the list prices of S3 Standard.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Prices {
    /// Price of a million PUT or LIST requests, in dollars
    #[arg(long, value_name = "DOLLARS", default_value_t = 5.0)]
    put_price: f64,
    /// Price of a million GET or HEAD requests, in dollars
    #[arg(long, value_name = "DOLLARS", default_value_t = 0.4)]
    get_price: f64,
}

pub struct NodeReply {
    /// The node's entry in the member list.
    pub member: Value,
    pub status: Result<Value, String>,
    pub time: Instant,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Rates {
    pub commands_per_second: f64,
    /// PUT and LIST, which have the same price.
    pub store_puts_per_second: f64,
    /// GET and HEAD.
    pub store_gets_per_second: f64,
    pub ram_hit_ratio: Option<f64>,
    pub ssd_hit_ratio: Option<f64>,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub node_id: String,
    pub address: String,
    pub zone: String,
    /// The member's state, or `unreachable`.
    pub state: String,
    pub error: Option<String>,
    pub is_entry_only: bool,
    pub has_abandoned_cache: bool,
    pub has_blocking_predecessor: bool,
    #[serde(flatten)]
    pub rates: Rates,
    /// The node's own statistics, or null.
    pub statistics: Value,
    #[serde(skip)]
    time: Instant,
}

#[derive(Serialize)]
pub struct Report {
    pub served_namespace_count: usize,
    /// Every namespace is served by its target, and every reachable node agrees.
    pub is_converged: bool,
    pub monthly_request_cost_dollars: f64,
    /// An upper bound on the age of the oldest delete that is not erased, in the served namespaces.
    pub erasure_lag_ms: u64,
    /// Whether a served namespace lacks a feature that `tierkv upgrade` enables.
    pub is_upgrade_pending: bool,
    pub nodes: Vec<NodeReport>,
    /// Each namespace's placement and statistics, as its owner reports them.
    pub namespaces: Vec<Value>,
}

fn list_items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

/// Returns the number at `pointer`, or the sum of the numbers in the object there.
fn read_total(statistics: &Value, pointer: &str) -> f64 {
    match statistics.pointer(pointer) {
        Some(Value::Object(counts)) => counts.values().filter_map(Value::as_f64).sum(),
        other => other.and_then(Value::as_f64).unwrap_or(0.0),
    }
}

/// Computes rates since `earlier`, which has its age in seconds, or else since the node started.
fn compute_rates(statistics: &Value, earlier: Option<(&Value, f64)>) -> Rates {
    let uptime_seconds = read_total(statistics, "/server/uptime_seconds");
    let is_same_process = |(earlier, seconds): &(&Value, f64)| {
        !earlier.is_null()
            && read_total(earlier, "/server/uptime_seconds") + seconds < uptime_seconds + 2.0
    };
    let (earlier, seconds) =
        earlier.filter(is_same_process).unwrap_or((&Value::Null, uptime_seconds.max(1.0)));
    let get_rate = |pointer| {
        (read_total(statistics, pointer) - read_total(earlier, pointer)).max(0.0) / seconds
    };
    let compute_ratio =
        |hits: f64, misses: f64| (hits + misses > 0.0).then(|| hits / (hits + misses));
    Rates {
        commands_per_second: get_rate("/server/commands_total_by_tier"),
        store_puts_per_second: get_rate("/store/puts_total") + get_rate("/store/lists_total"),
        store_gets_per_second: get_rate("/store/gets_total") + get_rate("/store/heads_total"),
        ram_hit_ratio: compute_ratio(
            get_rate("/server/commands_total_by_tier/ram"),
            get_rate("/server/commands_total_by_tier/miss"),
        ),
        ssd_hit_ratio: compute_ratio(
            get_rate("/disk_cache/hits_total") + get_rate("/disk_cache/absences_total"),
            get_rate("/disk_cache/misses_total"),
        ),
    }
}

impl NodeReport {
    fn new(reply: NodeReply, previous: Option<&Report>) -> Self {
        let get_text = |name: &str| reply.member[name].as_str().unwrap_or("").to_owned();
        let (node_id, state) = (get_text("node_id"), get_text("state"));
        let earlier =
            previous.and_then(|report| report.nodes.iter().find(|node| node.node_id == node_id));
        let earlier =
            earlier.map(|node| (&node.statistics, (reply.time - node.time).as_secs_f64()));
        let error = reply.status.as_ref().err().filter(|_| state != "stopped").cloned();
        let (address, zone) = (get_text("address"), get_text("zone"));
        let mut statistics = reply.status.unwrap_or_default();
        let has_blocking_predecessor = statistics["cluster"]["has_blocking_predecessor"] == true;
        if let Some(sections) = statistics.as_object_mut() {
            // Every node lists all nodes and namespaces, which would make the report quadratic.
            sections["cluster"] = sections["cluster"]["statistics"].take();
            sections.remove("namespaces");
        }
        let state = if error.is_some() { "unreachable".into() } else { state };
        let rates = compute_rates(&statistics, earlier);
        let has_abandoned_cache = reply.member["has_abandoned_cache"] == true;
        Self {
            node_id,
            address,
            zone,
            state,
            error,
            is_entry_only: reply.member["is_entry_only"] == true,
            has_abandoned_cache,
            has_blocking_predecessor,
            rates,
            statistics,
            time: reply.time,
        }
    }
}

/// Takes each namespace's entry from the node that serves it, or else from one that fails to.
fn merge_namespaces(seed: &Value, replies: &[NodeReply]) -> Vec<Value> {
    let mut namespaces: Vec<Value> = list_items(&seed["cluster"]["namespaces"]).cloned().collect();
    namespaces.iter_mut().for_each(|entry| entry["state"] = "unserved".into());
    let get_rank = |entry: &Value| (entry["epoch"].as_u64(), entry["state"] != "unserved");
    for status in replies.iter().filter_map(|reply| reply.status.as_ref().ok()) {
        for (merged, entry) in
            namespaces.iter_mut().zip(list_items(&status["cluster"]["namespaces"]))
        {
            if entry["state"] != "remote" && get_rank(entry) > get_rank(merged) {
                *merged = entry.clone();
                let mut owned = list_items(&status["namespaces"]);
                merged["statistics"] =
                    owned.find(|owned| owned["namespace"] == entry["namespace"]).cloned().into();
            }
        }
    }
    namespaces
}

impl Report {
    pub fn new(
        seed: &Value,
        replies: Vec<NodeReply>,
        previous: Option<&Self>,
        prices: Prices,
    ) -> Self {
        let namespaces = merge_namespaces(seed, &replies);
        let mut statuses = replies.iter().filter_map(|reply| reply.status.as_ref().ok());
        let is_converged = statuses.all(|status| status["cluster"]["is_converged"] == true)
            && namespaces.iter().all(|entry| entry["state"] == "serving");
        let nodes: Vec<_> =
            replies.into_iter().map(|reply| NodeReport::new(reply, previous)).collect();
        let compute_cost = |NodeReport { rates, .. }: &NodeReport| {
            rates.store_puts_per_second * prices.put_price
                + rates.store_gets_per_second * prices.get_price
        };
        let lags =
            namespaces.iter().filter_map(|entry| entry["statistics"]["erasure_lag_ms"].as_u64());
        Self {
            served_namespace_count: namespaces
                .iter()
                .filter(|entry| entry["epoch"].is_u64())
                .count(),
            is_converged,
            monthly_request_cost_dollars: nodes.iter().map(compute_cost).sum::<f64>()
                * SECONDS_PER_MONTH
                / 1e6,
            erasure_lag_ms: lags.max().unwrap_or(0),
            is_upgrade_pending: namespaces
                .iter()
                .any(|entry| entry["statistics"]["is_upgrade_pending"] == true),
            nodes,
            namespaces,
        }
    }

    pub fn list_reachable_addresses(&self) -> impl Iterator<Item = &str> {
        self.nodes
            .iter()
            .filter(|node| !node.statistics.is_null())
            .map(|node| node.address.as_str())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    #[test]
    fn cost_follows_the_last_interval_unless_the_node_restarted() {
        let start = Instant::now();
        let create_report = |elapsed_seconds, uptime_seconds: u64, put_count: u64, previous| {
            let status = json!({
                "cluster": {"statistics": {}},
                "server": {"uptime_seconds": uptime_seconds},
                "store": {"puts_total": put_count, "gets_total": put_count * 5},
            });
            let time = start + Duration::from_secs(elapsed_seconds);
            let reply = NodeReply { member: json!({"node_id": "a"}), status: Ok(status), time };
            Report::new(
                &Value::Null,
                vec![reply],
                previous,
                Prices { put_price: 5.0, get_price: 0.4 },
            )
        };
        // One PUT and five GETs a second cost 2.592 million times $7 per million.
        let first = create_report(0, 100, 100, None);
        let second = create_report(10, 110, 200, Some(&first));
        let restarted = create_report(20, 5, 10, Some(&second));
        let costs =
            [&first, &second, &restarted].map(|report| report.monthly_request_cost_dollars.round());
        assert_eq!(costs, [18.0, 181.0, 36.0]);
    }
}
