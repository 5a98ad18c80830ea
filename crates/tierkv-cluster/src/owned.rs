//! A namespace that this node serves, and the replacement of its witnesses (R2).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_engine::Namespace;
use tierkv_format::NamedProcess;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::member::{Member, NodeKey};
use crate::message::Body;
use crate::node::Node;
use crate::rpc::Attempts;
use crate::witness_selection::get_read_quorum;

/// An owner that has lost its quorum may be the one that is cut off. It gives the other side this
/// long, with the store available, to take over before it names witnesses from its own side.
const MINORITY_DELAY: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The witnesses that a confirmation round uses. A set of them is a bit mask over `witnesses`.
pub(crate) struct WitnessPlan {
    /// Distinct processes. During a change, two can belong to one node.
    pub witnesses: Vec<Arc<Member>>,
    /// The published set and the proposed set. They are equal except during a change.
    pub sets: [u8; 2],
}

impl PartialEq for WitnessPlan {
    fn eq(&self, other: &Self) -> bool {
        self.sets == other.sets && self.list_process_ids().eq(other.list_process_ids())
    }
}

impl Eq for WitnessPlan {}

impl WitnessPlan {
    pub fn new(current: &[Arc<Member>], proposed: &[Arc<Member>]) -> Self {
        let mut plan = Self { witnesses: Vec::new(), sets: [0; 2] };
        for (set_index, members) in [current, proposed].into_iter().enumerate() {
            for member in members {
                let index = plan.list_process_ids().position(|id| id == member.process_id);
                let index = index.unwrap_or_else(|| {
                    plan.witnesses.push(member.clone());
                    plan.witnesses.len() - 1
                });
                plan.sets[set_index] |= 1 << index;
            }
        }
        plan
    }

    fn list_process_ids(&self) -> impl Iterator<Item = u64> {
        self.witnesses.iter().map(|witness| witness.process_id)
    }

    /// Returns whether `witnesses` includes `r` of both sets (R1, R2).
    pub fn is_quorum(&self, witnesses: u8) -> bool {
        self.sets.iter().all(|set| {
            (set & witnesses).count_ones() as usize >= get_read_quorum(set.count_ones() as usize)
        })
    }

    /// Returns whether the manifest may name no witness, so that a successor asks none.
    pub fn has_empty_set(&self) -> bool {
        self.sets.contains(&0)
    }

    pub fn list_current(&self) -> impl Iterator<Item = NodeKey> {
        self.witnesses.iter().take(self.sets[0].count_ones() as usize).map(|witness| witness.key)
    }

    pub fn is_equal_to(&self, members: &[Arc<Member>]) -> bool {
        *self == Self::new(members, members)
    }
}

pub(crate) struct OwnedNamespace {
    pub namespace: Arc<Namespace>,
    plan: Mutex<Arc<WitnessPlan>>,
    pub has_witnesses: AtomicBool,
    pub is_moving: AtomicBool,
    /// Reads continue while `is_moving`.
    pub keeps_serving_reads: AtomicBool,
    /// All writes are published, and no further one is accepted.
    pub is_read_only: AtomicBool,
    pub activation_time: Instant,
    /// The previous owner was another node, and did not release the namespace.
    pub is_after_failover: bool,
    /// Each worker's guards share one receiver.
    pub pins: watch::Sender<()>,
}

impl OwnedNamespace {
    pub fn new(
        namespace: Arc<Namespace>,
        witnesses: &[Arc<Member>],
        is_after_failover: bool,
    ) -> Self {
        Self {
            namespace,
            activation_time: Instant::now(),
            is_after_failover,
            plan: Mutex::new(Arc::new(WitnessPlan::new(witnesses, witnesses))),
            has_witnesses: AtomicBool::new(!witnesses.is_empty()),
            is_moving: AtomicBool::new(false),
            keeps_serving_reads: AtomicBool::new(false),
            is_read_only: AtomicBool::new(false),
            pins: watch::Sender::new(()),
        }
    }

    pub fn get_plan(&self) -> Arc<WitnessPlan> {
        self.plan.lock().clone()
    }

    fn set_plan(&self, node: &Node, plan: WitnessPlan) {
        let has_witnesses = !plan.witnesses.is_empty();
        *self.plan.lock() = Arc::new(plan);
        self.has_witnesses.store(has_witnesses, Ordering::SeqCst);
        node.plan_version.fetch_add(1, Ordering::SeqCst);
    }
}

pub(crate) fn list_processes(members: &[Arc<Member>]) -> Vec<NamedProcess> {
    members.iter().map(|member| member.to_named_process()).collect()
}

/// Keeps the witnesses of `owned` equal to the layout's. Returns only if a change fails.
pub(crate) async fn maintain_witnesses(
    node: &Node,
    owned: &OwnedNamespace,
    mut current: Vec<Arc<Member>>,
) {
    loop {
        let proposed =
            node.wait_for_layout(|layout| !owned.get_plan().is_equal_to(&layout.witnesses));
        let proposed = proposed.await.witnesses.clone();
        if !prepare_change(node, owned, &current, &proposed).await {
            sleep(RETRY_INTERVAL).await;
            continue;
        }
        if is_bug_planted("new_set_only") {
            owned.set_plan(node, WitnessPlan::new(&proposed, &proposed));
        } else if !is_bug_planted("old_set_only") {
            owned.set_plan(node, WitnessPlan::new(&current, &proposed));
        }
        // After an error either set may be published, so the plan keeps both.
        if owned.namespace.change_witnesses(list_processes(&proposed)).await.is_err() {
            return;
        }
        node.counters.witness_changes_total.increment();
        current = proposed;
        owned.set_plan(node, WitnessPlan::new(&current, &current));
    }
}

/// Returns whether the change can start without interrupting reads, which need both sets until the
/// swap is published. That excludes a change during a store outage.
async fn prepare_change(
    node: &Node,
    owned: &OwnedNamespace,
    current: &[Arc<Member>],
    proposed: &[Arc<Member>],
) -> bool {
    let is_reachable =
        |member: &&Arc<Member>| node.get_member(member.key).is_some_and(|latest| !latest.is_failed);
    let has_lost_quorum =
        current.iter().filter(is_reachable).count() < get_read_quorum(current.len());
    let request = Body::Inspect(owned.namespace.get_id().into());
    let added = proposed
        .iter()
        .filter(|member| current.iter().all(|old| old.process_id != member.process_id));
    let reports = join_all(
        added.map(|member| node.rpc.get_report(member, request.clone(), Attempts::new(2, 100))),
    );
    if !reports.await.iter().all(|report| report.is_some_and(|report| report.has_read_head))
        || owned.namespace.confirm_by_store(0).await.is_err()
    {
        return false;
    }
    if node.is_isolated() || (has_lost_quorum && current.len() > 1) {
        record_probe("cluster.witness_change_without_quorum");
        sleep(MINORITY_DELAY).await;
    }
    list_processes(&node.get_layout().witnesses) == list_processes(proposed)
}
