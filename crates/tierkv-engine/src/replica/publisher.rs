//! The owner's end of a feed connection.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tierkv_format::{NamedProcess, NamespaceId};

use super::message::{FeedBody, FeedMessage};
use super::queue::{FeedEndpoint, FeedQueue, SubscriptionSender};
use crate::engine::Engine;
use crate::namespace::Namespace;

pub struct FeedPublisher {
    engine: Arc<Engine>,
    standby: NamedProcess,
    queue: Arc<FeedQueue>,
    namespaces: Mutex<BTreeMap<NamespaceId, Weak<Namespace>>>,
}

impl FeedPublisher {
    pub fn new(engine: Arc<Engine>, standby: NamedProcess) -> Self {
        let queue = FeedQueue::new(&engine.replicas.memory);
        Self { engine, standby, queue, namespaces: Mutex::default() }
    }

    fn end_subscription(&self, id: NamespaceId) {
        let namespace = self.namespaces.lock().remove(&id);
        if let Some(namespace) = namespace.and_then(|namespace| namespace.upgrade()) {
            namespace.feed.remove_subscriber(&self.queue);
        }
    }
}

impl FeedEndpoint for FeedPublisher {
    fn get_queue(&self) -> &FeedQueue {
        &self.queue
    }

    fn handle_message(&self, FeedMessage { namespace, subscription, body }: FeedMessage) {
        let (Ok(id), Some(body)) = (NamespaceId::try_from(namespace), body) else { return };
        let sender = SubscriptionSender { queue: self.queue.clone(), namespace: id, subscription };
        match (body, self.engine.get_namespace(id)) {
            (FeedBody::Subscribe(()), Some(namespace)) => {
                self.end_subscription(id);
                self.namespaces.lock().insert(id, Arc::downgrade(&namespace));
                namespace.start_reports();
                namespace.add_subscriber(sender, self.standby.clone());
            }
            (FeedBody::Subscribe(()), None) => sender.send_control(FeedBody::End(())),
            (FeedBody::Ready(()), Some(namespace)) => namespace.feed.mark_as_ready(&sender),
            (FeedBody::End(()), _) => self.end_subscription(id),
            _ => {}
        }
    }
}

impl Drop for FeedPublisher {
    fn drop(&mut self) {
        let ids = Vec::from_iter(self.namespaces.get_mut().keys().copied());
        ids.into_iter().for_each(|id| self.end_subscription(id));
    }
}
