//! Counters of all trees of a node, and the shape of one tree.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }
}

macro_rules! define_statistics {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// Totals since the node started. Cache hits are counted by the caches.
        #[derive(Clone, Debug, Default, Serialize)]
        pub struct TreeStatistics {
            $($(#[$documentation])* pub $name: u64,)*
        }

        #[derive(Default)]
        pub(crate) struct Counters {
            $(pub $name: Counter,)*
        }

        impl Counters {
            pub fn get_statistics(&self) -> TreeStatistics {
                TreeStatistics { $($name: self.$name.0.load(Ordering::Relaxed),)* }
            }
        }
    };
}

define_statistics! {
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
    flushes_total,
    flush_written_bytes_total,
    compaction_steps_total,
    compaction_written_bytes_total,
    /// Segments that compaction or repair replaced.
    replaced_segments_total,
    scrubbed_bytes_total,
    /// Objects that a read or the scrubber found corrupt or missing.
    damaged_objects_total,
    /// Damaged objects that were republished with no loss.
    repaired_objects_total,
    /// Damaged objects that passed their checksum again.
    recovered_objects_total,
    /// New objects that did not decode to their input, and were not published.
    rejected_outputs_total,
    warm_up_fetched_bytes_total,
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
