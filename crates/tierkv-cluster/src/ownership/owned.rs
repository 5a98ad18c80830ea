//! A namespace that this node serves, and the witnesses that confirm its reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tierkv_engine::Namespace;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::hash::NodeKey;
use crate::membership::Member;
use crate::placement::get_read_quorum;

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

    /// Returns whether `witnesses` includes a read quorum of both sets.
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
    /// The digest of `plan`, for readers that take no lock.
    plan_digest: AtomicU64,
    has_witnesses: AtomicBool,
    pub(super) is_moving: AtomicBool,
    /// Reads continue while `is_moving`.
    pub(super) keeps_serving_reads: AtomicBool,
    /// All writes are published, and no further one is accepted.
    pub is_read_only: AtomicBool,
    /// Why the last attempt to end the term failed.
    pub term_error: Mutex<Option<Arc<str>>>,
    pub activation_time: Instant,
    /// When this or an earlier owner last took the namespace from a node that did not release it.
    pub failover_time: Option<Instant>,
    /// Each worker's guards share one receiver.
    pub(super) pins: watch::Sender<()>,
}

impl OwnedNamespace {
    pub fn new(
        namespace: Arc<Namespace>,
        witnesses: &[Arc<Member>],
        failover_time: Option<Instant>,
    ) -> Self {
        let plan = WitnessPlan::new(witnesses, witnesses);
        Self {
            namespace,
            term_error: Mutex::default(),
            activation_time: Instant::now(),
            failover_time,
            plan_digest: plan.compute_digest().into(),
            plan: Mutex::new(Arc::new(plan)),
            has_witnesses: AtomicBool::new(!witnesses.is_empty()),
            is_moving: AtomicBool::new(false),
            keeps_serving_reads: AtomicBool::new(false),
            is_read_only: AtomicBool::new(false),
            pins: watch::Sender::new(()),
        }
    }

    #[inline]
    pub fn has_witnesses(&self) -> bool {
        self.has_witnesses.load(Ordering::SeqCst)
    }

    /// Returns whether a planned move has begun.
    #[inline]
    pub fn is_moving(&self) -> bool {
        self.is_moving.load(Ordering::SeqCst)
    }

    pub fn keeps_serving_reads(&self) -> bool {
        self.keeps_serving_reads.load(Ordering::SeqCst)
    }

    /// Returns a value for whose drop a planned move waits.
    pub fn create_pin(&self) -> watch::Receiver<()> {
        self.pins.subscribe()
    }

    pub fn get_plan(&self) -> Arc<WitnessPlan> {
        self.plan.lock().clone()
    }

    #[inline]
    pub fn get_plan_digest(&self) -> u64 {
        self.plan_digest.load(Ordering::SeqCst)
    }

    pub(super) fn set_plan(&self, plan: WitnessPlan) {
        let has_witnesses = !plan.witnesses.is_empty();
        let mut current_plan = self.plan.lock();
        self.plan_digest.store(plan.compute_digest(), Ordering::SeqCst);
        *current_plan = Arc::new(plan);
        drop(current_plan);
        self.has_witnesses.store(has_witnesses, Ordering::SeqCst);
    }
}
