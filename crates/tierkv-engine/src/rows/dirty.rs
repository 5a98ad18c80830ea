//! The positions that the published, unflushed batches wrote. Flushes and scans merge them into
//! record order, which the row index does not keep.

use std::sync::Arc;

use tierkv_cache::{CacheLoan, LockedIndex};
use tierkv_format::Position;
use tierkv_format::key::is_request;
use tierkv_runtime::{MemoryPool, Reservation};

use super::merged_positions::MergedPositions;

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
    pub batch_count: usize,
    pub data_key_count: usize,
    pub is_flush_running: bool,
}

pub(super) struct DirtyBatches {
    /// Oldest first.
    batches: Vec<DirtyBatch>,
    position_count: usize,
    log_bytes: usize,
    data_key_count: usize,
    /// The last batch of the running flush.
    flush_cut: Option<u64>,
    /// The running flush keeps the replaced versions allocated.
    pub is_holding_versions: bool,
    reservation: Reservation,
    pub loan: CacheLoan,
}

impl DirtyBatches {
    pub fn new(pool: &MemoryPool, loan: CacheLoan) -> Self {
        Self {
            batches: Vec::new(),
            position_count: 0,
            log_bytes: 0,
            data_key_count: 0,
            flush_cut: None,
            is_holding_versions: false,
            reservation: pool.force_reserve(0),
            loan,
        }
    }

    pub fn add_batch(&mut self, number: u64, positions: Arc<[Position]>, log_bytes: usize) {
        if !positions.is_empty() {
            self.position_count += positions.len();
            self.log_bytes += if Some(number) > self.flush_cut { log_bytes } else { 0 };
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
        let byte_count = row_bytes + held_bytes + self.position_count * size_of::<Position>();
        self.data_key_count = usage.data_key_count;
        match byte_count.checked_sub(self.reservation.get_byte_count()) {
            _ if index.is_closed() => self.discard_batches(),
            Some(added_bytes) => self.reservation.force_grow(added_bytes),
            None => self.reservation.shrink(self.reservation.get_byte_count() - byte_count),
        }
    }

    pub fn get_size(&self) -> UnflushedSize {
        UnflushedSize {
            // Pages take up to twice the encoded length.
            log_bytes: self.log_bytes.saturating_sub(self.loan.get_byte_count() / 2),
            memory_bytes: self.reservation.get_byte_count(),
            batch_count: self.batches.len(),
            data_key_count: self.data_key_count,
            is_flush_running: self.flush_cut.is_some(),
        }
    }

    pub fn begin_flush(&mut self, cut: u64) {
        assert!(self.flush_cut.replace(cut).is_none(), "another flush is running");
        let later_batches = self.batches.iter().filter(|batch| batch.number > cut);
        self.log_bytes = later_batches.map(|batch| batch.log_bytes).sum();
        self.is_holding_versions = true;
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
        self.batches = Vec::new();
        self.loan.resize(0);
        self.reservation.shrink(usize::MAX);
    }

    /// Returns the positions from `first_position` on that the batches through `last_batch` wrote.
    pub fn merge_positions(&self, first_position: Position, last_batch: u64) -> MergedPositions {
        MergedPositions::new(self.list_positions(last_batch), first_position)
    }

    /// Returns the positions of each batch through `last_batch`.
    pub fn list_positions(&self, last_batch: u64) -> impl Iterator<Item = Arc<[Position]>> {
        let batches = self.batches.iter().take_while(move |batch| batch.number <= last_batch);
        batches.map(|batch| batch.positions.clone())
    }

    pub fn select_position(&self, random_number: usize) -> Option<Position> {
        let positions = &self.batches[random_number.checked_rem(self.batches.len())?].positions;
        Some(positions[(random_number / self.batches.len()).checked_rem(positions.len())?])
    }

    pub fn move_to_pool(&mut self, pool: &MemoryPool) {
        self.reservation = pool.force_reserve(self.reservation.get_byte_count());
    }
}
