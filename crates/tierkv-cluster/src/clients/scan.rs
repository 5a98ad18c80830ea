//! Which namespaces a node's `SCAN` and `DBSIZE` cover. See `journal/keyspace-commands.md`.
//!
//! A client runs them on each node of its slot map, in any order. So a node lists every namespace
//! that it had while a scan was running anywhere, and those of the nodes that the client may lack.

use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::history::MAX_SCAN_GAP;
use super::{ClientSupport, SlotMapVersion, can_send_client_requests};
use crate::membership::Member;
use crate::transport::{Attempts, RequestKind};

/// With `MAX_SCAN_GAP`, this lets a client pause for 60 s between two nodes.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);
const ANNOUNCEMENT_ATTEMPTS: Attempts = Attempts::new(10, 100);
const ANNOUNCEMENT_CONCURRENCY: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct ScanScope {
    /// The version when the connection opened, or last loaded the slot map.
    pub client_version: SlotMapVersion,
    /// The version when the scan started, or an earlier one.
    pub start_version: SlotMapVersion,
}

#[derive(Default)]
pub(super) struct Announcer {
    /// The start of the latest announcement that every live peer acknowledged.
    last_time: Mutex<Option<Instant>>,
}

impl ClientSupport<'_> {
    pub fn get_slot_map_version(self) -> SlotMapVersion {
        self.0.history.lock().get_version()
    }

    /// Returns the version of a client that may lack every other node.
    pub fn get_first_slot_map_version(self) -> SlotMapVersion {
        self.0.history.lock().get_first_version()
    }

    /// Returns whether no client can be counting a namespace on a node that has lost it.
    pub fn is_map_settled(self) -> bool {
        let history = self.0.history.lock();
        history.has_only_local_node()
            || history.get_change_time().is_some_and(|time| time.elapsed() > MAX_SCAN_GAP)
    }

    /// Returns the version with this [tag](SlotMapVersion::get_tag), if this process has had one.
    /// Tags repeat, and the map of a stale client can have any age, so it gets the earliest.
    pub fn find_slot_map_version(self, tag: u64, is_client_stale: bool) -> Option<SlotMapVersion> {
        let history = self.0.history.lock();
        if is_client_stale { history.find_first_version(tag) } else { history.find_version(tag) }
    }

    /// Returns whether some slot map since `client_version` lacked a node that now has slots.
    pub fn may_lack_an_owner(self, client_version: SlotMapVersion) -> bool {
        self.0.history.lock().may_lack_an_owner(client_version)
    }

    /// Returns whether some namespace is not at its target, so that it can move at any time.
    pub fn is_move_pending(self) -> bool {
        let layout = self.0.placement.get_layout();
        let view = self.0.membership.lock_view();
        (self.0.node.list_namespaces())
            .any(|namespace| view.get_owner(namespace) != layout.get_target(namespace))
    }

    /// Makes sure that every live node knows of a running scan, and returns the earliest version at
    /// which that can have started. The error is the ID of a node that does not answer.
    pub async fn announce_scan(self, is_first_page: bool) -> Result<SlotMapVersion, String> {
        let (clients, now) = (self.0, Instant::now());
        let start_version = clients.history.lock().record_scan(now);
        let last_time = *clients.announcer.last_time.lock();
        let is_due =
            is_first_page || last_time.is_none_or(|time| now > time + ANNOUNCEMENT_INTERVAL);
        if !is_due || !can_send_client_requests(clients) || is_bug_planted("no_scan_announcement") {
            return Ok(start_version);
        }
        self.ask_live_peers(RequestKind::Scanning(())).await?;
        *clients.announcer.last_time.lock() = Some(now);
        Ok(start_version)
    }

    /// Returns whether no live peer denies `request`. The error is the ID of one that does not answer.
    pub(super) async fn ask_live_peers(self, request: RequestKind) -> Result<bool, String> {
        let (clients, request) = (self.0, &request);
        if !can_send_client_requests(clients) {
            return Ok(true);
        }
        let requests =
            clients.membership.list_peers(Member::is_live).into_iter().map(|peer| async move {
                match clients
                    .transport
                    .get_outcome(&peer, request.clone().into(), ANNOUNCEMENT_ATTEMPTS)
                    .await
                {
                    None if clients
                        .membership
                        .get_member(peer.key)
                        .is_some_and(|peer| peer.is_live()) =>
                    {
                        Err(peer.node_id.clone())
                    }
                    outcome => Ok(outcome != Some(false)),
                }
            });
        let mut results =
            stream::iter(requests.collect::<Vec<_>>()).buffer_unordered(ANNOUNCEMENT_CONCURRENCY);
        while let Some(is_affirmed) = results.next().await {
            if !is_affirmed? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether this node must list the keys of `namespace` although another node owns it.
    pub fn is_in_scan_scope(self, scope: ScanScope, namespace: NamespaceId) -> bool {
        // A restarted node has no history, but is again the target of the namespaces that it had.
        self.0.placement.is_target(namespace) || self.0.history.lock().is_in_scope(scope, namespace)
    }
}
