//! Refuses a transaction whose client may have lost its `WATCH` with a crashed node.
//!
//! This node has not seen that `WATCH`. Any `EXEC` ends a watch, so one refusal suffices.

use std::collections::BTreeMap;
use std::time::Duration;

use tierkv_cluster::ClientSupport;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::Session;
use super::library::Library;

/// A client can reconnect this long before its former node is declared failed.
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(10);

pub(super) struct LostWatches {
    is_enabled: bool,
    is_redis_py: bool,
    has_pinged: bool,
    connect_time: Instant,
    /// The latest refusal in each namespace. The non-cluster endpoint has one entry for all of them.
    refusal_times: BTreeMap<Option<NamespaceId>, Instant>,
}

impl LostWatches {
    pub fn new(connect_time: Instant) -> Self {
        let refusal_times = BTreeMap::new();
        Self {
            is_enabled: false,
            is_redis_py: false,
            has_pinged: false,
            connect_time,
            refusal_times,
        }
    }

    pub fn set_library(&mut self, library: Library, version: &str, is_proxied: bool) {
        self.is_redis_py = library == Library::RedisPy;
        self.is_enabled = library.loses_watches(version, is_proxied);
    }

    pub fn record_ping(&mut self) {
        self.has_pinged = true;
    }
}

impl Session {
    /// Returns the error to send before this node closes the connection. A health check takes it for
    /// the reply to its `PING`, and raises it instead of reconnecting without the watch.
    pub(crate) fn get_lost_watch_notice(&self) -> Option<&'static [u8]> {
        let has_watch = !self.watched_keys.watches.is_empty()
            || self.proxy.as_ref().is_some_and(|proxy| proxy.watch.is_some());
        (has_watch && self.lost_watches.is_redis_py && self.lost_watches.has_pinged).then_some(
            b"-UNAVAILABLE the connection is closed, so its WATCH is lost; start the transaction again\r\n",
        )
    }

    /// Records an `EXEC` on `slot`. Returns whether it must be refused, if it writes.
    pub(super) fn take_lost_watch_refusal(&mut self, slot: u16) -> bool {
        let (server, watches) = (&self.worker.server, &mut self.lost_watches);
        let support = server.cluster.get_client_support();
        if !watches.is_enabled {
            return false;
        }
        // A node that was declared failed has closed all of its connections.
        let recovery_time = server.cluster.get_incarnation().get_start_time();
        let recovery_time =
            recovery_time.filter(|time| time.elapsed() < ClientSupport::SLOT_MAP_LIFETIME);
        let Some(failure_time) = support.get_failure_time().max(recovery_time) else {
            return false;
        };
        let namespace = self.proxy.is_none().then(|| server.slot_map.get_namespace(slot));
        let may_have_reconnected = match namespace {
            Some(namespace) => {
                recovery_time.is_some() || support.has_owner_changed_recently(namespace)
            }
            None => watches.connect_time + MAX_DETECTION_DELAY > failure_time,
        };
        may_have_reconnected
            && failure_time.elapsed() < ClientSupport::SLOT_MAP_LIFETIME
            && watches.refusal_times.insert(namespace, Instant::now()) < Some(failure_time)
    }
}
