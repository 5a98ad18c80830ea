//! Derives the routes from the view, and runs one task for each namespace for which this node is responsible.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::NamespaceId;
use tierkv_runtime::TaskClass;

use super::acquisition;
use super::acquisition::is_responsible;
use super::routing::{Destination, PeerRoute, ReplicaRoute};
use super::state::Ownership;
use crate::hash::NodeKey;
use crate::placement::Layout;

/// Points the route of each namespace at its live owner, or else at its target in `layout`.
pub(crate) fn update_destinations(ownership: &Ownership, layout: &Layout) {
    for namespace in ownership.node.list_namespaces() {
        let destination = find_destination(ownership, layout, namespace);
        if ownership.routes.read(namespace, |entry| entry.remote != destination) {
            ownership.routes.update(namespace, |entry| entry.remote = destination);
        }
        ownership.routes.set_replica(namespace, find_replica(ownership, namespace));
    }
}

fn find_replica(ownership: &Ownership, namespace: NamespaceId) -> Option<ReplicaRoute> {
    let view = ownership.membership.lock_view();
    let member = view.get_member(view.get_replica(namespace)?)?;
    if member.key == ownership.node.key {
        return Some(ReplicaRoute::Local);
    }
    let is_routable = ownership.membership.can_route_to(member);
    is_routable.then(|| ReplicaRoute::Remote(PeerRoute::from_member(member)))
}

fn find_destination(ownership: &Ownership, layout: &Layout, namespace: NamespaceId) -> Destination {
    let view = ownership.membership.lock_view();
    let find_route = |key: Option<NodeKey>| {
        let member = view.get_member(key.filter(|key| *key != ownership.node.key)?)?;
        ownership.membership.can_route_to(member).then(|| PeerRoute::from_member(member))
    };
    let target = layout.get_target(namespace);
    if let Some(route) = find_route(view.get_owner(namespace)) {
        Destination::Owner(route)
    } else if let Some(route) = find_route(target) {
        Destination::Successor(route)
    } else if target.is_some() {
        Destination::ThisNode
    } else {
        Destination::NoEligibleNode
    }
}

pub(crate) async fn manage_namespaces(ownership: Arc<Ownership>) {
    let mut changes = ownership.placement.subscribe();
    let mut managed = BTreeSet::new();
    let mut tasks = FuturesUnordered::new();
    loop {
        for namespace in ownership.node.list_namespaces() {
            if is_responsible(&ownership, namespace) && managed.insert(namespace) {
                let manager = acquisition::manage_namespace(ownership.clone(), namespace);
                tasks.push(ownership.node.env.spawn(TaskClass::Control, async move {
                    manager.await;
                    namespace
                }));
            }
        }
        tokio::select! {
            biased;
            Some(namespace) = tasks.next() => drop(managed.remove(&namespace)),
            _ = changes.changed() => {}
        }
    }
}
