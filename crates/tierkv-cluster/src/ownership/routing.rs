//! The node-wide routing table. Workers cache its entries, and check only their versions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tokio::sync::{Notify, watch};

use super::owned::OwnedNamespace;
use crate::membership::Member;

/// Another node. Several may advertise one `address`, so a link is chosen by `node_key`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerRoute {
    pub node_key: u64,
    /// The `host:port` that a redirect names.
    pub address: Arc<str>,
}

impl PeerRoute {
    pub(super) fn from_member(member: &Member) -> Self {
        Self { node_key: member.key, address: member.address.as_str().into() }
    }
}

/// What this node is doing with a namespace.
#[derive(Clone, Default)]
pub(crate) enum LocalState {
    #[default]
    Idle,
    /// This node expects to serve it soon, and holds its requests.
    Acquiring,
    /// This node should own it, and cannot for the given reason.
    Blocked(Arc<str>),
    /// This node cannot reach the owner, but the store shows that the owner is running.
    Redirecting(PeerRoute),
    Serving(Arc<OwnedNamespace>),
}

/// Where the view and the placement send a namespace's requests.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) enum Destination {
    /// Another, live node that owns it.
    Owner(PeerRoute),
    /// Another node that should take it over.
    Successor(PeerRoute),
    #[default]
    ThisNode,
    NoEligibleNode,
}

/// Where a namespace's reads go if its owner does not answer them in time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaRoute {
    Local,
    Remote(PeerRoute),
}

#[derive(Default)]
pub(crate) struct RouteEntry {
    pub local: LocalState,
    pub remote: Destination,
    /// Workers do not cache it, so its changes keep the entry's version.
    pub replica: Option<ReplicaRoute>,
    /// This node is claiming the namespace, and does not serve it yet.
    pub is_claiming: bool,
}

pub(crate) struct RouteTable {
    entries: Box<[Mutex<RouteEntry>]>,
    /// Apart from the entries, whose locks would dirty these cache lines. Never 0.
    versions: Box<[AtomicU64]>,
    changes: watch::Sender<()>,
    /// Wakes held requests in their order of arrival. `changes` wakes in a random order, which would
    /// make a simulation unrepeatable when several requests of one connection wait.
    changed: Notify,
}

impl RouteTable {
    pub fn new(namespace_count: u16) -> Self {
        Self {
            entries: (0..namespace_count).map(|_| Mutex::default()).collect(),
            versions: (0..namespace_count).map(|_| AtomicU64::new(1)).collect(),
            changes: watch::Sender::new(()),
            changed: Notify::new(),
        }
    }

    #[inline]
    pub fn get_version(&self, namespace: NamespaceId) -> u64 {
        self.versions[usize::from(namespace)].load(Ordering::Acquire)
    }

    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns once `condition` holds. It is evaluated after each change of the table.
    pub async fn wait_until(&self, mut condition: impl FnMut() -> bool) {
        let mut changes = self.subscribe();
        while !condition() {
            changes.changed().await.expect("the table holds the sender");
        }
    }

    /// The result completes after the first change that follows this call.
    pub fn wait_for_any_change(&self) -> tokio::sync::futures::Notified<'_> {
        self.changed.notified()
    }

    /// Returns once the entry of `namespace` is newer than `version`.
    pub async fn wait_for_change(&self, namespace: NamespaceId, version: u64) {
        loop {
            let change = self.changed.notified();
            if self.get_version(namespace) != version {
                return;
            }
            change.await;
        }
    }

    pub fn read<T>(&self, namespace: NamespaceId, read: impl FnOnce(&RouteEntry) -> T) -> T {
        read(&self.entries[usize::from(namespace)].lock())
    }

    pub(super) fn update<T>(
        &self,
        namespace: NamespaceId,
        change: impl FnOnce(&mut RouteEntry) -> T,
    ) -> T {
        let result = change(&mut self.entries[usize::from(namespace)].lock());
        self.versions[usize::from(namespace)].fetch_add(1, Ordering::Release);
        self.changes.send_replace(());
        self.changed.notify_waiters();
        result
    }

    pub(super) fn set_replica(&self, namespace: NamespaceId, replica: Option<ReplicaRoute>) {
        self.entries[usize::from(namespace)].lock().replica = replica;
    }

    pub(super) fn set_local(&self, namespace: NamespaceId, state: LocalState) {
        self.update(namespace, |entry| (entry.local, entry.is_claiming) = (state, false));
    }

    pub fn get_owned(&self, namespace: NamespaceId) -> Option<Arc<OwnedNamespace>> {
        self.read(namespace, |entry| match &entry.local {
            LocalState::Serving(owned) => Some(owned.clone()),
            _ => None,
        })
    }

    /// Returns whether this node serves `namespace`, or has begun to claim it.
    pub fn is_held(&self, namespace: NamespaceId) -> bool {
        self.read(namespace, |entry| match &entry.local {
            LocalState::Serving(owned) => owned.namespace.is_serving(),
            _ => entry.is_claiming,
        })
    }
}
