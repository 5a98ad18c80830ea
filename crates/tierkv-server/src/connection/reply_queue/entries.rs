//! The replies of a connection's unanswered commands, in request order.

use std::collections::VecDeque;

use tierkv_commands::{Protocol, ReplyWriter};

use super::OperationResult;
use crate::buffer_pool::BufferPool;
use crate::connection::ReleaseCondition;
use crate::connection::byte_queue::ByteQueue;
use crate::failure::Failure;
use crate::monitoring::{CommandLabel, LatencyRecorder};

enum Body {
    /// The length of the reply in `staged`.
    Staged(usize),
    /// A staged reply that waits for its commit.
    Committing(usize),
    /// A staged reply whose commit failed.
    Replaced(u32, Box<Failure>),
    Running,
    Finished(Box<OperationResult>),
}

pub(super) struct Entry {
    pub label: CommandLabel,
    pub condition: ReleaseCondition,
    body: Body,
}

impl Entry {
    #[inline]
    pub fn is_finished(&self) -> bool {
        !matches!(self.body, Body::Running | Body::Committing(_))
    }

    /// Returns the failure of its operation or commit.
    pub fn get_failure(&self) -> Option<&Failure> {
        match &self.body {
            Body::Replaced(_, failure) => Some(failure),
            Body::Finished(result) => (**result).as_ref().err(),
            Body::Staged(_) | Body::Committing(_) | Body::Running => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Entries {
    entries: VecDeque<Entry>,
    first_sequence: u64,
    /// The replies that were rendered when their commands started.
    staged: ByteQueue,
    /// The bytes of `staged` that belong to entries; the rest is the reply being rendered.
    staged_entry_bytes: usize,
    finished_bytes: usize,
}

impl Entries {
    #[inline]
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get_first_sequence(&self) -> u64 {
        self.first_sequence
    }

    #[inline]
    pub fn get_entry(&self, sequence: u64) -> &Entry {
        &self.entries[(sequence - self.first_sequence) as usize]
    }

    #[inline]
    pub fn get_entry_mut(&mut self, sequence: u64) -> &mut Entry {
        &mut self.entries[(sequence - self.first_sequence) as usize]
    }

    #[inline]
    pub fn get_reply_bytes(&self) -> usize {
        self.staged_entry_bytes + self.finished_bytes
    }

    #[inline]
    pub fn get_list_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.staged.buffer.capacity() + self.finished_bytes + self.get_list_bytes()
    }

    /// Gives an unused buffer to `pool`.
    #[inline]
    pub fn release_buffer(&mut self, pool: &BufferPool) {
        self.staged.release_buffer(pool);
        if self.entries.is_empty() {
            // The next entries then reuse the first cache lines.
            self.entries.clear();
        }
    }

    pub fn shrink_list(&mut self) {
        self.entries.shrink_to_fit();
    }

    /// Returns the buffer to which the next reply is appended.
    #[inline]
    pub fn get_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.staged.buffer
    }

    /// Frees the rendered reply that is not queued yet, if it exceeds `max_bytes`. Returns whether it did.
    pub fn discard_large_reply(&mut self, max_bytes: usize) -> bool {
        let length = self.staged.get_length() - self.staged_entry_bytes;
        if length > max_bytes {
            self.staged.buffer.truncate(self.staged.buffer.len() - length);
            self.staged.buffer.shrink_to_fit();
        }
        length > max_bytes
    }

    /// Removes the rendered reply that is not queued yet.
    pub fn take_rendered(&mut self) -> Vec<u8> {
        let length = self.staged.get_length() - self.staged_entry_bytes;
        self.staged.buffer.drain(self.staged.buffer.len() - length..).collect()
    }

    /// Queues the rendered reply. With `is_committing`, it waits for [`Self::finish_commit`].
    #[inline]
    pub fn push_rendered(
        &mut self,
        label: CommandLabel,
        condition: ReleaseCondition,
        is_committing: bool,
    ) {
        let length = self.staged.get_length() - self.staged_entry_bytes;
        self.staged_entry_bytes += length;
        let body = if is_committing { Body::Committing(length) } else { Body::Staged(length) };
        self.entries.push_back(Entry { label, condition, body });
    }

    /// Queues an entry that waits for [`Self::set_result`], and returns its sequence number.
    #[inline]
    pub fn push_running(&mut self, label: CommandLabel, condition: ReleaseCondition) -> u64 {
        self.entries.push_back(Entry { label, condition, body: Body::Running });
        self.first_sequence + self.entries.len() as u64 - 1
    }

    #[inline]
    pub fn set_result(&mut self, sequence: u64, result: OperationResult) -> &Entry {
        self.finished_bytes += result.as_ref().map_or(0, Vec::len);
        let entry = self.get_entry_mut(sequence);
        entry.body = Body::Finished(Box::new(result));
        entry
    }

    #[inline]
    pub fn finish_commit(&mut self, sequence: u64, failure: Option<&Failure>) -> &Entry {
        let entry = self.get_entry_mut(sequence);
        let Body::Committing(length) = entry.body else {
            unreachable!("the entry waits for no commit")
        };
        entry.body = match failure {
            None => Body::Staged(length),
            Some(failure) => Body::Replaced(length as u32, Box::new(failure.clone())),
        };
        entry
    }

    /// The path of cached reads: one transfer for all leading staged replies.
    #[inline]
    pub fn release_staged_prefix(
        &mut self,
        end_sequence: u64,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        pool: &BufferPool,
    ) {
        let mut byte_count = 0;
        while self.first_sequence < end_sequence
            && let Some(&Entry { label, condition, body: Body::Staged(length) }) =
                self.entries.front()
        {
            self.entries.pop_front();
            self.first_sequence += 1;
            byte_count += length;
            recorder.record_command(label, condition);
        }
        self.staged_entry_bytes -= byte_count;
        self.staged.transfer_to(output, byte_count, pool);
    }

    /// Removes the first entry, which must be finished. Appends `failure` to `output`, or else its reply.
    pub fn release_first(&mut self, output: &mut Vec<u8>, failure: Option<Failure>) {
        let Entry { label, body, .. } = self.entries.pop_front().expect("the queue has an entry");
        self.first_sequence += 1;
        let (reply, staged_length) = match &body {
            Body::Staged(length) => (&self.staged.get_bytes()[..*length], *length),
            Body::Finished(result) => ((**result).as_deref().unwrap_or_default(), 0),
            Body::Replaced(length, _) => {
                (&self.staged.get_bytes()[..*length as usize], *length as usize)
            }
            Body::Running | Body::Committing(_) => {
                unreachable!("the entry is not finished")
            }
        };
        self.finished_bytes -= reply.len() - staged_length;
        self.staged_entry_bytes -= staged_length;
        match failure {
            None => output.extend_from_slice(reply),
            Some(failure) => ReplyWriter::new(output, Protocol::Resp2)
                .write_error(failure.describe(label.slot.unwrap_or(0))),
        }
        self.staged.consume(staged_length);
    }
}
