//! The RAM and SSD cache tiers. Any failure of a cache is a miss, never a wrong answer.

mod directory;
pub mod disk;
mod ram;
mod ssd;

pub use directory::{CacheDirectory, DirectoryError};
pub use disk::{
    Disk, DiskFaults, DiskSet, LocalDisk, MemoryDisk, ReadMethod, StallableDisk, identify_location,
};
pub use ram::{
    AppendHint, BloomProbe, CacheLoan, FillVersion, FilterDemand, FilterHandle, FilterSlot, Guard,
    LockedIndex, Lookup, MetadataCache, MetadataKey, OwnedRow, PinnedFilters, PositionCounts,
    RamStatistics, Row, RowCache, RowIndex, RowSnapshot, SharedRow, Usage, prefetch_line,
    prefetch_value, preload_value,
};
pub use ssd::{
    AccessKind, COLD_HEAT, DEAD_HEAT, DiskCache, DiskCacheConfig, DiskStatistics, DiskUsage,
    FillSource, FirstReadListener, MAX_HEAT, READ_HEAT, ReadOrigin, RowLookup, RowRead,
    SLOW_READ_DURATION, SegmentFill, SegmentHandle, SegmentHeat, SegmentState, SpaceUsage,
    UNREAD_HEAT, UNUSED_HEAT,
};
