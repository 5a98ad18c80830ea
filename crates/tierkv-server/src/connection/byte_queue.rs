//! A FIFO queue of bytes in one contiguous buffer.

use crate::buffer_pool::BufferPool;

#[derive(Default)]
pub(super) struct ByteQueue {
    /// Producers append to it directly.
    pub buffer: Vec<u8>,
    start: usize,
}

impl ByteQueue {
    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.buffer.len() - self.start
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.buffer.len() == self.start
    }

    #[inline]
    pub fn consume(&mut self, byte_count: usize) {
        const MIN_COMPACTION_BYTES: usize = 16 * 1024;
        self.start += byte_count;
        if self.is_empty() {
            self.buffer.clear();
            self.start = 0;
        } else if self.start >= self.get_length().max(MIN_COMPACTION_BYTES) {
            self.buffer.drain(..self.start);
            self.start = 0;
        }
    }

    /// Moves the first `byte_count` bytes to the end of `target`, without a copy if it can.
    #[inline]
    pub fn transfer_to(&mut self, target: &mut Self, byte_count: usize, pool: &BufferPool) {
        if target.is_empty() && byte_count == self.get_length() {
            std::mem::swap(self, target);
        } else {
            pool.reserve_bytes(&mut target.buffer, byte_count);
            target.buffer.extend_from_slice(&self.get_bytes()[..byte_count]);
            self.consume(byte_count);
        }
    }

    /// Returns the buffer, if it holds no consumed bytes.
    #[inline]
    pub fn get_unconsumed_buffer(&mut self) -> Option<&mut Vec<u8>> {
        (self.start == 0).then_some(&mut self.buffer)
    }

    /// Gives the buffer to `pool` if the queue is empty.
    #[inline]
    pub fn release_buffer(&mut self, pool: &BufferPool) {
        if self.is_empty() {
            pool.release_buffer(&mut std::mem::take(self).buffer);
        }
    }
}
