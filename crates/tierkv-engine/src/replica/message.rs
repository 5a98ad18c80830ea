//! The messages of a feed. See `crates/tierkv-cluster/formats/feed.md`.

use bytes::Bytes;
use tierkv_format::stream::{DirectoryEntry, StreamLogInfo};
use tierkv_format::{Term, TreeManifest};

use crate::standby::{HeatReport, ReadReport};

/// Without a body, it is a heartbeat.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub struct FeedMessage {
    #[prost(uint32, tag = "1")]
    pub(crate) namespace: u32,
    /// The standby's number for the subscription, which its process never reuses.
    #[prost(uint64, tag = "2")]
    pub(crate) subscription: u64,
    #[prost(oneof = "FeedBody", tags = "3, 4, 5, 6, 7, 8, 20, 21")]
    pub(crate) body: Option<FeedBody>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
#[prost(skip_debug)]
pub(crate) enum FeedBody {
    /// From the standby.
    #[prost(message, tag = "3")]
    Subscribe(()),
    /// From the standby, once its replica has started.
    #[prost(message, tag = "4")]
    Ready(()),
    /// From either side.
    #[prost(message, tag = "5")]
    End(()),
    #[prost(message, tag = "6")]
    Accept(Accept),
    #[prost(message, tag = "7")]
    Batch(FedBatch),
    #[prost(message, tag = "8")]
    State(FedState),
    #[prost(message, tag = "20")]
    Reads(ReadReport),
    #[prost(message, tag = "21")]
    Heats(HeatReport),
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Accept {
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    /// The subscription gets every later batch.
    #[prost(uint64, tag = "2")]
    pub last_omitted_batch: u64,
}

/// A batch whose upload starts. It may never commit, and is sent again if it is encoded again.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct FedBatch {
    /// Outside a stream it has no offset or attachment, and no `encoded_log` if the batch has no record.
    #[prost(message, required, tag = "1")]
    pub entry: DirectoryEntry,
    #[prost(message, optional, tag = "2")]
    pub stream_log: Option<StreamLogInfo>,
    #[prost(bytes = "bytes", tag = "3")]
    pub segment: Bytes,
}

/// What the owner's reads see after a commit.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct FedState {
    #[prost(uint64, tag = "1")]
    pub visible_batch: u64,
    /// The published namespace clock.
    #[prost(uint64, tag = "2")]
    pub clock_ms: u64,
    /// Absent if it is unchanged.
    #[prost(message, optional, boxed, tag = "3")]
    pub manifest: Option<Box<FedManifest>>,
    #[prost(message, repeated, tag = "4")]
    pub samples: Vec<Sample>,
    /// A published or held time such that every request evaluated before it is visible (Q6).
    #[prost(uint64, tag = "5")]
    pub closed_ms: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct FedManifest {
    #[prost(uint64, tag = "1")]
    pub sequence: u64,
    #[prost(uint64, tag = "2")]
    pub flushed_batch: u64,
    /// Absent if it is unchanged.
    #[prost(message, optional, tag = "3")]
    pub tree: Option<TreeManifest>,
    /// `tree` may differ from the previous one in rows that no batch wrote, as after an ingest.
    #[prost(bool, tag = "4")]
    pub has_replaced_rows: bool,
    #[prost(message, optional, tag = "5")]
    pub term: Option<Term>,
}

/// The owner's answer for one key, as of a [`FedState`].
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct Sample {
    #[prost(fixed64, tag = "1")]
    pub position: u64,
    /// Absent if the answer holds for every key at `position`.
    #[prost(bytes = "vec", optional, tag = "2")]
    pub key: Option<Vec<u8>>,
    /// The checksum of the live record, if there is one.
    #[prost(fixed64, optional, tag = "3")]
    pub checksum: Option<u64>,
    #[prost(bool, tag = "4")]
    pub is_unflushed: bool,
}
