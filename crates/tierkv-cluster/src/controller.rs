//! Derives the layout and the routes from the view, and runs one task for each namespace for which
//! this node is responsible.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::NamespaceId;
use tierkv_runtime::TaskClass;
use tokio::time::{Instant, sleep};

use crate::acquisition;
use crate::clients::record_slot_map;
use crate::member::{Member, NodeKey};
use crate::node::Node;
use crate::placement::{Homes, Roster};
use crate::routing::Destination;
use crate::witness_selection::{choose_monitors, choose_witnesses, list_candidates};
use crate::worker::{Route, Worker};

/// Changes of the view within this time are applied together.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(5);
const WITNESS_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Everything that follows from the members.
pub(crate) struct Layout {
    pub roster: Roster,
    /// For each namespace, an index into the roster. Empty if no node is eligible.
    pub targets: Vec<usize>,
    /// The witnesses that this node's namespaces should have.
    pub witnesses: Vec<Arc<Member>>,
    /// The nodes that this node witnesses, in the order of their keys.
    pub monitored: Vec<NodeKey>,
    pub live_count: usize,
    pub creation_time: Instant,
}

impl Layout {
    pub fn new() -> Self {
        Self {
            roster: Roster::new(&[]),
            targets: Vec::new(),
            witnesses: Vec::new(),
            monitored: Vec::new(),
            live_count: 0,
            creation_time: Instant::now(),
        }
    }

    pub fn get_target(&self, namespace: NamespaceId) -> Option<NodeKey> {
        Some(self.roster.get_keys()[*self.targets.get(usize::from(namespace))?])
    }

    pub fn is_neighbor(&self, key: NodeKey) -> bool {
        self.monitored.contains(&key) || self.witnesses.iter().any(|witness| witness.key == key)
    }
}

pub(crate) struct Planner {
    /// The member change count and the isolation from which the layout was computed.
    inputs: Option<(u64, bool)>,
    homes: Homes,
}

impl Planner {
    pub fn new(node: &Node) -> Self {
        Self { inputs: None, homes: Homes::new(node.list_namespaces().len()) }
    }

    pub fn apply_view(&mut self, node: &Node) {
        let inputs = (node.view.lock().get_member_change_count(), node.is_isolated());
        let layout = if self.inputs.replace(inputs) == Some(inputs) {
            node.get_layout()
        } else {
            Arc::new(self.compute_layout(node, inputs.1))
        };
        record_slot_map(node, &layout);
        for namespace in node.list_namespaces() {
            let destination = find_destination(node, &layout, namespace);
            if node.routes.read(namespace, |entry| entry.remote != destination) {
                node.routes.update(namespace, |entry| entry.remote = destination);
            }
        }
        node.layout.send_replace(layout);
    }

    fn compute_layout(&mut self, node: &Node, is_isolated: bool) -> Layout {
        let members: Vec<_> = node.view.lock().list_members().cloned().collect();
        let mut roster = Roster::new(&members);
        let homes = self.homes.apply_roster(roster.get_keys());
        let ring: Vec<_> = members.iter().filter(|member| member.is_eligible()).cloned().collect();
        let live_peers = members.iter().filter(|member| member.is_live() && member.key != node.key);
        let is_monitored = |peer: &&Arc<Member>| {
            list_candidates(peer, &ring).any(|candidate| candidate.key == node.key)
                && choose_monitors(peer, &ring).iter().any(|witness| witness.key == node.key)
        };
        let witness_candidates = if is_isolated { &[][..] } else { &ring };
        let witnesses = choose_witnesses(
            &node.get_local_member(),
            witness_candidates,
            node.config.witness_count,
        );
        Layout {
            targets: roster.compute_targets(homes).unwrap_or_default(),
            roster,
            witnesses: witnesses.into_iter().cloned().collect(),
            monitored: live_peers.clone().filter(is_monitored).map(|peer| peer.key).collect(),
            live_count: live_peers.count() + 1,
            creation_time: Instant::now(),
        }
    }

    pub async fn run(mut self, node: Arc<Node>) {
        loop {
            node.view_changed.notified().await;
            let start_time = Instant::now();
            self.apply_view(&node);
            // While hundreds of nodes join, planning takes at most a fifth of one thread.
            sleep(MIN_UPDATE_INTERVAL.max(start_time.elapsed() * 4)).await;
        }
    }
}

fn find_destination(node: &Node, layout: &Layout, namespace: NamespaceId) -> Destination {
    let view = node.view.lock();
    let find_address = |key: Option<NodeKey>| {
        let member = view.get_member(key.filter(|key| *key != node.key)?)?;
        node.can_route_to(member).then(|| Arc::from(member.address.as_str()))
    };
    let target = layout.get_target(namespace);
    if let Some(address) = find_address(view.get_owner(namespace)) {
        Destination::Owner(address)
    } else if let Some(address) = find_address(target) {
        Destination::Successor(address)
    } else if target.is_some() {
        Destination::ThisNode
    } else {
        Destination::NoEligibleNode
    }
}

/// Returns whether this node should own `namespace`, or is its latest known owner.
pub(crate) fn is_responsible(node: &Node, namespace: NamespaceId) -> bool {
    !node.is_stopped()
        && (node.is_target(namespace) || node.view.lock().get_owner(namespace) == Some(node.key))
}

pub(crate) async fn manage_namespaces(node: Arc<Node>) {
    let mut changes = node.layout.subscribe();
    let mut managed = BTreeSet::new();
    let mut tasks = FuturesUnordered::new();
    loop {
        for namespace in node.list_namespaces() {
            if is_responsible(&node, namespace) && managed.insert(namespace) {
                let manager = acquisition::manage_namespace(node.clone(), namespace);
                tasks.push(node.env.spawn(TaskClass::Control, async move {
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

/// Confirms every owned namespace regularly. That prepares restarted witnesses while the store is
/// available (N2), gives them the clock and the manifest number, and shows an idle owner that it
/// was replaced.
pub(crate) async fn refresh_witnesses(node: Arc<Node>) {
    let worker = match Worker::start(&node) {
        Ok(worker) => worker,
        Err(error) => return drop(node.fatal_error.send_replace(Some(error))),
    };
    loop {
        for owned in node.list_owned() {
            if let Route::Local(guard) = worker.get_route(owned.namespace.get_id()) {
                guard.refresh_witnesses();
            }
        }
        sleep(node.env.apply_jitter(WITNESS_REFRESH_INTERVAL)).await;
    }
}
