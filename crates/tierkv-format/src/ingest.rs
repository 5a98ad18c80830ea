//! The state of a bulk ingest in the manifest. See `docs/design/ingest.md`.

use serde::Serialize;

use crate::id::SegmentId;

/// The upper two bits of every ingest ID. No ownership epoch or stream ID has them.
const INGEST_TAG: u64 = 0b01;

/// An open ingest. A namespace has at most one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, prost::Message)]
pub struct IngestInfo {
    /// The `epoch` in the IDs of its objects. It is never reused.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    /// Chosen by the client, so that it can repeat its requests.
    #[prost(fixed64, tag = "2")]
    pub job_id: u64,
    /// The ingested run is newer than the batches through this one, and older than all later ones.
    #[prost(uint64, tag = "3")]
    pub barrier_batch: u64,
    /// The namespace clock at the start. The ingest expires `erasure_deadline / 16` later.
    #[prost(uint64, tag = "4")]
    pub start_ms: u64,
    /// The run must hold no key or field whose deletion became visible at or after this time.
    #[prost(uint64, tag = "5")]
    pub cutoff_ms: u64,
    /// The ingest may commit although the ledger's floor is above `cutoff_ms`.
    #[prost(bool, tag = "6")]
    pub accepts_lost_deletes: bool,
    /// The batches through this one were visible before `cutoff_ms`, so their ledger entries drop
    /// nothing, even those without a time. A writer that omits it only makes more entries apply.
    #[prost(uint64, tag = "7")]
    pub last_batch_before_cutoff: u64,
    /// `erasure_deadline / 16` at the start. No builder uploads for longer. Earlier releases omit it.
    #[prost(uint64, optional, tag = "20")]
    pub lifetime_ms: Option<u64>,
    /// The entries of ERASE drop nothing. A writer that omits it only makes more entries apply.
    #[prost(bool, tag = "21")]
    pub restores_erased: bool,
    /// For a restore, the batch of its snapshot. Exactly the ledger entries after it apply (K6).
    #[prost(uint64, optional, tag = "22")]
    pub snapshot_batch: Option<u64>,
    /// Every write before this time is below the barrier. Release 0.2.0 omits it.
    #[prost(uint64, tag = "23")]
    pub flush_start_ms: u64,
    /// The drops before the barrier remove no row.
    #[prost(bool, tag = "24")]
    pub ignores_drops: bool,
}

impl IngestInfo {
    /// Returns the namespace time after which no builder uploads, if it is known.
    pub fn get_expiry_ms(&self) -> Option<u64> {
        self.lifetime_ms.map(|lifetime_ms| self.start_ms.saturating_add(lifetime_ms))
    }

    pub fn create_id(random: u64) -> u64 {
        INGEST_TAG << 62 | random >> 2
    }
}

impl SegmentId {
    /// Returns the ID of the ingest whose builder uploaded this object, if one did.
    pub fn get_ingest_id(self) -> Option<u64> {
        (self.epoch >> 62 == INGEST_TAG).then_some(self.epoch)
    }
}
