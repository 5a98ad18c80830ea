//! A seeded, fault-injecting network on `tokio::time`, for tests and simulation.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tierkv_runtime::{Random, SeededRandom};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

use super::memory_stream::MemoryStream;
use super::{Network, PeerStream, Socket};

/// A socket drops datagrams beyond this number, as a full kernel buffer does.
const INBOX_CAPACITY: usize = 4096;
const FIRST_EPHEMERAL_PORT: u16 = 32768;

/// Faults that apply to each datagram independently. The default has none, and no latency.
#[derive(Clone, Debug, Default)]
pub struct NetworkFaults {
    /// The one-way delay is uniform in `latency..=latency + jitter`.
    pub latency: Duration,
    pub jitter: Duration,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub bit_flip_probability: f64,
}

struct Hub {
    random: SeededRandom,
    faults: NetworkFaults,
    /// By source node. These replace `faults`.
    sender_faults: BTreeMap<SocketAddr, NetworkFaults>,
    /// Pairs of (source node, destination node). A node is identified by its peer address.
    blocked_links: BTreeSet<(SocketAddr, SocketAddr)>,
    sockets: BTreeMap<SocketAddr, (SocketAddr, Weak<Mutex<Inbox>>)>,
    /// Like `blocked_links`, but datagrams pass.
    blocked_streams: BTreeSet<(SocketAddr, SocketAddr)>,
    /// The pairs of `blocked_streams` between which no new connection completes.
    blocked_connections: BTreeSet<(SocketAddr, SocketAddr)>,
    stream_listeners: BTreeMap<SocketAddr, mpsc::UnboundedSender<MemoryStream>>,
    /// The socket ID of the latest endpoint of each peer address, and whether that was released.
    socket_ids: BTreeMap<SocketAddr, (u64, bool)>,
    endpoint_count: u64,
    next_port: u16,
    datagram_count: u64,
    /// The source address and the bytes of each datagram since `start_recording`.
    recording: Option<Vec<(SocketAddr, Vec<u8>)>>,
}

impl Hub {
    fn draw_fraction(&self) -> f64 {
        (self.random.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    fn draw_event(&self, probability: f64) -> bool {
        probability > 0.0 && self.draw_fraction() < probability
    }
}

/// The network of a whole cluster. Nodes are identified by their peer addresses.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<Hub>>);

impl MemoryNetwork {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Hub {
            random: SeededRandom::new(seed),
            faults: NetworkFaults::default(),
            sender_faults: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            sockets: BTreeMap::new(),
            blocked_streams: BTreeSet::new(),
            blocked_connections: BTreeSet::new(),
            stream_listeners: BTreeMap::new(),
            socket_ids: BTreeMap::new(),
            endpoint_count: 0,
            next_port: FIRST_EPHEMERAL_PORT,
            datagram_count: 0,
            recording: None,
        })))
    }

    /// Returns the network of one process. It takes `peer_address` from any earlier process, whose
    /// other sockets keep working. It is on a new machine, unless that process's socket was released.
    /// Use a port below 32768.
    pub fn create_endpoint(&self, peer_address: SocketAddr) -> Arc<dyn Network> {
        let (sender, inbound_streams) = mpsc::unbounded_channel();
        let _previous = self.0.lock().stream_listeners.insert(peer_address, sender);
        let socket_id = self.find_released_socket(peer_address).unwrap_or_else(|| {
            let mut hub = self.0.lock();
            hub.endpoint_count += 1;
            hub.endpoint_count
        });
        self.0.lock().socket_ids.insert(peer_address, (socket_id, false));
        Arc::new(Endpoint(self.bind(peer_address, peer_address), inbound_streams.into(), socket_id))
    }

    /// Releases a peer address as the death of the process with `socket_id` would.
    pub fn release_socket(&self, socket_id: u64) {
        for (id, is_released) in self.0.lock().socket_ids.values_mut() {
            *is_released |= *id == socket_id;
        }
    }

    fn find_released_socket(&self, address: SocketAddr) -> Option<u64> {
        let (socket_id, is_released) = *self.0.lock().socket_ids.get(&address)?;
        is_released.then_some(socket_id)
    }

    pub fn set_faults(&self, faults: NetworkFaults) {
        self.0.lock().faults = faults;
    }

    /// Applies `faults` to everything that node `source` sends.
    pub fn set_sender_faults(&self, source: SocketAddr, faults: NetworkFaults) {
        self.0.lock().sender_faults.insert(source, faults);
    }

    pub fn clear_sender_faults(&self) {
        self.0.lock().sender_faults.clear();
    }

    /// Drops everything that node `source` sends to node `destination`.
    pub fn block_link(&self, source: SocketAddr, destination: SocketAddr) {
        self.0.lock().blocked_links.insert((source, destination));
    }

    /// Holds the bytes of the streams from node `source` to node `destination` until [`Self::heal`].
    pub fn block_streams(&self, source: SocketAddr, destination: SocketAddr) {
        self.0.lock().blocked_streams.insert((source, destination));
    }

    /// Is [`Self::block_streams`], and also keeps new connections from completing, as a firewall does.
    pub fn block_connections(&self, source: SocketAddr, destination: SocketAddr) {
        self.block_streams(source, destination);
        self.0.lock().blocked_connections.insert((source, destination));
    }

    pub(super) fn is_link_blocked(&self, source: SocketAddr, destination: SocketAddr) -> bool {
        let (hub, link) = (self.0.lock(), (source, destination));
        hub.blocked_links.contains(&link) || hub.blocked_streams.contains(&link)
    }

    pub(super) fn draw_delay(&self, source: SocketAddr) -> Duration {
        let hub = self.0.lock();
        let faults = hub.sender_faults.get(&source).unwrap_or(&hub.faults);
        faults.latency + faults.jitter.mul_f64(hub.draw_fraction())
    }

    /// Blocks both directions between each node of `left` and each node of `right`.
    pub fn partition(&self, left: &[SocketAddr], right: &[SocketAddr]) {
        for &left_node in left {
            for &right_node in right {
                self.block_link(left_node, right_node);
                self.block_link(right_node, left_node);
            }
        }
    }

    /// Unblocks all links.
    pub fn heal(&self) {
        self.0.lock().blocked_links.clear();
        self.0.lock().blocked_streams.clear();
        self.0.lock().blocked_connections.clear();
    }

    /// Returns the number of datagrams sent so far, including lost ones.
    pub fn get_datagram_count(&self) -> u64 {
        self.0.lock().datagram_count
    }

    /// Keeps a copy of each datagram from now on.
    pub fn start_recording(&self) {
        self.0.lock().recording.get_or_insert_default();
    }

    /// Ends the recording, and delivers each of its datagrams to the peer socket of every node.
    pub fn replay_recording(&self) {
        let hub = &mut *self.0.lock();
        let recording = hub.recording.take().unwrap_or_default();
        let peer_sockets = hub.sockets.iter().filter(|(address, (node, _))| *address == node);
        for inbox in peer_sockets.filter_map(|(_, (_, inbox))| inbox.upgrade()) {
            let inbox = &mut *inbox.lock();
            for datagram in &recording {
                hub.datagram_count += 1;
                inbox.datagrams.insert((Instant::now(), hub.datagram_count * 2), datagram.clone());
            }
            inbox.wakers.drain(..).rev().for_each(Waker::wake);
        }
    }

    fn bind(&self, node: SocketAddr, address: SocketAddr) -> Arc<MemorySocket> {
        let inbox = Arc::default();
        self.0.lock().sockets.insert(address, (node, Arc::downgrade(&inbox)));
        Arc::new(MemorySocket { network: self.clone(), node, address, inbox })
    }
}

/// The peer socket, the inbound streams and the socket ID.
struct Endpoint(Arc<MemorySocket>, tokio::sync::Mutex<mpsc::UnboundedReceiver<MemoryStream>>, u64);

impl Network for Endpoint {
    fn get_peer_socket(&self) -> Arc<dyn Socket> {
        self.0.clone()
    }

    fn share_peer_socket(&self) -> Option<Arc<dyn Socket>> {
        Some(self.get_peer_socket())
    }

    fn get_socket_id(&self) -> Option<u64> {
        Some(self.2)
    }

    fn identify_unused_address(&self, address: SocketAddr) -> Option<u64> {
        self.0.network.find_released_socket(address)
    }

    fn connect_stream(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<PeerStream>> {
        let MemorySocket { network, node, .. } = &*self.0;
        if network.0.lock().blocked_connections.contains(&(*node, address)) {
            return Box::pin(std::future::pending());
        }
        let [local, remote] = MemoryStream::create_pair(network, [*node, address]);
        let listener = network.0.lock().stream_listeners.get(&address).cloned();
        Box::pin(std::future::ready(match listener.map(|listener| listener.send(remote).is_ok()) {
            Some(true) => Ok(Box::new(local) as PeerStream),
            _ => Err(io::ErrorKind::ConnectionRefused.into()),
        }))
    }

    fn accept_stream(&self) -> BoxFuture<'_, io::Result<PeerStream>> {
        Box::pin(async move {
            match self.1.lock().await.recv().await {
                Some(stream) => Ok(Box::new(stream) as PeerStream),
                // A later process has taken the address.
                None => std::future::pending().await,
            }
        })
    }

    fn open_socket(&self) -> io::Result<Arc<dyn Socket>> {
        let MemorySocket { network, node, .. } = &*self.0;
        let port = {
            let hub = &mut *network.0.lock();
            hub.next_port = hub.next_port.checked_add(1).unwrap_or(FIRST_EPHEMERAL_PORT);
            hub.next_port
        };
        Ok(network.bind(*node, SocketAddr::new(node.ip(), port)))
    }
}

#[derive(Default)]
struct Inbox {
    /// By delivery time, then by the order of sending.
    datagrams: BTreeMap<(Instant, u64), (SocketAddr, Vec<u8>)>,
    /// A shared peer socket has several receivers.
    wakers: Vec<Waker>,
    timer: Option<Pin<Box<Sleep>>>,
}

struct MemorySocket {
    network: MemoryNetwork,
    node: SocketAddr,
    address: SocketAddr,
    inbox: Arc<Mutex<Inbox>>,
}

impl Socket for MemorySocket {
    fn send(&self, destination: SocketAddr, datagram: &[u8]) {
        let hub = &mut *self.network.0.lock();
        hub.datagram_count += 1;
        if let Some(recording) = &mut hub.recording {
            recording.push((self.address, datagram.to_vec()));
        }
        let Some((node, inbox)) = hub.sockets.get(&destination) else { return };
        let Some(inbox) = inbox.upgrade() else { return };
        let faults = hub.sender_faults.get(&self.node).unwrap_or(&hub.faults).clone();
        if hub.blocked_links.contains(&(self.node, *node))
            || hub.draw_event(faults.loss_probability)
        {
            return;
        }
        let inbox = &mut *inbox.lock();
        for copy_index in 0..=u64::from(hub.draw_event(faults.duplicate_probability)) {
            let mut bytes = datagram.to_vec();
            if !bytes.is_empty() && hub.draw_event(faults.bit_flip_probability) {
                let bit_index = hub.random.next_u64() as usize % (bytes.len() * 8);
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            }
            let delay = faults.latency + faults.jitter.mul_f64(hub.draw_fraction());
            if inbox.datagrams.len() < INBOX_CAPACITY {
                let order = (Instant::now() + delay, hub.datagram_count * 2 + copy_index);
                inbox.datagrams.insert(order, (self.address, bytes));
            }
        }
        inbox.wakers.drain(..).rev().for_each(Waker::wake);
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let inbox = &mut *self.inbox.lock();
        let first = inbox.datagrams.first_entry().filter(|first| first.key().0 <= Instant::now());
        let (source, bytes) = first?.remove();
        let length = bytes.len().min(buffer.len());
        buffer[..length].copy_from_slice(&bytes[..length]);
        Some((length, source))
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        if let Some(received) = self.try_receive(buffer) {
            return Poll::Ready(received);
        }
        let inbox = &mut *self.inbox.lock();
        if let Some(&(delivery_time, _)) = inbox.datagrams.keys().next() {
            let timer = inbox.timer.insert(Box::pin(sleep_until(delivery_time)));
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
        }
        if inbox.wakers.iter().all(|waker| waker.data() != context.waker().data()) {
            inbox.wakers.push(context.waker().clone());
        }
        Poll::Pending
    }
}
