//! Runs forwarded batches on their owner (F5). Each stream runs like a pipeline of the direct port.

mod outcomes;
mod slot_reservations;
mod stream;
mod write_expiry;

use std::sync::Arc;
use std::task::{Context, Wake};

use futures::task::AtomicWaker;
use hashbrown::HashMap;
use parking_lot::Mutex;

pub(crate) use self::slot_reservations::SlotReservations;
use self::stream::{Stream, StreamKey};
pub(crate) use self::write_expiry::BootClockLead;
use super::forwarding::LegacyHandler;
use crate::handlers::{LinkWatches, start_replica_batch};
use crate::link::{
    BatchHeader, ClockOffset, InboundLink, InboundRequest, LinkFence, LinkVersion, RequestHandler,
};
use crate::worker::Worker;

/// Where the responses of an [`Executor`] go.
pub(super) trait Responder {
    /// `encode` appends the body, and returns whether it is the last response to `request_number`.
    fn send_response(&mut self, request_number: u64, encode: impl FnOnce(&mut Vec<u8>) -> bool);
}

impl Responder for Arc<InboundLink> {
    #[inline]
    fn send_response(&mut self, request_number: u64, encode: impl FnOnce(&mut Vec<u8>) -> bool) {
        InboundLink::send_response(self, request_number, encode);
    }
}

/// Keeps each response with its request number, and whether it is the last one.
impl Responder for Vec<(u64, Vec<u8>, bool)> {
    fn send_response(&mut self, request_number: u64, encode: impl FnOnce(&mut Vec<u8>) -> bool) {
        let mut body = Vec::new();
        let is_final = encode(&mut body);
        self.push((request_number, body, is_final));
    }
}

/// The streams that have been woken, and the task that polls them.
#[derive(Default)]
struct WokenStreams {
    keys: Mutex<Vec<StreamKey>>,
    task: AtomicWaker,
}

struct StreamWaker(Mutex<(StreamKey, Arc<WokenStreams>)>);

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        let (key, woken) = &*self.0.lock();
        woken.keys.lock().push(*key);
        woken.task.wake();
    }
}

/// What the streams of one link share.
struct Origin {
    worker: Arc<Worker>,
    peer_address: Arc<str>,
    fence: LinkFence,
    watches: Arc<Mutex<LinkWatches>>,
    boot_clock_lead: BootClockLead,
}

/// The latest stream that has ended on a thread. The next one reuses it while it is in the CPU's caches.
#[derive(Default)]
pub(crate) struct SpareStream(Mutex<Option<Box<Stream>>>);

pub(super) struct Executor {
    origin: Origin,
    /// Those with unfinished commands. It is never iterated, so its seed does not affect a simulation.
    streams: HashMap<StreamKey, Box<Stream>>,
    spare_stream: Arc<SpareStream>,
    woken: Arc<WokenStreams>,
}

impl Executor {
    pub fn new(
        worker: Arc<Worker>,
        peer_address: Arc<str>,
        fence: LinkFence,
        watches: Arc<Mutex<LinkWatches>>,
    ) -> Self {
        let (streams, woken) = Default::default();
        let spare_stream = worker.spare_stream.lock().upgrade().unwrap_or_default();
        *worker.spare_stream.lock() = Arc::downgrade(&spare_stream);
        let boot_clock_lead = BootClockLead::measure(&worker.server.env);
        Self {
            origin: Origin { worker, peer_address, fence, watches, boot_clock_lead },
            streams,
            spare_stream,
            woken,
        }
    }

    /// Starts the commands of the request body `input`, and responds for those that end at once. The others
    /// need [`Self::poll_streams`].
    #[inline]
    pub fn execute_batch(
        &mut self,
        request_number: u64,
        mut input: &[u8],
        clock_offset: ClockOffset,
        responder: &mut impl Responder,
    ) {
        let header = BatchHeader::decode_from(&mut input).unwrap_or_default();
        if let Some(watch_id) = header.released_watch_id {
            self.origin.watches.lock().release_watch(watch_id);
        }
        if request_number == 0 {
            return;
        }
        let key = (header.client_id, header.stream_number);
        let mut stream = self.streams.remove(&key).unwrap_or_else(|| {
            let create_stream = || Stream::new(&self.origin.worker, self.woken.clone());
            let mut stream = self.spare_stream.0.lock().take().unwrap_or_else(create_stream);
            stream.assign_key(key, self.woken.clone());
            stream
        });
        let descriptor_bytes = input.len().saturating_sub(header.request_bytes as usize);
        let (descriptors, requests) = input.split_at(descriptor_bytes);
        stream.add_batch(request_number, header, clock_offset, descriptors, requests);
        self.poll_stream(key, stream, responder);
    }

    /// Continues the streams that have been woken.
    #[inline]
    pub fn poll_streams(&mut self, context: &Context<'_>, responder: &mut impl Responder) {
        self.woken.task.register(context.waker());
        let mut keys = std::mem::take(&mut *self.woken.keys.lock());
        keys.dedup();
        for key in keys {
            if let Some(stream) = self.streams.remove(&key) {
                self.poll_stream(key, stream, responder);
            }
        }
    }

    #[inline]
    fn poll_stream(
        &mut self,
        key: StreamKey,
        mut stream: Box<Stream>,
        responder: &mut impl Responder,
    ) {
        if stream.poll_commands(&self.origin, responder).is_ready() {
            *self.spare_stream.0.lock() = Some(stream).filter(|stream| stream.is_reusable());
        } else {
            self.streams.insert(key, stream);
        }
    }

    /// The end of a link may be the crash of its entry node, whose clients then reconnect (W11).
    pub fn report_lost_watches(&self) {
        let lost_watches = self.origin.worker.server.cluster.get_lost_watches();
        lost_watches.record_losses(self.origin.watches.lock().list_positions());
    }
}

struct LinkHandler {
    executor: Executor,
    link: Arc<InboundLink>,
}

impl RequestHandler for LinkHandler {
    fn handle_request(&mut self, request: InboundRequest, _: &mut Context<'_>) {
        let InboundRequest { number, body, clock_offset } = request;
        if BatchHeader::decode_from(&mut &body[..]).is_some_and(|h| h.replica_scope.is_some()) {
            let link = self.link.clone();
            return start_replica_batch(&self.executor.origin.worker, body.to_vec(), move |body| {
                InboundLink::send_response(&link, number, |output| {
                    output.extend_from_slice(&body);
                    true
                });
            });
        }
        self.executor.execute_batch(number, &body, clock_offset, &mut self.link);
    }

    fn poll_requests(&mut self, context: &mut Context<'_>) {
        self.executor.poll_streams(context, &mut self.link);
    }
}

impl Drop for LinkHandler {
    fn drop(&mut self) {
        self.executor.report_lost_watches();
    }
}

pub(crate) fn create_request_handler(
    worker: Arc<Worker>,
    link: Arc<InboundLink>,
) -> Box<dyn RequestHandler> {
    let executor =
        Executor::new(worker, link.peer_address.clone(), link.fence.clone(), Arc::default());
    match link.version {
        LinkVersion::Current => Box::new(LinkHandler { executor, link }),
        LinkVersion::Legacy => Box::new(LegacyHandler::new(executor, link)),
    }
}
