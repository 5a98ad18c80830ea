//! The positions that the published, unflushed batches wrote. Flushes and scans merge them into
//! record order, which the row index does not keep.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tierkv_cache::LockedIndex;
use tierkv_format::Position;
use tierkv_format::key::is_request;
use tierkv_runtime::{MemoryPool, Reservation};

use super::large_values::{LargeValues, LargeWrite};
use super::merged_positions::MergedPositions;
use super::page_memory::PageLoan;

struct DirtyBatch {
    number: u64,
    /// In order.
    positions: Arc<[Position]>,
    log_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct UnflushedSize {
    /// The log bytes of the batches that no running flush covers, without the rows that the next
    /// changes after a flush would log again.
    pub log_bytes: usize,
    pub memory_bytes: usize,
    /// The memory of the large rows in pages.
    pub paged_bytes: usize,
    /// The part of `paged_bytes` that `memory_bytes` omits, because a loan covers it.
    pub lent_bytes: usize,
    pub batch_count: usize,
    pub data_key_count: usize,
    /// The large values that a flush would write whole, and that their next changes would log whole.
    pub large_value_bytes: usize,
    /// The weighted log bytes, without the first whole copy of each of those values.
    pub change_bytes: usize,
    /// A merge of logs counts too.
    pub is_flush_running: bool,
}

pub(super) struct DirtyBatches {
    /// Oldest first.
    batches: Vec<DirtyBatch>,
    position_count: usize,
    log_bytes: usize,
    paged_bytes: usize,
    data_key_count: usize,
    /// The last batch of the running flush.
    flush_cut: Option<u64>,
    pub is_merging_logs: bool,
    /// Covers the batches that no running flush does.
    pub large_values: LargeValues,
    /// The running flush keeps the replaced versions allocated.
    pub is_holding_versions: bool,
    reservation: Reservation,
    pub loan: PageLoan,
}

impl DirtyBatches {
    pub fn new(pool: &MemoryPool, loan: PageLoan) -> Self {
        Self {
            batches: Vec::new(),
            position_count: 0,
            log_bytes: 0,
            paged_bytes: 0,
            data_key_count: 0,
            flush_cut: None,
            is_merging_logs: false,
            large_values: LargeValues::default(),
            is_holding_versions: false,
            reservation: pool.force_reserve(0),
            loan,
        }
    }

    pub fn add_batch<'a>(
        &mut self,
        number: u64,
        positions: Arc<[Position]>,
        log_bytes: usize,
        large_writes: impl Iterator<Item = LargeWrite<'a>>,
    ) {
        if !positions.is_empty() {
            self.position_count += positions.len();
            if Some(number) > self.flush_cut {
                self.log_bytes += log_bytes;
                self.large_values.add_batch(log_bytes, large_writes);
            }
            self.batches.push(DirtyBatch { number, positions, log_bytes });
        }
    }

    pub fn update_reservation(&mut self, index: &LockedIndex<'_, '_>) {
        let usage = index.sum_dirty_rows();
        let held_bytes = if self.is_holding_versions { index.get_replaced_bytes() } else { 0 };
        let paged_bytes = index.sum_large_paged_bytes();
        self.loan.resize(paged_bytes);
        let uncovered_bytes = paged_bytes - self.loan.get_byte_count();
        let row_bytes = usage.byte_count - usage.large_paged_bytes.saturating_sub(uncovered_bytes);
        let position_bytes = self.position_count * size_of::<Position>();
        let byte_count = row_bytes + held_bytes + position_bytes + self.large_values.chain_bytes;
        (self.paged_bytes, self.data_key_count) = (paged_bytes, usage.data_key_count);
        match byte_count.checked_sub(self.reservation.get_byte_count()) {
            _ if index.is_closed() => self.discard_batches(),
            Some(added_bytes) => self.reservation.force_grow(added_bytes),
            None => self.reservation.shrink(self.reservation.get_byte_count() - byte_count),
        }
    }

    pub fn get_size(&self) -> UnflushedSize {
        UnflushedSize {
            log_bytes: self.log_bytes.saturating_sub(self.loan.get_byte_count()),
            paged_bytes: self.paged_bytes,
            lent_bytes: self.loan.get_byte_count(),
            memory_bytes: self.reservation.get_byte_count(),
            batch_count: self.batches.len(),
            data_key_count: self.data_key_count,
            large_value_bytes: self.large_values.value_bytes,
            change_bytes: self.large_values.change_bytes,
            is_flush_running: self.flush_cut.is_some() || self.is_merging_logs,
        }
    }

    pub fn begin_flush(&mut self, cut: u64) {
        assert!(self.flush_cut.replace(cut).is_none(), "another flush is running");
        let later_batches = self.batches.iter().filter(|batch| batch.number > cut);
        self.log_bytes = later_batches.map(|batch| batch.log_bytes).sum();
        (self.is_holding_versions, self.large_values) = (true, LargeValues::default());
    }

    /// Replaces `batches` with their merged log, which has `positions` and `log_bytes`.
    pub fn merge_batches(
        &mut self,
        batches: RangeInclusive<u64>,
        positions: Arc<[Position]>,
        log_bytes: usize,
    ) {
        let start = self.batches.partition_point(|batch| batch.number < *batches.start());
        let end = self.batches.partition_point(|batch| batch.number <= *batches.end());
        let merged = DirtyBatch { number: *batches.end(), positions, log_bytes };
        self.batches.splice(start..end, [merged]);
        self.log_bytes = self.batches.iter().map(|batch| batch.log_bytes).sum();
        self.count_positions();
    }

    /// Removes the batches of the running flush, and returns its cut.
    pub fn finish_flush(&mut self) -> u64 {
        let cut = self.flush_cut.take().expect("a flush is running");
        self.batches.retain(|batch| batch.number > cut);
        self.count_positions();
        cut
    }

    pub fn remove_data_positions(&mut self) {
        for DirtyBatch { positions, .. } in &mut self.batches {
            *positions =
                positions.iter().copied().filter(|position| is_request(*position)).collect();
        }
        self.count_positions();
    }

    fn count_positions(&mut self) {
        self.batches.shrink_to_fit();
        self.position_count = self.batches.iter().map(|batch| batch.positions.len()).sum();
    }

    pub fn discard_batches(&mut self) {
        (self.batches, self.large_values) = (Vec::new(), LargeValues::default());
        self.loan.resize(0);
        self.reservation.shrink(usize::MAX);
    }

    /// Returns the positions from `first_position` on that `batches` wrote.
    pub fn merge_positions(
        &self,
        first_position: Position,
        batches: RangeInclusive<u64>,
    ) -> MergedPositions {
        MergedPositions::new(self.list_positions(batches), first_position)
    }

    /// Returns the positions of each of `batches`.
    pub fn list_positions(
        &self,
        batches: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Arc<[Position]>> {
        let batches = self.batches.iter().filter(move |batch| batches.contains(&batch.number));
        batches.map(|batch| batch.positions.clone())
    }

    pub fn select_position(&self, random_number: usize) -> Option<Position> {
        let positions = &self.batches[random_number.checked_rem(self.batches.len())?].positions;
        Some(positions[(random_number / self.batches.len()).checked_rem(positions.len())?])
    }

    /// Makes the rows those of an owned namespace, which count in `pool`.
    pub fn move_to_owner(&mut self, pool: &MemoryPool) {
        self.loan.is_owner = true;
        self.reservation = pool.force_reserve(self.reservation.get_byte_count());
    }
}
