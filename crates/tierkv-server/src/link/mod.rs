//! Peer links, which carry the commands of the non-cluster endpoint to their owners.
//!
//! Each worker thread opens at most one link to each node, on first use, and all its connections share
//! that link. See `docs/design/read.md`.

mod clock;
mod driver;
mod encrypted_stream;
mod framing;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod fuzzing;
mod handshake;
mod inbound;
mod mailbox;
mod message;
mod outbound;
mod outbound_end;
mod probe;
mod relay;
mod replacement;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tierkv_format::NamespaceId;

pub(crate) use self::clock::{ClockOffset, decode_time, encode_time};
pub(crate) use self::driver::{LinkBackend, LinkDriver, PlainBackend};
pub(crate) use self::encrypted_stream::LinkStream;
pub(crate) use self::inbound::{InboundLink, InboundRequest, RequestHandler, accept_links};
pub(crate) use self::mailbox::{LinkError, LinkEvent, Mailbox, ResponseSink};
pub(crate) use self::message::{
    ArrivalTimes, BatchHeader, ForwardedCommand, ForwardedWrite, ResponseHeader, decode_outcome,
    encode_outcome,
};
pub(crate) use self::outbound::Link;
pub(crate) use self::probe::probe_peer;
pub(crate) use self::table::LinkTable;

/// The format of a link's frames and of their bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(crate) enum LinkVersion {
    /// That of 0.2.0, for rolling upgrades. Each request has one response.
    Legacy = 0,
    Current = 1,
}

/// Whether a link's commands may still start. The lock is held while they do.
pub(crate) type LinkFence = Arc<Mutex<bool>>;

/// The state that all links of a node share.
pub(crate) struct LinkState {
    /// The highest epoch in which an owner was seen to serve each namespace.
    epochs: Box<[AtomicU64]>,
    relay_permits: relay::RelayPermits,
    /// By link ID.
    inbound_fences: Mutex<BTreeMap<u64, LinkFence>>,
}

impl LinkState {
    pub fn new(namespace_count: u16) -> Self {
        Self {
            epochs: (0..namespace_count).map(|_| AtomicU64::new(0)).collect(),
            relay_permits: Default::default(),
            inbound_fences: Mutex::default(),
        }
    }

    pub fn get_epoch(&self, namespace: NamespaceId) -> u64 {
        self.epochs[usize::from(namespace)].load(Ordering::Acquire)
    }

    pub fn record_epoch(&self, namespace: NamespaceId, epoch: u64) {
        self.epochs[usize::from(namespace)].fetch_max(epoch, Ordering::AcqRel);
    }

    /// Returns once the entry nodes have closed the links that this node relays. It then relays no more.
    pub async fn wait_for_relays(&self) {
        self.relay_permits.acquire_all().await;
    }

    pub fn count_inbound_links(&self) -> usize {
        self.inbound_fences.lock().len()
    }

    /// After this call, no further command of the inbound link `link_id` starts.
    fn fence_link(&self, link_id: u64) {
        let fence = self.inbound_fences.lock().get(&link_id).cloned();
        if let Some(is_open) = fence {
            *is_open.lock() = false;
            self.inbound_fences.lock().remove(&link_id);
        }
    }
}
