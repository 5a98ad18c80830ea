//! How the sender of a request learns its outcome.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkError {
    NotSent,
    /// The request may have run, or may still run until the link is fenced.
    Lost,
}

/// A request ends with a final response or a failure.
pub(crate) enum LinkEvent {
    /// `body` keeps the buffer of a whole read allocated.
    Response {
        body: Bytes,
        is_final: bool,
    },
    Failed(LinkError),
}

pub(crate) trait ResponseSink: Send + Sync {
    /// The caller holds no lock of the link.
    fn deliver_event(&self, tag: u64, event: LinkEvent);
}

#[derive(Default)]
struct MailboxState {
    /// The requests in flight bound it.
    events: VecDeque<(u64, LinkEvent)>,
    waker: Option<Waker>,
}

/// A sink that queues events for one task.
#[derive(Default)]
pub(crate) struct Mailbox(Mutex<MailboxState>);

impl Mailbox {
    /// Returns the next event with the tag of its request.
    pub fn poll_event(&self, context: &mut Context<'_>) -> Poll<(u64, LinkEvent)> {
        let mut state = self.0.lock();
        let event = state.events.pop_front();
        if event.is_none() {
            state.waker.get_or_insert(Waker::noop().clone()).clone_from(context.waker());
        }
        event.map_or(Poll::Pending, Poll::Ready)
    }
}

impl ResponseSink for Mailbox {
    fn deliver_event(&self, tag: u64, event: LinkEvent) {
        let mut state = self.0.lock();
        state.events.push_back((tag, event));
        state.waker.take().into_iter().for_each(Waker::wake);
    }
}
