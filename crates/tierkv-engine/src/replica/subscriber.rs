//! The standby's end of a feed connection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::handle::Replica;
use super::message::{FeedBody, FeedMessage};
use super::queue::{FeedEndpoint, FeedQueue, SubscriptionSender};
use crate::engine::Engine;

/// The time between two subscriptions to one namespace doubles, because each costs the owner a flush.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

enum Stage {
    Requested,
    Accepted(Arc<Replica>),
    Ended,
}

struct Subscription {
    sender: SubscriptionSender,
    stage: Stage,
    start_time: Instant,
    retry_delay: Duration,
}

/// A replica outlives its subscription, because a takeover follows the end of the owner.
pub struct FeedSubscriber {
    engine: Arc<Engine>,
    queue: Arc<FeedQueue>,
    subscriptions: Mutex<BTreeMap<NamespaceId, Subscription>>,
}

impl FeedSubscriber {
    pub fn new(engine: Arc<Engine>) -> Self {
        let queue = FeedQueue::new(&engine.replicas.memory);
        Self { engine, queue, subscriptions: Mutex::default() }
    }

    /// Subscribes to exactly the sorted `namespaces`. Repeated calls renew the subscriptions that have ended.
    pub fn update_subscriptions(&self, namespaces: &[NamespaceId]) {
        let mut subscriptions = self.subscriptions.lock();
        subscriptions.retain(|id, Subscription { sender, stage, .. }| {
            let is_listed = namespaces.binary_search(id).is_ok();
            if !is_listed || matches!(stage, Stage::Accepted(replica) if replica.is_closed()) {
                sender.send_control(FeedBody::End(()));
                *stage = Stage::Ended;
            }
            is_listed
        });
        let (min_delay, max_delay) = RETRY_DELAYS;
        for &namespace in namespaces {
            let retry_delay = match subscriptions.get(&namespace) {
                None => min_delay,
                Some(Subscription { stage: Stage::Ended, start_time, retry_delay, .. }) => {
                    match start_time.elapsed() {
                        age if age < *retry_delay => continue,
                        age if age > 2 * max_delay => min_delay,
                        _ => max_delay.min(*retry_delay * 2),
                    }
                }
                Some(_) => continue,
            };
            let subscription = self.engine.replicas.allocate_subscription();
            let sender = SubscriptionSender { queue: self.queue.clone(), namespace, subscription };
            sender.send_control(FeedBody::Subscribe(()));
            let (stage, start_time) = (Stage::Requested, Instant::now());
            subscriptions
                .insert(namespace, Subscription { sender, stage, start_time, retry_delay });
        }
    }
}

impl FeedEndpoint for FeedSubscriber {
    fn get_queue(&self) -> &FeedQueue {
        &self.queue
    }

    fn handle_message(&self, message: FeedMessage) {
        let (byte_count, mut subscriptions) =
            (message.get_memory_bytes(), self.subscriptions.lock());
        let subscription = (NamespaceId::try_from(message.namespace).ok())
            .and_then(|id| subscriptions.get_mut(&id))
            .filter(|subscription| subscription.sender.subscription == message.subscription);
        let Some((Subscription { sender, stage, .. }, body)) = subscription.zip(message.body)
        else {
            return;
        };
        match (body, &*stage) {
            (FeedBody::End(()), _) => *stage = Stage::Ended,
            (FeedBody::Accept(accept), Stage::Requested) => {
                *stage = Stage::Accepted(self.engine.start_replica(sender.clone(), accept));
            }
            (body, Stage::Accepted(replica)) if !replica.is_closed() => {
                match self.engine.replicas.memory.try_reserve(byte_count) {
                    Some(reservation) => replica.receive_message(body, reservation),
                    None => self.engine.reset_replica(replica, "its memory is full"),
                }
            }
            _ => {}
        }
    }
}
