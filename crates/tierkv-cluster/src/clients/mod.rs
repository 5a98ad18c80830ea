//! What nodes do together for Redis Cluster clients, whose slot maps can be stale: redirects,
//! commands on the whole keyspace, and the order of redirected writes.

mod flush;
mod history;
mod key_filter;
mod redirect;
mod scan;
mod sent_maps;
mod slot_health;
mod write_order;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_format::FeatureSet;
use tokio::time::Instant;

pub use self::flush::{ClearGuard, FlushError};
use self::history::SlotMapHistory;
pub use self::history::SlotMapVersion;
pub(crate) use self::history::record_slot_map;
pub use self::scan::ScanScope;
pub use self::slot_health::SlotHealth;
pub use self::write_order::WriteArrival;
use crate::local_node::LocalNode;
use crate::membership::Membership;
use crate::ownership::Ownership;
use crate::placement::Placement;
use crate::transport::{Body, ClientRequest, Origin, RequestKind, Transport};

pub(crate) struct ClientState {
    node: Arc<LocalNode>,
    transport: Arc<Transport>,
    membership: Arc<Membership>,
    placement: Arc<Placement>,
    ownership: Arc<Ownership>,

    history: Mutex<SlotMapHistory>,
    sent_maps: Mutex<Option<sent_maps::SentMaps>>,
    announcer: scan::Announcer,
    clears: flush::Clears,
    liveness: redirect::LivenessCache,
    write_order: write_order::WriteOrder,
}

impl ClientState {
    pub fn new(ownership: Arc<Ownership>, is_restart: bool, is_after_crash: bool) -> Self {
        let node = ownership.node.clone();
        let mut history =
            SlotMapHistory::new(node.key, node.process_id, node.slot_map.get_namespace_count());
        history.has_lost_process = is_restart;
        history.failure_time = is_after_crash.then(Instant::now);
        Self {
            node,
            transport: ownership.transport.clone(),
            membership: ownership.membership.clone(),
            placement: ownership.placement.clone(),
            ownership,
            history: Mutex::new(history),
            sent_maps: Default::default(),
            announcer: Default::default(),
            clears: Default::default(),
            liveness: Default::default(),
            write_order: Default::default(),
        }
    }
}

/// The operations of this module, from [`Cluster::get_client_support`](crate::Cluster::get_client_support).
#[derive(Clone, Copy)]
pub struct ClientSupport<'a>(pub(crate) &'a ClientState);

impl ClientSupport<'_> {
    /// Returns when this process last saw an owner fail, or started after a crash of any node.
    pub fn get_failure_time(self) -> Option<Instant> {
        let (failure_time, start_time) =
            (self.0.history.lock().failure_time, self.0.node.start_time);
        let has_failed_peer = || {
            !self.0.membership.list_peers(|peer| peer.is_failed && !peer.is_terminated()).is_empty()
        };
        failure_time.or_else(|| {
            (start_time.elapsed() < Self::SLOT_MAP_LIFETIME && has_failed_peer())
                .then_some(start_time)
        })
    }

    pub fn has_replica_port(self) -> bool {
        self.0.node.config.replica_port.is_some()
    }
}

/// Returns whether every node understands a [`ClientRequest`]. Release 0.1.0 does not.
fn has_client_requests(clients: &ClientState) -> bool {
    clients.node.engine.get_features() != FeatureSet::EMPTY
}

/// Like [`has_client_requests`], but also true before `tierkv upgrade` once no node of release 0.1.0
/// may be running. In that case it reads the whole view.
fn can_send_client_requests(clients: &ClientState) -> bool {
    has_client_requests(clients)
        || clients
            .membership
            .list_peers(|peer| {
                peer.supported_features == FeatureSet::EMPTY && !peer.is_terminated()
            })
            .is_empty()
}

pub(crate) enum PeerReply {
    Immediate(Body),
    /// The result is sent as a [`Body::Outcome`].
    Deferred(BoxFuture<'static, bool>),
}

/// Returns `None` if `request` is invalid.
pub(crate) fn handle_request(
    clients: &ClientState,
    origin: Origin,
    request: ClientRequest,
) -> Option<PeerReply> {
    Some(PeerReply::Immediate(match request.kind? {
        RequestKind::Scanning(()) => {
            clients.history.lock().record_scan(Instant::now());
            Body::Outcome(true)
        }
        RequestKind::CheckSlotMaps(check) => {
            Body::Outcome(sent_maps::check_sent_maps(clients, &check))
        }
        RequestKind::PrepareClear(number) => {
            flush::prepare_clear(clients, clients.node.parse_namespace(number)?)
        }
        RequestKind::Clear(token) => match flush::start_clear(clients, token) {
            Some(commit) => return Some(PeerReply::Deferred(commit.boxed())),
            None => Body::Outcome(false),
        },
        RequestKind::RedirectedWrite(write) => {
            Body::Outcome(clients.write_order.record_redirect(origin, &write))
        }
        RequestKind::OvertakenWrites(list) => {
            let (order, node) = (&clients.write_order, &clients.node);
            Body::Outcome(match list.namespace {
                None => order.record_overtaken_writes(origin, &list.writes),
                Some(number) => {
                    let namespace = node.parse_namespace(number)?;
                    order.record_returned_writes(node.key, namespace, &list.returned_writes)
                }
            })
        }
    }))
}
