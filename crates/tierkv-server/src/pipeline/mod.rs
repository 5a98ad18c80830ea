//! Decides when each command of a connection goes to its owner, is repeated or fails (F4-F8).
//!
//! It has no clock, socket or future. Its caller adds commands, calls [`Pipeline::dispatch_commands`],
//! sends the batches, and reports their outcomes.
//!
//! Invariants:
//! - A *stream* carries commands to one owner in request order. So the owner can answer them in order
//!   without delaying a reply to the client.
//! - The sent commands of a slot share one stream and one epoch.
//! - A command is not sent while an earlier one of its slot waits.

mod clock;
mod command;
mod credit;
mod deadlines;
mod hedges;
mod order;
mod outcome;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use slab::Slab;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use self::clock::Clock;
pub(crate) use self::clock::Release;
use self::command::State;
pub(crate) use self::command::{Access, Command, CommandNumber};
use self::credit::Credit;
pub(crate) use self::credit::{CreditLimits, MIN_CREDIT_BYTES};
pub(crate) use self::hedges::ReadGroup;
pub(crate) use self::order::{Check, Destination, Environment};
pub(crate) use self::outcome::{Outcome, Refusal};
pub(crate) use self::storage::SpareStorage;
use crate::buffer_pool::shrink_sparse_queue;
use crate::failure::Failure;

/// With more waiting commands, a write to a reserved slot is sent again only after [`RESERVATION_BACKOFF`].
/// Otherwise the attempts occupy the thread, which delays the hold for which they wait (A9).
const MAX_RESENT_COUNT: usize = 512;
const RESERVATION_BACKOFF: Duration = Duration::from_millis(200);

/// The stream index of the commands that the connection runs itself.
const IN_PLACE: u32 = u32::MAX;
const SLOT_INVARIANT: &str = "the slot has an unfinished command";

/// A slot with unfinished commands.
#[derive(Default)]
struct Slot {
    unfinished_count: u32,
    sent_count: u32,
    /// This field and the next three describe the sent commands.
    stream_index: u32,
    epoch: u64,
    last_number: CommandNumber,
    has_write: bool,
    /// The latest write that has applied or may still apply.
    applied_number: CommandNumber,
    backoff_count: u8,
    retry_time: Option<Instant>,
}

struct Stream {
    number: u64,
    link_id: u64,
    round_trip_time: Duration,
    last_number: CommandNumber,
    sent_count: u32,
    /// Commands may join it after its first batch.
    is_open: bool,
    /// Its creation, or its latest outcome other than a failed read.
    progress_time: Instant,
    /// The index of its element of `batches`.
    batch_index: Option<usize>,
}

/// Commands to send in one frame.
#[derive(Clone, Copy)]
pub(crate) struct Batch {
    pub link_id: u64,
    pub stream_number: u64,
    pub first_number: CommandNumber,
    pub last_number: CommandNumber,
    pub command_count: usize,
    pub credit_bytes: usize,
    /// All are plain reads that follow no unfinished write, so the entry node may confirm them (F1).
    pub has_only_independent_reads: bool,
    stream_index: u32,
}

pub(crate) struct Pipeline<T> {
    commands: VecDeque<Command<T>>,
    first_number: CommandNumber,
    /// No dispatch has seen the commands from this number on.
    first_new_number: CommandNumber,
    /// The commands below this number are finished, or run in place.
    first_unfinished_number: CommandNumber,
    /// The last of those that ran in place.
    in_place_number: Option<CommandNumber>,
    /// It is never iterated, so its seed does not affect a simulation.
    slots: HashMap<u16, Slot>,
    streams: Slab<Stream>,
    stream_count: u64,
    /// The waiting commands below `first_new_number`.
    waiting: BTreeSet<CommandNumber>,
    waiting_by_slot: BTreeSet<(u16, CommandNumber)>,
    /// An event may have let one of `waiting` proceed.
    needs_pass: bool,
    retry_time: Option<Instant>,
    /// The latest pass left a command without an owner.
    has_unrouted_command: bool,
    clock: Clock,
    /// The number after that of the latest write.
    write_end_number: CommandNumber,
    /// When a dispatch last found commands that were waiting for credit.
    credit_wait_time: Option<Instant>,
    /// When a command last failed because no owner answered it.
    route_failure_time: Option<Instant>,
    /// By link ID, the number of the stream on which a read has timed out, until a batch of it ends.
    silent_streams: BTreeMap<u64, u64>,
    /// By slot, the unanswered write that found no owner (F6).
    failed_writes: BTreeMap<u16, CommandNumber>,
    credit: Credit,
    batches: Vec<Batch>,
    failures: VecDeque<(CommandNumber, Failure)>,
}

impl<T> Default for Pipeline<T> {
    fn default() -> Self {
        Self {
            commands: VecDeque::new(),
            first_number: 0,
            first_new_number: 0,
            first_unfinished_number: 0,
            in_place_number: None,
            slots: HashMap::new(),
            streams: Slab::new(),
            stream_count: 0,
            waiting: BTreeSet::new(),
            waiting_by_slot: BTreeSet::new(),
            needs_pass: false,
            retry_time: None,
            has_unrouted_command: false,
            clock: Clock::default(),
            write_end_number: 0,
            credit_wait_time: None,
            route_failure_time: None,
            silent_streams: BTreeMap::new(),
            failed_writes: BTreeMap::new(),
            credit: Credit::default(),
            batches: Vec::new(),
            failures: VecDeque::new(),
        }
    }
}

impl<T> Pipeline<T> {
    /// The memory of one unfinished command and of its slot.
    pub const COMMAND_BYTES: usize = size_of::<Command<T>>() + size_of::<(u16, Slot)>();

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    /// Returns whether a dispatch has left a command unsent.
    #[inline]
    pub fn has_waiting_command(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Ignores the capacity of `slots`, which depends on its seed.
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.commands.capacity() * Self::COMMAND_BYTES
    }

    /// Frees the memory of an empty pipeline, if it has at least `capacity` bytes. With 0, a nearly empty one shrinks too.
    pub fn shrink_to(&mut self, capacity: usize) {
        if self.is_empty() && self.get_size_bytes() >= capacity {
            (self.commands, self.slots, self.streams, self.batches) = Default::default();
            self.failures = VecDeque::new();
        } else if capacity == 0 {
            shrink_sparse_queue(&mut self.commands);
        }
    }

    #[inline]
    pub fn get_command(&self, number: CommandNumber) -> &Command<T> {
        &self.commands[(number - self.first_number) as usize]
    }

    #[inline]
    pub fn get_command_mut(&mut self, number: CommandNumber) -> &mut Command<T> {
        &mut self.commands[(number - self.first_number) as usize]
    }

    #[inline]
    pub fn get_first_command(&self) -> Option<&Command<T>> {
        self.commands.front()
    }

    pub fn list_later_payloads(&mut self, number: CommandNumber) -> impl Iterator<Item = &mut T> {
        let index = (number + 1 - self.first_number) as usize;
        self.commands.range_mut(index..).map(|command| &mut command.payload)
    }

    /// Returns the number of the first command for which `is_earlier` is false.
    pub fn find_number(&self, is_earlier: impl Fn(&T) -> bool) -> CommandNumber {
        let index = self.commands.partition_point(|command| is_earlier(&command.payload));
        self.first_number + index as u64
    }

    /// Returns whether the connection may run a command on `slot` itself, if its node is the owner.
    #[inline]
    pub fn may_run_in_place(&self, slot: u16) -> bool {
        self.slots.get(&slot).is_none_or(|slot| {
            (slot.stream_index == IN_PLACE && slot.sent_count == slot.unfinished_count)
                || is_bug_planted("local_command_overtakes")
        })
    }

    /// Adds a command that has started in place.
    #[inline]
    pub fn add_started_command(&mut self, command: Command<T>) {
        let slot = self.slots.entry(command.slot).or_default();
        slot.unfinished_count += 1;
        slot.sent_count += 1;
        slot.stream_index = IN_PLACE;
        self.push_command(Command { state: State::Sent(IN_PLACE), ..command });
    }

    #[inline]
    pub fn add_command(&mut self, command: Command<T>) {
        self.slots.entry(command.slot).or_default().unfinished_count += 1;
        self.credit.new_count += usize::from(command.access.needs_credit());
        self.push_command(command);
    }

    #[inline]
    fn push_command(&mut self, mut command: Command<T>) {
        command.start_time = self.clock.get_start_time(command.start_time);
        command.write_end_number = self.write_end_number;
        if command.access.is_write() {
            self.write_end_number = self.first_number + self.commands.len() as u64 + 1;
        }
        self.commands.push_back(command);
    }

    /// Removes a batch of the latest dispatch. The caller takes all before it reports any outcome.
    #[inline]
    pub fn take_batch(&mut self) -> Option<Batch> {
        let batch = self.batches.pop()?;
        self.streams[batch.stream_index as usize].batch_index = None;
        Some(batch)
    }

    /// Lists the commands of a `batch` that has just been taken.
    #[inline]
    pub fn list_commands(
        &self,
        batch: &Batch,
    ) -> impl Iterator<Item = (CommandNumber, &Command<T>)> + Clone {
        let find = |number| (number, self.get_command(number));
        std::iter::successors(Some(find(batch.first_number)), move |(number, command)| {
            (command.next_distance > 0).then(|| find(number + u64::from(command.next_distance)))
        })
    }

    /// Returns whether command `number` still waits for its outcome from the stream of `batch`.
    #[inline]
    pub fn is_in_flight(&self, batch: &Batch, number: CommandNumber) -> bool {
        let command = self.commands.get(number.wrapping_sub(self.first_number) as usize);
        command.is_some_and(|command| command.state == State::Sent(batch.stream_index))
            && self.streams[batch.stream_index as usize].number == batch.stream_number
    }

    /// Lets no further command join the stream of `batch`, and returns its commands that are in flight.
    pub fn close_batch(&mut self, batch: &Batch) -> Vec<CommandNumber> {
        let numbers = batch.first_number..=batch.last_number;
        let numbers = Vec::from_iter(numbers.filter(|number| self.is_in_flight(batch, *number)));
        if !numbers.is_empty() {
            self.streams[batch.stream_index as usize].is_open = false;
        }
        numbers
    }

    /// Removes a command that the pipeline itself has failed.
    #[inline]
    pub fn take_failure(&mut self) -> Option<(CommandNumber, Failure)> {
        self.failures.pop_front()
    }

    /// Records that the sent command `number` had no effect.
    pub fn refuse_command(&mut self, number: CommandNumber, refusal: Refusal, now: Instant) {
        self.end_flight(number, Some(now));
        let index = (number - self.first_number) as usize;
        let is_leading = self.find_first_unfinished() >= index;
        let command = &mut self.commands[index];
        command.leading_refusal_count =
            command.leading_refusal_count.saturating_add(is_leading.into());
        let slot = self.slots.get_mut(&command.slot).expect(SLOT_INVARIANT);
        slot.sent_count -= 1;
        // A check for a close can end at once, and without a result.
        let is_overtaken_again =
            matches!(refusal, Refusal::Overtaken { .. }) && command.refusal == Some(refusal);
        (command.state, command.refusal) = (State::Waiting, Some(refusal));
        if let Refusal::NoCredit { reply_bytes } = refusal {
            command.credit_bytes = reply_bytes;
        } else if refusal == Refusal::SlotReserved && self.waiting.len() > MAX_RESENT_COUNT {
            slot.retry_time.get_or_insert(now + RESERVATION_BACKOFF);
        } else if refusal.needs_backoff() || is_overtaken_again {
            slot.start_backoff(now);
        }
        self.add_waiting(number);
        self.needs_pass = true;
        if number < self.first_unfinished_number {
            (self.first_unfinished_number, self.in_place_number) = (0, None);
        }
    }

    /// Records the final outcome of the sent command `number`; `may_apply` holds for any reply. Returns false if it is a read that must be
    /// repeated, because an earlier command of its slot will be (F6).
    #[inline]
    pub fn try_finish_command(
        &mut self,
        number: CommandNumber,
        may_apply: bool,
        now: Instant,
    ) -> bool {
        let Command { slot, access, .. } = *self.get_command(number);
        if !access.is_write()
            && self.has_earlier_waiting(slot, number)
            && !is_bug_planted("later_read_is_kept")
        {
            self.refuse_command(number, Refusal::Retry, now);
            return false;
        }
        self.end_flight(number, (may_apply || access.is_write()).then_some(now));
        self.leave_slot(number, |slot| {
            slot.sent_count -= 1;
            if access.is_write() {
                slot.applied_number = slot.applied_number.max(if may_apply { number } else { 0 });
            }
        });
        true
    }

    /// Forgets the leading commands whose replies have been released.
    #[inline]
    pub fn remove_answered(
        &mut self,
        release: Release,
        read_timeout: Duration,
        mut try_remove: impl FnMut(&T) -> bool,
    ) {
        let (start_time, mut admission_time) =
            (self.commands.front().map(|command| command.start_time), None);
        while let Some(command) = self.commands.front()
            && try_remove(&command.payload)
        {
            admission_time = Some(command.admission_time);
            if command.state == State::Sent(IN_PLACE) {
                self.try_finish_command(self.first_number, false, release.time);
            }
            assert_eq!(self.commands[0].state, State::Finished, "an answered command is running");
            self.commands.pop_front();
            self.first_number += 1;
        }
        self.clock.record_release(&release, start_time.zip(admission_time), read_timeout);
        self.first_new_number = self.first_new_number.max(self.first_number);
        if !self.failed_writes.is_empty() {
            self.failed_writes.retain(|_, number| *number >= self.first_number);
        }
        if self.commands.is_empty() {
            // The next commands then reuse the first cache lines.
            self.commands.clear();
        }
    }

    /// Removes a sent command from its stream, and frees its credit.
    #[inline]
    fn end_flight(&mut self, number: CommandNumber, progress_time: Option<Instant>) {
        let command = &mut self.commands[(number - self.first_number) as usize];
        let State::Sent(index) = command.state else { unreachable!("the command is not sent") };
        self.credit.reserved_bytes -= std::mem::take(&mut command.credit_bytes) as usize;
        if let Some(stream) = self.streams.get_mut(index as usize) {
            stream.sent_count -= 1;
            stream.progress_time = progress_time.unwrap_or(stream.progress_time);
            if stream.sent_count == 0 {
                self.streams.remove(index as usize);
            }
        }
    }

    /// Marks a command as finished, and calls `update` if its slot has further ones.
    #[inline]
    fn leave_slot(&mut self, number: CommandNumber, update: impl FnOnce(&mut Slot)) {
        let command = &mut self.commands[(number - self.first_number) as usize];
        command.state = State::Finished;
        let Entry::Occupied(mut entry) = self.slots.entry(command.slot) else {
            unreachable!("{SLOT_INVARIANT}")
        };
        let slot = entry.get_mut();
        slot.unfinished_count -= 1;
        if slot.unfinished_count == 0 {
            entry.remove();
        } else {
            update(slot);
            self.needs_pass |= slot.sent_count == 0;
        }
    }

    fn add_waiting(&mut self, number: CommandNumber) {
        self.waiting.insert(number);
        self.waiting_by_slot.insert((self.get_command(number).slot, number));
    }

    fn remove_waiting(&mut self, number: CommandNumber) {
        self.waiting.remove(&number);
        self.waiting_by_slot.remove(&(self.get_command(number).slot, number));
    }

    #[inline]
    fn has_earlier_waiting(&self, slot: u16, number: CommandNumber) -> bool {
        !self.waiting.is_empty()
            && !is_bug_planted("repeat_behind_later_commands")
            && self.waiting_by_slot.range((slot, 0)..(slot, number)).next().is_some()
    }
}
