//! Which reads a replica may answer, and how its replies keep the order of their slot (F9).

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use smallvec::{SmallVec, smallvec};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::{Access, Command, CommandNumber, Pipeline, Refusal, State, Stream};

/// What the commands of a stream wait for.
#[derive(Clone, Copy)]
pub(crate) struct StreamProgress {
    pub link_id: u64,
    /// When an owner without any delay would deliver the next outcome.
    pub due_time: Instant,
}

impl Stream {
    fn get_progress(&self) -> StreamProgress {
        let due_time = self.progress_time + self.round_trip_time;
        StreamProgress { link_id: self.link_id, due_time }
    }
}

/// The first unfinished commands of a slot. All are plain reads, and no write of the slot is in flight.
pub(crate) struct ReadGroup {
    pub slot: u16,
    pub numbers: SmallVec<[CommandNumber; 2]>,
    /// `None` if no command of the slot is in flight.
    pub stream: Option<StreamProgress>,
    /// The latest attempt of the first read that has ended found no owner.
    pub is_unrouted: bool,
}

impl<T> Pipeline<T> {
    #[inline]
    pub fn count_commands(&self) -> usize {
        self.commands.len()
    }

    /// Returns the credit of a read whose reply has the expected size.
    pub fn get_read_credit_bytes(&self) -> usize {
        self.credit.get_estimate_bytes()
    }

    pub fn list_streams(&self) -> impl Iterator<Item = StreamProgress> {
        self.streams.iter().map(|(_, stream)| stream.get_progress())
    }

    /// Returns the groups for which `is_selected` holds, in request order. It sees only the first read of
    /// each. Without `passes_writes` the list ends at the first write, behind which every reply waits.
    pub fn list_read_groups(
        &self,
        passes_writes: bool,
        mut is_selected: impl FnMut(&ReadGroup) -> bool,
    ) -> Vec<ReadGroup> {
        let (mut groups, estimate_bytes) = (Vec::new(), self.credit.get_estimate_bytes());
        // The index in `groups` of each slot that has been seen, until its group is complete.
        let mut indexes = HashMap::<u16, Option<usize>>::with_capacity(self.slots.len());
        for (index, command) in self.commands.iter().enumerate() {
            let Command { slot, access, state, credit_bytes, .. } = *command;
            if state == State::Finished
                || (access.is_write() && is_bug_planted("hedge_passes_write"))
            {
                continue;
            } else if access.is_write() && !passes_writes {
                break;
            }
            let has_credit = (state != State::Waiting && credit_bytes as usize >= estimate_bytes)
                || index * estimate_bytes < self.credit.limits.leading_bytes;
            let is_eligible = access == Access::PlainRead && has_credit;
            let number = self.first_number + index as u64;
            match indexes.entry(slot) {
                Entry::Vacant(entry) => {
                    let group = is_eligible.then(|| self.create_group(number)).flatten();
                    let group = group.filter(&mut is_selected);
                    entry.insert(group.is_some().then_some(groups.len()));
                    groups.extend(group);
                }
                Entry::Occupied(mut entry) => match *entry.get() {
                    Some(index) if is_eligible => groups[index].numbers.push(number),
                    _ => drop(entry.insert(None)),
                },
            }
        }
        groups
    }

    /// Returns `None` if a later write may precede the read `number`, or if its slot runs in place.
    fn create_group(&self, number: CommandNumber) -> Option<ReadGroup> {
        let command = self.get_command(number);
        let slot = &self.slots[&command.slot];
        let stream = match slot.sent_count {
            0 => None,
            _ => Some(self.streams.get(slot.stream_index as usize)?.get_progress()),
        };
        let has_write = (slot.sent_count > 0 && slot.has_write) || slot.applied_number > number;
        (!has_write || is_bug_planted("hedge_passes_write")).then(|| ReadGroup {
            slot: command.slot,
            numbers: smallvec![number],
            stream,
            is_unrouted: command.refusal.is_some_and(Refusal::is_unrouted),
        })
    }

    pub fn is_unfinished(&self, number: CommandNumber) -> bool {
        let command = self.commands.get(number.wrapping_sub(self.first_number) as usize);
        command.is_some_and(|command| command.state != State::Finished)
    }

    /// Returns whether the replies of a replica to `group` may be used. After the owner has answered the
    /// first read, they could be older than that reply.
    pub fn accepts_replica_replies(&self, group: &ReadGroup) -> bool {
        self.is_unfinished(group.numbers[0]) || is_bug_planted("hedge_follows_owner_reply")
    }

    /// Records that a replica has answered the first unfinished command of its slot. Then the caller
    /// repeats those of [`Self::list_outdated_commands`].
    pub fn finish_hedged_read(&mut self, number: CommandNumber) {
        if let State::Sent(_) = self.get_command(number).state {
            // It is no progress of the stream.
            self.end_flight(number, None);
            self.leave_slot(number, |slot| slot.sent_count -= 1);
        } else {
            self.remove_waiting(number);
            self.leave_slot(number, |_| {});
            self.needs_pass = true;
        }
    }

    /// Returns whether `slot` has an unfinished command.
    pub fn has_slot(&self, slot: u16) -> bool {
        self.slots.contains_key(&slot)
    }

    /// Returns the commands of `slots` that are in flight. The owner may have run them before a replica
    /// ran the earlier reads that it has answered.
    pub fn list_outdated_commands(&self, slots: &[u16]) -> Vec<CommandNumber> {
        if slots.is_empty() || is_bug_planted("owner_reply_follows_hedge") {
            return Vec::new();
        }
        record_probe("server.hedge_outdates_later_read");
        let is_outdated = |command: &Command<T>| {
            matches!(command.state, State::Sent(_))
                && !command.access.is_write()
                && slots.contains(&command.slot)
        };
        let commands = (self.first_number..).zip(&self.commands);
        commands.filter(|(_, command)| is_outdated(command)).map(|(number, _)| number).collect()
    }
}
