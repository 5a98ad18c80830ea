//! The groups of commands that started together, and whose replies wait for each other.

use std::collections::VecDeque;

use tierkv_format::NamespaceId;
use tokio::time::Instant;

use crate::connection::confirmation_waits::FailedConfirmations;
use crate::failure::Failure;
use crate::pipeline::MIN_CREDIT_BYTES;

pub(super) struct Batch {
    /// The sequence number after its last entry.
    pub end_sequence: u64,
    pub start_time: Instant,
    is_confirming: bool,
    /// Counts its reads that are forwarded or load a row, so that its replies leave in one send.
    read_count: usize,
    /// Bounds the replies of its loads, if an entry node can repeat them.
    credit_bytes: Option<usize>,
    has_loaded_reply: bool,
    failed_confirmations: FailedConfirmations,
}

impl Batch {
    #[inline]
    pub fn is_confirmed(&self) -> bool {
        self.failed_confirmations.is_empty()
    }

    pub fn find_failed_confirmation(&self, namespace: NamespaceId) -> Option<&Failure> {
        let mut failures = self.failed_confirmations.iter();
        failures.find(|(failed, _)| *failed == namespace).map(|(_, failure)| failure)
    }
}

#[derive(Default)]
pub(super) struct Batches {
    batches: VecDeque<Batch>,
    /// That of the open batch.
    read_count: usize,
    /// The replies below this sequence number wait for no later read.
    pub eager_end_sequence: u64,
    /// The open batch has a read for which its other replies do not wait.
    pub has_separate_read: bool,
}

impl Batches {
    /// Returns the sequence number after the last closed batch.
    #[inline]
    pub fn get_end_sequence(&self) -> Option<u64> {
        self.batches.back().map(|batch| batch.end_sequence)
    }

    /// Makes the open batch wait for one more [`Self::finish_read`].
    #[inline]
    pub fn add_read(&mut self) {
        self.read_count += 1;
    }

    /// Closes the open batch, and returns whether it has a read that waits.
    #[inline]
    pub fn close_batch(
        &mut self,
        end_sequence: u64,
        start_time: Instant,
        is_confirming: bool,
    ) -> bool {
        let (read_count, failed_confirmations) = (std::mem::take(&mut self.read_count), Vec::new());
        self.batches.push_back(Batch {
            end_sequence,
            start_time,
            is_confirming,
            read_count,
            credit_bytes: None,
            has_loaded_reply: false,
            failed_confirmations,
        });
        std::mem::take(&mut self.has_separate_read) || is_confirming || read_count > 0
    }

    #[inline]
    fn find_batch(&mut self, sequence: u64) -> &mut Batch {
        let index = self.batches.partition_point(|batch| batch.end_sequence <= sequence);
        &mut self.batches[index]
    }

    #[inline]
    pub fn finish_read(&mut self, sequence: u64) {
        self.find_batch(sequence).read_count -= 1;
    }

    /// Sets the credit of the last closed batch.
    #[inline]
    pub fn set_credit(&mut self, byte_count: usize) {
        self.batches.back_mut().expect("a batch is closed").credit_bytes = Some(byte_count);
    }

    /// Returns false if a reply of `byte_count` exceeds `max_bytes` or the credit, if the batch of `sequence` has one.
    #[inline]
    pub fn try_use_credit(&mut self, sequence: u64, byte_count: usize, max_bytes: usize) -> bool {
        let Batch { credit_bytes: Some(credit_bytes), has_loaded_reply, .. } =
            self.find_batch(sequence)
        else {
            return true;
        };
        // Only the credit limits the first reply, so that each attempt makes progress.
        let max_bytes = if *has_loaded_reply { max_bytes } else { usize::MAX };
        let is_covered = byte_count <= MIN_CREDIT_BYTES.max(max_bytes.min(*credit_bytes));
        *has_loaded_reply |= is_covered;
        *credit_bytes = credit_bytes.saturating_sub(if is_covered { byte_count } else { 0 });
        is_covered
    }

    #[inline]
    pub fn finish_confirmation(&mut self, sequence: u64, failures: FailedConfirmations) {
        let batch = self.find_batch(sequence);
        batch.is_confirming = false;
        batch.failed_confirmations = failures;
    }

    /// Returns the oldest batch, if its confirmation and its reads have ended.
    #[inline]
    pub fn get_finished(&self) -> Option<&Batch> {
        self.batches.front().filter(|batch| {
            !batch.is_confirming
                && (batch.read_count == 0 || batch.end_sequence <= self.eager_end_sequence)
        })
    }

    /// Returns the batch of `sequence`, if its confirmation has ended.
    pub fn find_finished(&self, sequence: u64) -> Option<&Batch> {
        let index = self.batches.partition_point(|batch| batch.end_sequence <= sequence);
        self.batches.get(index).filter(|batch| !batch.is_confirming)
    }

    #[inline]
    pub fn remove_oldest(&mut self) {
        self.batches.pop_front();
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.batches.capacity() * size_of::<Batch>()
    }
}
