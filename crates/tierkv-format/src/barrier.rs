//! Snapshots, as boundaries that no merge crosses. See `docs/design/protocol.md`, rules K1 to K8.

use serde::Serialize;

/// The state of a namespace after one batch. It pins no object: merges rewrite the runs on each side.
#[derive(Clone, PartialEq, Eq, Serialize, prost::Message)]
pub struct Barrier {
    /// The same in every namespace: the requested or scheduled time, in Unix milliseconds.
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(bool, tag = "2")]
    pub is_scheduled: bool,
    #[prost(uint64, tag = "3")]
    pub batch: u64,
    /// The branch of `batch` (L3).
    #[prost(fixed64, tag = "4")]
    pub branch_id: u64,
    #[prost(uint64, optional, tag = "5")]
    pub cleared_through_batch: Option<u64>,
    /// Its runs have every write before this time, and none of those is above an excluded run (K4).
    #[prost(uint64, tag = "6")]
    pub start_ms: u64,
    /// Its runs have no write after this time.
    #[prost(uint64, tag = "7")]
    pub end_ms: u64,
    /// It also expires `erasure_deadline / 4` after `start_ms`.
    #[prost(uint64, tag = "8")]
    pub expiry_ms: u64,
    /// The runs through `batch` that ingests have committed since (K3).
    #[prost(fixed64, repeated, tag = "9")]
    pub excluded_run_ids: Vec<u64>,
    /// The number of the last drop that it reflects.
    #[prost(uint64, tag = "10")]
    pub drop_number: u64,
    /// The earliest expiry time in the rows that were ingested since, which have no restore entries (K7).
    #[prost(uint64, optional, tag = "11")]
    pub ingested_expiry_ms: Option<u64>,
}

impl Barrier {
    pub fn includes_run(&self, run_id: u64, last_batch: u64) -> bool {
        last_batch <= self.batch && !self.excluded_run_ids.contains(&run_id)
    }

    /// Returns false for a barrier that got the same ID after this one was deleted.
    pub fn is_same_state(&self, other: &Self) -> bool {
        (self.id, self.batch, self.end_ms) == (other.id, other.batch, other.end_ms)
    }
}

/// A snapshot at each multiple of `interval_ms` in Unix time. An interval of 0 schedules none.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct ScheduleEntry {
    #[prost(uint64, tag = "1")]
    pub interval_ms: u64,
    #[prost(uint64, tag = "2")]
    pub lifetime_ms: u64,
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct StoredSchedule {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<ScheduleEntry>,
}
