//! Carries a link through a third node while the path between its two ends is broken.
//!
//! The relay only copies bytes. TLS and the handshake run between the ends, so it is part of the network.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::{LinkIdentity, LinkPeer, LinkSupport, PeerStream};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::handshake::CONNECT_TIMEOUT;
use super::inbound::IDLE_HEARTBEAT_INTERVAL;
use crate::server::Server;

/// The first byte of a stream that asks for a relay. The owner's node key follows.
pub(super) const RELAY_REQUEST: u8 = 0x40;
/// A direct connection gets this long, in which it is tried three times.
const DIRECT_CONNECT_TIMEOUT: Duration = Duration::from_millis(450);
/// The most links that one node relays. Each takes two file descriptors.
const MAX_RELAY_COUNT: usize = 64;
/// An owner sends heartbeats, so a relay ends after this long without its output.
const SILENCE_TIMEOUT: Duration = IDLE_HEARTBEAT_INTERVAL.saturating_mul(3);
const BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum LinkPath {
    Direct,
    DirectOrRelayed,
}

pub(super) struct RelayPermits(Arc<Semaphore>);

impl Default for RelayPermits {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_RELAY_COUNT)))
    }
}

impl RelayPermits {
    pub async fn acquire_all(&self) {
        if self.0.acquire_many(MAX_RELAY_COUNT as u32).await.is_ok() {
            self.0.close();
        }
    }
}

/// Returns a stream to `peer`, and its relay. The caller bounds the wait.
pub(super) async fn connect_to_peer(
    support: LinkSupport<'_>,
    peer: LinkPeer,
    path: LinkPath,
) -> io::Result<(PeerStream, Option<LinkIdentity>)> {
    let mut direct = Box::pin(support.connect_stream(peer.address));
    if path == LinkPath::Direct {
        return Ok((direct.await?, None));
    }
    let error = match timeout(DIRECT_CONNECT_TIMEOUT, &mut direct).await {
        // A first refusal usually means that the process has exited.
        Ok(Err(error)) if support.has_repeated_failures(peer) => Some(error),
        Ok(result) => return Ok((result?, None)),
        Err(_) => None,
    };
    support.report_failure(peer);
    let Some(relay) = support.choose_relay(peer) else {
        return if let Some(error) = error { Err(error) } else { Ok((direct.await?, None)) };
    };
    drop(direct);
    record_probe("server.link_relayed");
    let mut stream = support.connect_stream(relay.address).await?;
    stream.write_u8(RELAY_REQUEST).await?;
    stream.write_u64(peer.identity.node_key).await?;
    Ok((stream, Some(relay.identity)))
}

/// Connects `inbound` to the live member that it names. That closes it unless the sender authenticates itself.
pub(super) async fn start_relay(server: &Server, mut inbound: PeerStream) -> io::Result<()> {
    let support = server.cluster.get_link_support();
    let owner = support.find_peer(inbound.read_u64().await?);
    let owner = owner.ok_or_else(|| io::Error::other("the target of a relay is no live member"))?;
    let permit =
        server.links.relay_permits.0.clone().try_acquire_owned().map_err(io::Error::other)?;
    let outbound = timeout(CONNECT_TIMEOUT, support.connect_stream(owner.address)).await??;
    server.env.spawn_detached(TaskClass::Current, async move {
        let ((entry_input, entry_output), (owner_input, owner_output)) =
            (split(inbound), split(outbound));
        let result = tokio::select! {
            biased;
            result = copy_bytes(entry_input, owner_output, Duration::MAX) => result,
            result = copy_bytes(owner_input, entry_output, SILENCE_TIMEOUT) => result,
        };
        tracing::debug!(address = %owner.address, ?result, "a relayed peer link has ended");
        drop(permit);
    });
    Ok(())
}

/// Copies until `input` ends, or until one read and its write take longer than `step_timeout`.
async fn copy_bytes(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    step_timeout: Duration,
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        let step = async {
            let length = input.read(&mut buffer).await?;
            output.write_all(&buffer[..length]).await.map(|()| length)
        };
        if timeout(step_timeout, step).await?? == 0 {
            return Ok(());
        }
    }
}
