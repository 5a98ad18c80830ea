//! The slot maps that this process has seen, any of which a client may still use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::{ClientState, ScanScope};
use crate::hash::NodeKey;
use crate::membership::Member;
use crate::placement::Layout;

/// Calls of `SCAN` on any nodes that are at most this far apart may belong to one scan.
pub(super) const MAX_SCAN_GAP: Duration = Duration::from_secs(70);
/// A node that has had no reply for this many ticks has lost contact with its peers.
const CUT_OFF_TICK_COUNT: u32 = 2;

/// Increases with each change of this process's slot map. The first value depends on the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlotMapVersion(u64);

impl SlotMapVersion {
    pub const TAG_BITS: u32 = 14;
    const TAG_MASK: u64 = (1 << Self::TAG_BITS) - 1;

    /// Returns the low [`Self::TAG_BITS`] bits, which identify a recent version.
    pub fn get_tag(self) -> u64 {
        self.0 & Self::TAG_MASK
    }
}

/// What the view says about one namespace.
#[derive(Clone, Copy)]
struct Assignment {
    /// The node that `CLUSTER SLOTS` names.
    node: NodeKey,
    process_id: u64,
    has_owner_failed: bool,
}

#[derive(Clone, Default)]
pub(super) struct NamespaceHistory {
    current: Option<Assignment>,
    /// For each node that was listed earlier, the first later version that does not list it.
    former_nodes: BTreeMap<NodeKey, SlotMapVersion>,
    pub change_time: Option<Instant>,
    /// When the owner was last seen failed, or replaced by a new process of the same node.
    pub crash_time: Option<Instant>,
    /// No peer answered when the listed node changed, so the store was the evidence for it.
    pub has_changed_while_cut_off: bool,
}

pub(super) struct SlotMapHistory {
    local_node: NodeKey,
    first_version: SlotMapVersion,
    version: SlotMapVersion,
    namespaces: Vec<NamespaceHistory>,
    /// For each node, the version in which it last entered the map.
    entry_versions: BTreeMap<NodeKey, SlotMapVersion>,
    /// A process of this or another node has ended, and with it the record of the maps that it sent.
    pub has_lost_process: bool,
    pub failure_time: Option<Instant>,
    /// For each node, when a namespace last left it.
    pub departure_times: BTreeMap<NodeKey, Instant>,
    /// The version at the first of the latest consecutive calls of `SCAN`, and the time of the last.
    scan: Option<(SlotMapVersion, Instant)>,
}

impl SlotMapHistory {
    pub fn new(local_node: NodeKey, process_id: u64, namespace_count: u16) -> Self {
        let first_version = SlotMapVersion(process_id & SlotMapVersion::TAG_MASK);
        Self {
            local_node,
            first_version,
            version: first_version,
            namespaces: vec![NamespaceHistory::default(); namespace_count.into()],
            entry_versions: BTreeMap::new(),
            has_lost_process: false,
            failure_time: None,
            departure_times: BTreeMap::new(),
            scan: None,
        }
    }

    pub fn get_version(&self) -> SlotMapVersion {
        self.version
    }

    /// Returns when the latest namespace was assigned to its current node.
    pub fn get_change_time(&self) -> Option<Instant> {
        self.namespaces.iter().filter_map(|history| history.change_time).max()
    }

    /// Returns whether no other node has been in any version.
    pub fn has_only_local_node(&self) -> bool {
        self.entry_versions.keys().all(|node| *node == self.local_node)
    }

    pub fn get_namespace(&self, namespace: NamespaceId) -> &NamespaceHistory {
        &self.namespaces[usize::from(namespace)]
    }

    /// Returns the latest version of this process that has `tag`.
    pub fn find_version(&self, tag: u64) -> Option<SlotMapVersion> {
        let age = self.version.0.wrapping_sub(tag) & SlotMapVersion::TAG_MASK;
        (age <= self.version.0 - self.first_version.0).then(|| SlotMapVersion(self.version.0 - age))
    }

    /// Returns the earliest version of this process that has `tag`.
    pub fn find_first_version(&self, tag: u64) -> Option<SlotMapVersion> {
        let offset = tag.wrapping_sub(self.first_version.0) & SlotMapVersion::TAG_MASK;
        Some(SlotMapVersion(self.first_version.0 + offset)).filter(|first| *first <= self.version)
    }

    fn record_map(&mut self, assignments: &[Assignment], is_cut_off: bool, now: Instant) {
        let next_version = SlotMapVersion(self.version.0 + 1);
        let listed_nodes: BTreeSet<_> =
            self.namespaces.iter().filter_map(|history| Some(history.current?.node)).collect();
        for (history, new) in self.namespaces.iter_mut().zip(assignments) {
            let old = history.current.replace(*new);
            let has_restarted =
                old.is_some_and(|old| old.node == new.node && old.process_id != new.process_id);
            if new.has_owner_failed && old.is_none_or(|old| !old.has_owner_failed) {
                self.failure_time = Some(now);
            }
            if new.has_owner_failed || has_restarted {
                history.crash_time = Some(now);
            }
            if old.is_none_or(|old| old.node != new.node) {
                self.version = next_version;
                self.departure_times.extend(old.map(|old| (old.node, now)));
                history.former_nodes.extend(old.map(|old| (old.node, next_version)));
                (history.change_time, history.has_changed_while_cut_off) = (Some(now), is_cut_off);
            }
            // Other nodes may have removed a restarted node from their maps, even if this one did not.
            if has_restarted || !listed_nodes.contains(&new.node) {
                self.version = next_version;
                self.entry_versions.insert(new.node, next_version);
            }
        }
    }

    /// Records a call of `SCAN` on some node. Returns the earliest version at which the scan that it
    /// belongs to can have started.
    pub fn record_scan(&mut self, now: Instant) -> SlotMapVersion {
        let running = self.scan.filter(|(_, last_time)| now < *last_time + MAX_SCAN_GAP);
        self.scan.insert((running.map_or(self.version, |(version, _)| version), now)).0
    }

    /// Returns whether a client that has used the cluster since `client_version` may lack `node`.
    /// It may have reloaded its map, through another node, at any time since.
    fn may_lack_node(&self, client_version: SlotMapVersion, node: NodeKey) -> bool {
        node != self.local_node
            && self.entry_versions[&node] > client_version
            && !is_bug_planted("trust_client_slot_map")
    }

    pub fn may_lack_an_owner(&self, client_version: SlotMapVersion) -> bool {
        let mut assignments = self.namespaces.iter().filter_map(|history| history.current);
        assignments.any(|assignment| self.may_lack_node(client_version, assignment.node))
    }

    pub fn list_other_owners(&self) -> Vec<NodeKey> {
        let owners = self.namespaces.iter().filter_map(|history| Some(history.current?.node));
        Vec::from_iter(BTreeSet::from_iter(owners.filter(|node| *node != self.local_node)))
    }

    /// Returns the version that has no node.
    pub fn get_first_version(&self) -> SlotMapVersion {
        self.first_version
    }

    /// Returns whether, during the scan, `namespace` was on this node or on one that the client may
    /// not visit. Otherwise another node lists its keys.
    pub fn is_in_scope(&self, scope: ScanScope, namespace: NamespaceId) -> bool {
        let history = self.get_namespace(namespace);
        let former_nodes = history.former_nodes.iter().filter(|(_, end_version)| {
            **end_version > scope.start_version && !is_bug_planted("scan_current_owner_only")
        });
        (former_nodes.map(|(node, _)| *node).chain(history.current.map(|current| current.node)))
            .any(|node| node == self.local_node || self.may_lack_node(scope.client_version, node))
    }
}

/// Call it before the routes change, so that the history covers each namespace that they redirect.
pub(crate) fn record_slot_map(clients: &ClientState, layout: &Layout) {
    let view = clients.membership.lock_view();
    let find_member = |key: Option<NodeKey>| view.get_member(key?);
    let create_assignment = |namespace| {
        let owner = find_member(view.get_owner(namespace));
        let listed = (owner.filter(|owner| owner.is_live()))
            .or_else(|| find_member(layout.get_target(namespace)));
        Assignment {
            node: listed.map_or(clients.node.key, |member| member.key),
            process_id: listed.map_or(clients.node.process_id, |member| member.process_id),
            has_owner_failed: owner.is_some_and(|owner| owner.is_failed),
        }
    };
    let assignments: Vec<_> = clients.node.list_namespaces().map(create_assignment).collect();
    drop(view);
    let is_cut_off = clients.membership.get_unanswered_tick_count() >= CUT_OFF_TICK_COUNT;
    let has_stopped_peer = !clients.membership.list_peers(Member::is_terminated).is_empty();
    let mut history = clients.history.lock();
    history.has_lost_process |= has_stopped_peer;
    history.record_map(&assignments, is_cut_off, Instant::now());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_nodes(history: &mut SlotMapHistory, nodes: [NodeKey; 3]) -> SlotMapVersion {
        let assignments =
            nodes.map(|node| Assignment { node, process_id: 0, has_owner_failed: false });
        history.record_map(&assignments, false, Instant::now());
        history.get_version()
    }

    #[test]
    fn scope_has_former_namespaces_and_those_of_unknown_nodes() {
        let mut history = SlotMapHistory::new(1, 0, 3);
        let [before, during, after] =
            [[1, 2, 3], [1, 2, 2], [1, 2, 3]].map(|nodes| record_nodes(&mut history, nodes));
        let drained = record_nodes(&mut history, [2, 2, 3]);
        for (client_version, start_version, expected) in [
            (after, drained, [false; 3]),
            (after, after, [true, false, false]),
            (during, drained, [false, false, true]),
            (before, drained, [false, false, true]),
        ] {
            let scope = ScanScope { client_version, start_version };
            assert_eq!([0, 1, 2].map(|namespace| history.is_in_scope(scope, namespace)), expected);
        }
    }

    #[test]
    fn tag_identifies_a_version_of_this_process_across_its_wraparound() {
        let mut history = SlotMapHistory::new(1, SlotMapVersion::TAG_MASK - 1, 3);
        let versions = [1, 2, 3].map(|node| record_nodes(&mut history, [node; 3]));
        for version in versions {
            assert_eq!(history.find_version(version.get_tag()), Some(version));
        }
        assert_eq!(history.find_version(100), None);
        for index in 0..2 * SlotMapVersion::TAG_MASK {
            record_nodes(&mut history, [index % 2; 3]);
        }
        for version in versions {
            assert_eq!(history.find_first_version(version.get_tag()), Some(version));
        }
    }
}
