//! Counters of all trees of a node, and the shape of one tree.

use serde::Serialize;
use tierkv_runtime::define_statistics;

define_statistics! {
    /// Totals since the node started. Cache hits are counted by the caches.
    pub struct TreeStatistics {}

    pub(crate) struct Counters {
        /// Blocks that lookups read from the object store.
        block_fetches_total,
        /// The fetched blocks that were for a client's read, not for a write or a prefetch.
        read_fetches_total,
        /// The fetched blocks that did not hold the key.
        false_positive_fetches_total,
        /// Filters and indexes read from the object store.
        metadata_fetches_total,
        /// The block and metadata fetches that no client's read waited for.
        non_read_fetches_total,
        /// Filter pages that lookups read from the SSD.
        filter_page_reads_total,
        /// Runs written from unflushed rows.
        flushes_total,
        /// Bytes that flushes uploaded.
        flush_written_bytes_total,
        /// Compaction steps whose output was uploaded.
        compaction_steps_total,
        /// Bytes that compaction uploaded.
        compaction_written_bytes_total,
        /// Segments that compaction or repair replaced.
        replaced_segments_total,
        /// Bytes that the scrubber read and verified.
        scrubbed_bytes_total,
        /// Objects that a read or the scrubber found corrupt or missing.
        damaged_objects_total,
        /// Damaged objects that were republished with no loss.
        repaired_objects_total,
        /// Damaged objects that passed their checksum again.
        recovered_objects_total,
        /// New objects that did not decode to their input, and were not published.
        rejected_outputs_total,
        /// Bytes downloaded to fill the caches in advance.
        warm_up_fetched_bytes_total,
    }
}

/// The size of one version of a tree.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TreeShape {
    pub run_count: usize,
    pub segment_count: u64,
    pub byte_count: u64,
    pub record_count: u64,
    pub damaged_range_count: usize,
}
