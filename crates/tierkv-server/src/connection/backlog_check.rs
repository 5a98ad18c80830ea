//! Checks for a close that unread input may hide (A9). The volume of that input proves nothing.
//!
//! A closed socket answers output with a reset. A proxy passes that reset on only once its own send
//! buffer has room, so a hold reads between two probes. See `journal/bugs/abandoned-backlog.md`.

use std::time::Duration;

use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::delete_hold::HoldCause;

/// The largest default send buffer of Linux. Reading this much lets a blocked proxy write again.
pub(super) const SEND_BUFFER_BYTES: usize = 4 << 20;
/// Without output, a check reads this much after its hold: the largest default buffers of two sockets. For a
/// write that is held, it reads twice as much, which covers one proxy.
const DRAIN_BYTES: u64 = 10 << 20;

/// What the connection knows at one poll.
#[derive(Clone, Copy)]
pub(super) struct BacklogState {
    pub read_offset: u64,
    pub is_socket_empty: bool,
    /// Further input fits without making the client buffers scarce.
    pub has_spare_memory: bool,
    /// The send time of the latest output that the peer has acknowledged.
    pub proven_open_time: Instant,
    pub has_unacknowledged_output: bool,
    /// The peer has unread output, so its close would be a reset, and the path has shown no loss.
    pub is_close_immediate: bool,
    /// The previous check ended with [`Evidence::Missing`], and the write is still overtaken.
    pub is_repeated: bool,
}

/// What a finished check has shown for its start time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    /// There was neither output nor memory. Stores that the owner has evicted stop counting, and the
    /// second time all stores do.
    Missing,
    /// There was no memory for the hold behind a removal, so such writes are refused for a while.
    Unobtainable,
    /// The peer of the socket was connected. It may be a proxy.
    Peer,
    /// A proxy would have passed on the close of its client.
    Client,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    FirstProbe,
    /// The probe crosses the proxy, and the client's reset returns to it.
    ClientDelay,
    Read,
    /// The proxy passes the reset on.
    ProxyDelay,
    LastProbe,
}

pub(super) struct BacklogCheck {
    pub start_time: Instant,
    hold_duration: Duration,
    stage: Stage,
    stage_time: Instant,
    /// The connection reads until this offset.
    end_offset: Option<u64>,
    /// It does so even without spare memory.
    needs_input: bool,
    has_skipped_read: bool,
    /// Where this stage began to read for lack of output.
    drain_offset: Option<u64>,
}

impl BacklogCheck {
    pub fn new(start_time: Instant, hold_duration: Duration) -> Self {
        Self {
            start_time,
            hold_duration,
            stage: Stage::FirstProbe,
            stage_time: start_time,
            end_offset: None,
            needs_input: false,
            has_skipped_read: false,
            drain_offset: None,
        }
    }

    pub fn is_reading(&self, read_offset: u64, has_spare_memory: bool) -> bool {
        self.end_offset > Some(read_offset) && (has_spare_memory || self.needs_input)
    }

    /// Returns `None` until the check has ended. `send_probe` sends a byte, if there is one.
    pub fn advance_stages(
        &mut self,
        hold_cause: Option<HoldCause>,
        state: BacklogState,
        now: Instant,
        mut send_probe: impl FnMut(),
    ) -> Option<Evidence> {
        if is_bug_planted("input_volume_proves_client") {
            return Some(Evidence::Client);
        }
        let is_removal = hold_cause == Some(HoldCause::Removal);
        loop {
            let is_delay_over = now >= self.stage_time + self.hold_duration / 2;
            self.stage = match self.stage {
                Stage::FirstProbe | Stage::LastProbe
                    if state.proven_open_time < self.stage_time && !state.is_close_immediate =>
                {
                    if !state.has_unacknowledged_output {
                        send_probe();
                    }
                    self.needs_input = (is_removal || state.is_repeated)
                        && now < self.stage_time + 2 * self.hold_duration;
                    return match self.drain_input(hold_cause.is_some(), state, now) {
                        Some(Evidence::Missing) if is_removal => Some(Evidence::Unobtainable),
                        evidence => evidence,
                    };
                }
                Stage::FirstProbe if hold_cause.is_none() => return Some(Evidence::Peer),
                Stage::FirstProbe => Stage::ClientDelay,
                Stage::ClientDelay | Stage::ProxyDelay if !is_delay_over => return None,
                Stage::ClientDelay if is_bug_planted("hold_reads_no_input") => Stage::ProxyDelay,
                Stage::ClientDelay => Stage::Read,
                Stage::Read => {
                    self.needs_input = is_removal;
                    self.end_offset.get_or_insert(state.read_offset + SEND_BUFFER_BYTES as u64);
                    if !state.is_socket_empty && self.end_offset > Some(state.read_offset) {
                        if self.is_reading(state.read_offset, state.has_spare_memory) {
                            return (is_removal && is_delay_over).then_some(Evidence::Unobtainable);
                        }
                        self.has_skipped_read = true;
                    }
                    Stage::ProxyDelay
                }
                Stage::ProxyDelay => Stage::LastProbe,
                Stage::LastProbe if self.has_skipped_read => return Some(Evidence::Peer),
                Stage::LastProbe => return Some(Evidence::Client),
            };
            // A proxy that is still sending needs the room for the rest of its input.
            self.end_offset.take_if(|_| self.stage != Stage::ProxyDelay);
            (self.stage_time, self.drain_offset) = (now, None);
        }
    }

    /// Makes room for the close, once a whole hold has passed without an acknowledgement.
    fn drain_input(
        &mut self,
        is_hold: bool,
        state: BacklogState,
        now: Instant,
    ) -> Option<Evidence> {
        if now < self.stage_time + self.hold_duration {
            return None;
        }
        let start_offset = *self.drain_offset.get_or_insert(state.read_offset);
        self.end_offset = Some(start_offset + DRAIN_BYTES * if is_hold { 2 } else { 1 });
        if Some(state.read_offset) >= self.end_offset {
            return Some(Evidence::Client);
        }
        let may_get_evidence = state.has_unacknowledged_output
            || self.is_reading(state.read_offset, state.has_spare_memory);
        (!may_get_evidence).then_some(Evidence::Missing)
    }
}
