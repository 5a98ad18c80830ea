//! The ordering rule: which waiting commands are sent now, and in which stream (F4, F6).

use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::deadlines::MAX_BACKOFF;
use super::{
    Access, Batch, Command, CommandNumber, CreditLimits, Pipeline, Refusal, SLOT_INVARIANT, State,
    Stream,
};
use crate::failure::Failure;

/// With more waiting commands, the passes become less frequent, so that they do not occupy the thread.
const MAX_POLLED_COUNT: usize = 8192;

/// The believed owner of a slot.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub link_id: u64,
    pub epoch: u64,
    pub round_trip_time: Duration,
    /// The owner keeps the order of a stream's batches. A node of 0.2.0 does not.
    pub has_streams: bool,
}

pub(crate) enum Check {
    Passed,
    /// The caller calls [`Pipeline::request_pass`] once the check can end.
    Pending,
    Failed(Failure),
}

/// What a dispatch needs to know of the node.
pub(crate) trait Environment<T> {
    fn get_time(&self) -> Instant;
    fn get_read_timeout(&self) -> Duration;
    fn get_credit_limits(&self) -> CreditLimits;
    /// Applies the rules against abandoned writes, before each attempt.
    fn check_command(&mut self, command: &mut Command<T>) -> Check;
    fn find_destination(&mut self, slot: u16, access: Access) -> Result<Destination, Refusal>;
}

impl Stream {
    #[inline]
    fn accepts_command(&self, number: CommandNumber) -> bool {
        self.last_number < number && (self.is_open || self.batch_index.is_some())
    }
}

impl<T> Pipeline<T> {
    /// Makes the next dispatch examine the waiting commands.
    pub fn request_pass(&mut self) {
        self.needs_pass = true;
    }

    /// Puts each command that may be sent into a batch, and fails those that may not wait any longer.
    #[inline]
    pub fn dispatch_commands(&mut self, environment: &mut impl Environment<T>) {
        let now = environment.get_time();
        self.expire_route_failure(now);
        self.expire_reads(environment.get_read_timeout(), now);
        self.credit.limits = environment.get_credit_limits();
        if self.credit.is_exhausted {
            self.credit_wait_time = Some(now);
        }
        if self.needs_pass
            || self.credit.is_exhausted
            || self.retry_time.is_some_and(|time| now >= time)
        {
            self.dispatch_waiting(environment);
        }
        let end_number = self.first_number + self.commands.len() as u64;
        for number in std::mem::replace(&mut self.first_new_number, end_number)..end_number {
            if self.get_command(number).state == State::Waiting
                && !self.try_dispatch(number, environment)
            {
                self.add_waiting(number);
                self.needs_pass |= self.credit.is_exhausted;
            }
        }
        self.credit.new_count = 0;
    }

    #[inline(never)]
    fn dispatch_waiting(&mut self, environment: &mut impl Environment<T>) {
        let is_due = self.retry_time.is_some_and(|time| environment.get_time() >= time);
        // Otherwise only the credit has changed, so the pass ends where that does.
        let is_complete = self.needs_pass || is_due;
        if is_complete {
            (self.retry_time, self.has_unrouted_command) = (None, false);
            let is_client_reading = self.credit.limits.leading_bytes > 0;
            let is_write = |number: &&u64| match self.get_command(**number).access {
                Access::ReturningWrite => is_client_reading,
                access => access.is_write(),
            };
            self.credit.urgent_end_number = *self.waiting.iter().rfind(is_write).unwrap_or(&0);
        }
        self.credit.is_exhausted = false;
        if is_bug_planted("repeat_behind_later_commands")
            && let Some(&number) = self.waiting.last()
            && self.try_dispatch(number, environment)
        {
            self.remove_waiting(number);
        }
        let mut next_number = 0;
        while let Some(&number) = self.waiting.range(next_number..).next()
            && (is_complete || !self.credit.is_exhausted)
        {
            if self.try_dispatch(number, environment) {
                self.remove_waiting(number);
            }
            next_number = number + 1;
        }
        self.needs_pass &= !is_complete;
        if is_complete && self.waiting.len() > MAX_POLLED_COUNT {
            let delay = MAX_BACKOFF * (self.waiting.len() / (MAX_POLLED_COUNT / 2)) as u32;
            self.retry_time = self.retry_time.map(|time| time.max(environment.get_time() + delay));
        }
    }

    /// Returns false if command `number` keeps waiting.
    #[inline]
    fn try_dispatch(
        &mut self,
        number: CommandNumber,
        environment: &mut impl Environment<T>,
    ) -> bool {
        self.try_send(number, environment).unwrap_or_else(|failure| {
            self.fail_command(number, failure, environment.get_time());
            true
        })
    }

    #[cold]
    pub(super) fn fail_command(&mut self, number: CommandNumber, failure: Failure, now: Instant) {
        let Command { slot, access, .. } = *self.get_command(number);
        if matches!(failure, Failure::NoOwner) {
            if self.get_command(number).client_timeout_us.is_none() {
                self.route_failure_time = Some(now);
            }
            if access.is_write() && !is_bug_planted("write_follows_failed_write") {
                self.failed_writes.entry(slot).or_insert(number);
            }
        }
        self.leave_slot(number, |_| {});
        self.failures.push_back((number, failure));
    }

    #[inline]
    fn try_send(
        &mut self,
        number: CommandNumber,
        environment: &mut impl Environment<T>,
    ) -> Result<bool, Failure> {
        let (index, now) = ((number - self.first_number) as usize, environment.get_time());
        let Command { slot: slot_number, access, refusal, .. } = self.commands[index];
        if self.has_earlier_waiting(slot_number, number) {
            return Ok(false);
        }
        let slot = self.slots.get_mut(&slot_number).expect(SLOT_INVARIANT);
        let is_joining = slot.sent_count > 0;
        if is_joining {
            // Reads that follow no write must stay repeatable.
            let stream = self.streams.get(slot.stream_index as usize);
            if !stream.is_some_and(|stream| stream.accepts_command(number))
                || (access.is_write() && !slot.has_write)
            {
                return Ok(false);
            }
        } else if let Some(time) = slot.retry_time.filter(|time| now < *time) {
            return Ok(self.wait_until(time, refusal));
        }
        slot.retry_time = None;
        let (stream_index, epoch, slot_has_write) = (slot.stream_index, slot.epoch, slot.has_write);
        if slot.applied_number > number
            && !is_bug_planted("repeat_after_later_write")
            && !is_bug_planted("repeat_behind_later_commands")
        {
            return Err(Failure::unavailable("the link to the owner of the slot was lost"));
        }
        match environment.check_command(&mut self.commands[index]) {
            Check::Passed => {}
            Check::Pending => return Ok(self.wait_until(now + MAX_BACKOFF, refusal)),
            Check::Failed(failure) => return Err(failure),
        }
        if access.is_write() && self.failed_writes.contains_key(&slot_number) {
            return Err(Failure::NoOwner);
        } else if refusal.is_some()
            // A read that joins a write waits as long as that.
            && (access.is_write() || !is_joining || !slot_has_write)
            && let Some(failure) = self.find_timeout(number, environment.get_read_timeout(), now)
        {
            return Err(failure);
        }
        let Some(credit_bytes) = self.find_credit(number) else {
            return Ok(false);
        };
        let target = if self.commands[index].credit_bytes > credit_bytes {
            Err(Refusal::NoMemory)
        } else if is_joining {
            Ok((stream_index, epoch))
        } else {
            let (destination, timeout) =
                (environment.find_destination(slot_number, access), environment.get_read_timeout());
            if destination.is_ok_and(|found| self.is_attempt_overdue(number, found, timeout, now)) {
                return Err(Failure::Overdue);
            }
            destination.map(|found| (self.find_stream(number, found, now), found.epoch))
        };
        match target {
            Ok((stream_index, epoch)) => {
                self.add_to_batch(number, stream_index, epoch, credit_bytes)
            }
            Err(refusal) => return self.delay_command(number, refusal, environment),
        }
        Ok(true)
    }

    /// Returns `None` if the command waits for credit. The end of that wait is a new admission (F7).
    #[inline]
    fn find_credit(&mut self, number: CommandNumber) -> Option<u32> {
        let index = (number - self.first_number) as usize;
        // The earlier parts of a command are not answered before its last one.
        let is_first =
            self.find_first_unfinished() == index && self.in_place_number < Some(self.first_number);
        let command = &mut self.commands[index];
        let credit_bytes = match command.access.needs_credit() {
            true => self.credit.find_credit(
                number,
                if is_first { 0 } else { index },
                command.credit_bytes,
            ),
            false => Some(0),
        };
        if credit_bytes.is_none() {
            record_probe("server.forwarded_read_postponed");
            command.refusal = Some(Refusal::NoCredit { reply_bytes: command.credit_bytes });
        } else if let Some(time) =
            self.credit_wait_time.filter(|time| *time > command.admission_time)
            && !command.refusal.is_some_and(Refusal::is_unrouted)
        {
            (command.start_time, command.admission_time) =
                (self.clock.get_start_time(command.start_time), time);
        }
        credit_bytes
    }

    /// Schedules a pass for a command that keeps waiting, and returns false.
    #[cold]
    fn wait_until(&mut self, time: Instant, refusal: Option<Refusal>) -> bool {
        self.has_unrouted_command |= refusal.is_some_and(Refusal::is_unrouted);
        self.retry_time = Some(self.retry_time.map_or(time, |other| other.min(time)));
        false
    }

    #[cold]
    fn delay_command(
        &mut self,
        number: CommandNumber,
        refusal: Refusal,
        environment: &impl Environment<T>,
    ) -> Result<bool, Failure> {
        record_probe("server.forwarded_command_held");
        let (command, now) = (self.get_command_mut(number), environment.get_time());
        command.refusal = Some(refusal);
        let slot = command.slot;
        if let Some(failure) = self.find_timeout(number, environment.get_read_timeout(), now) {
            return Err(failure);
        }
        let time = self.slots.get_mut(&slot).expect(SLOT_INVARIANT).start_backoff(now);
        Ok(self.wait_until(time, Some(refusal)))
    }

    /// Returns the index of a stream to `destination` that has no command after `number`.
    #[inline]
    fn find_stream(
        &mut self,
        number: CommandNumber,
        destination: Destination,
        now: Instant,
    ) -> u32 {
        let Destination { link_id, round_trip_time, has_streams, .. } = destination;
        let is_usable =
            |stream: &Stream| stream.link_id == link_id && stream.accepts_command(number);
        if let Some((index, _)) = self.streams.iter().find(|(_, stream)| is_usable(stream)) {
            return index as u32;
        }
        self.stream_count += 1;
        self.streams.insert(Stream {
            number: self.stream_count,
            link_id,
            round_trip_time,
            last_number: number,
            sent_count: 0,
            is_open: has_streams,
            progress_time: now,
            batch_index: None,
        }) as u32
    }

    #[inline]
    fn add_to_batch(&mut self, number: u64, stream_index: u32, epoch: u64, credit_bytes: u32) {
        let command = &mut self.commands[(number - self.first_number) as usize];
        let slot = self.slots.get_mut(&command.slot).expect(SLOT_INVARIANT);
        let follows_write = slot.sent_count > 0 && slot.has_write;
        command.predecessor = follows_write.then_some(slot.last_number);
        (command.state, command.epoch) = (State::Sent(stream_index), epoch);
        command.credit_bytes = credit_bytes;
        self.credit.reserved_bytes += credit_bytes as usize;
        (slot.stream_index, slot.epoch, slot.last_number) = (stream_index, epoch, number);
        slot.has_write = follows_write || command.access.is_write();
        slot.sent_count += 1;

        let is_independent_read = command.access == Access::PlainRead && !follows_write;
        let stream = &mut self.streams[stream_index as usize];
        (stream.last_number, stream.sent_count) = (number, stream.sent_count + 1);
        let batch_index = *stream.batch_index.get_or_insert_with(|| {
            self.batches.push(Batch {
                link_id: stream.link_id,
                stream_number: stream.number,
                first_number: number,
                last_number: number,
                command_count: 0,
                credit_bytes: 0,
                has_only_independent_reads: true,
                stream_index,
            });
            self.batches.len() - 1
        });
        let batch = &mut self.batches[batch_index];
        batch.command_count += 1;
        batch.credit_bytes += credit_bytes as usize;
        batch.has_only_independent_reads &= is_independent_read;
        command.next_distance = 0;
        let previous_number = std::mem::replace(&mut batch.last_number, number);
        self.get_command_mut(previous_number).next_distance = (number - previous_number) as u32;
    }
}
