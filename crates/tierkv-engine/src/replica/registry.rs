//! The replicas of one node, and their part in erasure.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{MemoryPool, TaskClass};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::follower::Follower;
use super::handle::{Command, Replica};
use super::message::Accept;
use super::queue::SubscriptionSender;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::read_head;

/// A purge closes a replica that has not received the head's manifest within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) type LoadPin = watch::Receiver<()>;

/// The tasks that may hold or cache old data of one namespace.
#[derive(Default)]
pub(super) struct LoadPins {
    current: Mutex<watch::Sender<()>>,
    /// The pins for which a purge waits, or waited until it was cancelled.
    earlier: tokio::sync::Mutex<watch::Sender<()>>,
}

impl LoadPins {
    pub fn create_pin(&self) -> LoadPin {
        self.current.lock().subscribe()
    }

    async fn wait_for_earlier_pins(&self) {
        let mut earlier = self.earlier.lock().await;
        earlier.closed().await;
        std::mem::swap(&mut *earlier, &mut *self.current.lock());
        earlier.closed().await;
    }
}

#[derive(Default)]
struct Slot {
    replica: Option<Arc<Replica>>,
    /// An earlier subscription precedes a purge, so its first messages may hold erased data.
    min_subscription: u64,
    pins: Arc<LoadPins>,
}

pub(crate) struct ReplicaRegistry {
    /// The send buffers, the received batches, and the rows that the replicas' trees lack.
    pub memory: MemoryPool,
    /// The replicas' rows in the row cache, which may use what `memory` leaves free.
    pub(super) cached_rows: MemoryPool,
    slots: Mutex<BTreeMap<NamespaceId, Slot>>,
    next_subscription: AtomicU64,
}

impl ReplicaRegistry {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let (slots, next_subscription) = Default::default();
        let [memory, cached_rows] = [limit_bytes; 2].map(MemoryPool::new);
        Arc::new(Self { memory, cached_rows, slots, next_subscription })
    }

    pub(super) fn allocate_subscription(&self) -> u64 {
        self.next_subscription.fetch_add(1, Ordering::SeqCst)
    }

    pub fn get_replica(&self, namespace: NamespaceId) -> Option<Arc<Replica>> {
        self.slots.lock().get(&namespace)?.replica.clone().filter(|replica| !replica.is_closed())
    }

    pub fn count_started_replicas(&self) -> usize {
        let slots = self.slots.lock();
        slots.values().filter_map(|slot| slot.replica.as_ref()?.get_visible_batch()).count()
    }
}

impl Engine {
    pub fn get_replica(&self, namespace: NamespaceId) -> Option<Arc<Replica>> {
        self.replicas.get_replica(namespace)
    }

    /// Closes the replicas of the namespaces that do not satisfy `is_kept`.
    pub fn retain_replicas(&self, is_kept: impl Fn(NamespaceId) -> bool) {
        for (namespace, slot) in self.replicas.slots.lock().iter_mut() {
            slot.replica.take_if(|_| !is_kept(*namespace)).inspect(|replica| replica.close());
        }
    }

    /// Replaces the replica of the namespace of `sender`. The result is closed if a purge has run
    /// since the subscription.
    pub(super) fn start_replica(
        self: &Arc<Self>,
        sender: SubscriptionSender,
        accept: Accept,
    ) -> Arc<Replica> {
        let mut slots = self.replicas.slots.lock();
        let slot = slots.entry(sender.namespace).or_default();
        let (commands, receiver) = mpsc::unbounded_channel();
        let (logs, state, closed) = Default::default();
        let (namespace, epoch, pins) = (sender.namespace, accept.epoch, slot.pins.clone());
        let replica = Arc::new(Replica { namespace, epoch, logs, state, commands, closed, pins });
        if sender.subscription < slot.min_subscription {
            replica.close();
            return replica;
        }
        slot.replica.replace(replica.clone()).inspect(|former| former.close());
        drop(slots);
        let follower = Follower::new(self.clone(), replica.clone(), sender, accept, receiver);
        self.env.spawn_detached(TaskClass::Control, follower.run());
        replica
    }

    pub(super) fn reset_replica(&self, replica: &Replica, reason: &'static str) {
        record_probe("engine.replica_reset");
        self.counters.replica_resets_total.inc();
        tracing::info!(
            namespace = replica.namespace,
            reason,
            "a replica restarts at the next flush"
        );
        replica.close();
    }

    /// Removes from the replica of `namespace` everything that the head's runs and logs lack, and waits
    /// for the loads from its earlier trees. The caller then purges the SSD, and frees the removed rows.
    pub(crate) async fn purge_replica(&self, namespace: NamespaceId) -> Result<(), EngineError> {
        if is_bug_planted("purge_skips_replica") {
            return Ok(());
        }
        let (replica, pins) = {
            let mut slots = self.replicas.slots.lock();
            let slot = slots.entry(namespace).or_default();
            slot.min_subscription = self.replicas.allocate_subscription();
            (slot.replica.clone(), slot.pins.clone())
        };
        if let Some(replica) = replica {
            let is_purged = !replica.is_closed() && {
                let sequence = read_head(&self.store, namespace).await?.manifest.sequence;
                // The feed is ordered, so no message from before that manifest is still in transit.
                let mut states = replica.state.subscribe();
                let catch_up =
                    async { states.wait_for(|state| state.sequence >= sequence).await.is_ok() };
                timeout(CATCH_UP_TIMEOUT, catch_up).await == Ok(true)
                    && replica.run_command(Command::Purge).await.is_some()
            };
            match is_purged {
                true => record_probe("engine.replica_purged"),
                false => replica.close(),
            }
        }
        pins.wait_for_earlier_pins().await;
        Ok(())
    }
}
