//! The bounded send buffer of one feed connection.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message;
use tierkv_format::NamespaceId;
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::sync::Notify;

use super::message::{FeedBody, FeedMessage};

const MAX_QUEUE_BYTES: usize = 64 << 20;

/// One end of a feed connection. It performs no I/O. Dropping it ends its subscriptions.
pub trait FeedEndpoint: Send + Sync {
    /// Returns the messages for the other end, which must get them in order.
    fn get_queue(&self) -> &FeedQueue;

    /// Never waits.
    fn handle_message(&self, message: FeedMessage);
}

struct QueueState {
    /// Each with its part of `reservation`.
    messages: VecDeque<(FeedMessage, usize)>,
    reservation: Reservation,
}

pub struct FeedQueue {
    state: Mutex<QueueState>,
    limit_bytes: usize,
    message_added: Notify,
}

impl FeedMessage {
    pub(super) fn get_memory_bytes(&self) -> usize {
        self.encoded_len() + size_of::<Self>()
    }
}

impl FeedQueue {
    /// A stalled connection takes at most a quarter of `pool`.
    pub(super) fn new(pool: &MemoryPool) -> Arc<Self> {
        let state = QueueState { messages: VecDeque::new(), reservation: pool.force_reserve(0) };
        Arc::new(Self {
            state: Mutex::new(state),
            limit_bytes: MAX_QUEUE_BYTES.min(pool.get_limit_bytes() / 4),
            message_added: Notify::new(),
        })
    }

    /// No longer message is ever queued.
    pub const MAX_MESSAGE_BYTES: usize = MAX_QUEUE_BYTES;

    fn try_add_message(&self, message: FeedMessage, limit_bytes: usize) -> bool {
        let (byte_count, mut state) = (message.get_memory_bytes(), self.state.lock());
        if state.reservation.get_byte_count() + byte_count > limit_bytes {
            return false;
        }
        state.reservation.force_grow(byte_count);
        state.messages.push_back((message, byte_count));
        drop(state);
        self.message_added.notify_one();
        true
    }

    pub fn take_message(&self) -> Option<FeedMessage> {
        let mut state = self.state.lock();
        let (message, byte_count) = state.messages.pop_front()?;
        state.reservation.shrink(byte_count);
        Some(message)
    }

    /// Returns once the queue is not empty.
    pub async fn wait_for_message(&self) {
        while self.state.lock().messages.is_empty() {
            self.message_added.notified().await;
        }
    }
}

/// Sends the messages of one subscription.
#[derive(Clone)]
pub(super) struct SubscriptionSender {
    pub queue: Arc<FeedQueue>,
    pub namespace: NamespaceId,
    pub subscription: u64,
}

impl SubscriptionSender {
    fn send_within(&self, body: FeedBody, limit_bytes: usize) -> bool {
        let (namespace, subscription) = (self.namespace.into(), self.subscription);
        let message = FeedMessage { namespace, subscription, body: Some(body) };
        self.queue.try_add_message(message, limit_bytes)
    }

    /// Returns false if the queue is full.
    pub fn try_send(&self, body: FeedBody) -> bool {
        self.send_within(body, self.queue.limit_bytes)
    }

    /// Drops `body` if the queue is half full.
    pub fn send_hint(&self, body: FeedBody) {
        self.send_within(body, self.queue.limit_bytes / 2);
    }

    /// Ignores the limit. It is for the few bytes that start or end a subscription.
    pub fn send_control(&self, body: FeedBody) {
        self.send_within(body, usize::MAX);
    }
}
