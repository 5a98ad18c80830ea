//! TCP relays in front of the nodes' peer ports, which hold a peer link's bytes during a partition.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::PeerNetwork;
use super::socket_lookup::find_tcp_inode;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(50);

/// Must be called inside a Tokio runtime.
pub(super) fn start_link_relay(
    network: Arc<PeerNetwork>,
    receiver: usize,
    address: SocketAddr,
    destination: SocketAddr,
) -> io::Result<()> {
    let listener = std::net::TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_link(network.clone(), receiver, stream, destination));
        }
    });
    Ok(())
}

async fn relay_link(
    network: Arc<PeerNetwork>,
    receiver: usize,
    mut inbound: TcpStream,
    destination: SocketAddr,
) -> io::Result<()> {
    let (source, target, lookup_network) =
        (inbound.peer_addr()?, inbound.local_addr()?, network.clone());
    let find_sender = move || lookup_network.find_socket_holder(&[find_tcp_inode(source, target)?]);
    let (sender, _) =
        tokio::task::spawn_blocking(find_sender).await?.ok_or(io::ErrorKind::NotFound)?;
    let mut outbound = TcpStream::connect(destination).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let (inbound, outbound) = (inbound.split(), outbound.split());
    // Each direction ends by itself, so held bytes arrive even if their sender has closed the link.
    let (forward, backward) = tokio::join!(
        copy_bytes(&network, (sender, receiver), inbound.0, outbound.1),
        copy_bytes(&network, (receiver, sender), outbound.0, inbound.1),
    );
    forward.and(backward)
}

async fn copy_bytes(
    network: &PeerNetwork,
    link: (usize, usize),
    mut input: ReadHalf<'_>,
    mut output: WriteHalf<'_>,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = input.read(&mut buffer).await.unwrap_or(0);
        while network.is_link_blocked(link) {
            tokio::time::sleep(RETRANSMISSION_INTERVAL).await;
        }
        if length == 0 {
            return output.shutdown().await;
        }
        output.write_all(&buffer[..length]).await?;
    }
}
