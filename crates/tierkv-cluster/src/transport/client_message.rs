//! The peer messages that serve clients' commands. See `crates/tierkv-cluster/formats/peer-messages.md`.

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ClientRequest {
    #[prost(oneof = "RequestKind", tags = "1, 2, 3, 4, 5, 6")]
    pub kind: Option<RequestKind>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub(crate) enum RequestKind {
    /// Only release 0.2.0 sends it.
    #[prost(message, tag = "1")]
    Scanning(()),
    /// Asks a namespace's owner for a [`ClearToken`]. Without one, the reply is an `Outcome` that
    /// says whether the recipient allows clears.
    #[prost(uint32, tag = "2")]
    PrepareClear(u32),
    /// The `Outcome` says whether a clear that started after the token was issued is committed.
    #[prost(message, tag = "3")]
    Clear(ClearToken),
    /// Only release 0.2.0 sends it.
    #[prost(message, tag = "4")]
    RedirectedWrite(()),
    /// Only release 0.2.0 sends it.
    #[prost(message, tag = "5")]
    CheckSlotMaps(()),
    /// Only release 0.2.0 sends it.
    #[prost(message, tag = "6")]
    OvertakenWrites(()),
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

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct KeyEstimate {
    #[prost(uint64, tag = 1)]
    pub(crate) namespace_count: u64,
    #[prost(uint64, tag = 2)]
    pub key_count: u64,
    #[prost(uint64, tag = 3)]
    pub expiring_key_count: u64,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct NodeUsage {
    #[prost(message, required, tag = 1)]
    pub keys: KeyEstimate,
    // 0.3.0 sends a count of connections with tag 2.
}
