//! The state of the ownership part, and the queries that other parts make of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tokio::sync::Semaphore;

use super::failover_times::FailoverTimes;
use super::known_commits::KnownCommits;
use super::latest_commits::LatestCommits;
use super::move_limiter::MoveLimiter;
use super::owned::{OwnedNamespace, WitnessPlan};
use super::peer_sequences::SequenceRequests;
use super::revocation::Supersessions;
use super::routing::{Destination, LocalState, RouteTable};
use super::witness_table::WitnessTable;
use crate::local_node::LocalNode;
use crate::membership::Membership;
use crate::placement::Placement;
use crate::transport::Transport;

/// The number of namespaces whose heads a node reads or claims at the same time.
const ACQUISITION_CONCURRENCY: usize = 128;

pub(crate) struct Ownership {
    pub node: Arc<LocalNode>,
    pub transport: Arc<Transport>,
    pub membership: Arc<Membership>,
    pub placement: Arc<Placement>,
    /// Other parts can only read it.
    pub routes: RouteTable,

    plan_version: AtomicU64,
    pub(super) witness_table: WitnessTable,
    pub(super) latest_commits: LatestCommits,
    pub(super) known_commits: KnownCommits,
    pub(super) failover_times: FailoverTimes,
    pub(super) sequence_requests: SequenceRequests,
    pub(super) supersessions: Supersessions,
    pub(super) standby_namespaces: Mutex<Vec<NamespaceId>>,
    pub(super) acquisitions: Semaphore,
    pub(super) incoming_warm_ups: MoveLimiter,
    pub(super) incoming_moves: MoveLimiter,
    pub(super) outgoing_moves: MoveLimiter,
}

impl Ownership {
    pub fn new(
        node: Arc<LocalNode>,
        transport: Arc<Transport>,
        membership: Arc<Membership>,
        placement: Arc<Placement>,
    ) -> Self {
        let namespace_count = node.slot_map.get_namespace_count();
        Self {
            node,
            transport,
            membership,
            placement,
            routes: RouteTable::new(namespace_count),
            plan_version: AtomicU64::new(0),
            witness_table: WitnessTable::new(namespace_count),
            latest_commits: LatestCommits::new(namespace_count),
            known_commits: KnownCommits::new(namespace_count),
            sequence_requests: SequenceRequests::default(),
            failover_times: FailoverTimes::new(namespace_count),
            supersessions: Supersessions::default(),
            standby_namespaces: Mutex::default(),
            acquisitions: Semaphore::new(ACQUISITION_CONCURRENCY),
            incoming_warm_ups: MoveLimiter::default(),
            incoming_moves: MoveLimiter::default(),
            outgoing_moves: MoveLimiter::default(),
        }
    }

    pub fn list_owned(&self) -> Vec<Arc<OwnedNamespace>> {
        self.node
            .list_namespaces()
            .filter_map(|namespace| self.routes.get_owned(namespace))
            .collect()
    }

    pub fn is_every_slot_served(&self) -> bool {
        self.count_unserved_namespaces() == 0
    }

    pub fn count_unserved_namespaces(&self) -> usize {
        let is_served = |namespace| {
            self.routes.read(namespace, |entry| {
                matches!(
                    (&entry.local, &entry.remote),
                    (LocalState::Serving(_), _) | (LocalState::Idle, Destination::Owner(_))
                )
            })
        };
        self.node.list_namespaces().filter(|namespace| !is_served(*namespace)).count()
    }

    /// Stops serving and confirming permanently.
    pub fn stop_serving(&self) {
        self.membership.mark_stopped();
        for owned in self.list_owned() {
            owned.namespace.fence();
        }
    }

    /// Returns the namespaces that this node receives if their owner fails.
    pub fn list_standby_namespaces(&self) -> Vec<NamespaceId> {
        self.standby_namespaces.lock().clone()
    }

    /// Returns a number that increases after each change of the witness plan of an owned namespace.
    #[inline]
    pub fn get_plan_version(&self) -> u64 {
        self.plan_version.load(Ordering::SeqCst)
    }

    pub(super) fn set_witness_plan(&self, owned: &OwnedNamespace, plan: WitnessPlan) {
        owned.set_plan(plan);
        self.plan_version.fetch_add(1, Ordering::SeqCst);
    }

    /// Is [`Self::stop_serving`], and also drops the namespaces, whose tasks may never run again.
    pub fn close_namespaces(&self) {
        self.stop_serving();
        for namespace in self.node.list_namespaces() {
            self.routes.set_local(namespace, LocalState::Idle);
        }
    }
}
