//! When each namespace last failed over. The time passes to later owners, so that rule A1 outlasts a move.

use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

#[derive(Default)]
struct FailoverState {
    time: Option<Instant>,
    /// This process has begun a failover, and has not served the namespace since.
    is_pending: bool,
}

pub(super) struct FailoverTimes(Box<[Mutex<FailoverState>]>);

impl FailoverTimes {
    pub fn new(namespace_count: u16) -> Self {
        Self((0..namespace_count).map(|_| Mutex::default()).collect())
    }

    /// Records a claim from another node. A claim that only repeats this node's own is not recorded.
    pub fn record_claim(&self, namespace: NamespaceId, is_failover: bool) {
        self.0[usize::from(namespace)].lock().is_pending = is_failover;
    }

    /// Records that this node begins to serve `namespace`. Returns the time of the latest failover.
    pub fn record_activation(&self, namespace: NamespaceId) -> Option<Instant> {
        let mut state = self.0[usize::from(namespace)].lock();
        if std::mem::take(&mut state.is_pending) {
            state.time = Some(Instant::now());
        }
        state.time
    }

    pub fn get_age_ms(&self, namespace: NamespaceId) -> Option<u64> {
        self.0[usize::from(namespace)].lock().time.map(|time| time.elapsed().as_millis() as u64)
    }

    /// Adopts the `age_ms` that an owner has just reported. The delay of its reply makes the time later, which is safe.
    pub fn adopt_age(&self, namespace: NamespaceId, age_ms: u64) {
        let mut state = self.0[usize::from(namespace)].lock();
        state.time = state.time.max(Instant::now().checked_sub(Duration::from_millis(age_ms)));
    }
}
