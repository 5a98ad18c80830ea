//! Loading files into a cluster, and writing a cluster's data to files. See `docs/guide/import-export.md`.

#![forbid(unsafe_code)]

mod connection;
mod durable_file;
mod erasure_case;
mod export;
mod export_manifest;
mod export_output;
mod export_run;
mod export_scan;
mod generate;
mod import;
mod ingest;
mod members;
mod progress;
mod slot_owners;
mod snapshot_file;
mod sorter;
mod warm;

pub use connection::Connection;
pub use erasure_case::{CaseOptions, EraseSummary, ErasureReport, check_case, erase_case};
pub use export::{ExportOptions, ExportSummary, export_cluster};
pub use export_output::ExportOutput;
pub use generate::{GenerateOptions, generate_runs};
pub use import::{
    BulkOptions, Comparison, ImportOptions, ImportSummary, Migration, MigrationOptions,
    StagedSources, StateLock, abort_migrations, import_files, ingest_files,
};
pub use ingest::OwnerClient;
pub use progress::Progress;
pub use sorter::{RecordSorter, SortedRecords};
pub use warm::{WarmSummary, warm_prefix};
