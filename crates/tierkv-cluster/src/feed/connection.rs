//! The handshake and the frames of a feed connection. See `crates/tierkv-cluster/formats/feed.md`.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use prost::Message;
use tierkv_engine::{FeedEndpoint, FeedMessage, FeedPublisher, FeedQueue};
use tierkv_runtime::{TaskClass, yield_if_due};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::membership::{LinkIdentity, LinkSupport, Member};
use crate::ownership::Ownership;
use crate::statistics::Counters;
use crate::transport::PeerStream;

/// Set in the first byte of a feed connection, beside the key version.
const FEED_FLAG: u8 = 0x80;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A connection is closed if it takes longer to receive or to send a frame.
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// Further inbound connections are closed at once. A node needs at most one for each peer.
const MAX_CONNECTION_COUNT: usize = 1024;
/// Encryption and decryption can yield after this many bytes.
const CHUNK_BYTES: usize = 64 << 10;
/// A commit sends a message for each namespace. After a send, those of this time share the next one.
const SEND_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Message)]
struct Hello {
    #[prost(message, required, tag = "1")]
    sender: LinkIdentity,
    #[prost(fixed64, tag = "2")]
    recipient_process_id: u64,
}

/// Returns whether a stream to the peer address is for [`Cluster::accept_feed`](crate::Cluster::accept_feed).
pub fn is_feed_stream(first_byte: u8) -> bool {
    first_byte & FEED_FLAG != 0
}

async fn read_frame<M: Message + Default>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<M> {
    let length = stream.read_u32().await? as usize;
    if length > FeedQueue::MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a frame has {length} bytes")));
    }
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let chunk_bytes = CHUNK_BYTES.min(length - bytes.len());
        match stream.read_buf(&mut (&mut bytes).limit(chunk_bytes)).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read_bytes => yield_if_due(read_bytes).await,
        }
    }
    Ok(M::decode(Bytes::from(bytes))?)
}

/// Returns the length of the frame.
fn append_frame(frames: &mut Vec<u8>, message: impl Message) -> io::Result<usize> {
    let length = message.encoded_len();
    frames.reserve(size_of::<u32>() + length);
    frames.put_u32(length as u32);
    message.encode(frames)?;
    Ok(size_of::<u32>() + length)
}

/// Sends and clears `frames`.
async fn send_frames(
    stream: &mut (impl AsyncWrite + Unpin),
    frames: &mut Vec<u8>,
) -> io::Result<()> {
    for chunk in frames.chunks(CHUNK_BYTES) {
        stream.write_all(chunk).await?;
        yield_if_due(chunk.len()).await;
    }
    frames.clear();
    frames.shrink_to(2 * CHUNK_BYTES);
    stream.flush().await
}

/// Connects `endpoint` to the other end of `stream`, until that fails.
pub(super) async fn exchange_messages(
    stream: PeerStream,
    endpoint: &dyn FeedEndpoint,
    counters: &Counters,
) -> io::Result<Infallible> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let receive = async {
        loop {
            endpoint.handle_message(timeout(FRAME_TIMEOUT, read_frame(&mut reader)).await??);
        }
    };
    let send = async {
        let (mut frames, queue) = (Vec::new(), endpoint.get_queue());
        loop {
            let is_idle = timeout(HEARTBEAT_INTERVAL, queue.wait_for_message()).await.is_err();
            let mut heartbeat = is_idle.then(FeedMessage::default);
            while let Some(message) = heartbeat.take().or_else(|| queue.take_message()) {
                let length = append_frame(&mut frames, message)?;
                counters.feed_sent_bytes_total.inc_by(length as u64);
                if frames.len() >= CHUNK_BYTES {
                    timeout(FRAME_TIMEOUT, send_frames(&mut writer, &mut frames)).await??;
                }
                yield_if_due(length).await;
            }
            timeout(FRAME_TIMEOUT, send_frames(&mut writer, &mut frames)).await??;
            sleep(SEND_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = send => result,
        result = receive => result,
    }
}

pub(super) async fn connect_to_owner(
    ownership: &Ownership,
    owner: &Member,
) -> io::Result<PeerStream> {
    let support = LinkSupport(&ownership.membership);
    let peer = support.create_link_peer(owner);
    let handshake = async {
        let (connector, _) = support.get_tls_configs(peer.key_version)?;
        let mut stream = support.get_network().connect_stream(peer.address).await?;
        stream.write_u8(FEED_FLAG | peer.key_version).await?;
        // TLS alone would read 4 KiB with each system call.
        let stream = BufReader::with_capacity(CHUNK_BYTES, stream);
        let mut stream = connector.connect(peer.address.ip().into(), stream).await?;
        let hello =
            Hello { sender: support.get_identity(), recipient_process_id: owner.process_id };
        let mut frames = Vec::new();
        append_frame(&mut frames, hello)?;
        send_frames(&mut stream, &mut frames).await?;
        Ok(Box::new(stream) as PeerStream)
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

async fn serve_feed(
    ownership: &Ownership,
    first_byte: u8,
    stream: PeerStream,
) -> io::Result<Infallible> {
    let (support, key_version) = (LinkSupport(&ownership.membership), first_byte & !FEED_FLAG);
    let handshake = async {
        let mut stream = support.get_tls_configs(key_version)?.1.accept(stream).await?;
        let hello: Hello = read_frame(&mut stream).await?;
        io::Result::Ok((stream, hello))
    };
    let (stream, hello) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let standby = ownership.membership.get_member(hello.sender.node_key).filter(|standby| {
        standby.process_id == hello.sender.process_id
            && support.create_link_peer(standby).key_version == key_version
            && hello.recipient_process_id == ownership.node.process_id
    });
    let standby = standby.ok_or_else(|| {
        io::Error::other("the feed is not between two current processes of this cluster")
    })?;
    let publisher = FeedPublisher::new(ownership.node.engine.clone(), standby.to_named_process());
    exchange_messages(Box::new(stream), &publisher, &ownership.node.counters).await
}

/// Serves `streams`, each of which comes with its first byte.
pub(crate) async fn serve_feeds(
    ownership: Arc<Ownership>,
    mut streams: mpsc::Receiver<(u8, PeerStream)>,
) {
    let mut connections = FuturesUnordered::new();
    loop {
        let (first_byte, stream) = tokio::select! {
            biased;
            Some(()) = connections.next() => continue,
            Some(accepted) = streams.recv() => accepted,
            else => return,
        };
        if connections.len() < MAX_CONNECTION_COUNT {
            let (env, ownership) = (&ownership.node.env, ownership.clone());
            connections.push(env.spawn(TaskClass::Control, async move {
                let Err(error) = serve_feed(&ownership, first_byte, stream).await;
                tracing::debug!(%error, "a standby's feed connection closed");
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_of_any_length_arrive_whole_and_a_truncated_one_is_an_error() {
        let lengths = [0, 1, CHUNK_BYTES - 4, CHUNK_BYTES, 3 * CHUNK_BYTES + 1, 7];
        let messages = lengths.map(|length| Vec::from_iter((0..length).map(|index| index as u8)));
        let (mut frames, (mut writer, mut reader)) = (Vec::new(), tokio::io::duplex(10_000));
        for message in messages.iter().chain(messages.last()) {
            append_frame(&mut frames, message.clone()).unwrap();
        }
        frames.pop();
        let send = async move { send_frames(&mut writer, &mut frames).await.unwrap() };
        let receive = async {
            for message in &messages {
                assert_eq!(&read_frame::<Vec<u8>>(&mut reader).await.unwrap(), message);
            }
            read_frame::<Vec<u8>>(&mut reader).await.unwrap_err()
        };
        assert_eq!(tokio::join!(send, receive).1.kind(), io::ErrorKind::UnexpectedEof);
    }
}
