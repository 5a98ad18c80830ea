//! The frames of a link: a length, an opaque body and a trailer. See `formats/peer-link.md`.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BytesMut};
use tierkv_runtime::Reservation;

use super::LinkVersion;
use super::clock::ClockOffset;
use crate::buffer_pool::BufferPool;
use crate::worker::Worker;

const LENGTH_BYTES: usize = 4;
const MAX_FRAME_BYTES: usize = 1 << 30;
/// The free capacity with which a frame starts.
const INITIAL_FRAME_BYTES: usize = 2 << 10;
/// Output up to this size is not charged to the client buffers, which all threads share.
const UNRESERVED_BYTES: usize = 64 << 10;

/// The tags are those of the [`LinkVersion::Legacy`] message, of which the trailer is a part.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(super) struct RequestTrailer {
    /// 0 if the request needs no response. A number is reused after its final response.
    #[prost(uint64, tag = 1)]
    pub number: u64,
    #[prost(message, required, tag = 4)]
    pub clock_offset: ClockOffset,
    /// The owner starts no further command of this link.
    #[prost(fixed64, optional, tag = 6)]
    pub fenced_link_id: Option<u64>,
    /// The owner returns the body as the response.
    #[prost(bool, tag = 15)]
    pub is_echo: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(super) struct ResponseTrailer {
    /// That of the request, or 0 for a heartbeat.
    #[prost(uint64, tag = 1)]
    pub number: u64,
    /// The owner's clock when it wrote the response.
    #[prost(sint64, tag = 2)]
    pub time_ns: i64,
    /// Another response to the request follows.
    #[prost(bool, tag = 15)]
    pub is_partial: bool,
}

/// The frames that wait for the link driver.
pub(super) struct FrameQueue {
    version: LinkVersion,
    buffer: Vec<u8>,
    /// The length of the buffer that the driver is sending.
    taken_bytes: usize,
    buffer_pool: Arc<BufferPool>,
    reservation: Reservation,
}

impl FrameQueue {
    pub fn new(version: LinkVersion, worker: &Worker) -> Self {
        let reservation = worker.server.client_memory.force_reserve(0);
        let buffer_pool = worker.buffer_pool.clone();
        Self { version, buffer: Vec::new(), taken_bytes: 0, buffer_pool, reservation }
    }

    /// `encode` appends the body, and returns the trailer.
    #[inline]
    pub fn add_frame<T: prost::Message>(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> T) {
        let buffer = &mut self.buffer;
        self.buffer_pool.reserve_bytes(buffer, INITIAL_FRAME_BYTES);
        buffer.extend_from_slice(&[0; LENGTH_BYTES]);
        let body_offset = buffer.len();
        let trailer = encode(buffer);
        let trailer_offset = buffer.len();
        trailer.encode_raw(buffer);
        if self.version == LinkVersion::Current {
            buffer.push((buffer.len() - trailer_offset) as u8);
        }
        let length = u32::try_from(buffer.len() - body_offset).unwrap_or(u32::MAX);
        buffer[body_offset - LENGTH_BYTES..body_offset].copy_from_slice(&length.to_be_bytes());
        self.update_reservation();
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.taken_bytes + self.buffer.len()
    }

    /// Returns the queued frames. The caller has sent those that it took before.
    pub fn take_frames(&mut self) -> Vec<u8> {
        let frames = std::mem::take(&mut self.buffer);
        self.taken_bytes = frames.len();
        self.update_reservation();
        frames
    }

    pub fn clear(&mut self) {
        (self.buffer, self.taken_bytes) = Default::default();
        self.update_reservation();
    }

    #[inline]
    fn update_reservation(&mut self) {
        let byte_count = self.get_unsent_bytes().saturating_sub(UNRESERVED_BYTES);
        match self.reservation.get_byte_count() {
            reserved if reserved < byte_count => self.reservation.force_grow(byte_count - reserved),
            reserved => self.reservation.shrink(reserved - byte_count),
        }
    }
}

/// Removes the first frame from `input` if it is complete, and returns its trailer and body.
/// A legacy body includes the trailer's fields.
#[inline]
pub(super) fn take_frame<T: prost::Message + Default>(
    input: &mut BytesMut,
    version: LinkVersion,
) -> io::Result<Option<(T, BytesMut)>> {
    let Some((length, remainder)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_be_bytes(*length) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("a frame has {length} bytes")));
    } else if length > remainder.len() {
        input.reserve(length - remainder.len());
        return Ok(None);
    }
    input.advance(LENGTH_BYTES);
    let mut frame = input.split_to(length);
    if version == LinkVersion::Legacy {
        return Ok(Some((T::decode(&frame[..])?, frame)));
    }
    let body_length = (frame.last())
        .and_then(|trailer_length| (length - 1).checked_sub(usize::from(*trailer_length)))
        .ok_or_else(|| io::Error::other("a frame is shorter than its trailer"))?;
    let trailer = T::decode(&frame[body_length..length - 1])?;
    frame.truncate(body_length);
    Ok(Some((trailer, frame)))
}

#[cfg(test)]
mod tests {
    use tierkv_runtime::MemoryPool;

    use super::*;

    const TRAILER: ResponseTrailer = ResponseTrailer { number: 7, time_ns: 1, is_partial: false };

    fn create_queue(version: LinkVersion, memory: &MemoryPool, body: &[u8]) -> FrameQueue {
        let (buffer, taken_bytes, buffer_pool) = Default::default();
        let reservation = memory.force_reserve(0);
        let mut queue = FrameQueue { version, buffer, taken_bytes, buffer_pool, reservation };
        queue.add_frame(|buffer| {
            buffer.extend_from_slice(body);
            TRAILER
        });
        queue
    }

    #[test]
    fn frame_is_returned_only_with_its_last_byte() {
        let bytes = create_queue(LinkVersion::Current, &MemoryPool::new(0), b"body").take_frames();
        let mut input = BytesMut::new();
        for (index, byte) in bytes.iter().enumerate() {
            input.extend([byte]);
            let expected = (index + 1 == bytes.len()).then(|| (TRAILER, BytesMut::from("body")));
            assert_eq!(take_frame(&mut input, LinkVersion::Current).unwrap(), expected);
        }
        assert!(input.is_empty());
    }

    #[test]
    fn legacy_frame_is_one_protocol_buffers_message() {
        let mut queue = create_queue(LinkVersion::Legacy, &MemoryPool::new(0), b"\x20\x01");
        assert_eq!(queue.take_frames(), b"\0\0\0\x06\x20\x01\x08\x07\x10\x02");
    }

    #[test]
    fn invalid_lengths_are_errors() {
        for bytes in [&b"\0\0\0\0"[..], b"\0\0\0\x01\x01", b"\x40\0\0\x01"] {
            let result = take_frame::<ResponseTrailer>(&mut bytes.into(), LinkVersion::Current);
            assert!(result.is_err(), "{bytes:?}");
        }
    }

    #[test]
    fn output_stays_charged_until_the_driver_asks_for_more() {
        let memory = MemoryPool::new(0);
        let mut queue = create_queue(LinkVersion::Current, &memory, &vec![0; 1 << 20]);
        queue.take_frames();
        assert!(memory.get_used_bytes() > (1 << 20) - UNRESERVED_BYTES);
        queue.take_frames();
        assert_eq!(memory.get_used_bytes(), 0);
    }
}
