//! UDP relays in front of the nodes' peer ports, which drop, delay and duplicate datagrams by sender and receiver.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use procfs::process::{FDTarget, Process};
use tokio::net::UdpSocket;

const MAX_DATAGRAM_LENGTH: usize = 65_536;

#[derive(Clone, Debug, Default)]
pub struct NetworkConditions {
    /// Pairs of (sender, receiver) whose datagrams are lost.
    pub blocked_links: BTreeSet<(usize, usize)>,
    pub loss_probability: f64,
    /// A duplicate arrives up to 3 s late.
    pub duplicate_probability: f64,
    pub max_delay: Duration,
}

impl NetworkConditions {
    /// Blocks each link for which `is_blocked(sender, receiver)` holds.
    pub fn block_links(node_count: usize, is_blocked: impl Fn(usize, usize) -> bool) -> Self {
        let links = (0..node_count)
            .flat_map(|sender| (0..node_count).map(move |receiver| (sender, receiver)));
        Self {
            blocked_links: links
                .filter(|&(sender, receiver)| is_blocked(sender, receiver))
                .collect(),
            ..Self::default()
        }
    }
}

#[derive(Default)]
pub struct PeerNetwork {
    conditions: Mutex<NetworkConditions>,
    /// The current process ID of each node.
    process_ids: Mutex<BTreeMap<usize, u32>>,
    /// Shows that partitions take effect, which they would not if peers bypassed the relays.
    pub blocked_datagram_count: AtomicU64,
}

/// The relay's socket toward the receiver, for one socket of a sender. Replies return through it.
struct Route {
    sender: usize,
    sender_process_id: u32,
    socket: Arc<UdpSocket>,
    reply_task: tokio::task::AbortHandle,
}

impl PeerNetwork {
    pub fn set_conditions(&self, conditions: NetworkConditions) {
        *self.conditions.lock() = conditions;
    }

    pub(super) fn register_process(&self, node: usize, process_id: u32) {
        self.process_ids.lock().insert(node, process_id);
    }

    /// Must be called inside a Tokio runtime.
    pub(super) fn start_relay(
        self: &Arc<Self>,
        node: usize,
        address: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<()> {
        tokio::spawn(self.clone().relay_requests(node, bind_socket(address)?, destination));
        Ok(())
    }

    /// Returns the node, and its process, that holds the UDP socket bound to `port`.
    fn find_sender(&self, port: u16) -> Option<(usize, u32)> {
        let sockets =
            procfs::net::udp().ok()?.into_iter().chain(procfs::net::udp6().unwrap_or_default());
        let inodes: Vec<_> = sockets
            .filter(|socket| socket.local_address.port() == port)
            .map(|socket| socket.inode)
            .collect();
        self.find_socket_holder(&inodes)
    }

    pub(super) fn is_link_blocked(&self, link: (usize, usize)) -> bool {
        self.conditions.lock().blocked_links.contains(&link)
    }

    pub(super) fn find_socket_holder(&self, inodes: &[u64]) -> Option<(usize, u32)> {
        let process_ids = self.process_ids.lock().clone();
        process_ids.into_iter().find(|&(_, process_id)| {
            let files = Process::new(process_id as i32).and_then(|process| process.fd());
            files.into_iter().flatten().flatten().any(
                |file| matches!(file.target, FDTarget::Socket(inode) if inodes.contains(&inode)),
            )
        })
    }

    async fn relay_requests(
        self: Arc<Self>,
        receiver: usize,
        socket: Arc<UdpSocket>,
        destination: SocketAddr,
    ) {
        let mut routes: BTreeMap<SocketAddr, Route> = BTreeMap::new();
        let mut buffer = vec![0; MAX_DATAGRAM_LENGTH];
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            routes.retain(|_, route| {
                let is_current = self.process_ids.lock()[&route.sender] == route.sender_process_id;
                if !is_current {
                    route.reply_task.abort();
                }
                is_current
            });
            if !routes.contains_key(&source)
                && let Some((sender, sender_process_id)) = self.find_sender(source.port())
                && let Ok(outgoing) = bind_socket((Ipv4Addr::LOCALHOST, 0).into())
            {
                let replies = self.clone().relay_replies(
                    (receiver, sender),
                    outgoing.clone(),
                    socket.clone(),
                    source,
                );
                let reply_task = tokio::spawn(replies).abort_handle();
                routes.insert(
                    source,
                    Route { sender, sender_process_id, socket: outgoing, reply_task },
                );
            }
            if let Some(route) = routes.get(&source) {
                self.deliver_datagram(
                    (route.sender, receiver),
                    &route.socket,
                    &buffer[..length],
                    destination,
                )
                .await;
            }
        }
    }

    async fn relay_replies(
        self: Arc<Self>,
        link: (usize, usize),
        input: Arc<UdpSocket>,
        output: Arc<UdpSocket>,
        destination: SocketAddr,
    ) {
        let mut buffer = vec![0; MAX_DATAGRAM_LENGTH];
        while let Ok((length, _)) = input.recv_from(&mut buffer).await {
            self.deliver_datagram(link, &output, &buffer[..length], destination).await;
        }
    }

    async fn deliver_datagram(
        &self,
        link: (usize, usize),
        socket: &Arc<UdpSocket>,
        bytes: &[u8],
        destination: SocketAddr,
    ) {
        let delays = {
            let conditions = self.conditions.lock();
            if conditions.blocked_links.contains(&link) {
                self.blocked_datagram_count.fetch_add(1, Ordering::Relaxed);
                return;
            }
            let original =
                (!rand::random_bool(conditions.loss_probability)).then_some(conditions.max_delay);
            [
                original,
                rand::random_bool(conditions.duplicate_probability)
                    .then_some(Duration::from_secs(3)),
            ]
        };
        for max_delay in delays.into_iter().flatten() {
            if max_delay.is_zero() {
                socket.send_to(bytes, destination).await.ok();
            } else {
                let (socket, bytes) = (socket.clone(), bytes.to_vec());
                tokio::spawn(async move {
                    tokio::time::sleep(max_delay.mul_f64(rand::random())).await;
                    socket.send_to(&bytes, destination).await.ok();
                });
            }
        }
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    Ok(Arc::new(UdpSocket::from_std(socket)?))
}
