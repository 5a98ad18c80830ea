//! The load balancer in front of the shard ports, so that cluster clients outlast any one node.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Relays the connections to `address` to each of `backends` in turn, until the runtime stops.
pub async fn start_balancer(address: &str, mut backends: Vec<String>) -> Result<()> {
    let listener =
        TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((client, _)) => drop(tokio::spawn(relay_connection(client, backends.clone()))),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
            backends.rotate_left(1);
        }
    });
    Ok(())
}

/// Relays to the first of `backends` that accepts a connection.
async fn relay_connection(mut client: TcpStream, backends: Vec<String>) -> std::io::Result<()> {
    for backend in backends {
        if let Ok(mut node) = TcpStream::connect(backend).await {
            client.set_nodelay(true)?;
            node.set_nodelay(true)?;
            return copy_bidirectional(&mut client, &mut node).await.map(drop);
        }
    }
    Ok(())
}
