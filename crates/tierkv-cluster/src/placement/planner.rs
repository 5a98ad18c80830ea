//! Computes the layout from the members, only when they have changed.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{Feature, FeatureSet};
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::assignment::{PlacementNodes, PrimaryAssignment};
use super::layout::Layout;
use super::witness_selection::{choose_monitors, choose_witnesses, list_candidates};
use crate::local_node::LocalNode;
use crate::membership::{Member, Membership, NodeState};

/// The cost of a layout grows with the cluster, so a large one computes fewer while it starts.
const JOIN_DELAY_PER_NODE: Duration = Duration::from_millis(1);

/// Everything on which a layout depends.
#[derive(Clone, Copy, PartialEq)]
struct LayoutInputs {
    member_change_count: u64,
    is_isolated: bool,
    features: FeatureSet,
}

/// Returns `member`, as draining if it lacks one of `features`. A node of an earlier release can register
/// during `tierkv upgrade`, and then reads no manifest.
fn exclude_if_outdated(member: &Arc<Member>, features: FeatureSet) -> Arc<Member> {
    match member.is_terminated() || member.supported_features.is_superset(features) {
        true => member.clone(),
        false => Arc::new(Member { state: NodeState::Draining, ..Member::clone(member) }),
    }
}

pub(crate) struct Planner {
    node: Arc<LocalNode>,
    latest: Option<(LayoutInputs, Arc<Layout>)>,
    primaries: PrimaryAssignment,
}

impl Planner {
    pub fn new(node: Arc<LocalNode>) -> Self {
        Self { latest: None, primaries: PrimaryAssignment::new(node.list_namespaces().len()), node }
    }

    pub fn update_layout(&mut self, membership: &Membership) -> Arc<Layout> {
        let inputs = LayoutInputs {
            member_change_count: membership.lock_view().get_member_change_count(),
            is_isolated: membership.is_isolated(),
            features: self.node.engine.get_features(),
        };
        match &self.latest {
            Some((latest_inputs, layout)) if *latest_inputs == inputs => layout.clone(),
            _ => {
                let layout = Arc::new(self.compute_layout(membership, inputs));
                self.latest = Some((inputs, layout.clone()));
                layout
            }
        }
    }

    fn compute_layout(&mut self, membership: &Membership, inputs: LayoutInputs) -> Layout {
        let node = &self.node;
        let members: Vec<_> = (membership.lock_view().list_members())
            .map(|member| exclude_if_outdated(member, inputs.features))
            .collect();
        let avoids_witnesses = inputs.features.contains(Feature::ReplicaReads)
            && !is_bug_planted("standby_is_witness");
        let mut nodes = PlacementNodes::new(&members, avoids_witnesses);
        let mut join_delay = Duration::ZERO;
        if let Some((_, layout)) = &self.latest {
            nodes.reuse_standbys(&layout.nodes);
            if nodes.get_keys().len() > layout.nodes.get_keys().len() + 1 {
                join_delay = JOIN_DELAY_PER_NODE * nodes.get_keys().len() as u32;
            }
        }
        let primaries = self.primaries.apply_join_order(nodes.get_keys());
        let ring: Vec<_> = members.iter().filter(|member| member.is_eligible()).cloned().collect();
        let live_peers = members.iter().filter(|member| member.is_live() && member.key != node.key);
        let is_monitored = |peer: &&Arc<Member>| {
            list_candidates(peer, &ring).any(|candidate| candidate.key == node.key)
                && choose_monitors(peer, &ring).iter().any(|witness| witness.key == node.key)
        };
        // Only an operator could revoke an owner without witnesses, so degraded nodes are better than none.
        let is_degraded = |peer: &&Arc<Member>| {
            matches!(peer.state, NodeState::ClockSkewed | NodeState::Slow) && !peer.is_entry_only
        };
        let degraded_peers: Vec<_> = live_peers.clone().filter(is_degraded).cloned().collect();
        let witness_candidates = match ring.iter().any(|member| member.key != node.key) {
            _ if inputs.is_isolated => &[][..],
            true => &ring,
            false => &degraded_peers,
        };
        let witnesses = choose_witnesses(
            &membership.get_local_member(),
            witness_candidates,
            node.config.witness_count,
        );
        Layout {
            targets: nodes.compute_targets(primaries).unwrap_or_default(),
            nodes,
            witnesses: witnesses.into_iter().cloned().collect(),
            monitored: live_peers.clone().filter(is_monitored).map(|peer| peer.key).collect(),
            live_count: live_peers.count() + 1,
            creation_time: Instant::now(),
            join_delay,
        }
    }
}
