//! The owner's end of a link.

use std::io;
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tierkv_cluster::{Incarnation, LinkIdentity, Network, PeerStream};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::io::AsyncReadExt;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::clock::{ClockOffset, read_clock};
use super::driver::{CHECK_INTERVAL, EstablishedLink, LinkEnd, LinkWaker};
use super::encrypted_stream::{EncryptedStream, LinkStream};
use super::framing::{FrameQueue, RequestTrailer, ResponseTrailer, take_frame};
use super::handshake::{HANDSHAKE_TIMEOUT, authenticate_link, confirm_link};
use super::relay::{RELAY_REQUEST, start_relay};
use super::{LinkFence, LinkVersion};
use crate::connection::BootClockLead;
use crate::server::Server;
use crate::worker::Worker;

/// For each worker thread. Further streams are closed at once.
const MAX_HANDSHAKE_COUNT: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Applies while a request is arriving or running.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// With more unsent output than this, the link's further requests wait in the socket.
const MAX_UNSENT_BYTES: usize = 4 << 20;

pub(crate) struct InboundRequest {
    /// 0 if the request needs no response. Any other request needs one final response.
    pub number: u64,
    /// It keeps the buffer of a whole read allocated.
    pub body: BytesMut,
    pub clock_offset: ClockOffset,
}

/// Runs the requests of one link. It is dropped when the link has ended and is fenced.
pub(crate) trait RequestHandler: Send {
    /// The driver calls it in the order of the link's requests.
    fn handle_request(&mut self, request: InboundRequest, context: &mut Context<'_>);

    /// The driver calls it after the requests of one read, and after a wake-up through `context`.
    fn poll_requests(&mut self, context: &mut Context<'_>);
}

struct InboundState {
    output: FrameQueue,
    answered_count: u64,
    /// A frame has been queued since the previous check.
    has_sent: bool,
    /// The driver takes the output when its current poll of the link ends.
    is_polled: bool,
    is_closed: bool,
}

/// The owner's handle of a link.
pub(crate) struct InboundLink {
    pub version: LinkVersion,
    pub peer_address: Arc<str>,
    pub fence: LinkFence,
    waker: Arc<LinkWaker>,
    clock_origin: Instant,
    state: Mutex<InboundState>,
}

impl InboundLink {
    /// Queues a response to request `number`. `encode` appends the body to a buffer that holds earlier
    /// frames, and returns whether the response is final. It must not call this link.
    #[inline]
    pub fn send_response(&self, number: u64, encode: impl FnOnce(&mut Vec<u8>) -> bool) {
        let InboundState { output, answered_count, has_sent, is_polled, is_closed } =
            &mut *self.state.lock();
        output.add_frame(|buffer| {
            let is_partial = !encode(buffer);
            *answered_count += u64::from(number > 0 && !is_partial);
            ResponseTrailer { number, time_ns: read_clock(self.clock_origin), is_partial }
        });
        *has_sent = true;
        if *is_closed {
            output.clear();
        } else if !*is_polled {
            self.waker.schedule_poll();
        }
    }

    /// Ends the link, and discards its further responses.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.output.clear();
        self.waker.schedule_poll();
    }
}

/// Keeps the link's fence registered.
struct Registration {
    server: Arc<Server>,
    link_id: u64,
    link: Arc<InboundLink>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.server.links.fence_link(self.link_id);
        self.link.close();
    }
}

pub(super) struct InboundEnd {
    /// It is dropped before `handler`.
    registration: Registration,
    handler: Box<dyn RequestHandler>,
    sender: LinkIdentity,
    incarnation: Arc<Incarnation>,
    boot_clock_lead: BootClockLead,
    /// The requests that need a response.
    request_count: u64,
    duration_since_output: Duration,
}

/// Accepts this thread's share of the node's inbound links.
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
                let result = timeout(HANDSHAKE_TIMEOUT, establish_link(worker, stream)).await;
                if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                    tracing::debug!(%error, "cannot establish an inbound peer link");
                }
                drop(permit);
            });
        }
    }
}

async fn establish_link(worker: Arc<Worker>, mut stream: PeerStream) -> io::Result<()> {
    let (server, first_byte) = (worker.server.clone(), stream.read_u8().await?);
    if tierkv_cluster::is_feed_stream(first_byte) {
        server.cluster.accept_feed(first_byte, stream);
        return Ok(());
    } else if first_byte == RELAY_REQUEST {
        return start_relay(&server, stream).await;
    }
    let (stream, hello, peer) = authenticate_link(&server, first_byte, stream).await?;
    let (link_id, version) = (hello.link_id, hello.version());
    let link = Arc::new(InboundLink {
        version,
        peer_address: peer.address.to_string().into(),
        fence: Arc::new(Mutex::new(true)),
        waker: LinkWaker::new(worker.links.lock().get_driver_queue()),
        clock_origin: server.start_time,
        state: Mutex::new(InboundState {
            output: FrameQueue::new(version, &worker),
            answered_count: 0,
            has_sent: false,
            is_polled: false,
            is_closed: false,
        }),
    });
    server.links.inbound_fences.lock().insert(link_id, link.fence.clone());
    let end = LinkEnd::Inbound(InboundEnd {
        registration: Registration { server: server.clone(), link_id, link: link.clone() },
        handler: crate::connection::create_request_handler(worker, link.clone()),
        sender: hello.sender,
        incarnation: server.cluster.get_incarnation(),
        boot_clock_lead: BootClockLead::measure(&server.env),
        request_count: 0,
        duration_since_output: Duration::ZERO,
    });
    let (stream, session) = confirm_link(&server, stream).await?;
    link.waker.attach_link(EstablishedLink { stream, session, end });
    Ok(())
}

impl InboundEnd {
    pub fn exchange_frames(
        &mut self,
        stream: &mut EncryptedStream<impl LinkStream>,
        context: &mut Context<'_>,
    ) -> io::Result<()> {
        self.registration.link.state.lock().is_polled = true;
        let mut is_blocked =
            self.is_output_full()? || self.dispatch_requests(&mut stream.input, context)?;
        if !is_blocked {
            let result = stream.receive_input(context);
            is_blocked = self.dispatch_requests(&mut stream.input, context)?;
            result.inspect_err(|_| self.handler.poll_requests(context))?;
        }
        self.handler.poll_requests(context);
        self.registration.link.state.lock().is_polled = false;
        stream.send_output(context, || self.registration.link.state.lock().output.take_frames())?;
        if is_blocked && !self.is_output_full()? {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Fails if the link is closed.
    fn is_output_full(&self) -> io::Result<bool> {
        match &*self.registration.link.state.lock() {
            InboundState { is_closed: true, .. } => Err(io::ErrorKind::ConnectionAborted.into()),
            state => Ok(state.output.get_unsent_bytes() > MAX_UNSENT_BYTES),
        }
    }

    /// Returns whether it stopped because the output is full.
    fn dispatch_requests(
        &mut self,
        input: &mut BytesMut,
        context: &mut Context<'_>,
    ) -> io::Result<bool> {
        if input.is_empty() {
            return Ok(false);
        }
        self.check_incarnations()?;
        let Registration { server, link, .. } = &self.registration;
        while let Some((trailer, body)) = take_frame(input, link.version)? {
            let RequestTrailer { number, clock_offset, fenced_link_id, is_echo } = trailer;
            fenced_link_id.into_iter().for_each(|link_id| server.links.fence_link(link_id));
            self.request_count += u64::from(number > 0);
            if !body.is_empty() && !is_echo {
                self.handler.handle_request(InboundRequest { number, body, clock_offset }, context);
            } else if number > 0 {
                link.send_response(number, |buffer| {
                    buffer.extend_from_slice(&body);
                    true
                });
            }
            if self.is_output_full()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn check_incarnations(&self) -> io::Result<()> {
        let support = self.registration.server.cluster.get_link_support();
        if self.incarnation.has_ended() || !support.is_current(self.sender) {
            record_probe("server.link_of_failed_incarnation");
            return Err(io::Error::other("one end of the link was declared failed"));
        }
        Ok(())
    }

    pub fn check_timeouts(&mut self, has_partial_request: bool) -> io::Result<()> {
        self.check_incarnations()?;
        self.boot_clock_lead.check_lead(&self.registration.server.env)?;
        let mut state = self.registration.link.state.lock();
        if std::mem::take(&mut state.has_sent) {
            self.duration_since_output = Duration::ZERO;
        }
        self.duration_since_output += CHECK_INTERVAL;
        let is_busy = has_partial_request || state.answered_count < self.request_count;
        drop(state);
        let interval = if is_busy { HEARTBEAT_INTERVAL } else { IDLE_HEARTBEAT_INTERVAL };
        if self.duration_since_output >= interval {
            self.registration.link.send_response(0, |_| true);
        }
        Ok(())
    }
}
