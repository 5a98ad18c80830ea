//! What follows from the members: the target of each namespace, and this node's neighbors.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::assignment::PlacementNodes;
use crate::hash::NodeKey;
use crate::membership::Member;

/// Everything that follows from the members.
pub(crate) struct Layout {
    pub nodes: PlacementNodes,
    /// For each namespace, an index into the join order. Empty if no node is eligible.
    pub targets: Vec<usize>,
    /// The witnesses that this node's namespaces should have.
    pub witnesses: Vec<Arc<Member>>,
    /// The nodes that this node witnesses, in the order of their keys.
    pub monitored: Vec<NodeKey>,
    pub live_count: usize,
    pub creation_time: Instant,
    /// The time for which further changes are collected. It is zero unless several nodes have just joined.
    pub join_delay: Duration,
}

impl Layout {
    pub fn new() -> Self {
        Self {
            nodes: PlacementNodes::new(&[], false),
            targets: Vec::new(),
            witnesses: Vec::new(),
            monitored: Vec::new(),
            live_count: 0,
            creation_time: Instant::now(),
            join_delay: Duration::ZERO,
        }
    }

    pub fn get_target(&self, namespace: NamespaceId) -> Option<NodeKey> {
        Some(self.nodes.get_keys()[*self.targets.get(usize::from(namespace))?])
    }

    /// Returns, in order, the namespaces that the node `key` receives if their target fails.
    pub fn list_standby_namespaces(&self, key: NodeKey) -> Vec<NamespaceId> {
        let node = self.nodes.get_keys().iter().position(|other| *other == key);
        let indexes = node.map(|node| self.nodes.list_standby_namespaces(&self.targets, node));
        let mut namespaces =
            Vec::from_iter(indexes.into_iter().flatten().map(|index| index as NamespaceId));
        namespaces.sort_unstable();
        namespaces
    }

    pub fn is_neighbor(&self, key: NodeKey) -> bool {
        self.monitored.contains(&key) || self.witnesses.iter().any(|witness| witness.key == key)
    }
}
