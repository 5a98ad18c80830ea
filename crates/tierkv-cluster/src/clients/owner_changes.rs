//! The latest change of each namespace's owner, as this process saw it.

use std::time::Duration;

use tokio::time::Instant;

use super::{ClientState, ClientSupport};
use crate::hash::NodeKey;
use crate::placement::Layout;

/// A node that has had no reply for this many ticks has lost contact with its peers.
const CUT_OFF_TICK_COUNT: u32 = 2;

#[derive(Clone, Default)]
pub(super) struct OwnerChange {
    /// The node that `CLUSTER SLOTS` names.
    node: Option<NodeKey>,
    has_owner_failed: bool,
    /// No peer answered when the listed node changed, so the store was the evidence for it.
    pub has_changed_while_cut_off: bool,
}

pub(super) struct OwnerChanges {
    pub namespaces: Vec<OwnerChange>,
    pub failure_time: Option<Instant>,
}

/// Call it before the routes change, so that the record covers each namespace that they redirect.
pub(crate) fn record_slot_map(clients: &ClientState, layout: &Layout) {
    let view = clients.membership.lock_view();
    let find_member = |key: Option<NodeKey>| view.get_member(key?);
    let get_assignment = |namespace| {
        let owner = find_member(view.get_owner(namespace));
        let listed = (owner.filter(|owner| owner.is_live()))
            .or_else(|| find_member(layout.get_target(namespace)));
        let node = listed.map_or(clients.node.key, |member| member.key);
        (node, owner.is_some_and(|owner| owner.is_failed))
    };
    let assignments: Vec<_> = clients.node.list_namespaces().map(get_assignment).collect();
    drop(view);
    let is_cut_off = clients.membership.get_unanswered_tick_count() >= CUT_OFF_TICK_COUNT;
    let OwnerChanges { namespaces, failure_time } = &mut *clients.owner_changes.lock();
    let now = Instant::now();
    for (change, (node, has_owner_failed)) in namespaces.iter_mut().zip(assignments) {
        if has_owner_failed && !change.has_owner_failed {
            *failure_time = Some(now);
        }
        if change.node != Some(node) {
            change.has_changed_while_cut_off = is_cut_off;
        }
        (change.node, change.has_owner_failed) = (Some(node), has_owner_failed);
    }
}

impl ClientSupport<'_> {
    /// GLIDE reloads its slot map every 60 to 90 s.
    pub const SLOT_MAP_LIFETIME: Duration = Duration::from_secs(120);
}
