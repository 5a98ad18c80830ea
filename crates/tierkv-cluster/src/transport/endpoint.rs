//! The processes at the two ends of a message.

use std::net::SocketAddr;
use std::sync::Arc;

use super::message::{Body, MessageVersion};
use crate::hash::NodeKey;

/// Another process, and how messages are exchanged with it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Endpoint {
    pub key: NodeKey,
    pub process_id: u64,
    pub address: SocketAddr,
    pub version: MessageVersion,
}

impl Endpoint {
    /// Returns whether a message from `sender` comes from this process.
    pub fn is_sender(&self, sender: &Self) -> bool {
        (self.key, self.process_id, self.version) == (sender.key, sender.process_id, sender.version)
    }
}

/// A process to which messages can be sent.
pub(crate) trait Peer: Sync {
    /// Returns its endpoint, with the latest message version that it supports.
    fn to_endpoint(&self) -> Endpoint;
}

impl<P: Peer + Send> Peer for Arc<P> {
    fn to_endpoint(&self) -> Endpoint {
        P::to_endpoint(self)
    }
}

/// The source and ID of a received message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    pub sender: Endpoint,
    pub stream: u64,
    pub number: u64,
}

impl Origin {
    /// Returns whether the sender is a tool, or a process that has not registered yet.
    pub fn is_anonymous(&self) -> bool {
        self.sender.key == 0
    }
}

/// An authentic message for this process. Its sender is not checked yet.
pub(crate) struct Received {
    pub origin: Origin,
    pub sequence: u64,
    pub body: Body,
}
