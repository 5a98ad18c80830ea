//! The RAM tier: the indexes of row versions and the metadata cache, both with lock-free readers.

mod block_pool;
mod bloom;
mod buckets;
mod filter_budget;
mod filter_pool;
mod loan;
mod metadata_cache;
mod prefetch;
mod reclaim;
mod row_cache;
mod row_index;
#[cfg(test)]
mod row_tests;
mod shard;
mod sync;
mod table;
#[cfg(test)]
mod tests;
mod usage;
mod version;
mod version_table;

pub use self::loan::CacheLoan;
pub use bloom::BloomProbe;
pub use filter_budget::PositionCounts;
pub use filter_pool::{FilterDemand, FilterHandle, FilterSlot, PinnedFilters};
pub use metadata_cache::{MetadataCache, MetadataKey};
pub use prefetch::{AppendHint, prefetch_line, prefetch_value, preload_value};
pub use reclaim::Guard;
pub use row_cache::RowCache;
pub use row_index::{FillVersion, LockedIndex, Lookup, RowIndex, RowSnapshot};
pub use table::RamStatistics;
pub use usage::Usage;
pub use version::{OwnedRow, Row, SharedRow};
