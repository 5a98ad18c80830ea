//! The entry node's end of a link: it connects, receives responses, and decides when the link ends.

use std::io;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use tierkv_cluster::{LinkIdentity, LinkPeer};
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, timeout_at};

use super::clock::read_clock;
use super::driver::{CHECK_INTERVAL, EstablishedLink, LinkEnd};
use super::encrypted_stream::{EncryptedStream, LinkStream};
use super::framing::take_frame;
use super::handshake::connect_link;
use super::inbound::IDLE_HEARTBEAT_INTERVAL;
use super::outbound::Link;
use super::relay::LinkPath;
use crate::server::Server;

/// A link fails after this long with an unanswered request and no input.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, two heartbeats are missing, and the owner is told so.
const DELAY_REPORT_TIME: Duration = Duration::from_millis(500);
/// A link closes after this long without a request, unless a connection holds it for a watch.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a replaced link. The notice that releases its last watch is sent meanwhile.
const REPLACED_IDLE_TIMEOUT: Duration = CHECK_INTERVAL.saturating_mul(2);

pub(super) struct OutboundEnd {
    server: Arc<Server>,
    link: Arc<Link>,
    peer: LinkPeer,
    duration_since_input: Duration,
    /// The part of `duration_since_input` in which a request has been unanswered.
    silence_duration: Duration,
    idle_duration: Duration,
    /// As of the previous check.
    request_count: u64,
}

impl Drop for OutboundEnd {
    fn drop(&mut self) {
        self.link.close();
    }
}

impl OutboundEnd {
    pub fn new(server: Arc<Server>, link: Arc<Link>, peer: LinkPeer) -> Self {
        Self {
            server,
            link,
            peer,
            duration_since_input: Duration::ZERO,
            silence_duration: Duration::ZERO,
            idle_duration: Duration::ZERO,
            request_count: 0,
        }
    }

    /// Runs the handshake, and then gives the link to the driver. Returns the relay of an established link.
    pub async fn establish_link(self, path: LinkPath) -> Option<LinkIdentity> {
        let (server, link) = (self.server.clone(), self.link.clone());
        let mut connection =
            Box::pin(connect_link(&server, link.id, link.version, self.peer, path));
        let result = loop {
            let deadline = link.get_connect_deadline()?;
            let check_time = deadline.min(Instant::now() + CHECK_INTERVAL);
            match (timeout_at(check_time, &mut connection).await, self.check_peer()) {
                (Ok(result), _) => break result,
                (Err(_), Err(error)) => break Err(error),
                (Err(_), Ok(())) if check_time == deadline => {
                    link.expire_waiting_requests();
                    server.cluster.get_link_support().report_failure(self.peer);
                }
                (Err(_), Ok(())) => {}
            }
        };
        match result {
            Ok((stream, session, clock, relay)) => {
                link.finish_handshake(clock);
                let end = LinkEnd::Outbound(self);
                link.waker.attach_link(EstablishedLink { stream, session, end });
                relay
            }
            Err(error) => {
                self.record_failure(&error);
                None
            }
        }
    }

    pub fn exchange_frames(
        &mut self,
        stream: &mut EncryptedStream<impl LinkStream>,
        context: &mut Context<'_>,
    ) -> io::Result<()> {
        let result = stream.receive_input(context);
        if !stream.input.is_empty() {
            let now_ns = read_clock(self.server.start_time);
            while let Some((trailer, body)) = take_frame(&mut stream.input, self.link.version)? {
                self.link.deliver_response(trailer, body.freeze(), now_ns);
            }
        }
        if result? {
            (self.duration_since_input, self.silence_duration) = Default::default();
        }
        if self.link.is_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        stream.send_output(context, || self.link.take_frames())
    }

    pub fn check_timeouts(&mut self) -> io::Result<()> {
        self.link.check_clock();
        self.check_peer()?;
        let (request_count, unanswered_count) = self.link.count_requests();
        // This end has one reference, and the link table another until it replaces the link.
        let (idle_reference_count, idle_timeout) = match self.link.is_replaced() {
            true => (1, REPLACED_IDLE_TIMEOUT),
            false => (2, IDLE_TIMEOUT),
        };
        let is_idle = std::mem::replace(&mut self.request_count, request_count) == request_count
            && unanswered_count == 0
            && Arc::strong_count(&self.link) <= idle_reference_count;
        let extend_if = |condition, duration| match condition {
            true => duration + CHECK_INTERVAL,
            false => Duration::ZERO,
        };
        self.duration_since_input += CHECK_INTERVAL;
        self.silence_duration = extend_if(unanswered_count > 0, self.silence_duration);
        self.idle_duration = extend_if(is_idle, self.idle_duration);
        if self.silence_duration == DELAY_REPORT_TIME {
            self.server.cluster.get_link_support().report_delay(self.peer);
        }
        if self.silence_duration >= SILENCE_TIMEOUT
            || self.duration_since_input > 2 * IDLE_HEARTBEAT_INTERVAL
        {
            return Err(io::ErrorKind::TimedOut.into());
        } else if self.idle_duration >= idle_timeout {
            record_probe("server.idle_link_closed");
            self.link.close();
        }
        Ok(())
    }

    fn check_peer(&self) -> io::Result<()> {
        match self.server.cluster.get_link_support().is_current(self.peer.identity) {
            true => Ok(()),
            false => Err(io::Error::other("the peer has failed or restarted")),
        }
    }

    /// Ignores the `error` of a link that this node has closed.
    pub fn record_failure(&self, error: &io::Error) {
        if !self.link.is_closed() {
            record_probe("server.link_failed");
            self.server.cluster.get_link_support().report_failure(self.peer);
            tracing::debug!(address = %self.peer.address, %error, "outbound peer link failed");
        }
    }
}
