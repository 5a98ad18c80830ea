//! Free ports that stay free while a node is down.

use std::net::{TcpListener, UdpSocket};

const BLOCK_LENGTH: u16 = 10;

/// Consecutive client ports, with their peer ports (+1000), HTTP ports (+2000) and proxy ports (+3000).
///
/// They lie below the ephemeral range, so no outgoing connection takes one.
pub struct PortBlock {
    pub first_port: u16,
    /// Nodes do not use UDP on a client port, so this socket reserves the block among test processes.
    _reservation: UdpSocket,
}

impl PortBlock {
    pub fn reserve() -> Self {
        let is_free = |port: u16| {
            (0..4).all(|index| TcpListener::bind(("127.0.0.1", port + index * 1000)).is_ok())
                && UdpSocket::bind(("127.0.0.1", port + 1000)).is_ok()
        };
        let try_reserve = |first_port: u16| {
            let block =
                Self { first_port, _reservation: UdpSocket::bind(("127.0.0.1", first_port)).ok()? };
            (first_port..first_port + BLOCK_LENGTH).all(is_free).then_some(block)
        };
        (27_000..28_000)
            .step_by(BLOCK_LENGTH.into())
            .find_map(try_reserve)
            .expect("a block is free")
    }

    pub fn get_address(&self, index: usize) -> String {
        assert!(index < BLOCK_LENGTH.into());
        format!("127.0.0.1:{}", self.first_port + index as u16)
    }
}
