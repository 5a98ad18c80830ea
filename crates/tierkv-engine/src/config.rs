//! Engine settings.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::ledger::LedgerKey;
use tierkv_runtime::LiveSetting;

use crate::backup::BackupConnector;
use crate::settings::ClusterSettings;

/// How a batch reaches the store. `journal/commit-path.md` compares the modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitMode {
    /// Uploads a small log segment and the manifest in parallel, with a copy of the segment in the
    /// manifest (E1-E3). A large batch is committed sequentially.
    Embedded,
    /// Uploads the log segment, then the manifest. It sends each byte once instead of twice, and is
    /// not the default because it adds a PUT latency to every write. Choose it for a store that
    /// bills uploaded bytes.
    Sequential,
}

#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub commit_mode: CommitMode,
    /// The minimum time between the starts of two commits of a stream or namespace, unless a log is full.
    pub commit_interval: LiveSetting<Duration>,
    /// Sends this many copies of each commit request at once, and uses the first reply. Above 1 it
    /// lowers write latency and multiplies PUT cost, so the default is 1 with adaptive hedging.
    /// Raise it where write latency is worth the cost; see `journal/commit-path.md`.
    pub commit_copies: usize,
    /// A node with fewer namespaces commits each directly. For one, a stream would only add requests.
    pub min_stream_namespace_count: usize,
    /// The memory of unpublished writes, over all namespaces.
    pub write_queue_bytes: usize,
    /// The memory of published writes that are not in a sorted run, over all namespaces.
    pub memtable_memory_bytes: usize,
    /// The memory of the feeds, and of the rows that the trees of this node's replicas lack.
    pub replica_memory_bytes: usize,
    /// The memory of the large rows that reads have loaded and not yet rendered.
    pub read_memory_bytes: usize,
    /// The memory of the keys that are blocked after ERASE, over all namespaces.
    pub block_filter_bytes: usize,
    /// The log bytes after which one namespace flushes its dirty rows.
    pub memtable_bytes: usize,
    /// The number of log segments at which one namespace flushes its memtable. A takeover reads them.
    pub flush_log_count: usize,
    /// The length from which a value that is edited or paged counts as large.
    pub large_value_bytes: usize,
    /// Logs are merged instead of flushed until the changes reach this multiple of the large values.
    pub large_value_weight: usize,
    /// The number of merged logs at which they are flushed anyway. A takeover reads them.
    pub max_merged_log_count: usize,
    /// The size at which a batch takes no further writes.
    pub batch_bytes: usize,
    /// The number of compaction steps that run at once, over all namespaces.
    pub compaction_concurrency: usize,
    /// The longest time for which a due merge waits for more runs.
    pub max_merge_delay: Duration,
    pub read_timeout: LiveSetting<Duration>,
    /// How long callers wait for a write. A backlog that stays older makes new writes fail.
    pub write_timeout: Option<LiveSetting<Duration>>,
    /// How long an object outlives the last manifest that names it, for `verify` and `export`.
    pub gc_grace: LiveSetting<Duration>,
    pub orphan_scan_interval: LiveSetting<Duration>,
    /// How long the store may still apply the uploads of a process that has ended.
    pub late_upload_window: Duration,
    /// The bytes per second that the scrubber reads, over all namespaces. Zero disables it.
    pub scrub_bytes_per_second: LiveSetting<usize>,
    /// The pause between two passes of the scrubber.
    pub scrub_interval: LiveSetting<Duration>,
    /// `None` derives the key from the cluster's secret.
    pub ledger_key: Option<LedgerKey>,
    /// The values of the settings that the cluster record does not hold.
    pub default_settings: ClusterSettings,
    /// Without it, no delete is acknowledged while the cluster has a backup.
    pub backup_connector: Option<Arc<dyn BackupConnector>>,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            commit_mode: CommitMode::Embedded,
            commit_interval: Duration::from_millis(100).into(),
            commit_copies: 1,
            min_stream_namespace_count: 2,
            write_queue_bytes: 1_000_000_000,
            memtable_memory_bytes: 768 << 20,
            replica_memory_bytes: 512 << 20,
            read_memory_bytes: 256 << 20,
            block_filter_bytes: 256 << 20,
            memtable_bytes: 64 << 20,
            flush_log_count: 128,
            large_value_bytes: 16 << 10,
            large_value_weight: 1,
            max_merged_log_count: 64,
            batch_bytes: 4 << 20,
            compaction_concurrency: 4,
            max_merge_delay: Duration::from_secs(60),
            read_timeout: Duration::from_millis(1500).into(),
            write_timeout: None,
            gc_grace: Duration::from_secs(60).into(),
            orphan_scan_interval: Duration::from_secs(60 * 60).into(),
            late_upload_window: tierkv_store::MAX_REQUEST_LIFETIME,
            scrub_bytes_per_second: (4 << 20).into(),
            ledger_key: None,
            backup_connector: None,
            scrub_interval: Duration::from_secs(24 * 60 * 60).into(),
            default_settings: ClusterSettings::default(),
        }
    }
}
