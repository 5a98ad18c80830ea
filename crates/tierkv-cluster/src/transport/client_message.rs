//! The peer messages that serve clients' commands. See `crates/tierkv-cluster/formats/peer-messages.md`.

use tierkv_format::Position;

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ClientRequest {
    #[prost(oneof = "RequestKind", tags = "1, 2, 3, 4, 5, 6")]
    pub kind: Option<RequestKind>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub(crate) enum RequestKind {
    /// The sender is serving a `SCAN`.
    #[prost(message, tag = "1")]
    Scanning(()),
    /// Asks a namespace's owner for a [`ClearToken`]. Without one, the reply is an `Outcome` that
    /// says whether the recipient allows clears.
    #[prost(uint32, tag = "2")]
    PrepareClear(u32),
    /// The `Outcome` says whether a clear that started after the token was issued is committed.
    #[prost(message, tag = "3")]
    Clear(ClearToken),
    /// The sender is about to redirect this write to the recipient.
    #[prost(message, tag = "4")]
    RedirectedWrite(WriteSummary),
    /// The `Outcome` says whether the recipient's slot maps all gave slots to these nodes.
    #[prost(message, tag = "5")]
    CheckSlotMaps(SlotMapCheck),
    /// The sender is handing over the namespace of these writes.
    #[prost(message, tag = "6")]
    OvertakenWrites(OvertakenWrites),
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct OvertakenWrites {
    #[prost(message, repeated, tag = "1")]
    pub writes: Vec<OvertakenWrite>,
    /// Writes that the recipient has redirected, and that are neither resent nor overtaken yet.
    #[prost(message, repeated, tag = "2")]
    pub returned_writes: Vec<WriteSummary>,
    /// The sender has started its last write of this namespace.
    #[prost(uint32, optional, tag = "3")]
    pub namespace: Option<u32>,
}

/// A redirected write that is not resent yet, although a direct write of its key has run.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct OvertakenWrite {
    #[prost(fixed64, tag = "1")]
    pub position: Position,
    #[prost(fixed64, tag = "2")]
    pub digest: u64,
    /// One of the key's other writes was no increment.
    #[prost(bool, tag = "3")]
    pub has_replacement: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SlotMapCheck {
    #[prost(fixed64, repeated, tag = "1")]
    pub nodes: Vec<u64>,
    /// Earlier builds ignore the maps that they sent longer ago. This build sends the maximum.
    #[prost(uint64, tag = "2")]
    pub max_age_ms: u64,
    /// The time since the sender's own map changed. An older map fails the check.
    #[prost(uint64, optional, tag = "3")]
    pub unchanged_ms: Option<u64>,
}

/// Permits one clear of a namespace, in one epoch and for a short time.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct ClearToken {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// The number of clears of the namespace that the owner's process had started.
    #[prost(uint64, tag = "3")]
    pub clear_count: u64,
    /// The owner's uptime when it issued the token.
    #[prost(uint64, tag = "4")]
    pub uptime_ms: u64,
    /// The process to which `clear_count` and `uptime_ms` belong.
    #[prost(fixed64, tag = "5")]
    pub process_id: u64,
}

/// Identifies a write without its keys or values.
#[derive(Clone, PartialEq, prost::Message)]
pub struct WriteSummary {
    #[prost(fixed64, repeated, tag = "1")]
    pub positions: Vec<Position>,
    /// A keyed hash of the arguments.
    #[prost(fixed64, tag = "2")]
    pub digest: u64,
    /// The connection at the sender, if its resends must arrive in order.
    #[prost(uint64, optional, tag = "3")]
    pub client_id: Option<u64>,
    /// The write's index among the commands of that connection.
    #[prost(uint64, tag = "4")]
    pub sequence: u64,
    /// In a returned write: it may never be resent, so no direct write overtakes it.
    #[prost(bool, tag = "5")]
    pub has_pipeline_ended: bool,
    /// Only a direct write can overtake it, so a record from a second node causes no conflict.
    #[prost(bool, tag = "6")]
    pub has_ordered_resends: bool,
}
