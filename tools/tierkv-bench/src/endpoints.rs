//! Chooses among non-cluster endpoints, as a load balancer would.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use tierkv_testkit::ports::get_proxy_address;

use crate::client::{Client, Credentials};
use crate::topology::Topology;

const DEV_ADDRESS: ([u8; 4], u16) = ([127, 0, 0, 1], 7000);

/// Returns the endpoints of `tierkv dev` on its default port.
pub fn list_dev_endpoints(credentials: &Credentials) -> anyhow::Result<Vec<SocketAddr>> {
    let topology = Topology::fetch(DEV_ADDRESS.into(), credentials, Duration::from_secs(5))
        .context("start `tierkv dev`, or pass --address")?;
    Ok(topology.nodes.into_iter().map(get_proxy_address).collect())
}

/// Returns those of `endpoints` that answer within `timeout`, and are neither joining nor leaving.
pub fn list_ready_endpoints(
    endpoints: &[SocketAddr],
    credentials: &Credentials,
    timeout: Duration,
) -> Vec<SocketAddr> {
    let is_ready = |address: &SocketAddr| {
        Client::connect(*address, credentials, timeout)
            .and_then(|mut client| client.execute(&["INFO", "server"]))
            .is_ok_and(|reply| reply.as_text().is_some_and(|text| !text.contains("tierkv_ready:0")))
    };
    endpoints.iter().copied().filter(is_ready).collect()
}
