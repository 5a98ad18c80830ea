//! Which node should own each namespace: a pure function of the members, and only a hint.
//!
//! Each namespace has a *primary*, which depends on the order of joins alone. It is the target while it
//! is eligible. Other namespaces go to their *standby*, or else to the eligible node with the highest
//! rendezvous score that has capacity, preferably outside the primary's zone.
//! A standby is none of its owner's witnesses, if the cluster is large enough.
//! Loads differ by at most one, except that a standby may exceed its share a little. See `journal/placement.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use super::witness_selection::choose_witnesses;
use crate::config::MAX_WITNESS_COUNT;
use crate::hash::{NodeKey, mix_hashes};
use crate::membership::{Member, NodeState};

/// A standby may exceed its even share by this fraction. Without that, each failure would change the
/// successors of many other nodes, which would replace their warm copies.
const STANDBY_EXCESS_DIVISOR: usize = 8;
/// With fewer nodes outside an owner's zone, those that are not its witnesses cannot take its namespaces.
const MIN_NODE_COUNT_TO_AVOID_WITNESSES: usize = 6;

fn compute_score(node: NodeKey, namespace: usize) -> u64 {
    mix_hashes(node, namespace as u64)
}

/// The loads of an even division: each node gets `base_load`, and `spare_count` nodes one more.
struct Loads {
    by_node: Vec<usize>,
    base_load: usize,
    spare_count: usize,
}

impl Loads {
    fn new(namespace_count: usize, eligible_count: usize, node_count: usize) -> Self {
        Self {
            by_node: vec![0; node_count],
            base_load: namespace_count / eligible_count,
            spare_count: namespace_count % eligible_count,
        }
    }

    fn has_capacity(&self, node: usize) -> bool {
        self.by_node[node] < self.base_load + usize::from(self.spare_count > 0)
    }

    fn try_add_to_standby(&mut self, node: usize) -> bool {
        let excess = self.base_load / STANDBY_EXCESS_DIVISOR;
        self.try_add(node) || {
            let has_capacity = excess > 0 && self.by_node[node] <= self.base_load + excess;
            self.by_node[node] += usize::from(has_capacity);
            has_capacity
        }
    }

    fn try_add(&mut self, node: usize) -> bool {
        let has_capacity = self.has_capacity(node);
        if has_capacity {
            self.spare_count -= usize::from(self.by_node[node] == self.base_load);
            self.by_node[node] += 1;
        }
        has_capacity
    }
}

/// Each namespace's primary. Each join takes its share from the most loaded nodes, by rendezvous score,
/// and moves nothing else.
pub(crate) struct PrimaryAssignment {
    /// For each namespace, an index into the join order.
    nodes: Vec<usize>,
    /// For each node in the join order: its key, and the (namespace, former primary) pairs that it took.
    joins: Vec<(NodeKey, Vec<(usize, usize)>)>,
}

impl PrimaryAssignment {
    pub fn new(namespace_count: usize) -> Self {
        Self { nodes: vec![0; namespace_count], joins: Vec::new() }
    }

    /// Returns the primaries for `join_order`: all nodes, in the order of their joins. It repeats only the
    /// joins from the first one that differs from the previous call's.
    pub fn apply_join_order(&mut self, join_order: &[NodeKey]) -> &[usize] {
        let common_count =
            self.joins.iter().zip(join_order).take_while(|(join, key)| join.0 == **key).count();
        for (namespace, former_primary) in
            self.joins.drain(common_count..).rev().flat_map(|join| join.1)
        {
            self.nodes[namespace] = former_primary;
        }
        for &key in &join_order[common_count..] {
            self.add_node(key);
        }
        &self.nodes
    }

    fn add_node(&mut self, key: NodeKey) {
        let (new_node, namespace_count) = (self.joins.len(), self.nodes.len());
        // The namespace replaces the low 16 bits of its score, because integers sort fastest.
        let rank_namespace = |index| compute_score(key, index) & !0xffff | index as u64;
        let mut ranking: Vec<_> = (0..namespace_count).map(rank_namespace).collect();
        ranking.sort_unstable();
        let mut loads = Loads::new(namespace_count, new_node + 1, new_node + 1);
        let mut taken = Vec::new();
        for namespace in ranking.into_iter().map(|rank| (rank & 0xffff) as usize) {
            if !loads.try_add(self.nodes[namespace]) {
                taken.push((namespace, std::mem::replace(&mut self.nodes[namespace], new_node)));
            }
        }
        self.joins.push((key, taken));
    }
}

/// The members in the order of their joins, reduced to what placement needs.
pub(crate) struct PlacementNodes {
    keys: Vec<NodeKey>,
    zones: Vec<u64>,
    eligible_nodes: Vec<usize>,
    /// The nodes that are not forgotten.
    existing_nodes: Vec<usize>,
    /// The argument of [`Self::compute_targets`].
    primaries: Vec<usize>,
    standbys: Arc<OnceLock<Vec<Option<usize>>>>,
    /// Empty unless standbys avoid witnesses.
    members: Vec<Arc<Member>>,
    avoided_witnesses: Arc<OnceLock<Vec<Vec<NodeKey>>>>,
}

impl PlacementNodes {
    /// `avoids_witnesses` must be false while nodes of 0.2.0 may run, which would compute other targets.
    pub fn new(members: &[Arc<Member>], avoids_witnesses: bool) -> Self {
        let mut members: Vec<_> = members.iter().filter(|member| !member.is_entry_only).collect();
        members.sort_by_key(|member| (member.joined_ms, member.key));
        let hash_zone = |member: &&Arc<Member>| xxhash_rust::xxh3::xxh3_64(member.zone.as_bytes());
        Self {
            keys: members.iter().map(|member| member.key).collect(),
            zones: members.iter().map(hash_zone).collect(),
            existing_nodes: (0..members.len())
                .filter(|&node| members[node].state != NodeState::Forgotten)
                .collect(),
            primaries: Vec::new(),
            standbys: Arc::default(),
            eligible_nodes: (0..members.len())
                .filter(|&node| members[node].is_eligible())
                .collect(),
            members: members.into_iter().filter(|_| avoids_witnesses).cloned().collect(),
            avoided_witnesses: Arc::default(),
        }
    }

    /// Keeps the standbys of `previous` if they are still valid. They take milliseconds to compute for
    /// 1,000 nodes, and do not depend on failures.
    pub fn reuse_standbys(&mut self, previous: &Self) {
        if (&self.keys, &self.zones, &self.existing_nodes, self.members.len())
            == (&previous.keys, &previous.zones, &previous.existing_nodes, previous.members.len())
        {
            self.avoided_witnesses = previous.avoided_witnesses.clone();
            (self.primaries, self.standbys) =
                (previous.primaries.clone(), previous.standbys.clone());
        }
    }

    pub fn get_keys(&self) -> &[NodeKey] {
        &self.keys
    }

    /// Returns each namespace's target, or `None` if no node is eligible.
    pub fn compute_targets(&mut self, primaries: &[usize]) -> Option<Vec<usize>> {
        if self.primaries != primaries {
            (self.primaries, self.standbys) = (primaries.to_vec(), Arc::default());
        }
        self.reassign(primaries, &self.eligible_nodes)
    }

    /// Returns the namespaces that `node` receives if their target fails and no other node does.
    pub fn list_standby_namespaces(&self, targets: &[usize], node: usize) -> Vec<usize> {
        let mut namespaces = Vec::new();
        for &failed in self.eligible_nodes.iter().filter(|&&failed| failed != node) {
            let survivors: Vec<_> =
                self.eligible_nodes.iter().copied().filter(|&other| other != failed).collect();
            let next_targets = self.reassign(targets, &survivors).unwrap_or_default();
            let is_received =
                |&index: &usize| targets[index] == failed && next_targets[index] == node;
            namespaces.extend((0..next_targets.len()).filter(is_received));
        }
        namespaces
    }

    /// Returns whether `node` may be the successor for `namespace` only because other nodes are down.
    pub fn is_substitute_standby(&self, namespace: usize, node: NodeKey) -> bool {
        self.eligible_nodes.len() < self.existing_nodes.len()
            && self.get_standby(namespace).map(|standby| self.keys[standby]) != Some(node)
    }

    fn get_standby(&self, namespace: usize) -> Option<usize> {
        self.standbys.get_or_init(|| self.compute_standbys())[namespace]
    }

    /// Returns whether `node` should keep no replica for `owner`.
    fn is_avoided_witness(&self, owner: usize, node: usize) -> bool {
        let witnesses = self.avoided_witnesses.get_or_init(|| self.compute_avoided_witnesses());
        witnesses.get(owner).is_some_and(|keys| keys.contains(&self.keys[node]))
    }

    /// Returns the witnesses that each node has while none is down, if one of them is in its zone. As a
    /// replica, each of the others would need that one's marks (Q5), and so be lost with the owner's zone.
    fn compute_avoided_witnesses(&self) -> Vec<Vec<NodeKey>> {
        let existing_members =
            self.existing_nodes.iter().filter_map(|&node| self.members.get(node));
        let mut ring = Vec::from_iter(existing_members.cloned());
        ring.sort_by_key(|member| member.key);
        let list_keys = |owner: &Arc<Member>| {
            let witnesses = choose_witnesses(owner, &ring, MAX_WITNESS_COUNT);
            let zones = BTreeSet::from_iter(witnesses.iter().map(|witness| &witness.zone));
            let mut other_members = ring.iter().filter(|member| member.zone != owner.zone);
            let is_avoided = zones.len() == MAX_WITNESS_COUNT
                && zones.contains(&owner.zone)
                && other_members.nth(MIN_NODE_COUNT_TO_AVOID_WITNESSES - 1).is_some();
            witnesses.iter().filter(|_| is_avoided).map(|witness| witness.key).collect()
        };
        self.members.iter().map(list_keys).collect()
    }

    /// Returns each namespace's standby: a node in another zone that can take it both when its primary
    /// fails alone and when the primary's whole zone does, so that one warm copy serves both cases.
    fn compute_standbys(&self) -> Vec<Option<usize>> {
        let mut standbys = vec![None; self.primaries.len()];
        let mut namespaces_by_primary: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
        for (namespace, &primary) in self.primaries.iter().enumerate() {
            namespaces_by_primary.entry(primary).or_default().push(namespace);
        }
        for zone in BTreeSet::from_iter(&self.zones) {
            let survivors: Vec<_> = self
                .existing_nodes
                .iter()
                .copied()
                .filter(|&node| self.zones[node] != *zone)
                .collect();
            let mut loads = vec![0usize; self.keys.len()];
            self.primaries.iter().for_each(|&primary| loads[primary] += 1);
            for (&primary, namespaces) in
                namespaces_by_primary.iter().filter(|(primary, _)| self.zones[**primary] == *zone)
            {
                let mut counts_from_primary = vec![0usize; self.keys.len()];
                for &namespace in namespaces {
                    let rank_node = |&node: &usize| {
                        let excess_load = (loads[node] + 1)
                            .saturating_sub(self.primaries.len() / survivors.len());
                        let is_witness = self.is_avoided_witness(primary, node);
                        (
                            Reverse((is_witness, counts_from_primary[node], excess_load)),
                            compute_score(self.keys[node], namespace),
                        )
                    };
                    standbys[namespace] = survivors.iter().copied().max_by_key(rank_node);
                    if let Some(node) = standbys[namespace] {
                        loads[node] += 1;
                        counts_from_primary[node] += 1;
                    }
                }
            }
        }
        standbys
    }

    /// Moves the namespaces whose node in `assignment` is not in `eligible_nodes`.
    fn reassign(&self, assignment: &[usize], eligible_nodes: &[usize]) -> Option<Vec<usize>> {
        if eligible_nodes.is_empty() {
            return None;
        }
        let mut is_eligible = vec![false; self.keys.len()];
        for &node in eligible_nodes {
            is_eligible[node] = true;
        }
        let mut loads = Loads::new(assignment.len(), eligible_nodes.len(), self.keys.len());
        let mut displaced: Vec<_> = (0..assignment.len())
            .filter(|&index| !(is_eligible[assignment[index]] && loads.try_add(assignment[index])))
            .collect();
        let mut result = assignment.to_vec();
        displaced.retain(|&namespace| {
            let standby = self.get_standby(namespace);
            let standby =
                standby.filter(|&node| is_eligible[node] && loads.try_add_to_standby(node));
            result[namespace] = standby.unwrap_or(result[namespace]);
            standby.is_none()
        });
        for namespace in displaced {
            let old_node = assignment[namespace];
            let rank_node = |&node: &usize| {
                (
                    self.zones[node] != self.zones[old_node],
                    !self.is_avoided_witness(old_node, node),
                    compute_score(self.keys[node], namespace),
                )
            };
            let candidates =
                eligible_nodes.iter().copied().filter(|&node| loads.has_capacity(node));
            result[namespace] =
                candidates.max_by_key(rank_node).expect("the loads sum to the count");
            loads.try_add(result[namespace]);
        }
        Some(result)
    }
}

#[cfg(test)]
#[path = "assignment_tests.rs"]
mod tests;
