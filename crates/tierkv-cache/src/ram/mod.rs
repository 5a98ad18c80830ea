//! The RAM tier: the indexes of row versions and the metadata cache, both with lock-free readers.

mod buckets;
mod metadata_cache;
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

pub use buckets::prefetch_line;
pub use metadata_cache::{MetadataCache, MetadataKey};
pub use reclaim::Guard;
pub use row_cache::RowCache;
pub use row_index::{FillVersion, LockedIndex, Lookup, RowIndex, RowSnapshot};
pub use table::RamStatistics;
pub use usage::Usage;
pub use version::{OwnedRow, Row, SharedRow};
