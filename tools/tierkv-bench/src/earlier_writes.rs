//! Waits for the writes that an earlier run left unacknowledged.
//!
//! A write that timed out or got `INDETERMINATE` may commit after its generator has exited. The oracle
//! knows only this run's writes, and would report its effect as a wrong answer. That includes the writes
//! that the generator's closed sockets still send: a server rightly applies a late increment, and a late
//! write to a row that this run has only read.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use procfs::net::TcpState;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::client::{Client, Credentials};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The part of `TIERKV STATUS` that shows unresolved writes.
#[derive(Deserialize)]
struct NodeStatus {
    server: ServerStatus,
    namespaces: Vec<NamespaceStatus>,
}

#[derive(Deserialize)]
struct ServerStatus {
    abandoned_connections: u64,
}

#[derive(Deserialize)]
struct NamespaceStatus {
    queue_age_ms: u64,
}

/// Returns `None` for a server that is unreachable, or that does not report the fields of `T`.
pub fn fetch_status<T: DeserializeOwned>(
    address: SocketAddr,
    credentials: &Credentials,
) -> Option<T> {
    let mut client = Client::connect(address, credentials, REQUEST_TIMEOUT).ok()?;
    serde_json::from_str(client.execute(&["TIERKV", "STATUS"]).ok()?.as_text()?).ok()
}

/// Follows one node. Writes that concurrent generators queue during the wait do not prolong it.
#[derive(Default)]
struct WriteBarrier {
    /// When the node first had no closed connection that could still queue a write.
    start_time: Option<Instant>,
}

impl WriteBarrier {
    /// Returns whether `status`, received at `now`, shows that all earlier writes are resolved.
    fn record_status(&mut self, status: &NodeStatus, now: Instant) -> bool {
        if status.server.abandoned_connections == 0 {
            self.start_time.get_or_insert(now);
        }
        let queue_age_ms = status.namespaces.iter().map(|namespace| namespace.queue_age_ms).max();
        let queue_age = Duration::from_millis(queue_age_ms.unwrap_or(0));
        self.start_time.is_some_and(|start_time| queue_age <= now - start_time)
    }
}

/// Returns one of `nodes` to which a closed socket of this machine still has requests to deliver.
fn find_undelivered_requests(nodes: &[SocketAddr]) -> Option<SocketAddr> {
    let sockets = [procfs::net::tcp(), procfs::net::tcp6()].into_iter().flatten().flatten();
    // The FIN counts as one byte of the queue.
    (sockets.filter(|socket| socket.state == TcpState::FinWait1 && socket.tx_queue > 1))
        .map(|socket| socket.remote_address)
        .find(|address| nodes.contains(address))
}

/// Returns once `nodes` have received and resolved earlier writes, or after [`WAIT_TIMEOUT`].
pub fn wait_for_earlier_writes(nodes: &[SocketAddr], credentials: &Credentials) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while let Some(address) = find_undelivered_requests(nodes) {
        if Instant::now() >= deadline {
            eprintln!(
                "warning: a closed socket still sends to {address} after {WAIT_TIMEOUT:?}; its writes \
                 can be reported as wrong answers"
            );
            break;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let mut pending: Vec<_> = nodes.iter().map(|node| (*node, WriteBarrier::default())).collect();
    loop {
        pending.retain_mut(|(address, barrier)| {
            fetch_status(*address, credentials)
                .is_some_and(|status| !barrier.record_status(&status, Instant::now()))
        });
        let Some((address, _)) = pending.first() else { return };
        if Instant::now() >= deadline {
            return eprintln!(
                "warning: {address} still holds earlier writes after {WAIT_TIMEOUT:?}; they can be \
                 reported as wrong answers"
            );
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_a_closed_socket_with_unsent_bytes_has_undelivered_requests() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_nonblocking(true).unwrap();
        while stream.write(&[0; 4096]).is_ok() {}
        assert_eq!(find_undelivered_requests(&[address]), None);
        drop(stream);
        // A listing can skip an entry while other sockets close.
        assert_eq!((0..10).find_map(|_| find_undelivered_requests(&[address])), Some(address));
        std::io::copy(&mut listener.accept().unwrap().0, &mut std::io::sink()).unwrap();
        assert_eq!(find_undelivered_requests(&[address]), None);
    }

    #[test]
    fn barrier_waits_for_closed_connections_and_then_for_older_queued_writes() {
        let (mut barrier, start_time) = (WriteBarrier::default(), Instant::now());
        let mut is_resolved = |time_ms, abandoned_connections, queue_age_ms| {
            let status = NodeStatus {
                server: ServerStatus { abandoned_connections },
                namespaces: vec![NamespaceStatus { queue_age_ms }],
            };
            barrier.record_status(&status, start_time + Duration::from_millis(time_ms))
        };
        assert!(!is_resolved(0, 1, 0));
        assert!(!is_resolved(1000, 0, 100));
        assert!(!is_resolved(2000, 0, 1100));
        assert!(is_resolved(2100, 0, 100));
    }
}
