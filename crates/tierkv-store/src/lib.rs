//! The one layer through which a node reaches the object store.
//!
//! A [`Backend`] sends exactly one request per call. [`Store`] adds proof of uploaded bytes,
//! deadlines, retries, hedging, merged fetches, a circuit breaker, rate limits and priorities.
//! [`MemoryBackend`] is a seeded, fault-injecting backend for tests and simulation.

#![forbid(unsafe_code)]

mod access;
mod backend;
mod clock;
mod clock_condition;
mod config;
mod digest;
mod error;
mod evidence;
mod executor;
mod gap_budget;
mod large_transfers;
mod listing;
mod memory;
mod merge;
mod probe;
mod statistics;
mod store;
mod traffic;
mod unresolved_uploads;
mod upload;
mod upload_gate;
mod verified_read;

pub use backend::{
    Backend, BackendError, ChecksumAlgorithm, Condition, ETag, LifecycleState, ListEntry, ListPage,
    ListStart, MAX_DELETE_KEY_COUNT, Method, Object, ObjectMetadata, RangeReply, Upload,
};
pub use clock::{ClockError, ClockSample, STORE_CLOCK_TOLERANCE_MS};
pub use clock_condition::ClockLimit;
pub use config::{HedgeConfig, HedgePolicy, Priority, StoreConfig};
pub use error::StoreError;
pub use evidence::DamageEvidence;
pub use listing::ListedName;
pub use memory::{Fault, FaultRule, Latency, MemoryBackend, MemoryStatistics, Mutation, Objects};
pub use probe::{ProbeError, UploadProof};
pub use statistics::StoreStatistics;
pub use store::Store;
pub use unresolved_uploads::MAX_REQUEST_LIFETIME;
pub use upload::PutOutcome;
pub use verified_read::Download;
