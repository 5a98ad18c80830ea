//! Replicas that follow a feed, and the takeovers that use them.

use std::sync::Arc;
use std::time::Duration;

use tierkv_engine::{
    CommitWitnesses, Engine, FeedEndpoint, FeedPublisher, FeedSubscriber, Horizon, Mark, Namespace,
    ReadScope, ReplicaReader, ReplicaRefusal,
};
use tierkv_format::{NamedProcess, NamespaceId, Term};
use tierkv_runtime::instrument::plant_bug;
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::{Fault, FaultRule, MemoryBackend, Method};
use tokio::time::sleep;

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};

/// An engine that subscribes to namespace 0 of an owner.
pub struct Standby {
    pub engine: Arc<Engine>,
    pub client: MemoryBackend,
    publisher: Arc<FeedPublisher>,
    subscriber: Arc<FeedSubscriber>,
    /// Without it, the messages stay in their queues.
    delivery: Option<Task<()>>,
}

async fn deliver_messages(sender: &dyn FeedEndpoint, recipient: &dyn FeedEndpoint) {
    loop {
        sender.get_queue().wait_for_message().await;
        recipient.handle_message(sender.get_queue().take_message().unwrap());
    }
}

impl Standby {
    pub async fn follow_owner(cluster: &Cluster, owner: &Node) -> Self {
        let (engine, client) = cluster.create_engine();
        let publisher = Arc::new(FeedPublisher::new(owner.engine.clone(), NamedProcess::default()));
        let subscriber = Arc::new(FeedSubscriber::new(engine.clone()));
        let mut standby = Self { engine, client, publisher, subscriber, delivery: None };
        standby.resume_feed();
        sleep_seconds(2).await;
        assert_eq!(standby.engine.get_statistics().replica_count, 1);
        standby
    }

    pub fn pause_feed(&mut self) {
        self.delivery = None;
    }

    pub fn resume_feed(&mut self) {
        let (publisher, subscriber) = (self.publisher.clone(), self.subscriber.clone());
        self.delivery = Some(self.engine.get_env().spawn(TaskClass::Control, async move {
            let subscribe = async {
                loop {
                    subscriber.update_subscriptions(&[0]);
                    sleep_seconds(1).await;
                }
            };
            futures::join!(
                subscribe,
                deliver_messages(&*publisher, &*subscriber),
                deliver_messages(&*subscriber, &*publisher)
            );
        }));
    }

    /// Returns the new owner, and whether it has used its replica.
    pub async fn take_over(self, cluster: &Cluster) -> (Node, bool) {
        let node = cluster.activate_namespace(&self.engine, &self.client, 0).await.unwrap();
        sleep(Duration::from_millis(1)).await;
        let statistics = self.engine.get_statistics();
        assert_eq!((statistics.replica_mismatches_total, statistics.replica_count), (0, 0));
        (node, statistics.replica_promotions_total == 1)
    }

    fn count_rows(&self) -> usize {
        self.engine.get_row_cache().get_statistics().entries
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_reads_no_log_that_the_feed_has_delivered() {
    for min_stream_namespace_count in [1, 2] {
        let mut cluster = Cluster::create(1).await;
        cluster.config.min_stream_namespace_count = min_stream_namespace_count;
        let owner = cluster.take_over().await;
        owner.set("early", "flushed for the subscription").await;
        let standby = Standby::follow_owner(&cluster, &owner).await;
        owner.set("flushed", "value").await;
        owner.namespace.flush_memtable().await.unwrap();
        for index in 0..40 {
            owner.set(&format!("key{index}"), "value").await;
        }
        owner.delete("early").await;
        owner.client.set_client_faults([Fault::Unavailable.into()]);
        let refuse_reads =
            |key| FaultRule::new(Fault::Unavailable).with_method(Method::Get).with_key(key);
        standby.client.set_client_faults(["/log/", "/table/"].map(refuse_reads));
        let (successor, is_promoted) = standby.take_over(&cluster).await;
        assert!(is_promoted && successor.engine.get_statistics().replica_samples_total > 10);
        for key in (0..40).map(|index| format!("key{index}")).chain(["flushed".into()]) {
            assert_eq!(successor.get(&key).await.as_deref(), Some("value"));
        }
        assert_eq!(successor.get("early").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_does_not_use_a_replica_that_missed_a_flushall() {
    let cluster = Cluster::create(1).await;
    let owner = cluster.take_over().await;
    let mut standby = Standby::follow_owner(&cluster, &owner).await;
    owner.set("key", "value").await;
    sleep_seconds(1).await;
    standby.pause_feed();
    get_reply(owner.namespace.clear()).await.unwrap();
    let (successor, is_promoted) = standby.take_over(&cluster).await;
    assert_eq!((successor.get("key").await, is_promoted), (None, false));
}

struct ConfirmingWitnesses;

#[async_trait::async_trait]
impl CommitWitnesses for ConfirmingWitnesses {
    async fn confirm_epochs(&self, _: &[Arc<Namespace>]) -> bool {
        true
    }

    async fn confirm_ownership(&self, _: &Arc<Namespace>) -> bool {
        true
    }

    async fn end_term(&self, _: NamespaceId, _: &Term) -> bool {
        true
    }
}

/// Returns whether the new owner reads a row that its replica is still loading from a collected table.
async fn read_row_during_replica_load() -> bool {
    let mut cluster = Cluster::create(1).await;
    cluster.config.max_merge_delay = Duration::from_secs(20);
    cluster.config.read_timeout = Duration::from_secs(10).into();
    let owner = cluster.take_over().await;
    for index in 0..6 {
        owner.set("key", &index.to_string()).await;
        owner.namespace.flush_memtable().await.unwrap();
    }
    let standby = Standby::follow_owner(&cluster, &owner).await;
    let witnesses: Arc<dyn CommitWitnesses> = Arc::new(ConfirmingWitnesses);
    for engine in [&owner.engine, &standby.engine] {
        engine.set_commit_witnesses(Arc::downgrade(&witnesses));
    }
    owner.namespace.open_term(NamedProcess::default()).await.unwrap();
    // The owner merges its runs and deletes their tables. The replica has not adopted the result.
    sleep_seconds(25).await;
    let replica = standby.engine.get_replica(0).unwrap();
    assert!(replica.get_next_tree().is_some());
    let horizon = Horizon { version: 1, time_ms: u64::MAX };
    let mark = Mark { term: replica.get_term().unwrap().number, horizon, ..Mark::default() };
    let reader = ReplicaReader::open(standby.engine.clone(), replica, mark, 0).await.unwrap();
    let delay = FaultRule::new(Fault::Latency(Duration::from_millis(600))).with_key("/table/");
    standby.client.set_client_faults([delay]);
    let keys = [owner.hash_key("key")];
    let read_from_successor = async {
        let (successor, is_promoted) = standby.take_over(&cluster).await;
        assert!(is_promoted);
        successor.start_get("key").await
    };
    let (replica_result, owner_result) =
        futures::join!(reader.read_keys(&keys, ReadScope::Store, |_, _| true), read_from_successor);
    assert_eq!(replica_result.err(), Some(ReplicaRefusal::Unreadable));
    owner_result.is_ok_and(|value| value.as_deref() == Some("5"))
}

#[tokio::test(start_paused = true)]
async fn promoted_owner_shares_no_load_with_its_replica() {
    assert!(read_row_during_replica_load().await);
    plant_bug(Some("owner_joins_replica_load"));
    assert!(!read_row_during_replica_load().await);
}

#[tokio::test(start_paused = true)]
async fn stalled_feed_has_bounded_memory_and_restarts_at_a_flush() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.replica_memory_bytes = 400 << 10;
    let owner = cluster.take_over().await;
    let mut standby = Standby::follow_owner(&cluster, &owner).await;
    standby.pause_feed();
    for index in 0..30 {
        owner.set("key", &index.to_string().repeat(5000)).await;
        assert!(owner.engine.get_statistics().replica_bytes <= 101 << 10);
    }
    assert_eq!(owner.engine.get_statistics().feed_overflows_total, 1);
    standby.resume_feed();
    sleep_seconds(3).await;
    owner.set("key", "last").await;
    let (successor, is_promoted) = standby.take_over(&cluster).await;
    assert_eq!((successor.get("key").await.as_deref(), is_promoted), (Some("last"), true));
}

#[tokio::test(start_paused = true)]
async fn replica_that_exceeds_its_memory_is_discarded() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.replica_memory_bytes = 200 << 10;
    let owner = cluster.take_over().await;
    let standby = Standby::follow_owner(&cluster, &owner).await;
    for index in 0..100 {
        owner.set(&format!("key{index}"), &"x".repeat(10_000)).await;
        assert!(standby.engine.get_statistics().replica_bytes <= 215 << 10);
    }
    assert!(standby.engine.get_statistics().replica_resets_total > 0);
    assert_eq!(standby.engine.get_statistics().memtable_bytes, 0);
}

/// Returns the rows that a purge leaves in the standby's RAM after one expiry and one delete.
async fn count_rows_after_purge(is_feed_stalled: bool) -> usize {
    let cluster = Cluster::create(1).await;
    let owner = cluster.take_over().await;
    let mut standby = Standby::follow_owner(&cluster, &owner).await;
    let expiry_ms = owner.namespace.get_time_ms() + 2000;
    get_reply(owner.submit_write("expired", Some("value"), Some(expiry_ms))).await.unwrap();
    owner.set("deleted", "value").await;
    owner.set("kept", "value").await;
    sleep_seconds(3).await;
    assert_eq!(standby.count_rows(), 3);
    if is_feed_stalled {
        standby.pause_feed();
    }
    owner.delete("deleted").await;
    owner.namespace.flush_memtable().await.unwrap();
    standby.engine.purge_caches(0).await.unwrap();
    standby.count_rows()
}

#[tokio::test(start_paused = true)]
async fn purge_frees_the_dead_rows_of_a_replica_and_closes_one_that_is_behind() {
    assert_eq!([count_rows_after_purge(false).await, count_rows_after_purge(true).await], [1, 0]);
    plant_bug(Some("purge_skips_replica"));
    assert!(count_rows_after_purge(false).await >= 3 && count_rows_after_purge(true).await >= 3);
}
