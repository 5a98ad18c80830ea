//! Detecting that a source's keys are no longer all on the nodes that a migration reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use redis::{ConnectionLike, InfoDict};
use tierkv_format::ledger::MIRROR_IDS;

use super::server::Server;
use crate::Connection;

/// What one source node reports.
struct NodeView {
    /// Changes at a restart.
    run_id: Option<String>,
    /// Changes whenever the node can have lost writes: at a restart or a promotion.
    mirror_id: u64,
    /// The slot ranges by node ID. It is empty outside a cluster.
    slot_ranges: BTreeMap<String, String>,
    /// The addresses of the cluster's primaries that have no slot and have not failed.
    empty_primaries: Vec<String>,
    /// Outside a cluster, the promotion of a replica shows only as its absence here.
    replicas: BTreeSet<String>,
}

fn compute_mirror_id(history: [Option<String>; 2], database: i64) -> u64 {
    let [run_id, former_replication_id] = history.map(Option::unwrap_or_default);
    let digest = blake3::hash(format!("{run_id} {former_replication_id} {database}").as_bytes());
    let number = u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes"));
    (number % MIRROR_IDS.end).max(MIRROR_IDS.start)
}

impl NodeView {
    fn fetch(connection: &mut Connection) -> Result<Self> {
        let info: InfoDict = redis::cmd("INFO").query(connection)?;
        ensure!(
            info.get::<String>("role").is_none_or(|role| role == "master"),
            "it is a replica, which can lack acknowledged writes; pass the primary as --from"
        );
        let history = ["run_id", "master_replid2"].map(|name| info.get::<String>(name));
        let mut view = Self {
            run_id: info.get("run_id"),
            mirror_id: compute_mirror_id(history, connection.get_db()),
            slot_ranges: BTreeMap::new(),
            empty_primaries: Vec::new(),
            replicas: BTreeSet::new(),
        };
        if info.get("cluster_enabled") == Some(1) {
            let nodes: String = redis::cmd("CLUSTER").arg("NODES").query(connection)?;
            nodes.lines().try_for_each(|line| view.add_cluster_node(line))?;
        } else {
            let lines = (0..).map_while(|index| info.get::<String>(&format!("slave{index}")));
            // A line starts with `ip=HOST,port=PORT`.
            view.replicas
                .extend(lines.map(|line| Vec::from_iter(line.split(',').take(2)).join(",")));
            // A client that only downloads an RDB file has no port.
            view.replicas.retain(|replica| !replica.ends_with("port=0"));
        }
        Ok(view)
    }

    fn add_cluster_node(&mut self, line: &str) -> Result<()> {
        let words = Vec::from_iter(line.split_whitespace());
        let ([id, address, flags, ..], ranges) =
            words.split_first_chunk::<8>().context("the reply to CLUSTER NODES is malformed")?;
        ensure!(
            !ranges.iter().any(|range| range.starts_with('[')),
            "it is moving a slot; finish the resharding first"
        );
        if !ranges.is_empty() {
            self.slot_ranges.insert(id.to_string(), ranges.join(" "));
        } else if *flags == "master" {
            self.empty_primaries.extend(address.split('@').next().map(str::to_owned));
        }
        Ok(())
    }
}

/// The view of each source node at the start, with every replica that it has had since.
pub struct Topology(BTreeMap<String, Mutex<NodeView>>);

impl Topology {
    pub fn fetch(source: &Server<'_>) -> Result<Self> {
        let fetch_view = |node: &str| {
            (source.connect(node).and_then(|mut connection| NodeView::fetch(&mut connection)))
                .with_context(|| format!("node {node}"))
        };
        let (mut views, mut empty_primaries) = (BTreeMap::new(), BTreeSet::new());
        for node in source.list_nodes() {
            let view = fetch_view(node)?;
            empty_primaries.extend(view.empty_primaries.clone());
            views.insert(node.to_owned(), view.into());
        }
        // Only the importing node itself reports that it imports a slot.
        empty_primaries.iter().try_for_each(|node| fetch_view(node).map(drop))?;
        ensure!(source.rediscover()?.has_owners_of(source), "it has moved a slot or failed over");
        Ok(Self(views))
    }

    /// Returns the ID of the history that `node` had at the start.
    pub fn get_mirror_id(&self, node: &str) -> u64 {
        self.0[node].lock().expect("no thread panics").mirror_id
    }

    /// Fails if `node`, to which `connection` leads, may have lost keys or passed them to another node.
    pub fn check_node(&self, node: &str, connection: &mut Connection) -> Result<()> {
        let current = NodeView::fetch(connection)?;
        let mut known = self.0[node].lock().expect("no thread panics");
        ensure!(
            current.run_id == known.run_id,
            "it has restarted, or its address leads to another server"
        );
        ensure!(
            current.slot_ranges == known.slot_ranges,
            "the source has moved a slot or failed over"
        );
        let lost_replicas = Vec::from_iter(known.replicas.difference(&current.replicas));
        ensure!(
            lost_replicas.is_empty(),
            "it has lost the replicas {lost_replicas:?}, as in a failover; check that --from is still the primary"
        );
        known.replicas = current.replicas;
        Ok(())
    }

    pub fn check_all_nodes(&self, source: &Server<'_>) -> Result<()> {
        self.0.keys().try_for_each(|node| {
            self.check_node(node, &mut source.connect(node)?)
                .with_context(|| format!("source node {node}"))
        })
    }
}
