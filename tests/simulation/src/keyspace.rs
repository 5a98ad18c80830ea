//! `SCAN` and `FLUSHALL` as a cluster client sends them.

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_history::{Event, Operation, Outcome, Response};
use tierkv_runtime::instrument::record_probe;
use tierkv_server::Port;

use crate::client::Client;
use crate::failure::Check;
use crate::parameters::parse_node_index;
use crate::process::Process;
use crate::request::get_key_name;
use crate::resp::Reply;

/// Returns the processes of the nodes that have slots according to `seed`, unless one is down.
pub async fn load_slot_map(client: &mut Client, seed: &Process) -> Option<Vec<Arc<Process>>> {
    let (reply, _) = client.send_commands(seed, &["CLUSTER NODES".into()]).await?.pop()?;
    let Reply::Text(text) = reply else { return None };
    let find_process = |line: &str| {
        let address = line.split([' ', '@']).nth(1).expect("a line has an address");
        client.world.find_process(parse_node_index(address).expect("the address names a node"))
    };
    text.lines().filter(|line| !line.ends_with("connected")).map(find_process).collect()
}

/// A scan of all nodes of a slot map.
pub struct ClusterScan {
    start_us: u64,
    listed_names: BTreeSet<String>,
}

impl ClusterScan {
    pub fn new(client: &Client) -> Self {
        Self { start_us: client.world.take_timestamp_us(), listed_names: BTreeSet::new() }
    }

    /// Returns `None` after an error.
    pub async fn scan_node(&mut self, client: &mut Client, process: &Process) -> Option<()> {
        let mut cursor = String::from("0");
        loop {
            let replies = client.send_commands(process, &[format!("SCAN {cursor}")]).await?;
            let [(Reply::Array(page), _)] = &replies[..] else {
                tracing::info!(process = process.id, cursor, ?replies, "SCAN failed");
                return None;
            };
            tracing::info!(process = process.id, cursor, ?page, "SCAN");
            let [Reply::Text(next), Reply::Array(names)] = &page[..] else {
                client.world.failures.report(Check::Reply, format!("SCAN returned {page:?}"));
                return None;
            };
            self.listed_names.extend(names.iter().filter_map(|name| match name {
                Reply::Text(name) => Some(name.clone()),
                _ => None,
            }));
            cursor.clone_from(next);
            if cursor == "0" {
                return Some(());
            }
        }
    }

    pub fn is_listed(&self, name: &str) -> bool {
        self.listed_names.contains(name)
    }

    /// Records that each unlisted key was absent at some time during the scan.
    pub fn record_absent_keys(self, client: &Client) {
        record_probe("simulation.cluster_scan_finished");
        let (world, absent) = (&client.world, Outcome::Completed(Response::Value(None)));
        let end_us = world.take_timestamp_us();
        let keys = (0..world.parameters.key_count)
            .filter(|key| !self.is_listed(&get_key_name(&world.parameters, *key)));
        world.history.lock().extend(keys.map(|key| Event {
            note: "SCAN".into(),
            ..Event::new(key, self.start_us, end_us, Operation::Read, absent)
        }));
    }
}

/// Loads the slot map from `seed`, and scans its nodes with pauses in which namespaces can move.
pub async fn scan_cluster(client: &mut Client, seed: &Process) -> Option<()> {
    if client.port == Port::Proxy {
        let mut scan = ClusterScan::new(client);
        scan.scan_node(client, seed).await?;
        scan.record_absent_keys(client);
        return Some(());
    }
    let processes = load_slot_map(client, seed).await?;
    let mut scan = ClusterScan::new(client);
    for process in processes {
        tokio::time::sleep(client.random.draw_duration(1, 500)).await;
        scan.scan_node(client, &process).await?;
    }
    scan.record_absent_keys(client);
    Some(())
}

/// Sends `FLUSHALL` to `process`, and records it as a delete of every key.
pub async fn flush_keys(client: &mut Client, process: &Process) -> Outcome {
    let world = client.world.clone();
    let start_us = world.take_timestamp_us();
    let Some(replies) = client.send_commands(process, &["FLUSHALL".into()]).await else {
        return Outcome::Refused;
    };
    let outcome = match &replies[..] {
        [(Reply::Text(_), _)] => Outcome::Completed(Response::Done),
        [(Reply::Error(error), _)] if error.starts_with("INDETERMINATE") => Outcome::Indeterminate,
        [_] => Outcome::Refused,
        _ => Outcome::Unanswered,
    };
    tracing::info!(process = process.id, ?replies, "FLUSHALL");
    let end_us = world.take_timestamp_us();
    world.history.lock().extend((0..world.parameters.key_count).map(|key| Event {
        note: "FLUSHALL".into(),
        ..Event::new(key, start_us, end_us, Operation::Delete, outcome)
    }));
    outcome
}
