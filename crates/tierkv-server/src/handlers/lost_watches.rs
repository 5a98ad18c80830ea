//! Refuses a transaction whose client may have lost its `WATCH` with a crashed node.
//!
//! This node has not seen that `WATCH`. Any `EXEC` ends a watch, so one refusal suffices.

use std::collections::BTreeMap;
use std::time::Duration;

use tierkv_cluster::ClientSupport;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::Session;

/// A client can reconnect this long before its former node is declared failed.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(10);

pub(super) struct LostWatches {
    pub is_enabled: bool,
    connect_time: Instant,
    /// The latest refusal in each namespace. The non-cluster endpoint has one entry for all of them.
    refusal_times: BTreeMap<Option<NamespaceId>, Instant>,
}

impl LostWatches {
    pub fn new(connect_time: Instant) -> Self {
        Self { is_enabled: false, connect_time, refusal_times: BTreeMap::new() }
    }
}

impl Session {
    /// Records an `EXEC` on `slot`. Returns whether it must be refused, if it writes.
    pub(super) fn take_lost_watch_refusal(&mut self, slot: u16) -> bool {
        let (server, watches) = (&self.worker.server, &mut self.lost_watches);
        let support = server.cluster.get_client_support();
        let Some(failure_time) = watches.is_enabled.then(|| support.get_failure_time()).flatten()
        else {
            return false;
        };
        let namespace = self.proxy.is_none().then(|| server.slot_map.get_namespace(slot));
        let may_have_reconnected = match namespace {
            Some(namespace) => support.has_owner_changed_recently(namespace),
            None => watches.connect_time + MAX_DETECTION_DELAY > failure_time,
        };
        may_have_reconnected
            && failure_time.elapsed() < ClientSupport::SLOT_MAP_LIFETIME
            && watches.refusal_times.insert(namespace, Instant::now()) < Some(failure_time)
    }
}
