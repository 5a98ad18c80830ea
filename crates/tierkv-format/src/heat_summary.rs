//! Which positions were cached and read, as a hint for warming an empty cache. See
//! `crates/tierkv-format/formats/run-index.md`.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Serialize;

use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::key::Position;
use crate::run_index::ObjectInfo;

const HEAT_SUMMARY: Envelope = Envelope { name: "heat summary", magic: *b"TKVH", version: 1 };

/// Names the heat summary of a range of positions.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct HeatInfo {
    #[prost(fixed64, tag = "1")]
    pub first_position: Position,
    #[prost(fixed64, tag = "2")]
    pub last_position: Position,
    #[prost(message, required, tag = "3")]
    pub object: ObjectInfo,
    /// The number of rows with heat 1, 2 and so on.
    #[prost(uint64, repeated, tag = "4")]
    pub row_counts: Vec<u64>,
}

impl HeatInfo {
    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=self.last_position
    }
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct HeatSection {
    #[prost(fixed64, tag = "1")]
    pub first_position: Position,
    #[prost(fixed64, tag = "2")]
    pub last_position: Position,
    /// The rows, in the encoding of the SSD cache.
    #[prost(bytes = "bytes", tag = "3")]
    pub rows: Bytes,
}

impl HeatSection {
    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=self.last_position
    }
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct HeatSummary {
    /// In position order; neighbors overlap by at most one truncated position. Each can be decoded by itself.
    #[prost(message, repeated, tag = "1")]
    pub sections: Vec<HeatSection>,
}

impl HeatSummary {
    pub fn to_bytes(&self) -> Bytes {
        HEAT_SUMMARY.encode(self)
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        HEAT_SUMMARY.decode(bytes)
    }
}
