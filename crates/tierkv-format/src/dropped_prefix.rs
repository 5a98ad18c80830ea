//! The deletion of all keys with a prefix. See `docs/design/protocol.md`, rules J1 to J4.

use bytes::Bytes;
use serde::Serialize;

use crate::key::{Key, is_request};

pub const MAX_PREFIX_BYTES: usize = 128;

#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
#[prost(skip_debug)]
pub struct DroppedPrefix {
    /// Increases by one with each drop in the namespace.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// Chosen by the client, so that it can repeat its request.
    #[prost(fixed64, tag = "2")]
    pub job_id: u64,
    #[prost(bytes = "bytes", tag = "3")]
    #[serde(skip)]
    pub prefix: Bytes,
    /// The keys are absent from the runs through this batch. For a source, the next batch deleted them.
    #[prost(uint64, tag = "4")]
    pub batch: u64,
    /// At or after the instant at which the drop became visible (L2). A later swap sets it.
    #[prost(uint64, optional, tag = "5")]
    pub visible_ms: Option<u64>,
}

impl DroppedPrefix {
    #[inline]
    pub fn matches_key(&self, key: Key<'_>) -> bool {
        key.bytes.starts_with(&self.prefix) && !is_request(key.position)
    }

    /// Returns whether the drop may have become visible at or after `time_ms`.
    pub fn is_since(&self, time_ms: u64) -> bool {
        self.visible_ms.is_none_or(|visible_ms| visible_ms >= time_ms)
    }

    /// Returns whether it applies to a source of `cutoff_ms` that ends with `last_batch`, and whose
    /// rows were written after the deletions through `included_batch` (L2, L3).
    pub fn applies_to_source(
        &self,
        cutoff_ms: u64,
        last_batch: Option<u64>,
        included_batch: u64,
    ) -> bool {
        last_batch.is_some_and(|batch| batch <= self.batch)
            || (included_batch <= self.batch && self.is_since(cutoff_ms))
    }
}

impl std::fmt::Debug for DroppedPrefix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "DroppedPrefix(number {}, batch {})", self.number, self.batch)
    }
}
