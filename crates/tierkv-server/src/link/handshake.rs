//! Establishes a link: the key version, TLS, `Hello` and the owner's first heartbeat.

use std::io;
use std::time::Duration;

use tierkv_cluster::{LinkIdentity, LinkPeer, PeerStream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::rustls::Connection;
use tokio_rustls::server::TlsStream;

use super::LinkVersion;
use super::clock::{OffsetEstimator, read_clock};
use super::framing::ResponseTrailer;
use super::relay::{LinkPath, connect_to_peer};
use crate::server::Server;

/// Bounds the TCP connect, and the wait of a request for its link.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// It exceeds [`CONNECT_TIMEOUT`], so that busy nodes do not discard and repeat their handshakes.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_MESSAGE_BYTES: u32 = 4096;

/// The entry node's first message. The owner answers with a heartbeat, or closes the link.
#[derive(prost::Message)]
pub(super) struct Hello {
    #[prost(fixed64, tag = 1)]
    pub link_id: u64,
    #[prost(message, required, tag = 2)]
    pub sender: LinkIdentity,
    #[prost(fixed64, tag = 3)]
    recipient_process_id: u64,
    #[prost(enumeration = "LinkVersion", tag = 4)]
    version: i32,
}

async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: impl prost::Message,
) -> io::Result<()> {
    let mut bytes = (message.encoded_len() as u32).to_be_bytes().to_vec();
    message.encode(&mut bytes)?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

async fn read_message<M: prost::Message + Default>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<M> {
    let length = stream.read_u32().await?;
    if length > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a handshake message has {length} bytes")));
    }
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(M::decode(&bytes[..])?)
}

/// The last result is the link's relay.
pub(super) async fn connect_link(
    server: &Server,
    link_id: u64,
    version: LinkVersion,
    peer: LinkPeer,
    path: LinkPath,
) -> io::Result<(PeerStream, Connection, OffsetEstimator, Option<LinkIdentity>)> {
    let support = server.cluster.get_link_support();
    let (connector, _) = support.get_tls_configs(peer.key_version)?;
    let (mut stream, relay) =
        timeout(CONNECT_TIMEOUT, connect_to_peer(support, peer, path)).await??;
    let handshake = async {
        stream.write_u8(peer.key_version).await?;
        let mut stream = connector.connect(peer.address.ip().into(), stream).await?;
        let (sender, recipient_process_id) = (support.get_identity(), peer.identity.process_id);
        let hello = Hello { link_id, sender, recipient_process_id, version: version.into() };
        let send_ns = read_clock(server.start_time);
        write_message(&mut stream, hello).await?;
        let heartbeat: ResponseTrailer = read_message(&mut stream).await?;
        let clock = OffsetEstimator::new(send_ns, heartbeat.time_ns, read_clock(server.start_time));
        let (stream, session) = stream.into_inner();
        Ok((stream, session.into(), clock, relay))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Succeeds only if the sender is a current member. `key_version` was the first byte of `stream`.
pub(super) async fn authenticate_link(
    server: &Server,
    key_version: u8,
    stream: PeerStream,
) -> io::Result<(TlsStream<PeerStream>, Hello, LinkPeer)> {
    let support = server.cluster.get_link_support();
    let (_, acceptor) = support.get_tls_configs(key_version)?;
    let mut stream = acceptor.accept(stream).await?;
    let hello: Hello = read_message(&mut stream).await?;
    LinkVersion::try_from(hello.version).map_err(io::Error::other)?;
    let is_recipient = hello.recipient_process_id == support.get_identity().process_id;
    let peer = (support.find_process(hello.sender))
        .filter(|peer| is_recipient && peer.key_version == key_version)
        .ok_or_else(|| io::Error::other("an end of the link is no current member"))?;
    Ok((stream, hello, peer))
}

/// The entry node then sends requests, so the link's fence must already be registered.
pub(super) async fn confirm_link(
    server: &Server,
    mut stream: TlsStream<PeerStream>,
) -> io::Result<(PeerStream, Connection)> {
    let heartbeat =
        ResponseTrailer { time_ns: read_clock(server.start_time), ..Default::default() };
    write_message(&mut stream, heartbeat).await?;
    let (stream, session) = stream.into_inner();
    Ok((stream, session.into()))
}
