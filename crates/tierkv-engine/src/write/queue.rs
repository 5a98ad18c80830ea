//! The batches that are evaluated but not yet visible.

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_cache::RowIndex;
use tierkv_format::key::is_request;
use tierkv_format::{Key, OwnedKey, Position, Record};
use tierkv_runtime::MemoryPool;
use tierkv_runtime::instrument::is_bug_planted;

use super::admission::Admission;
use super::batch::Batch;

/// The oldest batch whose upload has not begun.
#[derive(Clone, Copy)]
pub(crate) struct NextBatch {
    pub number: u64,
    /// Its memory.
    pub byte_count: usize,
    pub is_full: bool,
    /// It starts with a FLUSHALL.
    pub is_clearing: bool,
    pub has_records: bool,
}

impl NextBatch {
    /// A FLUSHALL changes the namespace's manifest, and a full batch would delay other namespaces.
    pub fn fits_stream(&self) -> bool {
        self.has_records && !self.is_clearing && !self.is_full
    }
}

/// A key's last version in one batch.
pub(crate) struct QueuedVersion {
    pub record: Record,
    pub batch: u64,
}

pub(super) struct Queue {
    pool: MemoryPool,
    batch_bytes: usize,
    /// The batches whose upload has begun, oldest first.
    sent: VecDeque<Arc<Batch>>,
    /// The later batches, oldest first. The last one takes new writes until it is full.
    unsent: SmallVec<[Batch; 1]>,
    next_batch: u64,
    /// The size of the last batch that was sent, which the next one is likely to have too.
    sent_lengths: (usize, usize),
    /// The last batch of the latest flush that has begun, or of the former owner.
    flush_cut: u64,
    /// The last sent batch that holds an edit.
    last_edit_batch: u64,
}

impl Queue {
    pub fn new(pool: MemoryPool, batch_bytes: usize, next_batch: u64) -> Self {
        Self {
            pool,
            batch_bytes,
            sent: VecDeque::new(),
            unsent: SmallVec::new(),
            next_batch,
            sent_lengths: (0, 0),
            flush_cut: next_batch - 1,
            last_edit_batch: 0,
        }
    }

    /// Returns all batches, oldest first.
    fn list_batches(&self) -> impl DoubleEndedIterator<Item = &Batch> {
        self.sent.iter().map(Arc::as_ref).chain(&self.unsent)
    }

    /// Returns the written keys whose position `is_selected`, once for each batch.
    pub fn list_keys(&self, is_selected: impl Fn(Position) -> bool) -> Vec<OwnedKey> {
        self.list_batches().flat_map(|batch| batch.list_keys(&is_selected)).collect()
    }

    /// Returns the version of `key` in each unpublished batch, oldest first.
    pub fn list_versions(&self, index: &RowIndex, key: Key<'_>) -> Vec<QueuedVersion> {
        let (mut rows, published_batch) =
            index.update(|index| (index.list_unpublished(key), index.get_published_batch()));
        let find_version = |batch: &Batch| {
            let record = match rows.pop_if(|row| row.view().get_batch() == batch.number) {
                Some(row) => row.view().to_record(),
                None if batch.is_clearing && !is_request(key.position) => {
                    Record::new_tombstone(key)
                }
                None => return None,
            };
            Some(QueuedVersion { record, batch: batch.number })
        };
        let batches = self.list_batches().filter(|batch| batch.number > published_batch);
        batches.filter_map(find_version).collect()
    }

    /// Returns whether the log of `batch` will be flushed together with that of the next write.
    #[inline]
    pub fn is_edit_base(&self, batch: u64) -> bool {
        batch > self.flush_cut
    }

    /// Returns the cut that `begin_flush` chooses, given the lowest one that separates no sent edit
    /// from its base.
    pub fn choose_flush_cut(&mut self, begin_flush: impl FnOnce(u64) -> u64) -> u64 {
        let cut = begin_flush(if is_bug_planted("cut_before_sent_edit") {
            0
        } else {
            self.last_edit_batch
        });
        if !is_bug_planted("edit_of_flushed_base") {
            self.flush_cut = cut;
        }
        cut
    }

    /// Returns the number of the batch that takes the next write.
    #[inline]
    pub fn get_open_batch(&self) -> u64 {
        let open_batch = self.unsent.last().filter(|batch| !self.is_full(batch));
        open_batch.map_or(self.next_batch, |batch| batch.number)
    }

    #[inline]
    fn is_full(&self, batch: &Batch) -> bool {
        batch.get_memory_bytes() >= self.batch_bytes
    }

    fn push_batch(&mut self, batch: Batch) {
        self.next_batch += 1;
        self.unsent.last_mut().map(Batch::close);
        self.unsent.push(batch);
    }

    /// Returns the batch in which the caller must insert the records, or `None` if the pool is full.
    #[inline]
    pub fn try_reserve(
        &mut self,
        byte_count: usize,
        now_ms: u64,
        admission: Admission,
    ) -> Option<&mut Batch> {
        if self.unsent.last().is_some_and(|batch| !self.is_full(batch)) {
            self.unsent.last_mut()?.try_reserve(&self.pool, admission, byte_count).then_some(())?;
        } else {
            let reservation = admission.try_reserve(&self.pool, byte_count)?;
            let mut batch = Batch::new(self.next_batch, now_ms, reservation);
            batch.reserve_lengths(self.unsent.last().map_or(self.sent_lengths, Batch::get_lengths));
            self.push_batch(batch);
        }
        self.unsent.last_mut()
    }

    /// Queues the deletion of every key, and returns its batch.
    pub fn append_clear(&mut self, now_ms: u64) -> u64 {
        // A second FLUSHALL with no write after the first needs no batch of its own.
        if self.unsent.last().is_none_or(|batch| !batch.is_clearing || batch.get_key_count() > 0) {
            let mut batch = Batch::new(self.next_batch, now_ms, self.pool.force_reserve(0));
            batch.is_clearing = true;
            self.push_batch(batch);
        }
        self.get_last_batch()
    }

    /// Returns how far the oldest unsent batch has come.
    #[inline]
    pub fn get_unsent_state(&self) -> UnsentState {
        match self.unsent.first() {
            None => UnsentState::Empty,
            Some(batch) if self.is_full(batch) => UnsentState::Full,
            Some(_) => UnsentState::Partial,
        }
    }

    /// Marks the oldest unsent batch as sent (W5), and returns it.
    pub fn take_batch(&mut self) -> Option<Arc<Batch>> {
        let mut batch = (!self.unsent.is_empty()).then(|| self.unsent.remove(0))?;
        self.unsent.shrink_to_fit();
        if batch.select_edits(self.flush_cut) {
            self.last_edit_batch = batch.number;
        }
        batch.close();
        self.sent_lengths = batch.get_lengths();
        let batch = Arc::new(batch);
        self.sent.push_back(batch.clone());
        Some(batch)
    }

    /// Removes the oldest batch, which is published. The caller frees it after it has unlocked.
    #[must_use]
    pub fn remove_visible_batch(&mut self) -> Option<Arc<Batch>> {
        self.sent.pop_front()
    }

    pub fn get_next_batch(&self) -> Option<NextBatch> {
        self.unsent.first().map(|batch| NextBatch {
            number: batch.number,
            byte_count: batch.get_memory_bytes(),
            is_full: self.is_full(batch),
            is_clearing: batch.is_clearing,
            has_records: batch.get_key_count() > 0,
        })
    }

    pub fn get_first_unsent_batch(&self) -> u64 {
        self.unsent.first().map_or(self.next_batch, |batch| batch.number)
    }

    pub fn get_last_batch(&self) -> u64 {
        self.next_batch - 1
    }

    pub fn get_oldest_evaluation_ms(&self) -> Option<u64> {
        self.list_batches().next().map(|batch| batch.start_ms)
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent.iter().map(Batch::get_memory_bytes).sum()
    }

    /// Removes every batch (W7), and returns them so that the caller chooses where they are freed.
    #[must_use]
    pub fn discard_batches(&mut self) -> Self {
        std::mem::replace(self, Self::new(self.pool.clone(), self.batch_bytes, self.next_batch))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum UnsentState {
    Empty,
    Partial,
    Full,
}
