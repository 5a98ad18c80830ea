//! What nodes do together for Redis Cluster clients, whose slot maps can be stale: redirects,
//! commands on the whole keyspace, and the order of redirected writes.

mod flush;
mod history;
mod message;
mod redirect;
mod scan;
mod slot_health;
mod write_order;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_format::FeatureSet;
use tokio::time::Instant;

pub use self::flush::FlushError;
use self::history::SlotMapHistory;
pub use self::history::SlotMapVersion;
pub(crate) use self::history::record_slot_map;
use self::message::RequestKind;
pub use self::message::WriteSummary;
pub(crate) use self::message::{ClearToken, ClientRequest};
pub use self::scan::ScanScope;
pub use self::slot_health::SlotHealth;
use crate::member::Member;
use crate::message::Body;
use crate::node::Node;
use crate::rpc::Origin;

pub(crate) struct ClientState {
    history: Mutex<SlotMapHistory>,
    announcer: scan::Announcer,
    clears: flush::Clears,
    liveness: redirect::LivenessCache,
    write_order: write_order::WriteOrder,
}

impl ClientState {
    pub fn record_sent_map(&self, nodes: &[crate::member::NodeKey]) {
        self.history.lock().record_sent_map(nodes, tokio::time::Instant::now());
    }

    pub fn record_restart(&self) {
        self.history.lock().record_restart(tokio::time::Instant::now());
    }

    pub fn new(local: &Member, namespace_count: u16) -> Self {
        Self {
            history: Mutex::new(SlotMapHistory::new(local.key, local.process_id, namespace_count)),
            announcer: Default::default(),
            clears: Default::default(),
            liveness: Default::default(),
            write_order: Default::default(),
        }
    }
}

/// The operations of this module, from [`Cluster::get_client_support`](crate::Cluster::get_client_support).
#[derive(Clone, Copy)]
pub struct ClientSupport<'a>(pub(crate) &'a Node);

/// Returns whether every node understands a [`ClientRequest`]. Release 0.1.0 does not.
fn has_client_requests(node: &Node) -> bool {
    node.engine.get_features() != FeatureSet::EMPTY
}

/// Like [`has_client_requests`], but also true before `tierkv upgrade` once no node of release 0.1.0
/// may be running. In that case it reads the whole view.
fn can_send_client_requests(node: &Node) -> bool {
    has_client_requests(node)
        || node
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
    node: &Node,
    origin: Origin,
    request: ClientRequest,
) -> Option<PeerReply> {
    Some(PeerReply::Immediate(match request.kind? {
        RequestKind::Scanning(()) => {
            node.clients.history.lock().record_scan(Instant::now());
            Body::Outcome(true)
        }
        RequestKind::PrepareClear(number) => {
            flush::prepare_clear(node, node.parse_namespace(number)?)
        }
        RequestKind::Clear(token) => match flush::start_clear(node, token) {
            Some(commit) => return Some(PeerReply::Deferred(commit.boxed())),
            None => Body::Outcome(false),
        },
        RequestKind::RedirectedWrite(write) => {
            Body::Outcome(node.clients.write_order.record_redirect(origin, &write))
        }
    }))
}
