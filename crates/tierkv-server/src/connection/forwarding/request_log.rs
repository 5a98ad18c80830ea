//! The requests that a forwarding port keeps until their replies, because each may be sent again.

use crate::buffer_pool::BufferPool;
use crate::connection::byte_queue::ByteQueue;

/// A larger request has its own allocation, which has no unused capacity.
const MAX_LOGGED_BYTES: usize = 4096;

pub(crate) enum StoredRequest {
    /// `offset` counts all bytes that the log has had, and wraps around.
    Logged {
        offset: u32,
        length: u32,
    },
    Large(Box<[u8]>),
}

impl StoredRequest {
    #[inline]
    pub fn get_length(&self) -> usize {
        match self {
            Self::Logged { length, .. } => *length as usize,
            Self::Large(bytes) => bytes.len(),
        }
    }
}

#[derive(Default)]
pub(crate) struct RequestLog {
    queue: ByteQueue,
    first_offset: u32,
}

impl RequestLog {
    #[inline]
    pub fn add_request(&mut self, request: &[u8], pool: &BufferPool) -> StoredRequest {
        if request.len() > MAX_LOGGED_BYTES {
            return StoredRequest::Large(request.into());
        }
        let offset = self.first_offset.wrapping_add(self.queue.get_length() as u32);
        pool.reserve_bytes(&mut self.queue.buffer, request.len());
        self.queue.buffer.extend_from_slice(request);
        StoredRequest::Logged { offset, length: request.len() as u32 }
    }

    #[inline]
    pub fn get_bytes<'a>(&'a self, request: &'a StoredRequest) -> &'a [u8] {
        match request {
            StoredRequest::Logged { offset, length } => &self.queue.get_bytes()
                [offset.wrapping_sub(self.first_offset) as usize..][..*length as usize],
            StoredRequest::Large(bytes) => bytes,
        }
    }

    #[inline]
    pub fn remove_oldest(&mut self, request: &StoredRequest) {
        if let StoredRequest::Logged { offset, length } = *request {
            debug_assert_eq!(offset, self.first_offset);
            self.first_offset = offset.wrapping_add(length);
            self.queue.consume(length as usize);
        }
    }

    /// Gives the buffer to `pool` if the log is empty.
    #[inline]
    pub fn release_buffer(&mut self, pool: &BufferPool) {
        self.queue.release_buffer(pool);
    }
}
