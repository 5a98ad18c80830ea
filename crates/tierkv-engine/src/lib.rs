//! One namespace for one ownership epoch: group commit, takeover, reads, garbage collection and
//! erasure. Rule names such as M1 and W4 refer to `docs/design/protocol.md`.
//!
//! A [`Namespace`] does not know whether it still owns its data. Its caller confirms ownership (R1)
//! before it replies with anything that the namespace read.
//!
//! Lock order: publication, then the write state, then the row state, then the collector.

#![forbid(unsafe_code)]

mod backoff;
mod backpressure;
mod backup;
mod claim_check;
mod clock;
mod cold_rows;
mod commit;
mod config;
mod cpu_prefetch;
mod direct_read;
mod download_window;
mod engine;
mod error;
mod expiring_keys;
mod expiry;
mod following_logs;
mod foreign_cache;
mod ingest;
mod known_commit;
mod large_value_limit;
mod ledger;
mod log;
mod log_reader;
mod log_replay;
mod maintenance;
mod manifest;
mod namespace;
mod prefix_drops;
mod publication;
mod published;
mod read;
mod recovery;
mod replica;
mod rows;
mod scan;
mod settings;
mod shared_reads;
mod snapshot;
mod snapshots;
mod standby;
mod statistics;
mod store_retries;
mod stored_snapshot;
mod stream;
mod swap_requests;
mod takeover;
mod unlocated_batches;
mod upload_stalls;
mod write;

pub use backpressure::{Backlog, BackpressureToken};
pub use backup::{
    BackupConnector, SourceMarkers, TOOL_UPLOAD_LEASE, UnknownSource, find_cluster_record,
    is_source_store, probe_source_store, read_unless_absent,
};
pub use clock::{MAX_CLOCK_LEAD_MS, PeerClock, TimeBounds, TimeSource};
pub use cold_rows::CLIENT_TIMEOUT_REASON;
pub use commit::{CommitWitnesses, Horizon, Mark};
pub use config::{CommitMode, EngineConfig};
pub use direct_read::{DirectRead, RowLoad};
pub use engine::{Engine, RollbackGuard};
pub use error::{EngineError, ReadError, TreeError, WriteError};
pub use expiry::{ReadSequence, TransactionTime};
pub use following_logs::{FollowingLogs, parse_following_log_name, read_head_with_following_logs};
pub use foreign_cache::ForeignCache;
pub use ingest::{
    BuildSummary, CommitProgress, CommitRequest, ExportOverrides, IngestBuilder, IngestError,
    IngestState, IngestTarget, limit_uploads,
};
pub use known_commit::KnownCommit;
pub use ledger::{
    ErasureState, Source, SourceError, add_log_expiry_entries, set_published_entry_times,
};
pub use log_reader::LogReader;
pub use log_replay::{LogReread, read_logged_records, read_logs, reread_source_logs};
pub use maintenance::PeerPurger;
pub use manifest::{
    Head, ManifestObject, PairedManifest, initialize_cluster, read_cluster_record, read_head,
    read_manifest_object, read_pair_head, read_required_cluster_record, update_cluster_record,
};
pub use namespace::Namespace;
pub use read::Read;
pub use recovery::{EpochAllocator, rebuild_provisional_runs};
pub use replica::{
    FeedEndpoint, FeedMessage, FeedPublisher, FeedQueue, FeedSubscriber, ReadScope, Replica,
    ReplicaReader, ReplicaRefusal, TreeVersion,
};
pub use scan::ScanResult;
pub use settings::ClusterSettings;
pub use snapshot::{LoadedRead, Snapshot};
pub use snapshots::{BarrierReader, MAX_MANUAL_SNAPSHOT_COUNT, SnapshotSchedule, check_restorable};
pub use statistics::{EngineStatistics, NamespaceStatistics};
pub use store_retries::{is_transient, retry_read};
pub use stored_snapshot::StoredSnapshot;
pub use stream::{StreamTail, TakeoverAnnouncement};
pub use takeover::{Activation, Claim, PublishedActivation};
pub use tierkv_tree::{WarmUpOutcome, WarmUpRole, WarmUpStatistics};
pub use unlocated_batches::mask_unlocated_batches;
pub use upload_stalls::UploadStallMeter;
pub use write::{
    Admission, BlockPolicy, Evaluated, ImportedFields, Outcome, Progress, RowFilter, Ticket,
    Transaction, Watch, WriteRequest,
};
