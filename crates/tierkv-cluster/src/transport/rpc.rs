//! Requests and replies over the peer socket. Requests are idempotent, and are sent again until
//! they are answered.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::LiveSetting;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::admission::{Admission, AdmissionDecision};
use super::endpoint::{Endpoint, Origin, Peer, Received};
use super::message::{Body, Codec, DecodeError, Message, MessageVersion, NamespaceReport, Pong};
use super::network::{Network, Socket};
use crate::hash::NodeKey;
use crate::local_node::LocalNode;
use crate::statistics::Counters;

/// Further messages are dropped, as by a full socket.
const FORWARDED_MESSAGE_LIMIT: usize = 4096;

/// A timeout that counts attempts instead of elapsed time, so that a pause of the caller is not
/// taken for a failure of the peer.
#[derive(Clone, Copy)]
pub(crate) struct Attempts {
    pub count: u32,
    pub interval: Duration,
}

impl Attempts {
    pub const fn new(count: u32, interval_ms: u64) -> Self {
        Self { count, interval: Duration::from_millis(interval_ms) }
    }
}

pub(crate) struct Transport {
    network: Arc<dyn Network>,
    socket: Arc<dyn Socket>,
    pub tls_configs: super::TlsConfigs,
    codec: Codec,
    admission: Mutex<Admission>,
    heartbeat_interval: LiveSetting<Duration>,
    /// Signals a datagram that needs a key which `codec` does not have yet.
    missing_key: Notify,
    local_key: NodeKey,
    process_id: u64,
    version: MessageVersion,
    stream: u64,
    /// Supplies both request numbers and sequence numbers.
    next_number: AtomicU64,
    /// The recipient and the caller of each request, by its number.
    pending: Mutex<BTreeMap<u64, (Endpoint, oneshot::Sender<Body>)>>,
    counters: Arc<Counters>,
    /// Messages that workers took from `socket`.
    forwarded: Mutex<VecDeque<Received>>,
    forwarded_signal: Notify,
}

struct PendingRequest<'a>(&'a Transport, u64);

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.0.pending.lock().remove(&self.1);
    }
}

impl Transport {
    /// `version` is the one in this process's registration.
    pub fn new(node: &LocalNode, network: Arc<dyn Network>, version: MessageVersion) -> Self {
        Self {
            socket: network.get_peer_socket(),
            network,
            codec: Codec::new(node.engine.get_cluster_record()),
            tls_configs: Default::default(),
            admission: Mutex::default(),
            heartbeat_interval: node.config.heartbeat_interval.clone(),
            missing_key: Notify::new(),
            local_key: node.key,
            process_id: node.process_id,
            version,
            stream: node.env.next_u64(),
            next_number: AtomicU64::new(1),
            pending: Mutex::default(),
            counters: node.counters.clone(),
            forwarded: Mutex::default(),
            forwarded_signal: Notify::new(),
        }
    }

    pub fn get_network(&self) -> &Arc<dyn Network> {
        &self.network
    }

    pub fn get_peer_socket(&self) -> &dyn Socket {
        &*self.socket
    }

    pub fn get_codec(&self) -> &Codec {
        &self.codec
    }

    /// Returns after a datagram that needs a key which the codec does not have.
    pub async fn wait_for_missing_key(&self) {
        self.missing_key.notified().await;
    }

    /// Accepts messages from `peer`, which must come from this node's store or from an accepted message.
    pub fn admit_process(&self, peer: &impl Peer) {
        self.admission.lock().admit_process(&peer.to_endpoint());
    }

    pub fn is_admitted(&self, key: NodeKey, process_id: u64) -> bool {
        self.admission.lock().is_admitted(key, process_id)
    }

    pub fn is_proven(&self, key: NodeKey, process_id: u64) -> bool {
        self.admission.lock().is_proven(key, process_id)
    }

    /// See [`Admission::mark_relayed`].
    pub fn mark_relayed(&self, key: NodeKey, process_id: u64) -> bool {
        self.admission.lock().mark_relayed(key, process_id)
    }

    /// Accepts each datagram of an admitted process once.
    pub fn check_datagram(
        &self,
        sender: &Endpoint,
        stream: u64,
        sequence: u64,
    ) -> AdmissionDecision {
        self.admission.lock().check_datagram(sender, stream, sequence)
    }

    /// Returns the timeout of a request that a healthy peer answers at once.
    pub fn get_probe_attempts(&self) -> Attempts {
        Attempts { count: 3, interval: self.heartbeat_interval.get() * 2 / 5 }
    }

    pub fn forward_to_peer_thread(&self, message: Received) {
        let mut forwarded = self.forwarded.lock();
        if forwarded.len() < FORWARDED_MESSAGE_LIMIT {
            forwarded.push_back(message);
        }
        drop(forwarded);
        self.forwarded_signal.notify_one();
    }

    /// Cancelling the call loses no message.
    pub async fn receive_forwarded_message(&self) -> Received {
        loop {
            if let Some(message) = self.forwarded.lock().pop_front() {
                return message;
            }
            self.forwarded_signal.notified().await;
        }
    }

    /// Two processes use one version for their whole lives, so an upgrade needs no coordinated switch.
    pub fn get_endpoint(&self, peer: &impl Peer) -> Endpoint {
        let endpoint = peer.to_endpoint();
        Endpoint { version: endpoint.version.max(self.version), ..endpoint }
    }

    /// Sends one copy of a message that needs no reply to each of `peers`.
    pub fn notify<'a, P: Peer + 'a>(&self, peers: impl IntoIterator<Item = &'a P>, body: Body) {
        let mut message = Message { stream: self.stream, body: Some(body), ..Message::default() };
        for peer in peers {
            self.send(&self.get_endpoint(peer), &mut message);
        }
    }

    pub fn reply(&self, origin: Origin, body: Body) {
        let Origin { sender, stream, number } = origin;
        self.send(&sender, &mut Message { stream, number, body: Some(body), ..Message::default() });
    }

    /// Returns the reply, which the process of `peer` produced after this call began.
    pub async fn call(&self, peer: &impl Peer, body: Body, attempts: Attempts) -> Option<Body> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let (recipient, (sender, mut receiver)) = (self.get_endpoint(peer), oneshot::channel());
        self.pending.lock().insert(number, (recipient, sender));
        let _pending = PendingRequest(self, number);
        let mut message =
            Message { stream: self.stream, number, body: Some(body), ..Message::default() };
        for attempt in 0..attempts.count {
            self.send(&recipient, &mut message);
            if let Ok(reply) = timeout(attempts.interval, &mut receiver).await {
                if attempt > 0 && matches!(reply, Ok(Body::Pong(_))) {
                    self.counters.ping_retransmissions_total.inc();
                }
                return reply.ok();
            }
        }
        None
    }

    pub async fn ping(&self, peer: &impl Peer, attempts: Attempts) -> Option<Pong> {
        let Body::Pong(pong) = self.call(peer, Body::Ping(()), attempts).await? else {
            return None;
        };
        Some(pong)
    }

    pub async fn get_outcome(
        &self,
        peer: &impl Peer,
        body: Body,
        attempts: Attempts,
    ) -> Option<bool> {
        let Body::Outcome(outcome) = self.call(peer, body, attempts).await? else { return None };
        Some(outcome)
    }

    pub async fn get_report(
        &self,
        peer: &impl Peer,
        body: Body,
        attempts: Attempts,
    ) -> Option<NamespaceReport> {
        let Body::Report(report) = self.call(peer, body, attempts).await? else { return None };
        Some(report)
    }

    /// Passes a received reply to its caller, if that still waits.
    pub fn deliver_reply(&self, origin: Origin, body: Body) {
        if origin.stream == self.stream
            && let Entry::Occupied(request) = self.pending.lock().entry(origin.number)
            && request.get().0.is_sender(&origin.sender)
        {
            let _ = request.remove().1.send(body);
        }
    }

    /// Returns the message in `datagram` if it is authentic and names this process as its recipient.
    pub fn decode(&self, address: SocketAddr, datagram: &[u8]) -> Option<Received> {
        self.counters.messages_received_total.inc();
        let decoded = self.codec.decode(datagram);
        if decoded == Err(DecodeError::UnknownVersion(MessageVersion::PeerSecret as u8)) {
            self.missing_key.notify_one();
        }
        let decoded = decoded.ok().filter(|(version, _)| *version >= self.version);
        let Some((version, message @ Message { body: Some(_), .. })) = decoded else {
            self.counters.messages_rejected_total.inc();
            return None;
        };
        if message.recipient_process != self.process_id {
            self.counters.messages_foreign_total.inc();
            return None;
        }
        let sender =
            Endpoint { key: message.sender, process_id: message.sender_process, address, version };
        let origin = Origin { sender, stream: message.stream, number: message.number };
        Some(Received { origin, sequence: message.sequence, body: message.body? })
    }

    /// Names this process and `recipient` in `message`, and sends it. The caller sets the sequence number.
    pub fn send_through(&self, socket: &dyn Socket, recipient: &Endpoint, message: &mut Message) {
        message.sender = self.local_key;
        (message.sender_process, message.recipient_process) =
            (self.process_id, recipient.process_id);
        if let Some(datagram) = self.codec.encode(recipient.version, message) {
            self.counters.messages_sent_total.inc();
            socket.send(recipient.address, &datagram);
        }
    }

    fn send(&self, recipient: &Endpoint, message: &mut Message) {
        message.sequence = self.next_number.fetch_add(1, Ordering::Relaxed);
        self.send_through(&*self.socket, recipient, message);
    }
}
