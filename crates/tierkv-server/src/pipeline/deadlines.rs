//! How long a command waits for an owner, and a plain read for its outcome (F7).

use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::{
    Access, Command, CommandNumber, Destination, IN_PLACE, Pipeline, Refusal, Slot, State,
};
use crate::failure::Failure;

const ROUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// A plain read has this much more than `read_timeout`, so that a planned move does not shorten its load.
const ROUTE_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// The time that an owner has to answer from its cache, even past the read's deadline.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(130);
/// The same past `CLIENT READTIMEOUT`, and for each link's first late attempt behind a read that has timed out.
/// Two round trips are added to both.
const CLIENT_GRACE_PERIOD: Duration = Duration::from_millis(9);
/// The round trips of a busy or new link extend `read_timeout` by at most this, so a read ends within 2 s.
const MAX_TRANSIT_TIME: Duration = Duration::from_millis(20);
/// Attempts that find no owner belong to one period unless they are this far apart.
const MAX_RETRY_GAP: Duration = Duration::from_millis(500);
/// A late read may need one more attempt each to learn its epoch, its reply size and the witnesses.
const MAX_REFUSAL_COUNT: u8 = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(1);
pub(super) const MAX_BACKOFF: Duration = Duration::from_millis(10);

impl Slot {
    /// Delays the next attempt, unless it is already delayed. Returns its time.
    pub(super) fn start_backoff(&mut self, now: Instant) -> Instant {
        *self.retry_time.get_or_insert_with(|| {
            let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << self.backoff_count));
            self.backoff_count += u8::from(backoff < MAX_BACKOFF);
            now + backoff
        })
    }
}

impl<T> Command<T> {
    /// A read behind a refused one of its slot has waited too, without a refusal of its own.
    #[inline]
    pub fn has_waited(&self, now: Instant) -> bool {
        self.refusal.is_some() || now > self.admission_time + ROUTE_GRACE_PERIOD
    }
}

impl<T> Pipeline<T> {
    /// Returns the time from which the timeouts of the unfinished command `number` run.
    pub fn get_start_time(&self, number: CommandNumber) -> Instant {
        let command = self.get_command(number);
        let slot = &self.slots[&command.slot];
        let resume_time = (slot.resume_time)
            .filter(|_| !(slot.is_resumed_by_credit && self.has_waited_for_failover(command)));
        resume_time.map_or(command.admission_time, |time| time.max(command.admission_time))
    }

    /// Returns whether `command` has shared a period without an owner that is longer than a planned move.
    /// Neither a wait for credit nor the progress of its stream then extends its timeouts.
    #[inline]
    fn has_waited_for_failover(&self, command: &Command<T>) -> bool {
        self.unrouted_period.as_ref().is_some_and(|period| {
            period.end >= command.admission_time && period.end > period.start + ROUTE_GRACE_PERIOD
        })
    }

    pub(super) fn extend_unrouted_period(&mut self, now: Instant) {
        let period = self.unrouted_period.take().filter(|period| now < period.end + MAX_RETRY_GAP);
        self.unrouted_period = Some(period.map_or(now, |period| period.start)..now);
    }

    /// Returns the deadline of a plain read, without `CLIENT READTIMEOUT`.
    pub fn get_read_deadline(&self, number: CommandNumber, read_timeout: Duration) -> Instant {
        self.get_start_time(number) + read_timeout + ROUTE_GRACE_PERIOD
    }

    /// Returns whether a command is waiting for an owner.
    #[inline]
    pub fn has_unrouted_command(&self) -> bool {
        self.has_unrouted_command
    }

    /// Returns whether a command has recently failed because no owner answered it.
    #[inline]
    pub fn has_route_timed_out(&self) -> bool {
        self.route_failure_time.is_some()
    }

    #[inline]
    pub(super) fn expire_route_failure(&mut self, now: Instant) {
        if self.route_failure_time.take_if(|time| now > *time + ROUTE_TIMEOUT).is_some() {
            self.silent_link_ids.clear();
        }
    }

    /// Returns the error of a waiting command whose latest refusal is final at `now`. A write that some
    /// node answers waits until it is too old (A3).
    pub(super) fn find_timeout(
        &mut self,
        number: CommandNumber,
        read_timeout: Duration,
        now: Instant,
    ) -> Option<Failure> {
        let command = self.get_command(number);
        let failure = match command.refusal? {
            Refusal::NoOwner { .. } if command.access.is_write() => return None,
            Refusal::NoOwner { .. } | Refusal::Unreachable => Failure::NoOwner,
            Refusal::NoMemory => Failure::ClientBuffersFull,
            _ if command.access.is_write()
                || command.leading_refusal_count <= MAX_REFUSAL_COUNT =>
            {
                return None;
            }
            Refusal::NoCredit { .. } => Failure::ClientBuffersFull,
            _ => Failure::Overdue,
        };
        let timeout = match command.access {
            Access::PlainRead if is_bug_planted("late_read_deadline") => 2 * ROUTE_TIMEOUT,
            Access::PlainRead => (command.get_client_timeout().into_iter())
                .fold(read_timeout + ROUTE_GRACE_PERIOD, Duration::min),
            _ => ROUTE_TIMEOUT,
        };
        // A long pipeline waits once, and not once for each group of commands that is admitted.
        let start_time = match (&failure, self.route_failure_time) {
            (Failure::NoOwner, Some(_)) => command.backlog_time,
            _ => self.get_start_time(number),
        };
        (now >= start_time + timeout).then_some(failure)
    }

    /// Returns when the first unfinished command fails, if it is a forwarded plain read. Replies leave
    /// in order, so no later command needs a timer.
    #[inline]
    fn get_response_deadline(&self, index: usize, read_timeout: Duration) -> Option<Instant> {
        let command =
            self.commands.get(index).filter(|command| command.access == Access::PlainRead)?;
        let stream = match command.state {
            State::Sent(stream_index) => Some(self.streams.get(stream_index as usize)?),
            // A lost write of its slot can keep it from its next attempt.
            _ if command.refusal.is_some_and(Refusal::is_unrouted) => None,
            _ => {
                let slot = Some(&self.slots[&command.slot]).filter(|slot| slot.sent_count > 0)?;
                Some(self.streams.get(slot.stream_index as usize)?)
            }
        };
        let (timeout, grace_period) = match command.get_client_timeout() {
            Some(timeout) if timeout <= read_timeout => (timeout, CLIENT_GRACE_PERIOD),
            _ => (read_timeout + ROUTE_GRACE_PERIOD, RESPONSE_GRACE_PERIOD),
        };
        let start_time = self.get_start_time(self.first_number + index as u64);
        let Some(stream) = stream else { return Some(start_time + timeout + grace_period) };
        let transit_time = 2 * stream.round_trip_time;
        let max_transit_time =
            if grace_period == CLIENT_GRACE_PERIOD { transit_time } else { MAX_TRANSIT_TIME };
        let deadline = start_time + timeout + grace_period + transit_time.min(max_transit_time);
        let progress_timeout = if stream.has_write || command.state == State::Waiting {
            timeout + grace_period
        } else if stream.has_progress && self.has_waited_for_failover(command) {
            return Some(deadline);
        } else if self.route_failure_time.is_none() || stream.has_progress {
            grace_period
        } else if self.silent_link_ids.contains(&stream.link_id) {
            return Some(deadline);
        } else {
            CLIENT_GRACE_PERIOD
        };
        Some(deadline.max(stream.progress_time + progress_timeout + transit_time))
    }

    /// Returns whether an attempt of command `number` at `destination` would time out at once. Its
    /// stream would still occupy the owner.
    #[inline]
    pub(super) fn is_attempt_overdue(
        &self,
        number: CommandNumber,
        destination: Destination,
        read_timeout: Duration,
        now: Instant,
    ) -> bool {
        self.silent_link_ids.contains(&destination.link_id)
            && self.get_command(number).access == Access::PlainRead
            && now >= self.get_read_deadline(number, read_timeout) + RESPONSE_GRACE_PERIOD
            && !self.streams.iter().any(|(_, stream)| {
                stream.link_id == destination.link_id && (stream.has_progress || stream.has_write)
            })
    }

    /// Fails the leading reads whose owners have not answered in time.
    #[inline]
    pub(super) fn expire_reads(&mut self, read_timeout: Duration, now: Instant) {
        loop {
            let index = self.find_first_unfinished();
            if self.get_response_deadline(index, read_timeout).is_none_or(|time| now < time) {
                return;
            }
            record_probe("server.forwarded_read_timed_out");
            let number = self.first_number + index as u64;
            let State::Sent(stream_index) = self.commands[index].state else {
                self.remove_waiting(number);
                self.fail_command(number, Failure::NoOwner, now);
                continue;
            };
            if self.commands[index].client_timeout_us.is_none() {
                self.route_failure_time = Some(now);
                let link_id = self.streams[stream_index as usize].link_id;
                if !self.silent_link_ids.contains(&link_id) {
                    self.silent_link_ids.push(link_id);
                }
            }
            self.try_finish_command(number, false, now);
            self.failures.push_back((number, Failure::Overdue));
        }
    }

    /// Returns the index of the first forwarded command without a final outcome, in amortized constant time.
    #[inline]
    pub(super) fn find_first_unfinished(&mut self) -> usize {
        let mut index = self.first_unfinished_number.saturating_sub(self.first_number) as usize;
        while let Some(state @ (State::Finished | State::Sent(IN_PLACE))) =
            self.commands.get(index).map(|command| command.state)
        {
            if state != State::Finished {
                self.in_place_number = Some(self.first_number + index as u64);
            }
            index += 1;
        }
        self.first_unfinished_number = self.first_number + index as u64;
        index
    }

    /// Returns when to dispatch again, if no other event comes first.
    #[inline]
    pub fn get_next_deadline(&mut self, read_timeout: Duration) -> Option<Instant> {
        let index = self.find_first_unfinished();
        self.get_response_deadline(index, read_timeout).into_iter().chain(self.retry_time).min()
    }
}
