//! Moves the frames of all links of one thread. On an event loop it runs inside the socket driver's
//! task, so links share the system calls of the client sockets.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use slab::Slab;
use tierkv_cluster::PeerStream;
use tokio::time::{Interval, MissedTickBehavior};
use tokio_rustls::rustls::Connection;

use super::encrypted_stream::{EncryptedStream, LinkStream};
use super::inbound::InboundEnd;
use super::outbound_end::OutboundEnd;
use super::table::LinkTable;
use crate::buffer_pool::BufferPool;

/// The period of the thread's only link timer, which stops while there are no links. Timeouts count
/// checks, because a pause of this process is no silence of the peer.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A link fails if its output waits for this long without progress.
const SEND_TIMEOUT: Duration = Duration::from_secs(3);

/// The I/O backend of a [`LinkDriver`].
pub(crate) trait LinkBackend {
    type Stream: LinkStream;

    /// Takes over `stream` after its handshake.
    fn register_stream(&self, stream: PeerStream) -> io::Result<Self::Stream>;

    /// Lets the thread send output and exchange peer messages between two links.
    fn run_checkpoint(&self) {}
}

/// Polls the streams of the `Network` as they are.
pub(crate) struct PlainBackend;

impl LinkBackend for PlainBackend {
    type Stream = PeerStream;

    fn register_stream(&self, stream: PeerStream) -> io::Result<PeerStream> {
        Ok(stream)
    }
}

pub(super) enum LinkEnd {
    Outbound(OutboundEnd),
    Inbound(InboundEnd),
}

/// A link whose handshake has finished.
pub(super) struct EstablishedLink {
    pub stream: PeerStream,
    pub session: Connection,
    pub end: LinkEnd,
}

#[derive(Default)]
struct QueueState {
    ready_indexes: Vec<usize>,
    established_links: Vec<(Arc<LinkWaker>, EstablishedLink)>,
    /// Present while the driver is neither running nor scheduled.
    driver_waker: Option<Waker>,
}

/// The work of one [`LinkDriver`].
#[derive(Default)]
pub(super) struct DriverQueue(Mutex<QueueState>);

impl DriverQueue {
    fn add_work(&self, add: impl FnOnce(&mut QueueState)) {
        let mut state = self.0.lock();
        add(&mut state);
        let driver_waker = state.driver_waker.take();
        drop(state);
        driver_waker.into_iter().for_each(Waker::wake);
    }
}

/// Makes the driver poll one link.
pub(super) struct LinkWaker {
    queue: Arc<DriverQueue>,
    index: AtomicUsize,
    /// Also true before the driver has the link.
    is_scheduled: AtomicBool,
}

impl LinkWaker {
    pub fn new(queue: Arc<DriverQueue>) -> Arc<Self> {
        Arc::new(Self { queue, index: 0.into(), is_scheduled: true.into() })
    }

    pub fn attach_link(self: &Arc<Self>, link: EstablishedLink) {
        self.queue.add_work(|state| state.established_links.push((self.clone(), link)));
    }

    #[inline]
    pub fn schedule_poll(&self) {
        if !self.is_scheduled.swap(true, Ordering::AcqRel) {
            let index = self.index.load(Ordering::Relaxed);
            self.queue.add_work(|state| state.ready_indexes.push(index));
        }
    }
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.schedule_poll();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.schedule_poll();
    }
}

struct DrivenLink<S> {
    end: LinkEnd,
    stream: EncryptedStream<S>,
    link_waker: Arc<LinkWaker>,
    /// Wraps `link_waker`.
    waker: Waker,
    stall_duration: Duration,
}

impl<S: LinkStream> DrivenLink<S> {
    fn exchange_frames(&mut self) -> io::Result<()> {
        self.link_waker.is_scheduled.swap(false, Ordering::AcqRel);
        let context = &mut Context::from_waker(&self.waker);
        match &mut self.end {
            LinkEnd::Outbound(end) => end.exchange_frames(&mut self.stream, context),
            LinkEnd::Inbound(end) => end.exchange_frames(&mut self.stream, context),
        }
    }

    fn check_timeouts(&mut self) -> io::Result<()> {
        if self.stream.input.is_empty() {
            // This frees the buffer of a large frame.
            self.stream.input = BytesMut::new();
        }
        self.stall_duration = match self.stream.check_stall() {
            true => self.stall_duration + CHECK_INTERVAL,
            false => Duration::ZERO,
        };
        match &mut self.end {
            _ if self.stall_duration >= SEND_TIMEOUT => Err(io::ErrorKind::TimedOut.into()),
            LinkEnd::Outbound(end) => end.check_timeouts(),
            LinkEnd::Inbound(end) => end.check_timeouts(!self.stream.input.is_empty()),
        }
    }
}

pub(crate) struct LinkDriver<B: LinkBackend> {
    backend: B,
    queue: Arc<DriverQueue>,
    buffer_pool: Arc<BufferPool>,
    links: Slab<Box<DrivenLink<B::Stream>>>,
    /// Empty between polls.
    ready_indexes: Vec<usize>,
    checks: Interval,
}

impl<B: LinkBackend> LinkDriver<B> {
    pub fn new(backend: B, table: &LinkTable, buffer_pool: Arc<BufferPool>) -> Self {
        let queue = table.get_driver_queue();
        let mut checks = tokio::time::interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { backend, queue, buffer_pool, links: Slab::new(), ready_indexes: Vec::new(), checks }
    }

    /// Sends heartbeats, and closes the links that are idle or have failed.
    pub fn poll_timer(&mut self, context: &mut Context<'_>) {
        while !self.links.is_empty() && self.checks.poll_tick(context).is_ready() {
            let failures: Vec<_> = (self.links.iter_mut())
                .filter_map(|(index, link)| Some((index, link.check_timeouts().err()?)))
                .collect();
            failures.into_iter().for_each(|(index, error)| self.close_link(index, &error));
        }
    }

    /// Receives and sends on each link that has been woken.
    pub fn poll_links(&mut self, context: &mut Context<'_>) {
        let mut state = self.queue.0.lock();
        if !state.ready_indexes.is_empty() || !state.established_links.is_empty() {
            std::mem::swap(&mut state.ready_indexes, &mut self.ready_indexes);
            let established_links = std::mem::take(&mut state.established_links);
            drop(state);
            for (link_waker, link) in established_links {
                self.add_link(link_waker, link);
                self.poll_timer(context);
            }
            self.run_ready_links();
            state = self.queue.0.lock();
        }
        if state.ready_indexes.is_empty() && state.established_links.is_empty() {
            state.driver_waker.get_or_insert(Waker::noop().clone()).clone_from(context.waker());
        } else {
            context.waker().wake_by_ref();
        }
    }

    fn run_ready_links(&mut self) {
        let mut indexes = std::mem::take(&mut self.ready_indexes);
        for (polled_count, index) in indexes.drain(..).enumerate() {
            if polled_count > 0 {
                self.backend.run_checkpoint();
            }
            // The waker of a closed link names a free index, or causes a needless poll.
            if let Some(Err(error)) = self.links.get_mut(index).map(|link| link.exchange_frames()) {
                self.close_link(index, &error);
            }
        }
        self.ready_indexes = indexes;
    }

    fn add_link(&mut self, link_waker: Arc<LinkWaker>, link: EstablishedLink) {
        let stream = match self.backend.register_stream(link.stream) {
            Ok(stream) => EncryptedStream::new(stream, link.session, self.buffer_pool.clone()),
            Err(error) => return tracing::warn!(%error, "cannot register a peer link"),
        };
        link_waker.index.store(self.links.vacant_key(), Ordering::Relaxed);
        let (waker, stall_duration) = (link_waker.clone().into(), Duration::ZERO);
        let link = DrivenLink { end: link.end, stream, link_waker, waker, stall_duration };
        self.ready_indexes.push(self.links.insert(Box::new(link)));
    }

    fn close_link(&mut self, index: usize, error: &io::Error) {
        match &self.links.remove(index).end {
            LinkEnd::Outbound(end) => end.record_failure(error),
            LinkEnd::Inbound(_) => tracing::debug!(%error, "inbound peer link closed"),
        }
    }
}

impl<B: LinkBackend> Drop for LinkDriver<B> {
    fn drop(&mut self) {
        // Their wakers refer to the queue.
        let established_links = std::mem::take(&mut self.queue.0.lock().established_links);
        drop(established_links);
    }
}
