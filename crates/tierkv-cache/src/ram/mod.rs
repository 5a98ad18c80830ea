//! The RAM tier: two caches on one concurrent hash table with lock-free readers.

mod buckets;
mod metadata_cache;
mod reclaim;
mod row_cache;
mod shard;
mod table;
#[cfg(test)]
mod tests;

pub use buckets::prefetch_line;
pub use metadata_cache::{MetadataCache, MetadataKey};
pub use reclaim::Guard;
pub use row_cache::RowCache;
pub use table::RamStatistics;
