//! What a namespace's commit task and the leader of its stream say to each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tierkv_format::{Attachment, LogEntry, StreamId};
use tokio::sync::Notify;

use crate::namespace::Namespace;
use crate::write::Batch;

#[derive(Default)]
pub(super) struct Wakeups {
    /// A member has a batch. The leader ignores this while it polls its members anyway.
    pub batch: Notify,
    pub change: Notify,
    has_change: AtomicBool,
}

impl Wakeups {
    pub fn notify_change(&self) {
        self.has_change.store(true, Ordering::SeqCst);
        self.change.notify_one();
    }

    /// Returns whether a member may have joined, flushed, asked to leave or been fenced since the last call.
    pub fn take_change(&self) -> bool {
        self.has_change.swap(false, Ordering::SeqCst)
    }
}

/// A stream of this process.
pub(crate) struct StreamHandle {
    id: StreamId,
    pub(super) wakeups: Arc<Wakeups>,
    /// `None` once the stream takes no further members.
    new_members: Mutex<Option<Vec<Arc<Membership>>>>,
}

impl StreamHandle {
    pub(super) fn new(id: StreamId) -> Arc<Self> {
        Arc::new(Self { id, wakeups: Arc::default(), new_members: Mutex::new(Some(Vec::new())) })
    }

    pub fn get_id(&self) -> StreamId {
        self.id
    }

    /// Makes the leader take the batches of `namespace`, whose published manifest is attached.
    pub fn add_member(&self, namespace: Arc<Namespace>) -> Arc<Membership> {
        let attachment = namespace.get_published().get_open_attachment();
        let attachment = attachment.filter(|attachment| attachment.stream == self.id);
        let membership = Arc::new(Membership {
            namespace,
            attachment: attachment.expect("the attachment is published first"),
            wakeups: self.wakeups.clone(),
            is_end_requested: false.into(),
            result: Mutex::default(),
        });
        match &mut *self.new_members.lock() {
            Some(new_members) => new_members.push(membership.clone()),
            None => membership.set_result(EndedMembership::default()),
        }
        self.notify_change();
        membership
    }

    pub fn notify_change(&self) {
        self.wakeups.notify_change();
    }

    /// If `is_last_call`, later memberships end at once.
    pub(super) fn take_new_members(&self, is_last_call: bool) -> Vec<Arc<Membership>> {
        let replacement = (!is_last_call).then(Vec::new);
        std::mem::replace(&mut *self.new_members.lock(), replacement).unwrap_or_default()
    }
}

/// The batches that the swap which ends an attachment must name.
#[derive(Default)]
pub(crate) struct EndedMembership {
    /// Committed and visible. Their stream logs are proven.
    pub logs: Vec<LogEntry>,
    /// Sent but not visible, because another process sealed the stream.
    pub unresolved_batches: Vec<Arc<Batch>>,
}

/// One attachment, from its publication until the leader takes no further batch for it.
pub(crate) struct Membership {
    pub(super) namespace: Arc<Namespace>,
    pub(super) attachment: Attachment,
    wakeups: Arc<Wakeups>,
    is_end_requested: AtomicBool,
    result: Mutex<Option<EndedMembership>>,
}

impl Membership {
    pub fn notify_batch(&self) {
        self.wakeups.batch.notify_one();
    }

    /// The membership ends once the batches that the leader has taken are resolved.
    pub fn request_end(&self) {
        if !self.is_end_requested.swap(true, Ordering::SeqCst) {
            self.wakeups.notify_change();
        }
    }

    pub(super) fn is_end_requested(&self) -> bool {
        self.is_end_requested.load(Ordering::SeqCst)
    }

    pub(super) fn set_result(&self, result: EndedMembership) {
        *self.result.lock() = Some(result);
        self.namespace.commit_wakeup.notify_one();
    }

    pub fn has_ended(&self) -> bool {
        self.result.lock().is_some()
    }

    pub fn take_result(&self) -> Option<EndedMembership> {
        self.result.lock().take()
    }
}
