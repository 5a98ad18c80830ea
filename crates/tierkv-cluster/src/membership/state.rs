//! The state of the membership part, and the queries that other parts make of it.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tierkv_store::Method;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::incarnation::{CurrentIncarnation, Incarnation};
use super::join::NewRegistration;
use super::link_health::LinkHealth;
use super::local_health::LocalHealth;
use super::member::Member;
use super::registration_lease::RegistrationLease;
use super::registration_loss::RegistrationLoss;
use super::registry::StoredRegistration;
use super::relay::RelayQueue;
use super::view::View;
use crate::hash::NodeKey;
use crate::local_node::LocalNode;
use crate::transport::{AdmissionDecision, Received, SlownessMetrics, Transport};

pub(crate) struct Membership {
    pub node: Arc<LocalNode>,
    pub transport: Arc<Transport>,

    pub(super) view: Mutex<View>,
    pub(super) view_changed: Notify,
    pub link_health: LinkHealth,
    pub(super) failure_merged: Notify,
    pub(super) peer_merged: Notify,
    pub(super) relay_queue: RelayQueue,
    /// For each namespace, the highest commit sequence that is known to have been published.
    known_sequences: Box<[AtomicU64]>,

    pub(super) health: Mutex<LocalHealth>,
    pub(super) incarnation: CurrentIncarnation,
    pub(super) is_reported_failed: AtomicBool,
    unanswered_tick_count: AtomicU32,
    is_isolated: AtomicBool,
    is_stopped: AtomicBool,

    pub(super) lease: RegistrationLease,
    /// The latest intact registration of this process.
    pub(super) latest_registration: Mutex<StoredRegistration>,
    pub(super) registration_loss: RegistrationLoss,
    pub(super) rewrite_request: Notify,
    /// The highest generation that peers have reported for this node ID.
    pub(super) reported_generation: AtomicU64,
}

impl Membership {
    pub fn new(
        node: Arc<LocalNode>,
        transport: Arc<Transport>,
        registration: &NewRegistration,
    ) -> Self {
        let mut view = View::new(node.slot_map.get_namespace_count());
        view.merge_member(registration.member.clone());
        let mut health = LocalHealth::default();
        if registration.is_restart {
            health.record_restart();
        }
        Self {
            view: Mutex::new(view),
            view_changed: Notify::new(),
            link_health: LinkHealth::default(),
            failure_merged: Notify::new(),
            peer_merged: Notify::new(),
            relay_queue: RelayQueue::default(),
            known_sequences: node.list_namespaces().map(|_| AtomicU64::new(0)).collect(),
            health: Mutex::new(health),
            incarnation: CurrentIncarnation::default(),
            is_reported_failed: AtomicBool::new(false),
            unanswered_tick_count: AtomicU32::new(0),
            is_isolated: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            lease: RegistrationLease::new(
                node.env.clone(),
                registration.start_time,
                node.config.outage_read_limit,
            ),
            latest_registration: Mutex::new(registration.stored.clone()),
            registration_loss: RegistrationLoss::default(),
            rewrite_request: Notify::new(),
            reported_generation: AtomicU64::new(0),
            node,
            transport,
        }
    }

    /// Returns the view, for several consistent reads.
    pub fn lock_view(&self) -> impl Deref<Target = View> {
        self.view.lock()
    }

    /// Returns after the view, the isolation, the features or the routability of members change. Only one task may call it.
    pub async fn wait_for_change(&self) {
        self.view_changed.notified().await;
    }

    pub fn get_member(&self, key: NodeKey) -> Option<Arc<Member>> {
        self.view.lock().get_member(key).cloned()
    }

    pub fn get_local_member(&self) -> Arc<Member> {
        self.get_member(self.node.key).expect("the view always has this node")
    }

    /// Returns the other members that satisfy `filter`.
    pub fn list_peers(&self, filter: impl Fn(&Member) -> bool) -> Vec<Arc<Member>> {
        let view = self.view.lock();
        view.list_members()
            .filter(|member| member.key != self.node.key && filter(member))
            .cloned()
            .collect()
    }

    /// Returns the latest owner of `namespace` that this node has heard of.
    pub fn get_owner(&self, namespace: NamespaceId) -> Option<NodeKey> {
        self.view.lock().get_owner(namespace)
    }

    /// Returns the highest commit sequence of `namespace` that is known to have been published.
    pub fn get_known_sequence(&self, namespace: NamespaceId) -> u64 {
        self.known_sequences[usize::from(namespace)].load(Ordering::SeqCst)
    }

    pub fn observe_sequence(&self, namespace: NamespaceId, sequence: u64) {
        self.known_sequences[usize::from(namespace)].fetch_max(sequence, Ordering::SeqCst);
    }

    /// Returns whether an earlier process may have left cache files that this one cannot purge.
    pub fn has_unreachable_cache(&self) -> bool {
        let member = self.get_local_member();
        member.has_abandoned_cache
            || ![0, self.node.config.cache_location].contains(&member.cache_location)
    }

    /// Returns whether clients may be sent to `member`. The registrations in a copy of the bucket name
    /// the nodes of the original cluster, which the copy's clients must not reach.
    pub fn can_route_to(&self, member: &Member) -> bool {
        member.is_live() && (member.key == self.node.key || self.is_proven(member))
    }

    /// Returns whether a datagram or a relayed record of `peer` has shown that it uses this process's
    /// store. Other gossip is no proof, because a copy's nodes also spread the original's registrations.
    pub fn is_proven(&self, peer: &Member) -> bool {
        self.transport.is_proven(peer.key, peer.process_id)
    }

    /// Accepts each datagram of an admitted process once. The first one makes its sender routable.
    pub fn check_datagram(
        &self,
        Received { origin, sequence, .. }: &Received,
    ) -> AdmissionDecision {
        let decision = self.transport.check_datagram(&origin.sender, origin.stream, *sequence);
        if decision == (AdmissionDecision::Accepted { is_first: true }) {
            self.view_changed.notify_one();
        }
        decision
    }

    /// Returns whether other nodes consider this one failed, and it has not refuted that yet.
    pub fn is_reported_failed(&self) -> bool {
        self.is_reported_failed.load(Ordering::Relaxed)
    }

    pub fn get_incarnation(&self) -> Arc<Incarnation> {
        self.incarnation.get_incarnation()
    }

    /// Returns whether this node alone cannot reach the store, also if another state hides that.
    pub fn has_lost_store(&self) -> bool {
        self.health.lock().unreachable_method_count > 0
    }

    /// Returns whether the store has stopped answering this node, and is not known to answer others.
    pub fn is_store_down(&self) -> bool {
        const MIN_STALL: Duration = Duration::from_millis(300);
        let is_stalled = |method| {
            let since = self.node.store.get_unanswered_since(method);
            since.is_some_and(|since| since.elapsed() >= MIN_STALL)
        };
        [Method::Get, Method::Put].into_iter().any(is_stalled) && !self.has_lost_store()
    }

    pub fn are_neighbors_overloaded(&self) -> bool {
        self.health.lock().are_neighbors_overloaded
    }

    pub fn is_unreachable_for_clients(&self) -> bool {
        self.health.lock().is_unreachable_for_clients
    }

    pub fn get_slowness_metrics(&self) -> SlownessMetrics {
        self.health.lock().slowness_metrics
    }

    /// Returns the time before which this node takes no namespace from a healthy node.
    pub fn get_earliest_move_time(&self) -> Option<Instant> {
        self.health.lock().get_earliest_move_time()
    }

    /// Records a tick of the peer thread. Returns the number of earlier ticks since a peer last replied.
    pub fn record_tick(&self, has_live_peers: bool) -> u32 {
        self.lease.record_tick();
        if !has_live_peers {
            self.record_peer_reply();
        }
        self.unanswered_tick_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record_peer_reply(&self) {
        self.unanswered_tick_count.store(0, Ordering::Relaxed);
    }

    pub fn get_unanswered_tick_count(&self) -> u32 {
        self.unanswered_tick_count.load(Ordering::Relaxed)
    }

    /// Returns whether the view has live peers, and none of them has answered recently.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated.load(Ordering::Relaxed)
    }

    pub fn set_isolated(&self, is_isolated: bool) {
        if self.is_isolated.swap(is_isolated, Ordering::Relaxed) != is_isolated {
            tracing::warn!(is_isolated, "contact with the other nodes changed");
            self.view_changed.notify_one();
        }
    }

    /// Returns whether this process has checked recently that no other has replaced it. Only then may
    /// it vote, upload, and answer reads that the store has not confirmed.
    #[inline]
    pub fn has_registration_lease(&self) -> bool {
        self.lease.has_recent_read()
    }

    /// See [`RegistrationLease::can_serve_alone`].
    #[inline]
    pub fn can_serve_alone(&self) -> bool {
        self.lease.can_serve_alone()
    }

    /// See [`RegistrationLease::has_unconfirmed_pause`].
    pub fn has_unconfirmed_pause(&self) -> bool {
        self.lease.has_unconfirmed_pause()
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::SeqCst)
    }

    /// From this call on, the process claims and confirms nothing. The caller fences its namespaces.
    pub fn mark_stopped(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
    }
}
