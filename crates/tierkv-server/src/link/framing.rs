//! Length-prefixed Protocol Buffers frames on an encrypted stream.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use futures::StreamExt;
use futures::future::poll_immediate;
use tierkv_cluster::PeerStream;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

const MAX_FRAME_BYTES: usize = 1 << 30;
/// Frames are sent together up to this size, and larger buffers are freed after use.
const BUFFER_BYTES: usize = 128 * 1024;
/// A link fails if it takes longer than this to accept [`BUFFER_BYTES`].
const SEND_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct FrameReader(FramedRead<ReadHalf<TlsStream<PeerStream>>, LengthDelimitedCodec>);

pub(super) struct FrameWriter {
    stream: WriteHalf<TlsStream<PeerStream>>,
    buffer: Vec<u8>,
}

pub(super) fn split_stream(stream: impl Into<TlsStream<PeerStream>>) -> (FrameReader, FrameWriter) {
    let (reader, stream) = tokio::io::split(stream.into());
    let reader = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_read(reader);
    (FrameReader(reader), FrameWriter { stream, buffer: Vec::new() })
}

impl FrameReader {
    /// Cancelling it loses no input.
    pub async fn read_frame<M: prost::Message + Default>(&mut self) -> io::Result<M> {
        let frame = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        if frame.len() > BUFFER_BYTES {
            *self.0.read_buffer_mut() = BytesMut::from(&self.0.read_buffer()[..]);
        }
        Ok(M::decode(frame.freeze())?)
    }

    /// Returns the size of the received part of the next frame.
    pub fn get_partial_bytes(&self) -> usize {
        self.0.read_buffer().len()
    }
}

impl FrameWriter {
    pub fn add_frame(&mut self, frame: &impl prost::Message) {
        self.buffer.put_u32(frame.encoded_len().try_into().unwrap_or(u32::MAX));
        frame.encode(&mut self.buffer).expect("a Vec grows as needed");
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= BUFFER_BYTES
    }

    pub async fn send_frames(&mut self) -> io::Result<()> {
        for chunk in self.buffer.chunks(BUFFER_BYTES) {
            let mut send = pin!(async {
                self.stream.write_all(chunk).await?;
                self.stream.flush().await
            });
            match poll_immediate(&mut send).await {
                Some(result) => result?,
                None => timeout(SEND_TIMEOUT, send).await??,
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);
        Ok(())
    }
}
