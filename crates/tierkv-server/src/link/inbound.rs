//! The owner's end of a link.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tierkv_cluster::{Network, PeerStream};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Reservation, TaskClass};
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::clock::encode_time;
use super::framing::{FrameReader, FrameWriter, split_stream};
use super::message::{Hello, Message, Response};
use super::timer::create_link_timer;
use crate::connection::Executor;
use crate::server::Server;
use crate::worker::Worker;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// For each worker thread. Further streams are closed at once.
const MAX_HANDSHAKE_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Applies while a message is arriving or running.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

/// The reservations bound it: few messages run while the client buffers are full.
type ResponseQueue = Mutex<VecDeque<(Response, Reservation)>>;

/// Serves this thread's share of the node's inbound links.
pub(crate) async fn accept_links(worker: Weak<Worker>, network: Arc<dyn Network>) {
    let handshake_permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    loop {
        let stream = match network.accept_stream().await {
            Ok(stream) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer link");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let permit = handshake_permits.clone().try_acquire_owned();
        if let (Some(worker), Ok(permit)) = (worker.upgrade(), permit) {
            worker.server.env.clone().spawn_detached(TaskClass::Current, async move {
                if let Err(error) = serve_link(worker, stream, permit).await {
                    tracing::debug!(%error, "inbound peer link closed");
                }
            });
        }
    }
}

/// Returns the sender's first frame and its address, if the sender is a current member.
async fn authenticate_link(
    server: &Server,
    mut stream: PeerStream,
) -> io::Result<(FrameReader, FrameWriter, Hello, String)> {
    let (support, key_version) = (server.cluster.get_link_support(), stream.read_u8().await?);
    let (_, acceptor) = support.get_tls_configs(key_version)?;
    let (mut reader, writer) = split_stream(acceptor.accept(stream).await?);
    let hello: Hello = reader.read_frame().await?;
    match support.find_process(hello.sender) {
        Some(peer)
            if peer.key_version == key_version
                && hello.recipient_process_id == support.get_identity().process_id =>
        {
            Ok((reader, writer, hello, peer.address.to_string()))
        }
        _ => Err(io::Error::other("the link is not between two current processes of this cluster")),
    }
}

async fn serve_link(
    worker: Arc<Worker>,
    stream: PeerStream,
    handshake_permit: OwnedSemaphorePermit,
) -> io::Result<()> {
    let server = &worker.server;
    let (reader, writer, hello, peer_address) =
        timeout(HANDSHAKE_TIMEOUT, authenticate_link(server, stream)).await??;
    drop(handshake_permit);
    let fence = Arc::new(Mutex::new(true));
    server.links.inbound_fences.lock().insert(hello.link_id, fence.clone());
    let executor = Executor::new(worker.clone(), peer_address.into(), fence);
    let responses = ResponseQueue::default();
    let mut sending = pin!(send_responses(server, writer, &responses));
    let mut execution = pin!(execute_messages(server, &hello, reader, &executor, &responses));
    let result = poll_fn(|context| {
        // Continuous input can use up Tokio's budget, so earlier responses are sent first.
        let _ = sending.as_mut().poll(context)?;
        let _ = execution.as_mut().poll(context)?;
        sending.as_mut().poll(context)
    })
    .await;
    server.links.fence_link(hello.link_id);
    result
}

async fn execute_messages(
    server: &Server,
    hello: &Hello,
    mut reader: FrameReader,
    executor: &Executor,
    responses: &ResponseQueue,
) -> io::Result<()> {
    let incarnation = server.cluster.get_incarnation();
    let check_incarnations = || {
        if incarnation.has_ended() || !server.cluster.get_link_support().is_current(hello.sender) {
            record_probe("server.link_of_failed_incarnation");
            return Err(io::Error::other("one end of the link was declared failed"));
        }
        Ok(())
    };
    let queue_response = |response: Response| {
        let reply_bytes = response.results.iter().map(|result| result.reply.len()).sum();
        responses.lock().push_back((response, server.client_memory.force_reserve(reply_bytes)));
    };
    let mut running = FuturesUnordered::new();
    let mut ticks = create_link_timer(server.start_time, hello.link_id, HEARTBEAT_INTERVAL);
    let mut heartbeat_time = Instant::now();
    queue_response(Response::default());
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                check_incarnations()?;
                let now = Instant::now();
                let is_busy = !running.is_empty() || reader.get_partial_bytes() > 0;
                if is_busy || now >= heartbeat_time + IDLE_HEARTBEAT_INTERVAL {
                    heartbeat_time = now;
                    queue_response(Response::default());
                }
            }
            Some(response) = running.next() => {
                if let response @ Response { number: 1.., .. } = response {
                    queue_response(response);
                }
            }
            message = reader.read_frame::<Message>() => {
                let message = message?;
                if message.commands.iter().any(|command| command.arrival.is_some()) {
                    check_incarnations()?;
                }
                if let Some(link_id) = message.fenced_link_id {
                    server.links.fence_link(link_id);
                }
                running.push(executor.execute_message(message));
            }
        }
    }
}

/// A new element of `responses` does not wake it, so the caller polls it after adding one.
async fn send_responses(
    server: &Server,
    mut writer: FrameWriter,
    responses: &ResponseQueue,
) -> io::Result<()> {
    loop {
        let (mut response, _reservation) =
            poll_fn(|_| responses.lock().pop_front().map_or(Poll::Pending, Poll::Ready)).await;
        response.time_ns = encode_time(server.start_time, Instant::now());
        writer.add_frame(&response);
        drop(response);
        if responses.lock().is_empty() || writer.is_full() {
            writer.send_frames().await?;
        }
    }
}
