//! The replies of a connection's unanswered commands, in request order.

use std::collections::VecDeque;
use std::ops::Range;

use slab::Slab;

use super::OperationResult;
use crate::buffer_pool::{BufferPool, shrink_sparse_queue};
use crate::connection::ReleaseCondition;
use crate::connection::byte_queue::ByteQueue;
use crate::connection::limits::REPLY_BYTES_PER_STEP;
use crate::failure::Failure;
use crate::monitoring::{CommandLabel, LatencyRecorder};

enum Body {
    /// The reply is in `staged`.
    Staged,
    /// A staged reply that waits for its commit.
    Committing,
    Running,
    Finished(Box<OperationResult>),
    /// The reply is a part of an element of `responses`.
    Received {
        key: u32,
        range: Range<u32>,
    },
}

pub(super) struct Entry {
    pub label: CommandLabel,
    pub condition: ReleaseCondition,
    /// Its bytes in `staged`. They are discarded unless `body` refers to them.
    staged_length: u32,
    body: Body,
}

impl Entry {
    #[inline]
    pub fn is_finished(&self) -> bool {
        !matches!(self.body, Body::Running | Body::Committing)
    }

    /// Returns the failure of its operation or commit.
    pub fn get_failure(&self) -> Option<&Failure> {
        match &self.body {
            Body::Finished(result) => (**result).as_ref().err(),
            _ => None,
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
    /// The size of the replies outside `staged`.
    finished_bytes: usize,
    /// The responses of owners, each with the number of its unreleased replies.
    responses: Slab<(Box<[u8]>, u32)>,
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

    pub fn shrink_if_sparse(&mut self) {
        shrink_sparse_queue(&mut self.entries);
    }

    /// Returns the buffer to which the next reply is appended.
    #[inline]
    pub fn get_buffer(&mut self) -> &mut Vec<u8> {
        &mut self.staged.buffer
    }

    /// Returns the size of the rendered reply that is not queued yet.
    #[inline]
    pub fn get_rendered_bytes(&self) -> usize {
        self.staged.get_length() - self.staged_entry_bytes
    }

    /// Frees that reply.
    pub fn discard_rendered(&mut self) {
        self.staged.buffer.truncate(self.staged.buffer.len() - self.get_rendered_bytes());
        self.staged.buffer.shrink_to_fit();
    }

    /// Removes the rendered reply that is not queued yet.
    pub fn take_rendered(&mut self) -> Vec<u8> {
        let length = self.get_rendered_length();
        let reply = self.staged.buffer.drain(self.staged.buffer.len() - length..).collect();
        // The earlier replies may wait for a commit, and would keep the memory of a refused one.
        if length > crate::connection::LARGE_REPLY_BYTES {
            self.staged.buffer.shrink_to_fit();
        }
        reply
    }

    #[inline]
    pub fn get_rendered_length(&self) -> usize {
        self.staged.get_length() - self.staged_entry_bytes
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
        let body = if is_committing { Body::Committing } else { Body::Staged };
        self.entries.push_back(Entry { label, condition, staged_length: length as u32, body });
    }

    /// Queues an entry that waits for [`Self::set_result`], and returns its sequence number.
    #[inline]
    pub fn push_running(&mut self, label: CommandLabel, condition: ReleaseCondition) -> u64 {
        self.entries.push_back(Entry { label, condition, staged_length: 0, body: Body::Running });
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
        assert!(matches!(entry.body, Body::Committing), "the entry waits for no commit");
        entry.body =
            failure.map_or(Body::Staged, |failure| Body::Finished(Box::new(Err(failure.clone()))));
        entry
    }

    /// Sets the reply of `sequence` to `range` of `response`. `key` is `None` for a response's first reply.
    #[inline]
    pub fn set_received(
        &mut self,
        sequence: u64,
        response: &[u8],
        key: &mut Option<u32>,
        range: Range<usize>,
    ) -> &Entry {
        let key = *key.get_or_insert_with(|| {
            self.finished_bytes += response.len();
            self.responses.insert((response.into(), 0)) as u32
        });
        self.responses[key as usize].1 += 1;
        let entry = self.get_entry_mut(sequence);
        entry.body = Body::Received { key, range: range.start as u32..range.end as u32 };
        entry
    }

    /// Drops the result of the local command `sequence`, which is forwarded instead.
    pub fn restart_entry(&mut self, sequence: u64) {
        let entry = self.get_entry_mut(sequence);
        entry.condition = ReleaseCondition::Forwarded { is_fetch: false };
        if let Body::Finished(result) = std::mem::replace(&mut entry.body, Body::Running) {
            self.finished_bytes -= result.map_or(0, |reply| reply.len());
        }
    }

    /// The path of cached reads: one transfer for consecutive staged replies, and one for each received one.
    #[inline]
    pub fn release_plain_prefix(
        &mut self,
        end_sequence: u64,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        pool: &BufferPool,
    ) {
        let mut byte_count = 0;
        if !self.responses.is_empty() {
            pool.reserve_bytes(
                &mut output.buffer,
                self.get_reply_bytes().min(REPLY_BYTES_PER_STEP),
            );
        }
        while self.first_sequence < end_sequence
            && let Some(&Entry { label, condition, staged_length, ref body }) = self.entries.front()
        {
            match body {
                Body::Staged => {
                    self.entries.pop_front();
                    self.first_sequence += 1;
                    byte_count += staged_length as usize;
                }
                Body::Received { .. } => {
                    self.release_staged(std::mem::take(&mut byte_count), output, pool);
                    self.remove_first(|reply| output.buffer.extend_from_slice(reply));
                }
                _ => break,
            }
            recorder.record_command(label, condition);
        }
        self.release_staged(byte_count, output, pool);
    }

    #[inline]
    fn release_staged(&mut self, byte_count: usize, output: &mut ByteQueue, pool: &BufferPool) {
        if byte_count > 0 {
            self.staged_entry_bytes -= byte_count;
            self.staged.transfer_to(output, byte_count, pool);
        }
    }

    /// Removes the first entry, which must be finished, and passes its reply to `consume`.
    #[inline]
    pub fn remove_first(&mut self, consume: impl FnOnce(&[u8])) {
        let Entry { staged_length, body, .. } =
            self.entries.pop_front().expect("the queue has an entry");
        self.first_sequence += 1;
        match body {
            Body::Staged => consume(&self.staged.get_bytes()[..staged_length as usize]),
            Body::Finished(result) => {
                let reply = result.unwrap_or_default();
                self.finished_bytes -= reply.len();
                consume(&reply);
            }
            Body::Received { key, range } => {
                let (response, reply_count) = &mut self.responses[key as usize];
                consume(&response[range.start as usize..range.end as usize]);
                *reply_count -= 1;
                if *reply_count == 0 {
                    self.finished_bytes -= self.responses.remove(key as usize).0.len();
                }
            }
            Body::Running | Body::Committing => unreachable!("the entry is not finished"),
        }
        if staged_length > 0 {
            self.staged_entry_bytes -= staged_length as usize;
            self.staged.consume(staged_length as usize);
        }
    }
}
