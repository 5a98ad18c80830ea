//! The memory budget of one node: its division into pools, and its check against resident memory.

use bytesize::ByteSize;

const MIB: usize = 1 << 20;
/// Below this, the program and its thread stacks leave no room for the pools.
pub const MIN_LIMIT_BYTES: usize = 128 * MIB;
/// The program, the allocator's pages of each thread, and the SSD cache's insert buffer.
const FIXED_RESERVE_BYTES: usize = 96 * MIB;
/// Each thread's heap keeps several MiB that other threads have freed, and more while it lacks CPU time.
const LIMIT_BYTES_PER_THREAD: usize = 64 * MIB;

/// The sizes that the operator chose. The others follow from the limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryOverrides {
    pub limit_bytes: Option<usize>,
    pub row_cache_bytes: Option<usize>,
    pub metadata_cache_bytes: Option<usize>,
    pub write_queue_bytes: Option<usize>,
    pub client_buffer_bytes: Option<usize>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MemoryError {
    #[error("memory_limit is {}, but a node needs at least {}", format_size(*.0), format_size(MIN_LIMIT_BYTES))]
    LimitTooLow(usize),
    #[error(
        "the memory pools need {}, but {limit_name} is {}; lower memory_cache, metadata_cache, \
         write_queue_limit or client_buffer_limit",
        format_size(*required_bytes),
        format_size(*limit_bytes)
    )]
    PoolsTooLarge { required_bytes: usize, limit_name: &'static str, limit_bytes: usize },
}

fn format_size(byte_count: usize) -> ByteSize {
    ByteSize(byte_count as u64)
}

/// The limit of each pool. Together with `reserve_bytes`, they add up to at most `limit_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    pub limit_bytes: usize,
    pub write_queue_bytes: usize,
    pub memtable_bytes: usize,
    pub compaction_bytes: usize,
    pub fetch_bytes: usize,
    /// The large rows that reads have loaded and not yet rendered.
    pub read_bytes: usize,
    pub client_buffer_bytes: usize,
    pub metadata_cache_bytes: usize,
    /// The size to which the metadata cache may grow, at the expense of the row cache.
    pub max_metadata_cache_bytes: usize,
    /// The SSD cache's indexes.
    pub disk_index_bytes: usize,
    /// The SSD cache's files that the disk has not written yet.
    pub disk_write_buffer_bytes: usize,
    /// The program, thread stacks and allocator fragmentation.
    pub reserve_bytes: usize,
    pub row_cache_bytes: usize,
}

impl MemoryBudget {
    /// Divides the limit, which defaults to half of `machine_bytes`. The default grows up to
    /// `machine_bytes` if the overrides need it.
    pub fn divide(machine_bytes: usize, overrides: MemoryOverrides) -> Result<Self, MemoryError> {
        Self::divide_limit(machine_bytes, overrides, None)
    }

    /// Is [`Self::divide`] for a running node, where the pools without a setting keep their sizes.
    pub fn resize(
        &self,
        machine_bytes: usize,
        overrides: MemoryOverrides,
    ) -> Result<Self, MemoryError> {
        Self::divide_limit(machine_bytes, overrides, Some(self))
    }

    fn divide_limit(
        machine_bytes: usize,
        overrides: MemoryOverrides,
        current: Option<&Self>,
    ) -> Result<Self, MemoryError> {
        let limit_bytes = overrides.limit_bytes.unwrap_or((machine_bytes / 2).max(MIN_LIMIT_BYTES));
        if limit_bytes < MIN_LIMIT_BYTES {
            return Err(MemoryError::LimitTooLow(limit_bytes));
        }
        // The reserve is 8% of a large limit. Where it is more, all other shares shrink alike.
        let reserve_bytes =
            (limit_bytes / 100 * 8).max(FIXED_RESERVE_BYTES.min(limit_bytes / 5 * 2));
        let get_share = |percent, cap_bytes| {
            usize::min((limit_bytes - reserve_bytes) / 92 * percent, cap_bytes)
        };
        let mut budget = Self {
            limit_bytes,
            write_queue_bytes: overrides.write_queue_bytes.unwrap_or(get_share(25, 1_000_000_000)),
            memtable_bytes: get_share(12, 2048 * MIB),
            compaction_bytes: get_share(10, 2048 * MIB),
            fetch_bytes: get_share(4, 512 * MIB),
            read_bytes: get_share(4, 512 * MIB),
            client_buffer_bytes: overrides.client_buffer_bytes.unwrap_or(get_share(8, 1024 * MIB)),
            metadata_cache_bytes: (overrides.metadata_cache_bytes)
                .unwrap_or(get_share(10, usize::MAX)),
            max_metadata_cache_bytes: 0,
            disk_index_bytes: get_share(3, usize::MAX),
            disk_write_buffer_bytes: 0,
            reserve_bytes,
            row_cache_bytes: overrides.row_cache_bytes.unwrap_or(0),
        };
        if let Some(current) = current {
            budget = Self {
                limit_bytes,
                reserve_bytes,
                write_queue_bytes: budget.write_queue_bytes,
                client_buffer_bytes: budget.client_buffer_bytes,
                metadata_cache_bytes: budget.metadata_cache_bytes,
                row_cache_bytes: budget.row_cache_bytes,
                ..*current
            };
        }
        let required_bytes = budget.get_total_bytes();
        let (limit_name, max_bytes) = match overrides.limit_bytes {
            Some(limit_bytes) => ("memory_limit", limit_bytes),
            None => ("the machine's memory", machine_bytes.max(limit_bytes)),
        };
        if required_bytes > max_bytes {
            let limit_bytes = max_bytes;
            return Err(MemoryError::PoolsTooLarge { required_bytes, limit_name, limit_bytes });
        }
        budget.limit_bytes = limit_bytes.max(required_bytes);
        let mut spare_bytes = budget.limit_bytes - required_bytes;
        if current.is_none() {
            // The write buffer works at any size, so it is not part of `required_bytes`.
            let max_buffer_bytes =
                overrides.row_cache_bytes.map_or(spare_bytes / 5, |_| spare_bytes);
            budget.disk_write_buffer_bytes = get_share(5, 512 * MIB).min(max_buffer_bytes);
            spare_bytes -= budget.disk_write_buffer_bytes;
        }
        budget.row_cache_bytes = overrides.row_cache_bytes.unwrap_or(spare_bytes);
        // A missing filter costs a large SSD read for each lookup, and a missing row a small one.
        let lendable_bytes = match (overrides.metadata_cache_bytes, overrides.row_cache_bytes) {
            (Some(_), _) => 0,
            (None, Some(_)) => spare_bytes,
            (None, None) => spare_bytes / 4 * 3,
        };
        budget.max_metadata_cache_bytes = budget.metadata_cache_bytes + lendable_bytes;
        Ok(budget)
    }

    fn get_total_bytes(&self) -> usize {
        [
            self.write_queue_bytes,
            self.memtable_bytes,
            self.compaction_bytes,
            self.fetch_bytes,
            self.read_bytes,
            self.client_buffer_bytes,
            self.metadata_cache_bytes,
            self.disk_index_bytes,
            self.disk_write_buffer_bytes,
            self.reserve_bytes,
            self.row_cache_bytes,
        ]
        .into_iter()
        .fold(0, usize::saturating_add)
    }

    /// Returns the most event loops whose heaps `reserve_bytes` covers.
    pub fn get_max_thread_count(&self) -> usize {
        self.limit_bytes / LIMIT_BYTES_PER_THREAD
    }

    /// Returns the resident memory above which the allocator must not keep freed memory.
    pub fn get_purge_threshold_bytes(&self) -> usize {
        self.limit_bytes - (self.limit_bytes / 2).min((self.limit_bytes / 10).max(512 * MIB))
    }

    /// Returns the budget that remains while the metadata cache uses `metadata_bytes`.
    pub fn lend_to_metadata_cache(mut self, metadata_bytes: usize) -> Self {
        let metadata_bytes = metadata_bytes.min(self.max_metadata_cache_bytes);
        self.metadata_cache_bytes = self.metadata_cache_bytes.max(metadata_bytes);
        self.row_cache_bytes -= self.get_total_bytes().saturating_sub(self.limit_bytes);
        self
    }

    /// Returns the row cache's next capacity, given the process's resident memory.
    ///
    /// The row cache shrinks by what other memory takes beyond 95% of the limit, and grows back in small
    /// steps, because freed memory leaves the resident set only after a delay.
    pub fn adjust_row_cache(
        &self,
        resident_bytes: usize,
        capacity_bytes: usize,
        used_bytes: usize,
    ) -> usize {
        let step_bytes = self.limit_bytes / 200;
        let target_bytes = self.limit_bytes - 10 * step_bytes;
        let capacity_bytes = if resident_bytes > target_bytes {
            let excess_bytes = resident_bytes - target_bytes;
            capacity_bytes.min(used_bytes).saturating_sub((excess_bytes / 2).max(step_bytes))
        } else if resident_bytes + 10 * step_bytes < target_bytes {
            capacity_bytes + step_bytes
        } else {
            capacity_bytes
        };
        // The hottest rows stay, so that cached reads continue during a store outage.
        capacity_bytes.clamp(self.row_cache_bytes / 8, self.row_cache_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: usize = 1 << 30;

    #[test]
    fn default_pools_fill_half_of_the_machine() {
        for machine_bytes in [256 * MIB, GIB, 24 * GIB, 1024 * GIB] {
            let budget = MemoryBudget::divide(machine_bytes, MemoryOverrides::default()).unwrap();
            assert_eq!(budget.get_total_bytes(), machine_bytes / 2);
            assert!(budget.row_cache_bytes > budget.limit_bytes / 12, "{budget:?}");
            let min_buffer_bytes = (budget.limit_bytes / 50).min(512 * MIB);
            assert!(budget.disk_write_buffer_bytes >= min_buffer_bytes, "{budget:?}");
        }
        let budget = MemoryBudget::divide(8 * GIB, MemoryOverrides::default()).unwrap();
        assert_eq!(budget.write_queue_bytes, 1_000_000_000);
    }

    #[test]
    fn resizing_to_the_initial_limit_restores_the_initial_budget() {
        let with_limit = |limit| MemoryOverrides { limit_bytes: Some(limit), ..Default::default() };
        let initial = MemoryBudget::divide(8 * GIB, with_limit(512 * MIB)).unwrap();
        for limit_bytes in [512 * MIB, 1024 * GIB] {
            let resized = initial.resize(8 * GIB, with_limit(limit_bytes)).unwrap();
            assert_eq!(resized.resize(8 * GIB, with_limit(512 * MIB)), Ok(initial));
        }
    }

    #[test]
    fn overrides_raise_only_the_default_limit() {
        let overrides = MemoryOverrides { row_cache_bytes: Some(14 * GIB), ..Default::default() };
        let budget = MemoryBudget::divide(24 * GIB, overrides).unwrap();
        assert_eq!(budget.row_cache_bytes, 14 * GIB);
        assert_eq!(budget.limit_bytes, budget.get_total_bytes());
        for (machine_bytes, limit_bytes) in [(24 * GIB, Some(15 * GIB)), (15 * GIB, None)] {
            let result =
                MemoryBudget::divide(machine_bytes, MemoryOverrides { limit_bytes, ..overrides });
            assert!(matches!(result, Err(MemoryError::PoolsTooLarge { .. })));
        }
        let overrides = MemoryOverrides { limit_bytes: Some(MIB), ..Default::default() };
        assert_eq!(MemoryBudget::divide(GIB, overrides), Err(MemoryError::LimitTooLow(MIB)));
    }

    #[test]
    fn metadata_cache_borrows_from_a_row_cache_of_default_size() {
        let divide = |overrides| MemoryBudget::divide(64 * GIB, overrides).unwrap();
        let budget = divide(MemoryOverrides::default());
        assert_eq!(budget.lend_to_metadata_cache(GIB), budget);
        let lent = budget.lend_to_metadata_cache(12 * GIB);
        assert_eq!((lent.metadata_cache_bytes, lent.get_total_bytes()), (12 * GIB, 32 * GIB));
        assert!(budget.lend_to_metadata_cache(64 * GIB).row_cache_bytes > 4 * GIB);

        let budget = divide(MemoryOverrides { row_cache_bytes: Some(GIB), ..Default::default() });
        let lent = budget.lend_to_metadata_cache(64 * GIB);
        assert_eq!((lent.row_cache_bytes, lent.get_total_bytes()), (GIB, 32 * GIB));
        let overrides = MemoryOverrides { metadata_cache_bytes: Some(GIB), ..Default::default() };
        assert_eq!(divide(overrides).max_metadata_cache_bytes, GIB);
    }

    #[test]
    fn row_cache_yields_to_other_memory_and_recovers() {
        let budget = MemoryBudget::divide(32 * GIB, MemoryOverrides::default()).unwrap();
        let mut capacity = budget.row_cache_bytes;
        let mut settle = |other_bytes: usize| {
            for _ in 0..1000 {
                capacity = budget.adjust_row_cache(other_bytes + capacity, capacity, capacity);
            }
            capacity
        };
        assert!((GIB..=9 * GIB / 4).contains(&settle(13 * GIB)));
        assert_eq!(settle(20 * GIB), budget.row_cache_bytes / 8);
        assert_eq!(settle(GIB), budget.row_cache_bytes);
    }
}
