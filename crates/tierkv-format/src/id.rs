//! Segment IDs and object keys. Keys are relative to the cluster's prefix.

use std::fmt;

use crate::key::NamespaceId;

/// The key of the cluster record.
pub const CLUSTER_RECORD_KEY: &str = "cluster";
pub const CLUSTER_RECORD_COPY_KEY: &str = "cluster-copy";

/// The SHA-1 of a script of `SCRIPT LOAD` follows it.
pub const SCRIPT_PREFIX: &str = "lua/sha1/";
/// Each `SCRIPT FLUSH` replaces this object.
pub const SCRIPT_GENERATION_KEY: &str = "lua/generation";

/// The start of the key of every stream log, and of no stream manifest.
pub const STREAM_LOG_PREFIX: &str = "w";
pub const STREAM_MANIFEST_PREFIX: &str = "s";

/// The number of key prefixes over which a namespace spreads its table objects.
const TABLE_PREFIX_COUNT: u64 = 16;

/// The name of an immutable object. It is never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message)]
pub struct SegmentId {
    /// The ownership epoch of the writer. For a stream log and its segments, the [`StreamId`].
    /// For the objects of a bulk ingest, its ID.
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    #[prost(fixed64, tag = "2")]
    pub random: u64,
}

/// Set in every stream ID, and in no ownership epoch.
const STREAM_BIT: u64 = 1 << 63;

/// The name of a commit stream. It is never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message)]
pub struct StreamId {
    #[prost(fixed64, tag = "1")]
    value: u64,
}

impl StreamId {
    pub fn new(random: u64) -> Self {
        Self { value: random | STREAM_BIT }
    }

    pub fn get_log_id(self, number: u32, attempt: u32) -> SegmentId {
        SegmentId { epoch: self.value, random: u64::from(number) << 32 | u64::from(attempt) }
    }

    pub fn get_log_prefix(self) -> String {
        format!("{STREAM_LOG_PREFIX}{self}/log/")
    }

    pub fn get_log_key(self, log: SegmentId) -> String {
        format!("{}{log}", self.get_log_prefix())
    }

    /// Returns the key of the object that holds the manifest with number `sequence`.
    pub fn get_manifest_key(self, sequence: u64) -> String {
        format!("{STREAM_MANIFEST_PREFIX}{self}/manifest/{}", sequence % 2)
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.value)
    }
}

impl serde::Serialize for StreamId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The directory of an immutable object. Run indexes and heat summaries are table objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SegmentKind {
    Log,
    Table,
}

impl SegmentId {
    /// Returns the ID of a log segment. Its upper 32 bits are the low bits of `batch`, so that
    /// a listing shows which batch an object holds that no intact manifest names.
    pub fn for_log(epoch: u64, batch: u64, random: u64) -> Self {
        Self { epoch, random: batch << 32 | random >> 32 }
    }

    /// Returns the stream, if this is the ID of a stream log.
    pub fn get_stream(self) -> Option<StreamId> {
        (self.epoch & STREAM_BIT != 0).then_some(StreamId { value: self.epoch })
    }

    /// Returns the number of a stream log, or the low bits of the batch of another log segment.
    pub fn get_log_number(self) -> u32 {
        (self.random >> 32) as u32
    }

    pub fn get_object_key(self, namespace: NamespaceId, kind: SegmentKind) -> String {
        match (kind, self.get_stream()) {
            (SegmentKind::Log, Some(stream)) => stream.get_log_key(self),
            (SegmentKind::Log, None) => format!("{}{self}", get_log_prefix(namespace)),
            (SegmentKind::Table, _) => {
                format!("{}{self}", get_table_prefix(namespace, self.random % TABLE_PREFIX_COUNT))
            }
        }
    }

    /// Parses the last component of an object key.
    pub fn parse_object_key(object_key: &str) -> Option<Self> {
        let name = object_key.rsplit('/').next()?;
        let (epoch, random) = name.split_once('-')?;
        let id = Self { epoch: epoch.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? };
        (id.to_string() == name).then_some(id)
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.epoch, self.random)
    }
}

impl serde::Serialize for SegmentId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

pub fn get_log_prefix(namespace: NamespaceId) -> String {
    format!("n{namespace:05}/log/")
}

fn get_table_prefix(namespace: NamespaceId, prefix_index: u64) -> String {
    format!("{prefix_index:x}{namespace:05}/table/")
}

/// Returns every prefix under which `namespace` stores immutable objects.
pub fn list_segment_prefixes(namespace: NamespaceId) -> impl Iterator<Item = String> {
    (0..TABLE_PREFIX_COUNT)
        .map(move |index| get_table_prefix(namespace, index))
        .chain([get_log_prefix(namespace)])
}

/// Returns the key of the object that holds the manifest with number `sequence`.
pub fn get_manifest_key(namespace: NamespaceId, sequence: u64) -> String {
    format!("n{namespace:05}/manifest/{}", sequence % 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn object_keys_round_trip_and_lie_under_a_listed_prefix() {
        let id = SegmentId { epoch: 7, random: 0xabc };
        assert_eq!(id.get_object_key(12, SegmentKind::Table), "c00012/table/7-0000000000000abc");
        for kind in [SegmentKind::Log, SegmentKind::Table] {
            let key = id.get_object_key(12, kind);
            assert_eq!(SegmentId::parse_object_key(&key), Some(id));
            assert!(list_segment_prefixes(12).any(|prefix| key.starts_with(&prefix)));
        }
        assert_eq!(SegmentId::parse_object_key("n00012/log/7-abc"), None);
    }
}
