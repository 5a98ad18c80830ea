//! What the SSD's share for standbys, and the standbys themselves, learn from clients' reads.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use tierkv_format::{NamespaceId, RecordRef, SegmentId};

use super::DiskCache;
use super::policy::MAX_OWNED_HOT_PERMILLE;
use super::reuse_sampler::{ReuseSampler, is_sampled};
use super::segment::SegmentKey;

/// Where a client's read found its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadOrigin {
    Store,
    /// The SSD, where it had not been read before.
    UnreadRow,
    HotRow,
}

pub trait FirstReadListener: Send + Sync {
    /// `record` of segment `id` has just become hot. The call must not block.
    fn record_first_read(&self, id: SegmentId, record: RecordRef<'_>, origin: ReadOrigin);
}

#[derive(Default)]
pub(super) struct ReadObserver {
    listeners: RwLock<BTreeMap<NamespaceId, Weak<dyn FirstReadListener>>>,
    sampler: Mutex<ReuseSampler>,
    /// The RAM tier's rows are hot too, but `sampler` does not see their reads.
    pub ram_bytes: AtomicUsize,
    has_standby_share: AtomicBool,
}

impl ReadObserver {
    pub fn has_standby_share(&self) -> bool {
        self.has_standby_share.load(Relaxed)
    }

    #[inline]
    pub fn record_read(
        &self,
        key: SegmentKey,
        record: RecordRef<'_>,
        origin: ReadOrigin,
        capacity_bytes: usize,
    ) {
        if is_sampled(record.get_position(), capacity_bytes) {
            self.record_sample(record, capacity_bytes);
        }
        if origin != ReadOrigin::HotRow {
            let listener = self.listeners.read().get(&key.namespace).and_then(Weak::upgrade);
            listener.inspect(|listener| listener.record_first_read(key.id, record, origin));
        }
    }

    fn record_sample(&self, record: RecordRef<'_>, capacity_bytes: usize) {
        let limit_bytes = (capacity_bytes / 1000 * MAX_OWNED_HOT_PERMILLE)
            .saturating_sub(self.ram_bytes.load(Relaxed));
        let (row, mut sampler) =
            ((record.get_position(), record.as_bytes().len()), self.sampler.lock());
        self.has_standby_share
            .store(sampler.record_read(row, limit_bytes, capacity_bytes), Relaxed);
    }
}

impl DiskCache {
    /// Replaces the listener of `namespace`. It is called until it is dropped.
    pub fn set_first_read_listener(
        &self,
        namespace: NamespaceId,
        listener: &Arc<impl FirstReadListener + 'static>,
    ) {
        if let Some(storage) = self.get_storage() {
            let listener = Arc::downgrade(listener);
            storage.device.read_observer.listeners.write().insert(namespace, listener);
        }
    }
}
