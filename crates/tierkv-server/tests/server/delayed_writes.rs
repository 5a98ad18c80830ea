//! Writes that a client's kernel retransmits after the application has closed its socket (A5).

use std::net::{Shutdown, SocketAddr};
use std::os::fd::BorrowedFd;
use std::time::Duration;

use futures::future::join_all;
use socket2::{SockFilter, SockRef, Socket};
use tierkv_server::NetworkConfig;
use tokio::net::TcpSocket;
use tokio::time::sleep;

use crate::client::Client;
use crate::harness::{Node, wait_until};
use crate::network::{
    Authority, IO_BACKENDS, create_authority, start_listening_node, start_tls, write_tls_files,
};

const SEGMENT_BYTES: u32 = 1000;
/// Each request of the padding is one TLS record. Together they exceed the congestion window.
const PADDING_BYTES: usize = 15_000;
const PADDING_COUNT: usize = 2;

/// Instructions of classic BPF. A filter's input starts with the TCP header.
const LOAD_LENGTH: u16 = 0x80;
const LOAD_BYTE: u16 = 0x30;
const JUMP_IF_GREATER: u16 = 0x25;
const JUMP_IF_SET: u16 = 0x45;
const ACCEPT: SockFilter = SockFilter::new(0x06, 0, 0, u32::MAX);
const DROP: SockFilter = SockFilter::new(0x06, 0, 0, 0);
const MAX_HEADER_BYTES: u32 = 60;
const FLAGS_OFFSET: u32 = 13;
const FIN_FLAG: u32 = 1;

/// Keepalive probes are still answered, and a FIN without data arrives.
const DROP_DATA: [SockFilter; 4] = [
    SockFilter::new(LOAD_LENGTH, 0, 0, 0),
    SockFilter::new(JUMP_IF_GREATER, 0, 1, MAX_HEADER_BYTES),
    DROP,
    ACCEPT,
];
const DROP_FIN: [SockFilter; 4] = [
    SockFilter::new(LOAD_BYTE, 0, 0, FLAGS_OFFSET),
    SockFilter::new(JUMP_IF_SET, 0, 1, FIN_FLAG),
    DROP,
    ACCEPT,
];

#[derive(Clone, Copy, PartialEq)]
enum Close {
    None,
    /// The FIN arrives before the retransmitted write.
    Visible,
    /// The write is retransmitted, and the end of its pipeline is lost again with the FIN.
    Hidden,
    /// The whole write arrives, and every FIN is lost.
    Lost,
}

#[derive(Clone, Copy)]
struct Case {
    delayed_write: &'static str,
    close: Close,
    later_write: &'static str,
    expected: &'static str,
}

/// Returns a duplicate of the socket that this process accepted from `client_address`.
fn find_accepted_socket(client_address: SocketAddr, server_address: SocketAddr) -> Socket {
    let duplicate_if_accepted = |entry: std::fs::DirEntry| {
        // SAFETY: another thread may close an unrelated descriptor, whose addresses are only read.
        let descriptor =
            unsafe { BorrowedFd::borrow_raw(entry.file_name().to_str()?.parse().ok()?) };
        let socket = SockRef::from(&descriptor);
        let addresses =
            (socket.peer_addr().ok()?.as_socket()?, socket.local_addr().ok()?.as_socket()?);
        (addresses == (client_address, server_address)).then(|| socket.try_clone().unwrap())
    };
    std::fs::read_dir("/proc/self/fd").unwrap().flatten().find_map(duplicate_if_accepted).unwrap()
}

async fn run_writes(
    node: &Node,
    address: SocketAddr,
    authority: Option<&Authority>,
    key: &str,
    case: Case,
) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_nodelay(true).unwrap();
    SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES).unwrap();
    let stream = socket.connect(address).await.unwrap();
    let client_address = stream.local_addr().unwrap();
    let client_socket =
        (case.close == Close::Lost).then(|| SockRef::from(&stream).try_clone().unwrap());
    let mut client = match authority {
        Some(authority) => start_tls(stream, authority, Some(authority)).await,
        None => Client::new(stream),
    };
    assert_eq!(client.call(&format!("SET {key} initial")).await, "+OK");
    let accepted_socket = find_accepted_socket(client_address, address);
    if let Some(client_socket) = client_socket {
        sleep(Duration::from_millis(400)).await;
        assert!(!node.connect().call(&case.later_write.replace("{}", key)).await.starts_with('-'));
        accepted_socket.attach_filter(&DROP_FIN).unwrap();
        // The node sees the same as if the client had closed before the later write.
        client_socket.attach_filter(&[DROP]).unwrap();
        client.send(&Vec::from_iter(case.delayed_write.replace("{}", key).split(';'))).await;
        sleep(Duration::from_millis(100)).await;
        client_socket.shutdown(Shutdown::Both).unwrap();
        return client_socket.detach_filter().unwrap();
    }
    accepted_socket.attach_filter(&DROP_DATA).unwrap();
    client.send(&[case.delayed_write.replace("{}", key)]).await;
    if case.close == Close::Hidden {
        for _ in 0..PADDING_COUNT {
            client.send(&[format!("ECHO {}", "x".repeat(PADDING_BYTES))]).await;
        }
    }
    sleep(Duration::from_millis(100)).await;
    let waiting_client = (case.close == Close::None).then_some(client);
    sleep(Duration::from_millis(100)).await;
    assert!(!node.connect().call(&case.later_write.replace("{}", key)).await.starts_with('-'));
    if case.close == Close::Hidden {
        accepted_socket.attach_filter(&DROP_FIN).unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    accepted_socket.detach_filter().unwrap();
    if let Some(mut client) = waiting_client {
        assert_eq!(client.receive().await, "+OK");
    }
}

/// Runs `case` on both ports, with both I/O backends, with and without TLS.
async fn check_case(case: Case) {
    check_case_with_tls_modes(case, &[false, true]).await;
}

async fn check_case_with_tls_modes(case: Case, tls_modes: &[bool]) {
    let (directory, authority) = (tempfile::tempdir().unwrap(), create_authority());
    let tls_config = write_tls_files(directory.path(), &authority);
    let variants = (IO_BACKENDS.into_iter())
        .flat_map(|io_backend| tls_modes.iter().map(move |has_tls| (io_backend, *has_tls)));
    let values = join_all(variants.map(async |(io_backend, has_tls)| {
        let tls = has_tls.then(|| tls_config.clone());
        let listening =
            start_listening_node(NetworkConfig { io_backend, tls, ..NetworkConfig::default() })
                .await;
        let (node, authority) = (&listening.node, has_tls.then_some(&authority));
        let keys = ["{key}-on-the-cluster-port", "{key}-on-the-endpoint"];
        tokio::join!(
            run_writes(node, listening.client_address, authority, keys[0], case),
            run_writes(node, listening.proxy_address, authority, keys[1], case),
        );
        wait_until(|| node.server.get_statistics().connections == 0).await;
        // This write commits behind all that are queued.
        assert_eq!(node.connect().call("SET {key} 1").await, "+OK");
        node.connect().run_pipeline(&keys.map(|key| format!("GET {key}"))).await
    }))
    .await;
    assert_eq!(values, vec![[case.expected; 2]; IO_BACKENDS.len() * tls_modes.len()]);
}

#[tokio::test]
async fn retransmitted_write_does_not_undo_a_delete() {
    check_case(Case {
        delayed_write: "SET {} old",
        close: Close::Visible,
        later_write: "DEL {}",
        expected: "$null",
    })
    .await;
}

#[tokio::test]
async fn retransmitted_delete_does_not_undo_a_write() {
    check_case(Case {
        delayed_write: "DEL {}",
        close: Close::Visible,
        later_write: "SET {} new",
        expected: "$new",
    })
    .await;
}

#[tokio::test]
async fn retransmitted_write_waits_for_the_fin_behind_a_partial_request() {
    check_case(Case {
        delayed_write: "SET {} old",
        close: Close::Hidden,
        later_write: "SET {} new",
        expected: "$new",
    })
    .await;
}

#[tokio::test]
async fn write_whose_fin_is_lost_does_not_undo_a_delete_with_tls() {
    for delayed_write in
        ["SET {} old", "INCR {}", "DEL {};SET {} old", "DEL {};HSET {} field old;EXPIRE {} 100"]
    {
        let case =
            Case { delayed_write, close: Close::Lost, later_write: "DEL {}", expected: "$null" };
        check_case_with_tls_modes(case, &[true]).await;
    }
}

#[tokio::test]
async fn write_whose_fin_is_lost_does_not_undo_a_later_store_with_tls() {
    for delayed_write in ["DEL {}", "SET {} old EX 100"] {
        let case =
            Case { delayed_write, close: Close::Lost, later_write: "SET {} new", expected: "$new" };
        check_case_with_tls_modes(case, &[true]).await;
    }
}

#[tokio::test]
async fn row_with_an_expiry_whose_fin_is_lost_does_not_undo_a_delete_with_tls() {
    let delayed_write = "HSET {} field old;EXPIRE {} 100";
    let case = Case { delayed_write, close: Close::Lost, later_write: "DEL {}", expected: "$null" };
    check_case_with_tls_modes(case, &[true]).await;
}

#[tokio::test]
async fn transaction_whose_fin_is_lost_does_not_undo_a_delete() {
    check_case(Case {
        delayed_write: "MULTI;SET {} old;EXEC",
        close: Close::Lost,
        later_write: "DEL {}",
        expected: "$null",
    })
    .await;
}

#[tokio::test]
async fn retransmitted_write_applies_if_its_client_still_waits() {
    check_case(Case {
        delayed_write: "SET {} old",
        close: Close::None,
        later_write: "DEL {}",
        expected: "$old",
    })
    .await;
}
