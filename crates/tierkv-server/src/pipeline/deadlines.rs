//! How long a command waits for an owner, and a plain read for its outcome (F7).

use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::{
    Access, Batch, Command, CommandNumber, Destination, IN_PLACE, Pipeline, Refusal, Slot, State,
};
use crate::failure::Failure;

const ROUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// A plain read may wait this long, as for a planned move, before its load gets less than `read_timeout`.
const ROUTE_GRACE_PERIOD: Duration = Duration::from_millis(150);
/// The entry node waits this much and a round trip longer than the owner, whose failures keep the later
/// replies of a stream. The rest of the promised 2 s covers the delays of a busy event loop.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// The same past `CLIENT READTIMEOUT`, beside the round trips.
const CLIENT_GRACE_PERIOD: Duration = Duration::from_millis(9);
/// A read that is admitted too late has this time and the round trips to be answered from a cache.
const LATE_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(40);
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

impl<T> Pipeline<T> {
    /// Returns when a plain read stops waiting for an owner or a load.
    #[inline]
    fn get_read_deadline(&self, command: &Command<T>, read_timeout: Duration) -> Instant {
        self.clock.get_start_time(command.start_time) + read_timeout + ROUTE_GRACE_PERIOD
    }

    /// Returns the end of `CLIENT READTIMEOUT`, which does not count the wait for admission.
    #[inline]
    fn get_client_deadline(&self, command: &Command<T>) -> Option<Instant> {
        let timeout = command.get_client_timeout()?;
        Some(self.clock.get_attempt_time(command.admission_time) + timeout)
    }

    /// Returns what the owner gets at `now` of `CLIENT READTIMEOUT`, and of `read_timeout` if that is less than all.
    #[inline]
    pub fn get_owner_timeouts(
        &self,
        command: &Command<T>,
        read_timeout: Duration,
        now: Instant,
    ) -> (Option<Duration>, Option<Duration>) {
        if command.access.is_write() || self.follows_write(command) {
            return (command.get_client_timeout(), None);
        }
        let load_timeout = (self.is_late(command.start_time, now))
            .then(|| self.get_read_deadline(command, read_timeout) - now);
        (self.get_client_deadline(command).map(|deadline| deadline - now), load_timeout)
    }

    /// Returns whether a read that is admitted at `now` has less than `read_timeout` left. It must then not
    /// run in place, where no deadline of the pipeline would end it.
    #[inline]
    pub fn is_admission_late(&self, arrival_time: Instant, now: Instant) -> bool {
        self.is_late(arrival_time, now) && self.write_end_number <= self.first_number
    }

    #[inline]
    fn is_late(&self, arrival_time: Instant, now: Instant) -> bool {
        self.clock.get_start_time(arrival_time) + ROUTE_GRACE_PERIOD < now
    }

    /// The deadline of a read behind an unanswered write is not known yet, because that reply can move it.
    #[inline]
    fn follows_write(&self, command: &Command<T>) -> bool {
        command.write_end_number > self.first_number
    }

    /// Call it before each admission or dispatch, and after replies have been sent.
    #[inline]
    pub fn record_output(&mut self, is_output_full: bool, get_time: impl FnOnce() -> Instant) {
        self.clock.record_output(is_output_full, get_time);
    }

    /// See [`super::clock::Clock::record_input_start`].
    #[inline]
    pub fn record_input_start(&mut self, arrival_time: Instant, now: Instant) {
        self.clock.record_input_start(arrival_time, now);
    }

    /// Records that the owner has ended `batch`, or that its link has failed.
    #[inline]
    pub fn record_batch_end(&mut self, batch: &Batch) {
        if self.silent_streams.get(&batch.link_id) == Some(&batch.stream_number) {
            self.silent_streams.remove(&batch.link_id);
        }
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
        self.route_failure_time.take_if(|time| now > *time + ROUTE_TIMEOUT);
    }

    /// Returns the error of a waiting command whose latest refusal is final at `now`. A write that some
    /// node answers waits until it is too old (A3).
    pub(super) fn find_timeout(
        &self,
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
        let start_time = self.clock.get_start_time(command.start_time);
        let deadline = match command.access {
            Access::PlainRead if is_bug_planted("late_read_deadline") => {
                start_time + 2 * ROUTE_TIMEOUT
            }
            Access::PlainRead => (self.get_client_deadline(command).into_iter())
                .fold(self.get_read_deadline(command, read_timeout), Instant::min),
            _ => start_time + ROUTE_TIMEOUT,
        };
        (now >= deadline).then_some(failure)
    }

    /// Returns when the first unfinished command fails, if it is a forwarded plain read. Replies leave
    /// in order, so neither a later command nor one behind an unanswered write needs a timer.
    #[inline]
    fn get_response_deadline(&self, index: usize, read_timeout: Duration) -> Option<Instant> {
        let command = self.commands.get(index).filter(|command| {
            command.access == Access::PlainRead && !self.follows_write(command)
        })?;
        let get_round_trip_time =
            |index: u32| Some(self.streams.get(index as usize)?.round_trip_time);
        let round_trip_time = match command.state {
            State::Sent(stream_index) => get_round_trip_time(stream_index)?,
            // A lost write of its slot can keep it from its next attempt.
            _ if command.refusal.is_some_and(Refusal::is_unrouted) => Duration::ZERO,
            _ => {
                let slot = Some(&self.slots[&command.slot]).filter(|slot| slot.sent_count > 0)?;
                get_round_trip_time(slot.stream_index)?
            }
        };
        let transit_time = u32::from(MAX_REFUSAL_COUNT) * round_trip_time;
        let deadline = (self.get_read_deadline(command, read_timeout)
            + RESPONSE_GRACE_PERIOD
            + round_trip_time)
            .max(
                self.clock.get_attempt_time(command.admission_time)
                    + LATE_ATTEMPT_TIMEOUT
                    + transit_time,
            );
        let add_grace_period = |time| time + CLIENT_GRACE_PERIOD + transit_time;
        Some(
            self.get_client_deadline(command)
                .map(add_grace_period)
                .into_iter()
                .fold(deadline, Instant::min),
        )
    }

    /// Returns whether command `number` is an overdue read, and an earlier read has timed out at
    /// `destination` in a batch that has not ended. The attempts of a long pipeline would otherwise add up.
    #[inline]
    pub(super) fn is_attempt_overdue(
        &self,
        number: CommandNumber,
        destination: Destination,
        read_timeout: Duration,
        now: Instant,
    ) -> bool {
        let command = self.get_command(number);
        self.silent_streams.contains_key(&destination.link_id)
            && command.access == Access::PlainRead
            && now >= self.get_read_deadline(command, read_timeout)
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
                let stream = &self.streams[stream_index as usize];
                self.silent_streams.insert(stream.link_id, stream.number);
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

    /// Returns the first unfinished command and the ID of its link, if it is in flight.
    #[inline]
    pub fn find_leading_flight(&mut self) -> Option<(CommandNumber, u64)> {
        let index = self.find_first_unfinished();
        let State::Sent(stream_index) = self.commands.get(index)?.state else { return None };
        Some((self.first_number + index as u64, self.streams[stream_index as usize].link_id))
    }

    /// Returns when to dispatch again, if no other event comes first.
    #[inline]
    pub fn get_next_deadline(&mut self, read_timeout: Duration) -> Option<Instant> {
        let index = self.find_first_unfinished();
        self.get_response_deadline(index, read_timeout).into_iter().chain(self.retry_time).min()
    }
}
