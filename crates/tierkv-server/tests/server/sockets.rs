//! Clients on real sockets that stop acknowledging, read late, or send many small packets.

use std::io::{Read, Write};
use std::time::Duration;

use futures::future::join_all;
use socket2::{Domain, SockFilter, SockRef, Type};
use tierkv_server::{IoBackend, NetworkConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::client::{CLOSED, Client, encode_commands};
use crate::harness::wait_until;
use crate::network::{IO_BACKENDS, ListeningNode, start_configured_node, start_listening_node};

async fn start_node(io_backend: IoBackend) -> ListeningNode {
    start_listening_node(NetworkConfig { io_backend, ..NetworkConfig::default() }).await
}

/// Makes the client's own socket drop every packet that it receives, as a partition would.
fn drop_incoming_packets(stream: &TcpStream) {
    const RETURN_CONSTANT: u16 = 0x06;
    SockRef::from(stream).attach_filter(&[SockFilter::new(RETURN_CONSTANT, 0, 0, 0)]).unwrap();
}

#[tokio::test]
async fn connection_is_reset_when_its_peer_stops_acknowledging() {
    join_all(IO_BACKENDS.map(async |io_backend| {
        let listening = start_node(io_backend).await;
        let count_connections = || listening.node.server.get_statistics().connections;
        let idle = TcpStream::connect(listening.client_address).await.unwrap();
        let mut unacknowledged = TcpStream::connect(listening.client_address).await.unwrap();
        let mut healthy = Client::new(TcpStream::connect(listening.client_address).await.unwrap());
        wait_until(|| count_connections() == 3).await;
        drop_incoming_packets(&idle);
        drop_incoming_packets(&unacknowledged);
        unacknowledged.write_all(&encode_commands(&["PING"])).await.unwrap();
        wait_until(|| count_connections() == 1).await;
        assert_eq!(healthy.call("PING").await, "+PONG");
    }))
    .await;
}

/// The sizes step across the kernel's send buffer, so that for some the last send is in flight when
/// the connection closes. The clients' windows stay closed for longer than an unresponsive peer gets.
#[tokio::test]
async fn late_reader_gets_the_last_replies_of_a_closing_connection() {
    const VALUE_BYTES: usize = 100_000;
    join_all(IO_BACKENDS.map(async |io_backend| {
        let listening = start_node(io_backend).await;
        let write = format!("SET key {}", "x".repeat(VALUE_BYTES));
        assert_eq!(listening.node.connect().call(&write).await, "+OK");
        join_all((20..50).map(async |read_count| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(64 * 1024).unwrap();
            let mut stream = socket.connect(listening.client_address).await.unwrap();
            let commands = [vec!["GET key"; read_count], vec!["QUIT"]].concat();
            stream.write_all(&encode_commands(&commands)).await.unwrap();
            sleep(Duration::from_secs(5)).await;
            let byte_count = stream.read_to_end(&mut Vec::new()).await.unwrap();
            let reply_bytes = format!("${VALUE_BYTES}\r\n\r\n").len() + VALUE_BYTES;
            assert_eq!(byte_count, read_count * reply_bytes + "+OK\r\n".len(), "{io_backend:?}");
        }))
        .await;
    }))
    .await;
}

/// The node's send buffer becomes writable only once a third of it is free, which takes this client
/// longer than `client_timeout`.
#[tokio::test]
async fn client_that_reads_slowly_is_not_closed_as_stalled() {
    const VALUE_BYTES: usize = 100_000;
    const READ_COUNT: usize = 200;
    const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
    join_all(IO_BACKENDS.map(async |io_backend| {
        let listening = start_configured_node(
            NetworkConfig { io_backend, ..NetworkConfig::default() },
            ServerConfig { client_timeout: CLIENT_TIMEOUT, ..ServerConfig::default() },
        )
        .await;
        let write = format!("SET key {}", "x".repeat(VALUE_BYTES));
        assert_eq!(listening.node.connect().call(&write).await, "+OK");
        let [mut slow, _stalled] = [(); 2].map(|()| {
            let socket = socket2::Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.set_recv_buffer_size(16 * 1024).unwrap();
            socket.connect(&listening.client_address.into()).unwrap();
            let mut stream = std::net::TcpStream::from(socket);
            stream.write_all(&encode_commands(&["GET key"; READ_COUNT])).unwrap();
            stream
        });
        let count_timeouts =
            || listening.node.server.get_statistics().counters.client_timeouts_total;
        let reader = tokio::task::spawn_blocking(move || {
            let reply_bytes = format!("${VALUE_BYTES}\r\n\r\n").len() + VALUE_BYTES;
            let mut replies = vec![0; READ_COUNT * reply_bytes];
            let (first_bytes, other_bytes) = replies.split_at_mut(70 * 8192);
            for chunk in first_bytes.chunks_mut(8192) {
                slow.read_exact(chunk)?;
                std::thread::sleep(CLIENT_TIMEOUT / 50);
            }
            slow.read_exact(other_bytes)
        });
        reader.await.unwrap().expect("the slow client gets every reply");
        wait_until(|| count_timeouts() > 0).await;
        assert_eq!(count_timeouts(), 1, "{io_backend:?}");
    }))
    .await;
}

/// The server coalesces such input while a write waits for its commit. Afterwards, the kernel must
/// announce a single short request again, and also the end of the input.
#[tokio::test]
async fn small_packets_behind_a_commit_keep_their_order_and_leave_no_request_unread() {
    const WRITE_COUNT: usize = 1500;
    for io_backend in IO_BACKENDS {
        let listening = start_node(io_backend).await;
        let stream = TcpStream::connect(listening.client_address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut client = Client::new(stream);
        for (round_index, is_last) in [false, false, true].into_iter().enumerate() {
            for part in encode_commands(&["INCR counter"; WRITE_COUNT]).chunks(20) {
                client.send_bytes(part).await;
                std::thread::sleep(Duration::from_micros(50));
                tokio::task::yield_now().await;
            }
            if is_last {
                client.0.shutdown().await.unwrap();
            }
            let expected =
                (1..=WRITE_COUNT).map(|count| format!(":{}", round_index * WRITE_COUNT + count));
            assert_eq!(client.receive_replies(WRITE_COUNT).await, Vec::from_iter(expected));
            match is_last {
                true => assert_eq!(client.receive().await, CLOSED),
                false => assert_eq!(client.call("PING").await, "+PONG"),
            }
        }
    }
}
