//! Which namespaces a node's `SCAN` and `DBSIZE` cover. See `journal/keyspace-commands.md`.
//!
//! A client runs them on each node of its slot map, in any order. So a node lists every namespace
//! that it had while a scan was running anywhere, and those of the nodes that the client may lack.

use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_engine::{StoredSnapshot, has_following_logs};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::{Instant, sleep};

use super::history::MAX_SLOT_MAP_AGE;
use super::{ClientSlotMap, ClientSupport, SlotMapVersion, can_send_client_requests};
use crate::membership::Member;
use crate::transport::{Attempts, Body, RequestKind};

/// With `MAX_SCAN_GAP`, this lets a client pause for 60 s between two nodes.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);
const ANNOUNCEMENT_ATTEMPTS: Attempts = Attempts::new(10, 100);
const ANNOUNCEMENT_CONCURRENCY: usize = 64;
const VISIBILITY_TIMEOUT: Duration = Duration::from_secs(2);
const VISIBILITY_POLL_INTERVAL: Duration = Duration::from_millis(20);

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
    /// Returns the map of a client that loads it now or later.
    pub fn get_current_client_map(self) -> ClientSlotMap {
        let version = self.0.history.lock().get_version();
        ClientSlotMap { version, load_time: Instant::now() }
    }

    /// Returns the map to assume for a new connection, until it loads one.
    pub fn get_oldest_client_map(self) -> ClientSlotMap {
        let now = Instant::now();
        let version = self.0.history.lock().get_oldest_client_version(now);
        ClientSlotMap { version, load_time: now.checked_sub(MAX_SLOT_MAP_AGE).unwrap_or(now) }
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

    /// Opens the published state of another node's namespace, with every write that was acknowledged
    /// before this call. It fails if the head is older than the owner or this node knows it to be.
    pub async fn open_published_snapshot(
        self,
        namespace: NamespaceId,
    ) -> Result<StoredSnapshot, String> {
        let clients = self.0;
        let owner = clients.membership.get_owner(namespace);
        let inspect_owner = || async move {
            let owner = clients
                .membership
                .get_member(owner?)
                .filter(|owner| owner.is_live() && owner.key != clients.node.key)?;
            clients
                .transport
                .get_report(
                    &owner,
                    Body::Inspect(namespace.into()),
                    clients.transport.get_probe_attempts(),
                )
                .await
        };
        let (report, time) =
            tokio::join!(biased; inspect_owner(), clients.node.store.read_validated_time_ms());
        let validated_ms = time.map_err(|error| error.to_string())?;
        let head = clients
            .ownership
            .read_checked_head(namespace)
            .await
            .map_err(|error| error.to_string())?;
        let owner_sequence = report.map_or(0, |report| report.sequence);
        let sequence =
            clients.node.engine.read_commit_sequence(&head.manifest, owner_sequence).await;
        if sequence.map_err(|error| error.to_string())? < owner_sequence {
            return Err("the manifest is older than the one that the owner has published".into());
        }
        // Unless the named owner has answered, such a log may be acknowledged, and its manifest lost.
        let named_process_id = head.manifest.owner.as_ref().map(|owner| owner.process_id);
        let is_named_owner = report.map(|report| report.process_id) == named_process_id;
        if !is_named_owner
            && !head.manifest.is_released
            && has_following_logs(&clients.node.store, &head.manifest)
                .await
                .map_err(|error| error.to_string())?
        {
            return Err("its last commit is unresolved until a takeover".into());
        }
        // The owner's clock decides expiry. Without `visible_batch`, `clock_ms` is only a lower bound.
        let now_ms = match report.filter(|_| !is_bug_planted("scan_uses_local_clock")) {
            Some(report) if report.visible_batch.is_some() && is_named_owner => report.clock_ms,
            Some(report) => report.clock_ms.max(validated_ms),
            None => validated_ms,
        };
        let context = clients.node.engine.get_tree_context().clone();
        let snapshot = StoredSnapshot::from_manifest(context, &head.manifest, now_ms).await;
        let snapshot = snapshot.map_err(|error| error.to_string())?;
        snapshot.mark_as_unpinned();

        // A batch is stored before the owner's reads see it, and a scan must not see it earlier.
        let mut visible_batch = report.and_then(|report| report.visible_batch);
        let (last_batch, mut delay) = (snapshot.get_last_batch(), Duration::ZERO);
        let deadline = Instant::now() + VISIBILITY_TIMEOUT;
        while visible_batch.is_some_and(|batch| batch < last_batch)
            && !is_bug_planted("scan_sees_invisible_batch")
        {
            if Instant::now() >= deadline {
                return Err(format!("batch {last_batch} is not yet visible at its owner"));
            }
            sleep(std::mem::replace(&mut delay, VISIBILITY_POLL_INTERVAL)).await;
            visible_batch = inspect_owner().await.ok_or("its owner does not answer")?.visible_batch;
        }
        Ok(snapshot)
    }

    /// Returns whether this node must list the keys of `namespace` although another node owns it.
    pub fn is_in_scan_scope(self, scope: ScanScope, namespace: NamespaceId) -> bool {
        // A restarted node has no history, but is again the target of the namespaces that it had.
        self.0.placement.is_target(namespace) || self.0.history.lock().is_in_scope(scope, namespace)
    }
}
