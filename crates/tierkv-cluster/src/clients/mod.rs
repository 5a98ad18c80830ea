//! What nodes do together for clients: redirects, the state of the slots, and `FLUSHALL`.

mod flush;
mod owner_changes;
mod redirect;
mod slot_health;
mod usage;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::flush::{ClearGuard, FlushError};
use self::owner_changes::OwnerChanges;
pub(crate) use self::owner_changes::record_slot_map;
pub use self::slot_health::SlotHealth;
pub(crate) use self::usage::measure_usage;
use crate::local_node::LocalNode;
use crate::membership::Membership;
use crate::ownership::Ownership;
use crate::transport::{Body, ClientRequest, RequestKind, Transport};

pub(crate) struct ClientState {
    node: Arc<LocalNode>,
    transport: Arc<Transport>,
    membership: Arc<Membership>,
    ownership: Arc<Ownership>,

    owner_changes: Mutex<OwnerChanges>,
    clears: flush::Clears,
    liveness: redirect::LivenessCache,
    estimate_cache: usage::EstimateCache,
}

impl ClientState {
    pub fn new(ownership: Arc<Ownership>, is_after_crash: bool) -> Self {
        let node = ownership.node.clone();
        let owner_changes = Mutex::new(OwnerChanges {
            namespaces: vec![Default::default(); node.slot_map.get_namespace_count().into()],
            failure_time: is_after_crash.then(Instant::now),
        });
        Self {
            node,
            transport: ownership.transport.clone(),
            membership: ownership.membership.clone(),
            ownership,
            owner_changes,
            clears: Default::default(),
            liveness: Default::default(),
            estimate_cache: Default::default(),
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
            (self.0.owner_changes.lock().failure_time, self.0.node.start_time);
        let has_failed_peer = || {
            !self.0.membership.list_peers(|peer| peer.is_failed && !peer.is_terminated()).is_empty()
        };
        failure_time.or_else(|| {
            (start_time.elapsed() < Self::SLOT_MAP_LIFETIME && has_failed_peer())
                .then_some(start_time)
        })
    }
}

#[expect(clippy::large_enum_variant, reason = "it is returned once, and never stored")]
pub(crate) enum PeerReply {
    Immediate(Body),
    /// The result is sent as a [`Body::Outcome`].
    Deferred(BoxFuture<'static, bool>),
}

/// Returns `None` if `request` is invalid.
pub(crate) fn handle_request(clients: &ClientState, request: ClientRequest) -> Option<PeerReply> {
    Some(PeerReply::Immediate(match request.kind? {
        RequestKind::Scanning(())
        | RequestKind::RedirectedWrite(())
        | RequestKind::OvertakenWrites(()) => Body::Outcome(true),
        RequestKind::CheckSlotMaps(()) => Body::Outcome(false),
        RequestKind::PrepareClear(number) => {
            flush::prepare_clear(clients, clients.node.parse_namespace(number)?)
        }
        RequestKind::Clear(token) => match flush::start_clear(clients, token) {
            Some(commit) => return Some(PeerReply::Deferred(commit.boxed())),
            None => Body::Outcome(false),
        },
    }))
}
