//! Finds the inode of a TCP socket of this machine by its addresses.

use std::io;
use std::net::SocketAddr;

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
/// The size of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// The offset of `inet_diag_msg::idiag_inode` in a reply.
const INODE_OFFSET: usize = 84;

/// Returns 0 for a socket that its process has closed.
pub(super) fn find_tcp_inode(local: SocketAddr, remote: SocketAddr) -> Option<u64> {
    // Reading `/proc/net/tcp` visits every socket of the machine. That takes tens of milliseconds, so the
    // reconnects of a failover would take the nodes' CPU time. It remains for kernels without `tcp_diag`.
    query_inode(local, remote).ok().or_else(|| {
        let mut sockets = procfs::net::tcp().ok()?.into_iter();
        let socket =
            sockets.find(|each| (each.local_address, each.remote_address) == (local, remote));
        Some(socket?.inode)
    })
}

/// Asks the kernel for exactly one socket. See `sock_diag(7)`.
fn query_inode(local: SocketAddr, remote: SocketAddr) -> io::Result<u64> {
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else {
        return Err(io::ErrorKind::Unsupported.into());
    };
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        // The sequence number and the port ID.
        &[0; 8],
        &[AddressFamily::INET.as_raw() as u8, IPPROTO_TCP, 0, 0],
        // All states.
        &[0xff; 4],
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &local.ip().octets(),
        &[0; 12],
        &remote.ip().octets(),
        &[0; 12],
        // Any interface, and no cookie.
        &[0; 4],
        &[0xff; 8],
    ];
    let (flags, protocol) = (SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
    let socket = socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, protocol)?;
    send(&socket, &request.concat(), SendFlags::empty())?;
    let mut reply = [0; 1024];
    let (length, _) = recv(&socket, &mut reply, RecvFlags::DONTWAIT)?;
    match reply[..length].get(INODE_OFFSET..).and_then(<[u8]>::first_chunk) {
        Some(inode) if reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() => {
            Ok(u32::from_ne_bytes(*inode).into())
        }
        _ => Err(io::ErrorKind::NotFound.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn query_returns_the_inode_of_the_connecting_socket() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let file = std::fs::metadata(format!("/proc/self/fd/{}", stream.as_raw_fd())).unwrap();
        let inode = query_inode(stream.local_addr().unwrap(), stream.peer_addr().unwrap());
        assert_eq!(inode.unwrap(), file.ino());
    }
}
