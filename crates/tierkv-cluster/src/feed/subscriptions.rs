//! Keeps this node subscribed to the namespaces that it receives if their owner fails.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tierkv_engine::FeedSubscriber;
use tierkv_format::{Feature, NamespaceId};
use tierkv_runtime::{Task, TaskClass};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use super::connection::{connect_to_owner, exchange_messages};
use crate::membership::Member;
use crate::ownership::Ownership;
use crate::placement::Layout;
use crate::transport::PeerStream;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// Each subscription costs a flush, so roles count only once the layout is this old.
const SETTLE_TIME: Duration = Duration::from_secs(1);
const RECONNECT_DELAYS: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_secs(30));

struct OwnerConnection {
    /// In order.
    namespaces: watch::Sender<Vec<NamespaceId>>,
    _task: Task<()>,
}

/// `closed_feeds` gets each owner that ends an established connection.
pub(crate) async fn follow_owners(
    ownership: Arc<Ownership>,
    closed_feeds: mpsc::Sender<Arc<Member>>,
) {
    let Ownership { node, membership, placement, .. } = &*ownership;
    // By the owner's process ID.
    let mut connections = BTreeMap::<u64, OwnerConnection>::new();
    let (mut settled_layout, mut namespaces) = (None::<Arc<Layout>>, Vec::new());
    loop {
        sleep(UPDATE_INTERVAL).await;
        if !node.engine.get_features().contains(Feature::ReplicaFeed) {
            continue;
        }
        placement.wait_for_stable_layout(SETTLE_TIME).await;
        // A new replica needs a flush and a new term, so in an outage only the present ones can answer.
        if membership.is_store_down() {
            continue;
        }
        let layout = placement.get_layout();
        if settled_layout
            .replace(layout.clone())
            .is_none_or(|former| !Arc::ptr_eq(&former, &layout))
        {
            namespaces = layout.list_standby_namespaces(node.key);
        }
        // A standby that has become the target needs its replica until its takeover.
        let is_target = |namespace| layout.get_target(namespace) == Some(node.key);
        let is_standby = |namespace| namespaces.binary_search(&namespace).is_ok();
        // Further failures can change both roles, while only this replica can answer until a takeover.
        let is_orphaned = |namespace| {
            let owner = membership.get_owner(namespace).and_then(|key| membership.get_member(key));
            owner.is_some_and(|owner| owner.is_failed)
        };
        node.engine.retain_replicas(|namespace| {
            is_standby(namespace) || is_target(namespace) || is_orphaned(namespace)
        });

        let mut owners = BTreeMap::<u64, (Arc<Member>, Vec<NamespaceId>)>::new();
        for namespace in node.list_namespaces() {
            if (is_standby(namespace)
                || (is_target(namespace) && node.engine.get_replica(namespace).is_some()))
                && let Some(key) = membership.get_owner(namespace).filter(|key| *key != node.key)
                && let Some(owner) = membership.get_member(key).filter(|owner| owner.is_live())
            {
                owners.entry(owner.process_id).or_insert((owner, Vec::new())).1.push(namespace);
            }
        }
        connections.retain(|process_id, _| owners.contains_key(process_id));
        for (process_id, (owner, owned_namespaces)) in owners {
            let connection = connections.entry(process_id).or_insert_with(|| {
                let (namespaces, receiver) = watch::channel(owned_namespaces.clone());
                let follow = follow_owner(ownership.clone(), owner, receiver, closed_feeds.clone());
                OwnerConnection { namespaces, _task: node.env.spawn(TaskClass::Control, follow) }
            });
            if *connection.namespaces.borrow() != owned_namespaces {
                connection.namespaces.send_replace(owned_namespaces);
            }
        }
    }
}

async fn follow_owner(
    ownership: Arc<Ownership>,
    owner: Arc<Member>,
    mut namespaces: watch::Receiver<Vec<NamespaceId>>,
    closed_feeds: mpsc::Sender<Arc<Member>>,
) {
    let (min_delay, max_delay) = RECONNECT_DELAYS;
    let mut delay = min_delay;
    loop {
        let start_time = Instant::now();
        let Err(error) = match connect_to_owner(&ownership, &owner).await {
            Ok(stream) => {
                run_connection(&ownership, stream, &mut namespaces).await.inspect_err(|error| {
                    if error.kind() != io::ErrorKind::TimedOut {
                        let _ = closed_feeds.try_send(owner.clone());
                    }
                })
            }
            Err(error) => Err(error),
        };
        tracing::debug!(owner = owner.node_id, %error, "the feed connection closed");
        if start_time.elapsed() > max_delay {
            delay = min_delay;
        }
        sleep(ownership.node.env.apply_jitter(delay)).await;
        delay = max_delay.min(delay * 2);
        // A new subscription would replace the replicas, which lack no commit in an outage.
        while ownership.membership.is_store_down() {
            sleep(UPDATE_INTERVAL).await;
        }
    }
}

async fn run_connection(
    ownership: &Ownership,
    stream: PeerStream,
    namespaces: &mut watch::Receiver<Vec<NamespaceId>>,
) -> io::Result<Infallible> {
    let subscriber = FeedSubscriber::new(ownership.node.engine.clone());
    let update_subscriptions = async {
        loop {
            subscriber.update_subscriptions(&namespaces.borrow_and_update());
            if let Ok(result) = timeout(2 * UPDATE_INTERVAL, namespaces.changed()).await {
                result.map_err(io::Error::other)?;
            }
        }
    };
    tokio::select! {
        biased;
        result = update_subscriptions => result,
        result = exchange_messages(stream, &subscriber, &ownership.node.counters) => result,
    }
}
