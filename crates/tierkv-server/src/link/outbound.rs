//! The entry node's end of a link.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tierkv_cluster::LinkPeer;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, Interval, timeout};

use super::clock::{ClockOffset, OffsetEstimator, encode_time};
use super::framing::{FrameReader, FrameWriter, split_stream};
use super::inbound::IDLE_HEARTBEAT_INTERVAL;
use super::message::{Hello, Message, Outcome, Response};
use super::timer::create_link_timer;
use crate::connection::{Executor, WitnessCache};
use crate::server::Server;
use crate::worker::Worker;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A link fails after this many consecutive checks with an unanswered message and no input.
const MAX_SILENT_CHECK_COUNT: u32 = 10;
/// Caps the estimate of the round-trip time, which grows while a link is idle.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkError {
    NotSent,
    /// The message may have run, or may still run.
    Lost,
}

type ResponseSender = oneshot::Sender<Result<Response, LinkError>>;
/// The limits of the client connections bound this channel.
type MessageReceiver = mpsc::UnboundedReceiver<(Message, Option<ResponseSender>)>;

/// What the task of a link publishes.
struct LinkStatus {
    has_connected: AtomicBool,
    round_trip_ns: AtomicI64,
}

impl LinkStatus {
    /// The bounds on the clock offset differ by the shortest recent round trip.
    fn record_offset(&self, offset: ClockOffset) {
        self.round_trip_ns.store(offset.max_ns.saturating_sub(offset.min_ns), Ordering::Relaxed);
    }
}

/// One connection to one process. It never reconnects.
pub(crate) struct Link {
    pub id: u64,
    /// `None` for this node.
    pub process_id: Option<u64>,
    pub witness_cache: WitnessCache,
    pub(super) creation_time: Instant,
    status: Arc<LinkStatus>,
    messages: mpsc::UnboundedSender<(Message, Option<ResponseSender>)>,
}

impl Link {
    /// Opens a link to `peer`, or else to this node.
    pub(super) fn open(worker: &Arc<Worker>, peer: Option<LinkPeer>) -> Arc<Self> {
        let (server, (messages, receiver)) = (&worker.server, mpsc::unbounded_channel());
        let (env, id) = (&server.env, server.env.next_u64());
        let status =
            Arc::new(LinkStatus { has_connected: peer.is_none().into(), round_trip_ns: 0.into() });
        match peer {
            Some(peer) => {
                let task = run_link(server.clone(), id, peer, status.clone(), receiver);
                env.spawn_detached(TaskClass::Current, task)
            }
            None => {
                env.spawn_detached(TaskClass::Current, run_local_link(worker.clone(), receiver))
            }
        }
        let process_id = peer.map(|peer| peer.identity.process_id);
        Arc::new(Self {
            id,
            process_id,
            witness_cache: WitnessCache::default(),
            creation_time: Instant::now(),
            status,
            messages,
        })
    }

    pub(super) fn is_closed(&self) -> bool {
        self.messages.is_closed()
    }

    /// Returns until when a message may wait for the connection, or `None` once that is established.
    pub fn get_connect_deadline(&self) -> Option<Instant> {
        (!self.status.has_connected.load(Ordering::Relaxed))
            .then(|| self.creation_time + CONNECT_TIMEOUT)
    }

    /// Returns zero for this node, and before the connection is established.
    pub fn get_round_trip_time(&self) -> Duration {
        let round_trip_ns = self.status.round_trip_ns.load(Ordering::Relaxed).max(0);
        Duration::from_nanos(round_trip_ns.unsigned_abs()).min(MAX_ROUND_TRIP_TIME)
    }

    /// Queues `message` at once. The response has one result for each command.
    pub fn send_message(
        &self,
        message: Message,
    ) -> impl Future<Output = Result<Response, LinkError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let error = match self.messages.send((message, Some(sender))) {
            Ok(()) => LinkError::Lost,
            Err(_) => LinkError::NotSent,
        };
        async move { receiver.await.unwrap_or(Err(error)) }
    }

    pub fn release_watch(&self, watch_id: u64) {
        let message = Message { released_watch_id: Some(watch_id), ..Message::default() };
        // The end of a link releases all its watches.
        let _ = self.messages.send((message, None));
    }
}

async fn run_local_link(worker: Arc<Worker>, mut receiver: MessageReceiver) {
    const MAX_UNRESERVED_REPLY_BYTES: usize = 256 << 10;
    let executor = Executor::new(worker, "local".into(), Arc::new(Mutex::new(true)));
    let (executor, mut running) = (&executor, FuturesUnordered::new());
    loop {
        tokio::select! {
                    biased;
                    Some(reply_bytes) = running.next() => {
                        // No reservation covers a response until the task of its connection has run.
                        if MAX_UNRESERVED_REPLY_BYTES < reply_bytes {
                            tokio::task::yield_now().await;
                        }
                    }
                    next = receiver.recv() => {
                        let Some((message, sender)) = next else { return };
                        running.push(async move {
                            let response = executor.execute_message(message).await;
        let reply_bytes: usize = response.results.iter().map(|result| result.reply.len()).sum();
                            if let Some(sender) = sender {
                                let _ = sender.send(Ok(response));
                            }
        reply_bytes
                        });
                    }
                }
    }
}

async fn run_link(
    server: Arc<Server>,
    id: u64,
    peer: LinkPeer,
    status: Arc<LinkStatus>,
    mut receiver: MessageReceiver,
) {
    if let Err(error) = exchange_frames(&server, id, peer, &status, &mut receiver).await {
        record_probe("server.link_failed");
        tracing::debug!(address = %peer.address, %error, "outbound peer link closed");
    }
    receiver.close();
    while let Ok((_, sender)) = receiver.try_recv() {
        if let Some(sender) = sender {
            let _ = sender.send(Err(LinkError::NotSent));
        }
    }
}

async fn exchange_frames(
    server: &Server,
    id: u64,
    peer: LinkPeer,
    status: &LinkStatus,
    receiver: &mut MessageReceiver,
) -> io::Result<()> {
    let mut checks = create_link_timer(server.start_time, id, CHECK_INTERVAL);
    let mut connection = Box::pin(timeout(CONNECT_TIMEOUT, connect_link(server, id, peer)));
    let (reader, writer, clock) = loop {
        tokio::select! {
            biased;
            result = &mut connection => break result??,
            _ = checks.tick() => check_peer(server, peer)?,
        }
    };
    drop(connection);
    status.record_offset(clock.get_offset(read_clock(server)));
    status.has_connected.store(true, Ordering::Relaxed);
    let state = Mutex::new(OutboundState { clock, unanswered: BTreeMap::new() });
    // Unlike `select!`, this polls only the direction that was woken.
    let mut directions = FuturesUnordered::from_iter([
        receive_responses(server, peer, reader, checks, &state, status).left_future(),
        send_messages(server, writer, &state, receiver).right_future(),
    ]);
    directions.next().await.expect("the set is not empty")
}

fn check_peer(server: &Server, peer: LinkPeer) -> io::Result<()> {
    match server.cluster.get_link_support().is_current(peer.identity) {
        true => Ok(()),
        false => Err(io::Error::other("the peer has failed or restarted")),
    }
}

async fn connect_link(
    server: &Server,
    link_id: u64,
    peer: LinkPeer,
) -> io::Result<(FrameReader, FrameWriter, OffsetEstimator)> {
    let support = server.cluster.get_link_support();
    let (connector, _) = support.get_tls_configs(peer.key_version)?;
    let mut stream = support.get_network().connect_stream(peer.address).await?;
    stream.write_u8(peer.key_version).await?;
    let (mut reader, mut writer) =
        split_stream(connector.connect(peer.address.ip().into(), stream).await?);
    let (sender, recipient_process_id) = (support.get_identity(), peer.identity.process_id);
    let send_ns = read_clock(server);
    writer.add_frame(&Hello { link_id, sender, recipient_process_id });
    writer.send_frames().await?;
    let heartbeat: Response = reader.read_frame().await?;
    Ok((reader, writer, OffsetEstimator::new(send_ns, heartbeat.time_ns, read_clock(server))))
}

fn read_clock(server: &Server) -> i64 {
    encode_time(server.start_time, Instant::now())
}

struct UnansweredMessage {
    send_ns: i64,
    command_count: usize,
    sender: ResponseSender,
}

struct OutboundState {
    clock: OffsetEstimator,
    /// By message number.
    unanswered: BTreeMap<u64, UnansweredMessage>,
}

async fn send_messages(
    server: &Server,
    mut writer: FrameWriter,
    state: &Mutex<OutboundState>,
    receiver: &mut MessageReceiver,
) -> io::Result<()> {
    let mut last_number = 0;
    while let Some((mut message, sender)) = receiver.recv().await {
        if let Some(sender) = sender {
            let (mut state, send_ns) = (state.lock(), read_clock(server));
            last_number += 1;
            (message.number, message.clock_offset) = (last_number, state.clock.get_offset(send_ns));
            let command_count = message.commands.len();
            let unanswered = UnansweredMessage { send_ns, command_count, sender };
            state.unanswered.insert(last_number, unanswered);
        }
        writer.add_frame(&message);
        if receiver.is_empty() || writer.is_full() {
            writer.send_frames().await?;
        }
    }
    Ok(())
}

async fn receive_responses(
    server: &Server,
    peer: LinkPeer,
    mut reader: FrameReader,
    mut checks: Interval,
    state: &Mutex<OutboundState>,
    status: &LinkStatus,
) -> io::Result<()> {
    // Checks are counted, because a pause of this process is no silence of the peer.
    let (mut silent_count, mut idle_count, mut partial_bytes) = (0, 0, 0);
    loop {
        tokio::select! {
            biased;
            response = reader.read_frame() => {
                (silent_count, idle_count) = (0, 0);
                let (mut state, now_ns) = (state.lock(), read_clock(server));
                state.deliver_response(response?, now_ns)?;
                status.record_offset(state.clock.get_offset(now_ns));
            }
            _ = checks.tick() => {
                check_peer(server, peer)?;
                let previous_bytes = std::mem::replace(&mut partial_bytes, reader.get_partial_bytes());
                let is_silent = previous_bytes == partial_bytes && !state.lock().unanswered.is_empty();
                silent_count = if is_silent { silent_count + 1 } else { 0 };
                idle_count += 1;
                if silent_count >= MAX_SILENT_CHECK_COUNT
                    || idle_count * CHECK_INTERVAL > 2 * IDLE_HEARTBEAT_INTERVAL
                {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
    }
}

impl OutboundState {
    fn deliver_response(&mut self, response: Response, now_ns: i64) -> io::Result<()> {
        let message = self.unanswered.remove(&response.number);
        let send_ns = message.as_ref().map(|message| message.send_ns);
        self.clock.record_sample(send_ns, response.time_ns, now_ns);
        let Some(message) = message else { return Ok(()) };
        if response.results.len() != message.command_count
            || response.results.iter().any(|result| Outcome::try_from(result.outcome).is_err())
        {
            return Err(io::Error::other("the response does not match its message"));
        }
        let _ = message.sender.send(Ok(response));
        Ok(())
    }
}
