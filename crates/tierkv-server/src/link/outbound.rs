//! The entry node's handle of a link, which the connections of one thread share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use slab::Slab;
use tierkv_cluster::LinkPeer;
use tierkv_format::Feature;
use tierkv_runtime::Env;
use tokio::time::Instant;

use super::clock::{JumpDetector, OffsetEstimator, read_clock};
use super::driver::LinkWaker;
use super::framing::{FrameQueue, RequestTrailer, ResponseTrailer};
use super::handshake::CONNECT_TIMEOUT;
use super::{LinkError, LinkEvent, LinkVersion, ResponseSink};
use crate::connection::{BootClockLead, OwnerPolls, SilenceDetector, WitnessCache};
use crate::worker::Worker;

/// Caps the estimate of the round-trip time, which grows while a link is idle.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);

struct UnansweredRequest {
    sink: Arc<dyn ResponseSink>,
    tag: u64,
    send_ns: i64,
    /// The number of earlier requests on the link.
    sequence: u64,
}

enum Phase {
    /// Requests wait until `deadline`. Their trailers lack the clock offset, so they are not framed yet.
    Connecting {
        deadline: Instant,
        frames: Vec<(RequestTrailer, Vec<u8>)>,
    },
    Connected(OffsetEstimator),
    Closed,
}

struct OutboundState {
    phase: Phase,
    jump_detector: JumpDetector,
    output: FrameQueue,
    /// A request's number is its key plus 1.
    unanswered: Slab<UnansweredRequest>,
    request_count: u64,
    /// The driver has taken this many requests.
    sent_count: u64,
}

impl OutboundState {
    #[inline]
    fn add_frame(
        &mut self,
        trailer: RequestTrailer,
        now_ns: i64,
        encode: impl FnOnce(&mut Vec<u8>),
    ) {
        match &mut self.phase {
            Phase::Connected(clock) => self.output.add_frame(|buffer| {
                encode(buffer);
                RequestTrailer { clock_offset: clock.get_offset(now_ns), ..trailer }
            }),
            Phase::Connecting { frames, .. } => {
                let mut body = Vec::new();
                encode(&mut body);
                frames.push((trailer, body));
            }
            Phase::Closed => {}
        }
    }
}

/// One connection to one process. It never reconnects.
pub(crate) struct Link {
    pub id: u64,
    pub process_id: u64,
    pub version: LinkVersion,
    /// The owner starts no write after its expiry (F6). One of release 0.3.0 may.
    pub has_write_expiry: bool,
    pub witness_cache: WitnessCache,
    pub owner_polls: OwnerPolls,
    pub silence: Arc<SilenceDetector>,
    pub(super) creation_time: Instant,
    pub(super) waker: Arc<LinkWaker>,
    clock_origin: Instant,
    boot_clock_lead: BootClockLead,
    is_replaced: AtomicBool,
    state: Mutex<OutboundState>,
}

impl Link {
    pub(super) fn new(worker: &Worker, peer: LinkPeer, waker: Arc<LinkWaker>) -> Self {
        // This feature and the current frames were added in the same release.
        let version = match peer.supported_features.contains(Feature::Collections) {
            true => LinkVersion::Current,
            false => LinkVersion::Legacy,
        };
        let creation_time = Instant::now();
        let deadline = creation_time + CONNECT_TIMEOUT;
        Self {
            id: worker.server.env.next_u64(),
            process_id: peer.identity.process_id,
            version,
            // This feature and the expiry were added in the same release.
            has_write_expiry: peer.supported_features.contains(Feature::SeparateRights),
            witness_cache: WitnessCache::default(),
            owner_polls: OwnerPolls::default(),
            silence: Arc::default(),
            creation_time,
            waker,
            clock_origin: worker.server.start_time,
            boot_clock_lead: BootClockLead::measure(&worker.server.env),
            is_replaced: AtomicBool::new(false),
            state: Mutex::new(OutboundState {
                phase: Phase::Connecting { deadline, frames: Vec::new() },
                jump_detector: JumpDetector::default(),
                output: FrameQueue::new(version, worker),
                unanswered: Slab::new(),
                request_count: 0,
                sent_count: 0,
            }),
        }
    }

    /// Queues a request, whose events `sink` gets with `tag`. `encode` appends the body to a buffer
    /// that holds earlier frames, and must not call this link.
    #[inline]
    pub fn send_request(
        &self,
        sink: Arc<dyn ResponseSink>,
        tag: u64,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkError> {
        self.add_request(sink, tag, RequestTrailer::default(), encode)
    }

    /// Like [`Self::send_probe`], with `byte_count` bytes in each direction unless the link is legacy.
    pub(super) fn send_echo(
        &self,
        sink: Arc<dyn ResponseSink>,
        byte_count: usize,
    ) -> Result<(), LinkError> {
        if self.version == LinkVersion::Legacy {
            return self.send_probe(sink, 0);
        }
        let trailer = RequestTrailer { is_echo: true, ..Default::default() };
        self.add_request(sink, 0, trailer, |buffer| buffer.resize(buffer.len() + byte_count, 0))
    }

    #[inline]
    fn add_request(
        &self,
        sink: Arc<dyn ResponseSink>,
        tag: u64,
        trailer: RequestTrailer,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkError> {
        let (mut state, send_ns) = (self.state.lock(), read_clock(self.clock_origin));
        if matches!(state.phase, Phase::Closed) {
            return Err(LinkError::NotSent);
        }
        let request = UnansweredRequest { sink, tag, send_ns, sequence: state.request_count };
        let number = state.unanswered.insert(request) as u64 + 1;
        state.request_count += 1;
        state.add_frame(RequestTrailer { number, ..trailer }, send_ns, encode);
        self.waker.schedule_poll();
        Ok(())
    }

    /// Queues a request that the owner answers at once, with a body that has no meaning.
    pub fn send_probe(&self, sink: Arc<dyn ResponseSink>, tag: u64) -> Result<(), LinkError> {
        self.send_request(sink, tag, |_| {})
    }

    /// Queues a request that has no response.
    pub fn send_notice(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.send_frame(RequestTrailer::default(), encode);
    }

    /// A response to any later request proves that this link's process starts no further command of
    /// `lost_link_id`.
    pub fn send_fence(&self, lost_link_id: u64) {
        let trailer = RequestTrailer { fenced_link_id: Some(lost_link_id), ..Default::default() };
        self.send_frame(trailer, |_| {});
    }

    fn send_frame(&self, trailer: RequestTrailer, encode: impl FnOnce(&mut Vec<u8>)) {
        self.state.lock().add_frame(trailer, read_clock(self.clock_origin), encode);
        self.waker.schedule_poll();
    }

    /// Ends the link, and fails its unanswered requests.
    pub fn close(&self) {
        self.fail_requests(|state| {
            state.phase = Phase::Closed;
            state.output.clear();
        });
        self.waker.schedule_poll();
    }

    /// Returns whether a write whose reply deadline has passed on the monotonic clock has expired (F6).
    pub fn is_expiry_certain(&self, env: &Env) -> bool {
        self.has_write_expiry
            && !self.boot_clock_lead.has_monotonic_jump(env)
            && !self.state.lock().jump_detector.is_jump_possible()
    }

    /// The driver calls this at each of its periodic checks.
    pub(super) fn check_clock(&self) {
        let state = &mut *self.state.lock();
        if let Phase::Connected(clock) = &state.phase {
            state.jump_detector.record_check(clock, read_clock(self.clock_origin));
        }
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Closed)
    }

    /// Returns whether new commands must use another link. This one still answers its requests.
    #[inline]
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    pub(super) fn mark_replaced(&self) {
        self.is_replaced.store(true, Ordering::Relaxed);
    }

    /// Returns until when a request may wait for the connection, or `None` once that is established.
    pub fn get_connect_deadline(&self) -> Option<Instant> {
        match self.state.lock().phase {
            Phase::Connecting { deadline, .. } => Some(deadline),
            Phase::Connected(_) | Phase::Closed => None,
        }
    }

    /// Returns zero unless the link is connected.
    pub fn get_round_trip_time(&self) -> Duration {
        match &self.state.lock().phase {
            Phase::Connected(clock) => clock.get_round_trip_time().min(MAX_ROUND_TRIP_TIME),
            Phase::Connecting { .. } | Phase::Closed => Duration::ZERO,
        }
    }

    /// Calls `update` under the same lock. The sinks get their events in the order of the requests.
    fn fail_requests(&self, update: impl FnOnce(&mut OutboundState)) {
        let mut state = self.state.lock();
        update(&mut state);
        let (mut requests, sent_count) =
            (Vec::from_iter(state.unanswered.drain()), state.sent_count);
        drop(state);
        requests.sort_unstable_by_key(|request| request.sequence);
        for UnansweredRequest { sink, tag, sequence, .. } in requests {
            let error = if sequence < sent_count { LinkError::Lost } else { LinkError::NotSent };
            sink.deliver_event(tag, LinkEvent::Failed(error));
        }
    }

    /// Fails the requests that wait for the handshake. Fences stay, because later requests rely on them.
    pub(super) fn expire_waiting_requests(&self) {
        self.fail_requests(|state| {
            if let Phase::Connecting { deadline, frames } = &mut state.phase {
                *deadline = Instant::now() + CONNECT_TIMEOUT;
                frames.retain(|(trailer, _)| trailer.number == 0);
            }
        });
    }

    pub(super) fn finish_handshake(&self, clock: OffsetEstimator) {
        let (mut state, now_ns) = (self.state.lock(), read_clock(self.clock_origin));
        let Phase::Connecting { frames, .. } = &mut state.phase else { return };
        let frames = std::mem::take(frames);
        state.phase = Phase::Connected(clock);
        for (trailer, body) in frames {
            state.add_frame(trailer, now_ns, |buffer| buffer.extend_from_slice(&body));
        }
    }

    pub(super) fn take_frames(&self) -> Vec<u8> {
        let mut state = self.state.lock();
        state.sent_count = state.request_count;
        state.output.take_frames()
    }

    /// Returns the number of requests so far, and the number that are unanswered.
    pub(super) fn count_requests(&self) -> (u64, usize) {
        let state = self.state.lock();
        (state.request_count, state.unanswered.len())
    }

    pub(super) fn deliver_response(&self, trailer: ResponseTrailer, body: Bytes, now_ns: i64) {
        let mut state = self.state.lock();
        let OutboundState { phase: Phase::Connected(clock), jump_detector, unanswered, .. } =
            &mut *state
        else {
            return;
        };
        let key = trailer.number.wrapping_sub(1) as usize;
        let request = unanswered.get(key);
        jump_detector.record_check(clock, now_ns);
        jump_detector.record_sample(trailer.time_ns, now_ns);
        clock.record_sample(request.map(|request| request.send_ns), trailer.time_ns, now_ns);
        let Some(request) = request else { return };
        let (tag, is_final) = (request.tag, !trailer.is_partial);
        let sink = if is_final { unanswered.remove(key).sink } else { request.sink.clone() };
        drop(state);
        sink.deliver_event(tag, LinkEvent::Response { body, is_final });
    }
}
