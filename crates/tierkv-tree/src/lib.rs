//! The sorted runs of one namespace. This crate knows nothing of manifest swaps or ownership.
//!
//! A [`Tree`] is an immutable version. Flush and compaction upload new objects and return a
//! [`TreeEdit`]; the caller applies it, publishes the resulting manifest, and deletes old objects.
//!
//! Invariants:
//! - Runs are ordered by age, and a lookup stops at the first run that holds the key or that may
//!   have held it in a damaged object. An unreadable object is never skipped (R3).
//! - A compaction merges adjacent runs, and drops tombstones only if no older run exists (G2).
//! - A merge records damage only of a segment that has failed every check for hours, and only if it
//!   can be withdrawn. Any other unreadable input stops the merge.

#![forbid(unsafe_code)]

mod barrier;
mod batch_lookup;
mod cache_fill;
mod cached_lookup;
mod compaction;
mod context;
mod damage;
mod dropped_prefixes;
mod edit;
mod error;
mod expiry_entries;
mod filters;
mod heat;
mod ingest;
mod inherited_heat;
mod ledger_scan;
mod log_checks;
mod lookup;
mod merge;
mod merged_heat;
mod output_check;
mod probe;
mod probe_table;
mod provisional;
mod reader;
mod recheck;
mod run;
mod run_builder;
mod scan;
mod scrub;
mod source;
mod stalled_lookup;
mod statistics;
mod suspects;
mod tree;
mod warm_up;
mod writer;

pub use compaction::{Compaction, MergePolicy, choose_filter_bits};
pub use context::{SegmentAllocator, TreeConfig, TreeContext};

pub use edit::TreeEdit;
pub use error::{EditConflict, ReadError};
pub use expiry_entries::{LedgerContext, insert_entries, list_expiry_entries};
pub use ingest::{DeletedData, IngestVerifier, MAX_COMMITTED_JOB_COUNT, VerifiedRun, VerifyError};
pub use ledger_scan::LedgerPage;
pub use log_checks::LogChecks;
pub use lookup::StartedLookup;
pub use provisional::{LogContent, ProvisionalRun, is_log_id_shared, merge_intact_logs};
pub use run_builder::{BuildError, RunBuilder, RunRange};
pub use scan::ScanPage;
pub use scrub::{DamagedObject, ScrubCursor, ScrubStep};
pub use statistics::{TreeShape, TreeStatistics};
pub use tree::Tree;
pub use warm_up::{WarmUpOutcome, WarmUpRole, WarmUpStatistics, WarmedRange};
pub use writer::FlushInput;
