//! Bounds how long the network may have delayed a connection's input, and the FIN behind it (A5).
//!
//! The kernel keeps sending the requests of a socket that its application has closed, and answers
//! keepalive probes meanwhile. So input proves nothing about its client. Two things do: a closed socket
//! acknowledges no reply, and it sends until its FIN is acknowledged. See `journal/delayed-writes.md`.

use std::time::Duration;

use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::poll_monitor::MAX_UNNOTICED_DELAY;
use super::transport::{PathState, PeerState};

/// Linux's minimum retransmission timeout. Input after this much idle time may be a retransmission.
const MIN_GAP: Duration = Duration::from_millis(200);
/// Input after this much idle time may have been retransmitted after a tail loss probe.
const MIN_SHORT_GAP: Duration = Duration::from_millis(4);
/// A client that has sent and acknowledged nothing for this long may have closed with a lost FIN. It
/// exceeds a delayed acknowledgement plus [`CHECK_POLL_INTERVAL`], so one proof does not require the next.
const MIN_INACTIVITY: Duration = Duration::from_millis(64);
/// A smoothed round-trip time that neither distance nor delayed acknowledgements explain.
const CONGESTED_ROUND_TRIP_TIME: Duration = Duration::from_millis(500);
/// A connection that writes without a gap is probed at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which a client's kernel answers an acknowledgement with its next segment.
const KERNEL_RESPONSE_TIME: Duration = Duration::from_millis(1);
/// Slow start delivers a full send buffer in fewer round trips.
const SLOW_START_ROUND_COUNT: u32 = 16;
/// No event announces an acknowledgement, so a waiting close check probes at up to this interval.
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The first timeout of a SYN-ACK. It doubles with each retransmission.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HANDSHAKE_RETRANSMISSION_COUNT: u32 = 6;

/// How the input ends that has emptied the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum InputEnd {
    /// After a whole request.
    Complete,
    /// Within a request or a TLS record.
    Partial,
}

#[derive(Clone, Copy)]
pub(super) struct CheckDeadlines {
    /// Until then a partial request may hide a FIN. Without a sign of loss, it then counts as the
    /// output of a client library that flushes only full buffers.
    pub partial_request: Instant,
    /// The write expires, so the check ends without a result.
    pub write: Instant,
}

/// Input that arrived at `end_time` or later may have been sent as early as `start_time`.
#[derive(Clone, Copy)]
struct Gap {
    start_time: Instant,
    end_time: Instant,
}

#[derive(Clone, Copy)]
struct CloseCheck {
    start_time: Instant,
    /// Since when all input has been acknowledged. Further input clears it.
    idle_since: Option<Instant>,
}

pub(super) struct NetworkDelay {
    /// The client had not closed the connection by this time.
    open_time: Instant,
    /// The part of `open_time` that is proven by the handshake or an acknowledged reply.
    proven_open_time: Instant,
    /// It applies until `open_time` reaches its end.
    gap: Option<Gap>,
    /// The latest idle time below [`MIN_GAP`] since the last probe. See [`Self::resolve_short_gap`].
    short_gap: Option<Gap>,
    /// Since when the socket has been empty only within requests, as it is while the sender has a backlog.
    backlog_start_time: Option<Instant>,
    /// When a probe last showed loss or congestion. It applies until `open_time` reaches it.
    loss_time: Option<Instant>,
    read_time: Instant,
    /// When the kernel last received input, as of the latest probe.
    last_data_time: Instant,
    reply_time: Option<Instant>,
    probe_time: Instant,
    path: PathState,
    /// A count of output bytes, and a time at which no further one had been sent.
    output_mark: Option<(u64, Instant)>,
    check: Option<CloseCheck>,
}

impl NetworkDelay {
    /// `path` is the state after the handshake.
    pub fn new(connect_time: Instant, path: PathState) -> Self {
        // A client is connected, and can send and close, as soon as it has the first SYN-ACK.
        let handshake_duration = match path.retransmission_count {
            0 => path.round_trip_time,
            count => HANDSHAKE_TIMEOUT * (2 << count.min(MAX_HANDSHAKE_RETRANSMISSION_COUNT)),
        };
        let gap = (handshake_duration >= MIN_GAP).then(|| Gap {
            start_time: subtract_duration(connect_time, handshake_duration),
            end_time: connect_time,
        });
        let open_time = gap.map_or(connect_time, |gap| gap.start_time);
        Self {
            open_time,
            proven_open_time: open_time,
            gap,
            short_gap: None,
            backlog_start_time: None,
            loss_time: (path.retransmission_count > 0).then_some(connect_time),
            read_time: connect_time,
            last_data_time: connect_time,
            reply_time: None,
            probe_time: open_time,
            path: PathState::default(),
            output_mark: None,
            check: None,
        }
    }

    #[inline]
    pub fn get_open_time(&self) -> Instant {
        self.open_time
    }

    #[inline]
    pub fn get_proven_open_time(&self) -> Instant {
        self.proven_open_time
    }

    pub fn get_probe_time(&self) -> Instant {
        self.probe_time
    }

    pub fn get_read_time(&self) -> Instant {
        self.read_time
    }

    pub fn get_reply_time(&self) -> Option<Instant> {
        self.reply_time
    }

    /// Returns the earliest send time of the input that arrived at `arrival_time`.
    #[inline]
    pub fn get_send_time(&self, arrival_time: Instant) -> Instant {
        let time = self.get_gap().map_or(arrival_time, |gap| gap.start_time.min(arrival_time));
        self.backlog_start_time.map_or(time, |start_time| start_time.min(time))
    }

    /// Returns whether the kernel has shown loss or congestion since `open_time`.
    #[inline]
    fn has_loss(&self) -> bool {
        self.loss_time > Some(self.open_time)
    }

    #[inline]
    fn get_gap(&self) -> Option<Gap> {
        self.gap.filter(|gap| gap.end_time > self.open_time)
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.path.received_bytes
    }

    pub fn has_unacknowledged_output(&self) -> bool {
        self.path.has_unacknowledged_output
    }

    /// Returns whether the peer has unread output, so that its close would arrive at once, as a reset.
    pub fn is_close_immediate(&self) -> bool {
        self.path.is_window_closed && !self.has_loss()
    }

    /// Ends a check in which the socket kept unread input (A9), and which may have shown an `open_time`.
    pub fn finish_backlog_check(&mut self, open_time: Option<Instant>) {
        self.open_time = self.open_time.max(open_time.unwrap_or(self.open_time));
        self.check = None;
    }

    fn record_gap(&mut self, start_time: Instant, end_time: Instant) {
        self.gap = Some(Gap { start_time: self.get_send_time(start_time), end_time });
    }

    /// Records that the socket was empty until `time`, after input that began at `previous_time`.
    #[inline]
    pub fn record_idle_end(&mut self, previous_time: Instant, time: Instant) {
        if time < self.read_time + MIN_SHORT_GAP || is_bug_planted("no_network_delay") {
            return;
        }
        if time < self.read_time + MIN_GAP {
            self.short_gap = Some(Gap { start_time: previous_time, end_time: time });
        } else {
            self.record_gap(previous_time, time);
        }
    }

    #[inline]
    pub fn record_read(&mut self, now: Instant) {
        self.read_time = now;
        if let Some(check) = &mut self.check {
            check.idle_since = None;
        }
    }

    pub fn record_last_data_time(&mut self, time: Instant) {
        self.last_data_time = time;
    }

    /// Records that all complete requests of the burst from `burst_time` have started.
    #[inline]
    pub fn record_drained_input(&mut self, has_partial_request: bool, burst_time: Instant) {
        self.backlog_start_time =
            has_partial_request.then(|| self.backlog_start_time.unwrap_or(burst_time));
    }

    #[inline]
    pub fn record_reply(&mut self, now: Instant) {
        self.reply_time = Some(now);
    }

    #[inline]
    pub fn needs_probe(&self, now: Instant) -> bool {
        now >= self.probe_time + PROBE_INTERVAL
            || self.gap.is_some_and(|gap| gap.end_time > self.probe_time)
            // A write that overtakes within a shorter gap causes a close check, which probes.
            || self.short_gap.is_some_and(|gap| gap.end_time > gap.start_time + MAX_UNNOTICED_DELAY)
    }

    /// Records a probe that started at `now`. It proves no open time after `max_open_time`, and none
    /// at all if that is `None`.
    pub fn record_probe(&mut self, path: PathState, max_open_time: Option<Instant>, now: Instant) {
        let mark =
            self.output_mark.take_if(|(byte_count, _)| path.acknowledged_bytes > *byte_count);
        let reply_time = self.reply_time.filter(|_| !path.has_unacknowledged_output);
        if let Some(time) = mark.map(|(_, time)| time).max(reply_time).min(max_open_time) {
            self.proven_open_time = self.proven_open_time.max(time);
            self.open_time = self.open_time.max(time);
        }
        if self.output_mark.is_none_or(|(byte_count, _)| path.sent_bytes <= byte_count) {
            self.output_mark = Some((path.sent_bytes, now));
        }
        let is_congested = path.round_trip_time >= CONGESTED_ROUND_TRIP_TIME;
        if is_congested {
            self.record_gap(subtract_duration(self.read_time, path.round_trip_time), now);
        }
        if is_congested
            || path.has_missing_segment
            || path.out_of_order_count != self.path.out_of_order_count
        {
            self.loss_time = Some(now);
        }
        (self.path, self.probe_time) = (path, now);
    }

    /// Decides after a probe whether `short_gap` may have hidden a close. Before its retransmission
    /// timeout, a closed socket resends a request only once a later segment has arrived out of order.
    /// So the kernel has either received the FIN, or still lacks a segment.
    pub fn resolve_short_gap(&mut self, peer_state: PeerState) {
        if let Some(gap) = self.short_gap.take()
            && self.has_loss()
            && (peer_state != PeerState::Open || self.path.has_missing_segment)
            && gap.end_time > self.open_time
        {
            let end_time = self.gap.map_or(gap.end_time, |other| other.end_time.max(gap.end_time));
            self.record_gap(gap.start_time, end_time);
        }
    }

    /// Continues a check for a close, after a probe at `now` found none and all input was acknowledged.
    /// Returns when to call it again, or `None` once the check has ended. If the check needs a proof,
    /// `send_probe` returns whether it has sent a byte for the client to acknowledge (A7).
    pub fn advance_close_check(
        &mut self,
        input_end: InputEnd,
        deadlines: CheckDeadlines,
        now: Instant,
        send_probe: Option<&mut dyn FnMut() -> bool>,
    ) -> Option<Instant> {
        let check = self.check.get_or_insert(CloseCheck { start_time: now, idle_since: None });
        let (start_time, idle_since) = (check.start_time, *check.idle_since.get_or_insert(now));
        // The time by which a FIN would have arrived, and the open time that its absence shows.
        let conclusion = match input_end {
            _ if self.open_time >= start_time => Some((now, self.open_time)),
            _ if self.path.has_missing_segment => None,
            InputEnd::Partial if self.has_loss() => None,
            InputEnd::Partial => Some((deadlines.partial_request, now)),
            InputEnd::Complete if self.get_gap().is_some() => {
                Some((self.estimate_fin_time(start_time, idle_since), start_time))
            }
            InputEnd::Complete => Some((now, now)),
        };
        let is_inactive =
            start_time >= self.last_data_time.max(self.proven_open_time) + MIN_INACTIVITY;
        // The FIN may be lost too. A client with unread replies would close with a reset instead.
        let may_hide_fin = self.open_time < start_time
            && (self.get_gap().is_some() || is_inactive)
            && !self.path.is_window_closed;
        let conclusion = conclusion.filter(|(fin_time, _)| {
            let is_proof_pending = |send_probe: &mut dyn FnMut() -> bool| {
                now >= deadlines.write || self.path.has_unacknowledged_output || send_probe()
            };
            !(may_hide_fin && now >= *fin_time && send_probe.is_some_and(is_proof_pending))
        });
        match conclusion {
            Some((fin_time, open_time)) if now >= fin_time => self.open_time = open_time,
            _ if now >= deadlines.write => {}
            _ => {
                let end_time = conclusion.map_or(deadlines.write, |(fin_time, _)| fin_time);
                return Some(end_time.min(get_poll_time(start_time, now)));
            }
        }
        self.check = None;
        None
    }

    /// Returns by when a socket that was closed before `start_time` will have delivered its FIN.
    fn estimate_fin_time(&self, start_time: Instant, idle_since: Instant) -> Instant {
        let round_duration = 2 * self.path.min_round_trip_time + KERNEL_RESPONSE_TIME;
        // A multiplexed connection is never idle.
        let fin_time =
            (idle_since + round_duration).min(start_time + SLOW_START_ROUND_COUNT * round_duration);
        match self.has_loss() {
            // The sender's next segment may be lost too, and so may its first retransmission.
            true => fin_time.max(start_time + 4 * self.path.retransmission_timeout),
            false => fin_time,
        }
    }
}

/// Returns when a check that has waited since `start_time` probes again.
pub(super) fn get_poll_time(start_time: Instant, now: Instant) -> Instant {
    now + (now - start_time).clamp(KERNEL_RESPONSE_TIME, CHECK_POLL_INTERVAL)
}

fn subtract_duration(time: Instant, duration: Duration) -> Instant {
    time.checked_sub(duration).unwrap_or(time)
}

#[cfg(test)]
#[path = "network_delay_tests.rs"]
mod tests;
