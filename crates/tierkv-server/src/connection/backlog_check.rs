//! Checks for a close that unread input may hide (A9). Input that has already arrived proves nothing.
//!
//! A closed socket answers output with a reset. A proxy passes that reset on only once it has delivered
//! its buffered input, so a hold reads between two probes. See `journal/bugs/abandoned-backlog.md`.

use std::time::Duration;

use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

/// The largest default send buffer of Linux.
pub(super) const SEND_BUFFER_BYTES: u64 = 4 << 20;
/// It exceeds the input that `deploy/haproxy/haproxy.cfg` buffers for one connection.
const BALANCER_BYTES: u64 = 512 << 10;
/// The largest default buffers of two sockets.
const SOCKET_PAIR_BYTES: u64 = 10 << 20;
/// The kernel opens its window only in large steps. So after each interval without input, the connection reads
/// this much more, or a quarter of what it has read since the last input.
const READ_STEP_BYTES: u64 = 128 << 10;
const READ_STEP_INTERVAL: Duration = Duration::from_millis(8);
/// A hold starts once no further write has requested it for this long.
const REQUEST_GAP: Duration = Duration::from_millis(30);

/// What the connection knows at one poll.
#[derive(Clone, Copy)]
pub(super) struct BacklogState {
    pub read_offset: u64,
    /// The size of all input that has reached the socket, read or not.
    pub received_bytes: u64,
    /// Further input fits without reducing the limits of other connections.
    pub has_spare_memory: bool,
    /// The socket has input, and the connection has no memory for it.
    pub is_input_blocked: bool,
    /// The send time of the latest output that the peer has acknowledged.
    pub proven_open_time: Instant,
    pub has_unacknowledged_output: bool,
    /// The peer has unread output, so its close would be a reset, and the path has shown no loss.
    pub is_close_immediate: bool,
}

/// What a finished check has shown for its start time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    /// The connection had no memory for the input that the check needed.
    Unobtainable,
    /// The peer of the socket was connected. It may be a proxy.
    Peer,
    /// A proxy would have passed on the close of its client.
    Client,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Further writes join the hold, which covers only the conflicts before its start.
    Collection,
    FirstProbe,
    /// The probe crosses the proxy, and the client's reset returns to it.
    ClientDelay,
    Read,
    /// The proxy passes the reset on.
    ProxyDelay,
    LastProbe,
}

/// The input that a stage waits for.
#[derive(Clone, Copy)]
struct ReadTarget {
    /// The `received_bytes` at the start of the read.
    start_bytes: u64,
    /// The connection reads until this offset, which frees that much of the TCP window.
    end_offset: u64,
    /// When input last arrived, or `end_offset` last advanced.
    step_time: Instant,
    received_bytes: u64,
    /// The read offset when input last arrived.
    arrival_offset: u64,
}

pub(super) struct BacklogCheck {
    pub start_time: Instant,
    hold_duration: Duration,
    stage: Stage,
    stage_time: Instant,
    read_target: Option<ReadTarget>,
}

impl BacklogCheck {
    pub fn new(start_time: Instant, hold_duration: Duration) -> Self {
        let (stage, stage_time) = (Stage::Collection, start_time);
        Self { start_time, hold_duration, stage, stage_time, read_target: None }
    }

    pub fn is_reading(&self, read_offset: u64) -> bool {
        self.get_unread_bytes(read_offset) > 0
    }

    /// Returns how much the connection reads before the next poll.
    pub fn get_unread_bytes(&self, read_offset: u64) -> usize {
        self.read_target.map_or(0, |target| target.end_offset.saturating_sub(read_offset) as usize)
    }

    /// Returns `None` until the check has ended. `send_probe` sends a byte, if there is one. A hold has the
    /// time of its latest request.
    pub fn advance_stages(
        &mut self,
        hold_request_time: Option<Instant>,
        state: BacklogState,
        now: Instant,
        mut send_probe: impl FnMut(),
    ) -> Option<Evidence> {
        if is_bug_planted("input_volume_proves_client") {
            return Some(Evidence::Client);
        }
        let is_hold = hold_request_time.is_some();
        loop {
            let is_delay_over = now >= self.stage_time + self.hold_duration / 2;
            self.stage = match self.stage {
                Stage::Collection
                    if !is_delay_over
                        && hold_request_time.is_some_and(|time| now < time + REQUEST_GAP) =>
                {
                    return None;
                }
                Stage::Collection => {
                    self.start_time = now;
                    Stage::FirstProbe
                }
                Stage::FirstProbe | Stage::LastProbe
                    if state.proven_open_time < self.stage_time && !state.is_close_immediate =>
                {
                    if !state.has_unacknowledged_output {
                        send_probe();
                    }
                    return self.drain_input(is_hold, state, now);
                }
                Stage::FirstProbe if !is_hold => return Some(Evidence::Peer),
                Stage::FirstProbe => Stage::ClientDelay,
                Stage::ClientDelay | Stage::ProxyDelay if !is_delay_over => return None,
                Stage::ClientDelay if is_bug_planted("hold_reads_no_input") => Stage::ProxyDelay,
                Stage::ClientDelay => Stage::Read,
                Stage::Read => match self.try_read(BALANCER_BYTES, SEND_BUFFER_BYTES, state, now) {
                    true => Stage::ProxyDelay,
                    false => return self.find_memory_timeout(state, now),
                },
                Stage::ProxyDelay => Stage::LastProbe,
                Stage::LastProbe => return Some(Evidence::Client),
            };
            (self.stage_time, self.read_target) = (now, None);
        }
    }

    /// Returns whether enough input has arrived since the first call in this stage. `required_bytes` cover
    /// the shipped load balancer. `preferred_bytes` cover other proxies, and apply only with spare memory and time.
    fn try_read(
        &mut self,
        required_bytes: u64,
        preferred_bytes: u64,
        state: BacklogState,
        now: Instant,
    ) -> bool {
        let is_preferred = state.has_spare_memory
            && !state.is_input_blocked
            && now < self.stage_time + 2 * self.hold_duration;
        let target = self.read_target.get_or_insert(ReadTarget {
            start_bytes: state.received_bytes,
            end_offset: state.read_offset + required_bytes,
            step_time: now,
            received_bytes: state.received_bytes,
            arrival_offset: state.read_offset,
        });
        if std::mem::replace(&mut target.received_bytes, state.received_bytes)
            < state.received_bytes
        {
            (target.step_time, target.arrival_offset) = (now, state.read_offset);
        }
        let end_bytes =
            target.start_bytes + if is_preferred { preferred_bytes } else { required_bytes };
        if state.read_offset >= target.end_offset
            && (is_preferred || now >= target.step_time + READ_STEP_INTERVAL)
        {
            // A busy thread polls less often, and the socket may hold the whole rest of the pipeline.
            let step_count = (now - target.step_time).div_duration_f32(READ_STEP_INTERVAL) as u64;
            let step_bytes = (READ_STEP_BYTES * step_count.max(1))
                .max((state.read_offset - target.arrival_offset) / 4)
                .min(SEND_BUFFER_BYTES);
            (target.end_offset, target.step_time) = (state.read_offset + step_bytes, now);
        }
        state.received_bytes >= end_bytes
    }

    /// Ends the check if finished commands have not freed the memory for its read in time.
    fn find_memory_timeout(&self, state: BacklogState, now: Instant) -> Option<Evidence> {
        let evidence = match is_bug_planted("missing_memory_proves_client") {
            true => Evidence::Client,
            false => Evidence::Unobtainable,
        };
        (state.is_input_blocked && now >= self.stage_time + 2 * self.hold_duration)
            .then_some(evidence)
    }

    /// Makes room for the close, once a whole hold has passed without an acknowledgement. A client
    /// that had closed by then cannot deliver more than its send buffer and the proxy hold.
    fn drain_input(
        &mut self,
        is_hold: bool,
        state: BacklogState,
        now: Instant,
    ) -> Option<Evidence> {
        if now < self.stage_time + self.hold_duration {
            return None;
        }
        let preferred_bytes = SOCKET_PAIR_BYTES * if is_hold { 2 } else { 1 };
        if self.try_read(SEND_BUFFER_BYTES + 2 * BALANCER_BYTES, preferred_bytes, state, now) {
            return Some(Evidence::Client);
        }
        self.find_memory_timeout(state, now).filter(|_| !state.has_unacknowledged_output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kernel's window stays closed until all of it has been read.
    #[test]
    fn check_reads_a_full_receive_buffer_within_a_reservation() {
        const BUFFER_BYTES: u64 = 32 << 20;
        let start_time = Instant::now();
        let mut check = BacklogCheck::new(start_time, Duration::from_millis(250));
        let mut state = BacklogState {
            read_offset: 0,
            received_bytes: BUFFER_BYTES,
            has_spare_memory: false,
            is_input_blocked: false,
            proven_open_time: start_time - Duration::from_secs(1),
            has_unacknowledged_output: false,
            is_close_immediate: false,
        };
        for poll_index in 0..75 {
            let now = start_time + poll_index * Duration::from_millis(10);
            assert_eq!(check.advance_stages(None, state, now, || {}), None);
            state.read_offset += check.get_unread_bytes(state.read_offset) as u64;
        }
        assert!(state.read_offset >= BUFFER_BYTES, "{}", state.read_offset);
    }
}
