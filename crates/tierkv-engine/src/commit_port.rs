//! The calls through which commits take batches from a namespace's write queue.

use std::sync::Arc;

use crate::namespace::Namespace;
use crate::write::Batch;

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

impl Namespace {
    pub(crate) fn is_accepting_writes(&self) -> bool {
        self.writer.lock().is_accepting
    }

    pub(crate) fn get_next_batch(&self) -> Option<NextBatch> {
        self.writer.lock().queue.get_next_batch()
    }

    /// Seals the next batch and marks it as sent. Returns `None` once the namespace is fenced.
    pub(crate) fn take_batch(&self) -> Option<Arc<Batch>> {
        self.writer.lock().queue.take_batch()
    }
}
