//! Finds free loopback ports that stay free while their node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::Context;

const PEER_PORT_OFFSET: u16 = 1000;
const HTTP_PORT_OFFSET: u16 = 2000;
const PROXY_PORT_OFFSET: u16 = 3000;
const SHARD_PORT_OFFSET: u16 = 4000;

pub struct PortAllocator {
    candidates: Box<dyn Iterator<Item = u16> + Send + Sync>,
    /// Nodes do not use UDP on their client port, so holding it reserves the port against other allocators.
    reservations: Vec<UdpSocket>,
}

impl PortAllocator {
    pub fn new(first_port: Option<u16>) -> Self {
        // Below the ephemeral range, which starts at 16384 on some systems.
        let defaults = 11_300..11_300 + PEER_PORT_OFFSET;
        let candidates: Box<dyn Iterator<Item = u16> + Send + Sync> = match first_port {
            Some(port) => Box::new(port..port + PEER_PORT_OFFSET),
            None => Box::new(defaults.cycle().skip(rand::random_range(0..1000)).take(1000)),
        };
        Self { candidates, reservations: Vec::new() }
    }

    pub fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        let reservation = self.candidates.find_map(|port| {
            let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
            UdpSocket::bind((Ipv4Addr::LOCALHOST, port + PEER_PORT_OFFSET)).ok()?;
            for offset in
                [0, PEER_PORT_OFFSET, HTTP_PORT_OFFSET, PROXY_PORT_OFFSET, SHARD_PORT_OFFSET]
            {
                TcpListener::bind((Ipv4Addr::LOCALHOST, port + offset)).ok()?;
            }
            Some(reservation)
        });
        let reservation = reservation.context("no free port is left")?;
        let address = reservation.local_addr()?;
        self.reservations.push(reservation);
        Ok(address)
    }

    /// Returns `count` addresses with consecutive ports.
    pub fn allocate_range(&mut self, count: usize) -> anyhow::Result<Vec<SocketAddr>> {
        let mut addresses: Vec<SocketAddr> = Vec::new();
        while addresses.len() < count {
            let address = self.allocate_address()?;
            if addresses.last().is_some_and(|last| last.port() + 1 != address.port()) {
                addresses.clear();
            }
            addresses.push(address);
        }
        Ok(addresses)
    }
}

pub fn get_proxy_address(client_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(client_address.ip(), client_address.port() + PROXY_PORT_OFFSET)
}

pub fn get_shard_address(client_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(client_address.ip(), client_address.port() + SHARD_PORT_OFFSET)
}

pub fn get_peer_address(client_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(client_address.ip(), client_address.port() + PEER_PORT_OFFSET)
}
