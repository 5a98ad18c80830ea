//! The owner's reports on the feed. See `crates/tierkv-cluster/formats/feed.md`.

use tierkv_format::SegmentId;

/// Some of the reads since the last report.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct ReadReport {
    #[prost(message, repeated, tag = "1")]
    pub samples: Vec<SampledKey>,
    #[prost(message, repeated, tag = "2")]
    pub rows: Vec<NewlyReadRow>,
}

#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct SampledKey {
    #[prost(fixed64, tag = "1")]
    pub position: u64,
    #[prost(bytes = "vec", tag = "2")]
    pub bytes: Vec<u8>,
}

#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct NewlyReadRow {
    #[prost(message, required, tag = "1")]
    pub segment: SegmentId,
    /// As it is stored in `segment`.
    #[prost(bytes = "vec", tag = "2")]
    pub record: Vec<u8>,
    /// The owner's caches lacked it.
    #[prost(bool, tag = "3")]
    pub is_fetched: bool,
    /// The CRC-64 of `record`.
    #[prost(fixed64, tag = "4")]
    pub checksum: u64,
}

/// The rows of a new segment that the owner has cached.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub(crate) struct HeatReport {
    #[prost(message, required, tag = "1")]
    pub segment: SegmentId,
    #[prost(fixed64, repeated, tag = "2")]
    pub positions: Vec<u64>,
    /// One byte for each of `positions`.
    #[prost(bytes = "vec", tag = "3")]
    pub heats: Vec<u8>,
}
