//! `SCAN` and `FLUSHALL`.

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

/// A scan of all keys, whose pages can go through any nodes.
pub struct ClusterScan {
    start_us: u64,
    cursor: String,
    options: String,
    listed_names: BTreeSet<String>,
}

impl ClusterScan {
    pub fn new(client: &Client) -> Self {
        Self {
            start_us: client.world.take_timestamp_us(),
            cursor: "0".into(),
            options: String::new(),
            listed_names: BTreeSet::new(),
        }
    }

    /// Appends `options`, which start with a space, to each command.
    pub fn with_options(self, options: String) -> Self {
        Self { options, ..self }
    }

    /// Reads the remaining pages. Returns `None` after an error.
    pub async fn scan_through_node(
        &mut self,
        client: &mut Client,
        process: &Process,
    ) -> Option<()> {
        while !self.read_page(client, process).await? {}
        Some(())
    }

    /// Returns whether the page was the last. A client of the direct port uses the shard port for it.
    pub async fn read_page(&mut self, client: &mut Client, process: &Process) -> Option<bool> {
        let (port, cursor) = (client.port, &self.cursor);
        client.port = if port == Port::Cluster { Port::Shard } else { port };
        let replies =
            client.send_commands(process, &[format!("SCAN {cursor}{}", self.options)]).await;
        client.port = port;
        let Some([(Reply::Array(page), _)]) = replies.as_deref() else {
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
        self.cursor.clone_from(next);
        Some(next == "0")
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

/// Scans all keys through `entry`.
pub async fn scan_cluster(client: &mut Client, entry: &Process) -> Option<()> {
    let mut scan = ClusterScan::new(client);
    scan.scan_through_node(client, entry).await?;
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
